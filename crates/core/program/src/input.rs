//! The files that a job starts from.

mod local;
mod name;
mod saved_text;
mod stated;

use std::{
    fs::{self, File},
    io::{self, Cursor, Read, Seek, SeekFrom},
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
};

use serde::{Deserialize, Serialize};

use self::{local::FileVersion, stated::WrongChecksum};
pub use self::{
    local::{FileIdentity, widened},
    name::{has_url_secret, refused_name, shown_name, stem_and_ending, without_folders, without_url_secrets},
    saved_text::read_saved_text,
    stated::StatedChecksum,
};
use crate::{
    Sha256,
    text::{
        BamQualities,
        archive::Archive,
        bgzip,
        decode::{Compression, MAGIC_BYTES_MAX},
    },
};

type Open = dyn Fn(Range<u64>) -> io::Result<Box<dyn Read + Send>> + Send + Sync;

/// An input file: on a client's disk, in a bucket, or a pipe. It is not opened until it is read, since there may be
/// thousands.
#[derive(Clone)]
pub struct InputFile {
    /// What errors, warnings and the receipt call it.
    pub name: String,
    bytes: Option<u64>,
    identity: Option<FileIdentity>,
    open: Arc<Open>,
    on_warning: Arc<dyn Fn(String) + Send + Sync>,
    pub(crate) on_progress: Arc<dyn Fn(u64) + Send + Sync>,
    wants_checksum: bool,
    has_stated_checksum: bool,
    pub(crate) bam_qualities: BamQualities,
    /// Whether it is a real pipe, which ends in the same way whether its writer has finished or died.
    pub(crate) has_writer: bool,
    /// Whether it lies in an archive.
    pub(crate) is_member: bool,
    /// Whether it is the parts of a dataset end to end, whose records have been unpacked and checked already.
    pub is_cut: bool,
}

impl InputFile {
    /// A stream: its size is not known, and it is read once, from start to end.
    pub fn new(
        name: impl Into<String>,
        open: impl Fn() -> io::Result<Box<dyn Read + Send>> + Send + Sync + 'static,
    ) -> Self {
        Self { bytes: None, ..Self::seekable(name, 0, move |_| open()) }
    }

    /// A file of which `open` reads any range of bytes. A range may reach past the end.
    pub fn seekable(
        name: impl Into<String>,
        bytes: u64,
        open: impl Fn(Range<u64>) -> io::Result<Box<dyn Read + Send>> + Send + Sync + 'static,
    ) -> Self {
        let (on_warning, on_progress) = (Arc::new(drop), Arc::new(drop));
        Self {
            name: name.into(),
            bytes: Some(bytes),
            identity: None,
            open: Arc::new(open),
            on_warning,
            on_progress,
            wants_checksum: false,
            has_stated_checksum: false,
            bam_qualities: BamQualities::SAMTOOLS,
            has_writer: false,
            is_member: false,
            is_cut: false,
        }
    }

    /// A stream that another program writes. It is refused if it is empty, or ends within a line that should have an end.
    pub fn pipe(
        name: impl Into<String>,
        open: impl Fn() -> io::Result<Box<dyn Read + Send>> + Send + Sync + 'static,
    ) -> Self {
        Self { has_writer: true, ..Self::new(name, open) }
    }

    /// This process's standard input, which may be a pipe or a file.
    pub fn stdin(name: &str) -> Self {
        let stream = Self::new(name, || Ok(Box::new(io::stdin())));
        let Some((file, metadata)) = local::stdin() else { return Self { has_writer: true, ..stream } };
        let (identity, version) = (FileIdentity::of(Path::new(name), &metadata), FileVersion::of(&metadata));
        if !metadata.is_file() {
            local::widened(file);
            return Self { has_writer: local::is_pipe(&metadata), identity, ..stream };
        }
        Self { identity, ..Self::new(name, move || Ok(Box::new(version.watch(file.try_clone()?)))) }
    }

