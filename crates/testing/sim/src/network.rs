//! Bytes on their way between runners.
//!
//! Each uplink sends one chunk at a time, to whichever of its open requests the real [`FairQueue`] puts first. The chunk
//! also queues on the reader's downlink, and the request gets no other chunk until this one has arrived. That is flow
//! control: a slow or busy reader takes only what it can use, and the uplink goes on to the next request.

use std::{collections::VecDeque, time::Duration};

use assay_dataflow::{JobId, TaskId};
use assay_fetch::{FairQueue, ReaderClass, SendHistory, ServingPriority, params::ACKNOWLEDGEMENT_DELAY};
use assay_protocol::{AttemptId, can_connect};
use slab::Slab;

use crate::{
    NodeIndex, Sim,
    event::SimEvent,
    node::FifoServer,
    reader::{HolderReply, SimPiece},
};

/// How long a connection outlives a peer that has stopped without a word.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// One packet.
const CHUNK_BYTES_MIN: f64 = 1150.0;

#[derive(Default)]
pub(crate) struct SimNetwork {
    transfers: Slab<SimTransfer>,
    serials: u32,
}

/// Events may outlive their transfer, so a slot is not enough to name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TransferId {
    serial: u32,
    slot: u32,
}

/// One request, from when it is sent until its last byte has arrived.
pub(crate) struct SimTransfer {
    serial: u32,
    pub holder: NodeIndex,
    pub reader: NodeIndex,
    pub job: JobId,
    /// The reader's task.
    pub task: TaskId,
    pub opened: Duration,
    /// The bytes that have not arrived, and the size of the chunk that is on its way.
    pub left: u64,
    in_flight: u64,
    /// The pieces that have not wholly arrived, and how much of the first has.
    pieces: VecDeque<SimPiece>,
    pub received: u64,
    priority: ServingPriority,
    /// The holder's [`SimUplink::outages`] when the request was sent. One more breaks it.
    outages: u32,
    pub is_input: bool,
    /// The notary that it passes through.
    via: Option<NodeIndex>,
    /// False if the two NATs let no connection through, whatever their workers have claimed.
    is_connected: bool,
}

/// The sending side of a runner's line.
#[derive(Default)]
pub(crate) struct SimUplink {
    line: FifoServer,
    is_sending: bool,
    /// The requests that can take a chunk.
    queue: FairQueue<JobId, TransferId>,
    history: SendHistory,
    /// How often the runner has stopped.
    outages: u32,
}

/// The receiving side of a runner's line.
#[derive(Default)]
pub(crate) struct SimDownlink {
    line: FifoServer,
    /// How many open transfers have begun to come over it.
    pub delivering: usize,
}

impl SimNetwork {
    fn get(&mut self, id: TransferId) -> Option<&mut SimTransfer> {
        self.transfers.get_mut(id.slot as usize).filter(|transfer| transfer.serial == id.serial)
    }
}

impl SimTransfer {
    pub fn last_piece_bytes(&self) -> u64 {
        self.pieces.back().map_or(0, |piece| piece.bytes)
    }

    /// The connections that carry its request.
    fn hops(&self) -> impl Iterator<Item = (NodeIndex, NodeIndex)> + use<> {
        let onward = self.via.map(|notary| (notary, self.holder));
        std::iter::once((self.reader, self.via.unwrap_or(self.holder))).chain(onward)
    }

    fn attempt(&self) -> AttemptId {
        AttemptId(self.priority.attempt)
    }
}

