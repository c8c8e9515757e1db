//! `assay result` and `assay reference`. Neither needs a grid.

use std::{num::NonZero, path::PathBuf};

use anyhow::{Context, ensure};
use assay_api::{RECEIPT_FILE, RemainingRisk, numeric_params};
use assay_commitment::NodeId;
use assay_dataflow::Risk;
use assay_tidewater::Resources;
use bytesize::ByteSize;
use serde_json::json;

use super::{
    connect::GridKeyArgs,
    export::Export,
    graphs::FolderArgs,
    job::selection,
    merge::{Merge, verify_unsigned},
    output::{Printer, bytes_bar},
    pipeline::{PipelineFile, SheetArgs, verbose_sandbox},
    query::Query,
    show,
    submit_args::{CommandArgs, KmerArgs, RepeatArgs},
};
use crate::{
    Rejection, Selection,
    input::set_length,
    origin::{Ancestry, Origin},
    repeats::FilesRead,
    staging::Staging,
    study_folder::is_study,
    verify::KmerResultChecker,
    verify_selection,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check every byte of a fetched result against its root, and the signature on its receipt
    Verify {
        /// The folder that `assay job fetch`, `assay study fetch` or `assay result merge` wrote
        dir: PathBuf,
        /// Require only these files: the patterns that `job fetch --only` was given
        #[arg(long, value_name = "PATTERN")]
        only: Vec<String>,
        /// Accept a result of `assay reference` or of a merge, which no grid has signed
        #[arg(long)]
        unsigned: bool,
        #[command(flatten)]
        output: Printer,
        #[command(flatten)]
        pin: GridKeyArgs,
    },
    /// Print the count of each k-mer, or 0 for one that is not solid (seen at least --min-count times)
    Query(Query),
    /// Print a result as text that other tools read
    Export(Export),
    /// Make one result of several: add next month's reads, or keep what samples share or do not share
    Merge(Merge),
    /// Print one text file of a k-mer result, once it is checked against the receipt. The Python package uses it
    #[command(hide = true)]
    Read {
        /// The folder that `assay job fetch` wrote
        dir: PathBuf,
        /// The file's name
        name: String,
        #[command(flatten)]
        folders: FolderArgs,
        #[command(flatten)]
        output: Printer,
        #[command(flatten)]
        pin: GridKeyArgs,
    },
}

impl Command {
    pub(super) fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Verify { dir, only, output, pin, .. } if is_study(&dir) => {
                pin.demand_key()?;
                super::study::verify(&dir, &selection(&only)?, &pin, output)
            }
            Self::Verify { dir, only, unsigned, output, pin } => match Origin::read(&dir)? {
                Some(origin) => verify_unsigned(&dir, &origin, unsigned || pin.takes_any_key()?, output),
                None => check(dir, &selection(&only)?, &pin, output),
            },
            Self::Query(query) => query.run(),
            Self::Export(export) => export.run(),
            Self::Merge(merge) => merge.run(),
            Self::Read { dir, name, folders, output, pin } => {
                folders.admit(KmerResultChecker::open(&dir, pin.grid_key()?)?)?.check_all_of(&name)?;
                let text = std::fs::read_to_string(dir.join(name))?;
                output.print(&text, &text)
            }
        }
    }
}

fn check(dir: PathBuf, only: &Selection, pin: &GridKeyArgs, output: Printer) -> anyhow::Result<()> {
    if dir.join(RECEIPT_FILE).exists() {
        pin.demand_key()?;
    }
    let pinned = pin.grid_key()?;
    let verified = verify_selection(&dir, only, pinned).inspect_err(|rejection| {
        if let Rejection::Missing(_) = rejection {
            eprintln!("If this folder was fetched with --only, give `result verify` the same --only.");
        }
    });
    let verified = verified.with_context(|| format!("{} is not a verified result", dir.display()))?;
    for path in &verified.unrelated {
        eprintln!("warning: {path:?} is not part of the result, and was not checked");
    }
    let signed = &verified.receipt;
    warn_if_unpinned(pinned);
    let (id, root, grid_key) = (signed.receipt.job, signed.receipt.root, signed.by.grid_key);
    let verdict = json!({
        "id": id, "root": root, "program": signed.receipt.program.name, "risk": signed.receipt.shown_risk(),
        "ancestors": signed.ancestors,
        "grid_key": grid_key, "pinned": pinned.is_some(),
        "params": numeric_params(&signed.receipt.program), "inputs": signed.receipt.inputs,
        "inputs_checked": false,
        "stated_sound": signed.receipt.risk.assumptions.iter().any(|it| it == RemainingRisk::STATED_SOUND),
        "trusted_pipe": signed.receipt.risk.assumptions.iter().any(|it| it == RemainingRisk::TRUSTED_PIPE),
        "files": verified.files, "complete": verified.files == signed.files.len(),
    });
    output.print(&verdict, show::receipt(&verified))
}

