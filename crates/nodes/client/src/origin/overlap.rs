//! Finding a file that two earlier counts or uploads have both read.

use std::collections::BTreeMap;

use assay_program::InputSummary;

/// A file that is in two of `groups`, and the places of those. Nobody can tell whether they were once distinct files, so they are
/// told by their checksums, and by their names and sizes where one has none.
pub(crate) fn shared_file<'a>(
    groups: impl IntoIterator<Item = &'a [InputSummary]>,
) -> Option<(&'a InputSummary, [usize; 2])> {
    let mut by_checksum = BTreeMap::new();
    let mut by_name = BTreeMap::new();
    for (at, files) in groups.into_iter().enumerate() {
        for file in files.iter().filter(|file| file.records > 0) {
            let equal = file.sha256.map(|sha256| *by_checksum.entry(sha256).or_insert(at));
            let (namesake, checksum) =
                *by_name.entry((&file.name, file.bytes, file.records)).or_insert((at, file.sha256));
            let namesake = checksum.and(file.sha256).is_none().then_some(namesake);
            if let Some(first) = equal.into_iter().chain(namesake).find(|&first| first != at) {
                return Some((file, [first, at]));
            }
        }
    }
    None
}
