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
mod backup;
mod clock;
mod cold_start;
mod command;
mod conviction;
mod credit;
mod deletion;
mod early;
mod format;
mod format_3_pause;
mod handover;
mod intake;
mod job;
mod load;
mod members;
mod order;
mod publication;
mod quota;
mod restore;
mod rotation;
mod sign_up;
mod sources;
mod task;
mod work;

use std::sync::Arc;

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
pub use credit::Contribution;
pub use deletion::{IDS_KEPT_MAX, Retention, STATUSES_KEPT_MAX, STATUSES_KEPT_MIN};
pub use early::{Extension, OpenInput};
pub use format::{Format, Tables};
pub use handover::{Handover, HandoverNote, NotedWait, RescueStep};
pub use intake::{Submission, Upload};
pub use job::{AuditPolicy, Ending, FILE_NAME_BYTES_MAX, Job, JobProgress, Phase, StageCounts};
pub use load::{Bounds, Resource};
pub use members::{Account, AccountId, Admin, InvitationRecord, Members, Scope, Token, UplinkTiming};
pub use order::{Action, EDITS_KEPT_MAX, Order};
pub use publication::Publication;
pub use quota::{Quota, Usage};
pub use rotation::Retired;
pub use sign_up::{AccountRequest, AccountRequests, SignUp};
pub use sources::{FILES_MAX, FinishedSource};
pub use task::{Output, OutputStatus, SealState, Signer, SpotCheck, Task};
use work::Work;

/// The state that coordinators replicate: jobs, commitments, convictions, accounts and tokens.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// First, so that a snapshot of a later format is rejected before any of it is misread.
    format: Format,
    members: Members,
    uploads: OrdMap<JobId, Upload>,
    tombstones: deletion::Tombstones,
    /// By owner and idempotency key. One submitter's keys mean nothing to another.
    keys: OrdMap<(String, String), JobId>,
    jobs: OrdMap<JobId, Arc<Job>>,
    /// Those of open uploads. They are kept apart, so that nothing which looks up a job can find one.
    early_jobs: OrdMap<JobId, Arc<Job>>,
    running: OrdSet<JobId>,
    convictions: Vector<Conviction>,
    project: Arc<Project>,
    account_requests: AccountRequests,
    acme: Arc<Acme>,
    /// The number of the next job to begin or be acknowledged.
    job_count: u64,
    retention: Option<Retention>,
    quotas: quota::Quotas,
}

impl Ledger {
    /// Applies one log entry, and appends to `changes` what the scheduler should look at again.
    pub fn apply(&mut self, command: Command, changes: &mut Vec<Change>) -> Outcome {
        match command {
            Command::Admin(admin) => self.members.apply(admin, changes),
            Command::Enroll { worker, invitation, at } => self.members.enroll(worker, invitation, at),
            Command::Open(upload) => self.open(*upload),
            Command::Activate(format) => self.activate(format),
            Command::FinishSource { upload, index, source } => self.finish_source(upload, index, *source),
            Command::Extend(extension) => self.extend(*extension, changes),
            Command::Abandon(job) => self.abandon(job, true, changes),
            Command::Submit(submission) => self.submit(*submission, changes),
            Command::Fail { job, reason, at } => self.on_job(job, changes, |work| work.fail(reason, at)),
            Command::Answer { answer, kind } => self.answer(*answer, kind, changes),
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
            Command::Charge { upload, piece } => self.charge(upload, piece),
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
        self.jobs.get(&id).map(Arc::as_ref)
    }

    /// Every acknowledged job, but for the oldest of those that have no data ([`STATUSES_KEPT_MAX`]). [`Job::number`]
    /// gives the order of submission.
    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().map(Arc::as_ref)
    }

    /// The job, unless it has ended. It may be an [early](Job::is_open) one.
    pub fn running_job(&self, id: JobId) -> Option<&Job> {
        self.job(id).or_else(|| self.early_job(id)).filter(|job| job.ending.is_none())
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
        self.on_job(
            job,
            changes,
            |work| if work.job.pipeline.contains(task) { act(work) } else { Outcome::Stale },
        )
    }

    /// The only way to change a job. One that has ended is out of reach, so its root or failure is final.
    fn on_job(
        &mut self,
        id: JobId,
        changes: &mut Vec<Change>,
        act: impl FnOnce(&mut Work) -> Outcome,
    ) -> Outcome {
        let Some(job) = self.jobs.get_mut(&id).or_else(|| self.early_jobs.get_mut(&id)) else {
            return Outcome::Refused(Refusal::UnknownJob);
        };
        if job.ending.is_some() {
            return Outcome::Refused(Refusal::JobEnded);
        }
        let job = Arc::make_mut(job);
        let outcome = act(&mut Work { job, changes });
        if job.ending.is_some() {
            let has_result = job.phase == Phase::Finalized;
            if has_result {
                job.contributions = Arc::new(job.count_points());
                self.members.credit(&job.earnings, &job.contributions);
                self.quotas.add_result(&job.owner, job.stored_bytes);
            }
            job.drop_tasks();
            // An early job that fails leaves its upload open. The job that is submitted begins afresh.
            if !has_result && !job.is_open() {
                self.add_tombstone(id);
            }
            if has_result {
                self.tables_mut().clock.restart(id);
                self.lighten(id);
            }
            self.running.remove(&id);
            changes.push(Change::Job(id));
        }
        outcome
    }
}
