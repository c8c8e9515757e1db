//! A sorted run in a nameless file. It is checked as it is read back: a disk that changed a record unnoticed
//! would have an honest worker sign a wrong root.

use std::{
    collections::VecDeque,
    io::{self, Read, Seek, Write},
};

use assay_program::{Scratch, ScratchFile};

use super::RECORD_BYTES;

const BLOCK_BYTES: usize = 32 << 10;

/// Sorted records on disk. A run is written whole, rewound, and then read.
pub struct SortedRun {
    file: ScratchFile,
    block: Vec<u8>,
    read_bytes: usize,
    /// The length and checksum of each block on disk: 16 MB for 32 GB of records.
    blocks: VecDeque<(usize, [u8; 8])>,
}

impl SortedRun {
    pub fn new(scratch: &Scratch) -> io::Result<Self> {
        let file = scratch.file()?;
        Ok(Self { file, block: Vec::new(), read_bytes: 0, blocks: VecDeque::new() })
    }

    pub fn push(&mut self, record: u128) -> io::Result<()> {
        self.block.extend(record.to_le_bytes());
        if self.block.len() == BLOCK_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn rewind(&mut self) -> io::Result<()> {
        self.flush()?;
        self.block.shrink_to_fit();
        self.file.rewind()
    }

    pub fn pop(&mut self) -> io::Result<Option<u128>> {
        if self.read_bytes == self.block.len() {
            self.refill()?;
        }
        let record = self.block[self.read_bytes..].first_chunk().copied();
        self.read_bytes = self.block.len().min(self.read_bytes + RECORD_BYTES);
        Ok(record.map(u128::from_le_bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.blocks.push_back((self.block.len(), checksum(&self.block)));
        self.file.write_all(&self.block)?;
        self.block.clear();
        Ok(())
    }

    fn refill(&mut self) -> io::Result<()> {
        let Some((bytes, expected)) = self.blocks.pop_front() else { return Ok(()) };
        self.block.resize(bytes, 0);
        self.read_bytes = 0;
        self.file.read_exact(&mut self.block)?;
        if checksum(&self.block) != expected {
            return Err(io::Error::other("a scratch file changed on disk; check the disk"));
        }
        Ok(())
    }
}

fn checksum(block: &[u8]) -> [u8; 8] {
    *blake3::hash(block).as_bytes().first_chunk().expect("8 of 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    fn read_back(records: usize, damage: impl FnOnce(&File)) -> io::Result<Vec<u128>> {
        let mut run = SortedRun::new(&Scratch::unlimited(std::env::temp_dir()))?;
        (0..records as u128).try_for_each(|record| run.push(record))?;
        run.rewind()?;
        damage(run.file.as_ref());
        run.file.rewind()?;
        std::iter::from_fn(|| run.pop().transpose()).collect()
    }

    #[test]
    fn a_run_comes_back_as_it_was_written_or_not_at_all() {
        const WHOLE: usize = BLOCK_BYTES / RECORD_BYTES;
        for records in [0, 1, WHOLE, 2 * WHOLE + 1] {
            assert!(read_back(records, |_| {}).unwrap().into_iter().eq(0..records as u128));
        }
        assert!(read_back(2 * WHOLE, |mut file| file.write_all(&[1]).unwrap()).is_err());
        assert!(read_back(2 * WHOLE, |file| file.set_len(BLOCK_BYTES as u64).unwrap()).is_err());
    }
}
