//! Restoring copies. Each notary pulls what it owns and lacks, so an empty disk, an old one, a rotten file and a
//! missed write are all one case. It copies only what the ledger says is still needed.

use std::{collections::BTreeSet, time::Duration};

use assay_commit::Hash;
use assay_dataflow::JobId;
use futures::{
    StreamExt,
    future::{ready, try_join_all},
    stream,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, Key, Kind, Needs, Store, peer::Peer, store::Effort};

/// Repair starts when damage is noticed. This is for damage that nobody noticed.
const REPAIR_EVERY: Duration = Duration::from_secs(3600);
/// A round lists whole folders. Resting for a multiple of its length keeps that to a small share of the time.
const REST_FACTOR: u32 = 10;
const REST_MIN: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(60);
/// Small shards wait mostly for their syncs, which those that are copied at once can share.
const COPIES_AT_ONCE: usize = 16;
/// Small jobs wait mostly for round trips. 4 × 16 copies leave half of a connection's streams to running jobs.
const JOBS_AT_ONCE: usize = 4;
/// Every copy is read back at start-up, and then this often.
const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3600);

impl Store {
    pub(crate) async fn keep_repairing(&self, needs: &dyn Needs) {
        let mut backoff = REST_MIN;
        while !self.peers.is_empty() {
            let began = Instant::now();
            if let Err(error) = self.repair(needs).await {
                tracing::info!(%error, "some copies are not restored yet");
                // A round that failed was long from waiting for the dead, which earns no rest.
                sleep(backoff).await;
                backoff = REST_MAX.min(backoff * 2);
            } else {
                backoff = REST_MIN;
                sleep((began.elapsed() * REST_FACTOR).clamp(REST_MIN, REST_MAX)).await;
                timeout(REPAIR_EVERY, self.volume.damaged.notified()).await.ok();
            }
        }
    }

    /// One round of repair of our own volume. A silent notary's return starts another.
    pub async fn repair(&self, needs: &dyn Needs) -> Result<(), Error> {
        let mut outcome = Ok(());
        for peer in self.peers.iter().filter(|peer| !peer.is_silent()) {
            outcome = outcome.and(self.repair_from(peer, needs).await);
        }
        outcome
    }

    /// A job that cannot be listed or restored holds up no other. A peer that falls silent is asked no more.
    async fn repair_from(&self, peer: &Peer, needs: &dyn Needs) -> Result<(), Error> {
        let repair = |job| async move {
            let lacking = try_join_all(Kind::ALL.map(|kind| self.lacking(peer, job, kind))).await?.concat();
            self.restore(lacking, needs).await
        };
        stream::iter(peer.jobs().await?)
            .take_while(|_| ready(!peer.is_silent()))
            .map(repair)
            .buffer_unordered(JOBS_AT_ONCE)
            .fold(Ok(()), |outcome, restored| ready(outcome.and(restored)))
            .await
    }

    /// What `peer` has of a job that we should have too.
    async fn lacking(&self, peer: &Peer, job: JobId, kind: Kind) -> Result<Vec<Key>, Error> {
        let theirs = peer.names(job, kind).await?;
        let ours: BTreeSet<Hash> = self.volume.names(job, kind).await?.into_iter().collect();
        let lacks =
            |key: &Key| self.volume.is_rotten(*key) || (!ours.contains(&key.name) && self.owns(key.name));
        Ok(theirs.into_iter().map(|name| kind.key(job, name)).filter(lacks).collect())
    }

    async fn restore(&self, mut keys: Vec<Key>, needs: &dyn Needs) -> Result<(), Error> {
        let Some(&Key { job, .. }) = keys.first() else { return Ok(()) };
        let wanted = self.wanted(job, needs).await?;
        keys.retain(|&key| wanted.contains(key));
        if keys.is_empty() {
            return Ok(());
        }
        tracing::info!(%job, objects = keys.len(), "restoring copies");
        stream::iter(keys)
            .map(|key| self.first_good(key, Effort::Brief, move |object| self.volume.put(key, object)))
            .buffer_unordered(COPIES_AT_ONCE)
            .fold(Ok(()), |outcome, copied| async { outcome.and(copied) })
            .await
    }

    pub(crate) async fn keep_scrubbing(&self) {
        // With no peers there is nothing to repair from, and a bucket looks after itself.
        while !self.peers.is_empty() {
            if let Err(error) = self.scrub().await {
                tracing::warn!(%error, "cannot check the stored copies");
            }
            sleep(SCRUB_EVERY).await;
        }
    }

    /// Reads every copy on our own volume, so that the rotten ones are noticed before they are the last.
    pub async fn scrub(&self) -> Result<(), Error> {
        let mut outcome = Ok(());
        for job in self.volume.jobs().await? {
            for kind in Kind::ALL {
                outcome = outcome.and(self.scrub_kind(job, kind).await);
            }
        }
        outcome
    }

    async fn scrub_kind(&self, job: JobId, kind: Kind) -> Result<(), Error> {
        for name in self.volume.names(job, kind).await? {
            let key = kind.key(job, name);
            match self.volume.get(key).await {
                // The volume takes note of a failure.
                Ok(object) => drop(object.drain().await),
                Err(Error::Missing(_)) => {}
                Err(error) => self.volume.distrust(key, &error),
            }
        }
        Ok(())
    }
}
