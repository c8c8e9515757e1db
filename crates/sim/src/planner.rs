//! Which holder to ask for which pieces, and when to complain. These are the rules of the runner's planner,
//! given their clock and random numbers so that the simulator can run them.
//!
//! Each attempt picks holders in its own random order, so 2,000 reducers do not all start at one mapper.

mod tries;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use assay_commit::NodeId;
use assay_protocol::{COMPLAINT_HOLDERS_MAX, DIAL_BYTES, Peer};
use rand::{Rng, RngExt, seq::IteratorRandom};

use self::tries::Tries;

/// A piece, by a number that stands for its hash.
#[derive(Clone, Copy, PartialEq)]
pub struct Want {
    pub name: u64,
    pub bytes: u64,
}

const BATCH_MAX: usize = 1024;
/// A request stops growing here, so that the other holders of a large output get a share.
const BATCH_BYTES: u64 = 2 << 20;
const FIRST_RETRY: Duration = Duration::from_millis(250);
const RETRY_DOUBLINGS_MAX: u32 = 5;

/// Asking twice wastes bandwidth, which is cheap only once an attempt is down to its last few transfers.
const HEDGED_TRANSFERS_MAX: usize = 8;
const HEDGE_AFTER: Duration = Duration::from_secs(3);
/// A dead holder is listed for seconds more. If it owes less than a dial, asking another costs less than knowing.
const HEDGE_SMALL_AFTER: Duration = Duration::from_millis(700);
/// A worker slower than this, in bytes a second, is probably slower than another would be from the start.
const HEDGE_RATE: f64 = 20_000.0;
/// A transfer that has crawled for this long is stuck: another holder is asked, however many transfers there are.
const CRAWL_MAX: Duration = Duration::from_secs(120);

/// What kind of holder, in order of preference. The notaries' links are the scarcest in the grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Own,
    /// A notary, for a piece that is smaller than a dial to some worker would be.
    AtHand,
    Worker,
    Notary,
}

pub struct Plan<R> {
    rank: R,
    /// The pieces that have a name and are not here yet, by their place in the attempt's list.
    needs: Vec<Option<Need>>,
    /// The places of those, in no order.
    missing: Vec<usize>,
    /// The same places, under each of their holders. Without it, every order reads all 2,000 needs.
    listings: BTreeSet<(NodeId, usize)>,
    /// At most one with each holder.
    transfers: BTreeMap<NodeId, Transfer>,
    failures: BTreeMap<NodeId, Failure>,
    complained: Option<Duration>,
}

struct Need {
    want: Want,
    holders: Vec<Peer>,
    asked: Vec<NodeId>,
    tries: Tries,
}

impl Need {
    fn lists(&self, holder: NodeId) -> bool {
        self.holders.iter().any(|listed| listed.id == holder)
    }
}

struct Transfer {
    places: Vec<usize>,
    bytes: u64,
    started: Duration,
    /// The bytes so far, and when the last came.
    progress: (u64, Duration),
}

struct Failure {
    since: Duration,
    retry: Duration,
    count: u32,
}

/// A transfer to start.
pub struct Order {
    pub holder: Peer,
    pub wants: Vec<(usize, Want)>,
}

impl<R: Fn(NodeId) -> Rank> Plan<R> {
    pub fn new(places: usize, rank: R) -> Self {
        let needs = std::iter::repeat_with(|| None).take(places).collect();
        let (listings, transfers, failures) = Default::default();
        Self { rank, needs, missing: Vec::new(), listings, transfers, failures, complained: None }
    }

    /// Says what a place needs now, and who holds it. A new holder starts afresh. One that has moved is tried again at
    /// once, but its failures stand, or by moving every second it could withhold and never be complained of.
    pub fn need(&mut self, place: usize, want: Want, holders: Vec<Peer>) {
        let before = self.take(place);
        if before.is_none() {
            self.missing.push(place);
        }
        let before = before.filter(|before| before.want == want);
        let mut asked = Vec::new();
        for holder in &holders {
            self.listings.insert((holder.id, place));
            let Some(before) = before.as_ref().filter(|before| before.lists(holder.id)) else {
                self.failures.remove(&holder.id);
                continue;
            };
            asked.extend(before.asked.iter().filter(|&&id| id == holder.id));
            if !before.holders.contains(holder) {
                self.failures.entry(holder.id).and_modify(|failure| failure.retry = failure.since);
            }
        }
        let tries = before.map(|before| before.tries).unwrap_or_default();
        self.needs[place] = Some(Need { want, holders, asked, tries });
    }

    /// The place has its piece, or does not know which it needs.
    pub fn release(&mut self, place: usize) {
        if self.take(place).is_some()
            && let Some(at) = self.missing.iter().position(|&missing| missing == place)
        {
            self.missing.swap_remove(at);
        }
    }

