//! The view of one job. Each stage is drawn as a row of cells, and a cell is one task or, in a wide stage, a range
//! of tasks.

use std::collections::{BTreeMap, BTreeSet};

use assay_api::{SampleOf, StageProof, numeric_params};
use assay_commitment::Hash;
use assay_dataflow::{Edge, JobId, Stage};
use assay_ledger::{
    Ending, Job, JobProgress, Ledger, OutputStatus, Phase, SealState, StageCounts, Taint, Task, UnixTime,
};
use assay_scheduler::{JobActivity, TASK_RANGES, task_range};
use serde::Serialize;
use serde_json::Value;

use crate::{Timeline, conviction::ConvictionView};

const TAINTS_MAX: usize = 12;
const SETTINGS_CHARS_MAX: usize = 300;

/// All that the dashboard shows of one job. It is the reply to `/v1/jobs/ID/view`.
#[derive(Serialize)]
pub struct JobView {
    id: JobId,
    name: Option<String>,
    study: Option<SampleOf>,
    owner: String,
    program: String,
    params: BTreeMap<String, u64>,
    stated_sound: bool,
    trusted_pipe: bool,
    phase: Phase,
    submitted_at: UnixTime,
    ended_at: Option<UnixTime>,
    root: Option<Hash>,
    failure: Option<String>,
    deleted: bool,
    dataset: Option<assay_dataflow::DatasetName>,
    input_files: u64,
    input_bytes: u64,
    progress: JobProgress,
    work_done_percent: Option<u8>,
    eta_s: Option<u64>,
    timeline: Timeline,
    stages: Vec<StageView>,
    /// The newest first.
    taints: Vec<TaintView>,
    taints_total: usize,
    /// Those of them that were caught in this job. The others only made it redo a cheat's work.
    wrong_results: usize,
}

#[derive(Serialize)]
struct StageView {
    name: String,
    tasks: u32,
    edge: Edge,
    proven_by: String,
    /// What a user's pipeline tells this stage's code.
    settings: Option<String>,
    #[serde(flatten)]
    counts: StageCounts,
    /// Runs of every kind that are under way.
    running: u32,
    cells: Vec<Cell>,
}

/// The state that one square of a stage's row shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Cell {
    Waiting,
    Running,
    Committed,
    Auditing,
    Proven,
    /// Disputed, rejected, under a broken seal, or to be made again.
    Doubted,
}

/// One conviction, and the tasks of each stage that it tainted, which had to be recomputed.
#[derive(Serialize)]
struct TaintView {
    #[serde(flatten)]
    conviction: ConvictionView,
    /// How many of the account's outputs stayed valid, because another runner had confirmed them.
    spared: u32,
    stages: Vec<StageTaintView>,
}

#[derive(Serialize)]
struct StageTaintView {
    tainted: u32,
    /// How many of the tainted tasks the ledger can name. It keeps only a sample of a long list.
    located: usize,
    cells: BTreeSet<u32>,
}

impl JobView {
    /// Summarizes a job. `activity` is the leader's latest report on it. This visits every task, so call it where
    /// blocking is allowed.
    pub fn of(ledger: &Ledger, job: &Job, activity: Option<&JobActivity>, timeline: Timeline) -> Self {
        let activity = activity.filter(|_| job.ending.is_none());
        let live = |at: usize| activity.and_then(|it| it.stages.get(at)).copied().unwrap_or_default();
        let (ended_at, root, failure) = match &job.ending {
            None => (None, None, None),
            Some(Ending::Finalized { root, at, .. }) => (Some(*at), Some(*root), None),
            Some(Ending::Failed { reason, at }) => (Some(*at), None, Some(reason.clone())),
        };
        let mut tasks = job
            .tasks()
            .map(|(id, task)| if job.is_proven_by_next(id.stage) { Cell::Proven } else { Cell::of(task) });
        let params: Value = serde_json::from_str(&job.pipeline.program.params).unwrap_or_default();
        let stage = |(at, (stage, counts)): (usize, (&Stage, StageCounts))| StageView {
            name: stage.name.clone(),
            tasks: stage.tasks,
            edge: stage.edge,
            proven_by: StageProof::describe(stage.proof_method),
            settings: stage_settings(&params["kernels"][at]),
            counts,
            running: live(at).running,
            cells: match job.ending {
                None => mark_running(cells(stage.tasks, &mut tasks), live(at).running_ranges),
                Some(_) => cells(stage.tasks, &mut (0..).map(|index| Cell::by_counts(&counts, index))),
            },
        };
        Self {
            id: job.id,
            name: job.name.clone(),
            study: ledger.sample_of(job.id).map(|(study, sample)| SampleOf {
                id: study.id,
                name: study.name.clone(),
                sample: sample.into(),
            }),
            owner: job.owner_name().into(),
            program: job.pipeline.program.name.clone(),
            params: numeric_params(&job.pipeline.program),
            stated_sound: ledger.is_stated_sound(job.id),
            trusted_pipe: ledger.has_trusted_pipe(job.id),
            phase: job.phase,
            submitted_at: job.submitted,
            ended_at,
            root,
            failure,
            deleted: job.is_deleted,
            dataset: job.dataset.filter(|_| ledger.deleted_dataset(job).is_none()),
            input_files: job.input_files,
            input_bytes: job.input_file_bytes,
            progress: job.progress,
            work_done_percent: work_done_percent(job, activity),
            eta_s: activity.and_then(|it| it.forecast?.eta_s),
            timeline,
            stages: job.pipeline.stages.iter().zip(counts(job)).enumerate().map(stage).collect(),
            taints: job
                .taints
                .iter()
                .rev()
                .take(TAINTS_MAX)
                .map(|it| TaintView::of(ledger, job, it))
                .collect(),
            taints_total: job.taints.len(),
            wrong_results: ledger.convictions().iter().filter(|it| it.lie.body.job == job.id).count(),
        }
    }
}

