//! Finding a file beside its compressed copy, as `gzip -k` leaves it, before either is uploaded.

use std::{cell::OnceCell, collections::BTreeMap, ffi::OsStr, io::Read};

use anyhow::bail;
use assay_program::{InputFile, stem_and_ending, text::InputContents};

use super::{ADVICE, pipes::hash_of};

/// How much of each file is compared, round by round. Files that differ at all nearly always do so early, or just after a header
/// that they share, so the rest is seldom read.
const COMPARED_BYTES: [u64; 3] = [64 << 10, 16 << 20, u64::MAX];

/// A compressed file's size, and the hash of its first bytes.
type Made = (Option<u64>, blake3::Hash);

struct Packed<'a> {
    file: &'a InputFile,
    /// Its compressor, by its contents and by its name, and what that has made of it.
    packing: (Option<&'static str>, &'a OsStr, Option<Made>),
    whole: OnceCell<Option<blake3::Hash>>,
}

impl<'a> Packed<'a> {
    /// One compressor packs a file in many ways: another level gives another size, and another name or time another header.
    fn of(file: &'a InputFile) -> Self {
        let compressor = file.compressor();
        let made = compressor.map(|_| (file.bytes(), blake3::hash(&file.head(COMPARED_BYTES[0]))));
        Self { file, packing: (compressor, stem_and_ending(&file.name).1, made), whole: OnceCell::new() }
    }

    /// The hash of all its bytes, if it is compressed. Joined gzips may differ only in the header of a later one.
    fn whole(&self) -> &Option<blake3::Hash> {
        self.whole.get_or_init(|| self.packing.0.and_then(|_| hash_of(self.file).ok()))
    }
}

/// Refuses two files that are packed in different ways and unpack to the same bytes, whatever they are called.
pub(super) fn check_copies<'a>(files: impl Iterator<Item = &'a InputFile>) -> anyhow::Result<()> {
    let mut alike = vec![Vec::from_iter(files.map(Packed::of))];
    for bytes in COMPARED_BYTES {
        let mixed = alike.into_iter().filter(|group| is_mixed(group));
        alike = mixed.flat_map(|group| divide_by_contents(group, bytes)).collect();
    }
    let Some(copies) = alike.iter().find(|group| is_mixed(group)) else { return Ok(()) };
    let names = Vec::from_iter(copies.iter().map(|it| it.file.name.as_str())).join(" and ");
    bail!("{names} have the same contents once unpacked, so one file is given more than once. {ADVICE}")
}

fn is_mixed(group: &[Packed]) -> bool {
    group.windows(2).any(|pair| pair[0].packing != pair[1].packing)
        || group.windows(2).any(|pair| pair[0].whole() != pair[1].whole())
}

fn divide_by_contents(files: Vec<Packed>, bytes_max: u64) -> impl Iterator<Item = Vec<Packed>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (hash, packed) in files.into_iter().filter_map(|it| Some((unpacked_hash(it.file, bytes_max)?, it))) {
        groups.entry(hash).or_default().push(packed);
    }
    groups.into_values()
}

/// `None` for a file that is empty, or cannot be read. Whoever cuts it says why.
fn unpacked_hash(file: &InputFile, bytes_max: u64) -> Option<[u8; 32]> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(InputContents::open(file).ok()?.reader().take(bytes_max)).ok()?;
    (hasher.count() > 0).then(|| hasher.finalize().into())
}
