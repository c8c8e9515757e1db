//! The one rule that keeps a client's command from taking effect late.
//!
//! A request can be held up anywhere: in a frozen coordinator, or in a link that heals minutes later. Meanwhile its client
//! has asked another coordinator, and its user may have corrected it. So every client's command is an [`Order`], which says
//! who sent it and how much of the ledger they had seen. The ledger then decides, at the order's place in the log:
//!
//! 1. An order is refused if its token has been revoked, or may not have it done (`authority`).
//! 2. A copy of an order that was decided already gets the same outcome, and has no effect. That holds for a refusal too.
//! 3. An order is refused if another has been about the same [`Subject`] since its sender looked, or if what its sender saw
//!    is not in this history, as after a cold start. One that only carries an upload forward is never refused, but it counts
//!    against those that would discard the upload.
//! 4. An order whose sender has not said how much it had seen may be of any age. It is refused unless nothing can have
//!    overtaken it.

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{DatasetName, JobId};
use assay_protocol::{Project, ProjectField, QuotaField};
use imbl::{OrdSet, Vector};
use serde::{Deserialize, Serialize};

use crate::{
    Admin, Backup, Change, Command, Extension, FinishedSource, Format, Ledger, Outcome, Publication, Quota,
    Refusal, SignUp, StudyAction, Submission, Terms, UnixTime, Upload,
};

/// How many edits are remembered, at about 100 bytes each. An order that is older than all of them is refused.
pub const EDITS_KEPT_MAX: usize = 10_000;

/// A client's command, with what the ledger needs to tell whether it comes too late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    /// The hash of the token that sent it. The root token's is in no table, and cannot be revoked.
    pub token: Hash,
    /// The same for every copy of one request, whichever coordinator it went through.
    pub request: Hash,
    /// [`Ledger::edit_mark`], from before anything was read that the action depends on.
    pub edits_seen: u64,
    /// Whether that is the sender's mark. Otherwise it is the coordinator's, from when the request arrived.
    pub is_tagged: bool,
    /// What to do.
    pub action: Action,
}

/// What a client can have done. Each variant that has no description of its own does as the [`Command`] of its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Action {
    Admin(Admin),
    /// Only in logs of format 3. The number is not used.
    Open(Box<Upload>, u16),
    FinishSource {
        upload: JobId,
        index: u32,
        source: Box<FinishedSource>,
    },
    Extend(Box<Extension>),
    Abandon(JobId),
    Submit(Box<Submission>),
    Fail {
        job: JobId,
        reason: String,
        at: UnixTime,
    },
    /// Changes only these fields.
    SetProject(Box<Project>, Vec<ProjectField>),
    SignUp(SignUp),
    Activate(Format),
    Delete(JobId),
    SetPublication(JobId, Option<Publication>),
    /// Changes only these fields.
    SetQuota {
        owner: String,
        quota: Quota,
        fields: Vec<QuotaField>,
    },
    /// Sets how long results are kept. Unless `delete_older` is set, it is refused if some are that old already.
    SetRetention {
        seconds: Option<u64>,
        delete_older: bool,
    },
    /// Notes that an upload, or a kept input, is still in use.
    KeepUpload(JobId),
    /// As [`Admin::Invite`], unless the account is [an applicant's](Ledger::check_invitee).
    Invite {
        invitation: Hash,
        account: String,
        expires: Option<UnixTime>,
    },
    /// Begins a backup, in place of any that is under way.
    BeginBackup(Backup),
    EndBackup(u64),
    /// Notes how many files a source is about to upload, and how long their names are. `FinishSource` checks them again.
    AnnounceSource {
        upload: JobId,
        index: u32,
        list: (u64, u64),
    },
    /// Has the notaries erase a job of which the ledger knows nothing.
    DeleteForgotten(JobId),
    /// Lets results and uploads expire again after a cold start. Unless `delete_older` is set, it is refused if results are due.
    Confirm {
        delete_older: bool,
    },
    Begin(Box<Upload>, Terms),
    /// Frees a kept input.
    DeleteDataset(DatasetName),
    /// Notes the kept inputs that an upload has copies of, so that they do not expire before its job has ended.
    NoteCopied(JobId, Vec<DatasetName>),
    /// Notes that a client with [an older reader](Ledger::may_have_older_reader) is about to add to an upload.
    NoteOlderReader(JobId),
    /// Notes the [version](Ledger::input_version) of an upload's input.
    NoteInputVersion(JobId, Hash),
    /// Notes that an upload's doubted input is [stated to be sound](Ledger::is_stated_sound).
    StateSound(JobId),
    /// Notes the [unpacked sizes](Ledger::unpacked_bytes) of an upload's compressed parts. The proposer has checked the notaries' signatures.
    NoteUnpacked(JobId, Vec<(PieceRef, u64)>),
    /// Adds to the record of how one source's reads are [grouped](Ledger::grouping).
    NoteGrouping {
        upload: JobId,
        source: u32,
        choices: Vec<(assay_program::PartPlace, u32)>,
    },
    /// From format 8: makes, changes, publishes or deletes a study.
    Study(Box<StudyAction>),
    /// From format 9: notes that an upload reads [a pipe](Ledger::has_trusted_pipe).
    TrustPipe(JobId),
}

