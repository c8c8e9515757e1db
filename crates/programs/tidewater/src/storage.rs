//! What a k-mer job asks of the store: room for its result, and inputs that were kept by earlier jobs.

use assay_dataflow::{Pipeline, ProgramRef, ResultSize};

use crate::{Packing, Params, plan::GRAPH};

/// The result of reads that share no k-mer, with every k-mer kept, as a share of their packed size (`journal/grants.md`).
const DENSEST_PERCENT_OF_INPUT: u64 = 400;
/// Up to this k, unrelated k-mers often overlap by chance, and a graph with many branches takes three times the room.
const BRANCHING_K_MAX: u32 = 17;
/// What a small result takes beyond its share.
const FIXED_BYTES: u64 = 512 << 10;
/// It covers a shard's header. A job of very many small shards then has room for each without asking the ledger.
const BYTES_PER_SHARD: u64 = 16 << 10;

/// The largest result that ordinary reads can have: each solid k-mer is in them at least `min_count` times.
pub fn result_size(draft: &Pipeline) -> ResultSize {
    let Params { k, min_count, .. } = Params::from_json(&draft.program.params).unwrap_or_default();
    let densest = DENSEST_PERCENT_OF_INPUT * if k <= BRANCHING_K_MAX { 3 } else { 1 };
    let shards = draft.stages.get(usize::from(GRAPH)).map_or(0, |stage| stage.tasks);
    ResultSize::Estimated {
        bytes: FIXED_BYTES + u64::from(shards) * BYTES_PER_SHARD,
        percent_of_input: densest.div_ceil(min_count) as u32,
    }
}

/// Whether `reader` gets the result of the original files from parts that were `packed_by` another job.
pub fn can_read(reader: &ProgramRef, packed_by: &ProgramRef) -> Result<(), String> {
    let packing = Packing::of(packed_by).ok_or("it was cut for a pipeline, and not packed for counting")?;
    let params = Params::from_json(&reader.params).map_err(|bad| bad.to_string())?;
    packing.serves(&params).map_err(|wrong| wrong.to_string())?;
    if reader.version > packing.version_max() {
        return Err(format!("only version {} of the program reads its parts", packing.version_max()));
    }
    if reader.version < packing.version_min() {
        return Err(format!(
            "its parts need version {} of the program, and this job has version {}. Upgrade assay, or if the job also reads a \
             dataset of an earlier release, upload that one's files again",
            packing.version_min(),
            reader.version
        ));
    }
    Ok(())
}
