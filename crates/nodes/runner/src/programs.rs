//! The programs of the jobs under way. Loading one may mean compiling it.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    sync::{Arc, Mutex},
};

use assay_commitment::{Piece, PieceRef};
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Program, Sink, Workspace,
};
use tokio::sync::OnceCell;

/// A program, and the attachments that it was loaded from.
type Loaded = Arc<OnceCell<(Arc<dyn Program>, Vec<Piece>)>>;

/// Each job's program, loaded once for all of its attempts on this runner.
pub struct ProgramCache {
    catalog: Arc<dyn Catalog>,
    /// A program is bound to its pipeline's widths, and a job that begins during its upload has two pipelines.
    loaded: Mutex<HashMap<JobId, (Arc<Pipeline>, Loaded)>>,
}

impl ProgramCache {
    pub fn new(catalog: Arc<dyn Catalog>) -> Self {
        Self { catalog, loaded: Mutex::default() }
    }

    /// The job's program. Only the first caller fetches the attachments and loads it.
    pub async fn get<F: Future<Output = io::Result<Vec<Piece>>>>(
        &self,
        job: JobId,
        pipeline: &Arc<Pipeline>,
        attachments: impl FnOnce() -> F,
    ) -> io::Result<Arc<dyn Program>> {
        let cell = {
            let (mut loaded, fresh) = (self.loaded.lock().unwrap(), || (pipeline.clone(), Loaded::default()));
            let entry = loaded.entry(job).or_insert_with(fresh);
            if entry.0 != *pipeline {
                *entry = fresh();
            }
            entry.1.clone()
        };
        let load = async || {
            let (catalog, pipeline, attachments) =
                (self.catalog.clone(), pipeline.clone(), attachments().await?);
            let load = move || (catalog.load(&pipeline, &attachments), attachments);
            match tokio::task::spawn_blocking(load).await? {
                (Ok(program), attachments) => Ok((program, attachments)),
                (Err(Fault::Local(error)), _) => Err(error),
                (Err(Fault::Rejected(why)), _) => {
                    Ok((Arc::new(Unloadable(why)) as Arc<dyn Program>, Vec::new()))
                }
            }
        };
        cell.get_or_try_init(load).await.map(|(program, _)| program.clone())
    }

    /// An attachment of a program that is loaded, for another worker.
    pub fn attachment(&self, job: JobId, name: PieceRef) -> Option<Piece> {
        let loaded = self.loaded.lock().unwrap();
        loaded.get(&job)?.1.get()?.1.iter().find(|piece| piece.name() == name).cloned()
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
