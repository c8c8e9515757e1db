//! What a reader still lacks of its inputs.
//!
//! These reports are the scheduler's only measure of a holder: what it owes, and how fast it delivers. A reader never
//! judges a holder, because it cannot tell a busy uplink from a hostile one, and a holder is never asked about itself.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::AttemptId;

/// How far one attempt's fetch has come. An attempt that has not reported lacks everything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The attempt that is fetching.
    pub attempt: AttemptId,
    /// What has yet to arrive.
    pub missing: Missing,
}

impl Progress {
    /// The most in one message. At the widest shuffle's 8 kB each, they fit in a worker's frame.
    pub const BATCH_MAX: usize = 256;
}

/// The sources that have not wholly arrived, each named by its position among the attempt's sources.
///
/// It takes one bit a source, which is 250 bytes for a reducer of 2,000 mappers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    bits: Vec<u8>,
    /// Sources that have partly arrived, with the share that has not. Without these, a transfer of several minutes
    /// would look stalled until its last byte.
    partial: Vec<(u32, u16)>,
    /// If the attempt's sources can [grow](Self::grow), how many it has heard of. It says nothing of the others.
    known: Option<u32>,
    /// The attempt asks no holder for anything, because it first needs something from the notaries' store.
    pub awaits_store: bool,
}

impl Missing {
    /// The share that is missing of a source of which nothing has arrived.
    pub const WHOLE: u16 = u16::MAX;
    /// Holders send pieces one after another, so few are ever partly received.
    pub const PARTIAL_MAX: usize = 16;

    /// Nothing has arrived of any of this many sources.
    pub fn all(sources: u32) -> Self {
        let mut bits = vec![u8::MAX; sources as usize / 8];
        bits.extend((!sources.is_multiple_of(8)).then(|| (1 << (sources % 8)) - 1));
        Self { bits, ..Self::default() }
    }

    /// Adds sources of which nothing has arrived. They are now the last.
    pub fn grow(&mut self, sources: Range<u32>) {
        self.known = Some(sources.end);
        self.bits.resize(sources.end.div_ceil(8) as usize, 0);
        sources.for_each(|source| self.set(source, Self::WHOLE));
    }

    /// The share of a source that is missing, from 0 to [`WHOLE`](Self::WHOLE).
    pub fn share(&self, source: u32) -> u16 {
        let is_missing = self.bits.get(source as usize / 8).is_some_and(|byte| byte >> (source % 8) & 1 == 1);
        let partial =
            || self.partial.iter().find(|&&(which, _)| which == source).map(|&(_, share)| share.max(1));
        if is_missing { partial().unwrap_or(Self::WHOLE) } else { 0 }
    }

    /// Records the share of a source that is missing. Beyond [`PARTIAL_MAX`](Self::PARTIAL_MAX) partly received
    /// sources, the next counts as wholly missing. A source that there is no bit for is ignored.
    pub fn set(&mut self, source: u32, share: u16) {
        let Some(byte) = self.bits.get_mut(source as usize / 8) else { return };
        *byte = *byte & !(1 << (source % 8)) | u8::from(share > 0) << (source % 8);
        self.partial.retain(|&(which, _)| which != source);
        if (1..Self::WHOLE).contains(&share) && self.partial.len() < Self::PARTIAL_MAX {
            self.partial.push((source, share));
        }
    }

    /// Like [`set`](Self::set), given how many of the source's bytes are missing.
    pub fn set_bytes(&mut self, source: u32, missing_bytes: u64, total_bytes: u64) {
        let share = (u128::from(missing_bytes) * u128::from(Self::WHOLE)).div_ceil(total_bytes.max(1).into());
        self.set(source, share.try_into().unwrap_or(Self::WHOLE));
    }

    /// How many sources have not wholly arrived.
    pub fn count(&self) -> u32 {
        self.bits.iter().map(|byte| byte.count_ones()).sum()
    }

    /// The sources that have not wholly arrived, in order.
    pub fn sources(&self) -> impl Iterator<Item = u32> {
        set_bits(words(&self.bits))
    }

    /// The sources whose share may be different in `other`, in order. Only those that both know of are named.
    pub fn differences(&self, other: &Self) -> Vec<u32> {
        let theirs = words(&other.bits).chain(std::iter::repeat(0));
        let flipped = set_bits(words(&self.bits).zip(theirs).map(|(ours, theirs)| ours ^ theirs));
        let partial = self.partial.iter().chain(&other.partial).map(|&(source, _)| source);
        let is_known =
            |&at: &u32| at as usize / 8 < self.bits.len() && other.known.is_none_or(|end| at < end);
        let mut sources: Vec<_> = flipped.chain(partial).filter(is_known).collect();
        sources.sort_unstable();
        sources.dedup();
        sources
    }

    /// Whether an attempt with at most this many sources could have sent it.
    pub fn fits(&self, sources_max: u32) -> bool {
        self.bits.len() <= sources_max.div_ceil(8) as usize && self.partial.len() <= Self::PARTIAL_MAX
    }
}

/// The leader goes through every report, and few of a reducer's thousands of bits change from one to the next.
fn words(bits: &[u8]) -> impl Iterator<Item = u64> {
    let (whole, rest) = bits.as_chunks();
    let last = rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    whole.iter().map(|&bytes| u64::from_le_bytes(bytes)).chain([last])
}

fn set_bits(words: impl Iterator<Item = u64>) -> impl Iterator<Item = u32> {
    let in_word = |(at, word): (u32, u64)| {
        let without_lowest = |&word: &u64| Some(word & (word - 1)).filter(|&rest| rest != 0);
        std::iter::successors(Some(word), without_lowest).map(move |word| 64 * at + word.trailing_zeros())
    };
    (0..).zip(words).filter(|&(_, word)| word != 0).flat_map(in_word)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn with(sources: u32, shares: &[(u32, u16)]) -> Missing {
        let mut missing = Missing::all(sources);
        shares.iter().for_each(|&(source, share)| missing.set(source % sources, share));
        missing
    }

    #[test]
    fn a_source_is_missing_until_its_last_byte() {
        let mut missing = Missing::all(11);
        missing.set_bytes(3, 0, 1000);
        missing.set_bytes(4, 1, 1 << 40);
        missing.set_bytes(10, 500, 1000);
        assert_eq!([2, 3, 4, 10, 11].map(|source| missing.share(source)), [Missing::WHOLE, 0, 1, 32768, 0]);
        assert_eq!((missing.count(), missing.sources().nth(3)), (10, Some(4)));
    }

    proptest! {
        #[test]
        fn every_changed_share_is_among_the_differences(
            sources in 1..100u32,
            before in vec((any::<u32>(), prop_oneof![Just(0u16), any::<u16>()]), 0..40),
            after in vec((any::<u32>(), prop_oneof![Just(0u16), any::<u16>()]), 0..40),
        ) {
            let (before, after) = (with(sources, &before), with(sources, &after));
            let differences = before.differences(&after);
            prop_assert!(after.fits(sources));
            prop_assert!((0..sources).all(|at| before.share(at) == after.share(at) || differences.contains(&at)));
        }
    }
}
