//! The order in which runners are considered for the tasks of one version of one program.
//!
//! Two versions of a kernel may write different bytes, so a job's tasks go only to runners that have the version that
//! it was submitted with. Runners that lack it stay idle, and so would fill the front of a single ranking, where every
//! placement would have to step over them. Each version in use therefore has a ranking of its own. So has each [`Capacity`] that
//! heavy jobs need.

use std::collections::BTreeSet;

use assay_dataflow::{Capacity, JobId, Pipeline};
use assay_protocol::{Build, ProgramVersion};

use super::{POOLS, RunnerRank, RunnerState, SlotPool};

/// A runner's rank in each pool that it serves.
pub(super) type Ranks = [Option<RunnerRank>; POOLS.len()];

const UNRANKED: Ranks = [None; POOLS.len()];

pub(super) fn ranks_of(runner: &RunnerState) -> Ranks {
    POOLS.map(|pool| runner.serves(pool).then(|| RunnerRank::of(runner, pool)))
}

/// What a runner must have to be in a ranking.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Requirements(ProgramVersion, Capacity);

impl Requirements {
    pub fn of(pipeline: &Pipeline) -> Self {
        Self(ProgramVersion::from(&pipeline.program), pipeline.capacity_needed())
    }

    /// The `ranks` of a runner with this build and offer, or none if it falls short.
    pub fn filter(&self, build: &Build, offer: Capacity, ranks: Ranks) -> Ranks {
        if build.programs.contains(&self.0) && offer.covers(self.1) { ranks } else { UNRANKED }
    }
}

pub(super) struct RunnerRanking {
    pub requirements: Requirements,
    /// The running jobs that use it.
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
        requirements: Requirements,
        job: JobId,
        runners: impl Iterator<Item = &'a RunnerState>,
    ) -> Self {
        let mut ranking = Self {
            requirements,
            jobs: [job].into(),
            pools: Default::default(),
            head_count: HeadCount::default(),
        };
        for runner in runners {
            ranking.replace(
                UNRANKED,
                ranking.requirements.filter(&runner.build, runner.offer, ranks_of(runner)),
            );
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
