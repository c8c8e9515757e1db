//! Looking up k-mers and sequences, without reading the whole graph.
//!
//! A k-mer is stored in the bucket of each of its two junctions, which follow from its bases. A [`Search`] turns text into
//! a [`Lookup`] of some buckets. That is answered by a [`LocalGraph`], or by proofs that a server writes with a
//! [`GraphIndex`]. One search may cover many results, such as a study's samples. The text is then read only once.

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
    sequences::{Coverage, CoverageTable},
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
    let search = Search::new(graph.params(), 1, |lookup| graph.answer(lookup, |_| Ok(())));
    Ok(search.counts(sequences)?.remove(0))
}

/// Queries of some results with the same parameters, wherever they are.
pub struct Search<'a, E> {
    params: Params,
    results: usize,
    group: usize,
    threads: usize,
    answer: Box<AnswerGroup<'a, E>>,
}

type AnswerGroup<'a, E> = dyn Fn(usize, &mut [Lookup]) -> Result<(), E> + Sync + 'a;

impl<'a, E: From<Error> + Send> Search<'a, E> {
    /// Of one result. `answer` must leave no bucket of a look-up unanswered. It is called on this many threads at once.
    pub fn new(
        params: Params,
        threads: usize,
        answer: impl Fn(&mut Lookup) -> Result<(), E> + Sync + 'a,
    ) -> Self {
        Self::across(params, 1, 1, threads, move |_, lookups| answer(&mut lookups[0]))
    }

    /// Of so many results. `answer` gets the number of one, and a look-up for each of up to `group` results from that one on.
    pub fn across(
        params: Params,
        results: usize,
        group: usize,
        threads: usize,
        answer: impl Fn(usize, &mut [Lookup]) -> Result<(), E> + Sync + 'a,
    ) -> Self {
        Self { params, results, group, threads, answer: Box::new(answer) }
    }

    /// What the results were counted with.
    pub fn params(&self) -> Params {
        self.params
    }

    /// For each result, the count of each k-mer of each sequence, from either strand. It is 0 for one that is not solid, and so
    /// for one with an `N`, since counting skips those.
    pub fn counts(&self, sequences: &[impl AsRef<str>]) -> Result<Vec<Vec<u64>>, E> {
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
        self.look_up(&Vec::from_iter(kmers.iter().flatten().copied()), |_, counts| {
            let mut counts = counts.into_iter();
            kmers.iter().map(|kmer| kmer.and_then(|_| counts.next()).unwrap_or(0)).collect()
        })
    }

    /// What `keep` makes of each result's number and counts.
    ///
    /// Threads take groups of results. If those are too few, each thread takes a range of buckets, so that none is read twice.
    fn look_up<T: Send>(
        &self,
        kmers: &[u64],
        keep: impl Fn(usize, Vec<u64>) -> T + Sync,
    ) -> Result<Vec<T>, E> {
        let groups = self.results.div_ceil(self.group);
        let parts = self.divide(kmers, self.threads / groups.max(1))?;
        let kept = in_parallel(groups as u32, self.threads.min(groups), |group| {
            let first = group as usize * self.group;
            let results = first..self.results.min(first + self.group);
            let answered = in_parallel(parts.len() as u32, parts.len(), |part| {
                let mut lookups = vec![parts[part as usize].clone(); results.len()];
                (self.answer)(first, &mut lookups).map(|()| lookups)
            })?;
            let counts_in = |result: usize| {
                let mut counts = vec![0; kmers.len()];
                answered.iter().for_each(|lookups| lookups[result - first].fill_in(&mut counts));
                keep(result, counts)
            };
            Ok::<_, E>(Vec::from_iter(results.map(counts_in)))
        })?;
        Ok(kept.into_iter().flatten().collect())
    }

    /// A look-up for each of about so many ranges of buckets.
    fn divide(&self, kmers: &[u64], parts: usize) -> Result<Vec<Lookup>, Error> {
        let parts = parts.min(kmers.len()).max(1);
        let chunks: Vec<_> = kmers.chunks(kmers.len() / parts + 1).collect();
        let (params, geometry) = (self.params, Geometry::new(self.params.k));
        let locate = |chunk| Ok::<_, Error>(locate(chunks[chunk as usize], geometry));
        let located = in_parallel(chunks.len() as u32, parts, locate)?;
        in_parallel(parts as u32, parts, |part| {
            let buckets = share(part, parts as u32, BUCKETS);
            let asked = located.iter().flatten().copied().zip(0..);
            Ok(Lookup::new(params, asked.filter(|((bucket, _), _)| buckets.contains(bucket)).collect()))
        })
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
