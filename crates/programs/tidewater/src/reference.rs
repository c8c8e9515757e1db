//! The whole job on one honest machine: the same kernels, with files in place of the network.
//!
//! Every step runs on all threads. Parts are counted as they are cut, and never stored. Each task's output goes to one
//! scratch file, of which only the offsets stay in memory, so the memory that is needed hardly grows with the input.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    ops::Range,
    panic::resume_unwind,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
};

use assay_commitment::{Extent, Hash, Piece, PieceRef};
use assay_dataflow::{Extra, ResultFile, TaskId};
use assay_program::{
    CutOptions, DECODER_BYTES_MAX, DECODERS_MAX, Fault, InputFile, InputSummary, Program, Scratch, Sink,
    Workspace, in_parallel,
};
use tempfile::{NamedTempFile, TempPath};

use crate::{
    Error, Params,
    job::{KmerJob, Witnesses},
    plan::{self, COUNT, FleetSize, Overrides, SHARD_FOLDER, SHUFFLE},
    result::at,
    stage::summarize::ROOT_PIECE,
};

/// Eight million bases. At first a mapper counts one part, so that a small input keeps all threads busy.
const PART_BYTES: usize = 2 << 20;
/// After each so many mappers, they take one part more, so that a large input does not make millions of pieces.
const MAPPERS_PER_GROWTH: usize = 32;
/// A mapper's parts, and the records that it sorts, take up to this many times the parts' bytes.
const MEMORY_PER_PART_BYTE: usize = 18;
/// The reducers are fixed before the input's size is known. A reducer's memory does not depend on that.
const REDUCERS_MIN: usize = 64;
const REDUCERS_PER_THREAD: usize = 8;
/// What a thread needs besides its kernel's room: the parts that are being cut or queued, and a slice's tables.
const THREAD_OVERHEAD_BYTES: usize = 40 << 20;
const WRITE_BYTES: usize = 256 << 10;

/// How much of this machine [`reference()`] may use.
#[derive(Clone, Copy, Debug)]
pub struct Resources {
    /// How many kernels run at once. Fewer do if each would have less than [`Resources::THREAD_BYTES_MIN`].
    pub threads: usize,
    /// For all threads together. What does not fit goes to scratch files. The list of those is extra: under 1 MB for
    /// each Gbase.
    pub memory_bytes: u64,
}

impl Resources {
    /// The least memory that a thread can work in.
    pub const THREAD_BYTES_MIN: u64 = 64_000_000;
    /// More than this for each thread makes only a terabyte of input any faster.
    pub const THREAD_BYTES_DEFAULT: u64 = 256_000_000;

    /// So many threads, with the usual memory for each.
    pub fn with_threads(threads: usize) -> Self {
        Self { threads, memory_bytes: threads as u64 * Self::THREAD_BYTES_DEFAULT }
    }
}

/// Writes the result's files to `out`, which must be new or empty, and returns its root. It needs under a byte of scratch space in `out` for each
/// base, besides the result. After an error, `out` holds no summary.
pub fn reference(
    files: &[InputFile],
    params: Params,
    out: &Path,
    resources: Resources,
) -> Result<Hash, Error> {
    Ok(reference_with_inputs(files, params, out, resources)?.0)
}

/// Like [`reference()`], and also returns what was read of each file.
pub fn reference_with_inputs(
    files: &[InputFile],
    params: Params,
    out: &Path,
    resources: Resources,
) -> Result<(Hash, Vec<InputSummary>), Error> {
    let is_new = !out.exists();
    at(out, |out| Ok(fs::create_dir_all(out)?))?;
    if at(out, |out| Ok(fs::read_dir(out)?.next().is_some()))? {
        return Err(Error::NotEmpty(out.into()));
    }
    let result = run(files, params, out, resources);
    if result.is_err() && is_new {
        // This removes only an empty folder, and the first error is the one to report.
        let _ = fs::remove_dir(out);
    }
    result
}

