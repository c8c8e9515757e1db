//! An output while its kernel writes it: thousands of pieces, appended to in any order.
//!
//! Each piece has a buffer. When together they grow too large, all are emptied into one scratch file, from
//! which the pieces are put in order at the end. Bytes are hashed before they touch the disk, so a disk that
//! changes them can lose the output, but cannot make us sign a wrong root.
//!
//! Some kernels send the same bytes to many consumers, as in an all-pairs comparison or a broadcast join. A long write that
//! repeats the one before it is stored once, so such a shuffle takes about as much disk as its input.
//!
//! A mapper of a job that runs in passes keeps only one pass's pieces. The others are hashed for the table, and dropped.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use assay_commitment::{Hash, Piece, PieceRef, PieceTable};
use assay_dataflow::TaskId;
use assay_program::{Fault, Sink};
use assay_protocol::PieceRange;
use tokio_util::sync::CancellationToken;

use super::{
    HeldOutput, JobOutputs, OutputStore, WRITE_BYTES,
    budget::Allocation,
    record::{LAYOUT_RANGES_MAX, RecordHeader},
};
use crate::error::StepError;

/// The [`Sink`] to which a kernel writes. It enforces the stage's limit on output, and spills to disk.
pub struct OutputWriter<'a> {
    output_store: &'a OutputStore,
    stopped: &'a CancellationToken,
    buffers: Vec<Vec<u8>>,
    kept: PieceRange,
    /// The hash so far of what has been spilled or dropped of each piece. It is empty while nothing can have been.
    hashers: Vec<blake3::Hasher>,
    /// The size of the pieces that are not kept.
    dropped_bytes: u64,
    bytes: u64,
    bytes_max: u64,
    /// When `bytes` passes this, it is time to check the limits and whether the attempt was ended.
    next_check_at: u64,
    /// The sum of the buffers' lengths.
    buffered_bytes: u64,
    /// The piece whose buffer was last written to.
    last_buffered: usize,
    spill: Option<Spill>,
    unstored: Option<Unstored>,
    fault: Option<Fault>,
}

/// The scratch file into which buffers are emptied.
struct Spill {
    file: BufWriter<File>,
    bytes: u64,
    allocation: Allocation,
    /// Where each piece's bytes are in the file.
    runs: Vec<Vec<Range<u64>>>,
    /// The latest write that was repeated, and where in the file it is.
    repeated: (Vec<u8>, Range<u64>),
}

impl Spill {
    /// Moves a piece's buffer to the file.
    fn append(&mut self, piece: usize, buffer: &[u8], hasher: &mut blake3::Hasher) -> io::Result<()> {
        if !buffer.is_empty() {
            self.file.write_all(buffer)?;
            hasher.update(buffer);
            self.runs[piece].push(self.bytes..self.bytes + buffer.len() as u64);
            self.bytes += buffer.len() as u64;
        }
        Ok(())
    }
}

/// An output for which a full disk had no room. Its kernel runs on, and it is only measured, since waiting for room makes
/// sense only if it would fit on an empty disk.
struct Unstored {
    full: io::Error,
    /// What it would have taken of the disk.
    bytes: u64,
    last_write: Vec<u8>,
}

fn name_of(piece: &blake3::Hasher) -> PieceRef {
    PieceRef { hash: piece.finalize().into(), bytes: piece.count() }
}

/// The lengths of writes that are stored once if they are repeated. A shorter one is not worth a seek, and a longer one
/// would take too much memory to remember.
const REPEAT_BYTES: RangeInclusive<usize> = (16 << 10)..=(1 << 20);
/// An output that has taken one part in this many of a disk, and has no room to grow, is too large. Otherwise the disk is full.
const OUTPUT_TO_BLAME_ONE_IN: u64 = 8;
/// How often a kernel learns that its attempt was ended.
const STOP_CHECK_BYTES: u64 = 256 << 10;

impl<'a> OutputWriter<'a> {
    pub fn new(
        output_store: &'a OutputStore,
        pieces: u32,
        bytes_max: u64,
        stopped: &'a CancellationToken,
    ) -> Self {
        let buffers = vec![Vec::new(); pieces as usize];
        Self {
            output_store,
            stopped,
            buffers,
            kept: PieceRange::ALL,
            hashers: Vec::new(),
            dropped_bytes: 0,
            bytes: 0,
            bytes_max,
            next_check_at: 0,
            buffered_bytes: 0,
            last_buffered: 0,
            spill: None,
            unstored: None,
            fault: None,
        }
    }

