//! `assay job submit`.

mod lanes;
mod listed;
mod sample_key;
mod samples;
mod study_sheet;

use std::path::PathBuf;

use anyhow::anyhow;
use assay_api::Acknowledged;
use assay_dataflow::JobId;
use assay_program::Catalog;
use assay_tidewater::plan::Overrides;
use clap::{builder::Resettable, value_parser};
use indicatif::ProgressBar;

use super::{
    UsageError,
    connect::GridArgs,
    dataset::{RoomArgs, SoundArgs},
    output::{Printer, bytes_bar, interruptible},
    pipeline::{self, PipelineFile, SheetArgs},
    risk::{Inherited, RiskArgs},
    show, study,
    submit_args::{CommandArgs, KmerArgs, ReadArgs, parse_name},
    wait::{ensure_finalized, wait},
};
use crate::{
    Client, JobPlanner, JobRequest, ReadOptions, RoomOptions, TidewaterPlanner, UnfinishedUpload,
    input::StatedChecksums, repeats::FilesRead, submit::is_outage,
};

/// It is no doc comment, because rustdoc would take its table for code.
const FILES_HELP: &str = "\
FASTA, FASTQ or BAM (plain, gzip, zstd, xz or bzip2), or a pipeline's input. Each is one of:
  PATH               a file, or a tar or zip archive of reads
  -                  the standard input
  @LIST              the names in the file LIST, one a line
  dataset:ID         an input that an earlier job has kept
  study:STUDY        the inputs that a study has kept: the newest version of each sample
  job:ID/PATH        a file or folder of an earlier job's result
  s3://BUCKET/KEY    objects in a bucket; KEY may have * or ?, or end in / for a whole folder
  https://HOST/PATH  a file on an archive that the operator allows";
const SAMPLES_HELP: &str = "In place of FILES: a table with the columns sample, file and perhaps mate. Each sample's k-mers are \
counted in a job of its own, and running the command again makes no second one. With --name, they make a study or are added to it. \
study:STUDY counts another study's kept inputs, as at another k. A pipeline gets all samples in one job";
const WIDTHS: &str =
    "Number of tasks (chosen for you from the input and the fleet; the result is the same for any)";

#[derive(clap::Args)]
#[command(mut_arg("pipeline", |arg| arg.conflicts_with_all(["mappers", "reducers", "graph_tasks"])))]
#[command(mut_arg("samples", |arg| arg.requires(Resettable::Reset).help(SAMPLES_HELP)))]
pub struct Submit {
    #[arg(required_unless_present_any = ["pipeline", "samples", "from_command"], help = FILES_HELP)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    commands: CommandArgs,
    /// What to call the job, or the study. Other users see it, and so do the volunteers who work on it
    #[arg(long, value_name = "TEXT", value_parser = parse_name)]
    name: Option<String>,
    /// After printing the id, wait for the job to end: exit 0 if it is finalized, 1 if it failed. With --json, print its last status instead
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    kmer_args: KmerArgs,
    #[command(flatten)]
    pipeline: PipelineFile,
    #[command(flatten)]
    sheet: SheetArgs,
    /// If the study has a sample of the sheet already, count only the files that the sheet lists. Otherwise they are further lanes
    #[arg(long, requires_all = ["samples", "name"], conflicts_with = "pipeline")]
    replace: bool,
    /// Do without the files that earlier sheets gave these samples, and that were refused or never uploaded
    #[arg(long, requires_all = ["samples", "name"], conflicts_with = "pipeline")]
    drop_unsent: bool,
    /// Let study:STUDY leave out the samples that the study lacks
    #[arg(long, conflicts_with = "samples")]
    allow_lacking: bool,
    #[command(flatten)]
    risk_args: RiskArgs,
    /// Any text. Submitting again with the same key resumes the upload, or finds its job for as long as the grid has that
    #[arg(long, value_name = "IDEMPOTENCY-KEY")]
    key: Option<String>,
    #[command(flatten)]
    read_args: ReadArgs,
    #[command(flatten)]
    room: RoomArgs,
    #[command(flatten)]
    sound: SoundArgs,
    /// Tasks that cut reads into k-mers
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), help_heading = WIDTHS)]
    mappers: Option<u32>,
    /// Tasks that merge counts
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), help_heading = WIDTHS)]
    reducers: Option<u32>,
    /// Tasks that build the graph
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), help_heading = WIDTHS)]
    graph_tasks: Option<u32>,
}

/// What tells one job of a command from another.
struct Identity {
    key: String,
    name: Option<String>,
    /// What to advise if its upload is cut off.
    resume: String,
    /// The checksums of its files, if it is one sample of a sheet.
    stated: StatedChecksums,
    keep_input: bool,
    /// Whether it goes without a progress bar.
    is_quiet: bool,
}

/// What all jobs of a command share.
struct Session<'a> {
    grid: &'a GridArgs,
    client: Client,
    catalog: &'a dyn Catalog,
    read: FilesRead,
    /// The pairs of files that a sheet of reads names, once it has been read.
    mates: std::sync::OnceLock<std::collections::BTreeMap<PathBuf, PathBuf>>,
    /// Held while a file is parsed only to be compared.
    reading: tokio::sync::Mutex<()>,
}

