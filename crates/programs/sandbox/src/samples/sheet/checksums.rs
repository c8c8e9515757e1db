//! Which of a row's files each of its checksums is of. One that fits no file is refused, since it would never be compared.

use assay_program::StatedChecksum;

use super::{
    columns::{Columns, NamedFile, ignoring},
    formats::format_of,
};

/// A column whose name has one of these holds checksums. Only MD5 and SHA-256 can be compared.
const WORDS: [&str; 12] = [
    "md5sum",
    "md5",
    "sha256sum",
    "sha256",
    "sha512sum",
    "sha512",
    "sha1sum",
    "sha1",
    "crc32",
    "checksums",
    "checksum",
    "hash",
];
/// CRC-32 has so many, and no checksum has fewer.
const DIGITS_MIN: usize = 8;
const MD5_DIGITS: usize = 32;
/// ENA has a run in these forms too, each with its own checksums.
const OTHER_FORMS_AT_ENA: [&str; 4] = ["fastq", "submitted", "sra", "bam"];

/// What a column's checksums are of, such as `fastq1` for `MD5 (fastq_1)`, or nothing for `md5`. `None` for any other column.
pub fn subject_of(column: &str) -> Option<String> {
    let plain = plain(column);
    // `hash` alone is often a commit's.
    let is_checksum = WORDS.iter().any(|&word| word != "hash" && plain.contains(word));
    is_checksum.then(|| WORDS.iter().fold(plain, |rest, word| rest.replace(word, "")))
}

fn plain(column: &str) -> String {
    column.to_lowercase().replace(|letter: char| !letter.is_alphanumeric(), "")
}

fn has_digest(cell: &str, digits_min: usize) -> bool {
    cell.split(|letter: char| !letter.is_ascii_hexdigit()).any(|digits| digits.len() >= digits_min)
}

impl Columns {
    pub(super) fn add_checksums(&self, row: &[String], files: &mut [NamedFile]) -> Result<(), String> {
        for (at, column) in self.header.iter().enumerate() {
            let (Some(cell), Some(subject)) = (self.cell(row, at), subject_of(column)) else { continue };
            let refuse = |why: String| {
                format!("its column \"{column}\" {why}. To leave it out, give {}", ignoring(column))
            };
            let Some(places) = self.files_called(&subject, row, files) else {
                let is_plain_checksum =
                    cell.len() >= DIGITS_MIN && has_digest(cell, cell.len()) && cell.parse::<u64>().is_err();
                if is_plain_checksum || has_digest(cell, MD5_DIGITS) {
                    return Err(refuse("has a checksum, but names none of the row's files. Call it as their column, with _md5 or _sha256".into()));
                }
                continue;
            };
            let mut stated = Vec::from_iter(cell.split(';').map(str::trim));
            // ENA lists the reads that have lost their mates first, and fetchngs leaves that file out.
            if subject == "fastq" && (stated.len(), places.len()) == (3, 2) {
                stated.remove(0);
            }
            if !places.is_empty() && stated.len() != places.len() {
                let (has, needs) = (stated.len(), places.len());
                return Err(refuse(format!(
                    "must have one checksum for each of the row's files, joined by `;`. It has {has} for {needs}"
                )));
            }
            for (place, digits) in places.into_iter().zip(stated).filter(|(_, digits)| !digits.is_empty()) {
                let new = StatedChecksum::try_from(digits.to_owned())
                    .map_err(|why| refuse(format!("has \"{}\": {why}", digits.escape_debug())))?;
                let all =
                    files[place].checksum.as_ref().map_or(Some(new.clone()), |earlier| earlier.and(&new));
                files[place].checksum = Some(all.ok_or_else(|| refuse("contradicts an earlier one".into()))?);
            }
        }
        Ok(())
    }

    /// The places of the `files` that `subject` stands for. There are none if it is a file that the job does not read, such as a
    /// reference. `None` if the row has no such file at all.
    fn files_called(&self, subject: &str, row: &[String], files: &[NamedFile]) -> Option<Vec<usize>> {
        let within = |columns: &[Option<usize>]| {
            Vec::from_iter((0..files.len()).filter(|&at| columns.contains(&Some(files[at].column))))
        };
        let column = |name: &str| self.header.iter().position(|column| plain(column) == name);
        let (own, at_ena) = (column(subject), column(&format!("{subject}ftp")));
        let short = match self.reads_from_ena() {
            true => within(&[column("fastqftp"), column("submittedftp")]),
            false => within(&self.pair),
        };
        let side = ["", "r", "read", "fastq", "file"]
            .iter()
            .find_map(|it| subject.strip_prefix(it)?.parse::<usize>().ok());
        let places = match (subject, side) {
            _ if files.is_empty() => return Some(Vec::new()),
            ("", _) => (0..files.len()).collect(),
            _ if !within(&[own, at_ena]).is_empty() => within(&[own, at_ena]),
            // Of three files at ENA, the first has the reads without mates.
            (_, Some(side @ 1..)) => {
                let mates = if short.len() == 3 { &short[1..] } else { &short };
                Vec::from_iter(mates.get(side - 1).copied())
            }
            ("fastq", _) if at_ena.is_some() && !self.reads_from_ena() => short,
            // The sheet's own files may be copies of either form.
            ("submitted", _) if column("fastqmd5").is_none() && !self.reads_from_ena() => short,
            ("fastq" | "file", _) if own.is_none() && !self.reads_from_ena() => (0..files.len()).collect(),
            _ => Vec::new(),
        };
        let is_unread = own.is_some_and(|at| format_of(&row[at]).is_some())
            || self.is_of_ena() && OTHER_FORMS_AT_ENA.contains(&subject);
        Some(places).filter(|places| !places.is_empty() || is_unread)
    }
}
