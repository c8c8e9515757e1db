//! `assay result export`.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
};

use assay_tidewater::{Export as Text, Machine};

use super::{
    UsageError, connect::GridKeyArgs, graphs::open_each, machine::MachineArgs, output::unless_reader_left,
};

#[derive(clap::Args)]
pub struct Export {
    /// What to print
    format: Format,
    /// The folder that `assay job fetch` or `assay result merge` wrote. A matrix takes several
    #[arg(required = true, value_name = "DIR")]
    dirs: Vec<PathBuf>,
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
            open_each(&self.dirs, &self.pin)?.iter().try_for_each(|checker| checker.check_all_of("graph"))?;
            // A bar would be drawn into the text.
            let quiet = Machine { progress: &|_, _| (), ..machine.clone() };
            match self.print(if io::stdout().is_terminal() { &quiet } else { machine }) {
                Err(assay_tidewater::Error::Output(error)) => unless_reader_left(Err(error)),
                printed => Ok(printed?),
            }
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
