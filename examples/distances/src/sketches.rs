//! The first two stages: from reads to a sorted table of k-mers, samples and counts.

use std::io::{BufRead, Read, Write};

use assay_sdk::{Kernel, Result, Seal, Task, require};

use crate::setting;

/// Each letter's two bits, or 4 if it is no base.
const BASES: [u8; 256] = {
    let (mut codes, mut at) = ([4; 256], 0);
    while at < 10 {
        codes[b"ACGTUacgtu"[at] as usize] = [0, 1, 2, 3, 3][at % 5];
        at += 1;
    }
    codes
};

/// One row of a table. Rows are in the order of their keys, no key is there twice, and no count is 0.
pub struct Row {
    pub key: Key,
    pub count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub hash: u64,
    pub sample: u32,
}

impl Key {
    fn bytes(self) -> [u8; 12] {
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&self.hash.to_le_bytes());
        bytes[8..].copy_from_slice(&self.sample.to_le_bytes());
        bytes
    }

    fn reducer(self, reducers: u32) -> u32 {
        (self.hash % u64::from(reducers)) as u32
    }
}

pub fn sketch(kernel: &Kernel) -> Result {
    write_sketch(kernel, 1)
}

/// A cheat: it does half of the work.
pub fn sketch_half(kernel: &Kernel) -> Result {
    write_sketch(kernel, 2)
}

fn write_sketch(kernel: &Kernel, step: usize) -> Result {
    let mut rows = Vec::new();
    for input in 0..kernel.inputs {
        scan(kernel, input, |key| rows.push(Row { key, count: 1 }))?;
        // A deep sample repeats its k-mers, so this keeps the memory near the size of its sketch.
        if rows.len() > rows.capacity() / 4 * 3 {
            add_up(&mut rows);
            rows.reserve(rows.len());
        }
    }
    add_up(&mut rows);
    let mut outputs: Vec<_> = (0..kernel.consumers).map(|reducer| kernel.output(reducer)).collect();
    rows.iter()
        .step_by(step)
        .try_for_each(|row| write_row(&mut outputs[row.key.reducer(kernel.consumers) as usize], row))
}

pub fn merge(kernel: &Kernel) -> Result {
    let mut rows = Vec::new();
    for input in kernel.all_inputs() {
        read_table(kernel, input, |row| rows.push(row))?;
    }
    add_up(&mut rows);
    let mut output = kernel.output(0);
    rows.iter().try_for_each(|row| write_row(&mut output, row))
}

/// This reads every base, so it is most of what the notaries do.
pub fn sketch_implies(seal: &Seal) -> Result {
    scan(seal, 0, |key| seal.add_item(key.reducer(seal.consumers), &key.bytes(), 1))
}

pub fn merge_implies(seal: &Seal) -> Result {
    read_table(seal, seal.input(0), |row| seal.add_item(0, &row.key.bytes(), row.count))
}

pub fn merge_tally(seal: &Seal) -> Result {
    read_table(seal, seal.output(0), |row| seal.add_item(0, &row.key.bytes(), row.count))
}

/// Passes on each kept k-mer of one input part, as often as it occurs. A k-mer and its reverse complement are one.
fn scan(task: &Task, input: u32, mut keep: impl FnMut(Key)) -> Result {
    let (k, hash_max) =
        (setting(task, "k", 1..=31)? as u32, u64::MAX / setting(task, "scale", 1..=u64::MAX)?);
    let (sample, mask, top) = (task.sample_of(input), (1u64 << (2 * k)) - 1, 2 * (k - 1));
    let (mut part, mut line) = (task.input(input), Vec::new());
    while let Some(&first) = part.fill_buf()?.first() {
        part.skip_until(b'\n')?;
        line.clear();
        part.read_until(b'\n', &mut line)?;
        if first == b'@' {
            part.skip_until(b'\n')?;
            std::io::copy(&mut part.by_ref().take(line.len() as u64), &mut std::io::sink())?;
        }
        let (mut forward, mut reverse, mut lacking) = (0u64, 0u64, k);
        for &letter in &line {
            let base = u64::from(BASES[usize::from(letter)]);
            if base > 3 {
                lacking = k;
                continue;
            }
            forward = (forward << 2 | base) & mask;
            reverse = reverse >> 2 | (3 ^ base).wrapping_shl(top);
            if lacking > 1 {
                lacking -= 1;
                continue;
            }
            let hash = mix(forward.min(reverse));
            if hash <= hash_max {
                keep(Key { hash, sample });
            }
        }
    }
    Ok(())
}

/// SplitMix64's function. It is one to one, so a hash stands for exactly one k-mer.
fn mix(kmer: u64) -> u64 {
    let mut x = kmer.wrapping_add(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

fn add_up(rows: &mut Vec<Row>) {
    rows.sort_unstable_by_key(|row| row.key);
    rows.dedup_by(|later, earlier| {
        let is_same = later.key == earlier.key;
        if is_same {
            earlier.count += later.count;
        }
        is_same
    });
}

fn write_row(output: &mut impl Write, row: &Row) -> Result {
    output.write_all(&row.key.bytes())?;
    Ok(output.write_all(&row.count.to_le_bytes())?)
}

/// Kernels and seals read tables alike, so no piece passes a seal and then fails a kernel.
pub fn read_table(task: &Task, mut input: impl BufRead, mut take: impl FnMut(Row)) -> Result {
    let (samples, mut last, mut bytes) = (task.samples(), None, [0; 20]);
    while !input.fill_buf()?.is_empty() {
        require!(input.read_exact(&mut bytes).is_ok(), "a table ends within a row");
        let key = Key {
            hash: u64::from_le_bytes(bytes[..8].try_into()?),
            sample: u32::from_le_bytes(bytes[8..12].try_into()?),
        };
        let count = u64::from_le_bytes(bytes[12..].try_into()?);
        require!(last.replace(key) < Some(key), "a table's rows are out of order");
        require!(count > 0, "a row has a count of 0");
        require!(key.sample < samples, "a row is of no sample");
        take(Row { key, count });
    }
    Ok(())
}
