//! Snapshots of the ledger, and the layout that formats 2 and 3 gave them.
//!
//! Our encoding is positional, so the types here never change. Where they share a type with today's ledger, that type must be
//! copied here before it is changed. The recorded schemas in `tests/formats` see to that.

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{JobId, Pipeline, Splits, TaskId};
use assay_program::{InputSummary, ProgramFile};
use assay_protocol::Project;
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize, Serializer};

use super::{ActiveFormat, AddedIn6, AddedIn7, AddedIn8, AddedIn9, Format};
use crate::{
    AccountId, AccountRequests, Acme, AuditPolicy, Backup, Contribution, Contributions, Conviction, Ending,
    Handover, Job, JobProgress, Ledger, Members, OpenInput, Phase, Publication, Quota, Retention, Retired,
    StageCounts, Taint, Task, Terms, UnixTime, Upload,
    clock::Clock,
    dataset::{Contents, Dataset, DatasetId},
    deletion::{Statuses, Tombstones},
    format_3_pause::Setbacks,
    job::Earned,
    load::Load,
    open_upload::OpenUpload,
    order::Edits,
};

/// A ledger as it is written to a disk. It can be read from the snapshot of any format.
#[derive(Clone, Deserialize)]
#[serde(from = "Versioned")]
pub struct Snapshot(pub Ledger);

/// A snapshot begins with its format, so that one of a later format is rejected before any of it is misread.
#[derive(Deserialize)]
enum Versioned {
    V2(Box<EarlierLedger>),
    V3(Box<Tables>, Box<EarlierLedger>),
    V4(Box<Ledger>),
    V5(Box<Ledger>),
    V6(Box<(Ledger, AddedIn6)>),
    V7(Box<(Ledger, AddedIn6, AddedIn7)>),
    V8(Box<(Ledger, AddedIn6, AddedIn7, AddedIn8)>),
    V9(Box<(Ledger, AddedIn6, AddedIn7, AddedIn8, AddedIn9)>),
}

impl Serialize for Snapshot {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.0.format() {
            // A ledger names its own format, so one that is still being replayed fits this layout too.
            ..=7 => to.serialize_newtype_variant(
                "Versioned",
                5,
                "V7",
                &(&self.0, &self.0.added, &self.0.added_in_7),
            ),
            8 => to.serialize_newtype_variant(
                "Versioned",
                6,
                "V8",
                &(&self.0, &self.0.added, &self.0.added_in_7, &self.0.added_in_8),
            ),
            9.. => to.serialize_newtype_variant(
                "Versioned",
                7,
                "V9",
                &(&self.0, &self.0.added, &self.0.added_in_7, &self.0.added_in_8, &self.0.added_in_9),
            ),
        }
    }
}

impl From<Versioned> for Snapshot {
    fn from(snapshot: Versioned) -> Self {
        Self(match snapshot {
            Versioned::V2(ledger) => ledger.with(Tables::default(), 2),
            Versioned::V3(tables, ledger) => ledger.with(*tables, 3),
            Versioned::V4(ledger) | Versioned::V5(ledger) => *ledger,
            Versioned::V6(both) => Ledger { added: both.1, ..both.0 },
            Versioned::V7(all) => Ledger { added: all.1, added_in_7: all.2, ..all.0 },
            Versioned::V8(all) => {
                Ledger { added: all.1, added_in_7: all.2, added_in_8: all.3, ..all.0 }.with_jobs_savings()
            }
            Versioned::V9(all) => {
                Ledger { added: all.1, added_in_7: all.2, added_in_8: all.3, added_in_9: all.4, ..all.0 }
                    .with_jobs_savings()
            }
        })
    }
}

macro_rules! earlier_ledger {
    ($($field:ident: $type:ty,)*) => {
        #[derive(Deserialize)]
        struct EarlierLedger { $($field: $type,)* }

        /// The same bytes as a snapshot of format 2 or 3, in the shape under which their releases recorded its schema.
        #[derive(Deserialize)]
        #[expect(dead_code, reason = "it is only compared with those schemas")]
        pub struct EarlierSnapshot { format: Format, $($field: $type,)* }
    };
}

earlier_ledger! {
    members: Members,
    uploads: OrdMap<JobId, Upload>,
    tombstones: Tombstones,
    keys: OrdMap<(String, String), JobId>,
    jobs: OrdMap<JobId, EarlierJob>,
    early_jobs: OrdMap<JobId, EarlierJob>,
    running: OrdSet<JobId>,
    convictions: Vector<Conviction>,
    project: Arc<Project>,
    account_requests: AccountRequests,
    acme: Arc<Acme>,
    job_count: u64,
    retention: Option<Retention>,
    quotas: EarlierQuotas,
}

