//! The latest that an attempt has heard of each output that it reads: its root, and who holds it.

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use assay_commitment::Hash;
use assay_dataflow::Pipeline;
use assay_protocol::{Assignment, Source, manifest};
use tokio::sync::mpsc;

/// A reference to one source within a coordinator's message, which all of a runner's attempts share.
#[derive(Clone)]
pub struct SourceRef {
    updates: Arc<Vec<Source>>,
    at: usize,
}

impl Deref for SourceRef {
    type Target = Source;

    fn deref(&self) -> &Source {
        &self.updates[self.at]
    }
}

/// What the coordinator says of an attempt's sources after its assignment.
pub enum SourceUpdate {
    /// These have new roots or holders.
    Changed(Arc<Vec<Source>>),
    /// The job's input is closed, and this is its final pipeline.
    Closed(Arc<Pipeline>),
}

/// Whether it is known how many sources an attempt has.
enum Extent {
    /// Its assignment has said so.
    Assigned,
    /// It is a reducer of an open input, and more mappers may come.
    Growing,
    /// It was such a reducer, and this pipeline has said so.
    Closed(Arc<Pipeline>),
}

/// One attempt's sources, kept up to date from the coordinator's updates.
pub struct Sources {
    indexes: Range<u32>,
    extent: Extent,
    known: Vec<Option<SourceRef>>,
    updates: mpsc::UnboundedReceiver<SourceUpdate>,
}

impl Sources {
    pub fn new(assignment: &Assignment, updates: mpsc::UnboundedReceiver<SourceUpdate>) -> Self {
        let Assignment { task, kind, pipeline, sources, .. } = assignment;
        let indexes = match pipeline.producer_stage(task.stage) {
            _ if !kind.reads_inputs() => kind.outputs_read(pipeline, *task).1,
            Some(_) => pipeline.reads(*task).producers,
            // Only the assignment says which parts the task's split has.
            None => sources.first().map_or(0..0, |first| first.index..first.index + sources.len() as u32),
        };
        let mut this = if assignment.awaits_close {
            Self { extent: Extent::Growing, known: Vec::new(), indexes, updates }
        } else {
            Self { extent: Extent::Assigned, known: vec![None; indexes.len()], indexes, updates }
        };
        this.learn(sources);
        this
    }

    /// Whether more sources may come than [`known`](Self::known) has.
    pub fn may_grow(&self) -> bool {
        matches!(self.extent, Extent::Growing)
    }

    /// The pipeline that takes the place of the assignment's, if the attempt has waited for the close.
    pub fn final_pipeline(&self) -> Option<&Arc<Pipeline>> {
        match &self.extent {
            Extent::Closed(pipeline) => Some(pipeline),
            Extent::Assigned | Extent::Growing => None,
        }
    }

    /// The sources in their producers' order. One is `None` until its task has an output.
    pub fn known(&self) -> &[Option<SourceRef>] {
        &self.known
    }

    /// Waits for an update, and returns the indexes in `known` that it changed. Cancel-safe.
    pub async fn changed(&mut self) -> Vec<usize> {
        match self.updates.recv().await {
            Some(update) => [self.take_in(update), self.catch_up()].concat(),
            None => std::future::pending().await,
        }
    }

    /// Like `changed`, without waiting.
    pub fn catch_up(&mut self) -> Vec<usize> {
        let mut changed = Vec::new();
        while let Ok(update) = self.updates.try_recv() {
            changed.extend(self.take_in(update));
        }
        changed
    }

    /// Waits until every source is known, and returns the hash of their roots.
    pub async fn manifest(&mut self) -> Hash {
        while self.may_grow() || self.known.iter().any(Option::is_none) {
            self.changed().await;
        }
        manifest(self.known.iter().flatten().map(|source| source.root))
    }

    fn take_in(&mut self, update: SourceUpdate) -> Vec<usize> {
        match update {
            SourceUpdate::Changed(sources) => return self.learn(&sources),
            SourceUpdate::Closed(pipeline) if self.may_grow() => {
                self.indexes = 0..pipeline.stage(pipeline.input_stage()).tasks;
                self.known.resize(self.indexes.len(), None);
                self.extent = Extent::Closed(pipeline);
            }
            SourceUpdate::Closed(_) => {}
        }
        Vec::new()
    }

    fn learn(&mut self, updates: &Arc<Vec<Source>>) -> Vec<usize> {
        let ours = updates.iter().enumerate().filter(|(_, source)| self.indexes.contains(&source.index));
        let note = |(at, source): (usize, &Source)| {
            let slot = (source.index - self.indexes.start) as usize;
            self.known.resize(self.known.len().max(slot + 1), None);
            self.known[slot] = Some(SourceRef { updates: updates.clone(), at });
            slot
        };
        ours.map(note).collect()
    }
}
