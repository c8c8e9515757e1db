//! A unitig that is a cycle starts at its least k-mer of either strand, wherever it happened to be closed.

use std::{io, ops::Range};

use super::{
    chain::{Beyond, End},
    disk::Disk,
    rope::{Rope, RopeBuf},
};
use crate::kmer::dna::{mask, reverse_complement};

/// Rotates the middle bases of a cycle, and returns the ends that it then has.
#[cold]
pub fn cut_open(middles: &mut RopeBuf, k: u32, disk: &Disk) -> io::Result<[End; 2]> {
    let closed = std::mem::take(middles);
    let cycle = closed.as_rope();
    let starts = [least_kmer(cycle, false, k, disk)?, least_kmer(cycle, true, k, disk)?];
    let is_flipped = starts[1].mirror > starts[0].mirror;
    let start = starts[usize::from(is_flipped)];
    copy(cycle, is_flipped, start.middle..cycle.length(), middles, disk)?;
    copy(cycle, is_flipped, 0..start.middle, middles, disk)?;
    Ok([start.mirror, start.previous].map(|kmer| End::new(kmer, Beyond::Links)))
}

/// A k-mer at which a cycle might start.
#[derive(Clone, Copy, Default)]
struct Start {
    /// Its reverse complement. The greater that word is, the earlier in the alphabet the k-mer comes.
    mirror: u64,
    /// Where its middle base is.
    middle: u64,
    /// The k-mer before it.
    previous: u64,
}

/// The middle bases of a cycle are its sequence, so its k-mers are found by going around, often if it is short.
fn least_kmer(cycle: Rope, is_flipped: bool, k: u32, disk: &Disk) -> io::Result<Start> {
    let length = cycle.length();
    let mut best = Start::default();
    let mut mirror = 0;
    let mut seen = 0;
    while seen < length + u64::from(k) {
        RopeBuf::default().spell(cycle, is_flipped, disk, |word, count| {
            for at in 0..count {
                let before = mirror;
                mirror = (mirror << 2 | !word >> (2 * at) & 3) & mask(k);
                if seen >= k.into() && mirror >= best.mirror {
                    let middle = (seen - u64::from(k / 2)) % length;
                    best = Start { mirror, middle, previous: reverse_complement(before, k) };
                }
                seen += 1;
            }
            Ok(())
        })?;
    }
    Ok(best)
}

fn copy(from: Rope, is_flipped: bool, wanted: Range<u64>, to: &mut RopeBuf, disk: &Disk) -> io::Result<()> {
    let mut seen = 0;
    RopeBuf::default().spell(from, is_flipped, disk, |word, count| {
        let [start, end] =
            [wanted.start, wanted.end].map(|at| at.saturating_sub(seen).min(count.into()) as u32);
        seen += u64::from(count);
        if start == end {
            return Ok(());
        }
        let packed = [word << (64 - 2 * end) >> (64 - 2 * (end - start))];
        to.append(Rope::from_words(end - start, &packed), false, disk)
    })
}
