//! Running a kernel, so that whatever is signed is what every honest machine would have signed.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
};

use assay_commit::{Hash, Piece};
use assay_dataflow::{JobId, Pipeline, TaskId};
use assay_kernel::{Catalog, CutError, Fault, InputFile, InputSummary, Program, Room, Sink};
use assay_protocol::Assignment;
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;

use crate::{
    Output,
    runner::Node,
    shelf::{Draft, Rack, check},
};

/// What every honest run on the same inputs comes to.
pub enum Outcome {
    Output(Arc<Output>),
    /// The reason is for people, and is not signed.
    Rejected(String),
}

pub struct Run {
    pub node: Arc<Node>,
    pub rack: Arc<Rack>,
    pub assignment: Arc<Assignment>,
    pub program: Arc<dyn Program>,
    pub inputs: Arc<[Piece]>,
    pub stopped: CancellationToken,
}

impl Run {
    /// The output of an earlier run of our own. One that was merely copied here never counts, or an auditor
    /// could end up vouching for bytes that it did not compute.
    pub fn remembered(&self) -> Option<Arc<Output>> {
        self.rack.get(self.assignment.task).filter(|output| output.made_from() == Some(self.identity()))
    }

    fn identity(&self) -> Hash {
        let names: Vec<_> = self.inputs.iter().map(Piece::name).collect();
        Hash::of_value("assay run", &(self.assignment.pipeline.program.digest(), names))
    }

    pub fn execute(self, room: &Room) -> io::Result<Outcome> {
        let (task, pipeline) = (self.assignment.task, &self.assignment.pipeline);
        let bytes_max = pipeline.stage(task.stage).output_bytes_max;
        let mut draft = Draft::new(&self.node.shelf, pipeline.pieces(task), bytes_max, &self.stopped);
        let ran = self.program.run(task, &self.inputs, &mut draft, room);
        // The sink's word comes first, in case the kernel swallowed or reworded its refusal.
        match draft.fault().map_or(ran, Err) {
            // By now the shelf may hold a newer output of the task, which this one must not displace.
            Ok(()) if self.stopped.is_cancelled() => Err(io::Error::other("the attempt was ended")),
            Ok(()) => {
                let output = draft.shelve(&self.rack, task, self.identity())?;
                #[cfg(feature = "lab")]
                let output = self.let_alter(output)?;
                Ok(Outcome::Output(output))
            }
            Err(Fault::Local(error)) => Err(error),
            Err(Fault::Rejected(why)) => {
                // A kernel that mistook a rotten file for malformed input would get this worker convicted.
                self.inputs.iter().try_for_each(check)?;
                Ok(Outcome::Rejected(why))
            }
        }
    }

    #[cfg(feature = "lab")]
    fn let_alter(&self, honest: Arc<Output>) -> io::Result<Arc<Output>> {
        let Some(mischief) = &self.node.mischief else { return Ok(honest) };
        let mut pieces = honest.pieces()?;
        mischief.alter(&self.assignment, &self.inputs, &mut pieces);
        if pieces.iter().map(Piece::name).eq(honest.table().0.iter().copied()) {
            return Ok(honest);
        }
        self.node.shelf.put(&self.rack, self.assignment.task, Some(self.identity()), pieces)
    }
}

type Loaded = Arc<OnceCell<Arc<dyn Program>>>;

/// The programs of the jobs under way. Loading one may mean compiling it.
pub struct Programs {
    catalog: Arc<dyn Catalog>,
    loaded: Mutex<HashMap<JobId, Loaded>>,
}

impl Programs {
    pub fn new(catalog: Arc<dyn Catalog>) -> Self {
        Self { catalog, loaded: Mutex::default() }
    }

    pub async fn get<F: Future<Output = io::Result<Vec<Piece>>>>(
        &self,
        job: JobId,
        pipeline: &Arc<Pipeline>,
        attachments: impl FnOnce() -> F,
    ) -> io::Result<Arc<dyn Program>> {
        let cell = self.loaded.lock().unwrap().entry(job).or_default().clone();
        let load = async || {
            let (catalog, pipeline, attachments) =
                (self.catalog.clone(), pipeline.clone(), attachments().await?);
            let loaded = tokio::task::spawn_blocking(move || catalog.load(&pipeline, &attachments)).await?;
            loaded.or_else(|fault| match fault {
                Fault::Local(error) => Err(error),
                Fault::Rejected(why) => Ok(Arc::new(Unloadable(why)) as Arc<dyn Program>),
            })
        };
        cell.get_or_try_init(load).await.cloned()
    }

    pub fn forget(&self, job: JobId) {
        self.loaded.lock().unwrap().remove(&job);
    }

    /// For when the end of some job may have gone unheard.
    pub fn clear(&self) {
        self.loaded.lock().unwrap().clear();
    }
}

/// A program that every honest machine refuses to load. All its tasks are rejected, which fails the job.
struct Unloadable(String);

impl Program for Unloadable {
    fn cut(
        &self,
        _: &[InputFile],
        _: usize,
        _: &mut dyn FnMut(Vec<u8>) -> io::Result<()>,
    ) -> Result<Vec<InputSummary>, CutError> {
        Err(CutError::Emit(io::Error::other(self.0.clone())))
    }

    fn run(&self, _: TaskId, _: &[Piece], _: &mut dyn Sink, _: &Room) -> Result<(), Fault> {
        Err(Fault::Rejected(self.0.clone()))
    }
}
