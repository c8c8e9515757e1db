//! `lab reads`: synthetic reads of any size, to files, pipes or standard output.

use std::{
    fmt,
    fs::{self, File},
    io,
    num::NonZero,
    ops::Range,
    path::{Path, PathBuf},
    str::FromStr,
    thread,
};

use anyhow::{Context, Result, bail, ensure};
use assay_client::cli::UsageError;
use assay_tidewater::lab::{Encoding, Shape, SyntheticReads, reads_of_busiest_bucket};

/// Which reads. The same three values give the same reads on every machine.
#[derive(Clone, Copy, clap::Args)]
pub struct Recipe {
    /// How many, as in 450M or 1.5G
    #[arg(long)]
    pub bases: BaseCount,
    /// Decides the genomes and the reads
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// genome, metagenome, hot, natural, ocean or soil
    #[arg(long, default_value = "genome")]
    pub shape: Shape,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    recipe: Recipe,
    /// A file, a named pipe, or - for standard output. Several get even shares, and are written at once. A name that
    /// ends in .gz is compressed
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    out: Vec<PathBuf>,
    /// Write FASTA, which is half the size
    #[arg(long)]
    fasta: bool,
    /// Write only the Ith of N even shares of the reads, counting from 0
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    share: WorkShare,
    /// Write only what the busiest bucket would get at a k of 31, as FASTA. With 200G, a small grid meets a large bucket
    #[arg(long, conflicts_with_all = ["share", "seed"])]
    busiest_bucket: bool,
}

/// A number of bases, written as in `450M` or `1.5G`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseCount(pub u64);

/// `I/N`: one of N even shares of some work, counting from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkShare {
    pub index: u64,
    pub of: u64,
}

pub fn run(args: &Args) -> Result<()> {
    let is_distinct = args.out.iter().enumerate().all(|(at, out)| !args.out[..at].contains(out));
    ensure!(is_distinct, UsageError("--out names one file twice".into()));
    if args.busiest_bucket {
        let [file] = &args.out[..] else { bail!(UsageError("--busiest-bucket writes one file".into())) };
        let reads = reads_of_busiest_bucket(args.recipe.shape, args.recipe.bases.0);
        return fs::write(file, reads).with_context(|| format!("cannot write {}", file.display()));
    }
    args.recipe.write(args.share, &args.out, args.fasta)
}

impl Recipe {
    pub fn reads(self) -> SyntheticReads {
        SyntheticReads::new(self.shape, self.bases.0, self.seed)
    }

    /// Splits a share of the reads evenly among `files`. Each has its own writer, so a pipe that is not read yet
    /// holds up no other.
    pub fn write(self, share: WorkShare, files: &[PathBuf], fasta: bool) -> Result<()> {
        let (reads, count) = (&self.reads(), files.len() as u64);
        let threads = thread::available_parallelism()?.get().div_ceil(files.len());
        let threads = NonZero::new(threads).expect("there is at least one core");
        thread::scope(|scope| {
            let start = |(at, file): (u64, &PathBuf)| {
                let numbers = reads.share(share.index * count + at, share.of * count);
                let (gzip, file) = (file.extension().is_some_and(|it| it == "gz"), file.clone());
                scope.spawn(move || write_file(reads, numbers, Encoding { fasta, gzip }, threads, &file))
            };
            let writers: Vec<_> = (0..).zip(files).map(start).collect();
            writers.into_iter().try_for_each(|writer| writer.join().expect("making reads cannot fail"))
        })
    }
}

fn write_file(
    reads: &SyntheticReads,
    numbers: Range<u64>,
    encoding: Encoding,
    threads: NonZero<usize>,
    path: &Path,
) -> Result<()> {
    if path == Path::new("-") {
        return match reads.write(numbers, encoding, threads, &mut io::stdout().lock()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written?),
        };
    }
    // A file that was cut short is deleted, since it would look like a valid, smaller input.
    let discard = |_: &_| _ = path.is_file().then(|| fs::remove_file(path));
    let write = |mut file| reads.write(numbers, encoding, threads, &mut file).inspect_err(discard);
    File::create(path).and_then(write).with_context(|| format!("cannot write {}", path.display()))
}

impl WorkShare {
    /// Whether this is share 0.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    pub const WHOLE: Self = Self { index: 0, of: 1 };
}

impl FromStr for WorkShare {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, of): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, of: of.parse::<u32>().ok()?.into() })
        };
        let share = text.split_once('/').and_then(parse).filter(|share| share.index < share.of);
        share.ok_or("expected I/N with I below N, such as 0/4")
    }
}

impl FromStr for BaseCount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let units = [('K', 1e3), ('M', 1e6), ('G', 1e9), ('T', 1e12)];
        let text = text.to_ascii_uppercase();
        let with_unit = units.into_iter().find_map(|(unit, size)| Some((text.strip_suffix(unit)?, size)));
        let (number, size) = with_unit.unwrap_or((&text, 1.0));
        let number = number.parse::<f64>().ok().filter(|number| number.is_finite() && *number >= 0.0);
        number
            .map(|number| Self((number * size).round() as u64))
            .ok_or("expected a number of bases, such as 450M or 1.5G")
    }
}

impl fmt::Display for BaseCount {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
