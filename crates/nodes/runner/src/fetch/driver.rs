//! Carrying out a [`FetchPlan`] over the network, to fill a list of slots with one piece each.

use std::{collections::HashMap, io, pin::Pin, time::Duration};

use assay_commitment::{NodeId, Piece, PieceRef};
use assay_fetch::{
    FetchAction, FetchPlan, HolderKind, ListedHolder, params::HEDGE_DELAY, rank_input_holders,
    rank_output_holders,
};
use assay_protocol::{Missing, Peer, placement::INPUT_COPIES_MIN};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use tokio::{sync::mpsc, time::Sleep};

use super::Fetcher;
use crate::{
    links::AwaitedReply,
    transfer::{FIRST_CREDIT_BYTES, PieceLocation, PullError, PullEvent, WantedPiece},
};

/// What a fetch's progress reports describe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reporting {
    /// Nothing: these are the client's uploads, which the scheduler cannot make again.
    Silent,
    /// Each slot is a source.
    BySlot,
    /// The slots together are the one source, of this many bytes.
    Together { bytes: u64 },
    /// Each source has this many slots in a row.
    InRows { slots: u32 },
}

/// One fetch. It opens and closes requests as its plan says, and tells the plan what happens to them.
pub struct FetchDriver<'a> {
    fetcher: Fetcher<'a>,
    reporting: Reporting,
    plan: FetchPlan<NodeId>,
    wants: Vec<Option<WantedPiece>>,
    pieces: Vec<Option<Piece>>,
    /// How many slots have a want and no piece.
    unfilled: usize,
    arrived_bytes: u64,
    /// Each holder's latest addresses.
    peers: HashMap<NodeId, Peer>,
    requests: HashMap<NodeId, OpenPull>,
    next_request_id: u64,
    /// The holder whose request is waiting for our own upload limiter or for its turn to dial, while those are backed up. No other request
    /// is opened meanwhile. A request's timeout runs from its opening, so if hundreds waited there, each would time out
    /// just as it was sent.
    unpaid: Option<NodeId>,
    pulls: FuturesUnordered<BoxFuture<'a, ()>>,
    events: mpsc::UnboundedReceiver<(NodeId, u64, RequestEvent)>,
    event_sender: mpsc::UnboundedSender<(NodeId, u64, RequestEvent)>,
    timer: Pin<Box<Sleep>>,
}

/// The network side of one open request of the plan.
struct OpenPull {
    /// Tells its events from those of an earlier request to the same holder.
    id: u64,
    slots: Vec<(u32, PieceRef)>,
    sent: Duration,
    is_answered: bool,
    _awaited: Option<AwaitedReply>,
    /// The slot whose piece is partly here.
    arriving: Option<u32>,
    pull: AbortHandle,
}

/// The slots that have the same source as `slot`.
fn row(slot: u32, slots: u32) -> std::ops::Range<u32> {
    slot / slots * slots..(slot / slots + 1) * slots
}

enum RequestEvent {
    Pull(PullEvent),
    Ended(Result<(), PullError>),
}

