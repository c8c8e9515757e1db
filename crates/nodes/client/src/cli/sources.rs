//! `assay job open`, `add` and `close`: one job's input from several machines.

use std::{path::PathBuf, pin::pin};

use assay_api::{Acknowledged, NewUpload};
use assay_dataflow::JobId;
use assay_program::Catalog;
use clap::value_parser;
use serde_json::json;
use tokio::time::timeout;

use super::{
    connect::GridArgs,
    dataset::{self, RoomArgs, SoundArgs},
    given::GivenInput,
    output::{Printer, bytes_bar, interruptible},
    submit_args::{CommandArgs, KmerArgs, ReadArgs, RepeatArgs, parse_name},
};
use crate::{JobRequest, params::SOURCE_SILENCE_MAX};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Begin a k-mer job whose input comes from several machines, and print its id
    Open {
        /// How many times `job add` will be run. The job cannot be closed until each has finished
        #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(NewUpload::SOURCES_MAX)))]
        sources: u32,
        #[command(flatten)]
        kmer_args: KmerArgs,
        #[command(flatten)]
        room: RoomArgs,
        /// Any text. Opening again with the same key finds the same job
        #[arg(long, value_name = "IDEMPOTENCY-KEY")]
        key: Option<String>,
    },
    /// Upload one source's share of an opened job's input. Running it again resumes it
    Add {
        /// The id that `job open` printed
        id: JobId,
        /// Which source this is, from 0
        #[arg(long, value_name = "I")]
        source: u32,
        /// Files or URLs, as for `job submit`
        #[arg(required_unless_present = "from_command")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        commands: CommandArgs,
        #[command(flatten)]
        read_args: ReadArgs,
    },
    /// Have the grid acknowledge an opened job. Exit 1 while one of its sources is unfinished
    Close {
        /// The id that `job open` printed
        id: JobId,
        /// What to call the job. Other users see it, and so do the volunteers who work on it
        #[arg(long, value_name = "TEXT", value_parser = parse_name)]
        name: Option<String>,
        #[command(flatten)]
        repeats: RepeatArgs,
        #[command(flatten)]
        sound: SoundArgs,
    },
}

impl Command {
    pub(super) async fn run(
        self,
        grid: &GridArgs,
        output: Printer,
        catalog: &dyn Catalog,
    ) -> anyhow::Result<()> {
        match self {
            Self::Open { sources, kmer_args, room, key } => {
                let (params, key) = (kmer_args.params()?, key.unwrap_or_else(JobRequest::fresh_key));
                let id = grid.connect()?.open_sources(params, sources, key, room.options()).await?;
                let last = sources - 1;
                eprintln!("For I from 0 to {last}, on any machines: assay job add {id} --source I FILES...");
                eprintln!("Then, within a week of the last one: assay job close {id}");
                output.print(&json!({ "id": id }), id.to_string())
            }
            Self::Add { id, source, files, mut commands, read_args } => {
                commands.waivers.check_lists(&files, None)?;
                let mut given = GivenInput::of_files(&files)?.with_commands(&commands)?;
                dataset::refuse_among(&given.names)?;
                let mut input = given.inspect(grid, None).await?;
                commands.waivers.apply(&mut input)?;
                let client = grid.connect()?;
                let bar = bytes_bar("uploading");
                let adding = client.add_source((id, source), (&input, read_args.options()), catalog, &bar);
                let added = interruptible(adding, "To resume, run the same command again.").await;
                bar.finish_and_clear();
                added?;
                output.print(&json!({ "id": id, "source": source }), format!("Source {source} is saved."))
            }
            Self::Close { id, name, repeats, sound } => {
                let client = grid.connect()?;
                let mut closing =
                    pin!(client.close_sources(id, name, repeats.allow_repeats, sound.assume_sound));
                match timeout(SOURCE_SILENCE_MAX, &mut closing).await {
                    Ok(closed) => closed?,
                    Err(_) => {
                        eprintln!(
                            "The grid is slow to confirm that its store has all the input. Still waiting."
                        );
                        closing.await?
                    }
                }
                eprintln!("The grid has the job and its input. Follow it with: assay job wait {id}");
                output.print(&Acknowledged { id }, id.to_string())
            }
        }
    }
}
