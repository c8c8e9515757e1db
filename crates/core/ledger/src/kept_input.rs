//! Inputs that outlive their jobs, so that later jobs can read them with no second upload.
//!
//! An input that was made of kept ones and more files *includes* those, and has no copy of their parts. Nothing that is
//! included can be deleted, or expires.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use assay_commitment::PieceRef;
use assay_dataflow::{DatasetName, JobId, ProgramRef};
use assay_program::InputSummary;
use assay_protocol::in_whole_blocks;
use serde::{Deserialize, Serialize};

use crate::{
    Change, Job, Ledger, Outcome, Refusal,
    dataset::{Contents, Dataset, DatasetId},
    load::Load,
    room::Footprint,
};

/// The most inputs that one may include, directly or not, before format 8.
const INCLUDED_MAX_BEFORE_8: usize = 1024;
/// A pooled count includes an input for each lane that was added to a study.
const INCLUDED_MAX: usize = 16_384;

/// The input of a job that has been acknowledged. Its parts never change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClosedInput {
    /// What users call it.
    pub name: DatasetName,
    /// The program that cut and packed its own parts. That decides which programs can read them.
    pub packed_by: ProgramRef,
    /// The parts that were uploaded for it, each as often as it counts.
    pub parts: Arc<Vec<PieceRef>>,
    /// The files that they were cut from.
    pub files: Arc<Vec<InputSummary>>,
    /// The other inputs that are part of it, by their uploads' ids. Those that these include are listed too.
    pub includes: Vec<JobId>,
    /// Whether it stays when its job ends.
    pub(crate) is_kept: bool,
}

/// An input that a job can name.
#[derive(Clone, Copy)]
pub struct KeptInput<'a> {
    /// The job that it was uploaded for.
    pub job: JobId,
    /// The name of that job's token.
    pub owner: &'a str,
    /// The stored size of its own parts.
    pub bytes: u64,
    /// What it holds.
    pub input: &'a ClosedInput,
}

impl<'a> KeptInput<'a> {
    fn of((job, dataset): (JobId, &'a Dataset)) -> Option<Self> {
        match &dataset.contents {
            Contents::Input(input) if input.is_kept => {
                Some(Self { job, owner: &dataset.owner, bytes: dataset.bytes, input })
            }
            _ => None,
        }
    }
}

/// What the store holds for these pieces: equal ones are one object.
pub(crate) fn distinct_bytes<'a>(pieces: impl IntoIterator<Item = &'a PieceRef>) -> u64 {
    BTreeSet::from_iter(pieces).into_iter().fold(0, |sum, piece| sum.saturating_add(piece.bytes))
}

impl Ledger {
    /// The input of a running job, or a kept one.
    pub fn closed_input(&self, job: JobId) -> Option<&ClosedInput> {
        match self.contents(DatasetId::Input(job))? {
            Contents::Input(input) => Some(input),
            _ => None,
        }
    }

