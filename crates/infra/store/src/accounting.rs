//! What a notary must know of its store, in order to hold that against the ledger's grants.

use std::sync::atomic::Ordering::Relaxed;

use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::JobId;
use futures::future::join_all;

use crate::{
    Error, Kind, Store,
    holdings::{HoldingsQuery, ListScope},
    peer::OWN_SITE,
};

impl Store {
    /// The notary with the lowest id at this one's site.
    pub fn first_of_site(&self) -> NodeId {
        self.peers
            .iter()
            .filter(|peer| peer.site == OWN_SITE)
            .map(|peer| peer.id())
            .fold(self.me, NodeId::min)
    }

    /// The objects that this notary's own volume has of a job.
    pub async fn objects_here(&self, job: JobId, kind: Kind) -> Result<Vec<PieceRef>, Error> {
        self.volume.names(job, kind).await
    }

    /// How many rounds of garbage collection have begun.
    pub fn collections(&self) -> usize {
        self.collections.load(Relaxed)
    }

    /// Whether a notary does not answer whose share has not yet passed to the others.
    pub async fn awaits_a_notary(&self) -> bool {
        let query = HoldingsQuery { jobs: Vec::new(), scope: ListScope::Input };
        let query = &query;
        let peers = self.peers.iter().filter(|peer| !peer.presence.is_written_off());
        let are_away = peers.map(|peer| async move {
            tokio::select! {
                answer = peer.holdings(query, &[]) => answer.is_err(),
                () = peer.presence.until_silent() => true,
            }
        });
        join_all(are_away).await.contains(&true)
    }
}