/// Opening and closing transfers.
impl Sim {
    /// Sends a request. It reaches its holder after a whole round trip, so that chunks need no delay of their own.
    pub(crate) fn open_transfer(
        &mut self,
        reader: NodeIndex,
        attempt: AttemptId,
        holder: NodeIndex,
        pieces: VecDeque<SimPiece>,
    ) -> TransferId {
        let via = self.begin_passing(reader, holder, self.nodes[reader].attempts[&attempt].assignment.job);
        let of = &self.nodes[reader].attempts[&attempt];
        let class = match (self.nodes[reader].is_notary, of.is_background()) {
            (true, _) => ReaderClass::Notary,
            (_, false) => ReaderClass::Ordinary,
            (_, true) => ReaderClass::Background,
        };
        self.network.serials += 1;
        let transfer = SimTransfer {
            serial: self.network.serials,
            holder,
            reader,
            job: of.assignment.job,
            task: of.assignment.task,
            opened: self.now,
            left: pieces.iter().map(|piece| piece.bytes).sum(),
            in_flight: 0,
            pieces,
            received: 0,
            priority: ServingPriority { is_repeat: false, class, has_begun: false, attempt: attempt.0 },
            outages: self.nodes[holder].uplink.outages,
            is_input: of.fetch.stage.is_none(),
            via,
            is_connected: via.is_some() || self.can_connect(reader, holder),
        };
        let hops = transfer.hops().map(|(from, to)| 1 + self.use_connection(from, to, transfer.job));
        let round_trips: u32 = hops.sum();
        let delay = self.timing.round_trip * round_trips;
        let id = TransferId { serial: transfer.serial, slot: self.network.transfers.insert(transfer) as u32 };
        self.at(self.now + delay, SimEvent::Requested(id));
        id
    }

    /// Ends a transfer, if it is still open. Its reader is not told.
    pub(crate) fn close_transfer(&mut self, id: TransferId) -> Option<SimTransfer> {
        self.network.get(id)?;
        let transfer = self.network.transfers.remove(id.slot as usize);
        self.nodes[transfer.holder].uplink.queue.remove(transfer.job, transfer.priority, id);
        self.nodes[transfer.reader].downlink.delivering -= usize::from(transfer.priority.has_begun);
        transfer.hops().for_each(|(from, to)| self.release_connection(from, to));
        Some(transfer)
    }

    pub(crate) fn can_connect(&self, reader: NodeIndex, holder: NodeIndex) -> bool {
        let (one, other) = (&self.nodes[reader], &self.nodes[holder]);
        if [one, other].iter().any(|it| it.behaviour == crate::Behaviour::MovesNoPieces) {
            return false;
        }
        let is_shut = other.behaviour == crate::Behaviour::FeignsOpenNat
            || one.is_behind_carrier && other.is_behind_carrier;
        if one.is_notary != other.is_notary {
            return [one, other]
                .iter()
                .all(|it| !it.is_notary || it.behaviour != crate::Behaviour::FeignsOpenNat);
        }
        one.is_notary || can_connect(one.machine.reach, other.machine.reach) && !is_shut
    }

    /// Queues bytes on a runner's uplink, and returns when they will have left it.
    pub(crate) fn charge_uplink(&mut self, who: NodeIndex, bytes: f64) -> Duration {
        let seconds = bytes / self.usable_uplink(who);
        self.totals.wire_bytes_from_workers += if self.nodes[who].is_notary { 0.0 } else { bytes };
        self.nodes[who].uplink.line.reserve(self.now, seconds)
    }

    /// Queues bytes on a runner's downlink, and returns when they will have arrived.
    pub(crate) fn charge_downlink(&mut self, who: NodeIndex, bytes: f64) -> Duration {
        let node = &mut self.nodes[who];
        node.downlink.line.reserve(self.now, bytes / node.machine.down_bytes_per_s())
    }

    /// The bytes on the wire for each byte of payload.
    pub(crate) fn wire_factor(&self) -> f64 {
        1.0 + self.timing.wire.map_or(0.0, |wire| wire.overhead)
    }

    /// In bytes a second, on the wire.
    pub(crate) fn usable_uplink(&self, who: NodeIndex) -> f64 {
        let wire = self.timing.wire.filter(|_| !self.nodes[who].is_notary);
        self.nodes[who].machine.up_bytes_per_s() * wire.map_or(1.0, |wire| wire.share_of_uplink)
    }

    /// A request has reached its holder, which leaves out the pieces that it does not have.
    pub(crate) fn on_requested(&mut self, id: TransferId) {
        let Some(transfer) = self.unless_broken(id) else { return };
        let (reader, attempt, holder) = (transfer.reader, transfer.attempt(), transfer.holder);
        let mut pieces = std::mem::take(&mut transfer.pieces);
        pieces.retain(|piece| self.holds(holder, reader, attempt, piece));
        let (from, to) = (&self.nodes[holder], &self.nodes[reader]);
        let transfer = &mut self.network.transfers[id.slot as usize];
        transfer.priority.is_repeat =
            pieces.iter().any(|it| from.uplink.history.is_repeat(attempt.0, it.input));
        (transfer.left, transfer.pieces) = (pieces.iter().map(|piece| piece.bytes).sum(), pieces);
        // The few outputs that notaries read from each other are outside their limits.
        if transfer.left == 0 || from.is_notary && to.is_notary {
            transfer.in_flight = transfer.left;
            return self.on_arrived(id);
        }
        self.enqueue(id);
        if self.network.get(id).is_some_and(|transfer| !transfer.priority.has_begun) {
            self.at(self.now + ACKNOWLEDGEMENT_DELAY, SimEvent::Acknowledged(id));
        }
    }

