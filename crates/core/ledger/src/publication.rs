//! Making a finalized job's result public, and taking it back.
//!
//! People cite a published result, so it must not vanish by accident: it does not expire, and it cannot be deleted until it
//! has been unpublished. Its retention period then begins afresh.

use std::sync::Arc;

use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};

use crate::{Barrable, Job, Ledger, Outcome, Phase, Refusal, UnixTime, dataset::DatasetId};

/// What a result's public page says about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// One line.
    pub title: String,
    /// Plain text, with blank lines between paragraphs.
    pub description: String,
    /// When it was published. Editing the text does not change this.
    pub at: UnixTime,
}

impl Job {
    /// See [`Refusal::SecretInReceipt`].
    pub(crate) fn has_secret_in_receipt(&self) -> bool {
        self.inputs.iter().any(|file| file.shown().name != file.name)
    }
}

impl Ledger {
    /// The job, if anybody may see its result: by itself, or as a sample of a study, whose page is then given.
    pub fn published(&self, id: JobId) -> Option<(&Job, &Publication)> {
        Some((self.job(id)?, self.own_page(id).or_else(|| Some(&self.published_with(id)?.1.page))?))
    }

    /// The job's own page, if anybody may see that.
    pub fn own_page(&self, id: JobId) -> Option<&Publication> {
        self.job(id).filter(|_| !self.is_barred_by_list(&Barrable::Result(id)))?.publication.as_deref()
    }

    pub(crate) fn set_publication(&mut self, id: JobId, new: Option<Publication>) -> Outcome {
        let guards_secrets = self.format() >= 3;
        let Some(job) = self.jobs.get_mut(&id).filter(|job| !job.is_open()) else {
            return Outcome::Refused(Refusal::UnknownJob);
        };
        if new.is_some() && (job.phase != Phase::Finalized || job.is_deleted) {
            return Outcome::Refused(Refusal::NoResult);
        }
        if guards_secrets && job.has_secret_in_receipt() && new.is_some() && job.publication.is_none() {
            return Outcome::Refused(Refusal::SecretInReceipt);
        }
        let first_at = job.publication.as_ref().map(|earlier| earlier.at);
        let is_published = new.is_some();
        Arc::make_mut(job).publication =
            new.map(|new| Arc::new(Publication { at: first_at.unwrap_or(new.at), ..new }));
        if is_published {
            self.note_admission(Barrable::Result(id));
        } else if first_at.is_some() {
            self.note_unpublished(id);
            self.restart_ages([DatasetId::Result(id)]);
        }
        Outcome::Done
    }
}
