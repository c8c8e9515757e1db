//! The counts of several results, side by side.
//!
//! A thread takes a range of buckets, decodes that range of one result after another, and sorts the counts by k-mer. So it
//! holds one block and no open file, however many results there are, and what does not fit its memory goes to scratch files.

use std::{io::Write, ops::Range, path::Path, sync::Mutex};

use assay_program::Workspace;

use super::{
    export::printed_bases,
    join::Inputs,
    machine::{Machine, Pool},
    sections::{Blocks, SECTION_BYTES, Section, aligned_sections},
    text::Text,
};
use crate::{Error, sorter::Sorter};

/// The largest block, decoded, takes half of this.
const THREAD_BYTES_MIN: usize = 16 << 20;
/// A section has about this much of each result. Decoding that takes several times as long as opening its file, and its counts take
/// 64 kB while they are sorted. With sections that fitted the least memory, 3,000 results spent minutes on opening files.
const EXTENT_BYTES: u64 = 4 << 10;
/// A count is sorted by its bucket, then its k-mer, and then its column.
const COLUMN_BITS: u32 = 30;
const BUCKET_SHIFT: u32 = COLUMN_BITS + 62;
const ZEROS: &str =
    "\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0\t0";

/// A table with a column for each result, and a row for each k-mer that is solid in enough of them.
#[derive(Clone, Copy, Default)]
pub struct Matrix<'a> {
    /// The columns' names, with no tab or line end. Without them there is no header.
    pub names: Option<&'a [String]>,
    /// A k-mer that is solid in fewer results has no row.
    pub min_samples: usize,
}

impl Matrix<'_> {
    /// Writes a line for each row: the k-mer, and its count in each result, or 0 where it is not solid. The order of the rows depends
    /// on neither the jobs' plans nor the machine.
    ///
    /// # Panics
    /// If there are no results.
    pub fn write(
        self,
        results: &[impl AsRef<Path>],
        machine: &Machine,
        to: &mut dyn Write,
    ) -> Result<(), Error> {
        write_tsv(&self.rows(results, machine)?, self.names, to)?;
        to.flush().map_err(Error::Output)
    }

    /// Writes the same rows in Matrix Market's coordinate format, which leaves out the zeros. Comments name the columns.
    ///
    /// Each row's k-mer is a line of `row_names`. As comments, millions of them would keep SciPy busy for minutes.
    pub fn write_sparse(
        self,
        results: &[impl AsRef<Path>],
        machine: &Machine,
        to: &mut dyn Write,
        row_names: &mut dyn Write,
    ) -> Result<(), Error> {
        write_matrix_market(&self.rows(results, machine)?, self.names.unwrap_or_default(), to, row_names)?;
        row_names.flush().and_then(|()| to.flush()).map_err(Error::Output)
    }

    fn rows<'a>(self, results: &[impl AsRef<Path>], machine: &'a Machine) -> Result<RowSource<'a>, Error> {
        Ok(RowSource {
            inputs: Inputs::open(results)?,
            pool: machine.pool(THREAD_BYTES_MIN),
            min_samples: self.min_samples,
        })
    }
}

fn write_tsv(rows: &RowSource, names: Option<&[String]>, to: &mut dyn Write) -> Result<(), Error> {
    if let Some(names) = names {
        writeln!(to, "kmer\t{}", names.join("\t")).map_err(Error::Output)?;
    }
    let (k, columns) = (rows.inputs.geometry.k, rows.inputs.graphs.len());
    let push_zeros = |text: &mut Text, columns: Range<usize>| {
        for start in columns.clone().step_by(ZEROS.len() / 2) {
            text.push(&ZEROS[..ZEROS.len().min(2 * (columns.end - start))]);
        }
    };
    rows.print("printing", to, |text, Row { bases, cells, .. }| {
        text.bases(bases, k);
        let mut next = 0;
        for &(column, count) in cells {
            push_zeros(text, next..column);
            text.push("\t").number(count);
            next = column + 1;
        }
        push_zeros(text, next..columns);
        text.push("\n");
    })
    .map(drop)
}

