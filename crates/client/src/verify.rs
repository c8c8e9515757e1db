//! Checking a fetched result, with no network.
//!
//! The grid key signs the receipt, the receipt pins the listing, and the listing pins every file. The folder must
//! hold those files and nothing else. The root is then worked out again from the files themselves, so it means
//! the same as one from `assay reference`.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use assay_api::{BadReceipt, RECEIPT_FILE, SignedReceipt};
use assay_commit::{Hash, NodeId, PieceRef};
use assay_dataflow::ResultFile;
use walkdir::WalkDir;

#[derive(Debug, thiserror::Error)]
pub enum Rejection {
    #[error("there is no {RECEIPT_FILE} in {}; name a folder that `assay job fetch` wrote", .0.display())]
    NoReceipt(PathBuf),
    #[error("{RECEIPT_FILE} is not genuine: {0}")]
    Receipt(BadReceipt),
    #[error("{} is missing", .0.display())]
    Missing(PathBuf),
    #[error("{} was changed", .0.display())]
    Changed(PathBuf),
    #[error("{} is not part of the result", .0.display())]
    Added(PathBuf),
    #[error("the files have root {found}, but the receipt says {signed}")]
    Root { found: Hash, signed: Hash },
    #[error("the files have no root: {0}")]
    Rootless(assay_tidewater::Error),
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
}

/// Returns the receipt of the result in `dir`, if not one byte has been changed, removed or added.
pub fn verify(dir: &Path, pinned: Option<NodeId>) -> Result<SignedReceipt, Rejection> {
    let signed = verify_files(dir, pinned)?;
    // Any other program's root is the listing's hash, which has just been worked out again.
    let found = match signed.receipt.program.name.as_str() {
        assay_tidewater::NAME => assay_tidewater::root_of(dir).map_err(Rejection::Rootless)?,
        _ => signed.receipt.listing.hash,
    };
    if found == signed.receipt.root {
        Ok(signed)
    } else {
        Err(Rejection::Root { found, signed: signed.receipt.root })
    }
}

pub(crate) fn verify_files(dir: &Path, pinned: Option<NodeId>) -> Result<SignedReceipt, Rejection> {
    let bytes = fs::read(dir.join(RECEIPT_FILE)).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => Rejection::NoReceipt(dir.into()),
        _ => Rejection::Unreadable(dir.join(RECEIPT_FILE), error),
    })?;
    let signed = SignedReceipt::decode(&bytes, pinned).map_err(Rejection::Receipt)?;
    check_names(dir, &signed.files)?;
    for file in &signed.files {
        let path = dir.join(&file.path);
        if name_of(&path).map_err(|error| Rejection::Unreadable(path, error))? != file.piece {
            return Err(Rejection::Changed(file.path.clone().into()));
        }
    }
    Ok(signed)
}

/// Links are refused too: what one points to can change after the check, or on the way to a reader.
fn check_names(dir: &Path, files: &[ResultFile]) -> Result<(), Rejection> {
    let mut unseen: BTreeSet<&Path> = files.iter().map(|file| Path::new(&file.path)).collect();
    unseen.insert(Path::new(RECEIPT_FILE));
    let folders: BTreeSet<&Path> = unseen.iter().flat_map(|path| path.ancestors().skip(1)).collect();
    for entry in WalkDir::new(dir).min_depth(1) {
        let entry = entry.map_err(|error| Rejection::Unreadable(dir.into(), error.into()))?;
        let path = entry.path().strip_prefix(dir).expect("the walk stays in its folder");
        let kind = entry.file_type();
        if !(kind.is_file() && unseen.remove(path) || kind.is_dir() && folders.contains(path)) {
            return Err(Rejection::Added(path.into()));
        }
    }
    unseen.first().map_or(Ok(()), |path| Err(Rejection::Missing(path.into())))
}

fn name_of(path: &Path) -> io::Result<PieceRef> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(File::open(path)?)?;
    Ok(PieceRef { hash: hasher.finalize().into(), bytes: hasher.count() })
}
