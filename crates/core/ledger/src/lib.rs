//! The replicated state machine: every fact that the grid's promises rest on.
//!
//! The ledger is pure. It has no clock, no randomness and no I/O, so every coordinator that applies the same
//! [`Command`]s holds the same ledger. It grows with tasks and workers, never with pieces, and it knows nothing of who
//! is alive or who holds what. Signatures are checked before a command is proposed, and kept here only as evidence;
//! everything else in a command is checked against the ledger, and a command that no longer fits is [`Outcome::Stale`].
//!
//! Cloning a ledger is cheap, so readers and snapshots never hold up the log.

#![warn(missing_docs)]

mod acme;
mod ancestry;
mod authority;
mod backup;
mod clock;
mod cold_start;
mod command;
mod conviction;
mod copied_inputs;
mod credit;
mod dataset;
mod deletion;
mod early;
mod format;
mod format_3_pause;
mod grouping;
mod handover;
mod input_versions;
mod intake;
mod invariants;
mod job;
mod kept_input;
mod load;
mod members;
mod older_readers;
mod open_upload;
mod order;
mod publication;
mod quota;
mod restore;
mod room;
mod rotation;
mod sign_up;
mod sources;
mod standing;
mod study;
mod task;
mod trusted_pipes;
mod unpacked;
mod work;

use std::sync::Arc;

use assay_commitment::Hash;
use assay_dataflow::{JobId, TaskId};
use assay_protocol::{Answer, AttemptKind, Finding, Project};
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};

pub use acme::{Acme, AcmeAccount, AcmeUpdate, PublicCertificate};
pub use ancestry::Ancestor;
pub use backup::Backup;
pub use clock::{UPLOAD_LIFETIME, UPLOAD_NOTE_PERIOD};
pub use command::{Change, Command, Outcome, Refusal, Silence, UnixTime};
pub use conviction::{CaughtBy, Conviction, Taint};
pub use credit::{Contribution, Contributions};
pub use deletion::{IDS_KEPT_MAX, Retention, STATUSES_KEPT_MAX, STATUSES_KEPT_MIN};
pub use early::{Extension, OpenInput};
pub use format::{EarlierSnapshot, Format, Snapshot, Tables};
pub use format_3_pause::RetentionMark;
pub use handover::{Handover, HandoverNote, NotedPass, NotedWait, RescueStep};
pub use intake::Submission;
pub use job::{AuditPolicy, Ending, FILE_NAME_BYTES_MAX, Job, JobProgress, Phase, StageCounts};
pub use kept_input::{ClosedInput, KeptInput};
pub use load::{Bounds, Resource};
pub use members::{Account, AccountId, Admin, InvitationRecord, Members, Scope, Token, UplinkTiming};
pub use order::{Action, EDITS_KEPT_MAX, Order};
pub use publication::Publication;
pub use quota::{Quota, Usage};
pub use room::{DiskFacts, Room, RoomWait, StoreMeasure, Waiter, scratch_bytes};
pub use rotation::Retired;
pub use sign_up::{AccountRequest, AccountRequests, SignUp};
pub use sources::{FILES_MAX, FinishedSource};
pub use standing::{Barrable, Standing};
pub use study::{
    Amendment, AskedRow, CurrentRows, RowJob, RowRead, RowVerdict, SampleChange, SampleCounts, SampleRecord,
    SampleRow, SampleState, SettledRow, Study, StudyAction, StudyId, StudyPublication, StudyRefusal,
    VersionPage, VersionPages,
};
pub use task::{Output, OutputStatus, SealState, Signer, SpotCheck, Task};
use work::Work;

pub use crate::open_upload::{Terms, Upload};
use crate::{
    dataset::{Contents, Dataset, DatasetId},
    load::Load,
    room::Footprint,
};

