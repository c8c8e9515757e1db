//! Tallies: a keyed multiset hash, which is the sum of `weight * PRF(key, item)` over all items. Keys and tallies are
//! both secret, so neither implements `Debug`.
//!
//! The PRF is AES-128 and sums are modulo 2^128. Suppose that two multisets differ in some item's weight. Weights
//! are below 2^64, so the difference has at most 63 factors of two, and at least 65 bits of that item's PRF
//! survive in the difference of the sums. Someone who knows no key and no tally gets them equal once in 2^65 tries.

mod portable;
#[cfg(target_arch = "x86_64")]
mod vaes;

use std::{iter::Sum, ops::Add};

use self::portable::Portable;

/// How many runs are summed side by side.
pub const LANES: usize = 64;
/// The most items in a run.
const RUN_ITEMS_MAX: usize = 40;
/// How many single items are summed at a time: few enough to stay in the fastest cache.
const ITEMS_AT_ONCE: usize = 512;

/// The secret key of one job's tallies. Whoever knows it can forge an output.
pub struct TallyKey([u8; 16]);

impl TallyKey {
    /// A key with these bytes, which must be random and known only to notaries.
    pub fn new(secret: [u8; 16]) -> Self {
        Self(secret)
    }

    /// The key's bytes, from which a seal may derive further keys.
    pub fn secret(&self) -> &[u8; 16] {
        &self.0
    }
}

/// The keyed hash of a multiset of items. Adding two tallies gives the tally of their union.
///
/// Only `sum` counts for equality. The two other sums prove nothing. They let a notary refuse early an output that is
/// padded, or that encodes the right items in another way.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    sum: u128,
    /// The sum of `weight * value^2` over the runs that the items came in, where a run's value is the sum of its
    /// items'. The square has a term for each pair of items, so it changes if a run is split, or two are joined.
    runs: u64,
    bits: u64,
}

impl Tally {
    /// The length of a tally's stored form.
    pub const BYTES: usize = 32;

    /// A tally that a program has summed by itself, modulo 2^128.
    pub fn of_sum(sum: u128) -> Self {
        Self { sum, ..Self::default() }
    }

    /// Whether both have the same items, and had them in the same runs (see [`Tallier::add_lanes`]).
    pub fn has_same_runs(self, other: Self) -> bool {
        (self.sum, self.runs) == (other.sum, other.runs)
    }

    /// Records how many bits the items take in the pieces that carry them. Each program defines what it counts.
    pub fn with_bits(self, bits: u64) -> Self {
        Self { bits, ..self }
    }

    /// The total of what [`with_bits`](Self::with_bits) noted in all the tallies that were added up to this one.
    pub fn bits(self) -> u64 {
        self.bits
    }

    /// For encrypted storage only.
    pub fn to_secret_bytes(self) -> [u8; Self::BYTES] {
        let halves = [self.sum, u128::from(self.bits) << 64 | u128::from(self.runs)].map(u128::to_le_bytes);
        *halves.as_flattened().first_chunk().expect("two halves")
    }

    /// The inverse of [`to_secret_bytes`](Self::to_secret_bytes).
    pub fn from_secret_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let [sum, rest] = [0, 1].map(|half| u128::from_le_bytes(bytes.as_chunks().0[half]));
        Self { sum, runs: rest as u64, bits: (rest >> 64) as u64 }
    }
}

impl PartialEq for Tally {
    fn eq(&self, other: &Self) -> bool {
        self.sum == other.sum
    }
}

impl Eq for Tally {}

impl Add for Tally {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self {
            sum: self.sum.wrapping_add(other.sum),
            runs: self.runs.wrapping_add(other.runs),
            bits: self.bits.saturating_add(other.bits),
        }
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), Add::add)
    }
}

/// Computes several tallies at once, which are called *accounts* and numbered from 0.
///
/// An item is two 64-bit words: its kind, such as a bucket, and its name within that kind.
pub struct Tallier {
    portable: Portable,
    /// The same sums in half the time, where the processor allows.
    #[cfg(target_arch = "x86_64")]
    vaes: Option<vaes::Vaes>,
    /// A row for each index in a run.
    names: Box<[Row; RUN_ITEMS_MAX]>,
    accounts: Vec<Tally>,
}

