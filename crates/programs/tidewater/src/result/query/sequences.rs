//! How much of each sequence in a file a result has. The file may be of any size: its k-mers are looked up in batches.

use std::collections::BTreeMap;

use assay_program::{
    InputFile,
    text::{InputContents, Line, Records, StopReading, read_records},
};
use serde::Serialize;

use super::{KmerWindow, Lookup, Search};
use crate::Error;

/// A batch takes about 100 bytes for each.
const BATCH_KMERS: usize = if cfg!(test) { 1000 } else { 1 << 22 };

/// What a result has of one sequence.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Coverage {
    /// The first word of its header.
    pub name: String,
    /// How many k-mers it has, by position. Those with a letter other than A, C, G or T are left out, as counting does.
    pub kmers: u64,
    /// How many of them are solid.
    pub solid: u64,
    /// The median of their counts, with 0 for each that is not solid. Of two in the middle, it is the greater.
    pub median_count: u64,
}

impl<E: From<Error> + Send, F: Fn(&mut Lookup) -> Result<(), E> + Sync> Search<F> {
    /// The coverage of each record of a FASTA or FASTQ file. Blanks and digits in a sequence are only layout, and U is T.
    pub fn coverage(&self, file: &InputFile) -> Result<Vec<Coverage>, E> {
        let mut reader = SequenceReader {
            window: KmerWindow::new(self.params.k),
            search: self,
            batch: Vec::new(),
            current: Sequence::default(),
            ended: Vec::new(),
            finished: Vec::new(),
            failure: None,
        };
        let read = InputContents::read_sequences(file, |contents| read_records(contents, None, &mut reader));
        if let Some(failure) = reader.failure {
            return Err(failure);
        }
        read.map_err(Error::Input)?;
        reader.look_up_batch()?;
        Ok(reader.finished)
    }
}

/// `None` for layout: a gene that is copied from a database's page or a paper is indented, grouped and numbered.
fn as_dna(letter: u8) -> Option<u8> {
    match letter {
        b' ' | b'\t' | b'0'..=b'9' => None,
        b'U' | b'u' => Some(b'T'),
        _ => Some(letter),
    }
}

#[derive(Default)]
struct Sequence {
    header: Vec<u8>,
    kmers_in_batch: usize,
    /// How many of its k-mers in earlier batches have each count.
    counts: BTreeMap<u64, u64>,
}

impl Sequence {
    fn take_counts(&mut self, counts: &mut impl Iterator<Item = u64>) {
        for count in counts.take(std::mem::take(&mut self.kmers_in_batch)) {
            *self.counts.entry(count).or_default() += 1;
        }
    }

    fn finish(self) -> Coverage {
        let kmers: u64 = self.counts.values().sum();
        let mut passed = 0;
        let median = self.counts.iter().find(|&(_, so_many)| {
            passed += so_many;
            passed > kmers / 2
        });
        let header = String::from_utf8_lossy(&self.header[1..]);
        Coverage {
            name: header.split_whitespace().next().unwrap_or_default().into(),
            kmers,
            solid: kmers - self.counts.get(&0).unwrap_or(&0),
            median_count: median.map_or(0, |(&count, _)| count),
        }
    }
}

struct SequenceReader<'a, F, E> {
    search: &'a Search<F>,
    window: KmerWindow,
    /// The k-mers of `ended` and then of `current` that have not been looked up.
    batch: Vec<u64>,
    current: Sequence,
    ended: Vec<Sequence>,
    finished: Vec<Coverage>,
    /// Why the parser was stopped.
    failure: Option<E>,
}

impl<E: From<Error> + Send, F: Fn(&mut Lookup) -> Result<(), E> + Sync> SequenceReader<'_, F, E> {
    fn look_up_batch(&mut self) -> Result<(), E> {
        let mut counts = self.search.look_up(&self.batch)?.into_iter();
        self.batch.clear();
        for mut sequence in self.ended.drain(..) {
            sequence.take_counts(&mut counts);
            self.finished.push(sequence.finish());
        }
        self.current.take_counts(&mut counts);
        Ok(())
    }
}

impl<E: From<Error> + Send, F: Fn(&mut Lookup) -> Result<(), E> + Sync> Records for SequenceReader<'_, F, E> {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        if line == Line::Header {
            self.current.header.extend(text);
        } else if line == Line::Sequence {
            let before = self.batch.len();
            self.batch.extend(text.iter().filter_map(|&letter| self.window.push(as_dna(letter)?)));
            self.current.kmers_in_batch += self.batch.len() - before;
        }
        if self.batch.len() >= BATCH_KMERS
            && let Err(failure) = self.look_up_batch()
        {
            self.failure = Some(failure);
            return Err(StopReading::Refused("the look-up failed".into()));
        }
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.ended.push(std::mem::take(&mut self.current));
        self.window = KmerWindow::new(self.window.k);
        Ok(())
    }
}
