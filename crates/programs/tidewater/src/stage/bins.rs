//! Where a mapper's super-k-mers wait between the scan and the sort: in *bins*, each a short range of buckets.
//!
//! A bin is small enough to be sorted within the cache, so nothing is ever merged. In a bin a super-k-mer takes 11 bytes
//! on average, against 16 in the sorter. What the memory cannot hold goes to disk once. Neighbouring bins form a *group*,
//! which has one scratch file, so the disk is given back bit by bit while the output grows.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Seek, SeekFrom},
    mem,
    ops::Range,
};

use assay_program::{Fault, Scratch, ScratchFile};

use crate::{
    cpu,
    kmer::{BUCKETS, Kmer, SuperKmer, dna::mask},
    sorter::CheckedBlock,
};

/// With 1,024 bins, the last lines of all stay in the cache together.
const BIN_BITS: u32 = 11;
const BIN_MASK: u32 = (1 << BIN_BITS) - 1;
const BINS: usize = (BUCKETS >> BIN_BITS) as usize;
const GROUP_BINS: usize = BINS / 16;
const BLOCK_BYTES: Range<usize> = 64..32 << 10;
/// Small blocks are joined into writes of about this length. Each write takes some memory until its file is dropped.
const WRITE_BYTES: usize = 128 << 10;
/// A record is a word, and then as many bytes as its tail needs. The word has these fields, from the low end.
const MORE_BITS: u32 = 5;
/// Marks a record that a weight follows.
const HEAVY: u64 = 1 << MORE_BITS;
const BUCKET_SHIFT: u32 = MORE_BITS + 1;
const HEAD_SHIFT: u32 = BUCKET_SHIFT + BIN_BITS;
/// The longest record, and a word to spare.
const SLACK_BYTES: usize = 24;

/// The super-k-mers of a range of buckets. If they outgrow the disk, the range shrinks.
pub struct Bins<'a> {
    buckets: Range<u32>,
    /// The block that each bin is filling.
    filling: Box<[Vec<u8>; BINS]>,
    groups: Vec<Group>,
    block_bytes: usize,
    /// How many more blocks the memory has room for, and those that are empty again.
    blocks_left: usize,
    spare_blocks: Vec<Vec<u8>>,
    scratch: &'a Scratch,
    spilled_bytes_max: u64,
}

/// The full blocks of some neighbouring bins.
struct Group {
    held: [Vec<Vec<u8>>; GROUP_BINS],
    /// Each with its offset in the file.
    spilled: [VecDeque<(u64, CheckedBlock)>; GROUP_BINS],
    file: Option<ScratchFile>,
    file_bytes: u64,
}

impl<'a> Bins<'a> {
    /// `expected_bytes` is a guess at what the records of all buckets take. No more than that is spilled.
    pub fn new(buckets: Range<u32>, expected_bytes: u64, memory_bytes: usize, scratch: &'a Scratch) -> Self {
        // Blocks that are not yet full waste an eighth of the memory at most. Few of them mean few allocations.
        let block_bytes = (expected_bytes / 2).min(memory_bytes as u64 / 8) as usize / BINS;
        let block_bytes = block_bytes.clamp(BLOCK_BYTES.start, BLOCK_BYTES.end);
        Self {
            buckets,
            filling: Box::new([const { Vec::new() }; _]),
            groups: (0..BINS / GROUP_BINS).map(|_| Group::new()).collect(),
            block_bytes,
            blocks_left: (memory_bytes / block_bytes).max(BINS + BINS / 4),
            spare_blocks: Vec::new(),
            scratch,
            spilled_bytes_max: expected_bytes,
        }
    }

    /// Keeps the super-k-mer if it is in range. No weight that the scan gives has over 16 bits.
    #[inline(always)]
    pub fn push(&mut self, super_kmer: SuperKmer, weight: u64) -> io::Result<()> {
        let SuperKmer { bucket, head, more, tail } = super_kmer;
        let bin = (bucket >> BIN_BITS) as usize % BINS;
        if !self.buckets.contains(&bucket) {
            return Ok(());
        }
        if self.filling[bin].capacity() - self.filling[bin].len() < SLACK_BYTES {
            self.start_block(bin)?;
        }
        let mut word = head.0 << HEAD_SHIFT | u64::from((bucket & BIN_MASK) << BUCKET_SHIFT | more);
        let mut rest = tail;
        if weight > 1 {
            word |= HEAVY;
            rest |= weight << (2 * more);
        }
        let block = &mut self.filling[bin];
        let end = block.len() + record_bytes(word);
        cpu::prefetch(block.as_ptr().wrapping_add(end + 96));
        block.extend_from_slice(&(u128::from(rest) << 64 | u128::from(word)).to_le_bytes());
        block.truncate(end);
        Ok(())
    }

