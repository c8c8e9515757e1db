//! Ranks by credit.

use assay_ledger::Members;

/// The credit of everybody who has any, highest first. Equal credit gives equal rank.
///
/// A suspended account keeps its place. Its credit is for work that was proven right, and if it vanished from the
/// leaderboard, anybody who compared two copies of the page would learn who had been convicted.
#[derive(Clone, Debug, Default)]
pub struct Ranking(Vec<u64>);

impl Ranking {
    /// Ranks every account.
    pub fn of_accounts(members: &Members) -> Self {
        members.accounts().map(|(_, account)| account.points).collect()
    }

    /// The rank that this much credit has, from 1, or `None` for no credit.
    pub fn rank(&self, points: u64) -> Option<u64> {
        (points > 0).then(|| 1 + self.0.partition_point(|&other| other > points) as u64)
    }

    /// How many have a rank.
    pub fn ranked(&self) -> u64 {
        self.0.len() as u64
    }
}

impl FromIterator<u64> for Ranking {
    fn from_iter<I: IntoIterator<Item = u64>>(credit: I) -> Self {
        let mut credit: Vec<_> = credit.into_iter().filter(|&points| points > 0).collect();
        credit.sort_unstable_by(|a, b| b.cmp(a));
        Self(credit)
    }
}
