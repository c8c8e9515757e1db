//! `--trim-adapters` and `--trim-tails`.

use assay_program::text::{InputContents, Line, Records, StopReading, read_records};

use super::{other_tools::run, *};
use crate::{Packing, Trimming, UNGROUPED_VERSION, WrongPacking, cpu, format::trimming::Trimmer};

const INSERT: &str = "GATTACAGGCCATGACGTTCATTGACCGTAAGCTTGGATC";
const TRUSEQ: &str = "AGATCGGAAGAGCACACGTCTGAACTCCAGTCA";
const BOTH: Trimming = Trimming { adapters: true, tails: true };

fn params(trimming: Trimming) -> Params {
    Params::new(15, 1).unwrap().with_trimming(trimming)
}

/// The adapters that the manual lists.
fn adapters() -> Vec<&'static str> {
    let quoted = include_str!("../../../../../docs/input.md").split('`');
    quoted.filter(|it| it.len() > 18 && it.bytes().all(|letter| b"ACGT".contains(&letter))).collect()
}

/// The rule, word for word as the manual has it.
fn trimmed(read: &str, trimming: Trimming, adapters: &[&str]) -> String {
    let mut read = read.to_uppercase();
    if read.len() > 1000 {
        return read;
    }
    let gs = |letters: usize| read[read.len() - letters..].matches('G').count() as i32;
    if trimming.tails && gs(read.len().min(16)) >= 10 {
        let score = |&letters: &usize| gs(letters) - 3 * (letters as i32 - gs(letters));
        let tail = (0..=read.len()).rev().max_by_key(score).filter(|best| score(best) >= 10);
        read.truncate(read.len() - tail.unwrap_or(0));
    }
    let text = format!("A{read}");
    let matches = |at: usize, adapter: &str| {
        let wrong = Vec::from_iter(text[at..].bytes().zip(adapter.bytes()).map(|(a, b)| usize::from(a != b)));
        let (n, all) = (wrong.len(), wrong.iter().sum::<usize>());
        (6..12).contains(&n) && all == 0 || n >= 12 && all <= n / 8 && wrong[..12].iter().sum::<usize>() <= 1
    };
    if let Some(at) =
        (0..text.len()).find(|&at| trimming.adapters && adapters.iter().any(|it| matches(at, it)))
    {
        read.truncate(at.saturating_sub(1));
    }
    read
}

/// Reads of many lengths that run into adapters and tails at any place, with errors.
fn untidy_reads(count: usize) -> Vec<String> {
    let (adapters, mut state) = (adapters(), 7u64);
    let mut below = |end: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % end
    };
    let read = |_| {
        let insert = [below(3), below(200), below(200), 940 + below(70)][below(4)];
        let mut read = Vec::from_iter((0..insert).map(|_| b"ACGT"[below(4)]));
        let adapter = adapters[below(adapters.len())].as_bytes();
        read.extend(&adapter[below(2)..adapter.len().min(1 + below(40))]);
        read.extend((0..below(2) * below(20)).map(|_| b"ACGT"[below(4)]));
        read.extend(vec![b'G'; below(2) * below(40)]);
        for _ in 0..below(5).min(read.len()) {
            let at = read.len() - 1 - below(read.len().min(50));
            read[at] = [b'A', b'C', b'G', b'T', b'N', read[at].to_ascii_lowercase()][below(6)];
        }
        String::from_utf8(read).unwrap()
    };
    (0..count).map(read).filter(|read| !read.is_empty()).collect()
}

fn fastq(reads: &[String], quality: impl Fn(usize) -> char) -> String {
    let record =
        |read: &String| format!("@r\n{read}\n+\n{}\n", String::from_iter((0..read.len()).map(&quality)));
    reads.iter().map(record).collect()
}

/// The sequences so far, of which the last is open.
struct Kept(Vec<String>);

impl Records for Kept {
    fn text(&mut self, line: Line, text: &[u8]) -> Result<(), StopReading> {
        if line == Line::Sequence {
            self.0.last_mut().unwrap().push_str(str::from_utf8(text).unwrap());
        }
        Ok(())
    }

    fn end_record(&mut self) -> Result<(), StopReading> {
        self.0.push(String::new());
        Ok(())
    }
}

#[test]
fn reads_are_cut_as_the_manual_says_on_every_processor() {
    let (reads, adapters) = (untidy_reads(6000), adapters());
    assert_eq!(adapters.len(), 8);
    for trimming in [BOTH, Trimming { tails: false, ..BOTH }, Trimming { adapters: false, ..BOTH }] {
        let expected = Vec::from_iter(reads.iter().map(|read| trimmed(read, trimming, &adapters)));
        assert!(reads.iter().zip(&expected).filter(|(read, cut)| cut.len() < read.len()).count() > 1000);
        cpu::at_every_level(|| {
            let mut kept = Kept(vec![String::new()]);
            let mut trimmer = Trimmer::new(trimming, &mut kept);
            read_records(InputContents::open(&file(&fasta(&reads))).unwrap(), None, &mut trimmer).unwrap();
            for ((read, kept), expected) in reads.iter().zip(&kept.0).zip(&expected) {
                assert_eq!(kept.to_uppercase(), *expected, "{read}");
            }
            assert_eq!(kept.0.len(), reads.len() + 1);
        });
    }
}

