//! How many downloads a notary sends at once, so that they cannot crowd the sessions off its site's link.
//!
//! The rate limiter bounds bytes, and passes on what one reader cannot take to the next. So when readers are slow, or the link
//! carries less than it is said to, every request would begin, and thousands of thin flows would overflow the router's queue.
//! A download therefore needs one of a number of *places*, which follows from the link's rate. The others wait as they do for the
//! limiter, so their readers know them to be queued.
//!
//! Nobody can keep the places from others. Every job has one whatever the others hold, and one reader takes at most half. A download
//! that falls below half of a place's rate is *slow*, and so are the later ones of an attempt that does it twice. While others wait, the slow
//! take turns at half of the places. `journal/download-places.md` has the measurements.

use std::{
    collections::{BTreeMap, HashMap},
    hash::Hash,
    pin::pin,
    sync::Mutex,
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_fetch::{
    ReaderClass, SendHistory,
    params::{BATCH_BYTES, HEDGE_DELAY, ORDINARY_UPLINK},
};
use assay_limits::RateLimiter;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

/// There is a place for each of these in the link's rate: 500 for 1 Gbit/s. A home's line, shared among three notaries, takes more.
const PLACE_BYTES_PER_SECOND: u64 = ORDINARY_UPLINK;
/// One for a download that is slow, and one for a download that is being read from the disk.
const SPARE_PLACES: usize = 2;
/// A download keeps its place while it takes this much.
const BYTES_PER_SECOND_MIN: u64 = PLACE_BYTES_PER_SECOND / 2;
/// How far a download may fall behind that at first.
const FIRST_PATIENCE: Duration = HEDGE_DELAY.saturating_mul(2);
/// What it can save up. A socket may take nothing until its reader has read a megabyte.
const PATIENCE_MAX: Duration = Duration::from_secs(BATCH_BYTES / BYTES_PER_SECOND_MIN);
/// Each download that waits holds a connection, and they must leave half of a notary's 8,192 to others. One job takes half of these.
const WAITING_MAX: usize = 4096;
/// How many of one reader's downloads may wait, once a quarter of those are taken.
const WAITING_PER_READER: usize = 2;

/// Whose download it is.
#[derive(Clone, Copy)]
pub struct Download {
    pub job: JobId,
    pub reader: NodeId,
    pub class: ReaderClass,
    pub attempt: u64,
}

/// What a new download can expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prospect {
    /// It needs no place, or one is free.
    Begins,
    /// It waits for a place, and costs nothing but its connection until then.
    Waits,
    /// Too many wait. Its reader should ask again later.
    MustComeBack,
}

/// The places of one link.
pub struct Places {
    limiter: RateLimiter,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    capacity: usize,
    next_id: u64,
    /// By their ids, which is the order in which they came.
    waiting: BTreeMap<u64, (Claim, oneshot::Sender<()>)>,
    held: HashMap<u64, Claim>,
    held_by_job: HashMap<JobId, usize>,
    held_by_reader: HashMap<NodeId, usize>,
    held_by_slow: usize,
    /// How often each attempt has wasted a place.
    waste: SendHistory,
}

#[derive(Clone, Copy)]
struct Claim {
    download: Download,
    is_slow: bool,
}

impl Places {
    /// For the link that `limiter` paces.
    pub fn new(limiter: RateLimiter) -> Self {
        Self { limiter, state: Mutex::default() }
    }

    pub fn prospect(&self, download: Download) -> Prospect {
        let state = self.state();
        if state.may_begin(download) {
            return Prospect::Begins;
        }
        let waiting = || state.waiting.values().map(|(claim, _)| claim.download);
        let of_job = waiting().filter(|it| it.job == download.job).count();
        let of_reader = waiting().filter(|it| it.reader == download.reader).count();
        let is_greedy = state.waiting.len() >= WAITING_MAX / 4 && of_reader >= WAITING_PER_READER;
        if is_greedy || of_job + state.waiting.len() >= WAITING_MAX {
            Prospect::MustComeBack
        } else {
            Prospect::Waits
        }
    }

    /// It holds no place until it [takes](Place::take) one.
    pub fn place_for(&self, download: Download) -> Place<'_> {
        Place { places: self, download, id: None, patience: FIRST_PATIENCE }
    }

    /// The state, with as many places as the link now has rate for.
    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        let rate = self.limiter.bytes_per_second_with_loan().unwrap_or(u64::MAX);
        let capacity = SPARE_PLACES + (rate / PLACE_BYTES_PER_SECOND).min(u32::MAX as u64 / 2) as usize;
        let mut state = self.state.lock().unwrap();
        if std::mem::replace(&mut state.capacity, capacity) < capacity {
            state.fill();
        }
        state
    }
}

