//! Tar and zip archives, whose members are read one after another, each as a file of its own.
//!
//! A thread walks the archive, and hands over each member that may hold reads. The walk ends well only once the archive's last
//! byte has been read and all its checksums have held. `journal/archives.md` has the reasons for the rules.

mod checksums;
mod notes;
mod tar;
mod zip;

use std::{
    collections::BTreeSet,
    io::{self, BufRead, Cursor, ErrorKind, Read},
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
};

use self::{checksums::Checksums, notes::Kind};
use super::{
    decoded::{Damaged, PADDING_BYTES_MAX, Text},
    read_ahead::{self, ReadAhead},
};
use crate::{InputFile, Sha256};

/// The members' names are remembered, and a notary reads strangers' archives. With their checksums, this keeps them under 300 MB.
const MEMBERS_MAX: usize = 1 << 20;
const NAME_LETTERS_MAX: usize = 200;
/// So many of the members that were left out are named in the warning.
const NOTES_NAMED_MAX: usize = 10;
const ZEROS_AT_END: &str = "it ends in more zeros than fill a last record, as an unfinished download or copy does. Fetch it again. If it was \
                            made with an unusual `tar -b`, and you know it to be whole, unpack it";
const UNPACK: &str = "unpack the archive, and give its files of reads";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Archive {
    Tar,
    Zip,
}

impl Archive {
    /// So many of a file's first bytes tell whether it is an archive.
    pub const HEAD_BYTES: usize = tar::BLOCK_BYTES;

    pub fn of(head: &[u8]) -> Option<Self> {
        match head.get(257..265) {
            // The second is a zip with no members.
            _ if head.starts_with(b"PK\x03\x04") || head.starts_with(b"PK\x05\x06") => Some(Self::Zip),
            // `zip -s` begins with one of these marks, even if it needs only one piece.
            _ if head.starts_with(b"PK\x07\x08PK\x03\x04") || head.starts_with(b"PK00PK\x03\x04") => {
                Some(Self::Zip)
            }
            Some(b"ustar\x0000" | b"ustar  \0") => Some(Self::Tar),
            _ => tar::is_header(head).then_some(Self::Tar),
        }
    }

    /// The error for one that stands where a single file must.
    pub fn refusal(self) -> Damaged {
        let name = if self == Self::Tar { "tar" } else { "zip" };
        Damaged(format!(
            "is a {name} archive, which is read only as a job's FASTA, FASTQ or BAM, and not within another; unpack it first"
        ))
    }

    /// Starts to walk `file`, whose decompressed bytes are `text`.
    pub fn members(self, file: &InputFile, text: Text) -> io::Result<Members> {
        let (found, members) = mpsc::sync_channel(0);
        let mut walk = Walk {
            file: file.clone(),
            found,
            names: BTreeSet::new(),
            notes: Vec::new(),
            files: 0,
            checksums: Checksums::default(),
        };
        // As with a `ReadAhead`, it is never joined.
        thread::Builder::new().name("archive".into()).spawn(move || {
            let mut raw = Raw { text };
            let walked = match self {
                Self::Tar => tar::walk(&mut raw, &mut walk),
                Self::Zip => zip::walk(&mut raw, &mut walk),
            };
            let end = walked.and_then(|()| raw.require_end()).and_then(|()| walk.finish());
            walk.found.send(end.map(|()| None)).ok();
        })?;
        Ok(Members(members))
    }
}

/// The members that may hold reads, in the archive's order.
pub struct Members(Receiver<io::Result<Option<InputFile>>>);

impl Members {
    /// Call it once the last member has been read. Retry after [`ErrorKind::Interrupted`].
    pub fn next(&self) -> io::Result<Option<InputFile>> {
        read_ahead::receive(&self.0)
    }
}

/// Decides what becomes of each member.
struct Walk {
    file: InputFile,
    found: SyncSender<io::Result<Option<InputFile>>>,
    names: BTreeSet<Sha256>,
    /// The first few members that were left out, and the number of those that were not.
    notes: Vec<String>,
    files: usize,
    checksums: Checksums,
}

impl Walk {
    /// Takes an ordinary file. `data` fails at its end unless it is whole.
    fn add_file(&mut self, path: &[u8], mut data: impl Read) -> io::Result<()> {
        let mut head = Vec::new();
        data.by_ref().take(notes::HEAD_BYTES).read_to_end(&mut head)?;
        let kind = Kind::of(path, &head);
        if kind != Kind::OfMacOs {
            self.add_name(path)?;
        }
        match kind {
            Kind::Reads => {
                let (feed, text) = ReadAhead::channel();
                self.found
                    .send(Ok(Some(self.file.member(&shown(path), text))))
                    .map_err(|_| ErrorKind::BrokenPipe)?;
                self.files += 1;
                return self
                    .checksums
                    .hash(path, Cursor::new(head).chain(data), |data| feed.fill_from(Ok(data)));
            }
            Kind::Doubtful => return Err(refusal(path, "is named like a note, but begins like reads")),
            Kind::Note => {
                self.leave_out(path);
                self.checksums.add_note(path, Cursor::new(head).chain(&mut data))?;
            }
            Kind::OfMacOs => {}
        }
        // Its checksum may be all that shows the archive to be damaged.
        io::copy(&mut data, &mut io::sink()).map(drop)
    }

