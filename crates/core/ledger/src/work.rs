//! The rules of a running job, one file for each step:
//!
//! - `commit`: an answer becomes a task's output, or agrees with it, or dissents.
//! - `replace`: what it takes to become the output, and which pieces that changes.
//! - `audit`: who is drawn to check it, and what their silence means.
//! - `spot_check`: a notary's look at a few of a mapper's pieces, before the reducers read it.
//! - `verdict`: a notary's run settles a dispute and names the liars.
//! - `joint_seal`: one seal for a task and its consumers, and whom it accuses if it breaks.
//! - `lineage`: what a replaced output or a conviction undoes, and what it leaves alone.
//! - `loss`: what the store has lost is made again.
//! - `proof`: what counts as proof, and when the job may finalize.

mod audit;
mod commit;
mod joint_seal;
mod lineage;
mod loss;
mod proof;
mod replace;
mod spot_check;
mod verdict;

use std::sync::Arc;

use assay_dataflow::TaskId;
pub(crate) use verdict::Verdict;

use crate::{Change, Ending, Job, Outcome, Phase, Task, UnixTime};

/// A running job, while one command changes it.
pub(crate) struct Work<'a> {
    pub job: &'a mut Job,
    pub changes: &'a mut Vec<Change>,
}

impl Work<'_> {
    /// The only way to change a task. The stage's figures, and all proofs that rest on the task, follow.
    fn update(&mut self, id: TaskId, change: impl FnOnce(&mut Task)) {
        let before = self.job.task(id).root();
        self.write(id, change);
        self.review_proof(id);
        self.review_joint_seal(id, before);
    }

    fn write(&mut self, id: TaskId, change: impl FnOnce(&mut Task)) {
        assert!(self.job.can_finish(id), "nothing happens to a reducer before the input is closed");
        let counts = &mut self.job.stages[usize::from(id.stage)];
        let tasks = &mut self.job.tasks[usize::from(id.stage)];
        if tasks.len() <= id.index as usize {
            assert!(self.job.pipeline.contains(id), "the job has no such task");
            tasks
                .extend(std::iter::repeat_n(crate::task::BLANK.clone(), id.index as usize + 1 - tasks.len()));
        }
        let task = Arc::make_mut(&mut tasks[id.index as usize]);
        counts.count(task, -1);
        let before = task.runs();
        change(task);
        let after = task.runs();
        counts.count(task, 1);
        for account in task.accounts() {
            if !self.job.involvements.contains(&(account, id)) {
                self.job.involvements.insert((account, id));
            }
        }
        if before != after {
            self.job.earn(id.stage, &before, -1);
            self.job.earn(id.stage, &after, 1);
        }
        self.changes.push(Change::Task(self.job.id, id));
    }

    /// Ends a job whose own seal is shown not to admit exactly one output.
    fn fail_as_unsound(&mut self, cause: &str, at: UnixTime) -> Outcome {
        self.fail(format!("this pipeline's check is unsound: {cause}; try `assay pipeline check`"), at)
    }

    pub fn fail(&mut self, reason: String, at: UnixTime) -> Outcome {
        self.job.phase = Phase::Failed;
        self.job.ending = Some(Ending::Failed { reason, at });
        Outcome::Done
    }
}
