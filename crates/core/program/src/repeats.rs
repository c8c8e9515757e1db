//! The one rule by which two inputs are found to have the same records.

use std::{collections::BTreeMap, ffi::OsString, ops::Deref};

use crate::{Fingerprint, InputSummary, Sha256, stem_and_ending};

/// The files that have been read so far, each under the number of its group, such as a result, a dataset or a source.
///
/// Two are the same if they share a fingerprint. Two neighbours' fingerprints together count as one more, so that a BAM is known
/// beside its pair of FASTQ files. Names count only where one of the two has none. Then they are the same if they share a
/// checksum; if they have as many records, and names that differ only in a compressor's ending; or if they have no kind of hash in
/// common, and an equal name, size and number of records. A file with no records repeats nothing.
///
/// `F` is any pointer to an [`InputSummary`].
pub struct SeenFiles<F> {
    marks: BTreeMap<Mark, InGroup<F>>,
    by_stem: BTreeMap<(OsString, u64), Packings<F>>,
    last: Option<Fingerprint>,
}

/// Files of one stem and number of records, by their compressor's ending, and by whether they lack fingerprints.
type Packings<F> = BTreeMap<(OsString, bool), InGroup<F>>;

/// A group's number, and one of its files.
type InGroup<F> = (usize, F);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Fingerprint(Fingerprint),
    Checksum(Sha256),
    /// A name, a size and a number of records, and the kinds of hash that the file has.
    Label(String, u64, u64, u8),
}

impl<F> Default for SeenFiles<F> {
    fn default() -> Self {
        Self { marks: BTreeMap::new(), by_stem: BTreeMap::new(), last: None }
    }
}

impl<F: Deref<Target = InputSummary> + Clone> SeenFiles<F> {
    /// Notes a file of this group. Returns a file of another group that has its records, with that group.
    pub fn add(&mut self, group: usize, file: F) -> Option<InGroup<F>> {
        if file.records == 0 {
            return None;
        }
        let kinds = u8::from(file.sha256.is_some()) | u8::from(!file.fingerprints.is_empty()) << 1;
        let label = |kinds| Mark::Label(file.name.clone(), file.bytes, file.records, kinds);
        let pairs: Vec<_> =
            file.fingerprints.iter().filter_map(|&it| Some(self.last.replace(it)?.plus(it))).collect();
        let hashes = || {
            let fingerprints = file.fingerprints.iter().chain(&pairs).copied();
            fingerprints.map(Mark::Fingerprint).chain(file.sha256.map(Mark::Checksum))
        };
        let repeated = hashes()
            .chain((0..4).filter(|other| other & kinds == 0).map(label))
            .find_map(|mark| self.marks.get(&mark).filter(|(first, _)| *first != group).cloned());
        for mark in hashes().chain([label(kinds)]) {
            self.marks.entry(mark).or_insert((group, file.clone()));
        }
        repeated.or(self.add_by_stem(group, file))
    }

    /// Unequal checksums say nothing of a copy that is packed otherwise.
    fn add_by_stem(&mut self, group: usize, file: F) -> Option<InGroup<F>> {
        let ((stem, ending), is_unknown) = (stem_and_ending(&file.name), file.lacks_fingerprints());
        let packings = self.by_stem.entry((stem.into(), file.records)).or_default();
        packings.entry((ending.into(), is_unknown)).or_insert((group, file.clone()));
        packings.iter().find_map(|((other, is_other_unknown), copy)| {
            (other != ending && (is_unknown || *is_other_unknown) && copy.0 != group).then(|| copy.clone())
        })
    }
}

impl<'a> SeenFiles<&'a InputSummary> {
    /// A file that is in two of `groups`, and the places of those.
    pub fn shared_by(
        groups: impl IntoIterator<Item = &'a [InputSummary]>,
    ) -> Option<(&'a InputSummary, [usize; 2])> {
        let (mut seen, mut groups) = (Self::default(), groups.into_iter().enumerate());
        groups.find_map(|(at, files)| files.iter().find_map(|file| Some((file, [seen.add(at, file)?.0, at]))))
    }
}
