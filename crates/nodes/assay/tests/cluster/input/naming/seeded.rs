//! Random files under random names, in a random order. `ASSAY_INPUT_SEEDS=100..200` searches other seeds.

use std::ops::Range;

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::*;

const RUNS: usize = 4;
const COMMANDS: usize = 8;

/// Reads of one length, so that as many of them always take as many bytes.
pub fn fastq(seed: u64, reads: usize) -> String {
    let mut random = StdRng::seed_from_u64(seed);
    let read = |number| {
        let bases: String = (0..60).map(|_| ['A', 'C', 'G', 'T'][random.random_range(0..4)]).collect();
        format!("@{number}\n{bases}\n+\n{}\n", "I".repeat(60).replacen('I', "5", 1))
    };
    (0..reads).map(read).collect()
}

/// A way to name a [`Run`].
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Files,
    Pipes,
    Dataset,
    ResultFolder,
    ResultFiles,
    Objects,
    Pattern,
    Urls,
}

/// The ways that one job can mix: what the client reads, and what the notaries do.
const READERS: [&[Way]; 2] = [
    &[Way::Files, Way::Pipes, Way::Dataset, Way::Dataset, Way::ResultFolder, Way::ResultFiles],
    &[Way::Dataset, Way::ResultFolder, Way::ResultFiles, Way::Objects, Way::Pattern, Way::Urls],
];

/// Some files in a row, which are also objects of the bucket, a result and perhaps a dataset.
struct Run {
    prefix: String,
    files: Vec<String>,
    result: JobId,
    dataset: Option<String>,
}

struct Search<'a> {
    scene: &'a Scene,
    seed: u64,
    random: StdRng,
    lists: usize,
}

