//! Fetching what an attempt reads, from holders that come and go.
//!
//! A fetch keeps what it has and never polls: the coordinator tells it of new outputs, new holders and replaced
//! roots, and it acts at once. It ends only when it has every piece of the latest roots that it has heard of.

mod gather;
mod names;
mod plan;
mod sources;

use std::{io, sync::Arc};

use assay_commit::{Piece, PieceRef, PieceTable, Root};
use assay_dataflow::{Reads, TaskId};
use assay_protocol::Source;
use futures::{StreamExt, TryStreamExt, stream};

pub use self::sources::Sources;
use self::{gather::Gather, names::Names, sources::Lead};
use crate::{
    Fetched, Input, Inputs,
    gate::Turn,
    peer::{Errand, Place, Want},
    shelf::Stash,
};

/// How many input parts a notary reads from the store at once, for a run of its own.
const STORE_READS_MAX: usize = 4;

#[derive(Clone, Copy)]
pub struct Fetcher<'a> {
    pub errand: Errand<'a>,
    pub turn: Turn,
    pub stash: &'a Stash,
}

impl Fetcher<'_> {
    pub async fn inputs(self, task: TaskId, reads: Reads, sources: &mut Sources) -> io::Result<Inputs> {
        let pieces = match task.stage.checked_sub(1) {
            Some(stage) => self.produced(stage, reads.piece, sources).await?,
            None => {
                let part = |source: &Option<Lead>| source.as_ref()?.table.as_ref()?.0.first().copied();
                let parts: Option<Vec<_>> = sources.known().iter().map(part).collect();
                let parts =
                    parts.ok_or_else(|| io::Error::other("the assignment does not name every part"))?;
                self.uploaded(Input::Part, &parts).await?
            }
        };
        // No news is taken in between the last piece and this, so the manifest pins exactly what was fetched.
        Ok(Inputs { pieces: pieces.into(), manifest: sources.manifest().await })
    }

    pub async fn attachments(self, names: &[PieceRef]) -> io::Result<Vec<Piece>> {
        self.uploaded(Input::Attachment, names).await
    }

    /// The same piece of every source.
    async fn produced(self, stage: u8, piece: u32, sources: &mut Sources) -> io::Result<Vec<Piece>> {
        let places = sources.known().len();
        let mut gather = Gather::new(self, &self.errand.node.transfers, places);
        let mut names = Names::new(self.errand, stage, piece, places);
        let mut changed: Vec<_> = (0..places).collect();
        loop {
            for place in changed.drain(..).chain(sources.catch_up()) {
                let Some(lead) = &sources.known()[place] else { continue };
                let task = TaskId::new(stage, lead.index);
                match names.look_up(place, lead)? {
                    Some(name) => {
                        gather.want(place, Want { place: Place::Output { task, piece }, name }, lead.clone())
                    }
                    None => gather.unsettle(place),
                }
            }
            if gather.is_complete() {
                return Ok(gather.into_pieces());
            }
            gather.is_held = names.are_trickling();
            tokio::select! {
                places = sources.changed() => changed = places,
                places = names.learn() => changed = places?,
                step = gather.advance() => step?,
            }
        }
    }

    /// The chosen pieces of the one source.
    pub async fn output(
        self,
        task: TaskId,
        choose: impl Fn(&PieceTable) -> Vec<u32>,
        sources: &mut Sources,
    ) -> io::Result<Fetched> {
        loop {
            sources.manifest().await;
            let lead = sources.known()[0].clone().expect("the source was waited for");
            let table = self.table(task, &lead).await?;
            let places = choose(&table);
            let want =
                |&piece: &u32| Want { place: Place::Output { task, piece }, name: table.0[piece as usize] };
            let wants: Vec<_> = places.iter().map(want).collect();
            if let Some(pieces) = self.under_root(lead.root, &wants, sources).await? {
                return Ok(Fetched { root: lead.root, table, places, pieces });
            }
        }
    }

    async fn table(self, task: TaskId, source: &Source) -> io::Result<Arc<PieceTable>> {
        let own = self.errand.node.shelf.get(self.errand.ticket.body.job, task);
        match (&source.table, own.filter(|output| output.root() == source.root)) {
            (Some(table), _) => Ok(Arc::new(table.clone())),
            (None, Some(output)) => Ok(output.table().clone()),
            (None, None) => self.errand.table(source.root).await,
        }
    }

    /// `None` if the root is replaced first.
    async fn under_root(
        self,
        root: Root,
        wants: &[Want],
        sources: &mut Sources,
    ) -> io::Result<Option<Vec<Piece>>> {
        let mut gather = Gather::new(self, &self.errand.node.transfers, wants.len());
        sources.catch_up();
        while let Some(lead) = sources.known()[0].clone().filter(|lead| lead.root == root) {
            for (place, &want) in wants.iter().enumerate() {
                gather.want(place, want, lead.clone());
            }
            loop {
                if gather.is_complete() {
                    return Ok(Some(gather.into_pieces()));
                }
                tokio::select! {
                    changed = sources.changed() => if !changed.is_empty() { break },
                    step = gather.advance() => step?,
                }
            }
        }
        Ok(None)
    }

    /// What the client uploaded, which any notary serves.
    async fn uploaded(self, kind: Input, names: &[PieceRef]) -> io::Result<Vec<Piece>> {
        let (node, job) = (self.errand.node, self.errand.ticket.body.job);
        if names.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(office) = node.office() {
            let reads = stream::iter(names.to_vec()).map(|name| office.input(job, kind, name));
            return reads.buffered(STORE_READS_MAX).try_collect().await;
        }
        let mut gather = Gather::new(self, &node.downloads, names.len());
        for (place, &name) in names.iter().enumerate() {
            let holders =
                node.roster().notaries_for(name.hash).iter().map(|notary| notary.peer.clone()).collect();
            let notaries = Lead::from(Source { index: 0, root: Root::REJECTED, table: None, holders });
            gather.want(place, Want { place: Place::Input(kind), name }, notaries);
        }
        while !gather.is_complete() {
            gather.advance().await?;
        }
        Ok(gather.into_pieces())
    }
}
