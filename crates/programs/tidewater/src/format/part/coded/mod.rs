//! Coded chunks: sequences that overlap, as copies from a shared *reference* with a few substitutions.
//!
//! A coded chunk begins as a plain one with no sequences would, so releases that do not know it reject it. Then come the
//! number of bases that it unpacks to, the length of its payload, and the payload:
//!
//! | Field | Holds |
//! |---|---|
//! | Seven varints | the [`Codes`], and the bytes of the next three fields |
//! | Reference | the consensus of each *cluster* of sequences, end to end, at two bits a base |
//! | Layout | bits: for each cluster its size less one, and then its sequences, leftmost first |
//! | Substitutions | bits: for each, the unpacked bases since the last, and its change. The last gap leads to the chunk's end |
//! | Padding | whatever keeps the chunk within [`BASES_PER_BYTE_MAX`](super::BASES_PER_BYTE_MAX) |
//!
//! A cluster's first sequence is copied from where the last cluster's consensus ends. Each later one begins with how much
//! further on it starts. Then a sequence has a one if it has the usual length. Otherwise it has a zero, and by how much its
//! length is under the longest plus one. A zero in that place says that it is *clipped*: its length follows, and how many
//! bases at each end are not copied. Then each such end has a one and the base that it repeats, or a zero and its bases.
//!
//! A sequence with no like is a cluster by itself, and costs two bits more than its bases. No sequence is a continuation.

mod reader;
mod writer;

pub(super) use self::{
    reader::CodedReader,
    writer::{CodedWriter, Placed},
};
use crate::format::bits::gap_bits;

/// No sequence of a coded chunk is longer.
pub(super) const SEQUENCE_BASES_MAX: usize = 1023;
/// No coded chunk unpacks to more. A cluster that goes on in the next chunk repeats its consensus, which at this size
/// costs 0.2%.
pub(super) const CODED_BASES_MAX: usize = 1 << 18;
/// The writer's worst case is under ten bits a base: two of reference, three of substitutions and five of layout.
const PAYLOAD_BYTES_MAX: usize = 2 * CODED_BASES_MAX;
/// The Exp-Golomb order for the length of a clipped end.
const CLIP_ORDER: u32 = 3;
/// The change between `A` and `G`, and between `C` and `T`. It is the commonest in genomes, so it has the shortest code.
const TRANSITION: u64 = 2;

/// The parameters of a chunk's codes, which the writer fits to its sequences.
#[derive(Clone, Copy, Default)]
struct Codes {
    usual_length: usize,
    longest: usize,
    /// The Exp-Golomb order for other lengths.
    length_order: u32,
    /// The Rice parameter for the gaps between substitutions.
    substitution_bits: u32,
}

impl Codes {
    /// The Rice parameter for the gaps between the starts in a cluster of this size.
    #[inline(always)]
    fn start_bits(&self, sequences: usize) -> u32 {
        gap_bits(self.usual_length as u64, sequences)
    }
}
