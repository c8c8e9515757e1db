//! The settings of the nodes on this host, for the commands that save and restore it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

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
    /// Only a notary tells the grid that its host is saved, so a backup would pass for complete with no ledger in it.
    pub fn check_no_ledger_is_left_out(&self) -> Result<()> {
        let Some(notary) = self.notary.as_ref().filter(|_| self.coordinator.is_none()) else { return Ok(()) };
        let beside = notary.with_file_name("coordinator.toml");
        ensure!(
            !is_there(&beside)?,
            "this host has a coordinator too, and its ledger must be in the same file: add --coordinator {}",
            beside.display()
        );
        Ok(())
    }

    pub fn read(&self) -> Result<HostSettings> {
        let installed = |role| {
            let path = PathBuf::from(format!("/etc/assay/{role}.toml"));
            anyhow::Ok(is_there(&path).context("run this as root")?.then_some(path))
        };
        let (coordinator, notary) = match (self.coordinator.clone(), self.notary.clone()) {
            (None, None) => (installed("coordinator")?, installed("notary")?),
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

/// Unlike [`Path::exists`], it does not take a failed look for a missing file.
pub(crate) fn is_there(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot look for {}", path.display()))
}