    /// The buckets of each bin that is in range.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> + use<> {
        let Range { start, end } = self.buckets;
        (start >> BIN_BITS..end.div_ceil(1 << BIN_BITS))
            .map(move |bin| start.max(bin << BIN_BITS)..end.min((bin + 1) << BIN_BITS))
    }

    /// Hands over the bin that has these buckets, in no order. Bins must be taken in their order.
    #[inline(always)]
    pub fn take(
        &mut self,
        buckets: Range<u32>,
        mut each: impl FnMut(SuperKmer, u64) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let bin = (buckets.start >> BIN_BITS) as usize;
        let group = &mut self.groups[bin / GROUP_BINS];
        let mut block = mem::take(&mut self.filling[bin]);
        loop {
            // With these, two words can be loaded at the start of any record, and nowhere after the last.
            block.extend([0; size_of::<u64>()]);
            let mut records = &block[..];
            while let Some(&record) = records.first_chunk() {
                let record = u128::from_le_bytes(record);
                let (super_kmer, weight) = decode(record, bin);
                each(super_kmer, weight)?;
                records = &records[record_bytes(record as u64)..];
            }
            if !group.pop(bin % GROUP_BINS, &mut block)? {
                break;
            }
        }
        if (bin + 1).is_multiple_of(GROUP_BINS) {
            *group = Group::new();
        }
        Ok(())
    }

    #[inline(never)]
    fn start_block(&mut self, bin: usize) -> io::Result<()> {
        let full = mem::take(&mut self.filling[bin]);
        if !full.is_empty() {
            self.groups[bin / GROUP_BINS].held[bin % GROUP_BINS].push(full);
        }
        if self.spare_blocks.is_empty() && self.blocks_left == 0 {
            self.make_room()?;
        }
        self.filling[bin] = self.spare_blocks.pop().unwrap_or_else(|| {
            self.blocks_left = self.blocks_left.saturating_sub(1);
            Vec::with_capacity(self.block_bytes)
        });
        self.filling[bin].clear();
        Ok(())
    }

    /// Spills the group that holds the most, so that a bin's blocks lie together on disk. If there is no room there, the
    /// last group is given up, and left to another scan.
    fn make_room(&mut self) -> io::Result<()> {
        let group_of = |bucket: u32| (bucket >> BIN_BITS) as usize / GROUP_BINS;
        let last = group_of(self.buckets.end - 1);
        let is_alone = last == group_of(self.buckets.start);
        let spilled_bytes: u64 = self.groups.iter().map(|group| group.file_bytes).sum();
        if is_alone || spilled_bytes < self.spilled_bytes_max {
            let fullest = self.groups.iter_mut().max_by_key(|group| group.held_blocks());
            match fullest.expect("there are groups").spill(self.scratch, &mut self.spare_blocks) {
                Err(error) if is_full(&error) && !is_alone => {}
                outcome => return outcome,
            }
        }
        self.buckets.end = ((last * GROUP_BINS) as u32) << BIN_BITS;
        self.blocks_left += mem::replace(&mut self.groups[last], Group::new()).held_blocks();
        Ok(())
    }
}

impl Group {
    fn new() -> Self {
        Self {
            held: [const { Vec::new() }; _],
            spilled: [const { VecDeque::new() }; _],
            file: None,
            file_bytes: 0,
        }
    }

    fn held_blocks(&self) -> usize {
        self.held.iter().map(Vec::len).sum()
    }

    /// A block that could not be written is still held.
    fn spill(&mut self, scratch: &Scratch, emptied: &mut Vec<Vec<u8>>) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(scratch.file()?),
        };
        file.seek(SeekFrom::Start(self.file_bytes))?;
        let mut joined = Vec::new();
        for (held, spilled) in self.held.iter_mut().zip(&mut self.spilled) {
            while !held.is_empty() {
                let mut kept = held.len();
                joined.clear();
                while kept > 0 && joined.len() < WRITE_BYTES {
                    kept -= 1;
                    joined.extend_from_slice(&held[kept]);
                }
                spilled.push_back((self.file_bytes, CheckedBlock::write(&joined, file)?));
                self.file_bytes += joined.len() as u64;
                emptied.extend(held.drain(kept..));
            }
        }
        Ok(())
    }

    /// Replaces `block` with another of a bin's, if it has any left. Those on disk come in the file's order.
    fn pop(&mut self, bin: usize, block: &mut Vec<u8>) -> io::Result<bool> {
        if let Some(held) = self.held[bin].pop() {
            *block = held;
        } else if let (Some(file), Some((offset, spilled))) = (&mut self.file, self.spilled[bin].pop_front())
        {
            file.seek(SeekFrom::Start(offset))?;
            spilled.read(file, block)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

#[inline(always)]
fn record_bytes(word: u64) -> usize {
    // A weight takes the room of eight bases.
    let bases = word % HEAVY + (word & HEAVY) / 4;
    size_of::<u64>() + bases.div_ceil(4) as usize
}

#[inline(always)]
fn decode(record: u128, bin: usize) -> (SuperKmer, u64) {
    let word = record as u64;
    let rest = (record >> 64) as u64;
    let more = (word % HEAVY) as u32;
    let bucket = (bin as u32) << BIN_BITS | word as u32 >> BUCKET_SHIFT & BIN_MASK;
    let weight = if word & HEAVY == 0 { 1 } else { (rest >> (2 * more)) as u16 };
    (SuperKmer { bucket, head: Kmer(word >> HEAD_SHIFT), more, tail: rest & mask(more) }, weight.into())
}
