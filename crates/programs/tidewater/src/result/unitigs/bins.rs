//! Records of any total size, handed back by ranges of keys in *batches* that fit in memory: a distribution sort.
//!
//! A record is up to 255 words, and its lowest byte says how many. Threads put records into [`Bins`] through an
//! [`Outbox`] each. A thread takes a whole bin as a [`Queue`], which splits it further if it is too large for a batch.

use std::{io, ops::Range, sync::Mutex};

use assay_program::Fault;

use super::disk::{Address, Disk, TRAILER_WORDS};
use crate::format::require;

/// The bits of a record's first word that hold its length.
pub const LENGTH_BITS: u32 = 8;
/// A bin is split into at most so many at once. Each takes a page of memory.
pub const SPLIT_WAYS_MAX: usize = 64;

/// The records in some words.
#[inline(always)]
pub fn records(mut words: &[u64]) -> impl Iterator<Item = &[u64]> {
    std::iter::from_fn(move || words.split_off(..usize::from(*words.first()? as u8)))
}

/// The disk, and how much of it is held in memory at once.
pub struct Store {
    pub disk: Disk,
    pub batch_words_max: usize,
}

/// Records in no order: a list of pages, and the page that is being filled.
#[derive(Default)]
struct Bin {
    last_page: Option<Address>,
    filling: Vec<u64>,
    words: u64,
    records: u64,
}

impl Bin {
    #[inline]
    fn append(&mut self, words: &[u64], records: u64, disk: &Disk) -> io::Result<()> {
        if self.filling.len() + words.len() + TRAILER_WORDS > self.filling.capacity() {
            self.make_room(words.len(), disk)?;
        }
        self.filling.extend_from_slice(words);
        self.words += words.len() as u64;
        self.records += records;
        Ok(())
    }

    fn make_room(&mut self, words: usize, disk: &Disk) -> io::Result<()> {
        if self.filling.len() + words + TRAILER_WORDS > disk.page_words {
            self.last_page = Some(disk.extend_list(self.last_page, &mut self.filling)?);
        }
        self.filling.reserve_exact(disk.page_words - self.filling.len());
        Ok(())
    }

    /// Appends one page after another to `into`, and calls `each` after every one.
    fn read(
        self,
        disk: &Disk,
        into: &mut Vec<u64>,
        mut each: impl FnMut(&mut Vec<u64>) -> io::Result<()>,
    ) -> io::Result<()> {
        into.extend(self.filling);
        each(into)?;
        let mut next = self.last_page;
        while let Some(page) = next {
            next = disk.read(page, into)?;
            each(into)?;
        }
        self.last_page.into_iter().for_each(|last| disk.free_list(last));
        Ok(())
    }
}

/// A bin for each of some equal ranges of keys, whose width is a power of two.
pub struct Bins<'a> {
    store: &'a Store,
    width_bits: u32,
    bins: Vec<Mutex<Bin>>,
}

impl<'a> Bins<'a> {
    /// At most `count` bins, for the keys below `keys`.
    pub fn new(store: &'a Store, count: usize, keys: u64) -> Self {
        let width = keys.div_ceil(count as u64).next_power_of_two();
        let bins = (0..keys.div_ceil(width).max(1)).map(|_| Mutex::default()).collect();
        Self { store, width_bits: width.ilog2(), bins }
    }

    pub fn records(&self) -> u64 {
        self.bins.iter().map(|bin| bin.lock().unwrap().records).sum()
    }

    pub fn words(&self) -> u64 {
        self.bins.iter().map(|bin| bin.lock().unwrap().words).sum()
    }

    pub fn outbox(&self) -> Outbox<'_> {
        let slot_words = (self.store.batch_words_max / self.bins.len()).min(self.store.disk.page_words / 8);
        let slots = vec![0; slot_words * self.bins.len()];
        Outbox { bins: self, slot_words, slots, fills: vec![Fill::default(); self.bins.len()] }
    }

    /// Empties one bin after another. Whatever is put in a bin after its turn stays there.
    pub fn take_each(&self) -> impl ExactSizeIterator<Item = Queue<'a>> {
        self.bins.iter().enumerate().map(|(index, bin)| {
            let start = (index as u64) << self.width_bits;
            let pending = vec![(start, std::mem::take(&mut *bin.lock().unwrap()))];
            Queue { store: self.store, pending, end: start + (1 << self.width_bits) }
        })
    }
}

