//! Room that has been given up during a backup. Notaries delete nothing until that ends, so it cannot be granted again before.

use assay_dataflow::JobId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Footprint;
use crate::{Ledger, dataset::DatasetId};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeldForBackup {
    bytes_by_job: OrdMap<JobId, u64>,
    #[serde(with = "super::whole")]
    total: Footprint,
}

impl HeldForBackup {
    pub fn total(&self) -> Footprint {
        self.total
    }

    pub fn is_empty(&self) -> bool {
        self.total.bytes() == 0
    }

    pub fn bytes_by_job(&self) -> impl Iterator<Item = (JobId, u64)> {
        self.bytes_by_job.clone().into_iter()
    }
}

impl Ledger {
    /// Removes a dataset whose grant is what it has written.
    pub(crate) fn release(&mut self, id: DatasetId) {
        let (DatasetId::Input(job) | DatasetId::Result(job)) = id;
        if id == DatasetId::Input(job) {
            self.added_in_8.savings.remove(&job);
        }
        if let Some(dataset) = self.datasets.remove(id) {
            self.hold_for_backup(job, dataset.grant);
        }
    }

    /// What a job has written, as it ends.
    pub(crate) fn written_by(&self, job: JobId) -> Footprint {
        let outputs = Footprint::new(0, self.jobs[&job].written_bytes());
        self.grant_of(DatasetId::Input(job)).with(outputs, u64::saturating_add)
    }

    /// Accounts for the part of what an ended job has `written` that none of its datasets keeps.
    pub(crate) fn release_rest(&mut self, job: JobId, written: Footprint) {
        let kept = [DatasetId::Input(job), DatasetId::Result(job)].map(|id| self.grant_of(id));
        self.hold_for_backup(
            job,
            kept.into_iter().fold(written, |rest, it| rest.with(it, u64::saturating_sub)),
        );
    }

    pub(super) fn grant_of(&self, id: DatasetId) -> Footprint {
        self.datasets.get(id).map_or(Footprint::default(), |dataset| dataset.grant)
    }

    /// Frees what a backup has kept, now that it has ended.
    pub(crate) fn release_held(&mut self) {
        self.added_in_7.crowding.forget_disks();
        std::mem::take(&mut self.added.held)
            .bytes_by_job()
            .for_each(|(job, _)| self.forget_large_outputs(job));
    }

    /// Takes back the room of files that a backup, which has just begun, may find on the disks.
    pub(crate) fn hold_just_freed(&mut self) {
        self.added_in_7.just_freed.take().for_each(|(job, room)| self.hold_for_backup(job, room));
    }

    fn hold_for_backup(&mut self, job: JobId, released: Footprint) {
        self.forget_large_outputs(job);
        self.added_in_7.crowding.forget_disks();
        if self.format() >= 6 && self.backup.is_some() {
            let held = &mut self.added.held;
            held.total = held.total.with(released, u64::saturating_add);
            let bytes = held.bytes_by_job.entry(job).or_default();
            *bytes = bytes.saturating_add(released.bytes());
        } else if self.format() >= 7 && self.stores.capacity().is_some() && released.bytes() > 0 {
            self.added_in_7.just_freed.add(job, released);
        }
    }
}
