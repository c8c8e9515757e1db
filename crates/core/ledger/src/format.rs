//! The grid's active format, and the migrations from each format to the next.
//!
//! Every replica must apply a log to the same effect, whichever release wrote it. So a ledger behaves as its format did until
//! [`Command::Activate`] is applied, and every replica migrates at that same entry.
//!
//! This release only replays the formats before [`OLDEST_WRITTEN_FORMAT`], and migrates before it logs anything of its own.
//! `snapshot` reads their snapshots.

mod snapshot;

use std::sync::Arc;

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_protocol::{AttemptKind, FORMATS, OLDEST_WRITTEN_FORMAT};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize};

pub use self::snapshot::{EarlierSnapshot, Snapshot, Tables};
use crate::{
    Command, Job, Ledger, Outcome,
    copied_inputs::CopiedInputs,
    dataset::{Contents, Dataset, DatasetId},
    load::Load,
    room::{Crowding, Footprint, FoundOutputs, HeldForBackup, JustFreed, LargeOutputs, Placements, Queue},
};

/// Reads the kind of a logged answer. Formats 2 and 3 had one more, and it counts as the copy that it was.
pub(crate) fn attempt_kind<'de, D: Deserializer<'de>>(from: D) -> Result<AttemptKind, D::Error> {
    #[derive(Deserialize)]
    enum LoggedKind {
        Produce,
        Audit,
        Restore,
        Copy,
        Adjudicate,
        SpotCheck,
        Seal,
        Persist,
        Publish,
        Prefetch,
        Forward,
    }
    Ok(match LoggedKind::deserialize(from)? {
        LoggedKind::Produce => AttemptKind::Produce,
        LoggedKind::Audit => AttemptKind::Audit,
        LoggedKind::Restore => AttemptKind::Restore,
        LoggedKind::Copy | LoggedKind::Forward => AttemptKind::Copy,
        LoggedKind::Adjudicate => AttemptKind::Adjudicate,
        LoggedKind::SpotCheck => AttemptKind::SpotCheck,
        LoggedKind::Seal => AttemptKind::Seal,
        LoggedKind::Persist => AttemptKind::Persist,
        LoggedKind::Publish => AttemptKind::Publish,
        LoggedKind::Prefetch => AttemptKind::Prefetch,
    })
}

/// A version of the grid's format, as commands name it. A release that lacks a variant fails to decode it, rather than going on
/// with a ledger that differs from the others'.
#[derive(Clone, Serialize, Deserialize)]
pub enum Format {
    /// That of release 0.3.0, in which every log begins.
    V2,
    /// That of release 0.4.0. In a command its tables are empty.
    V3(Box<Tables>),
    /// That of release 0.5.0.
    V4,
    /// That of release 0.6.0.
    V5,
    /// That of release 0.7.0.
    V6,
    /// That of release 0.8.0.
    V7,
    /// That of release 0.9.0.
    V8,
    /// That of release 0.10.0.
    V9,
}

/// The tables that format 6 added to the ledger. They are empty until it is active.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AddedIn6 {
    pub placements: Placements,
    pub held: HeldForBackup,
    pub found_outputs: FoundOutputs,
    pub large_outputs: LargeOutputs,
    pub queue: Queue,
    /// The jobs with no result whose kept input has been deleted, for as long as their ids are remembered.
    pub deleted_inputs: OrdSet<JobId>,
    pub copied_inputs: CopiedInputs,
    /// See [`Ledger::may_have_older_reader`].
    pub older_readers: OrdSet<JobId>,
    /// See [`Ledger::input_version`].
    pub input_versions: OrdMap<JobId, Hash>,
    pub standings: crate::standing::Standings,
}

/// The tables that format 7 added, likewise.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AddedIn7 {
    pub crowding: Crowding,
    pub just_freed: JustFreed,
    /// The size that was given for the result of each running job that has one.
    pub given_sizes: OrdMap<JobId, u64>,
}

/// The tables that format 8 added, likewise.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AddedIn8 {
    /// See [`Ledger::is_stated_sound`].
    pub stated_sound: OrdSet<JobId>,
    /// The number of the first job that began in this format. See [`Ledger::receipt_has_folders`].
    pub first_job: u64,
    /// See [`Ledger::uploaded_records`].
    pub uploaded_records: OrdMap<JobId, assay_program::Fingerprint>,
    /// For each input that has compressed parts.
    pub savings: OrdMap<JobId, crate::unpacked::Savings>,
    /// See [`Ledger::grouping`]. Only open uploads have one.
    pub groupings: OrdMap<JobId, crate::grouping::Grouping>,
    pub studies: crate::study::Studies,
}

/// The tables that format 9 added, likewise.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AddedIn9 {
    /// See [`Ledger::has_trusted_pipe`].
    pub trusted_pipes: OrdSet<JobId>,
    /// See [`SampleRow`](crate::SampleRow).
    pub study_rows: crate::study::StudyRows,
    /// The study for which each kept input was uploaded. Its job's key says so too, but goes with the job's result.
    pub study_inputs: OrdMap<JobId, crate::StudyId>,
    /// See [`Ledger::version_pages`].
    pub version_pages: OrdMap<JobId, crate::VersionPages>,
    /// See [`Ledger::former_owners`].
    pub deleted_studies: OrdSet<(String, String)>,
}

/// The number of a ledger's format. A new ledger that replays no log is in the newest.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ActiveFormat(u32);

impl Default for ActiveFormat {
    fn default() -> Self {
        Self(FORMATS.newest)
    }
}

