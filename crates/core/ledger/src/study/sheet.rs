//! A sheet as one conditional change, from format 9 on.
//!
//! A sheet may take days to upload, and other commands come meanwhile. So it is logged twice. Before anything is sent it *asks*: each
//! row names the revision of its sample that it has read, and records the files that it will send. At its end it *settles*, and a row
//! takes effect only if nobody has removed its sample, changed it, or asked for something else since (`journal/sheets-as-changes.md`).

use std::{collections::BTreeMap, sync::Arc};

use assay_commitment::Hash;
use assay_dataflow::{DatasetName, JobId};
use assay_program::{InputSummary, SampleFile, UnsentFile, key_in_study, study_of_key};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{
    Amendment, SUBMITTER_BYTES_MAX, SampleChange, SampleRecord, SampleState, Study, StudyId, StudyRefusal,
};
use crate::{Action, Ending, Job, Ledger, Refusal};

/// What a row counts for, however empty it is.
const ROW_BYTES: usize = 64;
/// Likewise for each file, besides its texts and addresses.
const FILE_BYTES: usize = 128;

/// Each study's rows, by their samples' names.
pub(crate) type StudyRows = OrdMap<StudyId, OrdMap<String, Arc<SampleRow>>>;

/// What is known of a sample besides what is signed. It outlasts the sample's removal, so that no revision comes twice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SampleRow {
    /// It rises whenever a sheet asks for the sample, and whenever that changes.
    pub revision: u64,
    /// The [wish](RowRead::wish) of the latest sheet that has asked, until it has settled.
    wish: Option<Hash>,
    /// The files that sheets have asked for, and that are in no job of the study.
    pub unsent: Vec<UnsentFile>,
    /// Whether a sheet has asked to replace the sample's files, and has not done so.
    pub is_replacing: bool,
    /// The files of its newest job, and of those earlier ones whose reads are kept.
    files: Vec<(JobId, Vec<SampleFile>)>,
}

/// A sample, as a sheet has read it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowRead {
    /// Its name.
    pub name: String,
    /// Its [revision](SampleRow::revision).
    pub revision: u64,
    /// Its job. A restore can make a revision come again.
    pub job: Option<JobId>,
    /// A hash of what the sheet wants it to become, so that two runs of one command do not refuse each other. A row that has none
    /// gives way to any sheet that is under way.
    pub wish: Option<Hash>,
}

/// What one row of a sheet records before it is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskedRow {
    /// Its sample.
    pub read: RowRead,
    /// The files that it adds.
    pub unsent: Vec<UnsentFile>,
    /// Whether they are to take the place of the sample's.
    pub replaces: bool,
}

/// What has come of one row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettledRow {
    /// Its sample.
    pub read: RowRead,
    /// All the fields that the sample is to have.
    pub fields: BTreeMap<String, String>,
    /// Its job, or why it has none.
    pub outcome: Result<RowJob, String>,
}

/// The job that has all of a row's files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowJob {
    /// The proposer has checked its parameters, and that it repeats no other sample's reads.
    pub job: JobId,
    /// One for each file that it has read, in order.
    pub files: Vec<SampleFile>,
    /// The addresses of the unsent files that it has, or that are given up.
    pub settles: Vec<Hash>,
    /// Whether its reads must be kept.
    pub is_kept: bool,
}

/// The newest version of a study, with its rows.
pub struct CurrentRows<'a> {
    ledger: &'a Ledger,
    study: StudyId,
    records: BTreeMap<&'a str, &'a SampleRecord>,
}

/// What becomes of a row if it is settled now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RowVerdict {
    /// It takes effect.
    Current,
    /// Others have had their say since, but the sample is as the row wants it.
    AlreadySo,
    /// It would undo a later command.
    Overtaken,
    /// Its job has failed, or has lost its result or the reads that were to be kept.
    JobGone,
}

impl SampleRow {
    fn bytes(&self, name: &str) -> u64 {
        let texts =
            |file: &SampleFile| file.name.len() + file.checksums.iter().map(String::len).sum::<usize>();
        let counted = self.files.iter().flat_map(|(_, files)| files);
        let counted = counted.map(|file| texts(file) + size_of_val(&file.addresses[..]));
        let files = counted.chain(self.unsent.iter().map(|file| file.name.len()));
        (ROW_BYTES + name.len() + files.map(|bytes| FILE_BYTES + bytes).sum::<usize>()) as u64
    }

    fn add_unsent(&mut self, files: impl IntoIterator<Item = UnsentFile>) {
        let mut known = std::collections::BTreeSet::from_iter(self.unsent.iter().map(|file| file.address));
        self.unsent.extend(files.into_iter().filter(|file| known.insert(file.address)));
    }

