//! Divides results into *sections*: equal ranges of buckets, which threads read side by side.
//!
//! Shards would not do for that. A plan may make only one, and two results cut theirs in different places. A shard has
//! no index, so the sections' bounds are found by skipping from frame to frame, which is far quicker than decoding.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom},
    ops::Range,
    path::Path,
    sync::Arc,
};

use assay_program::Fault;

use super::{ResultFolder, at};
use crate::{
    Error, Params,
    format::{
        block::{BlockReader, DecodedBlock, KmerClass},
        frame::{get_varint, put_varint},
        require,
        shard::ShardHeader,
    },
    kmer::BUCKETS,
};

/// A section of this size takes a few milliseconds, and makes a few megabytes of text.
pub const SECTION_BYTES: u64 = 128 << 10;
const READ_BYTES: usize = 64 << 10;
const READ_BYTES_MIN: u64 = 1 << 10;

/// Consecutive frames of one shard.
#[derive(Clone)]
pub struct Extent {
    pub path: Arc<Path>,
    pub params: Params,
    pub buckets: Range<u32>,
    bytes: Range<u64>,
    /// The bucket from which the first frame counts its distance.
    previous_bucket: u32,
}

/// The part of one result that lies in a range of buckets.
pub type Section = Vec<Extent>;

/// The part of a result's graph that has not been handed out yet.
#[derive(Clone)]
pub struct Graph(VecDeque<Extent>);

impl ResultFolder {
    /// Reads the shards' headers. Together they must hold every bucket once.
    pub(super) fn whole_graph(&self) -> Result<Graph, Error> {
        let mut extents = VecDeque::new();
        let mut covered = 0;
        for shard in self.shards()? {
            extents.push_back(at(&shard, |path| {
                let mut file = BufReader::with_capacity(64, File::open(path)?);
                let ShardHeader { params, buckets } = ShardHeader::read(&mut file)?;
                require(params == self.params, "its parameters are not the summary's")?;
                require(buckets.start == covered, "it does not start where the previous shard ends")?;
                covered = buckets.end;
                let bytes = file.stream_position()?..file.get_ref().metadata()?.len();
                Ok(Extent { path: path.into(), params, previous_bucket: buckets.start, buckets, bytes })
            })?);
        }
        at(&self.graph, |_| require(covered == BUCKETS, "the last shards are missing"))?;
        Ok(Graph(extents))
    }
}

impl Graph {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(Extent::bytes).sum()
    }

    pub fn sections(mut self) -> impl ExactSizeIterator<Item = Result<Section, Error>> {
        ranges(self.bytes() / SECTION_BYTES).map(move |buckets| self.take_before(buckets.end))
    }

    fn take_before(&mut self, end: u32) -> Result<Section, Error> {
        let whole = self.0.iter().take_while(|extent| extent.buckets.end <= end).count();
        let mut section: Section = self.0.drain(..whole).collect();
        if let Some(extent) = self.0.front_mut().filter(|extent| extent.buckets.start < end) {
            section.push(at(&extent.path.clone(), |_| extent.take_before(end))?);
        }
        Ok(section)
    }
}

/// About `count` ranges of buckets, each with its section of every graph.
pub fn aligned_sections(
    mut graphs: Vec<Graph>,
    count: u64,
) -> impl ExactSizeIterator<Item = Result<(Range<u32>, Vec<Section>), Error>> {
    ranges(count).map(move |buckets| {
        let sections = graphs.iter_mut().map(|graph| graph.take_before(buckets.end));
        Ok((buckets.clone(), sections.collect::<Result<_, _>>()?))
    })
}

fn ranges(count: u64) -> impl ExactSizeIterator<Item = Range<u32>> {
    let count = count.clamp(1, BUCKETS.into());
    let bound = move |index: u32| (u64::from(index) * u64::from(BUCKETS) / count) as u32;
    (0..count as u32).map(move |index| bound(index)..bound(index + 1))
}

/// An extent's bytes, as a list of frames of its own.
pub type Frames = io::Chain<Cursor<Vec<u8>>, BufReader<FileRange>>;

