//! A tally's sums on any processor: items are written to memory, encrypted there by the `aes` crate, and added up.

use std::hint::black_box;

use aes::{
    Aes128Enc, Block,
    cipher::{BlockCipherEncrypt, KeyInit},
};

use super::{ITEMS_AT_ONCE, LANES, Row, RunSums, TallyKey, are_ones, weighed};

/// How many rows of items are encrypted in one call.
const ROWS: usize = ITEMS_AT_ONCE / LANES;
/// The words that are summed at once, in registers.
const STRIP_WORDS: usize = 32;

/// The cipher, and room for its blocks.
pub struct Portable {
    cipher: Aes128Enc,
    blocks: Box<Blocks>,
}

/// Items, and then their values. No vector of them straddles two cache lines.
#[repr(align(64))]
struct Blocks([[Block; LANES]; ROWS]);

impl Portable {
    pub fn new(key: &TallyKey) -> Self {
        Self { cipher: Aes128Enc::new(&key.0.into()), blocks: Box::new(Blocks([[Block::default(); _]; _])) }
    }

    /// The weighted sum of up to [`ITEMS_AT_ONCE`] items.
    #[inline(always)]
    pub fn sum_items(&mut self, kind: u64, names: &[impl Into<u64> + Copy], weights: &[u64]) -> u128 {
        let blocks = self.blocks.0.as_flattened_mut();
        for (block, &name) in blocks.iter_mut().zip(names) {
            put_item(block, kind, name.into());
        }
        // The cipher takes what is left over after whole batches singly.
        self.cipher.encrypt_blocks(&mut blocks[..names.len().next_multiple_of(LANES)]);
        let values = blocks[..weights.len()].iter().map(|value| u128::from_le_bytes(value.0));
        if are_ones(weights) {
            return values.fold(0, u128::wrapping_add);
        }
        values.zip(weights).fold(0, |sum, (value, &weight)| sum.wrapping_add(weighed(value, weight)))
    }

    /// The sum of each lane's items.
    #[inline(always)]
    pub fn sum_runs(&mut self, kinds: &Row, names: &[Row]) -> RunSums {
        let mut sums = Sums { wrapped: [0; _], upper: [0; _] };
        for names in names.chunks(ROWS) {
            let rows = &mut self.blocks.0[..names.len()];
            for (row, names) in rows.iter_mut().zip(names) {
                for ((block, &kind), &name) in row.iter_mut().zip(&kinds.0).zip(&names.0) {
                    put_item(block, kind, name);
                }
            }
            self.cipher.encrypt_blocks(rows.as_flattened_mut());
            // Otherwise the compiler takes the sums apart into single words, and joins those again for each call.
            black_box(&mut sums).add(rows);
        }
        let [mut low, mut high] = [Row([0; _]); 2];
        low.fill(|lane| sums.of(lane) as u64);
        high.fill(|lane| (sums.of(lane) >> 64) as u64);
        [low, high]
    }
}

/// Each lane's sum of under 2^32 values. Vectors cannot carry from one word to the next, so every word is summed
/// twice, whole and its upper half alone, and the carries are worked out afterwards.
#[repr(C, align(64))]
struct Sums {
    wrapped: [u64; 2 * LANES],
    upper: [u64; 2 * LANES],
}

impl Sums {
    #[inline(always)]
    fn add(&mut self, rows: &[[Block; LANES]]) {
        let strips =
            self.wrapped.as_chunks_mut::<STRIP_WORDS>().0.iter_mut().zip(self.upper.as_chunks_mut().0);
        for (strip, (wrapped, upper)) in strips.enumerate() {
            let mut sums: [[u64; STRIP_WORDS]; 2] = [*wrapped, *upper];
            for row in rows {
                let words =
                    &Block::slice_as_flattened(row).as_chunks().0[strip * STRIP_WORDS..][..STRIP_WORDS];
                for (at, &word) in words.iter().enumerate() {
                    let word = u64::from_le_bytes(word);
                    sums[0][at] = sums[0][at].wrapping_add(word);
                    sums[1][at] = sums[1][at].wrapping_add(word >> 32);
                }
            }
            [*wrapped, *upper] = sums;
        }
    }

    #[inline(always)]
    fn of(&self, lane: usize) -> u128 {
        let (low, upper, high) = (self.wrapped[2 * lane], self.upper[2 * lane], self.wrapped[2 * lane + 1]);
        let carries = (upper >> 32) + u64::from(low < upper << 32);
        u128::from(high.wrapping_add(carries)) << 64 | u128::from(low)
    }
}

#[inline(always)]
fn put_item(block: &mut Block, kind: u64, name: u64) {
    block[..8].copy_from_slice(&name.to_le_bytes());
    block[8..].copy_from_slice(&kind.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Random values need the last carry once in a billion sums, which is in one job of a few dozen.
    #[test]
    fn lanes_carry_as_wide_sums_do() {
        let edges = [0, 1, u32::MAX.into(), 1 << 32, u128::from(u64::MAX) - 1, 1 << 64, u128::MAX];
        for values in (0..7usize.pow(3)).map(|pick| [pick, pick / 7, pick / 49].map(|at| edges[at % 7])) {
            let mut sums = Sums { wrapped: [0; _], upper: [0; _] };
            sums.add(&values.map(|value| [Block::from(value.to_le_bytes()); LANES]));
            assert_eq!(sums.of(LANES - 1), values.into_iter().fold(0, u128::wrapping_add));
        }
    }
}
