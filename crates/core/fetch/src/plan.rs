//! Which holders one attempt asks for which pieces.
//!
//! Each missing piece is asked of its best listed holder, in one request with that holder's other pieces. There is one
//! rule for slowness: **when every request for a piece is slow, another listed holder is asked too.** A request is slow
//! if it has brought nothing for a [`HEDGE_DELAY`](crate::params::HEDGE_DELAY), or if a fresh one should finish much sooner
//! than it will ([`request`]).
//!
//! When a holder begins to deliver, the requests for the same pieces that are still waiting elsewhere are cancelled,
//! so a hedge rarely costs a byte ("tied requests", Dean and Barroso, *The Tail at Scale*, 2013). Two that have both
//! begun run on until one ends. A holder that has failed cancels nobody's request, so colluders who begin and hang up
//! in turns get one try each, and cannot keep a reader from an honest holder.

mod request;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::Hash,
    time::Duration,
};

use assay_liveness::backoff;
use smallvec::SmallVec;

pub use self::request::DownlinkLoad;
use self::request::OpenRequest;
use crate::{
    params::{
        ACTIVE_REQUESTS_MAX, BATCH_BYTES, BATCH_PIECES_MAX, NOTARY_QUEUES_MAX, NOTARY_REQUESTS_MAX,
        OPEN_REQUESTS_MAX, PIECES_PER_OPEN_REQUEST,
    },
    pseudo_random,
};

/// A runner that is said to hold a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedHolder<H> {
    /// Which runner.
    pub id: H,
    /// Less is preferred. Among equals the choice is pseudo-random, and differs from reader to reader.
    pub rank: u8,
    /// A notary that has queued a request is trusted to serve it.
    pub is_notary: bool,
    /// It has no copy of its own, and would first have to fetch one. That costs more than waiting in the queue of a
    /// holder that has one.
    pub is_proxy: bool,
}

/// What a [`FetchPlan`] wants done. There is at most one open request with each holder, so the holder names it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FetchAction<H> {
    /// Send a request.
    Request {
        /// Whom to ask.
        holder: H,
        /// What to ask for, in this order.
        pieces: Vec<u32>,
    },
    /// The request is over: it has brought all that is wanted of it, or is cancelled. Report no more of it.
    Close(H),
    /// Like `Close`, for a request that was never acknowledged. Its connection is probably dead.
    TimedOut(H),
}

/// One attempt's fetch, of pieces that are known by index and size, from holders `H`.
///
/// Tell it what is needed and what happens to its requests. After any event, and at [`next_wake`](Self::next_wake),
/// call [`poll`](Self::poll) until it returns `None`. An event costs O(log n) for each piece that it concerns.
#[derive(Debug)]
pub struct FetchPlan<H> {
    seed: u64,
    is_patient: bool,
    pieces: Vec<PieceState<H>>,
    /// How many pieces are not here yet.
    missing: usize,
    /// The pieces to put in each holder's next request.
    backlog: BTreeSet<(H, u32)>,
    /// The holders that have a backlog. Notaries queue apart, since they have a limit of their own.
    ready_workers: ReadyHolders<H>,
    ready_notaries: ReadyHolders<H>,
    /// Every notary that has been listed.
    notaries: BTreeSet<H>,
    requests: BTreeMap<H, OpenRequest>,
    active_requests: usize,
    notary_requests: usize,
    /// Holders whose latest request failed. Only a delivery clears this, and not being listed anew.
    failures: BTreeMap<H, HolderFailures>,
    /// The reviews of requests, and the ends of back-offs.
    timers: BTreeSet<(Duration, H)>,
    /// Actions that end requests, until the caller polls for them.
    closed: VecDeque<FetchAction<H>>,
}

/// Holders in the order in which to ask them. An entry may be out of date, and is checked when its turn comes.
#[derive(Debug)]
struct ReadyHolders<H> {
    /// Hedges and retries, which go first.
    again: BTreeSet<(u32, H)>,
    first_time: BTreeSet<(u32, H)>,
}

impl<H: Ord> ReadyHolders<H> {
    fn new() -> Self {
        Self { again: BTreeSet::new(), first_time: BTreeSet::new() }
    }

