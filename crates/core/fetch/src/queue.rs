//! The order in which a holder's uplink serves its readers.
//!
//! Shared evenly among 2,000 readers, an uplink would finish every piece at the same late moment. Nothing could start
//! on them until then, and the holder's death would waste all that it had sent. So the link goes, one quantum at a time,
//! to the most urgent request *that can take bytes*. A slow reader takes only what it can use, and the rest of the link
//! goes down the queue.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::Hash,
};

use crate::{
    params::{SENDS_BEFORE_REPEAT, SENDS_REMEMBERED},
    pseudo_random,
};

/// Who is reading, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReaderClass {
    /// A notary. Until it has sealed an output, the holder's death loses all that was fetched to make it.
    Notary,
    /// An attempt whose output other tasks wait for.
    Ordinary,
    /// An audit or a replica.
    Background,
}

/// A request's place among those of its job. Less is served sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServingPriority {
    /// The attempt has been sent this piece before (see [`SendHistory`]). It goes last, so that a reader cannot
    /// monopolise the link by asking for the same piece again and again.
    pub is_repeat: bool,
    /// Who is reading.
    pub class: ReaderClass,
    /// Some of the reply has been sent. Only a notary interrupts it, since its reader would take a pause for a stall,
    /// and fetch the same bytes elsewhere.
    pub has_begun: bool,
    /// The attempt's id. The oldest goes first at every holder, so reducers finish one after another.
    pub attempt: u64,
}

