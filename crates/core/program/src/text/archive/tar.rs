//! Walking a tar archive. Its headers have checksums, but its contents only that of the compression around it, if any.

use std::{
    cell::Cell,
    io::{self, Read},
};

use tar::{EntryType, Header};

use super::{Checked, Raw, Walk, explain};

/// The library holds a member's long name and attributes in memory, whatever size they claim.
const HEADERS_BYTES_MAX: u64 = 16 << 20;

pub const BLOCK_BYTES: usize = 512;

/// Whether `head` begins with a header whose checksum holds. The oldest tars have no other mark, nor has GNU's label.
pub fn is_header(head: &[u8]) -> bool {
    // No text has a NUL.
    let Some(block) = head.get(..BLOCK_BYTES).filter(|block| block.contains(&0)) else { return false };
    let mut header = Header::from_byte_slice(block).clone();
    let stated = header.cksum().ok();
    header.set_cksum();
    stated.is_some() && stated == header.cksum().ok()
}

pub fn walk(raw: &mut Raw, walk: &mut Walk) -> io::Result<()> {
    let (allowed, damaged) = (Cell::new(HEADERS_BYTES_MAX), |error| explain("the tar data", error));
    let (mut rest, mut first) = (Unending { raw, allowed: &allowed }, [0; BLOCK_BYTES]);
    rest.read_exact(&mut first).map_err(damaged)?;
    // GNU's label has an empty field for its size, which the library refuses.
    let is_label = is_header(&first) && Header::from_byte_slice(&first).entry_type().as_byte() == b'V';
    let mut archive = tar::Archive::new(first[if is_label { BLOCK_BYTES } else { 0 }..].chain(rest));
    for entry in archive.entries().map_err(damaged)? {
        let entry = entry.map_err(damaged)?;
        let (path, bytes, kind) =
            (entry.path_bytes().into_owned(), entry.size(), entry.header().entry_type());
        match kind {
            EntryType::Directory | EntryType::Regular
                if bytes == 0 && (kind.is_dir() || path.ends_with(b"/")) => {}
            // Git's comment, and GNU's label and list of a folder.
            _ if b"gVD".contains(&kind.as_byte()) => {}
            EntryType::Regular | EntryType::Continuous => {
                allowed.set(u64::MAX);
                walk.add_file(&path, Checked::new(&path, entry, bytes, None))?;
            }
            EntryType::Link | EntryType::Symlink => walk.add_other(&path, "a link")?,
            _ => walk.add_other(&path, "no ordinary file")?,
        }
        allowed.set(HEADERS_BYTES_MAX);
    }
    Ok(())
}

/// The library takes the end of the bytes for the end of the archive, so a cut between two members would pass. A whole archive
/// ends with a block of zeros, at which the library stops reading.
struct Unending<'a> {
    raw: &'a mut Raw,
    allowed: &'a Cell<u64>,
}

impl Read for Unending<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.raw.read(into)?;
        if bytes == 0 && !into.is_empty() {
            return Err(io::Error::other("the archive stops before its end marker"));
        }
        let allowed = self.allowed.get().checked_sub(bytes as u64);
        self.allowed.set(allowed.ok_or_else(|| io::Error::other("a header is too long"))?);
        Ok(bytes)
    }
}
