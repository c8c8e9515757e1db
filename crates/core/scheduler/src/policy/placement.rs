//! Which runner gets a queued task.
//!
//! A runner that already has the task's input is taken first. Otherwise the task goes where its output would reach its
//! readers soonest, going by measured uplinks, among the workers that have a slot and disk for it, and have not
//! had their [share](shares) of its stage.

use assay_commitment::NodeId;
use assay_dataflow::{JobId, TaskId};
use assay_ledger::Job;
use assay_protocol::AttemptKind;

use super::{
    estimate, eviction, full_notaries, inflow, outflow, pace, passes, reach, redo::withheld, seals, shares,
    shuffle, splits, standing, tiny,
};
use crate::{
    params::{
        CANDIDATES_MAX, FAR_SLOWER_BY, NEGLIGIBLE_TRANSFER, OVERCOMMIT_FOR_LOCALITY, OVERCOMMIT_FOR_REPAIR,
        SCANNED_MAX, SPECULATION_MARGIN,
    },
    state::{Apportionment, AttemptCost, JobState, Queued, RunnerState, SlotPool, State},
};

/// What to do with the task at the head of a queue.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Placement {
    Assign(NodeId),
    /// Nobody who is here may take this task, but somebody may take the next.
    Skip,
    /// A notary has to run the task: every worker who may take it is late with it already, or has no room.
    Escalate,
    /// The task, and all behind it in its queue, must wait for capacity.
    Wait,
}

/// What a job can claim of a pool.
#[derive(Clone, Copy)]
pub(crate) struct Share<'a> {
    /// The jobs of its lane, up to itself.
    pub ahead: &'a [JobId],
    /// The lane is due one part in this many.
    pub one_in: usize,
}

impl Share<'_> {
    /// It takes only what is free.
    pub const NONE: Self = Self { ahead: &[], one_in: usize::MAX };
}

/// One task that is looking for a runner.
struct PlacementSearch<'a> {
    state: &'a State,
    job: &'a Job,
    task: TaskId,
    kind: AttemptKind,
    pool: SlotPool,
    is_routine: bool,
    /// Whether the task may go to a runner that has no slot for it.
    ignores_slots: bool,
    cost: AttemptCost,
    kept_for_mappers_bytes: u64,
    /// For a first try in a stage that is [apportioned](shares).
    shares: Option<Apportionment>,
}

/// Whether a queued task has to wait because enough of its stage are under way, however many runners are free.
pub(crate) fn is_window_full(state: &State, job: &Job, pool: SlotPool, queued: Queued) -> bool {
    let Queued { task: TaskId { stage, .. }, kind, is_routine, .. } = queued;
    let has_reducers =
        || shuffle::has_enough_reducers(state, job, stage) || pace::is_ahead_of_link(state, job, stage);
    is_routine
        && (pool == SlotPool::Wide && has_reducers() || tiny::has_enough_attempts(state, job, stage, kind))
        || queued.is_first_try() && outflow::is_full(state, job, queued.task)
}

/// Finds a runner for a queued task.
pub(crate) fn choose(state: &State, job: &Job, pool: SlotPool, queued: Queued, share: Share) -> Placement {
    let Queued { task, kind, is_routine, .. } = queued;
    let shares = state.stage(job.id, task.stage).shares.filter(|_| queued.is_first_try());
    let search = PlacementSearch {
        state,
        job,
        task,
        kind,
        pool,
        is_routine,
        ignores_slots: is_crowded_out(state, job, queued, pool, share)
            || is_pass_at_rest(state, job, task, pool),
        cost: inflow::cost(state, job, task, kind),
        kept_for_mappers_bytes: shuffle::kept_for_mappers_bytes(state, job, task.stage),
        shares,
    };
    if let Some(runner) = search.nearest().or_else(|| search.soonest(search.suits_everybody())) {
        let must_wait = kind.runs_kernel()
            && pool != SlotPool::Notary
            && outflow::must_await_holder(state, job, task, runner.id());
        return if must_wait { Placement::Skip } else { Placement::Assign(runner.id()) };
    }
    let mut here = state.fleet.ranked(job.id, pool);
    let is_rival = state.attempts_at(job.id, task).any(|attempt| attempt.is_late && attempt.kind == kind);
    // A pass fills every disk, and the late attempt has the very room that its rival would wait for.
    let needs_room_now = is_rival && state.jobs[&job.id].has_passes();
    let has_room = |it: &RunnerState| search.has_disk(it) && !standing::is_clogged(state, it, pool);
    if here.len() == 0 || here.any(|it| search.may_take(it) && (!needs_room_now || has_room(it))) {
        Placement::Wait
    } else if is_rival {
        Placement::Escalate
    } else {
        Placement::Skip
    }
}

