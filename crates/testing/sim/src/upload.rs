//! An upload that takes time, and the work that is done on its parts meanwhile.

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{JobId, Pipeline};
use assay_ledger::{Action, Command, Extension, Submission, Upload};
use assay_tidewater::plan;

use crate::{JobModel, Sim, data::JobData};

impl Sim {
    /// Uploads a job in no time, and returns once it is acknowledged.
    pub fn submit(&mut self, model: JobModel) -> JobId {
        let job = self.open_upload(model);
        self.acknowledge(job);
        job
    }

    /// Like [`submit`](Self::submit), for the submitter with this name.
    pub fn submit_as(&mut self, submitter: &str, model: JobModel) -> JobId {
        let job = self.open_upload_as(submitter, model, true);
        self.acknowledge(job);
        job
    }

    /// Opens an upload, which has no part yet.
    pub fn open_upload(&mut self, model: JobModel) -> JobId {
        self.open_upload_as("", model, true)
    }

    pub(crate) fn open_upload_as(&mut self, submitter: &str, model: JobModel, has_size: bool) -> JobId {
        let upload = self.draft_upload(submitter, model, has_size);
        let job = upload.job;
        self.leader.append(Command::Open(upload.into()));
        job
    }

    pub(crate) fn draft_upload(&mut self, submitter: &str, model: JobModel, has_size: bool) -> Upload {
        let (job, pipeline) = (JobId(self.jobs.len() as u64 + 1), model.pipeline());
        assert_eq!(
            pipeline.validate().err().map(|why| why.to_string()),
            None,
            "the model is not a valid job"
        );
        let (key, fingerprint, owner) = (job.to_string(), Hash([0; 32]), submitter.into());
        let upload = Upload {
            job,
            key,
            fingerprint,
            draft: pipeline.into(),
            owner,
            opened: 0,
            // The real client's estimate is as cautious.
            expected_bytes: if has_size { model.input_bytes / 3 } else { 0 },
            sources: Vec::new(),
        };
        self.jobs.insert(job, JobData::new(job, model));
        upload
    }

    /// Notaries have saved these parts of an upload, and its client has the mappers begin on them, with the splits that its
    /// model has. The ledger refuses that for some models.
    pub fn save_parts(&mut self, job: JobId, parts: impl IntoIterator<Item = u32>) {
        let model = &self.jobs[&job].model;
        let sizes = [model.unpacked_bytes() / u64::from(model.stages[0].tasks), model.unpacked_bytes()];
        self.extend(job, parts, sizes);
    }

    /// Saves these parts, and names the sizes of a split and of the whole input as the client expects them.
    pub fn extend(
        &mut self,
        job: JobId,
        parts: impl IntoIterator<Item = u32>,
        [split_bytes, expected_bytes]: [u64; 2],
    ) {
        let JobData { model, pipeline, .. } = &self.jobs[&job];
        let mut pipeline = Pipeline { parts: 0, ..pipeline.clone() };
        pipeline.stages[0].tasks = plan::mappers_ceiling(pipeline.stages[0].tasks, pipeline.stages[1].tasks);
        let parts: Vec<_> = parts.into_iter().map(|part| self.part_name(job, part)).collect();
        let (audits, at) = (model.audits, self.now.as_secs());
        self.note_unpacked(job, &parts);
        let extension = Extension { upload: job, pipeline, audits, parts, split_bytes, expected_bytes, at };
        self.leader.append(Command::Extend(extension.into()));
        self.learn_splits(job);
    }

    /// Tells the ledger what notaries have found in these parts, if they are compressed.
    fn note_unpacked(&mut self, job: JobId, parts: &[PieceRef]) {
        let model = &self.jobs[&job].model;
        let each = model.unpacked_bytes() / u64::from(model.parts);
        if model.saved_bytes > 0 {
            self.order(Action::NoteUnpacked(job, parts.iter().map(|&part| (part, each)).collect()));
        }
    }

    /// What an early job's mapper writes depends on how many parts the ledger has given it.
    fn learn_splits(&mut self, id: JobId) {
        if let Some(job) =
            self.leader.ledger.running_job(id).filter(|job| job.is_open() || job.mapped_early.is_some())
        {
            self.jobs.get_mut(&id).expect("it was opened").splits = Some(job.splits.clone());
        }
    }

    pub(crate) fn submission(&self, job: JobId) -> Submission {
        let JobData { model, pipeline, .. } = &self.jobs[&job];
        let parts: Vec<_> = (0..model.parts).map(|part| self.part_name(job, part)).collect();
        Submission {
            program_files: Vec::new(),
            job,
            pipeline: pipeline.clone(),
            parts,
            inputs: Vec::new(),
            audits: model.audits,
            at: 0,
            name: None,
        }
    }

    /// Turns an upload into a job.
    pub fn acknowledge(&mut self, job: JobId) {
        let submission = self.submission(job);
        let parts = submission.parts.clone();
        self.note_unpacked(job, &parts);
        self.leader.append(Command::Submit(submission.into()));
        assert!(self.ledger().job(job).is_some(), "the job was refused");
        let (mut read, mut submitted) = (self.job(job).splits.parts().to_vec(), parts);
        read.sort();
        submitted.sort();
        assert!(read == submitted, "the mappers do not read exactly the input");
        self.learn_splits(job);
    }

    /// The submitter gives an upload up.
    pub fn abandon(&mut self, job: JobId) {
        self.leader.append(Command::Abandon(job));
    }

    /// The submitter cancels a job.
    pub fn cancel(&mut self, job: JobId) {
        self.leader.append(Command::Fail { job, reason: "cancelled".into(), at: self.now.as_secs() });
    }

    pub(crate) fn part_name(&self, job: JobId, part: u32) -> PieceRef {
        let model = &self.jobs[&job].model;
        PieceRef {
            hash: Hash::of_value("part", &(job, part)),
            bytes: model.input_bytes / u64::from(model.parts),
        }
    }
}
