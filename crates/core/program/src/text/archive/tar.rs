//! Walking a tar archive. Its headers have checksums, but its contents only that of the compression around it, if any.
//!
//! The library only parses the headers. Its own walk takes a cut between two members for the archive's end, and loses a large member's
//! size if an attribute before that has a line end.

use std::io::{self, Read};

use tar::{EntryType, Header};

use super::{Checked, Raw, Walk, explain, refusal};

/// A member's long name and attributes are held in memory.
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
    let (damaged, mut extended) = (|error| explain("the tar data", error), Extended::default());
    while let Some(header) = next_header(raw).map_err(damaged)? {
        let kind = header.entry_type();
        let bytes = match kind.as_byte() {
            // GNU's label has an empty field for its size.
            b'V' => 0,
            b'L' | b'K' | b'x' | b'X' | b'g' => header.entry_size().map_err(damaged)?,
            _ => extended.bytes.map_or_else(|| header.entry_size(), Ok).map_err(damaged)?,
        };
        let mut data = raw.by_ref().take(bytes);
        if b"LKxX".contains(&kind.as_byte()) {
            extended.add(kind, &mut data).map_err(damaged)?;
        } else if !kind.is_pax_global_extensions() {
            let Extended { path, is_sparse, .. } = std::mem::take(&mut extended);
            let path = path.unwrap_or_else(|| header.path_bytes().into_owned());
            match kind {
                _ if is_sparse || kind.is_gnu_sparse() => {
                    return Err(refusal(&path, "is no ordinary file, but a sparse one"));
                }
                EntryType::Directory | EntryType::Regular
                    if bytes == 0 && (kind.is_dir() || path.ends_with(b"/")) => {}
                // GNU's label, and its list of a folder.
                _ if b"VD".contains(&kind.as_byte()) => {}
                EntryType::Regular | EntryType::Continuous => {
                    walk.add_file(&path, Checked::new(&path, &mut data, bytes, None))?
                }
                EntryType::Link | EntryType::Symlink => walk.add_other(&path, "a link")?,
                _ => walk.add_other(&path, "no ordinary file")?,
            }
        }
        // If this is cut short, so is the next header.
        let rest = data.limit().saturating_add(bytes.wrapping_neg() % BLOCK_BYTES as u64);
        io::copy(&mut raw.by_ref().take(rest), &mut io::sink()).map_err(damaged)?;
    }
    if extended == Extended::default() {
        Ok(())
    } else {
        Err(damaged(io::Error::other("its last member is missing")))
    }
}

/// `None` at the block of zeros with which a whole archive ends.
fn next_header(raw: &mut Raw) -> io::Result<Option<Header>> {
    let mut block = Vec::with_capacity(BLOCK_BYTES);
    if raw.take(BLOCK_BYTES as u64).read_to_end(&mut block)? < BLOCK_BYTES {
        Err(io::Error::other("the archive stops before its end marker"))
    } else if block.iter().all(|&byte| byte == 0) {
        Ok(None)
    } else if is_header(&block) {
        Ok(Some(Header::from_byte_slice(&block).clone()))
    } else {
        Err(io::Error::other("a header does not have its checksum"))
    }
}

/// What the entries before a member say of it, in place of its own header.
#[derive(Default, PartialEq)]
struct Extended {
    is_begun: bool,
    path: Option<Vec<u8>>,
    bytes: Option<u64>,
    is_sparse: bool,
}

impl Extended {
    fn add(&mut self, kind: EntryType, data: &mut io::Take<impl Read>) -> io::Result<()> {
        if data.limit() > HEADERS_BYTES_MAX {
            return Err(io::Error::other("a header is too long"));
        }
        let mut text = Vec::new();
        data.read_to_end(&mut text)?;
        self.is_begun = true;
        match kind {
            EntryType::GNULongName => self.path = text.split(|&byte| byte == 0).next().map(Vec::from),
            EntryType::GNULongLink => {}
            _ => {
                self.add_pax(&text).ok_or_else(|| io::Error::other("a member's attributes are malformed"))?
            }
        }
        Ok(())
    }

    /// Each record is `LENGTH KEY=VALUE` and a line end. Its length counts all of it.
    fn add_pax(&mut self, mut text: &[u8]) -> Option<()> {
        let number = |digits| str::from_utf8(digits).ok()?.parse::<u64>().ok();
        while text.first().is_some_and(|&byte| byte != 0) {
            let space = memchr::memchr(b' ', text)?;
            let record = text.split_off(..usize::try_from(number(&text[..space])?).ok()?)?;
            let record = record.get(space + 1..)?.strip_suffix(b"\n")?;
            let (key, value) = record.split_at(memchr::memchr(b'=', record)?);
            match key {
                b"path" => self.path = Some(value[1..].into()),
                b"size" => self.bytes = Some(number(&value[1..])?),
                _ => self.is_sparse |= key.starts_with(b"GNU.sparse."),
            }
        }
        Some(())
    }
}