    /// What has been asked of a holder, and is still needed.
    pub fn awaited(&self, holder: NodeId) -> impl Iterator<Item = (usize, Want)> {
        let places = self.transfers.get(&holder).into_iter().flat_map(|transfer| &transfer.places);
        places.filter_map(move |&place| {
            self.needs[place]
                .as_ref()
                .filter(|need| need.asked.contains(&holder))
                .map(|need| (place, need.want))
        })
    }

    /// The holders whose transfers no longer matter: all has come from elsewhere, or they are no longer listed.
    pub fn needless(&self) -> Vec<NodeId> {
        self.transfers.keys().copied().filter(|&holder| self.awaited(holder).next().is_none()).collect()
    }

    /// Ends a transfer, after the pieces that it brought were released. If any is left, the holder has failed.
    pub fn end(&mut self, holder: NodeId, now: Duration, rng: &mut impl Rng) {
        let left: Vec<_> = self.awaited(holder).collect();
        let Some(transfer) = self.transfers.remove(&holder) else { return };
        if left.is_empty() {
            self.failures.remove(&holder);
            return;
        }
        for (place, _) in left {
            self.needs[place].iter_mut().for_each(|need| need.asked.retain(|&asked| asked != holder));
        }
        let since = transfer.progress.1;
        let failure = self.failures.entry(holder).or_insert(Failure { since, retry: now, count: 0 });
        let pause = FIRST_RETRY * (1 << failure.count.min(RETRY_DOUBLINGS_MAX));
        failure.retry = now + pause.mul_f64(0.5 + rng.random::<f64>() / 2.0);
        failure.count += 1;
    }

    /// Notes that bytes have come from a holder.
    pub fn hear(&mut self, holder: NodeId, bytes: u64, now: Duration) {
        self.transfers.entry(holder).and_modify(|it| it.progress = (it.progress.0 + bytes, now));
    }

    /// A random piece that nobody has been asked for, with others that the same holder is best for.
    pub fn order(&mut self, now: Duration, rng: &mut impl Rng) -> Option<Order> {
        let (first, holder) =
            self.unasked(rng.random_range(0..=self.missing.len())).find_map(|(place, need)| {
                let free = self.best_holders(need, now).filter(|holder| self.is_free(holder));
                Some((place, free.choose(rng)?.clone()))
            })?;
        let places = self.batch(self.best_from(holder.id, first, now));
        Some(self.start(holder, places, now))
    }

    /// Asks another holder for what a slow one still owes: once near the end, and whenever all that were asked
    /// are stuck. Otherwise a holder that is never asked would also hold back the complaint.
    pub fn hedge(&mut self, now: Duration) -> Option<Order> {
        let is_near_the_end = self.transfers.len() <= HEDGED_TRANSFERS_MAX;
        let is_stuck = |&holder: &NodeId| self.has_crawled(holder, CRAWL_MAX, now);
        let is_slow = |holder: &&NodeId| is_near_the_end && self.lags(**holder, now) || is_stuck(holder);
        let (holder, places) = self.transfers.keys().filter(is_slow).find_map(|&slow| {
            // Taken from the back, since the slow holder is working from the front.
            let mut owed: Vec<_> = self.awaited(slow).filter_map(|(place, _)| self.entry(place)).collect();
            owed.retain(|(_, need)| need.asked.len() == 1 || need.asked.iter().all(is_stuck));
            owed.reverse();
            let others =
                owed.iter().flat_map(|&(_, need)| need.holders.iter().map(move |other| (need, other)));
            let other = others
                .filter(|(_, other)| self.is_free(other))
                .filter_map(|(need, other)| Some((self.merit(need, other, now)?, other)));
            let (_, other) = other.min_by_key(|&(merit, _)| merit)?;
            Some((other.clone(), self.batch(owed.iter().copied().filter(|(_, need)| need.lists(other.id)))))
        })?;
        Some(self.start(holder, places, now))
    }

    /// The holders of pieces for which every holder has been failing for `patience`. At most once in that time.
    pub fn complaint(&mut self, now: Duration, patience: Duration) -> Option<Vec<NodeId>> {
        if self.complained.is_some_and(|last| now < last + patience) {
            return None;
        }
        let is_hopeless = |holder: NodeId| match self.transfers.get(&holder) {
            Some(transfer) if transfer.progress.0 > 0 => {
                self.has_crawled(holder, CRAWL_MAX.max(patience), now)
            }
            _ => self.failures.get(&holder).is_some_and(|failure| now >= failure.since + patience),
        };
        let is_lost = |need: &&Need| {
            need.holders.iter().all(|holder| is_hopeless(holder.id) || need.tries.are_in_vain(holder.id))
        };
        let tried = self.transfers.keys().chain(self.failures.keys());
        let lost =
            tried.flat_map(|&holder| self.listed_with(holder, 0)).map(|(_, need)| need).filter(is_lost);
        let mut stuck: Vec<_> = lost.flat_map(|need| &need.holders).map(|holder| holder.id).collect();
        stuck.sort();
        stuck.dedup();
        stuck.truncate(COMPLAINT_HOLDERS_MAX);
        (!stuck.is_empty()).then(|| self.complained = Some(now)).map(|()| stuck)
    }

