//! `cluster.json`: how scripts find a lab's nodes.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use assay_commitment::NodeId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Liar, Link};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// In the order of the coordinators.
    pub api: Vec<String>,
    pub token: String,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub id: NodeId,
    pub pid: u32,
    /// Its disk. Keys, configuration and logs are elsewhere.
    pub dir: PathBuf,
    /// Starts it, whatever `dir` holds.
    pub argv: Vec<String>,
    pub liar: Option<Liar>,
    /// A worker's line, if it is limited.
    pub link: Option<Link>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Coordinator,
    Notary,
    Relay,
    Worker,
}

impl Manifest {
    pub fn path(lab: &Path) -> PathBuf {
        lab.join("cluster.json")
    }

    pub fn read(lab: &Path) -> Result<Self> {
        let path = Self::path(lab);
        let text = fs::read(&path).with_context(|| format!("{} cannot be read", path.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }

    /// Readers see the old file or the new one, never a part.
    pub fn write(&self, lab: &Path) -> Result<()> {
        let draft = lab.join(".cluster.json");
        fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")?;
        Ok(fs::rename(draft, Self::path(lab))?)
    }
}

impl Node {
    /// Has a worker write its status down soon, as `assay worker status` does, but without a process for each worker.
    pub(crate) fn ask_for_status(&self) {
        let _ = fs::write(self.dir.join("status-wanted"), "");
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
            Self::Relay => "relay",
            Self::Worker => "worker",
        }
    }
}
