//! Bytes in the store that the ledger has no grant for. Either they get one, or they count as another program's files.
//!
//! An upload of an earlier release, or one that a restore has taken back in time, has parts that were never charged. Garbage is spared for
//! a backup that began just after its deletion, and for another history of the ledger.

use std::collections::BTreeMap;

use assay_dataflow::JobId;
use assay_protocol::{Ask, Reply, in_whole_blocks};
use assay_store::{Kind, LedgerQueries, Needed};
use futures::{TryStreamExt, stream};

use crate::{error::Error, notary::Notary};

const CHARGES_AT_ONCE: usize = 32;

/// The jobs whose folders were larger than their grants, when the two were last compared.
#[derive(Clone, Default)]
pub(crate) struct Excesses {
    by_job: BTreeMap<JobId, Excess>,
    /// The round of garbage collection in which that was.
    round: usize,
    is_backing_up: bool,
}

#[derive(Clone, Copy)]
struct Excess {
    granted_bytes: u64,
    found_bytes: u64,
    first_round: usize,
}

impl Excesses {
    /// How much of a job's folder, which has `bytes` now, is neither granted nor about to be deleted.
    pub fn lasting_bytes(&self, job: JobId, bytes: u64) -> u64 {
        // Garbage that has outlasted a whole round has been spared.
        let stays = |it: &&Excess| self.is_backing_up || self.round >= it.first_round + 2;
        self.by_job
            .get(&job)
            .filter(stays)
            .map_or(0, |it| bytes.min(it.found_bytes).saturating_sub(it.granted_bytes))
    }

    fn compare(&mut self, round: usize, folders: &BTreeMap<JobId, u64>, grants: &BTreeMap<JobId, u64>) {
        let excess = |(&job, &found_bytes): (&JobId, &u64)| {
            let granted_bytes = grants.get(&job).copied().unwrap_or(0);
            let earlier = self.by_job.get(&job).filter(|it| it.granted_bytes <= granted_bytes);
            let first_round = earlier.map_or(round, |it| it.first_round);
            (found_bytes > granted_bytes).then_some((job, Excess { granted_bytes, found_bytes, first_round }))
        };
        (self.by_job, self.round) = (folders.iter().filter_map(excess).collect(), round);
    }
}

impl Notary {
    /// Once in each round of garbage collection, compares the sizes of the jobs' `folders` with grants that are newer than those.
    pub async fn find_excesses(&self, excesses: &mut Excesses, folders: &BTreeMap<JobId, u64>) {
        if self.store.collections() == excesses.round {
            return;
        }
        if let Ok(Reply::Grants(grants)) = self.asker.ask(&Ask::Grants).await {
            excesses.compare(self.store.collections(), folders, &grants.into_iter().collect());
            excesses.is_backing_up = !excesses.by_job.is_empty() && self.is_backing_up().await == Ok(true);
        }
    }

    /// Has the ledger grant the room for every part and output of an open upload that is on this disk. Returns whether all have it.
    pub async fn charge_stored_parts(&self) -> bool {
        let Ok(jobs) = self.jobs().await else { return false };
        let mut is_done = true;
        for (job, _) in jobs.into_iter().filter(|&(_, needed)| needed == Needed::Everything) {
            is_done &= matches!(self.charge_parts_of(job).await, Ok(()) | Err(Error::Phase { .. }));
        }
        is_done
    }

    async fn charge_parts_of(&self, job: JobId) -> Result<(), Error> {
        let parts = self.store.objects_here(job, Kind::Input).await?;
        let files = self.store.objects_here(job, Kind::Result).await?;
        if parts.is_empty() && files.is_empty() {
            return Ok(());
        }
        let upload = self.open_upload(job).await?;
        if !files.is_empty() {
            let bytes = files.iter().map(|file| in_whole_blocks(file.bytes, 1)).sum();
            self.ask_for_room(Ask::FoundOutputs { upload: job, bytes }).await?;
        }
        stream::iter(parts.into_iter().map(Ok))
            .try_for_each_concurrent(CHARGES_AT_ONCE, |part| self.charge(&upload, part))
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: JobId = JobId(1);

    #[test]
    fn what_a_folder_has_beyond_its_grant_counts_once_a_whole_round_has_spared_it() {
        let mut excesses = Excesses::default();
        let mut lasting = |round, granted| {
            excesses.compare(round, &[(JOB, 100)].into(), &[(JOB, granted)].into());
            excesses.lasting_bytes(JOB, 100)
        };
        assert_eq!([1, 2, 3].map(|round| lasting(round, 90)), [0, 0, 10]);
        assert_eq!([4, 5, 6].map(|round| lasting(round, 0)), [0, 0, 100], "a deletion gets a round too");
        assert_eq!([40, 500].map(|now| excesses.lasting_bytes(JOB, now)), [40, 100]);
    }
}