fn run(
    files: &[InputFile],
    params: Params,
    out: &Path,
    resources: Resources,
) -> Result<(Hash, Vec<InputSummary>), Error> {
    let scratch = at(out, |out| Ok(tempfile::Builder::new().prefix(".scratch").tempdir_in(out)?))?;
    let (scratch, staged) = (scratch.path(), &scratch.path().join("result"));
    at(staged, |staged| Ok(fs::create_dir_all(staged.join(SHARD_FOLDER))?))?;
    // Decoders get up to half of the memory, or else one of them what it needs.
    let decoders_max =
        (resources.memory_bytes / 2 / DECODER_BYTES_MAX).clamp(1, DECODERS_MAX as u64) as usize;
    let decoders = files.iter().filter(|file| file.needs_large_decoder()).take(decoders_max).count();
    let memory_bytes = resources.memory_bytes.saturating_sub(decoders as u64 * DECODER_BYTES_MAX);
    let mapping = LocalExecutor::new(scratch, staged, Resources { memory_bytes, ..resources });
    let (job, mut outputs, inputs) = mapping.map(files, params, decoders)?;

    let executor = LocalExecutor::new(scratch, staged, resources);
    for stage in SHUFFLE..job.pipeline.stages.len() as u8 {
        outputs = executor.run_stage(&job, stage, &outputs)?;
    }
    let root = outputs[0].read(ROOT_PIECE).map_err(Fault::from)?;
    at(out, |out| Ok(publish(staged, out)?))?;
    Ok((Hash(root[..].try_into().expect("the last task writes a hash")), inputs))
}

/// Runs tasks on this machine's threads, and keeps their outputs in scratch files.
struct LocalExecutor<'a> {
    scratch: &'a Path,
    /// The result's files, until all are there.
    staged: &'a Path,
    threads: usize,
    /// For each thread's kernel, and its inputs.
    room_bytes: usize,
}

impl<'a> LocalExecutor<'a> {
    fn new(scratch: &'a Path, staged: &'a Path, resources: Resources) -> Self {
        let memory_bytes = resources.memory_bytes.max(Resources::THREAD_BYTES_MIN);
        let threads =
            (resources.threads as u64).clamp(1, memory_bytes / Resources::THREAD_BYTES_MIN) as usize;
        let room_bytes =
            usize::try_from(memory_bytes).unwrap_or(usize::MAX) / threads - THREAD_OVERHEAD_BYTES;
        Self { scratch, staged, threads, room_bytes }
    }

    /// Cuts the files and counts the parts, side by side. Returns a job with as many mappers as that took, their
    /// outputs, and what was read. Neither the order of the parts nor which mapper took which shows in the result.
    fn map(
        &self,
        files: &[InputFile],
        params: Params,
        decoders: usize,
    ) -> Result<(KmerJob, Vec<SpooledOutput>, Vec<InputSummary>), Error> {
        let reducers = (REDUCERS_PER_THREAD * self.threads).clamp(REDUCERS_MIN, 2000) as u32;
        let mut widths = Overrides { mappers: Some(1), reducers: Some(reducers), graph_tasks: None };
        let draft = plan::draft(params, 0, FleetSize::default(), widths).pipeline;
        let (job, has_failed) = (&KmerJob::new(&draft)?, &AtomicBool::new(false));
        let mapped = &Mutex::new((Vec::new(), Vec::new()));
        let inputs = thread::scope(|scope| {
            let (sender, parts) = mpsc::sync_channel(self.threads);
            let mappers =
                Vec::from_iter(std::iter::repeat_n(Arc::new(Mutex::new(parts)), self.threads).map(|parts| {
                    scope.spawn(move || {
                        self.map_parts(job, &parts, mapped).inspect_err(|_| has_failed.store(true, Relaxed))
                    })
                }));
            let cutting = CutOptions { threads: self.threads, decoders, ..CutOptions::new(PART_BYTES) };
            let cut = job.cut(files, &cutting, &|_, part| {
                let is_sent = !has_failed.load(Relaxed) && sender.send(part).is_ok();
                if is_sent { Ok(()) } else { Err(io::Error::other("a mapper failed")) }
            });
            drop(sender);
            mappers
                .into_iter()
                .try_for_each(|mapper| mapper.join().unwrap_or_else(|panic| resume_unwind(panic)))?;
            Ok::<_, Error>(cut?)
        })?;

        let (mut sizes, mut outputs): (Vec<u64>, _) = std::mem::take(&mut *mapped.lock().unwrap());
        if outputs.is_empty() {
            sizes.push(0);
            outputs.push(self.run(job, TaskId::new(COUNT, 0), &[], 0)?);
        }
        let fleet =
            FleetSize { workers: 1, cores: self.threads as u32, lines_per_link: u32::MAX, disk_bytes: None };
        let usual = plan::draft(params, 4 * sizes.iter().sum::<u64>(), fleet, Overrides::default()).pipeline;
        (widths.mappers, widths.graph_tasks) =
            (Some(outputs.len() as u32), Some(usual.stage(plan::GRAPH).tasks));
        let mut job = KmerJob::new(&plan::finish(&draft, widths, &sizes))?;
        plan::set_witnesses(&mut job.pipeline, Witnesses::None);
        Ok((job, outputs, inputs))
    }

