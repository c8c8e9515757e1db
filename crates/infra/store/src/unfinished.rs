//! The files of writes that a crash has cut short.

use std::{ffi::OsStr, fs, io, path::Path};

use crate::{
    checklist::{Checklist, Chore},
    folders::is_job_folder,
};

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
