//! What a notary caches about a running job.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use assay_commitment::{PieceRef, Root};
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_protocol::AttemptId;

/// A job that was running when the notary last asked. The facts that come from the ledger never change, so they are safe
/// to cache.
pub(crate) struct RunningJob {
    pub id: JobId,
    pub pipeline: Arc<Pipeline>,
    /// The pipeline that its parts were tallied for, as they came.
    pub draft: Arc<Pipeline>,
    pub parts: Arc<Vec<PieceRef>>,
    sorted_parts: Vec<PieceRef>,
    /// The tables that each attempt has brought to this notary.
    pub table_uploads: Mutex<BTreeMap<AttemptId, Vec<Root>>>,
}

impl RunningJob {
    pub fn new(id: JobId, pipeline: Arc<Pipeline>, parts: Arc<Vec<PieceRef>>) -> Self {
        let mut sorted_parts = parts.to_vec();
        sorted_parts.sort();
        Self { id, draft: pipeline.clone(), pipeline, parts, sorted_parts, table_uploads: Mutex::default() }
    }

    pub fn drafted_as(self, draft: Arc<Pipeline>) -> Self {
        Self { draft, ..self }
    }

    /// The parts that a task of the first stage reads.
    pub fn parts_of(&self, task: TaskId) -> &[PieceRef] {
        let parts = self.pipeline.reads(task).producers;
        &self.parts[parts.start as usize..parts.end as usize]
    }

    pub fn has_part(&self, name: PieceRef) -> bool {
        self.sorted_parts.binary_search(&name).is_ok()
    }
}