/// The state that coordinators replicate: datasets, jobs, commitments, convictions, accounts and tokens.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    format: format::ActiveFormat,

    #[serde(deserialize_with = "dataset::Datasets::read")]
    datasets: dataset::Datasets,
    stores: room::Stores,
    /// By the name of the submitter's tokens.
    quotas: OrdMap<String, Quota>,
    retention: Option<Retention>,
    clock: clock::Clock,

    /// With those that have begun on an open upload. No client can look one of those up.
    jobs: OrdMap<JobId, Arc<Job>>,
    running: OrdSet<JobId>,
    /// The running jobs that have outgrown their claims, by number.
    waiting_for_room: OrdSet<(u64, JobId)>,
    /// The number of the next job to begin or be acknowledged.
    job_count: u64,
    /// Uploads and jobs by owner and idempotency key. One submitter's keys mean nothing to another.
    keys: OrdMap<(String, String), JobId>,
    ancestry: ancestry::Ancestry,
    fuel_reports: credit::AllFuelReports,
    handover: Handover,
    passes: Arc<Vec<NotedPass>>,

    statuses: deletion::Statuses,
    tombstones: deletion::Tombstones,
    /// Of the jobs and uploads of which only the id is left, those that nobody has deleted.
    undeleted: OrdSet<JobId>,

    members: Members,
    convictions: Vector<Conviction>,
    account_requests: AccountRequests,
    /// The accounts that were made on request, each with its applicant's invitation.
    applicants: OrdMap<AccountId, Hash>,

    edits: order::Edits,
    cold_starts: cold_start::ColdStarts,
    backup: Option<Backup>,
    retired: Retired,
    project: Arc<Project>,
    acme: Arc<Acme>,

    /// A [`Snapshot`] has these after all else, from format 6 on.
    #[serde(skip)]
    added: format::AddedIn6,
    /// And these after those, from format 7 on.
    #[serde(skip)]
    added_in_7: format::AddedIn7,
    /// And these, from format 8 on.
    #[serde(skip)]
    added_in_8: format::AddedIn8,
    /// And these last, from format 9 on.
    #[serde(skip)]
    added_in_9: format::AddedIn9,
}

impl Ledger {
    /// Applies one log entry, and appends to `changes` what the scheduler should look at again.
    pub fn apply(&mut self, command: Command, changes: &mut Vec<Change>) -> Outcome {
        let outcome = self.carry_out(command, changes);
        self.settle_room(&[], changes);
        outcome
    }

    fn carry_out(&mut self, command: Command, changes: &mut Vec<Change>) -> Outcome {
        match command {
            Command::Admin(admin) => self.administer(admin, changes),
            Command::Recall(subject, listed) => self.recall(subject, listed, changes),
            Command::Enroll { worker, invitation, at } => self.members.enroll(worker, invitation, at),
            Command::Open(upload) => self.carry_out(Command::Begin(upload, Terms::default()), changes),
            Command::Begin(upload, terms) => self.open(*upload, terms).unwrap_or_else(Outcome::Refused),
            Command::Measured(measure) => self.record_measure(measure, None),
            Command::MeasuredAt(..) if self.format() < 6 => Outcome::Stale,
            Command::MeasuredAt(measure, facts) => self.record_measure(*measure, Some(facts)),
            Command::FoundOutputs { upload, notary, bytes } => self.note_found_outputs(upload, notary, bytes),
            Command::Filled { notary, left_bytes, grants } => self.note_filled(notary, left_bytes, grants),
            Command::Unsaved { job, bytes, at } => self.note_unsaved(job, bytes, at, changes),
            Command::WaiveLength(..) if self.format() < 7 => Outcome::Stale,
            Command::WaiveLength(job, task) => {
                self.on_task(job, task, changes, |work| work.waive_length(task))
            }
            Command::Wait(waiter) => self.wait(*waiter),
            Command::Grow { job, task, bytes, at } => self.grow(job, (task, bytes), at, changes),
            Command::Unrunnable(jobs) => {
                self.settle_room(&jobs, changes);
                Outcome::Done
            }
            Command::Activate(format) => self.activate(format),
            Command::FinishSource { upload, index, source } => self.finish_source(upload, index, *source),
            Command::Extend(extension) => self.extend(*extension, changes).unwrap_or_else(Outcome::Refused),
            Command::Abandon(job) => self.abandon(job, true, changes),
            Command::Submit(submission) => self.submit(*submission, changes).unwrap_or_else(Outcome::Refused),
            Command::Fail { job, reason, at } => self.on_job(job, changes, |work| work.fail(reason, at)),
            Command::Answer { answer, kind } => self.answer(*answer, kind, changes),
            Command::MeteredAnswer { answer, kind, fuel } => {
                self.metered_answer(*answer, kind, fuel, changes)
            }
            Command::Finding { job, task, finding, at } => self.finding(job, task, finding, at, changes),
            Command::Draw { job, task, root, auditors } => {
                let auditors = auditors.into_iter().filter(|&id| self.members.in_good_standing(id)).collect();
                self.on_task(job, task, changes, |work| work.draw(task, root, auditors))
            }
            Command::EndAudit { job, task, auditor, why } => {
                self.on_task(job, task, changes, |work| work.end_audit(task, auditor, why))
            }
            Command::SetProject(project) => {
                self.project = project.into();
                Outcome::Done
            }
            Command::Delete(job) => {
                let outcome = self.delete(job);
                changes.extend((outcome == Outcome::Done).then_some(Change::Job(job)));
                outcome
            }
            Command::SetPublication(job, publication) => self.set_publication(job, publication),
            Command::SetRetention(retention) => {
                self.retention = retention;
                Outcome::Done
            }
            Command::Expire { now } => self.expire(now),
            Command::SetQuota { owner, quota } => self.set_quota(owner, quota),
            Command::Charge { upload, piece } => self.charge(upload, piece).unwrap_or_else(Outcome::Refused),
            Command::Order(order) => self.order(*order, changes),
            Command::Tick { from, elapsed } => self.tick(from, elapsed, changes),
            Command::BackedUp { backup, node } => self.note_backed_up(backup, node),
            Command::LedgerCopied { coordinator, in_its_view } => {
                self.note_ledger_copied(coordinator, *in_its_view)
            }
            Command::EndBackup(backup) => self.end_backup(backup),
            Command::WentBack(epoch, nonce) => self.replay_went_back(epoch, nonce),
            Command::Forgot(mark, nonce) => self.replay_forgot(mark, nonce),
            Command::ColdStart { term } => self.start_cold(term),
            Command::Timed(timing) => self.members.record_timing(timing),
            Command::HandOver(note) => self.hand_over(note),
            Command::SignUp(command) => self.sign_up(command),
            Command::FinalizeAgain { record, at } => self.finalize_again(*record, at, changes),
            Command::Retire(retired) => self.retire(retired),
            Command::Acme(update) => {
                Arc::make_mut(&mut self.acme).apply(*update);
                Outcome::Done
            }
        }
    }

