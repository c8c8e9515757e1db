//! Tallies: a keyed multiset hash, which is the sum of `weight * PRF(key, item)` over all items. Keys and tallies are
//! both secret, so neither implements `Debug`.
//!
//! The PRF is AES-128 and sums are modulo 2^128. Suppose that two multisets differ in some item's weight. Weights
//! are below 2^64, so the difference has at most 63 factors of two, and at least 65 bits of that item's PRF
//! survive in the difference of the sums. Someone who knows no key and no tally gets them equal once in 2^65 tries.

use std::{iter::Sum, ops::Add};

use aes::{
    Aes128Enc, Block,
    cipher::{BlockCipherEncrypt, KeyInit},
};

/// How many rows of [`LANES`] items are encrypted in one call: enough to keep the widest AES instructions busy, and few
/// enough to stay in the fastest cache.
const ROWS: usize = 8;
/// The words that are summed at once, in registers.
const STRIP_WORDS: usize = 32;
/// The cipher takes this many blocks at once, and any left over singly.
pub const LANES: usize = 64;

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
    cipher: Aes128Enc,
    rows: Box<Rows>,
    accounts: Vec<Tally>,
}

/// Items, and then their values. No vector of them straddles two cache lines.
#[repr(align(64))]
struct Rows([[Block; LANES]; ROWS]);

/// Up to [`LANES`] runs of items. The items of a run share an account, a kind and a weight.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct Lanes {
    kinds: [u64; LANES],
    weights: [u64; LANES],
    accounts: [u32; LANES],
    used: usize,
}

impl Default for Lanes {
    fn default() -> Self {
        Self { kinds: [0; _], weights: [0; _], accounts: [0; _], used: 0 }
    }
}

impl Lanes {
    /// Adds a run, and returns its lane. Panics if all lanes are in use.
    #[inline(always)]
    pub fn push(&mut self, account: u32, kind: u64, weight: u64) -> usize {
        let lane = self.used;
        (self.accounts[lane], self.kinds[lane], self.weights[lane]) = (account, kind, weight);
        self.used += 1;
        lane
    }
}

impl Tallier {
    /// A tallier with this many accounts, all empty.
    pub fn new(key: &TallyKey, accounts: usize) -> Self {
        let rows = Box::new(Rows([[Block::default(); _]; _]));
        Self { cipher: Aes128Enc::new(&key.0.into()), rows, accounts: vec![Tally::default(); accounts] }
    }

    /// Adds many items, each with its own weight.
    #[inline(always)]
    pub fn add_each(&mut self, account: u32, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) {
        assert_eq!(names.len(), weights.len());
        let (blocks, mut sum) = (self.rows.0.as_flattened_mut(), self.accounts[account as usize]);
        for (names, weights) in names.chunks(ROWS * LANES).zip(weights.chunks(ROWS * LANES)) {
            for (block, &name) in blocks.iter_mut().zip(names) {
                put_item(block, kind, name.into());
            }
            self.cipher.encrypt_blocks(&mut blocks[..names.len().next_multiple_of(LANES)]);
            let values = blocks[..weights.len()].iter().map(|value| u128::from_le_bytes(value.0));
            sum.sum = if are_ones(weights) {
                values.fold(sum.sum, u128::wrapping_add)
            } else {
                values
                    .zip(weights)
                    .fold(sum.sum, |sum, (value, &weight)| sum.wrapping_add(weighed(value, weight)))
            };
        }
        self.accounts[account as usize] = sum;
    }

