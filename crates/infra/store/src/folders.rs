//! The folders of a volume on disk, `DIR/JOB/KIND/`. A synced file is durable only once they are too.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::Path,
    time::{Duration, SystemTime},
};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;

use crate::{
    checklist::{Checklist, Chore},
    finalizations, pack,
};

/// A second change within the same tick of a file system's clock would not show, and the coarsest ticks are this long.
const TICK_MAX: Duration = Duration::from_secs(2);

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

/// Removes the `NAME#N` files that writes cut short by a crash leave behind. No listing shows them.
/// The store may be the root of a disk, whose other folders are not ours.
pub(crate) fn remove_unfinished(store: &Path, checklist: &Checklist) -> io::Result<()> {
    let is_vouched_for = |job| checklist.begin_blocking(job, Chore::Vouch, ()).done().is_some();
    remove_unfinished_in(store, &|name| {
        is_job_folder(name) && !name.to_string_lossy().parse().is_ok_and(is_vouched_for)
    })
}

pub(crate) fn is_unfinished(name: &OsStr) -> bool {
    name.as_encoded_bytes().contains(&b'#')
}

fn remove_unfinished_in(dir: &Path, is_ours: &dyn Fn(&OsStr) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            if is_ours(&entry.file_name()) {
                remove_unfinished_in(&entry.path(), &|_| true)?;
                // Succeeds only if it is empty.
                fs::remove_dir(entry.path()).ok();
            }
        } else if is_unfinished(&entry.file_name()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// A digest of a job's folders and packs, which changes whenever one gains, loses or replaces a file or a record. It is `None` if
/// they have just changed, or cannot be read.
pub(crate) fn folder_digest(job: &Path) -> Option<Hash> {
    let (now, mut paths) = (SystemTime::now(), vec![job.to_owned()]);
    match fs::read_dir(job) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        kinds => {
            for kind in kinds.ok()? {
                let kind = kind.ok()?.path();
                if kind.ends_with(finalizations::FOLDER) {
                    paths.extend(fs::read_dir(&kind).ok()?.flatten().map(|record| record.path()));
                } else {
                    paths.push(kind.join(pack::FILE_NAME));
                }
                paths.push(kind);
            }
        }
    }
    let mut states = Vec::new();
    for path in paths {
        match fs::metadata(path) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {}
            found => states.push(state(&found.ok()?)?),
        }
    }
    states.sort_unstable();
    let now = now.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    let is_at_rest = states.iter().all(|&(changed, ..)| changed.abs_diff(now) > TICK_MAX);
    is_at_rest.then(|| Hash::of_value("assay folders", &states))
}

/// When it last changed, which no copy or restore can set, its number and its length.
#[cfg(unix)]
fn state(file: &fs::Metadata) -> Option<(Duration, u64, u64)> {
    use std::os::unix::fs::MetadataExt;
    Some((Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec() as u32), file.ino(), file.len()))
}

#[cfg(not(unix))]
fn state(file: &fs::Metadata) -> Option<(Duration, u64, u64)> {
    let changed = file.modified().ok()?.max(file.created().ok()?);
    Some((changed.duration_since(SystemTime::UNIX_EPOCH).ok()?, 0, file.len()))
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
