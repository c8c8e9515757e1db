//! How a segment or a path says where on its flanks it starts and ends.
//!
//! Half of all ends reach as far from the anchor as a k-mer can, and then they must be foreign: that takes one
//! bit. Any other takes seven.

use assay_kernel::Fault;

use super::{
    bits::{BitReader, BitWriter},
    require,
};
use crate::kmer::{Geometry, Kmer, Segment, Side};

/// The length of a shape whose ends both take the long form.
pub const BITS_MAX: u32 = 14;

#[inline(always)]
pub fn put(to: &mut BitWriter, Segment { head, more, .. }: Segment, geometry: Geometry) {
    let code = |inset: u32, foreign: bool| {
        let long = u64::from(inset) << 2 | u64::from(foreign) << 1;
        std::hint::select_unpredictable(inset == 0, (1, 1), (long, 7))
    };
    let (left, left_bits) = code(head.place(), head.is_foreign(Side::Left));
    let (right, right_bits) = code(geometry.flank - head.place() - more, head.is_foreign(Side::Right));
    to.put(left | right << left_bits, left_bits + right_bits);
}

/// A segment of the shape read, as yet without bases.
#[inline(always)]
pub fn get(from: &mut BitReader, bucket: u32, geometry: Geometry) -> Result<Segment, Fault> {
    let side = |word: u64| {
        // The long form is not for an inset of zero, so that comes out as one too large for any flank.
        let inset = (((word >> 2) as u32).wrapping_sub(1) & 31) + 1;
        std::hint::select_unpredictable(word & 1 == 1, (0, true, 1), (inset, word & 2 != 0, 7))
    };
    let word = from.peek();
    let (first, left_foreign, left_bits) = side(word);
    let (inset, right_foreign, right_bits) = side(word >> left_bits);
    from.skip(left_bits + right_bits);
    require(first + inset <= geometry.flank, "a segment ends before it starts")?;
    let head = Kmer::new(first, 0, [left_foreign, right_foreign]);
    Ok(Segment { bucket, head, more: geometry.flank - inset - first, tail: 0 })
}
