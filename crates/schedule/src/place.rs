//! Matching queued needs with runners.

use assay_dataflow::{Edge, JobId, TaskId};
use assay_ledger::{Job, Ledger};
use assay_protocol::{DIAL_BYTES, Duty};

use crate::{
    Scheduler,
    board::Queued,
    fleet::{POOLS, Pool, Runner},
    patience::bytes_read,
};

/// How far past its usual load a runner may be taken: because it has the bytes, or the connections, or others wait.
const STRETCH_FOR_LOCALITY: u32 = 2;
const STRETCH_FOR_CREW: u32 = 4;
const STRETCH_FOR_REPAIR: u32 = 8;
/// Tiny tasks are handed out in runs only where there are enough to keep everybody busy, and to matter.
const RUNS_FROM_TASKS_PER_ACCOUNT: usize = 8;
const RUNS_FROM_TASKS: usize = 4096;

impl Scheduler {
    /// Jobs share each pool evenly: the next attempt goes to the job that has the fewest, the older first.
    pub(crate) fn place(&mut self, ledger: &Ledger) {
        for pool in POOLS {
            let mut waiting: Vec<&Job> =
                ledger.running_jobs().filter(|job| self.has_queue(job.id, pool)).collect();
            let share = |this: &Self, job: &Job| (this.boards[&job.id].running[pool as usize], job.number);
            while let Some(next) = (0..waiting.len()).min_by_key(|&at| share(self, waiting[at])) {
                let must_wait = pool != Pool::Notary && self.has_guessed_enough();
                if must_wait || !self.place_one(waiting[next], pool) {
                    waiting.swap_remove(next);
                }
            }
        }
    }

    fn has_queue(&self, job: JobId, pool: Pool) -> bool {
        self.boards.get(&job).is_some_and(|board| !board.queues[pool as usize].is_empty())
    }

    /// Deals with the head of a queue. Returns false if there is none, or it has to wait for room.
    fn place_one(&mut self, job: &Job, pool: Pool) -> bool {
        let Some(&queued) = self.boards[&job.id].queues[pool as usize].first() else { return false };
        let Queued { task, duty, is_routine } = queued;
        if self.is_due(job, task, duty) {
            let stretch = if is_routine { 1 } else { STRETCH_FOR_REPAIR };
            let freest = self.first_able(job, task, duty, self.fleet.ranked(pool));
            let has_room = |runner: &&Runner| runner.has_room(pool, stretch);
            let chosen = self
                .nearest(job, task, duty, pool, stretch.max(STRETCH_FOR_LOCALITY))
                .or(freest.filter(has_room))
                .or_else(|| self.first_able(job, task, duty, self.fleet.ranked_last(pool)).filter(has_room));
            match chosen {
                Some(runner) => {
                    self.assign(job, task, duty, runner.peer.id);
                    self.takeover.guesses += u64::from(pool != Pool::Notary);
                }
                // Those who are here cannot take this one, but may take the next.
                None if freest.is_none() && self.fleet.ranked(pool).next().is_some() => {
                    _ = self.parked.insert((job.id, task))
                }
                None => return false,
            }
        }
        self.board(job.id).queues[pool as usize].remove(&queued)
    }

    /// A runner that already has what the attempt reads, because it ran the task before or holds its only source.
    /// Or else one that is connected to the holders.
    fn nearest(&self, job: &Job, task: TaskId, duty: Duty, pool: Pool, stretch: u32) -> Option<&Runner> {
        let board = &self.boards[&job.id];
        let holders = self.holders_of_only_source(job, task, duty);
        let last =
            board.slot(task).last_worker.filter(|_| duty.runs_kernel()).and_then(|id| self.fleet.get(id));
        let is_fit = |runner: &Runner, stretch| {
            let is_free = runner.serves(pool) && runner.has_room(pool, stretch) && !runner.comes_last();
            is_free && self.may_take(job, task, duty, runner) && !self.has_failed(job, task, runner)
        };
        let mut near = last.into_iter().chain(holders).chain(self.neighbour(job, task, duty));
        let crewmate =
            || self.crewmate(job, task.stage, pool, |runner| is_fit(runner, stretch.max(STRETCH_FOR_CREW)));
        near.find(|runner| is_fit(runner, stretch)).or_else(crewmate)
    }

    /// In a stage of very many tiny tasks, whoever is fetching for the task before from the same holder.
    fn neighbour(&self, job: &Job, task: TaskId, duty: Duty) -> Option<&Runner> {
        let tasks = job.pipeline.stage(task.stage).tasks as usize;
        if tasks < RUNS_FROM_TASKS.max(RUNS_FROM_TASKS_PER_ACCOUNT * self.fleet.answering().len()) {
            return None;
        }
        let before = TaskId::new(task.stage, task.index.checked_sub(1)?);
        let attempt = self.attempts_at(job.id, before).find(|attempt| attempt.duty == duty)?;
        let holder = |task| self.holders_of_only_source(job, task, duty).next().map(|holder| holder.peer.id);
        let saves_a_dial = holder(task)? == holder(before)? && bytes_read(job, attempt) < 2 * DIAL_BYTES;
        self.fleet.get(attempt.runner).filter(|_| saves_a_dial)
    }

    fn holders_of_only_source(
        &self,
        job: &Job,
        task: TaskId,
        duty: Duty,
    ) -> impl Iterator<Item = &Runner> + use<'_> {
        let mut producers = job.pipeline.producers(task);
        let source = match duty {
            Duty::Seal | Duty::Keep => Some(task),
            _ if !duty.runs_kernel() || job.pipeline.stage(task.stage).edge == Edge::AllToAll => None,
            _ => producers.next().filter(|_| producers.next().is_none()),
        };
        source.map(|source| self.holders(job, source)).into_iter().flatten()
    }

    /// A runner that has failed at the task is taken only if there is nobody else.
    fn first_able<'a>(
        &self,
        job: &Job,
        task: TaskId,
        duty: Duty,
        ranked: impl Iterator<Item = &'a Runner>,
    ) -> Option<&'a Runner> {
        let mut able = ranked.filter(|runner| self.may_take(job, task, duty, runner));
        let first = able.next()?;
        std::iter::once(first).chain(able).find(|runner| !self.has_failed(job, task, runner)).or(Some(first))
    }

    fn may_take(&self, job: &Job, task: TaskId, duty: Duty, runner: &Runner) -> bool {
        let id = runner.peer.id;
        let is_at_it = self.attempts_at(job.id, task).any(|other| (other.runner, other.duty) == (id, duty));
        // These duties exist to add a holder that can be counted on.
        let adds_nothing = matches!(duty, Duty::Restore | Duty::Copy)
            && (runner.shunned_until.is_some() || self.holders(job, task).any(|holder| holder.peer.id == id));
        !is_at_it && !adds_nothing
    }
}