    /// The memory that a writer of so many pieces takes beside its buffers' contents: 2 kB for each.
    pub fn overhead_bytes(pieces: u32) -> u64 {
        u64::from(pieces) * size_of::<(blake3::Hasher, Vec<u8>, Vec<Range<u64>>)>() as u64
    }

    /// Makes it store only these pieces.
    pub fn keeping(self, kept: PieceRange) -> Self {
        let hashers = if kept == PieceRange::ALL { 0 } else { self.buffers.len() };
        Self { kept, hashers: vec![blake3::Hasher::new(); hashers], ..self }
    }

    /// The first write that was refused.
    pub fn fault(&mut self) -> Option<Fault> {
        self.fault.take()
    }

    /// Stores what was written as the task's output.
    pub fn finish(
        mut self,
        job_outputs: &JobOutputs,
        task: TaskId,
        made_from: Hash,
    ) -> io::Result<Arc<HeldOutput>> {
        let output_store = self.output_store;
        if let Some(Unstored { full, .. }) = self.unstored {
            return Err(full);
        }
        if self.spill.is_some() {
            self.empty_buffers()?;
        }
        let (kept, hashed) =
            (self.kept, Vec::from_iter(std::mem::take(&mut self.hashers).iter().map(name_of)));
        let header_with = |names: Vec<PieceRef>| {
            let name = |(at, name)| if kept.contains(at) { name } else { hashed[at as usize] };
            let table = Arc::new(PieceTable((0..).zip(names).map(name).collect()));
            RecordHeader {
                made_from: Some(made_from),
                ..RecordHeader::new(job_outputs.job, task, table, kept)
            }
        };
        if self.spill.is_none() {
            let pieces: Vec<_> =
                self.buffers.into_iter().map(|buffer| Piece::from_bytes(buffer.into_boxed_slice())).collect();
            let header = header_with(pieces.iter().map(Piece::name).collect());
            let held = pieces[header.held_places()].to_vec();
            return Ok(job_outputs.insert(output_store.write_output(job_outputs, header, held)?));
        }
        let Spill { file, runs, bytes: distinct_bytes, allocation: _allocation, .. } =
            self.spill.expect("it has spilled");
        // Contiguous pieces are quicker to read, so the file is kept as it is only if that halves the output.
        let is_kept_as_is = distinct_bytes <= (self.bytes - self.dropped_bytes) / 2
            && runs.iter().map(Vec::len).sum::<usize>() <= LAYOUT_RANGES_MAX;
        let layout = is_kept_as_is.then(|| runs.iter().map(|runs| runs[..].into()).collect());
        let header = RecordHeader { layout, ..header_with(hashed.clone()) };

        let (mut from, mut window) = (file.into_inner()?, vec![0; WRITE_BYTES]);
        let put_in_order = |to: &mut dyn Write| {
            if is_kept_as_is {
                return from.rewind().and_then(|()| io::copy(&mut from, to)).map(drop);
            }
            for run in runs.iter().flatten() {
                from.seek(SeekFrom::Start(run.start))?;
                for start in run.clone().step_by(WRITE_BYTES) {
                    let window = &mut window[..(run.end - start).min(WRITE_BYTES as u64) as usize];
                    from.read_exact(window).and_then(|()| to.write_all(window))?;
                }
            }
            Ok(())
        };
        let (file, offset) = output_store.write(job_outputs, &header, put_in_order)?;
        Ok(job_outputs.insert(HeldOutput::new(
            header,
            file,
            offset,
            Vec::new(),
            None,
            &output_store.index_memory,
        )))
    }

    #[cold]
    fn check_limits(&mut self) -> Result<(), Fault> {
        if self.bytes > self.bytes_max {
            return Err(Fault::Rejected(format!("the task wrote more than its {} bytes", self.bytes_max)));
        }
        if self.stopped.is_cancelled() {
            return Err(Fault::Local(StepError::Cancelled.into()));
        }
        if self.buffered_bytes > self.output_store.sink_bytes() {
            self.empty_buffers().or_else(|error| self.go_on_unstored(error))?;
        }
        if let Some(Unstored { bytes, .. }) = self.unstored
            && bytes > self.output_store.disk.limit() / 2
        {
            return Err(Fault::Local(StepError::OutputTooLarge { bytes }.into()));
        }
        self.next_check_at =
            self.bytes_max.min(self.bytes + STOP_CHECK_BYTES.min(self.output_store.sink_bytes()));
        Ok(())
    }

