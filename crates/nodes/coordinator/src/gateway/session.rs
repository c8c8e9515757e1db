//! One runner's session, from its `Join` until it disconnects or its lease ends.
//!
//! A session's reports go to the link that carried its latest inventory, and to no other. So a new leader always hears
//! a runner's inventory first, and what was sent to an old leader is dropped with the old link.
//!
//! This is where a runner's silence is measured. The leader is told `Suspect` after four missed heartbeats, and `Gone`
//! when the lease ends or the connection closes. It takes `Away` as a suspicion, and then counts the lease itself.

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_https::{
    Error, PeerWatch, Stream, decode, encode_frame, read_content, read_frame_bytes, read_length, write_frame,
};
use assay_liveness::{HEARTBEAT_MAX, LEASE, Liveness};
use assay_protocol::{
    Assignment, Build, FetchCapability, Incompatible, Join, KEY_IN_USE, Report, Roster, ToCoordinator,
    ToRunner, Welcome,
};
use bytes::Bytes;
use futures::FutureExt;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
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
    params::JOIN_TIMEOUT,
    shared::unix_time,
};

/// Leaves room for the `Join` of a later version.
const JOIN_BYTES_MAX: usize = 1024;
/// Workers' frames beyond this size wait for a shared pool of memory, which hostile workers can exhaust. So it is above
/// any ordinary inventory: a page of outputs, and a thousand attempts. 500 hostile workers make it 130 MB.
const UNRATIONED_FRAME_BYTES_MAX: usize = 256 << 10;
/// Well above an inventory with the most attempts. Outputs come in pages, so their number does not count.
const WORKER_FRAME_BYTES_MAX: usize = 8 << 20;
const NOTARY_FRAME_BYTES_MAX: usize = 96 << 20;
/// The slowest line on which a long frame arrives in time. It is below the least upload that a volunteer can set, 100 kbit/s.
const FRAME_BYTES_PER_SECOND_MIN: u64 = 10 << 10;
/// No frame gets more time than one of this size, which is above any honest worker's inventory.
const TIMED_FRAME_BYTES_MAX: usize = 2 << 20;
/// Most entries point to a frame that many sessions share. A runner this far behind starts afresh.
const OUTBOX_MAX: usize = 65_536;
const BATCH_MESSAGES_MAX: usize = 64;
/// How long a displaced worker's connection stays open, for it to read why. Nothing that it sends is read any more.
const LAST_WORD_TIMEOUT: Duration = Duration::from_secs(2);

/// An admitted runner's connection to this gateway.
pub(super) struct Session {
    pub runner: NodeId,
    pub is_notary: bool,
    pub terms: SessionTerms,
    /// In Unix time.
    pub connected_at: u64,
    /// What the runner last said that it has. It is unknown before its inventory.
    cores: Mutex<Option<u32>>,
    /// The jobs that it has had work of. Those that have ended are dropped when another is added.
    jobs: Mutex<BTreeSet<JobId>>,
    outbox: mpsc::Sender<Outgoing>,
    /// The link that carried its latest inventory.
    uplink: Mutex<Option<mpsc::Sender<Up>>>,
    /// Its heartbeat interval is the one that the runner was last told.
    peer: Arc<PeerWatch>,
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
    #[error("it has been silent for {LEASE:?}")]
    LeaseEnded,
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
    #[error("this coordinator's signing key has been replaced")]
    OldSigningKey,
}

/// A runner that has been admitted, and waits for its welcome.
pub(super) struct Greeted {
    runner: NodeId,
    terms: SessionTerms,
    stream: Stream,
}

