//! Starting the worker at login, by each system's own means for a user without administrator's rights.
//!
//! A user has one such entry. It runs a copy of the program in the worker's folder, since the file that they
//! downloaded is likely to be moved or deleted.

#[cfg(target_os = "macos")]
mod launchd;
#[cfg(windows)]
mod run_key;
#[cfg(all(unix, not(target_os = "macos")))]
mod systemd;

use std::{
    env, fs, io,
    path::{Path, PathBuf},
};

#[cfg(target_os = "macos")]
use self::launchd as system;
#[cfg(windows)]
use self::run_key as system;
#[cfg(all(unix, not(target_os = "macos")))]
use self::systemd as system;
use crate::folder::{WorkerFolder, unless_absent};

/// A program under one of these belongs to a package manager, which upgrades it in place.
const PACKAGE_FOLDERS: [&str; 2] = ["/usr", "/opt"];

/// Has the worker in `folder` start at each login. It does not start it now.
pub fn enable(folder: &WorkerFolder) -> io::Result<()> {
    let (program, dir) = (permanent_program(folder)?, std::path::absolute(folder.path())?);
    system::enable(text(&program)?, text(&dir)?)
}

/// Undoes [`enable`]. It stops no worker, and leaves alone an entry that is for another folder.
pub fn disable(folder: &WorkerFolder) -> io::Result<()> {
    if is_enabled(folder) { system::disable() } else { Ok(()) }
}

/// Whether the user's entry is for the worker in `folder`, however either path is spelt.
pub fn is_enabled(folder: &WorkerFolder) -> bool {
    // The folder may have been deleted.
    let real = |path: &Path| fs::canonicalize(path).or_else(|_| std::path::absolute(path)).ok();
    system::registered_dir()
        .and_then(|dir| real(dir.as_ref()))
        .is_some_and(|dir| real(folder.path()) == Some(dir))
}

/// The folder that the user's entry is for, if that is not `folder`.
pub fn enabled_elsewhere(folder: &WorkerFolder) -> Option<String> {
    system::registered_dir().filter(|_| !is_enabled(folder))
}

/// Asks the system's service manager to start the worker, and says whether it did. It then restarts it after a crash.
pub fn start_as_service(folder: &WorkerFolder) -> bool {
    is_enabled(folder) && system::start()
}

/// The release of the copy that [`enable`] made, if it made one.
pub fn copied_release(folder: &WorkerFolder) -> Option<String> {
    fs::read_to_string(copy_in(folder).with_extension("release")).ok()
}

/// Deletes the copy that [`enable`] made. Windows refuses while that is running.
pub fn remove_program(folder: &WorkerFolder) -> io::Result<()> {
    let copy = copy_in(folder);
    unless_absent(fs::remove_file(&copy))?;
    let _ = ["old", "release"].map(|extension| fs::remove_file(copy.with_extension(extension)));
    let _ = copy.parent().map(fs::remove_dir);
    Ok(())
}

/// Windows checks no owners, so there the copy stays in the user's profile, wherever the worker's folder is.
fn copy_in(folder: &WorkerFolder) -> PathBuf {
    let profile =
        dirs::data_local_dir().filter(|profile| cfg!(windows) && !folder.path().starts_with(profile));
    let home = profile.map_or_else(|| folder.path().to_owned(), |profile| profile.join("assay"));
    home.join("bin").join("assay").with_extension(env::consts::EXE_EXTENSION)
}

/// The same path without links, if no other user could put their own program there.
#[cfg(unix)]
fn closed_to_others(copy: PathBuf) -> io::Result<PathBuf> {
    let copy = fs::canonicalize(copy.with_file_name("."))?.join(copy.file_name().unwrap_or_default());
    match crate::exposure::open_to_others(&copy)? {
        None => Ok(copy),
        Some(path) => Err(io::Error::other(format!(
            "another user can write to {}, and so could swap the program. Choose another folder with --dir",
            path.display()
        ))),
    }
}

/// This program, at a path that will still be there at the next login.
fn permanent_program(folder: &WorkerFolder) -> io::Result<PathBuf> {
    let (running, copy) = (env::current_exe()?, std::path::absolute(copy_in(folder))?);
    if PACKAGE_FOLDERS.iter().any(|folder| running.starts_with(folder)) {
        return Ok(running);
    }
    fs::create_dir_all(copy.with_file_name(""))?;
    #[cfg(unix)]
    let copy = closed_to_others(copy)?;
    if fs::canonicalize(&copy).ok() != Some(fs::canonicalize(&running)?) {
        let draft = copy.with_extension("new");
        fs::copy(&running, &draft)?;
        fs::File::options().write(true).open(&draft)?.sync_all()?;
        if cfg!(windows) {
            // A running program can be renamed there, but not replaced.
            let _ = fs::rename(&copy, copy.with_extension("old"));
        }
        fs::rename(draft, &copy)?;
        fs::write(copy.with_extension("release"), assay_runner::release())?;
    }
    Ok(copy)
}

/// The entries are lines of text.
fn text(path: &Path) -> io::Result<&str> {
    let text = path.to_str().filter(|text| !text.contains(char::is_control));
    text.ok_or_else(|| {
        io::Error::other(format!("{path:?} has unusual characters. Choose another folder with --dir"))
    })
}
