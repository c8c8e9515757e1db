//! The files of writes that a crash has cut short.

use std::{ffi::OsStr, fs, io, path::Path};

use assay_protocol::stamp;

use crate::{
    checklist::{Checklist, Chore},
    folders::is_job_folder,
};

/// Removes the `NAME#N` files that writes cut short by a crash leave behind. No listing shows them.
/// The store may be the root of a disk, whose other folders are not ours.
pub(crate) fn remove_unfinished(store: &Path, checklist: &Checklist) -> io::Result<()> {
    let is_vouched_for = |job| checklist.begin_blocking(job, Chore::Vouch, ()).done().is_some();
    for entry in fs::read_dir(store)? {
        let entry = entry?;
        let (name, is_folder) = (entry.file_name(), entry.file_type()?.is_dir());
        let text = name.to_string_lossy();
        if is_folder && is_job_folder(&name) && !text.parse().is_ok_and(is_vouched_for) {
            // One job's bad folder must not take the others' copies out of service.
            if let Err(error) = remove_unfinished_in(&entry.path()) {
                tracing::error!(folder = ?entry.path(), %error, "cannot read a job's folder: check the disk");
            }
        } else if !is_folder && text.split_once('#').is_some_and(|(file, _)| file == stamp::FILE_NAME) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

pub(crate) fn is_unfinished(name: &OsStr) -> bool {
    name.as_encoded_bytes().contains(&b'#')
}

fn remove_unfinished_in(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            remove_unfinished_in(&entry.path())?;
        } else if is_unfinished(&entry.file_name()) {
            fs::remove_file(entry.path())?;
        }
    }
    // Succeeds only if it is empty.
    fs::remove_dir(dir).ok();
    Ok(())
}
