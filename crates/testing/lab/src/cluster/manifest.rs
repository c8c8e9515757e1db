//! `cluster.json`: how scripts find a lab's nodes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use assay_commitment::NodeId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Liar, LinkRates};

/// The contents of `cluster.json`. Scripts depend on its field names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The coordinators' URLs, in the order of their nodes.
    pub api: Vec<String>,
    /// The grid's root token.
    pub token: String,
    /// Every node on this host. Workers that churn has removed are left out.
    pub nodes: Vec<Node>,
}

/// One node of a lab, and how to start it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Its role and a number, such as `worker-3`.
    pub name: String,
    /// What it runs as.
    pub role: Role,
    /// Its public key, by which the grid knows it.
    pub id: NodeId,
    /// The process that the lab last started for it, or 0 if none.
    pub pid: u32,
    /// Its disk. Keys, configuration and logs are elsewhere.
    pub dir: PathBuf,
    /// Starts it, whatever `dir` holds.
    pub argv: Vec<String>,
    /// How it lies, if it does.
    pub liar: Option<Liar>,
    /// A worker's line, if it is limited.
    pub link: Option<LinkRates>,
}

/// The kinds of process in a grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Keeps the ledger and schedules work.
    Coordinator,
    /// Stores input and results, and checks the workers.
    Notary,
    /// Runs tasks, as a volunteer's PC does.
    Worker,
}

impl Manifest {
    /// Where the lab in the folder `lab` keeps its manifest.
    pub fn path(lab: &Path) -> PathBuf {
        lab.join("cluster.json")
    }

    /// Reads the manifest of the lab in the folder `lab`.
    pub fn read(lab: &Path) -> Result<Self> {
        let path = Self::path(lab);
        let text = fs::read(&path).with_context(|| format!("{} cannot be read", path.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }

    /// Replaces the manifest atomically: readers see the old file or the new one.
    pub fn write(&self, lab: &Path) -> Result<()> {
        let draft = lab.join(".cluster.json");
        fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")?;
        Ok(fs::rename(draft, Self::path(lab))?)
    }
}

impl Node {
    /// Has a worker write its status down soon, as `assay worker status` does, but without a process for each worker.
    pub(crate) fn ask_for_status(&self) {
        // A worker refuses a new folder that has a file in it already.
        if fs::read_dir(&self.dir).is_ok_and(|mut entries| entries.next().is_some()) {
            let _ = fs::write(self.dir.join("status-wanted"), "");
        }
    }

    /// Some fields of the status that a worker last wrote down.
    pub(crate) fn last_status<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&fs::read(self.dir.join("status.json")).ok()?).ok()
    }
}

impl Role {
    /// Also the subcommand that runs it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Notary => "notary",
            Self::Worker => "worker",
        }
    }
}
