//! `assay worker ...`

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use assay_kernel::Catalog;
use assay_protocol::Invitation;
use bytesize::ByteSize;
use clap::{Args, Subcommand, ValueEnum};
use thread_priority::{ThreadPriority, set_current_thread_priority};
use tokio::{runtime::Runtime, time::sleep};

use crate::{
    Config, Hours, KnownAnswer, Rate,
    daemon::{self, CREDIT_TIMEOUT, GLANCE, Manners},
    home::{Home, Note, key_at},
};

/// Kernels need this much to spill in sensibly large runs.
const MEMORY_MIN: ByteSize = ByteSize::mb(64);
const DEFAULT_CORES_MAX: u32 = 4;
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
    /// Stop computing until resumed. What the worker holds is still served
    Pause(Folder),
    /// Go on after a pause
    Resume(Folder),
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
    /// The word that the grid's operator gave you. It is remembered after the first run
    #[arg(long, env = "ASSAY_INVITATION", hide_env_values = true)]
    pub invitation: Option<String>,
    #[command(flatten)]
    pub folder: Folder,
    /// How many tasks to compute at once [default: half of the cores, and at most 4]
    #[arg(long, help_heading = "Limits", value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub cores: Option<u32>,
    /// Memory for each of those tasks. The whole worker is held to their sum, plus 500MB
    #[arg(long, help_heading = "Limits", value_name = "SIZE", default_value = "1GB", value_parser = memory)]
    pub memory: ByteSize,
    /// Disk for job data
    #[arg(long, help_heading = "Limits", value_name = "SIZE", default_value = "20GB")]
    pub disk: ByteSize,
    /// Upload rate in Mbit/s, or "unlimited"
    #[arg(long, help_heading = "Limits", value_name = "MBIT", default_value = "10")]
    pub upload: Rate,
    /// Download rate in Mbit/s, 1 or more, or "unlimited"
    #[arg(long, help_heading = "Limits", value_name = "MBIT", default_value = "50", value_parser = Rate::of_download)]
    pub download: Rate,
    /// Compute only at these local times, as in 22:00-07:00
    #[arg(long, help_heading = "Limits")]
    pub hours: Option<Hours>,
    /// Whether to give way to your other programs
    #[arg(long, help_heading = "Limits", default_value = "low")]
    pub priority: Priority,
    /// When stopped, go on serving for up to this long while others take over
    #[arg(long, help_heading = "Limits", value_name = "SECONDS", default_value_t = 60)]
    pub hand_over: u64,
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

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Priority {
    Low,
    Normal,
}

pub async fn run(
    command: Command,
    catalog: Arc<dyn Catalog>,
    known_answers: impl FnOnce() -> anyhow::Result<Vec<KnownAnswer>>,
) -> anyhow::Result<()> {
    match command {
        Command::Run(run) => {
            run.serve(Config { known_answers: known_answers()?, ..run.config()? }, catalog).await
        }
        Command::Status { folder, json } => status(&folder.running()?, json).await,
        Command::Pause(folder) => {
            folder.running()?.post(Note::Paused)?;
            eprintln!("Paused. `assay worker resume` goes on.");
            Ok(())
        }
        Command::Resume(folder) => {
            folder.home()?.take_down(Note::Paused)?;
            folder.running().map(|_| eprintln!("Resumed."))
        }
        Command::Leave(folder) => leave(&folder.home()?).await,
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
        let priority = self.priority;
        priority.adopt();
        // One thread can fill any home link. Kernels have threads of their own.
        let threads = self.cores().div_ceil(4) as usize;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        runtime.worker_threads(threads).on_thread_start(move || priority.adopt()).enable_all().build()
    }

    pub fn config(&self) -> anyhow::Result<Config> {
        let home = self.folder.home()?;
        let invitation: Invitation = match &self.invitation {
            Some(text) => text.parse()?,
            None => {
                home.invitation().context("give --invitation, which the grid's operator can make for you")?
            }
        };
        let mut config = Config::new(invitation, home.path().to_owned());
        if let Some(path) = &self.key_file {
            config.key =
                Some(key_at(path).with_context(|| format!("cannot use the key file {}", path.display()))?);
        }
        config.limits.cores = self.cores();
        (config.limits.memory_bytes, config.limits.disk_bytes) = (self.memory.0, self.disk.0);
        (config.upload, config.download) = (self.upload, self.download);
        (config.bind, config.relay_only) = (self.bind, self.relay_only);
        Ok(config)
    }

    /// Runs the daemon until it is stopped.
    pub async fn serve(&self, config: Config, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
        let manners = Manners { hours: self.hours, hand_over: Duration::from_secs(self.hand_over) };
        daemon::run(config, manners, catalog).await
    }

    fn cores(&self) -> u32 {
        let half = || std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32 / 2);
        self.cores.unwrap_or_else(|| half().clamp(1, DEFAULT_CORES_MAX))
    }
}

fn memory(text: &str) -> Result<ByteSize, String> {
    match text.parse()? {
        enough if enough >= MEMORY_MIN => Ok(enough),
        _ => Err(format!("a task needs at least {}", MEMORY_MIN.display().si())),
    }
}

impl Priority {
    fn adopt(self) {
        if let (Self::Low, Ok(low)) = (self, LOW_PRIORITY.try_into()) {
            // It fails if the priority is lower still, which is as good.
            let _ = set_current_thread_priority(ThreadPriority::Crossplatform(low));
        }
    }
}

async fn status(home: &Home, json: bool) -> anyhow::Result<()> {
    home.post(Note::StatusWanted)?;
    let deadline = tokio::time::Instant::now() + 5 * CREDIT_TIMEOUT;
    while home.has(Note::StatusWanted) {
        if deadline.elapsed() > Duration::ZERO {
            bail!("the worker in {} does not answer. Is it suspended?", home.path().display());
        }
        sleep(GLANCE / 5).await;
    }
    let report = home.report().context("cannot read the worker's status. Is its disk full?")?;
    println!("{}", if json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}

async fn leave(home: &Home) -> anyhow::Result<()> {
    if home.is_running()? {
        home.post(Note::Leave)?;
        eprintln!("Handing over what the worker holds...");
    }
    while home.is_running()? {
        sleep(GLANCE).await;
    }
    ensure!(home.invitation().is_some(), "no worker has run in {}. Give its --dir", home.path().display());
    home.clear().context("cannot delete the job data")?;
    eprintln!("The worker has stopped, and its job data is deleted. `assay worker run` joins again.");
    Ok(())
}