    fn pop(&mut self, allows_first_time: bool) -> Option<H> {
        let first_time = || allows_first_time.then(|| self.first_time.pop_first())?;
        self.again.pop_first().or_else(first_time).map(|(_, holder)| holder)
    }
}

/// What is known of one piece that the attempt reads.
#[derive(Debug)]
struct PieceState<H> {
    bytes: u64,
    is_here: bool,
    candidates: SmallVec<[CandidateHolder<H>; 2]>,
}

/// One holder that could be asked for one piece. The first four fields are those of [`ListedHolder`].
#[derive(Clone, Copy, Debug)]
struct CandidateHolder<H> {
    holder: H,
    rank: u8,
    is_notary: bool,
    is_proxy: bool,
    usage: HolderUse,
}

/// What a listed holder is being used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum HolderUse {
    /// It has not been chosen for this piece.
    Unused,
    /// The piece is in its backlog. A piece has at most one such holder.
    Chosen,
    /// The piece is in its open request.
    Asked,
}

/// A holder's run of failed requests.
#[derive(Debug, Default)]
struct HolderFailures {
    count: u32,
    /// It is not asked until then.
    backoff_until: Option<Duration>,
}

impl<H: Copy + Ord + Hash> FetchPlan<H> {
    /// A fetch of this many pieces, of which nothing is known yet.
    ///
    /// The seed orders the holders. Give all of a runner's attempts the same one, so that they share connections, and
    /// each runner its own, so that readers do not all start at one holder.
    pub fn new(pieces: u32, seed: u64) -> Self {
        let mut plan = Self {
            seed,
            is_patient: false,
            pieces: Vec::new(),
            missing: 0,
            backlog: BTreeSet::new(),
            ready_workers: ReadyHolders::new(),
            ready_notaries: ReadyHolders::new(),
            notaries: BTreeSet::new(),
            requests: BTreeMap::new(),
            active_requests: 0,
            notary_requests: 0,
            failures: BTreeMap::new(),
            timers: BTreeSet::new(),
            closed: VecDeque::new(),
        };
        plan.grow(pieces);
        plan
    }

    /// Has it ask no notary until its workers have failed, or have had a slow line's time.
    pub fn spare_notaries(&mut self) {
        self.is_patient = true;
    }

    /// There are this many more pieces, of which nothing is known yet. Requests that are open go on.
    pub fn grow(&mut self, pieces: u32) {
        let unknown = |_| PieceState { bytes: 0, is_here: false, candidates: SmallVec::new() };
        self.pieces.extend((0..pieces).map(unknown));
        self.missing += pieces as usize;
    }

    /// Says how large a piece is and who holds it, in place of any earlier list. It does nothing to a piece that is
    /// here, so call [`forget`](Self::forget) first if other bytes are now wanted.
    ///
    /// Returns the holders that are no longer listed. They have probably left, which explains a failed dial better than a NAT does.
    pub fn list(
        &mut self,
        now: Duration,
        piece: u32,
        bytes: u64,
        holders: impl IntoIterator<Item = ListedHolder<H>>,
    ) -> SmallVec<[H; 2]> {
        if self.is_here(piece) {
            return SmallVec::new();
        }
        self.unchoose(piece);
        let mut candidates = SmallVec::<[CandidateHolder<H>; 2]>::new();
        for ListedHolder { id, rank, is_notary, is_proxy } in holders {
            if candidates.iter().all(|candidate| candidate.holder != id) {
                let usage = self.usage(piece, id).unwrap_or(HolderUse::Unused);
                candidates.push(CandidateHolder { holder: id, rank, is_notary, is_proxy, usage });
                self.notaries.extend(is_notary.then_some(id));
            }
        }
        let earlier = self.pieces[piece as usize].candidates.iter().map(|it| it.holder);
        let unlisted: SmallVec<_> =
            earlier.filter(|&id| candidates.iter().all(|it| it.holder != id)).collect();
        for holder in self.asked(piece) {
            if unlisted.contains(&holder) {
                // Colluders could get themselves unlisted in turn, to keep the reader from an honest holder. So this
                // counts as a failure.
                self.failures.entry(holder).or_default().count += 1;
                self.withdraw(now, piece, holder);
            }
        }
        self.pieces[piece as usize] = PieceState { bytes, is_here: false, candidates };
        self.assign(now, piece);
        self.asked(piece).into_iter().for_each(|holder| self.ensure_review(now, holder));
        unlisted
    }

