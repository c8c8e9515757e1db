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
    pool.print("printing", aligned_sections(inputs.graphs, count), to, || {
        let mut joiner = Joiner::new(inputs.geometry);
        let mut printer = RowPrinter::default();
        move |(_, sections), text: &mut Text| {
            joiner.join(sections, |rows| {
                printer.print(&rows, inputs.geometry, text);
                Ok(())
            })
        }
    })?;
    to.flush().map_err(Error::Output)
}

/// Turns columns into rows. Only counts that are not 0 are held, as there may be thousands of columns.
#[derive(Default)]
struct RowPrinter {
    /// Where each row's cells start, or end once they are filled.
    bounds: Vec<usize>,
    /// A column and a count.
    cells: Vec<(usize, u64)>,
}

impl RowPrinter {
    fn print(&mut self, rows: &Rows, geometry: Geometry, text: &mut Text) {
        self.sort_by_row(rows);
        let columns = rows.columns().count();
        let mut start = 0;
        for (&kmer, &end) in rows.kmers.iter().zip(&self.bounds) {
            let mut cells = self.cells[std::mem::replace(&mut start, end)..end].iter().peekable();
            let Some(bases) = printed_bases(kmer, rows.bucket, geometry) else { continue };
            text.bases(bases, geometry.k);
            for column in 0..columns {
                match cells.next_if(|(of, _)| *of == column) {
                    Some(&(_, count)) => text.push("\t").number(count),
                    None => text.push("\t0"),
                };
            }
            text.push("\n");
        }
    }

    fn sort_by_row(&mut self, rows: &Rows) {
        self.bounds.clear();
        self.bounds.resize(rows.kmers.len(), 0);
        rows.columns().flatten().for_each(|(row, _)| self.bounds[row] += 1);
        let mut count = 0;
        for bound in &mut self.bounds {
            count += std::mem::replace(bound, count);
        }
        self.cells.resize(count, (0, 0));
        for (number, column) in rows.columns().enumerate() {
            for (row, count) in column {
                self.cells[self.bounds[row]] = (number, count);
                self.bounds[row] += 1;
            }
        }
    }
}
