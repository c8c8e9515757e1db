//! The leader's scheduler: who is alive, who holds what, who runs what, and what should happen next.
//!
//! Nothing here is logged, and no promise rests on it. A new leader starts with an empty scheduler and fills it
//! from the runners' inventories. The scheduler is pure: time and a seed come in, and [`Effect`]s go out.
//!
//! It is level-triggered. Events only record facts and mark tasks as dirty; [`Scheduler::step`] then asks of each
//! dirty task what it *needs* (`needs`), ends attempts that serve no need, and starts those that are missing
//! (`place`). A failover, a conviction and the loss of a third of the fleet all take that one path.

mod activity;
mod attempts;
mod audits;
mod board;
mod complaints;
mod crew;
mod fleet;
mod needs;
mod patience;
mod place;
mod presence;
mod reports;
mod retry;
mod sources;
mod spares;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use activity::{Activity, JobActivity, StageActivity};
use assay_commit::NodeId;
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{AccountId, Change, Command, Ledger, Outcome, UnixTime};
use assay_protocol::{Assignment, AttemptId, Inventory, Report, Ticket, ToRunner};
use attempts::Attempt;
use board::Board;
use complaints::Accusations;
use fleet::Fleet;
use presence::Takeover;
use rand::{SeedableRng, rngs::StdRng};
pub use retry::Outage;

/// Every signature in an event has been checked, and the ledger passed with it is at least as new as it is.
#[derive(Debug)]
pub enum Event {
    /// An admitted runner has a session, and this is all that it runs and holds.
    Present {
        runner: NodeId,
        notary: bool,
        inventory: Inventory,
    },
    Report {
        runner: NodeId,
        report: Report,
    },
    /// Its coordinator was lost. It will probably be back through another.
    Away(NodeId),
    /// Its session ended, or fell silent.
    Gone(NodeId),
    Changed(Change),
    /// The fate of an [`Effect::Propose`]; `None` if it is unknown.
    Decided {
        proposal: Proposal,
        outcome: Option<Outcome>,
    },
    /// The sessions' present beat, which says how long a runner may take to find a new coordinator.
    Beat(Duration),
}

#[derive(Debug)]
pub enum Effect {
    /// Sign the assignment's ticket, and send both.
    Assign {
        to: NodeId,
        assignment: Assignment,
    },
    /// Sign this later ticket for an open attempt, and send it to its bearer.
    Renew(Ticket),
    Send {
        to: Vec<NodeId>,
        message: ToRunner,
    },
    /// Append the command to the log, in this order, and report back with [`Event::Decided`].
    Propose {
        proposal: Proposal,
        command: Command,
    },
}

/// What a proposed command was for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Proposal {
    Outcome(AttemptId),
    Draw(JobId, TaskId),
    EndAudit(JobId, TaskId, AccountId),
    Fail(JobId),
}

pub struct Start {
    /// The leader's term. It keeps attempts' names apart from those of other leaders.
    pub term: u64,
    /// Secret and fresh: whoever knows it knows the draws.
    pub seed: [u8; 32],
    /// The date when `now` is zero.
    pub unix_time: UnixTime,
}

pub struct Scheduler {
    now: Duration,
    unix_time: UnixTime,
    beat: Duration,
    failures_max: u8,
    dice: StdRng,
    takeover: Takeover,
    fleet: Fleet,
    boards: BTreeMap<JobId, Board>,
    attempts: BTreeMap<AttemptId, Attempt>,
    next_attempt: u64,
    /// Tasks whose needs may have changed.
    dirty: BTreeSet<(JobId, TaskId)>,
    /// Tasks that wait for time to pass or a runner to come. Each patrol makes them dirty again.
    parked: BTreeSet<(JobId, TaskId)>,
    /// Draws, ends of audits and failures on their way into the log.
    proposed: BTreeSet<Proposal>,
    /// Accounts without credit whose first commitment has had its draw.
    newcomers_seen: BTreeSet<AccountId>,
    /// How many holders each account has complained of lately.
    accusations: BTreeMap<AccountId, Accusations>,
    /// Attempts that a runner brought with it, which may have missed news.
    uninformed: BTreeSet<AttemptId>,
    next_patrol: Duration,
    effects: Vec<Effect>,
}

