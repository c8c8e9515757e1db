//! What a part holds, whichever way it is packed.

use std::{
    iter::Sum,
    ops::{Add, AddAssign},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// What a notary has found by decoding a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartContents {
    /// The part's length if it were not compressed, and never less than its real one. Work and outputs grow with this.
    pub unpacked_bytes: u64,
    /// The sum over its records.
    pub sum: ContentSum,
}

/// The sum of a hash of each of some records, which does not depend on their order. It catches faults, and not attacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ContentSum(pub u128);

impl Add for ContentSum {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for ContentSum {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for ContentSum {
    fn sum<I: Iterator<Item = Self>>(sums: I) -> Self {
        sums.fold(Self::default(), Add::add)
    }
}

impl Serialize for ContentSum {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.collect_str(&format_args!("{:032x}", self.0))
        } else {
            self.0.to_le_bytes().serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for ContentSum {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            u128::from_str_radix(&String::deserialize(from)?, 16).map(Self).map_err(D::Error::custom)
        } else {
            Deserialize::deserialize(from).map(u128::from_le_bytes).map(Self)
        }
    }
}
