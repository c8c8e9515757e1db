//! Bytes on their way between runners.
//!
//! Each uplink sends one chunk at a time, to whichever of its open requests its policy puts first. The chunk also
//! queues on the reader's downlink, and the request gets no other chunk until this one has arrived. That is flow
//! control: a slow or busy reader takes only what it can use, and the uplink goes on to the next request.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use assay_protocol::{AttemptId, Duty};
use slab::Slab;

use crate::{Conduct, NodeIndex, Sim, conduct::Pace, due::Due, node::Line, reader::Piece};

/// A reader gives up on a holder that has sent nothing for this long.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// One packet.
const CHUNK_BYTES_MIN: u64 = 1150;

#[derive(Default)]
pub(crate) struct Network {
    transfers: Slab<Transfer>,
    serials: u32,
    /// The pairs of runners that have a connection.
    connected: BTreeSet<(u32, u32)>,
}

/// Events may outlive their transfer, so a slot is not enough to name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TransferId {
    slot: u32,
    serial: u32,
}

/// One request, from when it is sent until its last byte has arrived.
pub(crate) struct Transfer {
    serial: u32,
    pub holder: NodeIndex,
    pub reader: NodeIndex,
    pub attempt: AttemptId,
    pub duty: Duty,
    /// Whether it is for parts of the job's input.
    pub is_input: bool,
    /// The pieces that have not wholly arrived, and how much of the first has.
    pieces: VecDeque<Piece>,
    received: u64,
    /// The bytes that have not arrived, and the size of the chunk that is on its way.
    left: u64,
    in_flight: u64,
    is_relayed: bool,
    is_accepted: bool,
    issued: Duration,
}

/// The sending side of a runner's line.
#[derive(Default)]
pub(crate) struct Uplink {
    pub line: Line,
    is_sending: bool,
    /// The requests that can take a chunk, in turn: those of workers, and those of notaries.
    ready: [BTreeSet<(Duration, TransferId)>; 2],
    last_served: usize,
}

impl Network {
    fn get(&mut self, id: TransferId) -> Option<&mut Transfer> {
        self.transfers.get_mut(id.slot as usize).filter(|transfer| transfer.serial == id.serial)
    }

    /// Ends a transfer, if it is still open. Nobody is told.
    pub fn close(&mut self, id: TransferId) -> Option<Transfer> {
        self.get(id)?;
        Some(self.transfers.remove(id.slot as usize))
    }
}

impl Sim {
    /// Sends a request. It reaches its holder after a whole round trip, so that chunks need no delay of their own.
    pub(crate) fn open_transfer(
        &mut self,
        reader: NodeIndex,
        attempt: AttemptId,
        holder: NodeIndex,
        pieces: VecDeque<Piece>,
    ) -> TransferId {
        let of = &self.nodes[reader].attempts[&attempt];
        self.network.serials += 1;
        let transfer = Transfer {
            serial: self.network.serials,
            holder,
            reader,
            attempt,
            duty: of.assignment.duty,
            is_input: of.fetch.stage.is_none(),
            left: pieces.iter().map(|piece| piece.bytes).sum(),
            pieces,
            received: 0,
            in_flight: 0,
            is_relayed: self.is_relayed(reader, holder),
            is_accepted: false,
            issued: of.fetch.turn,
        };
        let delay = if self.is_local(reader, holder) {
            Duration::ZERO
        } else {
            let round_trips = 1 + u32::from(self.dial(reader, holder, transfer.left));
            self.timing.round_trip * round_trips * (1 + u32::from(transfer.is_relayed))
        };
        let id = TransferId { serial: transfer.serial, slot: self.network.transfers.insert(transfer) as u32 };
        self.at(self.now + delay, Due::Requested(id));
        id
    }

    /// Notaries share a data centre, whose network is taken to be free.
    fn is_local(&self, reader: NodeIndex, holder: NodeIndex) -> bool {
        reader == holder || self.nodes[reader].is_notary && self.nodes[holder].is_notary
    }