/// What format 3 added to the ledger.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tables {
    edits: Edits,
    backup: Option<Backup>,
    undeleted: OrdSet<JobId>,
    clock: EarlierClock,
    setbacks: Setbacks,
    handover: Handover,
    import_shares: OrdMap<JobId, u16>,
    announced: OrdMap<JobId, OrdMap<u32, (u64, u64)>>,
    retired: Retired,
    statuses: Statuses,
    loads: EarlierLoads,
    applicants: OrdMap<AccountId, Hash>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct EarlierClock {
    now: Duration,
    since: OrdMap<JobId, Duration>,
    fresh: OrdSet<JobId>,
    latest_start: Duration,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct EarlierLoads {
    each: OrdMap<JobId, Load>,
    by_owner: OrdMap<String, Load>,
    all: Load,
}

#[derive(Deserialize)]
struct EarlierQuotas {
    limits: OrdMap<String, Quota>,
    _result_bytes: OrdMap<String, u64>,
    charges: OrdMap<JobId, EarlierCharges>,
}

#[derive(Clone, Default, Deserialize)]
struct EarlierCharges {
    pieces: OrdSet<PieceRef>,
    bytes: u64,
}

#[derive(Clone, Deserialize)]
struct EarlierOpenInput {
    extended: UnixTime,
    expected_mappers: u32,
    split_bytes: u64,
    known: OrdSet<PieceRef>,
    known_bytes: u64,
    waiting: Vector<PieceRef>,
    waiting_bytes: u64,
}

impl EarlierOpenInput {
    fn under(self, plan: Arc<Pipeline>) -> OpenInput {
        let Self { extended, expected_mappers, split_bytes, known, known_bytes, waiting, waiting_bytes } =
            self;
        OpenInput {
            plan,
            extended,
            expected_mappers,
            split_bytes,
            known,
            known_bytes,
            waiting,
            waiting_bytes,
        }
    }
}

/// It takes the fields that come before `open`, those from there to `contributions`, and the rest.
macro_rules! earlier_job {
    (
        [$($early:ident: $early_type:ty,)*]
        [$($(#[$attribute:meta])* $field:ident: $type:ty,)*]
        $($late:ident: $late_type:ty,)*
    ) => {
        #[derive(Clone, Deserialize)]
        struct EarlierJob {
            $($early: $early_type,)*
            open: Option<EarlierOpenInput>,
            $($(#[$attribute])* $field: $type,)*
            contributions: Arc<Vec<Contribution>>,
            $($late: $late_type,)*
        }

        impl From<EarlierJob> for Job {
            fn from(job: EarlierJob) -> Self {
                let open = job.open.map(|open| open.under(job.pipeline.clone()));
                let claim = Default::default();
                let contributions = Arc::new(Contributions::of(&job.contributions));
                let mut job = Self {
                    saved_bytes: 0,
                    $($early: job.$early,)* open, $($field: job.$field,)* contributions, $($late: job.$late,)*
                    claim, dataset: None
                };
                // An early job had every mapper of its plan from the start.
                if job.is_open() {
                    job.fit_mappers_to_splits();
                }
                job
            }
        }
    };
}

earlier_job! {
    [
        id: JobId,
        number: u64,
        name: Option<String>,
        owner: String,
        fingerprint: Hash,
        draft: Arc<Pipeline>,
        submitted: UnixTime,
        pipeline: Arc<Pipeline>,
        inputs: Arc<Vec<InputSummary>>,
        program_files: Arc<Vec<ProgramFile>>,
        splits: Arc<Splits>,
    ]
    [
        mapped_early: Option<u32>,
        input: PieceRef,
        audits: AuditPolicy,
        phase: Phase,
        ending: Option<Ending>,
        progress: JobProgress,
        stages: Vec<StageCounts>,
        taints: Vector<Taint>,
        revision: u64,
        tally_round: u8,
        program: Hash,
        #[serde(deserialize_with = "crate::task::read_stages")]
        tasks: Vec<Vector<Arc<Task>>>,
        involvements: OrdSet<(AccountId, TaskId)>,
        earnings: OrdMap<AccountId, Earned>,
        vouching_runs: OrdMap<(AccountId, u8), u64>,
    ]
    publication: Option<Arc<Publication>>,
    key: String,
    input_files: u64,
    input_file_bytes: u64,
    // While the job ran, this was the size of its input.
    result_bytes: u64,
    is_deleted: bool,
}

impl EarlierLedger {
    /// Today's form of it. It stays in its format, since the rest of its log has yet to be replayed.
    fn with(self, mut tables: Tables, format: u32) -> Ledger {
        let jobs = self.jobs.into_iter().chain(self.early_jobs);
        let mut ledger = Ledger {
            format: ActiveFormat(format),
            members: self.members,
            tombstones: self.tombstones,
            keys: self.keys,
            jobs: jobs.map(|(id, job)| (id, Arc::new(Job::from(job)))).collect(),
            running: self.running,
            convictions: self.convictions,
            project: self.project,
            account_requests: self.account_requests,
            acme: self.acme,
            job_count: self.job_count,
            retention: self.retention,
            quotas: self.quotas.limits,
            edits: tables.edits,
            backup: tables.backup,
            undeleted: tables.undeleted,
            clock: Clock { now: tables.clock.now, latest_start: tables.clock.latest_start },
            cold_starts: tables.setbacks.into(),
            handover: tables.handover,
            retired: tables.retired,
            statuses: tables.statuses,
            applicants: tables.applicants,
            ..Ledger::default()
        };
        let dataset = |id: JobId, owner: &str, bytes: u64, contents: Contents| Dataset {
            bytes,
            load: tables.loads.each.get(&id).copied().unwrap_or_default(),
            since: tables.clock.since.get(&id).copied(),
            ..Dataset::new(owner, contents)
        };
        for (id, upload) in self.uploads {
            let EarlierCharges { pieces, bytes } = self.quotas.charges.get(&id).cloned().unwrap_or_default();
            let announced = tables.announced.remove(&id).unwrap_or_default();
            let open =
                Arc::new(OpenUpload { pieces, announced, ..OpenUpload::new(upload, Terms::default()) });
            let input = dataset(id, &open.upload.owner, bytes, Contents::Uploading(open.clone()));
            ledger.datasets.insert(DatasetId::Input(id), input);
        }
        for (id, job) in ledger.jobs.clone() {
            match job.ending {
                None if !job.is_open() => ledger.derive_running_job(id, job.result_bytes),
                Some(Ending::Finalized { listing, .. }) if !job.is_deleted => {
                    let result = dataset(id, &job.owner, job.result_bytes, Contents::Result { listing });
                    ledger.datasets.insert(DatasetId::Result(id), result);
                }
                _ => {}
            }
        }
        ledger
    }
}
