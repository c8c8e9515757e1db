//! The grid's active format, and the migrations from each format to the next.
//!
//! Coordinators of two releases must apply the same log to the same effect, and read each other's snapshots. So a new
//! release behaves exactly as the one before it until [`Command::Activate`](crate::Command::Activate) is applied. That
//! is logged only once every trusted node supports the new format, and every replica migrates at that same entry.
//!
//! Format 2 is the exception. This release only replays it, and migrates before it logs anything of its own.

use assay_protocol::OLDEST_WRITTEN_FORMAT;
use serde::{Deserialize, Serialize};

use crate::{Command, Ledger, Outcome, clock::Clock, deletion::Statuses, order::Edits};

/// A version of the grid's format.
///
/// Each variant holds the tables that its version has added to the ledger. A snapshot is therefore byte for byte that
/// of the earlier release until the variant changes, and a release that lacks a variant fails to decode it, rather
/// than going on with a ledger that differs from the others'.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Format {
    /// That of release 0.3.0, in which every log begins. Its tables are in no snapshot, and the migration discards
    /// them, so no command's effect may depend on them.
    V2(#[serde(skip)] Box<Tables>),
    /// That of release 0.4.0.
    V3(Box<Tables>),
}

/// What format 3 has added to the ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tables {
    // One field for each cause, with a blank line between them.
    pub(crate) edits: Edits,

    pub(crate) backup: Option<crate::Backup>,

    /// Of the jobs and uploads of which only the id is left, those that nobody has deleted.
    pub(crate) undeleted: imbl::OrdSet<assay_dataflow::JobId>,

    pub(crate) clock: Clock,

    pub(crate) cold_starts: crate::cold_start::ColdStarts,

    pub(crate) handover: crate::Handover,

    pub(crate) import_shares: imbl::OrdMap<assay_dataflow::JobId, u16>,

    /// For each source of an open upload that has said so, how many files it has, and how long their names are.
    pub(crate) announced: imbl::OrdMap<assay_dataflow::JobId, imbl::OrdMap<u32, (u64, u64)>>,

    pub(crate) retired: crate::Retired,

    pub(crate) statuses: Statuses,

    pub(crate) loads: crate::load::Loads,

    /// The accounts that were made on request, each with its applicant's invitation.
    pub(crate) applicants: imbl::OrdMap<crate::AccountId, assay_commitment::Hash>,

    pub(crate) ancestry: crate::ancestry::Ancestry,
}

impl Default for Format {
    fn default() -> Self {
        Self::V3(Box::default())
    }
}

impl Format {
    /// The format with this number, with its tables empty, if this release has it.
    pub fn numbered(number: u32) -> Option<Self> {
        match number {
            2 => Some(Self::V2(Box::default())),
            3 => Some(Self::V3(Box::default())),
            _ => None,
        }
    }

    /// Its place among [`FORMATS`](assay_protocol::FORMATS).
    pub fn number(&self) -> u32 {
        match self {
            Self::V2(_) => 2,
            Self::V3(_) => 3,
        }
    }
}

impl Ledger {
    /// The ledger to which a log's first command is applied. That log may have been written in format 2.
    pub fn at_start_of_log() -> Self {
        Self { format: Format::V2(Box::default()), ..Self::default() }
    }

    /// The command that must precede any other of this release, if the ledger is still in format 2.
    pub fn overdue_migration(&self) -> Option<Command> {
        (self.format() < OLDEST_WRITTEN_FORMAT).then(|| Command::Activate(Format::V3(Box::default())))
    }

    pub(crate) fn tables(&self) -> &Tables {
        match &self.format {
            Format::V2(tables) | Format::V3(tables) => tables,
        }
    }

    pub(crate) fn tables_mut(&mut self) -> &mut Tables {
        match &mut self.format {
            Format::V2(tables) | Format::V3(tables) => tables,
        }
    }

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
            Format::V2(_) => next,
            Format::V3(mut tables) => {
                tables.clock = self.migrate_clock();
                // Nothing tells a backup of format 2 from the ledger that was in use.
                tables.cold_starts.format_3_pause.is_on = self.retention.is_some();
                tables.statuses = self.migrate_statuses();
                tables.loads = self.migrate_loads();
                tables.applicants = self.migrate_applicants();
                tables.ancestry = self.migrate_ancestry();
                Format::V3(tables)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use assay_protocol::FORMATS;

    use super::*;

    #[test]
    fn a_ledger_can_be_migrated_to_the_newest_format_that_this_release_claims_and_never_goes_back() {
        let mut ledger = Ledger::at_start_of_log();
        for number in (FORMATS.oldest..=FORMATS.newest).chain([FORMATS.oldest]) {
            assert_eq!(ledger.activate(Format::numbered(number).unwrap()), Outcome::Done);
        }
        assert_eq!(ledger.format(), FORMATS.newest);
        assert!(Format::numbered(FORMATS.newest + 1).is_none());
    }
}