    fn empty_buffers(&mut self) -> io::Result<()> {
        (0..self.buffers.len()).try_for_each(|piece| self.empty_buffer(piece).map(drop))
    }

    fn empty_buffer(&mut self, piece: usize) -> io::Result<&mut Spill> {
        let spill = match &mut self.spill {
            Some(spill) => spill,
            none => none.insert(Spill {
                file: BufWriter::with_capacity(
                    WRITE_BYTES,
                    tempfile::tempfile_in(self.output_store.scratch())?,
                ),
                bytes: 0,
                allocation: self.output_store.allocate_disk(0)?,
                runs: vec![Vec::new(); self.buffers.len()],
                repeated: Default::default(),
            }),
        };
        self.hashers.resize_with(self.buffers.len(), blake3::Hasher::new);
        let buffer = std::mem::take(&mut self.buffers[piece]);
        self.buffered_bytes -= buffer.len() as u64;
        let bytes = spill.bytes + buffer.len() as u64;
        if !buffer.is_empty()
            && let Err(full) = self.output_store.check_room_to_finish(bytes, buffer.len() as u64)
        {
            if bytes > self.output_store.disk.limit() / OUTPUT_TO_BLAME_ONE_IN {
                return Err(StepError::OutputTooLarge { bytes }.into());
            }
            let copy = io::Error::new(full.kind(), full.to_string());
            self.unstored = Some(Unstored { full, bytes, last_write: Vec::new() });
            return Err(copy);
        }
        let allocation = self.output_store.allocate_disk(buffer.len() as u64)?;
        let appended = spill.append(piece, &buffer, &mut self.hashers[piece]);
        spill.allocation.absorb(allocation);
        appended.map(|()| spill)
    }

    /// Frees all that was stored, if `error` says that the disk is full. Any other is returned.
    fn go_on_unstored(&mut self, error: io::Error) -> io::Result<()> {
        if self.unstored.is_none() {
            return Err(error);
        }
        (self.spill, self.buffered_bytes) = (None, 0);
        self.buffers.fill(Vec::new());
        Ok(())
    }

    fn add(&mut self, piece: usize, bytes: &[u8]) -> io::Result<()> {
        let may_repeat = REPEAT_BYTES.contains(&bytes.len());
        if !self.kept.contains(piece as u32) {
            self.hashers[piece].update(bytes);
            self.dropped_bytes += bytes.len() as u64;
        } else if let Some(unstored) = &mut self.unstored {
            if !may_repeat || unstored.last_write != bytes {
                unstored.bytes += bytes.len() as u64;
            }
            if may_repeat {
                bytes.clone_into(&mut unstored.last_write);
            }
        } else if !(may_repeat && self.add_if_repeated(piece, bytes)?) {
            self.buffers[piece].extend_from_slice(bytes);
            self.buffered_bytes += bytes.len() as u64;
            self.last_buffered = piece;
        }
        Ok(())
    }

