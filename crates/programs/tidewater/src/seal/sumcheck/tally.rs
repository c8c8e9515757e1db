//! What a notary adds up at intake for each cell.
//!
//! Each cell has its own tables, and those of all cells fit no cache. So super-k-mers wait in a bin for their cell. A full bin is
//! sorted by length, and a few super-k-mers of one length go side by side, so that their chains of multiplications overlap.

#![allow(unsafe_code)]

use std::{array::from_fn, marker::PhantomData, ops::Range};

use super::{
    field::{Basis, Field, Moduli, Residues, Vector},
    key::{BUCKET_SHIFT, Key, SIDES_SHIFT, WINDOW_BITS, checksum_key},
};
use crate::{
    cpu,
    job::reducer_of,
    kmer::{FLANK_MAX, Geometry, Kmer, SuperKmer},
};

const TABLE_BITS: usize = 7;
const WEIGHT_SHIFT: u32 = Kmer::BITS + 5;
const BIN: usize = 512;
/// How many vectors go side by side.
const CHAINS: usize = 4;
const LANES_MAX: usize = 2 * CHAINS;
/// Where each table begins among a key's factors.
const STEPS: usize = 0;
const FIRST_SIDES: usize = 16 * FLANK_MAX;
const LAST_SIDES: usize = FIRST_SIDES + 4;
const ZERO: usize = LAST_SIDES + 4;
const START: usize = ZERO + 4;
const FACTOR_BYTES: u64 = size_of::<Residues>() as u64;
/// A 1 in each quarter of a word.
const QUARTERS: u64 = 0x0001_0001_0001_0001;
/// The number of each quarter.
const NUMBERS: u64 = 0x0003_0002_0001_0000;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct CellTally {
    /// The extension of the counts, at the key's point.
    pub value: Residues,
    pub kmers: u64,
    pub halves: u64,
    pub checksum: u128,
}

/// A key, laid out for tallying.
pub struct Tables {
    pub field: Field,
    first_bucket: u32,
    checksum_key: [u64; 2],
    /// - `START`: for a k-mer with no foreign side, a table for every few of its other bits.
    /// - `STEPS`: from a k-mer at each place to the next, by the base that leaves and the one that enters.
    /// - `FIRST_SIDES` and `LAST_SIDES`: from a k-mer with no foreign side to one with these.
    factors: Vec<Residues>,
    /// The most that a super-k-mer in a bin may weigh. If that is over 1, the last table of `START` has the weights.
    weight_max: u64,
}

impl Tables {
    pub fn new(secret: &[u8; 32], buckets: &Range<u32>) -> Self {
        let Key { field, point, .. } = Key::derive(secret, buckets);
        let Basis::<TABLE_BITS>(mut start) =
            Basis::new(&field, &[&point[..SIDES_SHIFT], &point[BUCKET_SHIFT..]].concat());
        let (places, sides) =
            (field.basis(&point[WINDOW_BITS..SIDES_SHIFT]), field.basis(&point[SIDES_SHIFT..BUCKET_SHIFT]));
        let steps: [[_; 16]; FLANK_MAX] = from_fn(|place| {
            let bases = field.basis(&point[2 * place..][..2]);
            let before: [_; 4] = from_fn(|base| field.mul(bases[base], places[place]));
            let inverse = field.inverse(before.into_iter().fold(field.one, |all, it| field.mul(all, it)));
            let undo: [_; 4] =
                from_fn(|base| (1..4).fold(inverse, |all, other| field.mul(all, before[base ^ other])));
            from_fn(|at| field.mul(undo[at % 4], field.mul(bases[at / 4], places[place + 1])))
        });
        start[..1 << TABLE_BITS].iter_mut().for_each(|it| *it = field.mul(*it, sides[0]));
        let undo = field.inverse(sides[0]);
        let sides = [0, 1, 2, 3, 0, 0, 2, 2].map(|at| field.mul(sides[at], undo));
        let factors = [steps.as_flattened(), &sides, &[Residues::default(); 4], &start].concat();
        Self {
            field,
            first_bucket: buckets.start,
            checksum_key: checksum_key(secret, buckets),
            factors,
            weight_max: 1,
        }
    }

