//! Convictions, and the record of what each one cost.

use assay_commitment::{NodeId, Signed};
use assay_dataflow::TaskId;
use assay_protocol::Commitment;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Change, Ledger, Outcome, UnixTime};

/// Enough tasks to draw a picture of a taint. Its counts include every task, however many there are.
const TAINT_SAMPLE_MAX: usize = 256;

/// Two signed commitments to different roots, for one task on the same input pieces. One is a notary's.
///
/// Their manifests differ if a producer's output was replaced in between, in pieces that this task does not read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conviction {
    /// The account of the worker that lied.
    pub account: AccountId,
    /// The worker's commitment.
    pub lie: Signed<Commitment>,
    /// The notary's commitment.
    pub truth: Signed<Commitment>,
    /// Why a notary ran the task.
    pub caught_by: CaughtBy,
    /// When the notary's verdict was proposed.
    pub at: UnixTime,
    /// The name of the task's stage. The ledger may forget the job, but other jobs' receipts can cite this conviction.
    pub stage: String,
}

/// What brought the task before a notary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CaughtBy {
    /// Two workers signed different roots.
    Audit,
    /// One of the mapper's pieces, drawn at random, did not tally.
    SpotCheck,
    /// The task's own seal broke, or that of a task which reads it.
    Seal,
    /// A notary ran it for another reason: its stage's proof method, a rejection, or its auditors' silence.
    NotaryRun,
}

impl Conviction {
    /// The worker that signed the lie.
    pub fn worker(&self) -> NodeId {
        self.lie.signer
    }
}

/// What one conviction did to one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taint {
    /// Its place in [`Ledger::convictions`].
    pub conviction: usize,
    /// The worker that was convicted.
    pub worker: NodeId,
    /// For each stage, how many outputs had to be made again.
    pub tainted: Vec<u32>,
    /// The first 256 of those tasks.
    pub sample: Vec<TaskId>,
    /// The account's outputs that stood, because a seal, a notary or another worker had confirmed them.
    pub spared: u32,
}

impl Taint {
    pub(crate) fn add(&mut self, task: TaskId) {
        self.tainted[usize::from(task.stage)] += 1;
        if self.sample.len() < TAINT_SAMPLE_MAX {
            self.sample.push(task);
        }
    }
}

impl Ledger {
    /// Suspends the account, and removes its answers from every running job.
    pub(crate) fn convict(&mut self, conviction: Conviction, changes: &mut Vec<Change>) {
        let (number, account, worker) = (self.convictions.len(), conviction.account, conviction.worker());
        self.convictions.push_back(conviction);
        self.members.suspend(account, number);
        changes.push(Change::Account(account));
        for job in self.running.clone() {
            self.on_job(job, changes, |work| {
                work.withdraw(account, worker, number);
                Outcome::Done
            });
        }
    }
}
