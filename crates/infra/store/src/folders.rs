//! The folders of a volume on disk, `DIR/JOB/KIND/`. A synced file is durable only once they are too.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::Path,
};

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

/// Removes the `NAME#N` files that writes cut short by a crash leave behind. No listing shows them.
/// The store may be the root of a disk, whose other folders are not ours.
pub(crate) fn remove_unfinished(store: &Path) -> io::Result<()> {
    remove_unfinished_in(store, is_job_folder)
}

fn remove_unfinished_in(dir: &Path, is_ours: fn(&OsStr) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            if is_ours(&entry.file_name()) {
                remove_unfinished_in(&entry.path(), |_| true)?;
                // Succeeds only if it is empty.
                fs::remove_dir(entry.path()).ok();
            }
        } else if entry.file_name().as_encoded_bytes().contains(&b'#') {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
