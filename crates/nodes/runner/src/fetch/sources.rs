//! The latest that an attempt has heard of each output that it reads: its root, and who holds it.

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use assay_commitment::Hash;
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

/// One attempt's sources, kept up to date from the coordinator's updates.
pub struct Sources {
    indexes: Range<u32>,
    known: Vec<Option<SourceRef>>,
    updates: mpsc::UnboundedReceiver<Arc<Vec<Source>>>,
}

impl Sources {
    pub fn new(assignment: &Assignment, updates: mpsc::UnboundedReceiver<Arc<Vec<Source>>>) -> Self {
        let Assignment { task, kind, pipeline, sources, .. } = assignment;
        let indexes = match pipeline.producer_stage(task.stage) {
            _ if !kind.runs_kernel() => task.index..task.index + 1,
            Some(_) => pipeline.reads(*task).producers,
            // Only the assignment says which parts the task's split has.
            None => sources.first().map_or(0..0, |first| first.index..first.index + sources.len() as u32),
        };
        let mut this = Self { known: vec![None; indexes.len()], indexes, updates };
        this.learn(sources);
        this
    }

    /// Stops waiting for the producers from this index on, because the job has turned out not to have them.
    pub fn end_at(&mut self, end: u32) {
        self.indexes.end = end.clamp(self.indexes.start, self.indexes.end);
        self.known.truncate(self.indexes.len());
    }

    /// The sources in their producers' order. One is `None` until its task has an output.
    pub fn known(&self) -> &[Option<SourceRef>] {
        &self.known
    }

    /// Waits for an update, and returns the indexes in `known` that it changed. Cancel-safe.
    pub async fn changed(&mut self) -> Vec<usize> {
        match self.updates.recv().await {
            Some(updates) => [self.learn(&updates), self.catch_up()].concat(),
            None => std::future::pending().await,
        }
    }

    /// Like `changed`, without waiting.
    pub fn catch_up(&mut self) -> Vec<usize> {
        let mut changed = Vec::new();
        while let Ok(updates) = self.updates.try_recv() {
            changed.extend(self.learn(&updates));
        }
        changed
    }

    /// Waits until every source is known, and returns the hash of their roots.
    pub async fn manifest(&mut self) -> Hash {
        while self.known.iter().any(Option::is_none) {
            self.changed().await;
        }
        manifest(self.known.iter().flatten().map(|source| source.root))
    }

    fn learn(&mut self, updates: &Arc<Vec<Source>>) -> Vec<usize> {
        let ours = updates.iter().enumerate().filter(|(_, source)| self.indexes.contains(&source.index));
        let note = |(at, source): (usize, &Source)| {
            let slot = (source.index - self.indexes.start) as usize;
            self.known[slot] = Some(SourceRef { updates: updates.clone(), at });
            slot
        };
        ours.map(note).collect()
    }
}
