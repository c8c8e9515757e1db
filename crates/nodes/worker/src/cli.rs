//! `assay worker ...`

use std::{
    io::{self, Write},
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use assay_program::Catalog;
use assay_protocol::Invitation;
use clap::{Args, Subcommand};
use thread_priority::{ThreadPriority, set_current_thread_priority};
use tokio::runtime::Runtime;

use crate::{
    Config, KnownAnswer, autostart, control,
    daemon::{self, DaemonOptions},
    folder::{FlagFile, StateFile, WorkerFolder, key_at},
    page, restart,
    settings::{Changes, CpuPriority, Settings},
    update,
};

/// On the portable scale of 0 to 99. It is a niceness of 9 on Linux.
const LOW_PRIORITY: u8 = 24;

/// The arguments of `assay worker`. Without a command it does `open`.
#[derive(Args)]
#[command(about = None, long_about = None, args_conflicts_with_subcommands = true)]
pub struct Cli {
    /// `None` stands for [`Command::Open`].
    #[command(subcommand)]
    pub command: Option<Command>,
    #[command(flatten)]
    dir: FolderArgs,
}

/// The commands of `assay worker`.
#[derive(Subcommand)]
#[expect(missing_docs, reason = "a flattened field has its help on its type")]
pub enum Command {
    /// Open the worker's page in your browser, starting the worker if need be. This is the default
    Open(FolderArgs),
    /// Start the worker now, and whenever you log in. It needs no administrator's rights
    Install {
        #[command(flatten)]
        invitation: InvitationFlag,
        #[command(flatten)]
        dir: FolderArgs,
        #[command(flatten)]
        changes: Changes,
    },
    /// Stop the worker, delete its job data, and no longer start it at login
    Uninstall(FolderArgs),
    /// Lend this PC to a grid, in this terminal, until interrupted
    Run(Box<RunArgs>),
    /// Start the worker in the background
    Start(FolderArgs),
    /// Show what the worker is doing, and the credit that it has earned
    Status {
        #[command(flatten)]
        dir: FolderArgs,
        /// Print one JSON value
        #[arg(long)]
        json: bool,
    },
    /// Change the worker's limits, at once if it is running, and show them
    Set {
        #[command(flatten)]
        dir: FolderArgs,
        #[command(flatten)]
        changes: Changes,
    },
    /// Finish the tasks under way, and take no more until resumed. Other PCs can still fetch its results
    Pause {
        #[command(flatten)]
        dir: FolderArgs,
        /// Give up the tasks under way
        #[arg(long)]
        now: bool,
    },
    /// Take tasks again after a pause
    Resume(FolderArgs),
    /// Pass the worker's results on to other PCs, and stop it
    Stop(FolderArgs),
    /// Pass the worker's results on to other PCs, stop it, and delete its job data
    Leave(FolderArgs),
}

/// The `--dir` flag.
#[derive(Args)]
#[command(about = None, long_about = None)]
pub struct FolderArgs {
    /// Where the worker keeps its key and data [default: assay/worker in your data folder]
    #[arg(long, env = "ASSAY_WORKER_DIR")]
    pub dir: Option<PathBuf>,
}

/// The `--invitation` flag.
#[derive(Args)]
#[command(about = None, long_about = None)]
pub struct InvitationFlag {
    /// The code that the grid's operator gave you. It is remembered
    #[arg(long, env = "ASSAY_INVITATION", hide_env_values = true)]
    invitation: Option<String>,
}

/// The arguments of `assay worker run`.
#[derive(Args)]
#[command(about = None, long_about = None)]
#[expect(missing_docs, reason = "a flattened field has its help on its type")]
pub struct RunArgs {
    #[command(flatten)]
    pub invitation: InvitationFlag,
    #[command(flatten)]
    pub dir: FolderArgs,
    #[command(flatten)]
    pub changes: Changes,
    /// The longest to spend finishing tasks before a pause, or serving others before a stop
    #[arg(long, help_heading = "Advanced", value_name = "SECONDS", default_value_t = 60)]
    pub hand_over: u64,
    /// Wait, instead of exiting, when there is no invitation yet or the grid refuses the worker
    #[arg(long, help_heading = "Advanced")]
    pub keep_running: bool,
    /// Serve no local web page
    #[arg(long, help_heading = "Advanced")]
    pub no_page: bool,
    /// Keep the worker's key in this file, and not in its folder
    #[arg(long, help_heading = "Advanced", value_name = "FILE")]
    pub key_file: Option<PathBuf>,
    /// The UDP address to use. No port has to be opened
    #[arg(long, help_heading = "Advanced", value_name = "ADDRESS")]
    pub bind: Option<SocketAddr>,
}

/// Runs a command. `known_answers` makes the self-test, and is called only if a worker is to run.
pub async fn run(
    Cli { command, dir }: Cli,
    catalog: Arc<dyn Catalog>,
    known_answers: impl FnOnce() -> anyhow::Result<Vec<KnownAnswer>>,
) -> anyhow::Result<()> {
    let command = command.unwrap_or(Command::Open(dir));
    if !matches!(command, Command::Status { .. }) {
        command.folder_args().folder()?.check_is_workers()?;
    }
    if let Command::Uninstall(dir) | Command::Set { dir, .. } = &command {
        dir.check_misses_no_worker()?;
    }
    // Only the newest program is sure to understand the folder's files. Uninstalling deletes that program.
    if !matches!(command, Command::Uninstall(_)) {
        update::hand_over_to_newer(command.folder_args().folder()?.path())?;
    }
    match command {
        Command::Open(dir) => open(&dir.folder()?).await?,
        Command::Install { invitation, dir, changes } => {
            install(&dir.folder()?, invitation.parse()?, changes).await?
        }
        Command::Uninstall(dir) => uninstall(&dir).await?,
        Command::Start(dir) => {
            assay_runner::check_job_folders(dir.folder()?.path())?;
            control::start(&dir.folder()?).await?;
            eprintln!(
                "The worker is running in the background. `assay worker status` says what it is doing."
            );
        }
        Command::Run(run) => {
            let known_answers = known_answers()?;
            run.serve(|config| Config { known_answers: known_answers.clone(), ..config }, catalog).await?;
        }
        Command::Status { dir, json } => {
            let report = control::report(&dir.folder()?).await?;
            print(&if json { serde_json::to_string(&report)? } else { report.to_string() })?;
            mention_installed_elsewhere(&dir.folder()?);
        }
        Command::Set { dir, changes } => print(&dir.folder()?.change_settings(changes)?.describe())?,
        Command::Pause { dir, now } => {
            dir.running()?.pause(now)?;
            eprintln!("Paused. `assay worker resume` goes on.");
        }
        Command::Resume(dir) => {
            dir.folder()?.resume()?;
            dir.running()?;
            eprintln!("Resumed.");
        }
        Command::Stop(dir) => {
            control::stop(&dir.running()?, FlagFile::Stop).await?;
            eprintln!("The worker has stopped.");
        }
        Command::Leave(dir) => leave(&dir.folder()?).await?,
    }
    Ok(())
}

impl Command {
    fn folder_args(&self) -> &FolderArgs {
        match self {
            Self::Run(run) => &run.dir,
            Self::Open(dir)
            | Self::Install { dir, .. }
            | Self::Uninstall(dir)
            | Self::Start(dir)
            | Self::Status { dir, .. }
            | Self::Set { dir, .. }
            | Self::Pause { dir, .. }
            | Self::Resume(dir)
            | Self::Stop(dir)
            | Self::Leave(dir) => dir,
        }
    }
}

impl InvitationFlag {
    fn parse(&self) -> anyhow::Result<Option<Invitation>> {
        Ok(self.invitation.as_deref().map(str::parse).transpose()?)
    }
}

impl FolderArgs {
    fn folder(&self) -> anyhow::Result<WorkerFolder> {
        let dir = self.dir.clone().or_else(default_dir);
        let folder = WorkerFolder::new(&dir.context("you have no data folder, so give one with --dir")?);
        folder.check_owner()?;
        Ok(folder)
    }

    /// Refuses a folder that was probably not meant, since the command would succeed there and leave the installed worker as it is.
    fn check_misses_no_worker(&self) -> anyhow::Result<()> {
        let folder = self.folder()?;
        let Some(installed) = autostart::enabled_elsewhere(&folder) else { return Ok(()) };
        ensure!(
            self.dir.is_some() && folder.has_had_a_worker(),
            "the installed worker is in {installed}, and not in {}. Give the folder of the worker that you mean with --dir",
            folder.path().display()
        );
        Ok(())
    }

    fn running(&self) -> anyhow::Result<WorkerFolder> {
        let folder = self.folder()?;
        let dir = folder.path().display();
        ensure!(
            folder.is_running()?,
            "no worker is running in {dir}. Start one with `assay worker run`, or give its --dir"
        );
        Ok(folder)
    }
}

impl RunArgs {
    /// A runtime whose threads, like the calling one, have the chosen priority.
    pub fn runtime(&self) -> io::Result<Runtime> {
        // Settings that cannot be read are reported once the worker starts.
        let Settings { priority, cores, .. } = self.settings().unwrap_or_default();
        set_thread_priority(priority);
        // One thread can fill any home link. Kernels have threads of their own.
        let threads = cores.div_ceil(4) as usize;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime
            .worker_threads(threads)
            .on_thread_start(move || set_thread_priority(priority))
            .enable_all()
            .build()
    }

    /// Runs the daemon until it is stopped. `adjust` may change the configuration of each worker that it starts.
    pub async fn serve(
        &self,
        adjust: impl Fn(Config) -> Config,
        catalog: Arc<dyn Catalog>,
    ) -> anyhow::Result<()> {
        let options = DaemonOptions {
            folder: self.dir.folder()?,
            invitation: self.given_invitation()?,
            changes: self.changes(),
            drain_timeout: Duration::from_secs(self.hand_over),
            keep_running: self.keep_running,
            has_page: !self.no_page,
        };
        if !self.keep_running {
            self.invitation()?;
        }
        let configure = |invitation, settings: &Settings| self.config_for(invitation, settings).map(&adjust);
        daemon::run(options, &configure, catalog).await
    }

    /// What a worker would be started with now. It saves nothing.
    pub fn config(&self) -> anyhow::Result<Config> {
        self.config_for(self.invitation()?, &self.settings()?)
    }

    fn config_for(&self, invitation: Invitation, settings: &Settings) -> anyhow::Result<Config> {
        let mut config = Config::new(invitation, self.dir.folder()?.path().to_owned());
        if let Some(path) = &self.key_file {
            // The file may be in the folder, which would then no longer be empty.
            self.dir.folder()?.create()?;
            config.key =
                Some(key_at(path).with_context(|| format!("cannot use the key file {}", path.display()))?);
        }
        (config.limits.cores, config.limits.task_time) =
            (settings.cores, assay_runner::Limits::task_time(settings.long_tasks));
        (config.limits.memory_bytes, config.limits.disk_bytes) = (settings.memory.0, settings.disk.0);
        (config.upload, config.download) = (settings.upload, settings.download);
        config.limits.kept_connections = settings.kept_connections.into();
        (config.bind, config.relay_only) = (self.bind, settings.relay_only);
        Ok(config)
    }

    fn given_invitation(&self) -> anyhow::Result<Option<Invitation>> {
        if restart::has_happened() { Ok(None) } else { self.invitation.parse() }
    }

    fn invitation(&self) -> anyhow::Result<Invitation> {
        let invitation = self.given_invitation()?.or(self.dir.folder()?.invitation());
        invitation
            .context("give --invitation, which the grid's operator can make for you, or run `assay worker`")
    }

    fn changes(&self) -> Changes {
        if restart::has_happened() { Changes::default() } else { self.changes }
    }

    fn settings(&self) -> anyhow::Result<Settings> {
        Ok(self.dir.folder()?.settings()?.with(self.changes())?)
    }
}

fn set_thread_priority(priority: CpuPriority) {
    if let (CpuPriority::Low, Ok(low)) = (priority, LOW_PRIORITY.try_into()) {
        // It fails if the priority is lower still, which is as good.
        let _ = set_current_thread_priority(ThreadPriority::Crossplatform(low));
    }
}

async fn open(folder: &WorkerFolder) -> anyhow::Result<()> {
    // Whoever opens the program after uninstalling it may only want to see that it is gone.
    if folder.has_flag(FlagFile::Uninstalled) && folder.invitation().is_some() {
        folder.pause(false)?;
        eprintln!("You uninstalled assay, so it does no work unless you press Resume on its page.");
    }
    control::replace_older_release(folder).await?;
    let report = control::start(folder).await?;
    let link: String = folder
        .read(StateFile::PageLink)
        .context("this worker has no page. Was it started with --no-page?")?;
    eprintln!("{}. The worker keeps running after this window closes.", report.summary);
    match page::open_in_browser(folder, &link) {
        Ok(()) => {
            eprintln!("Its page should open in your browser. If not, use this link, and show it to nobody:")
        }
        Err(_) => eprintln!("Its page is at this link. Show it to nobody:"),
    }
    Ok(print(&link)?)
}

/// Unlike `println!`, this does not panic on a closed pipe, as in `assay worker status | head -1`.
fn print(text: &str) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written,
    }
}