/// A word for each lane. No vector of them straddles two cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Row([u64; LANES]);

impl Row {
    #[inline(always)]
    fn fill(&mut self, word: impl Fn(usize) -> u64) {
        for (lane, slot) in self.0.iter_mut().enumerate() {
            *slot = word(lane);
        }
    }
}

/// The low and the high word of each lane's sum.
type RunSums = [Row; 2];

/// Up to [`LANES`] runs of items, side by side. The items of a run share an account, a kind and a weight.
///
/// The methods that give an item are also called for unused lanes, whose results are ignored.
pub trait Lanes {
    /// The weight of each run. The lanes beyond these are unused.
    fn weights(&self) -> &[u64];
    /// How many items each run has, which is at most 40.
    fn length(&self) -> u32;
    /// The kind of a run's items.
    fn kind(&self, lane: usize) -> u64;
    /// The name of a run's item.
    fn name(&self, lane: usize, index: u32) -> u64;
    /// The account that a run goes to.
    fn account(&self, lane: usize) -> u32;
    /// The size of a run of some weight, for [`Tally::bits`].
    fn bits(&self, weight: u64) -> u64;
}

impl Tallier {
    /// A tallier with this many accounts, all empty.
    pub fn new(key: &TallyKey, accounts: usize) -> Self {
        Self {
            portable: Portable::new(key),
            #[cfg(target_arch = "x86_64")]
            vaes: vaes::Vaes::new(key),
            names: Box::new([Row([0; _]); _]),
            accounts: vec![Tally::default(); accounts],
        }
    }

    /// Adds many items, each with its own weight.
    #[inline(always)]
    pub fn add_each(&mut self, account: u32, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) {
        assert_eq!(names.len(), weights.len());
        let mut sum = self.accounts[account as usize].sum;
        for (names, weights) in names.chunks(ITEMS_AT_ONCE).zip(weights.chunks(ITEMS_AT_ONCE)) {
            sum = sum.wrapping_add(self.sum_items(kind, names, weights));
        }
        self.accounts[account as usize].sum = sum;
    }

    /// Adds many runs of one length.
    #[inline(always)]
    pub fn add_lanes(&mut self, lanes: &impl Lanes) {
        let (mut kinds, length) = (Row([0; _]), lanes.length());
        kinds.fill(|lane| lanes.kind(lane));
        for (index, row) in (0..).zip(&mut self.names[..length as usize]) {
            row.fill(|lane| lanes.name(lane, index));
        }
        let [low, high] = &self.sum_runs(&kinds, length as usize);
        let (accounts, weights) = (&mut self.accounts[..], lanes.weights());
        let mut add = |lane: usize, weight: u64, bits: u64| {
            let (account, low) = (&mut accounts[lanes.account(lane) as usize], low.0[lane]);
            let value = u128::from(high.0[lane]) << 64 | u128::from(low);
            account.sum = account.sum.wrapping_add(weighed(value, weight));
            account.runs = account.runs.wrapping_add(low.wrapping_mul(low).wrapping_mul(weight));
            account.bits += bits;
        };
        if are_ones(weights) {
            let bits = lanes.bits(1);
            (0..weights.len().min(LANES)).for_each(|lane| add(lane, 1, bits));
        } else {
            (0..LANES).zip(weights).for_each(|(lane, &weight)| add(lane, weight, lanes.bits(weight)));
        }
    }

    /// The tally of each account.
    pub fn finish(self) -> Vec<Tally> {
        self.accounts
    }

    #[inline(always)]
    fn sum_items(&mut self, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) -> u128 {
        #[cfg(target_arch = "x86_64")]
        if let Some(sum) = self.vaes.as_ref().and_then(|vaes| vaes.sum_items(kind, names, weights)) {
            return sum;
        }
        self.portable.sum_items(kind, names, weights)
    }

