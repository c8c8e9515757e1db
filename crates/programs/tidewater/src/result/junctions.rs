//! Junction records, as the result defines them, from paths.

use assay_program::{Fault, Workspace};

use crate::{
    kmer::{
        Geometry, Kmer, Side, SuperKmer,
        dna::{mask, reverse_complement},
    },
    sorter::Sorter,
};

/// Puts a key in the high word of the sorter's record, which is what its radix sort goes by.
const KEY_SHIFT: u32 = 49;
/// A guess. It only sets how many partitions they are scattered to.
const CUT_BUCKET_ENDS: u64 = 1 << 19;

/// A node of the de Bruijn graph, with the counts of its edges.
pub struct Junction {
    /// A canonical (k-1)-mer.
    pub bases: u64,
    /// On the left and on the right, the count of the k-mer that each base makes.
    pub counts: [[u64; 4]; 2],
}

impl Junction {
    /// The junction inside a path, between two of its k-mers.
    pub fn between(left: (Kmer, u64), right: (Kmer, u64), bucket: u32, geometry: Geometry) -> Self {
        let mut junction = Self { bases: 0, counts: Default::default() };
        for ((kmer, count), side) in [(left, Side::Right), (right, Side::Left)] {
            let (bases, slot) = slot(kmer.bases(bucket, geometry), side, geometry);
            junction.bases = bases;
            junction.counts.as_flattened_mut()[slot] = count;
        }
        junction
    }

    pub fn degrees(&self) -> [usize; 2] {
        self.counts.map(|side| side.iter().filter(|&&count| count > 0).count())
    }

    pub fn overlaps(&self, geometry: Geometry) -> u64 {
        let [left, right] = self.degrees().map(|kmers| kmers as u64);
        let is_palindrome = self.bases == reverse_complement(self.bases, geometry.k - 1);
        if is_palindrome { left * (left + 1) / 2 } else { left * right }
    }
}

/// The canonical junction at one end of a k-mer, and which of its eight counts is that k-mer's.
fn slot(kmer: u64, end: Side, geometry: Geometry) -> (u64, usize) {
    let length = geometry.k - 1;
    let (bases, slot) = match end {
        Side::Left => (kmer & mask(length), 4 + (kmer >> (2 * length))),
        Side::Right => (kmer >> 2, kmer & 3),
    };
    // On the other strand, the sides swap and the base is complemented.
    let mirror = reverse_complement(bases, length);
    if mirror < bases { (mirror, 7 - slot as usize) } else { (bases, slot as usize) }
}

/// Gathers the junctions at which paths end.
pub struct Junctions<'a> {
    geometry: Geometry,
    slots: Sorter<'a>,
}

impl<'a> Junctions<'a> {
    /// Takes half of the room.
    pub fn new(geometry: Geometry, workspace: &'a Workspace) -> Self {
        let mut slots = Sorter::new(workspace.memory_bytes / 2, &workspace.scratch);
        slots.expect_no_repeats();
        Self { geometry, slots }
    }

    /// Prepares for a bucket that is cut into slices, or for one that is not. Call it between buckets only.
    pub fn start_bucket(&mut self, is_cut: bool) {
        let keys = 0..1 << (2 * (self.geometry.k - 1) + 3 + KEY_SHIFT);
        self.slots.expect(if is_cut { CUT_BUCKET_ENDS } else { 0 }, keys);
    }

    pub fn add_ends(&mut self, path: SuperKmer, counts: &[u64]) -> Result<(), Fault> {
        for (side, index) in [(Side::Left, 0), (Side::Right, path.len() - 1)] {
            if !path.head.is_foreign(side) {
                let kmer = path.kmer(index, self.geometry).bases(path.bucket, self.geometry);
                let (bases, slot) = slot(kmer, side, self.geometry);
                self.slots.push(u128::from(bases << 3 | slot as u64) << KEY_SHIFT, counts[index as usize])?;
            }
        }
        Ok(())
    }

    /// Call it between buckets only: a junction is complete once its bucket is.
    pub fn drain(&mut self, mut each: impl FnMut(Junction) -> Result<(), Fault>) -> Result<(), Fault> {
        let mut open: Option<Junction> = None;
        let length = self.geometry.k - 1;
        self.slots.drain(|key, count| {
            let (bases, slot) = ((key >> KEY_SHIFT) as u64 >> 3, (key >> KEY_SHIFT) as usize & 7);
            open.take_if(|junction| junction.bases != bases).map_or(Ok(()), &mut each)?;
            let counts =
                open.get_or_insert(Junction { bases, counts: Default::default() }).counts.as_flattened_mut();
            counts[slot] = count;
            // A palindrome's second side is not stored, so that nobody can make the two differ.
            if bases == reverse_complement(bases, length) {
                counts[7 - slot] = count;
            }
            Ok(())
        })?;
        open.map_or(Ok(()), each)
    }
}
