//! The whole job on one honest machine: the same kernels, with files in place of the network.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
    sync::Mutex,
};

use assay_commit::{Extent, Hash, Piece};
use assay_dataflow::{Extra, ResultFile, TaskId};
use assay_kernel::{Cutting, Fault, InputFile, Program, Sink, in_parallel};
use tempfile::NamedTempFile;

use crate::{
    Error, Params,
    job::{self, Job},
    plan::{self, Fleet, Overrides, SHARD_FOLDER, SHUFFLE},
    result::{at, local_room},
    stage::summarize::ROOT_PIECE,
};

/// Four million bases, whose segments sort within the processor's cache.
const PART_BYTES: usize = 1 << 20;

/// Keeps the process under 2 GB. More would gain little, as the input is read by one thread.
const THREADS_MAX: usize = 8;

/// Writes the result's files to `out`, and returns its root. It needs about 200 MB of memory for each thread, and
/// a byte of scratch space in `out` for each base. After an error, `out` holds no summary.
pub fn reference(files: &[InputFile], params: Params, out: &Path, threads: usize) -> Result<Hash, Error> {
    let is_new = !out.exists();
    at(out, |out| Ok(fs::create_dir_all(out)?))?;
    let result = run(files, params, out, threads.clamp(1, THREADS_MAX));
    if result.is_err() && is_new {
        // This removes only an empty folder, and the first error is the one to report.
        let _ = fs::remove_dir(out);
    }
    result
}

fn run(files: &[InputFile], params: Params, out: &Path, threads: usize) -> Result<Hash, Error> {
    let scratch = at(out, |out| Ok(tempfile::Builder::new().prefix(".scratch").tempdir_in(out)?))?;
    let parts = Mutex::new(Spool::new(scratch.path())?);
    // The order of the parts does not show in the result.
    job::cut(params, files, &Cutting::new(PART_BYTES).threads(threads), &|_, part| {
        let parts = &mut *parts.lock().unwrap();
        parts.append(parts.sizes.len(), &part)
    })?;
    let parts = parts.into_inner().unwrap();
    let job = plan_for(params, &parts.sizes, threads)?;
    let count = parts.sizes.len() as u32;
    let mut outputs: Vec<Vec<Piece>> = parts.finish(0..count)?.into_iter().map(|part| vec![part]).collect();

    let staged = scratch.path().join("result");
    at(&staged, |staged| Ok(fs::create_dir_all(staged.join(SHARD_FOLDER))?))?;
    for (stage, spec) in (0..).zip(&job.pipeline.stages) {
        let run = |index| run_task(&job, TaskId::new(stage, index), &outputs, &staged);
        outputs = in_parallel(spec.tasks, threads, run)?;
    }
    at(out, |out| Ok(publish(&staged, out)?))?;
    let root = outputs[0][ROOT_PIECE as usize].to_bytes().map_err(Fault::from)?;
    Ok(Hash(root[..].try_into().expect("the last task writes a hash")))
}

fn plan_for(params: Params, part_sizes: &[u64], threads: usize) -> Result<Job, Fault> {
    let fleet = Fleet { workers: 1, cores: threads as u32 };
    let draft = plan::draft(params, 4 * part_sizes.iter().sum::<u64>(), fleet, Overrides::default());
    let mut job = Job::new(&plan::finish(&draft.pipeline, Overrides::default(), part_sizes))?;
    job.pipeline.stages[usize::from(SHUFFLE)].extras.clear();
    Ok(job)
}

/// Runs a task, and copies any files that it writes to `staged`.
fn run_task(job: &Job, task: TaskId, before: &[Vec<Piece>], staged: &Path) -> Result<Vec<Piece>, Fault> {
    let reads = job.pipeline.reads(task);
    let inputs: Vec<_> =
        reads.producers.map(|from| before[from as usize][reads.piece as usize].clone()).collect();
    let scratch = staged.parent().expect("it is inside the scratch folder");
    let mut spool = Spool::new(scratch)?;
    job.run(task, &inputs, &mut spool, &local_room(scratch))?;
    let output = spool.finish(0..job.pipeline.pieces(task))?;
    for (index, extra) in job.pipeline.extras(task) {
        let piece = &output[index as usize];
        if let Extra::File(template) = extra {
            let path = staged.join(ResultFile::new(template, task.index, piece.name()).path);
            io::copy(&mut piece.reader(), &mut File::create(path)?)?;
        }
    }
    Ok(output)
}

/// Moves the result into place, over any earlier one.
fn publish(staged: &Path, out: &Path) -> io::Result<()> {
    for entry in fs::read_dir(out.join(SHARD_FOLDER)).into_iter().flatten() {
        let earlier = entry?.path();
        if earlier.extension().is_some_and(|extension| extension == "shard") {
            fs::remove_file(earlier)?;
        }
    }
    if out.join(SHARD_FOLDER).exists() {
        fs::remove_dir(out.join(SHARD_FOLDER))?;
    }
    [SHARD_FOLDER, plan::SPECTRUM_FILE, plan::SUMMARY_FILE]
        .iter()
        .try_for_each(|name| fs::rename(staged.join(name), out.join(name)))
}

/// One file for all of a task's pieces. Without a witness, every kernel ends one piece before it starts another.
struct Spool {
    file: BufWriter<NamedTempFile>,
    starts: Vec<u64>,
    sizes: Vec<u64>,
    end: u64,
}

impl Spool {
    fn new(scratch: &Path) -> Result<Self, Fault> {
        let file = BufWriter::with_capacity(256 << 10, NamedTempFile::new_in(scratch)?);
        Ok(Self { file, starts: Vec::new(), sizes: Vec::new(), end: 0 })
    }

    fn append(&mut self, piece: usize, bytes: &[u8]) -> io::Result<()> {
        if self.sizes.len() <= piece {
            self.starts.resize(piece + 1, 0);
            self.sizes.resize(piece + 1, 0);
        }
        if self.sizes[piece] == 0 {
            self.starts[piece] = self.end;
        }
        assert_eq!(self.starts[piece] + self.sizes[piece], self.end, "pieces are written one at a time");
        self.sizes[piece] += bytes.len() as u64;
        self.end += bytes.len() as u64;
        self.file.write_all(bytes)
    }

    /// The file is deleted with the last of its pieces.
    fn finish(self, pieces: std::ops::Range<u32>) -> Result<Vec<Piece>, Fault> {
        let file = Extent::start_of(self.file.into_inner().map_err(io::Error::from)?.into_temp_path());
        let piece = |index: u32| match self.sizes.get(index as usize) {
            Some(&bytes @ 1..) => {
                Piece::from_file(Extent { offset: self.starts[index as usize], ..file.clone() }, bytes)
            }
            _ => Ok(Piece::from_bytes(Vec::new())),
        };
        Ok(pieces.map(piece).collect::<io::Result<_>>()?)
    }
}

impl Sink for Spool {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        Ok(self.append(piece as usize, bytes)?)
    }
}
