//! An operator who changes the grid while it is under load and its hosts fail.
//!
//! The operator keeps the one rule that the documents give for the order, which is that new nodes start last. Otherwise
//! they are careless: they wait for no node, and try the second half of a change as soon as the first is written.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{FaultKind, Faults, random_delay};
use crate::{
    grid::{assay, output, until},
    lab::{LabManifest, Node},
    record::{RecordedEvent, Recovery},
};

/// One change, from its first step to its last.
#[derive(Clone, Copy, Debug)]
pub enum ScheduledChange {
    /// Two more coordinators and two more notaries.
    Grow,
    /// Two of each go, chosen at random.
    Retire,
    TallySecret,
    SigningKey,
    /// The grid key is edited by hand, which must be refused.
    EditKey,
}

impl ScheduledChange {
    /// After these, a grid of one host has had every kind, and has three. All but the first can then be repeated.
    pub const SEQUENCE: [Self; 6] =
        [Self::Grow, Self::TallySecret, Self::Grow, Self::SigningKey, Self::Retire, Self::EditKey];
}

struct ScriptedOperator<'a> {
    faults: &'a Faults<'a>,
    lab: &'a Path,
    /// The coordinators and notaries that have been started.
    nodes: Vec<Node>,
    draining: Vec<String>,
    rng: &'a mut StdRng,
}

impl Faults<'_> {
    /// Makes a change to the lab in `lab`. Returns whether the grid came through it.
    pub async fn change(&self, change: ScheduledChange, lab: &Path, rng: &mut StdRng) -> Result<bool> {
        let (mut coordinators, mut notaries) = (self.coordinators.lock().await, self.notaries.lock().await);
        let nodes = coordinators.drain(..).chain(notaries.nodes.drain(..)).collect();
        let mut operator = ScriptedOperator { faults: self, lab, nodes, draining: Vec::new(), rng };
        let came_through = operator.settle().await && operator.make(change).await? && operator.settle().await;
        let (ours, theirs) = operator.nodes.into_iter().partition(|node| node.role == "coordinator");
        (*coordinators, *notaries) = (ours, super::notaries::NotaryNodes::new(theirs));
        if came_through && matches!(change, ScheduledChange::Grow) {
            self.invite_afresh().await?;
        }
        Ok(came_through)
    }
}

