//! Dealing a window's sequences into bins, by the first bits of their keys.

use std::{
    mem,
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use super::{
    record::{self, AnchorScan, Record},
    store::{Pile, Store},
};
use crate::{
    Packing, cpu,
    format::part::{CHUNK_BASES, GroupCoder, ReadChunk, Sequence},
};

pub const BIN_BITS: u32 = 11;
pub const BINS: usize = 1 << BIN_BITS;
/// A thread gathers this much for a bin before it takes the bin's lock. All of that fits in a core's cache.
const GATHERED_BYTES: usize = 448;
const GATHERING_ROOM: usize = GATHERED_BYTES + record::room(GroupCoder::SEQUENCE_BASES_MAX);
/// A part is judged by this many of its chunks.
const CHUNKS_SAMPLED: usize = 64;
const OUR_PART: &str = "the packer has just written it";

/// The bins of one window. Many threads fill them at once, so the order within a bin means nothing.
pub struct Bins {
    bins: Vec<Mutex<Bin>>,
    /// The bins whose records are kept. The others are only measured.
    kept: Range<AtomicUsize>,
}

#[derive(Default)]
struct Bin {
    pile: Pile,
    bytes: u64,
}

impl Bins {
    pub fn keeping_from(first: usize) -> Self {
        Self { bins: Vec::from_iter((0..BINS).map(|_| Mutex::default())), kept: first.into()..BINS.into() }
    }

    pub fn kept(&self) -> Range<usize> {
        self.kept.start.load(Relaxed)..self.kept.end.load(Relaxed)
    }

    /// Gives up the bins from `end` on, and returns the bytes that this frees. Nobody may be filling them.
    pub fn keep_only_before(&self, end: usize, store: &Store) -> u64 {
        (end..self.kept.end.swap(end, Relaxed)).map(|bin| store.discard(self.take(bin))).sum()
    }

    /// The bytes that each bin was given, kept or not.
    pub fn sizes(&self) -> Vec<u64> {
        self.bins.iter().map(|bin| bin.lock().unwrap().bytes).collect()
    }

    pub fn take(&self, bin: usize) -> Pile {
        mem::take(&mut self.bins[bin].lock().unwrap().pile)
    }

    /// Returns how many of the bytes were kept.
    fn append(&self, index: usize, records: &[u8], store: &Store) -> u64 {
        let mut bin = self.bins[index].lock().unwrap();
        bin.bytes += records.len() as u64;
        if !self.kept().contains(&index) {
            return 0;
        }
        store.append(&mut bin.pile, records);
        records.len() as u64
    }
}

/// What one thread needs to fill bins.
pub struct Binner {
    scan: Box<AnchorScan>,
    gathered: Vec<[u8; GATHERING_ROOM]>,
    filled: Vec<u16>,
}

impl Binner {
    pub fn new() -> Self {
        Self { scan: AnchorScan::new(), gathered: vec![[0; _]; BINS], filled: vec![0; BINS] }
    }

    /// Deals out the sequences of a plain part, and returns the bytes that the bins have kept.
    pub fn add(&mut self, mut part: &[u8], packing: Packing, bins: &Bins, store: &Store) -> u64 {
        let (mut chunk, mut kept, mut alone) = (ReadChunk::default(), 0, [0; record::room(CHUNK_BASES)]);
        let mut anchors = Vec::new();
        let bin_of = |key: u32| (key >> (u32::BITS - BIN_BITS)) as usize;
        while chunk.read_whole(&mut part, packing).expect(OUR_PART) {
            cpu::fastest(
                #[inline(always)]
                || {
                    self.scan.scan(&chunk.packed);
                    // All of a chunk's places are found first, so that their cache misses overlap.
                    anchors.clear();
                    for sequence in chunk.sequences() {
                        if record::has_anchor(sequence) {
                            let at = self.scan.anchor_at(sequence);
                            let bin = bin_of(record::key(sequence, at));
                            let place = self.gathered[bin].as_ptr().wrapping_add(self.filled[bin].into());
                            cpu::prefetch(place);
                            cpu::prefetch(place.wrapping_add(record::room(sequence.length)));
                            anchors.push((sequence.start..sequence.start + sequence.length, at, bin));
                        } else {
                            record::write(sequence, 0, &mut alone);
                            let record = Record::first(&alone).expect("it is whole");
                            kept += bins.append(bin_of(record.key()), record.bytes, store);
                        }
                    }
                    for &(Range { start, end }, at, bin) in &anchors {
                        let sequence = Sequence {
                            packed: &chunk.packed,
                            start,
                            length: end - start,
                            is_continued: false,
                        };
                        let (gathered, mut filled) = (&mut self.gathered[bin], usize::from(self.filled[bin]));
                        filled += record::write(sequence, at, &mut gathered[filled..]);
                        if filled >= GATHERED_BYTES {
                            kept += bins.append(bin, &gathered[..mem::take(&mut filled)], store);
                        }
                        self.filled[bin] = filled as u16;
                    }
                },
            );
        }
        for (bin, filled) in self.filled.iter_mut().enumerate().filter(|(_, filled)| **filled > 0) {
            kept += bins.append(bin, &self.gathered[bin][..mem::take(filled).into()], store);
        }
        kept
    }
}

/// Whether most of a plain part's bases, to judge by its start, are in sequences that have no anchor. Such are long reads.
pub fn gains_nothing(mut part: &[u8], packing: Packing) -> bool {
    let (mut chunk, mut bases) = (ReadChunk::default(), [0; 2]);
    for _ in 0..CHUNKS_SAMPLED {
        if chunk.read_whole(&mut part, packing).expect(OUR_PART) {
            chunk.sequences().for_each(|it| bases[usize::from(record::has_anchor(it))] += it.length);
        }
    }
    bases[0] > bases[1]
}
