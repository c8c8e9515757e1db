//! A client that rewrites its parts between parsing and sending is held to what it has parsed.

use std::{
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use assay_client::{InputSource, JobRequest, ProgressBar, ReadOptions, TidewaterPlanner};
use assay_commitment::Piece;
use assay_dataflow::{Pipeline, TaskId};
use assay_lab::waiting::{block_on, until};
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Program, Sink, Workspace,
    collect_parts, in_order,
};

use super::*;

/// A sequence of a plain part, at a base a byte.
#[derive(Clone)]
struct Sequence {
    bases: Vec<u8>,
    is_continued: bool,
}

impl Sequence {
    fn flip(&mut self) {
        self.bases = self.bases.iter().rev().map(|base| 3 - base).collect();
    }

    fn of_part(mut part: &[u8]) -> Vec<Self> {
        let mut all = Vec::new();
        while let [0, label, rest @ ..] = part {
            let (mut lengths, mut is_continued) = (Vec::new(), label & 1 == 1);
            part = rest;
            while let times @ 1.. = varint(&mut part) {
                lengths.extend(vec![varint(&mut part); times]);
            }
            let packed = part.split_off(..lengths.iter().sum::<usize>().div_ceil(4)).unwrap();
            let mut bases = packed.iter().flat_map(|byte| [0, 2, 4, 6].map(|shift| byte >> shift & 3));
            for length in lengths {
                let bases = bases.by_ref().take(length).collect();
                all.push(Self { bases, is_continued: std::mem::take(&mut is_continued) });
            }
        }
        all
    }

    fn as_chunk(&self) -> Vec<u8> {
        let length = match self.bases.len() {
            short @ ..128 => vec![short as u8],
            long => vec![long as u8 | 128, (long >> 7) as u8],
        };
        let packed = self.bases.chunks(4).map(|four| four.iter().rfold(0, |byte, base| byte << 2 | base));
        [0, self.is_continued.into(), 1].into_iter().chain(length).chain([0]).chain(packed).collect()
    }
}

fn varint(bytes: &mut &[u8]) -> usize {
    let byte = usize::from(*bytes.split_off_first().unwrap());
    if byte < 128 { byte } else { byte - 128 + (varint(bytes) << 7) }
}

/// The k-mer program, but it sorts and flips its sequences into bins, and then has a bug change those.
#[derive(Clone)]
struct Regrouping {
    bug: Bug,
    loaded: Option<Arc<dyn Program>>,
    /// The input does not end while this is locked.
    end: Arc<Mutex<()>>,
}

impl Regrouping {
    fn with(bug: Bug) -> Self {
        Self { bug, loaded: None, end: Arc::default() }
    }

    fn submit(&self, cluster: &Cluster, request: &JobRequest) -> anyhow::Result<JobId> {
        Ok(block_on(cluster.client().submit(request, self, &ProgressBar::hidden()))?.0)
    }
}

type Bug = fn(&mut Vec<Vec<Sequence>>);

impl Catalog for Regrouping {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        Vec::new()
    }

    fn load(&self, pipeline: &Pipeline, _: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        Ok(Arc::new(Self { loaded: Some(assay_tidewater::load(pipeline)?), ..self.clone() }))
    }
}

impl Program for Regrouping {
    fn cut(
        &self,
        files: &[InputFile],
        cutting: &CutOptions,
        emit: &Emit,
    ) -> Result<Vec<InputSummary>, CutError> {
        let (mut read, mut bins) = (Vec::new(), vec![Vec::new(); 4]);
        let parts = collect_parts(|emit| {
            self.loaded.as_ref().unwrap().cut(files, cutting, emit).map(|it| read = it)
        })?;
        for mut sequence in parts.iter().flat_map(|part| Sequence::of_part(part)).rev() {
            if !sequence.is_continued && sequence.bases[1] < 2 {
                sequence.flip();
            }
            bins[usize::from(sequence.bases[0])].push(sequence);
        }
        (self.bug)(&mut bins);
        let mut parts = bins.iter().map(|bin| bin.iter().flat_map(Sequence::as_chunk).collect());
        parts.try_for_each(in_order(emit)).map_err(CutError::Emit)?;
        drop(self.end.lock());
        Ok(read)
    }

