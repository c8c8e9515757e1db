//! Outputs that notaries fail to read.
//!
//! A false output can fill a notary's disk or memory, or crash what reads it, and so never be found false. Such a failure is
//! therefore evidence about the bytes that were being read, for as long as only a worker vouches for them. A notary then runs their task.
//! The reads go on meanwhile, since the fault may as well be the notary's, and one that succeeds ends the suspicion.

use assay_dataflow::TaskId;
use assay_ledger::{Job, SealState};
use assay_protocol::{AttemptKind, FailureKind};

use super::{needs, seals};
use crate::{
    params::{BROKEN_SEALS_TOLERATED, FAILED_READS_MAX},
    state::State,
};

/// Whether false bytes can make their reader fail in this way.
pub(crate) fn may_cause(failure: FailureKind) -> bool {
    !failure.is_transient() || failure.is_for_want_of_room()
}

/// The unchecked outputs that a notary's attempt reads, itself or through the tasks that it checks.
///
/// A reducer reads every mapper, so its notary tallies their pieces, and [names](assay_protocol::Report::Suspects) the false ones.
/// Other tasks' inputs have checks of their own, which do not wait for their readers.
pub(crate) fn read_by(state: &State, job: &Job, task: TaskId, kind: AttemptKind) -> Vec<TaskId> {
    let is_unchecked = |&id: &TaskId| is_unchecked(state, job, id);
    match kind {
        AttemptKind::Adjudicate => job.pipeline.joint_sealer(task).into_iter().filter(is_unchecked).collect(),
        // False members, or true ones of a false output of their sealer's.
        AttemptKind::Seal | AttemptKind::SpotCheck => {
            let members = seals::outputs_read(job, task, kind).filter(|&it| it != task);
            [task].into_iter().chain(members).filter(is_unchecked).collect()
        }
        _ => Vec::new(),
    }
}

/// Whether the task's output may be a lie, or come of one.
fn is_unchecked(state: &State, job: &Job, id: TaskId) -> bool {
    let task = job.task(id);
    task.is_readable()
        && !task.proven
        && task.seal != SealState::Holds
        && (!job.is_confirmed(id) || may_come_of_false_pieces(state, job, id))
}

/// A notary's own run of a reducer is only as good as the mappers' pieces, until it has tallied those.
pub(crate) fn may_come_of_false_pieces(state: &State, job: &Job, id: TaskId) -> bool {
    job.pipeline.is_sealed_against_input(id.stage)
        && !job.inputs_proven(id)
        && state.task(job.id, id).diagnosed != job.task(id).root()
}

/// Holds so many failed reads against the task's present output.
pub(crate) fn note(state: &mut State, job: &Job, id: TaskId, reads: u8) {
    let before = failed_reads(state, job, id);
    state.task_mut(job.id, id).failed_reads =
        job.task(id).root().map(|it| (it, before.saturating_add(reads)));
    state.dirty.insert((job.id, id));
}

/// A notary's attempt has succeeded, so what it read is not why others failed.
pub(crate) fn acquit(state: &mut State, job: &Job, task: TaskId, kind: AttemptKind) {
    for id in read_by(state, job, task, kind) {
        if state.task_mut(job.id, id).failed_reads.take().is_some() {
            state.dirty.insert((job.id, id));
        }
    }
}

/// Whether a notary is to run the task, because reads of its output keep failing.
pub(crate) fn is_suspect(state: &State, job: &Job, id: TaskId) -> bool {
    failed_reads(state, job, id) >= FAILED_READS_MAX && is_unchecked(state, job, id)
}

/// Whether that is the only reason for an attempt. The job may do very well without it, so its want of room must fail no job, and halve no pass.
pub(crate) fn is_precaution(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    kind == AttemptKind::Adjudicate && is_suspect(state, job, id) && !needs::needs_adjudication(job, id)
}

/// Whether such a run should wait. If the notaries' disks are simply full, every output soon is a suspect, and few of them are worth a run.
pub(crate) fn awaits_turn(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    is_precaution(state, job, id, kind)
        && state.stage(job.id, id.stage).adjudicating >= BROKEN_SEALS_TOLERATED
}

fn failed_reads(state: &State, job: &Job, id: TaskId) -> u8 {
    let noted = state.task(job.id, id).failed_reads;
    noted.filter(|&(root, _)| job.task(id).root() == Some(root)).map_or(0, |(_, reads)| reads)
}
