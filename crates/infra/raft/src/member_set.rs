//! Member ids, and sets of them.

use std::{
    fmt,
    ops::{BitAnd, BitOr, Sub},
};

use serde::{Deserialize, Serialize};

/// The number by which Raft knows a member. A cluster never gives one id to two members.
pub type MemberId = usize;

/// Every id is below this, so it is how many members a cluster can have in all its life.
pub const MEMBER_IDS_MAX: usize = u64::BITS as usize;

/// A set of members, as one bit for each id.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberSet(u64);

impl MemberSet {
    /// The set of this member alone.
    pub fn only(member_id: MemberId) -> Self {
        Self(if member_id < MEMBER_IDS_MAX { 1 << member_id } else { 0 })
    }

    /// Whether the set has this member.
    pub fn contains(self, member_id: MemberId) -> bool {
        !(self & Self::only(member_id)).is_empty()
    }

    /// How many members it has.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether it has none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Its members, lowest id first.
    pub fn iter(self) -> impl Iterator<Item = MemberId> {
        (0..MEMBER_IDS_MAX - self.0.leading_zeros() as usize)
            .filter(move |&member_id| self.contains(member_id))
    }
}

impl FromIterator<MemberId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        members.into_iter().map(Self::only).fold(Self::default(), BitOr::bitor)
    }
}

impl BitOr for MemberSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for MemberSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for MemberSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for MemberSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// The members, as one member's configuration has them.
#[derive(Clone, Copy, Debug)]
pub struct MembershipPlan {
    /// Counts the operator's changes, so that the newer of two configurations is known.
    pub revision: u64,
    /// Every member that it talks to, itself included.
    pub listed: MemberSet,
    /// Those of them that are to give up their votes.
    pub leaving: MemberSet,
}

impl MembershipPlan {
    pub fn staying(self) -> MemberSet {
        self.listed - self.leaving
    }
}
