//! An upload that comes from several machines, each of which is a *source*.
//!
//! The upload says at its start how many sources it has. It can become a job only when every one has finished, and only
//! with exactly their parts. So an uploader that died cannot shorten the input in silence.

use std::sync::Arc;

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, PARTS_MAX};
use assay_program::InputSummary;
use serde::{Deserialize, Serialize};

use crate::{Ledger, Outcome, Refusal, Upload, dataset::DatasetId, load::Load};

/// As many files as one submission may name.
pub const FILES_MAX: usize = 100_000;

/// All that one source has uploaded. The proposer has checked that every part is saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishedSource {
    /// Its parts, in the order in which it cut them.
    pub parts: Vec<PieceRef>,
    /// The files that they were cut from.
    pub inputs: Vec<InputSummary>,
}

impl FinishedSource {
    fn has_records_of(&self, other: &Self) -> bool {
        let records = InputSummary::joint_fingerprint(&self.inputs);
        records.is_some() && records == InputSummary::joint_fingerprint(&other.inputs)
    }
}

impl Ledger {
    /// How many files each source of an open upload has, and how long their names are, as far as it has said.
    pub fn source_lists(&self, id: JobId) -> impl Iterator<Item = (u32, (u64, u64))> {
        let sources = self.upload(id).into_iter().flat_map(|upload| (0..).zip(&upload.sources));
        sources.filter_map(move |(index, source)| match source {
            Some(it) => Some((
                index,
                (it.inputs.len() as u64, it.inputs.iter().map(|file| file.name.len() as u64).sum()),
            )),
            None => Some((index, *self.open_upload(id).ok()?.1.announced.get(&index)?)),
        })
    }

    pub(crate) fn announce_source(&mut self, id: JobId, index: u32, list: (u64, u64)) -> Outcome {
        let Some(upload) = self.upload(id) else { return Outcome::Refused(Refusal::UnknownJob) };
        if index as usize >= upload.sources.len() {
            return Outcome::Refused(Refusal::InvalidJob(format!("it has no source {index}")));
        }
        self.datasets.update(DatasetId::Input(id), |it| _ = it.upload_mut().announced.insert(index, list));
        Outcome::Done
    }

    pub(crate) fn finish_source(&mut self, id: JobId, index: u32, mut source: FinishedSource) -> Outcome {
        self.keep_upload(id);
        let Some(upload) = self.upload(id) else { return Outcome::Refused(Refusal::UnknownJob) };
        let invalid = |why: String| Outcome::Refused(Refusal::InvalidJob(why));
        match upload.sources.get(index as usize) {
            None => return invalid(format!("it has no source {index}")),
            Some(Some(earlier)) if earlier.parts == source.parts => return Outcome::Done,
            // The same records may be grouped into other parts, and the earlier ones may be lost.
            Some(Some(earlier)) if self.format() >= 8 && earlier.has_records_of(&source) => {
                source.inputs.clone_from(&earlier.inputs)
            }
            Some(Some(_)) => return Outcome::Refused(Refusal::SourceDiffers(index)),
            Some(None) => {}
        }
        let mut upload = upload.clone();
        upload.sources[index as usize] = Some(Arc::new(source));
        let all = || upload.sources.iter().flatten();
        if all().map(|it| it.parts.len()).sum::<usize>() > PARTS_MAX as usize
            || all().map(|it| it.inputs.len()).sum::<usize>() > FILES_MAX
        {
            return invalid(format!("its sources have over {PARTS_MAX} parts or {FILES_MAX} files"));
        }
        if let Err(refusal) = self.set_upload_load(id, Load::of_upload(&upload, self.early_load(id))) {
            return Outcome::Refused(refusal);
        }
        self.datasets.update(DatasetId::Input(id), |it| it.upload_mut().upload = upload);
        Outcome::Done
    }
}

impl Upload {
    /// The sources that have not finished.
    pub fn unfinished_sources(&self) -> Vec<u32> {
        (0..).zip(&self.sources).filter(|(_, source)| source.is_none()).map(|(index, _)| index).collect()
    }

    /// For an upload with sources, checks that `parts` are all of theirs, each as often as it was uploaded.
    pub(crate) fn check_sources(&self, parts: &[PieceRef]) -> Result<(), Refusal> {
        if self.sources.is_empty() {
            return Ok(());
        }
        let unfinished = self.unfinished_sources();
        if !unfinished.is_empty() {
            return Err(Refusal::SourcesUnfinished(unfinished));
        }
        let mut uploaded: Vec<_> = self.sources.iter().flatten().flat_map(|source| &source.parts).collect();
        let mut submitted: Vec<_> = parts.iter().collect();
        uploaded.sort();
        submitted.sort();
        if uploaded != submitted {
            return Err(Refusal::InvalidJob("its parts are not exactly those of its sources. If a source was added again meanwhile, close the job again".into()));
        }
        Ok(())
    }
}
