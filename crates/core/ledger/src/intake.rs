//! From an upload to an acknowledged job.
//!
//! An upload has an id, so that notaries can store and tally its parts, but it is not a job: nobody lists it,
//! and abandoning it leaves only a note that its bytes may be deleted. Work on it may begin all the same: see `early`.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{JobId, Pipeline, ProofMethod};
use assay_program::{InputSummary, ProgramFile};
use assay_protocol::StorageState;
use serde::{Deserialize, Serialize};

use crate::{
    AuditPolicy, Change, Ending, FinishedSource, Job, Ledger, Outcome, Refusal, UnixTime, load::Load,
};

/// A job whose input is still being sent to the notaries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// The id that the job will have.
    pub job: JobId,
    /// The name of the token that opened it. A token that replaces another under its name inherits its jobs.
    pub owner: String,
    /// The client's idempotency key.
    pub key: String,
    /// A hash of the request, so that a retry can be told from a reuse of the key.
    pub fingerprint: Hash,
    /// The pipeline as planned before the input was read. Notaries tally the parts for it.
    pub draft: Arc<Pipeline>,
    /// When it began, for people to read. It expires by its [age](Ledger::age).
    pub opened: UnixTime,
    /// The client's estimate of the least that it will store. It only serves to refuse an upload that cannot fit at
    /// once.
    pub expected_bytes: u64,
    /// If it comes from several machines, what each has saved once it has finished. Otherwise it is empty.
    pub sources: Vec<Option<Arc<FinishedSource>>>,
}

/// What turns an [`Upload`] into a [`Job`]. The proposer has checked that every part and attachment is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// The upload's id.
    pub job: JobId,
    /// The final pipeline. It must have the draft's program, and be able to use the draft's tallies.
    pub pipeline: Pipeline,
    /// The parts of the input. The first stage reads them in this order, unless it began during the upload.
    pub parts: Vec<PieceRef>,
    /// The names and sizes of the input files, as the client reports them.
    pub inputs: Vec<InputSummary>,
    /// Likewise, the files that the attachments were read from.
    pub program_files: Vec<ProgramFile>,
    /// How the job's commitments are to be sampled for audit.
    pub audits: AuditPolicy,
    /// Recorded as the time of submission.
    pub at: UnixTime,
    /// What the submitter calls the job. Names need not be unique.
    pub name: Option<String>,
}

impl Ledger {
    /// An upload that is still open: neither submitted nor abandoned.
    pub fn upload(&self, id: JobId) -> Option<&Upload> {
        self.uploads.get(&id)
    }

    /// Every open upload.
    pub fn uploads(&self) -> impl Iterator<Item = &Upload> {
        self.uploads.values()
    }

    /// Whose upload or job this is.
    pub fn owner(&self, id: JobId) -> Option<&str> {
        self.job(id).map(|job| &*job.owner).or_else(|| self.upload(id).map(|upload| &*upload.owner))
    }

    /// What the store should hold for `id`.
    pub fn storage_state(&self, id: JobId) -> StorageState {
        match (self.job(id), self.upload(id)) {
            (Some(job), _) if job.is_deleted => StorageState::Discarded,
            (Some(job), _) => match &job.ending {
                None => StorageState::Running {
                    pipeline: job.pipeline.clone(),
                    draft: job.draft.clone(),
                    splits: job.splits.clone(),
                },
                Some(Ending::Finalized { listing, .. }) => StorageState::Finalized { listing: *listing },
                Some(Ending::Failed { .. }) => StorageState::Discarded,
            },
            (None, Some(upload)) => StorageState::Uploading {
                draft: upload.draft.clone(),
                is_metered: self.quota(&upload.owner).bytes.is_some(),
                results_due_bytes: self.results_due_bytes(),
            },
            (None, None) if self.tombstones.has_id(id) => StorageState::Discarded,
            (None, None) => StorageState::Unknown,
        }
    }

    /// A built-in program is left out. Its bounds are for the worst case, in which any one task gets the whole input.
    fn results_due_bytes(&self) -> u64 {
        let acknowledged = self.running_jobs().filter(|job| !job.is_open());
        acknowledged
            .flat_map(|job| job.pipeline.stages.iter().zip(&job.stages))
            .filter(|(stage, _)| stage.budget.is_some() && stage.writes_result())
            .map(|(stage, now)| {
                stage.output_bytes_max.saturating_mul(stage.tasks.saturating_sub(now.stored).into())
            })
            .fold(0, u64::saturating_add)
    }

    /// Every upload and job that the store must hold something for, with its listing if it is finalized.
    pub fn stored_jobs(&self) -> impl Iterator<Item = (JobId, Option<PieceRef>)> {
        let state = |id| match self.job(id) {
            // Its state would take a look at every running job.
            None => Some((id, None)),
            Some(_) => match self.storage_state(id) {
                StorageState::Uploading { .. } | StorageState::Running { .. } => Some((id, None)),
                StorageState::Finalized { listing } => Some((id, Some(listing))),
                StorageState::Unknown | StorageState::Discarded => None,
            },
        };
        self.uploads.keys().chain(self.jobs.keys()).copied().filter_map(state)
    }

    /// The acknowledged job that this owner's key has made.
    pub fn job_of_key(&self, owner: &str, key: &str) -> Option<&Job> {
        self.job(*self.keys.get(&(owner.to_owned(), key.to_owned()))?)
    }

