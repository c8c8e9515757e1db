//! Checking a seal, and saving an output's share of the result.
//!
//! The finding is reported last. By the time the ledger hears that a seal holds, all that later steps need of this output
//! is in the store, so they do not depend on this notary's staying alive.
//!
//! The notary holds the output for the next stage only once all is saved. The leader hears of that copy through the finding,
//! so one that a refused save had left behind would take up a full disk until its job ended. If that copy has no room, the
//! notary does without it.

use std::{
    ops::ControlFlow::{self, Break, Continue},
    panic::{AssertUnwindSafe, catch_unwind},
};

use assay_commitment::{Piece, PieceTable, Root};
use assay_dataflow::{Extra, ProofMethod, TaskId};
use assay_program::{Fault, Tally};
use assay_protocol::{Assignment, Finding, in_whole_blocks, manifest};
use assay_runner::{Attempt, FetchedOutput};
use assay_store::Kind;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{error::Error, notary::Notary, tallies::seal_of, tally_keys::TallyKeys};

const SAVES_AT_ONCE: usize = 16;

/// What an output is checked against.
enum Basis {
    /// The sum of what proven bytes imply for its task.
    Tally(Tally),
    /// Its task's proven inputs.
    Inputs(Vec<Piece>),
    /// What the input implies for its task, whose consumers have written it.
    JointTally(Tally),
}

impl Notary {
    pub(super) async fn seal(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let Assignment { job, task, tally_round, is_patient, .. } = *attempt.assignment();
        let (job, keys) = (self.job(job).await?, self.tally_keys(job, tally_round)?);
        // What it implies would be saved under the wrong plan.
        if job.pipeline != attempt.assignment().pipeline {
            return Err(Error::Invalid("the job has another plan than this attempt".into()));
        }
        let program = attempt.program().await?;
        let seal = seal_of(&*program)?;
        if job.pipeline.has_joint_seals(task.stage) {
            let expected = self.expected(&job, &keys, task).await?;
            let bytes_max = if is_patient { u64::MAX } else { seal.output_bytes_max(task, expected) };
            return self.seal_jointly(attempt, &keys, expected, bytes_max).await;
        }
        let (basis, bytes_max) = if seal.reads_inputs(task.stage) {
            (Basis::Inputs(self.proven_inputs(&job, task).await?), u64::MAX)
        } else {
            let expected = self.expected(&job, &keys, task).await?;
            (Basis::Tally(expected), seal.output_bytes_max(task, expected))
        };
        let is_oversized = |table: &PieceTable| table.bytes() > bytes_max && !is_patient;
        let wanted =
            |table: &PieceTable| (0..if is_oversized(table) { 0 } else { table.0.len() as u32 }).collect();
        let FetchedOutput { root, table, pieces, .. } = attempt.some_of_output(wanted).await?;
        if is_oversized(&table) {
            tracing::warn!(job = %job.id, ?task, %root, bytes = table.bytes(), bytes_max, "an output is too long");
            return Ok(Finding::Oversized { root });
        }
        let (implied, pieces) = match self.check(attempt, &keys, basis, root, pieces).await? {
            Continue(passed) => passed,
            Break(finding) => return Ok(finding),
        };
        let next = job.pipeline.consumer_stage(task.stage);
        match next.filter(|&next| job.pipeline.stage(next).proof_method == ProofMethod::Seal) {
            Some(next) if !seal.reads_inputs(next) => {
                let saving = self.save_implied(&job, &keys, task, &implied);
                tokio::try_join!(saving, self.save_output(attempt, task, &pieces, false))?;
            }
            sealed => self.save_output(attempt, task, &pieces, sealed.is_some()).await?,
        }
        attempt.store_output_if_room(task, pieces).await?;
        self.metrics.seals_held.inc();
        Ok(Finding::Sealed { root, tally_round, holds: true })
    }

    /// Checks the outputs of the task's consumers together. None of them is saved unless all pass.
    async fn seal_jointly(
        &self,
        attempt: &mut Attempt,
        keys: &TallyKeys,
        expected: Tally,
        bytes_max: u64,
    ) -> Result<Finding, Error> {
        let (outputs, bytes) = attempt.joint_outputs(bytes_max).await?;
        let attempt = &*attempt;
        let Assignment { job, task, tally_round, ref pipeline, .. } = *attempt.assignment();
        let root = Root(manifest(outputs.iter().map(|output| output.root)));
        if bytes > bytes_max {
            tracing::warn!(%job, ?task, %root, bytes, bytes_max, "outputs are too long");
            return Ok(Finding::Oversized { root });
        }
        let restored = pipeline
            .consumers(task)
            .zip(&outputs)
            .map(|(member, it)| pipeline.restored_bytes(member, &it.table));
        let restored_bytes = restored.fold(0, u64::saturating_add);
        let pieces = outputs.into_iter().flat_map(|output| output.pieces).collect();
        let mut pieces = match self.check(attempt, keys, Basis::JointTally(expected), root, pieces).await? {
            Continue((_, pieces)) => pieces.into_iter(),
            Break(finding) => return Ok(finding),
        };
        let output_of =
            |member| (member, Vec::from_iter(pieces.by_ref().take(pipeline.pieces(member) as usize)));
        let members: Vec<_> = pipeline.consumers(task).map(output_of).collect();
        let save = |at: usize| self.save_output(attempt, members[at].0, &members[at].1, false);
        stream::iter(0..members.len()).map(save).buffer_unordered(SAVES_AT_ONCE).try_collect::<()>().await?;
        for (member, pieces) in members {
            attempt.store_output_if_room(member, pieces).await?;
        }
        self.metrics.restored_bytes.inc_by(restored_bytes);
        if restored_bytes > 0 {
            tracing::debug!(%job, ?task, "sealed a packed witness");
        }
        self.metrics.seals_held.inc();
        Ok(Finding::Sealed { root, tally_round, holds: true })
    }

