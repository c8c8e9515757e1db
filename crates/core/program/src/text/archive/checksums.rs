//! Holding an archive's members to the lists of checksums among them.
//!
//! A plain tar has no other checksum of its contents, and no archive's own shows that a file was cut before it was packed.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    path::{Path, PathBuf},
};

use super::{UNPACK, shown};
use crate::{ChecksumHasher, ChecksumList, Sha256, StatedChecksum, text::decoded::Damaged};

/// Lists are held until the archive's end, and a notary reads strangers' archives. This has room for 150,000 files.
const LISTS_BYTES_MAX: u64 = 16 << 20;
/// What a list costs however short it is, besides its path.
const LIST_BYTES_MIN: u64 = 16;

#[derive(Default)]
pub struct Checksums {
    /// Set if the archive is known to have no list. A tar's may come last, so all its members are hashed.
    pub has_no_list: bool,
    /// By the hash of each member's path.
    found: BTreeMap<Sha256, Box<str>>,
    lists: Vec<ChecksumList>,
    lists_bytes: u64,
}

impl Checksums {
    pub fn may_be_list(path: &[u8]) -> bool {
        ChecksumList::may_be_named(&plain(path))
    }

    /// Has `read` read all of a member of reads.
    pub fn hash<R: Read>(
        &mut self,
        path: &[u8],
        data: R,
        read: impl FnOnce(&mut Hashed<R>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut hashed = Hashed { data, hasher: (!self.has_no_list).then(|| ChecksumHasher::new(None)) };
        read(&mut hashed)?;
        self.found
            .extend(hashed.hasher.map(|hasher| (key(&plain(path)), String::from(hasher.finish()).into())));
        Ok(())
    }

    /// Takes a member that holds no reads.
    pub fn add_note(&mut self, path: &[u8], data: impl Read) -> io::Result<()> {
        if !Self::may_be_list(path) {
            return Ok(());
        }
        let mut text = Vec::new();
        data.take(LISTS_BYTES_MAX).read_to_end(&mut text)?;
        self.lists_bytes += LIST_BYTES_MIN + (path.len() + text.len()) as u64;
        if self.lists_bytes > LISTS_BYTES_MAX {
            return Err(Damaged(format!(
                "its lists of checksums are over {} MiB; {UNPACK}",
                LISTS_BYTES_MAX >> 20
            ))
            .into());
        }
        self.lists.push(ChecksumList::parse(&plain(path), &text));
        Ok(())
    }

    /// A listed file that is not there is no fault, since a delivery of several archives may have its whole list in each.
    pub fn compare(&self) -> io::Result<()> {
        let found = |path: &Path| StatedChecksum::try_from(self.found.get(&key(path))?.to_string()).ok();
        for list in &self.lists {
            for (path, stated) in list.files(|path| self.found.contains_key(&key(path))) {
                if found(&path).is_some_and(|found| found.and(stated).is_none()) {
                    let [member, list] =
                        [&path, list.path()].map(|it| shown(it.as_os_str().as_encoded_bytes()));
                    return Err(Damaged(format!(
                        "its member {member} does not have the checksum that its {list} states. Get it again. If that checksum is out \
                         of date, {UNPACK} with --ignore-checksum-files"
                    ))
                    .into());
                }
            }
        }
        Ok(())
    }
}

fn plain(path: &[u8]) -> PathBuf {
    ChecksumList::plain_path(String::from_utf8_lossy(path).replace('\\', "/").as_ref())
}

fn key(path: &Path) -> Sha256 {
    Sha256::of(path.as_os_str().as_encoded_bytes())
}

pub struct Hashed<R> {
    data: R,
    hasher: Option<ChecksumHasher>,
}

impl<R: Read> Read for Hashed<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.data.read(into)?;
        self.hasher.iter_mut().for_each(|hasher| hasher.update(&into[..bytes]));
        Ok(bytes)
    }
}
