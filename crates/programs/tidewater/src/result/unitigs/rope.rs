//! A sequence of any length in at most a kilobyte: some packed bases, with references between them to further ropes that
//! are on disk. So a chromosome is joined, or turned to its other strand, as cheaply as a read.

use std::{io, num::NonZero, ops::Range};

use super::disk::{Address, Disk};
use crate::kmer::dna::reverse_complement;

/// A longer rope is moved to disk.
pub const ROPE_WORDS_MAX: usize = 126;
const POSITION_BITS: u32 = 13;

/// A rope on disk, as a part of another: its address, and then its length, its position and whether it is flipped.
type Reference = [u64; 2];

/// A [`Reference`], unpacked.
#[derive(Clone, Copy)]
struct Stored {
    address: Address,
    length: u64,
    /// How many of the outer rope's own bases come before it.
    position: u32,
    is_flipped: bool,
}

impl Stored {
    fn pack(self) -> Reference {
        let place = self.length << POSITION_BITS | u64::from(self.position);
        [self.address.0.get(), place << 1 | u64::from(self.is_flipped)]
    }

    fn unpack(&[address, rest]: &Reference) -> Self {
        Self {
            address: Address(NonZero::new(address).expect("it was packed from one")),
            length: rest >> (POSITION_BITS + 1),
            position: (rest >> 1) as u32 % (1 << POSITION_BITS),
            is_flipped: rest & 1 == 1,
        }
    }
}

/// A rope that is borrowed.
#[derive(Clone, Copy)]
pub struct Rope<'a> {
    /// How many bases `packed` holds. The bits after them are zero.
    pub bases: u32,
    pub packed: &'a [u64],
    pub references: &'a [Reference],
}

impl<'a> Rope<'a> {
    /// `words` are the packed bases, and then the references.
    #[inline(always)]
    pub fn from_words(bases: u32, words: &'a [u64]) -> Self {
        let (packed, references) = words.split_at(bases.div_ceil(32) as usize);
        Self { bases, packed, references: references.as_chunks().0 }
    }

    /// All of its bases, on disk too.
    pub fn length(self) -> u64 {
        let stored = self.references.iter().map(|reference| Stored::unpack(reference).length);
        u64::from(self.bases) + stored.sum::<u64>()
    }
}

/// A rope that is being put together.
#[derive(Default)]
pub struct RopeBuf {
    bases: u32,
    packed: Vec<u64>,
    references: Vec<Reference>,
}

impl RopeBuf {
    #[inline(always)]
    pub fn as_rope(&self) -> Rope<'_> {
        Rope { bases: self.bases, packed: &self.packed, references: &self.references }
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.bases = 0;
        self.packed.clear();
        self.references.clear();
    }

    /// Adds `rope`, or its reverse complement.
    #[inline(always)]
    pub fn append(&mut self, rope: Rope, is_flipped: bool, disk: &Disk) -> io::Result<()> {
        self.extend(rope, is_flipped);
        if self.packed.len() + 2 * self.references.len() > ROPE_WORDS_MAX { self.store(disk) } else { Ok(()) }
    }

    /// Hands over all bases of `rope`, or of its reverse complement, up to 32 at a time. This buffer holds the part that
    /// is being read.
    #[inline(always)]
    pub fn spell(
        &mut self,
        rope: Rope,
        is_flipped: bool,
        disk: &Disk,
        mut each: impl FnMut(u64, u32) -> io::Result<()>,
    ) -> io::Result<()> {
        // The stored ropes that have been entered, each with its number in the one around it. That one is read again
        // afterwards, since ropes can be nested too deeply to hold them all.
        let mut entered: Vec<(Stored, usize)> = Vec::new();
        let mut passed: usize = 0;
        loop {
            self.clear();
            match entered.last() {
                Some(&(stored, _)) => self.load(stored, disk)?,
                None => self.extend(rope, is_flipped),
            }
            let start =
                passed.checked_sub(1).map_or(0, |last| Stored::unpack(&self.references[last]).position);
            let next = self.references.get(passed).map(Stored::unpack);
            self.spell_own(start..next.map_or(self.bases, |next| next.position), &mut each)?;
            if let Some(next) = next {
                entered.push((next, passed));
                passed = 0;
            } else if let Some((_, number)) = entered.pop() {
                passed = number + 1;
            } else {
                return Ok(());
            }
        }
    }

    #[inline(always)]
    fn spell_own(
        &self,
        bases: Range<u32>,
        mut each: impl FnMut(u64, u32) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut at = bases.start;
        while at < bases.end {
            let count = (32 - at % 32).min(bases.end - at);
            each(self.packed[at as usize / 32] >> (2 * (at % 32)), count)?;
            at += count;
        }
        Ok(())
    }

    #[inline(always)]
    fn extend(&mut self, rope: Rope, is_flipped: bool) {
        if !rope.references.is_empty() {
            self.extend_references(rope, is_flipped);
        }
        let words =
            rope.packed.iter().enumerate().map(|(at, &word)| (word, (rope.bases - 32 * at as u32).min(32)));
        if is_flipped {
            words.rev().for_each(|(word, count)| self.push(reverse_complement(word, count), count));
        } else {
            words.for_each(|(word, count)| self.push(word, count));
        }
    }

    #[cold]
    fn extend_references(&mut self, rope: Rope, is_flipped: bool) {
        let start = self.references.len();
        for mut stored in rope.references.iter().map(Stored::unpack) {
            stored.position =
                self.bases + if is_flipped { rope.bases - stored.position } else { stored.position };
            stored.is_flipped ^= is_flipped;
            self.references.push(stored.pack());
        }
        if is_flipped {
            self.references[start..].reverse();
        }
    }

    #[inline(always)]
    fn push(&mut self, word: u64, count: u32) {
        let used = self.bases % 32;
        match self.packed.last_mut() {
            Some(last) if used > 0 => {
                *last |= word << (2 * used);
                if used + count > 32 {
                    self.packed.push(word >> (64 - 2 * used));
                }
            }
            _ => self.packed.push(word),
        }
        self.bases += count;
    }

    #[cold]
    fn store(&mut self, disk: &Disk) -> io::Result<()> {
        let length = self.as_rope().length();
        self.packed.extend(self.references.as_flattened());
        self.packed.push(self.bases.into());
        let address = disk.keep(&mut self.packed)?;
        self.clear();
        self.references.push(Stored { address, length, position: 0, is_flipped: false }.pack());
        Ok(())
    }

    fn load(&mut self, stored: Stored, disk: &Disk) -> io::Result<()> {
        let mut words = Vec::new();
        disk.read(stored.address, &mut words)?;
        let bases = words.pop().expect("a stored rope ends with its number of bases");
        self.extend(Rope::from_words(bases as u32, &words), stored.is_flipped);
        Ok(())
    }
}
