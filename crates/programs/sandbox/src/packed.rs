//! Compressed parts of a pipeline's input. A kernel or a seal sees the plain bytes, and is charged the same fuel, so no root changes.
//!
//! A packed part is [`MAGIC`], the plain length, the end of each block's frame, and then one zstd frame for each block. Numbers take four bytes, least first.
//! Blocks are independent, so a module can seek, and reading takes neither scratch space nor more memory than a few blocks.
//!
//! A part is packed only if that makes it shorter. So plain parts stay valid, and may be mixed with packed ones. See `journal/packed-parts.md`.

use std::{
    collections::VecDeque,
    io::{self, Read},
};

use assay_commitment::{Piece, PieceRef};
use assay_dataflow::{ContentSum, PartContents, ProgramRef};
use assay_program::{Fault, in_parallel};
use zstd::{bulk::Compressor, zstd_safe::CParameter};

use crate::params::{NAME, PLAIN_VERSION};

/// No text begins so, and no sample has such a label.
const MAGIC: [u8; 16] = *b"\xf7\x00\xa5\xfeassay part\x9c\x01";
const HEADER_BYTES: u64 = MAGIC.len() as u64 + 4;
const BLOCK_BYTES: u64 = 256 << 10;
/// The largest part that a notary takes.
const PLAIN_BYTES_MAX: u64 = 128 << 20;
/// Enough for a module that reads a few inputs in turn.
const BLOCKS_KEPT: usize = 8;
/// Shorter matches in DNA are chance, and cost more than their bases. With these two, FASTQ is smaller than its gzip.
const LEVEL: i32 = 6;
const MATCH_BYTES_MIN: u32 = 7;

/// Whether a job's parts may be packed.
pub fn is_read_by(program: &ProgramRef) -> bool {
    program.name == NAME && program.version > PLAIN_VERSION
}

/// A plain part as it is to be stored, and what it adds to its input's [sum](PartContents::sum).
pub fn pack(plain: Vec<u8>, threads: usize) -> io::Result<(Vec<u8>, ContentSum)> {
    let blocks: Vec<_> = plain.chunks(BLOCK_BYTES as usize).collect();
    let frames = in_parallel(blocks.len() as u32, threads, |at| {
        let mut compressor = Compressor::new(LEVEL)?;
        compressor.set_parameter(CParameter::MinMatch(MATCH_BYTES_MIN))?;
        compressor.compress(blocks[at as usize])
    })?;
    let ends = frames.iter().scan(0, |end, frame| {
        *end += frame.len();
        Some(*end)
    });
    let numbers = [plain.len()].into_iter().chain(ends).flat_map(|number| (number as u32).to_le_bytes());
    let mut packed: Vec<u8> = MAGIC.into_iter().chain(numbers).collect();
    frames.iter().for_each(|frame| packed.extend_from_slice(frame));
    let sum = sum_of(blake3::hash(&plain).as_bytes());
    match packed.len() < plain.len() {
        true => Ok((packed, sum)),
        false if plain.starts_with(&MAGIC) => {
            Err(io::Error::other("the input holds the grid's own packed parts; put it in an archive"))
        }
        false => Ok((plain, sum)),
    }
}

/// Decodes all of a part, as a notary must before it keeps one. A packed part that is malformed is rejected.
pub fn contents_of(part: &Piece) -> Result<PartContents, Fault> {
    let decode = || {
        let Some(unpacked_bytes) = plain_bytes(part)? else {
            return Ok(PartContents { unpacked_bytes: part.name().bytes, sum: sum_of(&part.name().hash.0) });
        };
        let mut hasher = blake3::Hasher::new();
        for index in 0..unpacked_bytes.div_ceil(BLOCK_BYTES) {
            hasher.update(&block(part, unpacked_bytes, index)?);
        }
        Ok(PartContents { unpacked_bytes, sum: sum_of(hasher.finalize().as_bytes()) })
    };
    decode().map_err(|error: io::Error| match error.get_ref().is_some_and(|cause| cause.is::<Malformed>()) {
        true => Fault::Rejected(error.to_string()),
        false => error.into(),
    })
}