    /// Runs one mapper after another until the parts end, and lists the bytes that each read, and its output.
    fn map_parts(
        &self,
        job: &KmerJob,
        parts: &Mutex<mpsc::Receiver<Vec<u8>>>,
        mapped: &Mutex<(Vec<u64>, Vec<SpooledOutput>)>,
    ) -> Result<(), Fault> {
        let parts_max = (self.room_bytes / MEMORY_PER_PART_BYTE / PART_BYTES).max(1);
        loop {
            let wanted = (1 + mapped.lock().unwrap().0.len() / MAPPERS_PER_GROWTH).min(parts_max);
            let split: Vec<_> = parts.lock().unwrap().iter().take(wanted).collect();
            let bytes = split.iter().map(Vec::len).sum();
            if bytes == 0 {
                return Ok(());
            }
            let split: Vec<_> = split.into_iter().map(Piece::from_bytes).collect();
            let output = self.run(job, TaskId::new(COUNT, 0), &split, bytes)?;
            mapped.lock().unwrap().extend([(bytes as u64, output)]);
        }
    }

    /// Runs the tasks from the last to the first. So the files of the stage before are read from their ends, and can be
    /// cut short as this stage's grow.
    fn run_stage(
        &self,
        job: &KmerJob,
        stage: u8,
        before: &[SpooledOutput],
    ) -> Result<Vec<SpooledOutput>, Fault> {
        let tasks = job.pipeline.stage(stage).tasks;
        let mut outputs = in_parallel(tasks, self.threads, |from_last| {
            let task = TaskId::new(stage, tasks - 1 - from_last);
            let output = self.run_on_outputs(job, task, before)?;
            let reads = job.pipeline.reads(task);
            reads.producers.into_iter().try_for_each(|at| before[at as usize].release(reads.piece))?;
            Ok::<_, Fault>(output)
        })?;
        outputs.reverse();
        Ok(outputs)
    }

    /// Runs a task on the outputs of the stage before. Inputs that take a small share of the room are read in one go.
    fn run_on_outputs(
        &self,
        job: &KmerJob,
        task: TaskId,
        before: &[SpooledOutput],
    ) -> Result<SpooledOutput, Fault> {
        let reads = job.pipeline.reads(task);
        let producers = &before[reads.producers.start as usize..reads.producers.end as usize];
        let bytes: u64 = producers.iter().map(|output| output.bytes(reads.piece)).sum();
        let fit = bytes <= self.room_bytes as u64 / 4;
        let load = |output: &SpooledOutput| match fit {
            true => output.read(reads.piece).map(Piece::from_bytes),
            false => output.open(reads.piece),
        };
        let inputs = producers.iter().map(load).collect::<io::Result<Vec<_>>>()?;
        self.run(job, task, &inputs, if fit { bytes as usize } else { 0 })
    }

