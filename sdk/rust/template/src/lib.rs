//! A sealed pipeline to start from: it counts the reads that begin with each barcode of a list.
//!
//! Both stages write a table of barcodes and counts, and both conserve the multiset of barcodes. Counting is so light
//! that this seal saves nothing. Replace it with work that is harder to do than to check.

use std::{
    collections::BTreeMap,
    io::{BufRead, Write},
};

use assay_sdk::{Kernel, Result, Seal, Task, log, require};

assay_sdk::kernels!(count, sum, count_lazily);
assay_sdk::seals!(count_implies, count_tally, sum_implies, sum_tally);

type Table = BTreeMap<String, u64>;

fn count(kernel: &Kernel) -> Result {
    let table = count_reads(kernel)?;
    log!("{} reads have a barcode", table.values().sum::<u64>());
    Ok(kernel.output(0).write_all(spell(&table).as_bytes())?)
}

fn sum(kernel: &Kernel) -> Result {
    let mut table = Table::new();
    for input in kernel.all_inputs() {
        for (barcode, reads) in read_table(input)? {
            *table.entry(barcode).or_default() += reads;
        }
    }
    Ok(kernel.output(0).write_all(spell(&table).as_bytes())?)
}

/// A cheat, which only `assay pipeline check` runs: it skips the work, and writes a table that looks right.
fn count_lazily(kernel: &Kernel) -> Result {
    let guess = barcodes(kernel)?.into_iter().map(|barcode| (barcode, 1)).collect();
    Ok(kernel.output(0).write_all(spell(&guess).as_bytes())?)
}

fn count_implies(seal: &Seal) -> Result {
    add_items(seal, count_reads(seal)?)
}

fn count_tally(seal: &Seal) -> Result {
    add_items(seal, read_table(seal.output(0))?)
}

fn sum_implies(seal: &Seal) -> Result {
    add_items(seal, read_table(seal.input(0))?)
}

fn sum_tally(seal: &Seal) -> Result {
    add_items(seal, read_table(seal.output(0))?)
}

fn add_items(seal: &Seal, table: Table) -> Result {
    table.iter().for_each(|(barcode, &reads)| seal.add_item(0, barcode.as_bytes(), reads));
    Ok(())
}

/// People write this list, and their editors add blank lines, spaces and a byte order mark.
fn barcodes(task: &Task) -> Result<Vec<String>> {
    let text = std::io::read_to_string(task.side_input(0))?.to_ascii_uppercase();
    let barcodes = Vec::from_iter(text.trim_start_matches('\u{feff}').split_whitespace().map(String::from));
    assert!(!barcodes.is_empty(), "the list of barcodes is empty");
    for barcode in &barcodes {
        assert!(barcode.bytes().all(|letter| b"ACGT".contains(&letter)), "{barcode:?} is not a barcode");
    }
    Ok(barcodes)
}

fn count_reads(task: &Task) -> Result<Table> {
    let barcodes = barcodes(task)?;
    let mut table = Table::new();
    for input in task.all_inputs() {
        // With `split = "fastq"`, every input is whole records of four lines.
        for sequence in input.lines().skip(1).step_by(4) {
            let sequence = sequence?;
            if let Some(barcode) = barcodes.iter().find(|barcode| sequence.starts_with(*barcode)) {
                *table.entry(barcode.clone()).or_default() += 1;
            }
        }
    }
    Ok(table)
}

fn spell(table: &Table) -> String {
    table
        .iter()
        .filter(|(_, reads)| **reads > 0)
        .map(|(barcode, reads)| format!("{barcode}\t{reads}\n"))
        .collect()
}

/// A seal must admit one output only. The surest way is to parse it, write it again, and demand the same bytes.
fn read_table(input: impl BufRead) -> Result<Table> {
    let (text, mut table) = (std::io::read_to_string(input)?, Table::new());
    for line in text.lines() {
        let (barcode, reads) = line.rsplit_once('\t').ok_or("a line has no tab")?;
        table.insert(barcode.into(), reads.parse()?);
    }
    require!(spell(&table) == text, "the table is not spelled as the kernels spell it");
    Ok(table)
}
