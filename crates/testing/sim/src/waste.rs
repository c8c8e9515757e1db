//! The budget for waste: mappers run at most once a pass, plus those whose holders really left or lied, plus a tenth.

use assay_dataflow::JobId;
use assay_scheduler::{Discard, DiscardRule};

use crate::{NodeIndex, Sim};

#[derive(Default)]
pub(crate) struct WasteRecord {
    pub discards: Vec<Discard>,
    /// Each finished run of a mapper, other than an audit, with its node and how many disks that had lost by then.
    pub mapper_runs: Vec<(JobId, NodeIndex, u32)>,
}

/// How often a job's mappers have run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MapperRuns {
    /// All finished runs but audits.
    pub made: u64,
    /// Those that its passes and its real losses called for. A pass counts only if it ran to its end.
    pub needed: u64,
}

impl MapperRuns {
    /// Whether at most a tenth more were made than were needed.
    pub fn is_within_budget(self) -> bool {
        10 * self.made <= 11 * self.needed
    }
}

impl Sim {
    /// All that the leaders have given up so far.
    pub fn discards(&self) -> &[Discard] {
        &self.waste.discards
    }

    /// Call it once the job has ended. A holder has really left if it is off by then, or has lost its disk.
    pub fn mapper_runs(&self, job: JobId) -> MapperRuns {
        let ended =
            self.discards().iter().filter(|it| (it.rule, it.job) == (DiscardRule::PassEnded, Some(job)));
        let once_a_pass = (1 + ended.count() as u64) * u64::from(self.job(job).pipeline.stage(0).tasks);
        let runs = self.waste.mapper_runs.iter().filter(|&&(of, ..)| of == job);
        let lost = runs.clone().filter(|&&(_, who, disks_lost)| {
            let node = &self.nodes[who];
            !node.is_up || node.has_lied || node.disks_lost > disks_lost
        });
        MapperRuns { made: runs.count() as u64, needed: once_a_pass + lost.count() as u64 }
    }
}
