//! A whole pipeline on one machine, with no grid: the result that the grid's must equal.
//!
//! Stages run one after another. Each piece is a file until its one consumer has read it, so a job
//! needs disk for two stages' output, and memory only for the tasks that are running.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use assay_commitment::{Extent, Piece};
use assay_dataflow::{Extra, InvalidPipeline, Listing, Pipeline, ResultFile, TaskId};
use assay_program::{
    Catalog, CutError, CutOptions, Fault, InputFile, InputSummary, Program, Scratch, Sink, Workspace,
    in_parallel,
};

use crate::UserPipeline;

/// How much of one task's output waits in memory.
const PENDING_BYTES_MAX: usize = 16 << 20;

/// Why a pipeline could not be run on this machine.
#[derive(Debug, thiserror::Error)]
pub enum ReferenceError {
    /// The input could not be cut into parts.
    #[error(transparent)]
    Input(#[from] CutError),
    /// The pipeline does not fit the number of parts that the input has.
    #[error(transparent)]
    Pipeline(#[from] InvalidPipeline),
    /// A task gave no output.
    #[error("stage \"{stage}\", task {index}: {fault}")]
    Task {
        /// The name of its stage.
        stage: String,
        /// Its index in that stage.
        index: u32,
        /// Why, and whether that is the module's fault or this machine's.
        fault: Fault,
    },
    /// The pipeline could not be loaded, or its seal could not be run.
    #[error(transparent)]
    Load(#[from] Fault),
    /// The folder for the result already has files in it.
    #[error("{} is not empty; name a new folder for the result", .0.display())]
    NotEmpty(PathBuf),
    /// The result or a temporary file could not be written.
    #[error("cannot write the result")]
    Disk(#[from] io::Error),
}

/// Runs a pipeline on `files` and leaves its result files in `out`. The root is the hash of their listing.
pub fn reference(
    catalog: &dyn Catalog,
    user: &UserPipeline,
    files: &[InputFile],
    out: &Path,
    threads: usize,
) -> Result<(Listing, Vec<InputSummary>), ReferenceError> {
    fs::create_dir_all(out)?;
    if fs::read_dir(out)?.next().is_some() {
        return Err(ReferenceError::NotEmpty(out.into()));
    }
    // Beside the result, since the system's temporary folder is often in memory.
    let scratch = tempfile::Builder::new().prefix(".scratch").tempdir_in(out)?;
    let run = LocalRun::start(catalog, user, files, scratch.path())?;
    for stage in 0..run.pipeline.stages.len() as u8 {
        run.each_task(stage, threads, |task| {
            run.execute(task)?;
            Ok(run.input_paths(task).try_for_each(fs::remove_file)?)
        })?;
    }
    Ok((run.publish(out)?, run.inputs))
}

/// A job whose parts and pieces are files in one folder.
pub(crate) struct LocalRun<'a> {
    pub program: Arc<dyn Program>,
    pub pipeline: Pipeline,
    inputs: Vec<InputSummary>,
    disk: PieceFolder<'a>,
}

impl<'a> LocalRun<'a> {
    /// Cuts the input.
    pub fn start(
        catalog: &dyn Catalog,
        user @ UserPipeline { draft, attachments, part_bytes, .. }: &UserPipeline,
        files: &[InputFile],
        folder: &'a Path,
    ) -> Result<Self, ReferenceError> {
        // A user's input is cut on one thread, so its parts come in order.
        let (disk, sizes) = (PieceFolder(folder), Mutex::new(Vec::new()));
        let keep = |_, part: Vec<u8>| {
            let mut sizes = sizes.lock().unwrap();
            sizes.push(part.len() as u64);
            fs::write(disk.part(sizes.len() as u32 - 1), part)
        };
        let inputs = catalog.load(draft, attachments)?.cut(files, &CutOptions::new(*part_bytes), &keep)?;
        let pipeline = user.with_parts(&sizes.into_inner().unwrap());
        pipeline.validate()?;
        Ok(Self { program: catalog.load(&pipeline, attachments)?, pipeline, inputs, disk })
    }

    /// Does `work` for every task of a stage, and names the task if it fails.
    pub fn each_task<T: Send>(
        &self,
        at: u8,
        threads: usize,
        work: impl Fn(TaskId) -> Result<T, Fault> + Sync,
    ) -> Result<Vec<T>, ReferenceError> {
        let stage = self.pipeline.stage(at);
        in_parallel(stage.tasks, threads, |index| {
            let failed = |fault| ReferenceError::Task { stage: stage.name.clone(), index, fault };
            work(TaskId::new(at, index)).map_err(failed)
        })
    }

    /// Runs a task whose producers have run.
    pub fn execute(&self, task: TaskId) -> Result<(), Fault> {
        let pending = vec![Vec::new(); self.pipeline.pieces(task) as usize];
        let mut output = FileSink { disk: self.disk, task, pending, pending_bytes: 0 };
        self.program.run(task, &self.inputs(task)?, &mut output, &self.workspace())?;
        Ok(output.spill()?)
    }

    pub fn workspace(&self) -> Workspace {
        Workspace { memory_bytes: usize::MAX, scratch: Scratch::unlimited(self.disk.0) }
    }

    pub fn inputs(&self, task: TaskId) -> io::Result<Vec<Piece>> {
        self.input_paths(task).map(|path| piece_at(&path)).collect()
    }

    /// What a task that has run wrote.
    pub fn output(&self, task: TaskId) -> io::Result<Vec<Piece>> {
        (0..self.pipeline.pieces(task)).map(|piece| piece_at(&self.disk.piece(task, piece))).collect()
    }

    fn input_paths(&self, task: TaskId) -> impl Iterator<Item = PathBuf> {
        let (reads, from) = (self.pipeline.reads(task), self.pipeline.producer_stage(task.stage));
        reads.producers.map(move |producer| match from {
            None => self.disk.part(producer),
            Some(stage) => self.disk.piece(TaskId::new(stage, producer), reads.piece),
        })
    }

    /// Nothing reaches `out` until every task has run, so a failure leaves no half result.
    fn publish(&self, out: &Path) -> io::Result<Listing> {
        let mut files = Vec::new();
        for task in self.pipeline.tasks() {
            for (piece, extra) in self.pipeline.extras(task) {
                let Extra::File(template) = extra else { continue };
                let written = self.disk.piece(task, piece);
                let file = ResultFile::new(template, task.index, piece_at(&written)?.name());
                let path = out.join(&file.path);
                fs::create_dir_all(path.parent().unwrap_or(out))?;
                fs::rename(written, path)?;
                files.push(file);
            }
        }
        Ok(Listing::new(files))
    }
}

#[derive(Clone, Copy)]
struct PieceFolder<'a>(&'a Path);

impl PieceFolder<'_> {
    fn part(self, index: u32) -> PathBuf {
        self.0.join(format!("part-{index}"))
    }

    fn piece(self, task: TaskId, piece: u32) -> PathBuf {
        self.0.join(format!("{}-{}-{piece}", task.stage, task.index))
    }
}

fn piece_at(path: &Path) -> io::Result<Piece> {
    Piece::from_file(Extent::start_of(path.to_owned()), path.metadata()?.len())
}

/// Writes a task's pieces to files. It holds no file open between writes, as a task may write more pieces than a process
/// may open files.
struct FileSink<'a> {
    disk: PieceFolder<'a>,
    task: TaskId,
    pending: Vec<Vec<u8>>,
    pending_bytes: usize,
}

impl FileSink<'_> {
    fn spill(&mut self) -> io::Result<()> {
        self.pending_bytes = 0;
        (0..).zip(&mut self.pending).try_for_each(|(piece, bytes)| {
            let mut file =
                File::options().create(true).append(true).open(self.disk.piece(self.task, piece))?;
            file.write_all(&std::mem::take(bytes))
        })
    }
}

impl Sink for FileSink<'_> {
    fn write(&mut self, piece: u32, bytes: &[u8]) -> Result<(), Fault> {
        self.pending.write(piece, bytes)?;
        self.pending_bytes += bytes.len();
        if self.pending_bytes > PENDING_BYTES_MAX {
            self.spill()?;
        }
        Ok(())
    }
}
