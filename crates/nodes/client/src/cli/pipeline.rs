//! `assay pipeline`, and `--pipeline` for `assay job submit` and `assay reference`.

use std::{
    num::NonZero,
    path::{Path, PathBuf},
    thread,
};

use anyhow::bail;
use assay_dataflow::{Capacity, Pipeline, ProofMethod, Risk};
use assay_sandbox::{Samples, Sandbox, SealFlaw, SheetOptions, StageReport, UserPipeline};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use serde_json::json;

use super::{
    UsageError,
    given::GivenInput,
    output::Printer,
    submit_args::{CommandArgs, RepeatArgs},
    templates::NewArgs,
};
use crate::{InputSource, input::names::is_dataset};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a pipeline to a new folder: one to run as it is, or to start your own from
    New(NewArgs),
    /// Try a pipeline's seals on honest outputs and on many false ones. Exit 1 if one is unsound, or cannot be tested
    Check(CheckArgs),
}

#[derive(clap::Args)]
pub struct CheckArgs {
    /// The file that describes the pipeline's stages
    #[arg(value_name = "FILE.toml")]
    pipeline: PathBuf,
    /// A small input for it
    files: Vec<PathBuf>,
    #[command(flatten)]
    commands: CommandArgs,
    #[command(flatten)]
    sheet: SheetArgs,
    #[command(flatten)]
    repeats: RepeatArgs,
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
        match self {
            Self::New(new) => new.run(),
            Self::Check(check) => check.run(),
        }
    }
}

impl CheckArgs {
    fn run(self) -> anyhow::Result<()> {
        let Self { pipeline, files, commands, sheet, repeats, mutations, seed, output } = self;
        let given = sheet.or_files(&files)?.with_commands(&commands)?;
        let mut input = given.inspect_locally()?;
        commands.waivers.apply(&mut input)?;
        let user = read(&pipeline, Risk::default(), &given, &input)?;
        let files = input.only_local("the check reads only local files and commands")?;
        repeats.check(&files)?;
        let files: Vec<_> =
            files.iter().map(|file| file.checked(&ProgressBar::hidden(), &given.stated)).collect();
        let threads = thread::available_parallelism().map_or(1, NonZero::get);
        let stages = assay_sandbox::check(&verbose_sandbox(), &user, &files, (mutations, seed), threads)?;
        let flaw = stages.iter().find_map(|stage| Some((&stage.stage, stage.flaw.as_ref()?)));
        output.print(&json!({ "flawed": flaw.is_some(), "stages": stages }), table(&stages))?;
        stages.iter().for_each(warn_of_short_parts);
        stages.iter().for_each(warn_of_unreached_refusals);
        price_of_weight(&user.draft).inspect(|warning| eprintln!("{warning}"));
        match flaw {
            Some((stage, flaw)) => {
                bail!(
                    "stage \"{stage}\": {flaw}\ndocs/pipelines.md lists what a seal must do, and what fuel it gets."
                )
            }
            None if stages.iter().any(|stage| !stage.refusals_unreached.is_empty()) => eprintln!(
                "No lie passed, but those tests were never tried. Write a kernel that only such a test can catch, and \
                 name it in the stage's `cheats`."
            ),
            None if user.draft.has_user_seals() => {
                eprintln!(
                    "No flaw was found in any seal. That is no proof: docs/pipelines.md lists what a seal must do."
                )
            }
            None => eprintln!(
                "Every task ran. There is no seal to test, so the grid will have each task repeated."
            ),
        }
        eprintln!(
            "Whether a kernel computes what you meant was not checked: compare `assay reference` with a native run."
        );
        Ok(())
    }
}

