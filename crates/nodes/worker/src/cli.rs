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
    daemon::{self, Options},
    home::{Home, Note, Record, key_at},
    page, restart,
    settings::{Changes, Priority, Settings},
    update,
};

/// On the portable scale of 0 to 99. It is a niceness of 9 on Linux.
const LOW_PRIORITY: u8 = 24;

/// The arguments of `assay worker`. Without a command it does `open`.
#[derive(Args)]
#[command(about = None, long_about = None, args_conflicts_with_subcommands = true)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Option<Command>,
    #[command(flatten)]
    folder: Folder,
}

#[derive(Subcommand)]
pub enum Command {
    /// Open the worker's page in your browser, starting the worker if need be. This is the default
    Open(Folder),
    /// Start the worker now, and whenever you log in. It needs no administrator's rights
    Install {
        #[command(flatten)]
        invitation: InvitationFlag,
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        changes: Changes,
    },
    /// Stop the worker, delete its job data, and no longer start it at login
    Uninstall(Folder),
    /// Lend this PC to a grid, in this terminal, until interrupted
    Run(Box<Run>),
    /// Start the worker in the background
    Start(Folder),
    /// Show what the worker is doing, and the credit that it has earned
    Status {
        #[command(flatten)]
        folder: Folder,
        /// Print one JSON value
        #[arg(long)]
        json: bool,
    },
    /// Change the worker's limits, at once if it is running, and show them
    Set {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        changes: Changes,
    },
    /// Finish the tasks under way, and take no more until resumed. What the worker holds is still served
    Pause {
        #[command(flatten)]
        folder: Folder,
        /// Give up the tasks under way
        #[arg(long)]
        now: bool,
    },
    /// Go on after a pause
    Resume(Folder),
    /// Hand over what the worker holds, and stop it
    Stop(Folder),
    /// Hand over what the worker holds, stop it, and delete its job data
    Leave(Folder),
}

#[derive(Args)]
pub struct Folder {
    /// Where the worker keeps its key and data [default: assay/worker in your data folder]
    #[arg(long, env = "ASSAY_WORKER_DIR")]
    pub dir: Option<PathBuf>,
}

#[derive(Args)]
pub struct InvitationFlag {
    /// The code that the grid's operator gave you. It is remembered
    #[arg(long, env = "ASSAY_INVITATION", hide_env_values = true)]
    invitation: Option<String>,
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    pub invitation: InvitationFlag,
    #[command(flatten)]
    pub folder: Folder,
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
    /// Send everything through the grid's relay
    #[arg(long, help_heading = "Advanced")]
    pub relay_only: bool,
}

pub async fn run(
    Cli { command, folder }: Cli,
    catalog: Arc<dyn Catalog>,
    known_answers: impl FnOnce() -> anyhow::Result<Vec<KnownAnswer>>,
) -> anyhow::Result<()> {
    let command = command.unwrap_or(Command::Open(folder));
    // Only the newest program is sure to understand the folder's files. Uninstalling deletes that program.
    if !matches!(command, Command::Uninstall(_)) {
        update::hand_over_to_newer(command.folder().home()?.path())?;
    }
    match command {
        Command::Open(folder) => open(&folder.home()?).await?,
        Command::Install { invitation, folder, changes } => {
            install(&folder.home()?, invitation.parse()?, changes).await?
        }
        Command::Uninstall(folder) => uninstall(&folder.home()?).await?,
        Command::Start(folder) => {
            control::start(&folder.home()?).await?;
            eprintln!(
                "The worker is running in the background. `assay worker status` says what it is doing."
            );
        }
        Command::Run(run) => {
            let known_answers = known_answers()?;
            run.serve(|config| Config { known_answers: known_answers.clone(), ..config }, catalog).await?;
        }
        Command::Status { folder, json } => {
            let report = control::report(&folder.home()?).await?;
            print(&if json { serde_json::to_string(&report)? } else { report.to_string() })?;
        }
        Command::Set { folder, changes } => print(&folder.home()?.change_settings(changes)?.describe())?,
        Command::Pause { folder, now } => {
            folder.running()?.pause(now)?;
            eprintln!("Paused. `assay worker resume` goes on.");
        }
        Command::Resume(folder) => {
            folder.home()?.resume()?;
            folder.running()?;
            eprintln!("Resumed.");
        }
        Command::Stop(folder) => {
            control::stop(&folder.running()?, Note::Stop).await?;
            eprintln!("The worker has stopped.");
        }
        Command::Leave(folder) => leave(&folder.home()?).await?,
    }
    Ok(())
}

impl Command {
    fn folder(&self) -> &Folder {
        match self {
            Self::Run(run) => &run.folder,
            Self::Open(folder)
            | Self::Install { folder, .. }
            | Self::Uninstall(folder)
            | Self::Start(folder)
            | Self::Status { folder, .. }
            | Self::Set { folder, .. }
            | Self::Pause { folder, .. }
            | Self::Resume(folder)
            | Self::Stop(folder)
            | Self::Leave(folder) => folder,
        }
    }
}

impl InvitationFlag {
    fn parse(&self) -> anyhow::Result<Option<Invitation>> {
        Ok(self.invitation.as_deref().map(str::parse).transpose()?)
    }
}

impl Folder {
    fn home(&self) -> anyhow::Result<Home> {
        let dir = self.dir.clone().or_else(|| Some(dirs::data_local_dir()?.join("assay").join("worker")));
        Ok(Home::new(&dir.context("you have no data folder, so give one with --dir")?))
    }

