//! What a notary's store offers to the other notaries. [`PeerStore`](crate::peer::PeerStore) is the calling side.
//!
//! | Request | Answer |
//! |---|---|
//! | `PUT /store/objects/JOB/KIND/NAME` | Nothing, once the object is checked against its name, and synced. |
//! | `POST` of the same | Likewise, but it is fetched from the notary that the body names. |
//! | `GET` of the same | The object, or the [`Excerpt`] that a header names. A copy that fails its check breaks off before its last byte. |
//! | `HEAD` of the same | Its length, once the copy has been read through and found good and durable. |
//! | `POST /store/copies` | The good copies of each of some jobs, as a stream: see [`holdings`](mod@holdings). |
//! | `POST /store/jobs` | The jobs of which it has anything. |
//! | `POST /store/sending` | The objects that this notary is writing to the caller just now. |
//! | `POST /store/receiving` | Whether the caller's write of an object is under way here. |
//! | `POST /store/finalized` | Whether this notary has a record that a job was finalized. |
//! | `POST /store/witness` | Like `HEAD`, but refused if this notary may be about to give that copy up. |
//! | `POST /store/departures` | A number that changes whenever it gives up a copy of one of some jobs. |
//! | `POST /store/failed-reads` | From format 7, how often its disk has [failed to read](crate::failed_reads) each of some jobs. |
//! | `POST /store/lag` | Whether this notary has withdrawn, now that the caller has said whether it [lags](crate::laggards). |
//! | `POST /store/ping` | A [`Pong`]. |
//! | `POST /store/taken-in` | With a bucket, whether this notary has [copied its stores into it](crate::incoming). |
//! | `POST /store/reaches-bucket` | With a bucket, whether that [answers this notary promptly](crate::bucket_probe). |
//!
//! Every answer comes from this notary's own volume. Only the other notaries may ask: a stranger could not forge an
//! object, but could read any job's data, or fill the disk.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_https::{Caller, Postcard, only_for};
use axum::{
    Router,
    body::Body,
    extract::{FromRequestParts, Path, Request, State},
    http::{HeaderMap, StatusCode, header::CONTENT_LENGTH, request::Parts},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use futures::{StreamExt, TryStreamExt};

use crate::{
    Error, Excerpt, Key, Store, Withdrawal,
    body::{IncomingObject, length},
    holdings::{self, HoldingsQuery},
    laggards::{Complaint, LagAnswer},
    peer::PeerStore,
    surplus::WitnessQuery,
    wire::{
        DEPARTURES, FAILED_READS, FINALIZED, HOLDINGS, JOBS, LAG, OBJECTS, OLD_SETTINGS, PING, Ping,
        PingKind, Pong, RECEIVING, REVISION, SENDING, WITNESS, WRITTEN_OFF, revision,
    },
};

impl Store {
    /// The routes to serve to other nodes. They refuse every key but those of the other notaries.
    pub fn routes(self: &Arc<Self>) -> Router {
        let routes = Router::new()
            .route(&format!("{OBJECTS}/{{*key}}"), get(read).put(write).post(copy).head(confirm))
            .route(HOLDINGS, post(holdings))
            .route(JOBS, post(jobs))
            .route(SENDING, post(sending))
            .route(RECEIVING, post(receiving))
            .route(FINALIZED, post(finalized))
            .route(WITNESS, post(witness))
            .route(DEPARTURES, post(departures))
            .route(FAILED_READS, post(failed_reads))
            .route(LAG, post(lag))
            .route(PING, post(ping))
            .route_layer(from_fn_with_state(self.clone(), unless_disk_is_unusable))
            .with_state(self.clone());
        let store = self.clone();
        only_for(move |caller| store.peer(caller).is_ok(), routes).merge(self.bucket_routes())
    }

    fn peer(&self, id: NodeId) -> Result<&Arc<PeerStore>, Error> {
        let peer = self.peers.iter().find(|peer| peer.id() == id);
        peer.ok_or_else(|| Error::Unavailable(OLD_SETTINGS.into()))
    }

    async fn until_disk_is_unusable(self: Arc<Self>) -> Withdrawal {
        self.until_withdrawn(|why| matches!(why, Withdrawal::Disk(_) | Withdrawal::OtherIncarnation(_))).await
    }
}

/// A notary whose disk hangs, or is of another incarnation, refuses everything, also requests that are under way, so that it looks dead.
async fn unless_disk_is_unusable(State(store): State<Arc<Store>>, request: Request, next: Next) -> Response {
    tokio::select! {
        biased;
        why = store.until_disk_is_unusable() => Error::Unavailable(why.to_string()).into_response(),
        response = next.run(request) => response,
    }
}

async fn write(
    State(store): State<Arc<Store>>,
    caller: Caller,
    key: Key,
    request: Request,
) -> Result<(), Error> {
    let (bytes, peer) = (length(request.headers())?, store.peer(caller.id)?);
    let (_write, timed) = (peer.receiving.begin(key), peer.arrival_times.begin(bytes));
    let body = Body::from_stream(peer.link.down.pace(request.into_body().into_data_stream()));
    let incoming = IncomingObject::new(bytes, body);
    // Only pings can tell a writer that has paused from one that is slow.
    let outcome = tokio::select! {
        outcome = store.volume.put(key, incoming.object(key)) => outcome.map(|()| timed.finish()),
        never = peer.keep_doubting() => match never {},
    };
    // Answering in mid-body would reset the connection, and the writer would never learn that our disk is full.
    incoming.skip_the_rest().await;
    outcome
}

async fn copy(
    State(store): State<Arc<Store>>,
    key: Key,
    Postcard(from): Postcard<NodeId>,
) -> Result<(), Error> {
    store.volume.put(key, store.peer(from)?.get(key).await?).await
}

async fn read(
    State(store): State<Arc<Store>>,
    caller: Caller,
    key: Key,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Error> {
    let object =
        store.volume.get_of(key, Excerpt::asked_in(&headers)).await.map_err(|error| match error {
            // The reader would add such answers up to a loss.
            Error::Missing(_) | Error::Corrupt(_) if revision(&headers) < store.revision => {
                Error::Unavailable(OLD_SETTINGS.into())
            }
            other => other,
        })?;
    let chunks =
        store.peer(caller.id)?.link.up.pace(object.chunks).take_until(store.clone().until_disk_is_unusable());
    let counted =
        chunks.inspect_ok(move |chunk| _ = store.served_bytes.fetch_add(chunk.len() as u64, Relaxed));
    Ok(([(CONTENT_LENGTH, object.bytes)], Body::from_stream(counted)))
}

async fn confirm(State(store): State<Arc<Store>>, key: Key) -> Result<impl IntoResponse, Error> {
    Ok([(CONTENT_LENGTH, store.volume.confirm(key).await?)])
}

async fn holdings(
    State(store): State<Arc<Store>>,
    Postcard(query): Postcard<HoldingsQuery>,
) -> impl IntoResponse {
    let frames =
        holdings::send(store.volume.clone(), query).take_until(store.clone().until_disk_is_unusable());
    let written_off = store.peers.iter().filter(|peer| peer.presence.is_written_off());
    let written_off: Vec<_> = written_off.map(|peer| peer.id().to_string()).collect();
    (
        [(REVISION, store.revision.to_string()), (WRITTEN_OFF, written_off.join(","))],
        Body::from_stream(frames),
    )
}

async fn jobs(State(store): State<Arc<Store>>, _: Postcard<()>) -> Result<Postcard<Vec<JobId>>, Error> {
    store.volume.jobs().await.map(Postcard)
}

async fn sending(State(store): State<Arc<Store>>, caller: Caller, _: Postcard<()>) -> Postcard<Vec<Key>> {
    Postcard(store.peer(caller.id).map(|peer| peer.sending.keys()).unwrap_or_default())
}

async fn receiving(
    State(store): State<Arc<Store>>,
    caller: Caller,
    Postcard(key): Postcard<Key>,
) -> Result<Postcard<bool>, Error> {
    Ok(Postcard(store.peer(caller.id)?.receiving.has(key)))
}

async fn finalized(
    State(store): State<Arc<Store>>,
    Postcard(job): Postcard<JobId>,
) -> Result<Postcard<bool>, Error> {
    Ok(Postcard(!store.volume.finalization_names(job).await?.is_empty()))
}

async fn witness(
    State(store): State<Arc<Store>>,
    Postcard(query): Postcard<WitnessQuery>,
) -> Result<Postcard<Option<u64>>, Error> {
    store.witness(query).await.map(Postcard)
}

async fn departures(
    State(store): State<Arc<Store>>,
    Postcard(jobs): Postcard<Vec<JobId>>,
) -> Result<Postcard<Option<u64>>, Error> {
    store.own_departures(&jobs).map(Postcard)
}

async fn failed_reads(
    State(store): State<Arc<Store>>,
    Postcard(jobs): Postcard<Vec<JobId>>,
) -> Result<Postcard<Vec<Option<u64>>>, Error> {
    store.own_failed_reads(&jobs).await.map(Postcard)
}

async fn lag(
    State(store): State<Arc<Store>>,
    caller: Caller,
    Postcard(complaint): Postcard<Option<Complaint>>,
) -> Result<Postcard<LagAnswer>, Error> {
    Ok(Postcard(store.hear_of_lag(store.peer(caller.id)?, complaint)))
}

async fn ping(State(store): State<Arc<Store>>, caller: Caller, ping: Postcard<Ping>) -> Postcard<Pong> {
    let Postcard(Ping { is_behind, has_started, kind, silent }) = ping;
    if let Ok(peer) = store.peer(caller.id) {
        peer.presence.pinged_us();
        if kind == PingKind::Call {
            peer.presence.owe_a_ping();
        }
        if has_started {
            peer.presence.has_restarted();
        }
    }
    silent.into_iter().flat_map(|id| store.peer(id)).for_each(|peer| peer.presence.doubt());
    if is_behind {
        store.volume.repair_trigger.report();
    }
    let is_undialled = store.withdrawal() == Some(crate::Withdrawal::Undialled);
    Postcard(Pong { disk_delay: store.disk.delay(), share: store.share_to_tell(), is_undialled })
}

impl<S: Send + Sync> FromRequestParts<S> for Key {
    type Rejection = StatusCode;

    async fn from_request_parts(request: &mut Parts, state: &S) -> Result<Self, StatusCode> {
        let path = Path::<String>::from_request_parts(request, state).await;
        path.ok().and_then(|Path(path)| Self::from_path(&path)).ok_or(StatusCode::BAD_REQUEST)
    }
}

/// `Missing` and `Corrupt` have statuses that no router gives by itself. A plain 404 could also mean an unknown route, and
/// must never add up to a report that data is lost.
const MISSING: StatusCode = StatusCode::GONE;
const CORRUPT: StatusCode = StatusCode::UNPROCESSABLE_ENTITY;
const FULL: StatusCode = StatusCode::INSUFFICIENT_STORAGE;

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        match self {
            Self::Missing(_) => MISSING.into_response(),
            Self::Corrupt(_) => CORRUPT.into_response(),
            Self::Full => FULL.into_response(),
            Self::Unavailable(why) => (StatusCode::SERVICE_UNAVAILABLE, why).into_response(),
        }
    }
}

impl Error {
    /// The error that another notary meant, when a request about `key` failed.
    pub(crate) fn about(key: Key, failure: assay_https::Error) -> Self {
        match failure {
            assay_https::Error::Refused { status: MISSING, .. } => Self::Missing(key),
            assay_https::Error::Refused { status: CORRUPT, .. } => Self::Corrupt(key),
            assay_https::Error::Refused { status: FULL, .. } => Self::Full,
            other => other.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stores_requests_keep_their_released_format() {
        use assay_schema::{Schema, VersionedBy};
        Schema::default()
            .with::<Ping>("ping")
            .with::<HoldingsQuery>("holdings query")
            .with::<holdings::HoldingsFrame>("holdings")
            .check("store", VersionedBy::Format);
    }
}
