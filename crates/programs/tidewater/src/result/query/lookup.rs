//! The k-mers of one query, by bucket, and their counts as far as they are known.

use std::{ops::Range, sync::Arc};

use assay_program::Fault;

use crate::{
    Params,
    format::{
        block::{BlockReader, KmerClass},
        frame::FrameWriter,
    },
    kmer::{BUCKETS, Geometry, dna},
};

/// Blocks are decoded once this much of them has been gathered.
const GATHERED_BYTES_MAX: usize = 1 << 20;

/// Some k-mers to be looked up. Their buckets are answered in order, from a folder or from proofs.
///
/// A clone asks the same of another result, and shares all but the answers.
#[derive(Clone)]
pub struct Lookup {
    params: Params,
    /// Each with its bucket, on its canonical strand. They are sorted and distinct.
    kmers: Arc<Vec<(u32, u64)>>,
    /// Each position in the query, and where in `kmers` its k-mer is.
    places: Arc<Vec<(usize, usize)>>,
    /// The buckets of `kmers`.
    buckets: Arc<Vec<u32>>,
    answered_buckets: usize,
    /// Of the k-mers in the buckets that have been answered.
    counts: Vec<u64>,
}

impl Lookup {
    /// Takes k-mers with their buckets, each with its position in the query.
    pub(super) fn new(params: Params, mut asked: Vec<((u32, u64), usize)>) -> Self {
        asked.sort_unstable_by_key(|&(kmer, _)| kmer);
        let mut kmers = Vec::new();
        let mut places = Vec::with_capacity(asked.len());
        for (kmer, position) in asked {
            if kmers.last() != Some(&kmer) {
                kmers.push(kmer);
            }
            places.push((position, kmers.len() - 1));
        }
        let mut buckets: Vec<_> = kmers.iter().map(|&(bucket, _)| bucket).collect();
        buckets.dedup();
        let (kmers, places, buckets) = (kmers.into(), places.into(), buckets.into());
        Self { params, kmers, places, buckets, answered_buckets: 0, counts: Vec::new() }
    }

    /// The buckets that are still needed, in ascending order.
    pub fn unanswered(&self) -> &[u32] {
        &self.buckets[self.answered_buckets..]
    }

    /// Begins to read so many of the [`unanswered`](Self::unanswered) buckets: one at least.
    pub(super) fn reading(&self, buckets: usize) -> Reading<'_> {
        let buckets = &self.unanswered()[..buckets];
        let kmers = &self.kmers[within(&self.kmers, buckets[0]..buckets[buckets.len() - 1] + 1)];
        Reading {
            params: self.params,
            buckets,
            kmers,
            counts: vec![0; kmers.len()],
            frames: FrameWriter::new(0),
            gathered: Vec::new(),
        }
    }

    /// Takes the answer for the first of the unanswered buckets.
    pub(super) fn accept(&mut self, answer: Answer) {
        self.answered_buckets += answer.buckets;
        self.counts.extend(answer.counts);
    }

    /// Writes each k-mer's count at its position in the query.
    pub(super) fn fill_in(&self, counts: &mut [u64]) {
        assert!(self.unanswered().is_empty(), "a bucket that was not read must not pass for an empty one");
        for &(position, place) in self.places.iter() {
            counts[position] = self.counts[place];
        }
    }
}

/// Finds the k-mers of some buckets in the blocks that it is shown.
pub(super) struct Reading<'a> {
    params: Params,
    buckets: &'a [u32],
    kmers: &'a [(u32, u64)],
    counts: Vec<u64>,
    frames: FrameWriter,
    /// Blocks of `buckets` that are yet to be decoded.
    gathered: Vec<u8>,
}

/// The counts of the k-mers in so many buckets.
pub(super) struct Answer {
    buckets: usize,
    counts: Vec<u64>,
}

impl Reading<'_> {
    /// Blocks must come in order. Those of other buckets are not decoded.
    pub fn add_block(&mut self, bucket: u32, block: &[u8]) -> Result<(), Fault> {
        if self.buckets.binary_search(&bucket).is_ok() {
            self.gathered.extend_from_slice(self.frames.frame(bucket, block));
        }
        if self.gathered.len() >= GATHERED_BYTES_MAX { self.decode() } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<Answer, Fault> {
        self.decode()?;
        Ok(Answer { buckets: self.buckets.len(), counts: self.counts })
    }

    fn decode(&mut self) -> Result<(), Fault> {
        let geometry = Geometry::new(self.params.k);
        let mut blocks = BlockReader::new(&self.gathered[..], 0..BUCKETS, self.params, KmerClass::Solid)?;
        while let Some(block) = blocks.next(&[])? {
            let wanted = within(self.kmers, block.bucket..block.bucket + 1);
            let counts = &mut self.counts[wanted.clone()];
            let wanted = &self.kmers[wanted];
            let stored = block.paths.paths.iter().flat_map(|path| path.kmers(geometry));
            for (kmer, &count) in stored.zip(&block.paths.counts) {
                let kmer = dna::canonical(kmer.bases(block.bucket, geometry), geometry.k);
                if let Ok(at) = wanted.binary_search_by_key(&kmer, |&(_, kmer)| kmer) {
                    counts[at] = count;
                }
            }
        }
        self.gathered.clear();
        self.frames.restart(0);
        Ok(())
    }
}

/// Where the k-mers of these buckets are.
fn within(kmers: &[(u32, u64)], buckets: Range<u32>) -> Range<usize> {
    let before = |limit| kmers.partition_point(|&(bucket, _)| bucket < limit);
    before(buckets.start)..before(buckets.end)
}
