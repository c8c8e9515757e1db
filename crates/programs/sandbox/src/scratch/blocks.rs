//! The contents of a run's scratch files, as blocks of one file of the host's.
//!
//! A block that the disk has altered would make an honest worker sign a wrong output. So each has a checksum in memory, and a
//! mismatch is a local fault. That means reading and writing whole blocks, and a small cache keeps short reads and writes cheap.

use std::{collections::VecDeque, io, num::NonZeroU32};

use assay_program::ReservedFile;

pub const BLOCK_BYTES: u64 = 16 << 10;
/// A program can use this many places in its files by turns without going to the disk. It affects fuel.
const CACHED_BLOCKS: usize = 128;

/// A block's place in the host's file, counted from 1.
pub type Slot = NonZeroU32;

/// The blocks. A freed slot is used again, so the host's file is never longer than the most blocks that were in use at once.
pub struct BlockStore {
    file: ReservedFile,
    /// For each slot, of what was last written to the disk.
    checksums: Vec<u32>,
    free: Vec<Slot>,
    /// The most recently used is first.
    cache: VecDeque<CachedBlock>,
    pub misses: u64,
}

struct CachedBlock {
    slot: Slot,
    bytes: Vec<u8>,
    is_dirty: bool,
}

impl BlockStore {
    pub fn new(file: ReservedFile) -> Self {
        Self { file, checksums: Vec::new(), free: Vec::new(), cache: VecDeque::new(), misses: 0 }
    }

    /// A new block, of zeros.
    pub fn allocate(&mut self) -> io::Result<Slot> {
        let mut bytes = self.make_room()?;
        bytes.fill(0);
        let slot = self.free.pop().unwrap_or_else(|| {
            self.checksums.push(0);
            Slot::new(self.checksums.len() as u32).expect("one was just added")
        });
        self.cache.push_front(CachedBlock { slot, bytes, is_dirty: true });
        Ok(slot)
    }

    pub fn free(&mut self, slot: Slot) {
        self.cache.retain(|cached| cached.slot != slot);
        self.free.push(slot);
    }

    pub fn block(&mut self, slot: Slot) -> io::Result<&[u8]> {
        Ok(&self.load(slot)?.bytes)
    }

    pub fn block_mut(&mut self, slot: Slot) -> io::Result<&mut [u8]> {
        let cached = self.load(slot)?;
        cached.is_dirty = true;
        Ok(&mut cached.bytes)
    }

    fn load(&mut self, slot: Slot) -> io::Result<&mut CachedBlock> {
        let found = self.cache.iter().position(|cached| cached.slot == slot);
        let cached = match found.and_then(|at| self.cache.remove(at)) {
            Some(cached) => cached,
            None => {
                let mut bytes = self.make_room()?;
                self.file.read_at(offset(slot), &mut bytes)?;
                if crc32fast::hash(&bytes) != self.checksums[index(slot)] {
                    return Err(io::Error::other("this machine's disk has altered a scratch file"));
                }
                CachedBlock { slot, bytes, is_dirty: false }
            }
        };
        self.cache.push_front(cached);
        Ok(&mut self.cache[0])
    }

    /// Returns a buffer for one more block in the cache.
    fn make_room(&mut self) -> io::Result<Vec<u8>> {
        self.misses += 1;
        let oldest = if self.cache.len() == CACHED_BLOCKS { self.cache.pop_back() } else { None };
        let Some(CachedBlock { slot, bytes, is_dirty }) = oldest else {
            return Ok(vec![0; BLOCK_BYTES as usize]);
        };
        if is_dirty {
            self.checksums[index(slot)] = crc32fast::hash(&bytes);
            self.file.write_at(offset(slot), &bytes)?;
        }
        Ok(bytes)
    }
}

fn index(slot: Slot) -> usize {
    slot.get() as usize - 1
}

fn offset(slot: Slot) -> u64 {
    index(slot) as u64 * BLOCK_BYTES
}

#[cfg(test)]
mod tests {
    use assay_program::Scratch;

    use super::*;

    #[test]
    fn a_block_that_the_disk_has_altered_is_never_returned() {
        let file = Scratch::unlimited(std::env::temp_dir()).reserved_file(1 << 30).unwrap();
        let mut store = BlockStore::new(file);
        let slots: Vec<_> = (0..CACHED_BLOCKS + 2).map(|_| store.allocate().unwrap()).collect();
        store.file.write_at(offset(slots[1]) + 5, &[1]).unwrap();
        assert_eq!(store.block(slots[0]).unwrap(), [0; BLOCK_BYTES as usize]);
        assert!(store.block(slots[1]).unwrap_err().to_string().contains("altered"));
    }
}
