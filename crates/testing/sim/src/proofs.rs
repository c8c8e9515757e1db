//! A stand-in for a seal that reads no witness. See journal/seal-without-witness.md.
//!
//! The scheduler knows nothing of it. Graph tasks take the prover's time besides their own, and write no witness. A seal reads
//! one all the same if the reducer's key is spent, if a false shard was ever committed, or if the proof is among those that are broken off.

use std::sync::OnceLock;

use assay_protocol::{Assignment, AttemptKind};

use crate::{
    JobModel,
    data::{JobData, mix},
};

/// What proofs cost, for every job of this process.
#[derive(Clone, Copy, Debug)]
pub struct Proofs {
    /// Seconds of a volunteer's core, for all reducers together.
    pub prover_cpu_s: f64,
    /// The percentage of first tries that are broken off.
    pub broken_off_percent: u64,
    /// Whether a false piece is caught before a reducer uses it. A spot check that misses nothing stands for that.
    pub checks_pieces: bool,
}

/// With the size of a graph task's witness.
static PROOFS: OnceLock<(Proofs, u64)> = OnceLock::new();

impl Proofs {
    /// Has this job's seals use proofs.
    pub fn switch_on(self, job: &mut JobModel) {
        let graph = &mut job.stages[2];
        graph.run_cpu_s += self.prover_cpu_s;
        PROOFS
            .get_or_init(|| (self, std::mem::take(&mut graph.joint_witness_bytes) / u64::from(graph.tasks)));
    }
}

pub(crate) fn checks_pieces() -> bool {
    PROOFS.get().is_some_and(|(proofs, _)| proofs.checks_pieces)
}

/// What an attempt reads of one witness.
pub(crate) fn witness_bytes(of: &Assignment, data: &JobData) -> u64 {
    let Some(&(proofs, bytes)) = PROOFS.get().filter(|_| of.kind == AttemptKind::Seal) else { return 0 };
    let is_broken_off = mix(&of.task) % 100 < proofs.broken_off_percent;
    if data.spent_keys.contains(&of.task) || is_broken_off { bytes } else { 0 }
}
