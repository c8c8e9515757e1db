//! From a window's bins to its parts.
//!
//! A *stripe* is a run of bins that one thread sorts and codes into a whole number of parts. Stripes, and the order within them,
//! follow from the window's sequences alone. So its parts are the same whatever the threads, the memory and the disk.

use std::{collections::BTreeMap, io, ops::Range, sync::Mutex};

use assay_program::PartWriter;

use super::{
    bins::{BIN_BITS, BINS},
    record::Record,
    store::{Pile, Store},
};
use crate::{Packing, cpu, format::part::GroupCoder};

/// A stripe then has eight bins or more, so that stripes, and their parts, differ little in size.
const STRIPES_MAX: u64 = BINS as u64 / 8;
/// A part is made of at most this many bytes of records. A notary takes 128 MiB, as packed and as unpacked.
const PART_RECORD_BYTES_MAX: u64 = 120 << 20;
const OFFSET_BITS: u32 = 22;
/// A pile of up to this size is sorted whole. A larger one is split first.
pub const SORTED_BYTES_MAX: u64 = 1 << OFFSET_BITS;
const PIECES: usize = 1 << u8::BITS;
/// How a pile that is too large is split, and then each piece that still is. The first two keep groups together. What is left
/// after them is a hot group, such as poly-G or an amplicon. The third keeps its loci together.
const SPLITS: [fn(Record) -> u8; 5] = [
    |record| (record.key() >> (24 - BIN_BITS)) as u8,
    |record| (record.key() >> (16 - BIN_BITS)) as u8,
    |record| (record.flank_hash() >> 24) as u8,
    |record| (record.hash() >> 16) as u8,
    |record| (record.hash() >> 8) as u8,
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stripe {
    pub bins: Range<usize>,
    /// The size of its records.
    pub bytes: u64,
    pub parts: u64,
}

/// Divides bins of these sizes so that they make about so many `parts`, with equal numbers of bases.
pub fn plan(sizes: &[u64], parts: u64) -> Vec<Stripe> {
    let total = u128::from(sizes.iter().sum::<u64>().max(1));
    let half_parts_in = |bytes: u64| (2 * u128::from(bytes) * u128::from(parts) / total) as u64;
    let (parts_each, mut stripes) = (parts.div_ceil(STRIPES_MAX), Vec::new());
    let (mut first, mut start, mut end) = (0, 0, 0);
    for (bin, &bytes) in sizes.iter().enumerate() {
        end += bytes;
        let [before, through] = [start, end].map(|bytes| half_parts_in(bytes).div_ceil(2));
        // It ends at the edge of a bin that is nearest to the end of its last part.
        let is_filled = sizes
            .get(bin + 1)
            .is_none_or(|next| through < parts && half_parts_in(end + next / 2) / 2 >= before + parts_each);
        if is_filled {
            let parts = (through - before).max((end - start).div_ceil(PART_RECORD_BYTES_MAX));
            stripes.push(Stripe { bins: first..bin + 1, bytes: end - start, parts });
            (first, start) = (bin + 1, end);
        }
    }
    stripes
}

/// Sorts piles, and gives their records in order.
pub struct Sorter<'a> {
    store: &'a Store,
    sorted_bytes_max: u64,
    /// What is left of the bin at hand, with the next pile last. Each comes with the number of splits behind it.
    waiting: Vec<(Pile, usize)>,
    /// The different records of a pile that no split can make smaller, and how often each is still to come.
    repeated: BTreeMap<Vec<u8>, u64>,
    records: Vec<u8>,
    /// For each of `records`: the rest of its key, some hash, and its offset.
    order: Vec<u64>,
    given: usize,
}

impl<'a> Sorter<'a> {
    pub fn new(store: &'a Store, sorted_bytes_max: u64) -> Self {
        let (waiting, repeated, records, order, given) = Default::default();
        Self { store, sorted_bytes_max, waiting, repeated, records, order, given }
    }

