//! `assay notary`.

use std::{path::PathBuf, sync::Arc, time::Duration};

use assay_program::Catalog;
use tokio::{task::spawn_blocking, time::timeout};

use crate::{Config, NotaryNode};

/// The log may be on a disk that hangs.
const LAST_LINE_TIMEOUT: Duration = Duration::from_secs(2);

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
    tokio::spawn(exit_at_interrupt());
    NotaryNode::start(config, catalog).await?.run().await
}

/// A container's first process gets no signal that it does not handle. All that was acknowledged is on the disk, so it
/// exits at once, and does not wait for a disk that may hang.
async fn exit_at_interrupt() {
    if tokio::signal::ctrl_c().await.is_ok() {
        let last_line = spawn_blocking(|| tracing::info!("the notary stops, since it was sent SIGINT"));
        let _ = timeout(LAST_LINE_TIMEOUT, last_line).await;
        std::process::exit(0);
    }
}
