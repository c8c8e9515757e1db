//! K-mer jobs. `assay reference` knows their answers, and other tests hold it against other people's programs.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rand::{RngExt, rngs::StdRng};

use super::JobInput;
use crate::grid::{GridClient, assay, field, output};

pub const KEEP_INPUT: &str = "--keep-input";

/// A client groups the reads of files that have a million bases.
pub const GROUPED_BASES: u64 = 2_000_000;

/// Shape, share of `--bases`, k and least count.
const READS: [(&str, f64, u32, u32); 5] = [
    ("genome", 1.0, 31, 2),
    ("genome", 0.3, 21, 1),
    ("metagenome", 0.5, 27, 2),
    ("hot", 0.5, 31, 3),
    ("genome", 0.02, 11, 2),
];

pub async fn reads(grid: &GridClient, bases: u64, rng: &mut StdRng) -> Result<Vec<JobInput>> {
    let mut inputs = Vec::new();
    for (index, kind) in READS.into_iter().enumerate() {
        inputs.push(make(grid, &index.to_string(), kind, bases, rng.random()).await?);
    }
    Ok(inputs)
}

/// Two sets of reads with the same parameters, and with several parts each: a pipe's have a million bases.
pub async fn piped_reads(grid: &GridClient, rng: &mut StdRng) -> Result<[JobInput; 2]> {
    let mut one = async |name| make(grid, name, READS[0], 5_500_000, rng.random()).await;
    Ok([one("piped").await?, one("other").await?])
}

/// The same reads twice: to be kept by a job that claims too little room, and to be counted at a smaller k.
pub async fn kept_reads(grid: &GridClient, bases: u64, rng: &mut StdRng) -> Result<[JobInput; 2]> {
    let seed = rng.random();
    let mut kept = make(grid, "kept", ("genome", 0.3, 31, 2), bases, seed).await?;
    kept.args.splice(..0, [KEEP_INPUT, "--result-size=1KB"].map(String::from));
    Ok([kept, make(grid, "reread", ("genome", 0.3, 15, 2), bases, seed).await?])
}

/// The same reads twice, of [`GROUPED_BASES`]: to be kept, and to be counted at a smaller k.
pub async fn grouped_reads(grid: &GridClient, seed: u64) -> Result<[JobInput; 2]> {
    let mut kept = make(grid, "grouped", READS[0], GROUPED_BASES, seed).await?;
    kept.args.insert(0, KEEP_INPUT.into());
    Ok([kept, make(grid, "regrouped", ("genome", 1.0, 21, 2), GROUPED_BASES, seed).await?])
}

/// Reads that crowd one bucket, whose graph task then writes a packed witness. With so many graph tasks, it has little else.
pub async fn large_bucket(grid: &GridClient) -> Result<JobInput> {
    let reads = grid.scratch.join("reads-bucket.fa");
    output(assay("lab reads --busiest-bucket --bases 200G --shape ocean --out").arg(&reads)).await?;
    let mut input = count(grid, "bucket", &reads, 31, 2).await?;
    input.args.splice(..0, ["--mappers=6", "--reducers=2", "--graph-tasks=32"].map(String::from));
    Ok(input)
}

/// The folder of one honest machine's result for these reads.
pub(super) fn reference_of(grid: &GridClient, name: &str) -> PathBuf {
    grid.scratch.join(format!("reference-{name}"))
}

pub(super) async fn make(
    grid: &GridClient,
    name: &str,
    kind: (&str, f64, u32, u32),
    bases: u64,
    seed: u64,
) -> Result<JobInput> {
    let (shape, share, k, min_count) = kind;
    let reads = grid.scratch.join(format!("reads-{name}.fq"));
    let bases = (bases as f64 * share) as u64;
    output(assay(&format!("lab reads --bases {bases} --seed {seed} --shape {shape} --out")).arg(&reads))
        .await?;
    count(grid, name, &reads, k, min_count).await
}

async fn count(grid: &GridClient, name: &str, reads: &Path, k: u32, min_count: u32) -> Result<JobInput> {
    let reference = reference_of(grid, name);
    let args = vec![format!("--k={k}"), format!("--min-count={min_count}"), reads.display().to_string()];
    let mut command = assay("reference --json --threads 2 --out");
    let reply = field(command.arg(&reference).args(&args), "root", grid.recovery_timeout).await;
    let root = reply.ok().with_context(|| format!("the reference failed: {reply:?}"))?.clone();
    let read = |name: &str| Ok((name.to_owned(), fs::read(reference.join(name))?));
    let files = ["spectrum.histo", "summary.json"].into_iter().map(read).collect::<io::Result<_>>()?;
    Ok(JobInput { args, root: Some(root), files, terms: None })
}