    /// For a sample that was refused by a client which records no files. No sheet can list this one.
    fn add_unknown_files(&mut self) {
        let name = "the files that release 0.9.0 could not submit".into();
        self.add_unsent([UnsentFile { name, address: Hash([0; 32]) }]);
    }

    fn note_change(&mut self) {
        self.revision += 1;
        self.wish = None;
    }
}

impl<'a> CurrentRows<'a> {
    /// The sample's newest record, unless it has been removed.
    pub fn record(&self, name: &str) -> Option<&'a SampleRecord> {
        self.records.get(name).copied()
    }

    /// Every sample that has a row, listed or not.
    pub fn rows(&self) -> impl Iterator<Item = (&'a str, &'a SampleRow)> {
        let rows = self.ledger.added_in_9.study_rows.get(&self.study).into_iter().flatten();
        rows.map(|(name, row)| (name.as_str(), &**row))
    }

    /// The sample's row. One that no sheet has named since format 9 has none.
    pub fn row(&self, name: &str) -> Option<&'a SampleRow> {
        self.ledger.added_in_9.study_rows.get(&self.study)?.get(name).map(|row| &**row)
    }

    /// Those of the sample's jobs whose files are known, oldest first.
    pub fn files(&self, name: &str) -> Vec<(JobId, Vec<SampleFile>)> {
        let mut all = self.row(name).map(|row| row.files.clone()).unwrap_or_default();
        if let Some(job) = self.job(name).filter(|job| all.iter().all(|(known, _)| known != job))
            && let Some(read) = self.ledger.files_read_by(job)
        {
            all.push((job, read.into_iter().map(SampleFile::of).collect()));
        }
        all
    }

    /// Whether the row may ask: nothing has happened since it was read, but for the same wish.
    pub fn is_unchanged(&self, read: &RowRead) -> bool {
        let revision = self.row(&read.name).map_or(0, |row| row.revision);
        self.has_asked(read) || (revision, self.job(&read.name)) == (read.revision, read.job)
    }

    /// What becomes of this row now.
    pub fn verdict(&self, SettledRow { read, fields, outcome }: &SettledRow) -> RowVerdict {
        let is_current = if read.wish.is_some() { self.has_asked(read) } else { self.is_unchanged(read) };
        let is_so = |new: &RowJob| {
            self.record(&read.name).is_some_and(|it| it.job == Some(new.job) && *it.fields == *fields)
        };
        let is_whole = |new: &RowJob| {
            self.ledger.job(new.job).is_some_and(|job| SampleState::of(job).is_in_use())
                && (!new.is_kept || self.ledger.kept_reads_of(new.job).is_some())
        };
        match outcome {
            _ if !is_current && !outcome.as_ref().is_ok_and(is_so) => RowVerdict::Overtaken,
            Ok(new) if !is_whole(new) => RowVerdict::JobGone,
            _ if is_current => RowVerdict::Current,
            _ => RowVerdict::AlreadySo,
        }
    }

    fn has_asked(&self, read: &RowRead) -> bool {
        read.wish.is_some() && self.row(&read.name).is_some_and(|row| row.wish == read.wish)
    }

    fn job(&self, name: &str) -> Option<JobId> {
        self.record(name)?.job
    }

    /// How a row that is current changes what is signed. Reads and fields change together, or not at all.
    fn change(
        &self,
        SettledRow { read, fields, outcome }: &SettledRow,
    ) -> Option<(BTreeMap<String, String>, SampleChange)> {
        let earlier = self.record(&read.name);
        let change = match outcome {
            Ok(new) => SampleChange::Job { job: new.job, replaces: self.job(&read.name) },
            Err(why) if earlier.is_none_or(|it| it.job.is_none() && read.wish.is_some()) => {
                SampleChange::Unsubmitted(why.clone())
            }
            Err(_) => return None,
        };
        let emptied =
            earlier.iter().flat_map(|it| it.fields.keys()).map(|column| (column.clone(), String::new()));
        Some((emptied.chain(fields.clone()).collect(), change))
    }

    /// The row of a sample that has settled.
    fn settled(&self, SettledRow { read, fields, outcome }: SettledRow) -> SampleRow {
        let before = self.row(&read.name).cloned().unwrap_or_default();
        let mut row = before.clone();
        let mut is_changed = self.record(&read.name).is_none_or(|it| *it.fields != fields);
        if let Ok(RowJob { job, files, settles, .. }) = outcome {
            row.files = self.files(&read.name);
            row.files.retain(|&(earlier, _)| earlier != job && self.ledger.kept_reads_of(earlier).is_some());
            row.files.push((job, files));
            let settles = std::collections::BTreeSet::from_iter(settles);
            row.unsent.retain(|file| !settles.contains(&file.address));
            row.is_replacing = false;
            is_changed |= self.job(&read.name) != Some(job);
        } else if self.job(&read.name).is_some() || read.wish.is_none() {
            // Another run of the same command may yet succeed.
            return row;
        } else {
            row.revision += u64::from(is_changed);
            return row;
        }
        if is_changed || row != before {
            row.note_change();
        }
        row
    }
}

