//! The super-k-mers of the frame that is being written.
//!
//! They have an array for each field. So whatever does not depend on the bits before it is worked out in vector code, and
//! little is left for the loop that writes them.

use std::hint::select_unpredictable as select;

use super::{FRAME_SUPER_KMERS_MAX, SAVING_MIN};
use crate::{
    format::{shape::ShapeCode, variant::Flanks},
    kmer::{Geometry, Kmer, SuperKmer},
};

/// The length of each array. The padding keeps them from competing for the same sets of the cache.
const COLUMN: usize = FRAME_SUPER_KMERS_MAX + 40;
/// A body has its length above its bits.
const BODY_BITS_MAX: u32 = 56;

#[repr(C, align(64))]
pub struct Pending {
    /// The [fields](SuperKmer::split_key) of each one's sorting key.
    heads: [u64; COLUMN],
    rests: [u64; COLUMN],
    pub weights: [u64; COLUMN],
    /// The shape and further bases of each, as they are written. A variant's has only its shape.
    bodies: [u64; COLUMN],
    flanks: [[u64; COLUMN]; 4],
    pub buckets: [u32; COLUMN],
    is_variant: [bool; COLUMN],
    pub length: usize,
    /// Where each run starts, where each variant is, and each heavy super-k-mer. Each list ends with the length.
    pub places: [Vec<usize>; 3],
}

impl Pending {
    pub fn new() -> Box<Self> {
        Box::new(Self {
            heads: [0; _],
            rests: [0; _],
            weights: [0; _],
            bodies: [0; _],
            flanks: [[0; _]; _],
            buckets: [0; _],
            is_variant: [false; _],
            length: 0,
            places: Default::default(),
        })
    }

    #[inline(always)]
    pub fn push(&mut self, sort_key: u128, weight: u64) {
        let at = self.length;
        (self.buckets[at], self.heads[at], self.rests[at]) = SuperKmer::split_key(sort_key);
        self.weights[at] = weight;
        self.length = at + 1;
    }

    /// Fills the bodies, flanks and places. No branch depends on a super-k-mer.
    #[inline(always)]
    pub fn prepare(&mut self, shapes: &ShapeCode, geometry: Geometry) {
        let length = self.length.min(FRAME_SUPER_KMERS_MAX);
        // A whole number of vectors leaves nothing for a scalar loop. What lies beyond the length is never written.
        let padded = length.next_multiple_of(32).min(FRAME_SUPER_KMERS_MAX);
        for at in 0..padded {
            let words = Flanks::of(self.super_kmer(at, geometry), geometry).into_words();
            for (column, word) in self.flanks.iter_mut().zip(words) {
                column[at] = word;
            }
        }
        for at in 0..padded {
            let saving = self.flanks(at + 1).saving(self.flanks(at));
            self.is_variant[at + 1] = (self.buckets[at + 1] == self.buckets[at]) & (saving >= SAVING_MIN);
        }
        for at in 0..padded {
            let super_kmer = self.super_kmer(at, geometry);
            let (shape, shape_bits) = shapes.code(super_kmer, geometry);
            let tail = select(self.is_variant[at], 0, super_kmer.tail);
            let tail_bits = select(self.is_variant[at], 0, 2 * super_kmer.more);
            self.bodies[at] = u64::from(shape_bits + tail_bits) << BODY_BITS_MAX | tail << shape_bits | shape;
        }
        self.find_places(length);
    }

    #[inline(always)]
    fn find_places(&mut self, length: usize) {
        self.places.iter_mut().for_each(|places| places.resize(length + 1, 0));
        let [runs, variants, heavy] = self.places.each_mut().map(|places| &mut places[..]);
        let (mut found, mut bucket) = ([0; 3], u32::MAX);
        for at in 0..length {
            (runs[found[0]], variants[found[1]], heavy[found[2]]) = (at, at, at);
            found[0] += usize::from(self.buckets[at] != bucket);
            found[1] += usize::from(self.is_variant[at]);
            found[2] += usize::from(self.weights[at] > 1);
            bucket = self.buckets[at];
        }
        for (places, found) in self.places.iter_mut().zip(found) {
            places.truncate(found);
            places.push(length);
        }
    }

    #[inline(always)]
    fn super_kmer(&self, at: usize, geometry: Geometry) -> SuperKmer {
        SuperKmer::from_sort_fields(self.buckets[at], self.heads[at], self.rests[at], geometry)
    }

    #[inline(always)]
    pub fn rotated_window(&self, at: usize) -> u64 {
        self.heads[at] >> Kmer::TAG_BITS
    }

    /// Its bits, and how many they are.
    #[inline(always)]
    pub fn body(&self, at: usize) -> (u64, u32) {
        (self.bodies[at] % (1 << BODY_BITS_MAX), (self.bodies[at] >> BODY_BITS_MAX) as u32)
    }

    #[inline(always)]
    pub fn flanks(&self, at: usize) -> Flanks {
        let [first, second, third, fourth] = &self.flanks;
        Flanks::from_words([first[at], second[at], third[at], fourth[at]])
    }
}
