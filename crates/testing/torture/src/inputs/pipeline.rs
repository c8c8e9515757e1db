//! WebAssembly pipelines, with every kind of edge.
//!
//! Their files are worked out here, with no sandbox. `assay reference` gives only the root, and must agree on the files.
//!
//! A full audit leaves a risk, and a test must not. So the terms ask for more auditors than there are liars: every
//! proof then has an honest signer, and a wrong result is a bug and never bad luck.

use std::{
    fs,
    io::{self, Write},
};

use anyhow::{Context, Result, ensure};
use flate2::{Compression, write::GzEncoder};
use rand::{RngExt, rngs::StdRng};

use super::{Files, JobInput};
use crate::{
    grid::{GridClient, assay, field, holds},
    record::Terms,
};

const PLAIN: PipelineShape = PipelineShape {
    words: 10_000,
    mappers: 2,
    reducers: 2,
    fan_out: 2,
    shuffles_twice: false,
    traps: false,
    sealed: false,
    form: InputFormat::Words,
};
const SHAPES: [PipelineShape; 5] = [
    PipelineShape { words: 40_000, mappers: 4, reducers: 3, ..PLAIN },
    PipelineShape { reducers: 4, fan_out: 1, form: InputFormat::GzippedFastq, ..PLAIN },
    PipelineShape {
        words: 100,
        mappers: 1,
        reducers: 1,
        fan_out: 3,
        form: InputFormat::GzippedWords,
        ..PLAIN
    },
    PipelineShape { traps: true, ..PLAIN },
    PipelineShape { words: 300, sealed: true, ..PLAIN },
];
const DOUBLE_SHUFFLES: [PipelineShape; 2] = [
    PipelineShape { words: 120_000, mappers: 6, reducers: 4, shuffles_twice: true, ..PLAIN },
    PipelineShape { shuffles_twice: true, ..PLAIN },
];
/// Only a means of asking for a number of auditors. The true share is larger.
const HOSTILE_SHARE: f64 = 0.05;
/// One auditor that must be honest, and one more for the draw that replaces it if a fault takes it off the network.
const AUDITORS_BEYOND_LIARS: usize = 2;

struct PipelineShape {
    words: usize,
    mappers: u64,
    reducers: u64,
    fan_out: u64,
    /// Every task of the third stage reads from every reducer.
    shuffles_twice: bool,
    traps: bool,
    /// Every stage has a check of its own, in place of a full audit.
    sealed: bool,
    form: InputFormat,
}

/// How the words are written to the input file.
#[derive(Clone, Copy, PartialEq)]
enum InputFormat {
    Words,
    GzippedWords,
    /// A record is three words long and none of its lines is a whole number of them, so a part that was cut in
    /// mid-record would change the sums.
    GzippedFastq,
}

impl InputFormat {
    /// About `words` words, as the kernels must see them.
    fn contents(self, words: usize, rng: &mut StdRng) -> Vec<u8> {
        if self != Self::GzippedFastq {
            return (0..words).flat_map(|_| rng.random::<u64>().to_le_bytes()).collect();
        }
        let mut letters = |from: &[u8]| [(); 8].map(|()| from[rng.random_range(..from.len())]);
        let record = |_| [&b"@rd\n"[..], &letters(b"ACGT"), b"\n+\n", &letters(b"@+FI"), b"\n"].concat();
        (0..words / 3).flat_map(record).collect()
    }

    fn encode(self, contents: &[u8]) -> io::Result<Vec<u8>> {
        if self == Self::Words {
            return Ok(contents.to_vec());
        }
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(contents)?;
        encoder.finish()
    }
}

/// `liars` is the most accounts that lie at any one time.
pub async fn pipelines(grid: &GridClient, liars: usize, rng: &mut StdRng) -> Result<Vec<JobInput>> {
    fs::write(grid.scratch.join("kernels.wasm"), wat::parse_str(include_str!("kernels.wat"))?)?;
    let mut inputs = Vec::new();
    for (index, shape) in SHAPES.iter().enumerate() {
        inputs.push(make(grid, index, shape, liars, rng).await?);
    }
    Ok(inputs)
}

/// Call it after [`pipelines`], which writes the kernels.
pub async fn double_shuffles(grid: &GridClient, liars: usize, rng: &mut StdRng) -> Result<Vec<JobInput>> {
    let mut inputs = Vec::new();
    for (index, shape) in (SHAPES.len()..).zip(&DOUBLE_SHUFFLES) {
        inputs.push(make(grid, index, shape, liars, rng).await?);
    }
    Ok(inputs)
}