/// The format gives its size before its entries, so the results are read twice. The first pass also names the rows.
fn write_matrix_market(
    rows: &RowSource,
    names: &[String],
    to: &mut dyn Write,
    row_names: &mut dyn Write,
) -> Result<(), Error> {
    let sizes = rows.print("counting", row_names, |text, row| {
        text.bases(row.bases, rows.inputs.geometry.k).push("\n");
    })?;
    let columns = String::from_iter(names.iter().map(|name| format!("%column {name}\n")));
    write!(to, "%%MatrixMarket matrix coordinate integer general\n{columns}").map_err(Error::Output)?;
    let (mut rows_before, mut whole) = (Vec::new(), Size::default());
    for size in sizes {
        rows_before.push(whole.rows);
        whole = Size { rows: whole.rows + size.rows, cells: whole.cells + size.cells };
    }
    writeln!(to, "{} {} {}", whole.rows, rows.inputs.graphs.len(), whole.cells).map_err(Error::Output)?;
    rows.print("printing", to, |text, row| {
        let number = rows_before[row.section] + row.number + 1;
        for &(column, count) in row.cells {
            text.number(number).push(" ").number(column + 1).push(" ").number(count).push("\n");
        }
    })
    .map(drop)
}

struct RowSource<'a> {
    inputs: Inputs,
    pool: Pool<'a>,
    min_samples: usize,
}

struct Row<'a> {
    section: usize,
    /// How many rows of its section come before it.
    number: u64,
    bases: u64,
    /// Each column in which it is solid, in order, with its count there.
    cells: &'a [(usize, u64)],
}

#[derive(Clone, Copy, Default)]
struct Size {
    rows: u64,
    cells: u64,
}

impl RowSource<'_> {
    /// Prints every row, and returns the size of each section. Each call divides the buckets in the same way.
    fn print(
        &self,
        step: &'static str,
        to: &mut dyn Write,
        print_row: impl Fn(&mut Text, Row) + Sync,
    ) -> Result<Vec<Size>, Error> {
        let section_bytes = (EXTENT_BYTES * self.inputs.graphs.len() as u64).max(SECTION_BYTES);
        let sections =
            aligned_sections(self.inputs.graphs.clone(), self.inputs.bytes().div_ceil(section_bytes));
        let sizes = Mutex::new(vec![Size::default(); sections.len()]);
        let tasks = sections.enumerate().map(|(section, task)| Ok((section, task?)));
        self.pool.print(step, tasks, to, || {
            |(section, (buckets, columns)), text: &mut Text| {
                let mut size = Size::default();
                self.each_row(buckets, columns, &self.pool.workspace(), |bases, cells| {
                    print_row(text, Row { section, number: size.rows, bases, cells });
                    size = Size { rows: size.rows + 1, cells: size.cells + cells.len() as u64 };
                })?;
                sizes.lock().unwrap()[section] = size;
                Ok(())
            }
        })?;
        Ok(sizes.into_inner().unwrap())
    }

    /// Hands over each k-mer of the sections with its cells, if it is solid in enough of them.
    fn each_row(
        &self,
        buckets: Range<u32>,
        columns: Vec<Section>,
        room: &Workspace,
        mut each: impl FnMut(u64, &[(usize, u64)]),
    ) -> Result<(), Error> {
        let geometry = self.inputs.geometry;
        // The sort is quickest if a key's first bits differ.
        let bases_shift = BUCKET_SHIFT - 2 * geometry.k;
        let first_key = |bucket: u32| u128::from(bucket) << BUCKET_SHIFT;
        let mut sorter = Sorter::new(room.memory_bytes, &room.scratch);
        let bytes = columns.iter().flatten().map(|extent| extent.bytes()).sum();
        sorter.expect(bytes, first_key(buckets.start)..first_key(buckets.end));
        for (column, section) in (0..).zip(columns) {
            let mut blocks = Blocks::new(section);
            while let Some(block) = blocks.next()? {
                for (&kmer, &count) in block.kmers.iter().zip(&block.paths.counts) {
                    if let Some(bases) = printed_bases(kmer, block.bucket, geometry) {
                        let key = first_key(block.bucket) | u128::from(bases) << bases_shift | column;
                        sorter.push(key, count).map_err(assay_program::Fault::from)?;
                    }
                }
            }
        }
        let (mut row, mut cells) = (0, Vec::new());
        let mut end_row = |row: u128, cells: &mut Vec<_>| {
            if cells.len() >= self.min_samples.max(1) {
                each(((row & (first_key(1) - 1)) >> bases_shift) as u64, cells);
            }
            cells.clear();
        };
        sorter.drain(|key, count| {
            let column = key % (1 << COLUMN_BITS);
            if key - column != row {
                end_row(std::mem::replace(&mut row, key - column), &mut cells);
            }
            cells.push((column as usize, count));
            Ok(())
        })?;
        end_row(row, &mut cells);
        Ok(())
    }
}
