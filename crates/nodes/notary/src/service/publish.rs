//! Listing a result. Its files are in the store already; the listing says which they are.

use std::{collections::BTreeSet, sync::Arc};

use assay_commitment::{Hash, Piece, PieceRef, PieceTable};
use assay_dataflow::{Extra, JobId, Listing, Pipeline, ResultFile};
use assay_protocol::{Ask, Assignment, Finding, PersistedOutput, Reply};
use assay_store::Kind;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    error::Error,
    notary::{Notary, blocking},
};

/// A conviction can change the outputs between two pages. The reading then starts over, this often at most.
const READINGS_MAX: usize = 3;
const TABLES_AT_ONCE: usize = 16;

impl Notary {
    pub(super) async fn publish(&self, assignment: &Assignment) -> Result<Finding, Error> {
        let Assignment { job, ref pipeline, .. } = *assignment;
        let (revision, outputs) = self.persisted_outputs(job).await?;
        let (files, own_root) = self.result_files(job, pipeline, outputs).await?;
        let distinct: BTreeSet<_> = files.iter().map(|file| file.piece).collect();
        let listing = blocking(move || Ok(Piece::from_bytes(Listing::new(files).encode()))).await?;
        self.store.save(job, Kind::Result, &listing).await?;
        let root = match own_root {
            Some(piece) => self.read_root(job, piece).await?,
            None => listing.name().hash,
        };
        let bytes = distinct.iter().fold(listing.name().bytes, |sum, file| sum.saturating_add(file.bytes));
        Ok(Finding::Published { revision, root, listing: listing.name(), bytes })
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

    /// The files, and the piece that holds the root if the program writes one.
    async fn result_files(
        &self,
        job: JobId,
        pipeline: &Pipeline,
        outputs: Vec<PersistedOutput>,
    ) -> Result<(Vec<ResultFile>, Option<PieceRef>), Error> {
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
        let (mut files, mut root) = (Vec::new(), None);
        while let Some((task, table)) = tables.try_next().await? {
            for (at, extra) in pipeline.extras(task) {
                let piece =
                    *table.0.get(at as usize).ok_or(Error::Invalid("an output lacks a piece".into()))?;
                match extra {
                    Extra::Witness => {}
                    Extra::File(template) => files.push(ResultFile::new(template, task.index, piece)),
                    Extra::Root => root = Some(piece),
                }
            }
        }
        Ok((files, root))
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
