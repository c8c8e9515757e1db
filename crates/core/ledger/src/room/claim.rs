//! A running job's room for its outputs, and what happens when it needs more.
//!
//! A notary asks for room only once it has proven an output, so no worker's word can make a job wait or fail. An eighth of the
//! claim is shared out among the tasks in advance, which spares small outputs the question.

use assay_dataflow::{JobId, TaskId};
use bytesize::ByteSize;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Footprint, GRANT_BYTES_MAX, stores::Capacity, working_bytes};
use crate::{
    Change, Job, Ledger, Outcome, Refusal, UnixTime,
    dataset::{Contents, Dataset, DatasetId},
    load::Load,
};

const SHARED_ONE_IN: u64 = 8;

/// How a running job has used its room.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// What each task may store without asking.
    share: u64,
    /// What the tasks that have asked may store.
    asked: OrdMap<TaskId, u64>,
    /// The sum of those.
    asked_bytes: u64,
    /// The room that is spoken for: by all tasks, and by the job's tables and tallies.
    used: u64,
    /// The stores as they were when the job was acknowledged.
    promised_on: Option<Capacity>,
    wanted: Option<Want>,
}

/// A proven output that has no room yet.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Want {
    task: TaskId,
    bytes: u64,
    at: UnixTime,
}

/// What a job that has outgrown its claim waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoomWait {
    /// Other jobs, which have all their room, to end.
    OtherJobs,
    /// The operator: a disk was lost, drained or filled after the job was acknowledged.
    ShrunkenStores,
    /// The end of the backup that keeps what has been deleted.
    Backup,
}

/// The claim that holds outputs of this size however they are spread over the tasks, whose unused shares stay theirs.
pub(super) fn with_shares(bytes: u64) -> u64 {
    bytes.saturating_add(bytes.div_ceil(SHARED_ONE_IN - 1))
}

/// A guess costs nothing and may be far too high, so it leaves a quarter of the spare room to smaller jobs.
pub(super) fn most_on_a_guess(spare: i64) -> u64 {
    spare.max(0).unsigned_abs() / 4 * 3
}

impl Job {
    /// How much of this task's output may be stored.
    pub fn granted_bytes(&self, task: TaskId) -> u64 {
        self.claim.asked.get(&task).copied().unwrap_or(self.claim.share)
    }

    /// Whether it has outgrown its claim and there is no more room yet, or its files fit too few disks.
    pub fn waits_for_room(&self) -> bool {
        self.claim.wanted.is_some()
    }

    /// Whether the disks had been measured when it was acknowledged.
    pub(super) fn was_promised_room(&self) -> bool {
        self.claim.promised_on.is_some()
    }

    /// About how much it has stored besides its input. Shares that no task has used do not count.
    pub(super) fn written_bytes(&self) -> u64 {
        let Claim { share, ref asked, asked_bytes, used, .. } = self.claim;
        let tasks = self.over_stored_stages(|stage| self.pipeline.stage(stage).tasks.into());
        let shares = share.saturating_mul(tasks.saturating_sub(asked.len() as u64));
        let unasked =
            self.over_stored_stages(|stage| self.counts(stage).held_bytes).saturating_sub(asked_bytes);
        used.saturating_sub(shares.saturating_sub(unasked))
    }

    /// Adds up a figure of each stage whose outputs are stored.
    fn over_stored_stages(&self, figure: impl Fn(u8) -> u64) -> u64 {
        let stages = (0..self.stages.len() as u8).filter(|&stage| self.pipeline.must_store(stage));
        stages.map(figure).fold(0, u64::saturating_add)
    }

    /// The room that the rest of `want`'s stage will need, if its outputs are like those that have asked.
    fn projected_bytes(&self, want: Want) -> u64 {
        let mean = self.claim.asked_bytes.saturating_add(want.bytes) / (self.claim.asked.len() as u64 + 1);
        self.rest_of_stage(want, mean)
    }

    /// Likewise, if they are like the smaller of `want` and the mean of those before it. So one huge output predicts nothing.
    fn cautiously_projected_bytes(&self, want: Want) -> u64 {
        let so_far = self.claim.asked_bytes.max(self.counts(want.task.stage).held_bytes);
        self.rest_of_stage(want, want.bytes.min(so_far / u64::from(self.tasks_with_room(want).max(1))))
    }

    fn rest_of_stage(&self, want: Want, bytes_each: u64) -> u64 {
        let left = self.pipeline.stage(want.task.stage).tasks.saturating_sub(self.tasks_with_room(want) + 1);
        bytes_each.saturating_sub(self.claim.share).saturating_mul(left.into())
    }

    fn tasks_with_room(&self, want: Want) -> u32 {
        self.counts(want.task.stage).stored.max(self.claim.asked.len() as u32)
    }
}

