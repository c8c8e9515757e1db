//! The interface between the grid and the programs that it runs.
//!
//! A [`Program`] cuts its input into parts, and runs any task of its pipeline as a deterministic function from pieces to
//! pieces. If its outputs can be checked more cheaply than they can be computed, it also offers a [`Seal`]. The grid
//! knows nothing else about it.
//!
//! The crate also has what programs share: reading input files ([`text`]), cutting them on many threads
//! ([`cut_in_parallel`]), and the keyed multiset hash that seals are built on ([`Tally`]).

#![warn(missing_docs)]

pub mod advice;
mod checksum;
mod checksum_lists;
mod cut;
mod division;
mod fingerprint;
mod idle_cores;
mod input;
mod observed;
mod parallel;
mod preemption;
mod program;
mod repeats;
mod sample;
mod sample_file;
mod scratch;
mod seal;
mod shell;
mod summary;
mod tally;
pub mod text;

pub use checksum::{PartialSha256, Sha256};
pub use checksum_lists::{ChecksumHasher, ChecksumList};
pub use cut::{
    CutOptions, Emit, Growth, InputShare, PartPlace, PartWriter, collect_parts, cut_in_parallel, in_order,
};
pub use fingerprint::{Fingerprint, Fingerprinter};
pub use idle_cores::{BorrowedCore, FixedCores, IdleCores, Sharing, Units};
pub use input::{
    CutError, FileIdentity, InputFile, ProgramFile, StatedChecksum, read_saved_text, refused_name,
    shown_name, stem_and_ending, without_folders,
};
pub use input::{has_url_secret, widened, without_url_secrets};
pub use observed::Observed;
pub use parallel::in_parallel;
pub use preemption::Preemptor;
pub use program::{Catalog, Fault, InputUse, Program, Sink, TooLargeToCompile, Workspace};
pub use repeats::{Evidence, Repeat, SeenFiles};
pub use sample::ReadSample;
pub use sample_file::{FileContents, SampleFile, UnsentFile, key_in_study, study_of_key};
pub use scratch::{ReservedFile, Scratch, ScratchFile, ScratchPiece};
pub use seal::{Seal, Tallied};
pub use shell::shell_word;
pub use summary::InputSummary;
pub use tally::{LANES, Lanes, Tallier, Tally, TallyKey};
pub use text::decoder_slots::{DECODER_BYTES_MAX, DECODERS_MAX};