fn warn_of_unreached_refusals(report: &StageReport) {
    if !report.refusals_unreached.is_empty() {
        let list: String = report.refusals_unreached.iter().map(|refusal| format!("\n  {refusal}")).collect();
        eprintln!("warning: stage \"{}\": no lie reached these refusals of the seal:{list}", report.stage);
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
    let has_scratch = stages.iter().any(|stage| stage.scratch_mib.limit > 0.0);
    let row = |stage: &StageReport| {
        let StageReport { stage: name, kernel_seconds, fuel_seconds: fuel, memory_mib: memory, .. } = stage;
        let seal = match (stage.sealed, &stage.flaw) {
            (false, _) => "none\t".into(),
            (true, Some(SealFlaw::OutOfFuel { .. })) => "OUT OF FUEL\t".into(),
            (true, Some(SealFlaw::NeedsCheat | SealFlaw::IdleCheat { .. })) => "UNTESTED\t".into(),
            (true, Some(_)) => "UNSOUND\t".into(),
            (true, None) => format!(
                "{:.2} s\t{} random, {} by cheats",
                stage.seal_seconds, stage.mutations_refused, stage.cheats_refused
            ),
        };
        let scratch = match &stage.scratch_mib {
            _ if !has_scratch => String::new(),
            scratch => format!("\t{:.0} of {} MiB", scratch.used.ceil(), scratch.limit),
        };
        let limits = format!(
            "{:.2} of {} s\t{:.0} of {} MiB{scratch}",
            fuel.used,
            fuel.limit,
            memory.used.ceil(),
            memory.limit
        );
        format!("\n{name}\t{limits}\t{kernel_seconds:.2} s\t{seal}")
    };
    let rows: String = stages[..tried].iter().map(row).collect();
    let scratch = if has_scratch { "\tSCRATCH" } else { "" };
    format!("STAGE\tFUEL OF A TASK\tMEMORY{scratch}\tKERNEL\tSEAL\tLIES REFUSED{rows}")
}

/// Modules' logs go to stderr, and seals say why they refuse.
pub(super) fn verbose_sandbox() -> Sandbox {
    Sandbox::for_author(|line| eprintln!("{line}"))
}

#[derive(clap::Args)]
pub(super) struct PipelineFile {
    /// Run the stages that this file describes, in place of k-mer counting. See docs/pipelines.md
    #[arg(long, value_name = "FILE.toml", conflicts_with_all = ["k", "min_count", "min_quality", "trim_adapters", "trim_tails"])]
    pub pipeline: Option<PathBuf>,
}

impl PipelineFile {
    /// `input` must be what [`GivenInput::names`] stand for.
    pub fn read(
        &self,
        risk: Risk,
        given: &GivenInput,
        input: &InputSource,
    ) -> anyhow::Result<Option<UserPipeline>> {
        match &self.pipeline {
            Some(path) => read(path, risk, given, input).map(Some),
            None => Ok(None),
        }
    }
}

#[derive(clap::Args, Default)]
pub(super) struct SheetArgs {
    /// For a pipeline, in place of FILES: a table of samples, with the columns sample, file and perhaps mate. See docs/pipelines.md
    #[arg(long, value_name = "SHEET", requires = "pipeline", conflicts_with = "from_command")]
    pub samples: Option<PathBuf>,
    /// Read the sheet as if it lacked this column. Give it once for each
    #[arg(long, value_name = "COLUMN", requires = "samples")]
    ignore_column: Vec<String>,
    /// A column that names the sheet's samples. Several are joined by _. Rows that agree in them are one sample, whatever else differs
    #[arg(long, value_name = "COLUMN", requires = "samples")]
    sample_by: Vec<String>,
}

impl SheetArgs {
    pub const NO_FILES: &str = "--samples names the files, so it cannot be used with other FILES";

    pub fn options(&self) -> SheetOptions {
        SheetOptions { ignored_columns: self.ignore_column.clone(), sample_by: self.sample_by.clone() }
    }

    /// With a dataset, a sheet only names the samples, and its files are not read.
    pub fn or_files(&self, files: &[PathBuf]) -> anyhow::Result<GivenInput> {
        let given = GivenInput::of_files(files)?;
        match &self.samples {
            None => Ok(given),
            Some(sheet) if given.names.iter().all(|name| is_dataset(name)) => {
                given.with_sheet(sheet, &self.options())
            }
            Some(_) => bail!(UsageError(Self::NO_FILES.into())),
        }
    }
}

fn read(path: &Path, risk: Risk, given: &GivenInput, input: &InputSource) -> anyhow::Result<UserPipeline> {
    let names = given.all_names(input);
    let user = UserPipeline::read_with(
        path,
        risk,
        given.sheet.as_ref().map_or(Samples::Files(&names), Samples::Sheet),
        given.sides.clone(),
    )?;
    for file in &user.program_files {
        input.check_program_file(&path.with_file_name("").join(&file.name))?;
    }
    match (user.has_input, names.is_empty()) {
        (true, true) => bail!(UsageError(format!("{} reads input; give it some files", path.display()))),
        (false, false) => {
            bail!(UsageError(format!("{} has no `input`, so it takes no files", path.display())))
        }
        _ => Ok(user),
    }
}

/// What this pipeline will cost, to be shown before anything is uploaded. `accounts` is how many are online.
pub(super) fn price(user: &UserPipeline, accounts: u64) -> String {
    let lines = [
        Some(price_of_proof(user, accounts)),
        Some(price_in_time(&user.draft)),
        price_of_weight(&user.draft),
    ];
    lines.into_iter().flatten().collect::<Vec<_>>().join("\n")
}

fn price_in_time(pipeline: &Pipeline) -> String {
    let (mut runs, mut seconds) = (0, 0);
    for stage in &pipeline.stages {
        runs += stage.runs();
        seconds += stage.runs() * u64::from(stage.budget.map_or(0, |budget| budget.kernel_seconds));
    }
    // The sandbox's factors are those of a word count and of minimap2: see journal/wasi.md.
    let repeats = runs as f64 / pipeline.task_count() as f64;
    let attached =
        ByteSize(pipeline.program.attachments.iter().map(|piece| piece.bytes).sum()).display().si();
    format!(
        "With the sandbox, expect {:.1} to {:.0} times the CPU of one native run, and more for code that is mostly floats. \
         The fuel allows {} of desktop cores in all. Each worker fetches {attached} of modules and side inputs.",
        1.4 * repeats,
        4.0 * repeats,
        if seconds < 7200 { format!("{seconds} seconds") } else { format!("{} hours", seconds / 3600) },
    )
}

fn price_of_weight(pipeline: &Pipeline) -> Option<String> {
    let needed = Some(pipeline.capacity_needed()).filter(|&needed| needed != Capacity::default())?;
    let is_audited =
        pipeline.stages.iter().any(|stage| matches!(stage.proof_method, ProofMethod::FullAudit(_)));
    let audits = " Auditors are drawn from all accounts, and if one does not offer that, a notary runs the task. So unless \
                  nearly all do, the notaries will run every unsealed task themselves.";
    Some(format!(
        "warning: only workers that offer to take {needed} can help.{}",
        if is_audited { audits } else { "" }
    ))
}

fn price_of_proof(user: &UserPipeline, accounts: u64) -> String {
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
        "Each {task} will cost {runs} runs, by {runs} different accounts: {} runs for {tasks} tasks. \
         Large tasks may take one more each, if that spares the operator's link.\n\
         If {:.1}% of accounts collude, the chance that these stages go wrong is at most {:.1e}, under the {:.1e} allowed for them.",
        tasks * runs,
        user.draft.risk.hostile_share * 100.0,
        user.draft.collusion_risk(),
        user.draft.risk.accepted,
    )
}
