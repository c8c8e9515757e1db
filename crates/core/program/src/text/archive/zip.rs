//! Walking a zip archive.
//!
//! Its directory, at its end, is read first. Then all its bytes are read once and in order, which gives the file's SHA-256 and takes
//! one request to a bucket. The members must fill the file, so that none can hide from the directory.

use std::io::{self, BufRead, Read};

use deflate64::Deflate64Decoder;
use rawzip::{CompressionMethod, ReaderAt, ZipLocator};

use super::{Checked, Checksums, MEMBERS_MAX, Raw, UNPACK, Walk, explain, passed, refusal};
use crate::{InputFile, text::decoded::Damaged};

/// It holds any entry of the directory, and the longest comment.
const BUFFER_BYTES: usize = 256 << 10;
const NAMES_BYTES_MAX: usize = 128 << 20;
const LOCAL_HEADER_BYTES: usize = 30;
/// A writer that cannot seek puts a member's checksum and sizes after it.
const DESCRIPTOR_BYTES_MAX: u64 = 24;
const NOT_A_FILE: &str = "a zip lists its members at its end, so it cannot be read from a stream, or be compressed again; give it as a file";

/// What the directory says of a member.
struct Entry {
    path: Vec<u8>,
    offset: u64,
    packed_bytes: u64,
    bytes: u64,
    crc: u32,
    method: CompressionMethod,
    is_link: bool,
}

/// The members in the order of their bytes, and where the directory starts and ends.
struct Directory {
    entries: Vec<Entry>,
    start: u64,
    end: u64,
}

pub fn walk(raw: &mut Raw, walk: &mut Walk) -> io::Result<()> {
    let file = Ranges(walk.file.clone());
    let mut magic = [0; 2];
    let Some(bytes) = walk.file.bytes() else { return Err(Damaged(NOT_A_FILE.into()).into()) };
    let damaged = |error| explain("the zip data", error);
    file.read_exact_at(&mut magic, 0).map_err(damaged)?;
    if magic != *b"PK" {
        return Err(Damaged(NOT_A_FILE.into()).into());
    }
    let directory = Directory::read(file, bytes)?;
    walk.checksums.has_no_list = !directory.entries.iter().any(|entry| Checksums::may_be_list(&entry.path));
    let mut raw = raw.take(directory.end);
    for entry in &directory.entries {
        skip_to(&mut raw, &directory, entry.offset)
            .and_then(|()| skip_header(&mut raw, &entry.path))
            .map_err(damaged)?;
        let mut packed = raw.by_ref().take(entry.packed_bytes);
        entry.add_to(walk, &mut packed)?;
        // A decoder may leave the last few bytes unread. More could be another member.
        if packed.limit() > DESCRIPTOR_BYTES_MAX {
            return Err(damaged(io::Error::other("a member ends early")));
        }
        io::copy(&mut packed, &mut io::sink()).map_err(damaged)?;
    }
    skip_to(&mut raw, &directory, directory.start).map_err(damaged)?;
    io::copy(&mut raw, &mut io::sink()).map(drop).map_err(damaged)
}

fn skip_to(raw: &mut io::Take<impl Read>, directory: &Directory, offset: u64) -> io::Result<()> {
    let gap = offset.checked_sub(directory.end - raw.limit()).filter(|&gap| gap <= DESCRIPTOR_BYTES_MAX);
    let gap = gap.ok_or_else(|| io::Error::other("its directory does not match its members"))?;
    io::copy(&mut raw.take(gap), &mut io::sink()).map(drop)
}

/// The library would fetch each header by itself, which costs a bucket a request. No checksum covers a name, which decides
/// whether a member is left out, so the header must agree with the directory's `path`.
fn skip_header(raw: &mut impl Read, path: &[u8]) -> io::Result<()> {
    let mut header = [0; LOCAL_HEADER_BYTES];
    raw.read_exact(&mut header)?;
    let [b'P', b'K', 3, 4, .., name_low, name_high, extra_low, extra_high] = header else {
        return Err(io::Error::other("a member has no header"));
    };
    let mut name = vec![0; u16::from_le_bytes([name_low, name_high]).into()];
    raw.read_exact(&mut name)?;
    if name != path {
        return Err(io::Error::other("a member has another name in the directory"));
    }
    io::copy(&mut raw.take(u16::from_le_bytes([extra_low, extra_high]).into()), &mut io::sink()).map(drop)
}

impl Entry {
    fn add_to(&self, walk: &mut Walk, packed: impl BufRead) -> io::Result<()> {
        let data: Box<dyn Read> = match self.method {
            CompressionMethod::DEFLATE => {
                Box::new(sirocco::inflate::Reader::new(sirocco::Format::Deflate, packed))
            }
            CompressionMethod::DEFLATE64 => Box::new(Deflate64Decoder::with_buffer(packed)),
            CompressionMethod::STORE => Box::new(packed),
            other => {
                let cause = format!(
                    "is packed by method {}, and assay reads only Deflate and Deflate64",
                    other.as_u16()
                );
                return Err(refusal(&self.path, &cause));
            }
        };
        let mut data = Checked::new(&self.path, data, self.bytes, Some(self.crc));
        if self.is_link {
            walk.add_other(&self.path, "a link")?;
        } else if self.bytes > 0 || !matches!(self.path.last(), Some(b'/' | b'\\')) {
            return walk.add_file(&self.path, data);
        }
        io::copy(&mut data, &mut io::sink()).map(drop)
    }
}

impl Directory {
    fn read(file: Ranges, bytes: u64) -> io::Result<Self> {
        let (mut buffer, mut entries, mut names_bytes) = (vec![0; BUFFER_BYTES], Vec::new(), 0);
        let locator = ZipLocator::new().max_search_space(BUFFER_BYTES as u64);
        let archive =
            locator.locate_in_reader(file, &mut buffer, bytes).map_err(|(_, error)| damaged(error))?;
        let mut records = archive.entries(&mut buffer);
        while let Some(record) = records.next_entry().map_err(damaged)? {
            let path = record.file_path().as_ref().to_vec();
            if record.flags().is_encrypted() {
                return Err(refusal(&path, "is encrypted"));
            }
            names_bytes += path.len();
            if entries.len() == MEMBERS_MAX || names_bytes > NAMES_BYTES_MAX {
                return Err(Damaged(format!("it has too many members; {UNPACK}")).into());
            }
            entries.push(Entry {
                path,
                offset: record.local_header_offset(),
                packed_bytes: record.compressed_size_hint(),
                bytes: record.uncompressed_size_hint(),
                crc: record.crc32(),
                method: record.compression_method(),
                is_link: record.mode().is_symlink(),
            });
        }
        entries.sort_by_key(|entry| entry.offset);
        if archive.end_offset() > bytes {
            return Err(Damaged("the zip data is cut short".into()).into());
        }
        Ok(Self { entries, start: archive.directory_offset(), end: archive.end_offset() })
    }
}

fn damaged(error: rawzip::Error) -> io::Error {
    let cause = match error.into_kind() {
        rawzip::ErrorKind::IO(cause) => cause,
        other => io::Error::other(other.to_string()),
    };
    explain("the zip's directory", cause)
}

struct Ranges(InputFile);

impl ReaderAt for Ranges {
    fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let end = offset.saturating_add(into.len() as u64).min(self.0.bytes().unwrap_or(0));
        if offset >= end {
            return Ok(0);
        }
        let into = &mut into[..(end - offset) as usize];
        self.0.open_range(offset..end).and_then(|mut range| range.read_exact(into)).map_err(passed)?;
        Ok(into.len())
    }
}