impl<'a> FetchDriver<'a> {
    pub fn new(fetcher: Fetcher<'a>, slots: usize, reporting: Reporting) -> Self {
        let own = fetcher.client.node.key.id();
        let seed = u64::from_le_bytes(*own.as_bytes().first_chunk().expect("an id is 32 bytes"));
        let (event_sender, events) = mpsc::unbounded_channel();
        Self {
            fetcher,
            reporting,
            plan: FetchPlan::new(slots as u32, seed),
            wants: vec![None; slots],
            pieces: vec![None; slots],
            unfilled: 0,
            arrived_bytes: 0,
            peers: HashMap::new(),
            requests: HashMap::new(),
            next_request_id: 0,
            unpaid: None,
            pulls: FuturesUnordered::new(),
            events,
            event_sender,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    /// See [`FetchPlan::spare_notaries`].
    pub fn spare_notaries(&mut self) {
        self.plan.spare_notaries();
    }

    pub fn slots(&self) -> usize {
        self.wants.len()
    }

    /// Adds this many slots, each of which is a source.
    pub fn grow(&mut self, slots: usize) {
        if slots == 0 {
            return;
        }
        let added = self.slots() as u32..(self.slots() + slots) as u32;
        self.plan.grow(slots as u32);
        self.wants.resize(added.end as usize, None);
        self.pieces.resize(added.end as usize, None);
        let client = self.fetcher.client;
        client
            .node
            .attempt_table
            .note_progress(client.capability.body.attempt, |missing| missing.grow(added));
    }

    pub fn is_complete(&self) -> bool {
        self.plan.is_complete()
    }

    /// Whether every piece that it has been told of is here.
    pub fn has_all_it_wants(&self) -> bool {
        self.unfilled == 0
    }

    pub fn into_pieces(self) -> Vec<Piece> {
        self.pieces.into_iter().map(|piece| piece.expect("every slot is filled")).collect()
    }

    /// Says which piece belongs in a slot, and who holds it.
    pub fn want(&mut self, slot: usize, want: WantedPiece, holders: &[Peer]) {
        if self.wants[slot] != Some(want) {
            self.forget(slot);
            self.wants[slot] = Some(want);
            self.unfilled += 1;
        }
        if self.pieces[slot].is_some() {
            return;
        }
        if let Some(piece) = self.already_here(want) {
            return self.fill(slot as u32, piece);
        }
        holders.iter().for_each(|holder| self.note_addresses(holder));
        let holders = self.rank(want, holders);
        let unlisted = self.plan.list(self.now(), slot as u32, want.name.bytes, holders);
        unlisted.into_iter().for_each(|holder| self.fetcher.client.node.role.forget_failures(holder));
    }

    /// It is no longer known which piece belongs in a slot.
    pub fn forget(&mut self, slot: usize) {
        if self.wants[slot].take().is_some() {
            self.plan.forget(self.now(), slot as u32);
            self.unfilled -= usize::from(self.pieces[slot].is_none());
            self.arrived_bytes -= self.pieces[slot].take().map_or(0, |piece| piece.name().bytes);
            self.report(slot as u32);
        }
    }

    /// Does what the plan asks for, and waits for something to happen. Cancel-safe.
    pub async fn advance(&mut self) -> io::Result<()> {
        let node = self.fetcher.client.node;
        let downlink = &node.peers.metered.down;
        let held_until = loop {
            let (now, load) = (self.now(), downlink.load());
            let held_until = downlink.requests_held_until();
            let action = match held_until {
                None if self.unpaid.is_none() => self.plan.poll(now, load),
                _ => self.plan.poll_without_requests(now, load),
            };
            let Some(action) = action else { break held_until };
            match action {
                FetchAction::Request { holder, pieces } => self.open(holder, pieces),
                FetchAction::Close(holder) => self.close(holder),
                // A holder that has restarted ignores its old connections.
                FetchAction::TimedOut(holder) => {
                    tracing::debug!(?holder, "a request was not acknowledged in time");
                    self.close(holder);
                    node.role.start_afresh(&self.peers[&holder]);
                }
            }
        };
        let plan_wake = self.plan.next_wake().map(|wake| tokio::time::Instant::from_std(node.started + wake));
        let wake = plan_wake.into_iter().chain(held_until).min();
        if let Some(wake) = wake.filter(|&wake| wake != self.timer.deadline()) {
            self.timer.as_mut().reset(wake);
        }
        // Events are handled before the timer. Otherwise, after this process had been paused, it would blame the
        // holders for the silence.
        let mut event = tokio::select! {
            biased;
            Some(()) = self.pulls.next() => None,
            event = self.events.recv() => event,
            () = &mut self.timer, if wake.is_some() => None,
        };
        while let Some((holder, id, event)) = event.take().or_else(|| self.events.try_recv().ok()) {
            if self.requests.get(&holder).is_some_and(|request| request.id == id) {
                self.handle(holder, event)?;
            }
        }
        Ok(())
    }

    fn now(&self) -> Duration {
        self.fetcher.client.node.started.elapsed()
    }

    /// The piece, if it needs no request: it is empty, cached, prefetched or part of one of our own outputs.
    fn already_here(&self, WantedPiece { location, name, .. }: WantedPiece) -> Option<Piece> {
        let Fetcher { client, input_cache } = self.fetcher;
        if name.bytes == 0 && name == PieceRef::of(&[]) {
            return Some(Piece::from_bytes(Vec::new()));
        }
        input_cache.get(name).or_else(|| {
            let (output_store, job) = (&client.node.output_store, client.capability.body.job);
            let (task, index) = match location {
                PieceLocation::Output { task, piece } => (task, piece),
                PieceLocation::Input(_) => {
                    return input_cache.borrow_prefetched(output_store.prefetched(job, name)?, name);
                }
            };
            let output = output_store.get(job, task)?;
            let piece = output.ready(index).filter(|piece| piece.name() == name)?.clone();
            input_cache.borrow_from(output, piece.clone());
            Some(piece)
        })
    }

    /// A piece's holders, in this reader's order of preference.
    fn rank(&self, want: WantedPiece, holders: &[Peer]) -> Vec<ListedHolder<NodeId>> {
        let node = self.fetcher.client.node;
        let roster = node.roster();
        let with_kind = |holder: &Peer| {
            let kind = match roster.is_notary(holder.id) {
                _ if holder.id == node.key.id() => HolderKind::Own,
                true if node.peers.is_deprioritised(holder.id) => HolderKind::SuspectNotary,
                true => HolderKind::Notary,
                false if node.role.reaches(holder) => HolderKind::Worker,
                false => HolderKind::Undialled,
            };
            (holder.id, kind)
        };
        let holders = holders.iter().map(with_kind).collect();
        match want.location {
            PieceLocation::Output { .. } => rank_output_holders(holders),
            PieceLocation::Input(_) => rank_input_holders(holders, INPUT_COPIES_MIN),
        }
    }

    /// A holder at new addresses has restarted or moved, and will never answer what it was asked at the old ones. Any
    /// other change in its `Peer`, such as a renewed handle, fails its open request too.
    fn note_addresses(&mut self, holder: &Peer) {
        if self.peers.get(&holder.id) != Some(holder) {
            self.peers.insert(holder.id, holder.clone());
            self.fail(holder.id);
        }
    }

    fn open(&mut self, holder: NodeId, slots: Vec<u32>) {
        let want = |&slot: &u32| self.wants[slot as usize].expect("the plan asks only for what was listed");
        let wants: Vec<_> = slots.iter().map(want).collect();
        let slots = slots.into_iter().zip(wants.iter().map(|want| want.name)).collect();
        let (Fetcher { client, input_cache }, peer) = (self.fetcher, self.peers[&holder].clone());
        let mut awaited = None;
        if holder != client.node.key.id() {
            let bytes = wants.iter().fold(0, |sum, want| want.name.bytes.saturating_add(sum));
            let link = client.node.link_with(holder);
            awaited = Some(link.down.charge_request(bytes));
            self.unpaid =
                (link.up.has_large_deficit() || client.node.role.is_busy_dialling()).then_some(holder);
        }
        let (id, events) = (self.next_request_id, self.event_sender.clone());
        self.next_request_id += 1;
        let (pull, handle) = abortable(async move {
            let send = |event| drop(events.send((holder, id, event)));
            send(RequestEvent::Ended(
                client.pull(&peer, &wants, input_cache, |event| send(RequestEvent::Pull(event))).await,
            ));
        });
        self.pulls.push(pull.map(drop).boxed());
        let sent = self.now();
        let request =
            OpenPull { id, slots, sent, is_answered: false, _awaited: awaited, arriving: None, pull: handle };
        self.requests.insert(holder, request);
    }

    /// Stops a request.
    fn close(&mut self, holder: NodeId) {
        let Some(request) = self.requests.remove(&holder) else { return };
        request.pull.abort();
        self.unpaid.take_if(|unpaid| *unpaid == holder);
        if !request.is_answered && self.now() >= request.sent + HEDGE_DELAY {
            self.deprioritise(holder);
        }
        request.arriving.inspect(|&slot| self.report(slot));
    }

    fn fail(&mut self, holder: NodeId) {
        self.plan.failed(self.now(), holder);
        self.close(holder);
    }

    fn handle(&mut self, holder: NodeId, event: RequestEvent) -> io::Result<()> {
        let now = self.now();
        let request = self.requests.get_mut(&holder).expect("the event is of an open request");
        request.is_answered |= !matches!(event, RequestEvent::Pull(PullEvent::Paid));
        match event {
            RequestEvent::Pull(PullEvent::Paid) => _ = self.unpaid.take_if(|unpaid| *unpaid == holder),
            RequestEvent::Pull(PullEvent::Queued) => self.plan.queued(now, holder),
            // A busy notary begins many replies while each awaits its first credit, and then serves them one by one. To take that
            // for a transfer that has stopped would have a second notary send the same part.
            RequestEvent::Pull(PullEvent::Receiving { at: 0, bytes: ..=FIRST_CREDIT_BYTES })
                if self.reporting == Reporting::Silent
                    && self.fetcher.client.node.roster().is_notary(holder) =>
            {
                self.plan.queued(now, holder)
            }
            RequestEvent::Pull(PullEvent::Receiving { at, bytes }) => {
                let slot = *request.arriving.insert(request.slots[at].0);
                self.plan.receiving(now, holder, slot, bytes);
                self.report(slot);
            }
            RequestEvent::Pull(PullEvent::Arrived { at }) => {
                let (slot, name) = request.slots[at];
                request.arriving = None;
                let is_wanted = self.wants[slot as usize].is_some_and(|want| want.name == name);
                if is_wanted && let Some(piece) = self.fetcher.input_cache.get(name) {
                    self.plan.arrived(now, holder, slot);
                    self.fill(slot, piece);
                }
            }
            RequestEvent::Ended(Err(PullError::Local(error))) => return Err(error),
            RequestEvent::Ended(outcome) => {
                if let Err(why) = outcome {
                    tracing::debug!(?holder, %why, "a request failed");
                    if matches!(why, PullError::Lost(_)) {
                        self.deprioritise(holder);
                        self.fetcher.client.node.role.start_afresh(&self.peers[&holder]);
                    }
                }
                // If all that was wanted has arrived, the plan has closed the request already, and this is no failure.
                self.fail(holder);
            }
        }
        Ok(())
    }

    fn fill(&mut self, slot: u32, piece: Piece) {
        self.plan.have(self.now(), slot);
        let bytes = piece.name().bytes;
        if self.pieces[slot as usize].replace(piece).is_none() {
            self.unfilled -= 1;
            self.arrived_bytes += bytes;
            self.report(slot);
        }
    }

    fn deprioritise(&self, holder: NodeId) {
        let node = self.fetcher.client.node;
        if node.roster().is_notary(holder) {
            node.peers.deprioritise(holder);
        }
    }

    /// Brings the attempt's next progress report up to date, after a change in this slot.
    fn report(&self, slot: u32) {
        let (source, missing_bytes, bytes) = match (self.reporting, self.wants[slot as usize]) {
            (Reporting::Silent, _) => return,
            (Reporting::BySlot, None) => (slot, 1, 1),
            (Reporting::BySlot, Some(want)) => (slot, self.plan.missing_bytes(slot), want.name.bytes),
            (Reporting::InRows { slots }, _) => {
                let sum = |bytes: &dyn Fn(u32, WantedPiece) -> u64| {
                    let of_slot = |at: u32| self.wants[at as usize].map_or(1, |want| bytes(at, want));
                    row(slot, slots).map(of_slot).fold(0, u64::saturating_add)
                };
                (slot / slots, sum(&|at, _| self.plan.missing_bytes(at)), sum(&|_, want| want.name.bytes))
            }
            (Reporting::Together { bytes }, _) => {
                let partial: u64 = self.plan.partial().map(|(_, missing, bytes)| bytes - missing).sum();
                (0, bytes.saturating_sub(self.arrived_bytes + partial), bytes)
            }
        };
        // Sizes are a producer's claim, so a fetch lacks something for as long as any piece is not here.
        let is_here = match self.reporting {
            Reporting::Together { .. } => self.plan.is_complete(),
            Reporting::InRows { slots } => row(slot, slots).all(|at| self.plan.is_here(at)),
            _ => self.plan.is_here(slot),
        };
        let missing_bytes = if is_here { 0 } else { missing_bytes.max(1) };
        let update = |missing: &mut Missing| missing.set_bytes(source, missing_bytes, bytes);
        self.fetcher
            .client
            .node
            .attempt_table
            .note_progress(self.fetcher.client.capability.body.attempt, update);
    }
}
