//! What reading a file has shown that may be a reason to refuse it, but that its submitter can overrule.
//!
//! The reader may be a notary, which knows no flags, and a file's mate may be read on another. So readers only report, and the client
//! judges. None of this is stored with the job.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

/// So many members of one archive are compared with their mates.
const FILES_MAX: usize = 10_000;
/// Two mates, two indexes and their UMIs.
const FILES_OF_A_RUN_MAX: usize = 6;

/// What was seen of one input file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observed {
    /// The first reason why it may not be what was meant, with its name in front.
    pub doubt: Option<String>,
    /// Whether it is plain text from a server that told neither its size nor a checksum, so that nothing shows where it should end.
    #[serde(default)]
    pub may_end_early: bool,
    /// Itself, or each of its members, if that may have a mate.
    files: Vec<FileOfReads>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FileOfReads {
    name: String,
    reads: u64,
    first: Option<FirstRead>,
}

/// What a file's first header says of its mate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FirstRead {
    /// A hash of the name that it shares with its mate.
    name: u64,
    /// Which of the two it is, if it says so.
    side: Option<Side>,
    /// Whether an instrument or an archive gave it that name, so that no other sample has it. Simulators call every first read alike.
    is_unique: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Side {
    First,
    Second,
}

impl Side {
    fn of(digit: u8) -> Option<Self> {
        match digit {
            b'1' => Some(Self::First),
            b'2' => Some(Self::Second),
            _ => None,
        }
    }
}

impl FirstRead {
    /// `None` for FASTA that shows no sign of being reads, since related assemblies have contigs of one name.
    pub fn of(header: &[u8]) -> Option<Self> {
        let mut words = header.get(1..)?.split(u8::is_ascii_whitespace);
        let mut side = words.clone().find_map(|word| match *word {
            [.., b'/', digit] | [digit, b':', b'N' | b'Y', b':', ..] => Side::of(digit),
            _ => None,
        });
        let name = words.next()?;
        let mut name = name.strip_suffix(b"/1").or(name.strip_suffix(b"/2")).unwrap_or(name);
        let is_of_sra = matches!(name, [b'S' | b'E' | b'D', b'R', b'R', b'0'..=b'9', ..]);
        // `fastq-dump -I` puts the side after the run's name and the read's number.
        if let [shared @ .., b'.', digit] = name
            && is_of_sra
            && shared.contains(&b'.')
        {
            (name, side) = (shared, Side::of(*digit));
        }
        let numbers = name.split(|letter| !letter.is_ascii_digit()).filter(|run| !run.is_empty()).count();
        let (is_fastq, is_of_instrument) = (header[0] == b'@', numbers >= 4 && name.len() >= 16);
        let is_unique = is_of_sra || is_fastq && is_of_instrument;
        (is_fastq || is_unique || side.is_some()).then(|| Self {
            name: XxHash3_128::oneshot(name) as u64,
            side,
            is_unique,
        })
    }
}

impl Observed {
    /// For a file or a slice of one. Only the first slice has the `first` read.
    pub(crate) fn of_reads(name: &str, reads: u64, first: Option<FirstRead>) -> Self {
        // Two BAM files may begin with the two mates of a pair, as those of the mapped and the unmapped reads do.
        let first = first.filter(|_| !name.trim_end_matches(')').ends_with(".bam"));
        Self { files: vec![FileOfReads { name: name.into(), reads, first }], ..Self::default() }
    }

    /// Adds what was seen in another slice of the file, or another member of the archive.
    pub fn add(&mut self, other: &Self) {
        self.doubt = self.doubt.take().or_else(|| other.doubt.clone());
        self.may_end_early |= other.may_end_early;
        for file in &other.files {
            let has_room = self.files.len() < FILES_MAX;
            match self.files.last_mut() {
                Some(last) if last.name == file.name => {
                    last.reads += file.reads;
                    last.first = last.first.or(file.first);
                }
                _ if has_room => self.files.push(file.clone()),
                _ => {}
            }
        }
    }

    /// Two files of mates that have unequal numbers of reads, each with its number.
    ///
    /// A file's name proves nothing, since `lane_1.fq` has no mate. So their first reads must share a name, and something must show that
    /// this is no accident.
    pub fn unequal_mates<'a>(all: impl Iterator<Item = &'a Self>) -> Option<[(&'a str, u64); 2]> {
        let (mut by_file_name, mut by_read_name) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for file in all.flat_map(|observed| &observed.files) {
            if let Some((shared, side)) = split_at_side(&file.name) {
                by_file_name.entry(shared).or_default().push((side, file));
            }
            if let Some(first) = file.first {
                by_read_name.entry(first.name).or_default().push(file);
            }
        }
        let named_alike = by_file_name.into_iter().filter_map(|([start, _], mut group)| {
            group.sort_by_key(|&(side, _)| side);
            let [(Side::First, one), (Side::Second, other)] = group[..] else { return None };
            let is_named_as_mate = start.ends_with('R');
            let are_mates = one.begins_as_mate_of(other, is_named_as_mate)
                || one.is_empty_mate_of(other, Side::Second, is_named_as_mate)
                || other.is_empty_mate_of(one, Side::First, is_named_as_mate);
            are_mates.then_some([one, other])
        });
        // Index reads and UMIs come in further files. Where names are not unique, a third file may as well be another sample's.
        let is_of_one_run = |group: &Vec<&FileOfReads>| {
            group.len() == 2
                || group.len() <= FILES_OF_A_RUN_MAX && group[0].first.is_some_and(|it| it.is_unique)
        };
        let begun_alike = by_read_name.into_values().filter(is_of_one_run).flat_map(|group| {
            Vec::from_iter(
                (0..group.len())
                    .flat_map(|at| group[..at].iter().map(move |&one| (one, at)))
                    .map(|(one, at)| [one, group[at]]),
            )
        });
        let mut pairs =
            named_alike.chain(begun_alike.filter(|[one, other]| one.begins_as_mate_of(other, false)));
        Some(pairs.find(|[one, other]| one.reads != other.reads)?.map(|file| (&*file.name, file.reads)))
    }
}

