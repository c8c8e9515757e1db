//! A tally's sums with the AES instructions for vectors, of AVX-512 or of AVX2. Items are put together, encrypted and added up in
//! registers, so all the other work is done while the AES units are busy. The compiler does not find that by itself.

#![allow(unsafe_code)]

use std::{arch::x86_64::*, array, is_x86_feature_detected as has, mem::transmute};

use super::{ITEMS_AT_ONCE, LANES, Row, RunSums, TallyKey};

/// A quarter of a value, times a weight of this many bits, can be added up in a word for all the items of a call.
const WEIGHT_BITS: u32 = 32 - ITEMS_AT_ONCE.ilog2();

/// The round keys of AES-128, in the widest vectors that this processor can encrypt. Only [`Vaes::all`] makes one.
pub struct Vaes(Width);

enum Width {
    Avx512(Box<Keys<Avx512>>),
    Avx2(Box<Keys<Avx2>>),
}

type Keys<V> = [V; 11];

impl Vaes {
    pub fn new(key: &TallyKey) -> Option<Self> {
        Self::all(key).next()
    }

    /// One for each width that this processor has, the widest first.
    fn all(key: &TallyKey) -> impl Iterator<Item = Self> {
        // SAFETY: the feature that it needs has just been detected.
        let keys = (has!("aes") && has!("vaes")).then(|| unsafe { expand(key) });
        let wide = keys.filter(|_| has!("avx512f")).map(|keys| Width::Avx512(Box::new(keys.map(repeated))));
        let narrow = keys.filter(|_| has!("avx2")).map(|keys| Width::Avx2(Box::new(keys.map(repeated))));
        wide.into_iter().chain(narrow).map(Self)
    }

    /// The weighted sum of up to [`ITEMS_AT_ONCE`] items, unless some weight is in the millions.
    pub fn sum_items(&self, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) -> Option<u128> {
        assert!(names.len() <= ITEMS_AT_ONCE);
        // SAFETY: `all` has detected the features of this width.
        unsafe {
            match &self.0 {
                Width::Avx512(keys) => Avx512::sum_items(keys, kind, names, weights),
                Width::Avx2(keys) => Avx2::sum_items(keys, kind, names, weights),
            }
        }
    }

    /// The sum of each lane's items.
    pub fn sum_runs(&self, kinds: &Row, names: &[Row]) -> RunSums {
        // SAFETY: as above.
        unsafe {
            match &self.0 {
                Width::Avx512(keys) => Avx512::sum_runs(keys, kinds, names),
                Width::Avx2(keys) => Avx2::sum_runs(keys, kinds, names),
            }
        }
    }
}

/// FIPS 197, section 5.2.
#[target_feature(enable = "aes")]
fn expand(key: &TallyKey) -> Keys<[u64; 2]> {
    let mut words: [u32; 4] = array::from_fn(|at| u32::from_le_bytes(key.0.as_chunks().0[at]));
    [0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36, 0].map(|round_constant| {
        let key = _mm_setr_epi32(words[0] as i32, words[1] as i32, words[2] as i32, words[3] as i32);
        let block = [0, 2].map(|at| u64::from(words[at + 1]) << 32 | u64::from(words[at]));
        let rotated_and_substituted = _mm_shuffle_epi32::<3>(_mm_aeskeygenassist_si128::<0>(key));
        let mut previous = _mm_cvtsi128_si32(rotated_and_substituted) as u32 ^ round_constant;
        for word in &mut words {
            *word ^= previous;
            previous = *word;
        }
        block
    })
}

fn repeated<const N: usize, V: Vector<N>>(block: [u64; 2]) -> V {
    V::of(array::from_fn(|at| block[at % 2]))
}