    /// The piece is here without a request: it is empty, cached, or the runner's own.
    pub fn have(&mut self, now: Duration, piece: u32) {
        self.forget(now, piece);
        self.pieces[piece as usize].is_here = true;
        self.missing -= 1;
    }

    /// The piece's source was replaced. It is missing, and nothing is known of it until it is listed again.
    pub fn forget(&mut self, now: Duration, piece: u32) {
        self.unchoose(piece);
        self.asked(piece).into_iter().for_each(|holder| self.withdraw(now, piece, holder));
        let piece = &mut self.pieces[piece as usize];
        piece.candidates = SmallVec::new();
        self.missing += usize::from(std::mem::take(&mut piece.is_here));
    }

    /// The holder has acknowledged the request, and will serve it in its turn.
    pub fn queued(&mut self, now: Duration, holder: H) {
        self.update(holder, OpenRequest::acknowledge);
        self.schedule_review(now, holder);
    }

    /// The holder is sending a piece, of which this many bytes are here in all. Say so at the first byte, and at least
    /// once before each wake.
    pub fn receiving(&mut self, now: Duration, holder: H, piece: u32, bytes: u64) {
        let has_just_begun = self.requests.get(&holder).is_some_and(|request| !request.is_delivering());
        self.update(holder, |request| request.receive(now, piece, bytes));
        if has_just_begun {
            self.schedule_review(now, holder);
            if !self.failures.contains_key(&holder) {
                self.cancel_ties(now, holder);
            }
        }
    }

    /// A whole piece has come from the holder, and is right. Returns whether it was wanted of that holder.
    pub fn arrived(&mut self, now: Duration, holder: H, piece: u32) -> bool {
        self.receiving(now, holder, piece, self.pieces[piece as usize].bytes);
        let was_wanted = self.usage(piece, holder) == Some(HolderUse::Asked);
        if was_wanted {
            self.failures.remove(&holder);
            self.have(now, piece);
        }
        was_wanted
    }

    /// The request ended without all its pieces: the connection broke, bytes were wrong, or a piece was not there.
    pub fn failed(&mut self, now: Duration, holder: H) {
        let Some(pieces) = self.close(holder) else { return };
        let failure = self.failures.entry(holder).or_default();
        let pause = backoff(failure.count);
        let jitter = pseudo_random((self.seed, holder, now)) as f64 / u64::MAX as f64;
        let until = now + pause.mul_f64(1.0 - jitter / 2.0);
        *failure = HolderFailures { count: failure.count.saturating_add(1), backoff_until: Some(until) };
        self.timers.insert((until, holder));
        let backlog: Vec<_> = self.backlog_of(holder).collect();
        pieces.into_iter().chain(backlog).for_each(|piece| self.assign(now, piece));
    }

    /// The next thing to do.
    pub fn poll(&mut self, now: Duration, downlink: DownlinkLoad) -> Option<FetchAction<H>> {
        self.poll_without_requests(now, downlink).or_else(|| self.next_request(now))
    }

    /// Like [`poll`](Self::poll), for a reader that may send no request just now.
    pub fn poll_without_requests(&mut self, now: Duration, downlink: DownlinkLoad) -> Option<FetchAction<H>> {
        while let Some(&(due, holder)) = self.timers.first()
            && due <= now
        {
            self.timers.pop_first();
            self.on_timer(now, holder, downlink);
        }
        self.closed.pop_front()
    }

    /// When to [`poll`](Self::poll) again if nothing happens before.
    pub fn next_wake(&self) -> Option<Duration> {
        self.timers.first().map(|&(due, _)| due)
    }