/// A command's arguments, or else a kernel's parameters.
fn stage_settings(kernel: &Value) -> Option<String> {
    let text = match kernel["command"]["arguments"].as_array() {
        Some(arguments) => arguments.iter().filter_map(Value::as_str).collect::<Vec<_>>().join(" "),
        None => kernel["params"].as_str()?.to_owned(),
    };
    Some(match text.char_indices().nth(SETTINGS_CHARS_MAX) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text,
    })
}

fn counts(job: &Job) -> impl Iterator<Item = StageCounts> {
    (0..job.stages.len() as u8).map(|stage| job.shown_counts(stage))
}

pub(crate) fn work_done_percent(job: &Job, activity: Option<&JobActivity>) -> Option<u8> {
    match job.phase {
        Phase::Finalized => Some(100),
        Phase::Failed => None,
        _ => Some(activity?.forecast?.work_done_percent),
    }
}

/// The ledger cannot tell a running task from one that waits. The leader can, and gives a bit for each cell.
fn mark_running(cells: Vec<Cell>, running_ranges: u128) -> Vec<Cell> {
    let is_running = |at: usize| running_ranges >> at & 1 == 1;
    let mark = |(at, cell)| if cell == Cell::Waiting && is_running(at) { Cell::Running } else { cell };
    cells.into_iter().enumerate().map(mark).collect()
}

/// Groups the next `width` tasks into cells. A cell shows its tasks' most common state, or `Doubted` if any one is.
fn cells(width: u32, tasks: &mut impl Iterator<Item = Cell>) -> Vec<Cell> {
    const STATES: [Cell; 6] =
        [Cell::Waiting, Cell::Running, Cell::Committed, Cell::Auditing, Cell::Proven, Cell::Doubted];
    let mut votes = vec![[0u32; STATES.len()]; width.min(TASK_RANGES) as usize];
    for (index, state) in (0..width).zip(tasks) {
        votes[task_range(index, width) as usize][state as usize] += 1;
    }
    let most_common = |votes: [u32; STATES.len()]| {
        let current =
            |&state: &Cell| (state == Cell::Doubted && votes[state as usize] > 0, votes[state as usize]);
        STATES.into_iter().max_by_key(current).unwrap_or(Cell::Waiting)
    };
    votes.into_iter().map(most_common).collect()
}

impl Cell {
    fn of(task: &Task) -> Self {
        match task.status {
            _ if task.disputed || task.seal == SealState::Broken || task.is_rejection() => Self::Doubted,
            _ if task.proven => Self::Proven,
            OutputStatus::Uncommitted => Self::Waiting,
            OutputStatus::Stale | OutputStatus::Void => Self::Doubted,
            OutputStatus::Current if task.auditors.is_empty() => Self::Committed,
            OutputStatus::Current => Self::Auditing,
        }
    }

    /// A job that has ended remembers how many tasks got how far, but not which.
    fn by_counts(counts: &StageCounts, index: u32) -> Self {
        match index {
            _ if index < counts.proven => Self::Proven,
            _ if index < counts.committed => Self::Committed,
            _ => Self::Waiting,
        }
    }
}

impl TaintView {
    fn of(ledger: &Ledger, job: &Job, taint: &Taint) -> Self {
        let stage = |(at, &tainted): (u8, &u32)| {
            let width = job.pipeline.stage(at).tasks;
            let sample = taint.sample.iter().filter(|task| task.stage == at).map(|task| task.index);
            let located: BTreeSet<u32> = sample.collect();
            let cells = located.iter().map(|&index| task_range(index, width)).collect();
            StageTaintView { tainted, located: located.len(), cells }
        };
        let stages = (0..).zip(&taint.tainted).map(stage).collect();
        Self { conviction: ConvictionView::of(ledger, taint.conviction), spared: taint.spared, stages }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_doubt_among_400_000_tasks_is_seen() {
        let state = |index| match index {
            399_999 => Cell::Doubted,
            ..200_000 => Cell::Proven,
            _ => Cell::Waiting,
        };
        let expected = [vec![Cell::Proven; 48], vec![Cell::Waiting; 47], vec![Cell::Doubted]].concat();
        assert_eq!(cells(400_000, &mut (0..).map(state)), expected);
    }

    #[test]
    fn a_stage_takes_its_own_tasks_and_no_more() {
        let mut tasks = [Cell::Proven, Cell::Auditing, Cell::Committed].into_iter();
        assert_eq!(cells(2, &mut tasks), [Cell::Proven, Cell::Auditing]);
        assert_eq!(cells(1, &mut tasks), [Cell::Committed]);
    }
}
