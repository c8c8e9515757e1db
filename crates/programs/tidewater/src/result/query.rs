//! Looking up the counts of single k-mers, without reading the whole graph.
//!
//! A k-mer is stored in the bucket of each of its two junctions, and every shard's header names its range of buckets.
//! So a lookup is a binary search over the headers, and then a scan of one shard.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, BufReader},
    path::{Path, PathBuf},
};

use assay_program::Fault;

use super::{ResultFolder, at};
use crate::{
    Error,
    format::{
        block::{BlockReader, KmerClass},
        require,
        shard::ShardHeader,
    },
    kmer::{Geometry, dna},
};

/// The count of each of `kmers` in the result in a folder, or 0 for one that is not solid. Either strand may be given.
///
/// The folder may hold only some of the shards. A k-mer whose shard is absent is an error, and never a count of 0.
pub fn query(result: &Path, kmers: &[impl AsRef<str>]) -> Result<Vec<u64>, Error> {
    query_checking(result, kmers, |_| Ok(()))
}

/// As [`query`], but shows `check` each shard before a count is taken from it. A shard has no checksum of its own.
pub fn query_checking(
    result: &Path,
    kmers: &[impl AsRef<str>],
    check: impl Fn(&Path) -> io::Result<()>,
) -> Result<Vec<u64>, Error> {
    let folder = ResultFolder::open(result)?;
    let (geometry, shards) = (Geometry::new(folder.params.k), folder.shards()?);
    let canonical =
        kmers.iter().map(|text| parse(text.as_ref(), geometry.k)).collect::<Result<Vec<_>, _>>()?;
    let mut counts: BTreeMap<u64, u64> = canonical.iter().map(|&kmer| (kmer, 0)).collect();
    let mut buckets: BTreeSet<u32> = canonical.iter().map(|&kmer| geometry.bucket_of_kmer(kmer)).collect();
    while let Some(&bucket) = buckets.first() {
        let shard = find_shard(&shards, bucket)?.ok_or_else(|| Error::ShardAbsent(folder.graph.clone()))?;
        at(shard, |path| Ok(check(path)?))?;
        at(shard, |path| folder.scan(path, &mut buckets, &mut counts))?;
    }
    Ok(canonical.iter().map(|kmer| counts[kmer]).collect())
}

/// Returns the canonical strand.
fn parse(text: &str, k: u32) -> Result<u64, Error> {
    let code = |letter: u8| b"ACGT".iter().position(|&base| base == letter.to_ascii_uppercase());
    let bases = text.bytes().rev().try_fold(0, |bases, letter| Some(bases << 2 | code(letter)? as u64));
    let bases = bases.filter(|_| text.len() == k as usize);
    bases.map(|bases| dna::canonical(bases, k)).ok_or_else(|| Error::NotAKmer { text: text.into(), k })
}

/// The one of the sorted `shards` that holds `bucket`.
fn find_shard(mut shards: &[PathBuf], bucket: u32) -> Result<Option<&PathBuf>, Error> {
    while let (before, [middle, after @ ..]) = shards.split_at(shards.len() / 2) {
        let held = at(middle, |path| ShardHeader::read(&mut BufReader::new(File::open(path)?)))?.buckets;
        if held.contains(&bucket) {
            return Ok(Some(middle));
        }
        shards = if bucket < held.start { before } else { after };
    }
    Ok(None)
}

impl ResultFolder {
    /// Removes this shard's buckets from `buckets`, and fills in those of `counts` that it finds in them.
    fn scan(
        &self,
        shard: &Path,
        buckets: &mut BTreeSet<u32>,
        counts: &mut BTreeMap<u64, u64>,
    ) -> Result<(), Fault> {
        let mut file = BufReader::new(File::open(shard)?);
        let (header, geometry) = (ShardHeader::read(&mut file)?, Geometry::new(self.params.k));
        require(header.params == self.params, "its parameters are not the summary's")?;
        let wanted: BTreeSet<u32> = buckets.extract_if(header.buckets.clone(), |_| true).collect();
        let mut blocks = BlockReader::new(file, header.buckets, header.params, KmerClass::Solid)?;
        while let Some(block) = blocks.next(&[])? {
            if Some(&block.bucket) > wanted.last() {
                return Ok(());
            }
            if !wanted.contains(&block.bucket) {
                continue;
            }
            let kmers = block.paths.paths.iter().flat_map(|path| path.kmers(geometry));
            for (kmer, &count) in kmers.zip(&block.paths.counts) {
                let kmer = dna::canonical(kmer.bases(block.bucket, geometry), geometry.k);
                counts.entry(kmer).and_modify(|found| *found = count);
            }
        }
        blocks.finish()
    }
}