impl Ledger {
    /// The samples of a study's newest version by name, for judging a sheet.
    pub fn current_rows<'a>(&'a self, study: &'a Study) -> CurrentRows<'a> {
        CurrentRows { ledger: self, study: study.id, records: study.samples_in(study.version).collect() }
    }

    /// The dataset that has all of a job's reads, while that is kept.
    pub fn kept_reads_of(&self, job: JobId) -> Option<DatasetName> {
        self.job(job)?.dataset.filter(|&name| self.kept_input(name).is_ok())
    }

    /// Every file that a job has read, for as long as the grid has its result or its reads.
    pub fn files_read_by(&self, job: JobId) -> Option<Vec<&InputSummary>> {
        let job = self.job(job)?;
        match job.dataset.and_then(|name| self.kept_input(name).ok()) {
            Some(kept) => {
                let inputs = self.included(&kept.input.includes).chain([kept.input]);
                Some(inputs.flat_map(|input| input.files.iter()).collect())
            }
            None if job.is_deleted || matches!(job.ending, Some(Ending::Failed { .. })) => None,
            None => Some(job.inputs.iter().collect()),
        }
    }

    /// The uploads and jobs that sheets have made for a study, whether or not they have entered it.
    pub fn made_for(&self, study: &Study) -> impl Iterator<Item = JobId> {
        let (owner, prefix) = (study.owner.clone(), key_in_study(study.id, ""));
        let from_first = self.keys.range((owner.clone(), prefix.clone())..);
        from_first
            .take_while(move |((of, key), _)| *of == owner && key.starts_with(&prefix))
            .map(|(_, &id)| id)
    }

    /// Those of them whose inputs are kept, also if their results are gone.
    pub fn kept_for(&self, study: &Study) -> impl Iterator<Item = JobId> {
        let is_its = move |&(&job, &id): &(&JobId, &StudyId)| {
            id == study.id
                && self
                    .closed_input(job)
                    .and_then(|it| self.kept_input(it.name).ok())
                    .is_some_and(|it| it.owner == study.owner)
        };
        self.added_in_9.study_inputs.iter().filter(is_its).map(|(&job, _)| job)
    }

    pub(crate) fn note_study_of_input(&mut self, job: &Job) {
        if let (Some(study), 9..) = (study_of_key(&job.key), self.format()) {
            self.added_in_9.study_inputs.insert(job.id, study);
        }
    }

    /// Refuses a sheet before its upload, if the records of so many samples with so many bytes of names and fields would not fit.
    pub fn check_study_room(&self, study: &Study, bytes: u64) -> Result<(), StudyRefusal> {
        let used: u64 = self.studies().filter(|it| it.owner == study.owner).map(|it| it.bytes).sum();
        (used + bytes <= SUBMITTER_BYTES_MAX).then_some(()).ok_or(StudyRefusal::TooLarge)
    }

    /// A row that has been overtaken records nothing, and will be refused when it settles.
    pub(super) fn ask(&mut self, id: StudyId, asked: Vec<AskedRow>) -> Result<(), Refusal> {
        let now = self.current_rows(self.study(id).ok_or(StudyRefusal::Unknown)?);
        let row = |AskedRow { read, unsent, replaces }| {
            let mut row = now.row(&read.name).cloned().unwrap_or_default();
            row.add_unsent(unsent);
            row.is_replacing |= replaces;
            if read.wish.is_some() {
                (row.revision, row.wish) = (row.revision + 1, read.wish);
            }
            (read.name, row)
        };
        let rows = asked.into_iter().filter(|it| now.is_unchanged(&it.read)).map(row).collect();
        self.store_rows(id, rows, None)
    }

    /// It is all or nothing. The proposer leaves out the rows that are refused, so one that is means that it has to look again.
    pub(super) fn settle(
        &mut self,
        id: StudyId,
        params: String,
        settled: Vec<SettledRow>,
    ) -> Result<(), Refusal> {
        let now = self.current_rows(self.study(id).ok_or(StudyRefusal::Unknown)?);
        let (mut samples, mut rows, mut confirmed) = (Vec::new(), Vec::new(), Vec::new());
        for row in settled {
            confirmed.extend(row.outcome.as_ref().map(|new| new.job));
            match now.verdict(&row) {
                RowVerdict::Current => {}
                RowVerdict::AlreadySo => continue,
                RowVerdict::Overtaken | RowVerdict::JobGone => return Err(Refusal::Overtaken),
            }
            let name = row.read.name.clone();
            samples.extend(now.change(&row).map(|(fields, change)| (name.clone(), fields, change)));
            rows.push((name, now.settled(row)));
        }
        self.store_rows(id, rows, Some(Amendment { params, samples }))?;
        // A deletion that carries no tag may be older than this sheet.
        for job in confirmed {
            let uploader = self.kept_reads_of(job).and_then(|name| Some(self.kept_input(name).ok()?.job));
            self.edits.taken_up.extend([job].into_iter().chain(uploader));
        }
        Ok(())
    }

