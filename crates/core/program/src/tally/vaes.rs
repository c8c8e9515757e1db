//! A tally's sums with AVX-512's AES instructions. Items are put together, encrypted and added up in registers, so all
//! the other work is done while the AES units are busy. The compiler does not find that by itself.

#![allow(unsafe_code)]

use std::{arch::x86_64::*, array, is_x86_feature_detected as has, mem::transmute};

use super::{ITEMS_AT_ONCE, LANES, Row, RunSums, TallyKey};

/// Eight words, or four blocks of two.
type Vector = __m512i;

/// A quarter of a value, times a weight of this many bits, can be added up in a word for all the items of a call.
const WEIGHT_BITS: u32 = 32 - ITEMS_AT_ONCE.ilog2();

/// The round keys of AES-128. It exists only on a processor that has the instructions.
pub struct Vaes([Vector; 11]);

impl Vaes {
    pub fn new(key: &TallyKey) -> Option<Self> {
        // SAFETY: the features that it needs have just been detected.
        (has!("aes") && has!("vaes") && has!("avx512f")).then(|| unsafe { Self::expand(key) })
    }

    /// The weighted sum of up to [`ITEMS_AT_ONCE`] items, unless some weight is in the millions.
    pub fn sum_items(&self, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) -> Option<u128> {
        assert!(names.len() <= ITEMS_AT_ONCE);
        // SAFETY: `new` has detected the features.
        unsafe { self.sum_light_items(kind, names, weights) }
    }

    /// The sum of each lane's items.
    pub fn sum_runs(&self, kinds: &Row, names: &[Row]) -> RunSums {
        // SAFETY: as above.
        unsafe { self.sum_lanes(kinds, names) }
    }

    /// FIPS 197, section 5.2.
    #[target_feature(enable = "aes,avx512f")]
    fn expand(key: &TallyKey) -> Self {
        let mut words: [u32; 4] = array::from_fn(|at| u32::from_le_bytes(key.0.as_chunks().0[at]));
        Self([0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36, 0].map(|round_constant| {
            let key = _mm_setr_epi32(words[0] as i32, words[1] as i32, words[2] as i32, words[3] as i32);
            let rotated_and_substituted = _mm_shuffle_epi32::<3>(_mm_aeskeygenassist_si128::<0>(key));
            let mut previous = _mm_cvtsi128_si32(rotated_and_substituted) as u32 ^ round_constant;
            for word in &mut words {
                *word ^= previous;
                previous = *word;
            }
            _mm512_broadcast_i32x4(key)
        }))
    }

    #[target_feature(enable = "vaes,avx512f")]
    fn sum_light_items(&self, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) -> Option<u128> {
        let (kinds, zero) = (vector([kind; 8]), vector([0; 8]));
        // The sums for the lower and the upper half of each word, and every bit that any weight has.
        let (mut lower, mut upper, mut weight_bits) = (zero, zero, zero);
        let mut add = |names: [u64; 8], weights: [u64; 8]| {
            let (names, weights) = (vector(names), vector(weights));
            weight_bits = _mm512_or_si512(weight_bits, weights);
            for (items, weights) in interleave(names, kinds).into_iter().zip(interleave(weights, weights)) {
                let values = self.encrypt(items);
                lower = _mm512_add_epi64(lower, _mm512_mul_epu32(values, weights));
                upper = _mm512_add_epi64(upper, _mm512_mul_epu32(_mm512_srli_epi64::<32>(values), weights));
            }
        };
        let ((names, last_names), (weights, last_weights)) = (names.as_chunks::<8>(), weights.as_chunks());
        for (names, &weights) in names.iter().zip(weights) {
            add(names.map(Into::into), weights);
        }
        add(padded(last_names), padded(last_weights));
        let quarter = |sums, words| u128::from(_mm512_mask_reduce_add_epi64(words, sums) as u64);
        let word = |words| quarter(lower, words) + (quarter(upper, words) << 32);
        let are_light = _mm512_reduce_or_epi64(weight_bits) as u64 >> WEIGHT_BITS == 0;
        are_light.then(|| word(0b0101_0101).wrapping_add(word(0b1010_1010) << 64))
    }

    #[target_feature(enable = "vaes,avx512f")]
    fn sum_lanes(&self, kinds: &Row, names: &[Row]) -> RunSums {
        let mut sums = [Row([0; _]); 2];
        // Sixteen lanes at a time make four independent chains of rounds, and the processor overlaps a few turns.
        for start in (0..LANES / 8).step_by(2) {
            let mut lanes = [LaneSums([vector([0; 8]); 3]); 2];
            for names in names {
                for (at, lanes) in (start..).zip(&mut lanes) {
                    let eight = |row: &Row| vector(row.0.as_chunks().0[at]);
                    let [even, odd] = interleave(eight(names), eight(kinds));
                    lanes.add(interleave(self.encrypt(even), self.encrypt(odd)));
                }
            }
            for (at, lanes) in (start..).zip(lanes) {
                let [low, high] = &mut sums;
                [low.0.as_chunks_mut().0[at], high.0.as_chunks_mut().0[at]] = lanes.finish();
            }
        }
        sums
    }

    #[inline]
    #[target_feature(enable = "vaes,avx512f")]
    fn encrypt(&self, blocks: Vector) -> Vector {
        let [first, middle @ .., last] = &self.0;
        let mut blocks = _mm512_xor_si512(blocks, *first);
        for &key in middle {
            blocks = _mm512_aesenc_epi128(blocks, key);
        }
        _mm512_aesenclast_epi128(blocks, *last)
    }
}

