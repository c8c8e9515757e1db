//! An output while its kernel writes it: thousands of pieces, appended to in any order.
//!
//! Each piece has a buffer. When together they grow too large, all are emptied into one scratch file, from
//! which the pieces are put in order at the end. Bytes are hashed before they touch the disk, so a disk that
//! changes them can lose the output, but cannot make us sign a wrong root.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    ops::Range,
    sync::Arc,
};

use assay_commit::{Hash, Piece, PieceRef, PieceTable};
use assay_dataflow::TaskId;
use assay_kernel::{Fault, Sink};
use tokio_util::sync::CancellationToken;

use super::{Output, Rack, Shelf, WRITE_BYTES, budget::Lease, record::Label};

pub struct Draft<'a> {
    shelf: &'a Shelf,
    stopped: &'a CancellationToken,
    buffers: Vec<Vec<u8>>,
    bytes: u64,
    bytes_max: u64,
    /// When `bytes` passes this, it is time to look up from copying.
    next_stop: u64,
    spill: Option<Spill>,
    fault: Option<Fault>,
}

struct Spill {
    file: BufWriter<File>,
    bytes: u64,
    lease: Lease,
    pieces: Vec<Spilled>,
}

#[derive(Clone, Default)]
struct Spilled {
    hasher: blake3::Hasher,
    runs: Vec<Range<u64>>,
}

/// How often a kernel learns that its attempt was ended.
const STOP_CHECK_BYTES: u64 = 256 << 10;

impl<'a> Draft<'a> {
    pub fn new(shelf: &'a Shelf, pieces: u32, bytes_max: u64, stopped: &'a CancellationToken) -> Self {
        let buffers = vec![Vec::new(); pieces as usize];
        Self { shelf, stopped, buffers, bytes: 0, bytes_max, next_stop: 0, spill: None, fault: None }
    }

    /// The first write that was refused.
    pub fn fault(&mut self) -> Option<Fault> {
        self.fault.take()
    }

    pub fn shelve(mut self, rack: &Rack, task: TaskId, made_from: Hash) -> io::Result<Arc<Output>> {
        let shelf = self.shelf;
        if self.spill.is_none() {
            let pieces = self.buffers.into_iter().map(|buffer| Piece::from_bytes(buffer.into_boxed_slice()));
            return shelf.put(rack, task, Some(made_from), pieces.collect());
        }
        self.empty_buffers()?;
        let Spill { file, pieces, lease: _lease, .. } = self.spill.expect("it has spilled");
        let name = |Spilled { hasher, .. }: &Spilled| PieceRef {
            hash: hasher.finalize().into(),
            bytes: hasher.count(),
        };
        let table = Arc::new(PieceTable(pieces.iter().map(name).collect()));
        let label = Label { job: rack.job, task, made_from: Some(made_from), table, omitted: 0 };

        let (mut from, mut window) = (file.into_inner()?, vec![0; WRITE_BYTES]);
        let put_in_order = |to: &mut dyn Write| {
            for run in pieces.iter().flat_map(|piece| &piece.runs) {
                from.seek(SeekFrom::Start(run.start))?;
                for start in run.clone().step_by(WRITE_BYTES) {
                    let window = &mut window[..(run.end - start).min(WRITE_BYTES as u64) as usize];
                    from.read_exact(window).and_then(|()| to.write_all(window))?;
                }
            }
            Ok(())
        };
        let (file, offset) = shelf.write(rack, &label, put_in_order)?;
        Ok(rack.insert(Output::new(label, file, offset, Vec::new(), None)))
    }

    #[cold]
    fn look_up(&mut self) -> Result<(), Fault> {
        if self.bytes > self.bytes_max {
            return Err(Fault::Rejected(format!("the task wrote more than its {} bytes", self.bytes_max)));
        }
        if self.stopped.is_cancelled() {
            return Err(io::Error::other("the attempt was ended").into());
        }
        if self.bytes - self.spill.as_ref().map_or(0, |spill| spill.bytes) > self.shelf.sink_bytes() {
            self.empty_buffers()?;
        }
        self.next_stop = self.bytes_max.min(self.bytes + STOP_CHECK_BYTES.min(self.shelf.sink_bytes()));
        Ok(())
    }

    fn empty_buffers(&mut self) -> io::Result<()> {
        let spill = match &mut self.spill {
            Some(spill) => spill,
            None => self.spill.insert(Spill {
                file: BufWriter::with_capacity(WRITE_BYTES, tempfile::tempfile_in(self.shelf.scratch())?),
                bytes: 0,
                lease: self.shelf.lease_disk(0)?,
                pieces: vec![Spilled::default(); self.buffers.len()],
            }),
        };
        spill.lease.absorb(self.shelf.lease_disk(self.bytes - spill.bytes)?);
        for (buffer, piece) in self.buffers.iter_mut().zip(&mut spill.pieces) {
            let buffer = std::mem::take(buffer);
            if !buffer.is_empty() {
                piece.hasher.update(&buffer);
                spill.file.write_all(&buffer)?;
                piece.runs.push(spill.bytes..spill.bytes + buffer.len() as u64);
                spill.bytes += buffer.len() as u64;
            }
        }
        Ok(())
    }

    /// Keeps the fault, and gives the kernel one of the same kind to return.
    #[cold]
    fn refuse(&mut self, fault: Fault) -> Fault {
        match self.fault.get_or_insert(fault) {
            Fault::Rejected(why) => Fault::Rejected(why.clone()),
            Fault::Local(error) => Fault::Local(error.kind().into()),
        }
    }
}

impl Sink for Draft<'_> {
    fn is_wanted(&self) -> bool {
        !self.stopped.is_cancelled()
    }

    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        if self.fault.is_some() || piece as usize >= self.buffers.len() {
            return Err(self.refuse(Fault::Rejected(format!("the task has no piece {piece} to write to"))));
        }
        self.buffers[piece as usize].extend_from_slice(bytes);
        self.bytes += bytes.len() as u64;
        if self.bytes > self.next_stop {
            self.look_up().map_err(|fault| self.refuse(fault))?;
        }
        Ok(())
    }
}