    /// Adds the runs in `lanes`, which all have `length` items, and empties it.
    ///
    /// `name` gives an item's name from its lane and its index in the run. It is also called for unused lanes, whose
    /// results are ignored. `bits` gives the size of a run of some weight, for [`Tally::bits`].
    #[inline(always)]
    pub fn add_lanes(
        &mut self,
        lanes: &mut Lanes,
        length: u32,
        bits: impl Fn(u64) -> u64,
        name: impl Fn(usize, u32) -> u64,
    ) {
        let mut sums = Sums { wrapped: [0; _], upper: [0; _] };
        for start in (0..length).step_by(ROWS) {
            let rows = &mut self.rows.0[..ROWS.min((length - start) as usize)];
            for (index, row) in (start..).zip(&mut *rows) {
                let mut names = [0; LANES];
                for (lane, slot) in names.iter_mut().enumerate() {
                    *slot = name(lane, index);
                }
                for ((block, &kind), name) in row.iter_mut().zip(&lanes.kinds).zip(names) {
                    put_item(block, kind, name);
                }
            }
            self.cipher.encrypt_blocks(rows.as_flattened_mut());
            sums.add(rows);
        }
        let used = std::mem::take(&mut lanes.used).min(LANES);
        let mut add = |lane: usize, weight: u64| {
            let (account, value) = (&mut self.accounts[lanes.accounts[lane] as usize], sums.of(lane));
            let square = (value as u64).wrapping_mul(value as u64);
            account.sum = account.sum.wrapping_add(weighed(value, weight));
            account.runs = account.runs.wrapping_add(square.wrapping_mul(weight));
            account.bits += bits(weight);
        };
        if are_ones(&lanes.weights[..used]) {
            (0..used).for_each(|lane| add(lane, 1));
        } else {
            (0..used).for_each(|lane| add(lane, lanes.weights[lane]));
        }
    }

    /// The tally of each account.
    pub fn finish(self) -> Vec<Tally> {
        self.accounts
    }
}

/// Each lane's sum of under 2^32 values. Vectors cannot carry from one word to the next, so every word is summed
/// twice, whole and its upper half alone, and the carries are worked out afterwards.
#[repr(C, align(64))]
struct Sums {
    wrapped: [u64; 2 * LANES],
    upper: [u64; 2 * LANES],
}

impl Sums {
    #[inline(always)]
    fn add(&mut self, rows: &[[Block; LANES]]) {
        let strips =
            self.wrapped.as_chunks_mut::<STRIP_WORDS>().0.iter_mut().zip(self.upper.as_chunks_mut().0);
        for (strip, (wrapped, upper)) in strips.enumerate() {
            let mut sums: [[u64; STRIP_WORDS]; 2] = [*wrapped, *upper];
            for row in rows {
                let words =
                    &Block::slice_as_flattened(row).as_chunks().0[strip * STRIP_WORDS..][..STRIP_WORDS];
                for (at, &word) in words.iter().enumerate() {
                    let word = u64::from_le_bytes(word);
                    sums[0][at] = sums[0][at].wrapping_add(word);
                    sums[1][at] = sums[1][at].wrapping_add(word >> 32);
                }
            }
            [*wrapped, *upper] = sums;
        }
    }

    #[inline(always)]
    fn of(&self, lane: usize) -> u128 {
        let (low, upper, high) = (self.wrapped[2 * lane], self.upper[2 * lane], self.wrapped[2 * lane + 1]);
        let carries = (upper >> 32) + u64::from(low < upper << 32);
        u128::from(high.wrapping_add(carries)) << 64 | u128::from(low)
    }
}

#[inline(always)]
fn put_item(block: &mut Block, kind: u64, name: u64) {
    block[..8].copy_from_slice(&name.to_le_bytes());
    block[8..].copy_from_slice(&kind.to_le_bytes());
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
            let mut lanes = Lanes::default();
            runs.iter().for_each(|_| _ = lanes.push(1, 0, 2));
            lanes.push(0, 0, 9);
            tallier.add_lanes(
                &mut lanes,
                35,
                |_| 0,
                |lane, index| 35 * (runs[0] + lane as u64) + u64::from(index),
            );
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

    /// Random values need the last carry once in a billion sums, which is in one job of a few dozen.
    #[test]
    fn lanes_carry_as_wide_sums_do() {
        let edges = [0, 1, u32::MAX.into(), 1 << 32, u128::from(u64::MAX) - 1, 1 << 64, u128::MAX];
        for values in (0..7usize.pow(3)).map(|pick| [pick, pick / 7, pick / 49].map(|at| edges[at % 7])) {
            let mut sums = Sums { wrapped: [0; _], upper: [0; _] };
            sums.add(&values.map(|value| [Block::from(value.to_le_bytes()); LANES]));
            assert_eq!(sums.of(LANES - 1), values.into_iter().fold(0, u128::wrapping_add));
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
