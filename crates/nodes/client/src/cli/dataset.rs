//! `assay dataset`, and the flags and names by which a submission keeps or reads one.

use std::path::PathBuf;

use assay_api::Dataset;
use bytesize::ByteSize;
use indicatif::DecimalBytes;
use serde_json::json;

use super::{connect::GridArgs, output::Printer, show};
use crate::{
    RoomOptions,
    input::names::{DATASET, dataset_in},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the inputs that are kept
    List,
    /// Delete a kept input. The results that were computed from it stay
    Delete {
        /// Its id, or at least the first 8 digits of that
        id: String,
    },
}

#[derive(clap::Args)]
pub struct RoomArgs {
    /// Keep the input on the grid as a dataset, which later jobs can read as dataset:ID, at any k
    #[arg(long)]
    keep_input: bool,
    /// About how large the whole input is, such as 20TB, if it has pipes or sources. Count reads as plain FASTQ, at 2.1 bytes a base.
    /// The job is then planned and granted its room before the upload. A wrong size never changes the result
    #[arg(long, value_name = "SIZE")]
    input_size: Option<ByteSize>,
    /// The room to claim for the result, such as 500GB [default: estimated from the input, or a pipeline's output_mib]
    #[arg(long, value_name = "SIZE")]
    result_size: Option<ByteSize>,
}

impl RoomArgs {
    pub fn options(&self) -> RoomOptions {
        RoomOptions {
            has_kept_samples: false,
            keep_input: self.keep_input,
            declared_bytes: self.input_size.map(|size| size.0).filter(|&bytes| bytes > 0),
            result_bytes: self.result_size.map(|size| size.0),
            assume_sound: false,
        }
    }
}

#[derive(clap::Args)]
pub struct SoundArgs {
    /// State that stored input which release 0.5.0 or earlier may have misread is sound. The status and the receipt record that
    #[arg(long)]
    pub assume_sound: bool,
}

impl Command {
    pub(super) async fn run(self, grid: &GridArgs, output: Printer) -> anyhow::Result<()> {
        let client = grid.connect()?;
        match self {
            Self::List => {
                let datasets = client.datasets().await?;
                let none = "No input is kept. To keep one: assay job submit --keep-input READS...";
                output.print(
                    &datasets,
                    show::table("DATASET\tSIZE\tOWNER\tFROM JOB\tINPUT", &datasets, none, row),
                )
            }
            Self::Delete { id } => {
                let prefix = id.strip_prefix(DATASET).unwrap_or(&id);
                Dataset::check_digits_to_delete(prefix).map_err(crate::Error::from)?;
                let id = client.dataset(prefix).await?.dataset.id;
                client.delete_dataset(id).await?;
                output.print(&json!({ "id": id }), format!("Dataset {id} is deleted."))
            }
        }
    }
}

fn row(Dataset { id, bytes, owner, job, input, data_lost, .. }: &Dataset) -> String {
    let alarm = if *data_lost { " (DATA IS LOST)" } else { "" };
    format!("{id}\t{}\t{owner}\t{job}\t{}{alarm}", DecimalBytes(*bytes), show::input(input))
}

/// A dataset is part of a job's terms, which are settled before its sources are read. And no sample is made of one.
pub(super) fn refuse_among(names: &[PathBuf]) -> anyhow::Result<()> {
    match names.iter().find_map(|name| dataset_in(name)) {
        Some(id) => anyhow::bail!("{DATASET}{id} can be read only as one of the FILES of `assay job submit`"),
        None => Ok(()),
    }
}