    /// Whether every piece is here.
    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    /// Whether this piece is here.
    pub fn is_here(&self, piece: u32) -> bool {
        self.pieces[piece as usize].is_here
    }

    /// How many bytes a listed piece lacks: at least one, until it is here.
    pub fn missing_bytes(&self, piece: u32) -> u64 {
        let arriving =
            self.asked(piece).into_iter().filter_map(|holder| self.requests.get(&holder)?.arriving);
        let received =
            arriving.filter(|&(which, _)| which == piece).map(|(_, bytes)| bytes).max().unwrap_or(0);
        if self.is_here(piece) {
            0
        } else {
            self.pieces[piece as usize].bytes.saturating_sub(received).max(1)
        }
    }

    /// The pieces that are partly here, each with the bytes that it lacks and its size.
    pub fn partial(&self) -> impl Iterator<Item = (u32, u64, u64)> {
        let arriving: BTreeSet<_> =
            self.requests.values().filter_map(|request| Some(request.arriving?.0)).collect();
        let sizes = |piece| (piece, self.missing_bytes(piece), self.pieces[piece as usize].bytes);
        arriving.into_iter().map(sizes).filter(|&(_, missing, bytes)| (1..bytes).contains(&missing))
    }
}

/// Choosing holders.
impl<H: Copy + Ord + Hash> FetchPlan<H> {
    /// Applies the hedging rule of the module's documentation: unless some request for the piece is doing well, puts
    /// the piece in the backlog of its best unused holder.
    fn assign(&mut self, now: Duration, piece: u32) {
        self.unchoose(piece);
        let candidates = &self.pieces[piece as usize].candidates;
        let asked = || candidates.iter().filter(|candidate| candidate.usage == HolderUse::Asked);
        if !asked().all(|candidate| self.is_slow(candidate.holder)) {
            return;
        }
        // Notaries are trusted to serve their queues in order, and when one is busy so are the rest. So a second notary
        // is asked only in case the first has died, or has the longer queue.
        let at_notaries = || asked().filter(|it| it.is_notary).map(|it| &self.requests[&it.holder]);
        let is_awaited_worker = |it: &CandidateHolder<H>| {
            !it.is_notary && self.requests.get(&it.holder).is_some_and(|request| !request.is_overdue(now))
        };
        let notaries_suffice = at_notaries().any(OpenRequest::is_moving)
            || at_notaries().filter(|request| request.is_acknowledged()).count() >= NOTARY_QUEUES_MAX
            || self.is_patient && candidates.iter().any(is_awaited_worker);
        let is_usable =
            |it: &&CandidateHolder<H>| it.usage == HolderUse::Unused && !(it.is_notary && notaries_suffice);
        let Some(best) = candidates.iter().filter(is_usable).min_by_key(|candidate| self.score(candidate))
        else {
            return;
        };
        let (holder, is_hedge) = (best.holder, asked().next().is_some());
        self.set_usage(piece, holder, HolderUse::Chosen);
        self.backlog.insert((holder, piece));
        self.make_ready(holder, is_hedge);
        self.ensure_review(now, holder);
    }

    /// Orders the holders of a piece. The lowest score is asked first.
    fn score(&self, candidate: &CandidateHolder<H>) -> impl Ord {
        let holder = candidate.holder;
        let failures = self.failures.get(&holder).map_or(0, |failure| failure.count);
        let preference = (candidate.is_proxy, self.is_slow(holder), candidate.rank, self.position(holder));
        (self.is_backing_off(holder), failures, preference)
    }

    /// Takes the piece out of whichever backlog it is in.
    fn unchoose(&mut self, piece: u32) {
        for candidate in &mut self.pieces[piece as usize].candidates {
            if candidate.usage == HolderUse::Chosen {
                candidate.usage = HolderUse::Unused;
                self.backlog.remove(&(candidate.holder, piece));
            }
        }
    }

    /// A holder has begun to deliver, so its pieces need wait in no other queue.
    fn cancel_ties(&mut self, now: Duration, holder: H) {
        for piece in self.wanted_of(holder).collect::<SmallVec<[u32; 4]>>() {
            self.unchoose(piece);
            for other in self.asked(piece) {
                if self.requests.get(&other).is_some_and(|request| !request.is_delivering()) {
                    self.withdraw(now, piece, other);
                }
            }
        }
    }

