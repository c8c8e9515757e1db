//! A reducer that signs a false table, and then writes the shards of the true one. A joint seal reads no table, so it passes them.

use std::{collections::BTreeMap, io, sync::Mutex};

use assay_commitment::Piece;
use assay_dataflow::{JobId, TaskId};
use assay_protocol::Assignment;
use assay_runner::{Attempt, HeldOutput};

use super::forgery::Forgery;

/// For each graph task, the piece that it would have read if the liar had told the truth.
#[derive(Default)]
pub struct TruePieces(Mutex<BTreeMap<(JobId, TaskId), Piece>>);

impl TruePieces {
    /// Keeps a true table, in place of which a forgery is about to be stored.
    pub fn keep(&self, attempt: &Attempt, truth: &HeldOutput) -> io::Result<()> {
        let Assignment { job, task, ref pipeline, .. } = *attempt.assignment();
        if pipeline.has_joint_seals(task.stage) {
            for (member, piece) in pipeline.consumers(task).zip(truth.pieces()?) {
                self.0.lock().unwrap().insert((job, member), Piece::from_bytes(piece.to_bytes()?.to_vec()));
            }
        }
        Ok(())
    }

    /// What the task makes of the true piece, if it was `given` a false one.
    pub async fn cover(&self, attempt: &Attempt, given: &[Piece]) -> io::Result<Option<Forgery>> {
        let Assignment { job, task, ref pipeline, .. } = *attempt.assignment();
        let truth = self.0.lock().unwrap().get(&(job, task)).cloned();
        let Some(truth) = truth.filter(|truth| truth.name() != given[0].name()) else { return Ok(None) };
        let mut output = vec![Vec::new(); pipeline.pieces(task) as usize];
        attempt
            .compute(move |program, workspace| {
                program.run(task, &[truth], &mut output, workspace).ok().map(|()| Forgery::Pieces(output))
            })
            .await
    }
}
