//! Asking the other notaries for their lists, of which the last may come far later than the rest.
//!
//! A notary that is told of a missed write is not ready until a survey has ended. One notary with a slow line could then keep all others
//! unready, though a dead one does not. So such a survey goes without the last list, as if its notary were silent. It finds what is
//! missing, since every saved object is on another list too, but it confirms nothing. The next survey waits for all.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Store,
    holdings::{Holdings, HoldingsQuery},
    laggards::LAG_FACTOR,
    params::{LAG_MIN, PING_EVERY},
    peer::PeerStore,
};

impl Store {
    /// The answers of these notaries, in any order. One of them may be left out.
    pub(crate) async fn lists_of(
        &self,
        peers: &[&Arc<PeerStore>],
        query: &HoldingsQuery,
    ) -> Vec<Result<Holdings, Error>> {
        let mut asking = FuturesUnordered::from_iter(peers.iter().map(|it| it.holdings(query, &self.peers)));
        let (began, mut answers) = (Instant::now(), Vec::new());
        loop {
            let is_last = asking.len() == 1 && !answers.is_empty();
            let answer = tokio::select! {
                answer = asking.next() => answer,
                () = self.until_held_up(began.elapsed()), if is_last => None,
            };
            let Some(answer) = answer else { return answers };
            answers.push(answer);
        }
    }

    /// Waits until the last list lags behind others that took so long, and this notary is unready for want of it. One that has yet to
    /// catch up since it started waits for every list.
    async fn until_held_up(&self, others_took: Duration) {
        sleep((LAG_FACTOR * others_took).max(LAG_MIN) - others_took).await;
        while self.health().is_checked || !self.repair_state.lock().unwrap().has_caught_up {
            sleep(PING_EVERY).await;
        }
    }
}