    /// A holder's back-off has ended, or its request is due for a review.
    fn on_timer(&mut self, now: Duration, holder: H, downlink: DownlinkLoad) {
        match self.requests.get(&holder) {
            None => {
                self.failures.entry(holder).and_modify(|failure| failure.backoff_until = None);
                self.make_ready(holder, true);
            }
            Some(request) if request.has_timed_out(now) => {
                self.closed.push_back(FetchAction::TimedOut(holder));
                self.failed(now, holder);
            }
            Some(_) => {
                self.update(holder, |request| request.review(now, downlink));
                self.schedule_review(now, holder);
                let pieces: Vec<_> = self.wanted_of(holder).chain(self.backlog_of(holder)).collect();
                pieces.into_iter().for_each(|piece| self.assign(now, piece));
            }
        }
    }
}

/// Opening and closing requests.
impl<H: Copy + Ord + Hash> FetchPlan<H> {
    /// Queues a holder that has a backlog, to be sent a request when the limits allow.
    fn make_ready(&mut self, holder: H, is_hedge: bool) {
        let entry = (self.position(holder), holder);
        let is_again = is_hedge || self.failures.contains_key(&holder);
        let ready =
            if self.notaries.contains(&holder) { &mut self.ready_notaries } else { &mut self.ready_workers };
        if is_again { &mut ready.again } else { &mut ready.first_time }.insert(entry);
    }

    fn next_request(&mut self, now: Duration) -> Option<FetchAction<H>> {
        let open_max = OPEN_REQUESTS_MAX.max(self.pieces.len() / PIECES_PER_OPEN_REQUEST);
        while self.active_requests < ACTIVE_REQUESTS_MAX {
            let notary_slots = NOTARY_REQUESTS_MAX.saturating_sub(self.notary_requests);
            let notary = (notary_slots > 0).then(|| self.ready_notaries.pop(notary_slots > 1)).flatten();
            let holder = notary.or_else(|| self.ready_workers.pop(self.requests.len() < open_max))?;
            let is_free = !self.requests.contains_key(&holder) && !self.is_backing_off(holder);
            if is_free && self.backlog_of(holder).next().is_some() {
                return Some(self.open(now, holder));
            }
        }
        None
    }

    fn open(&mut self, now: Duration, holder: H) -> FetchAction<H> {
        let (mut pieces, mut bytes) = (Vec::new(), 0u64);
        for piece in self.backlog_of(holder) {
            if bytes >= BATCH_BYTES || pieces.len() == BATCH_PIECES_MAX {
                break;
            }
            pieces.push(piece);
            bytes = bytes.saturating_add(self.pieces[piece as usize].bytes);
        }
        for &piece in &pieces {
            self.backlog.remove(&(holder, piece));
            self.set_usage(piece, holder, HolderUse::Asked);
        }
        self.requests.insert(holder, OpenRequest::new(now, SmallVec::from_slice(&pieces), bytes));
        self.active_requests += 1;
        self.notary_requests += usize::from(self.notaries.contains(&holder));
        self.schedule_review(now, holder);
        FetchAction::Request { holder, pieces }
    }

    /// The piece is no longer wanted of this holder. A request cannot be amended, so one that has not begun is
    /// cancelled, and its other pieces are asked for anew. That loses no place, since holders serve by attempt.
    fn withdraw(&mut self, now: Duration, piece: u32, holder: H) {
        self.set_usage(piece, holder, HolderUse::Unused);
        let Some(request) = self.requests.get_mut(&holder) else { return };
        request.wanted -= 1;
        if request.wanted == 0 || !request.is_delivering() {
            self.closed.push_back(FetchAction::Close(holder));
            let others = self.close(holder).unwrap_or_default();
            others.into_iter().for_each(|other| self.assign(now, other));
        }
    }

