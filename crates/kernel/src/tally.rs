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

/// Enough to keep the widest AES instructions busy, and 16 KiB, so that a batch stays in the fastest cache.
const BATCH_ITEMS: usize = 1024;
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

/// What is counted: any 128 bits, the low word first.
pub type Item = [u64; 2];

/// Keeps several tallies at once, called accounts. It encrypts items in batches, whichever accounts they are for.
pub struct Tallier {
    cipher: Aes128Enc,
    /// Of this fixed buffer, the first `filled` are in use.
    items: Vec<Block>,
    filled: usize,
    groups: Vec<Group>,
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
            items: vec![Block::default(); BATCH_ITEMS],
            filled: 0,
            groups: Vec::new(),
            accounts: vec![Tally::default(); accounts],
        }
    }

    /// Adds an item to an account, `weight` times.
    pub fn add(&mut self, account: u32, weight: u64, item: Item) {
        self.add_first(account, weight, [item], 1);
    }

    /// Adds the first `count` of `items`, each `weight` times. A fixed size lets the copy do without a loop.
    #[inline(always)]
    pub fn add_first<const N: usize>(&mut self, account: u32, weight: u64, items: [Item; N], count: usize) {
        if self.filled + N > BATCH_ITEMS || self.groups.len() == BATCH_ITEMS {
            self.settle();
        }
        write(&mut self.items[self.filled..][..N], items);
        self.filled += count.min(N);
        self.groups.push(Group { account, end: self.filled as u32, weight });
    }

    /// Adds many items, each with its own weight.
    #[inline(always)]
    pub fn add_each<T: Copy>(
        &mut self,
        account: u32,
        things: &[T],
        weights: &[u64],
        item: impl Fn(T) -> Item,
    ) {
        assert_eq!(things.len(), weights.len());
        self.settle();
        for (things, weights) in things.chunks(BATCH_ITEMS).zip(weights.chunks(BATCH_ITEMS)) {
            write(&mut self.items, things.iter().map(|&thing| item(thing)));
            self.encrypt(things.len());
            let mut sum = self.accounts[account as usize];
            for (value, &weight) in self.items.iter().zip(weights) {
                sum = sum + Tally(u128::from_le_bytes(value.0).wrapping_mul(weight.into()));
            }
            self.accounts[account as usize] = sum;
        }
    }

    pub fn finish(mut self) -> Vec<Tally> {
        self.settle();
        self.accounts
    }

    fn encrypt(&mut self, items: usize) {
        self.cipher.encrypt_blocks(&mut self.items[..items.next_multiple_of(CIPHER_LANES)]);
    }

    fn settle(&mut self) {
        self.encrypt(self.filled);
        // With running totals, a group's sum is one subtraction, and needs no loop of unpredictable length.
        let mut total = 0u128;
        for item in &mut self.items[..self.filled] {
            total = total.wrapping_add(u128::from_le_bytes(item.0));
            item.0 = total.to_le_bytes();
        }
        let mut before = 0;
        for group in self.groups.drain(..) {
            let after =
                self.items[..group.end as usize].last().map_or(0, |total| u128::from_le_bytes(total.0));
            let account = &mut self.accounts[group.account as usize];
            *account = *account + Tally(after.wrapping_sub(before).wrapping_mul(group.weight.into()));
            before = after;
        }
        self.filled = 0;
    }
}

#[inline(always)]
fn write(blocks: &mut [Block], items: impl IntoIterator<Item = Item>) {
    for (block, [low, high]) in blocks.iter_mut().zip(items) {
        block[..8].copy_from_slice(&low.to_le_bytes());
        block[8..].copy_from_slice(&high.to_le_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(secret: u8, entries: &[(u64, u64)]) -> Tally {
        let mut tallier = Tallier::new(&TallyKey::new([secret; 16]), 1);
        entries.iter().for_each(|&(item, weight)| tallier.add(0, weight, [item, 0]));
        tallier.finish()[0]
    }

    #[test]
    fn one_item_tallies_to_its_aes_encryption() {
        // FIPS 197, appendix C.1.
        let mut tallier = Tallier::new(&TallyKey::new(std::array::from_fn(|i| i as u8)), 1);
        tallier.add(0, 1, [0x7766_5544_3322_1100, 0xffee_ddcc_bbaa_9988]);
        assert_eq!(
            tallier.finish()[0].to_secret_bytes(),
            0x69c4e0d86a7b0430d8cdb78070b4c55a_u128.to_be_bytes()
        );
    }

    #[test]
    fn grouping_batching_and_order_do_not_matter() {
        let mut tallier = Tallier::new(&TallyKey::new([1; 16]), 2);
        for start in (0..1000).rev().map(|group| 7 * group) {
            tallier.add_first(1, 2, std::array::from_fn::<_, 9, _>(|at| [start + at as u64, 0]), 7);
            tallier.add(0, 9, [start, 0]);
        }
        tallier.add_each(1, &Vec::from_iter(0..7000), &[1; 7000], |item| [item, 0]);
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
