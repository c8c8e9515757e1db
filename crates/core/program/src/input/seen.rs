//! Finding a file that has been read twice, from what was recorded of each reading.

use std::{collections::BTreeMap, ffi::OsStr, path::Path};

use super::InputSummary;
use crate::Sha256;

const COMPRESSED_ENDINGS: [&str; 11] =
    ["gz", "gzip", "bgz", "bgzf", "bgzip", "zst", "zstd", "xz", "bz", "bz2", "bzip2"];

/// The files of several groups, such as results, datasets or sources.
///
/// Nobody can tell whether two were once distinct files. So they are told by their checksums, and by their names and sizes where one
/// has none. A compressed copy has another checksum and size. It is told by its number of records, and by a name that differs only
/// in its folder and its compressor's ending.
#[derive(Default)]
pub struct SeenFiles<'a> {
    by_checksum: BTreeMap<Sha256, InGroup<'a>>,
    by_name: BTreeMap<(&'a str, u64, u64), InGroup<'a>>,
    by_stem: BTreeMap<(&'a OsStr, u64), BTreeMap<&'a OsStr, InGroup<'a>>>,
}

/// A group's number, and one of its files.
type InGroup<'a> = (usize, &'a InputSummary);

impl<'a> SeenFiles<'a> {
    /// Notes a file of this group. Returns the file of another group that it seems to be, with that group.
    pub fn add(&mut self, group: usize, file: &'a InputSummary) -> Option<InGroup<'a>> {
        if file.records == 0 {
            return None;
        }
        let equal = file.sha256.map(|sha256| *self.by_checksum.entry(sha256).or_insert((group, file)));
        let namesake = *self.by_name.entry((&file.name, file.bytes, file.records)).or_insert((group, file));
        let namesake = Some(namesake).filter(|(_, other)| other.sha256.and(file.sha256).is_none());
        let copy = self.add_by_stem(group, file);
        equal.into_iter().chain(namesake).find(|&(first, _)| first != group).or(copy)
    }

    /// Like [`add`](Self::add), but finds only a copy that is compressed otherwise.
    pub fn add_by_stem(&mut self, group: usize, file: &'a InputSummary) -> Option<InGroup<'a>> {
        let (stem, ending) = stem_and_ending(&file.name);
        let copies = self.by_stem.entry((stem, file.records)).or_default();
        copies.entry(ending).or_insert((group, file));
        copies.iter().find(|(other, (first, _))| **other != ending && *first != group).map(|(_, &copy)| copy)
    }
}

/// A file's name without its folder and its compressor's ending, and that ending, if any. `run/a.fq.gz` gives `a.fq` and `gz`.
pub fn stem_and_ending(name: &str) -> (&OsStr, &OsStr) {
    let path = Path::new(name);
    match path
        .extension()
        .filter(|ending| COMPRESSED_ENDINGS.iter().any(|it| ending.eq_ignore_ascii_case(it)))
    {
        Some(ending) => (path.file_stem().unwrap_or_default(), ending),
        None => (path.file_name().unwrap_or_default(), OsStr::new("")),
    }
}
