//! The flags that say which grid to use, and with which token. A flag overrides the environment, which overrides the
//! configuration file.

use std::{fs, io, path::PathBuf};

use assay_commitment::NodeId;
use serde::Deserialize;

use super::{UsageError, output::Printer};
use crate::{Client, ClientSettings};

const HEADING: &str = "Grid";

/// A group of commands that talk to a grid.
#[derive(clap::Args)]
pub struct GridCommand<C: clap::Subcommand> {
    #[command(subcommand)]
    pub(super) command: C,
    #[command(flatten)]
    pub(super) output: Printer,
    #[command(flatten)]
    pub(super) grid: GridArgs,
}

#[derive(clap::Args)]
pub(super) struct GridArgs {
    /// The coordinators' URLs, comma-separated
    #[arg(long, global = true, env = "ASSAY_API", value_name = "URLS", value_delimiter = ',')]
    #[arg(help_heading = HEADING)]
    api: Vec<String>,
    /// A token from the grid's operator
    #[arg(long, global = true, env = "ASSAY_TOKEN", hide_env_values = true, help_heading = HEADING)]
    token: Option<String>,
    /// Trust only this certificate authority (PEM)
    #[arg(long, alias = "ca-file", global = true, env = "ASSAY_CA", value_name = "FILE")]
    #[arg(help_heading = HEADING)]
    ca: Option<PathBuf>,
    #[command(flatten)]
    pub pin: GridKeyArgs,
}

#[derive(clap::Args)]
pub struct GridKeyArgs {
    /// Accept only receipts signed with this key, or with one that it has named as its successor
    #[arg(long, global = true, env = "ASSAY_GRID_KEY", value_name = "KEY", help_heading = HEADING)]
    grid_key: Option<NodeId>,
    /// With no --grid-key, let `result verify` and `result query` accept anybody's signature
    #[arg(long, global = true, env = "ASSAY_ANY_KEY", help_heading = HEADING)]
    #[arg(value_parser = clap::builder::FalseyValueParser::new())]
    any_key: bool,
    /// TOML with any of api, token, ca and grid_key [default: ~/.config/assay/client.toml]
    #[arg(long, global = true, env = "ASSAY_CONFIG", value_name = "FILE", help_heading = HEADING)]
    config: Option<PathBuf>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ClientConfigFile {
    api: Vec<String>,
    token: Option<String>,
    /// Relative to the file itself.
    ca: Option<PathBuf>,
    grid_key: Option<NodeId>,
}

impl GridArgs {
    /// The certificate authority that is named, if any.
    pub fn ca(&self) -> Result<Option<PathBuf>, UsageError> {
        Ok(self.ca.clone().or(self.pin.read_config()?.ca))
    }

    pub fn connect(&self) -> Result<Client, UsageError> {
        let file = self.pin.read_config()?;
        let missing = |what: &str, name: &str| {
            let variable = name.to_uppercase();
            UsageError(format!(
                "{what}: set ASSAY_{variable}, pass --{name}, or put `{name}` in a --config file"
            ))
        };
        let given: Vec<_> = self.api.iter().filter(|url| !url.trim().is_empty()).cloned().collect();
        let api = [given, file.api].into_iter().find(|urls| !urls.is_empty());
        let token = self.token.clone().filter(|token| !token.is_empty()).or(file.token);
        let settings = ClientSettings {
            api: api.ok_or_else(|| missing("no coordinator is named", "api"))?,
            token: token.ok_or_else(|| missing("no token is given", "token"))?,
            ca: self.ca.clone().or(file.ca),
        };
        let client = Client::new(settings).map_err(|error| UsageError(error.to_string()))?;
        Ok(dirs::cache_dir().iter().fold(client, |client, cache| client.remembering_in(&cache.join("assay"))))
    }
}

impl GridKeyArgs {
    pub(super) fn grid_key(&self) -> Result<Option<NodeId>, UsageError> {
        Ok(self.grid_key.or(self.read_config()?.grid_key))
    }

    /// Whether the user does not ask who has signed. A pinned key is always insisted on.
    pub(super) fn takes_any_key(&self) -> Result<bool, UsageError> {
        Ok(self.any_key && self.grid_key()?.is_none())
    }

    /// For the commands that vouch for a signature, which shows nothing unless it is known whose it should be.
    pub(super) fn demand_key(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.any_key || self.grid_key()?.is_some(),
            "no grid key is pinned, and anybody can sign a result with a key of their own. Get the grid's key from its operator, \
             and pass --grid-key or set ASSAY_GRID_KEY. To accept any signer, give --any-key"
        );
        Ok(())
    }

    fn read_config(&self) -> Result<ClientConfigFile, UsageError> {
        let usual = || Some(dirs::config_dir()?.join("assay").join("client.toml"));
        let Some(path) = self.config.clone().or_else(usual) else { return Ok(ClientConfigFile::default()) };
        let unusable = |why: String| UsageError(format!("the configuration file {}: {why}", path.display()));
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.config.is_none() => String::new(),
            read => read.map_err(|error| unusable(error.to_string()))?,
        };
        // Only the message: the full error quotes the line, which may hold the token.
        let file: ClientConfigFile =
            toml::from_str(&text).map_err(|error| unusable(error.message().into()))?;
        Ok(ClientConfigFile { ca: file.ca.map(|ca| path.with_file_name("").join(ca)), ..file })
    }
}
