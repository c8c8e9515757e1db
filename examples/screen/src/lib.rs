//! Screens reads against a reference: how many reads contain a seed of each of its sequences, and how many none.
//!
//! `screen` writes one count for each row of the result, and `total` adds those up and names the rows. `README.md` says
//! why the seals are sound.

mod seeds;

use std::io::{BufRead, Read, Write};

use assay_sdk::{Kernel, Result, Seal, Task};
use seeds::count_reads;

assay_sdk::kernels!(screen, total);
assay_sdk::seals!(screen_implies, screen_tally, total_implies, total_tally);

/// The side input that names the sequences of the reference, one on each line.
const NAMES: u32 = 0;
/// The name of the last row, which counts the reads that match no sequence.
const UNMATCHED: &str = "*";

fn screen(kernel: &Kernel) -> Result {
    let counts = count_reads(kernel, count_sequences(kernel)?)?;
    Ok(kernel.output(0).write_all(&encode(&counts))?)
}

fn screen_implies(seal: &Seal) -> Result {
    add_items(seal, &count_reads(seal, count_sequences(seal)?)?)
}

fn screen_tally(seal: &Seal) -> Result {
    let counts = decode(seal.output(0))?;
    if counts.len() != count_sequences(seal)? + 1 {
        return Err("there must be one count for each row".into());
    }
    add_items(seal, &counts)
}

fn total(kernel: &Kernel) -> Result {
    let names = row_names(kernel)?;
    let mut totals = vec![0; names.len()];
    for input in kernel.all_inputs() {
        totals.iter_mut().zip(decode(input)?).for_each(|(total, count)| *total += count);
    }
    Ok(kernel.output(0).write_all(table(&names, &totals).as_bytes())?)
}

fn total_implies(seal: &Seal) -> Result {
    add_items(seal, &decode(seal.input(0))?)
}

/// The tally sees only the counts. Writing the table again from them fixes every other byte.
fn total_tally(seal: &Seal) -> Result {
    let (names, text) = (row_names(seal)?, std::io::read_to_string(seal.output(0))?);
    let count_of = |line: &str| Ok(line.rsplit_once('\t').ok_or("a line has no tab")?.1.parse()?);
    let totals = text.lines().map(count_of).collect::<Result<Vec<u64>>>()?;
    if totals.len() != names.len() || table(&names, &totals) != text {
        return Err("the table is not spelled as the kernel spells it".into());
    }
    add_items(seal, &totals)
}

/// An item is a row's number, since two sequences may have the same name.
fn add_items(seal: &Seal, counts: &[u64]) -> Result {
    let matched = (0u32..).zip(counts).filter(|&(_, &count)| count > 0);
    matched.for_each(|(row, &count)| seal.add_item(0, &row.to_le_bytes(), count));
    Ok(())
}

/// A short part has little fuel for its seal, however large the reference is. So no name is copied.
fn count_sequences(task: &Task) -> Result<usize> {
    let mut names = Vec::new();
    task.side_input(NAMES).read_to_end(&mut names)?;
    Ok(names.iter().filter(|&&byte| byte == b'\n').count())
}

fn sequence_names(task: &Task) -> Result<Vec<String>> {
    Ok(task.side_input(NAMES).lines().collect::<std::io::Result<_>>()?)
}

fn row_names(task: &Task) -> Result<Vec<String>> {
    Ok([sequence_names(task)?, vec![UNMATCHED.to_owned()]].concat())
}

fn table(names: &[String], counts: &[u64]) -> String {
    names.iter().zip(counts).map(|(name, count)| format!("{name}\t{count}\n")).collect()
}

fn encode(counts: &[u64]) -> Vec<u8> {
    counts.iter().flat_map(|count| count.to_le_bytes()).collect()
}

fn decode(mut input: impl Read) -> Result<Vec<u64>> {
    let mut bytes = Vec::new();
    input.read_to_end(&mut bytes)?;
    match bytes.as_chunks() {
        (words, []) => Ok(words.iter().copied().map(u64::from_le_bytes).collect()),
        _ => Err("the counts end in the middle of one".into()),
    }
}
