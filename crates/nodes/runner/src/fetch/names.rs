//! Finds the name (the hash and length) of the piece that a task reads from each output of the stage before it.
//!
//! The leader describes such an output as a [`Source`], which has its root. The name is one entry of the piece table
//! behind that root. A short table is in the ledger, and comes with the source. A long one is in our output store if we
//! hold that output, and otherwise we ask a notary, whose answer is trusted. The name never comes from the holder, who
//! could otherwise show each consumer a different table.
//!
//! A *slot* here is a position in the task's list of inputs. A *column* is the same entry of many tables, which one query
//! to a notary returns.

use std::{io, time::Instant};

use assay_commitment::{PieceRef, Root};
use assay_dataflow::TaskId;
use assay_protocol::Source;
use futures::{FutureExt, future::BoxFuture};

use crate::{
    error::StepError,
    params::QUERY_GAP,
    transfer::{BATCH_MAX, Partition, PeerClient},
};

/// An output whose table only notaries can look into.
#[derive(Clone, Copy)]
struct Unnamed {
    slot: usize,
    task: u32,
    root: Root,
}

/// The notaries' answers.
type Named = io::Result<Vec<(Unnamed, PieceRef)>>;

/// For one attempt, the name of the piece that it reads from each source.
pub struct PieceNames<'a> {
    client: PeerClient<'a>,
    /// The stage that wrote the sources.
    stage: u8,
    /// Which piece of each source the task reads.
    piece: u32,
    /// Into how many the sources' tables are divided, if there are notaries enough.
    partitions: usize,
    /// For each slot, the root last heard of, and the name once it is known. A root changes if its output is replaced.
    rows: Vec<Option<(Root, Option<PieceRef>)>>,
    /// How many slots have had no source yet. While there are any, queries wait for more to ask about.
    unknown_roots: usize,
    to_query: Vec<Unnamed>,
    query: Option<BoxFuture<'a, Named>>,
    last_query: Option<Instant>,
}

impl<'a> PieceNames<'a> {
    pub fn new(client: PeerClient<'a>, stage: u8, piece: u32, partitions: usize) -> Self {
        let (to_query, query, last_query) = Default::default();
        Self {
            client,
            stage,
            piece,
            partitions,
            rows: Vec::new(),
            unknown_roots: 0,
            to_query,
            query,
            last_query,
        }
    }

    /// Adds this many slots.
    pub fn grow(&mut self, slots: usize) {
        self.rows.resize(self.rows.len() + slots, None);
        self.unknown_roots += slots;
    }

    /// `None` if a notary has to be asked. [`learn`](Self::learn) then says when to look again.
    pub fn look_up(&mut self, slot: usize, source: &Source) -> io::Result<Option<PieceRef>> {
        match self.rows[slot] {
            Some((root, name)) if root == source.root => return Ok(name),
            Some(_) => {}
            None => self.unknown_roots -= 1,
        }
        let own = self
            .client
            .node
            .output_store
            .get(self.client.capability.body.job, TaskId::new(self.stage, source.index));
        let own = own.filter(|output| output.root() == source.root);
        let table = source
            .table
            .as_ref()
            .or(own.as_ref().and_then(|output| output.ready_table()).map(|table| &**table));
        let name = table
            .map(|table| table.0.get(self.piece as usize).copied().ok_or(StepError::ShortTable))
            .transpose()?;
        if name.is_none() {
            self.to_query.push(Unnamed { slot, task: source.index, root: source.root });
        }
        self.rows[slot] = Some((source.root, name));
        Ok(name)
    }

    /// Whether some name has yet to come from a notary.
    pub fn are_awaited(&self) -> bool {
        self.query.is_some() || !self.to_query.is_empty()
    }

    /// Waits until some more slots have names, and returns those. If there is nothing to ask it never returns, so
    /// it belongs in a `select!`. It is cancel-safe.
    ///
    /// A list that takes several queries is returned whole. Each part would be fetched before the next was known, and a
    /// holder would be dialled once for each of its outputs.
    pub async fn learn(&mut self, may_grow: bool) -> io::Result<Vec<usize>> {
        let query = match &mut self.query {
            Some(query) => query,
            None if self.to_query.is_empty() => return std::future::pending().await,
            None => {
                let may_get_more = may_grow || self.unknown_roots > 0;
                let can_wait = may_get_more && self.to_query.len() < BATCH_MAX * self.partitions;
                if let Some(last) = self.last_query.filter(|_| can_wait) {
                    tokio::time::sleep_until((last + QUERY_GAP * self.partitions as u32).into()).await;
                }
                self.last_query = Some(Instant::now());
                let asked = std::mem::take(&mut self.to_query);
                self.query.insert(names_of(self.client, self.piece, self.partitions, asked).boxed())
            }
        };
        let named = query.await;
        self.query = None;
        let note = |(asked, name): (Unnamed, PieceRef)| match &mut self.rows[asked.slot] {
            Some((root, known)) if *root == asked.root => {
                *known = Some(name);
                Some(asked.slot)
            }
            _ => None,
        };
        Ok(named?.into_iter().filter_map(note).collect())
    }
}

/// Asks each partition's notaries about their own tables.
async fn names_of(client: PeerClient<'_>, piece: u32, partitions: usize, mut asked: Vec<Unnamed>) -> Named {
    let notaries = client.node.roster().notaries.len();
    let partition = |it: &Unnamed| Partition::of(it.task, partitions, notaries);
    asked.sort_by_key(partition);
    let (mut named, mut rest) = (Vec::new(), &asked[..]);
    while let Some(first) = rest.first().map(partition) {
        let batch;
        (batch, rest) = rest.split_at(rest.partition_point(|it| partition(it) == first).min(BATCH_MAX));
        let names = client.column(first, piece, batch.iter().map(|it| it.root).collect()).await?;
        if names.len() != batch.len() {
            return Err(StepError::ShortTable.into());
        }
        named.extend(batch.iter().copied().zip(names));
    }
    Ok(named)
}
