//! Checking mappers' pieces against the tallies that their input parts imply.
//!
//! - A *spot check* reads a few pieces of one mapper, to catch a lie that affects many reducers before they read it.
//! - A *diagnosis* reads every mapper's piece for one reducer, to find out why that reducer's seal broke, or its run failed.
//!
//! Neither convicts anybody. They only say whose task a notary should run.

use std::{ops::Range, sync::Arc};

use assay_commitment::{Piece, PieceTable};
use assay_dataflow::TaskId;
use assay_program::{Fault, Tally};
use assay_protocol::{Assignment, Finding, spot_check_pieces};
use assay_runner::{Attempt, FetchedOutput, TaskInputs};
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};

use crate::{
    error::Error,
    notary::Notary,
    tallies::{first_sealed, seal_of},
    tally_keys::TallyKeys,
};

/// A spot check also reads the largest piece, if it is over this many times as large as every piece that was drawn. That
/// catches padding where the program's own limit on a piece is loose or absent. The comparison is with drawn pieces only,
/// because those are verified, and a liar chooses the size of all others.
const OUTLIER_FACTOR: u64 = 4;

impl Notary {
    pub(super) async fn spot_check(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let Assignment { job, task, tally_round, kept, .. } = *attempt.assignment();
        let (job, keys) = (self.job_of_mapper(job, task.index).await?, self.tally_keys(job, tally_round)?);
        let (expected, program) =
            (self.implied_by_mapper(&job, &keys, task.index).await?, attempt.program().await?);
        let seal = seal_of(&*program)?;
        // Every piece's length is in the table, so all are held to their limits before any is fetched.
        let fits = |table: &PieceTable| {
            let limits = job
                .pipeline
                .consumers(task)
                .zip(&expected)
                .map(|(to, &expected)| seal.input_bytes_max(to, expected));
            table.0.iter().zip(limits).all(|(piece, limit)| piece.bytes <= limit)
        };
        let wanted = |table: &PieceTable| {
            if fits(table) { draw(table, kept.among(expected.len() as u32), &keys) } else { Vec::new() }
        };
        let FetchedOutput { root, table, places: drawn, pieces } = attempt.some_of_output(wanted).await?;
        let found = tally_each(attempt, &keys, drawn.clone(), pieces.into()).await?;
        let passed = fits(&table)
            && drawn.iter().zip(found).all(|(&at, found)| matches_expected(found, expected[at as usize]));
        if !passed {
            tracing::warn!(job = %job.id, ?task, %root, "a spot check failed");
        }
        Ok(Finding::SpotChecked { root, passed })
    }

    /// The mappers whose piece for this task does not tally. It is `None` for later stages, whose producers have seals of their own.
    pub(super) async fn diagnose(
        &self,
        attempt: &Attempt,
        inputs: &TaskInputs,
    ) -> Result<Option<Vec<u32>>, Error> {
        let Assignment { job, task, ref pipeline, tally_round, .. } = *attempt.assignment();
        if !pipeline.is_sealed_against_input(task.stage) {
            return Ok(None);
        }
        let (job, keys) = (&self.job(job).await?, &self.tally_keys(job, tally_round)?);
        let mappers = pipeline.reads(task).producers;
        let expected = self.implied_by_each_mapper(job, keys, task.index);
        let found = tally_each(attempt, keys, vec![task.index; mappers.len()], inputs.pieces.clone());
        let (expected, found) = tokio::try_join!(expected, found)?;
        Ok(Some(mappers.filter(|&at| !matches_expected(found[at as usize], expected[at as usize])).collect()))
    }
}

/// Whether a piece has the right items, in the right runs. The right items in other runs would break no seal. Their
/// mapper could then keep its false root until the reducers had finished, and have them all redone by getting itself
/// convicted.
fn matches_expected(found: Option<Tally>, expected: Tally) -> bool {
    found.is_some_and(|found| found.has_same_runs(expected))
}

/// The pieces that a spot check reads. They are among those for the `reducers` of the present pass, since the holder has
/// no others. A witness may follow them, and has no tally.
fn draw(table: &PieceTable, reducers: Range<u32>, keys: &TallyKeys) -> Vec<u32> {
    let places = reducers.start..reducers.end.min(table.0.len() as u32);
    let rng = &mut StdRng::from_seed(keys.spot_check_seed(table.root()));
    let mut drawn = places.clone().sample(rng, spot_check_pieces(places.len() as u32) as usize);
    let bytes = |at: &u32| table.0[*at as usize].bytes;
    let measure = drawn.iter().map(bytes).max().unwrap_or(0);
    drawn.extend(places.max_by_key(bytes).filter(|largest| bytes(largest) / OUTLIER_FACTOR > measure));
    drawn
}

/// Tallies each piece as an input of its reducer. `None` for one that is malformed.
async fn tally_each(
    attempt: &Attempt,
    keys: &TallyKeys,
    reducers: Vec<u32>,
    pieces: Arc<[Piece]>,
) -> Result<Vec<Option<Tally>>, Error> {
    let key = keys.tally_key();
    let stage =
        first_sealed(&attempt.assignment().pipeline).ok_or(Error::Invalid("nothing is sealed".into()))?;
    let tallying = attempt.compute(move |program, _| {
        let seal = seal_of(program)?;
        let tally = |(reducer, piece)| match seal.tally_input(&key, TaskId::new(stage, reducer), piece) {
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
    use assay_commitment::{Hash, PieceRef};
    use assay_dataflow::JobId;

    use super::*;
    use crate::TallySecret;

    fn table(pieces: usize) -> PieceTable {
        PieceTable(vec![PieceRef::of(&[0; 1000]); pieces])
    }

    /// What a notary with this tally secret reads.
    fn drawn(table: &PieceTable, secret: u8) -> Vec<u32> {
        draw(table, 0..table.0.len() as u32, &TallyKeys::new(&TallySecret(Hash([secret; 32])), JobId(1), 0))
    }

    #[test]
    fn a_spot_checks_draw_is_secret_and_cannot_be_rolled_again() {
        let (first, mut second) = (table(2000), table(2000));
        assert_eq!(drawn(&first, 0), drawn(&first, 0), "stalling until another notary tries buys a new draw");
        assert_ne!(drawn(&first, 0), drawn(&first, 1), "a mapper can work it out from what it knows");
        second.0[0].hash = Hash([0; 32]);
        assert_ne!(drawn(&first, 0), drawn(&second, 0), "one draw tells a mapper where its next lie is safe");
    }

    #[test]
    fn a_mappers_witness_is_never_drawn() {
        let (mut table, keys) = (table(3), TallyKeys::new(&TallySecret(Hash([0; 32])), JobId(1), 0));
        table.0[2].bytes = 1 << 30;
        assert!(draw(&table, 0..2, &keys).iter().all(|&piece| piece < 2));
    }

    #[test]
    fn a_padded_piece_is_always_read() {
        let mut table = table(2000);
        assert_eq!(drawn(&table, 0).len(), 32);
        table.0[7].bytes = 1 << 30;
        assert!((0..10).all(|secret| drawn(&table, secret).contains(&7)));
    }

    #[test]
    fn a_padded_piece_is_read_even_if_most_are_padded() {
        let mut table = table(5);
        table.0[2..].iter_mut().for_each(|piece| piece.bytes = 1 << 30);
        assert!((0..50).all(|secret| drawn(&table, secret).iter().any(|&piece| piece >= 2)));
    }
}
