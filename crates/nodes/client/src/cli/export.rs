//! `assay result export`.

mod row_names;

use std::{
    fs,
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
};

use anyhow::ensure;
use assay_tidewater::{Export as Text, Machine, Matrix, Params};

use self::row_names::RowNames;
use super::{
    UsageError,
    connect::GridKeyArgs,
    graphs::{FolderArgs, LackingArgs, as_cell, open_each, open_sample, quoted_for_tsv},
    machine::MachineArgs,
    output::unless_reader_left,
};
use crate::{
    origin::min_qualities_of,
    result_folder::on_every_core,
    study_folder::{is_study, read_study},
};

#[derive(clap::Args)]
pub struct Export {
    /// What to print
    format: Format,
    /// The folder that `assay job fetch` or `assay result merge` wrote. A matrix takes several, or one that `assay study fetch` wrote
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,
    #[command(flatten)]
    folders: FolderArgs,
    #[command(flatten)]
    machine: MachineArgs,
    #[command(flatten)]
    pin: GridKeyArgs,
    #[command(flatten)]
    matrix: MatrixArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "For a matrix")]
struct MatrixArgs {
    /// Leave out each k-mer that is solid in fewer results than this
    #[arg(long, value_name = "N")]
    min_samples: Option<usize>,
    /// How to write it [default: tsv]
    #[arg(long = "format", value_name = "FORMAT")]
    layout: Option<Layout>,
    /// With --format mtx, write each row's k-mer to this file, one a line
    #[arg(long, value_name = "FILE")]
    row_names: Option<PathBuf>,
    /// Name the columns after the folders. A study's matrix always names its samples
    #[arg(long)]
    header: bool,
    /// Take results that differ in --min-count or --min-quality, so that a 0 means something else in each column
    #[arg(long)]
    allow_mixed: bool,
    #[command(flatten)]
    lacking: LackingArgs,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Layout {
    /// A line for each k-mer, with tabs
    Tsv,
    /// Matrix Market, which leaves out the zeros. Its comments name the columns
    Mtx,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    /// Each (k-1)-mer node of the de Bruijn graph, with the counts of the k-mers on its left and right
    Graph,
    /// Each solid k-mer and its count, as kmc_dump prints them
    Kmers,
    /// Compacted unitigs in GFA 1, for Bandage
    Gfa,
    /// The same unitigs in FASTA, with abundances and links as BCALM writes them
    Unitigs,
    /// Each k-mer that is solid in any of the results, and its count in each of them, or 0
    Matrix,
}

/// The results to print, whose files have been checked, and their names if those are printed too.
struct Columns {
    dirs: Vec<PathBuf>,
    names: Option<Vec<String>>,
}

impl Export {
    pub(super) fn run(self) -> anyhow::Result<()> {
        if self.format != Format::Matrix && self.dirs.len() > 1 {
            return Err(UsageError(
                "only `matrix` takes several results; `assay result merge` makes one of them".into(),
            )
            .into());
        }
        if self.format != Format::Matrix
            && self.matrix.min_samples.is_some() | self.matrix.layout.is_some() | self.matrix.header
        {
            return Err(UsageError("only `matrix` takes --min-samples, --format and --header".into()).into());
        }
        if self.matrix.row_names.is_some() && self.matrix.layout != Some(Layout::Mtx) {
            return Err(UsageError("--row-names goes with `matrix --format mtx`".into()).into());
        }
        self.machine.run(|machine| {
            let columns = match &self.dirs[..] {
                [dir] if self.format == Format::Matrix && is_study(dir) => self.check_study(dir)?,
                _ => self.check_results()?,
            };
            // A bar would be drawn into the text.
            let quiet = Machine { progress: &|_, _| (), ..machine.clone() };
            match self.print(
                &columns,
                if io::stdout().is_terminal() { &quiet } else { machine },
                &mut self.row_names()?,
            ) {
                Err(assay_tidewater::Error::Output(error)) => unless_reader_left(Err(error)),
                printed => Ok(printed?),
            }
        })
    }

    fn row_names(&self) -> anyhow::Result<Box<dyn Write>> {
        let Some(path) = &self.matrix.row_names else {
            if self.matrix.layout == Some(Layout::Mtx) {
                eprintln!("Matrix Market has no names for rows. --row-names FILE writes each row's k-mer.");
            }
            return Ok(Box::new(io::sink()));
        };
        Ok(Box::new(RowNames::beside(&self.dirs, path)?))
    }

    fn check_results(&self) -> anyhow::Result<Columns> {
        let checkers = open_each(&self.dirs, &self.pin, self.folders)?;
        if self.dirs.len() > 1 && !self.matrix.allow_mixed {
            self.check_counted_alike()?;
        }
        checkers.iter().try_for_each(|checker| checker.check_all_of("graph"))?;
        let names = self.dirs.iter().map(|dir| as_cell(&dir.to_string_lossy())).collect();
        let has_names = self.matrix.header || self.matrix.layout == Some(Layout::Mtx);
        Ok(Columns { dirs: self.dirs.clone(), names: has_names.then_some(names) })
    }

    /// A study's samples are all counted alike.
    fn check_study(&self, dir: &Path) -> anyhow::Result<Columns> {
        let pinned = self.pin.grid_key()?;
        let study = read_study(dir, pinned)?.manifest;
        self.matrix.lacking.check(&study)?;
        on_every_core(&study.samples, |sample| open_sample(dir, sample, pinned)?.check_all_of("graph"))?;
        let (dirs, names) = study.samples.iter().map(|it| (dir.join(it.folder()), as_cell(&it.name))).unzip();
        Ok(Columns { dirs, names: Some(names) })
    }

    fn check_counted_alike(&self) -> anyhow::Result<()> {
        let pinned = self.pin.grid_key()?;
        let thresholds = |dir: &Path| {
            let min_count = Params::from_json(&fs::read_to_string(dir.join("summary.json"))?)?.min_count;
            anyhow::Ok(format!(
                "--min-count {min_count} and --min-quality {}",
                min_qualities_of(dir, pinned)?
            ))
        };
        let first = thresholds(&self.dirs[0])?;
        self.dirs[1..].iter().try_for_each(|dir| {
            let other = thresholds(dir)?;
            ensure!(
                first == other,
                "{} has {first}, but {} has {other}, so their columns would differ even for the same reads. Count them alike, or \
                 give --allow-mixed",
                self.dirs[0].display(),
                dir.display()
            );
            Ok(())
        })
    }

    fn print(
        &self,
        Columns { dirs, names }: &Columns,
        machine: &Machine,
        row_names: &mut dyn Write,
    ) -> Result<(), assay_tidewater::Error> {
        let stdout = &mut io::stdout().lock();
        let text = match self.format {
            Format::Graph => Text::Graph,
            Format::Kmers => Text::Kmers,
            Format::Gfa => Text::Gfa,
            Format::Unitigs => Text::Unitigs,
            Format::Matrix => {
                let matrix =
                    Matrix { names: names.as_deref(), min_samples: self.matrix.min_samples.unwrap_or(1) };
                return match self.matrix.layout {
                    None | Some(Layout::Tsv) => {
                        let names = matrix
                            .names
                            .map(|names| Vec::from_iter(names.iter().map(|it| quoted_for_tsv(it))));
                        Matrix { names: names.as_deref(), ..matrix }.write(dirs, machine, stdout)
                    }
                    Some(Layout::Mtx) => matrix.write_sparse(dirs, machine, stdout, row_names),
                };
            }
        };
        assay_tidewater::export(text, &dirs[0], machine, stdout)
    }
}
