//! Tallies: sums of `weight * PRF(key, item)`. Keys and tallies are both secret, so neither can be printed.
//!
//! The PRF is AES-128 and sums are modulo 2^128. Suppose that two multisets differ in some item's weight. Weights
//! are below 2^64, so the difference has at most 63 factors of two, and at least 65 bits of that item's PRF
//! survive in the difference of the sums. Someone who knows no key and no tally gets them equal once in 2^65 tries.

use std::{iter::Sum, ops::Add};

use aes::{
    Aes128Enc, Block,
    cipher::{BlockCipherEncrypt, KeyInit},
};

/// Enough to keep the widest AES instructions busy, and few enough to stay in the fastest cache.
const BATCH_ITEMS: usize = 512;
/// The cipher takes this many blocks at once, and any left over singly.
const CIPHER_LANES: usize = 64;

/// One job's secret.
pub struct TallyKey([u8; 16]);

impl TallyKey {
    pub fn new(secret: [u8; 16]) -> Self {
        Self(secret)
    }

    pub fn secret(&self) -> &[u8; 16] {
        &self.0
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally(u128);

impl Tally {
    pub const BYTES: usize = 16;

    /// For encrypted storage only.
    pub fn to_secret_bytes(self) -> [u8; Self::BYTES] {
        self.0.to_le_bytes()
    }

    pub fn from_secret_bytes(bytes: [u8; Self::BYTES]) -> Self {
        Self(u128::from_le_bytes(bytes))
    }
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), Add::add)
    }
}

/// Keeps several tallies at once, called accounts. It encrypts items in batches, whichever accounts they are for.
///
/// An item is two words: its kind, such as a bucket, and its name within that kind.
pub struct Tallier {
    cipher: Aes128Enc,
    /// Of these, the first `filled` await encryption.
    kinds: Box<[u64; BATCH_ITEMS]>,
    names: Box<[u64; BATCH_ITEMS]>,
    filled: usize,
    groups: Vec<Group>,
    values: Vec<Block>,
    accounts: Vec<Tally>,
}

/// Consecutive items of a batch that have the same account and weight.
struct Group {
    account: u32,
    end: u32,
    weight: u64,
}

impl Tallier {
    pub fn new(key: &TallyKey, accounts: usize) -> Self {
        let cipher = Aes128Enc::new(&key.0.into());
        Self {
            cipher,
            kinds: Box::new([0; _]),
            names: Box::new([0; _]),
            values: vec![Block::default(); BATCH_ITEMS],
            filled: 0,
            groups: Vec::new(),
            accounts: vec![Tally::default(); accounts],
        }
    }

    /// Adds an item to an account, `weight` times.
    pub fn add(&mut self, account: u32, kind: u64, name: u64, weight: u64) {
        self.add_first(account, kind, [name], 1, weight);
    }

    /// Adds the first `count` of `names`, each `weight` times. A fixed size lets the copy do without a loop.
    #[inline(always)]
    pub fn add_first<const N: usize>(
        &mut self,
        account: u32,
        kind: u64,
        names: [impl Into<u64>; N],
        count: usize,
        weight: u64,
    ) {
        if self.filled + N > BATCH_ITEMS || self.groups.len() == BATCH_ITEMS {
            self.settle();
        }
        let start = self.filled;
        self.kinds[start..start + N].fill(kind);
        for (slot, name) in self.names[start..start + N].iter_mut().zip(names) {
            *slot = name.into();
        }
        self.filled = start + count.min(N);
        self.groups.push(Group { account, end: self.filled as u32, weight });
    }

    /// Adds many items, each with its own weight.
    #[inline(always)]
    pub fn add_each(&mut self, account: u32, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) {
        assert_eq!(names.len(), weights.len());
        let mut sum = self.accounts[account as usize];
        for (names, weights) in names.chunks(BATCH_ITEMS).zip(weights.chunks(BATCH_ITEMS)) {
            let values = prf(&self.cipher, names.iter().map(|&name| (kind, name.into())), &mut self.values);
            for (value, &weight) in values.iter().zip(weights) {
                sum = sum + Tally(u128::from_le_bytes(value.0).wrapping_mul(weight.into()));
            }
        }
        self.accounts[account as usize] = sum;
    }

    pub fn finish(mut self) -> Vec<Tally> {
        self.settle();
        self.accounts
    }

    #[inline(always)]
    fn settle(&mut self) {
        let items = self.kinds.iter().zip(&self.names[..self.filled]).map(|(&kind, &name)| (kind, name));
        let values = prf(&self.cipher, items, &mut self.values);
        // With running totals, a group's sum is one subtraction, and needs no loop of unpredictable length.
        let mut total = 0u128;
        for value in &mut *values {
            total = total.wrapping_add(u128::from_le_bytes(value.0));
            value.0 = total.to_le_bytes();
        }
        let mut before = 0;
        for group in self.groups.drain(..) {
            let after = values[..group.end as usize].last().map_or(0, |total| u128::from_le_bytes(total.0));
            let account = &mut self.accounts[group.account as usize];
            *account = *account + Tally(after.wrapping_sub(before).wrapping_mul(group.weight.into()));
            before = after;
        }
        self.filled = 0;
    }
}

#[inline(always)]
fn prf<'a>(
    cipher: &Aes128Enc,
    items: impl ExactSizeIterator<Item = (u64, u64)>,
    blocks: &'a mut [Block],
) -> &'a mut [Block] {
    let count = items.len();
    for (block, (kind, name)) in blocks.iter_mut().zip(items) {
        block[..8].copy_from_slice(&name.to_le_bytes());
        block[8..].copy_from_slice(&kind.to_le_bytes());
    }
    cipher.encrypt_blocks(&mut blocks[..count.next_multiple_of(CIPHER_LANES)]);
    &mut blocks[..count]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(secret: u8, entries: &[(u64, u64)]) -> Tally {
        let mut tallier = Tallier::new(&TallyKey::new([secret; 16]), 1);
        entries.iter().for_each(|&(item, weight)| tallier.add(0, 0, item, weight));
        tallier.finish()[0]
    }

    #[test]
    fn one_item_tallies_to_its_aes_encryption() {
        // FIPS 197, appendix C.1.
        let mut tallier = Tallier::new(&TallyKey::new(std::array::from_fn(|i| i as u8)), 1);
        tallier.add(0, 0xffee_ddcc_bbaa_9988, 0x7766_5544_3322_1100, 1);
        assert_eq!(
            tallier.finish()[0].to_secret_bytes(),
            0x69c4e0d86a7b0430d8cdb78070b4c55a_u128.to_be_bytes()
        );
    }

    #[test]
    fn grouping_batching_and_order_do_not_matter() {
        let mut tallier = Tallier::new(&TallyKey::new([1; 16]), 2);
        for start in (0..1000).rev().map(|group| 7 * group) {
            tallier.add_first(1, 0, std::array::from_fn::<_, 9, _>(|at| start + at as u64), 7, 2);
            tallier.add(0, 0, start, 9);
        }
        tallier.add_each(1, 0, &Vec::from_iter(0..7000u64), &[1; 7000]);
        let singly: Vec<_> = (0..7000).map(|item| (item, 3)).collect();
        assert!(tallier.finish()[1] == tally(1, &singly));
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
