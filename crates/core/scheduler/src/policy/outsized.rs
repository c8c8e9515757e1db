//! Outputs that are too large to be believed, and so are audited before anybody reads them.

use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::Job;

use crate::params::{CREDIBLE_SIZE_FACTOR, GROWTH_BELIEVED, HARMLESS_BYTES};

/// Whether the task's readers may be told of its output.
pub(crate) fn may_be_announced(job: &Job, id: TaskId) -> bool {
    job.is_cleared(id) && !is_held_back(job, id)
}

/// Whether an output is kept from its readers, because it is outsized and has yet to be audited. A notary that runs one of them
/// would take it in like any other input. A mapper's output is kept back by its spot check, which waits for the same audits.
pub(crate) fn is_held_back(job: &Job, id: TaskId) -> bool {
    matches!(job.pipeline.stage(id.stage).proof_method, ProofMethod::Seal | ProofMethod::JointSeal)
        && must_come_first(job, id)
        && !job.task(id).adjudicated
        && !job.is_sealed(id)
}

/// Whether a notary must wait for the audits of an output before it reads it.
///
/// A liar could fill a notary's disk with one huge output. Not every program can limit its outputs' sizes, since skew
/// may put a whole job's bytes in one task. So a notary reads an outsized output only once auditors have computed the
/// same root.
pub(crate) fn must_come_first(job: &Job, id: TaskId) -> bool {
    let task = job.task(id);
    is_outsized(job, id) && (job.auditors_owed(id).is_some() || !task.auditors.is_empty() || task.disputed)
}

/// Whether an output that awaits a seal is far larger than its task's share of the job's input: 64 times, where a k-mer table
/// of 30x reads is about 3 times. That is the largest credible output of a stage that grows as much as is believed.
pub(crate) fn is_outsized(job: &Job, id: TaskId) -> bool {
    let stage = job.pipeline.stage(id.stage);
    let limit = HARMLESS_BYTES.max(
        (job.unpacked_bytes() / u64::from(job.expected_tasks(id.stage)))
            .saturating_mul(GROWTH_BELIEVED * CREDIBLE_SIZE_FACTOR),
    );
    matches!(stage.proof_method, ProofMethod::NextSeal | ProofMethod::Seal | ProofMethod::JointSeal)
        && job.task(id).output.as_ref().is_some_and(|output| output.bytes > limit)
}
