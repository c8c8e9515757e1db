//! `--pipeline`, for `assay job submit` and `assay reference`.

use std::path::PathBuf;

use assay_dataflow::Risk;
use assay_sandbox::UserPipeline;

use super::Usage;

#[derive(clap::Args)]
pub(super) struct PipelineFile {
    /// Run the stages that this file describes, in place of k-mer counting. See docs/pipelines.md
    #[arg(long, value_name = "FILE.toml", conflicts_with_all = ["k", "min_count"])]
    pipeline: Option<PathBuf>,
}

impl PipelineFile {
    pub fn read(&self, risk: Risk) -> anyhow::Result<Option<UserPipeline>> {
        Ok(self.pipeline.as_ref().map(|path| UserPipeline::read(path, risk)).transpose()?)
    }
}

#[derive(clap::Args)]
pub(super) struct Terms {
    /// For a pipeline: the chance of a wrong result that you accept
    #[arg(long, requires = "pipeline", value_name = "CHANCE", default_value_t = Risk::default().accepted)]
    risk: f64,
    /// For a pipeline: the share of volunteers' accounts to assume are colluding
    #[arg(long, requires = "pipeline", value_name = "SHARE", default_value_t = Risk::default().hostile_share)]
    hostile_share: f64,
}

impl Terms {
    pub fn risk(&self) -> Result<Risk, Usage> {
        if ![self.risk, self.hostile_share].iter().all(|&value| value > 0.0 && value < 1.0) {
            return Err(Usage("--risk and --hostile-share must lie between 0 and 1, as in 0.02".into()));
        }
        Ok(Risk { accepted: self.risk, hostile_share: self.hostile_share })
    }
}

/// What proof by full audit will cost, said before anything is uploaded. `accounts` are online now.
pub(super) fn price(user: &UserPipeline, accounts: u64) -> String {
    let (tasks, runs) = (user.draft.task_count(), u64::from(user.auditors) + 1);
    if accounts < runs {
        return format!(
            "warning: proving a task takes runs by {runs} different accounts, and {accounts} are online. Until there \
             are {runs}, the grid's notaries will run every task themselves, after a volunteer has: up to {tasks} \
             runs on trusted machines. The result will be right, but volunteers will save no work."
        );
    }
    format!(
        "Each task will cost {runs} runs, by {runs} different accounts: {} runs for {tasks} tasks.\n\
         If {:.1}% of accounts collude, the chance of a wrong result is at most {:.1e}, under your risk of {:e}.",
        tasks * runs,
        user.draft.risk.hostile_share * 100.0,
        user.draft.collusion_risk(),
        user.draft.risk.accepted,
    )
}
