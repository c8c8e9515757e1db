//! Finding a file that two earlier counts or uploads have both read.

use std::{collections::BTreeMap, ffi::OsStr, path::Path};

use assay_program::InputSummary;

const COMPRESSED_ENDINGS: [&str; 5] = ["gz", "bgz", "zst", "xz", "bz2"];

/// A file that is in two of `groups`, and the places of those. Nobody can tell whether they were once distinct files, so they are
/// told by their checksums, and by their names and sizes where one has none. A compressed copy has another checksum and size.
/// It is told by its number of records, and by a name that differs only in its folder and its compressor's ending.
pub(crate) fn shared_file<'a>(
    groups: impl IntoIterator<Item = &'a [InputSummary]>,
) -> Option<(&'a InputSummary, [usize; 2])> {
    let mut by_checksum = BTreeMap::new();
    let mut by_name = BTreeMap::new();
    let mut by_stem = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (at, files) in groups.into_iter().enumerate() {
        for file in files.iter().filter(|file| file.records > 0) {
            let equal = file.sha256.map(|sha256| *by_checksum.entry(sha256).or_insert(at));
            let (namesake, checksum) =
                *by_name.entry((&file.name, file.bytes, file.records)).or_insert((at, file.sha256));
            let namesake = checksum.and(file.sha256).is_none().then_some(namesake);
            let (stem, ending) = stem_and_ending(&file.name);
            let copies = by_stem.entry((stem, file.records)).or_default();
            copies.entry(ending).or_insert(at);
            let recompressed = copies.iter().filter(|(other, _)| **other != ending).map(|(_, &first)| first);
            if let Some(first) =
                equal.into_iter().chain(namesake).chain(recompressed).find(|&first| first != at)
            {
                return Some((file, [first, at]));
            }
        }
    }
    None
}

/// `run/a.fq.gz` gives `a.fq` and `gz`.
fn stem_and_ending(name: &str) -> (Option<&OsStr>, Option<&OsStr>) {
    let path = Path::new(name);
    match path.extension().filter(|ending| COMPRESSED_ENDINGS.iter().any(|it| ending == it)) {
        Some(ending) => (path.file_stem(), Some(ending)),
        None => (path.file_name(), None),
    }
}