impl Ledger {
    /// Opens the dataset of a job's outputs, with what `grant` has beyond the input.
    pub(crate) fn open_outputs(&mut self, job: &mut Job, grant: Footprint) {
        // Only a job from an earlier format has stored anything yet.
        let stored = job.over_stored_stages(|stage| job.counts(stage).held_bytes);
        let taken = working_bytes(&job.draft, Some(&job.pipeline), job.splits.parts().len() as u64)
            .saturating_add(stored);
        let tasks = job.over_stored_stages(|stage| job.pipeline.stage(stage).tasks.into());
        let share = grant.other.saturating_sub(taken) / SHARED_ONE_IN / tasks.max(1);
        let used = taken.saturating_add(share * tasks);
        job.claim = Claim { share, used, promised_on: self.stores.capacity(), ..Claim::default() };
        let dataset = Dataset {
            grant: Footprint::new(0, grant.other.max(stored)),
            load: Load::of_job(job),
            ..Dataset::new(&job.owner, Contents::Outputs)
        };
        self.datasets.insert(DatasetId::Result(job.id), dataset.without_age());
    }

    /// Why the job waits for room, if it does.
    pub fn room_wait(&self, job: &Job) -> Option<RoomWait> {
        let want = job.claim.wanted?;
        if self.added_in_7.crowding.holds_up(job.id) {
            return Some(RoomWait::OtherJobs);
        }
        let fits = |capacity: Option<Capacity>, rest_bytes| {
            let taken = self.datasets.total().grant.with(Footprint::new(0, rest_bytes), u64::saturating_add);
            capacity.is_some_and(|capacity| self.spare_beside(taken, capacity, job, want) >= 0)
        };
        // With no measure from a job's time, any other program's file may be newer than the job.
        let before_outage = job.claim.promised_on.or_else(|| self.capacity_if_empty());
        // A slight loss of room is to blame only if the whole result would have fitted without it. That is an estimate, which
        // must fail no job that is within its grant, and none in a real outage.
        let is_in_doubt = self.format() >= 6
            && self.shortfall(None, job, want) > 0
            && !self.has_lost_more_than_scratch(job);
        let rest_bytes = if is_in_doubt { job.cautiously_projected_bytes(want) } else { 0 };
        Some(if !self.added.held.is_empty() && fits(self.stores.capacity(), 0) {
            RoomWait::Backup
        } else if fits(before_outage, rest_bytes) {
            RoomWait::ShrunkenStores
        } else {
            RoomWait::OtherJobs
        })
    }

    /// Whether the stores have shrunk by more than a notary's scratch since the job was acknowledged.
    fn has_lost_more_than_scratch(&self, job: &Job) -> bool {
        job.claim.promised_on.zip(self.stores.capacity()).is_some_and(|(then, now)| {
            now.spare(Footprint::default()) < then.spare(Footprint::new(0, then.scratch_bytes))
        })
    }

    /// Whether a disk was lost or filled after the job was acknowledged.
    pub fn have_stores_shrunk(&self, job: &Job) -> bool {
        let room = |capacity: Option<Capacity>| capacity.map(|it| it.spare(Footprint::default()));
        room(self.stores.capacity()) < room(job.claim.promised_on)
    }

    /// Lets a notary store this much of a task's output, or has the job wait.
    pub(crate) fn grow(
        &mut self,
        id: JobId,
        (task, bytes): (TaskId, u64),
        at: UnixTime,
        changes: &mut Vec<Change>,
    ) -> Outcome {
        let Some(job) = self.running_job(id).filter(|job| !job.is_open() && job.pipeline.contains(task))
        else {
            return Outcome::Stale;
        };
        let want = Want { task, bytes, at };
        let overflows = self.format() >= 6 && job.claim.used.saturating_add(bytes) > GRANT_BYTES_MAX;
        if bytes <= job.granted_bytes(task) || !overflows && self.try_to_grant(id, want) {
            return Outcome::Done;
        }
        self.begin_to_wait(id, want, changes);
        if overflows {
            self.fail_for_room(id, changes);
            return Outcome::Refused(Refusal::BeyondAnyStore);
        }
        Outcome::Refused(self.room_taken(bytes))
    }

    /// Has a job wait whose object of this size fits too few disks. That object need not be any task's output.
    pub(super) fn wait_for_disks(&mut self, id: JobId, bytes: u64, at: UnixTime, changes: &mut Vec<Change>) {
        self.begin_to_wait(id, Want { task: TaskId::new(0, 0), bytes, at }, changes);
    }

    fn begin_to_wait(&mut self, id: JobId, want: Want, changes: &mut Vec<Change>) {
        let job = self.job_mut(id);
        if job.claim.wanted.is_none() {
            job.claim.wanted = Some(want);
            let place = (job.number, id);
            self.waiting_for_room.insert(place);
            changes.push(Change::Job(id));
        }
    }

    /// Whether a job that waits may go on.
    fn try_to_end_wait(&mut self, id: JobId) -> bool {
        let crowding = &mut self.added_in_7.crowding;
        if !crowding.holds_up(id) {
            return self.try_to_grant(id, self.jobs[&id].claim.wanted.expect("it waits"));
        }
        if !crowding.lasts() {
            crowding.forget_job(id);
        }
        !crowding.lasts()
    }

