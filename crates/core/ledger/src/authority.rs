//! Whose token may order what.
//!
//! A coordinator checks that too, to give a better message. But it judges by a ledger that it has read earlier, in which a job or a
//! dataset may not have existed yet. So the ledger decides, at the order's place in the log.

use assay_commitment::Hash;
use assay_dataflow::{DatasetName, JobId};

use crate::{Action, Ledger, Scope, StudyAction, dataset::DatasetId};

impl Ledger {
    /// Whether this token may have the action done now.
    pub(crate) fn permits(&self, token: &Hash, action: &Action) -> bool {
        // The root token is in no table.
        let Some(token) = self.members.tokens().get(token) else { return true };
        match token.scope {
            Scope::Read => false,
            Scope::Submit => self.is_own_affair(&token.name, action),
            Scope::Admin => true,
        }
    }

    /// Whether the action touches nothing but this submitter's own. What does not exist is left for the action to refuse.
    fn is_own_affair(&self, submitter: &str, action: &Action) -> bool {
        let owns_job = |id: JobId| {
            let of_input = || self.datasets.get(DatasetId::Input(id)).map(|input| &*input.owner);
            self.owner(id).or_else(of_input).is_none_or(|owner| owner == submitter)
        };
        let owns_dataset =
            |name: &DatasetName| self.kept_input(*name).ok().is_none_or(|kept| kept.owner == submitter);
        match action {
            Action::Open(upload, _) => upload.owner == submitter,
            Action::Begin(upload, terms) => {
                upload.owner == submitter && terms.datasets.iter().all(owns_dataset)
            }
            Action::DeleteDataset(name) => owns_dataset(name),
            Action::Study(action) => {
                !matches!(**action, StudyAction::Publish(..))
                    && self.study_named_by(action).is_none_or(|(owner, _)| owner == submitter)
            }
            Action::NoteCopied(upload, names) => owns_job(*upload) && names.iter().all(owns_dataset),
            Action::Extend(extension) => owns_job(extension.upload),
            Action::Submit(submission) => owns_job(submission.job),
            Action::AnnounceSource { upload: id, .. }
            | Action::NoteGrouping { upload: id, .. }
            | Action::NoteOlderReader(id)
            | Action::StateSound(id)
            | Action::TrustPipe(id)
            | Action::NoteUnpacked(id, _)
            | Action::NoteInputVersion(id, _)
            | Action::FinishSource { upload: id, .. }
            | Action::KeepUpload(id)
            | Action::Abandon(id)
            | Action::Fail { job: id, .. }
            | Action::Delete(id)
            | Action::SetPublication(id, None) => owns_job(*id),
            Action::SetPublication(_, Some(_))
            | Action::Admin(_)
            | Action::Invite { .. }
            | Action::SignUp(_)
            | Action::SetProject(..)
            | Action::SetQuota { .. }
            | Action::SetRetention { .. }
            | Action::Activate(_)
            | Action::BeginBackup(_)
            | Action::EndBackup(_)
            | Action::DeleteForgotten(_)
            | Action::Confirm { .. } => false,
        }
    }
}
