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
    sync::{Mutex, MutexGuard},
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
const GROUPS: usize = 16;
const GROUP_BINS: usize = BINS / GROUPS;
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
    blocks: Mutex<Blocks>,
    /// A file is written without the lock on `blocks`, so that the other threads go on.
    files: [Mutex<GroupFile>; GROUPS],
    block_bytes: usize,
    scratch: &'a Scratch,
    spilled_bytes_max: u64,
}

/// One thread's way into the bins.
pub struct Filler<'a, 'scratch> {
    bins: &'a Bins<'scratch>,
    /// The bins' range, when it last looked.
    buckets: Range<u32>,
    /// The block that it is filling for each bin.
    filling: Box<[Vec<u8>; BINS]>,
    /// Whether it has a block for each bin in the memory of a borrowed core.
    has_own_memory: bool,
}

/// The blocks in memory that no thread is filling.
struct Blocks {
    buckets: Range<u32>,
    held: [Held; GROUPS],
    /// How many more blocks the memory has room for, and those that are empty again.
    blocks_left: usize,
    spare_blocks: Vec<Vec<u8>>,
    spilled_bytes: u64,
    fillers: u32,
}

/// The blocks of each of a group's bins.
type Held = [Vec<Vec<u8>>; GROUP_BINS];

/// What a group has spilled.
struct GroupFile {
    /// Each bin's blocks, with their offsets in the file.
    spilled: [VecDeque<(u64, CheckedBlock)>; GROUP_BINS],
    file: Option<ScratchFile>,
    bytes: u64,
}

impl<'a> Bins<'a> {
    /// `expected_bytes` is a guess at what the records of all buckets take. No more than that is spilled.
    pub fn new(buckets: Range<u32>, expected_bytes: u64, memory_bytes: usize, scratch: &'a Scratch) -> Self {
        // Blocks that are not yet full waste an eighth of the memory at most. Few of them mean few allocations.
        let block_bytes = (expected_bytes / 2).min(memory_bytes as u64 / 8) as usize / BINS;
        let block_bytes = block_bytes.clamp(BLOCK_BYTES.start, BLOCK_BYTES.end);
        let blocks = Blocks {
            buckets,
            held: [const { [const { Vec::new() }; _] }; _],
            blocks_left: (memory_bytes / block_bytes).max(BINS + BINS / 4),
            spare_blocks: Vec::new(),
            spilled_bytes: 0,
            fillers: 0,
        };
        let files = [const { Mutex::new(GroupFile::new()) }; _];
        Self { blocks: Mutex::new(blocks), files, block_bytes, scratch, spilled_bytes_max: expected_bytes }
    }

    /// The first is for the task's own core.
    pub fn filler(&self) -> Filler<'_, 'a> {
        let mut blocks = self.blocks();
        let has_own_memory = blocks.fillers > 0;
        blocks.fillers += 1;
        blocks.blocks_left += if has_own_memory { BINS } else { 0 };
        let filling = Box::new([const { Vec::new() }; _]);
        Filler { bins: self, buckets: blocks.buckets.clone(), filling, has_own_memory }
    }

    /// The buckets of each bin that is in range.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> + use<> {
        let Range { start, end } = self.blocks().buckets;
        (start >> BIN_BITS..end.div_ceil(1 << BIN_BITS))
            .map(move |bin| start.max(bin << BIN_BITS)..end.min((bin + 1) << BIN_BITS))
    }

    /// Hands over the bin that has these buckets, in no order. Every filler must have finished.
    #[inline(always)]
    pub fn take(
        &self,
        buckets: Range<u32>,
        mut each: impl FnMut(SuperKmer, u64) -> io::Result<()>,
    ) -> Result<(), Fault> {
        let bin = (buckets.start >> BIN_BITS) as usize;
        let (mut held, mut block) =
            (mem::take(&mut self.blocks().held[bin / GROUP_BINS][bin % GROUP_BINS]), Vec::new());
        while held.pop().map(|next| block = next).is_some()
            || self.file(bin / GROUP_BINS).pop(bin % GROUP_BINS, &mut block)?
        {
            // With these, two words can be loaded at the start of any record, and nowhere after the last.
            block.extend([0; size_of::<u64>()]);
            let mut records = &block[..];
            while let Some(&record) = records.first_chunk() {
                let record = u128::from_le_bytes(record);
                let (super_kmer, weight) = decode(record, bin);
                each(super_kmer, weight)?;
                records = &records[record_bytes(record as u64)..];
            }
        }
        Ok(())
    }

    /// Takes one block's memory. The vector may have old bytes, or no capacity yet.
    fn allocate(&self) -> io::Result<Vec<u8>> {
        let mut blocks = self.blocks();
        if blocks.spare_blocks.is_empty() && blocks.blocks_left == 0 {
            blocks = self.make_room(blocks)?;
        }
        Ok(blocks.spare_blocks.pop().unwrap_or_else(|| {
            blocks.blocks_left = blocks.blocks_left.saturating_sub(1);
            Vec::new()
        }))
    }

    /// Spills the group that holds the most, so that a bin's blocks lie together on disk. If there is no room there, the
    /// last group is given up, and left to another scan.
    fn make_room<'b>(&'b self, mut blocks: MutexGuard<'b, Blocks>) -> io::Result<MutexGuard<'b, Blocks>> {
        if blocks.has_one_group() || blocks.spilled_bytes < self.spilled_bytes_max {
            let fullest =
                (0..GROUPS).max_by_key(|&group| count(&blocks.held[group])).expect("there are groups");
            let (mut held, mut emptied) = (blocks.take_group(fullest), Vec::new());
            drop(blocks);
            let outcome = self.file(fullest).spill(&mut held, self.scratch, &mut emptied);
            blocks = self.blocks();
            blocks.spilled_bytes += emptied.iter().map(|block| block.len() as u64).sum::<u64>();
            blocks.spare_blocks.append(&mut emptied);
            for (bin, unwritten) in (fullest * GROUP_BINS..).zip(held) {
                unwritten.into_iter().for_each(|block| blocks.hold(bin, block));
            }
            match outcome {
                Err(error) if is_full(&error) && !blocks.has_one_group() => {}
                outcome => return outcome.map(|()| blocks),
            }
        }
        let last = group_of(blocks.buckets.end - 1);
        blocks.buckets.end = ((last * GROUP_BINS) as u32) << BIN_BITS;
        blocks.blocks_left += count(&blocks.take_group(last));
        let given_back = mem::replace(&mut *self.file(last), GroupFile::new()).bytes;
        blocks.spilled_bytes = blocks.spilled_bytes.saturating_sub(given_back);
        Ok(blocks)
    }

    fn blocks(&self) -> MutexGuard<'_, Blocks> {
        self.blocks.lock().unwrap()
    }

    fn file(&self, group: usize) -> MutexGuard<'_, GroupFile> {
        self.files[group].lock().unwrap()
    }
}