    fn running(&self) -> anyhow::Result<Home> {
        let home = self.home()?;
        let dir = home.path().display();
        ensure!(
            home.is_running()?,
            "no worker is running in {dir}. Start one with `assay worker run`, or give its --dir"
        );
        Ok(home)
    }
}

impl Run {
    /// A runtime whose threads, like the calling one, have the chosen priority.
    pub fn runtime(&self) -> io::Result<Runtime> {
        // Settings that cannot be read are reported once the worker starts.
        let Settings { priority, cores, .. } = self.settings().unwrap_or_default();
        adopt(priority);
        // One thread can fill any home link. Kernels have threads of their own.
        let threads = cores.div_ceil(4) as usize;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(threads).on_thread_start(move || adopt(priority)).enable_all().build()
    }

    /// Runs the daemon until it is stopped. `adjust` has the last word on each worker that it starts.
    pub async fn serve(
        &self,
        adjust: impl Fn(Config) -> Config,
        catalog: Arc<dyn Catalog>,
    ) -> anyhow::Result<()> {
        let options = Options {
            home: self.folder.home()?,
            invitation: self.given_invitation()?,
            changes: self.changes(),
            patience: Duration::from_secs(self.hand_over),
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
        let mut config = Config::new(invitation, self.folder.home()?.path().to_owned());
        if let Some(path) = &self.key_file {
            config.key =
                Some(key_at(path).with_context(|| format!("cannot use the key file {}", path.display()))?);
        }
        config.limits.cores = settings.cores;
        (config.limits.memory_bytes, config.limits.disk_bytes) = (settings.memory.0, settings.disk.0);
        (config.upload, config.download) = (settings.upload, settings.download);
        (config.bind, config.relay_only) = (self.bind, self.relay_only);
        Ok(config)
    }

    fn given_invitation(&self) -> anyhow::Result<Option<Invitation>> {
        if restart::has_happened() { Ok(None) } else { self.invitation.parse() }
    }

    fn invitation(&self) -> anyhow::Result<Invitation> {
        let invitation = self.given_invitation()?.or(self.folder.home()?.invitation());
        invitation
            .context("give --invitation, which the grid's operator can make for you, or run `assay worker`")
    }

    fn changes(&self) -> Changes {
        if restart::has_happened() { Changes::default() } else { self.changes }
    }

    fn settings(&self) -> anyhow::Result<Settings> {
        Ok(self.folder.home()?.settings()?.with(self.changes())?)
    }
}

fn adopt(priority: Priority) {
    if let (Priority::Low, Ok(low)) = (priority, LOW_PRIORITY.try_into()) {
        // It fails if the priority is lower still, which is as good.
        let _ = set_current_thread_priority(ThreadPriority::Crossplatform(low));
    }
}

async fn open(home: &Home) -> anyhow::Result<()> {
    control::retire_older_release(home).await?;
    let report = control::start(home).await?;
    let link: String =
        home.read(Record::PageLink).context("this worker has no page. Was it started with --no-page?")?;
    eprintln!("{}. The worker keeps running after this window closes.", report.summary);
    match page::open_in_browser(home, &link) {
        Ok(()) => {
            eprintln!("Its page should open in your browser. If not, use this link, and show it to nobody:")
        }
        Err(_) => eprintln!("Its page is at this link. Show it to nobody:"),
    }
    Ok(print(&link)?)
}

/// Unlike `println!`, this does not panic on a closed pipe, as in `assay worker status | head -1`.
fn print(text: &str) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

async fn install(home: &Home, invitation: Option<Invitation>, changes: Changes) -> anyhow::Result<()> {
    home.change_settings(changes)?;
    invitation.iter().try_for_each(|it| home.save_invitation(it)).context("cannot save the invitation")?;
    autostart::enable(home).context("cannot make the worker start at login")?;
    eprintln!("The worker will start whenever you log in. `assay worker uninstall` undoes that.");
    if home.invitation().is_none() {
        return open(home).await;
    }
    control::retire_older_release(home).await?;
    let report = control::start(home).await?;
    eprintln!("It will use {}. `assay worker` opens its page.", report.settings.describe());
    if home.has(Note::Paused) {
        eprintln!("It is still paused, as you left it. `assay worker resume` goes on.");
    }
    Ok(())
}

async fn uninstall(home: &Home) -> anyhow::Result<()> {
    autostart::disable(home).context("cannot stop the worker from starting at login")?;
    control::stop(home, Note::Leave).await?;
    home.clear().context("cannot delete the job data")?;
    if let Err(error) = autostart::remove_program(home).and(update::remove_all(home.path())) {
        eprintln!("The copy of the program could not be deleted: {error}");
    }
    eprintln!("The worker has stopped, will not start at login, and its job data is deleted.");
    eprintln!("Your invitation and limits are still in {}, which you may delete.", home.path().display());
    Ok(())
}

async fn leave(home: &Home) -> anyhow::Result<()> {
    control::stop(home, Note::Leave).await?;
    ensure!(home.invitation().is_some(), "no worker has run in {}. Give its --dir", home.path().display());
    home.clear().context("cannot delete the job data")?;
    eprintln!("The worker has stopped, and its job data is deleted. `assay worker run` joins again.");
    if autostart::is_enabled(home) {
        eprintln!("So does your next login, unless you run `assay worker uninstall`.");
    }
    Ok(())
}
