//! What a notary caches about a running job.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use assay_commitment::{Hash, PieceRef, Root};
use assay_dataflow::{JobId, Pipeline, Splits};
use assay_protocol::{AttemptId, EarlyMapper, StorageState};

use crate::error::Error;

/// A job that was running when the notary last asked. The facts that come from the ledger change only if that goes back in
/// time, so they are safe to cache until the next leader, or until a fresh answer [undoes](Self::is_undone_by) them.
pub(crate) struct RunningJob {
    pub id: JobId,
    pub pipeline: Arc<Pipeline>,
    /// The pipeline that its parts were tallied for, as they came.
    pub draft: Arc<Pipeline>,
    input: KnownInput,
    /// The hash of the pipeline and the input. A restore can reopen an upload, which may then be closed with others.
    pub plan: Hash,
    sorted_parts: Vec<PieceRef>,
    /// The parts that belong to kept inputs, each with the id that it is stored under.
    included: BTreeMap<PieceRef, JobId>,
    /// The tables that each attempt has brought to this notary.
    pub table_uploads: Mutex<BTreeMap<AttemptId, Vec<Root>>>,
}

enum KnownInput {
    /// All of an acknowledged job's.
    Closed(Arc<Splits>),
    /// The split of the mapper with this index. That is all that a notary learns of a job whose upload is still open, so
    /// it cannot take a part of the input for the whole.
    OneSplit(u32, Vec<PieceRef>),
}

impl RunningJob {
    pub fn new(
        id: JobId,
        pipeline: Arc<Pipeline>,
        draft: Arc<Pipeline>,
        splits: Arc<Splits>,
        included: &[(JobId, Arc<Vec<PieceRef>>)],
    ) -> Self {
        let mut sorted_parts = splits.parts().to_vec();
        sorted_parts.sort();
        Self {
            id,
            plan: Hash::of_value("assay closed job", &(&*pipeline, &*splits)),
            draft,
            pipeline,
            input: KnownInput::Closed(splits),
            sorted_parts,
            included: included.iter().flat_map(|(id, parts)| parts.iter().map(|&part| (part, *id))).collect(),
            table_uploads: Mutex::default(),
        }
    }

    pub fn early(id: JobId, index: u32, EarlyMapper { pipeline, draft, split }: EarlyMapper) -> Self {
        let mut sorted_parts = split.clone();
        sorted_parts.sort();
        Self {
            id,
            plan: Hash::of_value("assay early mapper", &(&*pipeline, index, &split)),
            draft,
            pipeline,
            input: KnownInput::OneSplit(index, split),
            sorted_parts,
            included: BTreeMap::new(),
            table_uploads: Mutex::default(),
        }
    }

    /// Whether the ledger has reopened this acknowledged job's upload, or closed it again in another way.
    pub fn is_undone_by(&self, state: &StorageState) -> bool {
        match state {
            StorageState::Running { pipeline, splits, .. } => {
                *pipeline != self.pipeline || !self.whole_input().is_ok_and(|ours| ours == &**splits)
            }
            StorageState::Unknown | StorageState::Uploading { .. } => true,
            StorageState::Kept { .. } | StorageState::Finalized { .. } | StorageState::Discarded => false,
        }
    }

    /// Every split of the input, once there can be no more.
    pub fn whole_input(&self) -> Result<&Splits, Error> {
        match &self.input {
            KnownInput::Closed(splits) => Ok(splits),
            KnownInput::OneSplit(..) => Err(Error::Phase { job: self.id, expected: "acknowledged" }),
        }
    }

    /// The parts that the first stage's task with this index reads.
    pub fn split(&self, task: u32) -> Result<&[PieceRef], Error> {
        let split = match &self.input {
            KnownInput::Closed(splits) => splits.get(task),
            KnownInput::OneSplit(index, split) => (*index == task).then_some(&split[..]),
        };
        split.ok_or_else(|| Error::Invalid(format!("job {} has no split {task}", self.id)))
    }

    pub fn has_part(&self, name: PieceRef) -> bool {
        self.sorted_parts.binary_search(&name).is_ok()
    }

    /// The id under which the store keeps this part or attachment.
    pub fn stored_under(&self, name: PieceRef) -> JobId {
        self.included.get(&name).copied().unwrap_or(self.id)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        4096 + 64 * self.included.len() + 2 * size_of_val(&self.sorted_parts[..])
    }
}
