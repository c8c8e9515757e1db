//! The `updates` folder inside the worker's folder.
//!
//! | File | Meaning |
//! |---|---|
//! | `assay-VERSION` | A verified program. It gets this name only when it is complete and on disk. |
//! | `signed-VERSION.json` | Its release's checksums, and their signature. |
//! | `current` | The version that `assay worker` hands over to. That program writes it, once it has reached the grid. |
//! | `attempts.json` | How often the latest download has been tried, so that a bad release is not fetched in a loop. |
//!
//! Each file appears by one rename, so a crash at any moment leaves a program that has worked before in charge.

use std::{
    env::consts::EXE_SUFFIX,
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use semver::Version;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::{Error, release::Proof};
use crate::params::{DOWNLOAD_RETRY_MAX, DOWNLOAD_RETRY_MIN};

const CURRENT: &str = "current";
const ATTEMPTS: &str = "attempts.json";
const PARTIAL: &str = "download.partial";

/// The programs that a worker has downloaded.
pub(super) struct Downloads(PathBuf);

#[derive(Serialize, Deserialize)]
struct Attempts {
    version: Version,
    count: u32,
    last: SystemTime,
}

impl Downloads {
    pub fn in_folder(worker_dir: &Path) -> Self {
        Self(worker_dir.join("updates"))
    }

    pub fn program(&self, version: &Version) -> PathBuf {
        self.0.join(format!("assay-{version}{EXE_SUFFIX}"))
    }

    /// The newest downloaded version that has reached the grid.
    pub fn current(&self) -> Option<Version> {
        let version = fs::read_to_string(self.0.join(CURRENT)).ok()?.trim().parse().ok()?;
        self.program(&version).exists().then_some(version)
    }

    /// The downloaded versions after `running`, up to the current one, newest first.
    pub fn confirmed_after(&self, running: &Version) -> Vec<Version> {
        let current = self.current();
        let mut versions = self.versions();
        versions.retain(|version| version > running && Some(version) <= current.as_ref());
        versions.sort_by(|a, b| b.cmp(a));
        versions
    }

    pub fn proof(&self, version: &Version) -> Option<Proof> {
        serde_json::from_slice(&fs::read(self.0.join(proof_name(version))).ok()?).ok()
    }

    /// The same folder by its real path, if no other user could swap this version's program there for another.
    ///
    /// Without this, that user could swap it between the check of its signature and its start.
    #[cfg(unix)]
    pub fn owned(self, version: &Version) -> Result<Self, Error> {
        // The worker's folder may be reached by a link, but a link inside it is nothing that the worker made.
        let worker_dir = fs::canonicalize(self.0.with_file_name("."))?;
        if fs::symlink_metadata(&self.0)?.is_symlink() {
            return Err(Error::OtherOwner(self.0));
        }
        let real = Self::in_folder(&worker_dir);
        match crate::exposure::open_to_others(&real.program(version))? {
            Some(path) => Err(Error::OtherOwner(path)),
            None => Ok(real),
        }
    }

    /// Owners are not checked on Windows, where a [private copy](super::private_copy) is run.
    #[cfg(not(unix))]
    pub fn owned(self, _: &Version) -> Result<Self, Error> {
        Ok(self)
    }

    /// Records that `version` works, and deletes the downloads that it supersedes.
    ///
    /// The installed program may lack the key that signed this download, and need an older one to vouch for it. That
    /// cannot be one that the same key signed, or one whose signature was not kept, as under release 0.3.0.
    pub fn confirm(&self, version: &Version) -> io::Result<()> {
        let is_download = self.program(version).exists();
        if is_download && self.current().is_none_or(|current| current < *version) {
            self.replace(CURRENT, format!("{version}\n").as_bytes())?;
        }
        let signer = |version: &Version| self.proof(version)?.key_id();
        let may_vouch = |older: &Version| signer(older).is_some_and(|key| Some(key) != signer(version));
        self.delete_programs(|other| other < version && !(is_download && may_vouch(other)));
        Ok(())
    }

    /// Counts an attempt at `version` before it is made, since a program that crashes cannot count it afterwards.
    ///
    /// Refuses a version that is older than one attempted before, or that was attempted too recently.
    pub fn begin_attempt(&self, version: &Version, now: SystemTime) -> Result<(), Error> {
        let earlier = fs::read(self.0.join(ATTEMPTS)).ok();
        let count = match earlier.and_then(|json| serde_json::from_slice::<Attempts>(&json).ok()) {
            Some(earlier) if earlier.version > *version => {
                return Err(Error::NotNewer { offered: version.clone(), known: earlier.version });
            }
            Some(earlier) if earlier.version == *version => {
                // If the clock has been set back, the wait counts as over.
                if now.duration_since(earlier.last).is_ok_and(|waited| waited < retry_delay(earlier.count)) {
                    return Err(Error::TriedRecently(version.clone()));
                }
                earlier.count.saturating_add(1)
            }
            _ => 1,
        };
        let attempts = Attempts { version: version.clone(), count, last: now };
        Ok(self.replace(ATTEMPTS, &serde_json::to_vec(&attempts).map_err(io::Error::other)?)?)
    }

    /// A file to download into, which is deleted when dropped. What earlier attempts left behind is deleted first.
    pub fn begin_download(&self, running: &Version) -> io::Result<NamedTempFile> {
        self.delete_programs(|other| other > running);
        // If it named a program that failed its check, the next download must not pass for one that has worked.
        if self.current().is_none() {
            let _absent = fs::remove_file(self.0.join(CURRENT));
        }
        let _absent = fs::remove_file(self.0.join(PARTIAL));
        tempfile::Builder::new().prefix(PARTIAL).rand_bytes(0).tempfile_in(&self.0)
    }

    /// Makes a verified download executable, and gives it its name.
    pub fn keep(&self, download: NamedTempFile, version: &Version, proof: &Proof) -> io::Result<()> {
        self.replace(&proof_name(version), &serde_json::to_vec(proof)?)?;
        #[cfg(unix)]
        download.as_file().set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        download.as_file().sync_all()?;
        download.persist(self.program(version))?;
        Ok(())
    }

    pub fn remove(self) -> io::Result<()> {
        crate::folder::unless_absent(fs::remove_dir_all(self.0))
    }

    /// Windows will not delete a program that is still running. It goes at the next start.
    pub fn delete_programs(&self, is_unwanted: impl Fn(&Version) -> bool) {
        for version in self.versions().into_iter().filter(is_unwanted) {
            if fs::remove_file(self.program(&version)).is_ok() {
                let _absent = fs::remove_file(self.0.join(proof_name(&version)));
            }
        }
    }

    fn versions(&self) -> Vec<Version> {
        let names = fs::read_dir(&self.0).into_iter().flatten().flatten().map(|entry| entry.file_name());
        names
            .filter_map(|name| name.to_str()?.strip_prefix("assay-")?.strip_suffix(EXE_SUFFIX)?.parse().ok())
            .collect()
    }

    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        crate::folder::save(&self.0.join(name), bytes, true)
    }
}

