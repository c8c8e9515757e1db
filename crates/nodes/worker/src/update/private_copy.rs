//! Running an update on Windows, where the owners of folders are not checked.
//!
//! Whoever can write to the worker's folder could swap the program after its signature was checked, or put a library
//! beside it for Windows to load. So the program is copied to the user's own profile, and checked and run there.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

use super::Error;

/// It does not depend on `--dir`, and Windows closes it to other users.
pub(super) fn folder() -> io::Result<PathBuf> {
    let profile = dirs::data_local_dir().ok_or_else(|| io::Error::other("this user has no data folder"))?;
    Ok(profile.join("assay").join("verified"))
}

/// A copy of `program` in `folder` that passes `check`. Earlier copies go, unless they are running.
pub(super) fn checked(
    program: &Path,
    folder: &Path,
    check: impl Fn(&Path) -> Result<(), Error>,
) -> Result<PathBuf, Error> {
    let copy = folder.join(program.file_name().unwrap_or_default());
    if check(&copy).is_ok() {
        return Ok(copy);
    }
    fs::create_dir_all(folder)?;
    // Only the bytes are copied, and no permission that another user has set.
    let mut draft = NamedTempFile::new_in(folder)?;
    io::copy(&mut File::open(program)?, &mut draft)?;
    check(draft.path())?;
    for earlier in fs::read_dir(folder)?.flatten() {
        if earlier.file_name().to_string_lossy().starts_with("assay-") && earlier.path() != copy {
            let _in_use = fs::remove_file(earlier.path());
        }
    }
    // Another command may have made the same copy meanwhile, and be running it.
    draft.persist(&copy).map(drop).or_else(|failed| check(&copy).map_err(|_| failed.error))?;
    Ok(copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_is_swapped_during_its_check_is_not_the_one_that_runs() {
        let (shared, private) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let program = shared.path().join("assay-2.0.0.exe");
        let check_and_swap = |path: &Path| {
            let is_genuine = fs::read(path)? == b"genuine";
            fs::write(&program, "planted")?;
            is_genuine.then_some(()).ok_or(Error::NotSigned)
        };
        fs::write(&program, "planted").unwrap();
        assert!(checked(&program, private.path(), check_and_swap).is_err());
        assert_eq!(fs::read_dir(&private).unwrap().count(), 0);

        fs::write(&program, "genuine").unwrap();
        let copy = checked(&program, private.path(), check_and_swap).unwrap();
        assert!(copy.starts_with(&private) && fs::read(copy).unwrap() == b"genuine");
    }
}
