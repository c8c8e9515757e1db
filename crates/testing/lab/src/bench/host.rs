//! Many real workers to a process, each with its own key, account, socket, session and folder.
//!
//! A [`Swarm`] starts `lab host` processes, and tells each on its standard input whom to start and whom to drop.

use std::{
    collections::BTreeMap,
    io::{self, PipeWriter, Write},
    net::Ipv4Addr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use assay_commitment::{NodeId, SecretKey};
use assay_dataflow::{JobId, STAGES_MAX, TaskId};
use assay_program::Catalog;
use assay_protocol::{Assignment, FetchCapability, Report};
use assay_runner::{Attempt, FaultHooks, ServingBehaviour, TransferDirection, async_trait};
use assay_worker::{Config, Worker};
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpSocket,
    sync::Semaphore,
};

use crate::{
    Cluster, Liar, Role,
    cluster::pid_registry::PidRegistry,
    liar::{Collusion, LiarBehaviour},
    traffic::TrafficCounter,
    waiting::{POLL, block_on},
    worker::Hooks,
};

/// A worker keeps two descriptors, and opens files besides. These stay far under a limit of 20,000.
pub(super) const WORKERS_PER_HOST: usize = 250;
/// Half of the ports that Linux hands out by default.
const WORKERS_PER_ADDRESS: usize = 14_000;
/// The hosts are one process among many on this machine, and each of their threads costs wake-ups.
const THREADS_PER_HOST: &str = "4";
/// All at once they get in too, but so many dials time out that it takes longer.
pub(super) const ARRIVALS_AT_ONCE: usize = 500;

#[derive(Serialize, Deserialize)]
enum HostCommand {
    Start {
        number: usize,
        invitation: String,
        liar: Option<Liar>,
    },
    /// As in a crash, disk and all.
    Drop {
        number: usize,
    },
}

pub(super) struct Swarm {
    hosts: Vec<PipeWriter>,
    honest: Vec<usize>,
    next_number: usize,
    random: StdRng,
}

impl Swarm {
    /// Returns when all have joined. They are numbered after the cluster's own workers.
    pub fn start(cluster: &mut Cluster, liars: &[Option<Liar>], attempts_at_once: u32) -> Result<Self> {
        let first = cluster.nodes(Role::Worker).count();
        let mut swarm = Self::with_room_for(cluster, liars.len(), first, attempts_at_once)?;
        for arrivals in liars.chunks(ARRIVALS_AT_ONCE) {
            swarm.add(cluster, arrivals)?;
            cluster.await_workers(swarm.next_number.saturating_sub(ARRIVALS_AT_ONCE))?;
        }
        cluster.await_workers(swarm.next_number)?;
        Ok(swarm)
    }

    /// Starts the hosts of so many workers, which will be numbered from `first` on.
    pub fn with_room_for(
        cluster: &mut Cluster,
        workers: usize,
        first: usize,
        attempts_at_once: u32,
    ) -> Result<Self> {
        let mut host = |number: usize| -> Result<_> {
            let (commands, sender) = io::pipe()?;
            let mut command = cluster.assay().command(["lab", "host"]);
            command
                .arg(cluster.dir())
                .arg(attempts_at_once.to_string())
                .args(PidRegistry::of(cluster.dir()).flag());
            command.env("TOKIO_WORKER_THREADS", THREADS_PER_HOST).stdin(commands);
            cluster.spawn(&format!("host-{number}"), Role::Worker, &mut command)?;
            Ok(sender)
        };
        let numbers = (first.div_ceil(WORKERS_PER_HOST)..).take(workers.div_ceil(WORKERS_PER_HOST));
        let hosts = numbers.map(&mut host).collect::<Result<_>>()?;
        let random = StdRng::seed_from_u64(cluster.spec().seed);
        Ok(Self { hosts, honest: Vec::new(), next_number: first, random })
    }

    pub fn add(&mut self, cluster: &Cluster, liars: &[Option<Liar>]) -> Result<()> {
        let numbers = self.next_number..self.next_number + liars.len();
        let accounts = numbers.clone().map(|number| format!("worker-{number}"));
        let invitations = block_on(cluster.client().invite(accounts, None))?;
        self.next_number = numbers.end;
        for ((number, liar), issued) in numbers.zip(liars).zip(invitations) {
            self.honest.extend(liar.is_none().then_some(number));
            self.send(
                number,
                &HostCommand::Start { number, invitation: issued.invitation, liar: liar.clone() },
            )?;
        }
        Ok(())
    }

    /// Drops so many honest workers, at random.
    pub fn drop_some(&mut self, count: usize) -> Result<()> {
        for _ in 0..count.min(self.honest.len()) {
            let number = self.honest.swap_remove(self.random.random_range(0..self.honest.len()));
            self.send(number, &HostCommand::Drop { number })?;
        }
        Ok(())
    }

