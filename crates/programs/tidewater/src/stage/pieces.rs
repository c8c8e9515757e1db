//! Writing a mapper's pieces from several threads, each of which has sorted a *unit*: a range of buckets.
//!
//! Where a piece's frames end depends on all that came before in that piece. So a thread encodes only the pieces that lie wholly
//! in its unit. The super-k-mers of a piece that spans units go as they are to one writer, which gets all units in order.

use std::{mem, ops::Range};

use assay_program::{Fault, Sink, Units};

use crate::{
    cpu,
    format::super_kmers::SuperKmerWriter,
    job::{KmerJob, reducer_of},
    kmer::SuperKmer,
};

/// A thread hands on what it has when that takes this much, so that it stays in the cache.
const OUTPUT_BYTES: usize = 64 << 10;

/// Some of what a unit yields.
pub enum Output {
    /// Sorting keys with their weights.
    Keys(Vec<(u128, u64)>),
    Frames(Frames),
}

/// Encoded frames, and the piece and the length of each.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    labels: Vec<(u32, usize)>,
}

impl Sink for Frames {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        self.labels.push((piece, bytes.len()));
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }
}

/// Writes sorted super-k-mers, each to its reducer's piece.
pub struct PieceWriter<'a> {
    job: &'a KmerJob,
    writer: SuperKmerWriter,
    /// The end of the present piece's buckets.
    end: u32,
}

impl<'a> PieceWriter<'a> {
    pub fn new(job: &'a KmerJob) -> Self {
        Self { job, writer: SuperKmerWriter::new(job.geometry, 0, 0), end: 0 }
    }

    /// Units must come in order.
    pub fn write(&mut self, next: Output, sink: &mut dyn Sink) -> Result<(), Fault> {
        match next {
            Output::Keys(keys) => cpu::fastest(
                #[inline(always)]
                || keys.into_iter().try_for_each(|(key, weight)| self.push(key, weight, sink)),
            ),
            Output::Frames(Frames { bytes, labels }) => {
                self.flush(sink)?;
                let mut bytes = &bytes[..];
                labels.into_iter().try_for_each(|(piece, length)| {
                    sink.write(piece, bytes.split_off(..length).expect("each frame has its label"))
                })
            }
        }
    }

    /// Only another piece's super-k-mers may follow.
    pub fn flush(&mut self, sink: &mut dyn Sink) -> Result<(), Fault> {
        self.writer.flush(sink)
    }

    #[inline(always)]
    fn push(&mut self, key: u128, weight: u64, sink: &mut dyn Sink) -> Result<(), Fault> {
        let (bucket, ..) = SuperKmer::split_key(key);
        if bucket >= self.end {
            let reducer = reducer_of(bucket, self.job.reducers());
            let buckets = self.job.reducer_buckets(reducer);
            self.writer.switch(reducer, buckets.start, sink)?;
            self.end = buckets.end;
        }
        self.writer.push_key(key, weight, sink)
    }
}

/// Turns one thread's sorted super-k-mers into its units' [`Output`].
pub struct UnitEncoder<'a, 'units, 'shared> {
    units: &'a Units<'units, 'shared, Output>,
    /// The buckets of the pieces that lie wholly in the unit.
    whole: Range<u32>,
    writer: PieceWriter<'a>,
    keys: Vec<(u128, u64)>,
    frames: Frames,
    /// Whether the last super-k-mer was of a whole piece.
    is_encoding: bool,
}

impl<'a, 'units, 'shared> UnitEncoder<'a, 'units, 'shared> {
    pub fn new(job: &'a KmerJob, units: &'a Units<'units, 'shared, Output>) -> Self {
        let (whole, keys, frames, is_encoding) = Default::default();
        Self { units, whole, writer: PieceWriter::new(job), keys, frames, is_encoding }
    }

    /// Begins the unit that has these buckets.
    pub fn start(&mut self, buckets: Range<u32>) {
        let job = self.writer.job;
        let [first, last] = [buckets.start, buckets.end - 1]
            .map(|bucket| job.reducer_buckets(reducer_of(bucket, job.reducers())));
        self.whole.start = if first.start == buckets.start { first.start } else { first.end };
        self.whole.end = if last.end == buckets.end { last.end } else { last.start };
    }

    #[inline(always)]
    pub fn push(&mut self, key: u128, weight: u64) -> Result<(), Fault> {
        if self.whole.contains(&SuperKmer::split_key(key).0) != self.is_encoding {
            self.flush()?;
            self.is_encoding ^= true;
        }
        let bytes = if self.is_encoding {
            self.writer.push(key, weight, &mut self.frames)?;
            self.frames.bytes.len()
        } else {
            self.keys.push((key, weight));
            size_of_val(&self.keys[..])
        };
        if bytes >= OUTPUT_BYTES { self.put() } else { Ok(()) }
    }

    pub fn end(&mut self) -> Result<(), Fault> {
        self.flush()?;
        self.units.end()
    }

    #[inline(never)]
    fn flush(&mut self) -> Result<(), Fault> {
        self.writer.flush(&mut self.frames)?;
        self.put()
    }

    #[inline(never)]
    fn put(&mut self) -> Result<(), Fault> {
        if !self.keys.is_empty() {
            let next = Vec::with_capacity(self.keys.len());
            let bytes = self.keys.capacity() * size_of::<(u128, u64)>();
            self.units.put(Output::Keys(mem::replace(&mut self.keys, next)), bytes)?;
        }
        if !self.frames.labels.is_empty() {
            let bytes = self.frames.bytes.capacity() + size_of_val(&self.frames.labels[..]);
            self.units.put(Output::Frames(mem::take(&mut self.frames)), bytes)?;
        }
        Ok(())
    }
}