    fn run(&self, _: TaskId, _: &[Piece], _: &mut dyn Sink, _: &Workspace) -> Result<(), Fault> {
        unreachable!("clients run no tasks")
    }
}

fn continuation(bins: &mut [Vec<Sequence>]) -> &mut Sequence {
    bins.iter_mut().flatten().find(|it| it.is_continued).unwrap()
}

const NO_BUG: Bug = |_| ();
const BUGS: [(&str, Bug); 7] = [
    ("a dropped read", |bins| _ = bins[1].pop()),
    ("a lost bin", |bins| _ = bins.pop()),
    ("a doubled bin", |bins| bins.push(bins[0].clone())),
    ("a read in place of another", |bins| bins[2][5] = bins[2][6].clone()),
    ("a wrong base", |bins| bins[3][7].bases[10] ^= 1),
    ("a flipped continuation", |bins| continuation(bins).flip()),
    ("a lost label", |bins| continuation(bins).is_continued = false),
];
const OPTIONS: ReadOptions = ReadOptions {
    stated: std::collections::BTreeMap::new(),
    threads: 2,
    checksums: true,
    allow_repeats: false,
    grouping: assay_client::GroupReads::No,
};

/// Short reads, and then one that takes several chunks.
fn reads_with_a_long_one() -> Reads {
    let reads = Reads::new("1M", 1);
    let text = fs::read_to_string(&reads.file).unwrap();
    let long: String = text.lines().skip(1).step_by(4).take(100).collect::<String>().replace('N', "");
    fs::write(&reads.file, format!("{text}@long\n{long}\n+\n{}\n", "I".repeat(long.len()))).unwrap();
    Reads { root: assay().reference([&reads.file]).unwrap(), ..reads }
}

fn request(reads: &Reads, key: &str) -> JobRequest {
    JobRequest {
        plan: Box::new(TidewaterPlanner::default()),
        input: InputSource::inspect(std::slice::from_ref(&reads.file)).unwrap(),
        datasets: Vec::new(),
        room: Default::default(),
        key: key.into(),
        options: OPTIONS,
        name: None,
    }
}

fn submit(cluster: &Cluster, request: &JobRequest, bug: Bug) -> anyhow::Result<JobId> {
    Regrouping::with(bug).submit(cluster, request)
}

#[track_caller]
fn assert_caught<T>(bug: &str, outcome: anyhow::Result<T>) {
    let Err(refusal) = outcome else { panic!("{bug} was accepted") };
    assert!(format!("{refusal:#}").contains("do not hold exactly the records"), "{bug}: {refusal:#}");
}

/// All tries have one key, so each finds parts that earlier ones have saved, right and wrong.
#[test]
fn no_bug_between_parsing_and_sending_gets_a_job_acknowledged() {
    let (cluster, reads) = (cluster("--workers 2"), reads_with_a_long_one());
    let request = request(&reads, "same");
    for (name, bug) in BUGS {
        assert_caught(name, submit(&cluster, &request, bug));
    }
    assert_eq!(cluster.command(["job", "list", "--json"]).succeed().unwrap().trim(), "[]");
    let tallied = intake::parts_tallied(&cluster);
    let job = submit(&cluster, &request, NO_BUG).unwrap();
    assert_eq!(intake::parts_tallied(&cluster), tallied, "the saved parts' sums were kept");
    reads.expect_result(&cluster, job);

    // Other parts of the same reads find the same job, and other reads of the same size do not.
    assert_eq!(submit(&cluster, &request, |bins| bins[0].reverse()).unwrap(), job);
    let text = fs::read_to_string(&reads.file).unwrap();
    fs::write(&reads.file, text.replacen("ACGT", "TGCA", 1)).unwrap();
    let refusal = submit(&cluster, &self::request(&reads, "same"), NO_BUG).unwrap_err();
    assert!(refusal.to_string().contains("from other input"), "{refusal:#}");
}

