//! Harms nodes at random, and heals them.
//!
//! Coordinators, notaries and workers suffer at the same time, each within what the grid says it can bear: see the
//! three modules. So does an operator's [`Change`]. This one has the harms that they share.

mod changes;
mod coordinators;
mod notaries;
mod outages;
mod workers;

use std::{cell::RefCell, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use nix::sys::signal::Signal;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

pub use self::changes::Change;
use crate::{
    clients::{Clients, Order},
    grid::Grid,
    lab::Node,
    network::{Cut, Network, Rule, udp_ports},
    record::Event,
};

pub struct Faults<'a> {
    grid: &'a Grid,
    clients: &'a Clients<'a>,
    network: Option<Network>,
    coordinators: Mutex<Vec<Node>>,
    notaries: Mutex<notaries::Notaries>,
    /// Each under its own lock, because several faults roam the fleet at once.
    workers: Vec<Mutex<Node>>,
    invitations: RefCell<Vec<String>>,
    /// Submissions that were tried during an outage, and are still to be seen through.
    pub refused: RefCell<Vec<Order>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Kill,
    /// Killed, and back with an empty folder.
    Wipe,
    /// Killed, and back with the folder of some earlier time.
    Restore,
    Pause,
    /// Hears nobody and is heard by nobody.
    Isolate,
    Deafen,
    Mute,
    /// Loses a third of its packets.
    Lossy,
}

/// What it takes to heal a harm.
#[must_use]
enum Wound {
    Dead,
    Paused,
    Cut(Cut),
}

impl Harm {
    const ALL: [Self; 9] = {
        use Harm::*;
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
        grid: &'a Grid,
        nodes: Vec<Node>,
        network: Option<Network>,
    ) -> Result<Self> {
        let (workers, trusted): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|node| node.role == "worker");
        let (coordinators, notaries) = trusted.into_iter().partition(|node| node.role == "coordinator");
        Ok(Self {
            grid,
            clients,
            network,
            coordinators: Mutex::new(coordinators),
            notaries: Mutex::new(notaries::Notaries::new(notaries)),
            workers: workers.into_iter().map(Mutex::new).collect(),
            invitations: RefCell::new(workers::invitations(grid, "newcomer").await?),
            refused: RefCell::default(),
        })
    }

    /// Starts faults until `end`, and returns when all are healed: true, unless the grid failed to recover from one.
    pub async fn storm(&self, end: Instant, rng: &mut StdRng) -> Result<bool> {
        let mut fork = || StdRng::from_rng(rng);
        let (recovered, ..) = tokio::try_join!(
            self.harm_coordinators(end, fork()),
            self.harm_notaries(end, fork()),
            self.harm_fleet(end, fork()),
            self.recruit_liars(end, fork()),
            try_join_all([fork(), fork()].map(|rng| self.harm_workers(end, rng))),
        )?;
        Ok(recovered)
    }

    /// The faults of the workers alone, until `end`.
    pub async fn harm_only_workers(&self, end: Instant, rng: &mut StdRng) -> Result<()> {
        let mut fork = || StdRng::from_rng(rng);
        tokio::try_join!(self.harm_workers(end, fork()), self.recruit_liars(end, fork())).map(drop)
    }

    /// Records and restarts whoever has crashed since a fault last looked.
    pub async fn roll_call(&self) -> Result<()> {
        let (mut coordinators, mut notaries) = (self.coordinators.lock().await, self.notaries.lock().await);
        coordinators.iter_mut().chain(&mut notaries.nodes).try_for_each(|node| self.revive(node))?;
        for worker in &self.workers {
            self.revive(&mut *worker.lock().await)?;
        }
        Ok(())
    }

    fn revive(&self, node: &mut Node) -> Result<()> {
        // A liar ends when its account is suspended, and some leave of their own accord.
        if node.liar.is_none()
            && let Some(status) = node.exited()
        {
            self.grid.record.note(Event::Exited { node: node.name.clone(), status: status.to_string() });
            node.start()?;
        }
        Ok(())
    }

    fn note<'n>(&self, kind: &str, nodes: impl IntoIterator<Item = &'n Node>) {
        let nodes = nodes.into_iter().map(|node| node.name.clone()).collect();
        self.grid.record.note(Event::Fault { kind: kind.to_lowercase(), nodes });
    }

    fn any_harm(&self, rng: &mut StdRng, allowed: impl Fn(Harm) -> bool) -> Harm {
        let possible = |harm: &Harm| allowed(*harm) && (self.network.is_some() || !harm.needs_network());
        let harms: Vec<_> = Harm::ALL.into_iter().filter(possible).collect();
        *harms.choose(rng).expect("a kill is always allowed")
    }

    async fn inflict(&self, node: &mut Node, harm: Harm, rng: &mut StdRng) -> Result<Wound> {
        self.revive(node)?;
        if harm == Harm::Pause {
            node.signal(Signal::SIGSTOP)?;
            return Ok(Wound::Paused);
        }
        if let Some(network) = self.network.as_ref().filter(|_| harm.needs_network()) {
            let mut rules = rules(harm, &ports([&*node]));
            rules.extend((node.role == "notary").then(|| Rule::Tunnels { percent: harm.percent_lost() }));
            return Ok(Wound::Cut(network.cut(&rules).await?));
        }
        node.kill().await?;
        match harm {
            Harm::Wipe => node.wipe()?,
            Harm::Restore => node.restore()?,
            _ if rng.random_bool(0.5) => node.back_up()?,
            _ => {}
        }
        Ok(Wound::Dead)
    }
}

impl Wound {
    async fn heal(self, node: &mut Node) -> Result<()> {
        match self {
            Self::Dead => node.start(),
            Self::Paused => node.signal(Signal::SIGCONT),
            Self::Cut(cut) => cut.heal().await,
        }
    }
}

fn ports<'n>(nodes: impl IntoIterator<Item = &'n Node>) -> Vec<u16> {
    nodes.into_iter().filter_map(Node::pid).flat_map(udp_ports).collect()
}

/// The rules that do a network's `harm` between `ports` and all others.
fn rules(harm: Harm, ports: &[u16]) -> Vec<Rule> {
    let percent = harm.percent_lost();
    let outward = Rule::Datagrams { from: ports.to_vec(), to: Vec::new(), percent };
    let inward = Rule::Datagrams { from: Vec::new(), to: ports.to_vec(), percent };
    match harm {
        Harm::Mute => vec![outward],
        Harm::Deafen => vec![inward],
        _ => vec![outward, inward],
    }
}

/// Waits from 50 ms to `seconds_max`, evenly on a log scale: races want short faults, and timeouts long ones.
async fn linger(rng: &mut StdRng, seconds_max: f64) {
    sleep(Duration::from_secs_f64(rng.random_range(0.05_f64.ln()..seconds_max.ln()).exp())).await;
}
