//! A grid on the small internet, deployed as an operator and volunteers would deploy it.
//!
//! It knows nothing of ports, protocols or settings. It runs `assay init`, the `ExecStart` of each unit that this
//! writes, and `assay worker run`, so it can drive builds that differ in all of those.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use assay_api::NodeState;
use assay_client::{Client, ClientSettings};
use assay_commitment::Hash;
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use serde::Deserialize;

use super::{
    Fleet,
    internet::{Home, Internet, Queued, Site},
    namespace::Namespace,
    owners::Owners,
};
use crate::{
    Assay, Liar, LinkRates, Metrics, Process, RunToEnd, ScratchDir,
    bench::gauges::sum_byte_counters,
    cluster::{bytes_per_second, pid_registry::PidRegistry},
    liar::Collusion,
    waiting::{block_on, until},
};

/// So many servers have a coordinator as well as a notary, unless there are fewer.
const COORDINATORS: u8 = 3;
const START_TIMEOUT: Duration = Duration::from_secs(300);
/// Most of the time that it takes to make a home is spent waiting for the kernel.
const BUILDERS: usize = 16;

pub struct Grid {
    assay: Assay,
    fleet: Fleet,
    pub client: Client,
    pub internet: Internet,
    pub owners: Owners,
    nodes: Vec<Node>,
    /// By the worker's number. A home stays when its volunteer leaves.
    homes: Vec<Home>,
    random: StdRng,
    scratch: ScratchDir,
}

struct Node {
    name: String,
    /// The subcommand that runs it, such as `notary`.
    role: String,
    process: Process,
    home: Option<usize>,
    is_honest: bool,
    has_left: bool,
}

/// The part of `client.toml` that is needed here.
#[derive(Deserialize)]
struct ClientFile {
    api: Vec<String>,
    token: String,
}

impl Grid {
    /// Returns when the servers are ready, and a worker for each of `liars`, honest or not, has joined.
    pub fn start(
        assay: &Assay,
        fleet: Fleet,
        site: Option<Site>,
        is_checked: bool,
        liars: &[Option<Liar>],
    ) -> Result<Self> {
        let scratch = ScratchDir::new(assay)?;
        let (lab, deployed) = (scratch.path(), scratch.path().join("grid"));
        for folder in ["logs", "config"] {
            fs::create_dir(lab.join(folder))?;
        }
        fs::write(Collusion::of(lab).log(), "")?;
        let servers = site.map_or(COORDINATORS, |site| site.notaries);
        init(assay, &deployed, servers, site)?;
        let ClientFile { api, token } = toml::from_str(&fs::read_to_string(deployed.join("client.toml"))?)?;

        let internet = Internet::new(site, liars.len())?;
        let mut grid = Self {
            assay: assay.clone(),
            fleet,
            client: Client::new(ClientSettings { api, token, ca: Some(deployed.join("ca.crt")) })?,
            owners: Owners::new(internet.backbone())?,
            internet,
            nodes: Vec::new(),
            homes: Vec::new(),
            random: StdRng::seed_from_u64(fleet.seed),
            scratch,
        };
        (0..servers).try_for_each(|number| grid.start_server(number, is_checked))?;
        grid.await_that("the servers to be ready", async |client| {
            let Ok(status) = client.cluster().await else { return false };
            let mut nodes = status.coordinators.iter().chain(&status.notaries);
            nodes.all(|node| matches!(node.state, NodeState::Leader | NodeState::Ready))
                && status.fleet.notaries == u64::from(servers)
        })?;
        grid.add_workers(liars)?;
        grid.await_that("the workers to join", async |client| {
            client.fleet().await.is_ok_and(|fleet| fleet.workers >= liars.len() as u64)
        })?;
        Ok(grid)
    }

    pub fn dir(&self) -> &Path {
        self.scratch.path()
    }

    fn start_server(&mut self, number: u8, is_checked: bool) -> Result<()> {
        let server = self.internet.add_server(number)?;
        let host = self.dir().join("grid").join(Internet::server_address(number).to_string());
        let disk = self.dir().join("nodes").join(format!("server-{number}"));
        fs::create_dir_all(disk.join("assay"))?;
        for file in files_in(&host, "toml")? {
            let mut settings = relocate(&fs::read_to_string(&file)?, &host, &disk);
            if !is_checked && file.ends_with("coordinator.toml") {
                settings += "\n[lab]\nassurance = \"none\"\n";
            }
            fs::write(file, settings)?;
        }
        let coordinator = host.join("coordinator.toml");
        if coordinator.exists() {
            self.assay.command(["coordinator", "format", "--config"]).arg(coordinator).succeed()?;
        }
        for file in files_in(&host, "service")? {
            let unit = relocate(&fs::read_to_string(&file)?, &host, &disk);
            let start = unit.lines().find_map(|line| line.strip_prefix("ExecStart="));
            let args: Vec<_> = start.unwrap_or_default().split_whitespace().skip(1).collect();
            let role = *args.first().with_context(|| format!("{} starts nothing", file.display()))?;
            let name = format!("{role}-{number}");
            let process = self.spawn(&name, &server, &mut self.assay.command(&args))?;
            self.nodes.push(Node {
                name,
                role: role.into(),
                process,
                home: None,
                is_honest: true,
                has_left: false,
            });
        }
        Ok(())
    }

