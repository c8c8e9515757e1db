//! Where an object lives: `JOB/KIND/NAME`. A job's prefix is the unit of garbage collection.

use std::fmt;

use assay_commitment::Hash;
use assay_dataflow::JobId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub job: JobId,
    pub kind: Kind,
    pub name: Hash,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Result, Self::Input, Self::Table, Self::Tally];

    pub fn key(self, job: JobId, name: Hash) -> Key {
        Key { job, kind: self, name }
    }

    pub(crate) fn prefix(self, job: JobId) -> Path {
        let folder = match self {
            Self::Input => "input",
            Self::Table => "table",
            Self::Tally => "tally",
            Self::Result => "result",
        };
        Path::from(format!("{job}/{folder}"))
    }
}

impl Key {
    pub(crate) fn path(self) -> Path {
        self.kind.prefix(self.job).join(self.name.to_string())
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.path().fmt(f)
    }
}
