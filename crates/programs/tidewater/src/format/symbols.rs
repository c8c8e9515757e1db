//! An entropy coder for small symbols: range asymmetric numeral systems (rANS), with frequencies that it learns.
//!
//! Each symbol is coded in a *context*, which has its own frequencies. The writer and the reader both count what has passed, and
//! update them at the same points, so none are sent. Bits that cannot be predicted go beside the symbols, as they are.
//!
//! A payload is the coder's last state and the number of its words, both as LEB128, then those words, and then the plain bits.

use std::hint::select_unpredictable;

use assay_program::Fault;

use super::{
    bits::{BitReader, BitWriter},
    frame::{get_varint, put_varint},
    malformed,
};

/// Every symbol is less than this.
pub const SYMBOLS: usize = 64;
/// A context's frequencies add up to two to the power of this.
const PRECISION: u32 = 15;
const GUESSES: usize = 256;
const GUESS_SHIFT: u32 = PRECISION - GUESSES.ilog2();
/// The symbol of a number that is not less than it. The rest of that number is in the plain bits.
const ESCAPE: u64 = SYMBOLS as u64 - 1;
const ESCAPE_ORDER: u32 = 5;
/// Frequencies are updated after 16 symbols, then after twice as many each time, and at last this often.
const UPDATE_EVERY: u32 = 1 << 10;
/// Counts are halved when they add up to more than this, so that they follow the input from bucket to bucket.
const COUNTED_MAX: u32 = 1 << 15;

/// What has been learnt of one context.
#[derive(Clone)]
#[repr(C, align(64))]
pub struct Frequencies {
    /// Where each symbol's range starts, and where the last ends. No range is empty.
    starts: [u16; SYMBOLS + 1],
    /// The symbol at the start of each equal part of all the ranges. Most parts lie within one symbol's range.
    guesses: [u8; GUESSES],
    until_update: u32,
    period: u32,
    counts: [u32; SYMBOLS],
}

impl Frequencies {
    pub fn unknown(contexts: usize) -> Vec<Self> {
        let mut flat = Self { starts: [0; _], guesses: [0; _], until_update: 0, period: 8, counts: [0; _] };
        flat.update();
        vec![flat; contexts]
    }

    /// The start and the length of a symbol's range. It also counts that symbol.
    #[inline(always)]
    fn take(&mut self, symbol: usize) -> [u16; 2] {
        let range = [self.starts[symbol], self.starts[symbol + 1] - self.starts[symbol]];
        self.counts[symbol] += 1;
        self.until_update -= 1;
        if self.until_update == 0 {
            self.update();
        }
        range
    }

    #[cold]
    fn update(&mut self) {
        // A symbol that has not come yet counts as an eighth of one that has.
        let weights = self.counts.map(|count| 8 * u64::from(count) + 1);
        let scale = (((1 << PRECISION) - SYMBOLS as u64) << 32) / weights.iter().sum::<u64>();
        let mut below = 0;
        for (symbol, weight) in weights.into_iter().enumerate() {
            self.starts[symbol] = (symbol as u64 + ((below * scale) >> 32)) as u16;
            below += weight;
        }
        self.starts[SYMBOLS] = 1 << PRECISION;
        for (symbol, range) in (0..).zip(self.starts.array_windows::<2>()) {
            let [start, end] = range.map(|at| usize::from(at).div_ceil(1 << GUESS_SHIFT));
            self.guesses[start..end].fill(symbol);
        }
        if self.counts.iter().sum::<u32>() > COUNTED_MAX {
            self.counts.iter_mut().for_each(|count| *count /= 2);
        }
        self.period = (2 * self.period).min(UPDATE_EVERY);
        self.until_update = self.period;
    }
}

/// Writes payloads, each with what it has learnt from those before.
pub struct SymbolWriter {
    pub bits: BitWriter,
    contexts: Vec<Frequencies>,
    /// A reader gets symbols in the opposite order to that in which they are coded, so they wait until the payload ends.
    ranges: Vec<[u16; 2]>,
    words: Vec<[u8; 4]>,
}

impl SymbolWriter {
    pub fn new(contexts: usize) -> Self {
        let (bits, ranges, words) = Default::default();
        Self { bits, contexts: Frequencies::unknown(contexts), ranges, words }
    }

    #[inline(always)]
    pub fn put(&mut self, context: usize, symbol: u32) {
        self.ranges.push(self.contexts[context].take(symbol as usize));
    }

