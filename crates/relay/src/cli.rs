//! `assay relay`.

use std::{fs, path::PathBuf};

use anyhow::Context;

use crate::{Config, Relay};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the relay until it is stopped
    Run {
        /// The file that `assay init` wrote
        #[arg(long)]
        config: PathBuf,
    },
}

pub async fn run(Command::Run { config: path }: Command) -> anyhow::Result<()> {
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let config: Config = toml::from_str(&text)
        .with_context(|| format!("{} is not a relay's configuration", path.display()))?;
    let address = config.bind;
    let relay = Relay::start(config).await?;
    tracing::info!(%address, "relaying");
    relay.run().await
}
