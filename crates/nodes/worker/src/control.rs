//! What the commands do to a daemon from outside: start it in the background, ask it, and stop it.

use std::{
    env,
    fs::{self, File},
    io,
    process::{Child, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, bail};
use tokio::time::{Instant, sleep};

use crate::{
    autostart,
    daemon::{TICK, today},
    data_usage::DataUsage,
    grid_info::GridInfo,
    home::{Home, Note, Record},
    report::{Report, State},
    update::is_older,
};

/// A daemon answers once its self-test is done, which can take this long on a PC that is logging in.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts a daemon that outlives this process and its terminal, unless one is running. Returns its first report.
pub async fn start(home: &Home) -> anyhow::Result<Report> {
    // The usual reason for a failed start, which is best told here.
    home.settings()?;
    let log = home.path().join("worker.log");
    let mut child = match home.is_running()? || autostart::start_as_service(home) {
        true => None,
        false => Some(
            home.create()
                .and_then(|()| spawn(home, File::create(&log)?))
                .context("cannot start the worker")?,
        ),
    };
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    loop {
        let report = report(home).await?;
        if report.state != State::Stopped {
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

/// Makes way for this program if an older release is installed or running. Opening a new download is then all
/// that an upgrade by hand takes.
pub async fn retire_older_release(home: &Home) -> anyhow::Result<()> {
    if autostart::is_enabled(home) && autostart::copied_release(home).is_some_and(|it| is_older(&it)) {
        autostart::enable(home).context("cannot replace the older release that starts at login")?;
    }
    if home.is_running()? && is_older(&report(home).await?.release) {
        eprintln!("An older release is running, and this one will take over.");
        stop(home, Note::Stop).await?;
    }
    Ok(())
}

fn spawn(home: &Home, log: File) -> io::Result<Child> {
    let dir = std::path::absolute(home.path())?;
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

/// Asks the daemon, or goes by its files if it is not running.
pub async fn report(home: &Home) -> anyhow::Result<Report> {
    let (deadline, mut has_asked) = (Instant::now() + ANSWER_TIMEOUT, false);
    while home.is_running()? {
        if !std::mem::replace(&mut has_asked, true) {
            home.post(Note::StatusWanted)?;
        }
        if !home.has(Note::StatusWanted) {
            return home.read(Record::Status).context("cannot read the worker's status. Is its disk full?");
        }
        if Instant::now() > deadline {
            bail!("the worker in {} does not answer. Is it suspended?", home.path().display());
        }
        sleep(TICK / 5).await;
    }
    let settings = home.settings()?;
    let month = DataUsage::load(home, &settings)?.month(&settings, today());
    Ok(GridInfo::load(home).complete(Report::new(State::Stopped, settings, month, None)))
}

/// Posts [`Note::Stop`] or [`Note::Leave`], and waits until no daemon is running.
pub async fn stop(home: &Home, note: Note) -> io::Result<()> {
    if home.is_running()? {
        home.post(note)?;
        eprintln!("Handing over what the worker holds...");
    }
    while home.is_running()? {
        sleep(TICK).await;
    }
    Ok(())
}
