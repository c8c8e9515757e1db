//! Self-update: how a worker that is too old for its grid gets a newer program.
//!
//! The release keys and the release folder's URL are compiled into the program. A coordinator can only say "too
//! old", so whoever controls the grid's hosts, or the download site, can get nothing run but a genuine newer release.
//!
//! The installed program is never replaced, since it may belong to root or, on Windows, be locked. An update goes
//! into the worker's own folder and takes over the running process. Only when it has reached the grid does it call
//! `confirm`, and from then on each `assay worker` command hands over to it. If it never gets that far, the old
//! program stays in charge, and can fetch a fixed release. The signature is kept, and checked again at every hand-over.
//! `journal/self-update.md` has the reasoning.

mod downloads;
mod private_copy;
mod release;
mod updater;

use std::{
    env::consts::{ARCH, EXE_SUFFIX, OS},
    io,
    path::{Path, PathBuf},
    process::Stdio,
    time::SystemTime,
};

use assay_limits::RateLimiter;
use downloads::Downloads;
#[cfg(feature = "fuzzing")]
pub use release::fuzzing;
use release::{Publisher, ReleaseKeys};
use semver::Version;
use tokio::{process::Command, time::timeout};
pub use updater::Updater;

use crate::params::PROBE_TIMEOUT;

