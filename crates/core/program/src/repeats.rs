//! The one rule by which two inputs are found to have the same records.

use std::collections::BTreeMap;

use crate::{Fingerprint, InputSummary, Sha256};

/// The files that have been read so far, each under the number of its group, such as a result, a dataset or a source.
///
/// Two are the same if they share a fingerprint. What was stored without fingerprints is compared by its checksum. Only where two have
/// no kind of hash in common do an equal name, size and number of records stand for one. A file with no records repeats nothing.
#[derive(Default)]
pub struct SeenFiles<'a>(BTreeMap<Mark<'a>, InGroup<'a>>);

/// A group's number, and one of its files.
type InGroup<'a> = (usize, &'a InputSummary);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Mark<'a> {
    Fingerprint(Fingerprint),
    Checksum(Sha256),
    /// A name, a size and a number of records, and the kinds of hash that the file has.
    Label(&'a str, u64, u64, u8),
}

impl<'a> SeenFiles<'a> {
    /// Notes a file of this group. Returns a file of another group that has its records, with that group.
    pub fn add(&mut self, group: usize, file: &'a InputSummary) -> Option<InGroup<'a>> {
        if file.records == 0 {
            return None;
        }
        let kinds = u8::from(file.sha256.is_some()) | u8::from(!file.fingerprints.is_empty()) << 1;
        let label = |kinds| Mark::Label(&file.name, file.bytes, file.records, kinds);
        let hashes = || {
            file.fingerprints.iter().copied().map(Mark::Fingerprint).chain(file.sha256.map(Mark::Checksum))
        };
        let repeated = hashes()
            .chain((0..4).filter(|other| other & kinds == 0).map(label))
            .find_map(|mark| self.0.get(&mark).copied().filter(|&(first, _)| first != group));
        for mark in hashes().chain([label(kinds)]) {
            self.0.entry(mark).or_insert((group, file));
        }
        repeated
    }

    /// A file that is in two of `groups`, and the places of those.
    pub fn shared_by(
        groups: impl IntoIterator<Item = &'a [InputSummary]>,
    ) -> Option<(&'a InputSummary, [usize; 2])> {
        let (mut seen, mut groups) = (Self::default(), groups.into_iter().enumerate());
        groups.find_map(|(at, files)| files.iter().find_map(|file| Some((file, [seen.add(at, file)?.0, at]))))
    }
}
