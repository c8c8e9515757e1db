//! Which entries a log has had, kept after the entries themselves have passed into a snapshot.
//!
//! Raft never looks below a commit, since in its world nothing there can differ. After a restore or a forced recovery
//! something can, and Raft would then replace one member's state with another's in silence. Two logs are the same up to
//! an index if they have the same term there, so the first index of each term is enough to compare any two.

use serde::{Deserialize, Serialize};

/// The terms that are remembered, which bounds a message to some kilobytes. Beyond it the oldest are forgotten.
const TERMS_MAX: usize = 4096;

/// The low bits of a term count elections, and the rest are its [`epoch`].
const EPOCH_SHIFT: u32 = 48;

/// A cold start skips at least this many terms, and nothing else does. So the log itself shows every member, for good, where
/// the cluster [started cold](History::cold_start).
pub(crate) const COLD_SKIP_MIN: u64 = 1 << 30;

/// A term's epoch, which rises whenever the cluster goes on without knowing that it has every commit: after most disks
/// were restored, or lost and given up.
pub fn epoch(term: u64) -> u64 {
    term >> EPOCH_SHIFT
}

/// A term at the beginning of the epoch after that of `term`.
pub(crate) fn in_next_epoch(term: u64) -> u64 {
    // A candidate also uses the term before its own.
    (epoch(term) + 1).saturating_mul(1 << EPOCH_SHIFT).saturating_add(1)
}

/// A position in the log. Positions are ordered as in a Raft election: by term, and then by index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term of the leader that wrote the entry.
    pub term: u64,
    /// The entry's index in the log.
    pub index: u64,
}

impl LogPosition {
    /// Whether the cluster has started cold between the entry `earlier` and this one.
    pub fn is_after_cold_start_since(self, earlier: Self) -> bool {
        earlier.term > 0 && self.term.saturating_sub(earlier.term) >= COLD_SKIP_MIN
    }
}

/// The term of each entry of a log. Its beginning may be unknown, as in a snapshot of release 0.3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// The first known entry of each term, oldest first.
    firsts: Vec<LogPosition>,
    last: Option<LogPosition>,
}

impl History {
    /// The last entry, if there is any.
    pub fn last(&self) -> Option<LogPosition> {
        self.last
    }

    /// The terms that have written entries, oldest first.
    pub fn terms(&self) -> impl Iterator<Item = u64> {
        self.firsts.iter().map(|first| first.term)
    }

    /// The first term after the latest cold start, or 0 if there has been none but the one that founded the cluster.
    pub fn cold_start(&self) -> u64 {
        let is_cold = |pair: &&[LogPosition]| pair[1].is_after_cold_start_since(pair[0]);
        self.firsts.windows(2).rfind(is_cold).map_or(0, |pair| pair[1].term)
    }

    /// Adds the next entry. If it is not the next, all that came before it is unknown.
    pub fn push(&mut self, entry: LogPosition) {
        if self.last.is_some_and(|last| last.index.checked_add(1) != Some(entry.index)) {
            self.firsts.clear();
        }
        if self.firsts.last().is_none_or(|first| first.term != entry.term) {
            self.firsts.drain(..self.firsts.len().saturating_sub(TERMS_MAX - 1));
            self.firsts.push(entry);
        }
        self.last = Some(entry);
    }

    /// The part that ends with `last`, which must be one of its entries.
    pub fn up_to(&self, last: Option<LogPosition>) -> Self {
        let firsts =
            self.firsts.iter().take_while(|first| last.is_some_and(|last| first.index <= last.index));
        Self { firsts: firsts.copied().collect(), last }
    }

    /// Whether no log can have both `entry` and these entries. Terms never fall along a log, so that can also be true
    /// of an entry before the first or after the last.
    pub fn excludes(&self, entry: LogPosition) -> bool {
        let Some(last) = self.last else { return false };
        if entry.index > last.index {
            return entry.term < last.term;
        }
        match self.firsts[..self.firsts.partition_point(|first| first.index <= entry.index)].last() {
            Some(first) => entry.term != first.term,
            None => entry.term > self.firsts.first().unwrap_or(&last).term,
        }
    }

    /// Whether it lacks `entry` because a new epoch came next. An ordinary election drops only what was never committed.
    pub fn has_forgotten(&self, entry: LogPosition) -> bool {
        let next = self.firsts.iter().find(|first| first.term > entry.term);
        self.excludes(entry) && next.is_some_and(|next| epoch(next.term) > epoch(entry.term))
    }

    /// Whether the two have parted ways, so that neither can grow into the other.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.landmarks().any(|entry| other.excludes(entry))
            || other.landmarks().any(|entry| self.excludes(entry))
    }

    /// Whether it has every entry of `other`.
    pub fn contains(&self, other: &Self) -> bool {
        let length = |history: &Self| history.last.map(|last| last.index);
        length(self) >= length(other) && !self.contradicts(other)
    }

    /// Whether its known part begins, for no good reason, after `applied` ends, so that it cannot show that it has those
    /// entries. A snapshot of release 0.3 is a good reason only until a member has applied the term of a later release,
    /// since none has been made after that.
    pub fn hides(&self, applied: &Self) -> bool {
        let begins_later =
            self.firsts.first().zip(applied.last).is_some_and(|(first, last)| first.index > last.index);
        begins_later && self.firsts.len() < TERMS_MAX && applied.firsts.len() > 1
    }

    fn landmarks(&self) -> impl Iterator<Item = LogPosition> {
        self.firsts.iter().copied().chain(self.last)
    }
}

impl Extend<LogPosition> for History {
    fn extend<I: IntoIterator<Item = LogPosition>>(&mut self, entries: I) {
        entries.into_iter().for_each(|entry| self.push(entry));
    }
}

impl FromIterator<LogPosition> for History {
    fn from_iter<I: IntoIterator<Item = LogPosition>>(entries: I) -> Self {
        let mut history = Self::default();
        history.extend(entries);
        history
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Terms that never fall.
    fn log() -> impl Strategy<Value = Vec<u64>> {
        prop::collection::vec(0..4u64, 0..8).prop_map(|mut terms| {
            terms.sort_unstable();
            terms
        })
    }

    fn known_from(first: usize, log: &[u64]) -> History {
        (0..).zip(log).skip(first).map(|(index, &term)| LogPosition { term, index }).collect()
    }

    proptest! {
        #[test]
        fn histories_compare_as_their_whole_logs_do(a in log(), b in log()) {
            let (ours, theirs) = (known_from(0, &a), known_from(0, &b));
            prop_assert_eq!(ours.contains(&theirs), a.starts_with(&b));
            prop_assert_eq!(ours.contradicts(&theirs), !a.starts_with(&b) && !b.starts_with(&a));
        }

        #[test]
        fn an_unknown_beginning_contradicts_nothing(log in log(), end in 0..8usize, firsts: (u8, u8)) {
            let (a, b) = (usize::from(firsts.0 % 8), usize::from(firsts.1 % 8));
            prop_assert!(!known_from(a, &log).contradicts(&known_from(b, &log[..end.min(log.len())])));
        }
    }
}
