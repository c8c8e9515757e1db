//! What a task needs, worked out afresh from the ledger and the soft state whenever either changes.

use assay_dataflow::{ProofMethod, TaskId};
use assay_ledger::{Job, OutputStatus, SealState};
use assay_protocol::AttemptKind;

use super::{outflow, outsized, passes, seals, shuffle, suspects};
use crate::{
    params::WORKER_FAILURES_MAX,
    state::{AttemptState, RunsOn, SlotPool, State},
};

/// The attempts that a task is waiting for. Audits are not among them, since the ledger says who is to make those.
#[derive(Clone, Copy)]
pub(crate) struct TaskNeeds {
    /// Somebody has to run the task.
    pub run: Option<AttemptKind>,
    /// That run is to settle what its output is, which no worker's can.
    pub is_verdict: bool,
    /// A notary has to read its output.
    read: Option<AttemptKind>,
    /// Somebody has to take over its output, or the result has to be published.
    other: Option<AttemptKind>,
}

/// Whether an attempt can be started now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Readiness {
    Now,
    /// When time has passed, or something that wakes no task has changed. Ask again at the next tick.
    Later,
    /// Not until the task is marked as dirty again.
    No,
}

impl TaskNeeds {
    pub fn of(state: &State, job: &Job, id: TaskId) -> Self {
        let is_read = need_to_read(job, id).is_some();
        let read = match job.pipeline.stage(id.stage).proof_method {
            ProofMethod::Seal | ProofMethod::JointSeal => seals::is_due(job, id).then_some(AttemptKind::Seal),
            _ => need_to_read(job, id),
        };
        let (task, soft) = (job.task(id), state.task(job.id, id));
        let is_better_on_a_notary = || {
            shuffle::is_among_the_last(state, job, id)
                || shuffle::is_too_large_for_a_home(state, job, id)
                || seals::follows_a_notarys_run(state, job, id)
                || seals::reads_from_a_suspect(state, job, id)
        };
        // A worker's run is checked like any other. So once a notary has had no room, only the workers' own failures send the task
        // there again, and those are counted afresh each time (`step::eviction`).
        let is_for_notary = || {
            soft.failures >= WORKER_FAILURES_MAX
                || soft.runs_on == RunsOn::NotaryForWantOfRoom
                || soft.runs_without_room == 0 && is_better_on_a_notary()
        };
        let by_worker = |kind| if is_for_notary() { AttemptKind::Adjudicate } else { kind };
        // A suspect output that is lost is made again like any other, which checks it too.
        let is_verdict = needs_adjudication(job, id) || soft.is_held && suspects::is_suspect(state, job, id);
        let run = if is_verdict {
            Some(AttemptKind::Adjudicate)
        } else if task.status != OutputStatus::Current {
            Some(by_worker(AttemptKind::Produce))
        } else {
            let lacks_holder =
                task.is_readable() && task.seal != SealState::Broken && (!soft.is_held || soft.wants_copy);
            (lacks_holder && (is_read || is_wanted(state, job, id))).then(|| by_worker(AttemptKind::Restore))
        };
        let is_last = job.pipeline.consumer_stage(id.stage).is_none() && id.index == 0;
        let is_settled = || job.stages.iter().all(|stage| stage.auditing == 0 && stage.disputed == 0);
        let other = if is_last && job.is_complete() && is_settled() {
            Some(AttemptKind::Publish)
        } else {
            needs_handing_over(state, job, id).then_some(AttemptKind::Copy)
        };
        Self { run, is_verdict, read, other }
    }

    pub fn kinds(self) -> impl Iterator<Item = AttemptKind> {
        [self.run, self.read, self.other].into_iter().flatten()
    }

    /// Whether an attempt at the task still serves a purpose.
    pub fn are_served_by(self, job: &Job, attempt: &AttemptState) -> bool {
        let task = job.task(attempt.task);
        let is_same_output = attempt.root == task.root();
        attempt.is_reported
            || match attempt.kind {
                // A slow worker may still beat those who came after it, the notary included.
                AttemptKind::Produce => task.status != OutputStatus::Current,
                AttemptKind::Restore => is_same_output && self.run.is_some(),
                AttemptKind::Audit => attempt.account.is_some_and(|account| task.auditors.contains(&account)),
                AttemptKind::Adjudicate => self.run == Some(AttemptKind::Adjudicate),
                AttemptKind::Seal => self.read.is_some() && attempt.root == job.sealed_root(attempt.task),
                kind => is_same_output && self.kinds().any(|needed| needed == kind),
            }
    }
}

