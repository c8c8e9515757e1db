//! The order in which runners are considered for the tasks of one version of one program.
//!
//! Two versions of a kernel may write different bytes, so a job's tasks go only to runners that have the version that
//! it was submitted with. Runners that lack it stay idle, and so would fill the front of a single ranking, where every
//! placement would have to step over them. Each version in use therefore has a ranking of its own.

use std::collections::BTreeSet;

use assay_dataflow::JobId;
use assay_protocol::ProgramVersion;

use super::{POOLS, RunnerRank, RunnerState, SlotPool};

/// A runner's rank in each pool that it serves.
pub(super) type Ranks = [Option<RunnerRank>; POOLS.len()];

pub(super) const UNRANKED: Ranks = [None; POOLS.len()];

pub(super) fn ranks_of(runner: &RunnerState) -> Ranks {
    POOLS.map(|pool| runner.serves(pool).then(|| RunnerRank::of(runner, pool)))
}

pub(super) struct RunnerRanking {
    pub program: ProgramVersion,
    /// The running jobs that use it. The ranking goes with the last of them.
    pub jobs: BTreeSet<JobId>,
    pub pools: [BTreeSet<RunnerRank>; POOLS.len()],
    pub head_count: HeadCount,
}

/// The workers of a ranking that are not on probation, and how many of them are connectable.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct HeadCount {
    pub in_good_standing: usize,
    pub connectable: usize,
}

impl RunnerRanking {
    pub fn new<'a>(
        program: ProgramVersion,
        job: JobId,
        runners: impl Iterator<Item = &'a RunnerState>,
    ) -> Self {
        let mut ranking =
            Self { program, jobs: [job].into(), pools: Default::default(), head_count: HeadCount::default() };
        for runner in runners {
            if runner.build.programs.contains(&ranking.program) {
                ranking.replace(UNRANKED, ranks_of(runner));
            }
        }
        ranking
    }

    pub fn replace(&mut self, before: Ranks, after: Ranks) {
        for (ranks, sign) in [(before, -1), (after, 1)] {
            if let Some(rank) = ranks[SlotPool::Narrow as usize].filter(|rank| !rank.is_on_probation) {
                let HeadCount { in_good_standing, connectable } = &mut self.head_count;
                *in_good_standing = in_good_standing.strict_add_signed(sign);
                *connectable = connectable.strict_add_signed(sign * isize::from(rank.is_connectable));
            }
        }
        for ((pool, before), after) in self.pools.iter_mut().zip(before).zip(after) {
            if before != after {
                before.map(|rank| pool.remove(&rank));
                pool.extend(after);
            }
        }
    }
}