    fn send(&self, number: usize, host_command: &HostCommand) -> Result<()> {
        let mut host = &self.hosts[number % self.hosts.len()];
        Ok(host.write_all((serde_json::to_string(host_command)? + "\n").as_bytes())?)
    }
}

/// While this file exists, the workers of hosts begin no attempt.
pub(super) fn attempt_hold(lab: &Path) -> PathBuf {
    lab.join("hold-attempts")
}

/// The main function of a `lab host` process. It returns when its standard input closes.
pub async fn run(lab: &Path, attempts_at_once: usize, catalog: Arc<dyn Catalog>) -> Result<()> {
    let (meter, mut workers) = (TrafficCounter::start(lab)?, BTreeMap::new());
    let attempts_at_once: Arc<[_]> = (0..STAGES_MAX).map(|_| Semaphore::new(attempts_at_once)).collect();
    let disk = |number: usize| -> PathBuf { lab.join(format!("nodes/worker-{number}")) };
    let mut commands = BufReader::new(tokio::io::stdin()).lines();
    while let Some(host_command) = commands.next_line().await? {
        match serde_json::from_str(&host_command)? {
            HostCommand::Start { number, invitation, liar } => {
                let key = SecretKey::from_bytes(rand::random());
                let behaviour = liar.map(|liar| {
                    Arc::new(LiarBehaviour::new(liar, key.id(), number as u64, Collusion::of(lab)))
                });
                let mut config = Config::new(invitation.parse()?, disk(number));
                let hooks = Hooks { behaviour, ..Hooks::default() };
                config.fault_hooks = Some(Arc::new(HostedWorkerHooks {
                    hooks,
                    attempts_at_once: attempts_at_once.clone(),
                    address: address_of(number),
                    hold: attempt_hold(lab),
                    meter: meter.clone(),
                }));
                (config.key, config.bind) = (Some(key), Some((address_of(number), 0).into()));
                workers.insert(number, Worker::start(config, catalog.clone()).await?);
            }
            HostCommand::Drop { number } => {
                workers.remove(&number);
                tokio::spawn(tokio::fs::remove_dir_all(disk(number)));
            }
        }
    }
    Ok(())
}

/// Each worker takes a UDP port, and one address has too few for a large swarm.
fn address_of(number: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + (number / WORKERS_PER_ADDRESS) as u32)
}

/// The hooks of one worker of a host. They limit how many attempts all the host's workers have under way at once.
///
/// They share a runtime, as separate PCs do not. With all their attempts under way at once, a session's heartbeat queued
/// for seconds behind other workers' handshakes, and most of a calm fleet was taken for gone. Each stage has a limit
/// of its own, so that readers who wait never keep their producers out.
struct HostedWorkerHooks {
    hooks: Hooks,
    attempts_at_once: Arc<[Semaphore]>,
    address: Ipv4Addr,
    hold: PathBuf,
    meter: Arc<TrafficCounter>,
}

#[async_trait]
impl FaultHooks for HostedWorkerHooks {
    async fn perform(&self, attempt: &mut Attempt) -> Option<io::Result<Report>> {
        let Assignment { task, kind, .. } = *attempt.assignment();
        while self.hold.exists() {
            tokio::time::sleep(POLL).await;
        }
        let _permit = self.attempts_at_once[usize::from(task.stage)].acquire().await;
        match self.hooks.perform(attempt).await {
            None if kind.runs_kernel() => Some(attempt.run_and_answer().await),
            outcome => outcome,
        }
    }

    fn serve(&self, job: JobId, task: TaskId, piece: u32) -> ServingBehaviour {
        self.hooks.serve(job, task, piece)
    }

    fn bytes_per_second(&self, job: JobId, task: TaskId) -> Option<u32> {
        self.hooks.bytes_per_second(job, task)
    }

    fn serve_input(&self) -> ServingBehaviour {
        self.hooks.serve_input()
    }

    fn input_bytes_per_second(&self) -> Option<u32> {
        self.hooks.input_bytes_per_second()
    }

    fn moved(&self, capability: &FetchCapability, _: NodeId, direction: TransferDirection, _: u64) {
        if direction == TransferDirection::Fetched {
            self.meter.count_piece(capability.task.stage);
        }
    }

    fn connected(&self, peer: NodeId, was_dialled: bool) {
        self.meter.count_dial(peer, was_dialled);
    }

    /// Once one address has 14,000 connections to a server, Linux searches all their ports at each further dial.
    fn prepare_socket(&self, socket: &TcpSocket) -> io::Result<()> {
        setsockopt(socket, IpBindAddressNoPort, &true)?;
        socket.bind((self.address, 0).into())
    }
}
