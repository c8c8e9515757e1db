//! The names that Raft knows members by.

use std::{
    fmt,
    ops::{BitAnd, BitOr, Sub},
};

use serde::{Deserialize, Serialize};

/// A member's number. It keeps it for life, and a cluster gives no number out twice.
pub type Seat = usize;

/// Every seat is below this, so it is how many members a cluster can have in all its life.
pub const SEATS_MAX: usize = u64::BITS as usize;

/// A set of seats.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seats(u64);

impl Seats {
    /// The set of this seat alone.
    pub fn only(seat: Seat) -> Self {
        Self(if seat < SEATS_MAX { 1 << seat } else { 0 })
    }

    /// Whether the set has this seat.
    pub fn contains(self, seat: Seat) -> bool {
        !(self & Self::only(seat)).is_empty()
    }

    /// How many seats it has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Its seats, lowest first.
    pub fn iter(self) -> impl Iterator<Item = Seat> {
        (0..SEATS_MAX - self.0.leading_zeros() as usize).filter(move |&seat| self.contains(seat))
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        seats.into_iter().map(Self::only).fold(Self::default(), BitOr::bitor)
    }
}

impl BitOr for Seats {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Seats {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Seats {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for Seats {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
