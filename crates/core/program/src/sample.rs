//! A few hundred hashes of a file's reads, by which a trimmed, filtered, renamed or partial copy of it is known.
//!
//! Reads are chosen by the lowest values of a hash, so two files choose the same ones of those that they share, and slices can be read
//! in any order, on any machine. Samples are stored, so the hashes must never change. See `journal/shared-reads.md`.

mod lowest;
mod sampler;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::lowest::{Key, Lowest};
pub(crate) use self::sampler::Sampler;

/// With these, a copy of a tenth of the reads still shares 25.
const BY_NAME_MAX: usize = 256;
const BY_QUALITIES_MAX: usize = 64;
/// What a stored sample takes besides its keys, at most.
const FIXED_BYTES: usize = 31;
/// Fewer shared reads than this never show a copy: hashes are short, and mates may have a few bases in common.
pub(crate) const SHARED_MIN: usize = 3;
/// With fewer records, a file with qualities may be a consensus or a list of variants, whose names and bases recur in related samples.
const READS_MIN: u64 = 500;
const FIRST_MATES: u8 = 1;
const SECOND_MATES: u8 = 2;
const OTHER_READS: u8 = 4;

/// Stands for the reads of one file, before any masking or trimming.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSample {
    /// Chosen by the read's name, and marked with its least 20-mer, which most trimming spares.
    by_name: Lowest,
    /// Chosen by the read's first qualities, if they vary enough to tell it from others, and marked with its first bases.
    by_qualities: Lowest,
    has_qualities: bool,
    /// Which of [`FIRST_MATES`], [`SECOND_MATES`] and [`OTHER_READS`] the headers say that the file has.
    sides: u8,
    /// The sum of a hash of each read's first bases.
    bases_sum: u64,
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
        Self { by_name: self.by_name.emptied(), by_qualities: self.by_qualities.emptied(), ..Self::default() }
    }

    /// Adds that of another slice of the same file.
    pub(crate) fn add(&mut self, other: &Self) {
        self.by_name.add(&other.by_name, BY_NAME_MAX);
        self.by_qualities.add(&other.by_qualities, BY_QUALITIES_MAX);
        self.has_qualities |= other.has_qualities;
        self.sides |= other.sides;
        self.bases_sum = self.bases_sum.wrapping_add(other.bases_sum);
    }

    /// Its lowest keys, as many as a whole sample has divided by `divisor`, each with its weight as a sign of a copy.
    pub(crate) fn keys(&self, divisor: usize) -> impl Iterator<Item = (u64, usize)> {
        let by_name = self.by_name.keys.iter().take(BY_NAME_MAX / divisor);
        let keys = by_name.chain(self.by_qualities.keys.iter().take(BY_QUALITIES_MAX / divisor));
        // A copy of an amplicon may have no mark of its original's.
        let names = self.by_name.keys.iter().take(SHARED_MIN).filter(|key| key.is_of_unique_name());
        let keys = keys.copied().chain(names.map(|key| key.unmarked()));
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

    /// What is left of its reads if they lose their names and qualities, if they are so many and so varied that no other sample has
    /// just those. Also whether it has qualities.
    pub(crate) fn bases_sum(&self) -> Option<(u64, bool)> {
        let marks = BTreeSet::from_iter(self.by_name.keys.iter().map(|key| key.mark()));
        (self.by_name.reads() >= READS_MIN && marks.len() > 2 * SHARED_MIN)
            .then_some((self.bases_sum, self.has_qualities))
    }

    /// Whether over a quarter of its reads are in it twice, under a name that is unique.
    pub fn repeats_itself(&self) -> bool {
        let twice = |keys: &[Key]| {
            keys.windows(2).find(|two| two[0] == two[1] && two[0].mark() != 0).map(|two| two[0])
        };
        let mut names = Namesakes::of(self.by_name.by_choice().map(twice));
        if !self.has_only_a_side_of(self) {
            names.drop_primers();
        }
        names.suffice(SHARED_MIN, Key::is_of_unique_name)
    }

    /// How many unique names both have, if all those are of the same reads. One file's reads may be spread over thousands of others.
    pub(crate) fn stray_reads_in(&self, other: &Self) -> usize {
        let names = self.namesakes_in(other, |key, namesake| key == namesake);
        if names.agreeing.len() < names.count { 0 } else { names.count_of(Key::is_of_unique_name) }
    }

    /// Mates share their names, but read opposite strands. So over a quarter of the namesakes must have the same mark.
    fn shares_names_with(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.by_name, &other.by_name);
        let are_no_mates = self.has_only_a_side_of(other) || other.has_only_a_side_of(self);
        // An amplicon's reads have a few marks, which trimming may change all at once.
        let are_amplicons = |key: Key, namesake: Key| {
            key.is_of_unique_name()
                && namesake.mark() != 0
                && !ours.is_rarely_marked_as(key)
                && !theirs.is_rarely_marked_as(namesake)
        };
        let mut names = self.namesakes_in(other, |key, namesake| {
            key == namesake || are_no_mates && are_amplicons(key, namesake)
        });
        if !are_no_mates {
            names.drop_primers();
        }
        // Related assemblies, and lists of genes, have the same sequences under the same names.
        let are_reads = [self, other].iter().any(|it| it.has_qualities && it.by_name.reads() >= READS_MIN);
        // Reads that are merely numbered agree by chance wherever one sequence abounds.
        let is_rare = |key| ours.is_rarely_marked_as(key) && theirs.is_rarely_marked_as(key);
        names.suffice(SHARED_MIN, Key::is_of_unique_name)
            || are_reads && names.suffice(2 * SHARED_MIN, is_rare)
    }

    fn namesakes_in(&self, other: &Self, agree: impl Fn(Key, Key) -> bool) -> Namesakes {
        Namesakes::of(self.by_name.by_choice().filter_map(|keys| {
            let namesakes = Some(other.by_name.chosen_as(keys[0])).filter(|keys| !keys.is_empty())?;
            let agrees = |key: &Key| {
                key.mark() != 0 && namesakes.iter().take(3).any(|&namesake| agree(*key, namesake))
            };
            Some(keys.iter().copied().find(agrees))
        }))
    }

    /// Whether all its reads are first mates, or all second ones, and `other` has such reads too.
    fn has_only_a_side_of(&self, other: &Self) -> bool {
        matches!(self.sides, FIRST_MATES | SECOND_MATES) && self.sides & other.sides != 0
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

/// The names that two files both have.
struct Namesakes {
    count: usize,
    /// A key for each whose reads seem to be the same.
    agreeing: Vec<Key>,
}

impl Namesakes {
    fn of(names: impl Iterator<Item = Option<Key>>) -> Self {
        let names = Vec::from_iter(names);
        Self { count: names.len(), agreeing: names.into_iter().flatten().collect() }
    }

    /// Forgets those with the two commonest marks. Both mates may begin with one primer, and end in its reverse complement.
    fn drop_primers(&mut self) {
        let mut counts = BTreeMap::<u64, usize>::new();
        self.agreeing.iter().for_each(|key| *counts.entry(key.mark()).or_default() += 1);
        let mut counts = Vec::from_iter(counts.into_iter().filter(|&(_, count)| count > 1));
        counts.sort_by_key(|&(_, count)| count);
        for &(mark, count) in counts.iter().rev().take(2) {
            self.agreeing.retain(|key| key.mark() != mark);
            self.count -= count;
        }
    }

    fn count_of(&self, is_evidence: impl Fn(Key) -> bool) -> usize {
        self.agreeing.iter().filter(|&&key| is_evidence(key)).count()
    }

    /// Whether `least` agree, and a further quarter.
    fn suffice(&self, least: usize, is_evidence: impl Fn(Key) -> bool) -> bool {
        self.count_of(is_evidence) >= least + self.count / 4
    }
}
