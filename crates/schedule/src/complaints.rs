//! Complaints that a holder does not serve. They cannot be proven, so they steer work and never convict.
//!
//! Believing one costs a restoration; disbelieving it costs a hedge, whose runner will then complain too.

use std::time::Duration;

use assay_commit::NodeId;
use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job, Ledger};
use assay_protocol::{AttemptId, COMPLAINT_HOLDERS_MAX, Duty};

use crate::{Attempt, Scheduler};

/// How long a complaint waits for a second, and the span over which an account's complaints are rationed.
const MEMORY: Duration = Duration::from_secs(60);
/// Caps the restorations that a false accuser and a friend can cause.
const ACCUSATIONS_MAX: u32 = 16;
/// A shunned holder stops its readers' clocks. So a worker's attempt that could have any number shunned would never be
/// late, and nor would its friends'. An honest one that runs out is soon stuck, and its successor has its own.
const SHUNNINGS_MAX: u8 = 8;
/// An attempt that complains this often, and is not seconded, is taken to be the one at fault.
const LONE_COMPLAINTS_MAX: u8 = 2;
/// How long a holder is shunned. It doubles with each offence, up to about three hours.
const PENALTY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Accusations {
    since: Duration,
    count: u32,
}

impl Scheduler {
    pub(crate) fn on_complaint(
        &mut self,
        ledger: &Ledger,
        runner: NodeId,
        id: AttemptId,
        holders: Vec<NodeId>,
    ) {
        let Some(attempt) = self.open_attempt(runner, id) else { return };
        let Attempt { task, duty, account, mut shunnings, .. } = *attempt;
        let Some(job) = ledger.running_job(attempt.job) else { return };
        for holder in holders.into_iter().take(COMPLAINT_HOLDERS_MAX) {
            // A notary is trusted. An auditor cannot be replaced without a new draw, so it is believed too.
            if self.holds_source_of(job, task, duty, holder)
                && account.is_none_or(|account| {
                    self.accuse(account, holder, duty == Duty::Audit) && shunnings < SHUNNINGS_MAX
                })
            {
                self.shun(holder);
                shunnings = shunnings.saturating_add(1);
            }
        }
        let can_fetch = self.can_fetch(job, task, duty);
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        attempt.shunnings = shunnings;
        attempt.complaints = attempt.complaints.saturating_add(can_fetch.into());
    }

    fn holds_source_of(&self, job: &Job, task: TaskId, duty: Duty, holder: NodeId) -> bool {
        let Some(holder) = self.fleet.get(holder).filter(|holder| holder.shunned_until.is_none()) else {
            return false;
        };
        let Some(stage) = task.stage.checked_sub(u8::from(duty.runs_kernel())) else { return false };
        let read =
            if duty.runs_kernel() { job.pipeline.reads(task).producers } else { task.index..task.index + 1 };
        let place = |index| (job.id, TaskId::new(stage, index));
        holder.holdings.range(place(read.start)..place(read.end)).next().is_some()
    }

    /// Records an accusation, and says whether it is to be believed.
    fn accuse(&mut self, accuser: AccountId, holder: NodeId, is_enough_alone: bool) -> bool {
        let (now, ration) = (self.now, self.accusations.entry(accuser).or_default());
        if now > ration.since + MEMORY {
            *ration = Accusations { since: now, count: 0 };
        }
        ration.count += 1;
        if ration.count > ACCUSATIONS_MAX {
            return false;
        }
        let mut earlier = None;
        self.fleet.update(holder, |holder| earlier = holder.accuser.replace((accuser, now)));
        is_enough_alone || earlier.is_some_and(|(other, at)| other != accuser && now < at + MEMORY)
    }

    /// Stops counting on a runner's copies. They stay listed, in case it was only slow.
    fn shun(&mut self, id: NodeId) {
        let now = self.now;
        self.fleet.update(id, |runner| {
            // A notary has only bad moments, so it is never given up on.
            runner.offences += u32::from(runner.account.is_some());
            runner.shunned_until = Some(now + PENALTY * (1 << runner.offences.min(10)));
        });
        self.touch_holdings(id);
    }
}

impl Attempt {
    pub(crate) fn is_stuck(&self) -> bool {
        self.complaints >= LONE_COMPLAINTS_MAX
    }
}
