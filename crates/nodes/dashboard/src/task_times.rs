//! Each task's queueing, fetching, computing and sealing, as the leader has reported them.

use assay_api::{StageProfile, TaskProfile, TaskTimes};
use assay_dataflow::{Pipeline, TaskId};
use assay_scheduler::Lap;
use itertools::Itertools;

const SLOWEST_SHOWN: usize = 3;

/// One job's tasks, by stage and index. Each has its four times in milliseconds, if it has finished.
#[derive(Clone, Default)]
pub(crate) struct TaskRecords(Vec<Vec<Option<[u32; 4]>>>);

impl TaskRecords {
    /// A task that is run again keeps only its latest times.
    pub fn note(&mut self, task: TaskId, lap: Lap) {
        let (stage, index) = (usize::from(task.stage), task.index as usize);
        self.0.resize_with(self.0.len().max(stage + 1), Vec::new);
        let tasks = &mut self.0[stage];
        tasks.resize(tasks.len().max(index + 1), None);
        match (lap, &mut tasks[index]) {
            (Lap::Ran { queueing_ms, fetching_ms, computing_ms }, record) => {
                *record = Some([queueing_ms, fetching_ms, computing_ms, 0])
            }
            (Lap::Checked { sealing_ms }, Some([.., sealing])) => *sealing = sealing_ms,
            (Lap::Checked { .. }, None) | (Lap::Dropped { .. }, _) => {}
        }
    }

    /// How many tasks it has room for.
    pub fn size(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn stages(&self, pipeline: &Pipeline) -> Vec<StageProfile> {
        let stage = |at: usize| {
            let (plan, timed) = (&pipeline.stages[at], self.timed(pipeline, at));
            let count = timed.clone().count();
            let mean = |part: usize| {
                let sum: u64 = timed.clone().map(|(_, times)| u64::from(times[part])).sum();
                (sum / count.max(1) as u64) as u32
            };
            let total = |(_, times): &(u32, [u32; 4])| times.iter().map(|&it| u64::from(it)).sum::<u64>();
            let slowest = timed.clone().k_largest_by_key(SLOWEST_SHOWN, total);
            StageProfile {
                name: plan.name.clone(),
                tasks: plan.tasks,
                timed: count as u32,
                mean: in_seconds(std::array::from_fn(mean)),
                slowest: slowest.map(|it| task(&plan.name, it)).collect(),
            }
        };
        (0..pipeline.stages.len()).map(stage).collect()
    }

    /// The finished tasks, but for those among the pipeline's first `skipped`.
    pub fn tasks(&self, pipeline: &Pipeline, mut skipped: u64) -> impl Iterator<Item = TaskProfile> {
        pipeline.stages.iter().enumerate().flat_map(move |(at, stage)| {
            let first = skipped;
            skipped = skipped.saturating_sub(stage.tasks.into());
            let timed = self.timed(pipeline, at).filter(move |&(index, _)| u64::from(index) >= first);
            timed.map(|it| task(&stage.name, it))
        })
    }

    /// A job that began during its upload may have lost tasks since.
    fn timed(&self, pipeline: &Pipeline, stage: usize) -> impl Iterator<Item = (u32, [u32; 4])> + Clone {
        let records = (0..pipeline.stages[stage].tasks).zip(self.0.get(stage).into_iter().flatten());
        records.filter_map(|(index, record)| Some((index, (*record)?)))
    }
}

fn task(stage: &str, (index, times): (u32, [u32; 4])) -> TaskProfile {
    TaskProfile { stage: stage.into(), index, times: in_seconds(times) }
}

fn in_seconds(millis: [u32; 4]) -> TaskTimes {
    let [queueing_s, fetching_s, computing_s, sealing_s] = millis.map(|it| f64::from(it) / 1000.0);
    TaskTimes { queueing_s, fetching_s, computing_s, sealing_s }
}
