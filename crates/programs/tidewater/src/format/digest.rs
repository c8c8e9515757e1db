//! All that the summary needs to know of a range of buckets. Digests of neighbouring ranges fold into one.

use std::{io::BufRead, ops::Range};

use assay_commitment::Hash;
use assay_program::Fault;

use super::{
    add,
    frame::{at_end, get_bytes, get_varint, put_varint},
    require,
    spectrum::Spectrum,
};
use crate::result::tree::MerkleForest;

/// How many junctions have each number of k-mers on their left, and on their right.
pub type Degrees = [[u64; 5]; 5];

/// The figures and Merkle hashes of the graph in a range of buckets.
pub struct Digest {
    pub spectrum: Spectrum,
    pub degrees: Degrees,
    /// The pairs of solid k-mers that overlap in a junction.
    pub overlaps: u64,
    pub forest: MerkleForest,
}

impl Digest {
    pub fn new(buckets: Range<u32>) -> Self {
        Self {
            spectrum: Spectrum::default(),
            degrees: Degrees::default(),
            overlaps: 0,
            forest: MerkleForest::new(buckets),
        }
    }

    pub fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.spectrum.encode(&mut bytes);
        self.degrees.as_flattened().iter().for_each(|&junctions| put_varint(&mut bytes, junctions));
        put_varint(&mut bytes, self.overlaps);
        for (bucket, hash) in self.forest.finish() {
            put_varint(&mut bytes, bucket.into());
            bytes.extend(hash.0);
        }
        bytes
    }

    /// Adds the digest of the next range.
    pub fn absorb(&mut self, mut from: impl BufRead) -> Result<(), Fault> {
        self.spectrum.absorb(&mut from)?;
        for junctions in self.degrees.as_flattened_mut() {
            *junctions = add(*junctions, get_varint(&mut from)?)?;
        }
        self.overlaps = add(self.overlaps, get_varint(&mut from)?)?;
        let mut hash = Vec::new();
        while !at_end(&mut from)? {
            let bucket = u32::try_from(get_varint(&mut from)?).unwrap_or(u32::MAX);
            require(self.forest.accepts(bucket), "a digest's hashes are out of place")?;
            get_bytes(&mut from, size_of::<Hash>(), &mut hash)?;
            self.forest.push(bucket, Hash(hash[..].try_into().expect("as many bytes as were asked for")));
        }
        Ok(())
    }
}
