//! Faults of the notaries.
//!
//! Any number may be down, but only one may be short of its copies. We watch its folder to know when it has them back.

use std::collections::BTreeSet;

use anyhow::Result;
use assay_store::{Key, Kind};
use rand::{RngExt, rngs::StdRng};
use serde_json::Value;
use tokio::time::Instant;

use super::{FaultKind, Faults, random_delay};
use crate::{
    grid::{RETRY_PAUSE, until},
    lab::Node,
    record::{RecordedEvent, Recovery, Reply},
    sockets::Tag,
};

/// The folder, within a notary's, of the objects that must not be lost.
pub(super) const STORE: &str = "store";

pub(super) struct NotaryNodes {
    pub nodes: Vec<Node>,
    /// The notary that last lost its disk, and the objects that the others had when it came back.
    pub pending_repair: Option<(usize, BTreeSet<Key>)>,
    /// What the notaries had when the latest backup was about to begin.
    pub before_backup: BTreeSet<Key>,
    /// Objects that were saved after that, for jobs which its restore has forgotten. They are kept, and promised no repair.
    pub forgotten: BTreeSet<Key>,
}

impl NotaryNodes {
    pub fn new(nodes: Vec<Node>) -> Self {
        Self { nodes, pending_repair: None, before_backup: BTreeSet::new(), forgotten: BTreeSet::new() }
    }

    /// Each one's name and tag, if the network can be cut.
    pub fn lines(&self) -> Vec<(String, Tag)> {
        self.nodes.iter().filter_map(|node| Some((node.name.clone(), node.tag()?))).collect()
    }

    /// The objects that any notary has.
    pub fn stored(&self) -> BTreeSet<Key> {
        self.nodes.iter().flat_map(stored).collect()
    }

    /// The notary that still lacks a copy of an object which another has.
    fn notary_under_repair(&self) -> Option<usize> {
        let (notary_under_repair, expected) = self.pending_repair.as_ref()?;
        let held: Vec<_> = self.nodes.iter().map(stored).collect();
        let lacks = |key: &Key| {
            let copies = held.iter().filter(|keys| keys.contains(key)).count();
            // The input is promised two copies, wherever they lie. None at all means that its job has ended.
            if key.kind == Kind::Input {
                copies == 1
            } else {
                (1..3).contains(&copies) && !held[*notary_under_repair].contains(key)
            }
        };
        expected.iter().any(lacks).then_some(*notary_under_repair)
    }
}

pub(super) fn stored(node: &Node) -> BTreeSet<Key> {
    assay_store::inventory(&node.dir.join(STORE))
}