async fn install(
    folder: &WorkerFolder,
    invitation: Option<Invitation>,
    changes: Changes,
) -> anyhow::Result<()> {
    folder.change_settings(changes)?;
    invitation.iter().try_for_each(|it| folder.save_invitation(it)).context("cannot save the invitation")?;
    autostart::enable(folder).context("cannot make the worker start at login")?;
    eprintln!("The worker will start whenever you log in. `{}` undoes that.", uninstall_command(folder));
    if folder.invitation().is_none() {
        return open(folder).await;
    }
    control::replace_older_release(folder).await?;
    let report = control::start(folder).await?;
    eprintln!("It will use {}. `assay worker` opens its page.", report.settings.describe());
    if folder.has_flag(FlagFile::Paused) {
        eprintln!("It is still paused, as you left it. `assay worker resume` goes on.");
    }
    Ok(())
}

fn default_dir() -> Option<PathBuf> {
    Some(dirs::data_local_dir()?.join("assay").join("worker"))
}

fn uninstall_command(folder: &WorkerFolder) -> String {
    match default_dir().as_deref() == Some(folder.path()) {
        true => "assay worker uninstall".into(),
        false => format!(
            "assay worker uninstall --dir {}",
            assay_program::shell_word(&folder.path().to_string_lossy())
        ),
    }
}

