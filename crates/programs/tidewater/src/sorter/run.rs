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
    /// 8 MB for 32 GB of records.
    blocks: VecDeque<CheckedBlock>,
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
        self.blocks.push_back(CheckedBlock::write(&self.block, &mut self.file)?);
        self.block.clear();
        Ok(())
    }

    fn refill(&mut self) -> io::Result<()> {
        let Some(block) = self.blocks.pop_front() else { return Ok(()) };
        self.read_bytes = 0;
        block.read(&mut self.file, &mut self.block)
    }
}

/// The length and the checksum of some bytes in a scratch file.
pub struct CheckedBlock {
    bytes: u32,
    checksum: u32,
}

impl CheckedBlock {
    pub fn write(block: &[u8], to: &mut ScratchFile) -> io::Result<Self> {
        to.write_all(block)?;
        Ok(Self { bytes: block.len() as u32, checksum: crc32fast::hash(block) })
    }

    pub fn read(self, from: &mut ScratchFile, block: &mut Vec<u8>) -> io::Result<()> {
        block.resize(self.bytes as usize, 0);
        from.read_exact(block)?;
        if crc32fast::hash(block) != self.checksum {
            // The kind `Other` would blame the program, and could fail the job.
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a scratch file changed on disk; check the disk",
            ));
        }
        Ok(())
    }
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
        let changed = read_back(2 * WHOLE, |mut file| file.write_all(&[1]).unwrap());
        assert_eq!(changed.unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert!(read_back(2 * WHOLE, |file| file.set_len(BLOCK_BYTES as u64).unwrap()).is_err());
    }
}