impl State {
    fn may_begin(&self, Download { job, reader, .. }: Download) -> bool {
        let free = self.capacity.saturating_sub(self.held.len());
        !self.held_by_job.contains_key(&job) || self.held_by_reader.get(&reader).unwrap_or(&0) < &free
    }

    /// Gives out the places that are free: to the job that has the fewest, and within it to the oldest attempt, as the limiter does.
    fn fill(&mut self) {
        loop {
            let is_turn_of_slow = self.held_by_slow < self.capacity / 2;
            let rank = |&(_, Claim { download, is_slow }): &(u64, Claim)| {
                let urgency = (!is_slow).then_some((download.class, download.attempt));
                (self.held_by_job.get(&download.job), is_slow != is_turn_of_slow, urgency)
            };
            let waiting = self.waiting.iter().map(|(&id, &(claim, _))| (id, claim));
            let Some((id, claim)) = waiting.filter(|(_, it)| self.may_begin(it.download)).min_by_key(rank)
            else {
                return;
            };
            self.held.insert(id, claim);
            *self.held_by_job.entry(claim.download.job).or_default() += 1;
            *self.held_by_reader.entry(claim.download.reader).or_default() += 1;
            self.held_by_slow += usize::from(claim.is_slow);
            self.waiting.remove(&id).map(|(_, given)| given.send(()));
        }
    }

    /// Whether a download that has turned out slow may stay, among the slow. Its reader would take a pause for a stall, and have
    /// a second notary send the same bytes.
    fn keeps_as_slow(&mut self, id: u64) -> bool {
        let Some(claim) = self.held.get_mut(&id) else { return false };
        self.held_by_slow += usize::from(!std::mem::replace(&mut claim.is_slow, true));
        self.held_by_slow <= self.capacity / 2 && !self.waiting.values().any(|(claim, _)| claim.is_slow)
    }

    fn leave(&mut self, id: u64) {
        self.waiting.remove(&id);
        let Some(claim) = self.held.remove(&id) else { return };
        count_down(&mut self.held_by_job, claim.download.job);
        count_down(&mut self.held_by_reader, claim.download.reader);
        self.held_by_slow -= usize::from(claim.is_slow);
    }
}

fn count_down<K: Eq + Hash>(counts: &mut HashMap<K, usize>, key: K) {
    if let Some(count @ 2..) = counts.remove(&key) {
        counts.insert(key, count - 1);
    }
}

/// One download's place, or its turn for one, until this is dropped.
pub struct Place<'a> {
    places: &'a Places,
    download: Download,
    id: Option<u64>,
    /// How much longer it may keep the place without taking bytes.
    patience: Duration,
}

impl Place<'_> {
    /// Waits until it has a place. If that is cancelled, drop this.
    pub async fn take(&mut self) {
        let given = {
            let mut state = self.places.state();
            if self.id.is_some() {
                return;
            }
            let (download, id, (give, given)) = (self.download, state.next_id, oneshot::channel());
            let is_slow = state.waste.is_repeat(download.attempt, download.reader);
            (self.id, state.next_id) = (Some(id), id + 1);
            state.waiting.insert(id, (Claim { download, is_slow }, give));
            state.fill();
            given
        };
        given.await.expect("only its own download ends a claim");
    }

    /// Awaits a step that is up to the reader or the disk, and moves this many bytes. If it takes too long, the place is lost meanwhile.
    pub async fn during<T>(&mut self, bytes: usize, step: impl Future<Output = T>) -> T {
        let mut step = pin!(step);
        let earned = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN as f64);
        self.patience = PATIENCE_MAX.min(self.patience + earned);
        while let Some(id) = self.id {
            let began = Instant::now();
            if let Ok(done) = timeout(self.patience, &mut step).await {
                self.patience = self.patience.saturating_sub(began.elapsed());
                return done;
            }
            self.note_waste();
            self.patience = FIRST_PATIENCE;
            if !self.places.state().keeps_as_slow(id) {
                self.give_up();
            }
        }
        step.await
    }

    /// The place has been used for too little, or for bytes that the reader has had.
    pub fn note_waste(&self) {
        self.places.state().waste.record(self.download.attempt, self.download.reader);
    }

    /// Lets the next in turn have the place.
    pub fn give_up(&mut self) {
        if let Some(id) = self.id.take() {
            let mut state = self.places.state();
            state.leave(id);
            state.fill();
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.give_up();
    }
}

#[cfg(test)]
mod tests;
