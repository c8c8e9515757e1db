//! How far a runner is believed: about what it holds, what it has read, and about what it has not been sent.

use assay_commitment::{Hash, NodeId, Root};
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{AttemptKind, spot_check_pieces};

use super::redo;
use crate::{
    params::CLAIMS_MAX,
    state::{AttemptState, Credibility, ReadProgress, RunnerState, State},
};

/// Whether to take a worker's word, in an inventory, that it holds an output that it was not known to hold.
pub(crate) fn is_holding_plausible(
    state: &State,
    job: &Job,
    id: TaskId,
    worker: &RunnerState,
    root: Root,
) -> bool {
    let task = job.task(id);
    let has_claims_left = if is_signer(job, id, worker.id()) {
        redo::outputs::may_return(state, job, id)
    } else {
        // Anybody who has read an output knows its root. A stranger's word is taken only as a last hope.
        state.task(job.id, id).strangers_believed < CLAIMS_MAX && state.holders(job, id).next().is_none()
    };
    has_claims_left && task.output.as_ref().is_some_and(|output| output.root == root)
}

pub(crate) fn is_signer(job: &Job, id: TaskId, worker: NodeId) -> bool {
    job.task(id).signers.iter().any(|signer| signer.commitment.signer == worker)
}

/// Whether an answer is signed for other inputs than the task's, although none was replaced during its attempt. The ledger
/// cannot know that, and might let the answer stand unsigned, as a lie that convicts nobody.
pub(crate) fn is_backdated(job: &Job, attempt: &AttemptState, manifest: Hash) -> bool {
    job.is_left_to_its_seal(attempt.task)
        && attempt.producers_recomputed == producers_recomputed(job, attempt.task)
        && attempt.reading.as_ref().is_none_or(|reading| !reading.is_inherited)
        && job.manifest(attempt.task) != Some(manifest)
}

pub(crate) fn producers_recomputed(job: &Job, task: TaskId) -> u32 {
    job.pipeline.producer_stage(task.stage).map_or(0, |producers| job.counts(producers).recomputed)
}

/// What a new attempt will wait for from other runners. `None` if that is nothing, or if no job waits for the attempt.
pub(crate) fn reading(
    state: &State,
    job: &Job,
    task: TaskId,
    kind: AttemptKind,
    runner: &RunnerState,
) -> Option<ReadProgress> {
    if kind == AttemptKind::Publish || kind.is_background(&job.pipeline, task) {
        return None;
    }
    let (first, sources, share) = if kind.runs_kernel() {
        let (first, reads) = (job.pipeline.producers(task).next()?, job.pipeline.reads(task));
        let skew = &state.stage(job.id, task.stage).skew;
        let share = match skew.large().next() {
            Some(_) => skew.share(task.index, job.pipeline.stage(task.stage).tasks),
            None => share_of_piece(job, first, reads.piece),
        };
        (first, reads.producers, share)
    } else {
        let pieces = job.pipeline.pieces(task);
        let read = if kind == AttemptKind::SpotCheck { spot_check_pieces(pieces) } else { pieces };
        let (stage, outputs) = kind.outputs_read(&job.pipeline, task);
        (TaskId::new(stage, outputs.start), outputs, f64::from(read) / f64::from(pieces))
    };
    let credibility = match state.task(job.id, task).late_attempts {
        _ if runner.is_notary() => Credibility::Trusted,
        0 => Credibility::Never,
        1 => Credibility::IfItLacksFew,
        _ => Credibility::Always,
    };
    // A worker that holds its only input is taken to lack nothing. If it cannot read its own copy after all, it runs
    // late and gets a rival. A notary's attempts never count as late, so a notary always has to report what it lacks.
    let is_held_here = || state.holders(job, first).any(|holder| holder.id() == runner.id());
    let is_local = sources.len() == 1 && job.can_finish(task) && !runner.is_notary() && is_held_here();
    if is_local {
        return None;
    }
    let mut reading = ReadProgress::new(first.stage, sources, share, kind.runs_kernel(), credibility);
    reading.votes = votes(state, job, task.stage, runner);
    Some(reading)
}

/// How much one more reducer on this worker counts towards a quorum of readers. Only one pass's reducers can read at a time, so
/// they have all the votes between them. No account has more than an even share of those, however many it has been given.
fn votes(state: &State, job: &Job, stage: u8, worker: &RunnerState) -> u32 {
    let Some((account, mappers)) = worker.account.zip(job.pipeline.shuffled_from(stage)) else { return 1 };
    let reducers = job.pipeline.stage(stage).tasks;
    let in_pass = state.stage(job.id, mappers).pass.reducers.among(reducers).len().max(1);
    let attempts = state.fleet.of_account(account).flat_map(|it| &it.attempts).map(|id| &state.attempts[id]);
    let voters = attempts.filter(|it| {
        (it.job, it.task.stage) == (job.id, stage) && it.reading.as_ref().is_some_and(|it| it.votes > 0)
    });
    let has_its_share = voters.count() >= in_pass.div_ceil(state.fleet.eligible_accounts().len().max(1));
    if has_its_share { 0 } else { reducers / in_pass as u32 }
}

/// The share of a task's output that one piece is. Only short piece tables are in the ledger.
fn share_of_piece(job: &Job, producer: TaskId, piece: u32) -> f64 {
    let table = job.task(producer).output.as_ref().and_then(|output| output.table.as_ref());
    let is_shuffled = job.feeds_a_shuffle(producer.stage);
    match table
        .filter(|_| !is_shuffled)
        .and_then(|table| Some((table.0.get(piece as usize)?.bytes, table.bytes())))
    {
        Some((piece, whole)) => piece as f64 / whole.max(1) as f64,
        None => 1.0 / f64::from(job.pipeline.pieces(producer)),
    }
}
