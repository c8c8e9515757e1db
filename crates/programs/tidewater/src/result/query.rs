//! Looking up k-mers and sequences, without reading the whole graph.
//!
//! A k-mer is stored in the bucket of each of its two junctions, which follow from its bases. A [`Search`] turns text into
//! a [`Lookup`] of some buckets. That is answered by a [`LocalGraph`], or by proofs that a server writes with a
//! [`GraphIndex`].

mod folder;
mod index;
mod lookup;
pub(crate) mod proof;
mod sequences;

use std::path::Path;

use assay_dataflow::share;
use assay_program::in_parallel;

pub use self::{
    folder::LocalGraph,
    index::{GraphIndex, ShardIndex, SpanPlace},
    lookup::Lookup,
    proof::ProofPlan,
    sequences::Coverage,
};
use crate::{
    Error, Params, cpu,
    kmer::{BUCKETS, Geometry, dna},
};

/// The bases, and IUPAC's letters for one that is uncertain.
const LETTERS: &[u8] = b"ACGTNRYSWKMBDHV";

/// [`Search::counts`] in the result in a folder, whose shards are not checked.
pub fn query(result: &Path, sequences: &[impl AsRef<str>]) -> Result<Vec<u64>, Error> {
    let graph = LocalGraph::open(result)?;
    Search::new(graph.params(), 1, |lookup| graph.answer(lookup, |_| Ok(()))).counts(sequences)
}

/// Queries of one result, wherever it is.
pub struct Search<F> {
    params: Params,
    threads: usize,
    answer: F,
}

impl<E: From<Error> + Send, F: Fn(&mut Lookup) -> Result<(), E> + Sync> Search<F> {
    /// `answer` must leave no bucket of a look-up unanswered. It is called on this many threads at once.
    pub fn new(params: Params, threads: usize, answer: F) -> Self {
        Self { params, threads, answer }
    }

    /// The count of each k-mer of each sequence, from either strand. It is 0 for one that is not solid, and so for one with
    /// an `N`, since counting skips those.
    pub fn counts(&self, sequences: &[impl AsRef<str>]) -> Result<Vec<u64>, E> {
        let k = self.params.k;
        let mut kmers = Vec::new();
        for text in sequences.iter().map(AsRef::as_ref) {
            if text.len() < k as usize
                || !text.bytes().all(|letter| LETTERS.contains(&letter.to_ascii_uppercase()))
            {
                return Err(Error::NotAKmer { text: text.into(), k }.into());
            }
            let mut window = KmerWindow::new(k);
            kmers.extend(text.bytes().map(|letter| window.push(letter)).skip(k as usize - 1));
        }
        let mut counts = self.look_up(&Vec::from_iter(kmers.iter().flatten().copied()))?.into_iter();
        Ok(kmers.iter().map(|kmer| kmer.and_then(|_| counts.next()).unwrap_or(0)).collect())
    }

    /// Each thread takes a range of buckets, so none is read twice.
    fn look_up(&self, kmers: &[u64]) -> Result<Vec<u64>, E> {
        let threads = self.threads.min(kmers.len()).max(1);
        let chunks: Vec<_> = kmers.chunks(kmers.len() / threads + 1).collect();
        let geometry = Geometry::new(self.params.k);
        let locate = |chunk| Ok::<_, E>(locate(chunks[chunk as usize], geometry));
        let located = in_parallel(chunks.len() as u32, threads, locate)?;
        let lookups = in_parallel(threads as u32, threads, |part| {
            let buckets = share(part, threads as u32, BUCKETS);
            let asked = located.iter().flatten().copied().zip(0..);
            let mut lookup =
                Lookup::new(self.params, asked.filter(|((bucket, _), _)| buckets.contains(bucket)).collect());
            (self.answer)(&mut lookup).map(|()| lookup)
        })?;
        let mut counts = vec![0; kmers.len()];
        lookups.into_iter().for_each(|lookup| lookup.fill_in(&mut counts));
        Ok(counts)
    }
}

/// Each k-mer's bucket, and its canonical strand.
fn locate(kmers: &[u64], geometry: Geometry) -> Vec<(u32, u64)> {
    let mut located = Vec::with_capacity(kmers.len());
    cpu::fastest(
        #[inline(always)]
        || {
            for &kmer in kmers {
                let kmer = dna::canonical(kmer, geometry.k);
                located.push((geometry.bucket_of_kmer(kmer), kmer));
            }
        },
    );
    located
}

/// The last k letters of a sequence.
struct KmerWindow {
    k: u32,
    bases: u64,
    /// How many of the last letters are bases, up to k.
    filled: u32,
}

impl KmerWindow {
    fn new(k: u32) -> Self {
        Self { k, bases: 0, filled: 0 }
    }

    /// The k-mer that ends with this letter, if there is one.
    fn push(&mut self, letter: u8) -> Option<u64> {
        let Some(base) = b"ACGT".iter().position(|&base| base == letter.to_ascii_uppercase()) else {
            self.filled = 0;
            return None;
        };
        self.bases = self.bases >> 2 | (base as u64) << (2 * self.k - 2);
        self.filled = self.k.min(self.filled + 1);
        (self.filled == self.k).then_some(self.bases)
    }
}
