//! A job's crew: the workers that take part in its shuffles, and so are all connected to each other.
//!
//! Whoever joins must dial all the rest. When pieces are megabytes that is nothing, and this file has no effect.
//! When they are small, the dials outweigh the data, and a member with other work is done before an idle stranger.
//! Choosing so, task by task, stops the crew at about the square root of the shuffle's bytes over a dial's.

use assay_commit::NodeId;
use assay_dataflow::{Edge, TaskId};
use assay_ledger::Job;
use assay_protocol::{DIAL_BYTES, Duty};

use crate::{
    Scheduler,
    fleet::{Pool, Runner},
};

/// Dialling this many takes a tenth of a second, so a small job is spread for its CPU whatever its bytes.
const CREW_MIN: usize = 32;
/// Until a producer has committed, its output is taken to be this many times its input. Too small a crew costs more
/// than too large a one.
const GROWTH_ASSUMED: u64 = 4;
/// A home downlink is about this many uplinks wide.
const DOWNLINK_WIDTH: u64 = 4;

impl Scheduler {
    pub(crate) fn enlist(&mut self, job: &Job, task: TaskId, duty: Duty, worker: NodeId) {
        if matches!(duty, Duty::Produce | Duty::Restore) && shuffled_bytes(job, task.stage).is_some() {
            self.board(job.id).crew.members.insert(worker);
        }
    }

    /// The freest member that is fit, if it would be done with this task before a stranger would.
    pub(crate) fn crewmate(
        &self,
        job: &Job,
        stage: u8,
        pool: Pool,
        is_fit: impl Fn(&Runner) -> bool,
    ) -> Option<&Runner> {
        let outweighs = |tasks: u32| self.dials_outweigh(job, stage, tasks);
        let crew = self.boards[&job.id].crew.members.iter().filter(|_| pool != Pool::Notary);
        let members = outweighs(1).then_some(crew)?.filter_map(|&id| self.fleet.get(id));
        let weighed = members.filter(|member| is_fit(member)).map(|it| (backlog(job, stage, pool, it), it));
        let (backlog, freest) = weighed.min_by_key(|&(backlog, member)| (backlog, member.rank(pool)))?;
        outweighs(backlog).then_some(freest)
    }

    /// An auditor from outside the crew is not worth a dial from every reader, while a member can serve them.
    pub(crate) fn keep_to_crew(&self, job: &Job, stage: u8, holders: &mut Vec<&Runner>) {
        let is_member = |holder: &&Runner| self.boards[&job.id].crew.members.contains(&holder.peer.id);
        let can_serve =
            |holder: &&Runner| is_member(holder) && holder.shunned_until.is_none() && !holder.leaving;
        if job.feeds_a_shuffle(stage) && self.dials_outweigh(job, stage, 1) && holders.iter().any(can_serve) {
            holders.retain(is_member);
        }
    }

    /// Whether joining the crew would take longer than moving the bytes of this many of the stage's tasks.
    fn dials_outweigh(&self, job: &Job, stage: u8, tasks: u32) -> bool {
        let crew = self.boards[&job.id].crew.members.len();
        let is_lighter = |each: u64| each.saturating_mul(tasks.into()) < crew as u64 * DIAL_BYTES;
        crew >= CREW_MIN && shuffled_bytes(job, stage).is_some_and(is_lighter)
    }
}

/// How many tasks' bytes a member has yet to move. Until the first reader is done, all that it holds is still to be sent.
fn backlog(job: &Job, stage: u8, pool: Pool, member: &Runner) -> u32 {
    let is_unsent = job.feeds_a_shuffle(stage) && job.counts(stage + 1).committed == 0;
    let held = member.holdings.range((job.id, TaskId::new(stage, 0))..(job.id, TaskId::new(stage + 1, 0)));
    member.load(pool) + if is_unsent { held.count() as u32 } else { 0 }
}

/// What one task of a stage sends into a shuffle or takes from one, as bytes of an uplink. `None` for other stages,
/// and for a user's own modules, which may compute for hours on a few bytes and so are never crowded together.
fn shuffled_bytes(job: &Job, stage: u8) -> Option<u64> {
    let tasks = |stage| u64::from(job.pipeline.stage(stage).tasks);
    let written = |stage| {
        let counts = job.counts(stage);
        let mean = counts.bytes.checked_div(counts.standing.into());
        mean.map_or(job.input.bytes.saturating_mul(GROWTH_ASSUMED), |mean| mean.saturating_mul(tasks(stage)))
    };
    let in_all = match job.pipeline.stage(stage).edge {
        _ if !job.pipeline.program.attachments.is_empty() => return None,
        _ if job.feeds_a_shuffle(stage) => written(stage),
        Edge::AllToAll => written(stage.checked_sub(1)?) / DOWNLINK_WIDTH,
        _ => return None,
    };
    Some(in_all / tasks(stage))
}