#[test]
fn no_such_bug_lets_a_source_finish() {
    let (cluster, reads) = (cluster("--workers 2"), reads_with_a_long_one());
    let (client, input) = (cluster.client(), request(&reads, "").input);
    let job = block_on(client.open_sources(Default::default(), 1, "key".into(), Default::default())).unwrap();
    let add = |bug| {
        block_on(client.add_source(
            (job, 0),
            (&input, OPTIONS),
            &Regrouping::with(bug),
            &ProgressBar::hidden(),
        ))
    };
    for (name, bug) in BUGS {
        assert_caught(name, add(bug));
    }
    let close = || block_on(client.close_sources(job, None, false, false));
    assert!(close().unwrap_err().to_string().contains("not every source has finished"));
    add(NO_BUG).unwrap();
    let sources = || block_on(client.upload_sources(job)).unwrap().sources;
    let first = sources();
    add(|bins| bins[0].reverse()).expect("it has the same reads, in other parts");
    assert_ne!(sources(), first, "the first parts may be lost, so the new ones must take their place");
    assert_caught("a dropped read", add(BUGS[0].1));
    close().unwrap();
    reads.expect_result(&cluster, job);
}

#[test]
fn what_mappers_have_made_of_a_refused_uploads_parts_is_not_counted() {
    let (cluster, reads) = (cluster("--workers 2"), reads_with_a_long_one());
    let (request, client) = (request(&reads, "same"), Regrouping::with(|bins| bins[0][0].bases[10] ^= 1));
    let fetched_bytes =
        || intake::counters(&cluster, "assay_notary_to_workers_bytes_total").iter().sum::<u64>();
    thread::scope(|scope| {
        let unended = client.end.lock().unwrap();
        let submitting = scope.spawn(|| client.submit(&cluster, &request));
        until("mappers to begin", Duration::from_secs(300), || Ok((fetched_bytes() > 0).then_some(())))
            .unwrap();
        drop(unended);
        assert_caught("a wrong base", submitting.join().unwrap());
    });
    reads.expect_result(&cluster, submit(&cluster, &request, NO_BUG).unwrap());
}

#[test]
fn files_beside_a_dataset_are_checked_too() {
    let (cluster, kept, added) = (cluster("--workers 2"), Reads::new("1M", 2), reads_with_a_long_one());
    let dataset = kept.expect_result(&cluster, kept.submit(&cluster, "--keep-input")).dataset.unwrap();
    let datasets = vec![block_on(cluster.client().dataset(&dataset.to_string())).unwrap()];
    let request = JobRequest { datasets, ..request(&added, "both") };
    for (name, bug) in BUGS {
        assert_caught(name, submit(&cluster, &request, bug));
    }
    let both = Reads { root: assay().reference([&kept.file, &added.file]).unwrap(), ..added };
    both.expect_result(&cluster, submit(&cluster, &request, NO_BUG).unwrap());
}

/// Their 50 million bases get two graph tasks. By their parts' lengths they would get one.
#[test]
fn amplicons_that_compress_tenfold_are_planned_by_their_bases_and_so_is_their_dataset() {
    let (cluster, reads) = (cluster("--workers 2"), Reads::new("1M", 3));
    let text = fs::read_to_string(&reads.file).unwrap();
    let amplicons = Vec::from_iter(text.lines().skip(1).step_by(4).take(5));
    let read = |number: usize| format!(">{number}\n{}\n", amplicons[number % 5]);
    fs::write(&reads.file, String::from_iter((0..333_334).map(read))).unwrap();
    let root_at = |k: &str| assay().reference(reads.args(&format!("--k {k}"))).unwrap();

    let status = cluster.wait(reads.submit(&cluster, "--keep-input --reducers 1 --k 31")).unwrap();
    assert_eq!(status.root, Some(root_at("31")), "{status:?}");
    let id = status.dataset.unwrap();
    let contents = block_on(cluster.client().dataset(&id.to_string())).unwrap();
    let unpacked_bytes: u64 = contents.unpacked_bytes.iter().sum();
    assert!(unpacked_bytes >= 50_000_000 / 4 && unpacked_bytes > 10 * contents.dataset.bytes, "{contents:?}");

    let again = cluster
        .wait(cluster.submit(["--reducers", "1", "--k", "15", &format!("dataset:{id}")]).unwrap())
        .unwrap();
    assert_eq!(again.root, Some(root_at("15")), "{again:?}");
    assert_eq!([status, again].map(|job| job.stages[2].tasks), [2, 2]);
    assert_eq!(cluster.wrongly_convicted().unwrap(), [].into());
}