impl Faults<'_> {
    pub(super) async fn fail_notaries(&self, end: Instant, mut rng: StdRng) -> Result<()> {
        let (notaries, rng) = (&mut *self.notaries.lock().await, &mut rng);
        while Instant::now() < end {
            random_delay(rng, 8.0).await;
            if rng.random_bool(0.08) {
                self.kill_notaries(&mut notaries.nodes, rng).await?;
            } else if rng.random_bool(0.08) {
                self.replace_every_disk(notaries).await?;
            } else if rng.random_bool(0.2) {
                self.disable_notary(&mut notaries.nodes, rng).await?;
            } else {
                self.fail_notary(notaries, rng).await?;
            }
        }
        Ok(())
    }

    async fn fail_notary(&self, notaries: &mut NotaryNodes, rng: &mut StdRng) -> Result<()> {
        let victim = rng.random_range(0..notaries.nodes.len());
        let may_lose_disk =
            notaries.notary_under_repair().is_none_or(|notary_under_repair| notary_under_repair == victim);
        let fault = self.any_fault(rng, |fault| may_lose_disk || !fault.loses_disk());
        let active = self.inject(&mut notaries.nodes[victim], fault, rng).await?;
        self.note(&format!("notary {fault:?}"), [&notaries.nodes[victim]]);
        random_delay(rng, 8.0).await;
        active.heal(&mut notaries.nodes[victim]).await?;
        if fault.loses_disk() {
            // A save that had counted the lost copy has landed its other one by then.
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            notaries.pending_repair = Some((victim, &notaries.stored() - &notaries.forgotten));
        }
        Ok(())
    }

    /// The runbook, done by an operator who believes `cluster status` and nothing else. If that reports all copies too soon,
    /// results are lost, which the clients find out.
    async fn replace_every_disk(&self, notaries: &mut NotaryNodes) -> Result<()> {
        let all_copies = || async {
            self.grid.cluster_status().await.is_some_and(|status| status["store"]["all_copies"] == true)
        };
        self.note("every notary's disk replaced", &notaries.nodes);
        for node in &mut notaries.nodes {
            if !self.grid.expect(Recovery::Repair, until(all_copies)).await {
                return Ok(());
            }
            self.restart_if_crashed(node)?;
            node.kill().await?;
            node.wipe()?;
            node.start()?;
        }
        self.grid.expect(Recovery::Repair, until(all_copies)).await;
        notaries.pending_repair = None;
        Ok(())
    }

    /// Leaves a notary running and answering HTTP, with a hung disk or without its peers, until the status shows it.
    async fn disable_notary(&self, nodes: &mut [Node], rng: &mut StdRng) -> Result<()> {
        let node = &mut nodes[rng.random_range(0..nodes.len())];
        self.restart_if_crashed(node)?;
        let name = node.name.clone();
        let is_shown = || async {
            let status = self.grid.cluster_status().await.unwrap_or_default();
            let mut notaries = status["notaries"].as_array().into_iter().flatten();
            // Merely catching up after an earlier fault does not count.
            let is_out = |notary: &Value| {
                notary["state"] == "unreachable"
                    || notary["detail"].as_str().is_some_and(|why| why.contains("withdrawn"))
            };
            notaries.any(|notary| notary["name"] == name && is_out(notary))
        };
        let await_withdrawal = async |rng: &mut StdRng| {
            self.grid.expect(Recovery::Withdrawal, until(is_shown)).await;
            random_delay(rng, 8.0).await;
        };
        if let Some(disk) = node.disk.as_mut().filter(|_| rng.random_bool(0.7)) {
            self.grid
                .record
                .note(RecordedEvent::Fault { kind: "notary's disk hung".into(), nodes: vec![name.clone()] });
            disk.freeze()?;
            await_withdrawal(rng).await;
            disk.thaw()?;
        } else if self.network.is_some() {
            self.note("notary cut off", [&*node]);
            let active = self.inject(node, FaultKind::Isolate, rng).await?;
            await_withdrawal(rng).await;
            active.heal(node).await?;
        }
        Ok(())
    }

    async fn kill_notaries(&self, nodes: &mut [Node], rng: &mut StdRng) -> Result<()> {
        let mut active_faults = Vec::new();
        for node in nodes.iter_mut() {
            active_faults.push(self.inject(node, FaultKind::Kill, rng).await?);
        }
        self.note("all notaries killed", &*nodes);
        for (node, active) in nodes.iter_mut().zip(active_faults) {
            random_delay(rng, 2.0).await;
            active.heal(node).await?;
        }
        Ok(())
    }

    /// Finds the objects that a whole restore has left with no job. If it has forgotten a job that it should have kept, the
    /// checker of the record finds that.
    pub(super) async fn note_forgotten(&self) {
        let mut notaries = self.notaries.lock().await;
        let later = &notaries.stored() - &notaries.before_backup;
        let uploads = loop {
            match self.grid.open_uploads().await {
                Reply::Ok(uploads) => break uploads,
                _ => tokio::time::sleep(RETRY_PAUSE).await,
            }
        };
        // An upload has no status, and yet its parts are repaired.
        let is_uploaded = |key: &Key| key.kind == Kind::Input && uploads.contains(&key.job.to_string());
        let later = Vec::from_iter(later.into_iter().filter(|key| !is_uploaded(key)));
        for job in BTreeSet::from_iter(later.iter().map(|key| key.job)) {
            let is_missing = loop {
                match self.grid.status(0, &job.to_string()).await {
                    Reply::Missing => break true,
                    Reply::Ok(_) => break false,
                    _ => tokio::time::sleep(RETRY_PAUSE).await,
                }
            };
            notaries.forgotten.extend(later.iter().filter(|key| is_missing && key.job == job));
        }
    }

    pub async fn expect_repair(&self) -> bool {
        let notaries = self.notaries.lock().await;
        self.grid.expect(Recovery::Repair, until(|| async { notaries.notary_under_repair().is_none() })).await
    }
}
