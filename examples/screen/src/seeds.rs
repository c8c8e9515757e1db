//! Matches reads to the index that `index.py` writes.

use std::io::{BufRead, Read, Seek, SeekFrom};

use assay_sdk::{Result, Task};

const SEED_BASES: usize = 31;
/// The side input that holds the index.
const INDEX: u32 = 1;

/// A seed in eight bytes, then the number of a sequence that has it in four. Both are big-endian.
type Entry = [u8; 12];

/// For each sequence of the reference, how many of the task's reads contain one of its seeds. Then how many contain none.
pub fn count_reads(task: &Task, sequences: usize) -> Result<Vec<u64>> {
    let index = load_index(task)?;
    let mut counts = vec![0; sequences + 1];
    for bases in task.all_inputs().flat_map(|input| input.split(b'\n').skip(1).step_by(4)) {
        let mut window = Window::default();
        let seeds = bases?.into_iter().filter_map(|base| window.push(base));
        let mut rows: Vec<_> = seeds.flat_map(|seed| sequences_with(seed, index.as_chunks().0)).collect();
        rows.sort_unstable();
        rows.dedup();
        if rows.is_empty() {
            rows.push(sequences);
        }
        rows.into_iter().for_each(|row| counts[row] += 1);
    }
    Ok(counts)
}

/// Reads the index in one call, and searches it as it lies. A side input earns a seal no fuel, so a seal that parsed the
/// reference would run out on a short part.
fn load_index(task: &Task) -> Result<Vec<u8>> {
    let mut file = task.side_input(INDEX);
    let mut index = vec![0; file.seek(SeekFrom::End(0))?.try_into()?];
    file.rewind()?;
    file.read_exact(&mut index)?;
    Ok(index)
}

fn sequences_with(seed: u64, index: &[Entry]) -> impl Iterator<Item = usize> {
    let seed_of = |&[seed @ .., _, _, _, _]: &Entry| u64::from_be_bytes(seed);
    let sequence_of = |&[.., a, b, c, d]: &Entry| u32::from_be_bytes([a, b, c, d]) as usize;
    let first = index.partition_point(|entry| seed_of(entry) < seed);
    index[first..].iter().take_while(move |entry| seed_of(entry) == seed).map(sequence_of)
}

/// The last [`SEED_BASES`] bases on both strands, at two bits a base.
#[derive(Default)]
struct Window {
    forward: u64,
    reverse: u64,
    /// How many bases have passed since the last that was not A, C, G or T.
    run: usize,
}

impl Window {
    /// Moves on by one base. Gives the lesser strand, unless the window is short or has an unknown base.
    fn push(&mut self, base: u8) -> Option<u64> {
        let Some(code) = b"ACGT".iter().position(|&known| known == base.to_ascii_uppercase()) else {
            self.run = 0;
            return None;
        };
        self.forward = (self.forward << 2 | code as u64) & ((1 << (2 * SEED_BASES)) - 1);
        self.reverse = self.reverse >> 2 | (3 - code as u64) << (2 * (SEED_BASES - 1));
        self.run += 1;
        (self.run >= SEED_BASES).then(|| self.forward.min(self.reverse))
    }
}