/// Whether other jobs have filled a pool's slots, and left this one and those before it less than their lane's share. What is
/// shared is all of the notaries' slots, or one slot of each worker.
///
/// Such a job does not wait for a slot, since a user's code can keep one for hours. A runner shares its cores fairly among
/// all the attempts that it is given. With `n` lanes this adds at most about `ln n` times what is shared.
fn is_crowded_out(state: &State, job: &Job, queued: Queued, pool: SlotPool, share: Share) -> bool {
    let runners = state.fleet.ranked(job.id, pool);
    let is_free = |it: &RunnerState| {
        it.has_slot(pool, 1)
            && !standing::has_failed(state, job, queued.task, it)
            && !full_notaries::is_passed_over(state, job, queued.task, queued.kind, it)
    };
    if share.ahead.is_empty() || runners.clone().take(CANDIDATES_MAX).any(is_free) {
        return false;
    }
    let is_collecting =
        |(id, other): (&JobId, &JobState)| pool == SlotPool::Wide && *id != job.id && lacks_mappers(other);
    // Built-in kernels soon give their slots back, unless they wait for mappers.
    let keeps_slots = |it: (&JobId, &JobState)| {
        (it.1.has_user_kernels || is_collecting(it)) && it.1.running[pool as usize] > 0
    };
    let shared = match pool {
        SlotPool::Notary => runners.map(|notary| notary.slots(pool) as usize).sum(),
        _ if state.jobs.iter().any(keeps_slots) => runners.len(),
        _ => return false,
    };
    let passes_collectors = !lacks_mappers(&state.jobs[&job.id]);
    let ahead = share.ahead.iter().map(|id| (id, &state.jobs[id]));
    let ahead = ahead.filter(|&it| !(passes_collectors && is_collecting(it)));
    ahead.map(|(_, it)| it.running[pool as usize] as usize).sum::<usize>() < shared.div_ceil(share.one_in)
}

/// Whether none of a pass's mappers is under way. The slots may all be taken by sampled audits, which have no deadline, and wait for a
/// withholder's outputs that only this pass can replace.
fn is_pass_at_rest(state: &State, job: &Job, task: TaskId, pool: SlotPool) -> bool {
    let stage = state.stage(job.id, task.stage);
    pool != SlotPool::Notary && stage.pass.is_partial() && stage.making == 0
}

/// Whether a job's reducers wait for outputs that nobody holds. That may last for days: for the rest of an upload, for room on a
/// disk, or for a notary that has a part of the input.
fn lacks_mappers(job: &JobState) -> bool {
    job.stages.iter().any(|stage| stage.summary.is_worth_reading && !stage.summary.all_available)
}

impl<'a> PlacementSearch<'a> {
    fn overcommit(&self) -> u32 {
        if self.ignores_slots {
            u32::MAX
        } else if self.is_routine {
            1
        } else {
            OVERCOMMIT_FOR_REPAIR
        }
    }

    /// Whether this runner could do any good at the task.
    fn may_take(&self, runner: &RunnerState) -> bool {
        let Self { state, job, task, kind, .. } = *self;
        let is_at_it =
            state.attempts_at(job.id, task).any(|other| (other.runner, other.kind) == (runner.id(), kind));
        // A second run or a copy exists to add a holder, so it is no use on a runner that is one already.
        let adds_nothing = matches!(kind, AttemptKind::Produce | AttemptKind::Restore | AttemptKind::Copy)
            && state.holders(job, task).any(|holder| holder.id() == runner.id());
        !is_at_it && !adds_nothing && !reach::is_passed_over(state, job, task, runner)
    }