impl FileOfReads {
    fn begins_as_mate_of(&self, other: &Self, is_named_as_mate: bool) -> bool {
        let (Some(one), Some(other)) = (self.first, other.first) else { return false };
        one.name == other.name
            && match one.side.zip(other.side) {
                Some((one, other)) => one != other,
                None => one.is_unique || is_named_as_mate,
            }
    }

    /// An empty file has only its name. A trimmer's two files of the reads that have lost their mates are often unequal, or empty.
    fn is_empty_mate_of(&self, other: &Self, others_side: Side, is_named_as_mate: bool) -> bool {
        let (name, Some(read)) = (self.name.to_ascii_lowercase(), other.first) else { return false };
        let name = name.rsplit('/').next().unwrap_or_default();
        self.reads == 0
            && (is_named_as_mate || read.is_unique && read.side.is_none_or(|side| side == others_side))
            && !["unpair", "single", "orphan"].iter().any(|word| name.contains(word))
    }
}

/// What a file's name has before and after its last `R1` or `R2`, or else its last `_1` or `_2`, and which of the two that is.
fn split_at_side(name: &str) -> Option<([&str; 2], Side)> {
    let (letters, start) = (name.as_bytes(), name.rfind(['/', '\\']).map_or(0, |at| at + 1));
    let is_break = |at: usize| letters.get(at).is_none_or(|letter| !letter.is_ascii_alphanumeric());
    let digits =
        || (start + 1..letters.len()).rev().filter(|&at| Side::of(letters[at]).is_some() && is_break(at + 1));
    let at = digits()
        .find(|&at| letters[at - 1] == b'R' && (at - 1 == start || is_break(at - 2)))
        .or_else(|| digits().find(|&at| is_break(at - 1)))?;
    Some(([&name[..at], &name[at + 1..]], Side::of(letters[at])?))
}

#[test]
fn only_files_that_are_mates_must_have_as_many_reads() {
    let are_unequal_mates = |files: &[(&str, &str)]| {
        let observe = |(reads, (name, header)): (u64, &(&str, &str))| match header.is_empty() {
            true => Observed::of_reads(name, 0, None),
            false => Observed::of_reads(name, reads, FirstRead::of(header.as_bytes())),
        };
        Observed::unequal_mates(Vec::from_iter((1..).zip(files).map(observe)).iter()).is_some()
    };
    for mates in [
        [("s_S1_L001_R1_001.fq.gz", "@M:1 1:N:0:AC"), ("s_S1_L001_R2_001.fq.gz", "@M:1 2:N:0:AC")],
        [("ena/SRR7_2.fastq", "@SRR7.1 1 length=9"), ("ena/SRR7_1.fastq", "@SRR7.1 1 length=9")],
        [("forward", "@a/1"), ("reverse", "@a/2")],
        [("s_1P.fq", "@EAS139:6:73:941:1973"), ("s_2P.fq.gz", "@EAS139:6:73:941:1973")],
        [("a", "@SRR7.1.1 1"), ("b", "@SRR7.1.2 1")],
        [("a.fa", ">a/1"), ("b.fa", ">a/2")],
        [("x.tar(s_R1.fq)", "@r0"), ("x.tar(s_R2.fq)", "@r0")],
        [("SRR7_1.fq", ""), ("SRR7_2.fq", "@SRR7.1")],
        [("s_R1.fq", "@a/1"), ("s_R2.fq", "")],
    ] {
        assert!(are_unequal_mates(&mates), "{mates:?}");
    }
    for others in [
        &[("lane_1.fq", "@M:1:9 1:N:0:AC"), ("lane_2.fq", "@M:2:9 1:N:0:AC")][..],
        &[("run_1.fq", "@r0/1"), ("run_2.fq", "@r0/1")],
        &[("a_1_R1.fq", "@r0"), ("a_2_R1.fq", "@r0")],
        &[("SRR1", "@r0"), ("SRR2", "@r0")],
        &[("mapped.bam", "@a/1"), ("unmapped.bam", "@a/2")],
        &[("rep_1.fq", "@r0"), ("rep_2.fq", "@r0")],
        &[("s_R1.fa", ">NODE_1_length_9_cov_7.1"), ("s_R2.fa", ">NODE_1_length_9_cov_7.1")],
        &[("s_R1_unpaired.fq", "@a/1"), ("s_R2_unpaired.fq", "")],
        &[("run_1/a.fq", "@r0"), ("run_2/a.fq", "@r0")],
        &[("unpaired_1.fq", "@a/1"), ("unpaired_2.fq", "@b/2")],
        &[("part_1.fq", ""), ("part_2.fq", "@a/1")],
        &[("a", "@r0/1"), ("b", "@r0/2"), ("c", "@r0/1")],
    ] {
        assert!(!are_unequal_mates(others), "{others:?}");
    }
}
