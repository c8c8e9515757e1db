//! The grid's active format, and the migrations from each format to the next.
//!
//! Coordinators of two releases must apply the same log to the same effect, and read each other's snapshots. So a new
//! release behaves exactly as the one before it until [`Command::Activate`](crate::Command::Activate) is applied. That
//! is logged only once every trusted node supports the new format, and every replica migrates at that same entry.

use serde::{Deserialize, Serialize};

use crate::{Ledger, Outcome};

/// A version of the grid's format.
///
/// Each variant holds the tables that its version has added to the ledger. A snapshot is therefore byte for byte that
/// of the earlier release until the variant changes, and a release that lacks a variant fails to decode it, rather
/// than going on with a ledger that differs from the others'.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Format {
    /// That of release 0.3.0, in which every log begins.
    #[default]
    V2,
}

impl Format {
    /// The format with this number, with its tables empty, if this release has it.
    pub fn numbered(number: u32) -> Option<Self> {
        match number {
            2 => Some(Self::V2),
            _ => None,
        }
    }

    /// Its place among [`FORMATS`](assay_protocol::FORMATS).
    pub fn number(&self) -> u32 {
        match self {
            Self::V2 => 2,
        }
    }
}

impl Ledger {
    /// The number of the active format. It never falls.
    pub fn format(&self) -> u32 {
        self.format.number()
    }

    /// Formats are activated one at a time, so that each migration has only one starting point.
    pub(crate) fn activate(&mut self, next: Format) -> Outcome {
        if next.number() != self.format() + 1 {
            return if next.number() <= self.format() { Outcome::Done } else { Outcome::Stale };
        }
        self.format = self.migrate(next);
        Outcome::Done
    }

    /// Moves the ledger's contents into the format that follows the active one. Like any command, it must do the same
    /// on every replica.
    fn migrate(&mut self, next: Format) -> Format {
        match next {
            Format::V2 => next,
        }
    }
}

#[cfg(test)]
mod tests {
    use assay_protocol::FORMATS;

    use super::*;

    #[test]
    fn a_ledger_can_be_migrated_to_the_newest_format_that_this_release_claims_and_never_goes_back() {
        let mut ledger = Ledger::default();
        for number in (FORMATS.oldest..=FORMATS.newest).chain([FORMATS.oldest]) {
            assert_eq!(ledger.activate(Format::numbered(number).unwrap()), Outcome::Done);
        }
        assert_eq!(ledger.format(), FORMATS.newest);
        assert!(Format::numbered(FORMATS.newest + 1).is_none());
    }
}