impl Search<'_> {
    /// Each is kept as a dataset by a job with the flags of its `keeper`. A pipeline on pairs gets each file's mate after it.
    fn runs(&mut self, keeper: Option<&str>, mates: usize) -> Vec<Run> {
        let run = |number| {
            let (prefix, mut files) = (format!("s{}r{number}f", self.seed), Vec::new());
            for _ in 0..self.random.random_range(1..=2) {
                let reads = self.random.random_range(1..12);
                for _ in 0..mates {
                    files.push(format!("{prefix}{}.fq", files.len()));
                    self.scene.write(files.last().unwrap(), &fastq(self.random.random(), reads));
                }
            }
            let result = self.scene.job(&format!("--pipeline copy {prefix}*")).id;
            let dataset = keeper.map(|flags| self.scene.keep(&format!("{flags} {prefix}*")));
            Run { prefix, files, result, dataset }
        };
        (0..RUNS).map(run).collect()
    }

    fn some_of<'r>(&mut self, runs: &'r [Run]) -> Vec<&'r Run> {
        let mut chosen = Vec::from_iter(runs);
        chosen.shuffle(&mut self.random);
        chosen.split_off(self.random.random_range(0..RUNS))
    }

    /// The ways of one reader. `is_possible` is also told whether that is the notaries.
    fn ways(&mut self, is_possible: impl Fn(Way, bool) -> bool) -> Vec<Way> {
        let is_import = self.random.random_bool(0.4);
        READERS[usize::from(is_import)].iter().copied().filter(|&way| is_possible(way, is_import)).collect()
    }

    fn names(&mut self, run: &Run, ways: &[Way]) -> Vec<String> {
        let each = |name: &dyn Fn(usize, &str) -> String| {
            Vec::from_iter(run.files.iter().enumerate().map(|(at, file)| name(at, file)))
        };
        let mut names = match ways.choose(&mut self.random).unwrap() {
            Way::Files => run.files.clone(),
            Way::Pipes => return each(&|_, file| format!("<(cat {file})")),
            Way::Dataset => Vec::from_iter(run.dataset.clone()),
            Way::ResultFolder => vec![format!("job:{}/out", run.result)],
            Way::ResultFiles => each(&|at, _| format!("job:{}/out/{at:07}.fq", run.result)),
            Way::Objects => each(&|_, file| format!("s3://lab/{file}")),
            Way::Pattern => vec![format!("s3://lab/{}*", run.prefix)],
            Way::Urls => each(&|_, file| format!("{}/lab/{file}", self.scene.bucket.endpoint())),
        };
        while self.random.random_bool(0.3) {
            self.lists += 1;
            let list = format!("list-{}-{}", self.seed, self.lists);
            self.scene.write(&list, &names.join("\n"));
            names = vec![format!("@{list}")];
        }
        names
    }

    /// Runs a command twice under one key, and returns the roots of its jobs.
    fn roots(&mut self, words: &str) -> Vec<Option<Hash>> {
        let line = format!("assay job submit --key {} {words}", self.random.random::<u64>());
        println!("seed {}: {line}", self.seed);
        let (printed, jobs) = (self.scene.run(&line), self.scene.job_count());
        assert_eq!((self.scene.run(&line), self.scene.job_count()), (printed.clone(), jobs));
        let id = |line: &str| line.rsplit('\t').next().unwrap().parse().unwrap();
        printed.lines().map(|line| self.scene.cluster.wait(id(line)).unwrap().root).collect()
    }

    fn try_arguments(&mut self, flags: &str, mates: usize) {
        let (runs, is_pipeline) = (self.runs(Some(flags), mates), flags.contains("--pipeline"));
        for _ in 0..COMMANDS {
            let ways = self.ways(|way, is_import| !(way == Way::Dataset && is_import && is_pipeline));
            let chosen = self.some_of(&runs);
            let names: Vec<_> = chosen.iter().flat_map(|run| self.names(run, &ways)).collect();
            let files: Vec<_> = chosen.iter().flat_map(|run| run.files.clone()).collect();
            let truth = self.scene.reference(&format!("{flags} {}", files.join(" ")));
            assert_eq!(self.roots(&format!("{flags} {}", names.join(" "))), [truth]);
        }
    }

    fn try_sheets(&mut self) {
        let runs = self.runs(None, 1);
        for _ in 0..COMMANDS / 2 {
            let ways = self.ways(|way, _| !matches!(way, Way::Dataset | Way::Pipes));
            let [mut sheet, mut plain] = [(); 2].map(|()| String::from("sample,file\n"));
            let mut samples: Vec<Vec<String>> = Vec::new();
            for run in self.some_of(&runs) {
                let sample = self.random.random_range(0..=samples.len());
                samples.resize(samples.len().max(sample + 1), Vec::new());
                samples[sample].extend(run.files.clone());
                sheet.extend(self.names(run, &ways).iter().map(|name| format!("s{sample},{name}\n")));
                plain.extend(run.files.iter().map(|name| format!("s{sample},{name}\n")));
            }
            println!("{sheet}");
            self.scene.write("sheet.csv", &sheet);
            self.scene.write("plain.csv", &plain);
            let count =
                |files: &Vec<String>| self.scene.reference(&format!("--min-count 1 {}", files.join(" ")));
            let counts = Vec::from_iter(samples.iter().map(count));
            assert_eq!(self.roots("--min-count 1 --samples sheet.csv"), counts);

            let truth = [self.scene.reference("--pipeline each --samples plain.csv")];
            assert_eq!(self.roots("--pipeline each --samples sheet.csv --keep-input"), truth);
            let dataset =
                block_on(self.scene.cluster.client().jobs()).unwrap().pop().unwrap().dataset.unwrap();
            assert_eq!(self.roots(&format!("--pipeline each --samples sheet.csv dataset:{dataset}")), truth);
        }
    }
}

fn search(test: impl Fn(&mut Search)) {
    let parse =
        |text: String| text.split_once("..").map(|(from, to)| from.parse().unwrap()..to.parse().unwrap());
    let seeds: Range<u64> =
        std::env::var("ASSAY_INPUT_SEEDS").map_or(0..1, |text| parse(text).expect("FROM..TO"));
    let scene = &Scene::new(1);
    seeds.for_each(|seed| test(&mut Search { scene, seed, random: StdRng::seed_from_u64(seed), lists: 0 }));
}

#[test]
fn any_names_for_the_same_reads_give_their_counts() {
    search(|search| search.try_arguments("--min-count 1", 1));
}

#[test]
fn any_names_for_the_same_files_give_a_pipeline_their_order_and_their_cuts() {
    search(|search| {
        let (split, mates) =
            *[("fastq", 1), ("lines", 1), ("fastq-pairs", 2)].choose(&mut search.random).unwrap();
        let input = format!("split = '{split}', part_bytes = {}", search.random.random_range(200..900));
        search.scene.pipeline("show", &input, "show", "3");
        search.try_arguments("--pipeline show", mates);
    });
}

#[test]
fn any_cells_for_the_same_files_give_each_sample_its_own() {
    search(|search| search.try_sheets());
}
