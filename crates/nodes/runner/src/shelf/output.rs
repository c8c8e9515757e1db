//! One task's output, and the rack of all that is held for its job.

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
    budget::Lease,
    record::{Label, ShelfFile},
};

/// An output on the shelf.
pub struct Output {
    label: Label,
    root: Root,
    file: Arc<ShelfFile>,
    /// Each piece's offset in the file, and the piece itself once it has been checked. Under a layout, all have the offset
    /// that their ranges count from.
    pieces: Vec<(u64, OnceLock<Piece>)>,
    /// Present if the pieces are in memory as well.
    _memory: Option<Lease>,
}

impl Output {
    /// `known` are the pieces that were just written, if they are at hand.
    pub(super) fn new(
        label: Label,
        file: Arc<ShelfFile>,
        mut offset: u64,
        known: Vec<Piece>,
        memory: Option<Lease>,
    ) -> Self {
        let mut known = known.into_iter();
        let locate = |name: &PieceRef| {
            let at = Extent::at(file.clone(), offset);
            offset += if label.layout.is_some() { 0 } else { name.bytes };
            let start = at.offset;
            let stays = |piece: &Piece| memory.is_some() && piece.in_memory().is_some();
            let piece = known.next().map(|piece| if stays(&piece) { piece } else { piece.moved_to(at) });
            (start, piece.map(OnceLock::from).unwrap_or_default())
        };
        let pieces = label.held().iter().map(locate).collect();
        Self { root: label.table.root(), label, file, pieces, _memory: memory }
    }

    pub fn job(&self) -> JobId {
        self.label.job
    }

    pub fn task(&self) -> TaskId {
        self.label.task
    }

    pub fn root(&self) -> Root {
        self.root
    }

    pub fn table(&self) -> &Arc<PieceTable> {
        &self.label.table
    }

    pub(crate) fn made_from(&self) -> Option<Hash> {
        self.label.made_from
    }

    pub(super) fn omitted(&self) -> usize {
        self.label.omitted
    }

    pub(crate) fn has(&self, index: u32, name: PieceRef) -> bool {
        self.label.table.0.get(index as usize) == Some(&name)
    }

    /// The piece, if having it takes no reading.
    pub(crate) fn ready(&self, index: u32) -> Option<&Piece> {
        self.pieces.get(index as usize)?.1.get()
    }

    /// Blocks while a piece is read for the first time.
    pub fn piece(&self, index: u32) -> io::Result<Piece> {
        let not_kept = || io::Error::new(io::ErrorKind::NotFound, format!("piece {index} was not kept"));
        let (offset, checked) = self.pieces.get(index as usize).ok_or_else(not_kept)?;
        if let Some(piece) = checked.get() {
            return Ok(piece.clone());
        }
        let ranges = self.label.layout.as_ref().and_then(|layout| layout.get(index as usize).cloned());
        let at = Extent { ranges, ..Extent::at(self.file.clone(), *offset) };
        let piece = Piece::verify_file(self.label.table.0[index as usize], at)?;
        Ok(checked.get_or_init(|| piece).clone())
    }

    /// Blocks like [`piece`](Self::piece).
    pub fn pieces(&self) -> io::Result<Vec<Piece>> {
        (0..self.label.table.0.len() as u32).map(|index| self.piece(index)).collect()
    }

    fn retire(&self) {
        if !self.file.is_log() {
            self.file.condemn();
        }
    }
}

/// The outputs of one job, one for each task at most. Attempts hold on to it, so whatever a kernel shelves
/// after its job was forgotten is deleted as well.
pub struct Rack {
    pub(super) job: JobId,
    pub(super) outputs: Mutex<HashMap<TaskId, Arc<Output>>>,
    pub(super) logs: Mutex<Logs>,
    pub(super) forgotten: AtomicBool,
}

#[derive(Default)]
pub(super) struct Logs {
    pub all: Vec<Arc<ShelfFile>>,
    /// The log being added to, and its length.
    pub open: Option<(Arc<ShelfFile>, u64)>,
}

impl Rack {
    pub(super) fn new(job: JobId) -> Self {
        Self { job, outputs: Mutex::default(), logs: Mutex::default(), forgotten: AtomicBool::new(false) }
    }

    pub fn get(&self, task: TaskId) -> Option<Arc<Output>> {
        self.outputs.lock().unwrap().get(&task).cloned()
    }

    pub(super) fn insert(&self, output: Output) -> Arc<Output> {
        let output = Arc::new(output);
        let replaced = self.outputs.lock().unwrap().insert(output.task(), output.clone());
        replaced.inspect(|replaced| replaced.retire());
        output
    }

    pub(super) fn remove(&self, output: &Arc<Output>) -> bool {
        let mut outputs = self.outputs.lock().unwrap();
        let is_current = outputs.get(&output.task()).is_some_and(|current| Arc::ptr_eq(current, output));
        if is_current {
            outputs.remove(&output.task());
            output.retire();
        }
        is_current
    }
}

impl Drop for Rack {
    fn drop(&mut self) {
        let outputs = self.outputs.get_mut().unwrap();
        if self.forgotten.load(Relaxed) || outputs.is_empty() {
            outputs.values().for_each(|output| output.retire());
            self.logs.get_mut().unwrap().all.iter().for_each(|log| log.condemn());
        }
    }
}
