//! Sorts records of one word or two whose high words are spread evenly, and any others more slowly.
//!
//! If there are many, one pass scatters the records into partitions that fit the cache. Two more put a partition in
//! order by its next bits, after which few neighbours are left to compare.

use std::ops::Range;

/// Up to here, comparing is faster.
const FEW: usize = 128;
/// 256 KiB, and as much again to scatter into.
const PARTITION_RECORDS_MAX: usize = 16_384;
const PARTITIONS_BITS_MAX: u32 = 11;
const DIGIT_BITS: u32 = 10;

pub trait Record: Copy + Default + Ord {
    fn high_word(self) -> u64;
}

impl Record for u64 {
    #[inline(always)]
    fn high_word(self) -> u64 {
        self
    }
}

impl Record for u128 {
    #[inline(always)]
    fn high_word(self) -> u64 {
        (self >> 64) as u64
    }
}

pub fn sort<R: Record>(records: &mut Vec<R>, spare: &mut Vec<R>) {
    if records.len() <= FEW {
        return records.sort_unstable();
    }
    spare.resize(records.len(), R::default());
    if crate::cpu::fastest(
        #[inline(always)]
        || sort_slice(records, spare),
    ) {
        std::mem::swap(records, spare);
    }
}

/// A stable sort by a few `bits` of the high words alone.
pub fn sort_by_bits<R: Record>(
    records: &mut Vec<R>,
    spare: &mut Vec<R>,
    sizes: &mut Vec<u32>,
    bits: Range<u32>,
) {
    let digits = 1 << bits.len();
    let digit = |record: R| (record.high_word() >> bits.start) as usize & (digits - 1);
    sizes.clear();
    sizes.resize(digits, 0);
    records.iter().for_each(|&record| sizes[digit(record)] += 1);
    spare.resize(records.len(), R::default());
    scatter(records, spare, sizes, digit);
    std::mem::swap(records, spare);
}

/// Returns whether the result is in `spare`.
#[inline(always)]
fn sort_slice<R: Record>(records: &mut [R], spare: &mut [R]) -> bool {
    if records.len() <= PARTITION_RECORDS_MAX {
        sort_partition(records, spare);
        return false;
    }
    let bits = (records.len().ilog2() - 11).min(PARTITIONS_BITS_MAX);
    let partition = scale(records, bits);
    let mut ends = vec![0; 1 << bits];
    records.iter().for_each(|&record| ends[partition(record)] += 1);
    scatter(records, spare, &mut ends, partition);
    let mut start = 0;
    for end in ends {
        sort_partition(&mut spare[start..end as usize], &mut records[..end as usize - start]);
        start = end as usize;
    }
    true
}

#[inline(always)]
fn sort_partition<R: Record>(records: &mut [R], spare: &mut [R]) {
    if records.len() <= FEW {
        return records.sort_unstable();
    }
    let prefix = scale(records, 2 * DIGIT_BITS);
    let (low, high) = (
        |record| prefix(record) % (1 << DIGIT_BITS),
        |record| (prefix(record) >> DIGIT_BITS) % (1 << DIGIT_BITS),
    );
    let (mut lows, mut highs) = ([0; 1 << DIGIT_BITS], [0; 1 << DIGIT_BITS]);
    for &record in &*records {
        lows[low(record)] += 1;
        highs[high(record)] += 1;
    }
    scatter(records, spare, &mut lows, low);
    scatter(spare, records, &mut highs, high);
    let mut at = 1;
    while at < records.len() {
        if records[at] < records[at - 1] {
            let ties = |record: &&R| prefix(**record) == prefix(records[at]);
            let start = at - records[..at].iter().rev().take_while(ties).count();
            at += records[at..].iter().take_while(ties).count();
            records[start..at].sort_unstable();
        }
        at += 1;
    }
}

/// Maps the records, in order, to numbers of so many bits.
#[inline(always)]
fn scale<R: Record>(records: &[R], bits: u32) -> impl Fn(R) -> usize + Copy + use<R> {
    let high = R::high_word;
    let (mut least, mut most) = (u64::MAX, 0);
    for &record in records {
        (least, most) = (least.min(high(record)), most.max(high(record)));
    }
    let shift = (64 - (most - least).leading_zeros()).saturating_sub(bits);
    move |record| ((high(record) - least) >> shift) as usize
}

/// A stable pass. It takes each partition's size in `partitions`, and leaves there where each partition ends.
#[inline(always)]
fn scatter<R: Record>(from: &[R], to: &mut [R], partitions: &mut [u32], partition: impl Fn(R) -> usize) {
    let mut start = 0;
    for size in partitions.iter_mut() {
        start += std::mem::replace(size, start);
    }
    for &record in from {
        let end = &mut partitions[partition(record)];
        to[*end as usize] = record;
        *end += 1;
    }
}