/// One thread's records on their way to [`Bins`]. It gathers several for a bin before it takes that bin's lock.
pub struct Outbox<'a> {
    bins: &'a Bins<'a>,
    slot_words: usize,
    slots: Vec<u64>,
    fills: Vec<Fill>,
}

#[derive(Clone, Copy, Default)]
struct Fill {
    words: u16,
    records: u16,
}

impl Outbox<'_> {
    #[inline(always)]
    pub fn push(&mut self, key: u64, record: &[u64]) -> io::Result<()> {
        let index = (key >> self.bins.width_bits) as usize;
        let fill = &mut self.fills[index];
        if usize::from(fill.words) + record.len() > self.slot_words {
            return self.deliver(index, Some(record));
        }
        let room = &mut self.slots[index * self.slot_words + usize::from(fill.words)..];
        // Most chains have this length, and a copy of known length needs no call.
        match record.as_array::<3>() {
            Some(&short) => *room.first_chunk_mut().expect("it fits") = short,
            None => room[..record.len()].copy_from_slice(record),
        }
        fill.words += record.len() as u16;
        fill.records += 1;
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        for index in 0..self.fills.len() {
            if self.fills[index].records > 0 {
                self.deliver(index, None)?;
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn deliver(&mut self, index: usize, also: Option<&[u64]>) -> io::Result<()> {
        let disk = &self.bins.store.disk;
        let fill = std::mem::take(&mut self.fills[index]);
        let mut bin = self.bins.bins[index].lock().unwrap();
        bin.append(&self.slots[index * self.slot_words..][..fill.words.into()], fill.records.into(), disk)?;
        also.map_or(Ok(()), |record| bin.append(record, 1, disk))
    }
}

/// One thread's records of a range of keys. More may be added for keys that it has not reached yet.
pub struct Queue<'a> {
    store: &'a Store,
    /// Bins with their first keys, descending. Each reaches up to the one before it.
    pending: Vec<(u64, Bin)>,
    end: u64,
}

impl<'a> Queue<'a> {
    /// An empty queue for the keys below `keys`, which is a power of two.
    pub fn new(store: &'a Store, keys: u64) -> Self {
        Self { store, pending: vec![(0, Bin::default())], end: keys }
    }

    pub fn records(&self) -> u64 {
        self.pending.iter().map(|(_, bin)| bin.records).sum()
    }

    #[inline(always)]
    pub fn accepts(&self, key: u64) -> bool {
        self.pending.last().is_some_and(|&(start, _)| (start..self.end).contains(&key))
    }

    pub fn push(&mut self, key: u64, record: &[u64]) -> io::Result<()> {
        let index = self.pending.partition_point(|&(start, _)| start > key);
        self.pending[index].1.append(record, 1, &self.store.disk)
    }

    /// Replaces `batch` with all records of the next range of keys, and returns that range. `key_of` is given a record,
    /// and the least that its key can be.
    pub fn pop(
        &mut self,
        batch: &mut Vec<u64>,
        key_of: impl Fn(&[u64], u64) -> u64,
    ) -> Result<Option<Range<u64>>, Fault> {
        let Store { disk, batch_words_max } = self.store;
        batch.clear();
        while let Some((start, bin)) = self.pending.pop() {
            let end = self.pending.last().map_or(self.end, |&(next, _)| next);
            if bin.words <= *batch_words_max as u64 {
                batch.reserve_exact(bin.words as usize + TRAILER_WORDS);
                bin.read(disk, batch, |_| Ok(()))?;
                return Ok(Some(start..end));
            }
            require(end - start > 1, "a k-mer is stored many times")?;
            let ways = (2 * bin.words / *batch_words_max as u64).next_power_of_two();
            let ways = ways.min(SPLIT_WAYS_MAX as u64).min(end - start);
            let width_bits = ((end - start) / ways).ilog2();
            let mut parts =
                Vec::from_iter((0..ways).map(|way| (start + (way << width_bits), Bin::default())));
            bin.read(disk, batch, |page| {
                for record in records(page) {
                    let way = (key_of(record, start) - start) >> width_bits;
                    parts[way as usize].1.append(record, 1, disk)?;
                }
                page.clear();
                Ok(())
            })?;
            self.pending.extend(parts.into_iter().rev());
        }
        Ok(None)
    }
}
