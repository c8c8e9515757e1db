//! Injects random faults into nodes, and heals them.
//!
//! Coordinators, notaries and workers fail at the same time, each within what the grid promises to tolerate: see their
//! three modules. Nodes also fail during an operator's [`ScheduledChange`]. This module has the faults that all share.

mod changes;
mod coordinators;
mod damaged_parts;
mod firewalls;
mod notaries;
mod outages;
mod room;
mod scenarios;
mod slow_notaries;
mod workers;

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::Result;
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

pub use self::{changes::ScheduledChange, scenarios::Scenario};
use crate::{
    clients::{Clients, JobOrder},
    grid::GridClient,
    lab::Node,
    network::{DropRule, Network, PacketFilter},
    record::{RecordedEvent, Time},
    sockets::Tag,
};

/// The fault injector. It owns the processes of all nodes.
pub struct Faults<'a> {
    grid: &'a GridClient,
    clients: &'a Clients<'a>,
    network: Option<Network>,
    coordinators: Mutex<Vec<Node>>,
    notaries: Mutex<notaries::NotaryNodes>,
    /// Each under its own lock, because several workers can have faults at once.
    workers: Vec<Mutex<Node>>,
    invitations: RefCell<Vec<String>>,
    /// Submissions that were tried during an outage, and are still to be retried and run to their end.
    pub refused: RefCell<Vec<JobOrder>>,
    backup_began: Cell<Time>,
    tight_disks: RefCell<Vec<room::TightDisk>>,
    slow_notaries_rng: RefCell<StdRng>,
}

/// A fault of one node. The record names each by its variant, in lower case.
#[derive(Clone, Copy, Debug, PartialEq)]
enum FaultKind {
    /// Killed, and back with its folder as it was.
    Kill,
    /// Killed, and back with an empty folder.
    Wipe,
    /// Killed, and back with the folder of some earlier time.
    Restore,
    /// Stopped with SIGSTOP, and later continued.
    Pause,
    /// All its packets are dropped, both ways.
    Isolate,
    /// Only the packets sent to it are dropped.
    Deafen,
    /// Only the packets that it sends are dropped.
    Mute,
    /// Loses a third of its packets.
    Lossy,
}

/// A fault that is in force, with what it takes to heal it.
#[must_use]
enum ActiveFault {
    Dead,
    Paused,
    Filtered(PacketFilter),
}

impl FaultKind {
    const ALL: [Self; 9] = {
        use FaultKind::*;
        [Kill, Kill, Wipe, Restore, Pause, Isolate, Deafen, Mute, Lossy]
    };

    fn loses_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Restore)
    }

    /// Nobody hears from the node, but it keeps its disk.
    fn puts_out_of_reach(self) -> bool {
        matches!(self, Self::Kill | Self::Pause | Self::Isolate)
    }

    fn percent_lost(self) -> u32 {
        if self == Self::Lossy { 33 } else { 100 }
    }

    fn needs_network(self) -> bool {
        matches!(self, Self::Isolate | Self::Deafen | Self::Mute | Self::Lossy)
    }
}

