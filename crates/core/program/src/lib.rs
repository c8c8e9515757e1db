//! What the engine asks of a computation.
//!
//! A [`Program`] cuts its input into parts, and runs any task of its pipeline as a deterministic function from
//! pieces to pieces. If its stages conserve something, it also offers a [`Seal`]. The engine knows no more.

mod cut;
mod input;
mod parallel;
mod preemption;
mod program;
mod scratch;
mod seal;
mod tally;
pub mod text;

pub use cut::{
    CutOptions, Emit, Growth, InputShare, PartPlace, PartWriter, collect_parts, cut_in_parallel, in_order,
};
pub use input::{CutError, InputFile, InputSummary};
pub use parallel::in_parallel;
pub use preemption::Preemptor;
pub use program::{Catalog, Fault, Program, Sink, Workspace};
pub use scratch::{Scratch, ScratchFile};
pub use seal::{Seal, Tallied};
pub use tally::{LANES, Lanes, Tallier, Tally, TallyKey};
