//! `assay result query`.

use std::{
    io::{self, BufWriter, Write},
    num::NonZero,
    path::{Path, PathBuf},
    thread,
};

use anyhow::ensure;
use assay_api::{StudyManifest, lookup::SequenceFound};
use assay_commitment::NodeId;
use assay_tidewater::{Coverage, CoverageTable, LocalGraph, Lookup, Params, Search};
use indicatif::ProgressBar;
use serde::{Serialize, Serializer};
use tokio::{runtime::Handle, task::block_in_place};

use super::{
    connect::GridArgs,
    graphs::{FolderArgs, LackingArgs, as_cell, open_graph, open_sample, quoted_for_tsv},
    output::{Printer, bar, count, unless_reader_left},
};
use crate::{
    LocalFile,
    remote_graph::RemoteGraph,
    remote_study::RemoteStudy,
    study_folder::{is_study, read_study},
};

/// Nothing is printed until every count is proven, and this many take 2 GB.
const STUDY_COUNTS_MAX: usize = 250_000_000;

#[derive(clap::Args)]
pub struct Query {
    /// The folder of a result or a study, job:ID, study:STUDY, or the URL of a published one. From a grid, only what is needed is
    /// fetched, and every count is proven against the grid's signature. For a study, there is a header, and each line begins
    /// with a sample's name
    #[arg(value_name = "DIR|job:ID|study:STUDY|URL")]
    result: PathBuf,
    /// K-mers from either strand, or - to read them from the standard input, one a line. A longer sequence stands for each
    /// of its k-mers
    #[arg(required_unless_present = "fasta", value_name = "KMER")]
    kmers: Vec<String>,
    /// For each sequence in this file, print its name, how many k-mers it has, how many of them are solid, and the median
    /// of their counts. K-mers with an N are left out, and a sequence with no k-mer gets NA
    #[arg(long, value_name = "FILE", conflicts_with = "kmers")]
    fasta: Option<PathBuf>,
    #[command(flatten)]
    folders: FolderArgs,
    #[command(flatten)]
    lacking: LackingArgs,
    #[command(flatten)]
    output: Printer,
    #[command(flatten)]
    grid: GridArgs,
}

/// What is searched.
enum Target {
    Job(RemoteGraph),
    Study(RemoteStudy),
    Folder,
}

#[derive(Serialize)]
struct InSample<'a, T> {
    #[serde(skip_serializing_if = "Option::is_none")]
    sample: Option<&'a str>,
    #[serde(flatten)]
    row: T,
}

#[derive(Serialize)]
struct KmerCount<'a> {
    kmer: &'a str,
    count: u64,
}

