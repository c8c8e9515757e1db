//! A result as a tar archive that can be read from any offset. It holds no times, so its bytes follow from the receipt's.

use std::{io, path::Path};

use assay_api::RECEIPT_FILE;
use assay_commitment::PieceRef;
use assay_dataflow::{JobId, Listing};
use bytes::Bytes;

const BLOCK_BYTES: u64 = 512;
const END_BYTES: u64 = 2 * BLOCK_BYTES;

/// A stretch of a download.
pub(super) enum Segment {
    InMemory(Bytes),
    AtNotaries(PieceRef),
}

impl Segment {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::InMemory(bytes) => bytes.len() as u64,
            Self::AtNotaries(piece) => piece.bytes,
        }
    }

    fn zeros(bytes: u64) -> Self {
        Self::InMemory(vec![0; bytes as usize].into())
    }
}

/// Its entries are the receipt, and then each file.
pub(super) struct Archive {
    job: JobId,
    pub listing: Listing,
    /// The contents of `receipt.json`.
    pub receipt: Bytes,
    /// Where each entry starts, and then where the last one ends.
    offsets: Vec<u64>,
}

impl Archive {
    pub fn new(job: JobId, listing: Listing, receipt: Bytes) -> io::Result<Self> {
        let mut archive = Self { job, listing, receipt, offsets: vec![0] };
        let mut offset = 0;
        for entry in 0..=archive.listing.files().len() {
            offset += archive.entry(entry)?.iter().map(Segment::bytes).sum::<u64>();
            archive.offsets.push(offset);
        }
        Ok(archive)
    }

    pub fn bytes(&self) -> u64 {
        self.offsets[self.offsets.len() - 1] + END_BYTES
    }

    /// The segments from the entry that holds `offset` on, and where that entry starts.
    pub fn segments_around(&self, offset: u64) -> (u64, impl Iterator<Item = Segment>) {
        let first = self.offsets.partition_point(|&start| start <= offset) - 1;
        let entries = (first..self.offsets.len() - 1)
            .flat_map(|entry| self.entry(entry).expect("`new` has made it once"));
        (self.offsets[first], entries.chain([Segment::zeros(END_BYTES)]))
    }

    fn entry(&self, entry: usize) -> io::Result<[Segment; 3]> {
        let (path, contents) = match entry.checked_sub(1).map(|at| &self.listing.files()[at]) {
            None => (RECEIPT_FILE, Segment::InMemory(self.receipt.clone())),
            Some(file) => (file.path.as_str(), Segment::AtNotaries(file.piece)),
        };
        let mut header = tar::Header::new_gnu();
        header.set_size(contents.bytes());
        header.set_mode(0o644);
        let mut headers = tar::Builder::new(Vec::new());
        headers.append_data(&mut header, Path::new(&self.job.to_string()).join(path), io::empty())?;
        let padding = Segment::zeros(contents.bytes().next_multiple_of(BLOCK_BYTES) - contents.bytes());
        Ok([Segment::InMemory(std::mem::take(headers.get_mut()).into()), contents, padding])
    }
}