    /// If `bytes` repeat the previous write, adds them to `piece` without storing them again, and returns true.
    fn add_if_repeated(&mut self, piece: usize, bytes: &[u8]) -> io::Result<bool> {
        if self.spill.as_ref().is_none_or(|spill| spill.repeated.0 != bytes) {
            if !self.buffers[self.last_buffered].ends_with(bytes) {
                return Ok(false);
            }
            let spill = self.empty_buffer(self.last_buffered)?;
            spill.repeated = (bytes.to_vec(), spill.bytes - bytes.len() as u64..spill.bytes);
        }
        let spill = self.empty_buffer(piece)?;
        spill.runs[piece].push(spill.repeated.1.clone());
        self.hashers[piece].update(bytes);
        Ok(true)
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

impl Sink for OutputWriter<'_> {
    fn is_wanted(&self) -> bool {
        !self.stopped.is_cancelled()
    }

    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        if self.fault.is_some() || piece as usize >= self.buffers.len() {
            return Err(self.refuse(Fault::Rejected(format!("the task has no piece {piece} to write to"))));
        }
        self.add(piece as usize, bytes)
            .or_else(|error| self.go_on_unstored(error))
            .map_err(|error| self.refuse(error.into()))?;
        self.bytes += bytes.len() as u64;
        if self.bytes > self.next_check_at {
            self.check_limits().map_err(|fault| self.refuse(fault))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use assay_dataflow::JobId;
    use proptest::prelude::*;

    use super::*;
    use crate::Limits;

    const JOB: JobId = JobId(1);
    const TASK: TaskId = TaskId::new(0, 0);
    const PIECES: u32 = 5;

    /// Each write is to a piece, of a block that its seed and length decide. Returns the bytes of disk that the output takes,
    /// having read it back from there, also after a restart.
    fn write_and_read_back(writes: &[(u32, u8, usize)], kept: PieceRange) -> u64 {
        let (dir, limits) =
            (tempfile::tempdir().unwrap(), Limits { memory_bytes: 1 << 20, ..Limits::worker() });
        let (output_store, stopped) =
            (OutputStore::open(dir.path(), &limits).unwrap(), CancellationToken::new());
        let (mut writer, mut expected) = (
            OutputWriter::new(&output_store, PIECES, u64::MAX, &stopped).keeping(kept),
            vec![Vec::new(); PIECES as usize],
        );
        for &(piece, seed, length) in writes {
            let mut block = vec![0; length];
            blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut block);
            writer.write(piece, &block).and(Sink::write(&mut expected, piece, &block)).unwrap();
        }
        writer.finish(&output_store.job_outputs(JOB), TASK, Hash([0; 32])).unwrap();
        for output_store in [&output_store, &OutputStore::open(dir.path(), &limits).unwrap()] {
            let output = output_store.get(JOB, TASK).unwrap();
            assert_eq!(
                output.root(),
                PieceTable(expected.iter().map(|it| PieceRef::of(it)).collect()).root()
            );
            for (index, expected) in (0..).zip(&expected) {
                let found = output.piece_named(index, |name| name == PieceRef::of(expected));
                assert_eq!(found.is_ok(), kept.contains(index));
                let Ok(Some(piece)) = found else { continue };
                let (mut tail, middle) = (Vec::new(), expected.len() / 2);
                piece.reader_at(middle as u64).read_to_end(&mut tail).unwrap();
                assert!(piece.name() == PieceRef::of(expected) && tail == expected[middle..]);
            }
        }
        output_store.usage().1
    }

    #[test]
    fn a_block_that_is_written_to_every_piece_is_stored_once() {
        let writes: Vec<_> =
            (0..10).flat_map(|seed| (0..PIECES).map(move |piece| (piece, seed, 50_000))).collect();
        assert!(write_and_read_back(&writes, PieceRange::ALL) < 600_000);
    }

    #[test]
    fn the_pieces_of_other_passes_take_no_disk() {
        let writes: Vec<_> = (0..50).map(|seed| (u32::from(seed) % PIECES, seed, 50_000)).collect();
        assert!(write_and_read_back(&writes, PieceRange { start: 3, end: 4 }) < 510_000);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn on_a_full_disk_an_output_is_too_large_only_if_it_would_not_fit_on_an_empty_one() {
        use assay_protocol::{AttemptError, FailureKind};
        let (dir, stopped) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let limits = Limits { memory_bytes: 1 << 20, disk_bytes: 64 << 20, ..Limits::worker() };
        // That file system has no room at all.
        let full = assay_limits::DiskReserve::of("/proc".as_ref());
        let output_store = OutputStore::open(dir.path(), &limits).unwrap().keeping(full);
        let failure = |mib: u32, distinct_blocks: u32| {
            let mut writer = OutputWriter::new(&output_store, 1, u64::MAX, &stopped);
            let written =
                (0..16 * mib).try_for_each(|at| writer.write(0, &[(at % distinct_blocks) as u8; 64 << 10]));
            let error = match (written, writer.fault()) {
                (Err(_), Some(Fault::Local(error))) => error,
                _ => writer.finish(&output_store.job_outputs(JOB), TASK, Hash([0; 32])).err().unwrap(),
            };
            AttemptError::from(error).kind
        };
        assert_eq!([failure(30, 2), failure(100, 1)], [FailureKind::DiskFull; 2]);
        assert_eq!(failure(100, 2), FailureKind::OutputTooLarge);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn repeats_never_change_a_piece(
            runs in prop::collection::vec((0..2u8, prop::sample::select(&[1, 20_000, 40_001][..]), prop::collection::vec(0..PIECES, 1..9)), 0..12),
            kept in prop::option::of((0..PIECES, 1..PIECES)),
        ) {
            let writes = runs.iter().flat_map(|(seed, length, pieces)| pieces.iter().map(|&piece| (piece, *seed, *length)));
            let kept = kept.map_or(PieceRange::ALL, |(start, count)| PieceRange { start, end: start + count });
            write_and_read_back(&writes.collect::<Vec<_>>(), kept);
        }
    }
}