pub(super) async fn serve(gateway: Arc<Gateway>, Greeted { runner, terms, stream }: Greeted) {
    let (session, outbox) = Session::new(&gateway, runner, terms);
    let id = gateway.register(session.clone());
    let (from, to) = tokio::io::split(stream);
    let mut speaking = pin!(session.speak(&gateway, to, outbox).fuse());
    tokio::select! {
        Err(ending) = session.listen(&gateway, id, session.peer.watch(from)) => session.end(ending),
        Err(ending) = &mut speaking => session.end(ending),
        () = session.report_silences(&gateway, id) => session.end(CloseReason::LeaseEnded),
        () = session.request_inventory_for_each_leader(&gateway) => {}
        () = session.ended.notified() => {}
    }
    let ending = session.ending.get_or_init(|| CloseReason::Leaderless);
    tracing::debug!(%runner, %ending, "session ended");
    gateway.unregister(id);
    let will_be_back = matches!(
        ending,
        CloseReason::Displaced
            | CloseReason::Leaderless
            | CloseReason::MembershipInDoubt
            | CloseReason::OldSigningKey
    );
    session.tell_leader(if will_be_back { Up::Away(id) } else { Up::Gone(id) }).await;
    if matches!(ending, CloseReason::Displaced) && !session.is_notary {
        session.send(Outgoing::Frame(encode_frame(&ToRunner::Refused(KEY_IN_USE.into()))));
        let _ = timeout(LAST_WORD_TIMEOUT, speaking).await;
    }
}

/// Reads the `Join`, and admits the runner or tells it why not.
pub(super) async fn greet(gateway: &Gateway, runner: NodeId, mut stream: Stream) -> Option<Greeted> {
    let terms = timeout(JOIN_TIMEOUT, answer_join(gateway, runner, &mut stream)).await.ok()??;
    Some(Greeted { runner, terms, stream })
}