impl Action {
    /// A bit for each field of its [`Subject`] that it is about.
    fn fields(&self) -> u8 {
        match self {
            Self::SetProject(_, fields) => fields.iter().fold(0, |bits, &field| bits | 1 << field as u8),
            Self::SetQuota { fields, .. } => fields.iter().fold(0, |bits, &field| bits | 1 << field as u8),
            _ => u8::MAX,
        }
    }
}

/// Something that one order can change, and a later one change back.
#[derive(Serialize)]
enum Subject<'a> {
    Retention,
    Backup,
    Project,
    Quota(&'a str),
    /// Whether an account is suspended.
    Standing(&'a str),
    /// How an account appears on the public page.
    Profile(&'a str),
    /// An owner's idempotency key, and with it the upload or job that has the key.
    Key(&'a str, &'a str),
    Dataset(DatasetName),
    /// An owner's study of this name.
    Study(&'a str, &'a str),
}

/// The latest orders that had a [`Subject`], oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Edits {
    /// The mark of the last one that is forgotten.
    first_mark: u64,
    /// How many are forgotten.
    forgotten: u64,
    kept: Vector<Edit>,
    /// The uploads that have been taken up since they were opened, and the jobs that have since they were acknowledged.
    pub taken_up: OrdSet<JobId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Edit {
    subject: Hash,
    fields: u8,
    request: Hash,
    outcome: Outcome,
    /// The ledger's mark after it.
    mark: u64,
}

impl Edits {
    pub fn mark(&self) -> u64 {
        self.kept.last().map_or(self.first_mark, |edit| edit.mark)
    }

    pub fn count(&self) -> u64 {
        self.forgotten + self.kept.len() as u64
    }

    /// Whether it is certain that this history did not have this `mark` after `count` edits.
    pub fn lack(&self, count: u64, mark: u64) -> bool {
        count > self.forgotten && self.kept.iter().rev().all(|edit| edit.mark != mark)
    }

    /// Those after the mark `seen`, unless that is forgotten, or is another history's.
    fn since(&self, seen: u64) -> Option<Vector<Edit>> {
        match self.kept.iter().rev().position(|edit| edit.mark == seen) {
            Some(unseen) => Some(self.kept.skip(self.kept.len() - unseen)),
            None => (seen == self.first_mark).then(|| self.kept.clone()),
        }
    }

    fn mark_after(&self, event: impl Serialize) -> u64 {
        next_mark(self.mark(), event)
    }

    /// Makes every mark so far another history's: what overtook an order may be what a restore has lost. The edits stay, so that
    /// a copy of a request that has taken effect is not told that it has not.
    pub fn void_marks(&mut self, nonce: u64) {
        self.first_mark = next_mark(self.first_mark, nonce);
        for edit in self.kept.iter_mut() {
            edit.mark = next_mark(edit.mark, nonce);
        }
    }

    /// Only for logs of format 3.
    pub fn forget_all(&mut self, nonce: u64) {
        self.first_mark = self.mark_after(nonce);
        self.forgotten = self.count();
        self.kept.clear();
    }

    fn add(&mut self, subject: Hash, fields: u8, request: Hash, outcome: Outcome) {
        let mark = self.mark_after(request);
        self.kept.push_back(Edit { subject, fields, request, outcome, mark });
        if self.kept.len() > EDITS_KEPT_MAX {
            self.first_mark = self.kept.remove(0).mark;
            self.forgotten += 1;
        }
    }
}

fn next_mark(mark: u64, event: impl Serialize) -> u64 {
    let Hash(digest) = Hash::of_value("assay edit mark", &(mark, event));
    // JSON's readers can be relied on for 53 bits.
    u64::from_le_bytes(*digest.first_chunk().expect("a hash is longer")) >> 11
}

impl Ledger {
    /// A hash of all the orders so far that could overtake another, or 0 before the first. A count would come again after a
    /// restore, and the ledger cannot notice every restore.
    pub fn edit_mark(&self) -> u64 {
        self.edits.mark()
    }

    /// What became of the [request](Order::request), if a copy of it is among the latest orders.
    pub fn outcome_of(&self, request: Hash) -> Option<&Outcome> {
        self.edits.kept.iter().find(|edit| edit.request == request).map(|edit| &edit.outcome)
    }

    /// The refusal for want of room that this action would get now. Clients that wait ask again and again, and that need not be logged.
    /// Now and then it comes with a command that keeps their place in the queue.
    pub fn wait_at_door(&self, action: &Action) -> Option<(Refusal, Option<Command>)> {
        let upload = match action {
            Action::Begin(upload, _) => upload,
            Action::Submit(submission) => {
                &self
                    .open_upload(submission.job)
                    .ok()
                    .filter(|(_, it)| !it.has_claim || self.room().free_bytes.is_some_and(|free| free <= 0))?
                    .1
                    .upload
            }
            _ => return None,
        };
        let mut trial = self.clone();
        match trial.act(action.clone(), &mut Vec::new()) {
            Outcome::Refused(refusal @ Refusal::NoRoom { .. }) => Some((refusal, None)),
            Outcome::Refused(refusal) if refusal.is_for_now() => {
                Some((refusal, self.due_place(upload, &trial)))
            }
            _ => None,
        }
    }

    pub(crate) fn order(&mut self, order: Order, changes: &mut Vec<Change>) -> Outcome {
        let Order { token, request, edits_seen, is_tagged, action } = order;
        let is_revoked = self.members.tokens().get(&token).is_some_and(|token| token.revoked);
        if is_revoked {
            return Outcome::Refused(Refusal::TokenRevoked);
        }
        let unseen = self.edits.since(edits_seen);
        let may_be_copies = unseen.as_ref().unwrap_or(&self.edits.kept);
        if let Some(copy) = may_be_copies.iter().find(|edit| edit.request == request) {
            return copy.outcome.clone();
        }
        if self.format() >= 5 && !self.permits(&token, &action) {
            return Outcome::Refused(Refusal::NotPermitted);
        }
        if let Err(refusal) = self.check_is_fresh(&action, is_tagged, unseen.is_some()) {
            return Outcome::Refused(refusal);
        }
        let Some(subject) = self.subject(&action).map(|it| Hash::of_value("assay subject", &it)) else {
            return self.act(action, changes);
        };
        if !is_tagged && !self.is_safe_at_any_age(&action) {
            return Outcome::Refused(Refusal::Untagged);
        }
        let fields = action.fields();
        let harmed =
            self.studies_harmed_by(&action).into_iter().map(|it| Subject::Study(&it.owner, &it.name));
        let harmed = Vec::from_iter(harmed.map(|it| Hash::of_value("assay subject", &it)));
        let is_about_same = |edit: &Edit| {
            edit.subject == subject && edit.fields & fields != 0 || harmed.contains(&edit.subject)
        };
        let is_overtaken = unseen.is_none_or(|unseen| unseen.iter().any(is_about_same));
        if is_overtaken && !self.undoes_nothing(&action) {
            return Outcome::Refused(Refusal::Overtaken);
        }
        if let Some(id) = self.taken_up_by(&action) {
            self.edits.taken_up.insert(id);
        }
        // Whoever names a dataset wants it kept, which overtakes a deletion that is still on its way.
        let read = self.datasets_wanted_by(&action);
        let outcome = self.act(action, changes);
        // Even an order that is refused shows that, but format 4 did not count it.
        let counts = self.format() >= 5 || matches!(outcome, Outcome::Opened(_));
        for name in read.into_iter().filter(|_| counts) {
            if self.format() >= 5 {
                self.edits.taken_up.extend(self.kept_input(name).map(|kept| kept.job));
            }
            let subject = Hash::of_value("assay subject", &Subject::Dataset(name));
            self.edits.add(subject, fields, request, outcome.clone());
        }
        self.edits.add(subject, fields, request, outcome.clone());
        outcome
    }

    fn datasets_wanted_by(&self, action: &Action) -> Vec<DatasetName> {
        match action {
            Action::Begin(upload, terms) => {
                let earlier = self.id_of_key(&upload.owner, &upload.key).and_then(|id| self.job(id)?.dataset);
                let kept_again = earlier.filter(|_| terms.keeps_input && self.format() >= 5);
                terms.datasets.iter().copied().chain(kept_again).collect()
            }
            Action::KeepUpload(id) if self.format() >= 5 => {
                Vec::from_iter(self.closed_input(*id).map(|it| it.name))
            }
            _ => Vec::new(),
        }
    }

    /// Whoever names an upload or a job has seen it begin. A late opening makes a new upload, and brings nothing back.
    fn is_safe_at_any_age(&self, action: &Action) -> bool {
        match action {
            Action::Abandon(id) | Action::Delete(id) | Action::Fail { job: id, .. } => {
                !self.may_be_wanted_again(*id)
            }
            Action::Open(..) | Action::Begin(..) => true,
            Action::DeleteDataset(name) => {
                let is_wanted = self.kept_input(*name).is_ok_and(|kept| self.may_be_wanted_again(kept.job));
                !(self.awaits_confirmation() || self.format() >= 5 && is_wanted)
            }
            _ => self.undoes_nothing(action),
        }
    }

    /// Whether somebody may have asked to keep this upload, job or input, after an order to discard it was sent.
    fn may_be_wanted_again(&self, id: JobId) -> bool {
        self.edits.taken_up.contains(&id) || self.is_older_than_cold_start(id)
    }

    /// The existing upload or job that the action's sender wants to keep.
    fn taken_up_by(&self, action: &Action) -> Option<JobId> {
        let id = match action {
            Action::Open(upload, _) | Action::Begin(upload, _) => {
                *self.keys.get(&(upload.owner.clone(), upload.key.clone()))?
            }
            Action::Submit(submission) => submission.job,
            Action::FinishSource { upload: id, .. }
            | Action::KeepUpload(id)
            | Action::SetPublication(id, _) => *id,
            _ => return None,
        };
        self.owner(id).map(|_| id)
    }

    /// `None` for an action that no later one undoes, so that it does the same harm or good whenever it comes.
    fn subject<'a>(&'a self, action: &'a Action) -> Option<Subject<'a>> {
        match action {
            Action::DeleteForgotten(_) | Action::NoteCopied(..) | Action::NoteOlderReader(_) | Action::StateSound(_) | Action::NoteInputVersion(..) | Action::NoteUnpacked(..) => None,
            Action::TrustPipe(_) => None,
            Action::DeleteDataset(name) => Some(Subject::Dataset(*name)),
            Action::Study(action) => self.study_named_by(action).map(|(owner, name)| Subject::Study(owner, name)),
            Action::SetRetention { .. } | Action::Confirm { .. } => Some(Subject::Retention),
            Action::BeginBackup(_) | Action::EndBackup(_) => Some(Subject::Backup),
            Action::SetProject(..) => Some(Subject::Project),
            Action::SetQuota { owner, .. } => Some(Subject::Quota(owner)),
            Action::Admin(Admin::Suspend { account } | Admin::Pardon { account, .. }) => Some(Subject::Standing(account)),
            Action::Admin(Admin::EditAccount { account, .. }) => Some(Subject::Profile(account)),
            Action::Open(upload, _) | Action::Begin(upload, _) => Some(Subject::Key(&upload.owner, &upload.key)),
            Action::Fail { job, .. } if self.job(*job).is_some_and(|job| job.ending.is_some()) => None,
            Action::Delete(id) if self.job(*id).is_some_and(|job| job.is_deleted) => None,
            Action::Abandon(id)
            | Action::Delete(id)
            | Action::SetPublication(id, _)
            | Action::Fail { job: id, .. }
            | Action::FinishSource { upload: id, .. }
            | Action::KeepUpload(id) => self.key_of(*id),
            Action::Submit(submission) => self.key_of(submission.job),
            Action::Admin(
                Admin::Invite { .. }
                | Admin::RevokeInvitation(_)
                | Admin::IssueToken { .. }
                | Admin::RevokeToken(_),
            )
            // It confirms nothing to a user, and a running upload sends so many that it could hardly be deleted.
            | Action::Extend(_)
            | Action::AnnounceSource { .. }
            | Action::NoteGrouping { .. }
            | Action::SignUp(_)
            | Action::Invite { .. }
            | Action::Activate(_) => None,
        }
    }

    fn key_of(&self, id: JobId) -> Option<Subject<'_>> {
        let of_job = self.job(id).map(|job| Subject::Key(&job.owner, &job.key));
        of_job.or_else(|| self.upload(id).map(|upload| Subject::Key(&upload.owner, &upload.key)))
    }

    /// Clients that race under one key all find the first one's upload and carry it forward, and need not take turns.
    fn undoes_nothing(&self, action: &Action) -> bool {
        match action {
            Action::Open(upload, _) | Action::Begin(upload, _) => {
                self.keys.contains_key(&(upload.owner.clone(), upload.key.clone()))
            }
            Action::FinishSource { .. } | Action::Submit(_) | Action::KeepUpload(_) => true,
            Action::Study(action) => {
                matches!(&**action, StudyAction::Open { owner, name, .. } if self.study_named(owner, name).is_some())
            }
            _ => false,
        }
    }

    fn act(&mut self, action: Action, changes: &mut Vec<Change>) -> Outcome {
        let command = match action {
            Action::SetRetention { seconds, delete_older } => {
                return self.set_retention(seconds, delete_older);
            }
            Action::AnnounceSource { upload, index, list } => {
                return self.announce_source(upload, index, list);
            }
            Action::NoteGrouping { upload, source, choices } => {
                return self.note_grouping(upload, source, choices);
            }
            Action::KeepUpload(id) => return self.keep_input(id),
            Action::Study(action) => return self.change_study(*action, changes),
            Action::NoteCopied(upload, names) => return self.note_copied(upload, &names),
            Action::NoteOlderReader(upload) => return self.note_older_reader(upload),
            Action::NoteUnpacked(upload, sizes) => return self.note_unpacked(upload, sizes),
            Action::TrustPipe(upload) => return self.trust_pipe(upload),
            Action::StateSound(upload) => return self.state_sound(upload),
            Action::NoteInputVersion(upload, version) => return self.note_input_version(upload, version),
            Action::Invite { invitation, account, expires } => match self.check_invitee(&account) {
                Ok(()) => Command::Admin(Admin::Invite { invitation, account, expires }),
                Err(refusal) => return Outcome::Refused(refusal),
            },
            Action::DeleteForgotten(id) => return self.delete_forgotten(id),
            Action::Confirm { delete_older } => return self.confirm(delete_older),
            Action::BeginBackup(backup) => return self.begin_backup(backup),
            Action::EndBackup(id) => Command::EndBackup(id),
            Action::Admin(admin) => Command::Admin(admin),
            Action::Open(upload, _) => Command::Open(upload),
            Action::Begin(upload, terms) => Command::Begin(upload, terms),
            Action::DeleteDataset(name) => return self.delete_dataset(name, changes),
            Action::FinishSource { upload, index, source } => Command::FinishSource { upload, index, source },
            Action::Extend(extension) => Command::Extend(extension),
            Action::Abandon(id) => Command::Abandon(id),
            Action::Submit(submission) => Command::Submit(submission),
            Action::Fail { job, reason, at } => Command::Fail { job, reason, at },
            Action::SetProject(new, fields) => Command::SetProject(self.project.with(&new, &fields).into()),
            Action::SignUp(sign_up) => Command::SignUp(sign_up),
            Action::Activate(format) => Command::Activate(format),
            Action::Delete(id) => Command::Delete(id),
            Action::SetPublication(id, publication) => Command::SetPublication(id, publication),
            Action::SetQuota { owner, quota, fields } => {
                Command::SetQuota { quota: self.quota(&owner).with(quota, &fields), owner }
            }
        };
        self.carry_out(command, changes)
    }
}