/// The plain bytes of a part that is known to be packed.
pub fn unpack(part: &Piece) -> io::Result<Vec<u8>> {
    let (bytes, mut plain) = (plain_bytes(part)?.ok_or(Malformed)?, Vec::new());
    for index in 0..bytes.div_ceil(BLOCK_BYTES) {
        plain.append(&mut block(part, bytes, index)?);
    }
    Ok(plain)
}

/// A packed part's plain length, or `None` for a plain part.
pub(crate) fn plain_bytes(part: &Piece) -> io::Result<Option<u64>> {
    let mut head = Vec::new();
    part.reader().holding_at_most(0).take(MAGIC.len() as u64).read_to_end(&mut head)?;
    if head != MAGIC {
        return Ok(None);
    }
    let bytes = number_at(part, MAGIC.len() as u64)?;
    if bytes <= part.name().bytes || bytes > PLAIN_BYTES_MAX {
        return Err(Malformed.into());
    }
    Ok(Some(bytes))
}

/// The blocks that were read last.
#[derive(Default)]
pub(crate) struct RecentBlocks(VecDeque<((PieceRef, u64), Vec<u8>)>);

impl RecentBlocks {
    /// The plain bytes from `offset` to the end of its block, of a part that has so many `plain_bytes`.
    pub fn from(&mut self, part: &Piece, plain_bytes: u64, offset: u64) -> io::Result<&[u8]> {
        let key = (part.name(), offset / BLOCK_BYTES);
        let at = match self.0.iter().position(|(kept, _)| *kept == key) {
            Some(at) => at,
            None => {
                self.0.truncate(BLOCKS_KEPT - 1);
                self.0.push_front((key, block(part, plain_bytes, key.1)?));
                0
            }
        };
        Ok(&self.0[at].1[(offset % BLOCK_BYTES) as usize..])
    }
}

/// While a task runs, this is a fault of the machine and is never signed. So no two decoders can convict each other.
#[derive(Debug, thiserror::Error)]
#[error("a packed part is malformed")]
struct Malformed;

impl From<Malformed> for io::Error {
    fn from(cause: Malformed) -> Self {
        Self::new(io::ErrorKind::InvalidData, cause)
    }
}

fn block(part: &Piece, plain_bytes: u64, index: u64) -> io::Result<Vec<u8>> {
    let (frames_at, wanted) = (
        HEADER_BYTES + 4 * plain_bytes.div_ceil(BLOCK_BYTES),
        BLOCK_BYTES.min(plain_bytes - index * BLOCK_BYTES),
    );
    let start = if index == 0 { 0 } else { number_at(part, HEADER_BYTES + 4 * (index - 1))? };
    let bytes =
        number_at(part, HEADER_BYTES + 4 * index)?.checked_sub(start).filter(|&it| it <= 2 * BLOCK_BYTES);
    let frame = bytes_at(part, frames_at + start, bytes.ok_or(Malformed)?)?;
    // It decodes straight into a buffer of that size, so no frame can ask for more memory.
    let plain = zstd::bulk::Decompressor::new()?.decompress(&frame, wanted as usize).ok();
    Ok(plain.filter(|it| it.len() as u64 == wanted).ok_or(Malformed)?)
}

fn number_at(part: &Piece, offset: u64) -> io::Result<u64> {
    Ok(u32::from_le_bytes(bytes_at(part, offset, 4)?.try_into().expect("four were asked for")).into())
}

fn bytes_at(part: &Piece, offset: u64, bytes: u64) -> io::Result<Vec<u8>> {
    if offset + bytes > part.name().bytes {
        return Err(Malformed.into());
    }
    let mut read = vec![0; bytes as usize];
    part.reader_at(offset).holding_at_most(bytes as usize).read_exact(&mut read)?;
    Ok(read)
}

