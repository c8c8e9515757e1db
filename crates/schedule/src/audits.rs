//! Rolling the dice, and getting each drawn audit done.
//!
//! A draw is among *accounts*, each in the hat once, and is made only when the commitment is in the ledger. So
//! identities, eagerness and timing buy nothing. Nobody hears of a draw before it is logged too.

use assay_dataflow::{Cover, Edge, TaskId};
use assay_ledger::{AccountId, AuditPolicy, Command, Job, Ledger, Silence, Task};
use assay_protocol::Duty;
use rand::{RngExt, seq::IndexedRandom};

use crate::{Proposal, Scheduler, attempts::pool_for};

/// The share of ordinary commitments that is audited.
const AUDIT_RATE: f64 = 0.03;
/// An account with no proven work has its first commitment audited at this rate. Those on either side of a shuffle
/// are passed over, since each would move a 2,000th of the job again, and a notary is about to look at them anyway.
const NEWCOMER_AUDIT_RATE: f64 = 0.25;
/// An output that awaits a seal is outsized beyond this many times its task's share of the job's input, and this
/// many bytes. On 30x reads a k-mer table is about 3 shares.
const OUTSIZED_SHARES: u64 = 64;
const OUTSIZED_BYTES_MIN: u64 = 64 << 20;
/// With 2% hostile, a liar then gives up 2,500 accounts for each such output that reaches a notary.
const OUTSIZED_AUDITORS: usize = 2;

impl Scheduler {
    pub(crate) fn see_to_audits(&mut self, ledger: &Ledger, job: &Job, id: TaskId) {
        let proposal = Proposal::Draw(job.id, id);
        let owed = job.auditors_owed(id).filter(|_| !self.proposed.contains(&proposal));
        // After a failover, colluders hurry back and the honest are paced. A proof waits for a fair hat.
        let is_proof = matches!(job.pipeline.stage(id.stage).cover, Cover::FullAudit(1..));
        if owed.is_some() && is_proof && self.is_expecting_runners() {
            self.parked.insert((job.id, id));
        } else if let Some(owed) = owed {
            let task = job.task(id);
            let root = task.root().expect("only a standing output is owed a draw");
            let count = if task.promised.is_none() { owed.max(self.sample(ledger, job, id)) } else { owed };
            let auditors = self.draw(task, count);
            self.propose_once(proposal, Command::Draw { job: job.id, task: id, root, auditors });
        }
        for &auditor in &job.task(id).auditors {
            self.pursue_audit(job, id, auditor);
        }
    }

    /// How many more auditors the job's policy asks for.
    fn sample(&mut self, ledger: &Ledger, job: &Job, id: TaskId) -> usize {
        let task = job.task(id);
        let wanted = match job.audits {
            AuditPolicy::Fixed(rate) => usize::from(self.dice.random::<f64>() < rate),
            // An auditor that agrees is a second holder, made from the smaller input over a downlink that is idle.
            AuditPolicy::Weighted
                if job.feeds_a_shuffle(id.stage) && self.boards[&job.id].crew.is_losing_members() =>
            {
                1
            }
            AuditPolicy::Weighted => {
                let is_new = |account| ledger.members().account(account).proven_tasks == 0;
                let is_cheap =
                    !job.feeds_a_shuffle(id.stage) && job.pipeline.stage(id.stage).edge != Edge::AllToAll;
                let is_first = is_cheap
                    && task.signers.first().is_some_and(|producer| {
                        is_new(producer.account) && self.newcomers_seen.insert(producer.account)
                    });
                let rate = if is_first { NEWCOMER_AUDIT_RATE } else { AUDIT_RATE };
                usize::from(self.dice.random::<f64>() < rate)
            }
        };
        let wanted = if is_outsized(job, id) { OUTSIZED_AUDITORS } else { wanted };
        wanted.saturating_sub(task.vouchers().saturating_sub(1) + task.auditors.len())
    }

    /// Up to `count` accounts, uniformly from those that answer and have had no say on this output.
    fn draw(&mut self, task: &Task, count: usize) -> Vec<AccountId> {
        if count == 0 {
            return Vec::new();
        }
        // The sample comes in random order, so striking out the involved leaves it uniform.
        let involved = task.signers.len() + task.dissenters.len() + task.auditors.len();
        let sample = self.fleet.answering().sample(&mut self.dice, count + involved);
        sample.copied().filter(|&account| !task.involves(account)).take(count).collect()
    }

    fn pursue_audit(&mut self, job: &Job, id: TaskId, auditor: AccountId) {
        let attempt =
            self.attempts_at(job.id, id).find(|at| at.duty == Duty::Audit && at.account == Some(auditor));
        let (is_under_way, is_reported) =
            (attempt.is_some(), attempt.is_some_and(|attempt| attempt.is_reported));
        if is_reported || self.proposed.contains(&Proposal::EndAudit(job.id, id, auditor)) {
            return;
        }
        // Once a seal has spoken, an audit is worth finishing, but not worth waiting or regenerating for.
        if job.is_sealed(id) && (job.is_complete() || !self.can_fetch(job, id, Duty::Audit)) {
            return self.end_audit(job, id, auditor, Silence::Overdue);
        }
        // Missing inputs are restored. Drawing again instead would let their holder choose the auditor.
        if is_under_way || !self.is_ready(job, id, Duty::Audit) {
            return;
        }
        let pool = pool_for(job, id, Duty::Audit);
        let worker =
            self.fleet.of_account(auditor).filter(|runner| runner.serves(pool)).min_by_key(|r| r.rank(pool));
        match worker.map(|worker| worker.peer.id) {
            Some(worker) => self.assign(job, id, Duty::Audit, worker),
            None if self.awaits_return(job, id, auditor) => {
                self.parked.insert((job.id, id));
                return;
            }
            None => self.end_audit(job, id, auditor, Silence::Unanswered),
        }
        self.board(job.id).slot_mut(id).auditor_due = None;
    }

    /// One absence is waited out. An account can go from one to the next for ever.
    fn awaits_return(&mut self, job: &Job, id: TaskId, auditor: AccountId) -> bool {
        let (now, absence) = (self.now, self.absence());
        let is_away = self.fleet.of_account(auditor).any(|runner| runner.away_until.is_some());
        self.is_expecting_runners()
            || is_away && now < *self.board(job.id).slot_mut(id).auditor_due.get_or_insert(now + absence)
    }

    pub(crate) fn end_audit(&mut self, job: &Job, task: TaskId, auditor: AccountId, why: Silence) {
        let why = if job.is_sealed(task) { Silence::Overdue } else { why };
        let command = Command::EndAudit { job: job.id, task, auditor, why };
        self.propose_once(Proposal::EndAudit(job.id, task, auditor), command);
    }
}

/// Skew may put a whole job's bytes in one task, so no limit can keep a liar from claiming as many, and pouring
/// them onto a notary's disk. A notary reads such an output only once auditors have come to the same.
pub(crate) fn must_be_audited_first(job: &Job, id: TaskId) -> bool {
    let task = job.task(id);
    is_outsized(job, id) && (job.auditors_owed(id).is_some() || !task.auditors.is_empty() || task.disputed)
}

fn is_outsized(job: &Job, id: TaskId) -> bool {
    let stage = job.pipeline.stage(id.stage);
    let limit = OUTSIZED_BYTES_MIN.max(job.input.bytes / u64::from(stage.tasks) * OUTSIZED_SHARES);
    matches!(stage.cover, Cover::NextSeal | Cover::Seal)
        && job.task(id).output.as_ref().is_some_and(|output| output.bytes > limit)
}
