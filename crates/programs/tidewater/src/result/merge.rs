//! Makes one result of several, without their reads.
//!
//! The shards and the summary are written by the job's own kernels. So a sum has the root that a count of all the reads
//! together would have.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    ops::Range,
    path::Path,
};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::ResultFile;
use assay_program::{Fault, Sink, Workspace};
use serde::{Deserialize, Serialize};

use super::{
    at,
    join::{Inputs, Joiner, Rows},
    machine::{Backlog, Machine, OrderedSender},
    root,
    sections::{SECTION_BYTES, Section, aligned_sections},
};
use crate::{
    Error, Params,
    format::{add, digest::Digest, spectrum::Spectrum},
    kmer::{BUCKETS, CountedKmers, Kmer},
    plan::{SHARD_FILES, SHARD_FOLDER, SPECTRUM_FILE, SUMMARY_FILE},
    stage::{
        graph::{SHARD_PIECE, ShardWriter},
        summarize::{spectrum_file, summary_file},
    },
};

/// A thread writes a whole shard. A merge makes up to this many, and more only to keep them to [`SHARD_BYTES_MAX`].
const SHARDS_USUAL: u64 = 256;
const SHARD_BYTES_MAX: u64 = 128 << 20;

/// How a k-mer's count follows from its counts in the results in which it is solid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MergeRule {
    /// Their sum. Every result must have kept all of its k-mers.
    Sum,
    /// The least of them, if it is solid in every result.
    Intersect,
    /// Its count in the first result, if it is solid in no other.
    Subtract,
}

/// Results that can be merged by a rule.
pub struct Merge {
    rule: MergeRule,
    params: Params,
    inputs: Inputs,
}

impl Merge {
    /// Reads only the results' summaries and the headers of their shards.
    ///
    /// `min_count` is raised to the least count that the rule can give, so that the summary never claims k-mers that the
    /// results had dropped.
    ///
    /// # Panics
    /// If there are no results.
    pub fn new(rule: MergeRule, results: &[impl AsRef<Path>], min_count: u64) -> Result<Self, Error> {
        let inputs = Inputs::open(results)?;
        let min_counts = inputs.params.iter().map(|params| params.min_count);
        let least_count = match rule {
            MergeRule::Sum => match results.iter().zip(min_counts).find(|&(_, min_count)| min_count > 1) {
                Some((result, min_count)) => {
                    return Err(Error::Incomplete(result.as_ref().into(), min_count));
                }
                None => 1,
            },
            MergeRule::Intersect => min_counts.min().expect("there is a result"),
            MergeRule::Subtract => inputs.params[0].min_count,
        };
        let params = Params { min_count: min_count.max(least_count), ..inputs.params[0] };
        Ok(Self { rule, params, inputs })
    }

    /// Writes the merged result's files to the empty folder `out`, and returns its root.
    pub fn write(self, machine: &Machine, out: &Path) -> Result<Hash, Error> {
        let Self { rule, params, inputs } = self;
        let pool = inputs.pool(machine)?;
        let shards = (inputs.bytes() / SECTION_BYTES).min(SHARDS_USUAL).max(inputs.bytes() / SHARD_BYTES_MAX);
        let tasks =
            aligned_sections(inputs.graphs, shards).enumerate().map(|(index, task)| Ok((index, task?)));
        at(&out.join(SHARD_FOLDER), |folder| Ok(fs::create_dir(folder)?))?;
        let worker = || {
            let mut joiner = Joiner::new(inputs.geometry);
            move |(index, (buckets, sections)), digests: &OrderedSender<Vec<u8>>| {
                let path = out.join(ResultFile::new(SHARD_FILES, index as u32, PieceRef::of(&[])).path);
                let shard = MergedShard { rule, params, buckets, path: &path };
                digests.send(shard.write(sections, &mut joiner, &pool.workspace())?);
                Ok(())
            }
        };
        let mut whole = Digest::new(0..BUCKETS);
        pool.run_in_order("merging", tasks, Backlog::DIGESTS, worker, |digest| {
            Ok(whole.absorb(&digest[..])?)
        })?;
        let write = |name, text: String| {
            at(&out.join(name), |path| Ok(fs::write(path, &text).map(|()| Hash::of(text.as_bytes()))?))
        };
        let spectrum = write(SPECTRUM_FILE, spectrum_file(&whole))?;
        let summary = write(SUMMARY_FILE, summary_file(params, &whole))?;
        Ok(root(spectrum, summary, whole.forest))
    }
}

