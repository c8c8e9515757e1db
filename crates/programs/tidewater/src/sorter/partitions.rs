//! Scatters records into partitions as they come, so that each partition can be sorted within the cache.
//!
//! Partitions take their pages from one buffer. That is all the memory that is touched, whatever their sizes.
//! Scattering them later would take a second buffer as large.

use std::ops::Range;

use super::radix;

const PAGE_RECORDS: usize = 64;
/// A partition should have from this many records to twice as many: up to 64 KiB.
const PARTITION_RECORDS: u64 = 2048;
/// The last lines of all partitions should stay in the cache together.
const PARTITIONS_MAX: u64 = 2048;

/// Unsorted records, divided by their highest bits. Each partition is a linked list of pages.
pub struct Partitions {
    /// A record's partition is its high word, less `least`, shifted.
    least: u64,
    shift: u32,
    /// Where each partition's next record goes. At a multiple of a page, it needs a new one.
    ends: Vec<u32>,
    pages: Vec<u128>,
    /// For each page, where its partition ended before it.
    earlier: Vec<u32>,
    /// The partitions before this one have been handed over.
    next: usize,
    spare: Vec<u128>,
}

impl Partitions {
    /// There is one partition until more are expected.
    pub fn new() -> Self {
        let (pages, earlier, spare) = Default::default();
        Self { least: 0, shift: 0, ends: vec![0], pages, earlier, next: 0, spare }
    }

    /// Prepares empty partitions for about so many records, spread evenly over a range of high words. Any others only
    /// take longer.
    pub fn expect(&mut self, records: usize, highs: Range<u64>) {
        assert!(self.pages.is_empty());
        let wanted = (records as u64 / PARTITION_RECORDS).clamp(1, PARTITIONS_MAX);
        let span = highs.end.saturating_sub(highs.start + 1);
        (self.least, self.shift) =
            (highs.start, (span / wanted).checked_ilog2().map_or(0, |bits| bits + 1).min(63));
        self.ends.resize((span >> self.shift) as usize + 1, 0);
        self.pages.reserve(records + self.ends.len() * PAGE_RECORDS);
    }

    /// How many records its pages could hold.
    #[inline(always)]
    pub fn size(&self) -> usize {
        self.pages.len()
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
        if !self.try_push(record) {
            let (partition, start) = (self.partition_of(record), self.pages.len());
            self.pages.extend_from_slice(&[record; PAGE_RECORDS]);
            self.earlier.push(std::mem::replace(&mut self.ends[partition], start as u32 + 1));
        }
    }

    /// Replaces `records` with the next partition that has any, sorted. After the last it leaves none, and can be
    /// filled again.
    pub fn refill(&mut self, records: &mut Vec<u128>) {
        records.clear();
        let Some(partition) = (self.next..self.ends.len()).find(|&partition| self.ends[partition] > 0) else {
            self.pages.clear();
            self.earlier.clear();
            self.next = 0;
            return;
        };
        let mut end = std::mem::take(&mut self.ends[partition]) as usize;
        while end > 0 {
            let page = (end - 1) / PAGE_RECORDS;
            records.extend_from_slice(&self.pages[page * PAGE_RECORDS..end]);
            end = self.earlier[page] as usize;
        }
        self.next = partition + 1;
        radix::sort(records, &mut self.spare);
    }

    #[inline(always)]
    fn partition_of(&self, record: u128) -> usize {
        let partition = ((record >> 64) as u64).saturating_sub(self.least) >> self.shift;
        partition.min(self.ends.len() as u64 - 1) as usize
    }
}
