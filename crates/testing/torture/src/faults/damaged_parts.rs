//! Damage to a notary's copy of grouped parts.
//!
//! Input has two copies, so this cannot strike while another notary may lose its disk. It is played by itself, under load and the
//! workers' faults.

use anyhow::Result;
use futures::future::try_join_all;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use tokio::time::{Duration, sleep};

use super::{Faults, notaries::STORE, workers::damage};
use crate::{grid::until, inputs::GROUPED_BASES, lab::Node, record::Recovery};

/// How long the damaged copy is the only one within reach, at most.
const ALONE_FOR_MS_MAX: u64 = 6000;

impl Faults<'_> {
    /// Damages one copy of a new dataset, and has that counted. Returns whether the count ended.
    pub async fn damage_grouped_parts(&self, rng: &mut StdRng) -> Result<bool> {
        let nodes = &mut self.notaries.lock().await.nodes;
        let mut dataset = None;
        let making = async { dataset = self.clients.make_grouped_dataset(rng).await };
        let is_made = self.grid.expect(Recovery::Drain, making).await;
        let Some((job, dataset)) = dataset else { return Ok(is_made) };

        let parts = |node: &Node| {
            let files = node.files().into_iter().filter(|it| it.starts_with(format!("{STORE}/{job}/input")));
            Vec::from_iter(files.map(|file| node.dir.join(file)))
        };
        let holders = Vec::from_iter((0..nodes.len()).filter(|&at| !parts(&nodes[at]).is_empty()));
        let mut is_counted = true;
        // A grid that began with one host has one copy.
        if let Some(&victim) = holders.choose(rng).filter(|_| holders.len() > 1) {
            let files = parts(&nodes[victim]);
            let bytes: u64 = files.iter().flat_map(|file| file.metadata()).map(|file| file.len()).sum();
            let kind = if bytes < GROUPED_BASES / 4 { "grouped parts rot" } else { "plain parts rot" };
            if files.iter().filter_map(|file| damage(file, rng)).count() > 0 {
                self.note(kind, [&nodes[victim]]);
            }
            let alone_for = Duration::from_millis(rng.random_range(0..ALONE_FOR_MS_MAX));
            let mut others = Vec::from_iter(
                nodes.iter_mut().enumerate().filter(|(at, _)| *at != victim && holders.contains(at)),
            );
            others.iter_mut().try_for_each(|(_, node)| self.restart_if_crashed(node))?;
            try_join_all(others.iter_mut().map(|(_, node)| node.kill())).await?;
            let returning = async {
                sleep(alone_for).await;
                others.iter_mut().try_for_each(|(_, node)| node.start())
            };
            let counting =
                self.grid.expect(Recovery::Reading, self.clients.count_grouped_dataset(&dataset, rng));
            (is_counted, ()) = tokio::try_join!(async { Ok(counting.await) }, returning)?;
        }
        // Nothing promises that the damage is found before the other copy's disk is lost.
        let delete = format!("dataset delete {dataset}");
        let is_gone = || async {
            self.grid.operate(&delete).await.ok();
            nodes.iter().all(|node| parts(node).is_empty())
        };
        Ok(is_counted && self.grid.expect(Recovery::Erasure, until(is_gone)).await)
    }
}
