//! The rows of a sample sheet, as editors and spreadsheets save it.
//!
//! A CSV parser never fails: to it, a stray quotation mark begins a cell that runs on over later rows. So each cell is held
//! against the text that it was made of.

use csv_core::ReadFieldResult;

use super::{NAME, sheet::formats::is_sequence_file};

/// Spreadsheets use semicolons where the decimal mark is a comma.
const SEPARATORS: [char; 3] = ['\t', ',', ';'];
const STRAY_QUOTE: &str = "Remove it, or put the whole cell between quotation marks and double those inside";

/// One row of a sheet, or its header.
#[derive(Default)]
pub struct Row {
    /// Where it begins, from 1.
    pub line: usize,
    pub cells: Vec<String>,
}

/// One cell, as the file has it and as the parser reads it.
struct Cell<'a> {
    line: usize,
    written: &'a str,
    parsed: String,
}

/// The header and the rows below it, all of one length. Rows and columns with nothing in them are left out.
pub fn rows(text: &str, names_samples: impl Fn(&str) -> bool) -> Result<Vec<Row>, String> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    // The separator is the one that sets the column of names apart from another.
    let is_header = |row: Vec<Cell>| row.len() > 1 && row.iter().any(|it| names_samples(it.parsed.trim()));
    let separator = SEPARATORS.into_iter().find(|&it| split(&text, it).next().is_some_and(is_header));
    let separator = separator.unwrap_or(',');
    let (mut rows, mut layout) = (Vec::new(), None);
    for cells in split(&text, separator) {
        let is_spaced = || cells.iter().any(|cell| cell.written.starts_with(' '));
        let layout =
            layout.get_or_insert_with(|| Layout { separator, width: cells.len(), is_spaced: is_spaced() });
        rows.push(layout.row(&cells)?);
    }
    let width = layout.map_or(0, |it| it.width);
    let is_used = Vec::from_iter((0..width).map(|at| rows.iter().any(|row| !row.cells[at].is_empty())));
    for row in &mut rows {
        let mut is_used = is_used.iter();
        row.cells.retain(|_| is_used.next() == Some(&true));
    }
    Ok(rows)
}

/// How a sheet's header is written, and so its rows.
struct Layout {
    separator: char,
    width: usize,
    /// Whether a space follows its separators.
    is_spaced: bool,
}

impl Layout {
    fn row(&self, cells: &[Cell]) -> Result<Row, String> {
        let text_of = |(at, cell): (usize, &Cell)| {
            let text = self.text_of(cell)?;
            self.check_hides_no_row(cell, [at, cells.len() - at - 1]).map(|()| text.trim().to_owned())
        };
        let row = Row {
            line: cells[0].line,
            cells: cells.iter().enumerate().map(text_of).collect::<Result<_, _>>()?,
        };
        if row.cells.len() < self.width || row.cells[self.width..].iter().any(|it| !it.is_empty()) {
            return Err(format!(
                "line {} has {} fields, but the first has {}. That one must name the columns, of which one is \"{NAME}\"",
                row.line,
                row.cells.len(),
                self.width
            ));
        }
        Ok(row)
    }

    fn text_of<'a>(&self, cell: &'a Cell) -> Result<&'a str, String> {
        let Some(rest) = cell.written.trim_end().strip_prefix('"') else { return Ok(cell.written) };
        match rest.replace("\"\"", "").split_once('"') {
            Some((_, "")) => Ok(&cell.parsed),
            // ENA quotes nothing, and a title may begin with a word in quotation marks.
            Some(_) if !cell.written.contains([self.separator, '\n']) => Ok(cell.written),
            _ => Err(format!(
                "line {} has a cell that begins with a quotation mark, and does not end with one. {STRAY_QUOTE}",
                cell.line
            )),
        }
    }

    /// Two stray marks, such as ditto marks, make one well-formed cell of all that is between them. In its row, so many cells come
    /// `before` it and `after` it.
    fn check_hides_no_row(&self, cell: &Cell, [before, after]: [usize; 2]) -> Result<(), String> {
        let lines =
            Vec::from_iter(cell.written.split('\n').map(|line| Vec::from_iter(line.split(self.separator))));
        let opens_in_a_row = before + lines[0].len() >= self.width;
        for (at, pieces) in lines.iter().enumerate().skip(1) {
            let is_wide = pieces.len() + if at + 1 == lines.len() { after } else { 0 } >= self.width;
            let names_reads =
                pieces.len() > 1 && pieces.iter().any(|it| is_sequence_file(it.trim_matches('"')));
            let is_prose = !self.is_spaced
                && pieces.get(1).is_some_and(|it| it.starts_with(' '))
                && pieces[1..].iter().all(|it| it.is_empty() || it.starts_with(' '));
            if is_wide && (names_reads || opens_in_a_row && !is_prose) {
                return Err(format!(
                    "a quotation mark on line {} makes line {} part of one cell, but that reads as a row of its own. \
                     {STRAY_QUOTE}. If it is one cell, write it on one line",
                    cell.line,
                    cell.line + at
                ));
            }
        }
        Ok(())
    }
}

/// The records that are not blank.
fn split(text: &str, separator: char) -> impl Iterator<Item = Vec<Cell<'_>>> {
    let mut parser = csv_core::ReaderBuilder::new().delimiter(separator as u8).build();
    let (mut rest, mut line, mut buffer) = (text, 1, vec![0; text.len() + 1]);
    let records = std::iter::from_fn(move || {
        let mut cells = Vec::new();
        loop {
            let (mut result, read, filled) = parser.read_field(rest.as_bytes(), &mut buffer);
            if result == ReadFieldResult::InputEmpty {
                result = parser.read_field(&[], &mut buffer[filled..]).0;
            }
            let ReadFieldResult::Field { record_end } = result else { return None };
            let consumed;
            (consumed, rest) = rest.split_at(read);
            let written = if cells.is_empty() { consumed.trim_start_matches('\n') } else { consumed };
            cells.push(Cell {
                line: line + consumed.len() - written.len(),
                written: written.strip_suffix(if record_end { '\n' } else { separator }).unwrap_or(written),
                parsed: String::from_utf8_lossy(&buffer[..filled]).into(),
            });
            line += consumed.matches('\n').count();
            if record_end {
                return Some(cells);
            }
        }
    });
    records.filter(|cells| cells.iter().any(|cell| !cell.parsed.trim().is_empty()))
}