    /// Silent, or a worker that is far slower than a home line should be. A slow notary has no faster twin.
    pub fn lags(&self, holder: NodeId, now: Duration) -> bool {
        let Some(transfer) = self.transfers.get(&holder) else { return false };
        let ((bytes, heard), age) = (transfer.progress, now - transfer.started);
        let rate = bytes as f64 / age.as_secs_f64();
        let is_slow = rate < HEDGE_RATE
            && transfer.bytes.saturating_sub(bytes) as f64 > rate * HEDGE_AFTER.as_secs_f64();
        let is_worker = (self.rank)(holder) == Rank::Worker;
        if is_worker && bytes == 0 && transfer.bytes <= DIAL_BYTES {
            return age >= HEDGE_SMALL_AFTER;
        }
        age >= HEDGE_AFTER && (now >= heard + HEDGE_AFTER || is_slow && is_worker)
    }

    fn has_crawled(&self, holder: NodeId, span: Duration, now: Duration) -> bool {
        self.transfers.get(&holder).is_some_and(|transfer| now >= transfer.started + span)
            && self.lags(holder, now)
    }

    fn entry(&self, place: usize) -> Option<(usize, &Need)> {
        self.needs[place].as_ref().map(|need| (place, need))
    }

    fn take(&mut self, place: usize) -> Option<Need> {
        let need = self.needs[place].take()?;
        for holder in &need.holders {
            self.listings.remove(&(holder.id, place));
        }
        Some(need)
    }

    /// The needs that list a holder, going round from the place `first`.
    fn listed_with(&self, holder: NodeId, first: usize) -> impl Iterator<Item = (usize, &Need)> {
        let between = |from, to| self.listings.range((holder, from)..(holder, to));
        between(first, usize::MAX).chain(between(0, first)).filter_map(|&(_, place)| self.entry(place))
    }

    /// Those of them that nobody has been asked for, and that have no better holder.
    fn best_from(&self, holder: NodeId, first: usize, now: Duration) -> impl Iterator<Item = (usize, &Need)> {
        let is_best = move |need: &Need| self.best_holders(need, now).any(|best| best.id == holder);
        self.listed_with(holder, first).filter(move |(_, need)| need.asked.is_empty() && is_best(need))
    }

    fn unasked(&self, start: usize) -> impl Iterator<Item = (usize, &Need)> {
        let (front, back) = self.missing.split_at(start);
        back.iter()
            .chain(front)
            .filter_map(|&place| self.entry(place))
            .filter(|(_, need)| need.asked.is_empty())
    }

    fn is_free(&self, holder: &Peer) -> bool {
        !self.transfers.contains_key(&holder.id)
    }

    /// Less is better. `None` while the holder is being left alone after a failure.
    fn merit(&self, need: &Need, holder: &Peer, now: Duration) -> Option<(u32, Rank)> {
        let rank = match (self.rank)(holder.id) {
            Rank::Notary if need.want.bytes < DIAL_BYTES => Rank::AtHand,
            rank => rank,
        };
        match self.failures.get(&holder.id) {
            Some(failure) if now < failure.retry => None,
            failure => {
                Some((failure.map_or(0, |failure| failure.count).max(need.tries.count(holder.id)), rank))
            }
        }
    }

    fn best_holders<'a>(&'a self, need: &'a Need, now: Duration) -> impl Iterator<Item = &'a Peer> {
        let best = need.holders.iter().filter_map(|holder| self.merit(need, holder, now)).min();
        need.holders.iter().filter(move |holder| best.is_some() && self.merit(need, holder, now) == best)
    }

    fn batch<'a>(&self, needs: impl Iterator<Item = (usize, &'a Need)>) -> Vec<usize> {
        let mut bytes = 0u64;
        let has_room = |(_, need): &(usize, &Need)| {
            let before = bytes;
            bytes = bytes.saturating_add(need.want.bytes);
            before < BATCH_BYTES
        };
        needs.take(BATCH_MAX).take_while(has_room).map(|(place, _)| place).collect()
    }

    fn start(&mut self, holder: Peer, places: Vec<usize>, now: Duration) -> Order {
        let ask = |&place: &usize| {
            let need = self.needs[place].as_mut()?;
            need.asked.push(holder.id);
            need.tries.note(holder.id, now);
            Some((place, need.want))
        };
        let wants: Vec<_> = places.iter().filter_map(ask).collect();
        let bytes = wants.iter().fold(0, |sum, (_, want)| want.bytes.saturating_add(sum));
        self.transfers.insert(holder.id, Transfer { places, bytes, started: now, progress: (0, now) });
        Order { holder, wants }
    }
}
