//! A job's status.
//!
//! Everything but [`Activity`] is read linearizably from the ledger, and only ever moves forward.

use std::collections::BTreeMap;

use assay_commitment::{Hash, NodeId};
use assay_dataflow::{JobId, ProgramRef};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// All that a client can learn about how far a job has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    /// The job's id.
    #[schema(value_type = String)]
    pub id: JobId,
    /// What its submitter calls it, if anything.
    #[serde(default)]
    pub name: Option<String>,
    /// The study that it is or was a sample of.
    #[serde(default)]
    pub study: Option<crate::SampleOf>,
    /// The name of the token that submitted it.
    #[serde(default)]
    pub owner: String,
    /// How far it has come.
    pub phase: Phase,
    /// The checksum of the whole result. It is null until the job is finalized, and never changes after that.
    #[schema(value_type = Option<String>)]
    pub root: Option<Hash>,
    /// Why the job failed, if it did.
    pub failure: Option<String>,
    /// Whether the job's data and receipt have been deleted, by request or by age. The rest of its status stays.
    #[serde(default)]
    pub deleted: bool,
    /// The dataset that has its whole input, if that was kept: on request, or because the job failed for want of room.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub dataset: Option<assay_dataflow::DatasetName>,
    /// That dataset has been deleted, or has expired.
    #[serde(default)]
    pub dataset_deleted: bool,
    /// The name of the program that it runs.
    pub program: String,
    /// The program's numeric parameters, such as `k` and `min_count`. The receipt has all of them.
    #[serde(default)]
    pub params: BTreeMap<String, u64>,
    /// A summary of its input files.
    #[serde(default)]
    pub input: JobInput,
    /// The jobs whose results it reads, each with its root.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, Option<String>>)]
    pub parents: BTreeMap<JobId, Option<Hash>>,
    /// A bound on the chance that colluders have a wrong result finalized, in this job or in one that it depends on.
    #[serde(default)]
    pub collusion_risk: f64,
    /// Release 0.5.0 or earlier may have misread some of its input, or an ancestor's. A submitter has stated that it did not.
    #[serde(default)]
    pub stated_sound: bool,
    /// Some of its input, or an ancestor's, came through a pipe. Only a submitter's word says that all of it came.
    #[serde(default)]
    pub trusted_pipe: bool,
    /// When it was accepted, in Unix time.
    pub submitted_at: u64,
    /// Counts for the whole job.
    pub progress: JobProgress,
    /// Counts for each stage, in pipeline order.
    pub stages: Vec<StageStatus>,
    /// The workers convicted of a lie in this job, in the order of their convictions.
    #[schema(value_type = Vec<String>)]
    pub convicted: Vec<NodeId>,
    /// What is happening now. Unlike the rest, these figures can fall.
    pub activity: Activity,
}

impl JobStatus {
    /// The `failure` of a job that its owner or an operator stopped.
    pub const CANCELLED: &str = "cancelled";
}

/// Enough about a job's input to recognise it. The receipt lists every file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JobInput {
    /// How many files there were.
    pub files: u64,
    /// The name of the first one.
    pub first_file: Option<String>,
}

/// The parameters of a program that are whole numbers. They are short enough to show beside a job's name.
///
/// A user's pipeline has none: the numbers in its parameters are places among its attachments.
pub fn numeric_params(program: &ProgramRef) -> BTreeMap<String, u64> {
    if !program.attachments.is_empty() {
        return BTreeMap::new();
    }
    let all: BTreeMap<String, serde_json::Value> = serde_json::from_str(&program.params).unwrap_or_default();
    all.into_iter().filter_map(|(name, value)| Some((name, value.as_u64()?))).collect()
}

/// How far a job has come. It only moves down this list, and stops at either of the last two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// The job is recorded, and no task has a commitment yet.
    Accepted,
    /// Its tasks are being computed.
    Running,
    /// Every task has had a commitment, and some of the result is still to be proven or stored.
    Verifying,
    /// The whole result is proven and stored.
    Finalized,
    /// The job has ended without a result, or was cancelled.
    Failed,
}

