//! The secret tallies that a user's seal adds to. Each is called an *account*, and has nothing to do with a volunteer's
//! account.
//!
//! A module can add to an account, but can never read one. It never sees the job's key, nor the hash of any item. All
//! that it does see is a stream of random words, which a one-way function derives from the key. A seal that gave those
//! away would weaken its own job's algebraic checks, and nothing else.
//!
//! Sums are modulo 2^128, as for the built-in seals, so a difference in weight of up to 2^64 cannot vanish.

use assay_program::{Fault, Tally, TallyKey};

use crate::fault::rejected;

/// The random words are numbered from 0 to this, so that none is reached twice by wrapping around.
const RANDOM_WORDS_MAX: u64 = 1 << 60;

/// The accounts of one run of a seal, and the secrets that feed them.
pub struct TallyAccounts {
    item_key: [u8; 32],
    random: blake3::OutputReader,
    sums: Vec<u128>,
}

impl TallyAccounts {
    pub fn new(key: &TallyKey, accounts: u32) -> Self {
        let item_key = blake3::derive_key("assay user seal: items", key.secret());
        let random_key = blake3::derive_key("assay user seal: random words", key.secret());
        let random = blake3::Hasher::new_keyed(&random_key).finalize_xof();
        Self { item_key, random, sums: vec![0; accounts as usize] }
    }

    pub fn add_item(&mut self, account: u32, item: &[u8], weight: u64) -> Result<(), Fault> {
        let hash = blake3::keyed_hash(&self.item_key, item);
        let value = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("16 of 32 bytes"));
        self.add(account, value.wrapping_mul(weight.into()))
    }

    /// `a` and `b` are little-endian, unsigned 64-bit words.
    pub fn add_products(&mut self, account: u32, a: &[u8], b: &[u8], factor: i64) -> Result<(), Fault> {
        let wide = |word: &[u8; 8]| u128::from(u64::from_le_bytes(*word));
        let products = a.as_chunks().0.iter().zip(b.as_chunks().0).map(|(a, b)| wide(a) * wide(b));
        self.add(account, products.fold(0, u128::wrapping_add).wrapping_mul(i128::from(factor) as u128))
    }

    pub fn fill_random(&mut self, first: u64, into: &mut [u8]) -> Result<(), Fault> {
        if first >= RANDOM_WORDS_MAX {
            return Err(rejected("asked for a random word beyond number 2^60"));
        }
        self.random.set_position(8 * first);
        self.random.fill(into);
        Ok(())
    }

    pub fn finish(self) -> Vec<Tally> {
        self.sums.into_iter().map(Tally::of_sum).collect()
    }

    fn add(&mut self, account: u32, value: u128) -> Result<(), Fault> {
        let count = self.sums.len();
        let missing = || rejected(format!("added to account {account}, but has only {count}"));
        let sum = self.sums.get_mut(account as usize).ok_or_else(missing)?;
        *sum = sum.wrapping_add(value);
        Ok(())
    }
}