    /// A file or a named pipe on this machine. Reading a file fails once it has been changed or replaced.
    pub fn at(path: &Path) -> io::Result<Self> {
        let (name, metadata, path) = (path.display().to_string(), fs::metadata(path)?, path.to_owned());
        let identity = FileIdentity::of(&path, &metadata);
        if !metadata.is_file() {
            let stream = Self::new(name, move || Ok(Box::new(local::widened(File::open(&path)?))));
            return Ok(Self { has_writer: local::is_pipe(&metadata), identity, ..stream });
        }
        let version = FileVersion::of(&metadata);
        Ok(Self {
            identity,
            ..Self::seekable(name, metadata.len(), move |range| {
                read_range(version.watch(File::open(&path)?), range)
            })
        })
    }

    /// A file that is held in memory.
    pub fn in_memory(name: impl Into<String>, bytes: &[u8]) -> Self {
        let bytes: Arc<[u8]> = bytes.into();
        Self::seekable(name, bytes.len() as u64, move |range| read_range(Cursor::new(bytes.clone()), range))
    }

    /// A member of this archive, which can be read once.
    pub(crate) fn member(&self, path: &str, contents: impl Read + Send + 'static) -> Self {
        let contents = Mutex::new(Some(contents));
        let open = move || match contents.lock().unwrap().take() {
            Some(contents) => Ok(Box::new(contents) as Box<dyn Read + Send>),
            None => Err(io::Error::other("it has been read already")),
        };
        let (on_warning, bam_qualities) = (self.on_warning.clone(), self.bam_qualities);
        Self {
            on_warning,
            bam_qualities,
            is_member: true,
            ..Self::new(format!("{}({path})", self.name), open)
        }
    }

    /// Sets the function that receives each warning as soon as it arises, with the file's name in front.
    pub fn on_warning(self, tell: impl Fn(String) + Send + Sync + 'static) -> Self {
        Self { on_warning: Arc::new(tell), ..self }
    }

    /// Sets the function that is called with the length of each read. The lengths add up to the file's size.
    pub fn on_progress(self, advance: impl Fn(u64) + Send + Sync + 'static) -> Self {
        Self { on_progress: Arc::new(advance), ..self }
    }

    /// Has `wrap` stand between each reader of the file and its bytes.
    pub fn read_through(
        self,
        wrap: impl Fn(Box<dyn Read + Send>) -> Box<dyn Read + Send> + Send + Sync + 'static,
    ) -> Self {
        let open = self.open;
        Self { open: Arc::new(move |range| open(range).map(&wrap)), ..self }
    }

    /// Reads the whole file for its checksum.
    pub fn sha256(&self) -> Result<Sha256, CutError> {
        Sha256::of_file(self, &false.into())
    }

    /// Sets whether the file's [summary](crate::InputSummary) is to have its SHA-256.
    pub fn with_checksum(self, wants_checksum: bool) -> Self {
        Self { wants_checksum, ..self }
    }

    /// Whether it is [held to](Self::held_to) one.
    pub fn has_stated_checksum(&self) -> bool {
        self.has_stated_checksum
    }

    pub(crate) fn wants_checksum(&self) -> bool {
        self.wants_checksum || self.has_stated_checksum
    }

    /// Sets how the qualities of BAM become letters.
    pub fn with_bam_qualities(self, bam_qualities: BamQualities) -> Self {
        Self { bam_qualities, ..self }
    }

    /// Whether it is a real pipe, which ends in the same way whether its writer has finished or died.
    pub fn has_writer(&self) -> bool {
        self.has_writer
    }

    /// Its size, unless it is a pipe.
    pub fn bytes(&self) -> Option<u64> {
        self.bytes
    }

    /// For a named pipe or a file on this machine that is not empty: what all the paths to it have in common.
    pub fn identity(&self) -> Option<&FileIdentity> {
        self.identity.as_ref()
    }

    /// Opens the whole file, without decompressing it.
    pub fn open(&self) -> io::Result<Box<dyn Read + Send>> {
        self.open_range(0..u64::MAX)
    }

