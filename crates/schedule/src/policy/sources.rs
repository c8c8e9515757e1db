//! What a reader is told of an output or an input part: its root, and whom to ask.

use assay_commit::Root;
use assay_dataflow::TaskId;
use assay_ledger::Job;
use assay_protocol::{Peer, Source};

use super::{estimate, shuffle};
use crate::{
    params::HOLDERS_LISTED_MAX,
    state::{Runner, State},
};

/// An output that is being redone is listed without holders, so that its readers wait for the new one.
pub(crate) fn output(state: &State, job: &Job, id: TaskId) -> Option<Source> {
    let output = job.task(id).output.as_ref().filter(|output| output.root != Root::REJECTED)?;
    let mut holders: Vec<_> = state.holders(job, id).collect();
    // An auditor from outside a shuffle of small pieces is not worth a dial from every reader, while a member serves.
    let is_member = |holder: &&Runner| state.jobs[&job.id].shuffle_group.contains(&holder.id());
    let is_sound_member = |holder: &&Runner| is_member(holder) && !holder.is_on_probation && !holder.leaving;
    if job.feeds_a_shuffle(id.stage)
        && shuffle::dials_outweigh(state, job, id.stage, 1)
        && holders.iter().any(is_sound_member)
    {
        holders.retain(is_member);
    }
    // Workers with an idle uplink come first, then notaries. The newest holder was added because the others were slow.
    holders.reverse();
    holders.sort_by_key(|holder| {
        (!is_ready(state, holder), !holder.is_notary(), holder.is_on_probation, holder.leaving)
    });
    Some(Source { index: id.index, root: output.root, table: output.table.clone(), holders: peers(holders) })
}

/// The input parts of a first-stage task. Workers that have run it still have them, and spare the notaries' link if
/// the fleet's own uplinks have room.
pub(crate) fn parts(state: &State, job: &Job, id: TaskId) -> Vec<Source> {
    let earlier = state.task(job.id, id).holders.iter().filter_map(|&(holder, _)| state.fleet.get(holder));
    let are_to_spare = estimate::are_uplinks_to_spare(state, job, id.stage);
    let holders = peers(earlier.filter(|holder| are_to_spare && !holder.is_on_probation));
    let source = |index| {
        let table = job.part(index);
        Source { index, root: table.root(), table: Some(table), holders: holders.clone() }
    };
    job.pipeline.reads(id).producers.map(source).collect()
}

fn is_ready(state: &State, holder: &Runner) -> bool {
    !holder.is_notary() && !holder.is_on_probation && estimate::is_idle(state, holder)
}

fn peers<'a>(holders: impl IntoIterator<Item = &'a Runner>) -> Vec<Peer> {
    holders.into_iter().take(HOLDERS_LISTED_MAX).map(|holder| holder.peer.clone()).collect()
}
