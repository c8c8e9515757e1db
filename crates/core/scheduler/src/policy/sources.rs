//! What a reader is told of an output or an input part: its root, and whom to ask.

use assay_commitment::{NodeId, Root};
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{Peer, Source};

use super::{estimate, prefetch, shuffle, splits};
use crate::{
    params::{CANDIDATES_MAX, HOLDERS_LISTED_MAX},
    state::{RunnerState, State},
};

/// What readers are told of a task's output. One that is being redone is listed without holders, so that its readers
/// wait for the new one.
pub(crate) fn output(state: &State, job: &Job, id: TaskId) -> Option<Source> {
    let output = job.task(id).output.as_ref().filter(|output| output.root != Root::REJECTED)?;
    let mut holders: Vec<_> = state.holders(job, id).collect();
    // An auditor that agrees is a holder too. Where that one piece is not worth every reader's dial, it is only a reserve.
    let is_member = |holder: &&RunnerState| state.stage(job.id, id.stage).given.contains_key(&holder.id());
    let is_sound =
        |holder: &&RunnerState| holder.is_connectable() && !holder.is_on_probation && !holder.leaving;
    if shuffle::has_tiny_pieces(state, job, id.stage)
        && holders.iter().any(|it| is_member(it) && is_sound(it))
    {
        holders.retain(|holder| is_member(holder) || holder.is_notary());
    }
    // Workers with an idle uplink come first, then notaries. The newest holder was added because the others were slow.
    holders.reverse();
    holders.sort_by_key(|holder| {
        (!is_ready(state, holder), !holder.is_notary(), holder.is_on_probation, holder.leaving)
    });
    // Only a few are listed, and among them must be the one that most readers can connect to.
    let nearest = (0..holders.len()).min_by_key(|&at| (!holders[at].is_notary(), holders[at].peer.reach));
    if let Some(at) = nearest.filter(|&at| at >= HOLDERS_LISTED_MAX) {
        holders.swap(at, HOLDERS_LISTED_MAX - 1);
    }
    Some(Source { index: id.index, root: output.root, table: output.table.clone(), holders: peers(holders) })
}

/// The input parts of a first-stage task. Each is listed with the workers that keep a copy, or else with those that have run the task.
pub(crate) fn parts(state: &State, job: &Job, id: TaskId) -> Vec<Source> {
    parts_from(job, id, of_input(state, job, id))
}

/// Those workers.
pub(crate) fn of_input(state: &State, job: &Job, id: TaskId) -> Vec<Peer> {
    let soft = state.task(job.id, id);
    let mut holders = peers(splits::local_workers(state, job, id));
    if holders.is_empty() {
        holders = input_holders(state, job, id, soft.holders.iter().map(|&(holder, _)| holder));
    } else if state.attempts_at(job.id, id).any(|attempt| attempt.is_late) {
        // One of them may be why the attempt before this one is late.
        holders.clear();
    }
    holders
}

/// The same parts, each listed with these workers.
pub(crate) fn parts_from(job: &Job, id: TaskId, holders: Vec<Peer>) -> Vec<Source> {
    let source = |index: u32| {
        let table = job.part(index);
        Source { index, root: table.root(), table: Some(table), holders: holders.clone() }
    };
    job.splits.range(id.index).into_iter().flatten().map(source).collect()
}

/// The workers that `reader` may ask for the program's large attachments. A reader that is blamed for a delay is sent to the
/// notaries, or a slow holder could make each of its attempts run late, and begin the download again.
pub(crate) fn attachments(state: &State, job: &Job, id: TaskId, reader: NodeId) -> Vec<Peer> {
    if state.fleet.get(reader).is_none() || state.fleet.is_blamed(reader) {
        return Vec::new();
    }
    input_holders(state, job, id, prefetch::attachment_holders(state, job.id, reader).take(CANDIDATES_MAX))
}

/// Which of these workers to offer in place of the notaries, who have all of the input.
///
/// None is offered while the fleet's uplinks are needed for outputs. Nor is any offered once an attempt at the task has run
/// late, since one of them may have been the cause. So slow holders can delay a task no more than one staller can.
fn input_holders(state: &State, job: &Job, id: TaskId, holders: impl Iterator<Item = NodeId>) -> Vec<Peer> {
    let are_wanted =
        state.task(job.id, id).late_attempts == 0 && estimate::are_uplinks_to_spare(state, job, id.stage);
    let holders = holders.take_while(|_| are_wanted).filter_map(|holder| state.fleet.get(holder));
    peers(holders.filter(|holder| !holder.is_on_probation && !holder.is_notary()))
}

fn is_ready(state: &State, holder: &RunnerState) -> bool {
    !holder.is_notary() && !holder.is_on_probation && estimate::is_idle(state, holder)
}

fn peers<'a>(holders: impl IntoIterator<Item = &'a RunnerState>) -> Vec<Peer> {
    holders.into_iter().take(HOLDERS_LISTED_MAX).map(|holder| holder.peer.clone()).collect()
}