    #[inline(always)]
    pub fn put_number(&mut self, context: usize, number: u64) {
        self.put(context, number.min(ESCAPE) as u32);
        if number >= ESCAPE {
            self.bits.put_number(number - ESCAPE, ESCAPE_ORDER);
        }
    }

    /// Replaces `payload` with what has been put since the last call.
    pub fn finish(&mut self, payload: &mut Vec<u8>) {
        let mut state = 0u64;
        self.words.clear();
        for [start, length] in self.ranges.drain(..).rev().map(|range| range.map(u64::from)) {
            if state >> (64 - PRECISION) >= length {
                self.words.push((state as u32).to_le_bytes());
                state >>= 32;
            }
            state = (state / length) << PRECISION | (state % length + start);
        }
        payload.clear();
        put_varint(payload, state);
        put_varint(payload, self.words.len() as u64);
        payload.extend(self.words.as_flattened());
        payload.extend(self.bits.take());
    }
}

/// Reads one payload. Any bytes give some symbols, as many as are asked for, so the caller must bound that.
pub struct SymbolReader<'a> {
    pub bits: BitReader<'a>,
    contexts: &'a mut [Frequencies],
    state: u64,
    words: &'a [[u8; 4]],
}

impl<'a> SymbolReader<'a> {
    pub fn new(mut payload: &'a [u8], contexts: &'a mut [Frequencies]) -> Result<Self, Fault> {
        let (state, words) = (get_varint(&mut payload)?, get_varint(&mut payload)?);
        let bytes = usize::try_from(words.saturating_mul(4)).unwrap_or(usize::MAX);
        let (words, bits) = payload.split_at_checked(bytes).ok_or_else(|| malformed("it ends too soon"))?;
        Ok(Self { bits: BitReader::new(bits), contexts, state, words: words.as_chunks().0 })
    }

    #[inline(always)]
    pub fn get(&mut self, context: usize) -> u32 {
        let (frequencies, slot) = (&mut self.contexts[context], self.state as u16 % (1 << PRECISION));
        let mut symbol = usize::from(frequencies.guesses[usize::from(slot >> GUESS_SHIFT)]) % SYMBOLS;
        while frequencies.starts[symbol + 1] <= slot {
            symbol = (symbol + 1) % SYMBOLS;
        }
        let [start, length] = frequencies.take(symbol);
        self.state = u64::from(length) * (self.state >> PRECISION) + u64::from(slot - start);
        // No processor could guess when a word is due.
        let word = self.words.last().map(|&word| u32::from_le_bytes(word));
        let is_due = (self.state >> 32 == 0) & word.is_some();
        self.state =
            select_unpredictable(is_due, self.state << 32 | u64::from(word.unwrap_or(0)), self.state);
        self.words = &self.words[..self.words.len() - usize::from(is_due)];
        symbol as u32
    }

    #[inline(always)]
    pub fn get_number(&mut self, context: usize) -> u64 {
        match self.get(context).into() {
            ESCAPE => self.bits.get_number(ESCAPE_ORDER).wrapping_add(ESCAPE),
            number => number,
        }
    }

    /// Whether exactly what a writer had put has been read, apart from any plain bits that pad it.
    pub fn is_at_end(&self) -> bool {
        self.state == 0 && self.words.is_empty() && !self.bits.has_overrun()
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn numbers_come_back_from_one_payload_after_another(
            payloads in vec(vec((0..3usize, any::<u64>(), prop_oneof![9 => 58..64u32, 1 => 0..64u32]), 0..3000), 0..4),
        ) {
            let (mut writer, mut contexts, mut payload) = (SymbolWriter::new(3), Frequencies::unknown(3), Vec::new());
            for numbers in payloads {
                numbers.iter().for_each(|&(context, number, shift)| writer.put_number(context, number >> shift));
                writer.finish(&mut payload);
                let mut reader = SymbolReader::new(&payload, &mut contexts).unwrap();
                for (context, number, shift) in numbers {
                    prop_assert_eq!(reader.get_number(context), number >> shift);
                }
                prop_assert!(reader.is_at_end());
            }
        }
    }

    #[test]
    fn a_skewed_source_takes_little_more_than_its_entropy() {
        let (mut writer, mut payload) = (SymbolWriter::new(1), Vec::new());
        (0..160_000).for_each(|at| writer.put(0, if at % 16 == 0 { 40 } else { 7 }));
        writer.finish(&mut payload);
        // One symbol in sixteen is 0.337 bits.
        assert!((6_740..6_900).contains(&payload.len()), "{}", payload.len());
    }
}