impl ScriptedOperator<'_> {
    async fn make(&mut self, change: ScheduledChange) -> Result<bool> {
        random_delay(self.rng, 4.0).await;
        match change {
            ScheduledChange::Grow => self.grow().await.map(|()| true),
            ScheduledChange::Retire => self.retire().await,
            ScheduledChange::TallySecret => self.rotate("tally-secret").await,
            ScheduledChange::SigningKey => self.rotate("signing-key").await,
            ScheduledChange::EditKey => self.edit_key().await,
        }
    }

    async fn grow(&mut self) -> Result<()> {
        self.order("add --coordinators 2 --notaries 2").await?;
        let mut new = self.read_lab()?;
        new.retain(|node| self.nodes.iter().all(|old| old.name != node.name));
        self.faults.note("hosts added", &new);
        self.install(None).await?;
        new.shuffle(self.rng);
        for mut node in new {
            node.adopt(self.lab, self.faults.network.as_ref()).await?;
            self.nodes.push(node);
            self.perhaps_inject().await?;
        }
        // Faults pick their victims by their places among the URLs.
        let listed = self.read_lab()?;
        self.nodes.sort_by_key(|node| listed.iter().position(|it| it.name == node.name));
        Ok(())
    }

    async fn retire(&mut self) -> Result<bool> {
        for role in ["coordinator", "notary"] {
            let nodes: Vec<_> = self.nodes.iter().filter(|node| node.role == role).collect();
            self.draining.extend(nodes.sample(self.rng, 2).map(|node| node.name.clone()));
        }
        self.order(&format!("drain {}", self.draining.join(" "))).await?;
        self.faults
            .note("hosts drained", self.nodes.iter().filter(|node| self.draining.contains(&node.name)));
        if !self.install_and_then("remove").await? {
            return Ok(false);
        }
        let draining = std::mem::take(&mut self.draining);
        for mut node in self.nodes.extract_if(.., |node| draining.contains(&node.name)) {
            node.kill().await?;
        }
        self.read_lab()?;
        // Every object is said to have all its copies. If that was said too soon, this loses the last one of some.
        let notary = self.nodes.iter_mut().find(|node| node.role == "notary").context("no notary is left")?;
        self.faults.inject(notary, FaultKind::Wipe, self.rng).await?.heal(notary).await?;
        self.install(None).await.map(|_| true)
    }

    /// Afterwards one node comes back for a while with the settings that it had before.
    async fn rotate(&mut self, secret: &str) -> Result<bool> {
        let stale = self.rng.random_range(0..self.nodes.len());
        let file = self.nodes[stale].option("--config")?.clone();
        let old_settings = fs::read(&file)?;
        self.order(&format!("rotate {secret}")).await?;
        self.faults.note(&format!("{secret} rotated"), []);
        if !self.install_and_then("finish-rotation").await? {
            return Ok(false);
        }
        self.install(None).await?;
        self.faults.note("back with old settings", [&self.nodes[stale]]);
        for settings in [old_settings, fs::read(&file)?] {
            self.nodes[stale].kill().await?;
            fs::write(&file, settings)?;
            self.nodes[stale].start()?;
            random_delay(self.rng, 12.0).await;
        }
        Ok(true)
    }

    /// Edits the grid key, which must be refused. The nodes are restarted either way, so an accepted edit would stop every worker.
    async fn edit_key(&mut self) -> Result<bool> {
        let file = self.lab.join("config/grid.toml");
        let settings = fs::read_to_string(&file)?;
        let line =
            settings.lines().find(|line| line.starts_with("grid_key")).context("there is no grid_key")?;
        fs::write(&file, settings.replacen(line, &format!("grid_key = \"{}\"", "ab".repeat(32)), 1))?;
        let refusal = self.order("reconfigure").await.err();
        fs::write(&file, &settings)?;
        self.faults.note("grid key edited", []);
        let done = refusal.is_some_and(|why| why.to_string().contains("grid_key has changed"));
        self.faults.grid.record.note(RecordedEvent::Awaited { what: Recovery::Change, done });
        self.install(None).await.map(|_| done)
    }

    /// Installs the first half of a change, and gives the order for its `second` as soon as that is accepted.
    async fn install_and_then(&mut self, second: &str) -> Result<bool> {
        if self.install(Some(second)).await? {
            return Ok(true);
        }
        let is_accepted = || async { self.order(second).await.is_ok() };
        Ok(self.faults.grid.expect(Recovery::Change, until(is_accepted)).await)
    }

    /// Restarts the nodes in a random order. Stops, and returns true, if the order `next` is accepted on the way.
    async fn install(&mut self, next: Option<&str>) -> Result<bool> {
        let mut positions: Vec<_> = (0..self.nodes.len()).collect();
        positions.shuffle(self.rng);
        for position in positions {
            if let Some(next) = next
                && self.order(next).await.is_ok()
            {
                return Ok(true);
            }
            let node = &mut self.nodes[position];
            self.faults.inject(node, FaultKind::Kill, self.rng).await?.heal(node).await?;
            self.perhaps_inject().await?;
        }
        Ok(false)
    }

    async fn perhaps_inject(&mut self) -> Result<()> {
        random_delay(self.rng, 2.0).await;
        if self.rng.random_bool(0.6) {
            return Ok(());
        }
        let position = self.rng.random_range(0..self.nodes.len());
        let may_lose_disk = self.has_a_disk_to_spare(&self.nodes[position].role).await;
        let fault = self.faults.any_fault(self.rng, |fault| may_lose_disk || !fault.loses_disk());
        let node = &mut self.nodes[position];
        let active = self.faults.inject(node, fault, self.rng).await?;
        self.faults.note(&format!("{} {fault:?} during a change", node.role), [&*node]);
        random_delay(self.rng, 4.0).await;
        active.heal(node).await
    }

    /// By what `cluster status` says, which is all that an operator has to go by.
    async fn has_a_disk_to_spare(&self, role: &str) -> bool {
        let Some(status) = self.faults.grid.cluster_status().await else { return false };
        let listed = |list: &str| status[list].as_array().cloned().unwrap_or_default();
        if role == "notary" {
            return listed("notaries").len() >= 3 && status["store"]["all_copies"] == true;
        }
        let voters: Vec<_> =
            listed("coordinators").into_iter().filter(|node| node["votes"] == true).collect();
        voters.len() >= 3 && voters.iter().all(|node| node["state"] == "ready" || node["state"] == "leader")
    }

    /// Waits until every coordinator is ready, and every object has all its copies.
    async fn settle(&self) -> bool {
        let grid = self.faults.grid;
        let ready = join_all((0..grid.coordinators()).map(|via| until(move || grid.is_ready(via))));
        let all_copies =
            || async { grid.cluster_status().await.is_some_and(|it| it["store"]["all_copies"] == true) };
        grid.expect(Recovery::Rejoin, ready).await && grid.expect(Recovery::Repair, until(all_copies)).await
    }

    async fn order(&self, words: &str) -> Result<()> {
        output(assay("lab change").arg(self.lab).args(words.split(' '))).await.map(drop)
    }

    /// Gives the clients the coordinators that the lab now has, and returns all its trusted nodes.
    fn read_lab(&self) -> Result<Vec<Node>> {
        let LabManifest { api, nodes, .. } = LabManifest::read(self.lab)?;
        self.faults.grid.move_to(api);
        Ok(nodes.into_iter().filter(|node| node.role != "worker").collect())
    }
}
