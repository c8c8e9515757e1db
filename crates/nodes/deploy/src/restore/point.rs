//! The ledger that a whole restore goes back to, which is the first host's.
//!
//! Raft takes the newest log among the restored hosts, so one file of a later day would undo the restore. The hosts are stopped, and
//! all that passes between them is the incarnation's name. So the name says which ledger was meant.

use assay_commitment::Hash;
use assay_coordinator::{LogPosition, SavedLedger};
use assay_protocol::Incarnation;

/// A ledger, in few enough letters for a name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct RestorePoint {
    /// A digest of the incarnation that was backed up.
    history: u16,
    /// A digest of the backup's id, or 0 for a copy of a stopped host.
    backup: u16,
    end: LogPosition,
}

/// What another host's ledger would do beside the first host's.
#[derive(Debug, PartialEq)]
pub(super) enum Fit {
    /// It is of the same backup, or of an earlier one, and catches up.
    Follows,
    /// The grid would go on from it instead.
    Later,
    /// It may have entries that the first lacks, and could then never catch up.
    OtherHistory,
}

impl RestorePoint {
    pub fn of(ledger: SavedLedger, saved: &Incarnation) -> Self {
        let backup = ledger.backup.map_or(0, |id| digest(&id.to_string()).max(1));
        Self { history: digest(&saved.to_string()), backup, end: ledger.end }
    }

    /// A name that no other restore has.
    pub fn new_name(self) -> Incarnation {
        let Self { history, backup, end: LogPosition { term, index } } = self;
        let name = format!("{:08x}-{history:04x}-{backup:04x}-{term:x}-{index:x}", rand::random::<u32>());
        name.parse().expect("it has at most 52 plain letters")
    }

    /// `None` for a name that the operator made up, or that an earlier release printed.
    pub fn named_by(name: &Incarnation) -> Option<Self> {
        let name = name.to_string();
        let [unique, history, backup, term, index] = Vec::from_iter(name.split('-'))[..] else { return None };
        if [unique, history, backup].map(str::len) != [8, 4, 4] {
            return None;
        }
        let [history, backup] = [history, backup].map(|digits| u16::from_str_radix(digits, 16).ok());
        let [term, index] = [term, index].map(|digits| u64::from_str_radix(digits, 16).ok());
        Some(Self { history: history?, backup: backup?, end: LogPosition { term: term?, index: index? } })
    }

    pub fn fit_beside(self, first: Self) -> Fit {
        // Copies of stopped hosts have no id, but the grid has started cold between any two days' copies.
        let is_same_backup = self.backup == first.backup
            && (self.backup != 0 || !self.end.is_after_cold_start_since(first.end));
        if !is_same_backup && self.end > first.end {
            Fit::Later
        } else if self.history != first.history {
            Fit::OtherHistory
        } else {
            Fit::Follows
        }
    }
}

fn digest(text: &str) -> u16 {
    let [high, low, ..] = Hash::of(text.as_bytes()).0;
    u16::from_be_bytes([high, low])
}

#[test]
fn only_a_ledger_of_a_later_backup_would_undo_a_restore() {
    let point = |backup, term, index| {
        RestorePoint::of(
            SavedLedger { backup, end: LogPosition { term, index }, has_one_voter: false },
            &Incarnation::first(),
        )
    };
    for (first, other, fit) in [
        (point(Some(1), 5, 100), point(Some(1), 6, 103), Fit::Follows),
        (point(Some(1), 5, 100), point(Some(2), 5, 90), Fit::Follows),
        (point(Some(1), 5, 100), point(Some(2), 5, 110), Fit::Later),
        (point(Some(1), 5, 100), point(None, 5, 110), Fit::Later),
        (point(None, 5, 100), point(None, 6, 103), Fit::Follows),
        (point(None, 5, 100), point(None, 1 << 31, 110), Fit::Later),
        (
            point(Some(1), u64::MAX, u64::MAX),
            RestorePoint { history: 7, ..point(Some(2), 5, 90) },
            Fit::OtherHistory,
        ),
    ] {
        assert_eq!(other.fit_beside(RestorePoint::named_by(&first.new_name()).unwrap()), fit, "{other:?}");
    }
    for made_up in ["second", "2027-01-09-10-30", "3f2a9c01b7de"] {
        assert_eq!(RestorePoint::named_by(&made_up.parse().unwrap()), None);
    }
}
