//! Scatters records into partitions as they come, so that each partition can be sorted within the cache.
//!
//! Partitions take their pages from one buffer. That is all the memory that is touched, whatever their sizes.
//! Scattering them later would take a second buffer as large.

use std::{hint::select_unpredictable as select, ops::Range};

use super::{DIGIT_BITS, WEIGHT_BITS, radix};
use crate::cpu;

const PAGE_RECORDS: usize = 64;
/// A page is asked for so many pages before it is needed, which covers the wait for main memory.
const PAGES_AHEAD: usize = 4;
/// A partition should have from this many records to twice as many: up to 64 KiB.
const PARTITION_RECORDS: u64 = 2048;
/// The last pages of all partitions should stay in the cache together.
const PARTITIONS_MAX: u64 = 512;
/// The table that finds equal records stays within the second cache.
const SLOTS_MAX: usize = 1 << 16;
const SLOT_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
const DIGIT_MASK: u64 = (1 << DIGIT_BITS) - 1;
const WEIGHT_MASK: u64 = (1 << WEIGHT_BITS) - 1;

/// How a partition is put in order.
#[derive(Clone, Copy)]
pub enum Method {
    /// Most equal records are added up before the sort.
    ManyRepeats,
    FewRepeats,
    /// By all but so many low bits of their high words, and otherwise as they came.
    Above(u32),
}

/// Unsorted records, divided by their highest bits.
pub struct Partitions {
    /// A record's partition is its high word, less `least`, shifted.
    least: u64,
    shift: u32,
    /// Where each partition's next record goes. At a multiple of a page, it needs a new one.
    ends: Vec<u32>,
    /// Where each page of each partition starts.
    starts: Vec<Vec<u32>>,
    /// It keeps its length when it is emptied.
    pages: Vec<u128>,
    used: usize,
    /// The most pages that a partition has had.
    pages_most: usize,
    /// The partitions before this one have been handed over.
    next: usize,
    spare: Vec<u128>,
    /// For each hash, where the latest record that had it is.
    slots: Vec<u32>,
}

impl Partitions {
    /// There is one partition until more are expected.
    pub fn new() -> Self {
        let (pages, spare, slots) = Default::default();
        let (ends, starts) = (vec![0], vec![Vec::new()]);
        Self { least: 0, shift: 0, ends, starts, pages, used: 0, pages_most: 0, next: 0, spare, slots }
    }

    /// Prepares empty partitions for about so many records, spread evenly over a range of high words. Any others only
    /// take longer.
    pub fn expect(&mut self, records: usize, highs: Range<u64>) {
        assert_eq!(self.used, 0);
        let wanted = (records as u64 / PARTITION_RECORDS).clamp(1, PARTITIONS_MAX);
        let span = highs.end.saturating_sub(highs.start + 1);
        (self.least, self.shift) =
            (highs.start, (span / wanted).checked_ilog2().map_or(0, |bits| bits + 1).min(63));
        self.ends.resize((span >> self.shift) as usize + 1, 0);
        self.starts.resize(self.ends.len(), Vec::new());
        self.pages.reserve((records + self.ends.len() * PAGE_RECORDS).saturating_sub(self.pages.len()));
    }

    /// The memory that it needs, in records. The largest partition is copied to be sorted, and that takes as much again.
    pub fn size(&self) -> usize {
        self.pages.len() + 2 * self.pages_most * PAGE_RECORDS
    }

    /// Gives back the memory of partitions that are empty.
    pub fn shrink(&mut self) {
        (self.pages, self.spare, self.pages_most) = Default::default();
    }

    /// Adds a record, unless that takes a new page.
    #[inline(always)]
    pub fn try_push(&mut self, record: u128) -> bool {
        let partition = self.partition_of(record);
        let end = self.ends[partition] as usize;
        if end.is_multiple_of(PAGE_RECORDS) {
            return false;
        }
        (self.pages[end], self.ends[partition]) = (record, end as u32 + 1);
        true
    }

    pub fn push(&mut self, record: u128) {
        if self.try_push(record) {
            return;
        }
        let (partition, start) = (self.partition_of(record), self.used);
        self.used += PAGE_RECORDS;
        if self.pages.len() < self.used {
            self.pages.resize(self.used, 0);
        }
        (self.pages[start], self.ends[partition]) = (record, start as u32 + 1);
        self.starts[partition].push(start as u32);
        self.pages_most = self.pages_most.max(self.starts[partition].len());
        prefetch_page(&self.pages, start + PAGES_AHEAD * PAGE_RECORDS);
    }

