//! A client that asks the ledger for room, as `job submit` does, and deletes what it no longer needs.

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_ledger::{Action, Command, Order, Outcome, Refusal, Terms, Upload};

use crate::{JobModel, Sim, store::ObjectKind};

/// An upload whose every step may be refused.
pub(crate) struct Applicant {
    upload: Upload,
    terms: Terms,
    pub saved_parts: u32,
}

/// Why an [`Applicant`] has got no further.
#[derive(PartialEq, Eq)]
pub(crate) enum Denial {
    ForNow,
    Final,
}

impl Applicant {
    pub fn job(&self) -> JobId {
        self.upload.job
    }
}

impl Sim {
    pub(crate) fn applicant(&mut self, model: JobModel, terms: Terms) -> Applicant {
        Applicant { upload: self.draft_upload("", model, true), terms, saved_parts: 0 }
    }

    /// Opens the upload if need be, and saves the parts that are left.
    pub(crate) fn upload_parts(&mut self, applicant: &mut Applicant) -> Result<(), Denial> {
        let job = applicant.job();
        if self.ledger().upload(job).is_none() {
            self.ask_for_room(Command::Begin(applicant.upload.clone().into(), applicant.terms.clone()))?;
        }
        while applicant.saved_parts < self.jobs[&job].model.parts {
            let piece = self.part_name(job, applicant.saved_parts);
            self.ask_for_room(Command::Charge { upload: job, piece })?;
            if !self.save(job, ObjectKind::Input, piece) {
                return Err(Denial::ForNow);
            }
            applicant.saved_parts += 1;
        }
        Ok(())
    }

    /// Has an upload acknowledged, once all its parts are saved.
    pub(crate) fn close_upload(&mut self, job: JobId) -> Result<(), Denial> {
        self.ask_for_room(Command::Submit(self.submission(job).into()))
    }

    /// Moves the ledger's clock, as a leader does. An upload that has stood still for a minute loses its claim.
    pub(crate) fn age_uploads(&mut self) {
        let from = self.ledger().clock();
        let elapsed = self.now - from;
        if self.ledger().tick_period().is_some_and(|period| elapsed >= period) {
            self.leader.append(Command::Tick { from, elapsed });
        }
    }

    fn ask_for_room(&mut self, command: Command) -> Result<(), Denial> {
        match self.leader.append(command) {
            Outcome::Refused(refusal) if refusal.is_for_now() => Err(Denial::ForNow),
            Outcome::Refused(Refusal::NoRoom { .. }) => Err(Denial::Final),
            Outcome::Refused(other) => panic!("an upload was refused: {other}"),
            _ => Ok(()),
        }
    }

    /// Deletes a job that has ended, and its input if that was kept.
    pub fn delete(&mut self, job: JobId) {
        let kept = self.ledger().kept_inputs().find(|kept| kept.job == job).map(|kept| kept.input.name);
        for action in [Action::Delete(job)].into_iter().chain(kept.map(Action::DeleteDataset)) {
            self.order(action);
        }
    }

    /// Has the ledger carry out an order of the operator's.
    pub(crate) fn order(&mut self, action: Action) {
        let (request, edits_seen) = (Hash::of_value("request", &action), self.ledger().edit_mark());
        let order = Order { token: Hash([0; 32]), request, edits_seen, is_tagged: true, action };
        assert_eq!(self.leader.append(Command::Order(order.into())), Outcome::Done);
    }
}
