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
use crate::home::{Home, unless_absent};

/// A program under one of these belongs to a package manager, which upgrades it in place.
const PACKAGE_FOLDERS: [&str; 2] = ["/usr", "/opt"];

/// Has the worker in `home` start at each login. It does not start it now.
pub fn enable(home: &Home) -> io::Result<()> {
    let (program, dir) = (lasting_program(home)?, std::path::absolute(home.path())?);
    system::enable(text(&program)?, text(&dir)?)
}

/// Undoes [`enable`]. It stops no worker, and leaves alone an entry that is for another folder.
pub fn disable(home: &Home) -> io::Result<()> {
    if is_enabled(home) { system::disable() } else { Ok(()) }
}

/// Whether the user's entry is for the worker in `home`.
pub fn is_enabled(home: &Home) -> bool {
    std::path::absolute(home.path()).is_ok_and(|dir| text(&dir).is_ok_and(system::is_enabled))
}

/// Asks the system's service manager to start the worker, and says whether it did. It then restarts it after a crash.
pub fn start_as_service(home: &Home) -> bool {
    is_enabled(home) && system::start()
}

/// The release of the copy that [`enable`] made, if it made one.
pub fn copied_release(home: &Home) -> Option<String> {
    fs::read_to_string(copy_in(home).with_extension("release")).ok()
}

/// Deletes the copy that [`enable`] made. Windows refuses while that is running.
pub fn remove_program(home: &Home) -> io::Result<()> {
    let copy = copy_in(home);
    unless_absent(fs::remove_file(&copy))?;
    let _ = ["old", "release"].map(|extension| fs::remove_file(copy.with_extension(extension)));
    let _ = copy.parent().map(fs::remove_dir);
    Ok(())
}

fn copy_in(home: &Home) -> PathBuf {
    home.path().join("bin").join("assay").with_extension(env::consts::EXE_EXTENSION)
}

/// This program, at a path that will still be there at the next login.
fn lasting_program(home: &Home) -> io::Result<PathBuf> {
    let (running, copy) = (env::current_exe()?, std::path::absolute(copy_in(home))?);
    if PACKAGE_FOLDERS.iter().any(|folder| running.starts_with(folder)) {
        return Ok(running);
    }
    if fs::canonicalize(&copy).ok() != Some(fs::canonicalize(&running)?) {
        let draft = copy.with_extension("new");
        fs::create_dir_all(home.path().join("bin"))?;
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
