//! Streams of bits, lowest first, with three codes for numbers: unary, Rice and Exp-Golomb.
//!
//! Every function that takes a reference to a reader or a writer is inlined, so that their fields can stay in
//! registers. That is why the cold paths take them by value.

/// The most bits that one unaligned word is sure to hold.
const WORD_BITS: u32 = 56;

/// The Rice code's parameter for the gaps in a sorted list of numbers below `bound`.
#[inline(always)]
pub fn gap_bits(bound: u64, numbers: usize) -> u32 {
    (bound | 1).ilog2().saturating_sub((numbers | 1).ilog2() + 1)
}

/// A difference that may be negative, as a number that is small if the difference is.
#[inline(always)]
pub fn zigzag(step: u64) -> u64 {
    step << 1 ^ ((step as i64) >> 63) as u64
}

#[inline(always)]
pub fn unzigzag(code: u64) -> u64 {
    code >> 1 ^ (code & 1).wrapping_neg()
}

/// Appends bits to a buffer.
#[derive(Default)]
pub struct BitWriter {
    /// Longer than what has been written, so that a whole word can always be stored.
    bytes: Vec<u8>,
    whole_bytes: usize,
    pending: u64,
    pending_bits: u32,
}

impl BitWriter {
    /// Writes up to 56 bits. `value` has no others set.
    #[inline(always)]
    pub fn put(&mut self, value: u64, bits: u32) {
        if self.bytes.len() < self.whole_bytes + 8 {
            self.bytes = grown(std::mem::take(&mut self.bytes));
        }
        let (word, bits) = (self.pending | value << self.pending_bits, self.pending_bits + bits);
        let at = self.whole_bytes;
        (self.whole_bytes, self.pending, self.pending_bits) =
            (at + bits as usize / 8, word >> (bits & !7), bits % 8);
        self.bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
    }

    /// `value` zeros and a one.
    #[inline(always)]
    pub fn put_unary(&mut self, mut value: u32) {
        while value >= WORD_BITS {
            self.put(0, WORD_BITS);
            value -= WORD_BITS;
        }
        self.put(1 << value, value + 1);
    }

    /// Rice: the high bits in unary, and then the low ones.
    #[inline(always)]
    pub fn put_gap(&mut self, gap: u64, low_bits: u32) {
        let (high, low) = (gap >> low_bits, gap & ((1 << low_bits) - 1));
        if high < u64::from(WORD_BITS - low_bits) {
            return self.put((low << 1 | 1) << high, high as u32 + 1 + low_bits);
        }
        self.put_unary(high as u32);
        self.put(low, low_bits);
    }

    /// Exp-Golomb: `order + 1` bits for values under `2^order`, and two more for each doubling.
    #[inline(always)]
    pub fn put_number(&mut self, value: u64, order: u32) {
        if value >= 1 << 24 {
            *self = std::mem::take(self).with_large_number(value, order);
            return;
        }
        let shifted = value + (1 << order);
        let bits = shifted.ilog2();
        let zeros = bits - order;
        self.put((shifted ^ 1 << bits) << (zeros + 1) | 1 << zeros, zeros + 1 + bits);
    }

    /// Many small numbers, gathered in a register.
    #[inline(always)]
    pub fn put_numbers(&mut self, values: impl Iterator<Item = u64>, order: u32) {
        let (mut word, mut used) = (0, 0);
        for value in values {
            let shifted = value.saturating_add(1 << order);
            let bits = shifted.ilog2();
            let zeros = bits - order;
            if used + zeros + bits < WORD_BITS {
                word |= ((shifted ^ 1 << bits) << 1 | 1) << (used + zeros);
                used += zeros + 1 + bits;
            } else {
                self.put(std::mem::take(&mut word), std::mem::take(&mut used));
                self.put_number(value, order);
            }
        }
        self.put(word, used);
    }

    #[cold]
    fn with_large_number(mut self, value: u64, order: u32) -> Self {
        let shifted = u128::from(value) + (1 << order);
        let bits = shifted.ilog2();
        self.put_unary(bits - order);
        (0..bits).for_each(|bit| self.put((shifted >> bit & 1) as u64, 1));
        self
    }

    /// Pads with zeros to a whole byte, and starts afresh.
    pub fn take(&mut self) -> &[u8] {
        let bytes = self.whole_bytes + usize::from(self.pending_bits > 0);
        (self.whole_bytes, self.pending, self.pending_bits) = (0, 0, 0);
        &self.bytes[..bytes]
    }
}