    /// Takes a link, a device, or whatever else has no contents of its own here.
    fn add_other(&mut self, path: &[u8], what: &str) -> io::Result<()> {
        if !notes::is_named_as_note(path) {
            return Err(refusal(path, &format!("is {what}, which may stand for reads")));
        }
        self.add_name(path).map(|()| self.leave_out(path))
    }

    fn add_name(&mut self, path: &[u8]) -> io::Result<()> {
        if !self.names.insert(Sha256::of(path.strip_prefix(b"./").unwrap_or(path))) {
            return Err(refusal(path, "is there twice, and the second may be meant to replace the first"));
        }
        if self.names.len() > MEMBERS_MAX {
            return Err(Damaged(format!("it has over {MEMBERS_MAX} members; {UNPACK}")).into());
        }
        Ok(())
    }

    fn leave_out(&mut self, path: &[u8]) {
        if self.notes.len() < NOTES_NAMED_MAX {
            self.notes.push(shown(path));
        }
    }

    fn finish(&self) -> io::Result<()> {
        if self.files == 0 {
            return Err(Damaged("it has no file of reads".into()).into());
        }
        self.checksums.compare()?;
        let named = self.notes.join(", ");
        match self.names.len() - self.files - self.notes.len() {
            _ if named.is_empty() => {}
            0 => self.file.warn(&format!("left out, as no reads: {named}")),
            more => self.file.warn(&format!("left out, as no reads: {named} and {more} more")),
        }
        Ok(())
    }
}

fn shown(path: &[u8]) -> String {
    String::from_utf8_lossy(path).replace(char::is_control, " ").chars().take(NAME_LETTERS_MAX).collect()
}

fn refusal(path: &[u8], cause: &str) -> io::Error {
    Damaged(format!("its member {} {cause}; {UNPACK}", shown(path))).into()
}

/// A failure to read an archive's bytes, marked so that it is known again after passing through a library.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct Passed(io::Error);

fn passed(cause: io::Error) -> io::Error {
    io::Error::other(Passed(cause))
}

/// Treats every error of a library as damage to `what`, unless it came from reading the archive's bytes.
fn explain(what: &str, error: io::Error) -> io::Error {
    match error.downcast::<Passed>() {
        Ok(Passed(cause)) => cause,
        Err(error) => {
            Damaged(format!("{what} is damaged or cut short ({})", shown(error.to_string().as_bytes())))
                .into()
        }
    }
}

/// An archive's bytes. It waits out a silent pipe, and marks its errors as [`Passed`].
struct Raw {
    text: Text,
}

impl Raw {
    /// Only the zeros that fill a last record may follow an archive. Reading them also checks the compression around it.
    ///
    /// The zeros of an unfinished download pass for a tar's end marker, so only their number tells.
    fn require_end(&mut self) -> io::Result<()> {
        let mut padding_bytes = 0;
        while padding_bytes <= PADDING_BYTES_MAX {
            let rest = self.fill_buf().map_err(|error| explain("its end", error))?;
            if rest.iter().any(|&byte| byte != 0) {
                let cause = "other bytes follow its end: it is damaged, or was joined to another file. Give each by itself";
                return Err(Damaged(cause.into()).into());
            }
            let zeros = rest.len();
            if zeros == 0 {
                return Ok(());
            }
            self.consume(zeros);
            padding_bytes += zeros as u64;
        }
        Err(Damaged(ZEROS_AT_END.into()).into())
    }
}

impl BufRead for Raw {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        loop {
            match self.text.fill_buf() {
                Ok([]) => return Ok(&[]),
                Ok(_) => return self.text.fill_buf(),
                Err(cause) if cause.kind() == ErrorKind::Interrupted => {}
                Err(cause) => return Err(passed(cause)),
            }
        }
    }

    fn consume(&mut self, bytes: usize) {
        self.text.consume(bytes);
    }
}

impl Read for Raw {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(into)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

/// A member's contents, which end in an error unless they have the size and the checksum that the archive gives.
struct Checked<R> {
    data: R,
    what: String,
    bytes_due: u64,
    crc: Option<(crc32fast::Hasher, u32)>,
}

impl<R: Read> Checked<R> {
    fn new(path: &[u8], data: R, bytes_due: u64, crc: Option<u32>) -> Self {
        let crc = crc.map(|crc| (crc32fast::Hasher::new(), crc));
        Self { data, what: format!("the member {}", shown(path)), bytes_due, crc }
    }

    fn check(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.data.read(into)?;
        let has_ended = bytes == 0 && !into.is_empty();
        self.bytes_due = self.bytes_due.wrapping_sub(bytes as u64);
        // The Finder of older macOS keeps only 32 bits of a zip member's size. Its checksum still covers all.
        let is_sized = if self.crc.is_some() { self.bytes_due as u32 == 0 } else { self.bytes_due == 0 };
        if has_ended && !is_sized {
            return Err(io::Error::other("it does not have its size"));
        }
        if let Some((hasher, crc)) = &mut self.crc {
            hasher.update(&into[..bytes]);
            if has_ended && hasher.clone().finalize() != *crc {
                return Err(io::Error::other("it does not have its checksum"));
            }
        }
        Ok(bytes)
    }
}

impl<R: Read> Read for Checked<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.check(into).map_err(|error| explain(&self.what, error))
    }
}
