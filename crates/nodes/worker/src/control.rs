//! What the commands do to a daemon from outside: start it in the background, ask it, and stop it.

use std::{
    env,
    fs::{self, File},
    io,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, bail};
use tokio::time::{Instant, sleep};

use crate::{
    autostart,
    daemon::{CLAIM_TRIES, today},
    data_usage::DataUsage,
    folder::{FlagFile, StateFile, WorkerFolder},
    grid_info::GridInfo,
    params::{ANSWER_TIMEOUT, TICK},
    report::{StatusReport, WorkerState},
    update::is_older,
};

/// Starts a daemon that outlives this process and its terminal, unless one is running. Returns its first report.
pub async fn start(folder: &WorkerFolder) -> anyhow::Result<StatusReport> {
    // Damaged settings are the usual reason for a failed start, and are best reported here.
    folder.settings()?;
    let log = folder.path().join("worker.log");
    let mut child = match folder.is_running()? || autostart::start_as_service(folder) {
        true => None,
        false => Some(
            folder
                .create()
                .and_then(|()| spawn(folder, File::create(&log)?))
                .context("cannot start the worker")?,
        ),
    };
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    loop {
        let report = report(folder).await?;
        if report.state != WorkerState::Stopped {
            return Ok(report);
        }
        if child.as_mut().is_some_and(|child| !matches!(child.try_wait(), Ok(None))) {
            bail!("the worker did not start. It said:\n{}", fs::read_to_string(log)?.trim());
        }
        if Instant::now() > deadline {
            bail!("the worker did not start. `assay worker run` will say why");
        }
        sleep(TICK / 5).await;
    }
}

/// Replaces an older release that is installed or running with this program. So to upgrade by hand, a volunteer only
/// has to open the new download.
pub async fn replace_older_release(folder: &WorkerFolder) -> anyhow::Result<()> {
    if autostart::is_enabled(folder) && autostart::copied_release(folder).is_some_and(|it| is_older(&it)) {
        autostart::enable(folder).context("cannot replace the older release that starts at login")?;
    }
    if folder.is_running()? && is_older(&report(folder).await?.release) {
        eprintln!("An older release is running, and this one will take over.");
        stop(folder, FlagFile::Stop).await?;
    }
    Ok(())
}

fn spawn(folder: &WorkerFolder, log: File) -> io::Result<Child> {
    let dir = std::path::absolute(folder.path())?;
    let mut command = Command::new(env::current_exe()?);
    // An old invitation in the environment must not replace the one that is saved.
    command.args(["worker", "run", "--keep-running", "--dir"]).arg(&dir).env_remove("ASSAY_INVITATION");
    command.current_dir(dir).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
    detach(&mut command).spawn()
}

/// In a process group of its own, it gets neither the terminal's Ctrl-C nor its hang-up.
#[cfg(unix)]
fn detach(command: &mut Command) -> &mut Command {
    std::os::unix::process::CommandExt::process_group(command, 0)
}

/// It gets a hidden console of its own, through which Windows still tells it of a shutdown.
#[cfg(windows)]
fn detach(command: &mut Command) -> &mut Command {
    const CREATE_NO_WINDOW: u32 = 0x0800_0000;
    std::os::windows::process::CommandExt::creation_flags(command, CREATE_NO_WINDOW)
}

/// Asks the daemon for its status. If none is running, builds one from the folder's files.
pub async fn report(folder: &WorkerFolder) -> anyhow::Result<StatusReport> {
    let (deadline, mut has_asked) = (Instant::now() + ANSWER_TIMEOUT, false);
    while folder.is_running()? {
        if !std::mem::replace(&mut has_asked, true) {
            folder.set_flag(FlagFile::StatusWanted)?;
        }
        if !folder.has_flag(FlagFile::StatusWanted) {
            return folder
                .read(StateFile::Status)
                .context("cannot read the worker's status. Is its disk full?");
        }
        if Instant::now() > deadline {
            bail!("the worker in {} does not answer. Is it suspended?", folder.path().display());
        }
        sleep(TICK / 5).await;
    }
    let settings = folder.settings()?;
    let month = DataUsage::load(folder, &settings)?.month(&settings, today());
    Ok(GridInfo::load(folder).complete(StatusReport::new(WorkerState::Stopped, settings, month, None)))
}

/// Sets [`FlagFile::Stop`] or [`FlagFile::Leave`], and waits until no daemon is running.
pub async fn stop(folder: &WorkerFolder, flag: FlagFile) -> io::Result<()> {
    if !folder.is_running()? {
        return Ok(());
    }
    eprintln!("Handing over what the worker holds...");
    // Another daemon may be waiting for the folder, or this one may be restarting. Either clears the flag when it starts.
    let mut quiet_ticks = 0;
    while quiet_ticks <= CLAIM_TRIES {
        quiet_ticks += 1;
        if folder.is_running()? {
            folder.set_flag(flag)?;
            quiet_ticks = 0;
        }
        sleep(TICK).await;
    }
    Ok(())
}
