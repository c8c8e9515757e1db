//! Distances between all samples, from the k-mers that they share.
//!
//! A k-mer is *kept* if its hash lies in the lowest 1/`scale` of the range, so every sample keeps the same k-mers. This
//! is known as FracMinHash.
//!
//! | Stage | Writes | Its seal |
//! |---|---|---|
//! | [`sketch`] | how often each sample has each kept k-mer, shuffled by k-mer | leaves it to the next |
//! | [`merge`] | the same, sorted and added up | tallies it against the reads |
//! | [`compare`] | for each two samples, how many of the task's k-mers both have | Freivalds' test |
//! | [`report`] | the sums of those, and the distances, as text | writes it again |

mod pairs;
mod sketches;

use assay_sdk::{Result, Task};

use crate::{pairs::*, sketches::*};

assay_sdk::kernels!(sketch, merge, compare, report, sketch_half, compare_every_kmer);
assay_sdk::seals!(sketch_implies, merge_implies, merge_tally, compare_check, report_check);

/// One number from the pipeline's `params`.
fn setting(task: &Task, name: &str, allowed: std::ops::RangeInclusive<u64>) -> Result<u64> {
    let params = task.params();
    let value =
        params.split_whitespace().find_map(|word| word.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
    let wrong =
        || format!("params must have {name}=N, with N from {} to {}", allowed.start(), allowed.end()).into();
    value.filter(|value| allowed.contains(value)).ok_or_else(wrong)
}
