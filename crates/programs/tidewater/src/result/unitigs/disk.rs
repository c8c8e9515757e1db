//! Scratch files that all threads share. They hold linked lists of pages, whose room is used again once they are read.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    num::NonZero,
    path::Path,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

/// The most words in a page.
pub const PAGE_WORDS_MAX: usize = 1 << 14;
const LENGTH_BITS: u32 = 16;
/// After its words, a page has the address of the page before it, and a checksum.
pub const TRAILER_WORDS: usize = 2;
/// Writes to one file wait for each other.
const FILES_PER_THREAD: usize = 4;
const FILES_MAX: usize = 64;

/// Where a page is, and how long it is. From the high end: its offset, its file, and its length.
#[derive(Clone, Copy)]
pub struct Address(pub NonZero<u64>);

/// The scratch files.
pub struct Disk {
    files: Vec<Mutex<PageFile>>,
    turn: AtomicU64,
    /// The room of each page of a list, with its trailer.
    pub page_words: usize,
}

struct PageFile {
    file: File,
    words: u64,
    /// The last page of each list that is no longer needed.
    free_lists: Vec<Address>,
}

/// An [`Address`], unpacked.
struct Place {
    file: usize,
    offset: u64,
    words: usize,
}

impl Disk {
    pub fn new(folder: &Path, threads: usize, page_words: usize) -> io::Result<Self> {
        let create = |_| {
            Ok(Mutex::new(PageFile {
                file: tempfile::tempfile_in(folder)?,
                words: 0,
                free_lists: Vec::new(),
            }))
        };
        let files = (0..FILES_MAX.min(FILES_PER_THREAD * threads)).map(create).collect::<io::Result<_>>()?;
        Ok(Self { files, turn: AtomicU64::new(0), page_words })
    }

    /// Moves `words` to a new last page of the list that ended with `previous`.
    pub fn extend_list(&self, previous: Option<Address>, words: &mut Vec<u64>) -> io::Result<Address> {
        assert!(words.len() + TRAILER_WORDS <= self.page_words);
        let index = previous.map_or_else(|| self.next_file(), |previous| self.place(previous).file);
        seal(words, previous);
        let file = &mut *self.files[index].lock().unwrap();
        let offset = match file.free_lists.pop().map(|free| self.place(free)) {
            Some(free) => {
                let mut link = [0];
                file.read(free.offset + (free.words - TRAILER_WORDS) as u64, &mut link)?;
                file.free_lists.extend(NonZero::new(link[0]).map(Address));
                free.offset
            }
            None => file.grow(self.page_words),
        };
        self.write(file, index, offset, words)
    }

    /// Moves `words` to a page that is in no list, takes no more room than it needs, and is never freed.
    pub fn keep(&self, words: &mut Vec<u64>) -> io::Result<Address> {
        let index = self.next_file();
        seal(words, None);
        let file = &mut *self.files[index].lock().unwrap();
        let offset = file.grow(words.len());
        self.write(file, index, offset, words)
    }

    /// Appends a page's words to `into`, and returns the page before it.
    pub fn read(&self, page: Address, into: &mut Vec<u64>) -> io::Result<Option<Address>> {
        let place = self.place(page);
        let start = into.len();
        into.resize(start + place.words, 0);
        self.files[place.file].lock().unwrap().read(place.offset, &mut into[start..])?;
        if into.pop() != Some(checksum(&into[start..])) {
            return Err(io::Error::other("a scratch file changed on disk; check the disk"));
        }
        Ok(into.pop().and_then(NonZero::new).map(Address))
    }

    /// Gives up the list that ends with this page.
    pub fn free_list(&self, last: Address) {
        self.files[self.place(last).file].lock().unwrap().free_lists.push(last);
    }

    fn next_file(&self) -> usize {
        (self.turn.fetch_add(1, Relaxed) % self.files.len() as u64) as usize
    }

    fn write(
        &self,
        to: &mut PageFile,
        index: usize,
        offset: u64,
        words: &mut Vec<u64>,
    ) -> io::Result<Address> {
        to.file.seek(SeekFrom::Start(8 * offset))?;
        to.file.write_all(bytemuck::cast_slice(words))?;
        let address = (offset * self.files.len() as u64 + index as u64) << LENGTH_BITS | words.len() as u64;
        words.clear();
        Ok(Address(NonZero::new(address).expect("a page has its trailer")))
    }

    fn place(&self, Address(address): Address) -> Place {
        let start = address.get() >> LENGTH_BITS;
        let files = self.files.len() as u64;
        let words = (address.get() % (1 << LENGTH_BITS)) as usize;
        Place { file: (start % files) as usize, offset: start / files, words }
    }
}

impl PageFile {
    fn grow(&mut self, words: usize) -> u64 {
        self.words += words as u64;
        self.words - words as u64
    }

    fn read(&mut self, offset: u64, into: &mut [u64]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(8 * offset))?;
        self.file.read_exact(bytemuck::cast_slice_mut(into))
    }
}

fn seal(words: &mut Vec<u64>, previous: Option<Address>) {
    words.push(previous.map_or(0, |Address(address)| address.get()));
    words.push(checksum(words));
}

fn checksum(words: &[u64]) -> u64 {
    crc32fast::hash(bytemuck::cast_slice(words)).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_changed_on_disk_is_refused() {
        let disk = Disk::new(&std::env::temp_dir(), 1, 16).unwrap();
        let page = disk.extend_list(None, &mut vec![1, 2, 3]).unwrap();
        let mut words = Vec::new();
        assert!(disk.read(page, &mut words).unwrap().is_none() && words == [1, 2, 3]);
        let mut file = disk.files[0].lock().unwrap().file.try_clone().unwrap();
        file.rewind().and_then(|()| file.write_all(&[9])).unwrap();
        assert!(disk.read(page, &mut words).is_err());
    }
}
