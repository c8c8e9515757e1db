//! Listing a result. Its files were saved when they were proven, and the listing says which they are.
//!
//! That may have been hours ago, or before a restore. The job's input is deleted once it is finalized, so this is the last
//! moment at which a lost file can be made again, and each is confirmed first.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::{Hash, Piece, PieceRef, PieceTable};
use assay_dataflow::{Extra, JobId, Listing, Pipeline, ResultFile, TaskId};
use assay_protocol::{Ask, Assignment, Finding, PersistedOutput, Reply};
use assay_store::{Kind, Shortfall};
use futures::{StreamExt, TryStreamExt, stream};

use super::TABLES_AT_ONCE;
use crate::{
    error::Error,
    notary::{Notary, blocking},
};

/// A conviction can change the outputs between two pages. The reading then starts over, this often at most.
const READINGS_MAX: usize = 3;
const SAVES_AT_ONCE: usize = 16;

/// What a job's tasks have written for its result.
#[derive(Default)]
struct Written {
    files: Vec<ResultFile>,
    /// The piece that holds the root, if the program writes one.
    root: Option<PieceRef>,
    /// The pieces of all of these, each with its task.
    writers: Vec<(TaskId, PieceRef)>,
}

impl Notary {
    pub(super) async fn publish(&self, assignment: &Assignment) -> Result<Finding, Error> {
        let Assignment { job, ref pipeline, .. } = *assignment;
        let (revision, outputs) = self.persisted_outputs(job).await?;
        let Written { files, root: own_root, writers } = self.result_files(job, pipeline, outputs).await?;
        self.confirm_copies(job, writers).await?;
        let distinct: BTreeSet<_> = files.iter().map(|file| file.piece).collect();
        let listing = blocking(move || Ok(Piece::from_bytes(Listing::new(files).encode()))).await?;
        self.store.save_listing(job, &listing).await?;
        let root = match own_root {
            Some(piece) => self.read_root(job, piece).await?,
            None => listing.name().hash,
        };
        let bytes = distinct.iter().fold(listing.name().bytes, |sum, file| sum.saturating_add(file.bytes));
        Ok(Finding::Published { revision, root, listing: listing.name(), bytes })
    }

    /// Succeeds only if each piece has as many copies as a save makes. One that has some is given the rest.
    async fn confirm_copies(&self, job: JobId, writers: Vec<(TaskId, PieceRef)>) -> Result<(), Error> {
        let pieces = writers.iter().map(|&(_, piece)| piece).collect();
        let Shortfall { too_few, gone } = self.store.shortfall(job, &pieces).await?;
        let save_again = |name| async move {
            match self.open_stored(job, Kind::Result, name).await {
                Ok(piece) => Ok(self.store.save(job, Kind::Result, &piece).await.map(|()| None)?),
                Err(error) if error.is_lost_or_unread() => Ok(Some(name)),
                Err(error) => Err(error),
            }
        };
        let saving = stream::iter(too_few).map(save_again).buffer_unordered(SAVES_AT_ONCE);
        let unreadable: Vec<_> = saving.try_collect().await?;
        let lost: BTreeSet<_> = gone.into_iter().chain(unreadable.into_iter().flatten()).collect();
        let mut tasks: Vec<_> =
            writers.into_iter().filter(|(_, piece)| lost.contains(piece)).map(|(task, _)| task).collect();
        tasks.dedup();
        tasks.truncate(Finding::LOST_TASKS_MAX);
        if tasks.is_empty() { Ok(()) } else { Err(Error::OutputsLost(tasks)) }
    }

    async fn persisted_outputs(&self, job: JobId) -> Result<(u64, Vec<PersistedOutput>), Error> {
        'reading: for _ in 0..READINGS_MAX {
            let (mut all, mut first_revision) = (Vec::new(), None);
            loop {
                let page = self.asker.ask(&Ask::Persisted { job, skip: all.len() as u64 }).await?;
                let Reply::Persisted { revision, outputs } = page else {
                    return Err(Error::Phase { job, expected: "running" });
                };
                if *first_revision.get_or_insert(revision) != revision {
                    continue 'reading;
                }
                if outputs.is_empty() {
                    return Ok((revision, all));
                }
                all.extend(outputs);
            }
        }
        Err(Error::Local("the outputs kept changing while they were listed".into()))
    }

    async fn result_files(
        &self,
        job: JobId,
        pipeline: &Pipeline,
        outputs: Vec<PersistedOutput>,
    ) -> Result<Written, Error> {
        // The ledger does not check the listing, and garbage collection spares only what it names.
        let expected = pipeline.tasks().filter(|task| pipeline.stage(task.stage).writes_result());
        if !expected.eq(outputs.iter().map(|output| output.task)) {
            return Err(Error::Invalid(
                "the ledger did not list one output for each task of the result".into(),
            ));
        }
        let mut tables = stream::iter(outputs)
            .map(|output| async move { Ok::<_, Error>((output.task, self.table_of(job, output).await?)) })
            .buffered(TABLES_AT_ONCE);
        let mut written = Written::default();
        while let Some((task, table)) = tables.try_next().await? {
            for (at, extra) in pipeline.extras(task) {
                let piece =
                    *table.0.get(at as usize).ok_or(Error::Invalid("an output lacks a piece".into()))?;
                match extra {
                    Extra::Witness => continue,
                    Extra::File(template) => written.files.push(ResultFile::new(template, task.index, piece)),
                    Extra::Root => written.root = Some(piece),
                }
                written.writers.push((task, piece));
            }
        }
        Ok(written)
    }

    pub(super) async fn table_of(
        &self,
        job: JobId,
        output: PersistedOutput,
    ) -> Result<Arc<PieceTable>, Error> {
        match output.table {
            Some(table) => Ok(Arc::new(table)),
            None => self.load_table(job, output.root).await,
        }
    }

    async fn read_root(&self, job: JobId, piece: PieceRef) -> Result<Hash, Error> {
        let misshapen =
            || Error::Invalid(format!("the program wrote a root of {} bytes, not 32", piece.bytes));
        if piece.bytes != 32 {
            return Err(misshapen());
        }
        let bytes = self.store.load(Kind::Result.key(job, piece.hash)).await?;
        bytes[..].try_into().map(Hash).map_err(|_| misshapen())
    }
}
