//! The server side of the protocol between notaries' stores. [`PeerStore`](crate::peer::PeerStore) is the client
//! side.

use std::sync::Arc;

use tokio::sync::Mutex;

use crate::{
    Duplex, Error, Store, Withdrawal,
    wire::{self, StoreReply, StoreRequest},
};

impl Store {
    /// Answers the requests on one stream from another notary, from our own volume alone.
    /// While our disk is hung it hangs up instead, also on requests that are under way.
    pub async fn answer(&self, stream: impl Duplex) -> Result<(), Error> {
        tokio::select! {
            biased;
            why = self.until_withdrawn(|why| matches!(why, Withdrawal::Disk(_))) => Err(Error::Unavailable(why.to_string())),
            answered = self.answer_from_volume(stream) => answered,
        }
    }

    async fn answer_from_volume(&self, stream: impl Duplex) -> Result<(), Error> {
        // The volume takes an object as a stream of its own, which must hand the connection back afterwards.
        let stream = Arc::new(Mutex::new(stream));
        while self.answer_one(&stream).await? {}
        Ok(())
    }

    /// Says whether another request may follow.
    async fn answer_one(&self, stream: &Arc<Mutex<impl Duplex>>) -> Result<bool, Error> {
        let volume = &self.volume;
        let request: StoreRequest = wire::receive(&mut *stream.lock().await).await?;
        let is_bulk = request.is_bulk();
        let reply = match request {
            StoreRequest::Ping { behind, started } => {
                self.peers
                    .iter()
                    .filter(|peer| Some(peer.id) == started)
                    .for_each(|peer| peer.has_restarted());
                if behind {
                    volume.repair_trigger.report();
                }
                Ok(StoreReply::Pong { disk_delay: self.disk.delay() })
            }
            StoreRequest::Put { key, bytes } => volume
                .put(key, wire::receive_object(stream.clone().lock_owned().await, key, bytes))
                .await
                .map(|()| StoreReply::Done),
            StoreRequest::Get(key) => match volume.get(key).await {
                Ok(object) => {
                    let mut to = stream.lock().await;
                    wire::send(&mut *to, &StoreReply::Object { bytes: object.bytes }).await?;
                    return wire::send_object(&mut *to, object, &self.served_bytes).await.map(|()| false);
                }
                Err(error) => Err(error),
            },
            StoreRequest::Confirm { key, bytes } => {
                volume.confirm(key, bytes).await.map(|()| StoreReply::Done)
            }
            StoreRequest::Holdings(jobs) => Ok(StoreReply::Holdings(volume.holdings(jobs).await)),
        };
        let goes_on = is_bulk && reply.is_ok();
        wire::send(&mut *stream.lock().await, &reply.unwrap_or_else(StoreReply::Failed))
            .await
            .map(|()| goes_on)
    }
}
