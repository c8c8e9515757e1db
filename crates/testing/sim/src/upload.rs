//! An upload that takes time, and the workers that prefetch its parts meanwhile.

use std::sync::Arc;

use assay_commitment::{Hash, PieceRef, PieceTable};
use assay_dataflow::JobId;
use assay_ledger::{Command, Submission, Upload};
use assay_protocol::{
    Assignment, AttemptId, FetchCapability, Prefetch, PrefetchItem, Report, Source, StorageAck,
};

use crate::{JobModel, NodeIndex, Sim, data::JobData};

/// A prefetch that a worker has been given, and not yet told to end.
pub(crate) struct Prefetching {
    pub capability: FetchCapability,
    pub part: u32,
    /// How it ended, to be repeated after each inventory.
    pub report: Option<Report>,
}

impl Sim {
    /// Uploads a job in no time, and returns once it is acknowledged.
    pub fn submit(&mut self, model: JobModel) -> JobId {
        let job = self.open_upload(model);
        self.acknowledge(job);
        job
    }

    /// Like [`submit`](Self::submit), for the submitter with this name.
    pub fn submit_as(&mut self, submitter: &str, model: JobModel) -> JobId {
        let job = self.open_upload_as(submitter, model);
        self.acknowledge(job);
        job
    }

    /// Opens an upload, which has no part yet.
    pub fn open_upload(&mut self, model: JobModel) -> JobId {
        self.open_upload_as("", model)
    }

    fn open_upload_as(&mut self, submitter: &str, model: JobModel) -> JobId {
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
            expected_bytes: model.input_bytes / 3,
            sources: Vec::new(),
        };
        self.leader.append(Command::Open(upload.into()));
        self.jobs.insert(job, JobData::new(job, model));
        job
    }

    /// A notary has saved one of an upload's parts, and says so.
    pub fn save_part(&mut self, job: JobId, part: u32) {
        let notary = self.notaries[part as usize % self.notaries.len()];
        self.report(notary, Report::Saved(StorageAck { job, piece: self.part_name(job, part) }));
    }

    /// Turns an upload into a job.
    pub fn acknowledge(&mut self, job: JobId) {
        let JobData { model, pipeline, .. } = &self.jobs[&job];
        let parts = (0..model.parts).map(|part| self.part_name(job, part)).collect();
        let submission = Submission {
            program_files: Vec::new(),
            job,
            pipeline: pipeline.clone(),
            parts,
            inputs: Vec::new(),
            audits: model.audits,
            at: 0,
            name: None,
        };
        self.leader.append(Command::Submit(submission.into()));
        assert!(self.ledger().job(job).is_some(), "the job was refused");
    }

    /// The submitter gives an upload up.
    pub fn abandon(&mut self, job: JobId) {
        self.leader.append(Command::Abandon(job));
    }

    /// The submitter cancels a job.
    pub fn cancel(&mut self, job: JobId) {
        self.leader.append(Command::Fail { job, reason: "cancelled".into(), at: self.now.as_secs() });
    }

    /// The bytes of prefetched parts on a worker's disk.
    pub fn prefetched_bytes(&self, who: NodeIndex) -> u64 {
        self.nodes[who].disk.prefetched_bytes()
    }

    /// A part's hash begins with its index, so that a prefetch need not search for it.
    fn part_name(&self, job: JobId, part: u32) -> PieceRef {
        let (model, mut hash) = (&self.jobs[&job].model, Hash::of_value("part", &(job, part)));
        hash.0[..4].copy_from_slice(&part.to_le_bytes());
        PieceRef { hash, bytes: model.input_bytes / u64::from(model.parts) }
    }

    /// While its bytes are on their way, a prefetch is modelled as an attempt that reads one part.
    pub(crate) fn begin_prefetch(&mut self, who: NodeIndex, prefetch: Prefetch) {
        let PrefetchItem::Part(name) = prefetch.item else { unreachable!("no model has attachments") };
        let part = u32::from_le_bytes(*name.hash.0.first_chunk().expect("a hash is longer"));
        let capability = prefetch.capability(self.nodes[who].id, self.now.as_secs());
        let source = Source {
            index: part,
            root: PieceTable(vec![name]).root(),
            table: None,
            holders: prefetch.holders,
        };
        let FetchCapability { job, task, attempt, kind, .. } = capability;
        let assignment = Assignment {
            job,
            task,
            attempt,
            kind,
            pipeline: Arc::new(self.jobs[&job].pipeline.clone()),
            sources: Arc::new(vec![source]),
            replaces: None,
            tally_round: 0,
            diagnose: false,
            is_adjudicated: false,
            attachment_holders: Vec::new(),
        };
        self.nodes[who].prefetches.insert(attempt, Prefetching { capability, part, report: None });
        self.begin(who, assignment);
    }

    /// A prefetch has its part, or has given up.
    pub(crate) fn finish_prefetch(&mut self, who: NodeIndex, id: AttemptId, report: Report) {
        self.end(who, id);
        let node = &mut self.nodes[who];
        let prefetch = node.prefetches.get_mut(&id).expect("it has not been ended");
        let (job, part) = (prefetch.capability.job, prefetch.part);
        prefetch.report = Some(report.clone());
        if report == Report::Prefetched(id) {
            let bytes = self.part_name(job, part).bytes;
            self.nodes[who].disk.keep_prefetched((job, part), bytes);
        }
        self.report(who, report);
    }

    /// Deletes what this attempt prefetched, if it was a prefetch.
    pub(crate) fn end_prefetch(&mut self, who: NodeIndex, id: AttemptId) {
        let node = &mut self.nodes[who];
        if let Some(Prefetching { capability, part, .. }) = node.prefetches.remove(&id) {
            node.disk.drop_prefetched((capability.job, part));
        }
    }

    /// The job is over, or its upload was abandoned.
    pub(crate) fn forget(&mut self, who: NodeIndex, job: JobId) {
        let prefetches = self.nodes[who].prefetches.iter().filter(|(_, it)| it.capability.job == job);
        for id in prefetches.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.end(who, id);
            self.end_prefetch(who, id);
        }
        self.nodes[who].disk.forget(job);
    }
}
