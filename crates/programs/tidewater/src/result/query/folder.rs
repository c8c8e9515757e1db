//! Answering a look-up from a result on this machine. Every shard's header names its range of buckets, so a binary search
//! over the headers finds the shards to read.

use std::{
    fs::File,
    io::{self, BufReader},
    num::NonZero,
    ops::Range,
    path::{Path, PathBuf},
    thread,
};

use assay_program::{Fault, in_parallel};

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
    pub fn answer(
        &self,
        lookup: &mut Lookup,
        check: impl Fn(&Path) -> io::Result<()> + Sync,
    ) -> Result<(), Error> {
        let wanted = lookup.unanswered();
        let mut needed = Vec::new();
        let mut start = 0;
        while let Some(&bucket) = wanted.get(start) {
            let (shard, held) = self.shard_of(bucket)?;
            let end = wanted.partition_point(|&bucket| bucket < held.end);
            needed.push((shard, start..end));
            start = end;
        }
        let threads = thread::available_parallelism().map_or(1, NonZero::get).min(needed.len());
        let answers = in_parallel(needed.len() as u32, threads, |index| {
            let (shard, range) = needed[index as usize].clone();
            at(shard, |path| Ok(check(path)?))?;
            at(shard, |path| self.read(path, lookup.reading(range)))
        })?;
        answers.into_iter().for_each(|answer| lookup.accept(answer));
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
