//! Outages in which nothing can be saved. Jobs and uploads must wait them out, however long they last.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::Faults;
use crate::lab::Node;

/// Time for jobs to get under way before an outage, and for the notaries to work again after one.
const CALM: Duration = Duration::from_secs(2);

impl Faults<'_> {
    /// How long [`Self::outages`] takes.
    pub fn outages_last(each: Duration) -> Duration {
        2 * each + 3 * CALM
    }

    /// Takes down all notaries but one, and then fills every notary's disk, if we may mount file systems.
    pub async fn outages(&self, each: Duration) -> Result<bool> {
        let notaries = &mut self.notaries.lock().await.nodes;
        sleep(CALM).await;
        try_join_all(notaries[1..].iter_mut().map(Node::kill)).await?;
        self.note("notary outage", &notaries[1..]);
        sleep(each).await;
        notaries[1..].iter_mut().try_for_each(Node::start)?;
        if self.network.is_some() {
            self.fill_disks(notaries, each).await?;
        }
        Ok(true)
    }

    async fn fill_disks(&self, notaries: &mut [Node], span: Duration) -> Result<()> {
        try_join_all(notaries.iter_mut().map(Node::move_to_small_disk)).await?;
        sleep(CALM).await;
        notaries.iter().try_for_each(Node::fill_disk)?;
        self.note("notary disks full", &*notaries);
        sleep(span).await;
        notaries.iter().try_for_each(Node::free_disk)?;
        sleep(CALM).await;
        notaries.iter_mut().try_for_each(|notary| self.restart_if_crashed(notary))?;
        try_join_all(notaries.iter_mut().map(Node::move_back)).await.map(drop)
    }
}
