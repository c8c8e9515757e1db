//! The shape of a job: a list of stages, and which piece of which task each task reads.
//!
//! A [`Pipeline`] gives each stage's number of tasks, and how it reads the stage before it ([`Edge`]). Every dependency
//! between two tasks is computed from those numbers, and none is stored. So a job with four million pieces is described
//! in a few hundred bytes.
//!
//! A client may send any pipeline at all. Call [`Pipeline::validate`] first: the other methods may panic on one that
//! fails it.

#![warn(missing_docs)]

mod budget;
mod contents;
mod dataset_name;
mod edges;
mod ids;
mod listing;
mod paths;
mod pipeline;
mod proof_terms;
mod result_size;
mod risk;
mod splits;
mod validate;

pub use budget::{Budget, Capacity};
pub use contents::{ContentSum, PartContents};
pub use dataset_name::DatasetName;
pub use edges::{ReadSet, share};
pub use ids::{JobId, TaskId};
pub use listing::{Listing, ResultFile};
pub use pipeline::{Edge, Extra, Pipeline, ProgramRef, ProofMethod, Stage};
pub use proof_terms::{AuditedStage, ProofTerms, Seals};
pub use result_size::ResultSize;
pub use risk::Risk;
pub use splits::Splits;
pub use validate::{InvalidPipeline, PARTS_MAX, PIECES_PER_TASK_MAX, STAGES_MAX};