impl Phase {
    /// Whether the job has ended, with or without a result.
    pub fn is_final(self) -> bool {
        self >= Self::Finalized
    }

    /// The phase as it is written in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Accepted => "accepted",
            Self::Running => "running",
            Self::Verifying => "verifying",
            Self::Finalized => "finalized",
            Self::Failed => "failed",
        }
    }
}

/// Counts for a whole job. None of them ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Progress)]
pub struct JobProgress {
    /// The tasks of all stages.
    pub tasks: u64,
    /// Tasks that have ever had a commitment.
    pub committed: u64,
    /// Runs of any kind whose answer was recorded.
    pub runs: u64,
    /// Audits that were answered.
    pub audits: u64,
    /// Tasks run again because a lie tainted them.
    pub recomputed: u64,
    /// Tasks run again because their output was lost.
    pub regenerated: u64,
    /// Tasks that a notary ran itself, to settle a dispute or to prove them.
    pub notary_runs: u64,
}

/// Counts for one stage. None of them ever falls.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageStatus {
    /// The stage's name.
    pub name: String,
    /// How many tasks it has.
    pub tasks: u32,
    /// Tasks that have ever had a commitment.
    pub committed: u32,
    /// Tasks run again because a lie tainted them.
    pub recomputed: u32,
    /// Convictions for a lie about one of its tasks.
    pub convictions: u32,
}

/// What is happening in a job now. These figures rise and fall.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The notaries say that no copy is left of some file of this job's result, or while it runs, of its input. A backup may bring it back.
    #[serde(default)]
    pub data_lost: bool,
    /// Likewise, of some part of the job's [dataset](JobStatus::dataset).
    #[serde(default)]
    pub dataset_lost: bool,
    /// The names of the roster's notaries that are offline or not ready. It is empty once the job has ended.
    #[serde(default)]
    pub notaries_absent: Vec<String>,
    /// Set while workers or notaries are online, and none of them has the version of the program that the job needs.
    #[serde(default)]
    pub missing_program: Option<MissingProgram>,
    /// Workers that are connected. Like the counts of attempts, it is from the leader's latest report.
    pub workers_online: u64,
    /// Attempts at this job's tasks that are under way.
    pub running: u64,
    /// The runs that `progress` leaves out. A coordinator knows only those that it has seen since it started.
    #[serde(default)]
    pub dropped: crate::DroppedRuns,
    /// Attempts that wait for a free worker.
    pub queued_for_workers: u32,
    /// Attempts that wait for a free notary.
    pub queued_for_notaries: u32,
    /// An estimate of the seconds until the job is finalized. It is null once the job has ended, and while it makes no progress.
    #[serde(default)]
    pub eta_s: Option<u64>,
    /// An estimate of how much of the job's transfers and computing is done. It is 100 exactly when the job is finalized,
    /// and null if the job failed or a new leader has yet to measure it.
    #[serde(default)]
    pub work_done_percent: Option<u8>,
    /// The state of each stage's tasks, in pipeline order.
    pub stages: Vec<StageActivity>,
    /// What the job counts for in its owner's quota.
    #[serde(default)]
    pub stored_bytes: u64,
    /// The Unix time at which the grid's retention period will delete the result, if it has one.
    #[serde(default)]
    pub expires_at: Option<u64>,
    /// The job waits until some earlier jobs have ended. A list of jobs does not say.
    #[serde(default)]
    pub waits_for_turn: bool,
    /// The notary that last tried one of the job's tasks had too little memory for it.
    #[serde(default)]
    pub waits_for_memory: bool,
    /// What it waits for, if it has outgrown the room that it claimed.
    #[serde(default)]
    pub waits_for_room: Option<crate::RoomWait>,
    /// A bug makes the scheduler fail at this job, so it is left alone for some minutes.
    #[serde(default)]
    pub set_aside: bool,
}