    /// For super-k-mers whose repeats have been counted. Each then takes one more multiplication.
    pub fn with_weights(mut self) -> Self {
        self.weight_max = 1 << TABLE_BITS;
        self.factors.extend((1..=self.weight_max).map(|weight| self.field.number(weight)));
        self
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.factors[..])
    }

    pub fn add(&self, a: CellTally, b: CellTally) -> CellTally {
        let (kmers, checksum) = (a.kmers.saturating_add(b.kmers), a.checksum.wrapping_add(b.checksum));
        CellTally {
            value: self.field.add(a.value, b.value),
            kmers,
            halves: a.halves.saturating_add(b.halves),
            checksum,
        }
    }
}

/// A super-k-mer in two words: its head and length, and its tail and bucket.
#[derive(Clone, Copy, Default)]
pub struct Packed(u64, u64);

impl Packed {
    #[inline(always)]
    pub fn of(SuperKmer { bucket, head, more, tail }: SuperKmer) -> Self {
        Self(head.0 | u64::from(more) << Kmer::BITS, tail | u64::from(bucket) << WINDOW_BITS)
    }

    #[inline(always)]
    fn more(self) -> usize {
        (self.0 >> Kmer::BITS) as usize % 32
    }

    #[inline(always)]
    fn weight(self) -> u64 {
        (self.0 >> WEIGHT_SHIFT) + 1
    }

    /// The sum of its k-mers' halves.
    #[inline(always)]
    fn halves(self) -> u64 {
        let (more, foreign) = (self.more() as u64, u64::from((self.0 >> SIDES_SHIFT & 3).count_ones()));
        2 * (more + 1) - foreign.min(more + 1)
    }

    /// No cryptographic hash: only speed rests on it.
    #[inline(always)]
    pub fn checksum(self, key: [u64; 2]) -> u128 {
        let fold = |a: u64, b: u64| {
            let product = u128::from(a) * u128::from(b);
            product as u64 ^ (product >> 64) as u64
        };
        fold(fold((self.0 % (1 << WEIGHT_SHIFT)) ^ key[0], self.1 ^ key[1]), key[0] | 1).into()
    }
}

/// The offsets in bytes of a super-k-mer's factors, four to a word.
#[derive(Clone, Copy, Default)]
struct Offsets {
    start: [u64; 3],
    steps: [u64; FLANK_MAX / 4],
    /// Of its first k-mer, and of its last.
    sides: [u16; 2],
}

pub struct CellTallier<'a, V> {
    tables: &'a [Tables],
    geometry: Geometry,
    /// The bins are no power of two apart, so that their ends do not compete for a few sets of the cache.
    bins: Vec<[Packed; BIN + 4]>,
    used: Vec<u16>,
    by_length: Box<[[Packed; BIN + 4]; 32]>,
    tallies: Vec<CellTally>,
    vector: PhantomData<V>,
}

impl<'a, V: Vector> CellTallier<'a, V> {
    pub fn new(tables: &'a [Tables], geometry: Geometry) -> Self {
        Self {
            tables,
            geometry,
            bins: vec![[Packed::default(); _]; tables.len()],
            used: vec![0; tables.len()],
            by_length: Box::new([[Packed::default(); _]; _]),
            tallies: vec![CellTally::default(); tables.len()],
            vector: PhantomData,
        }
    }

    #[inline(always)]
    pub fn add(&mut self, super_kmer: SuperKmer, weight: u64) {
        let cell = reducer_of(super_kmer.bucket, self.tables.len() as u32) as usize;
        self.add_to(cell, super_kmer, weight);
    }