impl Filler<'_, '_> {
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

    /// Hands in the blocks that it was filling, and makes room for them in the task's own memory.
    pub fn finish(self) -> io::Result<()> {
        (0..).zip(*self.filling).for_each(|(bin, block)| self.bins.blocks().hold(bin, block));
        (0..if self.has_own_memory { BINS } else { 0 }).try_for_each(|_| self.bins.allocate().map(drop))
    }

    #[inline(never)]
    fn start_block(&mut self, bin: usize) -> io::Result<()> {
        self.bins.blocks().hold(bin, mem::take(&mut self.filling[bin]));
        self.filling[bin] = self.bins.allocate()?;
        self.filling[bin].clear();
        self.filling[bin].reserve_exact(self.bins.block_bytes);
        self.buckets.end = self.bins.blocks().buckets.end;
        Ok(())
    }
}

impl Blocks {
    /// Keeps a block, unless its bin has been given up.
    fn hold(&mut self, bin: usize, block: Vec<u8>) {
        if !block.is_empty() && (bin as u32) << BIN_BITS < self.buckets.end {
            self.held[bin / GROUP_BINS][bin % GROUP_BINS].push(block);
        } else if block.capacity() > 0 {
            self.spare_blocks.push(block);
        }
    }

    fn take_group(&mut self, group: usize) -> Held {
        mem::replace(&mut self.held[group], [const { Vec::new() }; _])
    }

    fn has_one_group(&self) -> bool {
        group_of(self.buckets.start) == group_of(self.buckets.end - 1)
    }
}

impl GroupFile {
    const fn new() -> Self {
        Self { spilled: [const { VecDeque::new() }; _], file: None, bytes: 0 }
    }

    /// A block that could not be written is still held.
    fn spill(&mut self, held: &mut Held, scratch: &Scratch, emptied: &mut Vec<Vec<u8>>) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(scratch.file()?),
        };
        file.seek(SeekFrom::Start(self.bytes))?;
        let mut joined = Vec::new();
        for (held, spilled) in held.iter_mut().zip(&mut self.spilled) {
            while !held.is_empty() {
                let mut kept = held.len();
                joined.clear();
                while kept > 0 && joined.len() < WRITE_BYTES {
                    kept -= 1;
                    joined.extend_from_slice(&held[kept]);
                }
                spilled.push_back((self.bytes, CheckedBlock::write(&joined, file)?));
                self.bytes += joined.len() as u64;
                emptied.extend(held.drain(kept..));
            }
        }
        Ok(())
    }

    /// Replaces `block` with the next of a bin's in the file, if it has any left.
    fn pop(&mut self, bin: usize, block: &mut Vec<u8>) -> io::Result<bool> {
        let (Some(file), Some((offset, spilled))) = (&mut self.file, self.spilled[bin].pop_front()) else {
            return Ok(false);
        };
        file.seek(SeekFrom::Start(offset))?;
        spilled.read(file, block)?;
        if self.spilled.iter().all(VecDeque::is_empty) {
            self.file = None;
        }
        Ok(true)
    }
}

fn group_of(bucket: u32) -> usize {
    (bucket >> BIN_BITS) as usize / GROUP_BINS
}

fn count(held: &Held) -> usize {
    held.iter().map(Vec::len).sum()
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