    /// Gives each a new home. It does not wait for them to join.
    fn add_workers(&mut self, liars: &[Option<Liar>]) -> Result<()> {
        if liars.is_empty() {
            return Ok(());
        }
        let numbers: Vec<_> = (self.homes.len()..).take(liars.len()).collect();
        let (internet, fleet) = (&self.internet, self.fleet);
        let build = |&number: &usize| {
            internet.add_home(number as u32, fleet.line(number), fleet.nat(number), fleet.routers)
        };
        self.homes.extend(in_parallel(&numbers, build)?);

        let name = |number: &usize| format!("worker-{number}");
        let invitations = block_on(self.client.invite(numbers.iter().map(name), None))?;
        for ((number, liar), issued) in numbers.into_iter().zip(liars).zip(invitations) {
            let name = name(&number);
            let mut command = match liar {
                Some(liar) => self.liar_command(&name, number, liar)?,
                None => self.assay.command(["worker", "run"]),
            };
            command
                .args(["--invitation", &issued.invitation, "--dir"])
                .arg(self.dir().join("nodes").join(&name));
            let (LinkRates { down_mbit, up_mbit }, nat) = (self.homes[number].line, fleet.nat(number));
            fs::write(
                self.log(&name),
                format!("This home has {down_mbit:.3}/{up_mbit:.3} Mbit/s, and {nat:?}.\n"),
            )?;
            let process = self.spawn(&name, &self.homes[number].pc, &mut command)?;
            let (role, home, is_honest) = ("worker".into(), Some(number), liar.is_none());
            self.nodes.push(Node { name, role, process, home, is_honest, has_left: false });
            self.owners.add(&self.homes[number].pc)?;
        }
        Ok(())
    }

    fn liar_command(&self, name: &str, number: usize, liar: &Liar) -> Result<Command> {
        let key_file = self.dir().join("config").join(format!("{name}.key"));
        fs::write(&key_file, format!("{}\n", Hash(rand::random())))?;
        let seed = self.fleet.seed.wrapping_add(number as u64).to_string();
        let mut command = self.assay.command(["lab", "worker", "--liar", &liar.to_string(), "--seed", &seed]);
        command.arg("--lab").arg(self.dir()).arg("--key-file").arg(key_file);
        Ok(command)
    }

