//! Requests to another notary's [routes](crate::routes).
//!
//! A request fails when its connection closes, or when it has made no progress for a [`LEASE`]. Nobody waits that long for
//! a frozen notary, since a [`QuorumRequest`](crate::quorum::QuorumRequest) asks another as soon as it is silent.

use std::{
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::{NodeId, Piece};
use assay_dataflow::JobId;
use assay_https::Client;
use assay_limits::Link;
use assay_liveness::LEASE;
use assay_protocol::Peer;
use axum::{
    body::Body,
    http::{Method, Request, header::CONTENT_LENGTH},
};
use futures::TryStreamExt;
use tokio::{
    sync::{Mutex, Notify, Semaphore, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    Error, Excerpt, Key, Object,
    arriving::{self, Sending},
    body::{IncomingObject, length},
    holdings::{self, Holdings, HoldingsQuery},
    laggards::{Complaint, LagAnswer, WriteTimes},
    params::{PING_EVERY, REDIAL_AFTER, SUSPECT_AFTER},
    presence::Presence,
    surplus::WitnessQuery,
    wire::{
        DEPARTURES, FAILED_READS, FINALIZED, HOLDINGS, JOBS, LAG, OBJECTS, PING, Ping, Pong, RECEIVING,
        REVISION, SENDING, WITNESS, WRITTEN_OFF, revision,
    },
};

/// Each request that waits for its answer has a connection to itself. This many small objects still share one sync.
const REQUESTS_AT_ONCE: usize = 64;
/// What the sockets at both ends of a connection may hold.
const BUFFERED_BYTES_MAX: u64 = 10 << 20;
/// About the most uploads and copies that take turns on a notary's link.
const STREAMS_ON_LINK_MAX: u64 = 256;
/// Once over a connection that we kept, and once over a new one.
const SENDINGS_MAX: usize = 2;
const PONG_BYTES_MAX: usize = 32;
/// Room for 1.6 million, which is more than the ledger can list.
const JOBS_BYTES_MAX: usize = 16 << 20;

/// Another notary's part of the store, as this notary sees it.
pub(crate) struct PeerStore {
    pub sending: Sending,
    /// Its writes to us.
    pub receiving: Sending,
    pub write_times: WriteTimes,
    /// The times of its writes to us.
    pub arrival_times: WriteTimes,
    peer: Peer,
    /// It is replaced when its connections are found dead.
    clients: watch::Sender<Client>,
    redialling: Mutex<()>,
    asking_after_a_write: Mutex<()>,
    pub site: usize,
    /// What limits copies to and from it: our link, or within our own site, nothing.
    pub link: Link,
    turns: Semaphore,
    pub presence: Presence,
    /// The bytes of objects that we have written to it.
    pub sent_bytes: AtomicU64,
    /// The revision of our settings, which goes with every read.
    pub own_revision: AtomicU64,
    /// Whether its settings were newer than ours when it last listed its copies.
    is_ahead: AtomicBool,
}

impl PeerStore {
    pub fn new(peer: Peer, client: Client, site: usize, link: Link) -> Self {
        let turns = Semaphore::new(REQUESTS_AT_ONCE);
        Self {
            sending: Sending::default(),
            receiving: Sending::default(),
            write_times: WriteTimes::default(),
            arrival_times: WriteTimes::default(),
            peer,
            clients: watch::Sender::new(client),
            redialling: Mutex::default(),
            asking_after_a_write: Mutex::default(),
            site,
            link,
            turns,
            presence: Presence::new(),
            sent_bytes: AtomicU64::new(0),
            own_revision: AtomicU64::new(0),
            is_ahead: AtomicBool::new(false),
        }
    }

    fn client(&self) -> Client {
        self.clients.borrow().clone()
    }

    pub fn id(&self) -> NodeId {
        self.peer.id
    }

    pub fn is_silent(&self) -> bool {
        self.presence.is_silent()
    }

    /// Whether it may know of notaries that we do not.
    pub fn is_ahead(&self) -> bool {
        self.is_ahead.load(Relaxed)
    }

    /// Returns once the object is synced there.
    pub async fn put(self: &Arc<Self>, key: Key, piece: &Piece) -> Result<(), Error> {
        let _write = self.sending.begin(key);
        for _ in 0..SENDINGS_MAX {
            let timed = self.write_times.begin(piece.name().bytes);
            if self.send_object(key, Object::from_piece(piece)).await? {
                timed.finish();
                return Ok(());
            }
        }
        Err(Error::Unavailable("writes do not reach another notary".into()))
    }

    /// Returns false if the request has gone astray.
    async fn send_object(self: &Arc<Self>, key: Key, object: Object) -> Result<bool, Error> {
        let (progress, is_taken) = (Arc::new(Notify::new()), Arc::new(AtomicBool::new(false)));
        let (this, taken, flag) = (self.clone(), progress.clone(), is_taken.clone());
        let chunks = self.link.up.pace(object.chunks).inspect_ok(move |chunk| {
            this.sent_bytes.fetch_add(chunk.len() as u64, Relaxed);
            flag.store(true, Relaxed);
            taken.notify_one();
        });
        let mut request = object_request(Method::PUT, key, Body::from_stream(chunks));
        request.headers_mut().insert(CONTENT_LENGTH, object.bytes.into());
        let client = self.client();
        let sending = async {
            tokio::select! {
                biased;
                answer = client.send(&self.peer, request) => answer.map(|_| true),
                () = self.until_astray(key) => Ok(false),
            }
        };
        let answer = tokio::select! {
            answer = self.wait(Box::pin(sending), &progress) => answer,
            never = self.vouch_for_reading(object.bytes, &progress, &is_taken) => match never {},
        };
        answer.map_err(|failure| Error::about(key, failure))
    }

    /// A firewall may have forgotten the connection of a slow write, or the link may be full, and then sending it again would
    /// only fill it further. So the other notary is asked, over a new connection. It is asked twice, in case it has just woken.
    async fn until_astray(&self, key: Key) {
        for pause in [SUSPECT_AFTER, PING_EVERY] {
            sleep(pause).await;
            let turn = self.asking_after_a_write.lock().await;
            let answer =
                timeout(SUSPECT_AFTER, self.client().apart().call(&self.peer, RECEIVING, &key, 1)).await;
            drop(turn);
            if !matches!(answer, Ok(Ok(false))) {
                return pending().await;
            }
        }
        self.forget_connections();
    }

    /// Has it fetch the object from `holder`, and returns once it is synced.
    pub async fn copy_from(&self, key: Key, holder: NodeId) -> Result<(), Error> {
        let body = Body::from(postcard::to_stdvec(&holder).expect("a key always encodes"));
        let request = object_request(Method::POST, key, body);
        let answer = self.wait(self.client().send(&self.peer, request), &Notify::new()).await;
        answer.map(drop).map_err(|failure| Error::about(key, failure))
    }

    /// Under a limit on the notaries' links, an object can lie in the sockets' buffers for long, while the other notary reads it at
    /// its share of its link. That counts as progress for as long as it could take, if that notary answers its pings.
    async fn vouch_for_reading(&self, bytes: u64, progress: &Notify, is_taken: &AtomicBool) -> Infallible {
        let Some(rate) = self.link.down.bytes_per_second() else { return pending().await };
        let reading = Duration::from_secs(bytes.min(BUFFERED_BYTES_MAX) * STREAMS_ON_LINK_MAX / rate);
        let mut taken_at = Instant::now();
        loop {
            sleep(SUSPECT_AFTER).await;
            if is_taken.swap(false, Relaxed) {
                taken_at = Instant::now();
            }
            if taken_at.elapsed() < reading && !self.is_silent() {
                progress.notify_one();
            }
        }
    }

    pub async fn get(self: &Arc<Self>, key: Key) -> Result<Object, Error> {
        self.get_of(key, None).await
    }

    /// An excerpt of its copy, or else all of it.
    pub async fn get_of(self: &Arc<Self>, key: Key, excerpt: Option<Excerpt>) -> Result<Object, Error> {
        let (bytes, body) = self.read(Method::GET, key, excerpt).await?;
        let this = self.clone();
        let body = Body::from_stream(
            self.link.down.pace(body.into_data_stream()).inspect_ok(move |_| this.presence.heard()),
        );
        Ok(IncomingObject::new(bytes, body).unchecked().verified_for(key, excerpt))
    }

    /// The size of its copy, if that is good and durable.
    pub async fn confirm(&self, key: Key) -> Result<u64, Error> {
        Ok(self.read(Method::HEAD, key, None).await?.0)
    }

    /// Like [`confirm`](Self::confirm), for a copy that it is not about to give up. Releases before 0.7.0 cannot say that, and refuse.
    pub async fn witness(&self, question: WitnessQuery) -> Result<Option<u64>, Error> {
        Ok(self
            .wait(self.client().call(&self.peer, WITNESS, &question, PONG_BYTES_MAX), &Notify::new())
            .await?)
    }

    /// Its counts of these jobs' [failed reads](crate::failed_reads).
    pub async fn failed_reads(&self, jobs: &[JobId]) -> Result<Vec<Option<u64>>, Error> {
        let bytes_max = (1 + jobs.len()) * size_of::<Option<u64>>();
        Ok(self.wait(self.client().call(&self.peer, FAILED_READS, &jobs, bytes_max), &Notify::new()).await?)
    }

    /// Its [digest](crate::departures::Departures::digest) of these jobs' departures.
    pub async fn departures(&self, jobs: &[JobId]) -> Result<Option<u64>, Error> {
        Ok(self
            .wait(self.client().call(&self.peer, DEPARTURES, &jobs, PONG_BYTES_MAX), &Notify::new())
            .await?)
    }

    /// Its copies. It also says which of the `others` it has written off.
    pub async fn holdings(&self, query: &HoldingsQuery, others: &[Arc<Self>]) -> Result<Holdings, Error> {
        let body = Body::from(postcard::to_stdvec(query).expect("a query always encodes"));
        let request = Request::post(HOLDINGS).body(body).expect("our paths are valid");
        let response = self.wait(self.client().send(&self.peer, request), &Notify::new()).await?;
        self.is_ahead.store(revision(response.headers()) > self.own_revision.load(Relaxed), Relaxed);
        let written_off = response.headers().get(WRITTEN_OFF).and_then(|keys| keys.to_str().ok());
        let written_off = written_off.filter(|keys| !keys.is_empty());
        let is_named =
            |other: &&Arc<Self>| written_off.is_some_and(|keys| keys.contains(&other.id().to_string()));
        others.iter().filter(is_named).for_each(|other| other.presence.written_off_by_another());
        holdings::receive(response.into_body(), query.jobs.len(), &self.presence).await
    }

    /// What it is writing to this notary. Like a ping, this waits for no turn.
    pub async fn on_their_way_here(&self) -> Result<Vec<Key>, Error> {
        Ok(self.client().call(&self.peer, SENDING, &(), arriving::ANSWER_BYTES_MAX).await?)
    }

    /// The jobs of which it has anything.
    pub async fn jobs(&self) -> Result<Vec<JobId>, Error> {
        Ok(self.wait(self.client().call(&self.peer, JOBS, &(), JOBS_BYTES_MAX), &Notify::new()).await?)
    }

    /// Whether it has a record that the job was finalized.
    pub async fn knows_finalized(&self, job: JobId) -> Result<bool, Error> {
        Ok(self.wait(self.client().call(&self.peer, FINALIZED, &job, PONG_BYTES_MAX), &Notify::new()).await?)
    }

    /// It waits for no turn, so that our own queue cannot make the notary look dead.
    pub async fn ping(&self, ping: Ping) -> Result<Pong, Error> {
        Ok(self.client().call(&self.peer, PING, &ping, PONG_BYTES_MAX).await?)
    }

    /// Says whether its writes [lag](crate::laggards). Like a ping, this waits for no turn.
    pub async fn tell_of_lag(&self, complaint: Option<Complaint>) -> Result<LagAnswer, Error> {
        Ok(self.client().call(&self.peer, LAG, &complaint, PONG_BYTES_MAX).await?)
    }

    /// Has later requests dial afresh. Whatever swallowed a ping may have dropped the other kept connections too.
    pub fn forget_connections(&self) {
        self.clients.send_replace(self.client().apart());
    }

    async fn read(&self, method: Method, key: Key, excerpt: Option<Excerpt>) -> Result<(u64, Body), Error> {
        let send = async |client: Client| {
            let mut request = object_request(method.clone(), key, Body::empty());
            request.headers_mut().insert(REVISION, self.own_revision.load(Relaxed).into());
            excerpt.inspect(|excerpt| excerpt.ask_in(request.headers_mut()));
            client.send(&self.peer, request).await
        };
        let mut clients = self.clients.subscribe();
        let kept = clients.borrow_and_update().clone();
        // A firewall may have forgotten the connections that we keep, while pings get through on a new one. So one slow read at
        // a time is also sent over a new connection. If that is answered first, the others follow it.
        let send_anew = async {
            sleep(REDIAL_AFTER).await;
            let turn = self.redialling.lock().await;
            if clients.has_changed().is_ok_and(|has_changed| has_changed) {
                drop(turn);
                return send(self.client()).await;
            }
            let fresh = kept.apart();
            let answer = send(fresh.clone()).await;
            if is_answer(&answer) {
                self.clients.send_replace(fresh);
            }
            answer
        };
        // A `HEAD` may be slow only because its object is large. The second then follows the first through the page cache.
        let request = async {
            tokio::select! {
                answer = send(kept.clone()) => answer,
                Some(answer) = async { Some(send_anew.await).filter(is_answer) } => answer,
            }
        };
        let response =
            self.wait(request, &Notify::new()).await.map_err(|failure| Error::about(key, failure))?;
        Ok((length(response.headers())?, response.into_body()))
    }

    /// Waits for a turn and then for the answer, for as long as the request makes `progress`.
    async fn wait<T>(
        &self,
        request: impl Future<Output = Result<T, assay_https::Error>>,
        progress: &Notify,
    ) -> Result<T, assay_https::Error> {
        let is_last_resort = self.is_silent();
        let mut answer = pin!(async {
            let _turn = self.turns.acquire().await;
            request.await.inspect(|_| self.presence.heard())
        });
        let mut doubting = pin!(self.keep_doubting());
        loop {
            tokio::select! {
                biased;
                answer = &mut answer => {
                    if !is_answer(&answer) {
                        self.presence.doubt();
                    }
                    return answer;
                }
                never = &mut doubting => match never {},
                () = progress.notified() => {}
                waited = self.until_stalled(is_last_resort) => return Err(assay_https::Error::Timeout(waited)),
            }
        }
    }

    /// Has it pinged for as long as a request lasts, unless that is answered at once.
    pub async fn keep_doubting(&self) -> Infallible {
        loop {
            sleep(PING_EVERY).await;
            self.presence.doubt();
        }
    }

    /// A notary that was silent from the start is asked only in case it is back, and gets just the time to show that.
    async fn until_stalled(&self, is_last_resort: bool) -> Duration {
        sleep(SUSPECT_AFTER).await;
        if is_last_resort && self.is_silent() {
            return SUSPECT_AFTER;
        }
        sleep(LEASE - SUSPECT_AFTER).await;
        LEASE
    }
}

fn is_answer<T>(outcome: &Result<T, assay_https::Error>) -> bool {
    matches!(outcome, Ok(_) | Err(assay_https::Error::Refused { .. }))
}

fn object_request(method: Method, key: Key, body: Body) -> Request<Body> {
    let request = Request::builder().method(method).uri(format!("{OBJECTS}/{key}"));
    request.body(body).expect("a key is a valid path")
}

/// The number of this notary's own site. The numbers of the others mean nothing to any other notary.
pub(crate) const OWN_SITE: usize = 0;