/// Reads bits from a slice. Past the end it reads zeros, so a caller need only ask [`has_overrun`](Self::has_overrun)
/// once for each record.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self::at(bytes, 0)
    }

    /// Goes on from an earlier reader's [`position`](Self::position).
    #[inline(always)]
    pub fn at(bytes: &'a [u8], position: usize) -> Self {
        Self { bytes, position }
    }

    /// How many bits have been read.
    #[inline(always)]
    pub fn position(&self) -> usize {
        self.position
    }

    #[inline(always)]
    pub fn has_overrun(&self) -> bool {
        self.position > self.bytes.len() * 8
    }

    /// Whether all that is left is the zeros that fill the last byte.
    #[inline(always)]
    pub fn is_at_padding(&self) -> bool {
        self.position.div_ceil(8) == self.bytes.len() && self.peek() == 0
    }

    /// At least the next 56 bits.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        let at = self.position / 8;
        let word = match self.bytes.get(at..at + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("eight bytes")),
            None => last_word(self.bytes, at),
        };
        word >> (self.position % 8)
    }

    #[inline(always)]
    pub fn skip(&mut self, bits: u32) {
        self.position += bits as usize;
    }

    #[inline(always)]
    pub fn get(&mut self, bits: u32) -> u64 {
        let value = self.peek() & ((1 << bits) - 1);
        self.skip(bits);
        value
    }

    #[inline(always)]
    pub fn get_unary(&mut self) -> u64 {
        let start = self.position;
        while self.peek() << (64 - WORD_BITS) == 0 && !self.has_overrun() {
            self.skip(WORD_BITS);
        }
        self.skip(self.peek().trailing_zeros() + 1);
        (self.position - start - 1) as u64
    }

    /// `low_bits` is at most 40, and the result under 2^61.
    #[inline(always)]
    pub fn get_gap(&mut self, low_bits: u32) -> u64 {
        let word = self.peek();
        let high = word.trailing_zeros();
        if high + low_bits < WORD_BITS {
            self.skip(high + 1 + low_bits);
            return u64::from(high) << low_bits | word >> (high + 1) & ((1 << low_bits) - 1);
        }
        self.get_unary().min(1 << 20) << low_bits | self.get(low_bits)
    }

    /// `order` is at most 31. A number too large for 64 bits overruns.
    #[inline(always)]
    pub fn get_number(&mut self, order: u32) -> u64 {
        let word = self.peek();
        let zeros = word.trailing_zeros();
        let bits = zeros + order;
        if zeros + 1 + bits > WORD_BITS {
            let (number, position) = large_number(self.bytes, self.position, order);
            self.position = position;
            return number;
        }
        self.skip(zeros + 1 + bits);
        (word >> (zeros + 1) & ((1 << bits) - 1)) + (1 << bits) - (1 << order)
    }

    /// Fills each slot with what `convert` makes of a number. Small ones come out of a register, so that none waits for
    /// a load whose address depends on the one before.
    #[inline(always)]
    pub fn get_numbers(&mut self, slots: &mut [u64], order: u32, mut convert: impl FnMut(u64) -> u64) {
        let (mut word, mut used) = (self.peek(), 0);
        for slot in slots {
            let zeros = word.trailing_zeros();
            let (bits, length) = (zeros + order, 2 * zeros + order + 1);
            if used + length <= WORD_BITS {
                *slot = convert((word >> zeros >> 1 & ((1 << bits) - 1)) + (1 << bits) - (1 << order));
                (word, used) = (word >> length, used + length);
            } else {
                self.skip(used);
                *slot = convert(self.get_number(order));
                (word, used) = (self.peek(), 0);
            }
        }
        self.skip(used);
    }
}

#[cold]
fn grown(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.resize(2 * bytes.len() + 64, 0);
    bytes
}

/// Reads an Exp-Golomb number that does not fit in one word. Returns it, and the position after it.
#[cold]
fn large_number(bytes: &[u8], position: usize, order: u32) -> (u64, usize) {
    let mut from = BitReader { bytes, position };
    let bits = (from.get_unary() + u64::from(order)).min(65) as u32;
    let low = u128::from(from.get(bits / 2)) | u128::from(from.get(bits - bits / 2)) << (bits / 2);
    match u64::try_from(low + (1 << bits) - (1 << order)) {
        Ok(number) => (number, from.position),
        Err(_) => (0, 8 * bytes.len() + 1),
    }
}

#[inline(never)]
fn last_word(bytes: &[u8], at: usize) -> u64 {
    match bytes.last_chunk() {
        _ if at >= bytes.len() => 0,
        Some(&last) => u64::from_le_bytes(last) >> (8 * (at + 8 - bytes.len())),
        None => bytes[at..].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn numbers_of_every_size_come_back(entries in prop::collection::vec((any::<u64>(), 0..64u32, 0..32u32), 0..50)) {
            let mut writer = BitWriter::default();
            for &(value, shift, order) in &entries {
                writer.put_number(value >> shift, order);
                writer.put_unary(3 * shift);
                writer.put_number(u64::MAX >> shift, order);
            }
            let mut reader = BitReader::new(writer.take());
            for (value, shift, order) in entries {
                prop_assert_eq!(reader.get_number(order), value >> shift);
                prop_assert_eq!(reader.get_unary(), u64::from(3 * shift));
                prop_assert_eq!(reader.get_number(order), u64::MAX >> shift);
            }
            prop_assert!(!reader.has_overrun());
        }
    }
}