    fn spawn(&self, name: &str, machine: &Namespace, command: &mut Command) -> Result<Process> {
        let log = File::options().create(true).append(true).open(self.log(name))?;
        let registry = PidRegistry::of(self.dir());
        command
            .args(registry.flag())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0);
        let process = machine.enter(|| Ok(Process::spawn(command)?))?;
        registry.add(process.pid())?;
        Ok(process)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.dir().join("logs").join(format!("{name}.log"))
    }

    fn await_that(&mut self, what: &str, is_so: impl AsyncFn(&Client) -> bool) -> Result<()> {
        until(what, START_TIMEOUT, || {
            if let Some(name) = self.stopped().pop() {
                bail!("{name} has stopped:\n{}", fs::read_to_string(self.log(&name))?);
            }
            Ok(block_on(is_so(&self.client)).then_some(()))
        })
    }

    /// The honest nodes that ended by themselves.
    pub fn stopped(&mut self) -> Vec<String> {
        let nodes = self.nodes.iter_mut().filter(|node| node.is_honest && !node.has_left);
        nodes.filter_map(|node| node.process.poll().map(|_| node.name.clone())).collect()
    }

    /// Whether a node panicked, or a worker was convicted who never signed a lie.
    pub fn has_misbehaved(&self) -> Result<bool> {
        let has_panicked = |node: &Node| {
            fs::read_to_string(self.log(&node.name)).is_ok_and(|log| log.contains("panicked at"))
        };
        let lies = Collusion::of(self.dir()).lies()?;
        let has_lied = |worker| lies.iter().any(|lie| lie.signed && lie.worker == worker);
        let convictions = block_on(self.client.convictions())?;
        Ok(self.nodes.iter().any(has_panicked) || convictions.iter().any(|it| !has_lied(it.evidence.worker)))
    }

    /// Kills an honest worker, disk and all, and starts another in a new home.
    pub fn replace_a_worker(&mut self) -> Result<()> {
        let staying =
            self.nodes.iter_mut().filter(|node| node.home.is_some() && node.is_honest && !node.has_left);
        let Some(node) = staying.choose(&mut self.random) else { return Ok(()) };
        node.process.kill();
        node.has_left = true;
        let _never_made = fs::remove_dir_all(self.scratch.path().join("nodes").join(&node.name));
        self.add_workers(&[None])
    }

    /// A command of the client, pointed at this grid.
    pub fn command(&self, args: impl IntoIterator<Item: AsRef<OsStr>>) -> Command {
        let mut command = self.assay.command(args);
        command
            .args(PidRegistry::of(self.dir()).flag())
            .env("ASSAY_CONFIG", self.dir().join("grid/client.toml"));
        command.env_remove("ASSAY_API").env_remove("ASSAY_TOKEN").env("XDG_CACHE_HOME", self.dir());
        command
    }

    /// The sum of the uplinks of the volunteers who have not left, in bytes a second.
    pub fn uplinks(&self) -> f64 {
        let homes = self.nodes.iter().filter(|node| !node.has_left).filter_map(|node| node.home);
        homes.map(|home| bytes_per_second(self.homes[home].line.up_mbit)).sum()
    }

    /// The queues of all uplinks together, and those of all downlinks.
    pub fn lines(&self) -> Result<[Queued; 2]> {
        Ok([in_parallel(&self.homes, Home::uplink)?.into_iter().sum(), self.internet.downlinks()?])
    }

    /// The CPU seconds of every process that was ever started, by role.
    pub fn cpu_seconds(&self) -> BTreeMap<String, f64> {
        let mut sums = BTreeMap::new();
        for node in &self.nodes {
            *sums.entry(node.role.clone()).or_default() += node.process.cpu().as_secs_f64();
        }
        sums
    }

    /// The most memory that any one of the workers that still run has had.
    pub fn worker_peak_rss_bytes(&self) -> Option<u64> {
        let workers = self.nodes.iter().filter(|node| node.home.is_some() && !node.has_left);
        workers.filter_map(|node| node.process.peak_rss_bytes()).max()
    }

    /// The processes in this role that have not been killed.
    pub fn pids(&self, role: &str) -> Vec<u32> {
        let nodes = self.nodes.iter().filter(|node| node.role == role && !node.has_left);
        nodes.map(|node| node.process.pid()).collect()
    }

    /// Every byte counter of the notaries, summed.
    pub fn operator_bytes(&self) -> Result<BTreeMap<String, f64>> {
        let authority = fs::read(self.dir().join("grid/ca.crt"))?;
        let token = fs::read_to_string(self.dir().join("grid/metrics.token")).unwrap_or_default();
        let notaries = block_on(self.client.cluster())?.notaries;
        let scrapes =
            notaries.iter().map(|notary| Metrics::scrape_trusting(&notary.url, &authority, token.trim()));
        Ok(sum_byte_counters(scrapes.collect::<Result<Vec<_>>>()?))
    }
}

impl Drop for Grid {
    /// All at once, which is quicker than as each [`Process`] is dropped.
    fn drop(&mut self) {
        let _ = PidRegistry::of(self.dir()).stop_all();
    }
}

/// Writes the servers' folders. `assay init` takes only the hosts that have a coordinator.
fn init(assay: &Assay, dir: &Path, servers: u8, site: Option<Site>) -> Result<()> {
    let host = |number| format!("{}{}", Internet::server_address(number), site.map_or("", |_| "@site"));
    let coordinators = if servers < COORDINATORS { 1 } else { COORDINATORS };
    let link = site.map(|site| format!("--site-link=site={}", site.mbit));
    assay.command(["init", "--dir"]).arg(dir).args(link).args((0..coordinators).map(host)).succeed()?;
    if servers > coordinators {
        assay
            .command(["add-host", "--notary-only", "--dir"])
            .arg(dir)
            .args((coordinators..servers).map(host))
            .succeed()?;
    }
    Ok(())
}

/// Moves `/etc/assay*` to the host's folder, and `/var/lib` to its disk.
fn relocate(text: &str, host: &Path, disk: &Path) -> String {
    let mut pieces = text.split("/etc/assay");
    let mut moved = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        moved += &format!(
            "{}{}",
            host.display(),
            piece.trim_start_matches(|it: char| it == '-' || it.is_alphabetic())
        );
    }
    moved.replace("/var/lib/", &format!("{}/", disk.display()))
}

fn files_in(folder: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.extension().is_some_and(|it| it == extension)).collect())
}

fn in_parallel<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> Result<U> + Sync) -> Result<Vec<U>> {
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(BUILDERS).max(1));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().map(&work).collect::<Vec<_>>())).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no builder panics")).collect()
    })
}
