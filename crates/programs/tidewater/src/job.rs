//! A job, and which buckets each of its tasks has.
//!
//! Ranges of buckets nest: a reducer's is split among its graph tasks, or a graph task's among its reducers, and a
//! summary covers the ranges of the digests that it reads.

use std::{io, ops::Range};

use assay_dataflow::{Extra, Pipeline, TaskId, share};
use assay_program::Fault;

use crate::{
    NAME, Packing, Params, Trimming, VERSION, VERSIONS,
    format::{malformed, require},
    kmer::{BUCKETS, Geometry},
    plan::{self, GRAPH, SHUFFLE},
};

/// One job's parameters and validated pipeline. It is the [`Program`](assay_program::Program) that runners call.
pub struct KmerJob {
    pub params: Params,
    pub packing: Packing,
    pub geometry: Geometry,
    pub pipeline: Pipeline,
    /// Lets small tests have packed witnesses.
    #[cfg(test)]
    pub packs_always: bool,
}

impl KmerJob {
    pub fn new(pipeline: &Pipeline) -> Result<Self, Fault> {
        let program = &pipeline.program;
        if program.name != NAME || !VERSIONS.contains(&program.version) {
            let cause = format!("this build runs {NAME} {VERSION}, not {} {}", program.name, program.version);
            return Err(io::Error::other(cause).into());
        }
        let params = Params::from_json(&program.params).map_err(|cause| malformed(&cause.to_string()))?;
        // Release 0.8.0 runs the earlier versions, and would read its files whole, since it ignores parameters that it does not know.
        require(
            program.version == VERSION || params.trimming() == Trimming::NONE,
            "this version of the program cannot trim reads",
        )?;
        pipeline.validate().map_err(|cause| malformed(&cause.to_string()))?;
        require(plan::has_our_shape(pipeline), "the stages are not those of the Tidewater job")?;
        let packing = Packing::of(program).expect("the program and its parameters were checked");
        Ok(Self {
            params,
            packing,
            geometry: Geometry::new(params.k),
            pipeline: pipeline.clone(),
            #[cfg(test)]
            packs_always: false,
        })
    }

    pub fn reducers(&self) -> u32 {
        self.pipeline.stage(SHUFFLE).tasks
    }

    pub fn reducer_buckets(&self, reducer: u32) -> Range<u32> {
        share(reducer, self.reducers(), BUCKETS)
    }

    /// The buckets of each piece of a reducer's table that a graph task reads.
    pub fn table_pieces(&self, reducer: u32) -> impl ExactSizeIterator<Item = Range<u32>> {
        let pieces = self.pipeline.consumers(TaskId::new(SHUFFLE, reducer)).len() as u32;
        (0..pieces).map(move |piece| self.table_piece(reducer, piece))
    }

    fn table_piece(&self, reducer: u32, piece: u32) -> Range<u32> {
        let pieces = self.pipeline.consumers(TaskId::new(SHUFFLE, reducer)).len() as u32;
        let whole = self.reducer_buckets(reducer);
        let Range { start, end } = share(piece, pieces, whole.end - whole.start);
        whole.start + start..whole.start + end
    }

    /// The buckets of each piece that a graph task reads.
    pub fn graph_inputs(&self, index: u32) -> impl Iterator<Item = Range<u32>> {
        let reads = self.pipeline.reads(TaskId::new(GRAPH, index));
        reads.producers.map(move |reducer| self.table_piece(reducer, reads.piece))
    }

    pub fn graph_buckets(&self, index: u32) -> Range<u32> {
        self.graph_inputs(index).reduce(|first, last| first.start..last.end).expect("every task has an input")
    }

    /// The buckets that a graph task's or a summary's digest covers.
    pub fn digest_buckets(&self, task: TaskId) -> Range<u32> {
        if task.stage == GRAPH {
            return self.graph_buckets(task.index);
        }
        let producers = self.pipeline.producers(task);
        let ends = [producers.clone().next(), producers.last()];
        let [first, last] = ends.map(|end| self.digest_buckets(end.expect("every task has an input")));
        first.start..last.end
    }

    /// A limit on the k-mers that a task may decode, which no honest input reaches. The planner allows 64 bytes of
    /// output for each base of input, and a base makes at most two copies of a k-mer, so this is twice what is needed.
    pub fn kmers_max(&self) -> u64 {
        self.pipeline.stage(SHUFFLE).output_bytes_max / 16
    }

    pub fn is_last(&self, task: TaskId) -> bool {
        self.pipeline.consumer_stage(task.stage).is_none()
    }

    /// Whether a graph task has a piece for a [packed witness](crate::format::packed).
    pub fn may_pack(&self) -> bool {
        plan::has_packed_witnesses(&self.pipeline)
    }

    pub fn witnesses(&self) -> Witnesses {
        Witnesses::of(&self.pipeline)
    }
}

/// Which tasks write the weak k-mers for the seal to read. No result holds them, but the input's tally does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witnesses {
    /// Nothing is sealed, as in the reference.
    None,
    /// Tables and shards have seals of their own, so notaries read the solid k-mers twice.
    OfReducers,
    /// A reducer hands its weak k-mers to its graph tasks, and one seal checks what those write.
    OfGraphTasks,
}

impl Witnesses {
    pub fn of(pipeline: &Pipeline) -> Self {
        let has_witness = |stage| pipeline.stage(stage).extras.contains(&Extra::Witness);
        match (has_witness(SHUFFLE), has_witness(GRAPH)) {
            (true, _) => Self::OfReducers,
            (false, true) => Self::OfGraphTasks,
            (false, false) => Self::None,
        }
    }
}

/// The reducer whose range holds `bucket`: the inverse of [`KmerJob::reducer_buckets`].
#[inline(always)]
pub fn reducer_of(bucket: u32, reducers: u32) -> u32 {
    (((u64::from(bucket) + 1) * u64::from(reducers) - 1) / u64::from(BUCKETS)) as u32
}
