//! Which files an earlier process can have left. A runner deletes those that it no longer needs, and must touch no others: its
//! folders have common names, and a volunteer may have pointed one at a disk with files of their own.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use super::record;

pub const INDEX_SUFFIX: &str = ".index";

/// The fetched pieces in `scratch`, and their indexes. The folder is made if there is none.
pub fn in_scratch(scratch: &Path) -> io::Result<Vec<PathBuf>> {
    // That is how `tempfile` names them.
    let is_ours = |name: &str| {
        let random = name.strip_suffix(INDEX_SUFFIX).unwrap_or(name).strip_prefix(".tmp");
        random.is_some_and(|it| it.len() == 6 && it.bytes().all(|byte| byte.is_ascii_alphanumeric()))
    };
    Ok(files(scratch)?.into_iter().filter(|(name, _)| is_ours(name)).map(|(_, path)| path).collect())
}

/// The files of outputs in `shelf`, with their numbers, in that order, and those that cannot be read to tell. The folder is made if there is none.
pub fn on_shelf(shelf: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let number = |name: &str| name.strip_suffix(".out").or(name.strip_suffix(".log"))?.parse().ok();
    let mut files: Vec<_> =
        files(shelf)?.into_iter().filter_map(|(name, path)| Some((number(&name)?, path))).collect();
    files.retain(|(_, path)| record::may_be_ours(path).unwrap_or(true));
    files.sort();
    Ok(files)
}

/// Deletes the job data of the runner in `dir`, which must not be running. A link is left as it is.
pub fn delete_job_data(dir: &Path) -> io::Result<()> {
    let (scratch, shelf) = (dir.join("scratch"), dir.join("shelf"));
    let is_there = |folder: &Path| folder.is_dir() && !folder.is_symlink();
    if is_there(&scratch) {
        in_scratch(&scratch)?.iter().try_for_each(fs::remove_file)?;
        let _has_other_files = fs::remove_dir(scratch);
    }
    if is_there(&shelf) {
        let mut ours =
            on_shelf(&shelf)?.into_iter().filter(|(_, path)| record::may_be_ours(path).is_ok_and(|is| is));
        ours.try_for_each(|(_, path)| fs::remove_file(path))?;
        let _has_other_files = fs::remove_dir(shelf);
    }
    Ok(())
}

/// Fails if a runner would refuse its folders in `dir`.
pub fn check_job_folders(dir: &Path) -> io::Result<()> {
    ["scratch", "shelf"].iter().try_for_each(|name| refuse_link(&dir.join(name)))
}

/// Behind a link even our kinds of name may be another program's, or another worker's.
fn refuse_link(folder: &Path) -> io::Result<()> {
    if folder.is_symlink() {
        return Err(io::Error::other(format!(
            "{} is a link, and assay deletes files in that folder. Remove the link. To use another disk, move the whole of {} there",
            folder.display(),
            folder.parent().unwrap_or(folder).display()
        )));
    }
    Ok(())
}

fn files(folder: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    refuse_link(folder)?;
    fs::create_dir_all(folder)?;
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if let (true, Ok(name)) = (entry.file_type()?.is_file(), entry.file_name().into_string()) {
            files.push((name, entry.path()));
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, output_store::OutputStore};

    #[cfg(unix)]
    #[test]
    fn a_folder_that_is_a_link_is_refused_and_nothing_behind_it_is_deleted() {
        for (folder, file) in [("scratch", ".tmpAbc123"), ("shelf", "2026.log")] {
            let (dir, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
            fs::write(disk.path().join(file), "the only copy").unwrap();
            std::os::unix::fs::symlink(&disk, dir.path().join(folder)).unwrap();
            let refusal = OutputStore::open(dir.path(), &Limits::worker()).err();
            delete_job_data(dir.path()).unwrap();
            assert!(disk.path().join(file).exists(), "{folder}");
            assert!(refusal.unwrap().to_string().contains("Remove the link"));
        }
    }

    /// As when a disk is mounted there.
    #[test]
    fn files_that_no_runner_would_have_named_so_are_kept() {
        let dir = tempfile::tempdir().unwrap();
        let own = [
            "scratch/thesis.tex",
            "scratch/book.index",
            "scratch/photos/beach.jpg",
            "shelf/2026.pdf",
            "shelf/0.log",
        ];
        for path in own.map(|file| dir.path().join(file)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "the only copy").unwrap();
        }
        let store = OutputStore::open(dir.path(), &Limits::worker()).unwrap();
        drop(store.new_file("log", store.disk.allocate_unchecked(0)));
        delete_job_data(dir.path()).unwrap();
        assert_eq!(own.map(|file| dir.path().join(file).exists()), [true; 5]);
    }
}
