//! The counts of several results, side by side.

use std::{io::Write, path::Path};

use super::{
    export::printed_bases,
    join::{Inputs, Joiner, Rows},
    machine::Machine,
    sections::{SECTION_BYTES, aligned_sections},
    text::Text,
};
use crate::{Error, kmer::Geometry};

/// Writes a line for each k-mer that is solid in any of the results: its bases, and its count in each, or 0 where it is
/// not solid. The order of the lines depends on neither the jobs' plans nor the machine.
///
/// # Panics
/// If there are no results.
pub fn export_matrix(
    results: &[impl AsRef<Path>],
    machine: &Machine,
    to: &mut dyn Write,
) -> Result<(), Error> {
    let inputs = Inputs::open(results)?;
    let pool = inputs.pool(machine)?;
    let count = inputs.bytes() / SECTION_BYTES;
    let columns = results.len() as u32;
    pool.print("printing", aligned_sections(inputs.graphs, count), to, || {
        let mut joiner = Joiner::new(inputs.geometry);
        move |(_, sections), text: &mut Text| {
            joiner.join(sections, |rows| {
                print_rows(rows, columns, inputs.geometry, text);
                Ok(())
            })
        }
    })?;
    to.flush().map_err(Error::Output)
}

fn print_rows(rows: Rows, columns: u32, geometry: Geometry, text: &mut Text) {
    rows.cells.sort_by_key(|cell| cell.row);
    for (&kmer, cells) in rows.kmers.iter().zip(rows.cells.chunk_by(|a, b| a.row == b.row)) {
        let Some(bases) = printed_bases(kmer, rows.bucket, geometry) else { continue };
        let mut cells = cells.iter().peekable();
        text.bases(bases, geometry.k);
        for column in 0..columns {
            text.push("\t").number(cells.next_if(|cell| cell.result == column).map_or(0, |cell| cell.count));
        }
        text.push("\n");
    }
}