/// Why a worker has not updated itself. Each message is shown to the PC's owner.
#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("this program was not built as a release, so it has no key to check an update with")]
    NotARelease,
    #[error("the download failed")]
    Network(#[from] reqwest::Error),
    #[error("{url} answered {status}")]
    Status { url: String, status: reqwest::StatusCode },
    #[error("{0} is larger than any release's file can be")]
    TooLarge(String),
    #[error("the published release is not signed by a key that this program trusts")]
    NotSigned,
    #[error("the published release, {offered}, is not newer than {known}")]
    NotNewer { offered: Version, known: Version },
    #[error("the published release has no {0}")]
    NoProgram(String),
    #[error("{0} does not match its signed checksum")]
    WrongChecksum(String),
    #[error("release {0} does not start on this PC")]
    DoesNotStart(Version),
    #[error("the last attempt to update to {0} failed, and it is too soon for another")]
    TriedRecently(Version),
    #[cfg(unix)]
    #[error("{} belongs to another user, is open to one, or is a link, so nothing there will be run. Give this command as that user", .0.display())]
    OtherOwner(PathBuf),
    #[error("cannot save the update")]
    Disk(#[from] io::Error),
}

/// Downloads and verifies a newer release, and returns its version for the caller to hand over to.
async fn fetch_newer(worker_dir: &Path, limiter: RateLimiter) -> Result<Version, Error> {
    let (publisher, downloads, running) =
        (publisher(limiter)?, Downloads::in_folder(worker_dir), running_version());
    let release = publisher.latest().await?;
    let version = release.version();
    if *version <= running {
        return Err(Error::NotNewer { offered: version.clone(), known: running });
    }
    downloads.begin_attempt(version, SystemTime::now())?;
    let downloads = downloads.owned(version)?;
    let mut download = downloads.begin_download(&running)?;
    publisher.download(&release, &file_name(), &mut download).await?;
    downloads.keep(download, version, release.proof())?;
    if !reports_version(&verified_program(worker_dir, version)?, version).await {
        return Err(Error::DoesNotStart(version.clone()));
    }
    Ok(version.clone())
}

/// What a release calls this platform's program.
fn file_name() -> String {
    format!("assay-worker-{ARCH}-{OS}{EXE_SUFFIX}")
}

/// The path at which to run this downloaded version, once its signature has been checked where no other user can change it.
fn verified_program(worker_dir: &Path, version: &Version) -> Result<PathBuf, Error> {
    let downloads = Downloads::in_folder(worker_dir).owned(version)?;
    let release = downloads.proof(version).and_then(|proof| release_keys()?.verify(proof));
    let release = release.filter(|release| release.version() == version).ok_or(Error::NotSigned)?;
    let check = |program: &Path| release.check(&file_name(), program);
    let program = downloads.program(version);
    if cfg!(unix) {
        return check(&program).map(|()| program);
    }
    private_copy::checked(&program, &private_copy::folder()?, check)
}

/// If a newer program than this one has been confirmed in the worker's folder, runs it in place of this process.
///
/// If it was signed with a key that this program does not know, the release that downloaded it is run, and passes on in turn.
///
/// It is an error if a genuine program cannot be started. Carrying on would bring back the flaws that it fixed, and the
/// trust in any release key that it dropped.
pub fn hand_over_to_newer(worker_dir: &Path) -> anyhow::Result<()> {
    let (downloads, running) = (Downloads::in_folder(worker_dir), running_version());
    for newer in downloads.confirmed_after(&running) {
        match verified_program(worker_dir, &newer) {
            Ok(program) => {
                downloads.delete_programs(|other| running < *other && *other < newer);
                return hand_over(&program);
            }
            Err(why @ (Error::NotSigned | Error::NoProgram(_) | Error::WrongChecksum(_))) => {
                tracing::debug!(%newer, %why, "a downloaded release is passed over");
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn hand_over(program: &Path) -> anyhow::Result<()> {
    let error = run_instead(std::process::Command::new(program).args(std::env::args_os().skip(1)));
    anyhow::bail!(
        "cannot start {} ({error}). Delete `updates` in the worker's folder to go back to this release",
        program.display()
    )
}

/// Deletes every downloaded release.
pub fn remove_all(worker_dir: &Path) -> io::Result<()> {
    Downloads::in_folder(worker_dir).remove()?;
    if cfg!(unix) {
        Ok(())
    } else {
        crate::folder::unless_absent(std::fs::remove_dir_all(private_copy::folder()?))
    }
}

#[cfg(unix)]
fn run_instead(program: &mut std::process::Command) -> io::Error {
    std::os::unix::process::CommandExt::exec(program)
}

/// Windows cannot replace a process. Waiting keeps the terminal and the exit code as the owner expects them.
#[cfg(not(unix))]
fn run_instead(program: &mut std::process::Command) -> io::Error {
    match program.status() {
        Ok(status) => std::process::exit(status.code().unwrap_or(1)),
        Err(error) => error,
    }
}

/// Records that this program works. Call it once a coordinator has answered.
fn confirm(worker_dir: &Path) {
    if let Err(error) = Downloads::in_folder(worker_dir).confirm(&running_version()) {
        tracing::warn!(%error, "cannot record the update, so it will be downloaded again after a restart");
    }
}

/// Whether the program runs on this PC, and is the version that its signature says.
async fn reports_version(program: &Path, version: &Version) -> bool {
    let mut probe = Command::new(program);
    probe.arg("-V").stdin(Stdio::null()).kill_on_drop(true);
    let Ok(Ok(output)) = timeout(PROBE_TIMEOUT, probe.output()).await else { return false };
    String::from_utf8_lossy(&output.stdout).split_whitespace().nth(1) == Some(&version.to_string())
}

/// `scripts/release` sets both variables while it compiles.
fn publisher(limiter: RateLimiter) -> Result<Publisher, Error> {
    let url = built_in("ASSAY_LAB_RELEASE_URL", option_env!("ASSAY_RELEASE_URL"));
    let (url, keys) = url.zip(release_keys()).ok_or(Error::NotARelease)?;
    Publisher::new(&url, keys, limiter)
}

fn release_keys() -> Option<ReleaseKeys> {
    built_in("ASSAY_LAB_RELEASE_KEYS", option_env!("ASSAY_RELEASE_KEYS"))
        .map(|keys| ReleaseKeys::parse(&keys))
}

/// Whether this names a release before that of this program.
pub fn is_older(release: &str) -> bool {
    release.parse::<Version>().is_ok_and(|release| release < running_version())
}

fn running_version() -> Version {
    assay_runner::release().parse().expect("Cargo accepts only semantic versions")
}

/// In a build with the lab, a test can replace a compiled-in value through an environment variable.
fn built_in(lab_variable: &str, value: Option<&str>) -> Option<String> {
    let replacement = if cfg!(feature = "lab") { std::env::var(lab_variable).ok() } else { None };
    replacement.or(value.map(str::to_owned))
}
