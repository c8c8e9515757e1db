//! The programs of the jobs under way. Loading one may mean compiling it.
//!
//! A program's attachments count against the runner's memory and disk for as long as it is loaded. When the disk is short,
//! programs that no attempt is using are unloaded.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    sync::{Arc, Mutex},
    time::Instant,
};

use assay_commitment::{Piece, PieceRef};
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Program, Sink, Workspace,
};
use tokio::sync::OnceCell;

use crate::output_store::InputCache;

/// A program, and the attachments that it was loaded from.
type Loaded = Arc<OnceCell<(Arc<dyn Program>, Vec<Piece>)>>;

/// Each job's program, loaded once for all of its attempts on this runner.
pub struct ProgramCache {
    catalog: Arc<dyn Catalog>,
    loaded: Mutex<HashMap<JobId, JobProgram>>,
}

#[derive(Clone)]
struct JobProgram {
    /// A program is bound to its pipeline's widths, and a job that begins during its upload has two pipelines.
    pipeline: Arc<Pipeline>,
    cell: Loaded,
    /// Holds the attachments, and accounts for them. The program is in use while anybody else has this.
    attachment_cache: Arc<InputCache>,
    last_used: Instant,
}

impl ProgramCache {
    pub fn new(catalog: Arc<dyn Catalog>) -> Self {
        Self { catalog, loaded: Mutex::default() }
    }

    /// The job's program, and the cache of its attachments, which the caller must keep while it uses the program. Only the
    /// first caller fetches the attachments and loads it.
    pub async fn get<F: Future<Output = io::Result<Vec<Piece>>>>(
        &self,
        job: JobId,
        pipeline: &Arc<Pipeline>,
        fetch_into: impl FnOnce(Arc<InputCache>) -> F,
    ) -> io::Result<(Arc<dyn Program>, Arc<InputCache>)> {
        let JobProgram { cell, attachment_cache, .. } = self.entry(job, pipeline);
        let load = async || {
            let (catalog, pipeline, attachments) =
                (self.catalog.clone(), pipeline.clone(), fetch_into(attachment_cache.clone()).await?);
            let load = move || (catalog.load(&pipeline, &attachments), attachments);
            match tokio::task::spawn_blocking(load).await? {
                (Ok(program), attachments) => Ok((program, attachments)),
                (Err(Fault::Local(error)), _) => Err(error),
                (Err(Fault::Rejected(why)), _) => {
                    Ok((Arc::new(Unloadable(why)) as Arc<dyn Program>, Vec::new()))
                }
            }
        };
        let (program, _) = cell.get_or_try_init(load).await?;
        Ok((program.clone(), attachment_cache))
    }

    fn entry(&self, job: JobId, pipeline: &Arc<Pipeline>) -> JobProgram {
        let (mut loaded, now) = (self.loaded.lock().unwrap(), Instant::now());
        let entry = loaded.entry(job).or_insert_with(|| JobProgram {
            pipeline: pipeline.clone(),
            cell: Loaded::default(),
            attachment_cache: Arc::default(),
            last_used: now,
        });
        if entry.pipeline != *pipeline {
            (entry.pipeline, entry.cell) = (pipeline.clone(), Loaded::default());
        }
        entry.last_used = now;
        entry.clone()
    }

    /// An attachment of a program that is loaded, for another worker.
    pub fn attachment(&self, job: JobId, name: PieceRef) -> Option<Piece> {
        let loaded = self.loaded.lock().unwrap();
        loaded.get(&job)?.cell.get()?.1.iter().find(|piece| piece.name() == name).cloned()
    }

    /// Unloads the least recently used program that has attachments and is not in use. Returns whether there was one.
    pub fn evict_idle(&self) -> bool {
        let mut loaded = self.loaded.lock().unwrap();
        let idle = loaded.iter().filter(|(_, it)| {
            Arc::strong_count(&it.attachment_cache) == 1 && !it.pipeline.program.attachments.is_empty()
        });
        let oldest = idle.min_by_key(|(_, it)| it.last_used).map(|(&job, _)| job);
        let evicted = oldest.and_then(|job| loaded.remove(&job));
        drop(loaded);
        evicted.is_some()
    }

    pub fn forget(&self, job: JobId) {
        self.loaded.lock().unwrap().remove(&job);
    }

    /// Forgets the programs of all other jobs. Each inventory calls it, since the end of some job may have gone unheard.
    pub fn keep_only(&self, jobs: &BTreeSet<JobId>) {
        self.loaded.lock().unwrap().retain(|job, _| jobs.contains(job));
    }
}

/// A program that every honest machine refuses to load. All its tasks are rejected, which fails the job.
struct Unloadable(String);

impl Program for Unloadable {
    fn cut(&self, _: &[InputFile], _: &CutOptions, _: &Emit) -> Result<Vec<InputSummary>, CutError> {
        Err(CutError::Emit(io::Error::new(io::ErrorKind::InvalidInput, self.0.clone())))
    }

    fn run(&self, _: TaskId, _: &[Piece], _: &mut dyn Sink, _: &Workspace) -> Result<(), Fault> {
        Err(Fault::Rejected(self.0.clone()))
    }
}
