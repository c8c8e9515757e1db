//! Finds the name (the hash and length) of the piece that a task reads from each output of the stage before it.
//!
//! The leader describes such an output as a [`Source`], which has its root. The name is one entry of the piece table
//! behind that root. A short table is in the ledger, and comes with the source. A long one is in our output store if we
//! hold that output, and otherwise we ask a notary, whose answer is trusted. The name never comes from the holder, who
//! could otherwise show each consumer a different table.
//!
//! A *slot* here is a position in the task's list of inputs. A *column* is the same entry of many tables, which one query
//! to a notary returns.

use std::{
    io,
    time::{Duration, Instant},
};

use assay_commitment::{PieceRef, Root};
use assay_dataflow::TaskId;
use assay_protocol::Source;
use futures::{FutureExt, future::BoxFuture};

use crate::{
    error::StepError,
    transfer::{BATCH_MAX, PeerClient},
};

/// While mappers are still finishing one by one, a reducer asks about them at most this often. For 2,000
/// reducers that is 8,000 queries a second, shared among the notaries.
const QUERY_GAP: Duration = Duration::from_millis(250);

/// The slots and roots that a query asked about, and the notary's answer in the same order.
type Column = (Vec<(usize, Root)>, io::Result<Vec<PieceRef>>);

/// For one attempt, the name of the piece that it reads from each source.
pub struct PieceNames<'a> {
    client: PeerClient<'a>,
    /// The stage that wrote the sources.
    stage: u8,
    /// Which piece of each source the task reads.
    piece: u32,
    /// For each slot, the root last heard of, and the name once it is known. A root changes if its output is replaced.
    rows: Vec<Option<(Root, Option<PieceRef>)>>,
    /// How many slots have had no source yet. While there are any, queries wait for more to ask about.
    unknown_roots: usize,
    to_query: Vec<(usize, Root)>,
    query: Option<BoxFuture<'a, Column>>,
    last_query: Option<Instant>,
    /// Slots that have their names, and wait for the rest of a long list to have theirs.
    learned: Vec<usize>,
}

impl<'a> PieceNames<'a> {
    pub fn new(client: PeerClient<'a>, stage: u8, piece: u32) -> Self {
        let (to_query, query, last_query, learned) = Default::default();
        Self {
            client,
            stage,
            piece,
            rows: Vec::new(),
            unknown_roots: 0,
            to_query,
            query,
            last_query,
            learned,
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
            self.to_query.push((slot, source.root));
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
        while self.learn_a_batch(may_grow).await? == BATCH_MAX && !self.to_query.is_empty() {}
        Ok(std::mem::take(&mut self.learned))
    }

    /// Returns how many it asked about.
    async fn learn_a_batch(&mut self, may_grow: bool) -> io::Result<usize> {
        let query = match &mut self.query {
            Some(query) => query,
            None if self.to_query.is_empty() => return std::future::pending().await,
            None => {
                let may_get_more = may_grow || self.unknown_roots > 0;
                let can_wait = may_get_more && self.to_query.len() < BATCH_MAX && self.learned.is_empty();
                if let Some(last) = self.last_query.filter(|_| can_wait) {
                    tokio::time::sleep_until((last + QUERY_GAP).into()).await;
                }
                self.last_query = Some(Instant::now());
                let asked = self.to_query.split_off(self.to_query.len().saturating_sub(BATCH_MAX));
                let column = self.client.column(self.piece, asked.iter().map(|&(_, root)| root).collect());
                self.query.insert(column.map(|names| (asked, names)).boxed())
            }
        };
        let (asked, names) = query.await;
        self.query = None;
        let names = names?;
        if names.len() != asked.len() {
            return Err(StepError::ShortTable.into());
        }
        let note = |((slot, asked), name)| match &mut self.rows[slot] {
            Some((root, known)) if *root == asked => {
                *known = Some(name);
                Some(slot)
            }
            _ => None,
        };
        let count = asked.len();
        self.learned.extend(asked.into_iter().zip(names).filter_map(note));
        Ok(count)
    }
}
