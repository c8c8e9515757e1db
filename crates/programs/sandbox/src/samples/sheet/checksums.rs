//! Which of a row's files each of its checksums is of. One that fits no file is refused, since it would never be compared.

use assay_program::{StatedChecksum, without_folders};

use super::{
    columns::{AT_ENA, Columns, NamedFile, has_word, ignoring},
    formats::format_of,
};

/// A column whose name has one of these holds checksums. Only MD5 and SHA-256 can be compared.
const WORDS: [&str; 11] = [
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
];
/// With one of these it does if its cells look so. A `hash` is often a commit's.
const VAGUE_WORDS: [&str; 2] = ["hash", "digest"];
/// A column with one of these words names something, even with 32 hexadecimal digits.
const IDS: [&str; 4] = ["id", "uuid", "guid", "key"];
/// CRC-32 has so many, and no checksum has fewer.
const DIGITS_MIN: usize = 8;
const MD5_DIGITS: usize = 32;
/// ENA has a run in these forms, each with its own checksums.
const FORMS_AT_ENA: [&str; 4] = ["fastq", "submitted", "sra", "bam"];

/// What a column's checksums are of, such as `fastq1` for `MD5 (fastq_1)`, or nothing for `md5`. `None` for any other column.
pub fn subject_of(column: &str, cell: &str) -> Option<String> {
    let plain = plain(column);
    let has = |words: &[&str]| words.iter().any(|word| plain.contains(word));
    let is_checksum = has(&WORDS) || has(&VAGUE_WORDS) && are_checksums(cell);
    is_checksum.then(|| WORDS.iter().chain(&VAGUE_WORDS).fold(plain, |rest, word| rest.replace(word, "")))
}

pub fn may_have_checksums(column: &str) -> bool {
    WORDS.iter().chain(&VAGUE_WORDS).any(|word| plain(column).contains(word))
}

fn plain(column: &str) -> String {
    column.to_lowercase().replace(|letter: char| !letter.is_alphanumeric(), "")
}

fn are_checksums(cell: &str) -> bool {
    cell.split(';').all(|digits| StatedChecksum::try_from(digits.trim().to_owned()).is_ok())
}

fn has_digest(cell: &str, digits_min: usize) -> bool {
    cell.split(|letter: char| !letter.is_ascii_hexdigit()).any(|digits| digits.len() >= digits_min)
}

fn refusal(column: &str, why: &str) -> String {
    format!("its column \"{column}\" {why}. To leave it out, give {}", ignoring(column))
}

impl Columns {
    pub(super) fn add_checksums(&self, row: &[String], files: &mut [NamedFile]) -> Result<(), String> {
        let of_no_file = |column| {
            refusal(
                column,
                "has a checksum, but names none of the row's files. Call it \"md5\" or \"sha256\"",
            )
        };
        // It may be of something else, so it is a doubt only beside a file that has no checksum.
        let mut unclear = None;
        let is_from_ena = files.iter().any(|file| AT_ENA.contains(&&*self.lower[file.column]));
        for (at, column) in self.header.iter().enumerate().filter(|(at, _)| !self.naming.contains(at)) {
            let Some(cell) = self.cell(row, at).filter(|_| files.iter().all(|it| it.column != at)) else {
                continue;
            };
            let Some(subject) = subject_of(column, cell) else {
                unclear = unclear.or((are_checksums(cell) && !has_word(column, &IDS)).then_some(column));
                continue;
            };
            let refuse = |why: String| refusal(column, &why);
            let Some(places) = self.files_called(&subject, row, files) else {
                let is_plain_checksum =
                    cell.len() >= DIGITS_MIN && has_digest(cell, cell.len()) && cell.parse::<u64>().is_err();
                if self.is_of_ena() && FORMS_AT_ENA.contains(&&*subject) {
                    unclear = unclear.or((!is_from_ena).then_some(column));
                } else if is_plain_checksum || has_digest(cell, MD5_DIGITS) {
                    return Err(of_no_file(column));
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
        match unclear {
            Some(column) if files.iter().any(|file| file.checksum.is_none()) => Err(of_no_file(column)),
            _ => Ok(()),
        }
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
            ("fastq" | "file", _) if own.is_none() && !self.reads_from_ena() => (0..files.len()).collect(),
            _ => Vec::new(),
        };
        let other_file = own.filter(|at| places.is_empty() && !self.naming.contains(at)).map(|at| &row[at]);
        match other_file.filter(|it| format_of(it).is_some()) {
            // A further column may name one of the row's files again, as without its folder.
            Some(other) => Some(Vec::from_iter(
                (0..files.len()).filter(|&at| without_folders(&files[at].name) == without_folders(other)),
            )),
            None => Some(places).filter(|places| !places.is_empty()),
        }
    }
}
