//! How much a compressed input holds.
//!
//! What the store and the links carry goes by a part's length. The work on it goes by its
//! [unpacked size](assay_dataflow::PartContents::unpacked_bytes), which notaries count: splits, the room for a result, credit and deadlines.
//! The two are the same for any part that is not noted here, and so for all parts before format 8.

use std::sync::Arc;

use assay_commitment::PieceRef;
use assay_dataflow::{JobId, PARTS_MAX};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Job, Ledger, Outcome, Refusal, room::GRANT_BYTES_MAX};

/// What one input's compressed parts hold beyond their lengths. It lasts as long as that input.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Savings {
    of_parts: OrdMap<PieceRef, u64>,
    /// Of all those, each counted once.
    total: u64,
    /// Of those that an early job has got.
    pub of_early_parts: u64,
    /// [`Job::saved_bytes`], for which a job's own layout has no place.
    of_job: u64,
}

impl Savings {
    pub fn of(&self, part: PieceRef) -> u64 {
        self.of_parts.get(&part).copied().unwrap_or(0)
    }

    pub fn unpacked_bytes(&self, part: PieceRef) -> u64 {
        part.bytes.saturating_add(self.of(part))
    }

    /// Forgets the parts that were sent, but are not among the input's final `parts`.
    pub fn narrowed_to(self, parts: &[PieceRef]) -> Self {
        let kept = parts.iter().filter_map(|part| Some((*part, *self.of_parts.get(part)?)));
        let of_parts = OrdMap::<_, u64>::from_iter(kept);
        Self { total: of_parts.values().sum(), of_parts, ..Self::default() }
    }
}

impl Job {
    /// The unpacked size of its whole input, while it runs. An early job has only an estimate.
    pub fn unpacked_bytes(&self) -> u64 {
        self.input.bytes.saturating_add(self.saved_bytes)
    }
}

impl Ledger {
    /// The unpacked size of a part that was uploaded under this id.
    pub fn unpacked_bytes(&self, input: JobId, part: PieceRef) -> u64 {
        self.added_in_8.savings.get(&input).map_or(part.bytes, |savings| savings.unpacked_bytes(part))
    }

    pub(crate) fn savings(&self, input: JobId) -> Savings {
        self.added_in_8.savings.get(&input).cloned().unwrap_or_default()
    }

    /// What compression has saved of these inputs, with each part counted once.
    pub(crate) fn saved_bytes(&self, inputs: impl Iterator<Item = JobId>) -> u64 {
        inputs
            .filter_map(|id| self.added_in_8.savings.get(&id))
            .fold(0, |sum, it| sum.saturating_add(it.total))
    }

    pub(crate) fn note_unpacked(&mut self, upload: JobId, sizes: Vec<(PieceRef, u64)>) -> Outcome {
        if self.format() < 8 || self.upload(upload).is_none() {
            return Outcome::Stale;
        }
        let mut savings = self.savings(upload);
        for (part, unpacked_bytes) in sizes {
            if unpacked_bytes > part.bytes && !savings.of_parts.contains_key(&part) {
                savings.of_parts.insert(part, unpacked_bytes - part.bytes);
                savings.total = savings.total.saturating_add(unpacked_bytes - part.bytes);
            }
        }
        if savings.of_parts.len() > 2 * PARTS_MAX as usize || savings.total > GRANT_BYTES_MAX {
            return Outcome::Refused(Refusal::BeyondAnyStore);
        }
        self.added_in_8.savings.insert(upload, savings);
        Outcome::Done
    }

    /// What compression has saved of a job's `own_parts`, and of the inputs that it `includes`, with each part counted as often as it is read.
    pub(crate) fn saved_of_listed(&self, id: JobId, own_parts: &[PieceRef], includes: &[JobId]) -> u64 {
        let included = includes.iter().copied().zip(self.included(includes).map(|input| &input.parts[..]));
        let mut saved = 0u64;
        for (input, parts) in included.chain([(id, own_parts)]) {
            let savings = self.savings(input);
            saved = parts.iter().fold(saved, |sum, &part| sum.saturating_add(savings.of(part)));
        }
        saved.min(GRANT_BYTES_MAX)
    }

    /// Records the `savings` of a job's input, and what the job has made of them.
    pub(crate) fn keep_savings(&mut self, id: JobId, savings: Savings) {
        let savings = Savings { of_job: self.jobs[&id].saved_bytes, ..savings };
        if savings.of_job > 0 || savings.total > 0 {
            self.added_in_8.savings.insert(id, savings);
        } else {
            self.added_in_8.savings.remove(&id);
        }
    }

    /// Gives the jobs of a ledger that was read from a snapshot what that keeps apart from them.
    pub(crate) fn with_jobs_savings(mut self) -> Self {
        for (id, savings) in self.added_in_8.savings.iter().filter(|&(id, _)| self.running.contains(id)) {
            Arc::make_mut(&mut self.jobs[id]).saved_bytes = savings.of_job;
        }
        self
    }

    pub(crate) fn assert_savings_have_their_inputs(&self) {
        assert!(
            self.added_in_8
                .savings
                .keys()
                .all(|&id| self.upload(id).is_some() || self.closed_input(id).is_some())
        );
        assert!(self.running.iter().all(|&id| self.jobs[&id].saved_bytes == self.savings(id).of_job));
    }
}