    #[inline(always)]
    pub fn add_to(&mut self, cell: usize, super_kmer: SuperKmer, weight: u64) {
        if weight > self.tables[0].weight_max {
            return self.add_heavy(cell, Packed::of(super_kmer), weight);
        }
        let (bin, used) = (&mut self.bins[cell], usize::from(self.used[cell]) % BIN);
        bin[used] = Packed::of(super_kmer);
        bin[used].0 |= (weight - 1) << WEIGHT_SHIFT;
        cpu::prefetch(&bin[used + 4]);
        self.used[cell] += 1;
        if used == BIN - 1 {
            self.settle(cell);
        }
    }

    /// The tallies since the last call.
    pub fn take(&mut self) -> Vec<CellTally> {
        (0..self.tables.len()).for_each(|cell| self.settle(cell));
        std::mem::replace(&mut self.tallies, vec![CellTally::default(); self.tables.len()])
    }

    #[cold]
    fn add_heavy(&mut self, cell: usize, packed: Packed, weight: u64) {
        let tables = &self.tables[cell];
        let sums = cpu::fastest(
            #[inline(always)]
            || sum_all::<V>(&[packed], packed.more(), tables, self.geometry).sums(),
        );
        let value = tables.field.mul(tables.field.of_sums(sums), tables.field.number(weight));
        let checksum = packed.checksum(tables.checksum_key) * u128::from(weight);
        let kmers = weight.saturating_mul(packed.more() as u64 + 1);
        self.tallies[cell] = tables.add(
            self.tallies[cell],
            CellTally { value, kmers, halves: weight.saturating_mul(packed.halves()), checksum },
        );
    }

    #[inline(never)]
    fn settle(&mut self, cell: usize) {
        let (tables, by_length, geometry) = (&self.tables[cell], &mut *self.by_length, self.geometry);
        let bin = &self.bins[cell][..std::mem::take(&mut self.used[cell]).into()];
        let more = cpu::fastest(
            #[inline(always)]
            || {
                let (mut lengths, mut checksum, mut kmers, mut halves) = ([0; 32], 0, 0, 0);
                (0..32).for_each(|line| cpu::prefetch(bin.as_ptr().wrapping_add(4 * line)));
                for (at, &packed) in bin.iter().enumerate() {
                    cpu::prefetch(tables.factors.as_ptr().wrapping_add((4 * at).min(tables.factors.len())));
                    cpu::prefetch(bin.as_ptr().wrapping_add(at + 128));
                    by_length[packed.more()][lengths[packed.more()] % BIN] = packed;
                    lengths[packed.more()] += 1;
                    halves += packed.weight() * packed.halves();
                    kmers += packed.weight() * (packed.more() as u64 + 1);
                    checksum += packed.checksum(tables.checksum_key) * u128::from(packed.weight());
                }
                let mut sum = V::zero();
                for (more, (row, length)) in by_length.iter().zip(lengths).enumerate().take(FLANK_MAX + 1) {
                    sum = sum.plus(sum_all(&row[..length], more, tables, geometry));
                }
                CellTally { value: tables.field.of_sums(sum.sums()), kmers, halves, checksum }
            },
        );
        self.tallies[cell] = tables.add(self.tallies[cell], more);
    }
}

/// Spreads a number's lowest bits, so many to each quarter of a word, as offsets of factors.
#[inline(always)]
fn spread(number: u64, bits: usize) -> u64 {
    // SAFETY: the prototype is run only where there is BMI2.
    unsafe { std::arch::x86_64::_pdep_u64(number, ((1 << bits) - 1) * FACTOR_BYTES * QUARTERS) }
}

