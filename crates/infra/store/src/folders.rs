//! The folders of a volume on disk, `DIR/JOB/KIND/`. A synced file is durable only once they are too.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::Path,
};

use assay_commitment::PieceRef;
use assay_dataflow::JobId;

/// Syncs the three folders above `path`.
pub(crate) fn sync_folders(path: &Path) -> io::Result<()> {
    let sync = |dir| if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) };
    path.ancestors().skip(1).take(3).try_for_each(sync)
}

/// Removes the folders of a deleted file's kind and job, if they are empty now.
pub(crate) fn remove_empty_folders(file: &Path) {
    file.ancestors().skip(1).take(2).try_for_each(fs::remove_dir).ok();
}

/// Whether a folder of this name in a store is a job's.
pub fn is_job_folder(name: &OsStr) -> bool {
    name.to_str().is_some_and(|name| name.parse::<JobId>().is_ok_and(|job| job.to_string() == name))
}

/// The files in a folder whose names are hashes, with their lengths.
pub(crate) fn files_in(folder: &Path) -> io::Result<Vec<PieceRef>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        let Some(hash) = entry.file_name().to_str().and_then(|name| name.parse().ok()) else { continue };
        let is_link = entry.file_type().is_ok_and(|it| it.is_symlink());
        match if is_link { fs::metadata(entry.path()) } else { entry.metadata() } {
            Ok(found) => files.extend(found.is_file().then_some(PieceRef { hash, bytes: found.len() })),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    Ok(files)
}

pub(crate) const FINALIZED_FOLDER: &str = "finalized";
/// The empty file in a store's folder that its notary keeps locked.
pub const LOCK_FILE: &str = "LOCK";