fn sum_of(hash: &[u8; 32]) -> ContentSum {
    ContentSum(u128::from_le_bytes(*hash.first_chunk().expect("a hash is longer")))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::streams::{Inputs, Tail};

    fn letters(bytes: u64, kinds: u16, rng: &mut StdRng) -> Vec<u8> {
        (0..bytes).map(|_| rng.random_range(0..kinds) as u8).collect()
    }

    #[test]
    fn a_module_reads_the_plain_bytes_wherever_it_seeks_and_pays_the_same() {
        let rng = &mut StdRng::seed_from_u64(1);
        let sizes = [0, 4, 300, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 9 * BLOCK_BYTES + 7];
        let plain: Vec<_> =
            sizes.iter().flat_map(|&bytes| [4, 256].map(|kinds| letters(bytes, kinds, rng))).collect();
        let stored = plain.iter().map(|plain| {
            let (stored, sum) = pack(plain.clone(), 2).unwrap();
            let stored = Piece::from_bytes(stored);
            assert_eq!(
                contents_of(&stored).unwrap(),
                PartContents { unpacked_bytes: plain.len() as u64, sum }
            );
            Tail::of_part(&stored, true).unwrap().past(4)
        });
        let stored: Vec<_> = stored.collect();
        assert_eq!(stored.iter().filter(|it| it.bytes() > it.piece.name().bytes).count(), 5);
        let tails =
            plain.iter().map(|plain| Tail::whole(&Piece::from_bytes(plain.clone())).past(4)).collect();
        let mut both = [stored, tails].map(|tails| Inputs::new("input", [tails].into_iter()));
        let (all, mut offset) = (both[0].bytes(0).unwrap(), 0);
        for _ in 0..500 {
            offset = if rng.random() { offset } else { rng.random_range(0..=all) };
            let bytes = rng.random_range(0..=(all - offset).min(2 * BLOCK_BYTES));
            let [one, other] = both.each_mut().map(|inputs| {
                let (switches, mut read) = (inputs.switches(0, offset, bytes), vec![0; bytes as usize]);
                inputs.read(0, offset, &mut read).unwrap();
                (switches, inputs.offset(0).unwrap(), read)
            });
            assert!(one == other);
            offset += bytes;
        }
    }

    #[test]
    fn a_damaged_part_is_rejected_or_has_another_sum() {
        let rng = &mut StdRng::seed_from_u64(1);
        let plain = letters(2 * BLOCK_BYTES + 5, 4, rng);
        let (packed, sum) = pack(plain.clone(), 1).unwrap();
        for round in 0..600 {
            let mut damaged = packed.clone();
            let at = rng.random_range(0..if round % 2 == 0 { 60 } else { packed.len() });
            if round % 3 == 0 {
                damaged.truncate(at)
            } else {
                damaged[at] ^= 1 << rng.random_range(0..8)
            }
            let damaged = Piece::from_bytes(damaged);
            match contents_of(&damaged) {
                Ok(contents) => assert!(contents.sum != sum || unpack(&damaged).unwrap() == plain),
                Err(fault) => assert!(matches!(fault, Fault::Rejected(_)), "{fault}"),
            }
        }
    }

    #[test]
    fn no_part_unpacks_to_more_than_it_says_or_than_a_plain_one_may_have() {
        let frame = zstd::bulk::compress(&vec![0; 64 << 20], 1).unwrap();
        for claimed in [BLOCK_BYTES, PLAIN_BYTES_MAX + 1, 1] {
            let numbers = [claimed as u32, frame.len() as u32].map(u32::to_le_bytes).concat();
            let bomb = Piece::from_bytes([&MAGIC[..], &numbers, &frame].concat());
            assert!(matches!(contents_of(&bomb), Err(Fault::Rejected(_))));
        }
    }

    #[test]
    fn an_input_that_begins_like_a_packed_part_is_never_taken_for_one() {
        let inner = pack(vec![0; 1000], 1).unwrap().0;
        assert!(pack(inner.clone(), 1).is_err());
        let plain = [inner, vec![0; 1000]].concat();
        assert_eq!(unpack(&Piece::from_bytes(pack(plain.clone(), 1).unwrap().0)).unwrap(), plain);
    }
}