fn proof_name(version: &Version) -> String {
    format!("signed-{version}.json")
}

fn retry_delay(attempts: u32) -> Duration {
    DOWNLOAD_RETRY_MIN.saturating_mul(2u32.saturating_pow(attempts.saturating_sub(1))).min(DOWNLOAD_RETRY_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(unix)]
    #[test]
    fn no_update_is_run_from_where_another_user_could_put_one() {
        use std::os::unix::fs::{PermissionsExt, symlink};
        let (dir, version) = (tempfile::tempdir().unwrap(), Version::new(2, 0, 0));
        let (worker, updates) = (dir.path().join("worker"), dir.path().join("worker/updates"));
        fs::create_dir_all(&updates).unwrap();
        let is_trusted = |modes: [u32; 2]| {
            for (path, mode) in [(dir.path(), 0o755), (&worker, modes[0]), (&updates, modes[1])] {
                fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
            }
            Downloads::in_folder(&worker).owned(&version).is_ok()
        };
        assert!(is_trusted([0o755, 0o755]) && is_trusted([0o700, 0o777]));
        assert!(!is_trusted([0o757, 0o755]) && !is_trusted([0o755, 0o1777]));

        fs::rename(&updates, dir.path().join("elsewhere")).unwrap();
        symlink(dir.path().join("elsewhere"), &updates).unwrap();
        assert!(!is_trusted([0o755, 0o755]));
    }

    /// An installed 0.3.0 hands over to `current`, and deletes nothing.
    #[test]
    fn an_update_deletes_all_older_ones_but_the_last_of_each_earlier_key() {
        let dir = tempfile::tempdir().unwrap();
        let downloads = Downloads::in_folder(dir.path());
        fs::create_dir(&downloads.0).unwrap();
        let kept_after = |major, key: Option<u8>| {
            let version = Version::new(major, 0, 0);
            fs::write(downloads.program(&version), "").unwrap();
            if let Some(key) = key {
                let line =
                    data_encoding::BASE64.encode(&[&b"ED"[..], &[key; 8], &[major as u8; 64]].concat());
                let proof = serde_json::json!({ "checksums": "", "signature": format!("comment\n{line}\n") });
                downloads.replace(&proof_name(&version), proof.to_string().as_bytes()).unwrap();
            }
            downloads.confirm(&version).unwrap();
            downloads.confirmed_after(&Version::new(0, 3, 0)).iter().map(|it| it.major).collect::<Vec<_>>()
        };
        assert_eq!(kept_after(1, None), [1]);
        assert_eq!(kept_after(2, Some(1)), [2]);
        assert_eq!(kept_after(3, Some(1)), [3]);
        assert_eq!(kept_after(4, Some(2)), [4, 3]);
        assert_eq!(kept_after(5, Some(2)), [5, 3]);
    }

    #[test]
    fn a_release_that_always_fails_is_downloaded_14_times_in_a_month() {
        let dir = tempfile::tempdir().unwrap();
        let (downloads, version) = (Downloads::in_folder(dir.path()), Version::new(2, 0, 0));
        let minutes =
            (0..30 * 24 * 60).map(|minute| SystemTime::UNIX_EPOCH + Duration::from_secs(60 * minute));
        assert_eq!(minutes.filter(|&now| downloads.begin_attempt(&version, now).is_ok()).count(), 14);
    }
}
