//! How a super-k-mer or a path says where on its flanks it starts and ends.
//!
//! An end is its *inset*, the number of places by which it falls short of the furthest that a k-mer can reach, and
//! whether its junction is foreign. Nearly half of all ends have no inset, and then they must be foreign. Most others
//! are foreign too, since only the end of a read or an error is not. So each end is written in a prefix code.

use assay_program::Fault;

use super::{
    bits::{BitReader, BitWriter},
    require,
};
use crate::kmer::{Geometry, Kmer, Side, SuperKmer};

const END_BITS_MAX: u32 = 8;
/// The length of the longest shape.
pub const BITS_MAX: u32 = 2 * END_BITS_MAX;
const INSET_MAX: u32 = 20;
/// An end's symbol is twice its inset, plus one if it is foreign. This one is too far in for any flank.
const NO_SYMBOL: u8 = 63;

/// A prefix code for the left end, and one for the right.
pub struct ShapeCode([EndCode; 2]);

struct EndCode {
    /// Each symbol's bits, and in the next byte how many they are.
    codes: [u32; 64],
    /// For each byte, the symbol that it starts with, and the length of that symbol's code.
    symbols: [(u8, u8); 256],
}

impl ShapeCode {
    /// For super-k-mers, and for the paths of a bucket that is one block. A shape takes about 7.4 bits.
    pub fn whole() -> Self {
        let length = |inset, foreign| match (inset, foreign) {
            (0, _) => 1,
            (1..=7, true) => 5,
            (_, true) => 6,
            (_, false) => 8,
        };
        Self([EndCode::new(length), EndCode::new(length)])
    }

    /// For the paths of a bucket that is cut into slices. Most of those start or end in the middle of the flanks.
    pub fn cut(geometry: Geometry) -> Self {
        let middles = [geometry.middle() + 1, geometry.flank - geometry.middle()];
        Self(middles.map(|middle| {
            EndCode::new(|inset, foreign| match (inset, foreign) {
                (0, _) => 2,
                (_, false) if inset == middle => 1,
                (_, true) => 7,
                (_, false) => 8,
            })
        }))
    }

    #[inline(always)]
    pub fn put(&self, to: &mut BitWriter, super_kmer: SuperKmer, geometry: Geometry) {
        let (code, bits) = self.code(super_kmer, geometry);
        to.put(code, bits);
    }

    /// The bits that `put` writes, and how many they are.
    #[inline(always)]
    pub fn code(&self, SuperKmer { head, more, .. }: SuperKmer, geometry: Geometry) -> (u64, u32) {
        let code = |side: Side, inset: u32| {
            let symbol = inset << 1 | u32::from(head.is_foreign(side) | (inset == 0));
            self.0[side as usize].codes[symbol as usize % 64]
        };
        let left = code(Side::Left, head.place());
        let right = code(Side::Right, geometry.flank - head.place() - more);
        ((left & 0xff | (right & 0xff) << (left >> 8)).into(), (left >> 8) + (right >> 8))
    }

    /// A super-k-mer of the shape read, as yet without bases.
    #[inline(always)]
    pub fn get(&self, from: &mut BitReader, bucket: u32, geometry: Geometry) -> Result<SuperKmer, Fault> {
        let word = from.peek();
        let (left, left_bits) = self.0[0].symbols[usize::from(word as u8)];
        let (right, right_bits) = self.0[1].symbols[usize::from((word >> left_bits) as u8)];
        from.skip((left_bits + right_bits).into());
        let (first, inset) = (u32::from(left >> 1), u32::from(right >> 1));
        require(first + inset <= geometry.flank, "a super-k-mer ends before it starts")?;
        let head = Kmer::new(first, 0, [left & 1 == 1, right & 1 == 1]);
        Ok(SuperKmer { bucket, head, more: geometry.flank - inset - first, tail: 0 })
    }
}

impl EndCode {
    /// The canonical Huffman code with these lengths, lowest bit first.
    fn new(length_of: impl Fn(u32, bool) -> u32) -> Self {
        let mut code = Self { codes: [0; _], symbols: [(NO_SYMBOL, 0); _] };
        let length_of = |symbol: u32| length_of(symbol >> 1, symbol & 1 == 1);
        let mut symbols = Vec::from_iter(1..2 * INSET_MAX + 2);
        symbols.sort_by_key(|&symbol| length_of(symbol));
        let mut used = 0;
        for symbol in symbols {
            let (bits, length) =
                (u8::try_from(used).expect("the codes fit").reverse_bits(), length_of(symbol));
            code.codes[symbol as usize] = u32::from(bits) | length << 8;
            (bits.into()..256)
                .step_by(1 << length)
                .for_each(|at| code.symbols[at] = (symbol as u8, length as u8));
            used += 1 << (END_BITS_MAX - length);
        }
        code
    }
}
