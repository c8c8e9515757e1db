//! No order to destroy outlives a cold start.
//!
//! A snapshot of a disk looks like a power cut, so a ledger that starts cold may have gone back in time. It may have forgotten a
//! longer retention period, a publication, that an upload is in use, or the correction of a command that is still on its way. So
//! such commands are void, and nothing expires until an operator [confirms](crate::Action::Confirm) the ledger.

use assay_dataflow::JobId;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::{Action, Command, Ledger, Outcome, Refusal};

/// What the ledger knows of cold starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ColdStarts {
    pub format_3_pause: crate::format_3_pause::Pause,
    latest: Latest,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Latest {
    #[default]
    None,
    Unconfirmed {
        /// The log's first term after it.
        term: u64,
        /// All that is older than it, and that a request can name.
        older: OrdSet<JobId>,
    },
    /// Format 4 forgot what was older.
    Confirmed { term: u64 },
    /// A request can be held up until after the confirmation, so what is older is remembered.
    ConfirmedWithOlder { term: u64, older: OrdSet<JobId> },
}

impl From<crate::format_3_pause::Setbacks> for ColdStarts {
    fn from(setbacks: crate::format_3_pause::Setbacks) -> Self {
        Self { format_3_pause: setbacks.into(), latest: Latest::None }
    }
}

impl Ledger {
    /// Whether the grid has started cold, and no operator has confirmed its ledger since. Nothing expires meanwhile, and nothing
    /// may be deleted only because the ledger does not know it.
    pub fn awaits_confirmation(&self) -> bool {
        matches!(self.cold_starts.latest, Latest::Unconfirmed { .. })
    }

    /// The command that must precede any other, if the cold start that began this term has not been recorded.
    pub fn unrecorded_cold_start(&self, term: u64) -> Option<Command> {
        (term > self.cold_start_term()).then_some(Command::ColdStart { term })
    }

    /// The log's first term after the latest cold start that it has recorded, or 0.
    pub fn cold_start_term(&self) -> u64 {
        match self.cold_starts.latest {
            Latest::None => 0,
            Latest::Unconfirmed { term, .. }
            | Latest::Confirmed { term }
            | Latest::ConfirmedWithOlder { term, .. } => term,
        }
    }

    pub(crate) fn start_cold(&mut self, term: u64) -> Outcome {
        if self.unrecorded_cold_start(term).is_some() {
            let mut older: OrdSet<_> = self.jobs.keys().chain(self.datasets.uploads()).copied().collect();
            if self.format() >= 5 {
                older.extend(self.kept_inputs().map(|kept| kept.job));
            }
            self.cold_starts.latest = Latest::Unconfirmed { term, older };
            self.edits.void_marks(term);
            self.cold_starts.format_3_pause.is_on = false;
        }
        Outcome::Done
    }

    pub(crate) fn confirm(&mut self, delete_older: bool) -> Outcome {
        let Latest::Unconfirmed { term, older } = self.cold_starts.latest.clone() else {
            return Outcome::Done;
        };
        if let Some(retention) = self.retention.filter(|_| !delete_older)
            && let Err(refusal) = self.check_none_older(retention.seconds)
        {
            return Outcome::Refused(refusal);
        }
        self.cold_starts.latest = if self.format() >= 5 {
            Latest::ConfirmedWithOlder { term, older }
        } else {
            Latest::Confirmed { term }
        };
        Outcome::Done
    }

    /// Whether the ledger may have forgotten that somebody wanted to keep this job, upload or input.
    pub(crate) fn is_older_than_cold_start(&self, id: JobId) -> bool {
        matches!(&self.cold_starts.latest, Latest::Unconfirmed { older, .. } | Latest::ConfirmedWithOlder { older, .. } if older.contains(&id))
    }

    /// Nothing can overtake an order about a job that the ledger does not know, so that must show that it is from this history.
    pub(crate) fn check_is_fresh(
        &self,
        action: &Action,
        is_tagged: bool,
        has_our_mark: bool,
    ) -> Result<(), Refusal> {
        // Logs of format 3 record no cold start, and must replay as they were applied.
        if !matches!(action, Action::DeleteForgotten(_)) || self.cold_start_term() == 0 {
            return Ok(());
        }
        if !is_tagged && (self.awaits_confirmation() || self.format() >= 5) {
            return Err(Refusal::Untagged);
        }
        if has_our_mark { Ok(()) } else { Err(Refusal::Overtaken) }
    }
}