impl Scheduler {
    pub fn new(start: Start, ledger: &Ledger) -> Self {
        let first_attempt = AttemptId(start.term << 40);
        let mut scheduler = Self {
            now: Duration::ZERO,
            unix_time: start.unix_time,
            beat: Duration::from_millis(400),
            failures_max: retry::NOTARY_FAILURES_MAX,
            dice: StdRng::from_seed(start.seed),
            takeover: Takeover::new(ledger, first_attempt),
            fleet: Fleet::default(),
            boards: BTreeMap::new(),
            attempts: BTreeMap::new(),
            next_attempt: first_attempt.0,
            dirty: BTreeSet::new(),
            parked: BTreeSet::new(),
            proposed: BTreeSet::new(),
            newcomers_seen: BTreeSet::new(),
            accusations: BTreeMap::new(),
            uninformed: BTreeSet::new(),
            next_patrol: Duration::ZERO,
            effects: Vec::new(),
        };
        ledger.running_jobs().for_each(|job| scheduler.on_job_changed(ledger, job.id));
        scheduler
    }

    pub fn handle(&mut self, ledger: &Ledger, now: Duration, event: Event) {
        self.now = now;
        match event {
            Event::Present { runner, notary, inventory } => {
                self.on_present(ledger, runner, notary, inventory)
            }
            Event::Report { runner, report } => self.on_report(ledger, runner, report),
            Event::Away(runner) => self.on_away(runner),
            Event::Gone(runner) => self.on_gone(ledger, runner),
            Event::Changed(Change::Job(job)) => self.on_job_changed(ledger, job),
            Event::Changed(Change::Task(job, task)) => self.on_task_changed(ledger, job, task),
            Event::Changed(Change::Account(account)) => self.on_account_changed(ledger, account),
            Event::Decided { proposal, outcome } => self.on_decided(ledger, proposal, outcome),
            Event::Beat(beat) => self.beat = beat,
        }
    }

    /// Decides what to do about all that has happened. Call it after each batch of events, and on a short tick.
    pub fn step(&mut self, ledger: &Ledger, now: Duration) -> Vec<Effect> {
        self.now = now;
        if !self.takeover.is_listening(now) {
            if now >= self.next_patrol {
                self.patrol(ledger);
            }
            self.reconsider_dirty(ledger);
            self.place(ledger);
            self.spread_news(ledger);
            self.inform_returned(ledger);
        }
        std::mem::take(&mut self.effects)
    }

    fn on_job_changed(&mut self, ledger: &Ledger, id: JobId) {
        if let Some(job) = ledger.running_job(id) {
            self.boards.entry(id).or_insert_with(|| Board::new(job));
            // Later stages are woken by their producers, unless a previous leader has been at work.
            let awake = job.pipeline.tasks().take_while(|task| task.stage == 0 || job.progress.committed > 0);
            self.dirty.extend(awake.map(|task| (id, task)));
            return;
        }
        let attempts: Vec<_> =
            self.attempts.values().filter(|attempt| attempt.job == id).map(|a| a.id).collect();
        attempts.into_iter().for_each(|attempt| self.end(attempt));
        self.boards.remove(&id);
        self.proposed.remove(&Proposal::Fail(id));
        let everybody = self.fleet.forget_job(id);
        self.send(everybody, ToRunner::Forget(id));
    }

    fn on_task_changed(&mut self, ledger: &Ledger, job: JobId, task: TaskId) {
        if let Some(job) = ledger.running_job(job) {
            self.dirty.insert((job.id, task));
            self.wake_readers(job, task);
        }
    }

    fn send(&mut self, to: Vec<NodeId>, message: ToRunner) {
        if !to.is_empty() {
            self.effects.push(Effect::Send { to, message });
        }
    }

    /// Proposes a command, unless the same proposal is still on its way.
    fn propose_once(&mut self, proposal: Proposal, command: Command) {
        if self.proposed.insert(proposal) {
            self.effects.push(Effect::Propose { proposal, command });
        }
    }

    fn date(&self) -> UnixTime {
        self.unix_time + self.now.as_secs()
    }

    fn board(&mut self, job: JobId) -> &mut Board {
        self.boards.get_mut(&job).expect("a board lives as long as its job's attempts and holdings")
    }
}
