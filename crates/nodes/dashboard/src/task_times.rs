//! Each task's queueing, fetching, computing and sealing, as the leader has reported them.

use assay_api::{Milestones, StageProfile, TaskProfile, TaskTimes};
use assay_dataflow::{Pipeline, TaskId};
use assay_ledger::Job;
use assay_scheduler::Lap;
use itertools::Itertools;

const SLOWEST_SHOWN: usize = 3;

/// One job's tasks, by stage and index. Each has a record once it has had an output.
#[derive(Clone, Default)]
pub(crate) struct TaskRecords(Vec<Vec<Option<TaskRecord>>>);

#[derive(Clone, Copy)]
struct TaskRecord {
    /// The four times of its latest run.
    millis: [u32; 4],
    runs: u32,
    /// Unix times.
    first_output: u32,
    finished: u32,
}

impl TaskRecords {
    /// Notes a lap that ended at `now`, which is the Unix time.
    pub fn note(&mut self, task: TaskId, lap: Lap, now: u64) {
        let (stage, index, now) = (usize::from(task.stage), task.index as usize, now as u32);
        self.0.resize_with(self.0.len().max(stage + 1), Vec::new);
        let tasks = &mut self.0[stage];
        tasks.resize(tasks.len().max(index + 1), None);
        match (lap, &mut tasks[index]) {
            (Lap::Ran { queueing_ms, fetching_ms, computing_ms }, record) => {
                let (runs, first_output) = record.map_or((1, now), |it| (it.runs + 1, it.first_output));
                let millis = [queueing_ms, fetching_ms, computing_ms, 0];
                *record = Some(TaskRecord { millis, runs, first_output, finished: now });
            }
            (Lap::Checked { sealing_ms }, Some(TaskRecord { millis: [.., sealing], finished, .. })) => {
                (*sealing, *finished) = (sealing_ms, now);
            }
            (Lap::Checked { .. }, None) | (Lap::Dropped { .. }, _) => {}
        }
    }

    /// How many tasks it has room for.
    pub fn size(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn stages(&self, job: &Job) -> Vec<StageProfile> {
        let pipeline = &job.pipeline;
        let stage = |at: usize| {
            let (plan, timed) = (&pipeline.stages[at], self.timed(pipeline, at));
            let count = timed.clone().count();
            let mean = |part: usize| {
                let sum: u64 = timed.clone().map(|(_, it)| u64::from(it.millis[part])).sum();
                (sum / count.max(1) as u64) as u32
            };
            let total = |(_, it): &(u32, TaskRecord)| it.millis.iter().map(|&it| u64::from(it)).sum::<u64>();
            let slowest = timed.clone().k_largest_by_key(SLOWEST_SHOWN, total);
            StageProfile {
                name: plan.name.clone(),
                tasks: plan.tasks,
                timed: count as u32,
                mean: in_seconds(std::array::from_fn(mean)),
                first_output: Milestones::of(timed.clone().map(|(_, it)| since(job, it.first_output))),
                finished: Milestones::of(timed.clone().map(|(_, it)| since(job, it.finished))),
                slowest: slowest.map(|it| task(job, &plan.name, it)).collect(),
            }
        };
        (0..pipeline.stages.len()).map(stage).collect()
    }

    /// The finished tasks, but for those among the pipeline's first `skipped`.
    pub fn tasks(&self, job: &Job, mut skipped: u64) -> impl Iterator<Item = TaskProfile> {
        let pipeline = &job.pipeline;
        pipeline.stages.iter().enumerate().flat_map(move |(at, stage)| {
            let first = skipped;
            skipped = skipped.saturating_sub(stage.tasks.into());
            let timed = self.timed(pipeline, at).filter(move |&(index, _)| u64::from(index) >= first);
            timed.map(|it| task(job, &stage.name, it))
        })
    }

    /// A job that began during its upload may have lost tasks since.
    fn timed(&self, pipeline: &Pipeline, stage: usize) -> impl Iterator<Item = (u32, TaskRecord)> + Clone {
        let records = (0..pipeline.stages[stage].tasks).zip(self.0.get(stage).into_iter().flatten());
        records.filter_map(|(index, record)| Some((index, (*record)?)))
    }
}

fn task(job: &Job, stage: &str, (index, record): (u32, TaskRecord)) -> TaskProfile {
    TaskProfile {
        stage: stage.into(),
        index,
        runs: record.runs,
        first_output_s: since(job, record.first_output),
        finished_s: since(job, record.finished),
        times: in_seconds(record.millis),
    }
}

/// The seconds from the job's acknowledgement to a Unix time.
fn since(job: &Job, time: u32) -> i64 {
    i64::from(time) - job.submitted as i64
}

fn in_seconds(millis: [u32; 4]) -> TaskTimes {
    let [queueing_s, fetching_s, computing_s, sealing_s] = millis.map(|it| f64::from(it) / 1000.0);
    TaskTimes { queueing_s, fetching_s, computing_s, sealing_s }
}
