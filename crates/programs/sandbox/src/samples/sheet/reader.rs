//! Making samples of a sheet's rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use assay_program::{has_url_secret, read_saved_text};
use unicode_normalization::UnicodeNormalization;

use super::{
    Entry, SampleSheet, SheetOptions, beside,
    columns::{Columns, NamedFile, flag, ignoring, names_samples},
    lanes,
    private::private_part,
    unread::{ADDRESSES_AT_ENA, Unread},
};
use crate::{
    PipelineFileError,
    samples::table::{self, Row},
};

/// What a column with no heading is called, before its number. R and pandas put the rows' numbers into a first one.
const UNNAMED: &str = "column ";

struct Reader<'a> {
    path: &'a Path,
    columns: Columns,
    /// The places of the further fields in a row.
    fields: Vec<usize>,
    /// For each entry, the cells that its name was made of.
    names: Vec<Vec<String>>,
    /// The samples' names by how they look, unless the user has vouched for them.
    looks: Option<BTreeMap<String, String>>,
    sheet: SampleSheet,
}

pub fn read(path: &Path, options: &SheetOptions) -> Result<SampleSheet, PipelineFileError> {
    let refuse = |cause: String| PipelineFileError { place: path.display().to_string(), cause };
    let text = read_saved_text(path).map_err(|error| refuse(error.to_string()))?;
    let is_chosen = |column: &str| options.sample_by.iter().any(|it| is_same_column(it, column));
    let mut rows = table::rows(&text, |column| names_samples(column) || is_chosen(column)).map_err(refuse)?;
    if let Some(header) = rows.first_mut() {
        for (number, column) in (1..).zip(&mut header.cells) {
            *column = if column.is_empty() { format!("{UNNAMED}{number}") } else { on_one_line(column) };
        }
    }
    leave_out(&options.ignored_columns, &mut rows).map_err(refuse)?;
    let has_row_numbers = (0..=1).any(|first| {
        rows.iter().skip(1).zip(first..).all(|(row, number)| row.cells.first() == Some(&format!("{number}")))
    });
    let mut rows = rows.into_iter();
    let columns = Columns::of(rows.next().unwrap_or_default().cells, &options.sample_by).map_err(refuse)?;

    let fields = Vec::from_iter(columns.fields());
    let names = Vec::from_iter(fields.iter().map(|&at| columns.header[at].clone()));
    let tells_apart = |&at: &usize| {
        let is_row_number = has_row_numbers && names[at].strip_prefix(UNNAMED) == Some("1");
        options.sample_by.is_empty() && !is_row_number && !lanes::may_differ(&names[at], columns.is_of_ena())
    };
    let telling_apart = (0..names.len()).filter(tells_apart).collect();
    let sheet = SampleSheet { columns: names, telling_apart, ..SampleSheet::default() };
    let looks = options.sample_by.is_empty().then(BTreeMap::new);
    let mut reader = Reader { path, columns, fields, names: Vec::new(), looks, sheet };
    for row in rows {
        reader.add(&row).map_err(|cause| reader.refusal(&row, cause))?;
    }
    if reader.names.is_empty() { Err(refuse("it has no samples".into())) } else { Ok(reader.sheet) }
}

fn on_one_line(cell: &str) -> String {
    cell.replace(char::is_control, " ")
}

fn is_same_column(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}

/// A name that is no column's is refused, since the column that was meant would be stored.
fn leave_out(ignored: &[String], rows: &mut [Row]) -> Result<(), String> {
    let header = rows.first().map(|row| row.cells.clone()).unwrap_or_default();
    if let Some(name) = ignored.iter().find(|name| !header.iter().any(|column| is_same_column(name, column)))
    {
        return Err(format!("it has no column \"{name}\" for --ignore-column"));
    }
    let is_kept =
        Vec::from_iter(header.iter().map(|column| !ignored.iter().any(|it| is_same_column(it, column))));
    for row in rows {
        let mut is_kept = is_kept.iter();
        row.cells.retain(|_| is_kept.next() == Some(&true));
    }
    Ok(())
}