    /// The accounts, invitations, workers and tokens.
    pub fn members(&self) -> &Members {
        &self.members
    }

    /// How the operator describes the project.
    pub fn project(&self) -> &Project {
        &self.project
    }

    /// The public page's certificate, and the state of its renewal.
    pub fn acme(&self) -> &Acme {
        &self.acme
    }

    /// An acknowledged job, whether or not it has ended.
    pub fn job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(Arc::as_ref).filter(|job| !job.is_open())
    }

    /// Every acknowledged job, but for the oldest of those that have no data ([`STATUSES_KEPT_MAX`]). [`Job::number`]
    /// gives the order of submission.
    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().map(Arc::as_ref).filter(|job| !job.is_open())
    }

    /// The job, unless it has ended. It may be an [early](Job::is_open) one.
    pub fn running_job(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(Arc::as_ref).filter(|job| job.ending.is_none())
    }

    /// Every job that has not ended, early ones too, in the order of their ids.
    pub fn running_jobs(&self) -> impl Iterator<Item = &Job> {
        self.running.iter().filter_map(|&id| self.running_job(id))
    }

    /// Every conviction ever made, oldest first.
    pub fn convictions(&self) -> &Vector<Conviction> {
        &self.convictions
    }

    fn answer(&mut self, answer: Answer, kind: AttemptKind, changes: &mut Vec<Change>) -> Outcome {
        let account = match self.members.admit(answer.commitment.signer) {
            Ok(account) => account,
            Err(refusal) => return Outcome::Refused(refusal),
        };
        let (job, task) = (answer.commitment.body.job, answer.commitment.body.task);
        self.on_task(job, task, changes, |work| work.answer(account, answer, kind))
    }

    fn finding(
        &mut self,
        job: JobId,
        task: TaskId,
        finding: Finding,
        at: UnixTime,
        changes: &mut Vec<Change>,
    ) -> Outcome {
        let (first_conviction, at) = (self.convictions.len(), self.no_earlier_than_clock(at));
        let stores_output =
            matches!(finding, Finding::Sealed { holds: true, .. } | Finding::Persisted { .. });
        let (mut liars, is_of_format_2) = (Vec::new(), self.format() < 3);
        let outcome = self.on_task(job, task, changes, |work| match finding {
            Finding::Ran { answer, blame, rejection } => {
                let verdict = work::Verdict { answer: *answer, blame, rejection, at, is_of_format_2 };
                work.verdict(task, verdict, first_conviction, &mut liars)
            }
            Finding::SpotChecked { root, passed } => work.spot_checked(task, root, passed),
            Finding::Sealed { root, tally_round, holds } => work.sealed(task, root, tally_round, holds, at),
            Finding::Oversized { root } => work.oversized(task, root),
            Finding::Persisted { root } => work.persisted(task, root),
            Finding::Published { revision, root, listing, bytes } => {
                work.finalize(revision, root, listing, bytes, at)
            }
            Finding::Lost { tasks } => work.lost(tasks),
            Finding::TableLost { root } => work.table_lost(root),
        });
        for conviction in liars {
            self.convict(conviction, changes);
        }
        if stores_output {
            self.fail_if_over_quota(job, at, changes);
        }
        outcome
    }

    fn on_task(
        &mut self,
        job: JobId,
        task: TaskId,
        changes: &mut Vec<Change>,
        act: impl FnOnce(&mut Work) -> Outcome,
    ) -> Outcome {
        self.on_job(job, changes, |work| if work.job.can_finish(task) { act(work) } else { Outcome::Stale })
    }

    /// The only way to change a job. One that has ended is out of reach, so its root or failure is final.
    fn on_job(
        &mut self,
        id: JobId,
        changes: &mut Vec<Change>,
        act: impl FnOnce(&mut Work) -> Outcome,
    ) -> Outcome {
        let Some(job) = self.jobs.get_mut(&id) else {
            return Outcome::Refused(Refusal::UnknownJob);
        };
        if job.ending.is_some() {
            return Outcome::Refused(Refusal::JobEnded);
        }
        let job = Arc::make_mut(job);
        let outcome = act(&mut Work { job, changes });
        if job.ending.is_some() {
            self.wind_up(id);
            changes.push(Change::Job(id));
        }
        outcome
    }

    /// Frees all that a job which has just ended no longer needs.
    fn wind_up(&mut self, id: JobId) {
        let written = self.written_by(id);
        let add_points = if self.format() >= 6 { u64::saturating_add } else { u64::wrapping_add };
        let job = Arc::make_mut(self.jobs.get_mut(&id).expect("it has just ended"));
        self.running.remove(&id);
        self.added_in_7.given_sizes.remove(&id);
        self.added_in_7.crowding.forget_job(id);
        let has_lacked_room = self.waiting_for_room.remove(&(job.number, id)).is_some();
        let fuel_reports = self.fuel_reports.remove(&id).unwrap_or_default();
        if job.phase == Phase::Finalized {
            let contributions = job.count_points(&fuel_reports);
            self.members.credit(&job.earnings, &contributions, add_points);
            job.contributions = Arc::new(Contributions::of(&contributions));
        }
        job.drop_tasks();
        // Its upload stays open. The job that is submitted begins afresh.
        if job.is_open() {
            job.fit_mappers_to_splits();
            return;
        }
        let has_failed = job.phase == Phase::Failed;
        let outputs = self.datasets.remove(DatasetId::Result(id)).expect("a running job has its dataset");
        if let Some(Ending::Finalized { listing, .. }) = job.ending {
            let result = Dataset {
                bytes: job.result_bytes,
                grant: Footprint::of_result(&job.pipeline, job.result_bytes),
                load: Load::of_job(job),
                ..Dataset::new(&job.owner, Contents::Result { listing })
            };
            self.datasets.insert(DatasetId::Result(id), result);
        }
        self.job_mut(id).dataset = self.release_input(id, has_failed && has_lacked_room);
        self.keep_within(id, written.with(outputs.grant, u64::max));
        self.release_rest(id, written);
        self.release_copied(id);
        self.update_samples_of(id);
        if has_failed {
            self.add_tombstone(id);
        }
    }

    fn job_mut(&mut self, id: JobId) -> &mut Job {
        Arc::make_mut(self.jobs.get_mut(&id).expect("the caller has found the job"))
    }
}
