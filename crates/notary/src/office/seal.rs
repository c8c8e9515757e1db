//! Checking a seal, and keeping an output's share of the result.
//!
//! The finding comes last. By the time the ledger hears that a seal holds, all that later steps need of this
//! output is in the store, so they do not depend on this notary's staying alive.

use std::panic::{AssertUnwindSafe, catch_unwind};

use assay_commit::{Piece, PieceTable};
use assay_dataflow::Extra;
use assay_kernel::{Fault, Tallied};
use assay_protocol::{Assignment, Finding};
use assay_runner::{Attempt, Fetched};
use assay_store::Kind;
use futures::future::try_join_all;

use crate::{error::Error, notary::Notary, tallies::seal_of, vault::Vault};

impl Notary {
    pub(super) async fn seal(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let Assignment { job, task, tally_round, is_judged, .. } = *attempt.assignment();
        let (job, vault) = (self.job(job).await?, self.vault(job, tally_round));
        let expected = self.expected(&job, &vault, task).await?;
        let bytes_max = seal_of(&*attempt.program().await?)?.output_bytes_max(task, expected);
        let is_oversized = |table: &PieceTable| table.bytes() > bytes_max && !is_judged;
        let wanted =
            |table: &PieceTable| (0..if is_oversized(table) { 0 } else { table.0.len() as u32 }).collect();
        let Fetched { root, table, pieces, .. } = attempt.some_of_output(wanted).await?;
        if is_oversized(&table) {
            tracing::warn!(job = %job.id, ?task, %root, bytes = table.bytes(), bytes_max, "an output is too long");
            return Ok(Finding::Oversized { root });
        }
        let proven =
            tally(attempt, &vault, pieces.clone()).await?.filter(|tallied| tallied.tally == expected);
        if let Some(Tallied { implied, .. }) = &proven {
            tokio::try_join!(self.save_implied(&job, &vault, task, implied), self.hold(attempt, pieces))?;
            self.metrics.seals_held.inc();
        } else {
            tracing::warn!(job = %job.id, ?task, %root, "a seal is broken");
            self.metrics.seals_broken.inc();
        }
        Ok(Finding::Sealed { root, tally_round, holds: proven.is_some() })
    }

    pub(super) async fn keep(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let Fetched { root, pieces, .. } = attempt.output().await?;
        self.hold(attempt, pieces).await?;
        Ok(Finding::Kept { root })
    }

    /// Saves an output's result files, and shelves it for the next stage to read.
    async fn hold(&self, attempt: &Attempt, pieces: Vec<Piece>) -> Result<(), Error> {
        let Assignment { job, task, ref pipeline, .. } = *attempt.assignment();
        let pieces = &pieces;
        let files = pipeline.extras(task).filter(|(_, extra)| **extra != Extra::Witness);
        let saving = try_join_all(files.map(|(at, _)| async move {
            let file = pieces.get(at as usize).ok_or(Error::Invalid("the output lacks a piece".into()))?;
            self.store.save(job, Kind::Result, file).await?;
            Ok::<_, Error>(self.metrics.result_bytes.inc_by(file.name().bytes))
        }));
        tokio::try_join!(saving, async { Ok(attempt.shelve(pieces.clone()).await?) }).map(drop)
    }
}

/// `None` if the output is not in canonical form.
async fn tally(attempt: &Attempt, vault: &Vault, pieces: Vec<Piece>) -> Result<Option<Tallied>, Error> {
    let Assignment { task, ref pipeline, .. } = *attempt.assignment();
    if pieces.len() != pipeline.pieces(task) as usize {
        return Ok(None);
    }
    let (program, key) = (attempt.program().await?, vault.tally_key());
    let tallying = attempt.compute(move |room| {
        let seal = seal_of(&*program)?;
        // A broken seal convicts nobody and has the task run again, so it is a safe answer to a bug of our own.
        let tallied = catch_unwind(AssertUnwindSafe(|| seal.tally_output(&key, task, &pieces, room)));
        match tallied.unwrap_or_else(|_| Err(Fault::Rejected("it makes the seal panic".into()))) {
            Ok(tallied) => Ok(Some(tallied)),
            Err(Fault::Rejected(why)) => {
                tracing::info!(?task, why, "an output is malformed");
                Ok(None)
            }
            Err(Fault::Local(cause)) => Err(cause.into()),
        }
    });
    tallying.await?
}
