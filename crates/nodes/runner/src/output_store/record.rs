//! Outputs on disk. A file is a run of records: a length, a checksum, a [`RecordHeader`], then the pieces end to end,
//! or as the header's [`SharedLayout`] says.
//!
//! Nothing is synced. A torn record is skipped at the next start, and damaged pieces fail when they are read.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use assay_commitment::{Hash, PieceRef, PieceTable};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::PieceRange;
use serde::{Deserialize, Serialize};

use super::budget::Allocation;

const PREFIX_BYTES: usize = size_of::<u32>() + size_of::<Hash>();
/// The longest piece table is 2.7 MB.
const HEADER_BYTES_MAX: usize = 4 << 20;

/// What a record says about the output that follows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordHeader {
    pub job: JobId,
    pub task: TaskId,
    /// Identifies the run that made it, if that was a run of our own. Such an output may be signed for again without
    /// running the kernel, so a flipped bit in `table` would have us sign a false root. That is why headers have a
    /// checksum.
    pub made_from: Option<Hash>,
    pub table: Arc<PieceTable>,
    /// How many of the table's last pieces were left out.
    pub omitted: usize,
    /// Present if the pieces have bytes in common, which are stored once.
    pub layout: Option<SharedLayout>,
    /// How many of its first pieces were left out, as earlier passes'. Earlier releases did not write this, so it follows the
    /// other fields, and only if it is not 0.
    #[serde(skip)]
    pub skipped: u32,
}

/// For each piece, the ranges that it is made of, counted from the end of the header.
pub type SharedLayout = Vec<Arc<[Range<u64>]>>;

/// The most ranges in a layout. At up to 16 bytes each, they fit in a header beside the longest piece table.
pub const LAYOUT_RANGES_MAX: usize = 65_536;

impl RecordHeader {
    pub fn new(job: JobId, task: TaskId, table: Arc<PieceTable>, kept: PieceRange) -> Self {
        let Range { start, end } = kept.among(table.0.len() as u32);
        let omitted = table.0.len() - end as usize;
        Self { job, task, made_from: None, table, omitted, layout: None, skipped: start }
    }

    /// The pieces that follow the header.
    pub fn kept(&self) -> PieceRange {
        let end =
            if self.omitted == 0 { u32::MAX } else { self.table.0.len().saturating_sub(self.omitted) as u32 };
        PieceRange { start: self.skipped, end }
    }

    /// Where in the table they are.
    pub fn held_places(&self) -> Range<usize> {
        let Range { start, end } = self.kept().among(self.table.0.len() as u32);
        start as usize..end as usize
    }

    /// Their names.
    pub fn held(&self) -> &[PieceRef] {
        &self.table.0[self.held_places()]
    }

    /// The bytes that they take on disk.
    pub fn held_bytes(&self) -> u64 {
        match &self.layout {
            Some(layout) => {
                layout.iter().flat_map(|ranges| &**ranges).map(|range| range.end).max().unwrap_or(0)
            }
            None => self.held().iter().fold(0, |sum, name| sum.saturating_add(name.bytes)),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut body = postcard::to_stdvec(self).expect("a label always serializes");
        body.extend(self.skipped_bytes().into_iter().flatten());
        [&(body.len() as u32).to_le_bytes()[..], &Hash::of(&body).0, &body].concat()
    }

    /// The length of what [`encode`](Self::encode) returns.
    pub fn encoded_bytes(&self) -> u64 {
        let body = postcard::experimental::serialized_size(self).expect("a label always serializes");
        (PREFIX_BYTES + body + self.skipped_bytes().map_or(0, |bytes| bytes.len())) as u64
    }

    fn skipped_bytes(&self) -> Option<[u8; 4]> {
        (self.skipped > 0).then(|| self.skipped.to_le_bytes())
    }

    /// Reads the header that takes up this range of a file.
    pub fn read(path: &Path, at: Range<u64>) -> io::Result<Self> {
        let (mut file, mut bytes) = (File::open(path)?, vec![0; (at.end - at.start) as usize]);
        file.seek(SeekFrom::Start(at.start))?;
        file.read_exact(&mut bytes)?;
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "an output's header is damaged");
        Ok(Self::decode(&mut &bytes[..]).ok_or_else(damaged)?.0)
    }

