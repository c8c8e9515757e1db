//! Short sequences in a word: two bits a base, `ACGT` as 0 to 3, the first base lowest.

#[cfg(feature = "lab")]
use std::io::{self, Write};

/// The bits of the first `bases` bases, up to 31.
#[inline(always)]
pub const fn mask(bases: u32) -> u64 {
    (1 << (2 * bases)) - 1
}

#[inline(always)]
pub const fn reverse_complement(sequence: u64, bases: u32) -> u64 {
    const PAIRS: u64 = 0x3333_3333_3333_3333;
    const NIBBLES: u64 = 0x0f0f_0f0f_0f0f_0f0f;
    let word = (sequence & PAIRS) << 2 | (sequence >> 2) & PAIRS;
    let word = (word & NIBBLES) << 4 | (word >> 4) & NIBBLES;
    !word.swap_bytes() >> (64 - 2 * bases)
}

/// The strand that comes first in the alphabet. Comparing the words looks at last bases first, but each is the
/// complement of the other strand's first base, so the order comes out the same.
pub fn canonical(sequence: u64, bases: u32) -> u64 {
    sequence.min(reverse_complement(sequence, bases))
}

pub const fn letter(base: u64) -> u8 {
    b"ACGT"[(base & 3) as usize]
}

#[cfg(feature = "lab")]
pub fn write(sequence: u64, bases: u32, to: &mut impl Write) -> io::Result<()> {
    let letters: [u8; 32] = std::array::from_fn(|at| letter(sequence >> (2 * at)));
    to.write_all(&letters[..bases as usize])
}