pub(super) fn warn_if_unpinned(pinned: Option<NodeId>) {
    if pinned.is_none() {
        eprintln!("warning: no grid key is pinned, so this does not show who has signed.");
    }
}

#[derive(clap::Args)]
pub struct Reference {
    /// FASTA or FASTQ, compressed or not, or a pipeline's input: files, tar or zip archives of reads, - or @LIST
    #[arg(required_unless_present_any = ["pipeline", "samples", "from_command"])]
    files: Vec<PathBuf>,
    #[command(flatten)]
    commands: CommandArgs,
    /// A new or empty folder for the result
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    kmer_args: KmerArgs,
    #[command(flatten)]
    pipeline: PipelineFile,
    #[command(flatten)]
    sheet: SheetArgs,
    #[command(flatten)]
    repeats: RepeatArgs,
    /// How many threads to use [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The most memory to use for counting k-mers. Any input fits: the rest goes to disk, in DIR [default: 256MB a thread]
    #[arg(long, value_name = "SIZE", conflicts_with = "pipeline")]
    memory: Option<ByteSize>,
    #[command(flatten)]
    output: Printer,
}

impl Reference {
    pub(super) fn run(mut self) -> anyhow::Result<()> {
        self.commands.waivers.check_lists(&self.files, self.sheet.samples.as_deref())?;
        let (params, given) =
            (self.kmer_args.params()?, self.sheet.or_files(&self.files)?.with_commands(&self.commands)?);
        let mut input = given.inspect_locally()?;
        self.commands.waivers.apply(&mut input)?;
        let user = self.pipeline.read(Risk::default(), &given, &input)?;
        let files =
            input.only_local("the reference reads only local files and commands; download a URL first")?;
        self.repeats.check(&files)?;
        let bar = bytes_bar("reading");
        set_length(&bar, files.iter().map(|file| file.bytes));
        let (local, files) =
            (&files, Vec::from_iter(files.iter().map(|file| file.checked(&bar, &given.stated))));
        let threads = super::threads::count(self.threads);
        let mut machine = Resources::with_threads(threads);
        machine.memory_bytes = self.memory.map_or(machine.memory_bytes, |memory| memory.0);
        ensure!(machine.memory_bytes >= Resources::THREAD_BYTES_MIN, "--memory must be at least 64MB");
        let cannot_write = || format!("cannot write the result to {}", self.out.display());
        let staging = Staging::create(&self.out).with_context(cannot_write)?;
        let outcome = match user {
            Some(ref user) => {
                assay_sandbox::reference(&verbose_sandbox(), user, &files, &staging.dir, threads)
                    .map(|(listing, inputs)| (listing.hash(), inputs))
                    .map_err(anyhow::Error::from)
            }
            None => {
                // Checksums take time, and only a result that has every k-mer can go into a sum.
                let is_summable = params.min_count == 1;
                let files = Vec::from_iter(files.iter().map(|file| file.clone().with_checksum(is_summable)));
                assay_tidewater::reference_with_inputs(&files, params, &staging.dir, machine)
                    .map_err(anyhow::Error::from)
            }
        };
        bar.finish_and_clear();
        let (root, inputs) = outcome?;
        if !self.repeats.allow_repeats {
            let program = if user.is_some() { assay_sandbox::NAME } else { assay_tidewater::NAME };
            FilesRead::default().check(program, local, &inputs)?;
        }
        self.commands.waivers.check_read(&inputs, [])?;
        // The result's own files do not record this, and a merge must know it.
        if user.is_none() {
            let ancestry = Ancestry::counted(params).of_files(inputs);
            Origin::write(&staging.dir, root, ancestry).with_context(cannot_write)?;
        }
        staging.publish(None).with_context(cannot_write)?;
        self.output.print(&json!({ "root": root }), format!("root {root}"))
    }
}