    /// Replaces `records` with the next partition that has any, sorted. After the last it leaves none, and can be
    /// filled again.
    pub fn refill(&mut self, records: &mut Vec<u128>, method: Method) {
        let Some(partition) = (self.next..self.ends.len()).find(|&partition| self.ends[partition] > 0) else {
            records.clear();
            (self.used, self.next) = (0, 0);
            return;
        };
        self.next = partition + 1;
        if let Method::ManyRepeats = method {
            cpu::fastest(
                #[inline(always)]
                || self.gather(partition, records),
            );
        } else {
            self.copy_out(partition, records);
        }
        match method {
            Method::Above(bits) => {
                radix::sort_by_bits(records, &mut self.spare, &mut self.slots, bits..self.shift)
            }
            _ => radix::sort(records, &mut self.spare),
        }
    }

    /// Empties a partition into `records`.
    fn copy_out(&mut self, partition: usize, records: &mut Vec<u128>) {
        let (starts, end) = (&mut self.starts[partition], std::mem::take(&mut self.ends[partition]) as usize);
        records.clear();
        for (page, &start) in starts.iter().enumerate() {
            if let Some(&ahead) = starts.get(page + PAGES_AHEAD) {
                prefetch_page(&self.pages, ahead as usize);
            }
            records.extend(&self.pages[start as usize..end.min(start as usize + PAGE_RECORDS)]);
        }
        starts.clear();
    }

    /// Empties a partition into `records`, and adds up most of its equal ones on the way.
    ///
    /// At the usual coverage over half of all records are repeats, and sorting those costs the most, in branches that
    /// cannot be guessed. This has no such branch. A repeat that it misses is added up after the sort.
    #[inline(always)]
    fn gather(&mut self, partition: usize, records: &mut Vec<u128>) {
        let (starts, end) = (&self.starts[partition][..], std::mem::take(&mut self.ends[partition]) as usize);
        starts.iter().take(PAGES_AHEAD).for_each(|&start| prefetch_page(&self.pages, start as usize));
        let records_max = starts.len() * PAGE_RECORDS;
        records.resize(records_max, 0);
        self.slots.clear();
        self.slots.resize((2 * records_max).next_power_of_two().min(SLOTS_MAX), 0);
        let shift = 64 - self.slots.len().ilog2();
        let (kept, slots, mut length) = (&mut records[..], &mut self.slots[..], 0);
        for (page, &start) in starts.iter().enumerate() {
            if let Some(&ahead) = starts.get(page + PAGES_AHEAD) {
                prefetch_page(&self.pages, ahead as usize);
            }
            for &record in &self.pages[start as usize..end.min(start as usize + PAGE_RECORDS)] {
                let (high, low) = ((record >> 64) as u64, record as u64);
                let hash = (high ^ low >> DIGIT_BITS).wrapping_mul(SLOT_FACTOR);
                let slot = &mut slots[(hash >> shift) as usize];
                let at = *slot as usize;
                let (other_high, other_low) = ((kept[at] >> 64) as u64, kept[at] as u64);
                // Only a weight's lowest digits are added here. If they carry, the sum differs from the record.
                let sum = other_low.wrapping_add(low & DIGIT_MASK);
                let low_differs = ((other_low ^ low) | (sum ^ low) | (low & WEIGHT_MASK)) >> DIGIT_BITS;
                let is_repeat = ((other_high ^ high) | low_differs == 0) & (at < length);
                let to = select(is_repeat, at, length);
                kept[to] = u128::from(high) << 64 | u128::from(select(is_repeat, sum, low));
                *slot = to as u32;
                length += usize::from(!is_repeat);
            }
        }
        records.truncate(length);
        self.starts[partition].clear();
    }

    #[inline(always)]
    fn partition_of(&self, record: u128) -> usize {
        let partition = ((record >> 64) as u64).saturating_sub(self.least) >> self.shift;
        partition.min(self.ends.len() as u64 - 1) as usize
    }
}

#[inline(always)]
fn prefetch_page(pages: &[u128], start: usize) {
    for line in 0..PAGE_RECORDS / 4 {
        cpu::prefetch(pages.as_ptr().wrapping_add(start + 4 * line));
    }
}
