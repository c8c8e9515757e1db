//! The settings of the nodes on this host, for the commands that save and restore it.

use std::path::PathBuf;

use anyhow::{Result, ensure};

/// Where they are.
#[derive(clap::Args)]
pub(crate) struct SettingsFiles {
    /// The coordinator's settings. Without either option, those in /etc/assay are used
    #[arg(long, value_name = "FILE")]
    coordinator: Option<PathBuf>,
    /// The notary's settings
    #[arg(long, value_name = "FILE")]
    notary: Option<PathBuf>,
}

/// A host has at least one of these.
pub(crate) struct HostSettings {
    pub coordinator: Option<assay_coordinator::Config>,
    pub notary: Option<assay_notary::Config>,
}

impl SettingsFiles {
    pub fn read(&self) -> Result<HostSettings> {
        let installed =
            |role| Some(PathBuf::from(format!("/etc/assay/{role}.toml"))).filter(|it| it.exists());
        let (coordinator, notary) = match (self.coordinator.clone(), self.notary.clone()) {
            (None, None) => (installed("coordinator"), installed("notary")),
            given => given,
        };
        ensure!(
            coordinator.is_some() || notary.is_some(),
            "no settings were found in /etc/assay: run this on a host, as root"
        );
        Ok(HostSettings {
            coordinator: coordinator.map(|path| assay_coordinator::Config::read(&path)).transpose()?,
            notary: notary.map(|path| assay_notary::Config::read(&path)).transpose()?,
        })
    }
}
