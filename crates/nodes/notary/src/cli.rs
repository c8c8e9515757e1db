//! `assay notary`.

use std::{path::PathBuf, sync::Arc};

use assay_program::Catalog;

use crate::{Config, NotaryNode};

/// What `assay notary` can do.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the notary until it is stopped
    Run {
        /// The file that `assay init` wrote
        #[arg(long)]
        config: PathBuf,
    },
}

/// Reads the configuration and runs a notary. It returns only with an error, and SIGINT ends the process.
pub async fn run(Command::Run { config: path }: Command, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    let config = Config::read(&path)?;
    // A container's first process gets no signal that it does not handle. All that was acknowledged is on the disk, so it
    // exits at once, and does not wait for a disk that may hang.
    tokio::spawn(async { tokio::signal::ctrl_c().await.map(|()| std::process::exit(0)) });
    NotaryNode::start(config, catalog).await?.run().await
}