#[test]
fn the_rule_keeps_and_cuts_these() {
    let (tail, long) = ("G".repeat(10), INSERT.repeat(25));
    for (read, kept) in [
        (format!("{INSERT}{TRUSEQ}AAAA{tail}"), INSERT.into()),
        (format!("{INSERT}AGATCG{tail}"), format!("{INSERT}AGATC")),
        (format!("{INSERT}AGATCG"), INSERT.into()),
        (format!("{INSERT}AGATC"), format!("{INSERT}AGATC")),
        (format!("{INSERT}AGATCNGAAGAGC"), INSERT.into()),
        (format!("{}{INSERT}", &TRUSEQ[1..]), String::new()),
        (format!("{INSERT}{tail}"), INSERT.into()),
        (format!("{INSERT}{}", &tail[1..]), format!("{INSERT}{}", &tail[1..])),
        (format!("{INSERT}{tail}A{tail}"), INSERT.into()),
        (format!("{long}{TRUSEQ}{tail}"), format!("{long}{TRUSEQ}{tail}")),
    ] {
        let cut = |read: &String, trimming| cut(&fasta(std::slice::from_ref(read)), params(trimming), 1000);
        assert_eq!(cut(&read, BOTH), cut(&kept, Trimming::NONE), "{read}");
    }
}

#[test]
fn every_format_is_trimmed_alike_and_before_it_is_masked() {
    let (reads, folder, adapters) = (untidy_reads(2000), tempfile::tempdir().unwrap(), adapters());
    let reads = Vec::from_iter(reads.iter().map(|read| read.to_uppercase()));
    let expected = Vec::from_iter(reads.iter().map(|read| trimmed(read, BOTH, &adapters)));
    let quality = |at| if at % 37 == 20 { '#' } else { 'I' };
    let wrap = |read: &String| {
        let lines = read.as_bytes().chunks(7).map(|line| str::from_utf8(line).unwrap());
        format!(">r\r\n{}\r\n", Vec::from_iter(lines).join("\r\n"))
    };
    let sam = reads.iter().enumerate().map(|(at, read)| match at % 2 {
        0 => format!("r{at}\t4\t*\t0\t0\t*\t*\t0\t0\t{read}\t*\n"),
        _ if read.contains('N') => format!("r{at}\t4\t*\t0\t0\t*\t*\t0\t0\t{read}\t*\n"),
        _ => format!("r{at}\t20\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n", naive::mirror(read)),
    });
    fs::write(folder.path().join("sam"), String::from_iter(sam)).unwrap();
    let plain = cut(&fasta(&expected), params(Trimming::NONE), 1 << 20);
    let wrapped = String::from_iter(reads.iter().map(wrap));
    for text in [fastq(&reads, quality).into(), wrapped.into(), run(&folder, "samtools view -b sam")] {
        assert!(cut(&text, params(BOTH), 1 << 20) == plain);
    }
    let masked = |reads, trimming| {
        cut(fastq(reads, quality).as_bytes(), params(trimming).with_min_quality(20).unwrap(), 1 << 20)
    };
    assert!(masked(&reads, BOTH) == masked(&expected, Trimming::NONE));
}

#[test]
fn a_trimmed_job_is_sealed() {
    assert_eq!(TestJob::run(&fasta(&untidy_reads(300)), params(BOTH), [2, 2, 2]).unproven(), []);
}

#[test]
fn the_parameters_name_each_rule_and_no_other_rule_or_version_may_stand_in() {
    let program = params(BOTH).program();
    assert_eq!(program.params, r#"{"k":15,"min_count":1,"trim_adapters":1,"trim_tails":1}"#);
    assert_eq!(Params::from_json(&program.params), Ok(params(BOTH)));
    assert!(Params::from_json(&program.params.replace("adapters\":1", "adapters\":2")).is_err());

    let (stored, wanted) = (BOTH, Trimming::NONE);
    let packing = Packing::of(&program).unwrap();
    assert_eq!(packing.serves(&params(wanted)), Err(WrongPacking::Trimming { stored, wanted }));
    assert_eq!(packing.serves(&Params { k: 21, ..params(BOTH) }), Ok(()));

    let mut draft = crate::plan::draft(params(BOTH), 0, Default::default(), Default::default()).pipeline;
    assert!(crate::load(&draft).is_ok());
    draft.program.version = UNGROUPED_VERSION;
    assert!(crate::load(&draft).is_err());
}

/// Keys are hashes of parameters in an encoding that has no names.
#[test]
fn no_two_choices_have_one_hash() {
    let choices = [(false, false), (true, false), (false, true), (true, true)];
    let all = choices.map(|(adapters, tails)| params(Trimming { adapters, tails })).into_iter();
    let all = all.flat_map(|params| [params, params.with_min_quality(1).unwrap()]);
    let hashes =
        std::collections::BTreeSet::from_iter(all.map(|it| assay_commitment::Hash::of_value("", &it)));
    assert_eq!(hashes.len(), 8);
    let of_release_8 = assay_commitment::Hash::of_value("", &(15u32, 1u64));
    assert!(hashes.contains(&of_release_8));
}
