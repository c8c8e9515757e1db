//! Where on disk a piece lies.

use std::{
    fs::{File, OpenOptions},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::Path,
    sync::Arc,
};

/// A place in a file. The file is open only while it is read or written, so a reducer's 2,000 inputs take no
/// descriptors.
#[derive(Clone)]
pub struct Extent {
    /// The file's path. It lives as long as any piece in the file, so its owner may delete the file when it is dropped.
    pub file: Arc<dyn AsRef<Path> + Send + Sync>,
    /// Where the piece begins, in bytes from the start of the file.
    pub offset: u64,
    /// For a piece that is not contiguous, the ranges that it is made of, counted from `offset`. Several pieces may
    /// share a range. Such an extent is only read.
    pub ranges: Option<Arc<[Range<u64>]>>,
}

impl Extent {
    /// The bytes of `file` from its start.
    pub fn start_of(file: impl AsRef<Path> + Send + Sync + 'static) -> Self {
        Self::at(Arc::new(file), 0)
    }

    /// The bytes of `file` from `offset` on.
    pub fn at(file: Arc<dyn AsRef<Path> + Send + Sync>, offset: u64) -> Self {
        Self { file, offset, ranges: None }
    }

    /// How many bytes there are to read.
    pub(crate) fn bytes(&self) -> io::Result<u64> {
        Ok(match &self.ranges {
            Some(ranges) => ranges.iter().fold(0, |sum, range| sum.saturating_add(length(range))),
            None => (*self.file).as_ref().metadata()?.len().saturating_sub(self.offset),
        })
    }

    /// Reads from `skip` bytes into the extent.
    pub(crate) fn open(&self, skip: u64) -> io::Result<impl Read + use<>> {
        let file = File::open(&*self.file)?;
        let mut reader = ExtentReader { file, extent: self.clone(), next_range: 0, bytes_left: 0 };
        reader.enter_range(skip)?;
        Ok(reader)
    }

    pub(crate) fn write(&self, skip: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).open(&*self.file)?;
        file.seek(SeekFrom::Start(self.offset + skip))?;
        file.write_all(bytes)
    }
}

fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

struct ExtentReader {
    file: File,
    extent: Extent,
    next_range: usize,
    /// Of the range that is being read.
    bytes_left: u64,
}

impl ExtentReader {
    /// Moves to `skip` bytes past the start of the next range.
    fn enter_range(&mut self, mut skip: u64) -> io::Result<()> {
        const CONTIGUOUS: &[Range<u64>] = &[Range { start: 0, end: u64::MAX }];
        while let Some(range) = self.extent.ranges.as_deref().unwrap_or(CONTIGUOUS).get(self.next_range) {
            self.next_range += 1;
            if skip < length(range) {
                self.bytes_left = length(range) - skip;
                return self.file.seek(SeekFrom::Start(self.extent.offset + range.start + skip)).map(drop);
            }
            skip -= length(range);
        }
        Ok(())
    }
}

impl Read for ExtentReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.bytes_left == 0 {
            self.enter_range(0)?;
        }
        let read = (&self.file).take(self.bytes_left).read(into)?;
        self.bytes_left -= read as u64;
        Ok(read)
    }
}