#[inline(always)]
fn sum_light_items<const N: usize, V: Vector<N>>(
    keys: &Keys<V>,
    kind: u64,
    names: &[impl Into<u64> + Copy],
    weights: &[u64],
) -> Option<u128> {
    let (kinds, zero) = (V::of([kind; N]), V::of([0; N]));
    // The sums for the lower and the upper half of each word.
    let (mut lower, mut upper) = (zero, zero);
    let are_light = weights.iter().fold(0, |bits, weight| bits | weight) >> WEIGHT_BITS == 0;
    let ((names, last_names), (weights, last_weights)) = (names.as_chunks::<N>(), weights.as_chunks::<N>());
    for (names, weights) in names.iter().zip(weights) {
        add_weighted(keys, [padded(names), kinds, padded(weights)], [&mut lower, &mut upper]);
    }
    add_weighted(keys, [padded(last_names), kinds, padded(last_weights)], [&mut lower, &mut upper]);
    let quarter =
        |sums: V, word| sums.words().iter().skip(word).step_by(2).map(|&it| u128::from(it)).sum::<u128>();
    let word = |word| quarter(lower, word) + (quarter(upper, word) << 32);
    are_light.then(|| word(0).wrapping_add(word(1) << 64))
}

#[inline(always)]
fn add_weighted<const N: usize, V: Vector<N>>(
    keys: &Keys<V>,
    [names, kinds, weights]: [V; 3],
    [lower, upper]: [&mut V; 2],
) {
    for (items, weights) in names.interleave(kinds).into_iter().zip(weights.interleave(weights)) {
        let values = encrypt(keys, items);
        *lower = lower.plus(values.times(weights));
        *upper = upper.plus(values.upper_halves().times(weights));
    }
}

#[inline(always)]
fn sum_lanes<const N: usize, V: Vector<N>>(keys: &Keys<V>, kinds: &Row, names: &[Row]) -> RunSums {
    let mut sums = [Row([0; _]); 2];
    // Two vectors of lanes at a time make four independent chains of rounds, and the processor overlaps a few turns.
    for start in (0..LANES / N).step_by(2) {
        let mut lanes = [LaneSums([V::of([0; N]); 3]); 2];
        for names in names {
            for (at, lanes) in (start..).zip(&mut lanes) {
                let [even, odd] =
                    V::of(names.0.as_chunks().0[at]).interleave(V::of(kinds.0.as_chunks().0[at]));
                lanes.add(encrypt(keys, even).interleave(encrypt(keys, odd)));
            }
        }
        for (at, lanes) in (start..).zip(lanes) {
            let [low, high] = &mut sums;
            [low.0.as_chunks_mut().0[at], high.0.as_chunks_mut().0[at]] = lanes.finish();
        }
    }
    sums
}

#[inline(always)]
fn encrypt<const N: usize, V: Vector<N>>([first, middle @ .., last]: &Keys<V>, blocks: V) -> V {
    let mut blocks = blocks.xor(*first);
    for &key in middle {
        blocks = blocks.round(key);
    }
    blocks.last_round(*last)
}

#[inline(always)]
fn padded<const N: usize, V: Vector<N>>(few: &[impl Into<u64> + Copy]) -> V {
    let mut words = [0; N];
    for (word, &given) in words.iter_mut().zip(few) {
        *word = given.into();
    }
    V::of(words)
}

/// For a vector of lanes: the sums of their values' low words, of the upper halves of those, and of their high words. The
/// second tells what the first has carried.
#[derive(Clone, Copy)]
struct LaneSums<const N: usize, V>([V; 3]);

impl<const N: usize, V: Vector<N>> LaneSums<N, V> {
    #[inline(always)]
    fn add(&mut self, [low, high]: [V; 2]) {
        for (sum, words) in self.0.iter_mut().zip([low, low.upper_halves(), high]) {
            *sum = sum.plus(words);
        }
    }

    /// The lower halves add up to less than 2^64, so what they carried into the upper ones is the rest of the wrapped sum.
    #[inline(always)]
    fn finish(self) -> [[u64; N]; 2] {
        let [low, upper, high] = self.0;
        let lower = low.minus(upper.shifted_up());
        [low.words(), high.plus(upper.plus(lower.upper_halves()).upper_halves()).words()]
    }
}

