//! From a source's root to the name of the one piece that a task reads of it.
//!
//! The name comes from the ledger's own copy of the table, from our output store, or from a notary. It never comes from
//! the holder, who could otherwise show each consumer a different table.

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
    peer::{BATCH_MAX, PeerClient},
};

/// While mappers are still finishing one by one, a reducer asks about them at most this often. For 2,000
/// reducers that is 8,000 queries a second, shared among the notaries.
const QUERY_GAP: Duration = Duration::from_millis(250);

type Column = (Vec<(usize, Root)>, io::Result<Vec<PieceRef>>);

pub struct Names<'a> {
    client: PeerClient<'a>,
    stage: u8,
    piece: u32,
    /// For each place, the root last heard of, and the name once it is known.
    rows: Vec<Option<(Root, Option<PieceRef>)>>,
    unheard: usize,
    unasked: Vec<(usize, Root)>,
    query: Option<BoxFuture<'a, Column>>,
    last_query: Option<Instant>,
}

impl<'a> Names<'a> {
    pub fn new(client: PeerClient<'a>, stage: u8, piece: u32, places: usize) -> Self {
        let (unasked, query, last_query) = Default::default();
        Self { client, stage, piece, rows: vec![None; places], unheard: places, unasked, query, last_query }
    }

    /// `None` if a notary has to be asked. [`learn`](Self::learn) then says when to look again.
    pub fn look_up(&mut self, place: usize, source: &Source) -> io::Result<Option<PieceRef>> {
        match self.rows[place] {
            Some((root, name)) if root == source.root => return Ok(name),
            Some(_) => {}
            None => self.unheard -= 1,
        }
        let own = self
            .client
            .node
            .output_store
            .get(self.client.capability.body.job, TaskId::new(self.stage, source.index));
        let own = own.filter(|output| output.root() == source.root);
        let table = source.table.as_ref().or(own.as_ref().map(|output| &**output.table()));
        let name = table
            .map(|table| table.0.get(self.piece as usize).copied().ok_or(StepError::ShortTable))
            .transpose()?;
        if name.is_none() {
            self.unasked.push((place, source.root));
        }
        self.rows[place] = Some((source.root, name));
        Ok(name)
    }

    /// Waits until some more places have names, and returns those. Cancel-safe.
    pub async fn learn(&mut self) -> io::Result<Vec<usize>> {
        let query = match &mut self.query {
            Some(query) => query,
            None if self.unasked.is_empty() => return std::future::pending().await,
            None => {
                if let Some(last) =
                    self.last_query.filter(|_| self.unheard > 0 && self.unasked.len() < BATCH_MAX)
                {
                    tokio::time::sleep_until((last + QUERY_GAP).into()).await;
                }
                self.last_query = Some(Instant::now());
                let asked = self.unasked.split_off(self.unasked.len().saturating_sub(BATCH_MAX));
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
        let note = |((place, asked), name)| match &mut self.rows[place] {
            Some((root, known)) if *root == asked => {
                *known = Some(name);
                Some(place)
            }
            _ => None,
        };
        Ok(asked.into_iter().zip(names).filter_map(note).collect())
    }
}