    /// Whether a worker that is not connectable is as good as any. Otherwise it gets the task only if no other has room.
    fn suits_everybody(&self) -> bool {
        reach::needs_everybody(self.state, self.job) || self.is_routine && reach::is_passing_cheap(self.state)
    }

    fn has_failed(&self, runner: &RunnerState) -> bool {
        standing::has_failed(self.state, self.job, self.task, runner)
            || self.state.jobs[&self.job.id].too_large_for.contains(&(self.task, runner.id()))
            || full_notaries::is_passed_over(self.state, self.job, self.task, self.kind, runner)
    }

    fn has_quota(&self, runner: &RunnerState) -> bool {
        self.shares
            .is_none_or(|shares| shares::has_quota(self.state, self.job, self.task.stage, shares, runner))
    }

    fn has_disk(&self, runner: &RunnerState) -> bool {
        // A notary shares its disk with the store, so only a write can tell what is free there.
        let kept = self.kept_for_mappers_bytes
            + passes::kept_for_reader_bytes(self.state, self.job, self.task.stage, runner);
        let bytes = if runner.is_notary() { 0 } else { self.cost.disk + kept };
        eviction::has_room(self.state, self.job, runner, bytes)
    }

    fn is_closed(&self, runner: &RunnerState) -> bool {
        standing::is_closed_to(self.state, self.job.id, runner)
    }