async fn make(
    grid: &GridClient,
    index: usize,
    shape: &PipelineShape,
    liars: usize,
    rng: &mut StdRng,
) -> Result<JobInput> {
    let path = |kind| grid.scratch.join(format!("pipeline-{index}.{kind}"));
    let contents = shape.form.contents(shape.words, rng);
    let words: Vec<u64> = contents.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
    fs::write(path("words"), shape.form.encode(&contents)?)?;
    fs::write(path("toml"), shape.stages())?;
    let mut args =
        vec![format!("--pipeline={}", path("toml").display()), path("words").display().to_string()];

    let (files, mut root) = (shape.files(&words), None);
    if !shape.traps {
        let mut command = assay("reference --json --out");
        let reply = field(command.arg(path("result")).args(&args), "root", grid.recovery_timeout).await;
        root = Some(reply.ok().with_context(|| format!("the reference failed: {reply:?}"))?.clone());
        ensure!(holds(&path("result"), &files), "the reference is wrong: {}", path("result").display());
    }
    // One auditor fewer would be ten times the risk, or more.
    let terms = shape.terms((liars + AUDITORS_BEYOND_LIARS) as u64);
    args.extend([format!("--hostile-share={HOSTILE_SHARE}"), format!("--risk={}", terms.risk * 2.0)]);
    Ok(JobInput { args, root, files, terms: (!shape.sealed).then_some(terms) })
}

impl PipelineShape {
    /// The stages have the k-mer job's names, so that a liar that aims at one stage lies here too.
    fn stages(&self) -> String {
        let Self { mappers, reducers, .. } = self;
        let (sums, sum) = (reducers * self.fan_out, if self.traps { "trap" } else { "sum" });
        let seal = if self.sealed { ", seal = 'check'" } else { "" };
        let edge = if self.shuffles_twice { "all-to-all" } else { "fan-out" };
        let into_sums = format!(", edge = '{edge}', files = ['sums/{{}}']");
        let stage = |name, function, tasks, more| {
            format!(
                "{{ name = '{name}', module = 'kernels.wasm', function = '{function}', tasks = {tasks}{more}{seal} }}"
            )
        };
        let stages = [
            stage("count", "spread", mappers, ""),
            stage("shuffle", "spread", reducers, ", edge = 'all-to-all'"),
            stage("graph", sum, &sums, &into_sums),
            stage("summarize", "sum", &1, ", edge = 'fan-in', files = ['sum']"),
        ];
        let split = match self.form {
            InputFormat::Words => "{ record_bytes = 8 }, inflate = false",
            InputFormat::GzippedWords => "{ record_bytes = 8 }",
            InputFormat::GzippedFastq => "'fastq'",
        };
        let input = format!("{{ split = {split}, part_bytes = 16384 }}");
        format!("input = {input}\nstage = [\n{}\n]\n", stages.join(",\n"))
    }

    /// What `kernels.wat` must make of `words`.
    fn files(&self, words: &[u64]) -> Files {
        let stir = |word: u64| word.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        let (mut sums, mut total) = (vec![0_u64; (self.reducers * self.fan_out) as usize], 0_u64);
        for once in words.iter().copied().map(stir) {
            let twice = stir(once);
            let task = match self.shuffles_twice {
                true => twice % (self.reducers * self.fan_out),
                false => once % self.reducers * self.fan_out + twice % self.fan_out,
            };
            let sum = &mut sums[task as usize];
            (*sum, total) = (sum.wrapping_add(twice), total.wrapping_add(twice));
        }
        let sums = sums.into_iter().enumerate().map(|(task, sum)| (format!("sums/{task:07}"), sum));
        sums.chain([("sum".into(), total)]).map(|(name, sum)| (name, sum.to_le_bytes().into())).collect()
    }

    /// The formula of `docs/threat-model.md`.
    fn terms(&self, auditors: u64) -> Terms {
        let tasks = (self.mappers + self.reducers * (1 + self.fan_out) + 1) as f64;
        let (d, f) = (auditors as f64, HOSTILE_SHARE);
        Terms { auditors, risk: 2.0 * tasks * (d + 1.0) * f.powf(d) / (1.0 - f).powi(2) }
    }
}