    /// Every kept input.
    pub fn kept_inputs(&self) -> impl Iterator<Item = KeptInput<'_>> {
        self.datasets.inputs().filter_map(KeptInput::of)
    }

    /// The kept input of this name.
    pub fn kept_input(&self, name: DatasetName) -> Result<KeptInput<'_>, Refusal> {
        self.datasets.named(name).and_then(KeptInput::of).ok_or(Refusal::UnknownDataset(name))
    }

    /// The name under which the job's input was kept, if that has been deleted or has expired since.
    pub fn deleted_dataset(&self, job: &Job) -> Option<DatasetName> {
        job.dataset.filter(|&name| self.kept_input(name).is_err())
    }

    /// The inputs with these ids, which some upload or input includes.
    pub fn included<'a>(&'a self, ids: &'a [JobId]) -> impl Iterator<Item = &'a ClosedInput> + Clone {
        ids.iter().map(|&id| self.closed_input(id).expect("nothing that is included can be deleted"))
    }

    /// How much longer each kept input stays, if there is a retention period and nothing pins it. This visits every pin.
    pub fn inputs_time_left(&self) -> BTreeMap<JobId, Duration> {
        let Some(period) = self.period_in_force() else { return BTreeMap::new() };
        self.unpinned_inputs()
            .map(|id| (id, period.saturating_sub(self.age_of(DatasetId::Input(id)))))
            .collect()
    }

    /// The most inputs that one may include, directly or not.
    pub fn included_max(&self) -> usize {
        if self.format() >= 8 { INCLUDED_MAX } else { INCLUDED_MAX_BEFORE_8 }
    }

    /// All the inputs that these names stand for, each after those that it includes.
    pub(crate) fn resolve(&self, names: &[DatasetName]) -> Result<Vec<JobId>, Refusal> {
        let (mut ids, mut seen, most) = (Vec::new(), BTreeSet::new(), self.included_max());
        for &name in names {
            let kept = self.kept_input(name)?;
            for &id in kept.input.includes.iter().chain([&kept.job]) {
                if !seen.insert(id) {
                    return Err(Refusal::DatasetRepeated(self.closed_input(id).map_or(name, |it| it.name)));
                }
                ids.push(id);
            }
            if ids.len() > most {
                return Err(Refusal::InvalidJob(format!("it reads over {most} datasets")));
            }
        }
        Ok(ids)
    }

    /// Each input that cannot go, with the upload or job whose input needs it.
    fn pins(&self) -> impl Iterator<Item = (JobId, JobId)> {
        self.datasets.inputs().flat_map(|(job, dataset)| {
            let own = self.running.contains(&job).then_some(job);
            dataset.contents.includes().iter().copied().chain(own).map(move |pinned| (pinned, job))
        })
    }

    /// The kept inputs that nothing needs.
    pub(crate) fn unpinned_inputs(&self) -> impl Iterator<Item = JobId> {
        let mut unpinned = BTreeSet::from_iter(self.kept_inputs().map(|kept| kept.job));
        self.pins().for_each(|(pinned, _)| _ = unpinned.remove(&pinned));
        self.added.copied_inputs.values().flatten().for_each(|copied| _ = unpinned.remove(copied));
        unpinned.into_iter()
    }

    pub(crate) fn delete_dataset(&mut self, name: DatasetName, changes: &mut Vec<Change>) -> Outcome {
        let job = match self.kept_input(name) {
            Ok(kept) => kept.job,
            Err(refusal) => return Outcome::Refused(refusal),
        };
        let refusal = |(_, user)| match self.closed_input(user) {
            Some(whole) if !self.running.contains(&user) => Refusal::DatasetIncluded(whole.name),
            _ => Refusal::DatasetInUse(user),
        };
        // A dataset is named before a job, since no wait removes it.
        let refusals = self.pins().filter(|&(pinned, _)| pinned == job).map(refusal);
        if let Some(refusal) = refusals.min_by_key(|it| matches!(it, Refusal::DatasetInUse(_))) {
            return Outcome::Refused(refusal);
        }
        self.restart_included(job);
        self.drop_kept_input(job);
        changes.push(Change::Job(job));
        Outcome::Done
    }

    /// Gives a whole period to all that an upload or a kept input includes, before that is deleted. An input that expires needs
    /// none of this: nobody has used what it includes for a period either, or that is younger.
    pub(crate) fn restart_included(&mut self, job: JobId) {
        let included = self.contents(DatasetId::Input(job)).map_or(&[][..], Contents::includes).to_vec();
        self.restart_ages(included.into_iter().map(DatasetId::Input));
    }

    pub(crate) fn drop_kept_input(&mut self, job: JobId) {
        self.release(DatasetId::Input(job));
        if self.is_unknown(job) {
            self.keep_only_id(job, true);
        }
        self.note_input_deleted(job);
        self.added_in_9.study_inputs.remove(&job);
        self.forget_reader(job);
        if self.format() >= 5 && self.job(job).is_none() {
            self.edits.taken_up.remove(&job);
            self.forget_parents(job);
        }
    }

    /// Frees the input of a job that has just ended, unless it is to be kept. Returns the name under which it can be read again.
    pub(crate) fn release_input(&mut self, job: JobId, must_keep: bool) -> Option<DatasetName> {
        let mut dataset = self.datasets.remove(DatasetId::Input(job)).expect("a job pins its input");
        let savings = self.added_in_8.savings.remove(&job);
        let Contents::Input(input) = &mut dataset.contents else { panic!("the job was acknowledged") };
        input.includes.iter().for_each(|&id| self.datasets.touch(DatasetId::Input(id)));
        if let Some(same) = self.same_as(input).filter(|_| !input.is_kept) {
            return Some(same);
        }
        let is_empty = input.parts.is_empty() && input.includes.is_empty();
        if !input.is_kept && (!must_keep || is_empty) {
            return None;
        }
        Arc::make_mut(input).is_kept = true;
        let name = input.name;
        dataset.bytes = distinct_bytes(input.parts.iter());
        dataset.load = Load::of_lists(&input.files, input.parts.len());
        if self.format() >= 5 {
            dataset.load = dataset.load.with(Load::of_keeping(input), u64::saturating_add);
        }
        dataset.grant = Footprint::new(in_whole_blocks(dataset.bytes, input.parts.len() as u64), 0);
        dataset.since = None;
        self.added_in_8.savings.extend(savings.map(|savings| (job, savings)));
        self.datasets.insert(DatasetId::Input(job), dataset);
        Some(name)
    }

    /// The kept input that this one consists of, if it adds nothing to that.
    pub(crate) fn same_as(&self, input: &ClosedInput) -> Option<DatasetName> {
        let (&last, others) = input.includes.split_last()?;
        let last = self.closed_input(last)?;
        (input.parts.is_empty() && input.files.is_empty() && last.includes == others).then_some(last.name)
    }
}
