//! Carrying out a [`Plan`]: a list of places, each to be filled with one piece.

use std::{
    collections::HashMap,
    io,
    time::{Duration, Instant},
};

use assay_commit::{NodeId, Piece, PieceRef};
use assay_protocol::{Report, Welcome};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, Aborted, BoxFuture, OptionFuture, abortable},
    stream::FuturesUnordered,
};

use super::{
    Fetcher,
    plan::{Order, Plan, Rank},
    sources::Lead,
};
use crate::{
    gate::{Gate, Permit},
    peer::{Place, PullError, Want},
};

/// How often retries, hedges and complaints are considered while something is missing.
const TICK: Duration = Duration::from_millis(200);
/// The coordinator notices a dead holder by itself, and says so to all. Complaints come later than that, or
/// every death would bring one from each of 2,000 reducers.
const COMPLAINT_BEATS: u32 = Welcome::BEATS_MISSED_MAX + 3;

type Ranking<'a> = Box<dyn Fn(NodeId) -> Rank + Send + Sync + 'a>;
type Pulled = (NodeId, Result<(), PullError>, Option<Permit>);

pub struct Gather<'a> {
    fetcher: Fetcher<'a>,
    gate: &'a Gate,
    plan: Plan<Ranking<'a>>,
    pieces: Vec<Option<Piece>>,
    empty: usize,
    transfers: FuturesUnordered<BoxFuture<'a, Result<Pulled, Aborted>>>,
    handles: HashMap<NodeId, AbortHandle>,
    /// Our place in the queue for a transfer.
    queued: Option<BoxFuture<'a, Permit>>,
    next_tick: Instant,
    /// No more is asked for meanwhile.
    pub is_held: bool,
}