async fn answer_join(gateway: &Gateway, runner: NodeId, stream: &mut Stream) -> Option<SessionTerms> {
    let frame = read_frame_bytes(stream, JOIN_BYTES_MAX).await.ok()?;
    gateway.shared.metrics.runner_messages.inc();
    let verdict = async {
        let join = parse_join(&frame)?;
        let protocol = Incompatible::negotiate(&join.build).map_err(AdmissionError::Incompatible)?;
        #[cfg(feature = "lab")]
        admission::insist_on_lab_release(&gateway.shared, runner, &join)?;
        gateway.uplink.subscribe().wait_for(Option::is_some).await.map_err(|_| AdmissionError::Undecided)?;
        if !crate::folder_format::is_migrated(&gateway.shared)
            || !crate::rotation::may_serve_runners(&gateway.shared)
        {
            return Err(AdmissionError::Undecided);
        }
        admission::admit(&gateway.shared, runner, &join).await?;
        Ok(SessionTerms { protocol, build: Arc::new(join.build) })
    };
    let refusal = match verdict.await {
        Ok(terms) => return Some(terms),
        Err(AdmissionError::Undecided) => return None,
        Err(AdmissionError::Refused(why)) => ToRunner::Refused(why),
        Err(AdmissionError::Incompatible(why)) => ToRunner::Incompatible(why),
    };
    tracing::debug!(%runner, ?refusal, "refused a runner");
    gateway.shared.metrics.refusals.inc();
    write_frame(stream, &refusal).await.ok()?;
    // Closing first could discard the refusal unread.
    let _ = stream.read_u8().await;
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
            jobs: Mutex::default(),
            outbox,
            uplink: Mutex::default(),
            peer: PeerWatch::new(gateway.heartbeat()),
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

    /// `None` before the runner's inventory, and while it is silent.
    pub fn cores(&self) -> Option<u32> {
        if self.peer.liveness() == Liveness::Alive { *self.cores.lock().unwrap() } else { None }
    }

    fn set_cores(&self, cores: u32) {
        *self.cores.lock().unwrap() = Some(cores);
    }

    /// If the link has broken, the message is dropped, and the next link asks for everything again.
    async fn tell_leader(&self, message: Up) {
        let uplink = self.uplink.lock().unwrap().clone();
        if let Some(uplink) = uplink {
            let _ = uplink.send(message).await;
        }
    }

    /// Tells the leader when the runner falls silent, and when it speaks again. Returns when its lease ends.
    async fn report_silences(&self, gateway: &Gateway, id: SessionId) {
        loop {
            self.peer.until(|verdict| verdict != Liveness::Alive).await;
            self.tell_leader(Up::Suspect(id)).await;
            if self.peer.until(|verdict| verdict != Liveness::Suspect).await == Liveness::Gone {
                return;
            }
            gateway.shared.metrics.false_alarms.inc();
            self.tell_leader(Up::Alive(id)).await;
        }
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
        mut from: impl AsyncRead + Unpin,
    ) -> Result<(), CloseReason> {
        let roster = &gateway.shared.config.roster;
        let bytes_max = if self.is_notary { NOTARY_FRAME_BYTES_MAX } else { WORKER_FRAME_BYTES_MAX };
        loop {
            let delay = self.rate_limiter.lock().unwrap().delay();
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let bytes = read_length(&mut from, bytes_max).await?;
            // It pays first, since it can end the session before the frame has been dealt with.
            if !self.is_notary {
                self.rate_limiter.lock().unwrap().spend(bytes);
            }
            let message = self.read(gateway, &mut from, bytes).await?;
            gateway.shared.metrics.runner_messages.inc();
            if matches!(message, ToCoordinator::Report(Report::Moved(_))) {
                self.rate_limiter.lock().unwrap().spend_on_move();
            }
            match message {
                ToCoordinator::Inventory(mut inventory) => {
                    validate_inventory(&gateway.shared.newest_roster.get(), self.runner, &mut inventory)
                        .await?;
                    self.set_cores(inventory.cores);
                    self.rate_limiter
                        .lock()
                        .unwrap()
                        .reward_brought(inventory.running.iter().map(|it| it.body.attempt));
                    let running = inventory.running.iter().map(|capability| capability.body.job);
                    let jobs = running.chain(inventory.holding.iter().map(|holding| holding.job));
                    *self.jobs.lock().unwrap() = jobs.filter(|&job| is_running(gateway, job)).collect();
                    self.uplink.lock().unwrap().clone_from(&gateway.uplink.borrow());
                    self.tell_leader(Up::Inventory(id, Box::new(inventory), self.terms.build.clone())).await;
                }
                ToCoordinator::Report(mut report) => {
                    validate_report(roster, self.runner, &mut report)?;
                    if let Report::Cores(cores) = report {
                        self.set_cores(cores);
                    } else if let Report::Holdings(page) = &report {
                        let jobs: BTreeSet<_> = page.iter().map(|holding| holding.job).collect();
                        self.jobs
                            .lock()
                            .unwrap()
                            .extend(jobs.into_iter().filter(|&job| is_running(gateway, job)));
                    }
                    self.tell_leader(Up::Report(id, report)).await;
                }
                ToCoordinator::Heartbeat | ToCoordinator::Join(_) => {
                    gateway.shared.metrics.runner_heartbeats.inc();
                }
            }
        }
    }

    async fn read(
        &self,
        gateway: &Gateway,
        from: &mut (impl AsyncRead + Unpin),
        bytes: usize,
    ) -> Result<ToCoordinator, Error> {
        let is_rationed = !self.is_notary && bytes > UNRATIONED_FRAME_BYTES_MAX;
        let _room = gateway.long_frames.acquire_many(if is_rationed { bytes as u32 } else { 0 }).await;
        read_in_time(from, bytes).await
    }

    async fn speak(
        &self,
        gateway: &Gateway,
        mut to: impl AsyncWrite + Unpin,
        mut outbox: mpsc::Receiver<Outgoing>,
    ) -> Result<(), CloseReason> {
        let mut told = ToldTime::now();
        let welcome = Welcome {
            protocol: self.terms.protocol,
            build: gateway.shared.build.clone(),
            roster: Roster::clone(&gateway.shared.newest_roster.get()).into(),
            heartbeat: self.peer.heartbeat(),
            time: told.date,
        };
        write_frame(&mut to, &ToRunner::Welcome(welcome)).await?;
        loop {
            let mut batch = Vec::new();
            let _ = timeout(self.peer.heartbeat(), outbox.recv_many(&mut batch, BATCH_MESSAGES_MAX)).await;
            let is_idle = batch.is_empty() && self.is_idle(gateway);
            let heartbeat = if is_idle { HEARTBEAT_MAX } else { gateway.heartbeat() };
            let mut frames = Vec::new();
            if told.is_outdated() {
                told = ToldTime::now();
                frames.extend_from_slice(&encode_frame(&ToRunner::Time(told.date)));
            }
            if self.peer.set_heartbeat(heartbeat) || batch.is_empty() {
                frames.extend_from_slice(&encode_frame(&ToRunner::Heartbeat(heartbeat)));
            }
            batch.into_iter().for_each(|message| frames.extend_from_slice(&self.encode(gateway, message)));
            let write = async {
                to.write_all(&frames).await?;
                to.flush().await
            };
            timeout(LEASE, write).await.map_err(|_| CloseReason::Backlog)?.map_err(Error::from)?;
        }
    }

    /// Whether no job waits for this worker, so that little is gained by noticing quickly that it, or its coordinator, has died.
    fn is_idle(&self, gateway: &Gateway) -> bool {
        let has_work = || self.jobs.lock().unwrap().iter().any(|&job| is_running(gateway, job));
        !self.is_notary && (self.cores() == Some(0) || !has_work())
    }

    fn note_work_of(&self, gateway: &Gateway, job: JobId) {
        let mut jobs = self.jobs.lock().unwrap();
        if jobs.insert(job) {
            // Our copy of the ledger may not have the new one yet.
            jobs.retain(|&other| other == job || is_running(gateway, other));
        }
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
                self.note_work_of(gateway, assignment.job);
                self.rate_limiter.lock().unwrap().reward_assignment();
                let capability = sign(assignment.capability(self.runner, unix_time()));
                encode_frame(&ToRunner::Assign { assignment, capability })
            }
        }
    }
}

