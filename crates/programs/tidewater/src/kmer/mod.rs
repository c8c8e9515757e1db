//! K-mers in the form that every stage shares: *anchored*.
//!
//! Each junction, a (k-1)-mer, picks one of the 11-mers in it as its **anchor**, by a rule that looks at the
//! junction alone and gives the same answer on both strands. The anchor's bases are the junction's **bucket**.
//! Neighbouring junctions mostly pick the same anchor, so a read falls into a few **segments**:
//!
//! ```text
//!     left flank       anchor       right flank
//!     ....GATTACAGGC[CATGACGTTCA]TTGACCGTAAGC....    a segment: every k-mer with a junction anchored here
//!         GATTACAGGC[           ]TTGACCGTAA          its first k-mer is a window on the flanks
//!           TTACAGGC[           ]TTGACCGTAAGC        and so is its last
//! ```
//!
//! Within a bucket the anchor need not be stored, and fixes the strand, so nothing after the scan computes a
//! reverse complement. A k-mer whose two junctions have different anchors is stored at both, each **copy** marked
//! with the side that is *foreign* to it. So one shuffle brings every junction all of its k-mers.

mod anchor;
pub mod dna;
mod lists;
mod scan;
mod segment;

pub use anchor::{BUCKETS, Geometry};
pub use lists::{Counted, Paths, append};
pub use scan::Scanner;
pub use segment::{Kmer, SPREAD, Segment, Side};