    #[inline(always)]
    fn sum_runs(&mut self, kinds: &Row, length: usize) -> RunSums {
        #[cfg(target_arch = "x86_64")]
        if let Some(vaes) = &self.vaes {
            return vaes.sum_runs(kinds, &self.names[..length]);
        }
        self.portable.sum_runs(kinds, &self.names[..length])
    }
}

#[inline(always)]
fn weighed(value: u128, weight: u64) -> u128 {
    value.wrapping_mul(weight.into())
}

/// Most items weigh 1, and then nothing has to be multiplied.
#[inline(always)]
fn are_ones(weights: &[u64]) -> bool {
    weights.iter().fold(0, |others, weight| others | weight ^ 1) == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(secret: u8, entries: &[(u64, u64)]) -> Tally {
        let mut tallier = Tallier::new(&TallyKey::new([secret; 16]), 1);
        entries.iter().for_each(|&(item, weight)| tallier.add_each(0, 0, &[item], &[weight]));
        tallier.finish()[0]
    }

    /// Runs of 35 consecutive names. The last goes to account 0, and the others to 1.
    struct Numbered {
        first_run: u64,
        weights: Vec<u64>,
    }

    impl Lanes for Numbered {
        fn weights(&self) -> &[u64] {
            &self.weights
        }

        fn length(&self) -> u32 {
            35
        }

        fn kind(&self, _: usize) -> u64 {
            0
        }

        fn name(&self, lane: usize, index: u32) -> u64 {
            35 * (self.first_run + lane as u64) + u64::from(index)
        }

        fn account(&self, lane: usize) -> u32 {
            u32::from(lane + 1 < self.weights.len())
        }

        fn bits(&self, _: u64) -> u64 {
            0
        }
    }

    #[test]
    fn one_item_tallies_to_its_aes_encryption() {
        // FIPS 197, appendix C.1.
        let mut tallier = Tallier::new(&TallyKey::new(std::array::from_fn(|i| i as u8)), 1);
        tallier.add_each(0, 0xffee_ddcc_bbaa_9988, &[0x7766_5544_3322_1100_u64], &[1]);
        assert_eq!(tallier.finish()[0].sum, 0x69c4e0d86a7b0430d8cdb78070b4c55a_u128.swap_bytes());
    }

    #[test]
    fn grouping_batching_and_order_do_not_matter() {
        let mut tallier = Tallier::new(&TallyKey::new([1; 16]), 2);
        // Runs of 35, which is over a batch. The last lanes are not all used.
        for runs in Vec::from_iter(0..200u64).chunks(LANES - 1).rev() {
            let weights = [vec![2; runs.len()], vec![9]].concat();
            tallier.add_lanes(&Numbered { first_run: runs[0], weights });
        }
        tallier.add_each(1, 0, &Vec::from_iter(0..7000u64), &[1; 7000]);
        let singly: Vec<_> = (0..7000).map(|item| (item, 3)).collect();
        assert!(tallier.finish()[1] == tally(1, &singly));
    }

    #[test]
    fn one_weight_among_many_ones_is_not_overlooked() {
        for heavy in [0, 1, 63, 511, 512, 599] {
            let entries = Vec::from_iter((0..600).map(|item| (item, 1 + u64::from(item == heavy))));
            let (names, weights): (Vec<_>, Vec<_>) = entries.iter().copied().unzip();
            let mut tallier = Tallier::new(&TallyKey::new([1; 16]), 1);
            tallier.add_each(0, 0, &names, &weights);
            assert!(tallier.finish()[0] == tally(1, &entries));
        }
    }

    #[test]
    fn a_move_that_a_linear_hash_would_miss_shows() {
        // The same sum and the same exclusive or.
        assert!(tally(1, &[(0, 1), (3, 1)]) != tally(1, &[(1, 1), (2, 1)]));
    }

    #[test]
    fn a_weight_of_two_to_the_63_does_not_vanish() {
        // Modulo 2^64, half of these would.
        assert!((0..256).all(|item| tally(1, &[(item, 1 << 63)]) != Tally::default()));
    }

    #[test]
    fn a_tally_under_one_key_is_no_use_under_another() {
        assert!(tally(1, &[(5, 1)]) != tally(2, &[(5, 1)]));
    }
}
