//! Finding a file beside its compressed copy, as `gzip -k` leaves it, before either is uploaded.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Read,
};

use anyhow::bail;
use assay_program::{InputFile, stem_and_ending, text::InputContents};

use super::ADVICE;

/// Files that differ at all nearly always do so within this much, so the rest is seldom read.
const HEAD_BYTES: u64 = 64 << 10;

/// Refuses two files of equal contents whose names differ only in their folders and their compressors' endings.
pub(super) fn check_copies<'a>(files: impl Iterator<Item = &'a InputFile>) -> anyhow::Result<()> {
    let namesakes = mixed_groups(files, |file| Some(stem_and_ending(&file.name).0));
    let alike = namesakes.flat_map(|group| mixed_groups(group, |file| unpacked_hash(file, HEAD_BYTES)));
    let Some(copies) =
        alike.flat_map(|group| mixed_groups(group, |file| unpacked_hash(file, u64::MAX))).next()
    else {
        return Ok(());
    };
    let names = Vec::from_iter(copies.iter().map(|file| file.name.as_str())).join(" and ");
    bail!("{names} have the same contents once unpacked, so one file is given more than once. {ADVICE}")
}

/// The groups of files that have one key, and more than one ending.
fn mixed_groups<'a, K: Ord>(
    files: impl IntoIterator<Item = &'a InputFile>,
    key_of: impl Fn(&'a InputFile) -> Option<K>,
) -> impl Iterator<Item = Vec<&'a InputFile>> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    for (key, file) in files.into_iter().filter_map(|file| Some((key_of(file)?, file))) {
        groups.entry(key).or_default().push(file);
    }
    groups
        .into_values()
        .filter(|group| BTreeSet::from_iter(group.iter().map(|file| stem_and_ending(&file.name).1)).len() > 1)
}

/// `None` for a file that is empty, or cannot be read. Whoever cuts it says why.
fn unpacked_hash(file: &InputFile, bytes_max: u64) -> Option<[u8; 32]> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(InputContents::open(file).ok()?.reader().take(bytes_max)).ok()?;
    (hasher.count() > 0).then(|| hasher.finalize().into())
}