impl Ord for ServingPriority {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let key =
            |it: &Self| (it.is_repeat, it.class != ReaderClass::Notary, !it.has_begun, it.class, it.attempt);
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for ServingPriority {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// The requests `R` that are waiting for one link, by job `J`.
///
/// Jobs take turns by bytes (start-time fair queueing), so a small job is served at once beside a large one. Within a
/// job the order is by [`ServingPriority`].
#[derive(Debug)]
pub struct FairQueue<J, R> {
    jobs: BTreeMap<J, JobQueue<R>>,
    /// The `served_bytes` of the job that was served last. A job that was idle starts from here, so it saves nothing up.
    virtual_time: u64,
}

/// One job's waiting requests, and its virtual finish time in bytes.
#[derive(Debug)]
struct JobQueue<R> {
    served_bytes: u64,
    waiting: BTreeSet<(ServingPriority, R)>,
}

impl<J, R> Default for FairQueue<J, R> {
    fn default() -> Self {
        Self { jobs: BTreeMap::new(), virtual_time: 0 }
    }
}

impl<J: Copy + Ord, R: Copy + Ord> FairQueue<J, R> {
    /// Adds a request that can take bytes.
    pub fn push(&mut self, job: J, priority: ServingPriority, request: R) {
        let idle = || JobQueue { served_bytes: self.virtual_time, waiting: BTreeSet::new() };
        self.jobs.entry(job).or_insert_with(idle).waiting.insert((priority, request));
    }

    /// Takes out a request that has ended, or can take no bytes for now. Returns whether it was there.
    pub fn remove(&mut self, job: J, priority: ServingPriority, request: R) -> bool {
        self.jobs.get_mut(&job).is_some_and(|queue| queue.waiting.remove(&(priority, request)))
    }

    /// The request that should get the next quantum.
    pub fn first(&self) -> Option<(J, ServingPriority, R)> {
        let heads = self.jobs.iter().filter_map(|(&job, queue)| Some((job, queue, queue.waiting.first()?)));
        let (job, _, &(priority, request)) = heads.min_by_key(|(_, queue, _)| queue.served_bytes)?;
        Some((job, priority, request))
    }

    /// Counts bytes that a job's request has been given.
    pub fn charge(&mut self, job: J, bytes: u64) {
        let Some(queue) = self.jobs.get_mut(&job) else { return };
        self.virtual_time = self.virtual_time.max(queue.served_bytes);
        queue.served_bytes += bytes;
        self.jobs.retain(|_, queue| !queue.waiting.is_empty() || queue.served_bytes > self.virtual_time);
    }

    /// Each job that has requests waiting, with those in order. For a caller that models rates and not quanta: the
    /// jobs share the link equally, and each one's share goes down its list.
    pub fn by_job(&self) -> impl Iterator<Item = (J, impl Iterator<Item = (ServingPriority, R)>)> {
        let busy = self.jobs.iter().filter(|(_, queue)| !queue.waiting.is_empty());
        busy.map(|(&job, queue)| (job, queue.waiting.iter().copied()))
    }
}

/// Which pieces a holder has lately begun to send to which attempts.
#[derive(Debug, Default)]
pub struct SendHistory {
    /// Counts by a hash of attempt and piece. When the newer is full it replaces the older.
    newer: BTreeMap<u64, u8>,
    older: BTreeMap<u64, u8>,
}

impl SendHistory {
    /// Whether sending this piece to this attempt once more would be a repeat.
    pub fn is_repeat(&self, attempt: u64, piece: impl Hash) -> bool {
        self.count(pseudo_random((attempt, piece))) >= SENDS_BEFORE_REPEAT
    }

    /// Notes that a send has begun. A request that is cancelled while it waits costs its attempt nothing.
    pub fn record(&mut self, attempt: u64, piece: impl Hash) {
        let key = pseudo_random((attempt, piece));
        self.newer.insert(key, self.count(key).saturating_add(1));
        if self.newer.len() == SENDS_REMEMBERED {
            self.older = std::mem::take(&mut self.newer);
        }
    }

    fn count(&self, key: u64) -> u8 {
        self.newer.get(&key).or_else(|| self.older.get(&key)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn ordinary(attempt: u64) -> ServingPriority {
        ServingPriority { is_repeat: false, class: ReaderClass::Ordinary, has_begun: false, attempt }
    }

    #[test]
    fn within_a_job_notaries_go_first_then_what_has_begun_then_the_oldest_and_repeats_last() {
        let expected = [
            ServingPriority { class: ReaderClass::Notary, ..ordinary(9) },
            ServingPriority { has_begun: true, ..ordinary(8) },
            ServingPriority { has_begun: true, class: ReaderClass::Background, ..ordinary(7) },
            ordinary(3),
            ordinary(4),
            ServingPriority { class: ReaderClass::Background, ..ordinary(2) },
            ServingPriority { is_repeat: true, has_begun: true, ..ordinary(1) },
        ];
        let mut queue = FairQueue::default();
        expected.iter().rev().for_each(|&priority| queue.push('j', priority, ()));
        for priority in expected {
            assert_eq!(queue.first(), Some(('j', priority, ())));
            assert!(queue.remove('j', priority, ()));
        }
        assert_eq!(queue.first(), None);
    }

    #[test]
    fn the_third_send_of_a_piece_is_a_repeat_and_the_history_is_bounded() {
        let mut history = SendHistory::default();
        for _ in 0..SENDS_BEFORE_REPEAT {
            assert!(!history.is_repeat(1, "piece"));
            history.record(1, "piece");
        }
        (0..SENDS_REMEMBERED).for_each(|piece| history.record(2, piece));
        assert!(history.is_repeat(1, "piece") && !history.is_repeat(2, "piece"));
        (0..3 * SENDS_REMEMBERED).for_each(|piece| history.record(3, piece));
        assert!(history.newer.len() + history.older.len() < 2 * SENDS_REMEMBERED);
    }

    proptest! {
        /// However long the large job has run, and whatever the sizes of the two jobs' quanta.
        #[test]
        fn a_new_job_gets_half_of_the_link_at_once(head_start in 0..500, quanta in [1..5000u64, 1..5000u64]) {
            let (mut queue, mut served) = (FairQueue::default(), [0u64; 2]);
            (0..100).for_each(|attempt| queue.push(0, ordinary(attempt), ()));
            (0..head_start).for_each(|_| queue.charge(0, quanta[0]));
            queue.push(1, ordinary(1000), ());
            for _ in 0..200 {
                let (job, ..) = queue.first().unwrap();
                queue.charge(job, quanta[job]);
                served[job] += quanta[job];
                prop_assert!(served[0].abs_diff(served[1]) <= quanta[0] + quanta[1]);
            }
        }
    }
}