/// Whether to start an attempt of a kind that the task needs.
pub(crate) fn start(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> Readiness {
    let is_met = state.attempts_at(job.id, id).any(|attempt| attempt.kind == kind && !attempt.is_late);
    let saves = matches!(kind, AttemptKind::Seal | AttemptKind::Persist)
        && job.pipeline.must_store(seals::first_read(job, id, kind).stage);
    if is_met || saves && job.waits_for_room() || !is_ready(state, job, id, kind) {
        return Readiness::No;
    }
    // Cheap work resumes at once after a takeover. Work that moves many bytes may be under way on a runner yet to return.
    let is_costly = kind == AttemptKind::Restore || SlotPool::of(job, id, kind) == SlotPool::Wide;
    let soft = state.task(job.id, id);
    let must_wait = state.now < soft.retry_at
        || soft.interruption.as_ref().is_some_and(|it| it.kind == kind)
        || kind == AttemptKind::Restore && !soft.wants_copy && state.now < soft.absence.awaited_until
        || is_costly && state.is_expecting_runners()
        || kind == AttemptKind::Restore && !state.takeover.unread_pages.is_empty()
        || outflow::holds_back(state, job, id, kind)
        || seals::awaits_diagnosis(state, job, id, kind)
        || suspects::awaits_turn(state, job, id, kind)
        || seals::awaits_copy_of_input(state, job, id, kind)
        || awaits_repairs(job, id, kind)
        || matches!(kind, AttemptKind::SpotCheck | AttemptKind::Seal) && outsized::must_come_first(job, id);
    if must_wait { Readiness::Later } else { Readiness::Now }
}

/// A task behind a shuffle may start before it can fetch everything, so that pieces travel as they are made. Nor does it wait
/// for mappers that a conviction has voided: among hundreds of liars there always is one.
///
/// A disputed mapper is about to be replaced, though, and any run that had read it would have to be repeated.
pub(crate) fn is_ready(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let Some(mappers) = job.pipeline.shuffled_from(id.stage).filter(|_| kind.runs_kernel()) else {
        return can_fetch(state, job, id, kind);
    };
    let mappers = state.stage(job.id, mappers).summary;
    match job.task(id) {
        _ if !passes::is_due(state, job, id) || lacks_input_from_a_pass(state, job, id, kind) => false,
        _ if state.jobs[&job.id].watch.holds_readers && !mappers.all_available => false,
        task if task.status == OutputStatus::Uncommitted && kind == AttemptKind::Produce => {
            mappers.is_worth_reading
        }
        _ if kind == AttemptKind::Audit => mappers.all_current,
        task if task.seal == SealState::Broken || task.status == OutputStatus::Stale => {
            mappers.all_committed && mappers.is_undisputed
        }
        _ => mappers.all_committed,
    }
}

/// Whether everything that such an attempt reads has a holder.
pub(crate) fn can_fetch(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    match job.pipeline.shuffled_from(id.stage) {
        _ if kind == AttemptKind::Publish => true,
        _ if !kind.runs_kernel() => {
            seals::outputs_read(job, id, kind).all(|it| state.task(job.id, it).is_held)
        }
        Some(mappers) => state.stage(job.id, mappers).summary.all_available && passes::is_due(state, job, id),
        None => job.pipeline.producers(id).all(|producer| state.task(job.id, producer).available),
    }
}

/// Whether an attempt lacks an input that only a pass can make again. It must not keep a slot meanwhile, since the mappers of a
/// pass are first tries, which wait for one.
pub(crate) fn lacks_input_from_a_pass(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let reads_reducers = |mappers: u8| id.stage > mappers + u8::from(kind.runs_kernel());
    (0..id.stage).any(|mappers| reads_reducers(mappers) && state.stage(job.id, mappers).pass.is_partial())
        && !can_fetch(state, job, id, kind)
}

/// First tries wait for a free slot. Repairs do not, as the attempts that fill the fleet may be waiting for them.
///
/// A task whose first try has vanished with its worker is no more urgent than the first tries that are still queued, so it
/// joins them. Were it pressed on a busy worker, then overloaded workers that drop out would overload the rest in turn.
pub(crate) fn is_routine(state: &State, job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    match kind {
        AttemptKind::Produce | AttemptKind::Restore => {
            let (soft, stage) = (state.task(job.id, id), state.stage(job.id, id.stage));
            let can_queue_again = soft.attempts.is_empty() && stage.queued > 0;
            let is_unmade = job.task(id).output.is_none() || stage.pass.unmade.contains(&id.index);
            is_unmade && (!soft.was_tried || can_queue_again)
        }
        AttemptKind::Adjudicate => job.pipeline.stage(id.stage).proof_method == ProofMethod::NotaryRun,
        AttemptKind::Seal | AttemptKind::Persist | AttemptKind::Copy | AttemptKind::Prefetch => true,
        AttemptKind::Audit | AttemptKind::SpotCheck | AttemptKind::Publish => false,
    }
}

/// Whether some task that reads this one is still to be run.
pub(crate) fn is_wanted(state: &State, job: &Job, id: TaskId) -> bool {
    match job.pipeline.shuffled_to(id.stage) {
        // Any reducer may yet be lost or found false, and would then have to wait for its mappers to be made again.
        Some(reducers) => state.stage(job.id, reducers).wanting > 0 || !job.stage_proven(reducers),
        None => job.pipeline.consumers(id).any(|reader| state.task(job.id, reader).wants_inputs),
    }
}

/// Whether the output may still be read, and all its holders are about to leave.
pub(crate) fn needs_handing_over(state: &State, job: &Job, id: TaskId) -> bool {
    let awaits_seal = seals::is_read(job, id.stage) && !job.is_sealed(id);
    state.task(job.id, id).is_held
        && state.holders(job, id).all(|holder| holder.leaving)
        && (awaits_seal
            || awaits_storing(job, id)
            || need_to_read(job, id).is_some()
            || is_wanted(state, job, id))
}

/// Whether a task with several inputs should wait until earlier stages are repaired. One lie may have spoiled many of
/// its inputs, and it would otherwise be redone after each of them.
fn awaits_repairs(job: &Job, id: TaskId, kind: AttemptKind) -> bool {
    let is_under_repair = |stage| job.counts(stage).current < job.counts(stage).committed;
    let earlier = |&stage: &u8| job.pipeline.producer_stage(stage);
    kind == AttemptKind::Produce
        && job.task(id).status == OutputStatus::Stale
        && job.pipeline.shuffled_from(id.stage).is_none()
        && job.pipeline.producers(id).nth(1).is_some()
        && std::iter::successors(earlier(&id.stage), earlier).any(is_under_repair)
}

/// Whether a notary has to run the task: to settle a dispute, or because nothing else can prove its output.
pub(crate) fn needs_adjudication(job: &Job, id: TaskId) -> bool {
    let task = job.task(id);
    task.disputed
        || match job.pipeline.stage(id.stage).proof_method {
            _ if task.status != OutputStatus::Current => false,
            ProofMethod::Seal => task.seal == SealState::Broken && job.is_anchored(id),
            ProofMethod::JointSeal => false,
            ProofMethod::NotaryRun => !task.adjudicated && job.inputs_proven(id),
            ProofMethod::NextSeal | ProofMethod::FullAudit(_) => task.is_rejection() && job.inputs_proven(id),
        }
}

/// Why a notary still has to read the task's output, if it has to.
pub(crate) fn need_to_read(job: &Job, id: TaskId) -> Option<AttemptKind> {
    let (task, stage) = (job.task(id), job.pipeline.stage(id.stage));
    match stage.proof_method {
        _ if !task.is_readable() => None,
        ProofMethod::NextSeal => job.awaits_spot_check(id).then_some(AttemptKind::SpotCheck),
        ProofMethod::Seal | ProofMethod::JointSeal => seals::will_read(job, id).then_some(AttemptKind::Seal),
        // Until it is confirmed, an output may be a lie of any size, which must not take up the store.
        _ => (awaits_storing(job, id) && job.is_confirmed(id)).then_some(AttemptKind::Persist),
    }
}

fn awaits_storing(job: &Job, id: TaskId) -> bool {
    job.pipeline.must_store(id.stage) && !job.task(id).stored
}