impl<'a> Faults<'a> {
    pub async fn new(
        clients: &'a Clients<'a>,
        grid: &'a GridClient,
        nodes: Vec<Node>,
        network: Option<Network>,
        slow_notaries_rng: StdRng,
    ) -> Result<Self> {
        let (workers, trusted): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|node| node.role == "worker");
        let (coordinators, notaries) = trusted.into_iter().partition(|node| node.role == "coordinator");
        Ok(Self {
            grid,
            clients,
            network,
            coordinators: Mutex::new(coordinators),
            notaries: Mutex::new(notaries::NotaryNodes::new(notaries)),
            workers: workers.into_iter().map(Mutex::new).collect(),
            invitations: RefCell::new(workers::invitations(grid, "newcomer").await?),
            refused: RefCell::default(),
            backup_began: Cell::default(),
            tight_disks: RefCell::default(),
            slow_notaries_rng: slow_notaries_rng.into(),
        })
    }

    /// Starts faults until `end`, and returns when all are healed: true, unless the grid failed to recover from one.
    pub async fn inject_until(&self, end: Instant, rng: &mut StdRng) -> Result<bool> {
        let mut fork = || StdRng::from_rng(rng);
        // Their other faults lock the notaries for the whole period.
        let lines = self.notaries.lock().await.lines();
        let (recovered, ..) = tokio::try_join!(
            self.fail_coordinators(end, fork()),
            self.fail_notaries(end, fork()),
            self.replace_fleets(end, fork()),
            self.recruit_liars(end, fork()),
            try_join_all([fork(), fork()].map(|rng| self.fail_workers(end, rng))),
            self.slow_notaries(end, &lines),
        )?;
        Ok(recovered)
    }

    /// The faults of the workers alone, until `end`.
    pub async fn fail_only_workers(&self, end: Instant, rng: &mut StdRng) -> Result<()> {
        let mut fork = || StdRng::from_rng(rng);
        tokio::try_join!(self.fail_workers(end, fork()), self.recruit_liars(end, fork())).map(drop)
    }

    /// Records and restarts whoever has crashed since a fault last looked.
    pub async fn restart_crashed_nodes(&self) -> Result<()> {
        let (mut coordinators, mut notaries) = (self.coordinators.lock().await, self.notaries.lock().await);
        coordinators
            .iter_mut()
            .chain(&mut notaries.nodes)
            .try_for_each(|node| self.restart_if_crashed(node))?;
        for worker in &self.workers {
            self.restart_if_crashed(&mut *worker.lock().await)?;
        }
        Ok(())
    }

    /// A leader outlives a panic of its scheduler, which is a crash all the same.
    pub async fn note_schedulers_panics(&self) -> Result<()> {
        for node in self.coordinators.lock().await.iter() {
            if node.log()?.contains("the scheduler has failed") {
                let status = "its scheduler panicked".into();
                self.grid.record.note(RecordedEvent::Exited { node: node.name.clone(), status });
            }
        }
        Ok(())
    }

    fn restart_if_crashed(&self, node: &mut Node) -> Result<()> {
        // A liar ends when its account is suspended, and some leave of their own accord.
        if node.liar.is_none()
            && let Some(status) = node.exited()
        {
            self.grid
                .record
                .note(RecordedEvent::Exited { node: node.name.clone(), status: status.to_string() });
            node.start()?;
        }
        Ok(())
    }

    fn note<'n>(&self, kind: &str, nodes: impl IntoIterator<Item = &'n Node>) {
        let nodes = nodes.into_iter().map(|node| node.name.clone()).collect();
        self.grid.record.note(RecordedEvent::Fault { kind: kind.to_lowercase(), nodes });
    }

    fn any_fault(&self, rng: &mut StdRng, allowed: impl Fn(FaultKind) -> bool) -> FaultKind {
        let possible =
            |fault: &FaultKind| allowed(*fault) && (self.network.is_some() || !fault.needs_network());
        let faults: Vec<_> = FaultKind::ALL.into_iter().filter(possible).collect();
        *faults.choose(rng).expect("a kill is always allowed")
    }

    async fn inject(&self, node: &mut Node, fault: FaultKind, rng: &mut StdRng) -> Result<ActiveFault> {
        self.restart_if_crashed(node)?;
        if fault == FaultKind::Pause {
            node.signal(Signal::SIGSTOP)?;
            return Ok(ActiveFault::Paused);
        }
        if let Some(network) = self.network.as_ref().filter(|_| fault.needs_network()) {
            let rules = rules(fault, &tags([&*node]));
            return Ok(ActiveFault::Filtered(network.cut(&rules).await?));
        }
        node.kill().await?;
        match fault {
            FaultKind::Wipe => node.wipe()?,
            FaultKind::Restore => node.restore()?,
            _ if rng.random_bool(0.5) => node.back_up()?,
            _ => {}
        }
        Ok(ActiveFault::Dead)
    }
}

impl ActiveFault {
    async fn heal(self, node: &mut Node) -> Result<()> {
        match self {
            Self::Dead => node.start(),
            Self::Paused => node.signal(Signal::SIGCONT),
            Self::Filtered(cut) => cut.heal().await,
        }
    }
}

fn tags<'n>(nodes: impl IntoIterator<Item = &'n Node>) -> Vec<Tag> {
    nodes.into_iter().filter_map(Node::tag).collect()
}

/// The rules that make the network fault `fault` between `nodes` and all others.
fn rules(fault: FaultKind, nodes: &[Tag]) -> Vec<DropRule> {
    let percent = fault.percent_lost();
    let outward = DropRule { from: nodes.to_vec(), to: Vec::new(), percent };
    let inward = DropRule { from: Vec::new(), to: nodes.to_vec(), percent };
    match fault {
        FaultKind::Mute => vec![outward],
        FaultKind::Deafen => vec![inward],
        _ => vec![outward, inward],
    }
}

/// Waits from 50 ms to `seconds_max`, evenly on a log scale: races want short faults, and timeouts long ones.
async fn random_delay(rng: &mut StdRng, seconds_max: f64) {
    sleep(Duration::from_secs_f64(rng.random_range(0.05_f64.ln()..seconds_max.ln()).exp())).await;
}