/// A shard that is to be written.
struct MergedShard<'a> {
    rule: MergeRule,
    params: Params,
    buckets: Range<u32>,
    path: &'a Path,
}

impl MergedShard<'_> {
    /// Returns its digest.
    fn write(self, sections: Vec<Section>, joiner: &mut Joiner, room: &Workspace) -> Result<Vec<u8>, Error> {
        let Self { rule, params, buckets, path } = self;
        let file = at(path, |path| Ok(File::create(path)?))?;
        let mut output = ShardOutput { shard: BufWriter::with_capacity(64 << 10, file), digest: Vec::new() };
        let mut shard = at(path, |_| ShardWriter::start(params, buckets, &mut output, room))?;
        let mut spectrum = Spectrum::default();
        let mut totals = Totals { rule, counts: Vec::new(), previous: Vec::new() };
        let mut kept = CountedKmers::default();
        joiner.join(sections, |rows| {
            kept.clear();
            keep(rows.kmers, totals.of(&rows)?, 1, &mut kept);
            spectrum.add_all(&kept.kmers, &kept.counts)?;
            at(path, |_| {
                shard.add(rows.bucket, |[solid, _]| keep(&kept.kmers, &kept.counts, params.min_count, solid))
            })
        })?;
        at(path, |_| shard.finish()?.finish(spectrum))?;
        at(path, |_| Ok(output.shard.flush()?))?;
        Ok(output.digest)
    }
}

/// Appends the k-mers that have at least this count.
fn keep(kmers: &[Kmer], counts: &[u64], min_count: u64, to: &mut CountedKmers) {
    let mut kept = to.len();
    to.kmers.extend(kmers);
    to.counts.extend(counts);
    if counts.iter().all(|&count| count >= min_count) {
        return;
    }
    for (&kmer, &count) in kmers.iter().zip(counts) {
        to.kmers[kept] = kmer;
        to.counts[kept] = count;
        kept += usize::from(count >= min_count);
    }
    to.truncate(kept);
}

/// Applies the rule.
struct Totals {
    rule: MergeRule,
    counts: Vec<u64>,
    previous: Vec<u64>,
}

impl Totals {
    /// The merged count of each row, or 0 if the rule drops it.
    fn of(&mut self, rows: &Rows) -> Result<&[u64], Fault> {
        let Self { rule, counts, previous } = self;
        counts.clear();
        counts.resize(rows.kmers.len(), 0);
        for (result, mut column) in rows.columns().enumerate() {
            match rule {
                _ if result == 0 => column.for_each(|(row, count)| counts[row] = count),
                MergeRule::Sum => column
                    .try_for_each(|(row, count)| add(counts[row], count).map(|sum| counts[row] = sum))?,
                MergeRule::Intersect => {
                    previous.clone_from(counts);
                    counts.fill(0);
                    column.for_each(|(row, count)| counts[row] = count.min(previous[row]));
                }
                MergeRule::Subtract => column.for_each(|(row, _)| counts[row] = 0),
            }
        }
        Ok(counts)
    }
}

/// Takes the two pieces of a graph task.
struct ShardOutput {
    shard: BufWriter<File>,
    digest: Vec<u8>,
}

impl Sink for ShardOutput {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        match piece {
            SHARD_PIECE => self.shard.write_all(bytes)?,
            _ => self.digest.extend(bytes),
        }
        Ok(())
    }
}
