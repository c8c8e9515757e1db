//! Where on disk a piece lies.

use std::{
    fs::{File, OpenOptions},
    io::{self, Seek, SeekFrom, Write},
    path::Path,
    sync::Arc,
};

/// A place in a file. The file is open only while it is read or written, so a reducer's 2,000 inputs take no
/// descriptors.
#[derive(Clone)]
pub struct Extent {
    /// Lives as long as any piece in it, so its owner may delete the file when it is dropped.
    pub file: Arc<dyn AsRef<Path> + Send + Sync>,
    pub offset: u64,
}

impl Extent {
    pub fn start_of(file: impl AsRef<Path> + Send + Sync + 'static) -> Self {
        Self { file: Arc::new(file), offset: 0 }
    }

    pub(crate) fn open(&self, skip: u64) -> io::Result<File> {
        self.open_with(OpenOptions::new().read(true), skip)
    }

    pub(crate) fn write(&self, skip: u64, bytes: &[u8]) -> io::Result<()> {
        self.open_with(OpenOptions::new().write(true), skip)?.write_all(bytes)
    }

    fn open_with(&self, options: &OpenOptions, skip: u64) -> io::Result<File> {
        let mut file = options.open(&*self.file)?;
        file.seek(SeekFrom::Start(self.offset + skip))?;
        Ok(file)
    }
}
