//! The options that `job submit` shares with the other commands that read an input.

use std::{num::NonZero, path::PathBuf};

use assay_api::Submission;
use assay_dataflow::JobId;
use assay_tidewater::{Params, Trimming};

use super::UsageError;
use crate::{GroupReads, InputCommand, LocalFile, ReadOptions, input::Waivers, repeats};

#[derive(clap::Args)]
pub struct ReadArgs {
    /// How many threads read the files [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Leave the files' SHA-256 out of the receipt. That is faster for one huge file, which only one core can hash
    // It saves about 0.7 ns a base, for an upload that the client's CPU limits. It is off because a receipt without checksums
    // cannot be matched to its files (`journal/seal-loops.md`).
    #[arg(long)]
    no_checksums: bool,
    /// Where reads wait while they are grouped, which makes them smaller to send. It takes a seventh of the size of plain FASTQ,
    /// or else as much as is free [default: $TMPDIR, or /var/tmp, or the current folder if only that has the room]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Send the reads in their files' order. That needs no scratch space and less CPU, but sends two to four times the bytes
    // It is off because the client sends reads plain by itself whenever grouping would leave the grid idle. It is for comparisons, and
    // for a machine whose memory is short (`journal/grouping.md`).
    #[arg(long, conflicts_with = "scratch")]
    no_grouping: bool,
    #[command(flatten)]
    pub(super) repeats: RepeatArgs,
}

impl ReadArgs {
    pub fn options(&self) -> ReadOptions {
        let threads = super::threads::count(self.threads);
        let grouping = if self.no_grouping { GroupReads::No } else { GroupReads::Yes };
        let grouping = self.scratch.clone().map_or(grouping, GroupReads::In);
        ReadOptions {
            threads,
            checksums: !self.no_checksums,
            allow_repeats: self.repeats.allow_repeats,
            grouping,
            stated: Default::default(),
        }
    }
}

#[derive(clap::Args)]
pub struct CommandArgs {
    /// Run this program, with no shell, and read its output after FILES. Nothing counts unless it exits with 0. May be repeated
    #[arg(long, value_name = "'TOOL ARGS'")]
    from_command: Vec<String>,
    #[command(flatten)]
    pub(super) waivers: Waivers,
}

impl CommandArgs {
    /// It is not left to clap, whose errors would show the arguments.
    pub fn parse(&self) -> Result<Vec<InputCommand>, UsageError> {
        self.from_command.iter().map(|line| InputCommand::parse(line).map_err(UsageError)).collect()
    }
}

#[derive(clap::Args)]
pub struct RepeatArgs {
    /// Count a file each time that it is given. Without this, a file that is given twice is refused
    #[arg(long)]
    pub allow_repeats: bool,
}

impl RepeatArgs {
    pub fn check(&self, files: &[LocalFile]) -> anyhow::Result<()> {
        if self.allow_repeats { Ok(()) } else { repeats::check_paths(files) }
    }
}

#[derive(clap::Args)]
pub struct KmerArgs {
    /// The length of a k-mer: odd, from 11 to 31
    #[arg(short, long, default_value_t = Params::default().k)]
    k: u32,
    /// Leave k-mers seen less often than this out of the graph
    #[arg(long, value_name = "M", default_value_t = Params::default().min_count)]
    min_count: u64,
    /// Count a base of a lower quality as N. Bases without qualities, as in FASTA, are all kept
    #[arg(long, value_name = "Q", default_value_t = Params::default().min_quality)]
    min_quality: u8,
    /// For --min-quality: whether the files are in Phred+33 or Phred+64 [default: 33, and a file that could be either is refused]
    #[arg(long, value_name = "33|64", requires = "min_quality")]
    quality_offset: Option<u8>,
    /// Cut each read of up to 1,000 bases where it runs into one of Illumina's or MGI's adapters
    // Both remove k-mers that are in no genome. They are off because they change the root, which programs compare with other counters'.
    // Turn them on for raw short reads (`journal/read-trimming.md`).
    #[arg(long)]
    trim_adapters: bool,
    /// Cut off a tail of 10 or more G, which NextSeq and NovaSeq read where there is no signal
    #[arg(long)]
    trim_tails: bool,
}

impl KmerArgs {
    pub fn params(&self) -> Result<Params, UsageError> {
        Params::new(self.k, self.min_count)
            .and_then(|params| params.with_min_quality(self.min_quality))
            .and_then(|params| params.with_quality_offset(self.quality_offset))
            .map(|params| {
                params.with_trimming(Trimming { adapters: self.trim_adapters, tails: self.trim_tails })
            })
            .map_err(|bad| UsageError(bad.to_string()))
    }
}

/// The grid would refuse a bad name too, but only after the whole upload.
pub(super) fn parse_name(text: &str) -> Result<String, String> {
    if JobId::parse_whole(text).is_some() {
        return Err("16 hexadecimal digits would be taken for a job's id; add a word".into());
    }
    let bytes_max = Submission::NAME_BYTES_MAX;
    let is_valid = (1..=bytes_max).contains(&text.len()) && !text.contains(char::is_control);
    is_valid.then(|| text.into()).ok_or_else(|| format!("give 1 to {bytes_max} bytes of printable text"))
}
