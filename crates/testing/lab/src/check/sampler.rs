//! Picking k-mers by their hash, from reads and from a result, on every core.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, BufWriter, Write},
    path::Path,
    sync::Mutex,
    thread,
};

use anyhow::{Context, Result};
use assay_tidewater::lab::export_shard;
use serde::{Deserialize, Serialize};

use super::{KmerSample, SampleSource};
use crate::reads::{Recipe, WorkShare};

const BATCH_READS: u64 = 1 << 16;
/// Multiplying by this, the golden ratio in fixed point, mixes every base into the high bits.
const HASH_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
const NOT_A_BASE: u8 = 4;
const CODES: [u8; 256] = {
    let mut codes = [NOT_A_BASE; 256];
    (codes[b'A' as usize], codes[b'C' as usize], codes[b'G' as usize], codes[b'T' as usize]) = (0, 1, 2, 3);
    codes
};

/// Which k-mers are picked. Both sides of a check must agree on it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
pub struct Sampling {
    /// The job's k
    #[arg(long, default_value_t = 31, value_parser = clap::value_parser!(u32).range(1..=31))]
    pub k: u32,
    /// Pick one k-mer in so many. The default picks about seven from each shard of a large result
    #[arg(long, value_name = "N", default_value_t = Self::ONE_IN_LARGE, value_parser = clap::value_parser!(u64).range(1..))]
    pub one_in: u64,
}

/// One thread's count.
struct KmerCounter {
    k: u32,
    hash_max: u64,
    kmers: u64,
    counts: BTreeMap<u64, u64>,
    /// The start of a line of the export, whose end is yet to be written.
    line: Vec<u8>,
}

impl Sampling {
    const ONE_IN_LARGE: u64 = 65_536;

    /// With the default k. A small job is sampled more densely, so that about 100,000 k-mers are picked.
    pub fn for_bases(bases: u64) -> Self {
        Self { k: 31, one_in: (bases / 1_000_000).clamp(1, Self::ONE_IN_LARGE) }
    }

    /// Makes a share of the reads again, and counts the picked k-mers in it.
    pub fn count_reads(self, recipe: Recipe, WorkShare { index, of }: WorkShare) -> Result<KmerSample> {
        let reads = recipe.reads();
        let numbers = reads.share(index, of);
        let starts = numbers.clone().step_by(BATCH_READS as usize);
        self.on_every_core(starts, SampleSource::Reads { index, of }, |counter, start| {
            let batch = start..numbers.end.min(start + BATCH_READS);
            batch.for_each(|number| counter.add(reads.get(number).bases(), 1));
            Ok(())
        })
    }

    /// Exports each shard that is in `result`, and keeps the picked lines.
    pub fn search_result(self, result: &Path) -> Result<KmerSample> {
        let shards = fs::read_dir(result.join("graph"));
        let shards = shards.with_context(|| format!("{} has no folder graph", result.display()))?;
        let picked = Mutex::new(Vec::new());
        let sample = self.on_every_core(shards, SampleSource::Shards(Vec::new()), |counter, shard| {
            let before = counter.counts.len();
            export_shard(&shard?.path(), &mut BufWriter::with_capacity(64 << 10, &mut *counter))?;
            picked.lock().unwrap().push((counter.counts.len() - before) as u64);
            Ok(())
        })?;
        Ok(KmerSample { source: SampleSource::Shards(picked.into_inner()?), ..sample })
    }

    pub(super) fn letters(self, kmer: u64) -> String {
        (0..self.k).rev().map(|at| char::from(b"ACGT"[(kmer >> (2 * at)) as usize & 3])).collect()
    }

    fn on_every_core<T>(
        self,
        work: impl Iterator<Item = T> + Send,
        source: SampleSource,
        count: impl Fn(&mut KmerCounter, T) -> Result<()> + Sync,
    ) -> Result<KmerSample> {
        let work = Mutex::new(work);
        let take_turns = || {
            let (kmers, counts, line) = Default::default();
            let mut counter =
                KmerCounter { k: self.k, hash_max: u64::MAX / self.one_in, kmers, counts, line };
            let mut turns = std::iter::from_fn(|| work.lock().unwrap().next());
            turns.try_for_each(|item| count(&mut counter, item)).map(|()| counter)
        };
        let mut sample = KmerSample { source, sampling: self, kmers: 0, counts: BTreeMap::new() };
        thread::scope(|scope| {
            let threads: Vec<_> =
                (0..thread::available_parallelism()?.get()).map(|_| scope.spawn(take_turns)).collect();
            for thread in threads {
                let KmerCounter { kmers, counts, .. } = thread.join().expect("counting does not panic")?;
                sample.kmers += kmers;
                counts.into_iter().for_each(|(kmer, count)| *sample.counts.entry(kmer).or_default() += count);
            }
            Ok(sample)
        })
    }
}

impl KmerCounter {
    /// Counts each k-mer of a sequence so many times, by the smaller of its two strands.
    fn add(&mut self, sequence: &[u8], times: u64) {
        let (k, hash_max) = (self.k, self.hash_max);
        let (mut forward, mut reverse, mut run, mut kmers) = (0u64, 0u64, 0, 0);
        for &letter in sequence {
            let code = CODES[usize::from(letter)];
            run = if code == NOT_A_BASE { 0 } else { run + 1 };
            forward = (forward << 2 | u64::from(code & 3)) & ((1 << (2 * k)) - 1);
            reverse = reverse >> 2 | u64::from(!code & 3) << (2 * k - 2);
            let canonical = forward.min(reverse);
            kmers += u64::from(run >= k);
            if canonical.wrapping_mul(HASH_FACTOR) <= hash_max && run >= k {
                *self.counts.entry(canonical).or_default() += times;
            }
        }
        self.kmers += kmers;
    }
}

/// Takes lines of `KMER<TAB>COUNT`.
impl Write for KmerCounter {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        let mut pending = std::mem::take(&mut self.line);
        pending.extend_from_slice(text);
        let whole = pending.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        for line in str::from_utf8(&pending[..whole]).map_err(io::Error::other)?.lines() {
            let (kmer, count) = line.split_at_checked(self.k as usize).ok_or(io::ErrorKind::InvalidData)?;
            self.add(kmer.as_bytes(), count.trim_start_matches('\t').parse().map_err(io::Error::other)?);
        }
        pending.drain(..whole);
        self.line = pending;
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