fn mention_installed_elsewhere(folder: &WorkerFolder) {
    if let Some(installed) = autostart::enabled_elsewhere(folder) {
        eprintln!(
            "Another worker starts at login. To reach it, give --dir {}",
            assay_program::shell_word(&installed)
        );
    }
}

async fn uninstall(args: &FolderArgs) -> anyhow::Result<()> {
    let folder = &args.folder()?;
    if !folder.has_had_a_worker() && !autostart::is_enabled(folder) {
        ensure!(args.dir.is_none(), "no worker has run in {}. Give its --dir", folder.path().display());
        eprintln!("No worker is installed. If you started one with --dir, give that here too.");
        return Ok(());
    }
    autostart::disable(folder).context("cannot stop the worker from starting at login")?;
    control::stop(folder, FlagFile::Leave).await?;
    folder.delete_job_data().context("cannot delete the job data")?;
    if folder.invitation().is_some() {
        folder.set_flag(FlagFile::Uninstalled)?;
    }
    if let Err(error) = autostart::remove_program(folder).and(update::remove_all(folder.path())) {
        eprintln!("The copy of the program could not be deleted: {error}");
    }
    eprintln!("The worker has stopped, will not start at login, and its job data is deleted.");
    eprintln!("Your invitation and limits are still in {}, which you may delete.", folder.path().display());
    mention_installed_elsewhere(folder);
    Ok(())
}

async fn leave(folder: &WorkerFolder) -> anyhow::Result<()> {
    control::stop(folder, FlagFile::Leave).await?;
    ensure!(
        folder.invitation().is_some(),
        "no worker has run in {}. Give its --dir",
        folder.path().display()
    );
    folder.delete_job_data().context("cannot delete the job data")?;
    eprintln!("The worker has stopped, and its job data is deleted. `assay worker run` joins again.");
    if autostart::is_enabled(folder) {
        eprintln!("So does your next login, unless you run `{}`.", uninstall_command(folder));
    }
    Ok(())
}
