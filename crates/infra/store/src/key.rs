//! Where an object lives: `JOB/KIND/NAME`. A job's prefix is the unit of garbage collection.

use std::fmt;

use assay_commitment::Hash;
use assay_dataflow::JobId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

/// What an object is for. It decides the object's folder, and how many copies it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Input parts and attachments.
    Input,
    /// Piece tables, whose hash is their root.
    Table,
    /// Encrypted tallies. Alone of all kinds, they are named for what they are about, not for their bytes.
    Tally,
    /// Result files, and their listing.
    Result,
}

/// An object's address in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// The job that it belongs to.
    pub job: JobId,
    /// What it is for.
    pub kind: Kind,
    /// The hash of its bytes, except for a [`Kind::Tally`].
    pub name: Hash,
}

impl Kind {
    /// Every kind, the least replaceable first.
    pub const ALL: [Self; 4] = [Self::Result, Self::Input, Self::Table, Self::Tally];

    /// The key of a job's object of this kind.
    pub fn key(self, job: JobId, name: Hash) -> Key {
        Key { job, kind: self, name }
    }

    pub(crate) fn prefix(self, job: JobId) -> Path {
        Path::from(format!("{job}/{}", self.folder()))
    }

    /// The job and the kind whose [`prefix`](Self::prefix) this is, with a slash at its end.
    pub(crate) fn of_folder(path: &str) -> Option<(JobId, Self)> {
        let (job, folder) = path.strip_suffix('/')?.split_once('/')?;
        Some((job.parse().ok()?, Self::ALL.into_iter().find(|kind| kind.folder() == folder)?))
    }

    fn folder(self) -> &'static str {
        match self {
            Self::Input => "input",
            Self::Table => "table",
            Self::Tally => "tally",
            Self::Result => "result",
        }
    }
}

impl Key {
    /// The key whose [`path`](Self::path) this is.
    pub(crate) fn from_path(path: &str) -> Option<Self> {
        let (folder, name) = path.split_at(path.rfind('/')? + 1);
        let (job, kind) = Kind::of_folder(folder)?;
        Some(kind.key(job, name.parse().ok()?))
    }

    pub(crate) fn path(self) -> Path {
        self.kind.prefix(self.job).join(self.name.to_string())
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path().fmt(f)
    }
}