    pub(crate) fn open(&mut self, upload: Upload) -> Outcome {
        let key = (upload.owner.clone(), upload.key.clone());
        if let Some(&id) = self.keys.get(&key) {
            let earlier = self.job(id).map_or_else(|| self.uploads[&id].fingerprint, |job| job.fingerprint);
            let same = earlier == upload.fingerprint;
            if !same {
                return Outcome::Refused(Refusal::KeyReused);
            }
            self.keep_upload(id);
            return Outcome::Opened(id);
        }
        if let Err(invalid) = upload.draft.validate() {
            return Outcome::Refused(Refusal::InvalidJob(invalid.to_string()));
        }
        let id = upload.job;
        if self.storage_state(id) != StorageState::Unknown {
            return Outcome::Stale;
        }
        let allowed = self.check_weight(&upload.owner, &upload.draft);
        if let Err(refusal) = allowed.and(self.check_room_for_job(&upload.owner, upload.expected_bytes)) {
            return Outcome::Refused(refusal);
        }
        if let Err(refusal) = self.reserve(id, &upload.owner, Load::of_upload(&upload, None)) {
            return Outcome::Refused(refusal);
        }
        self.keys.insert(key, id);
        self.uploads.insert(id, upload);
        self.keep_upload(id);
        Outcome::Opened(id)
    }

    /// An upload that a restore has opened again may have had a result. That is erased only if its user `is_deleting` it.
    pub(crate) fn abandon(&mut self, id: JobId, is_deleting: bool, changes: &mut Vec<Change>) -> Outcome {
        let Some(upload) = self.uploads.remove(&id) else { return Outcome::Stale };
        self.tables_mut().loads.release(id, &upload.owner);
        self.keys.remove(&(upload.owner, upload.key));
        self.quotas.close_upload(id);
        self.keep_only_id(id, is_deleting);
        self.tables_mut().clock.forget(id);
        self.tables_mut().import_shares.remove(&id);
        self.tables_mut().announced.remove(&id);
        self.early_jobs.remove(&id);
        self.running.remove(&id);
        changes.push(Change::Job(id));
        Outcome::Done
    }

    pub(crate) fn submit(&mut self, submission: Submission, changes: &mut Vec<Change>) -> Outcome {
        let id = submission.job;
        if self.jobs.contains_key(&id) {
            return Outcome::Done;
        }
        let Some(upload) = self.uploads.get(&id) else { return Outcome::Refused(Refusal::UnknownJob) };
        if let Err(refusal) = upload.check_sources(&submission.parts) {
            return Outcome::Refused(refusal);
        }
        let fits_early =
            || self.early_job(id).map_or(Ok(()), |early| early.check_closing(&submission.pipeline));
        if let Err(cause) = submission.check_against(&upload.draft).and_then(|()| fits_early()) {
            return Outcome::Refused(Refusal::InvalidJob(cause));
        }
        // Parts that were saved before the submitter had a quota have not been charged for.
        let (bytes, charged) = (submission.distinct_bytes(), self.upload_bytes(id));
        let allowed = self.check_weight(&upload.owner, &submission.pipeline);
        if let Err(refusal) = allowed.and(self.check_room(&upload.owner, bytes.saturating_sub(charged))) {
            return Outcome::Refused(refusal);
        }
        let mut job = Job::new(self.job_count, upload, submission, bytes.max(charged));
        if let Some(early) = self.early_job(id) {
            job.take_over(early);
            // It may have gained mappers. Every runner rejects an invalid pipeline's tasks, also those that were run before.
            if let Err(invalid) = job.pipeline.validate() {
                return Outcome::Refused(Refusal::InvalidJob(invalid.to_string()));
            }
        }
        if let Err(refusal) = self.reserve(id, &job.owner, Load::of_job(&job)) {
            return Outcome::Refused(refusal);
        }
        self.early_jobs.remove(&id);
        self.job_count += 1;
        self.tables_mut().edits.taken_up.remove(&id);
        self.quotas.close_upload(id);
        self.uploads.remove(&id);
        self.tables_mut().clock.forget(id);
        self.tables_mut().import_shares.remove(&id);
        self.tables_mut().announced.remove(&id);
        self.jobs.insert(id, Arc::new(job));
        self.note_parents(id);
        self.running.insert(id);
        changes.push(Change::Job(id));
        Outcome::Done
    }
}

impl Submission {
    /// One with no name, no account of its files and a time of zero, as tests and simulations make.
    pub fn bare(job: JobId, pipeline: Pipeline, parts: Vec<PieceRef>, audits: AuditPolicy) -> Self {
        Self {
            job,
            pipeline,
            parts,
            inputs: Vec::new(),
            program_files: Vec::new(),
            audits,
            at: 0,
            name: None,
        }
    }

    /// What the store holds for it: equal parts are one object.
    fn distinct_bytes(&self) -> u64 {
        let pieces: BTreeSet<_> = self.parts.iter().chain(&self.pipeline.program.attachments).collect();
        pieces.into_iter().fold(0, |sum, piece| sum.saturating_add(piece.bytes))
    }

    pub(crate) fn check_against(&self, draft: &Pipeline) -> Result<(), String> {
        self.pipeline.validate().map_err(|invalid| invalid.to_string())?;
        if self.parts.len() != self.pipeline.parts as usize {
            return Err("the pipeline and the upload differ in their number of parts".into());
        }
        let sealed_width = |pipeline: &Pipeline| {
            pipeline
                .stages
                .iter()
                .find(|stage| stage.proof_method == ProofMethod::Seal)
                .map(|stage| stage.tasks)
        };
        let can_use_tallies = match (sealed_width(draft), sealed_width(&self.pipeline)) {
            (Some(tallied), Some(sealed)) => tallied.is_multiple_of(sealed),
            (tallied, sealed) => tallied == sealed,
        };
        if self.pipeline.program != draft.program || !can_use_tallies {
            return Err("the program or the sealed stage differs from the draft that was tallied".into());
        }
        Ok(())
    }
}
