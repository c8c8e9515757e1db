//! PCs that keep their sessions, and can neither send nor fetch a piece.

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::{rngs::StdRng, seq::SliceRandom};

use super::{Faults, tags};
use crate::network::{DropRule, PacketFilter};

const FIREWALLED_PCS: usize = 2;

impl Faults<'_> {
    /// Cuts some workers off from the notaries and all other workers, and not from the coordinators.
    pub async fn firewall_workers(&self, rng: &mut StdRng) -> Result<PacketFilter> {
        let network = self.network.as_ref().context("firewalls need a network of our own")?;
        let notaries = tags(&self.notaries.lock().await.nodes);
        let mut workers = join_all(self.workers.iter().map(|worker| worker.lock())).await;
        workers.shuffle(rng);
        let victims = || workers.iter().take(FIREWALLED_PCS).map(|node| &**node);
        let all = [tags(workers.iter().map(|node| &**node)), notaries].concat();
        let mut rules = Vec::new();
        for victim in tags(victims()) {
            let others = Vec::from_iter(all.iter().copied().filter(|&tag| tag != victim));
            rules.push(DropRule { from: vec![victim], to: others.clone(), percent: 100 });
            rules.push(DropRule { from: others, to: vec![victim], percent: 100 });
        }
        let cut = network.cut(&rules).await?;
        self.note("workers move no pieces", victims());
        Ok(cut)
    }
}
