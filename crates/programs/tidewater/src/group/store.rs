//! Where records wait: in memory at first, and then in scratch files.
//!
//! The files have no names, so nothing is left of them however the process ends. Each block's checksum stays in memory.
//! Writing never fails. A block that the disk does not take stays in memory, and the store then has less
//! [capacity](Store::capacity), by which its user knows to bring no more.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    mem,
    path::PathBuf,
    sync::{Mutex, OnceLock},
};

/// A file takes one writer at a time, so blocks are dealt among this many.
const FILES: usize = 32;
/// The disk's free space is asked for again after this many new blocks.
const BLOCKS_UNASKED_MAX: u64 = 256;
/// Marks a slot as one of memory.
const IN_MEMORY: u32 = 1 << 31;

/// The memory and the disk that grouping may use.
pub struct Room {
    /// So much waits in memory before any goes to the disk.
    pub memory_bytes: usize,
    /// The folder for scratch files.
    pub dir: PathBuf,
    /// How much more may be written there now.
    pub spare_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
}

impl Room {
    /// With the blocks that are being filled, nearly two billion bases then need no disk.
    pub const MEMORY_BYTES: usize = 256 << 20;
}

pub struct Store {
    room: Room,
    block_bytes: usize,
    slots: Mutex<Slots>,
    files: [Mutex<Option<File>>; FILES],
    /// Why the disk first refused a block.
    pub refusal: OnceLock<io::Error>,
}

#[derive(Default)]
struct Slots {
    memory: Vec<Vec<u8>>,
    free_in_memory: Vec<u32>,
    on_disk: u32,
    free_on_disk: Vec<u32>,
    /// How many may be added to the disk before it is asked again.
    allowed: u64,
    /// How many could not be written. After the first, the files grow no more.
    failed: u32,
}

#[derive(Clone, Copy)]
struct Block {
    slot: u32,
    checksum: u32,
}

/// Bytes that were appended, to be read back once. Every block of it is full.
#[derive(Default)]
pub struct Pile {
    blocks: Vec<Block>,
    tail: Vec<u8>,
}

impl Store {
    pub fn new(room: Room, block_bytes: usize) -> Self {
        Self {
            room,
            block_bytes,
            slots: Mutex::default(),
            files: Default::default(),
            refusal: OnceLock::new(),
        }
    }

    /// The bytes that it could hold now, with those that it does.
    pub fn capacity(&self) -> u64 {
        let spare = (self.room.spare_bytes)();
        let slots = self.slots.lock().unwrap();
        let taken = u64::from(slots.on_disk - slots.failed) * self.block_bytes as u64;
        (self.room.memory_bytes as u64 + taken).saturating_add(if slots.failed > 0 { 0 } else { spare })
    }

    pub fn bytes(&self, pile: &Pile) -> u64 {
        pile.blocks.len() as u64 * self.block_bytes as u64 + pile.tail.len() as u64
    }

    #[inline]
    pub fn append(&self, pile: &mut Pile, mut bytes: &[u8]) {
        while let Some(fitting) = bytes.split_off(..self.block_bytes - pile.tail.len()) {
            pile.tail.extend_from_slice(fitting);
            pile.blocks.push(self.put(&mut pile.tail));
        }
        let (needed, capacity) = (pile.tail.len() + bytes.len(), pile.tail.capacity());
        if needed > capacity {
            pile.tail.reserve_exact((4 * needed).min(self.block_bytes) - pile.tail.len());
        }
        pile.tail.extend_from_slice(bytes);
    }

    /// Appends the pile to `buffer` block by block, and calls `each` after every one.
    pub fn drain(
        &self,
        pile: Pile,
        buffer: &mut Vec<u8>,
        mut each: impl FnMut(&mut Vec<u8>),
    ) -> io::Result<()> {
        for block in pile.blocks {
            if block.slot & IN_MEMORY == 0 {
                self.read(block, buffer).map_err(|cause| {
                    let dir = self.room.dir.display();
                    io::Error::other(format!(
                        "cannot read back the scratch files in {dir}: {cause}. Give --scratch a folder on another disk"
                    ))
                })?;
            }
            buffer.extend_from_slice(&self.free(block));
            each(buffer);
        }
        buffer.extend_from_slice(&pile.tail);
        each(buffer);
        Ok(())
    }

