//! One task's output, and the set of all that are held for its job.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use assay_commitment::{Extent, Hash, Piece, PieceRef, PieceTable, Root};
use assay_dataflow::{JobId, TaskId};

use super::{
    budget::Allocation,
    record::{RecordFile, RecordHeader},
};

/// A task's output that this runner has on its disk, and serves.
pub struct HeldOutput {
    header: RecordHeader,
    root: Root,
    file: Arc<RecordFile>,
    /// Each piece's offset in the file, and the piece itself once it has been checked. Under a layout, all have the offset
    /// that their ranges count from.
    pieces: Vec<(u64, OnceLock<Piece>)>,
    /// Present if the pieces are in memory as well.
    _memory: Option<Allocation>,
}

impl HeldOutput {
    /// `known` are the pieces that were just written, if they are at hand.
    pub(super) fn new(
        header: RecordHeader,
        file: Arc<RecordFile>,
        mut offset: u64,
        known: Vec<Piece>,
        memory: Option<Allocation>,
    ) -> Self {
        let mut known = known.into_iter();
        let locate = |name: &PieceRef| {
            let at = Extent::at(file.clone(), offset);
            offset += if header.layout.is_some() { 0 } else { name.bytes };
            let start = at.offset;
            let stays = |piece: &Piece| memory.is_some() && piece.in_memory().is_some();
            let piece = known.next().map(|piece| if stays(&piece) { piece } else { piece.moved_to(at) });
            (start, piece.map(OnceLock::from).unwrap_or_default())
        };
        let pieces = header.held().iter().map(locate).collect();
        Self { root: header.table.root(), header, file, pieces, _memory: memory }
    }

    /// The job that it belongs to.
    pub fn job(&self) -> JobId {
        self.header.job
    }

    /// The task that wrote it.
    pub fn task(&self) -> TaskId {
        self.header.task
    }

    /// The hash of its piece table.
    pub fn root(&self) -> Root {
        self.root
    }

    /// The names of its pieces.
    pub fn table(&self) -> &Arc<PieceTable> {
        &self.header.table
    }

    pub(crate) fn made_from(&self) -> Option<Hash> {
        self.header.made_from
    }

    pub(super) fn omitted(&self) -> usize {
        self.header.omitted
    }

    pub(crate) fn has(&self, index: u32, name: PieceRef) -> bool {
        self.header.table.0.get(index as usize) == Some(&name)
    }

    /// The piece, if it has been checked already, so that returning it does not block.
    pub(crate) fn ready(&self, index: u32) -> Option<&Piece> {
        self.pieces.get(index as usize)?.1.get()
    }

    /// One of its pieces. The first time after a restart, this blocks while the piece is read and checked against its
    /// name.
    pub fn piece(&self, index: u32) -> io::Result<Piece> {
        let not_kept = || io::Error::new(io::ErrorKind::NotFound, format!("piece {index} was not kept"));
        let (offset, checked) = self.pieces.get(index as usize).ok_or_else(not_kept)?;
        if let Some(piece) = checked.get() {
            return Ok(piece.clone());
        }
        let ranges = self.header.layout.as_ref().and_then(|layout| layout.get(index as usize).cloned());
        let at = Extent { ranges, ..Extent::at(self.file.clone(), *offset) };
        let piece = Piece::verify_file(self.header.table.0[index as usize], at)?;
        Ok(checked.get_or_init(|| piece).clone())
    }

    /// All of its pieces. Blocks like [`piece`](Self::piece).
    pub fn pieces(&self) -> io::Result<Vec<Piece>> {
        (0..self.header.table.0.len() as u32).map(|index| self.piece(index)).collect()
    }

    /// Has its file deleted once nobody reads it, unless other outputs share that file.
    fn retire(&self) {
        if !self.file.is_log() {
            self.file.delete_on_drop();
        }
    }
}

/// The outputs of one job, one for each task at most. Attempts hold on to it, so whatever a kernel stores
/// after its job was forgotten is deleted as well.
pub struct JobOutputs {
    pub(super) job: JobId,
    pub(super) outputs: Mutex<HashMap<TaskId, Arc<HeldOutput>>>,
    pub(super) logs: Mutex<Logs>,
    pub(super) forgotten: AtomicBool,
}

/// The files in which a job's small outputs are kept.
#[derive(Default)]
pub(super) struct Logs {
    pub all: Vec<Arc<RecordFile>>,
    /// The log being added to, and its length.
    pub open: Option<(Arc<RecordFile>, u64)>,
}

impl JobOutputs {
    pub(super) fn new(job: JobId) -> Self {
        Self { job, outputs: Mutex::default(), logs: Mutex::default(), forgotten: AtomicBool::new(false) }
    }

    pub fn get(&self, task: TaskId) -> Option<Arc<HeldOutput>> {
        self.outputs.lock().unwrap().get(&task).cloned()
    }

    pub(super) fn insert(&self, output: HeldOutput) -> Arc<HeldOutput> {
        let output = Arc::new(output);
        let replaced = self.outputs.lock().unwrap().insert(output.task(), output.clone());
        replaced.inspect(|replaced| replaced.retire());
        output
    }

    /// Like [`insert`](Self::insert), but it displaces no output with another root than `superseded` or its own.
    pub(super) fn insert_over(
        &self,
        superseded: Option<Root>,
        output: HeldOutput,
    ) -> Option<Arc<HeldOutput>> {
        let (output, mut outputs) = (Arc::new(output), self.outputs.lock().unwrap());
        let is_kept = |held: &Arc<HeldOutput>| held.root != output.root && Some(held.root) != superseded;
        if outputs.get(&output.task()).is_some_and(is_kept) {
            output.retire();
            return None;
        }
        let replaced = outputs.insert(output.task(), output.clone());
        drop(outputs);
        replaced.inspect(|replaced| replaced.retire());
        Some(output)
    }

    pub(super) fn remove(&self, output: &Arc<HeldOutput>) -> bool {
        let mut outputs = self.outputs.lock().unwrap();
        let is_current = outputs.get(&output.task()).is_some_and(|current| Arc::ptr_eq(current, output));
        if is_current {
            outputs.remove(&output.task());
            output.retire();
        }
        is_current
    }
}

impl Drop for JobOutputs {
    fn drop(&mut self) {
        let outputs = self.outputs.get_mut().unwrap();
        if self.forgotten.load(Relaxed) || outputs.is_empty() {
            outputs.values().for_each(|output| output.retire());
            self.logs.get_mut().unwrap().all.iter().for_each(|log| log.delete_on_drop());
        }
    }
}
