//! `assay worker ...`

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use assay_kernel::Catalog;
use assay_protocol::Invitation;
use clap::{Args, Subcommand};
use thread_priority::{ThreadPriority, set_current_thread_priority};
use tokio::{runtime::Runtime, time::sleep};

use crate::{
    Config, KnownAnswer,
    credit::{ASK_TIMEOUT, CreditCache},
    daemon::{self, Options, TICK, today},
    data_usage::DataUsage,
    home::{Home, Note, Record, key_at},
    report::{Report, State},
    restart,
    settings::{Changes, Priority, Settings},
};

/// On the portable scale of 0 to 99. It is a niceness of 9 on Linux.
const LOW_PRIORITY: u8 = 24;

#[derive(Subcommand)]
pub enum Command {
    /// Lend this PC to a grid, until interrupted
    Run(Box<Run>),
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
pub struct Run {
    /// The code that the grid's operator gave you. It is remembered after the first run
    #[arg(long, env = "ASSAY_INVITATION", hide_env_values = true)]
    pub invitation: Option<String>,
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
    command: Command,
    catalog: Arc<dyn Catalog>,
    known_answers: impl FnOnce() -> anyhow::Result<Vec<KnownAnswer>>,
) -> anyhow::Result<()> {
    match command {
        Command::Run(run) => {
            crate::update::hand_over_to_newer(run.folder.home()?.path())?;
            let known_answers = known_answers()?;
            run.serve(|config| Config { known_answers: known_answers.clone(), ..config }, catalog).await?;
        }
        Command::Status { folder, json } => {
            let report = report(&folder.home()?).await?;
            println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
        }
        Command::Set { folder, changes } => {
            println!("{}", folder.home()?.change_settings(changes)?.describe())
        }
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
            stop(&folder.running()?, Note::Stop).await?;
            eprintln!("The worker has stopped.");
        }
        Command::Leave(folder) => leave(&folder.home()?).await?,
    }
    Ok(())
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
        Ok(self.invitation.as_deref().map(str::parse).transpose()?)
    }

    fn invitation(&self) -> anyhow::Result<Invitation> {
        let invitation = self.given_invitation()?.or(self.folder.home()?.invitation());
        invitation.context("give --invitation, which the grid's operator can make for you")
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

/// Asks the daemon, or goes by its files if it is not running.
async fn report(home: &Home) -> anyhow::Result<Report> {
    let (deadline, mut has_asked) = (tokio::time::Instant::now() + 5 * ASK_TIMEOUT, false);
    while home.is_running()? {
        if !std::mem::replace(&mut has_asked, true) {
            home.post(Note::StatusWanted)?;
        }
        if !home.has(Note::StatusWanted) {
            return home.read(Record::Status).context("cannot read the worker's status. Is its disk full?");
        }
        if deadline.elapsed() > Duration::ZERO {
            bail!("the worker in {} does not answer. Is it suspended?", home.path().display());
        }
        sleep(TICK / 5).await;
    }
    let settings = home.settings()?;
    let month = DataUsage::load(home, &settings)?.month(&settings, today());
    Ok(Report { credit: CreditCache::load(home).get(), ..Report::new(State::Stopped, settings, month, None) })
}

async fn stop(home: &Home, note: Note) -> io::Result<()> {
    if home.is_running()? {
        home.post(note)?;
        eprintln!("Handing over what the worker holds...");
    }
    while home.is_running()? {
        sleep(TICK).await;
    }
    Ok(())
}

async fn leave(home: &Home) -> anyhow::Result<()> {
    stop(home, Note::Leave).await?;
    ensure!(home.invitation().is_some(), "no worker has run in {}. Give its --dir", home.path().display());
    home.clear().context("cannot delete the job data")?;
    eprintln!("The worker has stopped, and its job data is deleted. `assay worker run` joins again.");
    Ok(())
}