    /// Frees a pile unread, and returns its size.
    pub fn discard(&self, pile: Pile) -> u64 {
        pile.blocks.iter().for_each(|&block| drop(self.free(block)));
        self.bytes(&pile)
    }

    /// Takes the bytes of a full block.
    fn put(&self, bytes: &mut Vec<u8>) -> Block {
        if let Some(slot) = self.slot_on_disk() {
            if self.write(slot, bytes).map_err(|cause| self.refusal.set(cause)).is_ok() {
                let checksum = crc32fast::hash(bytes);
                bytes.clear();
                return Block { slot, checksum };
            }
            self.slots.lock().unwrap().failed += 1;
        }
        let bytes = mem::replace(bytes, Vec::with_capacity(self.block_bytes));
        let Slots { memory, free_in_memory, .. } = &mut *self.slots.lock().unwrap();
        let slot = free_in_memory.pop().unwrap_or_else(|| {
            memory.push(Vec::new());
            memory.len() as u32 - 1
        });
        memory[slot as usize] = bytes;
        Block { slot: slot | IN_MEMORY, checksum: 0 }
    }

    /// `None` while there is room in memory, or none on the disk.
    fn slot_on_disk(&self) -> Option<u32> {
        let slots = &mut *self.slots.lock().unwrap();
        if (slots.memory.len() - slots.free_in_memory.len()) * self.block_bytes < self.room.memory_bytes {
            return None;
        }
        slots.free_on_disk.pop().or_else(|| {
            if slots.allowed == 0 {
                slots.allowed = ((self.room.spare_bytes)() / self.block_bytes as u64).min(BLOCKS_UNASKED_MAX);
            }
            slots.allowed = slots.allowed.checked_sub(1).filter(|_| slots.failed == 0)?;
            slots.on_disk += 1;
            Some(slots.on_disk - 1)
        })
    }

    /// Returns the block's bytes, if it was in memory.
    fn free(&self, Block { slot, .. }: Block) -> Vec<u8> {
        let mut slots = self.slots.lock().unwrap();
        if slot & IN_MEMORY == 0 {
            slots.free_on_disk.push(slot);
            return Vec::new();
        }
        slots.free_in_memory.push(slot ^ IN_MEMORY);
        mem::take(&mut slots.memory[(slot ^ IN_MEMORY) as usize])
    }

    fn write(&self, slot: u32, bytes: &[u8]) -> io::Result<()> {
        self.at(slot, |file| file.write_all(bytes))
    }

    fn read(&self, block: Block, buffer: &mut Vec<u8>) -> io::Result<()> {
        let start = buffer.len();
        buffer.resize(start + self.block_bytes, 0);
        self.at(block.slot, |file| file.read_exact(&mut buffer[start..]))?;
        match crc32fast::hash(&buffer[start..]) == block.checksum {
            true => Ok(()),
            false => Err(io::Error::other("they are not as they were written")),
        }
    }

    fn at(&self, slot: u32, access: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
        let mut file = self.files[slot as usize % FILES].lock().unwrap();
        let file = match &mut *file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.room.dir)?),
        };
        file.seek(SeekFrom::Start(u64::from(slot) / FILES as u64 * self.block_bytes as u64))?;
        access(file)
    }

    /// Changes a byte of every scratch file.
    #[cfg(test)]
    pub fn damage(&self) {
        for file in self.files.iter().filter_map(|file| file.lock().unwrap().as_ref()?.try_clone().ok()) {
            (&file).rewind().and_then(|()| (&file).write_all(b"damage")).unwrap();
        }
    }
}
