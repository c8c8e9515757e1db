//! Where the grid is, and who is asking. A flag beats the environment, which beats the configuration file.

use std::{fs, io, path::PathBuf};

use assay_commitment::NodeId;
use serde::Deserialize;

use super::{Usage, output::Output};
use crate::{Client, Settings};

const HEADING: &str = "Grid";

/// A group of commands that talk to a grid.
#[derive(clap::Args)]
pub struct Remote<C: clap::Subcommand> {
    #[command(subcommand)]
    pub(super) command: C,
    #[command(flatten)]
    pub(super) output: Output,
    #[command(flatten)]
    pub(super) grid: Grid,
}

#[derive(clap::Args)]
pub(super) struct Grid {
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
    pub pin: Pin,
}

#[derive(clap::Args)]
pub struct Pin {
    /// Accept only receipts signed with this key, or with one that it has named as its successor
    #[arg(long, global = true, env = "ASSAY_GRID_KEY", value_name = "KEY", help_heading = HEADING)]
    grid_key: Option<NodeId>,
    /// TOML with any of api, token, ca and grid_key [default: ~/.config/assay/client.toml]
    #[arg(long, global = true, env = "ASSAY_CONFIG", value_name = "FILE", help_heading = HEADING)]
    config: Option<PathBuf>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ConfigFile {
    api: Vec<String>,
    token: Option<String>,
    /// Relative to the file itself.
    ca: Option<PathBuf>,
    grid_key: Option<NodeId>,
}

impl Grid {
    pub fn connect(&self) -> Result<Client, Usage> {
        let file = self.pin.read_config()?;
        let missing = |what: &str, name: &str| {
            let variable = name.to_uppercase();
            Usage(format!("{what}: set ASSAY_{variable}, pass --{name}, or put `{name}` in a --config file"))
        };
        let given: Vec<_> = self.api.iter().filter(|url| !url.trim().is_empty()).cloned().collect();
        let api = [given, file.api].into_iter().find(|urls| !urls.is_empty());
        let token = self.token.clone().filter(|token| !token.is_empty()).or(file.token);
        let settings = Settings {
            api: api.ok_or_else(|| missing("no coordinator is named", "api"))?,
            token: token.ok_or_else(|| missing("no token is given", "token"))?,
            ca: self.ca.clone().or(file.ca),
        };
        let client = Client::new(settings).map_err(|error| Usage(error.to_string()))?;
        Ok(dirs::cache_dir().iter().fold(client, |client, cache| client.remembering_in(&cache.join("assay"))))
    }
}

impl Pin {
    pub(super) fn grid_key(&self) -> Result<Option<NodeId>, Usage> {
        Ok(self.grid_key.or(self.read_config()?.grid_key))
    }

    fn read_config(&self) -> Result<ConfigFile, Usage> {
        let usual = || Some(dirs::config_dir()?.join("assay").join("client.toml"));
        let Some(path) = self.config.clone().or_else(usual) else { return Ok(ConfigFile::default()) };
        let unusable = |why: String| Usage(format!("the configuration file {}: {why}", path.display()));
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.config.is_none() => String::new(),
            read => read.map_err(|error| unusable(error.to_string()))?,
        };
        // Only the message: the full error quotes the line, which may hold the token.
        let file: ConfigFile = toml::from_str(&text).map_err(|error| unusable(error.message().into()))?;
        Ok(ConfigFile { ca: file.ca.map(|ca| path.with_file_name("").join(ca)), ..file })
    }
}