    /// An amendment that names no revisions, as `study remove` and the clients of 0.9.0 send it. It overtakes every sheet that is under way.
    pub(super) fn amend_rows(&mut self, id: StudyId, mut amendment: Amendment) -> Result<(), Refusal> {
        let now = self.current_rows(self.study(id).ok_or(StudyRefusal::Unknown)?);
        let mut rows = Vec::new();
        for (name, fields, change) in &mut amendment.samples {
            let mut row = now.row(name).cloned().unwrap_or_default();
            match change {
                SampleChange::Job { replaces: Some(_), .. } if now.record(name).is_none() => {
                    return Err(StudyRefusal::SampleChanged(name.clone()).into());
                }
                SampleChange::Unsubmitted(_) => {
                    row.add_unknown_files();
                    fields.retain(|_, _| now.job(name).is_none());
                }
                SampleChange::Job { .. } => row.unsent.retain(|file| file.address != Hash([0; 32])),
                SampleChange::Remove => row = SampleRow { revision: row.revision, ..Default::default() },
                SampleChange::Fields => {}
            }
            row.note_change();
            rows.push((name.clone(), row));
        }
        self.store_rows(id, rows, Some(amendment))
    }

    fn store_rows(
        &mut self,
        id: StudyId,
        changed: Vec<(String, SampleRow)>,
        amendment: Option<Amendment>,
    ) -> Result<(), Refusal> {
        let before = self.added_in_8.studies.clone();
        let mut rows = self.added_in_9.study_rows.get(&id).cloned().unwrap_or_default();
        let bytes = &mut self.added_in_8.studies.all[&id].bytes;
        for (name, row) in changed {
            *bytes += row.bytes(&name);
            *bytes -= rows.get(&name).map_or(0, |earlier| earlier.bytes(&name));
            rows.insert(name, row.into());
        }
        let stored = match amendment {
            Some(amendment) => self.amend_study(id, amendment),
            None => self.store_study(self.added_in_8.studies.all[&id].clone()),
        };
        match stored {
            Ok(()) => _ = self.added_in_9.study_rows.insert(id, rows),
            Err(_) => self.added_in_8.studies = before,
        }
        stored
    }

    /// Format 8 did not record which files a sample lacks, so a later sheet cannot be known to have them all.
    pub(crate) fn migrate_study_rows(&mut self) {
        for id in Vec::from_iter(self.studies().map(|study| study.id)) {
            let study = &mut self.added_in_8.studies.all[&id];
            let lacking = study.samples_in(study.version).filter(|(_, record)| record.job.is_none());
            let mut row = SampleRow::default();
            row.add_unknown_files();
            let rows: OrdMap<String, Arc<SampleRow>> =
                lacking.map(|(name, _)| (name.to_owned(), Arc::new(row.clone()))).collect();
            study.bytes += rows.iter().map(|(name, row)| row.bytes(name)).sum::<u64>();
            self.added_in_9.study_rows.insert(id, rows);
        }
    }

    /// A sheet whose study has been deleted begins no further upload, since nothing would delete that.
    pub(crate) fn check_study_of_key(&self, key: &str) -> Result<(), StudyRefusal> {
        let is_deleted = self.format() >= 9 && study_of_key(key).is_some_and(|id| self.study(id).is_none());
        if is_deleted { Err(StudyRefusal::Unknown) } else { Ok(()) }
    }

    /// The studies of which the action would destroy a sample's result or reads. A later sheet may have told its user that those are
    /// there, so it overtakes the action.
    pub(crate) fn studies_harmed_by(&self, action: &Action) -> Vec<&Study> {
        let jobs = match action {
            _ if self.format() < 9 => Vec::new(),
            Action::Delete(job) | Action::Fail { job, .. } => vec![*job],
            Action::DeleteDataset(name) => self
                .added_in_8
                .studies
                .places
                .keys()
                .map(|&(job, _)| job)
                .filter(|&job| self.job(job).is_some_and(|it| it.dataset == Some(*name)))
                .collect(),
            _ => Vec::new(),
        };
        jobs.into_iter().flat_map(|job| self.studies_of(job)).map(|(study, _)| study).collect()
    }
}
