//! `assay relay`.

use std::{fs, path::PathBuf};

use anyhow::{Context, anyhow};

use crate::{Config, Relay};

/// The subcommands of `assay relay`.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the relay until it is stopped
    Run {
        /// The file that `assay init` wrote
        #[arg(long)]
        config: PathBuf,
    },
}

/// Runs the relay that the configuration file describes. It returns only with an error.
pub async fn run(Command::Run { config: path }: Command) -> anyhow::Result<()> {
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    // Only the message: the whole error quotes a line, which may hold the key.
    let config: Config = toml::from_str(&text)
        .map_err(|why| anyhow!("{} is not a relay's configuration: {}", path.display(), why.message()))?;
    let address = config.bind;
    let relay = Relay::start(config).await?;
    tracing::info!(%address, "relaying");
    relay.run().await
}
