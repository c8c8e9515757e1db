//! Fetching what an attempt reads, from holders that come and go.
//!
//! A fetch keeps what it has and never polls: the coordinator tells it of new outputs, new holders and replaced
//! roots, and it acts at once. It ends only when it has every piece of the latest roots that it has heard of.
//!
//! `names` learns each piece's hash. A `FetchPlan` says whom to ask, and `driver` runs one `transfer::pull` for each of
//! its requests. The holder answers in `transfer::serve`.
//!
//! A fetch never gives up on a holder that is listed. When one falls silent, these happen:
//!
//! | After | What | Decided in |
//! |---|---|---|
//! | 1 to 2 s, or more in a long transfer | Another holder is asked too, if there is one. | `assay_fetch` |
//! | 6 s | A dial fails. | `assay_p2p` |
//! | 10 s | A request that was never acknowledged fails. | `assay_fetch` |
//! | 25 to 40 s | QUIC drops the connection, which fails a request that was queued or under way. | `assay_p2p` |
//! | 30 s | The holder's lease ends, and the leader stops listing it. | `assay_liveness` |
//!
//! A failed request is made again after a pause that doubles up to 8 s, and resumes from its last verified chunk. The
//! leader need not wait for the lease: it has the output made again once the silence has lasted as long as that takes.

mod driver;
mod joint;
mod names;
mod sources;

pub(crate) use joint::claimed_bytes;
use std::{io, sync::Arc};

use assay_commitment::{Piece, PieceRef, PieceTable, Root};
use assay_dataflow::TaskId;
use assay_protocol::{Assignment, AttemptKind, Missing, Peer, Source, is_shared_attachment};
use futures::{StreamExt, TryStreamExt, stream};

pub use self::sources::{SourceUpdate, Sources};
use self::{
    driver::{FetchDriver, Reporting},
    names::PieceNames,
    sources::SourceRef,
};
use crate::{
    FetchedOutput, TaskInputs,
    error::StepError,
    output_store::InputCache,
    transfer::{Partition, PeerClient, PieceLocation, UploadKind, WantedPiece},
};

/// How many input parts are read at once from a store that is at hand.
const STORE_READS_MAX: usize = 4;

/// Fetches pieces for one attempt, into its input cache.
#[derive(Clone, Copy)]
pub struct Fetcher<'a> {
    pub client: PeerClient<'a>,
    pub input_cache: &'a InputCache,
}

