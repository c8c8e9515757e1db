//! One task's output, and the set of all that are held for its job.

use std::{
    collections::HashMap,
    io,
    ops::Range,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use assay_commitment::{Extent, Hash, Piece, PieceRef, PieceTable, Root};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::PieceRange;

use super::{
    budget::{Allocation, ByteBudget},
    record::{RecordFile, RecordHeader},
};

/// An output of up to this many pieces always has its index in memory. That is about as large as the rest of it.
const PIECES_UNCOUNTED_MAX: usize = 8;
/// What an index takes for each piece.
const INDEX_ENTRY_BYTES: usize = size_of::<PieceRef>() + size_of::<(u64, OnceLock<Piece>)>();

/// Why a piece that was left out on purpose cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("piece {0} was not kept")]
pub(crate) struct NotKept(usize);

/// A task's output that this runner has on its disk, and serves.
pub struct HeldOutput {
    job: JobId,
    task: TaskId,
    made_from: Option<Hash>,
    kept: PieceRange,
    root: Root,
    file: Arc<RecordFile>,
    index: Index,
}

/// Where an output's pieces are. For a wide shuffle of small pieces, that takes far more memory than they would.
enum Index {
    InMemory {
        header: RecordHeader,
        /// Each held piece's offset in the file, and the piece itself once it has been checked.
        pieces: Vec<(u64, OnceLock<Piece>)>,
        /// For the index if it is counted, and for the pieces if they are in memory as well.
        _memory: [Option<Allocation>; 2],
    },
    /// There was no room, so the header is read from this range of the file whenever it is needed.
    OnDisk(Range<u64>),
}

/// The offset of each piece that is held. Under a layout, all have the offset that their ranges count from.
fn offsets(header: &RecordHeader, first: u64) -> impl Iterator<Item = u64> {
    header.held().iter().scan(first, |next, name| {
        Some(std::mem::replace(next, *next + if header.layout.is_some() { 0 } else { name.bytes }))
    })
}

impl HeldOutput {
    /// `known` are the pieces that were just written, if they are at hand.
    pub(super) fn new(
        header: RecordHeader,
        file: Arc<RecordFile>,
        offset: u64,
        known: Vec<Piece>,
        memory: Option<Allocation>,
        index_memory: &ByteBudget,
    ) -> Self {
        let RecordHeader { job, task, made_from, .. } = header;
        let kept = header.kept();
        file.add_output();
        let (root, count) = (header.table.root(), header.table.0.len());
        let ranges: usize = header.layout.iter().flatten().map(|ranges| size_of_val(&**ranges)).sum();
        let counted = (count > PIECES_UNCOUNTED_MAX)
            .then(|| index_memory.allocate((count * INDEX_ENTRY_BYTES + ranges) as u64));
        let index = if let Some(None) = counted {
            Index::OnDisk(offset - header.encoded_bytes()..offset)
        } else {
            let mut known = known.into_iter();
            let locate = |start| {
                let at = Extent::at(file.clone(), start);
                let stays = |piece: &Piece| memory.is_some() && piece.in_memory().is_some();
                let piece = known.next().map(|piece| if stays(&piece) { piece } else { piece.moved_to(at) });
                (start, piece.map(OnceLock::from).unwrap_or_default())
            };
            let mut pieces = Vec::with_capacity(header.held().len());
            pieces.extend(offsets(&header, offset).map(locate));
            Index::InMemory { header, pieces, _memory: [counted.flatten(), memory] }
        };
        Self { job, task, made_from, kept, root, file, index }
    }

    /// The job that it belongs to.
    pub fn job(&self) -> JobId {
        self.job
    }

    /// The task that wrote it.
    pub fn task(&self) -> TaskId {
        self.task
    }

    /// The hash of its piece table.
    pub fn root(&self) -> Root {
        self.root
    }

    /// The names of its pieces, if they are in memory.
    pub(crate) fn ready_table(&self) -> Option<&Arc<PieceTable>> {
        match &self.index {
            Index::InMemory { header, .. } => Some(&header.table),
            Index::OnDisk(_) => None,
        }
    }

    /// The names of its pieces.
    pub async fn table(self: &Arc<Self>) -> io::Result<Arc<PieceTable>> {
        match &self.index {
            Index::InMemory { header, .. } => Ok(header.table.clone()),
            Index::OnDisk(at) => {
                let (output, at) = (self.clone(), at.clone());
                Ok(tokio::task::spawn_blocking(move || output.read_header(&at)).await??.table)
            }
        }
    }

    /// The table may be signed for, so it must be that of our root.
    fn read_header(&self, at: &Range<u64>) -> io::Result<RecordHeader> {
        let header = RecordHeader::read((*self.file).as_ref(), at.clone())?;
        let another = || io::Error::new(io::ErrorKind::InvalidData, "an output's header has been replaced");
        (header.table.root() == self.root).then_some(header).ok_or_else(another)
    }

    pub(crate) fn made_from(&self) -> Option<Hash> {
        self.made_from
    }

    /// Which of its pieces are here.
    pub fn kept(&self) -> PieceRange {
        self.kept
    }

    /// The piece, if it has been checked already, so that returning it does not block.
    pub(crate) fn ready(&self, index: u32) -> Option<&Piece> {
        let Index::InMemory { pieces, .. } = &self.index else { return None };
        pieces.get(index.checked_sub(self.kept.start)? as usize)?.1.get()
    }

    /// One of its pieces, if its name fits. Unless it is [`ready`](Self::ready), this blocks while the piece is read and
    /// checked against its name.
    pub(crate) fn piece_named(
        &self,
        index: u32,
        fits: impl Fn(PieceRef) -> bool,
    ) -> io::Result<Option<Piece>> {
        let (index, is_named) =
            (index as usize, |table: &PieceTable| table.0.get(index as usize).copied().is_some_and(&fits));
        match &self.index {
            Index::InMemory { header, pieces, .. } => {
                is_named(&header.table).then(|| self.checked(header, pieces, index)).transpose()
            }
            Index::OnDisk(at) => {
                let header = self.read_header(at)?;
                let offset = self.place_of(index).and_then(|place| offsets(&header, at.end).nth(place));
                let read = || self.check(&header, index, offset);
                is_named(&header.table).then(read).transpose()
            }
        }
    }

    /// All of its pieces. It blocks while those that are not ready are read and checked.
    pub fn pieces(&self) -> io::Result<Vec<Piece>> {
        match &self.index {
            Index::InMemory { header, pieces, .. } => {
                (0..header.table.0.len()).map(|index| self.checked(header, pieces, index)).collect()
            }
            Index::OnDisk(at) => {
                let header = self.read_header(at)?;
                let mut offsets = offsets(&header, at.end);
                let read =
                    |index| self.check(&header, index, self.place_of(index).and_then(|_| offsets.next()));
                (0..header.table.0.len()).map(read).collect()
            }
        }
    }

    /// Where a piece is among those that are held.
    fn place_of(&self, index: usize) -> Option<usize> {
        index.checked_sub(self.kept.start as usize)
    }

    fn checked(
        &self,
        header: &RecordHeader,
        pieces: &[(u64, OnceLock<Piece>)],
        index: usize,
    ) -> io::Result<Piece> {
        let Some((offset, checked)) = self.place_of(index).and_then(|place| pieces.get(place)) else {
            return self.check(header, index, None);
        };
        if let Some(piece) = checked.get() {
            return Ok(piece.clone());
        }
        let piece = self.check(header, index, Some(*offset))?;
        Ok(checked.get_or_init(|| piece).clone())
    }

    /// Reads a piece, and checks it against its name. One that was omitted has no offset.
    fn check(&self, header: &RecordHeader, index: usize, offset: Option<u64>) -> io::Result<Piece> {
        let not_kept = || io::Error::new(io::ErrorKind::NotFound, NotKept(index));
        let ranges = header.layout.as_ref().and_then(|layout| layout.get(index).cloned());
        let at = Extent { ranges, ..Extent::at(self.file.clone(), offset.ok_or_else(not_kept)?) };
        Piece::verify_file(header.table.0[index], at)
    }

    /// Has its file deleted once nobody reads it, unless other outputs still share that file.
    fn retire(&self) {
        self.file.retire_output();
    }
}

/// The outputs of one job, one for each task at most. Attempts hold on to it, so whatever a kernel stores
/// after its job was forgotten is deleted as well.
pub struct JobOutputs {
    pub(super) job: JobId,
    pub(super) outputs: Mutex<HashMap<TaskId, Arc<HeldOutput>>>,
    /// The file to which its small outputs are being added, and its length.
    pub(super) log: Mutex<Option<(Arc<RecordFile>, u64)>>,
    pub(super) forgotten: AtomicBool,
}

impl JobOutputs {
    pub(super) fn new(job: JobId) -> Self {
        Self { job, outputs: Mutex::default(), log: Mutex::default(), forgotten: AtomicBool::new(false) }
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
        if self.forgotten.load(Relaxed) {
            self.outputs.get_mut().unwrap().values().for_each(|output| output.retire());
        }
    }
}