    /// The header, and how many bytes it took.
    fn decode(from: &mut impl Read) -> Option<(Self, u64)> {
        let mut prefix = [0; PREFIX_BYTES];
        from.read_exact(&mut prefix).ok()?;
        let (length, checksum) = prefix.split_first_chunk()?;
        let length =
            Some(u32::from_le_bytes(*length) as usize).filter(|&length| length <= HEADER_BYTES_MAX)?;
        let mut body = vec![0; length];
        from.read_exact(&mut body).ok().filter(|()| Hash::of(&body).0 == checksum)?;
        let (header, rest) = postcard::take_from_bytes(&body).ok()?;
        let skipped = rest.try_into().map_or(0, u32::from_le_bytes);
        Some((Self { skipped, ..header }, (PREFIX_BYTES + length) as u64))
    }
}

/// The whole records at the start of a file, each with the offset of its first piece. They are read one at a time, since
/// a log's headers may not fit in memory together.
pub fn scan(path: &Path) -> io::Result<impl Iterator<Item = (RecordHeader, u64)> + use<>> {
    let file = File::open(path)?;
    let (length, mut file, mut offset) = (file.metadata()?.len(), BufReader::new(file), 0);
    let next = move || {
        let (header, header_bytes) = RecordHeader::decode(&mut file)?;
        let (start, bytes) = (offset + header_bytes, header.held_bytes());
        offset = Some(start.saturating_add(bytes)).filter(|&end| end <= length)?;
        file.seek_relative(bytes as i64).ok()?;
        Some((header, start))
    };
    Ok(std::iter::from_fn(next).fuse())
}

/// Whether a file is empty, or begins with a length that a header can have. That holds for one that a crash has torn, and for no text.
pub fn may_be_ours(path: &Path) -> io::Result<bool> {
    let (mut file, mut length) = (File::open(path)?, [0; size_of::<u32>()]);
    if file.metadata()?.len() > 0 {
        match file.read_exact(&mut length) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(false),
            read => read?,
        }
    }
    Ok(u32::from_le_bytes(length) as usize <= HEADER_BYTES_MAX)
}

/// A file of records. It outlives the process, unless all its outputs have been retired.
pub struct RecordFile {
    path: PathBuf,
    pub allocation: Mutex<Allocation>,
    outputs: AtomicUsize,
    leftovers: super::Leftovers,
}

impl RecordFile {
    pub fn new(path: PathBuf, allocation: Allocation, leftovers: super::Leftovers) -> Arc<Self> {
        Arc::new(Self { path, allocation: Mutex::new(allocation), outputs: AtomicUsize::new(0), leftovers })
    }

    pub fn add_output(&self) {
        self.outputs.fetch_add(1, Relaxed);
    }

    pub fn retire_output(&self) {
        self.outputs.fetch_sub(1, Relaxed);
    }
}

impl AsRef<Path> for RecordFile {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

impl Drop for RecordFile {
    fn drop(&mut self) {
        if *self.outputs.get_mut() == 0 {
            self.leftovers.delete(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn damage_loses_records_and_never_changes_one(at: usize, flip in 1..=255u8, cut: bool) {
            let table = Arc::new(PieceTable(vec![PieceRef::of(b"one"), PieceRef::of(b"two")]));
            let header = RecordHeader { job: JobId(1), task: TaskId::new(2, 3), made_from: Some(Hash([4; 32])), table, omitted: 0, layout: None, skipped: 0 };
            let mut bytes = [&header.encode()[..], b"onetwo"].concat().repeat(3);
            let (at, record_bytes) = (at % bytes.len(), bytes.len() / 3);
            if cut { bytes.truncate(at) } else { bytes[at] ^= flip }
            let file = tempfile::NamedTempFile::new()?;
            fs::write(&file, bytes)?;

            let records = scan(file.path())?.collect::<Vec<_>>();
            prop_assert!(records.iter().all(|(found, _)| *found == header));
            prop_assert!(records.len() >= at / record_bytes);
            prop_assert!(!cut || records.len() == at / record_bytes);
        }
    }

    #[test]
    fn outputs_on_disk_keep_their_released_format() {
        use assay_schema::{Schema, VersionedBy};
        Schema::default().with::<RecordHeader>("label").check("worker-disk", VersionedBy::Protocol);
    }
}
