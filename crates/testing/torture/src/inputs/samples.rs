//! The samples of studies, and what a search of each must find.

use std::fs;

use anyhow::{Context, Result};
use rand::{RngExt, rngs::StdRng};

use super::{JobInput, reads};
use crate::grid::{GridClient, assay, output};

/// Each sample's name, and its share of `--bases`.
const SAMPLES: [(&str, f64); 4] = [("marsh", 0.3), ("dune", 0.05), ("reef", 0.03), ("pool", 0.02)];
/// So many reads of each sample are searched for, and so many bases of each.
const SOUGHT_READS: usize = 2;
const SOUGHT_BASES: usize = 33;

pub struct Samples {
    pub all: Vec<Sample>,
    /// Some sequences of every sample, so that a search finds both counts and zeros.
    pub sought: Vec<String>,
}

pub struct Sample {
    pub name: &'static str,
    pub input: JobInput,
    /// The lines that `result query` prints for the sought sequences in the reference's result.
    pub counts: String,
}

impl Samples {
    pub async fn make(grid: &GridClient, bases: u64, rng: &mut StdRng) -> Result<Self> {
        let (mut all, mut sought) = (Vec::new(), Vec::new());
        for (name, share) in SAMPLES {
            let input = reads::make(grid, name, ("genome", share, 31, 2), bases, rng.random()).await?;
            let fastq = fs::read_to_string(input.file())?;
            let starts = fastq.lines().skip(1).step_by(4).filter_map(|read| read.get(..SOUGHT_BASES));
            sought.extend(starts.filter(|it| !it.contains('N')).take(SOUGHT_READS).map(String::from));
            all.push(Sample { name, input, counts: String::new() });
        }
        for sample in &mut all {
            let mut query = assay("result query");
            let counts = output(query.arg(reads::reference_of(grid, sample.name)).args(&sought)).await;
            sample.counts = String::from_utf8(counts.context("the reference cannot be searched")?)?;
        }
        Ok(Self { all, sought })
    }
}
