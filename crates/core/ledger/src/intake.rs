//! From an upload to an acknowledged job.
//!
//! An upload is an open dataset, under the id that its job will have. Nobody lists it, and abandoning it leaves only a note that its
//! bytes may be deleted. Work on it may begin all the same: see `early`.

use std::sync::Arc;

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{JobId, Pipeline, ProofMethod, ResultSize, Splits};
use assay_program::{InputSummary, ProgramFile};
use serde::{Deserialize, Serialize};

use crate::{
    AuditPolicy, Change, ClosedInput, Job, Ledger, Outcome, Refusal, UnixTime,
    dataset::{Contents, Dataset, DatasetId},
    early::without,
    kept_input::distinct_bytes,
    load::Load,
    open_upload::{OpenUpload, Terms, Upload},
    room::{Footprint, GRANT_BYTES_MAX},
};

/// What turns an [`Upload`] into a [`Job`]. The proposer has checked that every part and attachment is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// The upload's id.
    pub job: JobId,
    /// The final pipeline. It must have the draft's program, and be able to use the draft's tallies.
    pub pipeline: Pipeline,
    /// The parts of the input, with those of its datasets. The first stage reads them in this order, unless it began during the upload.
    pub parts: Vec<PieceRef>,
    /// The names and sizes of the uploaded files, as the client reports them.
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
        self.open_upload(id).ok().map(|(_, open)| &open.upload)
    }

    /// What an open upload has asked of the store.
    pub fn upload_terms(&self, id: JobId) -> Option<&Terms> {
        self.open_upload(id).ok().map(|(_, open)| &open.terms)
    }

    /// Whether this open upload has been granted the room for `piece`.
    pub fn is_charged(&self, id: JobId, piece: PieceRef) -> bool {
        self.open_upload(id).is_ok_and(|(_, open)| open.pieces.contains(&piece))
    }

    /// Every open upload.
    pub fn uploads(&self) -> impl Iterator<Item = &Upload> {
        self.datasets.uploads().iter().filter_map(|&id| self.upload(id))
    }

    /// The kept inputs that an open upload's job will read.
    pub fn included_in_upload(&self, id: JobId) -> impl Iterator<Item = &ClosedInput> {
        self.included(self.open_upload(id).map_or(&[], |(_, open)| &open.includes))
    }

    pub(crate) fn open_upload(&self, id: JobId) -> Result<(&Dataset, &OpenUpload), Refusal> {
        match self.datasets.get(DatasetId::Input(id)) {
            Some(dataset @ Dataset { contents: Contents::Uploading(open), .. }) => Ok((dataset, open)),
            _ => Err(Refusal::UnknownJob),
        }
    }

    /// Whose upload or job this is.
    pub fn owner(&self, id: JobId) -> Option<&str> {
        self.job(id).map(|job| &*job.owner).or_else(|| self.upload(id).map(|upload| &*upload.owner))
    }

    /// The job or the open upload that this owner's key has made.
    pub fn id_of_key(&self, owner: &str, key: &str) -> Option<JobId> {
        let id = *self.keys.get(&(owner.to_owned(), key.to_owned()))?;
        Some(id)
    }

    /// The first draft of the job or the open upload that this owner's key has made.
    pub fn draft_of_key(&self, owner: &str, key: &str) -> Option<&Pipeline> {
        let id = self.id_of_key(owner, key)?;
        self.job(id).map(|job| &*job.draft).or_else(|| Some(&*self.upload(id)?.draft))
    }

    pub(crate) fn open(&mut self, upload: Upload, terms: Terms) -> Result<Outcome, Refusal> {
        let key = (upload.owner.clone(), upload.key.clone());
        if let Some(&id) = self.keys.get(&key) {
            return self.open_again(id, upload.fingerprint, terms);
        }
        self.check_study_of_key(&upload.key)?;
        upload.draft.validate().map_err(|invalid| Refusal::InvalidJob(invalid.to_string()))?;
        let id = upload.job;
        if !self.is_unknown(id) {
            return Ok(Outcome::Stale);
        }
        self.check_weight(&upload.owner, &upload.draft)?;
        self.check_quota_for_job(&upload.owner, upload.expected_bytes)?;
        if let ResultSize::Given(bytes) = terms.result {
            self.check_quota(&upload.owner, bytes)?;
        }
        let load = Load::of_upload(&upload, None);
        self.check_load(&upload.owner, Load::default(), load)?;
        // Nobody holds room for more input than their quota would let them store.
        let input_bytes = terms.input_bytes.min(self.quota(&upload.owner).bytes.unwrap_or(u64::MAX));
        let includes = self.resolve(&terms.datasets)?;
        let open = OpenUpload { includes, ..OpenUpload::new(upload, Terms { input_bytes, ..terms }) };
        let grant = self.admit(&open.upload, self.demand_so_far(&open, 0))?;
        let dataset = Dataset { grant, load, ..Dataset::new(&key.0, Contents::Uploading(open.into())) };
        self.datasets.insert(DatasetId::Input(id), dataset);
        self.keys.insert(key, id);
        Ok(Outcome::Opened(id))
    }

    /// Finds what a key has made. An upload that is resumed may ask for other room.
    fn open_again(&mut self, id: JobId, fingerprint: Hash, terms: Terms) -> Result<Outcome, Refusal> {
        let Ok((dataset, open)) = self.open_upload(id) else {
            let is_same = self.jobs[&id].fingerprint == fingerprint;
            return if is_same { Ok(Outcome::Opened(id)) } else { Err(Refusal::KeyReused) };
        };
        if open.upload.fingerprint != fingerprint {
            return Err(Refusal::KeyReused);
        }
        if let ResultSize::Given(bytes) = terms.result
            && terms.result != open.terms.result
        {
            self.check_quota(&dataset.owner, bytes)?;
            self.check_claim(&dataset.owner, id, terms.result)?;
        }
        let since = dataset.since.filter(|_| self.is_claim_ageing(id));
        let (dataset, mut open) = (dataset.clone(), OpenUpload { has_claim: true, ..open.clone() });
        open.terms.input_bytes = open.terms.input_bytes.min(terms.input_bytes);
        open.terms.result = terms.result;
        let grant = self.admit(&open.upload, self.demand_so_far(&open, dataset.bytes))?;
        let dataset = Dataset { grant, since, contents: Contents::Uploading(open.into()), ..dataset };
        self.datasets.insert(DatasetId::Input(id), dataset);
        Ok(Outcome::Opened(id))
    }

    /// An upload that a restore has opened again may have had a result. That is erased only if its user `is_deleting` it.
    pub(crate) fn abandon(&mut self, id: JobId, is_deleting: bool, changes: &mut Vec<Change>) -> Outcome {
        let Some(upload) = self.upload(id).cloned() else { return Outcome::Stale };
        self.added.queue.leave(&upload);
        self.keys.remove(&(upload.owner, upload.key));
        self.release_copied(id);
        self.restart_included(id);
        self.take_back_claim(id);
        self.added.found_outputs.remove(&id);
        self.added_in_8.groupings.remove(&id);
        self.release(DatasetId::Input(id));
        self.jobs.remove(&id);
        self.running.remove(&id);
        self.keep_only_id(id, is_deleting);
        changes.push(Change::Job(id));
        Outcome::Done
    }

    /// Closes an upload's dataset, and acknowledges its job.
    pub(crate) fn submit(
        &mut self,
        submission: Submission,
        changes: &mut Vec<Change>,
    ) -> Result<Outcome, Refusal> {
        let id = submission.job;
        if self.job(id).is_some() {
            return Ok(Outcome::Done);
        }
        let (dataset, open) = self.open_upload(id)?;
        // A part can be listed many times, and each time counts for points.
        let listed_bytes = submission.parts.iter().map(|part| part.bytes).fold(0, u64::saturating_add);
        if self.format() >= 6 && listed_bytes > GRANT_BYTES_MAX {
            return Err(Refusal::BeyondAnyStore);
        }
        let included = self.included(&open.includes);
        let included_parts: Vec<_> = included.clone().flat_map(|it| it.parts.iter().copied()).collect();
        let own_parts = without(&submission.parts, &included_parts)
            .ok_or_else(|| Refusal::InvalidJob("it lacks some parts of its datasets".into()))?;
        open.upload.check_sources(&own_parts)?;
        submission.check_against(&open.upload.draft).map_err(Refusal::InvalidJob)?;
        let mut job = self.job_for(&open.upload, &submission).map_err(Refusal::InvalidJob)?;

        // In earlier formats, pieces were counted only for a submitter who had a quota.
        let pieces = own_parts.iter().chain(&submission.pipeline.program.attachments);
        let bytes = distinct_bytes(pieces).max(dataset.bytes);
        self.check_weight(&dataset.owner, &submission.pipeline)?;
        self.check_quota(&dataset.owner, bytes - dataset.bytes)?;
        job.saved_bytes = self.saved_of_listed(id, &own_parts, &open.includes);
        let savings = self.savings(id).narrowed_to(&own_parts);
        let mut included_files = Vec::from_iter(included.flat_map(|it| it.files.iter().cloned()));
        InputSummary::shrink_samples(&mut included_files, self.room_for_samples(&dataset.owner));
        let own_files = job.acknowledge(submission, included_files);
        let mut input =
            ClosedInput { includes: open.includes.clone(), ..job.own_input(own_parts, own_files) };
        // Any job's input is kept if it fails for room.
        let keeping = if self.format() >= 5 { Load::of_keeping(&input) } else { Load::default() };
        self.check_load(&dataset.owner, dataset.load, Load::of_job(&job).with(keeping, u64::saturating_add))?;
        let (keeps_input, demand) = (open.terms.keeps_input, self.final_demand(open, bytes, &job));
        let result = open.terms.result;
        let grant = self.admit(&open.upload.clone(), demand)?;
        if let (ResultSize::Given(bytes), 7..) = (result, self.format()) {
            self.added_in_7.given_sizes.insert(id, bytes);
        }

        if let (Some(records), 8..) = (InputSummary::joint_fingerprint(&input.files), self.format()) {
            self.added_in_8.uploaded_records.insert(id, records);
        }
        job.dataset = self.same_as(&input);
        if job.dataset.is_none() && keeps_input {
            input.is_kept = true;
            job.dataset = Some(input.name);
            self.note_study_of_input(&job);
        }
        self.close_input(&job, input, bytes);
        self.open_outputs(&mut job, grant);
        self.added.found_outputs.remove(&id);
        self.added_in_8.groupings.remove(&id);
        self.job_count += 1;
        self.edits.taken_up.remove(&id);
        self.jobs.insert(id, Arc::new(job));
        self.keep_savings(id, savings);
        self.note_parents(id);
        self.inherit_older_reader(id);
        self.running.insert(id);
        changes.push(Change::Job(id));
        Ok(Outcome::Done)
    }

    /// The job that reads exactly the submitted parts: the one that has begun on the upload, or a new one.
    fn job_for(&self, upload: &Upload, submission: &Submission) -> Result<Job, String> {
        let Submission { pipeline, parts, audits, at, .. } = submission;
        if let Some(begun) = self.early_job(upload.job) {
            return self.closed(begun, upload, submission);
        }
        let splits = Splits::planned(pipeline, parts.clone()).into();
        Ok(Job { splits, ..Job::new(self.job_count, upload, pipeline.clone().into(), *audits, *at) })
    }

    pub(crate) fn close_input(&mut self, job: &Job, input: ClosedInput, bytes: u64) {
        let contents = Contents::Input(input.into());
        let dataset =
            Dataset { bytes, grant: Footprint::new(bytes, 0), ..Dataset::new(&job.owner, contents) };
        self.datasets.insert(DatasetId::Input(job.id), dataset.without_age());
    }

    /// Makes this the load of an open upload, if the servers can bear it.
    pub(crate) fn set_upload_load(&mut self, id: JobId, load: Load) -> Result<(), Refusal> {
        let ((dataset, _), load) =
            (self.open_upload(id)?, load.with(self.grouping_load(id), u64::saturating_add));
        self.check_load(&dataset.owner, dataset.load, load)?;
        self.datasets.update(DatasetId::Input(id), |dataset| dataset.load = load);
        Ok(())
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
