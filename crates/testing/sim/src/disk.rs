//! What a runner keeps, within its limit.

use std::collections::{BTreeMap, BTreeSet};

use assay_commitment::Root;
use assay_dataflow::{JobId, TaskId};
use assay_protocol::{AttemptId, Holding, PieceRange};

use crate::reader::PieceName;

type OutputKey = (JobId, TaskId);

/// Outputs and the inputs of running attempts must fit. The inputs of ended attempts stay only
/// while there is room. An output that an attempt reads where it lies keeps its room until that ends, even once it is discarded.
#[derive(Default)]
pub(crate) struct SimDisk {
    outputs: BTreeMap<OutputKey, (Root, PieceRange, u64)>,
    kept_inputs: BTreeMap<OutputKey, (Vec<Option<PieceName>>, u64)>,
    readers: BTreeMap<OutputKey, BTreeSet<AttemptId>>,
    /// The readers and the size of each discarded output that is still open.
    still_open: Vec<(BTreeSet<AttemptId>, u64)>,
    claimed_bytes: u64,
    kept_bytes: u64,
}

impl SimDisk {
    /// Makes room for this many bytes, and says whether it could.
    pub fn claim(&mut self, bytes: u64, limit: u64) -> bool {
        if self.claimed_bytes + bytes > limit {
            return false;
        }
        self.claimed_bytes += bytes;
        while self.claimed_bytes + self.kept_bytes > limit {
            let kept = self.kept_inputs.pop_first().map(|(_, (_, bytes))| bytes);
            self.kept_bytes -= kept.unwrap_or(0);
        }
        true
    }

    pub fn release(&mut self, bytes: u64) {
        self.claimed_bytes -= bytes;
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.claimed_bytes
    }

    /// Holds an output in place of any other of its task. There must be room for it.
    pub fn put(&mut self, key: OutputKey, root: Root, kept: PieceRange, bytes: u64, limit: u64) {
        self.discard(key);
        assert!(self.claim(bytes, limit), "an output was made without room for it");
        self.outputs.insert(key, (root, kept, bytes));
    }

    pub fn output(&self, key: OutputKey) -> Option<Root> {
        self.outputs.get(&key).map(|&(root, ..)| root)
    }

    /// The output's root, if these of its pieces are here.
    pub fn output_with(&self, key: OutputKey, pieces: PieceRange) -> Option<Root> {
        self.outputs.get(&key).filter(|(_, kept, _)| kept.covers(pieces)).map(|&(root, ..)| root)
    }

    pub fn holdings(&self) -> Vec<Holding> {
        let is_split = |(_, task): &OutputKey, pieces: &[_]| task.stage == 0 && !pieces.contains(&None);
        let splits = self.kept_inputs.iter().filter(|(key, (pieces, _))| is_split(key, pieces));
        let outputs =
            self.outputs.iter().map(|(&(job, task), &(root, kept, _))| Holding { job, task, root, kept });
        splits.map(|(&(job, task), _)| Holding::of_split(job, task.index)).chain(outputs).collect()
    }

    pub fn discard(&mut self, key: OutputKey) {
        let bytes = self.outputs.remove(&key).map_or(0, |(.., bytes)| bytes);
        match self.readers.remove(&key) {
            Some(readers) => self.still_open.push((readers, bytes)),
            None => self.claimed_bytes -= bytes,
        }
    }

    pub fn open(&mut self, key: OutputKey, reader: AttemptId) {
        self.readers.entry(key).or_default().insert(reader);
    }

    /// Closes all the outputs that an attempt has opened.
    pub fn close(&mut self, reader: AttemptId) {
        let is_last = |readers: &mut BTreeSet<_>| readers.remove(&reader) && readers.is_empty();
        self.readers.retain(|_, readers| !is_last(readers));
        let closed = self.still_open.extract_if(.., |(readers, _)| is_last(readers));
        self.claimed_bytes -= closed.map(|(_, bytes)| bytes).sum::<u64>();
    }

    /// Keeps the pieces that were fetched for a task. Their bytes must have just been released.
    pub fn keep_inputs(&mut self, key: OutputKey, pieces: Vec<Option<PieceName>>, bytes: u64) {
        self.take_inputs(key);
        self.kept_inputs.insert(key, (pieces, bytes));
        self.kept_bytes += bytes;
    }

    pub fn kept_inputs(&self, key: OutputKey) -> Option<&[Option<PieceName>]> {
        self.kept_inputs.get(&key).map(|(pieces, _)| pieces.as_slice())
    }

    pub fn take_inputs(&mut self, key: OutputKey) -> Option<(Vec<Option<PieceName>>, u64)> {
        self.kept_inputs.remove(&key).inspect(|(_, bytes)| self.kept_bytes -= bytes)
    }

    /// A notary's kept inputs do not outlive its process.
    pub fn drop_inputs(&mut self) {
        (self.kept_inputs, self.kept_bytes) = Default::default();
    }

    pub fn forget(&mut self, job: JobId) {
        let keys = self.outputs.keys().chain(self.kept_inputs.keys()).filter(|key| key.0 == job);
        for key in keys.copied().collect::<Vec<_>>() {
            self.discard(key);
            self.take_inputs(key);
        }
    }
}
