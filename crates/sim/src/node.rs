//! A modelled runner.

use std::{collections::BTreeMap, time::Duration};

use assay_commit::{Hash, NodeId, Root, Signed};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::{Assignment, AttemptId, Holding, Inventory, Peer, Report};

use crate::{
    Conduct, Machine,
    network::Uplink,
    reader::{Fetch, Name},
};

/// A runner's place in the simulation.
pub type NodeIndex = usize;

pub(crate) struct Node {
    pub id: NodeId,
    pub is_notary: bool,
    pub machine: Machine,
    pub conduct: Conduct,
    pub has_lied: bool,
    pub is_up: bool,
    /// Whether the present leader has its inventory.
    pub is_connected: bool,
    pub uplink: Uplink,
    pub downlink: Line,
    /// Transfers of outputs, and of input parts.
    pub permits_out: [usize; 2],
    pub cpu: Line,
    pub attempts: BTreeMap<AttemptId, Attempt>,
    pub shelf: BTreeMap<(JobId, TaskId), Root>,
    /// The pieces that it fetched for a task, should it get that task again.
    pub cache: BTreeMap<(JobId, TaskId), Vec<Option<Name>>>,
}

pub(crate) struct Attempt {
    pub assignment: Assignment,
    /// When its latest ticket was issued.
    pub issued: Duration,
    pub fetch: Fetch,
    pub report: Option<Report>,
}

/// Something that serves one request after another.
#[derive(Clone, Copy, Default)]
pub(crate) struct Line {
    free_at: Duration,
}

impl Line {
    /// Joins the line with a request that takes this long, and returns when it will be done.
    pub fn reserve(&mut self, now: Duration, seconds: f64) -> Duration {
        self.free_at = self.free_at.max(now) + Duration::from_secs_f64(seconds);
        self.free_at
    }
}

impl Node {
    pub fn new(index: NodeIndex, is_notary: bool, machine: Machine, conduct: Conduct) -> Self {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&(index as u64).to_le_bytes());
        Self {
            id: NodeId::from_bytes(id),
            is_notary,
            machine,
            conduct,
            has_lied: false,
            is_up: true,
            is_connected: false,
            uplink: Uplink::default(),
            downlink: Line::default(),
            permits_out: [0; 2],
            cpu: Line::default(),
            attempts: BTreeMap::new(),
            shelf: BTreeMap::new(),
            cache: BTreeMap::new(),
        }
    }

    /// The core takes signatures as checked, so the simulation makes none.
    pub fn sign<T>(&self, body: T) -> Signed<T> {
        Signed { body, signer: self.id, signature: [Hash([0; 32]); 2] }
    }

    pub fn inventory(&self) -> Inventory {
        Inventory {
            peer: Peer { id: self.id, addresses: Vec::new() },
            cores: self.machine.cores,
            running: self
                .attempts
                .values()
                .map(|attempt| self.sign(attempt.assignment.ticket(self.id, attempt.issued.as_secs())))
                .collect(),
            holding: self.shelf.iter().map(|(&(job, task), &root)| Holding { job, task, root }).collect(),
        }
    }
}

pub(crate) fn index_of(id: NodeId) -> NodeIndex {
    u64::from_le_bytes(*id.as_bytes().first_chunk().expect("an id is longer")) as NodeIndex
}
