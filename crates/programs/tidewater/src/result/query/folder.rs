//! Answering a look-up from a result on this machine. Every shard's header names its range of buckets, so a binary search
//! over the headers finds the shards to read.

use std::{
    fs::File,
    io::{self, BufReader},
    ops::Range,
    path::{Path, PathBuf},
};

use assay_program::Fault;

use super::lookup::{Answer, Lookup, Reading};
use crate::{
    Error, Params,
    format::{frame::FrameReader, require, shard::ShardHeader},
    result::{ResultFolder, at},
};

/// The shards in a result's folder, which need not be all of them.
pub struct LocalGraph {
    folder: ResultFolder,
    shards: Vec<PathBuf>,
}

impl LocalGraph {
    /// Reads the summary of the result in this folder, and lists its shards.
    pub fn open(result: &Path) -> Result<Self, Error> {
        let folder = ResultFolder::open(result)?;
        Ok(Self { shards: folder.shards()?, folder })
    }

    /// What the result was counted with.
    pub fn params(&self) -> Params {
        self.folder.params
    }

    /// Answers all of `lookup`. A k-mer whose shard is absent is an error, and never a count of 0.
    ///
    /// A shard has no checksum of its own, so `check` is shown each before a count is taken from it.
    pub fn answer(&self, lookup: &mut Lookup, check: impl Fn(&Path) -> io::Result<()>) -> Result<(), Error> {
        while let Some(&bucket) = lookup.unanswered().first() {
            let (shard, held) = self.shard_of(bucket)?;
            let buckets = lookup.unanswered().partition_point(|&bucket| bucket < held.end);
            at(shard, |path| Ok(check(path)?))?;
            let answer = at(shard, |path| self.read(path, lookup.reading(buckets)))?;
            lookup.accept(answer);
        }
        Ok(())
    }

    fn shard_of(&self, bucket: u32) -> Result<(&Path, Range<u32>), Error> {
        let mut shards = &self.shards[..];
        while let (before, [middle, after @ ..]) = shards.split_at(shards.len() / 2) {
            let held = at(middle, |path| ShardHeader::read(&mut BufReader::new(File::open(path)?)))?.buckets;
            if held.contains(&bucket) {
                return Ok((middle, held));
            }
            shards = if bucket < held.start { before } else { after };
        }
        Err(Error::ShardAbsent(self.folder.graph.clone()))
    }

    fn read(&self, shard: &Path, mut reading: Reading) -> Result<Answer, Fault> {
        let mut file = BufReader::new(File::open(shard)?);
        let header = ShardHeader::read(&mut file)?;
        require(header.params == self.params(), "its parameters are not the summary's")?;
        let mut frames = FrameReader::new(file, header.buckets);
        while let Some(bucket) = frames.advance()? {
            reading.add_block(bucket, frames.payload())?;
        }
        frames.finish()?;
        reading.finish()
    }
}