    pub(crate) fn on_acknowledged(&mut self, id: TransferId) {
        if let Some(transfer) = self.unless_broken(id).filter(|transfer| !transfer.priority.has_begun) {
            let (reader, attempt, holder) = (transfer.reader, transfer.attempt(), transfer.holder);
            self.on_reply(reader, attempt, holder, HolderReply::Queued);
        }
    }

    /// The transfer, if it is open and its holder has not stopped since it was opened.
    fn unless_broken(&mut self, id: TransferId) -> Option<&mut SimTransfer> {
        self.network.get(id)?;
        let transfer = &self.network.transfers[id.slot as usize];
        let holder = &self.nodes[transfer.holder];
        let passes = |notary| self.passes(notary, transfer.job, [transfer.holder, transfer.reader]);
        if !transfer.is_connected
            || !transfer.via.is_none_or(passes)
            || !holder.is_awake(self.now)
            || holder.uplink.outages != transfer.outages
        {
            self.at(self.now + IDLE_TIMEOUT, SimEvent::Broken(id));
            return None;
        }
        self.network.get(id)
    }

    /// A holder has stopped without a word, so its readers find out when their connections time out.
    pub(crate) fn break_transfers_from(&mut self, holder: NodeIndex) {
        self.close_kept_connections(holder, None);
        let uplink = &mut self.nodes[holder].uplink;
        uplink.outages += 1;
        for (_, waiting) in std::mem::take(&mut uplink.queue).by_job() {
            waiting.for_each(|(_, id)| self.at(self.now + IDLE_TIMEOUT, SimEvent::Broken(id)));
        }
    }

    pub(crate) fn on_broken(&mut self, id: TransferId) {
        if let Some(transfer) = self.close_transfer(id) {
            self.on_reply(transfer.reader, transfer.attempt(), transfer.holder, HolderReply::Ended(&[]));
        }
    }
}

/// Moving chunks.
impl Sim {
    /// The transfer can take another chunk.
    fn enqueue(&mut self, id: TransferId) {
        let SimTransfer { holder, job, priority, .. } = self.network.transfers[id.slot as usize];
        self.nodes[holder].uplink.queue.push(job, priority, id);
        self.send_next(holder);
    }

    /// Starts the uplink's next chunk, if it is free and some request can take one.
    fn send_next(&mut self, holder: NodeIndex) {
        while !self.nodes[holder].uplink.is_sending
            && let Some((job, priority, id)) = self.nodes[holder].uplink.queue.first()
        {
            let pace = self.pace(&self.network.transfers[id.slot as usize]);
            let bytes = self.chunk_bytes(id, pace);
            let queue = &mut self.nodes[holder].uplink.queue;
            queue.charge(job, bytes);
            queue.remove(job, priority, id);
            match bytes {
                // The holder may yet change its mind, or stop.
                0 => self.at(self.now + IDLE_TIMEOUT, SimEvent::Arrived(id)),
                _ => self.send(id, bytes, pace),
            }
        }
    }

    /// A transfer that is paced gets something every second, and others more often. Those that share a downlink get
    /// smaller chunks, so that their reader sees them all move as it would.
    fn chunk_bytes(&self, id: TransferId, pace: f64) -> u64 {
        let transfer = &self.network.transfers[id.slot as usize];
        let (from, to) = (&self.nodes[transfer.holder], &self.nodes[transfer.reader]);
        let share_of_downlink = to.machine.down_bytes_per_s() / to.downlink.delivering.max(1) as f64;
        let chunk = from.machine.up_bytes_per_s().min(share_of_downlink) * self.timing.chunk.as_secs_f64();
        transfer.left.min(chunk.max(CHUNK_BYTES_MIN).min(pace.ceil()) as u64)
    }

