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
pub struct Tallier {
    cipher: Aes128Enc,
    items: Vec<Block>,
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
        Self { cipher, items: Vec::new(), groups: Vec::new(), accounts: vec![Tally::default(); accounts] }
    }

    /// Adds a few items to an account, each `weight` times.
    #[inline]
    pub fn add(&mut self, account: u32, weight: u64, items: impl IntoIterator<Item = u128>) {
        self.items.extend(items.into_iter().map(|item| Block::from(item.to_le_bytes())));
        self.groups.push(Group { account, end: self.items.len() as u32, weight });
        if self.items.len().max(self.groups.len()) >= BATCH_ITEMS {
            self.settle();
        }
    }

    pub fn finish(mut self) -> Vec<Tally> {
        self.settle();
        self.accounts
    }

    fn settle(&mut self) {
        self.cipher.encrypt_blocks(&mut self.items);
        // With running totals, a group's sum is one subtraction, and needs no loop of unpredictable length.
        let mut total = 0u128;
        for item in &mut self.items {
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
        self.items.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tally(secret: u8, entries: &[(u128, u64)]) -> Tally {
        let mut tallier = Tallier::new(&TallyKey::new([secret; 16]), 1);
        entries.iter().for_each(|&(item, weight)| tallier.add(0, weight, [item]));
        tallier.finish()[0]
    }

    #[test]
    fn one_item_tallies_to_its_aes_encryption() {
        // FIPS 197, appendix C.1.
        let mut tallier = Tallier::new(&TallyKey::new(std::array::from_fn(|i| i as u8)), 1);
        tallier.add(0, 1, [u128::from_le_bytes(std::array::from_fn(|i| i as u8 * 0x11))]);
        assert_eq!(
            tallier.finish()[0].to_secret_bytes(),
            0x69c4e0d86a7b0430d8cdb78070b4c55a_u128.to_be_bytes()
        );
    }

    #[test]
    fn grouping_batching_and_order_do_not_matter() {
        let mut tallier = Tallier::new(&TallyKey::new([1; 16]), 2);
        for start in (0..1000).rev().map(|group| 7 * group) {
            tallier.add(1, 2, start..start + 7);
            tallier.add(0, 9, [start]);
            tallier.add(0, 9, []);
            tallier.add(1, 1, start..start + 7);
        }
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