impl Reader<'_> {
    fn refusal(&self, row: &Row, cause: String) -> PipelineFileError {
        PipelineFileError { place: format!("{}:{}", self.path.display(), row.line), cause }
    }

    fn add(&mut self, row: &Row) -> Result<(), String> {
        let files = self.columns.files(&row.cells)?;
        let place = self.place_of(row)?;
        if files.is_empty() && self.columns.has_files() {
            let refusal = self.refusal(row, "it names no file".into());
            if !self.columns.reads_from_ena() {
                return Err(refusal.cause);
            }
            self.sheet.entries[place].run_without_files.get_or_insert(refusal);
        }
        if !files.is_empty() && !self.columns.is_pair(&files) {
            self.sheet.unpaired_line.get_or_insert(row.line);
        }
        for field in 0..self.fields.len() {
            let at = self.fields[field];
            self.add_field(row, place, field)?;
            if files.iter().any(|file| file.column == at) {
                self.sheet.entries[place].cells_read.insert(on_one_line(&row.cells[at]));
            } else {
                self.check_unread(row, at, &files)?;
                self.note_private(row, at);
            }
        }
        let of_side = |column| Vec::from_iter(files.iter().filter(|file| Some(file.column) == column));
        if let [[file], [mate]] = self.columns.pair.map(of_side).each_ref().map(Vec::as_slice) {
            self.sheet.mates.insert(beside(self.path, &file.name), beside(self.path, &mate.name));
        }
        for NamedFile { name, checksum, .. } in files {
            let file = beside(self.path, &name);
            if let Some(new) = checksum {
                let all = self.sheet.checksums.entry(file.clone()).or_insert_with(|| new.clone());
                *all = all.and(&new).ok_or("an earlier row gives its file another checksum")?;
            }
            self.sheet.entries[place].files.push(file);
        }
        Ok(())
    }

    /// The place of the row's sample among the entries.
    fn place_of(&mut self, row: &Row) -> Result<usize, String> {
        let parts = Vec::from_iter(self.columns.naming.iter().map(|&at| row.cells[at].clone()));
        let name = parts.join("_");
        if parts.iter().any(|part| part.trim_matches('"').is_empty()) || name.contains(char::is_control) {
            return Err(
                "a sample needs a name, which cannot be a ditto mark, or have tabs or line ends".into()
            );
        }
        if name.split_whitespace().any(has_url_secret) {
            return Err("a sample's name cannot have a URL's password or query, since others see it".into());
        }
        let Some(&place) = self.sheet.places.get(&name) else {
            self.check_is_new(&name)?;
            let fields = vec![BTreeSet::new(); self.fields.len()];
            self.sheet.places.insert(name.clone(), self.names.len());
            self.sheet.entries.push(Entry { name, fields, ..Entry::default() });
            self.names.push(parts);
            return Ok(self.names.len() - 1);
        };
        if self.names[place] != parts {
            return Err(format!("other cells of an earlier row also make the name \"{name}\""));
        }
        if !self.columns.has_files() {
            return Err(format!(
                "an earlier row is also called \"{name}\", and with no column \"file\" the two cannot be lanes. Give each \
                 row a name of its own, or name them by several columns, as with {}",
                self.sample_by(Some("COLUMN"))
            ));
        }
        Ok(place)
    }

    /// A lane whose name was typed in another case, or saved with its accents apart, would leave its sample short of it.
    fn check_is_new(&mut self, name: &str) -> Result<(), String> {
        let look = SampleSheet::look_of(name);
        match self.looks.as_mut().and_then(|looks| looks.insert(look, name.into())) {
            Some(other) if self.columns.has_files() => Err(format!(
                "\"{name}\" is an earlier row's \"{other}\" in other letters. If they are one sample, write them alike. If they \
                 are two, give {}",
                self.sample_by(None)
            )),
            _ => Ok(()),
        }
    }

    /// The flag that names the samples as now, and by a `further` column.
    fn sample_by(&self, further: Option<&str>) -> String {
        let columns = self.columns.naming.iter().map(|&at| &*self.columns.header[at]).chain(further);
        Vec::from_iter(columns.map(|column| flag("--sample-by", column))).join(" ")
    }

    fn check_unread(&mut self, row: &Row, at: usize, files: &[NamedFile]) -> Result<(), String> {
        let column = &self.columns.header[at];
        match self.columns.unread(&row.cells, at, files, self.path) {
            Some(Unread::Reads) => {
                return Err(format!(
                    "its column \"{column}\" looks like input, but would not be read. Call it \"mate\", or give its files rows of \
                     their own. If it is only a label, give {}",
                    ignoring(column)
                ));
            }
            Some(kind) => self.sheet.unread.push((kind, column.clone(), beside(self.path, &row.cells[at]))),
            None => {}
        }
        Ok(())
    }

    fn add_field(&mut self, row: &Row, place: usize, field: usize) -> Result<(), String> {
        let at = self.fields[field];
        let (column, cell) = (&self.columns.header[at], &row.cells[at]);
        let (text, entry) = (on_one_line(cell), &self.sheet.entries[place]);
        let mut others = entry.fields[field].iter().filter(|&it| *it != text);
        if self.sheet.telling_apart.contains(&field)
            && !cell.is_empty()
            && others.clone().any(|it| !it.is_empty())
        {
            return Err(format!(
                "an earlier row is also called \"{}\", but has another \"{column}\". If they are two samples, give {}. If they \
                 are lanes of one, give {}",
                entry.name,
                self.sample_by(Some(column)),
                self.sample_by(None)
            ));
        }
        let unfit = match text == *cell {
            true => others.next().map(|_| "an earlier row has this sample's name, and another field"),
            false => Some("its field has a tab or a line end"),
        };
        if let Some(cause) = unfit.filter(|_| !self.sheet.unfit_columns.contains_key(column)) {
            let refusal =
                self.refusal(row, format!("{cause} in the column \"{column}\", which the job reads"));
            self.sheet.unfit_columns.insert(column.clone(), refusal);
        }
        self.sheet.entries[place].fields[field].insert(text);
        Ok(())
    }

    fn note_private(&mut self, row: &Row, at: usize) {
        let (column, cell) = (&self.columns.header[at], &row.cells[at]);
        let is_address = ADDRESSES_AT_ENA.iter().any(|it| column.ends_with(it)) && self.columns.is_of_ena();
        if let Some(part) = private_part(cell, is_address) {
            let refusal = self.refusal(row, format!("its column \"{column}\" has {part}"));
            self.sheet.private_columns.entry(column.clone()).or_insert(refusal);
        }
    }
}

impl SampleSheet {
    /// What two names have in common if they differ only in case, or in how their accents are saved.
    pub fn look_of(name: &str) -> String {
        String::from_iter(name.nfkc()).to_lowercase()
    }
}
