//! Where the grid is put to the test: local clusters, liars, the demo and the benchmarks.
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
pub use binary::{Assay, Run};
pub use bucket::Bucket;
pub use campaign::Trial;
pub use cluster::{
    Change, Churn, ChurnRate, Cluster, Link, Manifest, Metrics, Node, Process, Role, Scratch, Spec, Troubles,
    census::register,
};
pub use liar::{Kind, Liar, Liars, Lie};