/// The version of a program that a job was submitted with, and who would have to have it for the job to go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingProgram {
    /// Its name and version, such as `tidewater 5`.
    pub program: String,
    /// `worker` or `notary`.
    pub role: String,
    /// What a worker must offer as well, if the job is heavy: `long tasks of 2 GiB`.
    pub offer_needed: Option<String>,
}

impl Activity {
    /// What is wrong with the grid under a running job, and what to do about it, the gravest first.
    ///
    /// These rest on the state of the notaries, not on failed attempts: a worker that cannot get its input keeps
    /// trying for minutes before it reports anything.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if self.data_lost {
            warnings.push(
                "DATA IS LOST: no notary has a copy of some of this job's files, and it will wait for any that it \
                 still needs. Restore a notary from a backup, or cancel the job and submit it again under a new key."
                    .into(),
            );
        }
        if !self.notaries_absent.is_empty() {
            warnings.push(format!(
                "Notaries are offline or not ready: {}. Work that needs them waits, and the job will not fail. \
                 `assay cluster status` says more.",
                self.notaries_absent.join(", ")
            ));
        }
        if let Some(MissingProgram { program, offer_needed: Some(offer), .. }) = &self.missing_program {
            warnings.push(format!(
                "No worker online has {program} and offers to take {offer}. The job waits for one, and will not fail. \
                 Volunteers choose this with --long-tasks and --memory."
            ));
        } else if let Some(MissingProgram { program, role, .. }) = &self.missing_program {
            warnings.push(format!(
                "The job was submitted with {program}, and no {role} online has that version. It waits for one, and \
                 will not fail. Start one from a release that has it, or cancel the job and submit it again."
            ));
        }
        if self.set_aside {
            warnings.push(
                "The job is set aside, because a bug in assay makes the scheduler fail at it. Nothing of it is lost. \
                 `assay job explain` says when it is tried again."
                    .into(),
            );
        }
        if self.waits_for_turn {
            warnings.push(
                "The job waits for its turn behind earlier jobs. If those cannot finish, cancel them.".into(),
            );
        }
        warnings.extend(self.waits_for_room.map(|wait| wait.sentence().into()));
        if self.waits_for_memory {
            warnings.push(
                "A notary had too little memory to spare for one of the job's tasks. The job waits, and will not fail. \
                 If this lasts, ask the operator for more, or cancel the job and have its tasks use less."
                    .into(),
            );
        }
        warnings
    }
}

/// How many of a stage's tasks are in each state just now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageActivity {
    /// Attempts under way, of every kind.
    pub running: u32,
    /// Tasks whose output is committed, and not tainted.
    #[serde(rename = "standing")]
    pub current: u32,
    /// Tasks whose output is known to be right.
    pub proven: u32,
    /// Tasks whose result files are in the store.
    pub stored: u32,
    /// Tasks that wait for an audit's answer.
    pub auditing: u32,
    /// Tasks whose output is in doubt, and that wait for a notary to run them.
    pub disputed: u32,
    /// Tasks whose seal failed, while a notary looks for the cause.
    pub broken_seals: u32,
    /// The size of the current outputs.
    pub bytes: u64,
}

/// The query string of a request for a job's status.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct StatusQuery {
    /// Hold the reply until the job ends, but no longer than this many milliseconds (at most 30,000).
    #[serde(default)]
    pub wait_ms: u64,
    /// Look the job up as the routes that change one do: a name counts only among the caller's own jobs, and a prefix of
    /// an id needs 8 digits.
    #[serde(default)]
    pub to_change: bool,
}

#[test]
fn the_place_of_a_pipelines_table_of_samples_is_no_parameter() {
    let program = |attachments| ProgramRef {
        name: "any".into(),
        version: 1,
        params: r#"{"samples":1}"#.into(),
        attachments,
        seals: Default::default(),
    };
    assert_eq!(numeric_params(&program(vec![])).len(), 1);
    assert!(numeric_params(&program(vec![assay_commitment::PieceRef::of(b"module")])).is_empty());
}
