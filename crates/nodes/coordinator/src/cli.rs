//! `assay coordinator`.

use std::{path::PathBuf, sync::Arc};

use assay_program::Catalog;

use crate::{Config, Coordinator};

/// The subcommands of `assay coordinator`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a coordinator until it is stopped
    Run(ConfigFile),
    /// Prepare this coordinator's folder for a brand-new grid. Never needed again, not even for a lost disk
    Format(ConfigFile),
}

/// The argument that every subcommand takes.
#[derive(clap::Args)]
pub struct ConfigFile {
    /// The file that `assay init` wrote for this host
    #[arg(long)]
    pub config: PathBuf,
}

/// Runs one subcommand. `catalog` has the programs that submitted jobs may name.
pub async fn run(command: Command, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    match command {
        Command::Format(file) => {
            let config = Config::read(&file.config)?;
            anyhow::ensure!(
                !assay_raft::has_begun(config.raft_members().collect(), &config.key).await,
                "this grid is not new: the other coordinators have a ledger. Start this one with an empty folder, \
                 without --new-grid, and it catches up"
            );
            crate::format(&config)
        }
        Command::Run(file) => {
            let mut coordinator = Coordinator::start(Config::read(&file.config)?, catalog).await?;
            let ended = tokio::select! {
                failure = coordinator.failed() => failure,
                interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
            };
            coordinator.shutdown().await;
            ended
        }
    }
}