    fn is_relayed(&self, one: NodeIndex, other: NodeIndex) -> bool {
        let pair = (one.min(other) as u64) << 32 | one.max(other) as u64;
        let luck = (pair.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as f64 / 2f64.powi(32);
        luck < self.timing.relayed_share && !self.nodes[one].is_notary && !self.nodes[other].is_notary
    }

    /// Charges both uplinks for a new connection, if one is needed, and says whether it was.
    fn dial(&mut self, reader: NodeIndex, holder: NodeIndex, bytes: u64) -> bool {
        let Some(wire) = self.timing.wire else { return false };
        // Beside a large piece, it is not worth remembering four million pairs to halve the cost of a dial.
        let is_large = bytes > 100 * wire.dial_bytes && !self.nodes[holder].is_notary;
        let pair = (reader.min(holder) as u32, reader.max(holder) as u32);
        let is_new = is_large || self.network.connected.insert(pair);
        for end in [reader, holder].into_iter().filter(|_| is_new) {
            let node = &mut self.nodes[end];
            node.uplink.line.reserve(self.now, wire.dial_bytes as f64 / node.machine.up_bytes_per_s());
        }
        is_new
    }

    /// A request has reached its holder, which leaves out the pieces that it does not have.
    pub(crate) fn on_requested(&mut self, id: TransferId) {
        let Some(transfer) = self.network.get(id) else { return };
        let (reader, attempt, holder) = (transfer.reader, transfer.attempt, transfer.holder);
        let mut pieces = std::mem::take(&mut transfer.pieces);
        let node = &self.nodes[holder];
        if !node.is_up {
            return self.at(self.now + SILENCE_MAX, Due::Broken(id));
        }
        let refuses = node.conduct == Conduct::Withholds && reader != holder;
        pieces.retain(|piece| !refuses && self.holds(holder, reader, attempt, piece));
        let transfer = self.network.get(id).expect("it was just there");
        (transfer.left, transfer.pieces) = (pieces.iter().map(|piece| piece.bytes).sum(), pieces);
        transfer.is_accepted = true;
        if transfer.left == 0 || reader == holder || self.nodes[reader].is_notary && node.is_notary {
            transfer.in_flight = transfer.left;
            return self.on_arrived(id);
        }
        self.enqueue(id);
        self.send_next(holder);
    }

    /// The transfer can take another chunk.
    fn enqueue(&mut self, id: TransferId) {
        let transfer = &self.network.transfers[id.slot as usize];
        if let Pace::BytesPerSecond(rate) = self.pace(transfer) {
            // It has an uplink of its own, in effect, and sends something every second.
            let bytes = transfer.left.min(rate.ceil() as u64);
            self.depart(id, bytes);
            return self.at(self.now + Duration::from_secs_f64(bytes as f64 / rate), Due::Arrived(id));
        }
        let turn = if transfer.is_input { transfer.issued } else { self.now };
        let class = usize::from(self.nodes[transfer.reader].is_notary);
        self.nodes[transfer.holder].uplink.ready[class].insert((turn, id));
    }

    /// Starts the uplink's next chunk, if it is free and some request can take one.
    fn send_next(&mut self, holder: NodeIndex) {
        let uplink = &mut self.nodes[holder].uplink;
        let (id, transfer) = loop {
            let class = if uplink.ready[1 - uplink.last_served].is_empty() {
                uplink.last_served
            } else {
                1 - uplink.last_served
            };
            if uplink.is_sending {
                return;
            }
            let Some((_, id)) = uplink.ready[class].pop_first() else { return };
            uplink.last_served = class;
            if let Some(transfer) = self.network.get(id) {
                break (id, transfer);
            }
        };
        let crowd = if transfer.is_input { 1 } else { uplink.ready[0].len() + 1 };
        let (from, to) = (&self.nodes[holder], &self.nodes[transfer.reader]);
        let overhead = self.timing.wire.map_or(0.0, |wire| wire.overhead);
        let (up, down) = (from.machine.up_bytes_per_s(), to.machine.down_bytes_per_s());
        let chunk = (up.min(down) * self.timing.chunk.as_secs_f64()).min(up / crowd as f64) as u64;
        let (bytes, reader) = (transfer.left.min(chunk.max(CHUNK_BYTES_MIN)), transfer.reader);
        let on_the_wire = bytes as f64 * (1.0 + overhead);

        let uplink = &mut self.nodes[holder].uplink;
        uplink.is_sending = true;
        let sent = uplink.line.reserve(self.now, on_the_wire / up);
        let arrived = self.nodes[reader].downlink.reserve(self.now, on_the_wire / down);
        self.depart(id, bytes);
        if arrived > sent {
            self.at(arrived, Due::Arrived(id));
        }
        self.at(sent, Due::Sent { holder: holder as u32, with_it: (arrived <= sent).then_some(id) });
    }

    fn depart(&mut self, id: TransferId, bytes: u64) {
        let (transfer, totals) = (&mut self.network.transfers[id.slot as usize], &mut self.totals);
        transfer.in_flight = bytes;
        let is_from_notary = self.nodes[transfer.holder].is_notary;
        *match (is_from_notary, self.nodes[transfer.reader].is_notary) {
            (true, _) => &mut totals.bytes_from_notaries,
            (_, true) => &mut totals.bytes_to_notaries,
            _ => &mut totals.bytes_between_workers,
        } += bytes;
        totals.bytes_relayed += bytes * u64::from(transfer.is_relayed);
        totals.input_bytes_from_notaries += bytes * u64::from(transfer.is_input && is_from_notary);
    }

    /// A chunk has left its uplink. Unless it had to queue on the downlink, it has arrived too.
    pub(crate) fn on_sent(&mut self, holder: NodeIndex, with_it: Option<TransferId>) {
        with_it.into_iter().for_each(|id| self.on_arrived(id));
        self.nodes[holder].uplink.is_sending = false;
        self.send_next(holder);
    }

    pub(crate) fn on_arrived(&mut self, id: TransferId) {
        let Some(transfer) = self.network.get(id).filter(|transfer| transfer.is_accepted) else { return };
        let bytes = std::mem::take(&mut transfer.in_flight);
        (transfer.left, transfer.received) = (transfer.left - bytes, transfer.received + bytes);
        let mut whole = Vec::new();
        while let Some(piece) = transfer.pieces.pop_front_if(|piece| piece.bytes <= transfer.received) {
            transfer.received -= piece.bytes;
            whole.push(piece);
        }
        let Transfer { holder, reader, attempt, left, .. } = *transfer;
        if left == 0 {
            self.network.close(id);
        } else {
            self.enqueue(id);
            self.send_next(holder);
        }
        self.totals.pieces_fetched += if reader == holder { 0 } else { whole.len() as u64 };
        self.on_received(reader, attempt, holder, bytes, &whole, left == 0);
    }

    pub(crate) fn on_broken(&mut self, id: TransferId) {
        if let Some(Transfer { reader, attempt, holder, .. }) = self.network.close(id) {
            self.on_received(reader, attempt, holder, 0, &[], true);
        }
    }

    /// A holder has stopped without a word, so its readers find out when their connections time out.
    pub(crate) fn break_transfers_from(&mut self, holder: NodeIndex) {
        self.nodes[holder].uplink.ready = Default::default();
        let served =
            self.network.transfers.iter_mut().filter(|(_, it)| it.holder == holder && it.is_accepted);
        let silence = |(slot, transfer): (usize, &mut Transfer)| {
            transfer.is_accepted = false;
            TransferId { slot: slot as u32, serial: transfer.serial }
        };
        for id in served.map(silence).collect::<Vec<_>>() {
            self.at(self.now + SILENCE_MAX, Due::Broken(id));
        }
    }
}
