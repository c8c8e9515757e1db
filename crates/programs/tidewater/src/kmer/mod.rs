//! The representation of k-mers that every stage shares, and the terms for it.
//!
//! In a de Bruijn graph each k-mer is an edge between two (k-1)-mer nodes, which the result calls **junctions**. To
//! build the graph with a single shuffle, we send every k-mer to wherever its junctions are.
//!
//! Each junction picks one of the 11-mers in it as its **minimizer**, by a rule that looks at the junction alone and
//! gives the same answer on both strands. All junctions with the same minimizer form a **bucket**. Neighbouring
//! junctions mostly pick the same minimizer, so a read falls into a few **super-k-mers**, which are runs of
//! consecutive k-mers around one occurrence of a minimizer:
//!
//! ```text
//!     left flank      minimizer     right flank
//!     ....GATTACAGGC[CATGACGTTCA]TTGACCGTAAGC....    a super-k-mer
//!         GATTACAGGC[           ]TTGACCGTAA          its first k-mer
//!           TTACAGGC[           ]TTGACCGTAAGC        its last k-mer
//! ```
//!
//! - A bucket is a single minimizer, so those 11 bases are never stored. A k-mer is only its **window** of other
//!   bases, and the **place** on the two flanks at which that window starts.
//! - Everything in a bucket is **oriented**: written on the strand on which the minimizer's middle base is `A` or `C`.
//!   So after the scan, counting needs no reverse complements.
//! - A k-mer whose two junctions have different minimizers is stored in both buckets. Each **copy** marks the side
//!   whose junction lies in the other bucket as **foreign**.
//! - A **path** is a chain of a bucket's counted k-mers that overlap. It is held in a [`SuperKmer`] too, but need
//!   not have occurred in any one read.

pub mod dna;
mod lists;
mod minimizer;
mod scan;
mod super_kmer;

pub use lists::{CountedKmers, Paths, append};
pub use minimizer::{BUCKETS, FLANK_MAX, Geometry};
pub use scan::Scanner;
pub use super_kmer::{Kmer, SPREAD, Side, SuperKmer, rotated};