impl Extent {
    pub fn bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }

    pub fn frames(&self) -> Result<Frames, Fault> {
        let mut rest = self.reader(self.bytes());
        let mut first_gap = Vec::new();
        if !self.bytes.is_empty() {
            let skipped = self.buckets.start - self.previous_bucket;
            put_varint(&mut first_gap, get_varint(&mut rest)?.saturating_sub(skipped.into()));
        }
        Ok(Cursor::new(first_gap).chain(rest))
    }

    fn reader(&self, expected_bytes: u64) -> BufReader<FileRange> {
        let capacity = expected_bytes.min(READ_BYTES as u64) as usize;
        BufReader::with_capacity(capacity, FileRange { path: self.path.clone(), bytes: self.bytes.clone() })
    }

    fn take_before(&mut self, end: u32) -> Result<Self, Fault> {
        let mut taken = self.clone();
        // Among thousands of results, a section has little of each.
        let share = f64::from(end - self.buckets.start) / self.buckets.len() as f64;
        let mut file = self.reader((1.5 * share * self.bytes() as f64) as u64 + READ_BYTES_MIN);
        while !self.bytes.is_empty() {
            let gap = get_varint(&mut file)?;
            require(gap > 0, "bytes follow the last frame")?;
            if gap > u64::from(end - self.previous_bucket) {
                break;
            }
            self.previous_bucket += gap as u32 - 1;
            let payload = get_varint(&mut file)?;
            let buffered = file.buffer().len() as u64;
            let position = file.get_ref().bytes.start - buffered;
            require(payload <= self.bytes.end - position, "it ends too soon")?;
            self.bytes.start = position + payload;
            file.consume(payload.min(buffered) as usize);
            file.get_mut().bytes.start += payload.saturating_sub(buffered);
        }
        self.buckets.start = end;
        taken.buckets.end = end;
        taken.bytes.end = self.bytes.start;
        Ok(taken)
    }
}

/// Part of a file. It is opened for each read, so that many threads can read a thousand results at once.
pub struct FileRange {
    path: Arc<Path>,
    bytes: Range<u64>,
}

impl Read for FileRange {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.bytes.is_empty() {
            return Ok(0);
        }
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(self.bytes.start))?;
        let length = (self.bytes.end - self.bytes.start).min(into.len() as u64) as usize;
        file.read_exact(&mut into[..length])?;
        self.bytes.start += length as u64;
        Ok(length)
    }
}

/// Decodes a section's blocks, and names the shard if one is damaged.
pub struct Blocks {
    extents: std::vec::IntoIter<Extent>,
    open: Option<(Arc<Path>, BlockReader<Frames>)>,
}

impl Blocks {
    pub fn new(section: Section) -> Self {
        Self { extents: section.into_iter(), open: None }
    }

    /// The bucket of the next block. The [`last`](Self::last) block is lost, unless it is of the same shard.
    pub fn peek(&mut self) -> Result<Option<u32>, Error> {
        loop {
            if let Some(bucket) = self.open.as_ref().and_then(|(_, blocks)| blocks.peek()) {
                return Ok(Some(bucket));
            }
            if let Some((path, blocks)) = self.open.take() {
                at(&path, |_| blocks.finish())?;
            }
            let Some(extent) = self.extents.next() else { return Ok(None) };
            let blocks = at(&extent.path, |_| {
                BlockReader::new(extent.frames()?, extent.buckets.clone(), extent.params, KmerClass::Solid)
            })?;
            self.open = Some((extent.path, blocks));
        }
    }

    pub fn next(&mut self) -> Result<Option<&DecodedBlock>, Error> {
        self.peek()?;
        match &mut self.open {
            Some((path, blocks)) => at(path, |_| blocks.next(&[])),
            None => Ok(None),
        }
    }

    /// What `next` has just returned, and whether its bucket has a further block.
    pub fn last(&self) -> Option<(&DecodedBlock, bool)> {
        let (_, blocks) = self.open.as_ref()?;
        Some((blocks.last(), blocks.peek() == Some(blocks.last().bucket)))
    }
}
