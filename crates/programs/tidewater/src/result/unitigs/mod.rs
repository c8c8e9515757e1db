//! The unitigs of a result of any size, within a given memory.
//!
//! The shards are read once. Every path in them is already unbranched, and becomes a `chain`. Two chains continue one
//! another where they meet at a junction that has nothing else, or end in the two copies of one k-mer. `sweep` brings
//! such chains together and `glue` joins them. `print` then sorts the unitigs, so that the order in which they were
//! found does not matter. Whatever waits is in `bins`, on `disk`.

mod bins;
mod chain;
mod cycle;
mod disk;
mod glue;
mod print;
mod rope;
mod sort;
mod sweep;

use std::io::Write;

use assay_program::Fault;

use self::{
    bins::{Bins, SPLIT_WAYS_MAX, Store},
    disk::{Disk, PAGE_WORDS_MAX},
};
use super::{
    ResultFolder,
    machine::{Machine, Pool},
};
use crate::{Error, kmer::Geometry};

/// Half of this is the thread's own, and holds the largest block, decoded.
const THREAD_BYTES_MIN: usize = 16 << 20;
/// A thread's own memory is this many batches: the tables for joining one, two outboxes, a queue's pages, and text.
const BATCHES_PER_THREAD: usize = 48;
/// All records of one key fit.
const BATCH_WORDS_MIN: usize = 1 << 11;
const BATCH_WORDS_MAX: usize = 1 << 19;
/// A larger batch misses the cache so often that splitting it first is cheaper, if pages stay large (`journal/unitigs.md`).
const CACHED_BATCH_WORDS_MAX: usize = 1 << 17;
const PAGE_WORDS_MIN: usize = 1 << 9;
/// A bin of this size is joined or sorted within a core's cache.
const BIN_WORDS: usize = 1 << 14;
const BINS_MAX: usize = 1 << 11;
/// At most three sets of bins are in use at once. Their last pages take less than the other half of the memory.
const BIN_SETS_IN_MEMORY: usize = 8;

/// How unitigs are printed.
#[derive(Clone, Copy)]
pub enum UnitigFormat {
    Gfa,
    Fasta,
}

/// What every step of one export uses.
struct Assembly<'a> {
    geometry: Geometry,
    pool: Pool<'a>,
    store: Store,
    bins_max: usize,
}

pub(super) fn export(
    format: UnitigFormat,
    folder: &ResultFolder,
    machine: &Machine,
    to: &mut dyn Write,
) -> Result<(), Error> {
    let assembly = Assembly::new(Geometry::new(folder.params.k), machine)?;
    let printed = assembly.unitigs(folder.whole_graph()?).and_then(|unitigs| match format {
        UnitigFormat::Gfa => assembly.print_gfa(&unitigs, to),
        UnitigFormat::Fasta => assembly.print_fasta(&unitigs, to),
    });
    match printed {
        Err(Error::Kernel(cause @ Fault::Rejected(_))) => {
            Err(Error::File { path: folder.graph.clone(), cause })
        }
        printed => printed,
    }
}

impl<'a> Assembly<'a> {
    fn new(geometry: Geometry, machine: &'a Machine) -> Result<Self, Error> {
        let mut pool = machine.pool(THREAD_BYTES_MIN);
        let memory_words = pool.threads * pool.thread_bytes / 8;
        pool.thread_bytes /= 2;
        let batch_words_max =
            (pool.thread_bytes / 8 / BATCHES_PER_THREAD).clamp(BATCH_WORDS_MIN, BATCH_WORDS_MAX);
        let page_words =
            (batch_words_max / SPLIT_WAYS_MAX).next_power_of_two().clamp(PAGE_WORDS_MIN, PAGE_WORDS_MAX);
        let bins_max = (memory_words / BIN_SETS_IN_MEMORY / page_words).clamp(2, BINS_MAX);
        let disk = Disk::new(&machine.scratch, pool.threads, page_words)
            .map_err(|cause| Error::Scratch(machine.scratch.clone(), cause))?;
        let store = Store { disk, batch_words_max: batch_words_max.min(CACHED_BATCH_WORDS_MAX) };
        Ok(Self { geometry, pool, store, bins_max })
    }

    /// Bins for about so many words, whose keys are below `keys`.
    fn bins(&self, words: u64, keys: u64) -> Bins<'_> {
        Bins::new(&self.store, self.bin_count(words), keys)
    }

    fn bin_count(&self, words: u64) -> usize {
        let bin_words = BIN_WORDS.min(self.store.batch_words_max / 2);
        (words / bin_words as u64).clamp(1, self.bins_max as u64) as usize
    }
}
