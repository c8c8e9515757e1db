//! The rows of a sample sheet, as editors and spreadsheets save it.

use csv::StringRecord;

use super::{NAME, sheet::columns::names_samples};

/// Spreadsheets use semicolons where the decimal mark is a comma.
const SEPARATORS: [u8; 3] = *b"\t,;";

/// The header and the rows below it, all of one length. Rows and columns with nothing in them are left out.
pub fn rows(text: &str) -> Result<Vec<StringRecord>, String> {
    // The separator is the one that sets the column of names apart from another.
    let is_header = |row: StringRecord| row.len() > 1 && row.iter().any(names_samples);
    let separator = SEPARATORS.into_iter().find(|&it| split(text, it).next().is_some_and(is_header));
    let rows = Vec::from_iter(split(text, separator.unwrap_or(b',')));
    let width = rows.first().map_or(0, StringRecord::len);
    if let Some(row) =
        rows.iter().find(|row| row.len() < width || row.iter().skip(width).any(|it| !it.is_empty()))
    {
        let line = row.position().map_or(0, csv::Position::line);
        return Err(format!(
            "line {line} has {} fields, but the first has {width}. That one must name the columns, of which one is \"{NAME}\"",
            row.len()
        ));
    }
    let used = Vec::from_iter((0..width).filter(|&at| rows.iter().any(|row| !row[at].is_empty())));
    let narrow = |row: &StringRecord| {
        let mut narrowed = StringRecord::from_iter(used.iter().map(|&at| &row[at]));
        narrowed.set_position(row.position().cloned());
        narrowed
    };
    Ok(rows.iter().map(narrow).collect())
}

fn split(text: &str, separator: u8) -> impl Iterator<Item = StringRecord> {
    csv::ReaderBuilder::new()
        .delimiter(separator)
        .has_headers(false)
        .flexible(true)
        .trim(csv::Trim::All)
        .from_reader(text.as_bytes())
        .into_records()
        .map(|row| row.expect("the text is UTF-8, and rows may have any length"))
        .filter(|row| !row.as_slice().is_empty())
}