    /// Whether this is a file of zstd or xz, whose decoder may take [`DECODER_BYTES_MAX`](crate::DECODER_BYTES_MAX).
    pub fn needs_large_decoder(&self) -> bool {
        Compression::of(&self.head(MAGIC_BYTES_MAX)).is_some_and(Compression::has_large_window)
    }

    /// Whether this is a file of zip, or of tar with no compression around it.
    pub fn is_bare_archive(&self) -> bool {
        Archive::of(&self.head(Archive::HEAD_BYTES as u64)).is_some()
    }

    /// The name of the program whose format it has, if it is a compressed file.
    pub fn compressor(&self) -> Option<&'static str> {
        let head = self.head(MAGIC_BYTES_MAX.max(bgzip::BLOCK_HEADER_BYTES as u64));
        if bgzip::is_block_header(&head) {
            Some("bgzip")
        } else {
            Compression::of(&head).map(Compression::name)
        }
    }

    /// Its first bytes, before decompression. A pipe gives none, and nor does a file that cannot be read.
    pub fn head(&self, bytes: u64) -> Vec<u8> {
        let mut head = Vec::new();
        let is_read = self.bytes().is_some()
            && self.open_range(0..bytes).and_then(|raw| raw.take(bytes).read_to_end(&mut head)).is_ok();
        if is_read { head } else { Vec::new() }
    }

    pub(crate) fn open_range(&self, range: Range<u64>) -> io::Result<Box<dyn Read + Send>> {
        (self.open)(range)
    }

    /// Reports something that is legal, but probably not what the user meant.
    pub fn warn(&self, warning: &str) {
        (self.on_warning)(format!("{}: {warning}", self.name));
    }

    /// Words a reason to refuse the file that its submitter may overrule, for its [summary](crate::InputSummary::doubted). The refusal
    /// comes only once all is read, so this is said at once too.
    pub fn doubt(&self, cause: &str) -> String {
        self.warn(cause);
        format!("{}: {cause}", self.name)
    }

    /// The error for contents that cannot be used.
    pub fn malformed(&self, place: impl Into<String>, cause: impl Into<String>) -> CutError {
        CutError::Malformed { file: self.name.clone(), place: place.into(), cause: cause.into() }
    }

    /// The error for a failure to read, which may be temporary, unless the file has ended with a wrong [checksum](Self::held_to).
    pub fn unreadable(&self, cause: io::Error) -> CutError {
        match cause.downcast::<WrongChecksum>() {
            Ok(wrong) => self.malformed("as a whole", wrong.to_string()),
            Err(cause) => CutError::Unreadable { file: self.name.clone(), cause },
        }
    }
}

fn read_range(
    mut file: impl Read + Seek + Send + 'static,
    range: Range<u64>,
) -> io::Result<Box<dyn Read + Send>> {
    file.seek(SeekFrom::Start(range.start))?;
    Ok(Box::new(file.take(range.end - range.start)))
}

/// A module or a side input of a user's pipeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramFile {
    /// Its path, as the pipeline file gives it.
    pub name: String,
    /// The checksum of the file, before decompression.
    pub sha256: Sha256,
    /// The places of its pieces among the program's attachments.
    pub attachments: Range<usize>,
}

/// Why an input could not be cut into parts.
#[derive(Debug, thiserror::Error)]
pub enum CutError {
    /// A file's contents cannot be used, so trying again will not help.
    #[error("{file}: {place}: {cause}")]
    Malformed {
        /// The file's name.
        file: String,
        /// Where in the file, as in `line 7`.
        place: String,
        /// What is wrong there.
        cause: String,
    },
    /// A file could not be read. Trying again may help.
    #[error("{file}: {cause}")]
    Unreadable {
        /// The file's name.
        file: String,
        /// What the disk or the bucket reported.
        cause: io::Error,
    },
    /// The receiver of the parts gave up.
    #[error(transparent)]
    Emit(io::Error),
}
