//! How much of each sequence in a file some results have. The file may be of any size: its k-mers are looked up in batches.

use std::{
    collections::BTreeMap,
    mem::{replace, take},
};

use assay_program::{
    InputFile,
    text::{InputContents, Line, Records, StopReading, read_records},
};
use serde::Serialize;

use super::{KmerWindow, Search};
use crate::Error;

/// The memory for a batch.
const BATCH_BYTES: usize = if cfg!(test) { 100_000 } else { 400 << 20 };
/// What each k-mer of a batch takes, and what it takes for each result that is being read.
const KMER_BYTES: usize = 84;
const COUNT_BYTES: usize = 16;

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

/// The [`Coverage`] of each sequence in each result.
pub struct CoverageTable {
    sequences: Vec<Sequence>,
    /// For each result, a cell for each sequence.
    cells: Vec<Vec<Cell>>,
}

impl CoverageTable {
    /// Each sequence's name, and how many k-mers it has.
    pub fn sequences(&self) -> impl ExactSizeIterator<Item = (&str, u64)> {
        self.sequences.iter().map(|sequence| (sequence.name.as_str(), sequence.kmers))
    }

    /// Of each sequence, in the result with this number.
    pub fn of(&self, result: usize) -> impl Iterator<Item = Coverage> {
        self.sequences().zip(&self.cells[result]).map(|((name, kmers), &Cell { solid, median_count })| {
            Coverage { name: name.into(), kmers, solid, median_count }
        })
    }
}

impl<E: From<Error> + Send> Search<'_, E> {
    /// The coverage of each record of a FASTA or FASTQ file. Blanks and digits in a sequence are only layout, and U is T.
    pub fn coverage(&self, file: &InputFile) -> Result<CoverageTable, E> {
        let being_read = self.results.min(self.threads * self.group);
        let mut reader = SequenceReader {
            search: self,
            window: KmerWindow::new(self.params.k),
            batch: Vec::new(),
            batch_kmers: BATCH_BYTES / (KMER_BYTES + COUNT_BYTES * being_read),
            ends: Vec::new(),
            header: Vec::new(),
            kmers: 0,
            carried: vec![Histogram::default(); self.results],
            table: CoverageTable { sequences: Vec::new(), cells: vec![Vec::new(); self.results] },
            failure: None,
        };
        let read = InputContents::read_sequences(file, |contents| read_records(contents, None, &mut reader));
        if let Some(failure) = reader.failure {
            return Err(failure);
        }
        read.map_err(Error::Input)?;
        reader.look_up_batch()?;
        Ok(reader.table)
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

struct Sequence {
    name: String,
    kmers: u64,
}

#[derive(Clone, Copy)]
struct Cell {
    solid: u64,
    median_count: u64,
}

/// How many of a sequence's k-mers have each count.
#[derive(Clone, Default)]
struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    fn with(mut self, counts: &[u64]) -> Self {
        for run in counts.chunk_by(u64::eq) {
            *self.0.entry(run[0]).or_default() += run.len() as u64;
        }
        self
    }

    fn finish(self) -> Cell {
        let kmers: u64 = self.0.values().sum();
        let mut passed = 0;
        let median = self.0.iter().find(|&(_, so_many)| {
            passed += so_many;
            passed > kmers / 2
        });
        Cell {
            solid: kmers - self.0.get(&0).unwrap_or(&0),
            median_count: median.map_or(0, |(&count, _)| count),
        }
    }
}

struct SequenceReader<'a, E> {
    search: &'a Search<'a, E>,
    window: KmerWindow,
    /// The k-mers that have not been looked up.
    batch: Vec<u64>,
    batch_kmers: usize,
    /// Where in the batch each sequence ends.
    ends: Vec<usize>,
    /// Of the sequence that is being read.
    header: Vec<u8>,
    kmers: u64,
    /// For each result, the counts in earlier batches of the sequence with which this batch begins.
    carried: Vec<Histogram>,
    table: CoverageTable,
    /// Why the parser was stopped.
    failure: Option<E>,
}

impl<E: From<Error> + Send> SequenceReader<'_, E> {
    fn look_up_batch(&mut self) -> Result<(), E> {
        let (ends, carried) = (&self.ends, &self.carried);
        let found = self.search.look_up(&self.batch, |result, counts| {
            let (mut start, mut earlier) = (0, carried[result].clone());
            let cell =
                |&end: &usize| take(&mut earlier).with(&counts[replace(&mut start, end)..end]).finish();
            (Vec::from_iter(ends.iter().map(cell)), earlier.with(&counts[start..]))
        })?;
        for (result, (cells, unfinished)) in found.into_iter().enumerate() {
            self.table.cells[result].extend(cells);
            self.carried[result] = unfinished;
        }
        self.batch.clear();
        self.ends.clear();
        Ok(())
    }
}

impl<E: From<Error> + Send> Records for SequenceReader<'_, E> {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        if line == Line::Header {
            self.header.extend(text);
        } else if line == Line::Sequence {
            let before = self.batch.len();
            self.batch.extend(text.iter().filter_map(|&letter| self.window.push(as_dna(letter)?)));
            self.kmers += (self.batch.len() - before) as u64;
        }
        if self.batch.len() >= self.batch_kmers
            && let Err(failure) = self.look_up_batch()
        {
            self.failure = Some(failure);
            return Err(StopReading::Refused("the look-up failed".into()));
        }
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        let header = take(&mut self.header);
        let name = String::from_utf8_lossy(&header[1..]).split_whitespace().next().unwrap_or_default().into();
        self.table.sequences.push(Sequence { name, kmers: take(&mut self.kmers) });
        self.ends.push(self.batch.len());
        self.window = KmerWindow::new(self.window.k);
        Ok(())
    }
}
