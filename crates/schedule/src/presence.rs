//! Runners coming and going, and a new leader finding out who is there.

use std::{collections::BTreeSet, time::Duration};

use assay_commit::{NodeId, Root};
use assay_dataflow::TaskId;
use assay_ledger::{AccountId, Job, Ledger, Refusal};
use assay_protocol::{AttemptId, Duty, Holding, Inventory, Ticket, ToRunner, Welcome};
use rand::RngExt;

use crate::{
    Scheduler,
    attempts::pool_for,
    fleet::{Pool, Runner},
};

/// A new leader acts once inventories have stopped coming for a moment, but within these bounds.
const LISTENING_MIN: Duration = Duration::from_millis(500);
const LISTENING_MAX: Duration = Duration::from_millis(1500);
const LISTENING_LULL: Duration = Duration::from_millis(250);
/// Until all runners have had time to report, a task that seems to need one may well be running. So few are
/// handed out: in those 15 s, a sixth of what 25,000 workers can have under way.
const GUESSES_PER_SECOND: u64 = 2000;

/// A claim to hold an output calls off its restoration, and rejoining wipes out complaints. So a withholder could
/// keep an output out of reach for ever, were it believed more often than this.
const CLAIMS_MAX: usize = 3;
/// Each ended job in an inventory gets a reply, and a worker can invent 200,000. The rest wait for its next.
const FORGETTINGS_MAX: usize = 64;

/// A leader that inherits running jobs knows of no holder and no attempt. Acting at once would redo everything.
pub(crate) struct Takeover {
    inherited_jobs: bool,
    listen_until: Duration,
    /// Attempts before this one are earlier leaders', and these are those of them that runners have brought.
    first_attempt: AttemptId,
    adopted: BTreeSet<AttemptId>,
    /// How many attempts this leader has placed on workers.
    pub guesses: u64,
}

impl Takeover {
    pub fn new(ledger: &Ledger, first_attempt: AttemptId) -> Self {
        let inherited_jobs = ledger.running_jobs().next().is_some();
        let listen_until = if inherited_jobs { LISTENING_MIN } else { Duration::ZERO };
        Self { inherited_jobs, listen_until, first_attempt, adopted: BTreeSet::new(), guesses: 0 }
    }

    pub fn is_listening(&self, now: Duration) -> bool {
        now < self.listen_until
    }

    fn hear_inventory(&mut self, now: Duration) {
        if self.is_listening(now) {
            self.listen_until = self.listen_until.max(now + LISTENING_LULL).min(LISTENING_MAX);
        }
    }
}

impl Scheduler {
    /// How long a runner may take to notice that its coordinator is dead, and to join another.
    pub(crate) fn absence(&self) -> Duration {
        self.beat * (Welcome::BEATS_MISSED_MAX + 2)
    }

    /// Whether the old leader's own runners may still be on their way here.
    pub(crate) fn is_expecting_runners(&self) -> bool {
        self.takeover.inherited_jobs && self.now < self.absence()
    }

    pub(crate) fn has_guessed_enough(&self) -> bool {
        self.is_expecting_runners()
            && self.takeover.guesses * 1000 > GUESSES_PER_SECOND * self.now.as_millis() as u64
    }

    /// Cheap work resumes at once after a takeover. Work that moves many bytes waits for those runners.
    pub(crate) fn awaits_stragglers(&self, job: &Job, task: TaskId, duty: Duty) -> bool {
        self.is_expecting_runners() && (duty == Duty::Restore || pool_for(job, task, duty) == Pool::Gather)
    }

    pub(crate) fn on_present(&mut self, ledger: &Ledger, id: NodeId, is_notary: bool, inventory: Inventory) {
        let account = match ledger.members().admit(id) {
            _ if is_notary => None,
            Ok(account) => Some(account),
            // Its gateway saw it enrolled, so this leader has been deposed, and the next will ask again.
            Err(Refusal::UnknownWorker) => return,
            Err(refusal) => return self.send(vec![id], ToRunner::Refused(refusal.to_string())),
        };
        self.takeover.hear_inventory(self.now);
        if self.fleet.get(id).is_none() {
            self.fleet.insert(Runner::new(inventory.peer.clone(), account, self.dice.random()));
        }
        self.fleet.update(id, |runner| {
            (runner.peer, runner.cores) = (inventory.peer, inventory.cores);
            (runner.away_until, runner.leaving) = (None, false);
        });
        self.take_holdings(ledger, id, inventory.holding);
        self.take_attempts(ledger, id, inventory.running.into_iter().map(|ticket| ticket.body).collect());
    }

    fn take_holdings(&mut self, ledger: &Ledger, runner: NodeId, mut holdings: Vec<Holding>) {
        let mut ended = BTreeSet::new();
        holdings.retain(|&Holding { job: id, task, root }| {
            let Some(job) = ledger.running_job(id) else {
                ended.extend((ended.len() < FORGETTINGS_MAX).then_some(id));
                return false;
            };
            job.pipeline.contains(task)
                && self.boards.contains_key(&id)
                && self.believe(job, task, runner, root)
        });
        self.drop_holdings(runner);
        holdings.into_iter().for_each(|held| self.add_holder(held.job, held.task, runner, held.root));
        ended.into_iter().for_each(|job| self.send(vec![runner], ToRunner::Forget(job)));
    }