impl Format {
    /// The format with this number, if this release has it.
    pub fn numbered(number: u32) -> Option<Self> {
        match number {
            2 => Some(Self::V2),
            3 => Some(Self::V3(Box::default())),
            4 => Some(Self::V4),
            5 => Some(Self::V5),
            6 => Some(Self::V6),
            7 => Some(Self::V7),
            8 => Some(Self::V8),
            9 => Some(Self::V9),
            _ => None,
        }
    }

    /// Its place among [`FORMATS`].
    pub fn number(&self) -> u32 {
        match self {
            Self::V2 => 2,
            Self::V3(_) => 3,
            Self::V4 => 4,
            Self::V5 => 5,
            Self::V6 => 6,
            Self::V7 => 7,
            Self::V8 => 8,
            Self::V9 => 9,
        }
    }
}

impl std::fmt::Debug for Format {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "format {}", self.number())
    }
}

impl Ledger {
    /// The ledger to which a log's first command is applied. That log may have been written in format 2.
    pub fn at_start_of_log() -> Self {
        Self { format: ActiveFormat(2), ..Self::default() }
    }

    /// The command that must precede any other of this release, if the ledger is still in a format that it only replays.
    pub fn overdue_migration(&self) -> Option<Command> {
        let format = Format::numbered(OLDEST_WRITTEN_FORMAT).expect("this release has what it writes");
        (self.format() < OLDEST_WRITTEN_FORMAT).then_some(Command::Activate(format))
    }

    /// The number of the active format. It never falls.
    pub fn format(&self) -> u32 {
        self.format.0
    }

    /// Whether the job's receipt names files by their whole paths, as those of jobs from before format 8 do for ever.
    pub fn receipt_has_folders(&self, job: &Job) -> bool {
        self.format() < 8 || job.number < self.added_in_8.first_job
    }

    /// It goes through every format in between, so that each migration has only one starting point.
    pub(crate) fn activate(&mut self, format: Format) -> Outcome {
        for next in self.format() + 1..=format.number() {
            match next {
                3 => self.migrate_to_3(),
                4 => self.migrate_to_4(),
                5 => self.migrate_to_5(),
                6 => self.migrate_to_6(),
                7 => {}
                8 => self.added_in_8.first_job = self.job_count,
                9 => {
                    self.migrate_study_rows();
                    self.migrate_ages();
                }
                _ => unreachable!("every format has a migration"),
            }
            self.format = ActiveFormat(next);
        }
        Outcome::Done
    }

    fn migrate_to_3(&mut self) {
        // No snapshot of format 2 has these, so replicas may differ in them.
        self.edits = Default::default();
        self.undeleted = Default::default();
        self.migrate_clock();
        // Nothing tells a backup of format 2 from the ledger that was in use.
        self.cold_starts.format_3_pause.is_on = self.retention.is_some();
        self.statuses = self.migrate_statuses();
        self.applicants = self.migrate_applicants();
        self.derive_datasets();
    }

    fn migrate_to_4(&mut self) {
        self.ancestry = self.migrate_ancestry();
        self.derive_datasets();
    }

    /// Format 4 did not count what a kept input includes.
    fn migrate_to_5(&mut self) {
        let ended = self.kept_inputs().filter(|kept| !self.running.contains(&kept.job));
        for (job, more) in Vec::from_iter(ended.map(|kept| (kept.job, Load::of_keeping(kept.input)))) {
            self.datasets
                .update(DatasetId::Input(job), |it| it.load = it.load.with(more, u64::saturating_add));
        }
    }

    fn migrate_to_6(&mut self) {
        self.added.deleted_inputs = self.migrate_deleted_inputs();
        self.added.older_readers = self.migrate_older_readers();
    }

    /// Works out all that earlier formats did not record of each dataset. A replica that has replayed a job's beginning, and one that
    /// has read it from a snapshot, are the same after this.
    ///
    /// Nothing was granted then. So each gets the room that it has used, and asks for the rest.
    fn derive_datasets(&mut self) {
        for id in Vec::from_iter(self.datasets.iter().map(|(id, _)| id)) {
            let Dataset { bytes, contents, .. } = self.datasets.get(id).expect("it was listed").clone();
            let (DatasetId::Input(job) | DatasetId::Result(job)) = id;
            let (grant, load) = match contents {
                Contents::Uploading(open) => {
                    self.take_back_claim(job);
                    (Footprint::new(bytes, 0), Load::of_upload(&open.upload, self.early_load(job)))
                }
                Contents::Input(_) => (Footprint::new(bytes, 0), Load::default()),
                Contents::Result { .. } => {
                    let job = &self.jobs[&job];
                    (Footprint::of_result(&job.pipeline, bytes), Load::of_job(job))
                }
                Contents::Outputs => {
                    self.derive_running_job(job, self.input_bytes(job));
                    continue;
                }
            };
            self.datasets.update(id, |dataset| {
                dataset.grant = grant;
                dataset.load = load;
            });
        }
    }

    /// Gives a running job of an earlier format its two datasets.
    fn derive_running_job(&mut self, id: JobId, input_bytes: u64) {
        let mut job = Arc::unwrap_or_clone(self.jobs[&id].clone());
        let input = job.own_input(job.splits.parts().to_vec(), job.inputs.clone());
        self.close_input(&job, input, input_bytes);
        self.open_outputs(&mut job, Footprint::default());
        self.jobs.insert(id, job.into());
    }
}

#[cfg(test)]
mod tests {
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
