//! Faults of the notaries.
//!
//! Any number may be down, but only one may be short of its copies. We watch its folder to know when it has them back.

use std::collections::BTreeSet;

use anyhow::Result;
use assay_store::{Key, Kind};
use rand::{RngExt, rngs::StdRng};
use serde_json::Value;
use tokio::time::Instant;

use super::{Faults, Harm, linger};
use crate::{
    grid::until,
    lab::Node,
    record::{Event, Recovery},
};

/// The folder, within a notary's, of the objects that must not be lost.
const STORE: &str = "store";

pub(super) struct Notaries {
    pub nodes: Vec<Node>,
    /// The notary that last lost its disk, and the objects that the others had when it came back.
    debt: Option<(usize, BTreeSet<Key>)>,
}

impl Notaries {
    pub fn new(nodes: Vec<Node>) -> Self {
        Self { nodes, debt: None }
    }

    /// The notary that still lacks a copy of an object which another has.
    fn debtor(&self) -> Option<usize> {
        let (debtor, owed) = self.debt.as_ref()?;
        let held: Vec<_> = self.nodes.iter().map(stored).collect();
        let lacks = |key: &Key| {
            let copies = held.iter().filter(|keys| keys.contains(key)).count();
            // The input is promised two copies, wherever they lie. None at all means that its job has ended.
            if key.kind == Kind::Input {
                copies == 1
            } else {
                (1..3).contains(&copies) && !held[*debtor].contains(key)
            }
        };
        owed.iter().any(lacks).then_some(*debtor)
    }
}

fn stored(node: &Node) -> BTreeSet<Key> {
    assay_store::inventory(&node.dir.join(STORE))
}

impl Faults<'_> {
    pub(super) async fn harm_notaries(&self, end: Instant, mut rng: StdRng) -> Result<()> {
        let (notaries, rng) = (&mut *self.notaries.lock().await, &mut rng);
        while Instant::now() < end {
            linger(rng, 8.0).await;
            if rng.random_bool(0.08) {
                self.kill_notaries(&mut notaries.nodes, rng).await?;
            } else if rng.random_bool(0.08) {
                self.replace_every_disk(notaries).await?;
            } else if rng.random_bool(0.2) {
                self.disable_notary(&mut notaries.nodes, rng).await?;
            } else {
                self.harm_notary(notaries, rng).await?;
            }
        }
        Ok(())
    }

    async fn harm_notary(&self, notaries: &mut Notaries, rng: &mut StdRng) -> Result<()> {
        let victim = rng.random_range(0..notaries.nodes.len());
        let may_lose_disk = notaries.debtor().is_none_or(|debtor| debtor == victim);
        let harm = self.any_harm(rng, |harm| may_lose_disk || !harm.loses_disk());
        let wound = self.inflict(&mut notaries.nodes[victim], harm, rng).await?;
        self.note(&format!("notary {harm:?}"), [&notaries.nodes[victim]]);
        linger(rng, 8.0).await;
        wound.heal(&mut notaries.nodes[victim]).await?;
        if harm.loses_disk() {
            // A save that had counted the lost copy has landed its other one by then.
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            let owed = notaries.nodes.iter().flat_map(stored).collect();
            notaries.debt = Some((victim, owed));
        }
        Ok(())
    }

    /// The runbook, done by an operator who believes `cluster status` and nothing else. If that speaks too soon,
    /// results are gone, which the clients find out.
    async fn replace_every_disk(&self, notaries: &mut Notaries) -> Result<()> {
        let all_copies = || async {
            self.grid.cluster_status().await.is_some_and(|status| status["store"]["all_copies"] == true)
        };
        self.note("every notary's disk replaced", &notaries.nodes);
        for node in &mut notaries.nodes {
            if !self.grid.expect(Recovery::Repair, until(all_copies)).await {
                return Ok(());
            }
            self.revive(node)?;
            node.kill().await?;
            node.wipe()?;
            node.start()?;
        }
        self.grid.expect(Recovery::Repair, until(all_copies)).await;
        notaries.debt = None;
        Ok(())
    }

    /// Leaves a notary running and answering HTTP, with a hung disk or without its peers, until the status shows it.
    async fn disable_notary(&self, nodes: &mut [Node], rng: &mut StdRng) -> Result<()> {
        let node = &mut nodes[rng.random_range(0..nodes.len())];
        self.revive(node)?;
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
        let endure = async |rng: &mut StdRng| {
            self.grid.expect(Recovery::Withdrawal, until(is_shown)).await;
            linger(rng, 8.0).await;
        };
        if let Some(disk) = node.disk.as_mut().filter(|_| rng.random_bool(0.7)) {
            self.grid
                .record
                .note(Event::Fault { kind: "notary's disk hung".into(), nodes: vec![name.clone()] });
            disk.freeze()?;
            endure(rng).await;
            disk.thaw()?;
        } else if self.network.is_some() {
            self.note("notary cut off", [&*node]);
            let wound = self.inflict(node, Harm::Isolate, rng).await?;
            endure(rng).await;
            wound.heal(node).await?;
        }
        Ok(())
    }

    async fn kill_notaries(&self, nodes: &mut [Node], rng: &mut StdRng) -> Result<()> {
        let mut wounds = Vec::new();
        for node in nodes.iter_mut() {
            wounds.push(self.inflict(node, Harm::Kill, rng).await?);
        }
        self.note("all notaries killed", &*nodes);
        for (node, wound) in nodes.iter_mut().zip(wounds) {
            linger(rng, 2.0).await;
            wound.heal(node).await?;
        }
        Ok(())
    }

    pub async fn expect_repair(&self) -> bool {
        let notaries = self.notaries.lock().await;
        self.grid.expect(Recovery::Repair, until(|| async { notaries.debtor().is_none() })).await
    }
}
