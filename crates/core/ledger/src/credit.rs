//! What a run is worth on the leaderboard, and on a published result's page.
//!
//! Counting tasks would pay as much for a second as for an hour, so credit is in *points*, which stand for work. A
//! worker can add to its points only by doing more tasks:
//!
//! - All runs of a stage are worth the same. For a built-in stage, that follows from the job's input. For a user's, it follows
//!   from the [fuel that most accounts report](fuel_reports), up to what the stage declares.
//! - Only a task's producer and its drawn auditors earn any. Otherwise a worker could drop its outputs, and be paid again
//!   for making them again.

mod fuel_reports;

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use assay_dataflow::{Pipeline, ProofMethod};
use serde::{Deserialize, Serialize};

pub(crate) use self::fuel_reports::{AllFuelReports, FuelReports};
use crate::{AccountId, Job};

/// A built-in stage declares no fuel, and its work grows with the job's unpacked input. A kilobyte is worth as much as a millisecond.
const INPUT_BYTES_PER_POINT: u64 = 1000;

/// One account's part in a finalized result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    /// Who did the work.
    pub account: AccountId,
    /// What it was worth.
    pub points: u64,
}

/// Who worked for a result. A year of results on 100,000 accounts would be gigabytes, so only the first are named.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contributions {
    /// Those who earned the most, the most first.
    pub leading: Vec<Contribution>,
    /// How many accounts earned points.
    pub accounts: u64,
    /// The points of them all.
    pub points: u64,
}

impl Contributions {
    /// As many as a result's page shows.
    pub const LEADING_MAX: usize = 100;

    /// `all` are in order, the most first.
    pub(crate) fn of(all: &[Contribution]) -> Self {
        Self {
            leading: all[..all.len().min(Self::LEADING_MAX)].to_vec(),
            accounts: all.len() as u64,
            points: all.iter().map(|contribution| contribution.points).fold(0, u64::wrapping_add),
        }
    }
}

impl Job {
    /// What each account earns if the job finalizes as it stands, the most first.
    pub(crate) fn count_points(&self, fuel: &FuelReports) -> Vec<Contribution> {
        let of_stage =
            |stage| points_per_run(&self.pipeline, self.unpacked_bytes(), stage, fuel.per_run(self, stage));
        let per_run: Vec<_> = (0..self.stages.len() as u8).map(of_stage).collect();
        let mut points = BTreeMap::<AccountId, u64>::new();
        for (&(account, stage), &runs) in self.vouching_runs.iter().filter(|&(_, &runs)| runs > 0) {
            let earned = points.entry(account).or_default();
            // Only zettabytes of input could overflow this, and format 6 refuses those. It wraps, as it did when old logs were first applied.
            *earned = earned.wrapping_add(runs.wrapping_mul(per_run[usize::from(stage)]));
        }
        let mut all: Vec<_> =
            points.into_iter().map(|(account, points)| Contribution { account, points }).collect();
        all.sort_by_key(|contribution| Reverse(contribution.points));
        all
    }
}

fn points_per_run(pipeline: &Pipeline, input_bytes: u64, stage: u8, used: Option<Duration>) -> u64 {
    let stage = pipeline.stage(stage);
    let points = match stage.budget {
        Some(budget) => {
            let declared = Duration::from_secs(budget.kernel_seconds.into());
            used.map_or(declared, |used| used.min(declared)).as_millis() as u64
        }
        // A built-in stage is left to the notaries only if it is tiny, whatever the input.
        None if stage.proof_method == ProofMethod::NotaryRun => 0,
        None => input_bytes / INPUT_BYTES_PER_POINT / u64::from(stage.tasks),
    };
    points.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_counts_all_its_contributors_and_names_only_the_first() {
        let all: Vec<_> = (1..=100_000)
            .rev()
            .map(|it| Contribution { account: AccountId(it), points: it.into() })
            .collect();
        let kept = Contributions::of(&all);
        assert_eq!((&kept.leading[..], kept.accounts, kept.points), (&all[..100], 100_000, 5_000_050_000));
    }
}
