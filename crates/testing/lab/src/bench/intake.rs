//! `intake`: how fast a job's input gets into the store, from many files, from one, and from a bucket.
//!
//! Each time runs from the start of `job submit` to the acknowledgement. The variants are run alternately. The last
//! job of each kind is run to its end and held against the reference, and the others are cancelled.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use assay_api::Acknowledged;
use assay_commitment::Hash;
use assay_tidewater::lab::Shape;
use serde_json::{Value, json};

use super::workload::Cost;
use crate::{
    Assay, BucketServer, Cluster, Role, ScratchDir, Spec,
    cluster::cores::{allowed, pin},
    reads::{BaseCount, Recipe, WorkShare},
    waiting::block_on,
};

#[derive(clap::Args)]
pub struct Options {
    /// The size of the reads in many files
    #[arg(long, default_value = "4G")]
    bases: BaseCount,
    /// How many gzip files they are in
    #[arg(long, default_value_t = 32)]
    files: usize,
    /// The size of the one large gzip file
    #[arg(long, default_value = "2G")]
    one_file_bases: BaseCount,
    /// An import by this many notaries, on a core each, is held against an import by one
    #[arg(long, default_value_t = 8)]
    notaries: u8,
    /// Another build, whose uploads are timed in turn with this one's
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    /// How often each is timed
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    repeats: u8,
}

pub fn run(assay: &Assay, seed: u64, options: &Options) -> Result<Value> {
    let other = options.against.as_deref().map(Path::canonicalize).transpose()?.map(Assay::at);
    let builds: Vec<_> = [assay].into_iter().chain(&other).collect();
    let upload =
        |reads: &ReadFiles| builds.iter().map(|&build| Variant::upload(build, reads)).collect::<Vec<_>>();

    let many = ReadFiles::write(assay, options.bases, seed, options.files)?;
    let gzip = Cost::of(Command::new("gzip").arg("-t").args(&many.files), many.scratch.path())?.0.wall;
    let many_files = run_alternately(upload(&many), options.repeats)?;
    let bucket = BucketServer::serve(many.scratch.path())?;
    let import = |notaries| Variant::import(assay, &many, &bucket, notaries);
    let imports = run_alternately(vec![import(options.notaries), import(1)], options.repeats)?;
    drop(many);
    let one_file =
        run_alternately(upload(&ReadFiles::write(assay, options.one_file_bases, seed, 1)?), options.repeats)?;

    let ratio = |all: &[Timings]| all.get(1).map(|other| all[0].median().seconds / other.median().seconds);
    let figures = |all: &[Timings]| all.iter().map(Timings::figures).collect::<Vec<_>>();
    Ok(json!({
        "profile": "intake",
        "simulated": false,
        "correct": many_files.iter().chain(&imports).chain(&one_file).all(|runs| runs.is_correct),
        "cores": allowed()?.len(),
        "many_files_vs_gzip_test": many_files[0].median().seconds / gzip.as_secs_f64(),
        "many_files_vs_other_build": ratio(&many_files),
        "one_file_vs_other_build": ratio(&one_file),
        "import_vs_one_notary": ratio(&imports),
        "gzip_test_seconds": gzip.as_secs_f64(),
        "many_files": figures(&many_files),
        "one_file": figures(&one_file),
        "import": figures(&imports),
    }))
}

struct ReadFiles {
    scratch: ScratchDir,
    files: Vec<PathBuf>,
}

impl ReadFiles {
    fn write(assay: &Assay, bases: BaseCount, seed: u64, files: usize) -> Result<Self> {
        let scratch = ScratchDir::new(assay)?;
        let files: Vec<_> = (0..files).map(|at| scratch.path().join(format!("reads-{at}.fq.gz"))).collect();
        Recipe { bases, seed, shape: Shape::Natural }.write(WorkShare::WHOLE, &files, false)?;
        Ok(Self { scratch, files })
    }
}

/// One way of getting some reads in.
struct Variant {
    assay: Assay,
    name: String,
    spec: String,
    is_pinned: bool,
    input: Vec<OsString>,
    files: Vec<PathBuf>,
}

impl Variant {
    fn upload(assay: &Assay, reads: &ReadFiles) -> Self {
        let (name, input) =
            (assay.path().display().to_string(), reads.files.iter().map(Into::into).collect());
        Self {
            assay: assay.clone(),
            name,
            spec: String::new(),
            is_pinned: false,
            input,
            files: reads.files.clone(),
        }
    }

    fn import(assay: &Assay, reads: &ReadFiles, bucket: &BucketServer, notaries: u8) -> Self {
        Self {
            name: format!("{notaries} notaries"),
            spec: format!("--notaries {notaries} --notary-cores 1 --bucket {}", bucket.endpoint()),
            is_pinned: true,
            input: vec![format!("s3://{}/*.fq.gz", BucketServer::NAME).into()],
            ..Self::upload(assay, reads)
        }
    }

    /// Submits to a fresh grid. With `finish`, it also returns whether the job gave the reference's root.
    fn run(&self, finish: bool) -> Result<(Timing, bool)> {
        let spec: Spec = format!("--workers 8 {}", self.spec).parse()?;
        let cluster = Cluster::start(&self.assay, &spec)?;
        if self.is_pinned {
            let cores = allowed()?.into_iter().rev().cycle();
            cluster.nodes(Role::Notary).zip(cores).try_for_each(|(notary, core)| pin(notary.pid, core))?;
        }
        let before = cluster.cpu(Role::Notary);
        let mut submit = cluster.command(["job", "submit", "--json"]);
        let (cost, printed) = Cost::of(submit.args(&self.input), cluster.dir())?;
        let run = Timing {
            seconds: cost.wall.as_secs_f64(),
            client_cpu_seconds: cost.cpu.as_secs_f64(),
            notaries_cpu_seconds: (cluster.cpu(Role::Notary) - before).as_secs_f64(),
        };
        eprintln!("{}, {} files: {}", self.name, self.files.len(), json!(run));
        let job = serde_json::from_str::<Acknowledged>(&printed)?.id;
        if !finish {
            block_on(cluster.client().cancel(job))?;
            return Ok((run, true));
        }
        let root: Option<Hash> = cluster.wait(job)?.root;
        drop(cluster);
        Ok((run, root == Some(self.assay.reference(&self.files)?)))
    }
}

#[derive(Clone, Copy, serde::Serialize)]
struct Timing {
    seconds: f64,
    client_cpu_seconds: f64,
    notaries_cpu_seconds: f64,
}

struct Timings {
    name: String,
    /// The fastest first.
    runs: Vec<Timing>,
    is_correct: bool,
}

impl Timings {
    fn median(&self) -> Timing {
        self.runs[self.runs.len() / 2]
    }

    fn figures(&self) -> Value {
        json!({"name": self.name, "median": self.median(), "worst": self.runs.last()})
    }
}

/// Only the first variant's answer is checked. The others are there to be compared with.
fn run_alternately(variants: Vec<Variant>, repeats: u8) -> Result<Vec<Timings>> {
    let none_yet =
        |variant: &Variant| Timings { name: variant.name.clone(), runs: Vec::new(), is_correct: true };
    let mut all: Vec<_> = variants.iter().map(none_yet).collect();
    for repeat in 1..=repeats {
        for (at, (variant, runs)) in variants.iter().zip(&mut all).enumerate() {
            let (run, is_correct) = variant.run(repeat == repeats && at == 0)?;
            runs.is_correct &= is_correct;
            runs.runs.push(run);
            runs.runs.sort_by(|one, other| one.seconds.total_cmp(&other.seconds));
        }
    }
    Ok(all)
}