/// `N` words, or half as many blocks. Only the functions of [`vector!`] compute with one, so its instructions exist.
trait Vector<const N: usize>: Copy {
    fn of(words: [u64; N]) -> Self;
    fn words(self) -> [u64; N];
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    /// The products of the words' lower halves.
    fn times(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn round(self, key: Self) -> Self;
    fn last_round(self, key: Self) -> Self;
    fn even_words(self, other: Self) -> Self;
    fn odd_words(self, other: Self) -> Self;
    fn upper_halves(self) -> Self;
    fn shifted_up(self) -> Self;

    /// Pairs the even words of two vectors, and the odd ones. Doing it twice gives the two back.
    #[inline(always)]
    fn interleave(self, other: Self) -> [Self; 2] {
        [self.even_words(other), self.odd_words(other)]
    }
}

/// Declares a [`Vector`], and compiles the sums for it.
macro_rules! vector {
    ($name:ident($inner:ty), $words:literal, $features:literal, $($shift:ident = $by:ident),*; $($method:ident = $with:ident),*) => {
        #[derive(Clone, Copy)]
        struct $name($inner);

        impl $name {
            #[target_feature(enable = $features)]
            fn sum_items(keys: &Keys<Self>, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) -> Option<u128> {
                sum_light_items(keys, kind, names, weights)
            }

            #[target_feature(enable = $features)]
            fn sum_runs(keys: &Keys<Self>, kinds: &Row, names: &[Row]) -> RunSums {
                sum_lanes(keys, kinds, names)
            }
        }

        impl Vector<$words> for $name {
            #[inline(always)]
            fn of(words: [u64; $words]) -> Self {
                // SAFETY: both have one size, and any bits are valid for both.
                Self(unsafe { transmute::<[u64; $words], $inner>(words) })
            }

            #[inline(always)]
            fn words(self) -> [u64; $words] {
                // SAFETY: as above.
                unsafe { transmute(self.0) }
            }

            $(#[inline(always)]
            fn $shift(self) -> Self {
                // SAFETY: it is reached only through the two sums, whose callers have detected the features.
                Self(unsafe { $by::<32>(self.0) })
            })*

            $(#[inline(always)]
            fn $method(self, other: Self) -> Self {
                // SAFETY: as above.
                Self(unsafe { $with(self.0, other.0) })
            })*
        }
    };
}

vector!(Avx512(__m512i), 8, "vaes,avx512f", upper_halves = _mm512_srli_epi64, shifted_up = _mm512_slli_epi64;
    plus = _mm512_add_epi64, minus = _mm512_sub_epi64, times = _mm512_mul_epu32, xor = _mm512_xor_si512,
    round = _mm512_aesenc_epi128, last_round = _mm512_aesenclast_epi128,
    even_words = _mm512_unpacklo_epi64, odd_words = _mm512_unpackhi_epi64);
vector!(Avx2(__m256i), 4, "vaes,avx2", upper_halves = _mm256_srli_epi64, shifted_up = _mm256_slli_epi64;
    plus = _mm256_add_epi64, minus = _mm256_sub_epi64, times = _mm256_mul_epu32, xor = _mm256_xor_si256,
    round = _mm256_aesenc_epi128, last_round = _mm256_aesenclast_epi128,
    even_words = _mm256_unpacklo_epi64, odd_words = _mm256_unpackhi_epi64);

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
            for vaes in Vaes::all(&key) {
                let are_light = weights.iter().all(|weight| weight >> WEIGHT_BITS == 0);
                prop_assert_eq!(vaes.sum_items(kind, &names, &weights), are_light.then_some(expected));
            }
        }

        #[test]
        fn both_ways_sum_runs_as_the_definition_says(key: [u8; 16], rows in vec(any::<[u64; LANES]>(), 1..=RUN_ITEMS_MAX)) {
            let rows = Vec::from_iter(rows.into_iter().map(Row));
            let (kinds, names) = rows.split_first().unwrap();
            let fast = Vec::from_iter(Vaes::all(&TallyKey::new(key)).map(|vaes| vaes.sum_runs(kinds, names)));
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
        for values in picks.filter(|_| has!("avx2")) {
            let mut sums = LaneSums([Avx2::of([0; 4]); 3]);
            values.iter().for_each(|value| sums.add([0, 64].map(|at| Avx2::of([(value >> at) as u64; 4]))));
            let ([low, high], expected) = (sums.finish(), values.into_iter().fold(0, u128::wrapping_add));
            assert_eq!(u128::from(high[3]) << 64 | u128::from(low[3]), expected);
        }
    }
}
