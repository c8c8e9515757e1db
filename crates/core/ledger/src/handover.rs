//! What a leader leaves for its successor, so that an election neither restarts a deadline nor biases a draw of auditors.
//!
//! The ledger only keeps these notes, and no other command's effect depends on them. Each note replaces the one before.

use std::{sync::Arc, time::Duration};

use assay_dataflow::{JobId, TaskId};
use assay_protocol::{AttemptId, PieceRange};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Ledger, Outcome};

/// The latest notes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handover {
    /// The waits that are nearest to their deadlines, or past them.
    pub waits: Arc<Vec<NotedWait>>,
    /// The accounts among which auditors are drawn, in order.
    pub accounts: Arc<Vec<AccountId>>,
    /// Those of them that were still waited for, in order, and for how much longer.
    pub awaited: Arc<Vec<(AccountId, Duration)>>,
}

/// One part of a [`Handover`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HandoverNote {
    /// Replaces [`Handover::waits`].
    Waits(Vec<NotedWait>),
    /// Replaces [`Handover::accounts`] and [`Handover::awaited`].
    Accounts(Vec<AccountId>, Vec<(AccountId, Duration)>),
    /// Replaces [`Ledger::passes`].
    Passes(Vec<NotedPass>),
}

/// The reducers whose pieces are on the workers' disks, in a shuffle that is too large for those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedPass {
    /// The job.
    pub job: JobId,
    /// The stage of the shuffle's mappers.
    pub mappers: u8,
    /// The reducers.
    pub pass: PieceRange,
}

/// How far the scheduler's backstop has come with one task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotedWait {
    /// The job that waits.
    pub job: JobId,
    /// The task that it waits for.
    pub task: TaskId,
    /// Whether it waits for the task's answer, and not for what follows that.
    pub is_for_answer: bool,
    /// Whether a notary's overdue run of a later task lacks its output.
    pub is_lacked: bool,
    /// What is left until its deadline, or until its rescue's next step, in billionths of an allowance.
    pub left: u32,
    /// Its rescue's latest step and its attempts, if it has a rescue.
    pub rescue: Option<(RescueStep, Vec<AttemptId>)>,
}

/// How far a rescue has gone. Each step is taken when the one before has had an allowance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RescueStep {
    /// Nothing has been done yet.
    #[default]
    Begun,
    /// A worker that was drawn at random runs the task.
    Worker,
    /// A notary runs it.
    Notary,
    /// The inputs that the notary lacks are rescued in turn.
    LackedInputs,
    /// The notary names no input that it lacks, and still does not finish. All are rescued.
    AllInputs,
}

impl Ledger {
    /// What leaders have noted for their successors.
    pub fn handover(&self) -> &Handover {
        &self.handover
    }

    /// The passes that they have noted.
    pub fn passes(&self) -> &[NotedPass] {
        &self.passes
    }

    pub(crate) fn hand_over(&mut self, note: HandoverNote) -> Outcome {
        let handover = &mut self.handover;
        match note {
            HandoverNote::Waits(waits) => handover.waits = waits.into(),
            HandoverNote::Passes(passes) => self.passes = passes.into(),
            HandoverNote::Accounts(accounts, awaited) => {
                (handover.accounts, handover.awaited) = (accounts.into(), awaited.into())
            }
        }
        Outcome::Done
    }
}
