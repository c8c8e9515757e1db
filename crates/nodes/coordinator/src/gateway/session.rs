//! One runner's session, from its `Join` until it disconnects or falls silent.
//!
//! A session's reports go to the link that carried its latest inventory, and to no other. So a new leader always hears
//! a runner's inventory first, and what was sent to an old leader is dropped with the old link.

use std::{
    pin::pin,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_commitment::NodeId;
use assay_net::{
    Connection, Error, RecvStream, SendStream, decode, encode_frame, read_content, read_frame_bytes,
    read_length, write_frame,
};
use assay_protocol::{
    Assignment, Build, FetchCapability, Incompatible, Join, Report, ToCoordinator, ToRunner, Welcome,
};
use bytes::Bytes;
use tokio::{
    sync::{Notify, mpsc},
    time::timeout,
};

use super::{
    Gateway,
    admission::{self, AdmissionError},
    rate_limit::MessageRateLimiter,
    validation::{ProtocolViolation, validate_inventory, validate_report},
};
use crate::{
    link::{SessionId, Up},
    shared::unix_time,
};

/// The time that an unknown peer has to send its `Join` and, if it is refused, to read why.
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
/// Leaves room for the `Join` of a later version.
const JOIN_BYTES_MAX: usize = 1024;
/// Frames up to this size must arrive within the heartbeat timeout.
const SHORT_FRAME_BYTES_MAX: usize = 16 << 10;
/// Workers' frames beyond this size wait for a shared pool of memory, which hostile workers can exhaust. So it is above
/// any ordinary inventory: 5,000 outputs. QUIC buffers this much for a session anyway, and 500 hostile workers make it
/// 130 MB.
const UNRATIONED_FRAME_BYTES_MAX: usize = 256 << 10;
/// An inventory of 200,000 outputs for a worker, and of two million for a notary.
const WORKER_FRAME_BYTES_MAX: usize = 8 << 20;
const NOTARY_FRAME_BYTES_MAX: usize = 96 << 20;
/// For one long frame in, or one batch out.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a runner that was given up for gone may still speak.
const LINGER: Duration = Duration::from_secs(15);
const HEARTBEAT_MULTIPLIER_MAX: u32 = 8;
/// Most entries point to a frame that many sessions share. A runner this far behind starts afresh.
const OUTBOX_MAX: usize = 65_536;
const BATCH_MESSAGES_MAX: usize = 64;

/// An admitted runner's connection to this gateway.
pub(super) struct Session {
    pub runner: NodeId,
    pub is_notary: bool,
    pub terms: SessionTerms,
    /// In Unix time.
    pub connected_at: u64,
    /// What the runner last said that it has. It is unknown before its inventory, and while it is silent.
    cores: Mutex<Option<u32>>,
    outbox: mpsc::Sender<Outgoing>,
    /// The heartbeat interval that the runner was last told.
    heartbeat: Mutex<Duration>,
    /// What this runner's interval is multiplied by. It doubles each time that the runner is wrongly declared gone.
    heartbeat_multiplier: AtomicU32,
    rate_limiter: Arc<Mutex<MessageRateLimiter>>,
    ending: OnceLock<CloseReason>,
    ended: Notify,
}

/// What a runner said of itself in its `Join`, and the version of the protocol that follows from it.
pub(super) struct SessionTerms {
    pub protocol: u32,
    pub build: Arc<Build>,
}

/// A message that waits to be sent to the runner. All but `Frame` still need their capability signed.
pub(super) enum Outgoing {
    Frame(Bytes),
    Assign(Box<Assignment>),
    Renew(Box<FetchCapability>),
    Prefetch(Box<assay_protocol::Prefetch>),
}

/// Why a session ended.
#[derive(Debug, thiserror::Error)]
pub(super) enum CloseReason {
    #[error(transparent)]
    Lost(#[from] Error),
    #[error("it broke the rules: {0}")]
    ProtocolViolation(#[from] ProtocolViolation),
    #[error("it does not read what it is sent")]
    Backlog,
    #[error("it has a newer session")]
    Displaced,
    #[error("this coordinator cannot reach the leader")]
    Leaderless,
    /// The runner joins again, and is then either admitted or refused on a fresh read.
    #[error("it may no longer be a member")]
    MembershipInDoubt,
}

pub(super) async fn serve(gateway: Arc<Gateway>, connection: Connection) {
    let Ok(Some((terms, to, from))) = timeout(JOIN_TIMEOUT, Box::pin(greet(&gateway, &connection))).await
    else {
        return connection.close("no session was opened");
    };
    let (session, outbox) = Session::new(&gateway, connection.remote(), terms);
    let id = gateway.register(session.clone());
    let mut uplink = None;
    tokio::select! {
        Err(ending) = session.listen(&gateway, id, from, &mut uplink) => session.end(ending),
        Err(ending) = session.speak(&gateway, to, outbox) => session.end(ending),
        () = session.request_inventory_for_each_leader(&gateway) => {}
        () = session.ended.notified() => {}
    }
    let ending = session.ending.get_or_init(|| CloseReason::Leaderless);
    tracing::debug!(runner = %session.runner, %ending, "session ended");
    gateway.unregister(id);
    connection.close(&ending.to_string());
    let will_be_back = match ending {
        CloseReason::Displaced | CloseReason::Leaderless | CloseReason::MembershipInDoubt => true,
        CloseReason::Lost(_) => gateway.shared.clock.stalled_lately(),
        CloseReason::ProtocolViolation(_) | CloseReason::Backlog => false,
    };
    report_departure(id, &mut uplink, will_be_back).await;
}

/// Tells the leader that the runner is no longer here, if it ever heard that it was.
async fn report_departure(id: SessionId, uplink: &mut Option<mpsc::Sender<Up>>, will_be_back: bool) {
    if let Some(link) = uplink {
        let _ = link.send(if will_be_back { Up::Away(id) } else { Up::Gone(id) }).await;
    }
    *uplink = None;
}

/// Reads the `Join`, and returns the terms and the streams of a runner that is admitted.
async fn greet(gateway: &Gateway, connection: &Connection) -> Option<(SessionTerms, SendStream, RecvStream)> {
    let (mut to, mut from) = connection.accept().await.ok()?;
    let frame = read_frame_bytes(&mut from, JOIN_BYTES_MAX).await.ok()?;
    gateway.shared.metrics.runner_messages.inc();
    let runner = connection.remote();
    let verdict = async {
        let join = parse_join(&frame)?;
        let protocol = Incompatible::negotiate(join.build.protocols).map_err(AdmissionError::Incompatible)?;
        #[cfg(feature = "lab")]
        admission::insist_on_lab_release(&gateway.shared, runner, &join)?;
        gateway.uplink.subscribe().wait_for(Option::is_some).await.map_err(|_| AdmissionError::Undecided)?;
        admission::admit(&gateway.shared, runner, &join).await?;
        Ok(SessionTerms { protocol, build: Arc::new(join.build) })
    };
    let refusal = match verdict.await {
        Ok(terms) => return Some((terms, to, from)),
        Err(AdmissionError::Undecided) => return None,
        Err(AdmissionError::Refused(why)) => ToRunner::Refused(why),
        Err(AdmissionError::Incompatible(why)) => ToRunner::Incompatible(why),
    };
    tracing::debug!(%runner, ?refusal, "refused a runner");
    gateway.shared.metrics.refusals.inc();
    write_frame(&mut to, &refusal).await.ok()?;
    // Closing first could discard the refusal unread.
    connection.closed().await;
    None
}

fn parse_join(frame: &[u8]) -> Result<Join, AdmissionError> {
    match decode(frame) {
        Ok(ToCoordinator::Join(join)) if join.build.is_well_formed() => Ok(join),
        _ => Err(AdmissionError::Refused("a session must begin with a well-formed Join".to_owned())),
    }
}

impl Session {
    fn new(gateway: &Gateway, runner: NodeId, terms: SessionTerms) -> (Arc<Self>, mpsc::Receiver<Outgoing>) {
        let (outbox, outgoing) = mpsc::channel(OUTBOX_MAX);
        let session = Self {
            runner,
            is_notary: gateway.shared.config.roster.is_notary(runner),
            terms,
            connected_at: unix_time(),
            cores: Mutex::default(),
            outbox,
            heartbeat: Mutex::new(gateway.heartbeat()),
            heartbeat_multiplier: AtomicU32::new(1),
            rate_limiter: gateway.rate_limiters.of(runner),
            ending: OnceLock::new(),
            ended: Notify::new(),
        };
        (Arc::new(session), outgoing)
    }

    /// Never waits. A message that cannot be queued ends the session, so none is lost unnoticed.
    pub fn send(&self, message: Outgoing) {
        if self.outbox.try_send(message).is_err() {
            self.end(CloseReason::Backlog);
        }
    }

    /// The first reason given stands.
    pub fn end(&self, ending: CloseReason) {
        let _ = self.ending.set(ending);
        self.ended.notify_one();
    }

    pub fn cores(&self) -> Option<u32> {
        *self.cores.lock().unwrap()
    }

    fn set_cores(&self, cores: Option<u32>) {
        *self.cores.lock().unwrap() = cores;
    }

    fn heartbeat(&self) -> Duration {
        *self.heartbeat.lock().unwrap()
    }

    fn wanted_heartbeat(&self, gateway: &Gateway) -> Duration {
        gateway.heartbeat() * self.heartbeat_multiplier.load(Relaxed)
    }

    /// How long the runner may stay silent before it is declared gone.
    fn time_limit(&self) -> Duration {
        self.heartbeat() * Welcome::HEARTBEATS_MISSED_MAX
    }

    async fn request_inventory_for_each_leader(&self, gateway: &Gateway) {
        let mut uplinks = gateway.uplink.subscribe();
        while uplinks.wait_for(Option::is_some).await.is_ok() {
            if !self.is_notary {
                gateway.inventory_pace.take(1).await;
            }
            if uplinks.borrow_and_update().is_some() {
                self.send(Outgoing::Frame(encode_frame(&ToRunner::TakeInventory)));
                let _ = uplinks.changed().await;
            }
        }
    }

    async fn listen(
        &self,
        gateway: &Gateway,
        id: SessionId,
        mut from: RecvStream,
        uplink: &mut Option<mpsc::Sender<Up>>,
    ) -> Result<(), CloseReason> {
        let roster = &gateway.shared.config.roster;
        loop {
            let delay = self.rate_limiter.lock().unwrap().delay();
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let bytes = self.next_frame(gateway, id, &mut from, uplink).await?;
            // It pays first, since it can end the session before the frame has been dealt with.
            if !self.is_notary {
                self.rate_limiter.lock().unwrap().spend(bytes);
            }
            let message = self.read(gateway, &mut from, bytes).await?;
            gateway.shared.metrics.runner_messages.inc();
            let for_leader = match message {
                ToCoordinator::Inventory(mut inventory) => {
                    validate_inventory(roster, self.runner, &mut inventory).await?;
                    self.set_cores(Some(inventory.cores));
                    uplink.clone_from(&gateway.uplink.borrow());
                    Some(Up::Inventory(id, Box::new(inventory), self.terms.build.clone()))
                }
                ToCoordinator::Report(mut report) => {
                    validate_report(roster, self.runner, &mut report)?;
                    if let Report::Cores(cores) = report {
                        self.set_cores(Some(cores));
                    }
                    Some(Up::Report(id, report))
                }
                ToCoordinator::Heartbeat | ToCoordinator::Join(_) => {
                    gateway.shared.metrics.runner_heartbeats.inc();
                    None
                }
            };
            if let (Some(message), Some(uplink)) = (for_leader, &uplink) {
                // If the link has broken, the next one asks for everything again.
                let _ = uplink.send(message).await;
            }
        }
    }

    /// The length of the next frame.
    ///
    /// A silent runner is given up for gone quickly, since work waits on it. But it may only be starved, and a new
    /// handshake would starve it further. So its connection is kept for a while, and if it speaks again it starts
    /// over with an inventory and a longer heartbeat interval.
    async fn next_frame(
        &self,
        gateway: &Gateway,
        id: SessionId,
        from: &mut RecvStream,
        uplink: &mut Option<mpsc::Sender<Up>>,
    ) -> Result<usize, Error> {
        let clock = &gateway.shared.clock;
        let bytes_max = if self.is_notary { NOTARY_FRAME_BYTES_MAX } else { WORKER_FRAME_BYTES_MAX };
        let mut length = pin!(read_length(from, bytes_max));
        if let Some(in_time) = clock.within(|| self.time_limit(), &mut length).await {
            return in_time;
        }
        self.set_cores(None);
        report_departure(id, uplink, clock.stalled_lately()).await;
        let late = clock.within(|| LINGER, length).await.ok_or(Error::Timeout(LINGER))??;
        gateway.shared.metrics.false_alarms.inc();
        clock.note_false_alarm();
        self.heartbeat_multiplier
            .store(HEARTBEAT_MULTIPLIER_MAX.min(2 * self.heartbeat_multiplier.load(Relaxed)), Relaxed);
        self.adjust_heartbeat(gateway);
        self.send(Outgoing::Frame(encode_frame(&ToRunner::Heartbeat(self.heartbeat()))));
        self.send(Outgoing::Frame(encode_frame(&ToRunner::TakeInventory)));
        Ok(late)
    }

    async fn read(
        &self,
        gateway: &Gateway,
        from: &mut RecvStream,
        bytes: usize,
    ) -> Result<ToCoordinator, Error> {
        let is_rationed = !self.is_notary && bytes > UNRATIONED_FRAME_BYTES_MAX;
        let _room = gateway.long_frames.acquire_many(if is_rationed { bytes as u32 } else { 0 }).await;
        let limit = if bytes <= SHORT_FRAME_BYTES_MAX { self.time_limit() } else { TRANSFER_TIMEOUT };
        let content = gateway.shared.clock.within(|| limit, read_content(from, bytes)).await;
        decode(&content.ok_or(Error::Timeout(limit))??)
    }

    async fn speak(
        &self,
        gateway: &Gateway,
        mut to: SendStream,
        mut outbox: mpsc::Receiver<Outgoing>,
    ) -> Result<(), CloseReason> {
        let welcome = Welcome {
            protocol: self.terms.protocol,
            build: gateway.shared.build.clone(),
            roster: gateway.shared.config.roster.clone().into(),
            heartbeat: self.heartbeat(),
            time: unix_time(),
        };
        write_frame(&mut to, &ToRunner::Welcome(welcome)).await?;
        loop {
            let mut batch = Vec::new();
            let is_idle =
                timeout(self.heartbeat(), outbox.recv_many(&mut batch, BATCH_MESSAGES_MAX)).await.is_err();
            let mut frames: Vec<_> = batch.into_iter().map(|message| self.encode(gateway, message)).collect();
            if is_idle || self.wanted_heartbeat(gateway) > self.heartbeat() {
                frames.push(encode_frame(&ToRunner::Heartbeat(self.adjust_heartbeat(gateway))));
            }
            let written = timeout(TRANSFER_TIMEOUT, to.write_all_chunks(&mut frames)).await;
            written.map_err(|_| CloseReason::Backlog)?.map_err(|why| Error::Broken(why.into()))?;
        }
    }

    /// Moves the interval toward the wanted one. It shortens only gradually, because the runner may still be using the
    /// last one.
    fn adjust_heartbeat(&self, gateway: &Gateway) -> Duration {
        let mut heartbeat = self.heartbeat.lock().unwrap();
        *heartbeat = self.wanted_heartbeat(gateway).max(*heartbeat * 3 / 4);
        *heartbeat
    }

    fn encode(&self, gateway: &Gateway, message: Outgoing) -> Bytes {
        let sign = |capability| Box::new(gateway.shared.config.grid_key.sign(capability));
        match message {
            Outgoing::Frame(frame) => frame,
            Outgoing::Renew(capability) => encode_frame(&ToRunner::Renewed(sign(*capability))),
            Outgoing::Prefetch(prefetch) => {
                let capability = sign(prefetch.capability(self.runner, unix_time()));
                encode_frame(&ToRunner::Prefetch { prefetch, capability })
            }
            Outgoing::Assign(assignment) => {
                gateway.shared.metrics.assignments.inc();
                self.rate_limiter.lock().unwrap().reward_assignment();
                let capability = sign(assignment.capability(self.runner, unix_time()));
                encode_frame(&ToRunner::Assign { assignment, capability })
            }
        }
    }
}