impl<'a> Gather<'a> {
    pub fn new(fetcher: Fetcher<'a>, gate: &'a Gate, places: usize) -> Self {
        let node = fetcher.errand.node;
        let (own, roster) = (node.key.id(), node.roster());
        let rank = move |holder| match holder {
            _ if holder == own => Rank::Own,
            _ if !roster.is_notary(holder) => Rank::Worker,
            _ if node.peers.doubts(holder) => Rank::DoubtedNotary,
            _ => Rank::Notary,
        };
        Self {
            fetcher,
            gate,
            plan: Plan::new(places, Box::new(rank)),
            pieces: vec![None; places],
            empty: places,
            transfers: FuturesUnordered::new(),
            handles: HashMap::new(),
            queued: None,
            next_tick: Instant::now() + TICK,
            is_held: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.empty == 0
    }

    pub fn into_pieces(self) -> Vec<Piece> {
        self.pieces.into_iter().map(|piece| piece.expect("every place is filled")).collect()
    }

    /// Says which piece belongs in a place, and who holds it.
    pub fn want(&mut self, place: usize, want: Want, lead: Lead) {
        let at_hand = self.at_hand(want);
        match at_hand {
            Some(_) => self.plan.release(place),
            None => self.plan.need(place, want, lead),
        }
        self.set(place, at_hand);
    }

    /// It is no longer known which piece belongs in a place.
    pub fn unsettle(&mut self, place: usize) {
        self.plan.release(place);
        self.set(place, None);
    }

    fn set(&mut self, place: usize, piece: Option<Piece>) {
        self.empty += usize::from(piece.is_none());
        self.empty -= usize::from(std::mem::replace(&mut self.pieces[place], piece).is_none());
    }

    fn at_hand(&self, Want { place, name }: Want) -> Option<Piece> {
        let Fetcher { errand, stash, .. } = self.fetcher;
        if name.bytes == 0 && name == PieceRef::of(&[]) {
            return Some(Piece::from_bytes(Vec::new()));
        }
        stash.get(name).or_else(|| {
            let Place::Output { task, piece: index } = place else { return None };
            let output = errand.node.shelf.get(errand.ticket.body.job, task)?;
            let piece = output.ready(index).filter(|piece| piece.name() == name)?.clone();
            stash.borrow_from(output, piece.clone());
            Some(piece)
        })
    }

    /// Starts what can be started, and waits for one thing to happen. Cancel-safe.
    pub async fn advance(&mut self) -> io::Result<()> {
        self.abandon_needless();
        self.start_transfers(None);
        tokio::select! {
            Some(pulled) = self.transfers.next() => {
                if let Ok(pulled) = pulled {
                    self.conclude(pulled)?;
                }
            }
            Some(permit) = OptionFuture::from(self.queued.as_mut()) => {
                self.queued = None;
                self.start_transfers(Some(permit));
            }
            () = tokio::time::sleep_until(self.next_tick.into()), if !self.plan.is_idle() => self.tick(),
            else => std::future::pending().await,
        }
        Ok(())
    }

    fn start_transfers(&mut self, mut permit: Option<Permit>) {
        let now = Instant::now();
        while !self.is_held && (permit.is_some() || self.queued.is_none()) && self.plan.has_order(now) {
            let Some(permit) = permit.take().or_else(|| self.gate.try_enter()) else {
                self.queued = Some(self.gate.enter(self.fetcher.turn).boxed());
                return;
            };
            if let Some(order) = self.plan.order(now) {
                self.start(order, Some(permit));
            }
        }
    }

    fn start(&mut self, Order { holder, wants, progress }: Order, permit: Option<Permit>) {
        let (Fetcher { errand, stash, .. }, id) = (self.fetcher, holder.id);
        let (transfer, handle) =
            abortable(async move { (id, errand.pull(&holder, &wants, stash, &progress).await, permit) });
        self.handles.insert(id, handle);
        self.transfers.push(transfer.boxed());
    }

    fn conclude(&mut self, (holder, outcome, permit): Pulled) -> io::Result<()> {
        self.collect(holder);
        self.handles.remove(&holder);
        self.plan.end(holder, Instant::now());
        match outcome {
            Ok(()) => {}
            Err(PullError::Local(error)) => return Err(error),
            Err(why) => {
                tracing::debug!(?holder, %why, "a transfer failed");
                if matches!(why, PullError::Lost(_)) {
                    self.doubt(holder);
                }
            }
        }
        // Queue before letting go, so that the permit comes straight back unless another attempt is more urgent.
        self.start_transfers(None);
        drop(permit);
        Ok(())
    }

    /// Takes in the pieces that a transfer has brought so far.
    fn collect(&mut self, holder: NodeId) {
        let arrived = |(place, want): (usize, Want)| Some((place, self.fetcher.stash.get(want.name)?));
        for (place, piece) in self.plan.awaited(holder).filter_map(arrived).collect::<Vec<_>>() {
            self.plan.release(place);
            self.set(place, Some(piece));
        }
    }

    fn abandon_needless(&mut self) {
        for holder in self.plan.needless() {
            self.handles.remove(&holder).inspect(AbortHandle::abort);
            self.plan.end(holder, Instant::now());
        }
    }

    fn doubt(&self, holder: NodeId) {
        let node = self.fetcher.errand.node;
        if node.roster().is_notary(holder) {
            node.peers.doubt(holder);
        }
    }

    fn tick(&mut self) {
        let (now, errand) = (Instant::now(), self.fetcher.errand);
        self.next_tick = now + TICK;
        for holder in
            self.handles.keys().copied().filter(|&holder| self.plan.lags(holder, now)).collect::<Vec<_>>()
        {
            self.collect(holder);
            self.doubt(holder);
        }
        // Permits ration bandwidth and dials, and a few tiny pieces over an open connection take neither.
        if self.queued.is_some() {
            for holder in errand.node.peers.connected() {
                self.plan.order_in_passing(holder, now).into_iter().for_each(|order| self.start(order, None));
            }
        }
        // A hedge needs no permit: the transfers that hold them all may be the very ones that are stuck.
        while let Some(order) = self.plan.hedge(now) {
            self.start(order, None);
        }
        if let Some(holders) = self.plan.complaint(now, errand.node.beat() * COMPLAINT_BEATS) {
            errand.node.agenda.send(Report::Complaint { attempt: errand.ticket.body.attempt, holders });
        }
    }
}
