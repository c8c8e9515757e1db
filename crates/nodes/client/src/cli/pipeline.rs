//! `assay pipeline`, and `--pipeline` for `assay job submit` and `assay reference`.

use std::{num::NonZero, path::PathBuf, thread};

use anyhow::bail;
use assay_dataflow::{ProofMethod, Risk};
use assay_sandbox::{Sandbox, StageReport, UserPipeline};
use indicatif::ProgressBar;
use serde_json::json;

use super::{UsageError, output::Printer};
use crate::LocalFile;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Try a pipeline's seals on honest outputs and on many false ones. Exit 1 if one is unsound
    Check(CheckArgs),
}

#[derive(clap::Args)]
pub struct CheckArgs {
    /// The file that describes the pipeline's stages
    #[arg(value_name = "FILE.toml")]
    pipeline: PathBuf,
    /// A small sample of its input
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// How many false outputs to make up for each sealed stage
    #[arg(long, value_name = "N", default_value_t = 1000)]
    mutations: u32,
    /// The random seed for the seals' secret key and the false outputs
    #[arg(long, value_name = "S", default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    output: Printer,
}

impl Command {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let Self::Check(CheckArgs { pipeline, files, mutations, seed, output }) = self;
        let user = UserPipeline::read(&pipeline, Risk::default())?;
        let open = |path: &PathBuf| Ok(LocalFile::inspect(path)?.counted(&ProgressBar::hidden()));
        let files = files.iter().map(open).collect::<anyhow::Result<Vec<_>>>()?;
        let threads = thread::available_parallelism().map_or(1, NonZero::get);
        let stages = assay_sandbox::check(&verbose_sandbox(), &user, &files, (mutations, seed), threads)?;
        let flaw = stages.iter().find_map(|stage| Some((&stage.stage, stage.flaw.as_ref()?)));
        output.print(&json!({ "flawed": flaw.is_some(), "stages": stages }), table(&stages))?;
        stages.iter().for_each(warn_of_short_parts);
        match flaw {
            Some((stage, flaw)) => {
                bail!(
                    "stage \"{stage}\": {flaw}\ndocs/pipelines.md lists what a seal must do, and what fuel it gets."
                )
            }
            None => {
                eprintln!("No flaw was found. That is no proof: docs/pipelines.md lists what a seal must do.")
            }
        }
        Ok(())
    }
}

fn warn_of_short_parts(report: &StageReport) {
    if let Some(cause) = &report.short_part_refusal {
        eprintln!(
            "warning: stage \"{}\": the seal refuses a part of one record: {cause}\n\
             An input's last part can be that short, and the grid would then refuse the upload at its end. A short part \
             earns little fuel, and side inputs earn none.",
            report.stage
        );
    }
}

fn table(stages: &[StageReport]) -> String {
    let tried = stages.iter().position(|stage| stage.flaw.is_some()).map_or(stages.len(), |last| last + 1);
    let row = |stage: &StageReport| {
        let StageReport { stage: name, kernel_seconds, seal_seconds, mutations_refused, .. } = stage;
        match (stage.sealed, &stage.flaw) {
            (false, _) => format!("\n{name}\t{kernel_seconds:.2} s\tnone\t"),
            (true, Some(_)) => format!("\n{name}\t{kernel_seconds:.2} s\tUNSOUND\t"),
            (true, None) => {
                format!("\n{name}\t{kernel_seconds:.2} s\t{seal_seconds:.2} s\t{mutations_refused}")
            }
        }
    };
    format!("STAGE\tKERNEL\tSEAL\tLIES REFUSED{}", stages[..tried].iter().map(row).collect::<String>())
}

/// Modules' logs go to stderr, and seals say why they refuse.
pub(super) fn verbose_sandbox() -> Sandbox {
    Sandbox::for_author(|line| eprintln!("{line}"))
}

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
pub(super) struct RiskArgs {
    /// For a pipeline: the chance of a wrong result that you accept
    #[arg(long, requires = "pipeline", value_name = "CHANCE", default_value_t = Risk::default().accepted)]
    risk: f64,
    /// For a pipeline: the share of volunteers' accounts to assume are colluding
    #[arg(long, requires = "pipeline", value_name = "SHARE", default_value_t = Risk::default().hostile_share)]
    hostile_share: f64,
}

impl RiskArgs {
    pub fn risk(&self) -> Result<Risk, UsageError> {
        if ![self.risk, self.hostile_share].iter().all(|&value| value > 0.0 && value < 1.0) {
            return Err(UsageError("--risk and --hostile-share must lie between 0 and 1, as in 0.02".into()));
        }
        Ok(Risk { accepted: self.risk, hostile_share: self.hostile_share })
    }
}

/// What verifying this pipeline will cost, to be shown before anything is uploaded. `accounts` is how many are online.
pub(super) fn price(user: &UserPipeline, accounts: u64) -> String {
    let audited =
        user.draft.stages.iter().filter(|stage| matches!(stage.proof_method, ProofMethod::FullAudit(_)));
    let audited: u64 = audited.map(|stage| u64::from(stage.tasks)).sum();
    let by_seal = format!(
        "{} sealed tasks will cost one run each, and a few random audits. They are right even if every worker lies, \
         provided that your seals admit only one output.",
        user.draft.task_count() - audited
    );
    match (audited, user.draft.has_user_seals()) {
        (0, _) => by_seal,
        (_, false) => price_of_audits(user, "task", audited, accounts),
        (_, true) => format!("{by_seal}\n{}", price_of_audits(user, "unsealed task", audited, accounts)),
    }
}

fn price_of_audits(user: &UserPipeline, task: &str, tasks: u64, accounts: u64) -> String {
    let runs = u64::from(user.auditors) + 1;
    if accounts < runs {
        return format!(
            "warning: proving each {task} takes runs by {runs} different accounts, and {accounts} are online. Until there \
             are {runs}, the grid's notaries will run every {task} themselves, after a volunteer has: up to {tasks} \
             runs on trusted machines. The result will be right, but volunteers will save no work."
        );
    }
    format!(
        "Each {task} will cost {runs} runs, by {runs} different accounts: {} runs for {tasks} tasks.\n\
         If {:.1}% of accounts collude, the chance of a wrong result is at most {:.1e}, under your risk of {:e}.",
        tasks * runs,
        user.draft.risk.hostile_share * 100.0,
        user.draft.collusion_risk(),
        user.draft.risk.accepted,
    )
}
