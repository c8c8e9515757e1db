//! The table of contents of a result.

use assay_commitment::{Hash, PieceRef};
use serde::{Deserialize, Serialize};

/// A task's index is padded to this many in a path. No job has tasks enough to need more.
pub(crate) const INDEX_DIGITS: usize = 7;

/// Every file of a result, sorted by path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing(Vec<ResultFile>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ResultFile {
    pub path: String,
    pub piece: PieceRef,
}

impl ResultFile {
    /// The file that task `index` writes for an [`Extra::File`](crate::Extra::File).
    pub fn new(template: &str, index: u32, piece: PieceRef) -> Self {
        Self { path: template.replace("{}", &format!("{index:0INDEX_DIGITS$}")), piece }
    }
}

impl Listing {
    pub fn new(mut files: Vec<ResultFile>) -> Self {
        files.sort();
        Self(files)
    }

    pub fn files(&self) -> &[ResultFile] {
        &self.0
    }

    /// The stored form. Its hash is the result's root, unless the program writes a root of its own.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a listing always serializes")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn hash(&self) -> Hash {
        Hash::of(&self.encode())
    }
}
