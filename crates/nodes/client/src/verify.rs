//! Checking a fetched result, with no network.
//!
//! The grid key signs the receipt, the receipt pins the listing, and the listing pins every file. The folder must
//! hold those files, and nothing that could be taken for one of them. The root is then worked out again from the files
//! themselves, so it means the same as one from `assay reference`.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use assay_api::{RECEIPT_FILE, SignedReceipt};
use assay_commitment::{Hash, NodeId, PieceRef};
use assay_dataflow::{JobId, ResultFile};
use walkdir::WalkDir;

use crate::{
    Selection,
    origin::Origin,
    result_folder::{Rejection, name_of, on_every_core, read_receipt},
    staging,
};

/// What a check of a folder found.
#[derive(Debug)]
pub struct Verified {
    /// The genuine receipt, which lists every file of the result.
    pub receipt: SignedReceipt,
    /// How many of those files were checked: all, unless a [`Selection`] said otherwise.
    pub files: usize,
    /// What else is at the top of the folder, such as an export. Nothing vouches for it.
    pub unrelated: Vec<PathBuf>,
}

/// Returns the receipt of the result in `dir`, if not one byte of the result has been changed, removed or added.
pub fn verify(dir: &Path, pinned: Option<NodeId>) -> Result<SignedReceipt, Rejection> {
    verify_selection(dir, &Selection::default(), pinned).map(|verified| verified.receipt)
}

/// As [`verify`], but only the selected files must be there. Any others of the result that are there must be right too.
pub fn verify_selection(
    dir: &Path,
    selection: &Selection,
    pinned: Option<NodeId>,
) -> Result<Verified, Rejection> {
    let verified = verify_files(dir, selection, pinned)?;
    let SignedReceipt { receipt, files, .. } = &verified.receipt;
    let found = match receipt.program.name.as_str() {
        // The k-mer root needs every shard. The files of a selection rest on the signed listing alone.
        assay_tidewater::NAME if verified.files < files.len() => return Ok(verified),
        assay_tidewater::NAME => assay_tidewater::root_of(dir).map_err(Rejection::Rootless)?,
        // Any other program's root is the listing's hash, which has just been worked out again.
        _ => receipt.listing.hash,
    };
    if found == receipt.root { Ok(verified) } else { Err(Rejection::Root { found, signed: receipt.root }) }
}

fn verify_files(dir: &Path, selection: &Selection, pinned: Option<NodeId>) -> Result<Verified, Rejection> {
    let receipt = read_receipt(dir, pinned)?;
    let FolderDifference { absent, unrelated } = FolderDifference::of(dir, &receipt, |_| false)?;
    let is_absent = |file: &&ResultFile| absent.contains(Path::new(&file.path));
    if let Some(file) = selection.apply(&receipt.files)?.iter().find(is_absent) {
        return Err(Rejection::Missing(file.path.clone().into()));
    }
    Ok(Verified { files: check_present(dir, &receipt, &absent)?, unrelated, receipt })
}

/// The receipt in `dir`, and which of its files are absent, if all the others are right. A fetch may have been cut off there.
pub(crate) fn verify_part(
    dir: &Path,
    pinned: Option<NodeId>,
) -> Result<(SignedReceipt, BTreeSet<PathBuf>), Rejection> {
    let receipt = read_receipt(dir, pinned)?;
    let absent = FolderDifference::of(dir, &receipt, staging::is_partial)?.absent;
    check_present(dir, &receipt, &absent)?;
    Ok((receipt, absent))
}

/// Returns how many files it has checked.
fn check_present(
    dir: &Path,
    receipt: &SignedReceipt,
    absent: &BTreeSet<PathBuf>,
) -> Result<usize, Rejection> {
    let present: Vec<_> =
        receipt.files.iter().filter(|file| !absent.contains(Path::new(&file.path))).collect();
    on_every_core(&present, |file| {
        let path = dir.join(&file.path);
        let name = name_of(&path).map_err(|error| Rejection::Unreadable(path, error))?;
        if name == file.piece { Ok(()) } else { Err(Rejection::Changed(file.path.clone().into())) }
    })?;
    Ok(present.len())
}

/// Checks single files of a k-mer result as they are read, which for a query is far quicker than checking them all.
pub(crate) struct KmerResultChecker {
    pub dir: PathBuf,
    /// `None` for a folder with neither a receipt nor an [`Origin`].
    listed: Option<BTreeMap<PathBuf, PieceRef>>,
    mismatch: &'static str,
    /// The job and the root in its receipt, if it has one.
    pub signed_as: Option<(JobId, Hash)>,
}