    /// What [`examine`] gives for an output that passes, or else the finding against it.
    async fn check(
        &self,
        attempt: &Attempt,
        keys: &TallyKeys,
        basis: Basis,
        root: Root,
        pieces: Vec<Piece>,
    ) -> Result<ControlFlow<Finding, (Vec<Tally>, Vec<Piece>)>, Error> {
        let Assignment { job, task, tally_round, is_patient, .. } = *attempt.assignment();
        if !is_patient {
            attempt.scratch_limit().set_for(&pieces);
        }
        let examined = examine(attempt, keys, basis, pieces).await;
        if attempt.scratch_limit().lift() {
            tracing::warn!(%job, ?task, %root, "an output unpacks to too much");
            return Ok(Break(Finding::Oversized { root }));
        }
        Ok(examined?.map_or_else(
            || {
                tracing::warn!(%job, ?task, %root, "a seal is broken");
                self.metrics.seals_broken.inc();
                Break(Finding::Sealed { root, tally_round, holds: false })
            },
            Continue,
        ))
    }

    pub(super) async fn persist(&self, attempt: &mut Attempt) -> Result<Finding, Error> {
        let FetchedOutput { root, pieces, .. } = attempt.output().await?;
        let Assignment { task, ref pipeline, .. } = *attempt.assignment();
        self.save_output(attempt, task, &pieces, pipeline.feeds_seal_unsealed(task.stage)).await?;
        attempt.store_output_if_room(task, pieces).await?;
        Ok(Finding::Persisted { root })
    }

    /// Saves an output's result files. If the next stage's seal reads its inputs, they are saved too, until the job ends.
    async fn save_output(
        &self,
        attempt: &Attempt,
        task: TaskId,
        pieces: &[Piece],
        is_read_by_seal: bool,
    ) -> Result<(), Error> {
        let Assignment { job, ref pipeline, .. } = *attempt.assignment();
        let files = pipeline.extras(task).filter(|(_, extra)| **extra != Extra::Witness).map(|(at, _)| at);
        let consumers = if is_read_by_seal { pipeline.consumers(task).len() as u32 } else { 0 };
        let places: Vec<u32> = files.chain(0..consumers).collect();
        let saved = places.iter().filter_map(|&at| pieces.get(at as usize));
        let room = saved.map(|piece| in_whole_blocks(piece.name().bytes, 1)).sum();
        self.claim_room(attempt.assignment(), task, room).await?;
        let save = |at: u32| async move {
            let file = pieces.get(at as usize).ok_or(Error::Invalid("the output lacks a piece".into()))?;
            self.store.save(job, Kind::Result, file).await?;
            self.metrics.result_bytes.inc_by(file.name().bytes);
            Ok::<_, Error>(())
        };
        stream::iter(places).map(save).buffer_unordered(SAVES_AT_ONCE).try_collect().await
    }
}

/// What the output implies for its consumers, and its pieces with any that the seal has restored. It is `None` if its seal is broken.
async fn examine(
    attempt: &Attempt,
    keys: &TallyKeys,
    basis: Basis,
    mut pieces: Vec<Piece>,
) -> Result<Option<(Vec<Tally>, Vec<Piece>)>, Error> {
    let Assignment { task, ref pipeline, .. } = *attempt.assignment();
    let (stage, read) = pipeline.sealed_tasks(task);
    if pieces.len() != read.map(|index| pipeline.pieces(TaskId::new(stage, index)) as usize).sum::<usize>() {
        return Ok(None);
    }
    let key = keys.tally_key();
    let examining = attempt.compute(move |program, workspace| {
        let seal = seal_of(program)?;
        let examine = || match &basis {
            Basis::Inputs(inputs) => seal.check(&key, task, inputs, &pieces).map(Some),
            Basis::JointTally(expected) => {
                Ok((seal.tally_jointly(&key, task, &mut pieces, workspace)? == *expected).then(Vec::new))
            }
            Basis::Tally(expected) => {
                let tallied = seal.tally_output(&key, task, &pieces, workspace)?;
                Ok((tallied.tally == *expected).then_some(tallied.implied))
            }
        };
        // A broken seal convicts nobody and has the task run again, so it is a safe answer to a bug of our own.
        let examined = catch_unwind(AssertUnwindSafe(examine));
        match examined.unwrap_or_else(|_| Err(Fault::Rejected("it makes the seal panic".into()))) {
            Ok(implied) => Ok(implied.map(|implied| (implied, pieces))),
            Err(Fault::Rejected(why)) => {
                tracing::info!(?task, why, "an output is malformed");
                Ok(None)
            }
            Err(Fault::Local(cause)) => Err(cause.into()),
        }
    });
    examining.await?
}