    /// Runs a task whose inputs take so much memory already.
    fn run(
        &self,
        job: &KmerJob,
        task: TaskId,
        inputs: &[Piece],
        bytes_held: usize,
    ) -> Result<SpooledOutput, Fault> {
        let memory_bytes = self.room_bytes.saturating_sub(bytes_held);
        let workspace = Workspace { memory_bytes, scratch: Scratch::unlimited(self.scratch) };
        let mut sink = Spool {
            scratch: BufWriter::with_capacity(WRITE_BYTES, NamedTempFile::new_in(self.scratch)?),
            pieces: vec![0..0; job.pipeline.pieces(task) as usize],
            end: 0,
            results: Vec::new(),
        };
        for (piece, extra) in job.pipeline.extras(task) {
            if let Extra::File(template) = extra {
                let path = self.staged.join(ResultFile::new(template, task.index, PieceRef::of(&[])).path);
                sink.results.push((piece, BufWriter::with_capacity(WRITE_BYTES, File::create(path)?)));
            }
        }
        job.run(task, inputs, &mut sink, &workspace)?;
        sink.results.iter_mut().try_for_each(|(_, file)| file.flush())?;
        let file = sink.scratch.into_inner().map_err(io::Error::from)?.into_temp_path().into();
        Ok(SpooledOutput {
            file,
            pieces: sink.pieces,
            tail: Mutex::new(Tail { end: sink.end, released: BTreeMap::new() }),
        })
    }
}

/// Moves the result into place.
fn publish(staged: &Path, out: &Path) -> io::Result<()> {
    [SHARD_FOLDER, plan::SPECTRUM_FILE, plan::SUMMARY_FILE]
        .iter()
        .try_for_each(|name| fs::rename(staged.join(name), out.join(name)))
}

/// Takes a task's output: files of the result, and one scratch file for all other pieces. Without a witness, every
/// kernel ends one piece before it starts another.
struct Spool {
    scratch: BufWriter<NamedTempFile>,
    pieces: Vec<Range<u64>>,
    end: u64,
    results: Vec<(u32, BufWriter<File>)>,
}

impl Sink for Spool {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        if let Some((_, file)) = self.results.iter_mut().find(|(of, _)| *of == piece) {
            return Ok(file.write_all(bytes)?);
        }
        let range = &mut self.pieces[piece as usize];
        if range.is_empty() {
            *range = self.end..self.end;
        }
        assert_eq!(range.end, self.end, "pieces are written one at a time");
        self.end += bytes.len() as u64;
        range.end = self.end;
        Ok(self.scratch.write_all(bytes)?)
    }
}

/// A task's scratch file, which is deleted with this, and where each piece lies in it.
struct SpooledOutput {
    file: Arc<TempPath>,
    pieces: Vec<Range<u64>>,
    tail: Mutex<Tail>,
}

/// How much of a scratch file is still needed.
struct Tail {
    end: u64,
    /// The start of each piece that is not needed, but lies before one that is, by its end.
    released: BTreeMap<u64, u64>,
}

impl SpooledOutput {
    /// Gives up a piece that its one reader has read.
    fn release(&self, piece: u32) -> io::Result<()> {
        let Range { start, end } = self.pieces[piece as usize];
        let tail = &mut *self.tail.lock().unwrap();
        if start < end {
            tail.released.insert(end, start);
        }
        let before = tail.end;
        while let Some(start) = tail.released.remove(&tail.end) {
            tail.end = start;
        }
        if tail.end == before {
            Ok(())
        } else {
            File::options().write(true).open(&*self.file)?.set_len(tail.end)
        }
    }

    fn bytes(&self, piece: u32) -> u64 {
        self.pieces[piece as usize].end - self.pieces[piece as usize].start
    }

    fn read(&self, piece: u32) -> io::Result<Vec<u8>> {
        let (mut file, mut bytes) = (File::open(&*self.file)?, vec![0; self.bytes(piece) as usize]);
        file.seek(SeekFrom::Start(self.pieces[piece as usize].start))?;
        file.read_exact(&mut bytes).map(|()| bytes)
    }

    /// The piece, left on disk.
    fn open(&self, piece: u32) -> io::Result<Piece> {
        Piece::from_file(Extent::at(self.file.clone(), self.pieces[piece as usize].start), self.bytes(piece))
    }
}
