//! A modelled runner.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use assay_commitment::{Hash, NodeId, Signed};
use assay_liveness::FailureDetector;
use assay_protocol::{Assignment, AttemptId, Build, Inventory, Peer, Reach, Report};
use assay_scheduler::Effect;

use crate::{
    Behaviour, MachineModel,
    connections::SimConnections,
    disk::SimDisk,
    network::{SimDownlink, SimUplink},
    progress::Reporter,
    reader::Fetch,
};

/// A runner's place in the simulation.
pub type NodeIndex = usize;

/// Runners share it, so that a look at all of them stays in the cache.
static BUILD: LazyLock<Arc<Build>> = LazyLock::new(|| Build::current([("model", 1)]).into());

/// A worker or a notary.
pub(crate) struct SimNode {
    pub id: NodeId,
    /// Keys its pseudo-random order of holders.
    pub seed: u64,
    pub is_notary: bool,
    pub build: Arc<Build>,
    pub machine: MachineModel,
    pub behaviour: Behaviour,
    /// It is behind the one carrier's NAT, which passes no packets between those behind it.
    pub is_behind_carrier: bool,
    pub has_lied: bool,
    pub disks_lost: u32,
    pub is_up: bool,
    pub suspended_until: Duration,
    /// Whether the present leader has its inventory.
    pub is_connected: bool,
    /// The coordinator's detector, while the runner is silent.
    pub silence: Option<FailureDetector>,
    /// What was sent to it in its sleep, on a session that is still open.
    pub unread: Vec<Effect>,
    pub uplink: SimUplink,
    pub downlink: SimDownlink,
    pub connections: SimConnections,
    /// For a notary, how many uplinks it is timing.
    pub timings: u32,
    pub cpu: FifoServer,
    pub disk: SimDisk,
    pub attempts: BTreeMap<AttemptId, SimAttempt>,
}

/// An attempt, as its runner sees it.
pub(crate) struct SimAttempt {
    pub assignment: Assignment,
    /// When its latest fetch capability was issued.
    pub issued: Duration,
    pub fetch: Fetch,
    pub reporter: Reporter,
    /// How it ended, to be repeated after each inventory.
    pub report: Option<Report>,
}

impl SimAttempt {
    pub fn is_background(&self) -> bool {
        self.assignment.kind.is_background(&self.assignment.pipeline, self.assignment.task)
    }
}

/// A link or a CPU, which serves one request after another.
#[derive(Clone, Copy, Default)]
pub(crate) struct FifoServer {
    free_at: Duration,
}

impl FifoServer {
    /// Queues a request that takes this long, and returns when it will be done.
    pub fn reserve(&mut self, now: Duration, seconds: f64) -> Duration {
        self.free_at = self.free_at.max(now) + Duration::from_secs_f64(seconds);
        self.free_at
    }
}

impl SimNode {
    pub fn new(
        index: NodeIndex,
        seed: u64,
        is_notary: bool,
        machine: MachineModel,
        behaviour: Behaviour,
    ) -> Self {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&(index as u64).to_le_bytes());
        Self {
            id: NodeId::from_bytes(id),
            seed,
            is_notary,
            build: BUILD.clone(),
            machine,
            behaviour,
            is_behind_carrier: false,
            has_lied: false,
            disks_lost: 0,
            is_up: true,
            is_connected: false,
            silence: None,
            unread: Vec::new(),
            uplink: SimUplink::default(),
            suspended_until: Duration::ZERO,
            downlink: SimDownlink::default(),
            connections: SimConnections::default(),
            timings: 0,
            cpu: FifoServer::default(),
            disk: SimDisk::default(),
            attempts: BTreeMap::new(),
        }
    }

    pub fn is_awake(&self, now: Duration) -> bool {
        self.is_up && now >= self.suspended_until
    }

    /// Makes room for this many bytes, and says whether it could.
    pub fn claim_disk(&mut self, bytes: u64) -> bool {
        self.disk.claim(bytes, self.machine.disk_bytes)
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.disk.claimed_bytes() + bytes <= self.machine.disk_bytes
    }

    /// The core takes signatures as checked, so the simulation makes none.
    pub fn sign<T>(&self, body: T) -> Signed<T> {
        Signed { body, signer: self.id, signature: [Hash([0; 32]); 2] }
    }

    pub fn claimed_reach(&self) -> Reach {
        if self.behaviour == Behaviour::FeignsOpenNat { Reach::Open } else { self.machine.reach }
    }

    pub fn inventory(&self) -> Inventory {
        Inventory {
            peer: Peer { reach: self.claimed_reach(), ..Peer::open(self.id, Vec::new()) },
            cores: self.machine.cores,
            disk_bytes: self.machine.disk_bytes,
            offer: assay_dataflow::Capacity::MAX,
            running: self
                .attempts
                .values()
                .map(|attempt| attempt.assignment.capability(self.id, attempt.issued.as_secs()))
                .map(|capability| self.sign(capability))
                .collect(),
            holding: self.disk.holdings(),
        }
    }
}

pub(crate) fn index_of(id: NodeId) -> NodeIndex {
    u64::from_le_bytes(*id.as_bytes().first_chunk().expect("an id is longer")) as NodeIndex
}
