//! The one rule by which two inputs are found to have the same records.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
};

use crate::{Fingerprint, InputSummary, ReadSample, Sha256, sample::SHARED_MIN};

/// A key of a sample that more files have than this is no sign of a copy, but of numbered reads. It keeps a look-up's time bounded.
const HOLDERS_MAX: usize = 4;
/// So many stray reads show a file to be joined from many small ones. A few keys are equal by chance.
const STRAYS_MIN: usize = 2 * SHARED_MIN;
/// A new sample is compared with at most this many others, which have the most of its keys.
const COMPARED_MAX: usize = 16;
/// Once the index has this many keys, from 3,000 files, only the lowest eighth of each further sample is looked up and added.
const WHOLE_SAMPLES_KEYS_MAX: usize = 1 << 20;

/// The files that have been read so far, each under the number of its group, such as a result, a dataset or a source.
///
/// Each member of an archive counts as a file. A file with no records repeats nothing. Adding one takes a time that hardly grows with
/// their number. `F` is any pointer to an [`InputSummary`].
pub struct SeenFiles<F> {
    members: Vec<Member<F>>,
    /// The place of the first member that has each.
    marks: BTreeMap<Mark, u32>,
    /// Each key of a sample, with the places of the first members that have it.
    sampled: BTreeSet<(u64, u32)>,
    /// The fingerprint of the latest member, that of the latest with each number of records, and the sum of all.
    last: Option<Fingerprint>,
    last_by_count: BTreeMap<u64, Fingerprint>,
    total: Option<Fingerprint>,
}

/// An earlier file that a new one repeats.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Repeat<F> {
    /// The number under which it was added.
    pub group: usize,
    /// That file.
    pub file: F,
    /// What shows it.
    pub evidence: Evidence,
}

/// What shows that a file repeats another, from the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    /// They have one fingerprint or checksum, or one has exactly the records of the other and of some more files.
    SameRecords,
    /// Their [samples](ReadSample) have reads in common.
    SharedReads,
    /// They have as many records, and one has no fingerprint that could tell them apart.
    EqualCounts,
}

impl Evidence {
    /// What to say of the two files.
    pub fn describe(self, one: &str, other: &str) -> String {
        match self {
            Self::SameRecords => {
                format!("{one} and {other} have reads in common, so one file is given more than once")
            }
            Self::SharedReads => format!(
                "{one} and {other} have reads in common, as a trimmed, filtered or joined copy would, so some input is given more than once"
            ),
            Self::EqualCounts => format!(
                "{one} and {other} have as many reads, and too little was recorded of one to tell them apart, so it may be that one file \
                 is given more than once"
            ),
        }
    }
}

/// A file, or one that is within it.
struct Member<F> {
    group: usize,
    file: F,
    /// Its place among the file's fingerprints and samples.
    at: usize,
    /// The sum of the fingerprints of the members that seem to be parts of it.
    parts: Option<Fingerprint>,
    /// How many reads of its sample other members have, too few to show anything in each.
    strays: usize,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Fingerprint(Fingerprint),
    /// Twice a fingerprint. It is the sum of all if that file is the join of the others.
    Doubled(Fingerprint),
    Checksum(Sha256),
    /// See [`ReadSample::bases_sum`].
    Bases(u64, bool),
    /// A number of records, and whether the file lacks fingerprints.
    Count(u64, bool),
}

impl<F: Deref<Target = InputSummary> + Clone> Member<F> {
    fn all_of(group: usize, file: F) -> impl Iterator<Item = Self> {
        let members = if file.records == 0 { 0 } else { file.fingerprints.len().max(1) };
        (0..members).map(move |at| Self { group, file: file.clone(), at, parts: None, strays: 0 })
    }

    fn fingerprint(&self) -> Option<Fingerprint> {
        self.file.fingerprints.get(self.at).copied()
    }

    fn sample(&self) -> Option<&ReadSample> {
        self.file.samples.get(self.at)
    }

    /// Notes that `part` may be one of its parts. Returns whether they now add up to it.
    fn is_completed_by(&mut self, part: &Self) -> bool {
        let is_part =
            part.sample().zip(self.sample()).is_some_and(|(part, whole)| part.may_be_part_of(whole));
        let Some(part) = part.fingerprint().filter(|_| is_part) else { return false };
        self.parts = Some(self.parts.map_or(part, |sum| sum.plus(part)));
        self.parts == self.fingerprint()
    }
}

impl<F> Default for SeenFiles<F> {
    fn default() -> Self {
        Self {
            members: Vec::new(),
            marks: BTreeMap::new(),
            sampled: BTreeSet::new(),
            last: None,
            last_by_count: BTreeMap::new(),
            total: None,
        }
    }
}

impl<F: Deref<Target = InputSummary> + Clone> SeenFiles<F> {
    /// Notes a file of this group. Returns the file of another group that it most surely repeats.
    pub fn add(&mut self, group: usize, file: F) -> Option<Repeat<F>> {
        Member::all_of(group, file).filter_map(|member| self.judge(member, true)).min_by_key(|it| it.evidence)
    }

    /// Likewise, but later files are not compared with this one.
    pub fn find(&mut self, group: usize, file: F) -> Option<Repeat<F>> {
        Member::all_of(group, file)
            .filter_map(|member| self.judge(member, false))
            .min_by_key(|it| it.evidence)
    }