    /// Ends a request, and returns the pieces that were still wanted of it.
    fn close(&mut self, holder: H) -> Option<Vec<u32>> {
        let pieces: Vec<_> = self.wanted_of(holder).collect();
        let request = self.requests.remove(&holder)?;
        self.active_requests -= usize::from(request.is_active());
        self.notary_requests = self.notary_requests.saturating_sub(self.notaries.contains(&holder).into());
        request.next_review.map(|due| self.timers.remove(&(due, holder)));
        pieces.iter().for_each(|&piece| self.set_usage(piece, holder, HolderUse::Unused));
        let holds_up = |piece| !self.asked(piece).is_empty();
        if self.backlog_of(holder).next().is_some() {
            let is_hedge = self.backlog_of(holder).take(BATCH_PIECES_MAX).any(holds_up);
            self.make_ready(holder, is_hedge);
        }
        Some(pieces)
    }

    /// Changes a request, and keeps the count of active ones.
    fn update(&mut self, holder: H, change: impl FnOnce(&mut OpenRequest)) {
        let Some(request) = self.requests.get_mut(&holder) else { return };
        self.active_requests -= usize::from(request.is_active());
        change(request);
        self.active_requests += usize::from(request.is_active());
    }

    fn schedule_review(&mut self, now: Duration, holder: H) {
        let Some(request) = self.requests.get(&holder) else { return };
        // Once a request is known to be slow, a review can only lead to a holder that has not been asked yet.
        let is_other = |it: &CandidateHolder<H>| {
            it.holder != holder && !(request.is_slow && it.usage == HolderUse::Asked)
        };
        let has_others = |piece: u32| self.pieces[piece as usize].candidates.iter().any(is_other);
        let due =
            request.review_due(now, || self.wanted_of(holder).chain(self.backlog_of(holder)).any(has_others));
        request.next_review.map(|due| self.timers.remove(&(due, holder)));
        self.timers.extend(due.map(|due| (due, holder)));
        self.update(holder, |request| request.next_review = due);
    }

    /// Resumes the reviews of a queued request, whose pieces may have gained a holder.
    fn ensure_review(&mut self, now: Duration, holder: H) {
        if self.requests.get(&holder).is_some_and(|request| request.next_review.is_none()) {
            self.schedule_review(now, holder);
        }
    }
}

/// Looking things up.
impl<H: Copy + Ord + Hash> FetchPlan<H> {
    /// The holder's place in this reader's pseudo-random order.
    fn position(&self, holder: H) -> u32 {
        pseudo_random((self.seed, holder)) as u32
    }

    fn is_slow(&self, holder: H) -> bool {
        self.requests.get(&holder).is_some_and(|request| request.is_slow)
    }

    fn is_backing_off(&self, holder: H) -> bool {
        self.failures.get(&holder).is_some_and(|failure| failure.backoff_until.is_some())
    }

    fn usage(&self, piece: u32, holder: H) -> Option<HolderUse> {
        self.pieces[piece as usize].candidates.iter().find(|it| it.holder == holder).map(|it| it.usage)
    }

    fn set_usage(&mut self, piece: u32, holder: H, usage: HolderUse) {
        let candidates = self.pieces[piece as usize].candidates.iter_mut();
        candidates.filter(|it| it.holder == holder).for_each(|it| it.usage = usage);
    }

    /// The holders that have an open request for this piece.
    fn asked(&self, piece: u32) -> SmallVec<[H; 2]> {
        let candidates = self.pieces[piece as usize].candidates.iter();
        candidates.filter(|it| it.usage == HolderUse::Asked).map(|it| it.holder).collect()
    }

    /// The pieces of the holder's open request that are still wanted from it.
    fn wanted_of(&self, holder: H) -> impl Iterator<Item = u32> {
        let pieces = self.requests.get(&holder).into_iter().flat_map(|request| &request.pieces).copied();
        pieces.filter(move |&piece| self.usage(piece, holder) == Some(HolderUse::Asked))
    }

    fn backlog_of(&self, holder: H) -> impl Iterator<Item = u32> {
        self.backlog.range((holder, 0)..=(holder, u32::MAX)).map(|&(_, piece)| piece)
    }
}

#[cfg(test)]
mod tests;
