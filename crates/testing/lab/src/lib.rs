//! Local clusters of real processes, workers that lie, the demo and the benchmarks: all that is behind `assay lab`.
//!
//! Everything here drives real processes of the `assay` binary, on Linux. Shipped builds leave the crate out. A
//! test needs only [`Cluster`], which leaves no process or file behind, however the test ends:
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! let assay = assay_lab::Assay::at("target/debug/assay");
//! let cluster = assay_lab::Cluster::start(&assay, &"--workers 4 --liars once@count=1".parse()?)?;
//! let job = cluster.submit(["reads.fq"])?;
//! assert_eq!(cluster.wait(job)?.root, Some(assay.reference(["reads.fq"])?));
//! # Ok(()) }
//! ```

#![warn(missing_docs)]

mod bench;
mod binary;
mod bucket;
mod campaign;
mod check;
pub mod cli;
mod cluster;
mod demo;
mod hosts;
mod liar;
mod reads;
mod traffic;
pub mod waiting;
mod worker;

pub use assay_deploy::Secret;
pub use bench::empty::WithEmpty;
pub use binary::{Assay, RunToEnd};
pub use bucket::BucketServer;
pub use campaign::LiarTrial;
pub use cluster::{
    Churn, ChurnRate, Cluster, GridChange, LinkRates, Manifest, Metrics, Node, Process, Role, ScratchDir,
    Spec, WorkerFaults, pid_registry::register,
};
pub use liar::{Liar, LiarGroup, LiarKind, LoggedLie};
