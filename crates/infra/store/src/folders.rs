//! The folders of a volume on disk, `DIR/JOB/KIND/`. A synced file is durable only once they are too.

use std::{
    fs::{self, File},
    io,
    path::Path,
};

/// Syncs the three folders above `path`.
pub(crate) fn sync_folders(path: &Path) -> io::Result<()> {
    let sync = |dir| if cfg!(unix) { File::open(dir)?.sync_all() } else { Ok(()) };
    path.ancestors().skip(1).take(3).try_for_each(sync)
}

/// Removes the folders of a deleted file's kind and job, if they are empty now.
pub(crate) fn remove_empty_folders(file: &Path) {
    file.ancestors().skip(1).take(2).try_for_each(fs::remove_dir).ok();
}

/// Removes the `NAME#N` files that writes cut short by a crash leave behind. No listing shows them.
pub(crate) fn remove_unfinished(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            remove_unfinished(&entry.path())?;
            // Succeeds only if it is empty.
            fs::remove_dir(entry.path()).ok();
        } else if entry.file_name().as_encoded_bytes().contains(&b'#') {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}
