//! Holding mappers' pieces against what their parts imply: a few of one mapper's, to catch a wide lie early, or one of
//! every mapper's, to trace a broken seal. Neither convicts. They say whose task a notary should run.

use std::sync::Arc;

use assay_commit::{Piece, PieceTable};
use assay_dataflow::TaskId;
use assay_kernel::{Fault, Tally};
use assay_protocol::{Assignment, Finding, spot_check_pieces};
use assay_runner::{Attempt, Fetched, Inputs};
use futures::{StreamExt, TryStreamExt, stream};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    error::Error,
    job::Job,
    notary::Notary,
    tallies::{is_first_sealed, seal_of},
    vault::Vault,
};

/// A mapper has few parts, so several mappers' tallies are read at once.
const MAPPERS_AT_ONCE: usize = 8;

/// A piece of more than this many times the median is always read. Otherwise one false piece could be padded to
/// gigabytes, and its reducer kept reading for weeks.
const OUTLIER_MEDIANS: u64 = 4;

impl Notary {
    pub(super) async fn spot_check(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let Assignment { job, task, tally_round, .. } = *attempt.assignment();
        let (job, vault) = (self.job(job).await?, self.vault(job, tally_round));
        let fetching =
            async { Ok(attempt.some_of_output(|table| draw(table, vault.lot(table.root()))).await?) };
        let (Fetched { root, places: drawn, pieces, .. }, due) =
            tokio::try_join!(fetching, self.implied_by_mapper(&job, &vault, task.index))?;
        let found = tally_each(attempt, &vault, drawn.clone(), pieces.into()).await?;
        let passed = drawn.iter().zip(found).all(|(&reducer, found)| found == Some(due[reducer as usize]));
        if !passed {
            tracing::warn!(job = %job.id, ?task, %root, "a spot check failed");
        }
        Ok(Finding::SpotChecked { root, passed })
    }

    /// The mappers whose piece for this task does not tally. Later stages need no diagnosis, as their producers have
    /// seals of their own.
    pub(super) async fn diagnose(
        &self,
        attempt: &Attempt,
        inputs: &Inputs,
    ) -> Result<Option<Vec<u32>>, Error> {
        let Assignment { job, task, ref pipeline, tally_round, diagnose, .. } = *attempt.assignment();
        if !diagnose || !is_first_sealed(pipeline, task.stage) {
            return Ok(None);
        }
        let (job, vault) = (&self.job(job).await?, &self.vault(job, tally_round));
        let implied_by = |mapper| async move {
            Ok(self.implied_by_mapper(job, vault, mapper).await?[task.index as usize])
        };
        let mappers = 0..pipeline.stage(0).tasks;
        let due =
            stream::iter(mappers.clone()).map(implied_by).buffered(MAPPERS_AT_ONCE).try_collect::<Vec<_>>();
        let found = tally_each(attempt, vault, vec![task.index; mappers.len()], inputs.pieces.clone());
        let (due, found) = tokio::try_join!(due, found)?;
        Ok(Some(mappers.filter(|&at| found[at as usize] != Some(due[at as usize])).collect()))
    }

    /// A tally for each reducer.
    async fn implied_by_mapper(&self, job: &Job, vault: &Vault, mapper: u32) -> Result<Vec<Tally>, Error> {
        let parts = job.pipeline.reads(TaskId::new(0, mapper)).producers;
        self.implied_by_parts(job, vault, &job.parts[parts.start as usize..parts.end as usize]).await
    }
}

/// The pieces that a spot check reads.
fn draw(PieceTable(pieces): &PieceTable, lot: [u8; 32]) -> Vec<u32> {
    let mut by_size: Vec<_> = (0..pieces.len() as u32).collect();
    let count = spot_check_pieces(by_size.len() as u32) as usize;
    let mut drawn: Vec<_> = by_size.sample(&mut StdRng::from_seed(lot), count).copied().collect();
    let bytes = |at: &u32| pieces[*at as usize].bytes;
    by_size.sort_by_key(bytes);
    let median = by_size.get(by_size.len().saturating_sub(1) / 2).map_or(0, bytes);
    drawn.extend(by_size.last().filter(|&at| bytes(at) / OUTLIER_MEDIANS > median && !drawn.contains(at)));
    drawn
}

/// Tallies each piece as an input of its reducer. `None` for one that is malformed.
async fn tally_each(
    attempt: &Attempt,
    vault: &Vault,
    reducers: Vec<u32>,
    pieces: Arc<[Piece]>,
) -> Result<Vec<Option<Tally>>, Error> {
    let (program, key) = (attempt.program().await?, vault.tally_key());
    let tallying = attempt.compute(move |_| {
        let seal = seal_of(&*program)?;
        let tally = |(reducer, piece)| match seal.tally_input(&key, TaskId::new(1, reducer), piece) {
            Ok(tally) => Ok(Some(tally)),
            Err(Fault::Rejected(_)) => Ok(None),
            Err(Fault::Local(cause)) => Err(cause.into()),
        };
        reducers.into_iter().zip(pieces.iter()).map(tally).collect()
    });
    tallying.await?
}

#[cfg(test)]
mod tests {
    use assay_commit::PieceRef;

    use super::*;

    #[test]
    fn a_padded_piece_is_always_read() {
        let mut table = PieceTable(vec![PieceRef::of(&[0; 1000]); 2000]);
        assert_eq!(draw(&table, [0; 32]).len(), 32);
        table.0[7].bytes = 1 << 30;
        assert!((0..10).all(|lot| draw(&table, [lot; 32]).contains(&7)));
    }
}
