//! The record of finished work that the scheduler gives up, and of the notaries that it does without. No decision reads it.
//!
//! A small signal can set off a remedy of the job's size, and the remedy then makes more of the signal. Each entry has the rule that
//! acted, what that went by, and the bytes that it cost, so that such a loop shows in the leader's log.

use std::fmt;

use assay_commitment::NodeId;
use assay_dataflow::{JobId, TaskId};

use crate::state::State;

/// One act of one rule.
#[derive(Clone, Debug, PartialEq)]
pub struct Discard {
    /// The rule.
    pub rule: DiscardRule,
    /// The job whose outputs are given up. `None` for those of all jobs.
    pub job: Option<JobId>,
    /// The runner that held them. `None` for all runners.
    pub runner: Option<NodeId>,
    /// What the rule went by, for people.
    pub inputs: String,
    /// How many outputs are given up. Each copy counts.
    pub outputs: u64,
    /// Their size.
    pub bytes: u64,
}

/// The rules that give up outputs which may still be needed, or a notary. Convictions are in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiscardRule {
    /// The reducers of a pass have finished, and the next pass begins.
    PassEnded,
    /// The mappers' outputs seem too large for the workers' disks.
    PassNarrowed,
    /// A write has failed, and no other disk seems to have room.
    PassHalvedForFullDisk,
    /// The job stands still, and a notary is full.
    PassHalvedAtStandstill,
    /// An upload has had no new part for a long time.
    UploadLeft,
    /// An upload has ended, and its job cannot take over the early work.
    EarlyWorkUnusable,
    /// A runner needs the room for another job.
    Evicted,
    /// A full notary gives a mapper back to the workers.
    HandedBack,
    /// An account starves a notary while the job stands still.
    LeftOut,
    /// Two notaries have had next to nothing from a worker.
    Withheld,
    /// All holders of an output have been silent for as long as making it would take. They keep it meanwhile.
    RemadeForSilence,
    /// A worker's session has closed, or its lease has ended.
    WorkerGone,
    /// A notary's has. It closes its session when it withdraws.
    NotaryGone,
    /// No worker can connect to a notary, so it is given no work.
    NotaryCutOff,
}

impl fmt::Display for DiscardRule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

/// The outputs that a rule is about to give up. Each field that is given narrows them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outputs {
    pub job: Option<JobId>,
    pub stage: Option<u8>,
    pub index: Option<u32>,
    pub runner: Option<NodeId>,
}

impl Outputs {
    pub fn of(job: JobId) -> Self {
        Self { job: Some(job), ..Self::default() }
    }

    pub fn of_task(job: JobId, task: TaskId) -> Self {
        Self { stage: Some(task.stage), index: Some(task.index), ..Self::of(job) }
    }

    pub fn on(self, runner: NodeId) -> Self {
        Self { runner: Some(runner), ..self }
    }
}

/// Call it before the outputs go. A worker that leaves with nothing is not worth an entry, and single outputs of one
/// runner share theirs.
pub(crate) fn note(state: &mut State, rule: DiscardRule, lost: Outputs, inputs: impl Into<String>) {
    let Outputs { job, stage, index, runner } = lost;
    let holders: Vec<_> = match runner {
        Some(runner) => state.fleet.get(runner).into_iter().collect(),
        None => state.fleet.iter().collect(),
    };
    let held = holders.into_iter().flat_map(|holder| holder.sized_holdings()).filter(|&(of, task, _)| {
        job.is_none_or(|it| it == of)
            && stage.is_none_or(|it| it == task.stage)
            && index.is_none_or(|it| it == task.index)
    });
    let (outputs, bytes) =
        held.fold((0, 0u64), |(outputs, sum), (.., bytes)| (outputs + 1, sum.saturating_add(bytes)));
    let inputs = inputs.into();
    match state.discards.last_mut() {
        _ if outputs == 0 && rule == DiscardRule::WorkerGone => {}
        Some(last) if index.is_some() && (last.rule, last.job, last.runner) == (rule, job, runner) => {
            (last.outputs, last.bytes) = (last.outputs + outputs, last.bytes.saturating_add(bytes));
        }
        _ => state.discards.push(Discard { rule, job, runner, inputs, outputs, bytes }),
    }
}
