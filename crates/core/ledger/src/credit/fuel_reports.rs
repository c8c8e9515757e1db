//! How much fuel a user's stage really uses, as the accounts that run it say.
//!
//! A report is signed by nobody and proves nothing. So each account has one vote, and all are paid at the lower median. No
//! report can raise that above an honest account's, unless most of the stage's accounts lie together.

use std::time::Duration;

use assay_dataflow::JobId;
use assay_protocol::{Answer, AttemptKind};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Change, Job, Ledger, Outcome};

/// The most that a run counts for on one account's word alone.
const UNCONFIRMED_MAX: Duration = Duration::from_secs(1);

/// For each running job that has a user's stage.
pub(crate) type AllFuelReports = OrdMap<JobId, FuelReports>;

/// One job's, by stage and account. A stage that ran wholly under an earlier release has no entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FuelReports(OrdMap<u8, OrdMap<AccountId, Reported>>);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Reported {
    runs: u32,
    fuel: Duration,
}

impl FuelReports {
    /// What one run of `stage` counts for, if that is measured.
    pub fn per_run(&self, job: &Job, stage: u8) -> Option<Duration> {
        let is_paid = |account| job.vouching_runs.get(&(account, stage)).is_some_and(|&runs| runs > 0);
        let voters = self.0.get(&stage)?.iter().filter(|&(&account, _)| is_paid(account));
        let mut votes: Vec<_> = voters.map(|(_, reported)| reported.fuel / reported.runs).collect();
        if votes.len() < 2 {
            votes.push(UNCONFIRMED_MAX);
        }
        votes.sort();
        Some(votes[(votes.len() - 1) / 2])
    }
}

impl Ledger {
    pub(crate) fn metered_answer(
        &mut self,
        answer: Answer,
        kind: AttemptKind,
        fuel: Option<Duration>,
        changes: &mut Vec<Change>,
    ) -> Outcome {
        let (job, stage) = (answer.commitment.body.job, answer.commitment.body.task.stage);
        let account = self.members.account_of(answer.commitment.signer);
        let outcome = self.answer(answer, kind, changes);
        if outcome == Outcome::Done && self.job(job).is_some_and(|job| job.ending.is_none()) {
            let by_account = self.fuel_reports.entry(job).or_default().0.entry(stage).or_default();
            if let Some((account, fuel)) = account.zip(fuel) {
                let reported = by_account.entry(account).or_default();
                reported.runs = reported.runs.saturating_add(1);
                reported.fuel = reported.fuel.saturating_add(fuel);
            }
        }
        outcome
    }
}