    fn send(&mut self, id: TransferId, bytes: u64, pace: f64) {
        let transfer = &mut self.network.transfers[id.slot as usize];
        let SimTransfer { holder, reader, job, via, .. } = *transfer;
        transfer.in_flight = bytes;
        let on_the_wire = bytes as f64 * self.wire_factor();
        self.nodes[holder].uplink.is_sending = true;
        let sent = self.charge_uplink(holder, on_the_wire);
        let passed = via.map_or(self.now, |notary| self.pass_chunk(notary, job, [holder, reader], bytes));
        let received = self.charge_downlink(reader, on_the_wire).max(passed);
        let arrived = received.max(self.now + Duration::from_secs_f64(bytes as f64 / pace));
        if arrived > sent {
            self.at(arrived, SimEvent::Arrived(id));
        }
        self.at(sent, SimEvent::Sent { holder: holder as u32, with_it: (arrived <= sent).then_some(id) });
        if via.is_none() {
            self.count(id, bytes);
        }

        let transfer = &mut self.network.transfers[id.slot as usize];
        if !std::mem::replace(&mut transfer.priority.has_begun, true) {
            let (attempt, first) = (transfer.attempt(), transfer.pieces[0].input);
            self.nodes[holder].uplink.history.record(attempt.0, first);
            self.nodes[reader].downlink.delivering += 1;
            self.on_reply(
                reader,
                attempt,
                holder,
                HolderReply::Bytes { whole: &[], next: first, of_next: 1 },
            );
        }
    }

    fn count(&mut self, id: TransferId, bytes: u64) {
        let (transfer, totals) = (&self.network.transfers[id.slot as usize], &mut self.totals);
        let is_from_notary = self.nodes[transfer.holder].is_notary;
        *match (is_from_notary, self.nodes[transfer.reader].is_notary) {
            (true, _) => &mut totals.bytes_from_notaries,
            (_, true) => &mut totals.bytes_to_notaries,
            _ => &mut totals.bytes_between_workers,
        } += bytes;
        totals.input_bytes_from_notaries += bytes * u64::from(transfer.is_input && is_from_notary);
        totals.input_bytes_between_workers += bytes * u64::from(transfer.is_input && !is_from_notary);
    }

    /// A chunk has left its uplink. Unless it had to queue on the downlink, it has arrived too.
    pub(crate) fn on_sent(&mut self, holder: NodeIndex, with_it: Option<TransferId>) {
        with_it.into_iter().for_each(|id| self.on_arrived(id));
        self.nodes[holder].uplink.is_sending = false;
        self.send_next(holder);
    }

    pub(crate) fn on_arrived(&mut self, id: TransferId) {
        let Some(transfer) = self.unless_broken(id) else { return };
        let (is_last, of_reducer) = (transfer.in_flight == transfer.left, transfer.task.stage == 1);
        let (from, to) = (transfer.holder, transfer.reader);
        let hangs_up = matches!(self.nodes[from].behaviour, crate::Behaviour::HangsUpBeforeEnd(_));
        if hangs_up && is_last && of_reducer && self.nodes[to].is_notary {
            return self.on_broken(id);
        }
        let transfer = &mut self.network.transfers[id.slot as usize];
        let bytes = std::mem::take(&mut transfer.in_flight);
        (transfer.left, transfer.received) = (transfer.left - bytes, transfer.received + bytes);
        let mut whole = Vec::new();
        while let Some(piece) = transfer.pieces.pop_front_if(|piece| piece.bytes <= transfer.received) {
            transfer.received -= piece.bytes;
            whole.push(piece);
        }
        let (holder, reader, attempt) = (transfer.holder, transfer.reader, transfer.attempt());
        let next = transfer.pieces.front().map(|piece| (piece.input, transfer.received));
        self.totals.pieces_fetched += whole.len() as u64;
        let Some((next, of_next)) = next else {
            self.close_transfer(id);
            return self.on_reply(reader, attempt, holder, HolderReply::Ended(&whole));
        };
        if bytes > 0 {
            self.on_reply(reader, attempt, holder, HolderReply::Bytes { whole: &whole, next, of_next });
        }
        if self.network.get(id).is_some() {
            self.enqueue(id);
        }
    }
}
