//! The shape of a job: a list of stages, and which piece of which task each task reads.
//!
//! All of it is arithmetic on the stages' widths. Nobody stores an edge, which is how a job with four million
//! pieces is described in a few hundred bytes.

mod edges;
mod ids;
mod listing;
mod paths;
mod pipeline;
mod risk;
mod validate;

pub use edges::{ReadSet, share};
pub use ids::{JobId, TaskId};
pub use listing::{Listing, ResultFile};
pub use pipeline::{Edge, Extra, Pipeline, ProgramRef, ProofMethod, Stage};
pub use risk::Risk;
pub use validate::{InvalidPipeline, PARTS_MAX, PIECES_PER_TASK_MAX, STAGES_MAX};
