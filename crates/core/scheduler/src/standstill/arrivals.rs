//! What the notaries' own reports show: whether bytes still move, and who sends none.
//!
//! Bytes pay for time at [`MOVING_RATE_MIN`]. Holders serve notaries before all others, so an honest line pays with ease.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job};
use assay_protocol::AttemptId;

use crate::{
    params::MOVING_RATE_MIN,
    policy::{estimate, reach, redo::outputs},
    state::{AttemptState, SlotPool, State, WatchedRead},
};

/// What has happened between two looks.
#[derive(Default)]
pub(super) struct Seen {
    /// The time that the new bytes from workers are worth.
    pub paid_for: Duration,
    /// The notaries' attempts that have had next to nothing for too long.
    pub starved: Vec<AttemptId>,
    /// The accounts that hold what those lack, and have not served any other read instead.
    pub withholders: BTreeSet<AccountId>,
}

pub(super) fn look(state: &mut State, job: &Job, elapsed: Duration, too_long: Duration) -> Seen {
    let (mut seen, soft) = (Seen::default(), state.job_mut(job.id));
    if soft.running[SlotPool::Notary as usize] == 0 || soft.watch.spent == 0.0 && soft.watch.alarm.is_none() {
        return seen;
    }
    let mut arrivals = std::mem::take(&mut soft.watch.arrivals);
    let attempts = state.fleet.notaries().flat_map(|notary| &notary.attempts).map(|id| &state.attempts[id]);
    let reads = attempts.filter(|it| it.job == job.id).filter_map(|it| Some((it, it.reading.as_ref()?)));
    let reads: Vec<_> = reads.filter(|(_, reading)| reading.awaits_holders()).collect();
    let accounts_with =
        |stage, index| state.holders(job, TaskId::new(stage, index)).filter_map(|it| it.account);

    let mut paid = BTreeMap::<AccountId, Duration>::new();
    for &(attempt, reading) in &reads {
        let read = arrivals.reads.entry((attempt.task, attempt.kind)).or_insert_with(|| WatchedRead {
            least_missing: reading.lacking().map(|index| (index, reading.missing_share(index))).collect(),
            unpaid: Duration::ZERO,
        });
        read.unpaid += elapsed;
        for (index, least) in read.least_missing.iter_mut().filter(|(_, least)| *least > 0.0) {
            let arrived = (*least - reading.missing_share(*index)).max(0.0);
            // The size is its worker's claim, but the notary has really received this share of it.
            let bytes = job.task(TaskId::new(reading.stage, *index)).output.as_ref().map_or(0, |it| it.bytes);
            let worth = estimate::duration(arrived * bytes as f64 / MOVING_RATE_MIN);
            *least -= arrived;
            read.unpaid = read.unpaid.saturating_sub(worth);
            if !state.holders(job, TaskId::new(reading.stage, *index)).any(|it| it.is_notary()) {
                seen.paid_for += worth;
            }
            accounts_with(reading.stage, *index)
                .for_each(|account| *paid.entry(account).or_default() += worth);
        }
        reading
            .lacking()
            .flat_map(|index| accounts_with(reading.stage, index))
            .for_each(|it| _ = paid.entry(it).or_default());
    }
    let owed = |account| arrivals.unpaid.get(&account).copied().unwrap_or_default() + elapsed;
    arrivals.unpaid =
        paid.into_iter().map(|(account, paid)| (account, owed(account).saturating_sub(paid))).collect();

    for (attempt, reading) in reads {
        let too_long =
            if is_from_earlier_term(state, attempt) { outputs::unnoticed_time(state) } else { too_long };
        if arrivals.reads[&(attempt.task, attempt.kind)].unpaid < too_long {
            continue;
        }
        seen.starved.push(attempt.id);
        // A notary that no worker can call may be at fault itself. But if they can call no other, their outputs are of no use either way.
        let is_witness = |notary| !reach::is_passed_over(state, job, attempt.task, notary);
        if state.fleet.get(attempt.runner).is_some_and(is_witness) {
            let owing = reading.lacking().flat_map(|index| accounts_with(reading.stage, index));
            seen.withholders.extend(owing.filter(|account| arrivals.unpaid[account] >= too_long));
        }
    }
    state.job_mut(job.id).watch.arrivals = arrivals;
    seen
}

/// Whether a helper has outlived a leader, in a standstill that is past its first step. It gets no time afresh, or leaders in quick
/// succession would never find who starves it.
fn is_from_earlier_term(state: &State, attempt: &AttemptState) -> bool {
    let watch = &state.jobs[&attempt.job].watch;
    attempt.started <= state.reconnect_time()
        && watch.helpers.contains(&attempt.id)
        && watch.alarm.as_ref().is_some_and(|alarm| alarm.step.number > 1)
}
