//! `lab check`: an independent check of a result that is too large for `assay reference`.
//!
//! A hash picks one k-mer in every so many. One side counts the picked k-mers in the reads, and the other finds them
//! in the result's export. The two must agree exactly, so the check sees a wrong count, a missing k-mer and an invented
//! one alike, in any part of the result. Most picked k-mers are sequencing errors, which must be absent. The total of
//! all k-mers is checked too, and exactly.
//!
//! The counting shares no code with the k-mer kernels. Either side can be split among machines.

mod sampler;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
pub use sampler::Sampling;
use serde::{Deserialize, Serialize};

use crate::reads::{Recipe, WorkShare};

const DIFFERENCES_SHOWN_MAX: usize = 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make synthetic reads again, and count the picked k-mers in them
    Reads {
        #[command(flatten)]
        recipe: Recipe,
        /// Only the Ith of N even shares of the reads, counting from 0
        #[arg(long, value_name = "I/N", default_value = "0/1")]
        share: WorkShare,
        #[command(flatten)]
        sampling: Sampling,
        /// Where to save the sample
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Find the picked k-mers in a fetched result, or in those of its shards that are here
    Result {
        dir: PathBuf,
        #[command(flatten)]
        sampling: Sampling,
        /// Where to save the sample
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Hold the samples of the reads against those of the result, and against its summary and spectrum
    Compare {
        /// A folder with the result's summary.json and spectrum.histo
        dir: PathBuf,
        /// All samples of both kinds, in any order
        #[arg(required = true)]
        samples: Vec<PathBuf>,
    },
}

/// The picked k-mers of some of the reads, or of some of the result.
#[derive(Clone, Serialize, Deserialize)]
pub struct KmerSample {
    source: SampleSource,
    sampling: Sampling,
    /// Picked or not: every occurrence in the reads, or every line of the export.
    kmers: u64,
    counts: BTreeMap<u64, u64>,
}

#[derive(Clone, Serialize, Deserialize)]
enum SampleSource {
    Reads {
        index: u64,
        of: u64,
    },
    /// How many picked k-mers each shard had.
    Shards(Vec<u64>),
}

/// What a comparison found.
#[derive(Serialize)]
pub struct Comparison {
    pub correct: bool,
    kmers_total: u64,
    present_and_equal: u64,
    absent_as_due: u64,
    shards: usize,
    shards_with_a_sample: usize,
    differences: usize,
    first_differences: Vec<String>,
}

#[derive(Deserialize)]
struct ResultSummary {
    k: u32,
    min_count: u64,
    kmers_total: u64,
    kmers_solid: u64,
}

pub fn run(command: Command) -> Result<()> {
    let save = |sample: KmerSample, out: &Path| {
        fs::write(out, postcard::to_stdvec(&sample)?)
            .with_context(|| format!("cannot write {}", out.display()))
    };
    match command {
        Command::Reads { recipe, share, sampling, out } => save(sampling.count_reads(recipe, share)?, &out),
        Command::Result { dir, sampling, out } => save(sampling.search_result(&dir)?, &out),
        Command::Compare { dir, samples } => {
            let load = |path: &PathBuf| {
                let sample =
                    fs::read(path).map_err(anyhow::Error::from).and_then(|it| Ok(postcard::from_bytes(&it)?));
                sample.with_context(|| format!("{} is not a sample", path.display()))
            };
            let comparison = compare(&dir, samples.iter().map(load).collect::<Result<_>>()?)?;
            println!("{}", serde_json::to_string(&comparison)?);
            ensure!(comparison.correct, "the result differs from an independent count of the reads");
            Ok(())
        }
    }
}

/// An error means that the samples cannot be compared, and says nothing about the result.
pub fn compare(result: &Path, samples: Vec<KmerSample>) -> Result<Comparison> {
    let read = |name| fs::read_to_string(result.join(name)).with_context(|| format!("cannot read {name}"));
    let summary: ResultSummary = serde_json::from_str(&read("summary.json")?)?;
    let sampling = samples[0].sampling;
    let is_alike = samples.iter().all(|sample| sample.sampling == sampling) && sampling.k == summary.k;
    ensure!(is_alike, "all samples must have the same --one-in, and the result's --k");

    let (mut counted, mut exported) = (BTreeMap::<u64, u64>::new(), BTreeMap::<u64, u64>::new());
    let (mut total, mut solid, mut shares, mut shards) = (0, 0, Vec::new(), Vec::new());
    for sample in samples {
        let (kmers, counts) = match sample.source {
            SampleSource::Reads { index, of } => {
                shares.push((index, of));
                (&mut total, &mut counted)
            }
            SampleSource::Shards(picked) => {
                shards.extend(picked);
                (&mut solid, &mut exported)
            }
        };
        *kmers += sample.kmers;
        sample.counts.into_iter().for_each(|(kmer, count)| *counts.entry(kmer).or_default() += count);
    }
    shares.sort();
    let of = shares.len().max(1) as u64;
    ensure!(
        shares.into_iter().eq((0..of).map(|index| (index, of))),
        "give each share of the reads exactly once"
    );

    let numbers: Vec<u64> =
        read("spectrum.histo")?.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
    let in_spectrum = numbers.as_chunks().0.iter().map(|[count, kmers]| count * kmers).sum();
    let mut differences: Vec<_> = [
        ("the summary's total", summary.kmers_total, "the reads have", total),
        ("the spectrum's total", in_spectrum, "the reads have", total),
        ("the summary's number of solid k-mers", summary.kmers_solid, "the shards have", solid),
    ]
    .into_iter()
    .filter(|(_, claimed, _, found)| claimed != found)
    .map(|(claim, claimed, source, found)| format!("{claim} is {claimed}, but {source} {found}"))
    .collect();

    let (mut present_and_equal, mut absent_as_due) = (0, 0);
    for kmer in counted.keys().chain(exported.keys()).collect::<BTreeSet<_>>() {
        let (count, found) = (counted.get(kmer).copied().unwrap_or(0), exported.get(kmer).copied());
        match found {
            None if count < summary.min_count => absent_as_due += 1,
            Some(found) if found == count && count >= summary.min_count => present_and_equal += 1,
            _ => differences.push(format!(
                "{} is {count} times in the reads, and the result has {}",
                sampling.letters(*kmer),
                found.map_or("none".into(), |found| found.to_string()),
            )),
        }
    }
    Ok(Comparison {
        correct: differences.is_empty(),
        kmers_total: total,
        present_and_equal,
        absent_as_due,
        shards: shards.len(),
        shards_with_a_sample: shards.iter().filter(|&&picked| picked > 0).count(),
        differences: differences.len(),
        first_differences: differences.into_iter().take(DIFFERENCES_SHOWN_MAX).collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One share of reads with a solid k-mer, 1, and a weak one, 2.
    fn is_correct(total: u64, exported: &[(u64, u64)]) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let summary = format!(r#"{{"k":31,"min_count":2,"kmers_total":6,"kmers_solid":{}}}"#, exported.len());
        fs::write(dir.path().join("summary.json"), summary).unwrap();
        fs::write(dir.path().join("spectrum.histo"), "1 1\n5 1\n").unwrap();
        let sample = |source, kmers, counts: &[(u64, u64)]| KmerSample {
            source,
            sampling: Sampling { k: 31, one_in: 1 },
            kmers,
            counts: counts.iter().copied().collect(),
        };
        let reads = sample(SampleSource::Reads { index: 0, of: 1 }, total, &[(1, 5), (2, 1)]);
        let result = sample(SampleSource::Shards(vec![1]), exported.len() as u64, exported);
        compare(dir.path(), vec![reads, result]).unwrap().correct
    }

    #[test]
    fn every_kind_of_difference_is_seen() {
        assert!(is_correct(6, &[(1, 5)]));
        assert!(!is_correct(7, &[(1, 5)]), "a wrong total");
        assert!(!is_correct(6, &[(1, 4)]), "a wrong count");
        assert!(!is_correct(6, &[]), "a missing k-mer");
        assert!(!is_correct(6, &[(1, 5), (2, 1)]), "a weak k-mer");
        assert!(!is_correct(6, &[(1, 5), (3, 2)]), "an invented k-mer");
    }
}
