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

pub use self::{
    folder::LocalGraph,
    index::{GraphIndex, ShardIndex},
    lookup::Lookup,
    proof::ProofPlan,
    sequences::Coverage,
};
use crate::{Error, Params};

/// The bases, and IUPAC's letters for one that is uncertain.
const LETTERS: &[u8] = b"ACGTNRYSWKMBDHV";

/// [`Search::counts`] in the result in a folder, whose shards are not checked.
pub fn query(result: &Path, sequences: &[impl AsRef<str>]) -> Result<Vec<u64>, Error> {
    let graph = LocalGraph::open(result)?;
    Search::new(graph.params(), |lookup| graph.answer(lookup, |_| Ok(()))).counts(sequences)
}

/// Queries of one result, wherever it is.
pub struct Search<F> {
    params: Params,
    answer: F,
}

impl<E: From<Error>, F: FnMut(&mut Lookup) -> Result<(), E>> Search<F> {
    /// `answer` must leave no bucket of a look-up unanswered.
    pub fn new(params: Params, answer: F) -> Self {
        Self { params, answer }
    }

    /// The count of each k-mer of each sequence, from either strand. It is 0 for one that is not solid, and so for one with
    /// an `N`, since counting skips those.
    pub fn counts(&mut self, sequences: &[impl AsRef<str>]) -> Result<Vec<u64>, E> {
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

    fn look_up(&mut self, kmers: &[u64]) -> Result<Vec<u64>, E> {
        let mut lookup = Lookup::new(self.params, kmers);
        (self.answer)(&mut lookup)?;
        Ok(lookup.counts())
    }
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