impl KmerResultChecker {
    pub fn open(dir: &Path, pinned: Option<NodeId>) -> anyhow::Result<Self> {
        let list =
            |files: &[ResultFile]| files.iter().map(|file| (dir.join(&file.path), file.piece)).collect();
        let signed = match read_receipt(dir, pinned) {
            Err(Rejection::NoReceipt(_)) => {
                let listed = Origin::read(dir)?.map(|origin| list(&origin.files));
                if pinned.is_some() && listed.is_some() {
                    eprintln!(
                        "warning: {} has no receipt, so nothing shows that it is the grid's",
                        dir.display()
                    );
                }
                let mismatch = "it does not match origin.json; make the result again";
                return Ok(Self { dir: dir.into(), listed, mismatch, signed_as: None });
            }
            signed => signed?,
        };
        // A pipeline may write files of any name, with any contents, and has a genuine receipt for them.
        anyhow::ensure!(
            signed.receipt.program.name == assay_tidewater::NAME,
            "{} is the result of a user's pipeline, and not of the k-mer job",
            dir.display()
        );
        let mismatch = "it does not match the receipt; fetch the result again";
        let signed_as = Some((signed.receipt.job, signed.receipt.root));
        Ok(Self { dir: dir.into(), listed: Some(list(&signed.files)), mismatch, signed_as })
    }

    /// Whether anything says what its files should hold.
    pub fn has_listing(&self) -> bool {
        self.listed.is_some()
    }

    /// `path` begins with the result's folder.
    pub fn check(&self, path: &Path) -> io::Result<()> {
        match &self.listed {
            Some(listed) if listed.get(path) != Some(&name_of(path)?) => Err(io::Error::other(self.mismatch)),
            _ => Ok(()),
        }
    }

    /// Checks a file, or each file in a folder, by its path within the result.
    pub fn check_all_of(&self, name: &str) -> anyhow::Result<()> {
        let entries = WalkDir::new(self.dir.join(name)).follow_links(true).into_iter();
        let mut paths = entries.map(|entry| Ok(entry?.into_path())).collect::<anyhow::Result<Vec<_>>>()?;
        paths.retain(|path| !path.is_dir());
        on_every_core(&paths, |path| self.check(path).with_context(|| path.display().to_string())).map(drop)
    }
}

/// How the names in a folder differ from those in its receipt.
struct FolderDifference {
    absent: BTreeSet<PathBuf>,
    unrelated: Vec<PathBuf>,
}

impl FolderDifference {
    /// Compares the folder with the receipt. Symbolic links are refused, since their targets can change after the
    /// check.
    ///
    /// A k-mer result has three fixed names at its top, so its owner may keep other files beside them. A pipeline's
    /// result may have numbered files there, and `cat out-*` would read an added one with them, so no other file is
    /// allowed.
    fn of(dir: &Path, signed: &SignedReceipt, is_allowed: fn(&Path) -> bool) -> Result<Self, Rejection> {
        let listed = signed.files.iter().map(|file| Path::new(&file.path));
        let files: BTreeSet<&Path> = listed.chain([Path::new(RECEIPT_FILE)]).collect();
        let folders: BTreeSet<&Path> = files.iter().flat_map(|path| path.ancestors().skip(1)).collect();
        let has_fixed_names = signed.receipt.program.name == assay_tidewater::NAME;
        let (mut absent, mut unrelated) = (files.clone(), Vec::new());
        let mut walk = WalkDir::new(dir).min_depth(1).sort_by_file_name().into_iter();
        while let Some(entry) = walk.next() {
            let entry = entry.map_err(|error| Rejection::Unreadable(dir.into(), error.into()))?;
            let path = entry.path().strip_prefix(dir).expect("the walk stays in its folder");
            let kind = entry.file_type();
            if kind.is_file() && absent.remove(path) || kind.is_dir() && folders.contains(path) {
                continue;
            }
            if !(has_fixed_names || is_allowed(path))
                || entry.depth() > 1
                || files.contains(path)
                || folders.contains(path)
            {
                return Err(Rejection::Added(path.into()));
            }
            unrelated.push(path.into());
            if kind.is_dir() {
                walk.skip_current_dir();
            }
        }
        Ok(Self { absent: absent.into_iter().map(PathBuf::from).collect(), unrelated })
    }
}
