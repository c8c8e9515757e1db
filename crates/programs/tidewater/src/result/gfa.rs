//! Glues the shards' paths into unitigs, and writes them as GFA 1.
//!
//! Every path is already unbranched. Two of them continue one another where they end in the two copies of one
//! k-mer, or meet at a junction that has nothing else.

use std::io::{self, Write};

use crate::kmer::{
    Geometry, Side, SuperKmer,
    dna::{self, mask, reverse_complement},
};

/// A path, by its first and last k-mers. They overlap, so they hold all of its bases.
struct Fragment {
    ends: [u64; 2],
    kmers: u8,
    foreign: [bool; 2],
    /// Twice the sum of its counts, in which a copy weighs half.
    doubled_counts: u64,
}

/// One end of a fragment or a unitig: twice its number, plus one for the right end.
type FragmentEnd = usize;
const NO_END: FragmentEnd = FragmentEnd::MAX;

/// The most that a fragment takes at once: itself, and for each end a partner, a junction and a meeting.
pub const BYTES_PER_FRAGMENT: u64 = (size_of::<Fragment>() + 2 * (8 + 8 + 16) + 1) as u64;

/// All paths of a graph, in memory.
pub struct Fragments {
    geometry: Geometry,
    fragments: Vec<Fragment>,
}

impl Fragments {
    pub fn new(geometry: Geometry) -> Self {
        Self { geometry, fragments: Vec::new() }
    }

    pub fn add(&mut self, path: SuperKmer, counts: &[u64]) {
        let geometry = self.geometry;
        let weighed =
            path.kmers(geometry).zip(counts).map(|(kmer, count)| count.saturating_mul(kmer.halves()));
        self.fragments.push(Fragment {
            ends: [0, path.len() - 1].map(|index| path.kmer(index, geometry).bases(path.bucket, geometry)),
            kmers: path.len() as u8,
            foreign: [Side::Left, Side::Right].map(|side| path.head.is_foreign(side)),
            doubled_counts: weighed.fold(0, u64::saturating_add),
        });
    }

    pub fn write(&self, to: &mut impl Write) -> io::Result<()> {
        writeln!(to, "H\tVN:Z:1.0")?;
        let partners = self.partners();
        let mut used = vec![false; self.fragments.len()];
        let mut unitig_ends = Vec::new();
        // Whatever has no loose end is a cycle, and may start anywhere.
        let loose = (0..partners.len()).filter(|&end| partners[end] == NO_END);
        for entry in loose.chain(0..partners.len()) {
            if !used[entry / 2] {
                let (mut letters, counts, exit) = self.follow(entry, &partners, &mut used);
                let mut junctions = [entry, exit].map(|end| self.junction_leaving(end));
                if partners[exit] == entry && self.is_foreign(exit) {
                    // The cycle ended in the second copy of its first k-mer.
                    letters.pop();
                    junctions[1] = reverse_complement(junctions[0], self.geometry.k - 1);
                }
                write!(to, "S\t{}\t", unitig_ends.len() / 2)?;
                to.write_all(&letters)?;
                writeln!(to, "\tLN:i:{}\tKC:i:{counts}", letters.len())?;
                unitig_ends.extend(junctions);
            }
        }
        self.write_links(&unitig_ends, to)
    }

    /// For each end, the end that continues it.
    fn partners(&self) -> Vec<FragmentEnd> {
        let mut partners = vec![NO_END; 2 * self.fragments.len()];
        for foreign in [true, false] {
            let length = self.geometry.k - u32::from(!foreign);
            let leaving = |end| if foreign { self.kmer_leaving(end) } else { self.junction_leaving(end) };
            let ends = (0..partners.len()).filter(|&end| self.is_foreign(end) == foreign);
            let mut meetings: Vec<_> = ends.map(|end| (dna::canonical(leaving(end), length), end)).collect();
            meetings.sort_unstable();
            for meeting in meetings.chunk_by(|a, b| a.0 == b.0) {
                // At a palindrome every k-mer also meets itself, so nothing passes straight through.
                if let [(_, a), (_, b)] = *meeting
                    && leaving(a) != leaving(b)
                {
                    (partners[a], partners[b]) = (b, a);
                }
            }
        }
        partners
    }

    /// Writes out the unitig that is entered at `entry`. Also returns the sum of its counts, and its other end.
    fn follow(
        &self,
        mut entry: FragmentEnd,
        partners: &[FragmentEnd],
        used: &mut [bool],
    ) -> (Vec<u8>, u64, FragmentEnd) {
        let k = self.geometry.k;
        let (mut letters, mut doubled_counts, mut overlap) = (Vec::new(), 0u64, 0);
        loop {
            let (fragment, exit) = (&self.fragments[entry / 2], entry ^ 1);
            used[entry / 2] = true;
            doubled_counts = doubled_counts.saturating_add(fragment.doubled_counts);
            let (first, last) = (reverse_complement(self.kmer_leaving(entry), k), self.kmer_leaving(exit));
            letters.extend((overlap..k).map(|at| dna::letter(first >> (2 * at))));
            letters.extend((k + 1 - u32::from(fragment.kmers)..k).map(|at| dna::letter(last >> (2 * at))));
            (entry, overlap) = (partners[exit], k - u32::from(!self.is_foreign(exit)));
            if entry == NO_END || used[entry / 2] {
                return (letters, doubled_counts / 2, exit);
            }
        }
    }

    /// Two unitigs are linked where what leaves one is, on the other strand, what leaves the other.
    fn write_links(&self, junctions: &[u64], to: &mut impl Write) -> io::Result<()> {
        let length = self.geometry.k - 1;
        let mut meetings: Vec<_> =
            junctions.iter().map(|&bases| dna::canonical(bases, length)).zip(0..).collect();
        meetings.sort_unstable();
        for meeting in meetings.chunk_by(|a: &(u64, FragmentEnd), b| a.0 == b.0) {
            for (at, &(_, from)) in meeting.iter().enumerate() {
                let mirror = reverse_complement(junctions[from], length);
                for &(_, into) in meeting[at..].iter().filter(|(_, into)| junctions[*into] == mirror) {
                    let (from_strand, into_strand) = (["-", "+"][from % 2], ["+", "-"][into % 2]);
                    writeln!(to, "L\t{}\t{from_strand}\t{}\t{into_strand}\t{length}M", from / 2, into / 2)?;
                }
            }
        }
        Ok(())
    }

    fn is_foreign(&self, end: FragmentEnd) -> bool {
        self.fragments[end / 2].foreign[end % 2]
    }

    /// The last k-mer, as read on the way out through `end`.
    fn kmer_leaving(&self, end: FragmentEnd) -> u64 {
        let kmer = self.fragments[end / 2].ends[end % 2];
        if end % 2 == 1 { kmer } else { reverse_complement(kmer, self.geometry.k) }
    }

    fn junction_leaving(&self, end: FragmentEnd) -> u64 {
        self.kmer_leaving(end) >> 2 & mask(self.geometry.k - 1)
    }
}
