//! Tallies: sums of `weight * PRF(key, item)`. Keys and tallies are both secret, so neither can be printed.

use std::{iter::Sum, ops::Add};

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