    /// Those that have outgrown their claims go first, from the latest on. Of the others, it is the one with the largest files.
    fn first_to_fail(&self) -> Option<JobId> {
        let rank = |&&(number, id): &&(u64, JobId)| match self.added_in_7.crowding.holds_up(id) {
            true => (self.added.large_outputs.unevenness_of(id), number, id),
            false => (u64::MAX, number, id),
        };
        self.waiting_for_room.iter().max_by_key(rank).map(|&(_, id)| id)
    }

    /// How much the job's grant must grow for `want`. An output lies in a notary's scratch while it is saved, so one that is larger
    /// than that needs the difference too.
    fn shortfall(&self, capacity: Option<Capacity>, job: &Job, want: Want) -> u64 {
        let in_transit = capacity.map_or(0, |capacity| want.bytes.saturating_sub(capacity.scratch_bytes));
        let more = want.bytes.saturating_sub(job.granted_bytes(want.task)).saturating_add(in_transit);
        let outputs = self.datasets.get(DatasetId::Result(job.id)).expect("a running job has its dataset");
        job.claim.used.saturating_add(more).saturating_sub(outputs.grant.other)
    }

    fn spare_after(&self, capacity: Capacity, job: &Job, want: Want) -> i64 {
        self.spare_beside(self.taken(), capacity, job, want)
    }

    fn spare_beside(&self, taken: Footprint, capacity: Capacity, job: &Job, want: Want) -> i64 {
        let more = Footprint::new(0, self.shortfall(Some(capacity), job, want));
        self.spare(capacity, taken.with(more, u64::saturating_add))
    }

    fn try_to_grant(&mut self, id: JobId, want: Want) -> bool {
        let capacity = self.stores.capacity();
        let mut more = self.shortfall(capacity, &self.jobs[&id], want);
        if let Some(capacity) = capacity.filter(|_| more > 0) {
            if self.spare_after(capacity, &self.jobs[&id], want) < 0 {
                self.datasets.uploads().clone().into_iter().for_each(|upload| self.take_back_claim(upload));
            }
            let spare = self.spare_after(capacity, &self.jobs[&id], want);
            if spare < 0 {
                return false;
            }
            // Two jobs that grew a task at a time would each get half of the room, where one could have ended.
            more = more.saturating_add(self.jobs[&id].projected_bytes(want).min(most_on_a_guess(spare)));
        }
        if more > 0 {
            let grow = |it: &mut Dataset| it.grant = Footprint::new(0, it.grant.other.saturating_add(more));
            self.datasets.update(DatasetId::Result(id), grow);
        }
        let claim = &mut self.job_mut(id).claim;
        let before = claim.asked.get(&want.task).copied();
        let bytes = want.bytes.max(before.unwrap_or(claim.share));
        claim.asked.insert(want.task, bytes);
        claim.used = claim.used.saturating_add(bytes - before.unwrap_or(claim.share));
        claim.asked_bytes = claim.asked_bytes.saturating_add(bytes - before.unwrap_or(0));
        if before.is_none() && self.format() >= 6 {
            self.added.large_outputs.add(id, bytes);
        }
        true
    }

    /// Gives the jobs that wait whatever room has come free. If all that is left of the jobs waits, or is among the `unrunnable`,
    /// one that waits fails.
    pub(crate) fn settle_room(&mut self, unrunnable: &[JobId], changes: &mut Vec<Change>) {
        while !self.waiting_for_room.is_empty() {
            for (number, id) in self.waiting_for_room.clone() {
                if self.try_to_end_wait(id) {
                    self.job_mut(id).claim.wanted = None;
                    self.waiting_for_room.remove(&(number, id));
                    changes.push(Change::Job(id));
                }
            }
            let will_end = |job: &Job| {
                !job.is_open()
                    && !unrunnable.contains(&job.id)
                    && self.room_wait(job) != Some(RoomWait::OtherJobs)
            };
            match self.first_to_fail() {
                Some(id) if !self.running_jobs().any(will_end) => self.fail_for_room(id, changes),
                _ => return,
            }
        }
    }

    fn fail_for_room(&mut self, id: JobId, changes: &mut Vec<Change>) {
        let job = &self.jobs[&id];
        let want = job.claim.wanted.expect("it waits");
        let needed = job.claim.used.saturating_add(want.bytes).saturating_add(job.projected_bytes(want));
        let size = |bytes| ByteSize(bytes).display().si();
        let mut reason = if self.added_in_7.crowding.holds_up(id) {
            format!(
                "the store has no room for its result: large files have filled some disks, and too few others can take a file of {}",
                size(want.bytes)
            )
        } else {
            format!("the store has no room for its result, which needs about {}", size(needed))
        };
        if let Some(input) = self.closed_input(id).filter(|_| !job.splits.parts().is_empty()) {
            let name = self.same_as(input).unwrap_or(input.name);
            reason += &format!(
                ". Its input is kept: once there is room, submit it again with dataset:{name} in place of its files"
            );
        }
        self.on_job(id, changes, |work| work.fail(reason, want.at));
    }
}
