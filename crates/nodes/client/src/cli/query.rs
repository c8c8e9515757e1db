//! `assay result query`.

use std::{
    io::{self, BufWriter, Write},
    num::NonZero,
    path::{Path, PathBuf},
    thread,
};

use anyhow::ensure;
use assay_tidewater::{Coverage, LocalGraph, Lookup, Params, Search};
use indicatif::ProgressBar;
use serde::Serialize;
use tokio::{runtime::Handle, task::block_in_place};

use super::{
    connect::GridArgs,
    graphs::open_graph,
    output::{Printer, count, unless_reader_left},
};
use crate::{LocalFile, remote_graph::RemoteGraph};

#[derive(clap::Args)]
pub struct Query {
    /// A result's folder, job:ID, or a published result's URL. From a grid, only what is needed is fetched, and every
    /// count is proven against the receipt
    #[arg(value_name = "DIR|job:ID|URL")]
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
    output: Printer,
    #[command(flatten)]
    grid: GridArgs,
}

#[derive(Serialize)]
struct KmerCount<'a> {
    kmer: &'a str,
    count: u64,
}

/// A sequence with no k-mer has no figures, since 0 would say that it is absent.
#[derive(Serialize)]
struct SequenceRow {
    name: String,
    kmers: u64,
    solid: Option<u64>,
    median_count: Option<u64>,
}

impl Query {
    pub(super) fn run(self) -> anyhow::Result<()> {
        let runtime = Handle::current();
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        block_in_place(|| match runtime.block_on(self.remote())? {
            Some(graph) => self.search(graph.params, cores.min(graph.requests_max()), |lookup| {
                runtime.block_on(graph.answer(lookup))
            }),
            None => {
                let checker = open_graph(&self.result, &self.grid.pin)?;
                let graph = LocalGraph::open(&self.result)?;
                self.search(graph.params(), cores, |lookup| {
                    Ok(graph.answer(lookup, |shard| checker.check(shard))?)
                })
            }
        })
    }

    /// `None` if the result is a folder.
    async fn remote(&self) -> anyhow::Result<Option<RemoteGraph>> {
        let name = self.result.to_str().unwrap_or_default();
        let pinned = self.grid.pin.grid_key()?;
        if let Some(job) = name.strip_prefix("job:") {
            return RemoteGraph::of_job(&self.grid.connect()?, job, pinned).await.map(Some);
        }
        if !name.starts_with("https://") && !name.starts_with("http://") {
            return Ok(None);
        }
        let graph = RemoteGraph::published_at(name, self.grid.ca()?.as_deref(), pinned).await?;
        if pinned.is_none() {
            eprintln!(
                "warning: no grid key is pinned, so this server could have signed any result. Pass --grid-key."
            );
        }
        Ok(Some(graph))
    }

    fn search(
        &self,
        params: Params,
        threads: usize,
        answer: impl Fn(&mut Lookup) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let search = Search::new(params, threads, answer);
        if let Some(fasta) = &self.fasta {
            let file = LocalFile::inspect(fasta)?.counted(&ProgressBar::hidden());
            return self.print_coverage(search.coverage(&file)?, params.k);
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
        let counts = search.counts(&sequences).inspect_err(|_| {
            if let Some(file) = self.kmers.iter().find(|name| Path::new(name).is_file()) {
                eprintln!("To look up the sequences in a file, give it as --fasta {file}");
            }
        })?;
        let k = params.k as usize;
        let kmers = sequences.iter().flat_map(|text| (k..=text.len()).map(|end| &text[end - k..end]));
        let rows: Vec<_> = kmers.zip(counts).map(|(kmer, count)| KmerCount { kmer, count }).collect();
        self.print(&rows, |out, KmerCount { kmer, count }| writeln!(out, "{kmer}\t{count}"))
    }

    fn print_coverage(&self, found: Vec<Coverage>, k: u32) -> anyhow::Result<()> {
        let unsearched = Vec::from_iter(found.iter().filter(|it| it.kmers == 0));
        if let Some(first) = unsearched.first() {
            let why = format!(
                "{} cannot be looked up, such as {:?}. A sequence needs {k} letters in a row that are A, C, G or T, which a protein or \
                 a short primer lacks",
                count(unsearched.len() as u64, "sequence"),
                first.name
            );
            ensure!(unsearched.len() < found.len(), why);
            eprintln!("warning: {why}");
        }
        let rows = Vec::from_iter(found.into_iter().map(|Coverage { name, kmers, solid, median_count }| {
            let [solid, median_count] = [solid, median_count].map(|it| (kmers > 0).then_some(it));
            SequenceRow { name, kmers, solid, median_count }
        }));
        self.print(&rows, |out, SequenceRow { name, kmers, solid, median_count }| {
            match solid.zip(*median_count) {
                Some((solid, median_count)) => writeln!(out, "{name}\t{kmers}\t{solid}\t{median_count}"),
                None => writeln!(out, "{name}\t{kmers}\tNA\tNA"),
            }
        })
    }

    /// Programs read these lines, so their tabs are not turned into aligned columns.
    fn print<T: Serialize>(
        &self,
        rows: &[T],
        line: impl Fn(&mut dyn Write, &T) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        if self.output.json {
            return self.output.print(&rows, "");
        }
        let mut stdout = BufWriter::new(io::stdout().lock());
        let written = rows.iter().try_for_each(|row| line(&mut stdout, row));
        unless_reader_left(written.and_then(|()| stdout.flush()))
    }
}