impl Query {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let (runtime, pinned) = (Handle::current(), self.grid.pin.grid_key()?);
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        block_in_place(|| match runtime.block_on(self.target(pinned))? {
            Target::Job(graph) => {
                let answer = |lookup: &mut Lookup| runtime.block_on(graph.answer(lookup));
                self.search(Search::new(graph.params, cores.min(graph.requests_max()), answer), None)
            }
            Target::Study(study) => {
                self.search_study(&study.manifest, study.group_and_calls(), |first, lookups| {
                    runtime.block_on(study.answer(first, lookups))
                })
            }
            Target::Folder if is_study(&self.result) => {
                self.grid.pin.demand_key()?;
                let study = read_study(&self.result, pinned)?.manifest;
                self.search_study(&study, (1, cores), |number, lookups| {
                    let sample = &study.samples[number];
                    let checker = open_sample(&self.result, sample, pinned)?;
                    let graph = LocalGraph::open(&self.result.join(sample.folder()))?;
                    Ok(graph.answer(&mut lookups[0], |shard| checker.check(shard))?)
                })
            }
            Target::Folder => {
                let checker = open_graph(&self.result, pinned, self.folders)?;
                if checker.signed_as.is_some() {
                    self.grid.pin.demand_key()?;
                }
                let graph = LocalGraph::open(&self.result)?;
                let answer = |lookup: &mut Lookup| Ok(graph.answer(lookup, |shard| checker.check(shard))?);
                self.search(Search::new(graph.params(), cores, answer), None)
            }
        })
    }

    async fn target(&self, pinned: Option<NodeId>) -> anyhow::Result<Target> {
        let name = self.result.to_str().unwrap_or_default();
        if !["job:", "study:", "https://", "http://"].iter().any(|start| name.starts_with(start)) {
            return Ok(Target::Folder);
        }
        self.grid.pin.demand_key()?;
        if let Some(job) = name.strip_prefix("job:") {
            return RemoteGraph::of_job(&self.grid.connect()?, job, pinned).await.map(Target::Job);
        }
        if let Some(study) = name.strip_prefix("study:") {
            return RemoteStudy::named(self.grid.connect()?, study, pinned).await.map(Target::Study);
        }
        let ca = self.grid.ca()?;
        Ok(match RemoteStudy::published_at(name, ca.as_deref(), pinned).await? {
            Some(study) => Target::Study(study),
            None => Target::Job(RemoteGraph::published_at(name, ca.as_deref(), pinned).await?),
        })
    }

    fn search_study(
        &self,
        study: &StudyManifest,
        (group, threads): (usize, usize),
        answer: impl Fn(usize, &mut [Lookup]) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        self.lacking.check(study)?;
        let names = Vec::from_iter(study.samples.iter().map(|sample| as_cell(&sample.name)));
        let bar = bar(" searching {bar:32.cyan/dim} {pos}/{len} samples", names.len() as u64);
        let answer = move |first: usize, lookups: &mut [Lookup]| {
            answer(first, lookups).inspect(|()| bar.set_position((first + lookups.len()) as u64))
        };
        let params = Params::from_json(&study.params)?;
        self.search(Search::across(params, names.len(), group, threads, answer), Some(&names))
    }

    /// `samples` names the results of a study. The search is dropped before anything is printed, which clears its bar.
    fn search(&self, search: Search<anyhow::Error>, samples: Option<&[String]>) -> anyhow::Result<()> {
        let k = search.params().k as usize;
        if let Some(fasta) = &self.fasta {
            let table = search.coverage(&LocalFile::inspect(fasta)?.counted(&ProgressBar::hidden()))?;
            drop(search);
            return self.print_coverage(&table, k, samples);
        }
        let stdin;
        let sequences: Vec<&str> = if self.kmers == ["-"] {
            stdin = io::read_to_string(io::stdin())?;
            let stdin = stdin.trim_start_matches('\u{feff}');
            ensure!(!stdin.starts_with('>'), "the standard input is FASTA: give it as --fasta -");
            stdin.split_whitespace().collect()
        } else {
            self.kmers.iter().map(String::as_str).collect()
        };
        let asked: usize = sequences.iter().map(|text| text.len().saturating_sub(k - 1)).sum();
        ensure!(
            samples.is_none_or(|samples| asked.saturating_mul(samples.len()) <= STUDY_COUNTS_MAX),
            "that is over {STUDY_COUNTS_MAX} counts in all samples together. Give fewer k-mers, or --fasta, which takes any amount"
        );
        let counts = search.counts(&sequences).inspect_err(|_| {
            if let Some(file) = self.kmers.iter().find(|name| Path::new(name).is_file()) {
                eprintln!(
                    "To look up the sequences in a file, give it as --fasta {}",
                    assay_program::shell_word(file)
                );
            }
        })?;
        drop(search);
        let kmers = sequences.iter().flat_map(|text| (k..=text.len()).map(|end| &text[end - k..end]));
        let rows = |result: usize| {
            kmers.clone().zip(&counts[result]).map(|(kmer, &count)| KmerCount { kmer, count })
        };
        self.print(samples, "kmer\tcount", rows, |out, KmerCount { kmer, count }| {
            writeln!(out, "{kmer}\t{count}")
        })
    }

    fn print_coverage(
        &self,
        table: &CoverageTable,
        k: usize,
        samples: Option<&[String]>,
    ) -> anyhow::Result<()> {
        let unsearched = Vec::from_iter(table.sequences().filter(|&(_, kmers)| kmers == 0));
        if let Some((first, _)) = unsearched.first() {
            let why = format!(
                "{} cannot be looked up, such as {first:?}. A sequence needs {k} letters in a row that are A, C, G or T, which a protein or \
                 a short primer lacks",
                count(unsearched.len() as u64, "sequence"),
            );
            ensure!(unsearched.len() < table.sequences().len(), why);
            eprintln!("warning: {why}");
        }
        let row = |Coverage { name, kmers, solid, median_count }| {
            SequenceFound::new(name, kmers, solid, median_count)
        };
        let (header, rows) = ("name\tkmers\tsolid\tmedian_count", |result| table.of(result).map(row));
        self.print(samples, header, rows, |out, SequenceFound { name, kmers, solid, median_count }| {
            let name = quoted_for_tsv(&as_cell(&name));
            match solid.zip(median_count) {
                Some((solid, median_count)) => writeln!(out, "{name}\t{kmers}\t{solid}\t{median_count}"),
                None => writeln!(out, "{name}\t{kmers}\tNA\tNA"),
            }
        })
    }

    /// Programs read these lines, so their tabs are not turned into aligned columns. Only a study's have the header.
    fn print<T: Serialize, Rows: Iterator<Item = T>>(
        &self,
        samples: Option<&[String]>,
        header: &str,
        rows_of: impl Fn(usize) -> Rows,
        line: impl Fn(&mut dyn Write, T) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let rows = (0..samples.map_or(1, <[String]>::len)).flat_map(|result| {
            rows_of(result).map(move |row| InSample { sample: samples.map(|names| &*names[result]), row })
        });
        let mut stdout = BufWriter::new(io::stdout().lock());
        let write = || {
            if self.output.json {
                serde_json::Serializer::new(&mut stdout).collect_seq(rows)?;
                return writeln!(stdout).and_then(|()| stdout.flush());
            }
            samples.map_or(Ok(()), |_| writeln!(stdout, "sample\t{header}"))?;
            for InSample { sample, row } in rows {
                sample.map_or(Ok(()), |sample| write!(stdout, "{}\t", quoted_for_tsv(sample)))?;
                line(&mut stdout, row)?;
            }
            stdout.flush()
        };
        unless_reader_left(write())
    }
}