impl Offsets {
    #[inline(always)]
    fn set(&mut self, packed: Packed, more: usize, tables: &Tables, geometry: Geometry) {
        let head = Kmer::of_low_bits(packed.0.into());
        let (window, tail, sides) = (head.window(), packed.1, (head.0 >> SIDES_SHIFT) as usize);
        let (bucket, place) =
            ((tail >> WINDOW_BITS) - u64::from(tables.first_bucket), u64::from(head.place()));
        let start = bucket << SIDES_SHIFT | place << WINDOW_BITS | head.rotated_window(geometry);
        let last_table = ((tables.factors.len() - START) >> TABLE_BITS) - 1;
        let start = u128::from(start) | u128::from(packed.weight() - 1) << (TABLE_BITS * last_table);
        for (at, word) in self.start.iter_mut().enumerate() {
            let tables = (((4 * at as u64 * QUARTERS + NUMBERS) << TABLE_BITS) + START as u64 * QUARTERS)
                * FACTOR_BYTES;
            *word = tables + spread((start >> (4 * TABLE_BITS * at)) as u64, TABLE_BITS);
        }
        let first = (16 * (place * QUARTERS + NUMBERS) + STEPS as u64 * QUARTERS) * FACTOR_BYTES;
        for (at, word) in self.steps.iter_mut().enumerate() {
            if 4 * at < more {
                let bases = spread(window >> (8 * at), 2) | spread(tail >> (8 * at), 2) << 2;
                *word = first + 64 * at as u64 * QUARTERS * FACTOR_BYTES + bases;
            }
        }
        let sides = [FIRST_SIDES + if more == 0 { sides } else { sides & 1 }, LAST_SIDES + sides];
        self.sides = [(sides[0] as u64 * FACTOR_BYTES) as u16, (sides[1] as u64 * FACTOR_BYTES) as u16];
    }
}

/// The sum over all k-mers of some super-k-mers of one length.
#[inline(always)]
fn sum_all<V: Vector>(all: &[Packed], more: usize, tables: &Tables, geometry: Geometry) -> V {
    let (mut sum, moduli, mut lanes) = (V::zero(), V::moduli(&tables.field), [Offsets::default(); LANES_MAX]);
    for batch in all.chunks(CHAINS * V::WIDTH) {
        for (lane, &packed) in lanes.iter_mut().zip(batch) {
            lane.set(packed, more, tables, geometry);
        }
        for lane in &mut lanes[batch.len()..CHAINS * V::WIDTH] {
            lane.start[0] = ZERO as u64 * FACTOR_BYTES;
        }
        sum = sum.plus(sum_lanes(&lanes, more, tables, moduli));
    }
    sum
}

#[inline(always)]
fn sum_lanes<V: Vector>(lanes: &[Offsets; LANES_MAX], more: usize, tables: &Tables, moduli: Moduli<V>) -> V {
    // Without this the compiler may not unroll, and the values then leave their registers.
    macro_rules! factors {
        ($field:ident[$at:expr]) => {
            [factors!(0, $field[$at]), factors!(1, $field[$at]), factors!(2, $field[$at]), factors!(3, $field[$at])]
        };
        ($chain:literal, $field:ident[$at:expr]) => {
            V::load(
                #[inline(always)]
                |lane| {
                    let offset = bytemuck::cast_slice::<_, u16>(&lanes[$chain * V::WIDTH + lane].$field)[$at];
                    // SAFETY: the scan gives no place beyond the flank, and a bin has only its cell's buckets.
                    unsafe { *tables.factors.as_ptr().byte_add(offset.into()) }
                },
            )
        };
    }
    let mut values = factors!(start[0]);
    for table in 1..((tables.factors.len() - START) >> TABLE_BITS).min(12) {
        values = times(values, factors!(start[table]), moduli);
    }
    let mut sum = total(times(values, factors!(sides[0]), moduli));
    if more == 0 {
        return sum;
    }
    for step in 0..(more - 1).min(FLANK_MAX) {
        values = times(values, factors!(steps[step]), moduli);
        sum = sum.plus(total(values));
    }
    values = times(values, factors!(steps[more - 1]), moduli);
    sum.plus(total(times(values, factors!(sides[1]), moduli)))
}

#[inline(always)]
fn times<V: Vector>([a, b, c, d]: [V; CHAINS], by: [V; CHAINS], moduli: Moduli<V>) -> [V; CHAINS] {
    [a.times(by[0], moduli), b.times(by[1], moduli), c.times(by[2], moduli), d.times(by[3], moduli)]
}

#[inline(always)]
fn total<V: Vector>([a, b, c, d]: [V; CHAINS]) -> V {
    a.plus(b).plus(c.plus(d))
}