/// For eight lanes: the sums of their values' low words, of the upper halves of those, and of their high words. The
/// second tells what the first has carried.
#[derive(Clone, Copy)]
struct LaneSums([Vector; 3]);

impl LaneSums {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn add(&mut self, [low, high]: [Vector; 2]) {
        for (sum, words) in self.0.iter_mut().zip([low, _mm512_srli_epi64::<32>(low), high]) {
            *sum = _mm512_add_epi64(*sum, words);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn finish(self) -> [[u64; 8]; 2] {
        let [low, upper, high] = self.0;
        let high = _mm512_add_epi64(high, _mm512_srli_epi64::<32>(upper));
        let has_wrapped = _mm512_cmplt_epu64_mask(low, _mm512_slli_epi64::<32>(upper));
        [words(low), words(_mm512_mask_add_epi64(high, has_wrapped, high, vector([1; 8])))]
    }
}

/// Pairs the even words of two vectors, and the odd ones. Doing it twice gives the two back.
#[inline]
#[target_feature(enable = "avx512f")]
fn interleave(first: Vector, second: Vector) -> [Vector; 2] {
    [_mm512_unpacklo_epi64(first, second), _mm512_unpackhi_epi64(first, second)]
}

#[inline(always)]
fn padded(few: &[impl Into<u64> + Copy]) -> [u64; 8] {
    array::from_fn(|at| few.get(at).map_or(0, |&word| word.into()))
}

#[inline(always)]
fn vector(words: [u64; 8]) -> Vector {
    // SAFETY: both are 64 bytes, for which any bits are valid.
    unsafe { transmute(words) }
}

#[inline(always)]
fn words(vector: Vector) -> [u64; 8] {
    // SAFETY: as above.
    unsafe { transmute(vector) }
}

#[cfg(test)]
mod tests {
    use aes::{
        Aes128Enc, Block,
        cipher::{BlockCipherEncrypt, KeyInit},
    };
    use proptest::{collection::vec, prelude::*};

    use super::{
        super::{Portable, RUN_ITEMS_MAX, weighed},
        *,
    };

    fn value(key: [u8; 16], kind: u64, name: u64) -> u128 {
        let mut block = Block::from((u128::from(kind) << 64 | u128::from(name)).to_le_bytes());
        Aes128Enc::new(&key.into()).encrypt_block(&mut block);
        u128::from_le_bytes(block.0)
    }

    proptest! {
        #[test]
        fn both_ways_sum_items_as_the_definition_says(
            key: [u8; 16],
            kind: u64,
            items in prop_oneof![vec(any::<(u64, u64)>(), 0..40), vec(any::<(u64, u64)>(), ITEMS_AT_ONCE)],
            bits in prop_oneof![1..=64u32, WEIGHT_BITS..WEIGHT_BITS + 3],
            are_heaviest: bool,
        ) {
            let names = Vec::from_iter(items.iter().map(|item| item.0));
            let weight = |item: &(u64, u64)| if are_heaviest { u64::MAX } else { item.1 } >> (64 - bits);
            let weights = Vec::from_iter(items.iter().map(weight));
            let terms = names.iter().zip(&weights).map(|(&name, &weight)| weighed(value(key, kind, name), weight));
            let (expected, key) = (terms.fold(0, u128::wrapping_add), TallyKey::new(key));
            prop_assert_eq!(Portable::new(&key).sum_items(kind, &names, &weights), expected);
            if let Some(vaes) = Vaes::new(&key) {
                let are_light = weights.iter().all(|weight| weight >> WEIGHT_BITS == 0);
                prop_assert_eq!(vaes.sum_items(kind, &names, &weights), are_light.then_some(expected));
            }
        }

        #[test]
        fn both_ways_sum_runs_as_the_definition_says(key: [u8; 16], rows in vec(any::<[u64; LANES]>(), 1..=RUN_ITEMS_MAX)) {
            let rows = Vec::from_iter(rows.into_iter().map(Row));
            let (kinds, names) = rows.split_first().unwrap();
            let fast = Vaes::new(&TallyKey::new(key)).map(|vaes| vaes.sum_runs(kinds, names));
            for [low, high] in fast.into_iter().chain([Portable::new(&TallyKey::new(key)).sum_runs(kinds, names)]) {
                for lane in 0..LANES {
                    let values = names.iter().map(|names| value(key, kinds.0[lane], names.0[lane]));
                    let found = u128::from(high.0[lane]) << 64 | u128::from(low.0[lane]);
                    prop_assert_eq!(found, values.fold(0, u128::wrapping_add));
                }
            }
        }
    }

    /// Random values need the last carry once in a billion sums.
    #[test]
    fn lanes_carry_as_wide_sums_do() {
        let edges = [0, 1, u32::MAX.into(), 1 << 32, u128::from(u64::MAX) - 1, 1 << 64, u128::MAX];
        let picks = (0..7usize.pow(3)).map(|pick| [pick, pick / 7, pick / 49].map(|at| edges[at % 7]));
        for values in picks.filter(|_| has!("avx512f")) {
            let mut sums = LaneSums([vector([0; 8]); 3]);
            // SAFETY: the feature has just been detected.
            let [low, high] = unsafe {
                values.iter().for_each(|value| sums.add([0, 64].map(|at| vector([(value >> at) as u64; 8]))));
                sums.finish()
            };
            let expected = values.into_iter().fold(0, u128::wrapping_add);
            assert_eq!(u128::from(high[7]) << 64 | u128::from(low[7]), expected);
        }
    }
}