    /// Codes the bins that `piles` yields into the stripe's parts. `emit` gets each with the size of its records.
    pub fn code(
        mut self,
        stripe: &Stripe,
        mut piles: impl Iterator<Item = Pile>,
        packing: Packing,
        mut emit: impl FnMut(Vec<u8>, u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut coded = 0;
        for number in 1..=stripe.parts {
            let (start, end) =
                (coded, (u128::from(stripe.bytes) * u128::from(number) / u128::from(stripe.parts)) as u64);
            let part = Mutex::new(Vec::new());
            let keep = |_, bytes| {
                *part.lock().unwrap() = bytes;
                Ok(())
            };
            let mut writer = PartWriter::new(usize::MAX, &keep);
            let mut coder = GroupCoder::new(packing, PART_RECORD_BYTES_MAX as usize, &mut writer);
            while coded < end {
                while self.given == self.order.len() {
                    self.sort_next(&mut piles)?;
                    coder.end_group()?;
                }
                coded += self.give(&mut coder, end - coded)?;
            }
            coder.finish()?;
            writer.flush()?;
            drop(writer);
            if coded > start {
                emit(part.into_inner().unwrap(), coded - start)?;
            }
        }
        Ok(())
    }

    /// Passes on sorted records until they are used up or have reached `bytes_max`, and returns their size.
    fn give(&mut self, coder: &mut GroupCoder, bytes_max: u64) -> io::Result<u64> {
        const PREFETCHED: usize = 8;
        let (key_of, mut bytes) = (|entry: u64| entry >> (u32::BITS + BIN_BITS), 0);
        while let Some(&entry) = self.order.get(self.given).filter(|_| bytes < bytes_max) {
            if let Some(&later) = self.order.get(self.given + PREFETCHED) {
                cpu::prefetch(self.records.as_ptr().wrapping_add(offset_of(later)));
                cpu::prefetch(self.records.as_ptr().wrapping_add(offset_of(later) + 48));
            }
            let record = record_at(&self.records, entry);
            coder.push(record.sequence, record.anchor())?;
            bytes += record.bytes.len() as u64;
            self.given += 1;
            if self.order.get(self.given).is_some_and(|&next| key_of(next) != key_of(entry)) {
                coder.end_group()?;
            }
        }
        Ok(bytes)
    }

    /// Takes one step towards the next sorted records. It may yield none.
    fn sort_next(&mut self, piles: &mut impl Iterator<Item = Pile>) -> io::Result<()> {
        self.records.clear();
        if self.repeated.is_empty() {
            let (pile, splits) =
                self.waiting.pop().unwrap_or_else(|| (piles.next().expect("bytes are due"), 0));
            if self.store.bytes(&pile) <= self.sorted_bytes_max {
                self.store.drain(pile, &mut self.records, |_| {})?;
            } else {
                self.split(pile, splits)?;
            }
        }
        while (self.records.len() as u64) < self.sorted_bytes_max / 2
            && let Some(mut first) = self.repeated.first_entry()
        {
            self.records.extend_from_slice(first.key());
            *first.get_mut() -= 1;
            if *first.get() == 0 {
                first.remove();
            }
        }
        self.sort();
        Ok(())
    }

    fn split(&mut self, pile: Pile, splits: usize) -> io::Result<()> {
        let mut pieces = Vec::from_iter((0..PIECES).map(|_| Pile::default()));
        self.store.drain(pile, &mut self.records, |records| {
            let mut used = 0;
            for record in Record::all(records) {
                used += record.bytes.len();
                if let Some(piece_of) = SPLITS.get(splits) {
                    self.store.append(&mut pieces[usize::from(piece_of(record))], record.bytes);
                } else if let Some(times) = self.repeated.get_mut(record.bytes) {
                    *times += 1;
                } else {
                    self.repeated.insert(record.bytes.into(), 1);
                }
            }
            records.drain(..used);
        })?;
        let pieces = pieces.into_iter().rev().filter(|piece| self.store.bytes(piece) > 0);
        self.waiting.extend(pieces.map(|piece| (piece, splits + 1)));
        Ok(())
    }

    fn sort(&mut self) {
        let (records, mut offset) = (&self.records, 0);
        self.given = 0;
        self.order.clear();
        for record in Record::all(records) {
            let hash = u64::from(record.head_hash() >> (OFFSET_BITS - BIN_BITS));
            self.order.push(u64::from(record.key()) << (u32::BITS + BIN_BITS) | hash << OFFSET_BITS | offset);
            offset += record.bytes.len() as u64;
        }
        self.order.sort_unstable();
        // Offsets depend on the threads' timing, so they must not break ties.
        for tied in self.order.chunk_by_mut(|one, other| (one ^ other) >> OFFSET_BITS == 0) {
            tied.sort_unstable_by_key(|&entry| record_at(records, entry).bytes);
        }
    }
}

fn offset_of(entry: u64) -> usize {
    entry as usize & ((1 << OFFSET_BITS) - 1)
}

#[inline(always)]
fn record_at(records: &[u8], entry: u64) -> Record<'_> {
    Record::first(&records[offset_of(entry)..]).expect("it was whole when it was sorted")
}
