//! The table of contents of a result.

use assay_commitment::{Hash, PieceRef};
use serde::{Deserialize, Serialize};

/// In a file's path, a task's index is padded with zeros to this many digits. No job has enough tasks to need more.
pub(crate) const INDEX_DIGITS: usize = 7;

/// Every file of a result, sorted by path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing(Vec<ResultFile>);

/// One file of a result.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ResultFile {
    /// Relative to the result's folder, with `/` between names.
    pub path: String,
    /// The hash and length of its contents.
    pub piece: PieceRef,
}

impl ResultFile {
    /// The file that task `index` writes for an [`Extra::File`](crate::Extra::File).
    pub fn new(template: &str, index: u32, piece: PieceRef) -> Self {
        Self { path: template.replace("{}", &format!("{index:0INDEX_DIGITS$}")), piece }
    }
}

impl Listing {
    /// Sorts `files`, so that the listing does not depend on the order in which they were found.
    pub fn new(mut files: Vec<ResultFile>) -> Self {
        files.sort();
        Self(files)
    }

    /// The files, sorted by path.
    pub fn files(&self) -> &[ResultFile] {
        &self.0
    }

    /// The stored form. Its hash is the result's root, unless the program writes a root of its own.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a listing always serializes")
    }

    /// The inverse of [`encode`](Self::encode). `None` if `bytes` are not a listing.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// The hash of the stored form.
    pub fn hash(&self) -> Hash {
        Hash::of(&self.encode())
    }
}