impl Submit {
    pub(super) async fn run(
        mut self,
        grid: &GridArgs,
        output: Printer,
        catalog: &dyn Catalog,
    ) -> anyhow::Result<()> {
        self.commands.waivers.check_lists(&self.files, self.sheet.samples.as_deref())?;
        let sheet = self.sheet.samples.as_ref().filter(|_| self.pipeline.pipeline.is_none());
        if sheet.is_some() && !self.files.is_empty() {
            return Err(UsageError(SheetArgs::NO_FILES.into()).into());
        }
        let planner = self.kmer_planner()?;
        let session = Session {
            grid,
            client: grid.connect()?,
            catalog,
            read: FilesRead::default(),
            mates: Default::default(),
            reading: Default::default(),
        };
        if let Some(sheet) = sheet {
            return Box::pin(self.count_each_sample(sheet, &session, output)).await;
        }
        let key = self.key.clone().unwrap_or_else(JobRequest::fresh_key);
        let resume = format!(
            "To resume, with no risk of a second job, run the same command with --key {}",
            assay_program::shell_word(&key)
        );
        let (name, keep_input) = (self.name.clone(), self.room.options().keep_input);
        let identity =
            Identity { key, name, resume, stated: Default::default(), keep_input, is_quiet: false };
        let files = study::expand(&session.client, &self.files, self.allow_lacking).await?;
        let (id, is_earlier) = self.upload(&session, planner, &self.sheet, &files, identity).await?;
        let client = session.client;
        if is_earlier {
            eprintln!("{}", fate_of_earlier(&client, id).await);
        } else if self.wait {
            eprintln!("The grid has job {id} and its input. It will go on if you stop waiting.");
        } else {
            eprintln!("The grid has the job and its input. Follow it with: assay job wait {id}");
        }
        if self.wait {
            return wait_for(&client, id, output).await;
        }
        output.print(&Acknowledged { id }, id.to_string())
    }

    /// Returns once the job is acknowledged, and says whether its key had made it earlier.
    async fn upload(
        &self,
        Session { grid, client, catalog, read, mates, .. }: &Session<'_>,
        kmer_args: TidewaterPlanner,
        sheet: &SheetArgs,
        files: &[PathBuf],
        Identity { key, name, resume, mut stated, keep_input, is_quiet }: Identity,
    ) -> anyhow::Result<(JobId, bool)> {
        let risk = self.risk_args.risk()?;
        let mut given = sheet.or_files(files)?.with_commands(&self.commands)?;
        let mut input = given.inspect(grid, self.pipeline.pipeline.as_deref()).await?;
        self.commands.waivers.apply(&mut input)?;
        mates.get().inspect(|mates| input.note_mates(mates));
        let user = self.pipeline.read(risk, &given, &input)?;
        stated.append(&mut given.stated);
        let recorded = given.included.iter().chain(input.datasets()).flat_map(|it| &it.ancestors).collect();
        let inherited = Inherited::ask(client, given.all_names(&input), recorded, user.as_ref()).await?;
        let user = user.map(|user| self.risk_args.allow_for(&inherited, user)).transpose()?;
        let inherited = inherited.quote(user.as_ref().map(|user| user.draft.proof_terms()));
        let plan: Box<dyn JobPlanner> = match user {
            Some(user) => {
                eprintln!("{}", pipeline::price(&user, client.fleet().await?.accounts));
                Box::new(user)
            }
            None => Box::new(kmer_args),
        };
        if let Some(quote) = inherited {
            eprintln!("{quote}");
        }
        let (request, bar) = (
            JobRequest {
                plan,
                input,
                datasets: given.included,
                room: RoomOptions {
                    keep_input,
                    assume_sound: self.sound.assume_sound,
                    has_kept_samples: given.has_kept_samples,
                    ..self.room.options()
                },
                key,
                options: ReadOptions { stated, ..self.read_args.options() },
                name,
            },
            if is_quiet { ProgressBar::hidden() } else { bytes_bar("uploading") },
        );
        let submitted =
            interruptible(Box::pin(client.submit_among(&request, read, *catalog, &bar)), &resume).await;
        bar.finish_and_clear();
        let (id, is_earlier) = submitted.map_err(|error| match error.downcast_ref() {
            Some(UnfinishedUpload { id, .. }) => {
                let has_own_key = self.sheet.samples.is_none() || self.pipeline.pipeline.is_some();
                let if_changed =
                    if has_own_key { "If the input has changed, it is another job: leave that key out.\n" } else { "" };
                anyhow!("{error}\nThe parts that were saved are kept. {resume}\n{if_changed}To give them up: assay job delete {id}")
            }
            None if is_outage(&error) => anyhow!("{error:#}\n{resume}"),
            None => error,
        })?;
        Ok((id, is_earlier))
    }

    fn kmer_planner(&self) -> Result<TidewaterPlanner, UsageError> {
        let widths =
            Overrides { mappers: self.mappers, reducers: self.reducers, graph_tasks: self.graph_tasks };
        Ok(TidewaterPlanner { params: self.kmer_args.params()?, widths })
    }
}

/// What to say of a job that a key has found.
async fn fate_of_earlier(client: &Client, id: JobId) -> String {
    match client.status(id).await.ok().and_then(|status| status.failure) {
        Some(why) => {
            format!(
                "This key made job {id}, which {}\nTo run it again, use another key.",
                show::failure(&why)
            )
        }
        None => format!("This key has already made job {id}. Follow it with: assay job wait {id}"),
    }
}

/// As text, stdout gets the id alone, as it does without `--wait`, so that a script can capture it either way.
async fn wait_for(client: &Client, id: JobId, output: Printer) -> anyhow::Result<()> {
    if !output.json {
        output.print(&id, id.to_string())?;
    }
    let status = wait(client, &id.to_string()).await?;
    if output.json {
        output.print(&status, "")?;
    } else if status.failure.is_none() {
        eprintln!("{}", show::headline(&status));
    }
    ensure_finalized(&status)
}
