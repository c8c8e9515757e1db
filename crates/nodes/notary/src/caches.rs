//! Everything that a notary caches in memory, and the limit on each kind. All of it can be loaded again from the ledger
//! or the store.

use std::{sync::Arc, time::Duration};

use assay_commitment::{Hash, Piece, PieceRef, PieceTable, Root};
use assay_dataflow::{JobId, Listing, TaskId};
use assay_program::{Program, Tally};
use assay_store::Kind;
use assay_tidewater::GraphIndex;

use crate::{
    cache::{Evict, JobCache},
    job::RunningJob,
    result_index::ResultIndex,
};

/// A job of 36,000 parts takes 3 MB.
const JOBS_BYTES_MAX: u64 = 256 << 20;
const PROGRAMS_MAX: u64 = 32;
/// A listing of 400,000 files takes 40 MB.
const LISTINGS_BYTES_MAX: u64 = 128 << 20;
/// The index of a result takes about 0.5% of its size, and at most 280 MB at full size. Two such fit.
const INDEXES_BYTES_MAX: u64 = 600 << 20;
const _: () = assert!(
    GraphIndex::MEMORY_BYTES_MAX + (4 << 20) * size_of::<PieceRef>() < INDEXES_BYTES_MAX as usize,
    "an index that did not fit, with the names of four million shards, would be made again for every proof"
);
/// An input costs 0.6% of its size in memory, for its hash tree, and its whole size in scratch space if another
/// notary holds it. This is 64 of the largest parts.
const INPUTS_BYTES_MAX: u64 = 8 << 30;
/// Inputs up to this size stay in memory. Each is weighed as 32 times this, so together they take at most 256 MB.
pub(crate) const SMALL_INPUT_BYTES_MAX: usize = 256 << 10;
/// Each reducer's column touches every table, and 8,000 x 8,000 pieces are 2.6 GB. A notary is asked for one partition of those:
/// 128 MiB at most if there are notaries enough, and 850 MB if there are three.
const TABLES_BYTES_MAX: u64 = 1536 << 20;
/// What 2,000 tables imply for 400,000 graph tasks takes 7 MB.
const TALLIES_BYTES_MAX: u64 = 128 << 20;

const HOUR: Duration = Duration::from_secs(3600);
/// Long enough for a mapper's auditors to read the same part. After this the file is verified again, which is also how
/// one that has become corrupt is found and repaired.
const INPUT_LIFETIME: Duration = Duration::from_secs(60);
const SWEEP_EVERY: Duration = Duration::from_secs(5);

pub(crate) struct Caches {
    /// An acknowledged job is under `None`. An early job is cached once for each mapper, under that one's index.
    pub jobs: JobCache<Option<u32>, Arc<RunningJob>>,
    /// By the digest of the pipeline, since a program is bound to its widths and a draft's may change.
    pub programs: JobCache<Hash, Arc<dyn Program>>,
    pub listings: JobCache<(), Arc<Listing>>,
    /// Never evicted by job, since they are all of jobs that have ended, and one may have taken minutes to make.
    pub indexes: JobCache<(), Arc<ResultIndex>>,
    /// A piece may stand for its file in the store. Equal bytes of another kind are another file, which is deleted at another time.
    pub inputs: JobCache<(Kind, PieceRef), Piece>,
    pub tables: JobCache<Root, Arc<PieceTable>>,
    /// By plan, tally round and source: a tally for each task that reads the source.
    pub tallies: JobCache<(Hash, u8, TallySource), Arc<[Tally]>>,
}

/// The proven bytes that imply a list of tallies.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum TallySource {
    WholeInput,
    Task(TaskId),
}

impl Caches {
    pub fn new() -> Self {
        Self {
            jobs: JobCache::new(JOBS_BYTES_MAX, HOUR, |job| job.bytes()),
            programs: JobCache::new(PROGRAMS_MAX, HOUR, |_| 1),
            listings: JobCache::new(LISTINGS_BYTES_MAX, HOUR, |listing| 4096 + 100 * listing.files().len()),
            indexes: JobCache::new(INDEXES_BYTES_MAX, 30 * 24 * HOUR, |index| index.memory_bytes()),
            inputs: JobCache::new(INPUTS_BYTES_MAX, INPUT_LIFETIME, |piece| {
                (piece.name().bytes as usize).max(32 * SMALL_INPUT_BYTES_MAX)
            }),
            tables: JobCache::new(TABLES_BYTES_MAX, HOUR, |table| 256 + size_of_val(&table.0[..])),
            tallies: JobCache::new(TALLIES_BYTES_MAX, 24 * HOUR, |tallies| 256 + size_of_val(&tallies[..])),
        }
    }

    /// Lets go of an ended job's memory.
    pub fn evict(&self, job: JobId) {
        self.all().iter().for_each(|cache| cache.evict(job));
    }

    /// The caches free memory only while they are used, and an idle notary should shrink too.
    pub async fn keep_sweeping(&self) {
        loop {
            tokio::time::sleep(SWEEP_EVERY).await;
            futures::future::join_all(self.all().map(Evict::sweep)).await;
        }
    }

    fn all(&self) -> [&dyn Evict; 6] {
        [&self.jobs, &self.programs, &self.listings, &self.inputs, &self.tables, &self.tallies]
    }
}
