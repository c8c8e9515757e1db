//! `assay result export`.

use std::{
    fs,
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::ensure;
use assay_tidewater::{Export as Text, Machine, Params};

use super::{
    UsageError, connect::GridKeyArgs, graphs::open_each, machine::MachineArgs, output::unless_reader_left,
};
use crate::origin::min_qualities_of;

#[derive(clap::Args)]
pub struct Export {
    /// What to print
    format: Format,
    /// The folder that `assay job fetch` or `assay result merge` wrote. A matrix takes several
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,
    /// Make a matrix of results that differ in --min-count or --min-quality, so that a 0 means something else in each column
    #[arg(long)]
    allow_mixed: bool,
    #[command(flatten)]
    machine: MachineArgs,
    #[command(flatten)]
    pin: GridKeyArgs,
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

impl Export {
    pub(super) fn run(self) -> anyhow::Result<()> {
        if self.format != Format::Matrix && self.dirs.len() > 1 {
            return Err(UsageError(
                "only `matrix` takes several results; `assay result merge` makes one of them".into(),
            )
            .into());
        }
        self.machine.run(|machine| {
            let checkers = open_each(&self.dirs, &self.pin)?;
            if self.dirs.len() > 1 && !self.allow_mixed {
                self.check_counted_alike()?;
            }
            checkers.iter().try_for_each(|checker| checker.check_all_of("graph"))?;
            // A bar would be drawn into the text.
            let quiet = Machine { progress: &|_, _| (), ..machine.clone() };
            match self.print(if io::stdout().is_terminal() { &quiet } else { machine }) {
                Err(assay_tidewater::Error::Output(error)) => unless_reader_left(Err(error)),
                printed => Ok(printed?),
            }
        })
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

    fn print(&self, machine: &Machine) -> Result<(), assay_tidewater::Error> {
        let stdout = &mut io::stdout().lock();
        let text = match self.format {
            Format::Graph => Text::Graph,
            Format::Kmers => Text::Kmers,
            Format::Gfa => Text::Gfa,
            Format::Unitigs => Text::Unitigs,
            Format::Matrix => return assay_tidewater::export_matrix(&self.dirs, machine, stdout),
        };
        assay_tidewater::export(text, &self.dirs[0], machine, stdout)
    }
}
