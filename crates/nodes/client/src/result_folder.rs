//! Reads a result's folder: its receipt, and the hashes of its files.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use assay_api::{BadReceipt, RECEIPT_FILE, SignedReceipt};
use assay_commitment::{Hash, NodeId, PieceRef};

use crate::BadSelection;

/// Why a folder is not a verified result.
#[derive(Debug, thiserror::Error)]
pub enum Rejection {
    /// This folder has no receipt.
    #[error("there is no {RECEIPT_FILE} in {}; name a folder that `assay job fetch` wrote", .0.display())]
    NoReceipt(PathBuf),
    /// The receipt was edited, or its signature is wrong or by another key.
    #[error("{RECEIPT_FILE} is not genuine: {0}")]
    Receipt(BadReceipt),
    /// This file of the result is absent.
    #[error("{} is missing", .0.display())]
    Missing(PathBuf),
    /// This file does not match its hash.
    #[error("{} was changed", .0.display())]
    Changed(PathBuf),
    /// This file, folder or link is not in the listing, and could be taken for part of the result.
    #[error("{} is not part of the result", .0.display())]
    Added(PathBuf),
    /// The files match the listing, but give another root than the receipt's.
    #[error("the files have root {found}, but the receipt says {signed}")]
    Root {
        /// The root that was computed from the files.
        found: Hash,
        /// The root in the receipt.
        signed: Hash,
    },
    /// The files cannot be decoded as a k-mer result.
    #[error("the files have no root: {0}")]
    Rootless(assay_tidewater::Error),
    /// This path could not be read.
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
    /// The `--only` patterns are invalid, or match nothing.
    #[error(transparent)]
    Selection(#[from] BadSelection),
}

pub(crate) fn read_receipt(dir: &Path, pinned: Option<NodeId>) -> Result<SignedReceipt, Rejection> {
    let bytes = fs::read(dir.join(RECEIPT_FILE)).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => Rejection::NoReceipt(dir.into()),
        _ => Rejection::Unreadable(dir.join(RECEIPT_FILE), error),
    })?;
    SignedReceipt::decode(&bytes, pinned).map_err(Rejection::Receipt)
}

/// Hashing is slower than a disk, so files are read side by side.
pub(crate) fn on_every_core<T: Sync, R: Send, E: Send>(
    files: &[T],
    each: impl Fn(&T) -> Result<R, E> + Sync,
) -> Result<Vec<R>, E> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    assay_program::in_parallel(files.len() as u32, cores.min(files.len()), |at| each(&files[at as usize]))
}

pub(crate) fn name_of(path: &Path) -> io::Result<PieceRef> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path)?)?;
    Ok(PieceRef { hash: hasher.finalize().into(), bytes: hasher.count() })
}