    fn judge(&mut self, mut new: Member<F>, is_kept: bool) -> Option<Repeat<F>> {
        let found = [self.by_marks(&new, is_kept), self.by_sample(&mut new, is_kept)];
        self.members.extend(is_kept.then_some(new));
        let (evidence, at) = found.into_iter().flatten().min()?;
        let Member { group, file, .. } = &self.members[at as usize];
        Some(Repeat { group: *group, file: file.clone(), evidence })
    }

    fn by_marks(&mut self, new: &Member<F>, is_kept: bool) -> Option<(Evidence, u32)> {
        let (records, is_unknown) = (new.file.records, new.file.lacks_fingerprints());
        let mut hashes = Vec::from_iter(new.file.sha256.filter(|_| new.at == 0).map(Mark::Checksum));
        let (mut sought, mut own) = (Vec::new(), vec![Mark::Count(records, is_unknown)]);
        let mut joins_all = None;
        if let Some(it) = new.fingerprint() {
            // Receipts have no samples, nor has what 0.9.0 stored. There a BAM is known only by the sum of its two files of mates.
            let mates = [self.last.replace(it), self.last_by_count.insert(records, it)];
            hashes.splice(
                ..0,
                [it].into_iter()
                    .chain(mates.into_iter().flatten().map(|mate| mate.plus(it)))
                    .map(Mark::Fingerprint),
            );
            joins_all = self.members.len().checked_sub(1).filter(|_| self.total == Some(it));
            let total = *self.total.insert(self.total.map_or(it, |total| total.plus(it)));
            sought.push((Evidence::SameRecords, Mark::Doubled(total)));
            own.push(Mark::Doubled(it.plus(it)));
        }
        // Two assemblies may well be equal, so one of the two must have qualities.
        if let Some((sum, has_qualities)) = new.sample().and_then(ReadSample::bases_sum) {
            sought.extend([true, !has_qualities].map(|it| (Evidence::SharedReads, Mark::Bases(sum, it))));
            own.push(Mark::Bases(sum, has_qualities));
        }
        sought.extend([true, !is_unknown].map(|it| (Evidence::EqualCounts, Mark::Count(records, it))));
        let sought = hashes.iter().map(|mark| (Evidence::SameRecords, mark.clone())).chain(sought);
        let found = sought.filter_map(|(evidence, mark)| Some((evidence, *self.marks.get(&mark)?)));
        let found = found.chain(joins_all.map(|at| (Evidence::SameRecords, at as u32)));
        let found =
            found.filter(|&(_, at)| self.members[at as usize].group != new.group).min_by_key(|it| it.0);
        for mark in hashes.into_iter().chain(own).filter(|_| is_kept) {
            self.marks.entry(mark).or_insert(self.members.len() as u32);
        }
        found
    }

    fn by_sample(&mut self, new: &mut Member<F>, is_kept: bool) -> Option<(Evidence, u32)> {
        let (place, mut shared) = (self.members.len() as u32, BTreeMap::<u32, usize>::new());
        let divisor = if self.sampled.len() < WHOLE_SAMPLES_KEYS_MAX { 1 } else { 8 };
        for (key, weight) in new.sample()?.keys(divisor) {
            let holders = self.sampled.range((key, 0)..(key, place));
            if holders.inspect(|(_, at)| *shared.entry(*at).or_default() += weight).count() < HOLDERS_MAX
                && is_kept
            {
                self.sampled.insert((key, place));
            }
        }
        let mut shared = Vec::from_iter(shared);
        shared.retain(|&(at, _)| self.members[at as usize].group != new.group);
        shared.sort_by_key(|&(_, weight)| Reverse(weight));
        let judge = |(rank, (at, weight)): (usize, (u32, usize))| {
            let old = &mut self.members[at as usize];
            if old.is_completed_by(new) || new.is_completed_by(old) {
                return Some((Evidence::SameRecords, at));
            }
            if rank >= COMPARED_MAX || weight < SHARED_MIN {
                return None;
            }
            let (ours, theirs) = (new.sample()?, old.sample()?);
            let (is_shared, strays) =
                (theirs.shares_reads_with(ours), ours.stray_reads_in(theirs).min(SHARED_MIN - 1));
            old.strays += strays;
            new.strays += strays;
            (is_shared || strays > 0 && old.strays.max(new.strays) >= STRAYS_MIN)
                .then_some((Evidence::SharedReads, at))
        };
        shared.into_iter().enumerate().filter_map(judge).min()
    }
}

impl<'a> SeenFiles<&'a InputSummary> {
    /// The first file that repeats one of another of `groups`, and the place of its own.
    pub fn shared_by(
        groups: impl IntoIterator<Item = &'a [InputSummary]>,
    ) -> Option<(&'a InputSummary, usize, Repeat<&'a InputSummary>)> {
        let (mut seen, mut groups) = (Self::default(), groups.into_iter().enumerate());
        groups.find_map(|(at, files)| files.iter().find_map(|file| Some((file, at, seen.add(at, file)?))))
    }

    /// What shows that the members of an archive repeat one another, if they do.
    pub fn within(archive: &'a InputSummary) -> Option<Evidence> {
        let mut seen = Self::default();
        let mut members = Member::all_of(0, archive).filter(|_| archive.fingerprints.len() > 1);
        members
            .find_map(|member| seen.judge(Member { group: member.at, ..member }, true))
            .map(|it| it.evidence)
    }
}