/// Without a deadline, a frame that drips in would hold its room for ever.
async fn read_in_time(from: &mut (impl AsyncRead + Unpin), bytes: usize) -> Result<ToCoordinator, Error> {
    let allowed =
        LEASE + Duration::from_secs(bytes.min(TIMED_FRAME_BYTES_MAX) as u64 / FRAME_BYTES_PER_SECOND_MIN);
    decode(&timeout(allowed, read_content(from, bytes)).await.map_err(|_| Error::Timeout(allowed))??)
}

/// The time that a runner was last told. It counts on from there, and refuses the capabilities that have expired by then.
struct ToldTime {
    date: u64,
    at: std::time::Instant,
}

impl ToldTime {
    /// More than rounding explains.
    const ERROR_S_MAX: u64 = 5;
    /// A runner's own count may drift, or stand still while its machine sleeps.
    const LIFETIME_S: u64 = 300;

    fn now() -> Self {
        Self { date: unix_time(), at: std::time::Instant::now() }
    }

    fn is_outdated(&self) -> bool {
        let passed_s = self.at.elapsed().as_secs();
        passed_s >= Self::LIFETIME_S || unix_time().abs_diff(self.date + passed_s) > Self::ERROR_S_MAX
    }
}

fn is_running(gateway: &Gateway, job: JobId) -> bool {
    gateway.shared.replica.peek(|ledger| ledger.running_job(job).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_inventory_with_the_most_attempts_arrives_at_the_least_upload_rate() {
        const BYTES_PER_SECOND: usize = 100_000 / 8 * 9 / 10;
        let (mut theirs, mut ours) = tokio::io::duplex(BYTES_PER_SECOND);
        tokio::spawn(async move {
            while theirs.write_all(&[0; BYTES_PER_SECOND]).await.is_ok() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
        let read = read_in_time(&mut ours, 256 * assay_protocol::Inventory::RUNNING_MAX).await;
        assert!(!matches!(read, Err(Error::Timeout(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn the_longest_frame_may_come_over_a_slow_line_but_may_not_drip() {
        for (bytes_per_second, is_in_time) in [(64_000, true), (6_400, false)] {
            let (mut theirs, mut ours) = tokio::io::duplex(bytes_per_second);
            tokio::spawn(async move {
                while theirs.write_all(&vec![0; bytes_per_second]).await.is_ok() {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            });
            let read = read_in_time(&mut ours, WORKER_FRAME_BYTES_MAX).await;
            assert_eq!(!matches!(read, Err(Error::Timeout(_))), is_in_time);
        }
    }
}