    /// Whether to take a runner's word that it holds an output. A new claim that is believed is counted.
    fn believe(&mut self, job: &Job, id: TaskId, runner: NodeId, root: Root) -> bool {
        let (task, slot) = (job.task(id), self.boards[&job.id].slot(id));
        let account = self.fleet.get(runner).and_then(|runner| runner.account);
        let Some(account) = account.filter(|_| !slot.holders.contains(&(runner, root))) else { return true };
        let is_plausible = if slot.notary_failures > 0 {
            // It may have been struck off for feeding a notary by the drop, and would get the whole wait again.
            false
        } else if task.signers.iter().any(|signer| signer.commitment.signer == runner) {
            slot.claims.iter().filter(|&&claimant| claimant == account).count() < CLAIMS_MAX
        } else {
            // Anybody who has read an output knows its root. A stranger's word is taken only as a last hope.
            slot.claims.len() < CLAIMS_MAX && self.holders(job, id).next().is_none()
        };
        let is_believed = is_plausible && task.output.as_ref().is_some_and(|output| output.root == root);
        self.board(job.id).slot_mut(id).claims.extend(is_believed.then_some(account));
        is_believed
    }

    fn take_attempts(&mut self, ledger: &Ledger, runner: NodeId, tickets: Vec<Ticket>) {
        let mut forgotten = self.fleet.get(runner).map(|runner| runner.attempts.clone()).unwrap_or_default();
        for Ticket { job, task, attempt, duty, expires, .. } in tickets {
            let Some(job) = ledger.running_job(job).filter(|job| self.boards.contains_key(&job.id)) else {
                self.send(vec![runner], ToRunner::End(attempt));
                continue;
            };
            if !forgotten.remove(&attempt) && !self.attempts.contains_key(&attempt) {
                // A ticket is good for one try. If we issued it or have adopted it, that try is over.
                let is_spent =
                    attempt >= self.takeover.first_attempt || !self.takeover.adopted.insert(attempt);
                // No leader has counted on this one for minutes, and to adopt it would be to renew it.
                let has_expired = expires < self.date();
                let has_failed = |runner| self.has_failed(job, task, runner);
                if is_spent || has_expired || self.fleet.get(runner).is_some_and(has_failed) {
                    self.send(vec![runner], ToRunner::End(attempt));
                    continue;
                }
                self.track(job, task, duty, runner, attempt);
            }
            self.attempts.entry(attempt).and_modify(|attempt| attempt.ticket_expires = expires);
            self.uninformed.insert(attempt);
            self.dirty.insert((job.id, task));
        }
        forgotten.into_iter().for_each(|attempt| self.on_failure(ledger, attempt));
    }

    /// Tells attempts that came with an inventory all that they read, in one message for each list of sources.
    pub(crate) fn inform_returned(&mut self, ledger: &Ledger) {
        let mut bulletins: Vec<(Vec<NodeId>, _, _, _)> = Vec::new();
        let uninformed = std::mem::take(&mut self.uninformed);
        let attempts = uninformed.iter().filter_map(|id| self.attempts.get(id));
        let mut readers: Vec<_> = attempts.map(|at| (at.job, at.pool, at.task, at.duty, at.runner)).collect();
        readers.sort();
        for (job, _, task, duty, runner) in readers {
            let stage = if duty.runs_kernel() { task.stage.checked_sub(1) } else { Some(task.stage) };
            let (Some(job), Some(stage)) = (ledger.running_job(job), stage) else { continue };
            let sources = self.sources_for(job, task, duty);
            match bulletins.last_mut() {
                Some((to, _, _, last)) if std::sync::Arc::ptr_eq(last, &sources) => to.push(runner),
                _ => bulletins.push((vec![runner], job.id, stage, sources)),
            }
        }
        for (to, job, stage, sources) in bulletins {
            self.send(to, ToRunner::Sources { job, stage, sources });
        }
    }

    pub(crate) fn on_away(&mut self, id: NodeId) {
        let until = self.now + self.absence();
        self.fleet.update(id, |runner| runner.away_until = runner.away_until.or(Some(until)));
    }

    pub(crate) fn on_gone(&mut self, ledger: &Ledger, id: NodeId) {
        // What it had reported stands or falls in the log. It has failed either way, as the output went with it.
        // Were that not counted, it could answer and hang up for ever, and always be first in line for the retry.
        for attempt in self.fleet.get(id).into_iter().flat_map(|runner| &runner.attempts) {
            self.attempts.entry(*attempt).and_modify(|attempt| attempt.is_reported = false);
        }
        self.recall_attempts(ledger, id);
        self.drop_holdings(id);
        self.boards.values_mut().for_each(|board| board.crew.lose(id));
        self.fleet.remove(id);
    }

    fn drop_holdings(&mut self, id: NodeId) {
        for (job, task) in self.fleet.get(id).map(|runner| runner.holdings.clone()).unwrap_or_default() {
            self.remove_holder(job, task, id);
        }
    }

    pub(crate) fn on_account_changed(&mut self, ledger: &Ledger, account: AccountId) {
        for worker in self.fleet.of_account(account).map(|runner| runner.peer.id).collect::<Vec<_>>() {
            if let Err(refusal) = ledger.members().admit(worker) {
                self.on_gone(ledger, worker);
                self.send(vec![worker], ToRunner::Refused(refusal.to_string()));
            }
        }
    }

    /// A polite departure: its attempts go to others at once, and its sole copies are handed over.
    pub(crate) fn on_leaving(&mut self, ledger: &Ledger, id: NodeId) {
        self.fleet.update(id, |runner| runner.leaving = true);
        self.recall_attempts(ledger, id);
        self.touch_holdings(id);
    }

    pub(crate) fn may_release(&self, ledger: &Ledger, runner: &Runner) -> bool {
        let is_needed =
            |&(job, task): &_| ledger.running_job(job).is_some_and(|job| self.needs_handing_over(job, task));
        runner.leaving && !runner.holdings.iter().any(is_needed)
    }
}
