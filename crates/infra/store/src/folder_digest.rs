//! Tells whether a job's folders have changed, without reading a file.

use std::{
    fs, io,
    path::Path,
    time::{Duration, SystemTime},
};

use assay_commitment::Hash;

use crate::{folders::FINALIZED_FOLDER, pack, params::FILE_CLOCK_TICK_MAX};

/// A digest of a job's folders and packs, which changes whenever one gains, loses or replaces a file or a record. It is `None` if
/// they have just changed, or cannot be read.
pub(crate) fn folder_digest(job: &Path) -> Option<Hash> {
    let (now, mut paths) = (SystemTime::now(), vec![job.to_owned()]);
    match fs::read_dir(job) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        kinds => {
            for kind in kinds.ok()? {
                let kind = kind.ok()?.path();
                if kind.ends_with(FINALIZED_FOLDER) {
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
    let is_at_rest = states.iter().all(|&(changed, ..)| changed.abs_diff(now) > FILE_CLOCK_TICK_MAX);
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
