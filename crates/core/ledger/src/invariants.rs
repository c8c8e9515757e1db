//! What the ledger's tables must agree on after every command.
//!
//! Commands look one table's entries up in another, and panic if they are not there. Every coordinator would then stop at the same
//! entry of the log, at every start. So the fuzzer checks all of this, to find a command that leaves the tables at odds.

use std::collections::BTreeSet;

use crate::{
    Ending, Ledger,
    dataset::{Contents, DatasetId},
};

impl Ledger {
    /// Panics if two tables disagree. It visits the whole ledger, so it is for tests.
    pub fn assert_invariants(&self) {
        self.datasets.assert_sums_and_indexes();
        self.assert_jobs_have_their_datasets();
        self.assert_datasets_have_their_jobs();
        self.assert_keys_name_their_jobs();
        self.assert_studies_have_their_jobs();
        self.assert_savings_have_their_inputs();
        assert!(
            self.added
                .copied_inputs
                .keys()
                .all(|&id| self.upload(id).is_some() || self.running.contains(&id))
        );
        assert!(self.added.found_outputs.keys().all(|&id| self.upload(id).is_some()));
        assert!(self.added_in_8.groupings.keys().all(|&id| self.upload(id).is_some()));
        assert!(self.added.older_readers.iter().all(|&id| self.has_job_or_input(id)));
        assert!(self.added_in_8.stated_sound.iter().all(|&id| self.has_job_or_input(id)));
        assert!(self.added_in_9.trusted_pipes.iter().all(|&id| self.has_job_or_input(id)));
        assert!(self.added.input_versions.keys().all(|&id| self.owner(id).is_some()));
        assert!(self.added_in_8.uploaded_records.keys().all(|&id| self.job(id).is_some()));
        assert!(self.added_in_7.given_sizes.keys().all(|id| self.running.contains(id)));
        assert!(self.backup.is_some() || self.added.held.is_empty());
        assert!(
            self.added
                .deleted_inputs
                .iter()
                .all(|&id| !self.is_unknown(id) && self.closed_input(id).is_none())
        );
        // The migration to format 4 makes these records afresh.
        if self.format() >= 4 {
            self.assert_ancestors_are_held();
        }
    }

    fn assert_jobs_have_their_datasets(&self) {
        let running = || self.jobs.values().filter(|job| job.ending.is_none());
        assert!(running().map(|job| &job.id).eq(&self.running));
        let waiting = running().filter(|job| job.waits_for_room()).map(|job| (job.number, job.id));
        assert!(BTreeSet::from_iter(waiting).iter().eq(&self.waiting_for_room));
        assert!(self.fuel_reports.keys().all(|id| self.running.contains(id)));
        for (&id, job) in &self.jobs {
            let result = self.contents(DatasetId::Result(id));
            assert_eq!(job.is_open(), self.upload(id).is_some());
            assert!(match job.ending {
                None if !job.is_open() =>
                    matches!(result, Some(Contents::Outputs)) && self.closed_input(id).is_some(),
                Some(Ending::Finalized { .. }) if !job.is_deleted =>
                    matches!(result, Some(Contents::Result { .. })),
                _ => result.is_none() && job.publication.is_none(),
            });
            assert!(job.taints.iter().all(|taint| taint.conviction < self.convictions.len()));
        }
    }

    fn assert_datasets_have_their_jobs(&self) {
        for (DatasetId::Input(id) | DatasetId::Result(id), dataset) in self.datasets.iter() {
            let (includes, may_outlive_job) = match &dataset.contents {
                Contents::Uploading(upload) => (&upload.includes[..], false),
                Contents::Input(input) => {
                    assert!(input.is_kept || self.running.contains(&id));
                    (&input.includes[..], input.is_kept)
                }
                Contents::Outputs | Contents::Result { .. } => (&[][..], false),
            };
            assert!(self.owner(id).map_or(may_outlive_job, |owner| owner == dataset.owner));
            assert!(
                includes.iter().all(|&it| it != id && self.closed_input(it).is_some_and(|it| it.is_kept))
            );
        }
    }

    fn assert_keys_name_their_jobs(&self) {
        let of_jobs = self.jobs().filter(|job| !job.is_deleted).map(|job| (&job.owner, &job.key, job.id));
        let all = BTreeSet::from_iter(of_jobs.chain(self.uploads().map(|it| (&it.owner, &it.key, it.job))));
        assert_eq!(self.keys.len(), all.len());
        assert!(
            all.into_iter().all(|(owner, key, id)| self.keys.get(&(owner.clone(), key.clone())) == Some(&id))
        );
    }
}
