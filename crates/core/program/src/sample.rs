//! A few hundred hashes of a file's reads, by which a trimmed, filtered, renamed or partial copy of it is known.
//!
//! Reads are chosen by the lowest values of a hash, so two files choose the same ones of those that they share, and slices can be read
//! in any order, on any machine. Samples are stored, so the hashes must never change. See `journal/shared-reads.md`.

mod lowest;
mod sampler;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::lowest::{Key, Lowest};
pub(crate) use self::sampler::Sampler;

/// With these, a copy of a tenth of the reads still shares 25.
const BY_NAME_MAX: usize = 256;
const BY_QUALITIES_MAX: usize = 64;
/// What a stored sample takes besides its keys, at most.
const FIXED_BYTES: usize = 20;
/// Fewer shared reads than this never show a copy: hashes are short, and mates may have a few bases in common.
pub(crate) const SHARED_MIN: usize = 3;

/// Stands for the reads of one file, before any masking or trimming.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSample {
    /// Chosen by the read's name, and marked with its least 20-mer, which most trimming spares.
    by_name: Lowest,
    /// Chosen by the read's first qualities, if they vary enough to tell it from others, and marked with its first bases.
    by_qualities: Lowest,
    has_qualities: bool,
}

impl ReadSample {
    /// What all samples of a command's files may take while they are judged. Up to 13,000 files keep whole ones.
    pub const JUDGED_BYTES_MAX: usize = 32 << 20;
    /// What those of a job may take in the ledger, where they share one entry of the log with its lists of files and parts.
    pub const STORED_BYTES_MAX: usize = 8 << 20;
    /// A smaller one can show nothing.
    pub(crate) const BYTES_MIN: usize = FIXED_BYTES + SHARED_MIN * size_of::<Key>();
    const BYTES_MAX: usize = FIXED_BYTES + (BY_NAME_MAX + BY_QUALITIES_MAX) * size_of::<Key>();

    /// What it takes when it is stored, at most.
    pub fn bytes(&self) -> usize {
        FIXED_BYTES + (self.by_name.keys.len() + self.by_qualities.keys.len()) * size_of::<Key>()
    }

    /// Makes it the smaller sample that fits in `bytes`.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        let keys = bytes.min(Self::BYTES_MAX).saturating_sub(FIXED_BYTES) / size_of::<Key>();
        // It takes six of those to show a copy.
        let by_qualities = Some(keys / 5).filter(|&keys| keys >= 2 * SHARED_MIN).unwrap_or(0);
        self.by_name.keep(keys - by_qualities);
        self.by_qualities.keep(by_qualities);
        self.by_name.keys.shrink_to_fit();
        self.by_qualities.keys.shrink_to_fit();
    }

    /// Adds the `new` sample of an archive's member to those of its other members.
    pub(crate) fn gather(all: &mut Vec<Self>, new: Vec<Self>) {
        all.extend(new);
        if all.len().is_power_of_two() {
            let each = Self::JUDGED_BYTES_MAX / all.len();
            all.iter_mut().for_each(|sample| sample.shrink_to(each));
        } else if let Some(last) = all.len().checked_sub(1) {
            all[last].shrink_to(Self::JUDGED_BYTES_MAX / (last + 1));
        }
    }

    /// An empty one for another slice of the same file, which spends no time on the reads that this one would drop.
    pub(crate) fn for_next_slice(&self) -> Self {
        Self { by_name: self.by_name.emptied(), by_qualities: self.by_qualities.emptied(), ..*self }
    }

    /// Adds that of another slice of the same file.
    pub(crate) fn add(&mut self, other: &Self) {
        self.by_name.add(&other.by_name, BY_NAME_MAX);
        self.by_qualities.add(&other.by_qualities, BY_QUALITIES_MAX);
        self.has_qualities |= other.has_qualities;
    }

    /// Its lowest keys, as many as a whole sample has divided by `divisor`, each with its weight as a sign of a copy.
    pub(crate) fn keys(&self, divisor: usize) -> impl Iterator<Item = (u64, usize)> {
        let by_name = self.by_name.keys.iter().take(BY_NAME_MAX / divisor);
        let keys = by_name.chain(self.by_qualities.keys.iter().take(BY_QUALITIES_MAX / divisor));
        keys.map(|key| (key.number(), if key.is_of_unique_name() { SHARED_MIN } else { 1 }))
    }

    /// Whether, as far as both samples reach, `whole` has each of these reads.
    pub(crate) fn may_be_part_of(&self, whole: &Self) -> bool {
        self.by_name.beside(&whole.by_name).iter().all(|key| whole.by_name.has(*key))
    }

    /// Whether the two files have reads in common, beyond what two honest samples or a pair of mates could.
    pub(crate) fn shares_reads_with(&self, other: &Self) -> bool {
        self.shares_names_with(other) || self.shares_qualities_with(other)
    }

    /// Mates share their names, but read opposite strands. So over a quarter of the namesakes must have the same mark.
    fn shares_names_with(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.by_name, &other.by_name);
        let mut agreeing = BTreeMap::<u64, Vec<Key>>::new();
        let mut namesakes = 0;
        for keys in ours.by_choice().filter(|keys| theirs.has_choice_of(keys[0])) {
            namesakes += 1;
            if let Some(&key) = keys.iter().find(|&&key| key.mark() != 0 && theirs.has(key)) {
                agreeing.entry(key.mark()).or_default().push(key);
            }
        }
        let mut agreeing = Vec::from_iter(agreeing.into_values());
        agreeing.sort_by_key(Vec::len);
        // Both mates may begin with one primer, and end in its reverse complement.
        for _ in 0..2 {
            namesakes -= agreeing.pop_if(|keys| keys.len() > 1).map_or(0, |keys| keys.len());
        }
        let (unique, mut common): (Vec<Key>, _) =
            agreeing.iter().flatten().partition(|key| key.is_of_unique_name());
        // Reads that are merely numbered agree by chance wherever one sequence abounds, as in amplicons.
        common.retain(|&key| ours.is_rarely_marked_as(key) && theirs.is_rarely_marked_as(key));
        // Related assemblies, and lists of genes, have the same sequences under the same names.
        let are_reads = self.has_qualities || other.has_qualities;
        unique.len() >= SHARED_MIN + namesakes / 4
            || are_reads && common.len() >= 2 * SHARED_MIN + namesakes / 4
    }

    /// However deep a library is, a given read is in it exactly once with a chance of at most 1/e. So over half of one file's such reads
    /// must be the other's.
    fn shares_qualities_with(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.by_qualities, &other.by_qualities);
        let (our_singles, their_singles) = (ours.singles_beside(theirs), theirs.singles_beside(ours));
        let shared = our_singles.iter().filter(|key| their_singles.binary_search(key).is_ok()).count();
        shared >= SHARED_MIN + our_singles.len().min(their_singles.len()).div_ceil(2)
    }
}