    /// A runner for which the task needs fewer transfers or connections. In order of preference: the worker that ran
    /// the task before, a holder of its split or its only input, one that is connected to that holder, and one of a small shuffle's workers.
    fn nearest(&self) -> Option<&'a RunnerState> {
        let Self { state, job, task, kind, pool, .. } = *self;
        // A joint seal's bytes must cross the line of the sealer's holder wherever the members run. Only a seal can show that it
        // withholds them.
        let holds_sealer = |runner: &RunnerState| {
            let sealer = job.pipeline.joint_sealer(task);
            sealer.is_some_and(|sealer| state.holders(job, sealer).all(|it| it.id() == runner.id()))
        };
        let is_fit = |runner: &RunnerState, overcommit: u32| {
            let is_free = runner.serves(pool) && runner.has_slot(pool, overcommit.max(self.overcommit()));
            is_free
                && runner.can_run(&job.pipeline)
                && (!runner.is_on_probation || holds_sealer(runner))
                && self.has_disk(runner)
                && self.may_take(runner)
                && !self.has_failed(runner)
        };
        let overcommit_at = |holder: &RunnerState| {
            let send_s = estimate::input_bytes(state, job, task.stage) as f64 / holder.uplink.rate();
            // One liar breaks a joint seal, so its members are not spread among many workers.
            if job.pipeline.joint_sealer(task).is_some() {
                u32::MAX
            } else if send_s > estimate::compute_s(state, job, task.stage) {
                OVERCOMMIT_FOR_LOCALITY
            } else {
                1
            }
        };
        let last = state.task(job.id, task).last_worker.filter(|_| kind.runs_kernel());
        (last
            .and_then(|id| state.fleet.get(id))
            .filter(|last| is_fit(last, 1) && !standing::would_repeat_its_own_word(state, job, task, last)))
        .or_else(|| {
            let local = splits::local_workers(state, job, task).filter(|_| kind.runs_kernel());
            let others = local.filter(|it| !standing::would_repeat_its_own_word(state, job, task, it));
            self.earliest(others.filter(|it| is_fit(it, 1)))
        })
        .or_else(|| self.earliest(withheld::proven_senders(state, job, task).filter(|it| is_fit(it, 1))))
        .or_else(|| self.holders_of_only_source(task).find(|holder| is_fit(holder, overcommit_at(holder))))
        .or_else(|| {
            let connected = tiny::connected_runner(state, job, task, kind);
            connected.filter(|&(runner, overcommit)| is_fit(runner, overcommit)).map(|(runner, _)| runner)
        })
        .or_else(|| {
            // Both sides of the shuffle share its workers.
            let sides = [Some(task.stage), job.pipeline.shuffled_from(task.stage)].into_iter().flatten();
            let is_crowded = pool != SlotPool::Notary
                && sides.clone().any(|side| shuffle::has_enough_workers(state, job, side));
            let members = sides.filter(|_| is_crowded).flat_map(|it| state.stage(job.id, it).given.keys());
            let members = members.filter_map(|&id| state.fleet.get(id));
            let fit = members.filter(|it| is_fit(it, OVERCOMMIT_FOR_REPAIR) && self.has_quota(it));
            fit.min_by_key(|it| state.stage(job.id, task.stage).given.get(&it.id()))
        })
    }

    fn holders_of_only_source(&self, task: TaskId) -> impl Iterator<Item = &'a RunnerState> + use<'a> {
        let mut producers = self.job.pipeline.producers(task);
        let source = match self.kind {
            AttemptKind::Seal | AttemptKind::Persist => Some(seals::first_read(self.job, task, self.kind)),
            kind if !kind.runs_kernel() || self.job.pipeline.shuffled_from(task.stage).is_some() => None,
            _ => producers.next().filter(|_| producers.next().is_none()),
        };
        source.map(|source| self.state.holders(self.job, source)).into_iter().flatten()
    }

    /// Of the least busy runners, the one that would deliver the output soonest.
    fn soonest(&self, includes_everybody: bool) -> Option<&'a RunnerState> {
        let Self { state, job, task, pool, .. } = *self;
        // The ranking puts the fullest last, so the search ends at the first runner without a slot.
        let has_slot = |runner: &&RunnerState| runner.has_slot(pool, self.overcommit());
        let trusted = state
            .fleet
            .ranked(job.id, pool)
            .take_while(|runner| !runner.is_on_probation)
            .take_while(has_slot);
        let free = trusted.chain(state.fleet.ranked_on_probation(job.id, pool).take_while(has_slot));
        let free =
            free.filter(|runner| self.may_take(runner) && (includes_everybody || runner.is_connectable()));
        let free = free.filter(|runner| {
            self.cost.inflow == 0 || inflow::has_room(runner) && !inflow::is_behind(state, job, runner)
        });
        let free = free.filter(|runner| !self.is_closed(runner));
        // A runner that has failed at the task is taken only if there is nobody else. One whose disk seems too full
        // is tried only if the stage would otherwise stand still, since the task's size is only an estimate.
        // Repairs do not wait for that, unless passes keep every disk full. Nor does the notaries' work: the workers' attempts
        // may be waiting for a withholder that only a notary's read would show.
        let is_urgent = pool == SlotPool::Notary || !self.is_routine && !state.jobs[&job.id].has_passes();
        let is_stalled = state.stage(job.id, task.stage).making == 0 || is_urgent;
        // The least busy may all have had their share, or have full disks, and that is why they are idle. Perhaps all have, so
        // a task that can wait looks through a large fleet only once in a tick.
        let depth = if is_stalled || state.now == state.last_tick { usize::MAX } else { 0 };
        let is_fit = |it: &RunnerState| !self.has_failed(it) && self.has_disk(it) && self.has_quota(it);
        let unfit =
            free.clone().take(depth).position(is_fit).filter(|&unfit| unfit >= SCANNED_MAX).unwrap_or(0);
        let free = free.skip(unfit).take(SCANNED_MAX);
        if !includes_everybody && free.clone().all(|runner| self.has_failed(runner) || !self.has_disk(runner))
        {
            return self.soonest(true);
        }

        let is_last_resort = || {
            state
                .fleet
                .ranked(job.id, pool)
                .all(|it| self.has_failed(it) || !self.may_take(it) || self.is_closed(it))
        };
        let unfailed = free.clone().filter(|runner| !self.has_failed(runner));
        let with_disk = unfailed.clone().filter(|runner| self.has_disk(runner));
        let is_other = |it: &&RunnerState| !standing::would_repeat_its_own_word(state, job, task, it);
        let has_other = with_disk.clone().any(|it| is_other(&it) && self.has_quota(it));
        let with_disk = with_disk.filter(|it| !has_other || is_other(it));
        match self.earliest(with_disk.clone()) {
            Some(best) if self.shares.is_some() => {
                self.earliest(with_disk.filter(|it| self.has_quota(it))).or(is_stalled.then_some(best))
            }
            Some(best) => Some(best),
            None if is_stalled => (unfailed
                .max_by_key(|it| (!it.is_stalling, i128::from(it.disk_bytes) - i128::from(it.used_bytes()))))
            .or_else(|| free.min_by_key(|it| self.failed_at(it)).filter(|_| is_last_resort())),
            None => None,
        }
    }

    /// How recently a runner failed at the task, so that those who have all failed take turns.
    fn failed_at(&self, runner: &RunnerState) -> Option<usize> {
        self.state
            .task(self.job.id, self.task)
            .avoided
            .iter()
            .position(|&principal| principal == runner.principal())
    }

    fn earliest(&self, mut runners: impl Iterator<Item = &'a RunnerState>) -> Option<&'a RunnerState> {
        let first = runners.next()?;
        if (self.cost.uplink as f64) < NEGLIGIBLE_TRANSFER.as_secs_f64() * first.uplink.rate() {
            return Some(first);
        }
        let compute_s = estimate::likely_compute_s(self.state, self.job, self.task.stage);
        // The least busy workers are often the slowest, and a job ends with its last reducer. So those look further.
        let is_compared = |(place, runner): &(usize, &RunnerState)| {
            *place < CANDIDATES_MAX || self.pool == SlotPool::Wide && !runner.is_on_probation
        };
        let candidates =
            std::iter::once(first).chain(runners).enumerate().take_while(is_compared).map(|(_, it)| it);
        // A paced shuffle's outputs wait unasked for, so their holders look idle, and the same few would be chosen again and again.
        let Self { state, job, task: TaskId { stage, .. }, .. } = *self;
        let is_paced = pace::is_paced(state, job, job.pipeline.shuffled_to(stage).unwrap_or(stage));
        let earlier_s = |runner: &RunnerState| {
            let given = state.stage(job.id, stage).given.get(&runner.id()).filter(|_| is_paced);
            given
                .map_or(0.0, |&tasks| f64::from(tasks) * self.cost.uplink as f64 / runner.uplink.share_rate())
        };
        let timed = candidates.map(|runner| (earlier_s(runner) + self.delivery_s(runner, compute_s), runner));
        timed.min_by(|(one, _), (other, _)| one.total_cmp(other)).map(|(_, runner)| runner)
    }

    /// The seconds until the task's output would have left this runner, behind all that it has already.
    fn delivery_s(&self, runner: &RunnerState, compute_s: f64) -> f64 {
        let Self { state, job, task, pool, .. } = *self;
        let cores_s = f64::from(runner.load(pool) / runner.credible_cores()) * compute_s;
        // A reducer has nothing to send until the other mappers' holders have sent it theirs, however idle its own uplink is.
        let shuffle_s = if pool == SlotPool::Wide { state.throughput.fleet().unsent_s } else { 0.0 };
        // A newcomer looks idle, but its line may turn out to be very slow.
        let doubt = if state.throughput.awaits_timing(&runner.uplink) { FAR_SLOWER_BY } else { 1.0 };
        let rate = runner.uplink.share_rate() / doubt;
        let reducers_bytes = f64::from(runner.load(SlotPool::Wide)) * self.cost.uplink as f64;
        let reducers_s = if pool == SlotPool::Wide { reducers_bytes / rate } else { 0.0 };
        let backlog_s =
            ((runner.uplink.unsent_bytes() + runner.pending_bytes()) / rate).max(shuffle_s + reducers_s);
        let send_s = self.cost.uplink as f64 / rate.min(state.throughput.fleet().fast_rate);
        // Jobs take turns on an uplink, so a job's first task there waits for others' bytes no longer than for its own.
        let is_first = || {
            !runner.holds_any_of(job.id) && runner.attempts.iter().all(|it| state.attempts[it].job != job.id)
        };
        let backlog_s = if state.jobs.len() > 1 && is_first() { backlog_s.min(send_s) } else { backlog_s };
        // A worker on probation is expected to stall again, and to cost what a stall costs.
        let stall_s =
            || (1.0 + SPECULATION_MARGIN) * estimate::typical_attempt_s(state, job, task.stage) + send_s;
        cores_s + backlog_s + send_s + if runner.is_on_probation { stall_s() } else { 0.0 }
    }
}
