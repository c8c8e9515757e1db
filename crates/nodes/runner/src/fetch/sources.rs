//! The latest word on each output that an attempt reads.

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use assay_commitment::Hash;
use assay_protocol::{Assignment, Source, manifest};
use tokio::sync::mpsc;

/// One source in a message that all of a runner's attempts share.
#[derive(Clone)]
pub struct SourceRef {
    news: Arc<Vec<Source>>,
    at: usize,
}

impl Deref for SourceRef {
    type Target = Source;

    fn deref(&self) -> &Source {
        &self.news[self.at]
    }
}

pub struct Sources {
    indexes: Range<u32>,
    known: Vec<Option<SourceRef>>,
    news: mpsc::UnboundedReceiver<Arc<Vec<Source>>>,
}

impl Sources {
    pub fn new(assignment: &Assignment, news: mpsc::UnboundedReceiver<Arc<Vec<Source>>>) -> Self {
        let Assignment { task, kind, pipeline, sources, .. } = assignment;
        let indexes =
            if kind.runs_kernel() { pipeline.reads(*task).producers } else { task.index..task.index + 1 };
        let mut this = Self { known: vec![None; indexes.len()], indexes, news };
        this.learn(sources);
        this
    }

    /// In their producers' order.
    pub fn known(&self) -> &[Option<SourceRef>] {
        &self.known
    }

    /// Waits for news, and says which of `known` it changed. Cancel-safe.
    pub async fn changed(&mut self) -> Vec<usize> {
        match self.news.recv().await {
            Some(news) => [self.learn(&news), self.catch_up()].concat(),
            None => std::future::pending().await,
        }
    }

    /// Like `changed`, without waiting.
    pub fn catch_up(&mut self) -> Vec<usize> {
        let mut changed = Vec::new();
        while let Ok(news) = self.news.try_recv() {
            changed.extend(self.learn(&news));
        }
        changed
    }

    /// Waits until every source is known.
    pub async fn manifest(&mut self) -> Hash {
        while self.known.iter().any(Option::is_none) {
            self.changed().await;
        }
        manifest(self.known.iter().flatten().map(|source| source.root))
    }

    fn learn(&mut self, news: &Arc<Vec<Source>>) -> Vec<usize> {
        let ours = news.iter().enumerate().filter(|(_, source)| self.indexes.contains(&source.index));
        let note = |(at, source): (usize, &Source)| {
            let place = (source.index - self.indexes.start) as usize;
            self.known[place] = Some(SourceRef { news: news.clone(), at });
            place
        };
        ours.map(note).collect()
    }
}
