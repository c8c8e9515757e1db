//! Folds digests, in a tree. The task at its top writes the spectrum, the summary and the root.

use std::fmt::Write;

use assay_commitment::{Hash, Piece};
use assay_dataflow::TaskId;
use assay_program::{Fault, Sink};
use serde::Serialize;

use crate::{
    Params,
    format::digest::{Degrees, Digest},
    job::KmerJob,
    result,
};

pub const SPECTRUM_PIECE: u32 = 0;
pub const SUMMARY_PIECE: u32 = 1;
pub const ROOT_PIECE: u32 = 2;

pub fn run(job: &KmerJob, task: TaskId, digests: &[Piece], output: &mut dyn Sink) -> Result<(), Fault> {
    let mut whole = Digest::new(job.digest_buckets(task));
    digests.iter().try_for_each(|digest| whole.absorb(digest.reader()))?;
    if !job.is_last(task) {
        return output.write(0, &whole.encode());
    }
    let (spectrum, summary) = (spectrum_file(&whole), summary_file(job.params, &whole));
    output.write(SPECTRUM_PIECE, spectrum.as_bytes())?;
    output.write(SUMMARY_PIECE, summary.as_bytes())?;
    let [spectrum, summary] = [spectrum, summary].map(|file| Hash::of(file.as_bytes()));
    output.write(ROOT_PIECE, &result::root(spectrum, summary, whole.forest).0)
}

/// Each count, and how many k-mers have it. Only false input has an odd number of halves, and rounding up keeps such a
/// lie from vanishing.
fn lines(digest: &Digest) -> impl Iterator<Item = (u64, u64)> {
    digest.spectrum.lines().map(|(count, halves)| (count, halves.div_ceil(2)))
}

pub fn spectrum_file(digest: &Digest) -> String {
    lines(digest).fold(String::new(), |mut text, (count, kmers)| {
        writeln!(text, "{count} {kmers}").expect("a string takes any text");
        text
    })
}

/// The fields of `summary.json`, in order.
#[derive(Serialize)]
struct SummaryFile {
    k: u32,
    min_count: u64,
    kmers_total: u128,
    kmers_distinct: u128,
    kmers_solid: u128,
    max_count: u64,
    junctions: u128,
    overlaps: u128,
    degrees: Degrees,
}

pub fn summary_file(Params { k, min_count, .. }: Params, digest: &Digest) -> String {
    let total = |weight: &dyn Fn(u64) -> u64| {
        let terms = lines(digest).map(|(count, kmers)| u128::from(weight(count)) * u128::from(kmers));
        terms.fold(0, u128::saturating_add)
    };
    let summary = SummaryFile {
        k,
        min_count,
        kmers_total: total(&|count| count),
        kmers_distinct: total(&|_| 1),
        kmers_solid: total(&|count| (count >= min_count).into()),
        max_count: lines(digest).last().map_or(0, |(count, _)| count),
        junctions: digest.degrees.as_flattened().iter().copied().map(u128::from).sum(),
        overlaps: digest.overlaps.into(),
        degrees: digest.degrees,
    };
    serde_json::to_string(&summary).expect("numbers always serialize") + "\n"
}