impl Fetcher<'_> {
    /// Fetches all that a task reads: uploaded parts in the first stage, and producers' pieces after that.
    pub async fn inputs(self, assignment: &Assignment, sources: &mut Sources) -> io::Result<TaskInputs> {
        let pipeline = &assignment.pipeline;
        let pieces = match self.client.capability.body.fetched_stage() {
            Some(stage) => {
                let piece = pipeline.reads(self.client.capability.body.task).piece;
                self.produced(stage, piece, Partition::count_for(pipeline, stage), sources).await?
            }
            None => {
                let part = |source: &Option<SourceRef>| {
                    let source = source.as_ref()?;
                    Some((*source.table.as_ref()?.0.first()?, source.holders.clone()))
                };
                let parts: Option<Vec<_>> = sources.known().iter().map(part).collect();
                self.uploaded(
                    UploadKind::Part,
                    parts.ok_or(StepError::UnnamedPart)?,
                    assignment.spares_notaries(),
                )
                .await?
            }
        };
        // No update of the sources is taken in after the last piece, so the manifest names exactly the roots that were
        // fetched.
        Ok(TaskInputs { pieces: pieces.into(), manifest: sources.manifest().await })
    }

    /// Each large attachment is asked of another of the `holders` first, so that their uplinks add up.
    pub async fn attachments(self, names: &[PieceRef], holders: &[Peer]) -> io::Result<Vec<Piece>> {
        let with_holders = |(at, &name): (usize, &PieceRef)| {
            let count = if is_shared_attachment(&name) { holders.len() } else { 0 };
            (name, holders.iter().cycle().skip(at).take(count).cloned().collect())
        };
        self.uploaded(UploadKind::Attachment, names.iter().enumerate().map(with_holders).collect(), false)
            .await
    }

    /// Fetches the piece with this index from every source.
    async fn produced(
        self,
        stage: u8,
        piece: u32,
        partitions: usize,
        sources: &mut Sources,
    ) -> io::Result<Vec<Piece>> {
        let mut driver = FetchDriver::new(self, 0, Reporting::BySlot);
        let mut names = PieceNames::new(self.client, stage, piece, partitions);
        let mut changed: Vec<_> = (0..sources.known().len()).collect();
        loop {
            changed.extend(sources.catch_up());
            let Some(new_slots) = sources.known().len().checked_sub(driver.slots()) else {
                // The job was begun afresh at its close, with fewer mappers.
                drop((driver, names));
                return Box::pin(self.produced(stage, piece, partitions, sources)).await;
            };
            driver.grow(new_slots);
            names.grow(new_slots);
            for slot in changed.drain(..) {
                let Some(source) = sources.known().get(slot).and_then(Option::as_ref) else { continue };
                let task = TaskId::new(stage, source.index);
                match names.look_up(slot, source)? {
                    Some(name) => driver.want(
                        slot,
                        WantedPiece::new(PieceLocation::Output { task, piece }, name),
                        &source.holders,
                    ),
                    None => driver.forget(slot),
                }
            }
            self.note_awaits_store(names.are_awaited() && driver.has_all_it_wants());
            let may_grow = sources.may_grow();
            if driver.is_complete() && !may_grow {
                return Ok(driver.into_pieces());
            }
            tokio::select! {
                slots = sources.changed() => changed = slots,
                slots = names.learn(may_grow) => changed = slots?,
                step = driver.advance() => step?,
            }
        }
    }

    /// The chosen pieces of the one source.
    pub async fn output(
        self,
        task: TaskId,
        choose: impl Fn(&PieceTable) -> Vec<u32>,
        sources: &mut Sources,
    ) -> io::Result<FetchedOutput> {
        loop {
            sources.manifest().await;
            let source = sources.known()[0].clone().expect("the source was waited for");
            self.note_awaits_store(true);
            let table = self.table(task, &source).await?;
            self.note_awaits_store(false);
            let slots = choose(&table);
            let want = |&piece: &u32| {
                WantedPiece::new(PieceLocation::Output { task, piece }, table.0[piece as usize])
            };
            let wants: Vec<_> = slots.iter().map(want).collect();
            if let Some(pieces) = self.under_root(source.root, &wants, sources).await? {
                return Ok(FetchedOutput { root: source.root, table, places: slots, pieces });
            }
        }
    }

    fn note_awaits_store(self, awaits_store: bool) {
        self.client.node.attempt_table.note_awaits_store(self.client.capability.body.attempt, awaits_store);
    }

    async fn table(self, task: TaskId, source: &Source) -> io::Result<Arc<PieceTable>> {
        let own = self.client.node.output_store.get(self.client.capability.body.job, task);
        let own = own.filter(|output| output.root() == source.root);
        match (&source.table, own.and_then(|output| output.ready_table().cloned())) {
            (Some(table), _) => Ok(Arc::new(table.clone())),
            (None, Some(table)) => Ok(table),
            (None, None) => self.client.table(source.root).await,
        }
    }

    /// Fetches pieces of one version of an output. Returns `None` if its root is replaced first.
    async fn under_root(
        self,
        root: Root,
        wants: &[WantedPiece],
        sources: &mut Sources,
    ) -> io::Result<Option<Vec<Piece>>> {
        let bytes = wants.iter().fold(0, |sum, want| want.name.bytes.saturating_add(sum));
        let mut driver = FetchDriver::new(self, wants.len(), Reporting::Together { bytes });
        let (attempt_table, attempt) = (&self.client.node.attempt_table, self.client.capability.body.attempt);
        attempt_table.note_progress(attempt, |missing| missing.set(0, Missing::WHOLE));
        sources.catch_up();
        while let Some(source) = sources.known()[0].clone().filter(|source| source.root == root) {
            for (slot, &want) in wants.iter().enumerate() {
                driver.want(slot, want, &source.holders);
            }
            loop {
                if driver.is_complete() {
                    attempt_table.note_progress(attempt, |missing| missing.set(0, 0));
                    return Ok(Some(driver.into_pieces()));
                }
                tokio::select! {
                    changed = sources.changed() => if !changed.is_empty() { break },
                    step = driver.advance() => step?,
                }
            }
        }
        Ok(None)
    }

    /// What the client uploaded, each with the volunteers that probably have it. Any notary is the last resort.
    pub async fn uploaded(
        self,
        kind: UploadKind,
        inputs: Vec<(PieceRef, Vec<Peer>)>,
        spares_notaries: bool,
    ) -> io::Result<Vec<Piece>> {
        let (node, reader) = (self.client.node, &self.client.capability.body);
        if let Some(store) = node.role.store() {
            let reads = stream::iter(inputs).map(|(name, _)| store.input(reader, kind, name));
            return reads.buffered(STORE_READS_MAX).try_collect().await;
        }
        let mut driver = FetchDriver::new(self, inputs.len(), Reporting::Silent);
        if spares_notaries {
            driver.spare_notaries();
        }
        // A copy of a split exists to spare the notaries' link.
        let is_copy = kind == UploadKind::Part && reader.kind == AttemptKind::Prefetch;
        for (slot, (name, mut holders)) in inputs.into_iter().enumerate() {
            holders.retain(|holder| holder.id != node.key.id());
            if !is_copy {
                holders
                    .extend(node.roster().notaries_for(name.hash).iter().map(|notary| notary.peer.clone()));
            }
            driver.want(slot, WantedPiece::new(PieceLocation::Input(kind), name), &holders);
        }
        while !driver.is_complete() {
            driver.advance().await?;
        }
        Ok(driver.into_pieces())
    }
}
