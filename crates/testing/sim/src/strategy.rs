//! A strategy for hostile accounts: a list of rules, each of which changes one thing that a worker sends, or when.
//!
//! A [`Behaviour`] is an attack that somebody has thought of. A strategy is made of parts that mean nothing by themselves,
//! so that [`search`](crate::search) can put together attacks that nobody has.

use std::{collections::BTreeMap, time::Duration};

use assay_commitment::{Hash, Root};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::{
    Answer, AttemptId, FailureKind, Holding, Missing, Peer, Progress, Reach, Report, TableLocation,
};
use rand::{RngExt, seq::index};

use crate::{
    Behaviour, MachineModel, NodeIndex, Sim,
    data::{self, Flaws},
    network::SimTransfer,
};

/// All that the hostile accounts are, and do.
#[derive(Clone, Debug, PartialEq)]
pub struct Strategy {
    /// How many accounts there are.
    pub accounts: u8,
    /// How many workers each has.
    pub keys: u8,
    /// The cores that each of those has.
    pub cores: u32,
    /// How many times as fast as an honest worker's their lines are.
    pub line_factor: f64,
    /// What they say of their NAT, and which connections they accept.
    pub reach: Reach,
    /// On a large grid, attackers get every kind of task sooner or later. So account 0 may be left out, and played by the
    /// worker that gets the first task of this stage.
    pub lucky_in: Option<u8>,
    /// Where several rules fit a message, the first applies.
    pub rules: Vec<Rule>,
}

/// One thing that hostile workers do, and where.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rule {
    /// What they do.
    pub act: Act,
    /// Only the account with this number does it.
    pub account: Option<u8>,
    /// Only for tasks of this stage.
    pub stage: Option<u8>,
    /// Only for one task in so many.
    pub one_in: u32,
    /// Only once this share of the job's tasks has had an answer.
    pub from_progress: f64,
}

/// What a rule changes. All durations are in seconds, and all rates in bytes a second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    /// Signs an output in which so many pieces are false, in this way.
    Forge(Forgery, u32),
    /// Signs that the kernel rejected its input.
    Reject,
    /// Puts nonsense in one field of an answer.
    Garble(Field),
    /// Gives up in place of answering.
    GiveUp(FailureKind),
    /// Sends each answer so much later.
    Delay(f64),
    /// Holds answers back, and sends so many whenever the trigger fires.
    Hoard(Trigger, u32),
    /// Reports that one source in so many is missing by this share, and that the rest have come.
    ClaimToLack(u32, u16),
    /// Reports no progress at all.
    ReportNothing,
    /// Sends to these readers at this rate. The rule's stage and task are the reader's.
    Serve(Readers, f64),
    /// Takes each transfer at this rate.
    Read(f64),
    /// Does something to its session whenever the trigger fires.
    Misuse(Trigger, Misuse),
}

/// What is false about a piece: its bytes, or its name in the table.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forgery {
    /// Other bytes, which are well-formed.
    Wrong,
    /// Bytes that their reader rejects.
    Malformed,
    /// The true items in another encoding.
    Respelled,
    /// Bytes that are many times too long.
    Padded,
    /// Bytes of the usual length, which unpack to more than their reader's disk holds.
    Swollen,
    /// Bytes from which an honest reader makes such an output.
    SwellsLater,
    /// A hash that no bytes have, with this many times the true length.
    Unknown(u16),
}

/// A field of an answer.
#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(missing_docs, reason = "each is the field of that name")]
pub enum Field {
    Task,
    Attempt,
    Program,
    Manifest,
    Root,
    Table,
}

/// When something is done again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trigger {
    /// After this long.
    Every(f64),
    /// After the scheduler has ended so many of the worker's attempts without an answer.
    Ended(u32),
    /// After it has been given so many attempts.
    Assigned(u32),
}

/// Some of a holder's readers.
#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Readers {
    All,
    Notaries,
    Workers,
}

/// What a worker can send, or leave unsent, apart from any task.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Misuse {
    /// Hangs up, and is back at once.
    Rejoin,
    /// Seems to be between coordinators for this long.
    StepAway(f64),
    /// Sends no heartbeat for this long.
    FallSilent(f64),
    /// Comes back with an empty disk.
    LoseDisk,
    /// Hands back its attempts, and is ready for more.
    Pause,
    /// Says that it has so many cores.
    Cores(u32),
    /// Says that it has so much disk.
    DiskLimit(u64),
    /// Says that its NAT is now of this kind.
    Move(Reach),
    /// Says that it takes no more work.
    Drain,
    /// Says that it is leaving.
    Leave,
    /// Says that it has lost an output.
    Drop,
    /// Says that it has copied the output of each task that it has an attempt at.
    ClaimCopies,
    /// Sends an inventory with every output in the ledger.
    ClaimOutputs,
    /// Sends an inventory without its attempts.
    DenyAttempts,
}

impl From<Act> for Rule {
    /// Every hostile worker does it, always.
    fn from(act: Act) -> Self {
        Self { act, account: None, stage: None, one_in: 1, from_progress: 0.0 }
    }
}

/// A strategy that is being played.
#[derive(Default)]
pub(crate) struct Adversary {
    rules: Vec<Rule>,
    workers: BTreeMap<NodeIndex, HostileWorker>,
    lucky_in: Option<u8>,
    /// The share of the job's tasks that has had an answer.
    progress: f64,
}

#[derive(Default)]
struct HostileWorker {
    account: u8,
    /// The answers that are held back, each with its rule and the time at which it was ready.
    held: BTreeMap<AttemptId, (usize, Duration, Report)>,
    /// For each rule that has a trigger: its count when it last fired.
    fired_at: BTreeMap<usize, f64>,
    ended: u32,
    assigned: u32,
}

impl Adversary {
    /// The rules that apply to this worker and task, with their numbers. There are none for an honest worker.
    fn acts(&self, who: NodeIndex, task: TaskId) -> impl Iterator<Item = (usize, Act)> {
        let fits = move |rule: &Rule| {
            rule.stage.is_none_or(|stage| stage == task.stage) && task.index.is_multiple_of(rule.one_in)
        };
        self.rules_of(who).filter(move |(_, rule)| fits(rule)).map(|(number, rule)| (number, rule.act))
    }

    fn rules_of(&self, who: NodeIndex) -> impl Iterator<Item = (usize, &Rule)> {
        self.workers.get(&who).into_iter().flat_map(|worker| {
            self.rules.iter().enumerate().filter(|(_, rule)| {
                rule.account.is_none_or(|it| it == worker.account) && self.progress >= rule.from_progress
            })
        })
    }

    /// The most bytes a second that hostile ends let a transfer move.
    pub fn pace(&self, transfer: &SimTransfer, is_to_notary: bool) -> f64 {
        let sends = self.acts(transfer.holder, transfer.task).find_map(|(_, act)| match act {
            Act::Serve(Readers::All, rate) => Some(rate),
            Act::Serve(readers, rate) if (readers == Readers::Notaries) == is_to_notary => Some(rate),
            _ => None,
        });
        let reads = self.acts(transfer.reader, transfer.task).find_map(|(_, act)| match act {
            Act::Read(rate) => Some(rate),
            _ => None,
        });
        sends.into_iter().chain(reads).fold(f64::INFINITY, f64::min)
    }
}

impl Sim {
    /// Adds the strategy's workers, which are like `honest` in all that it does not say. Call [`play`](Self::play) before
    /// each step.
    pub fn add_adversary(&mut self, strategy: &Strategy, honest: MachineModel) {
        let machine = MachineModel {
            cores: strategy.cores,
            reach: strategy.reach,
            ..honest.with_links_times(strategy.line_factor)
        };
        self.adversary.rules = strategy.rules.clone();
        self.adversary.lucky_in = strategy.lucky_in;
        let accounts = u8::from(strategy.lucky_in.is_some())..strategy.accounts;
        for account in accounts.flat_map(|account| vec![account; strategy.keys.into()]) {
            let who = self.add_identity(&format!("hostile-{account}"), machine, Behaviour::Scripted);
            self.adversary.workers.insert(who, HostileWorker { account, ..HostileWorker::default() });
        }
    }

    pub(crate) fn tell_adversary(&mut self, who: NodeIndex, assigned: TaskId) {
        if !self.nodes[who].is_notary
            && self.adversary.lucky_in.take_if(|stage| *stage == assigned.stage).is_some()
        {
            self.nodes[who].behaviour = Behaviour::Scripted;
            self.adversary.workers.entry(who).or_default();
        }
        self.adversary.workers.entry(who).and_modify(|worker| worker.assigned += 1);
    }

    /// Has the hostile workers do all that is due.
    pub fn play(&mut self, job: JobId) {
        let progress = self.job(job).progress;
        self.adversary.progress = progress.committed as f64 / progress.tasks as f64;
        for who in self.adversary.workers.keys().copied().collect::<Vec<_>>() {
            if !self.nodes[who].is_up && self.ledger().members().admit(self.nodes[who].id).is_ok() {
                self.restart(who);
            }
            let (worker, open) =
                (self.adversary.workers.get_mut(&who).expect("listed"), &self.nodes[who].attempts);
            worker.ended += worker.held.extract_if(.., |id, _| !open.contains_key(id)).count() as u32;
            let rules: Vec<_> =
                self.adversary.rules_of(who).map(|(number, rule)| (number, rule.act)).collect();
            for (number, act) in rules {
                match act {
                    Act::Delay(seconds) => self.release(who, number, u32::MAX, seconds),
                    Act::Hoard(trigger, count) if self.fires(who, number, trigger) => {
                        self.release(who, number, count, 0.0)
                    }
                    Act::Misuse(trigger, misuse) if self.fires(who, number, trigger) => {
                        self.misuse(who, job, misuse)
                    }
                    _ => {}
                }
            }
        }
    }

    fn fires(&mut self, who: NodeIndex, rule: usize, trigger: Trigger) -> bool {
        let worker = self.adversary.workers.get_mut(&who).expect("it is hostile");
        let (count, period) = match trigger {
            Trigger::Every(seconds) => (self.now.as_secs_f64(), seconds),
            Trigger::Ended(attempts) => (worker.ended.into(), attempts.into()),
            Trigger::Assigned(attempts) => (worker.assigned.into(), attempts.into()),
        };
        let last = worker.fired_at.entry(rule).or_default();
        let is_due = count >= *last + period;
        if is_due {
            *last = count;
        }
        is_due
    }

    /// Sends up to `count` of the answers that a rule has held for at least this long, the oldest first.
    fn release(&mut self, who: NodeIndex, rule: usize, count: u32, held_s: f64) {
        let (now, worker) = (self.now, self.adversary.workers.get_mut(&who).expect("it is hostile"));
        let due = worker
            .held
            .extract_if(.., |_, (by, since, _)| *by == rule && (now - *since).as_secs_f64() >= held_s);
        for (_, (_, _, answer)) in due.take(count as usize).collect::<Vec<_>>() {
            self.send_report(who, answer);
        }
    }

    fn misuse(&mut self, who: NodeIndex, job: JobId, misuse: Misuse) {
        if !self.nodes[who].is_connected {
            return;
        }
        let mut inventory = self.inventory(who);
        match misuse {
            Misuse::Rejoin => self.rejoin(who),
            Misuse::StepAway(seconds) => self.lose_coordinator(who, Duration::from_secs_f64(seconds)),
            Misuse::FallSilent(seconds) => self.cut_off(who, Duration::from_secs_f64(seconds)),
            Misuse::LoseDisk => self.kill(who, true),
            Misuse::Pause => {
                [0, inventory.cores].into_iter().for_each(|it| self.send_report(who, Report::Cores(it)))
            }
            Misuse::Cores(cores) => self.send_report(who, Report::Cores(cores)),
            Misuse::DiskLimit(bytes) => self.send_report(who, Report::DiskLimit(bytes)),
            Misuse::Move(reach) => self.send_report(who, Report::Moved(Peer { reach, ..inventory.peer })),
            Misuse::Drain => self.send_report(who, Report::Draining),
            Misuse::Leave => self.send_report(who, Report::Leaving),
            Misuse::Drop if inventory.holding.is_empty() => {}
            Misuse::Drop => {
                let task = inventory.holding[self.rng.random_range(0..inventory.holding.len())].task;
                self.nodes[who].disk.discard((job, task));
                self.send_report(who, Report::Dropped { job, task });
            }
            Misuse::ClaimCopies => {
                for open in inventory.running.into_iter().map(|capability| capability.body) {
                    let root = self.job(job).task(open.task).root().unwrap_or(Root::REJECTED);
                    self.send_report(who, Report::Copied { attempt: open.attempt, root });
                    self.send_report(who, Report::Prefetched(open.attempt));
                }
            }
            Misuse::ClaimOutputs => {
                let outputs = self.job(job).tasks().filter_map(|(task, it)| {
                    Some(Holding { job, task, root: it.root()?, kept: Default::default() })
                });
                inventory.holding = outputs.collect();
                self.send_inventory(who, inventory);
            }
            Misuse::DenyAttempts => {
                inventory.running.clear();
                self.send_inventory(who, inventory);
            }
        }
    }

    /// What a hostile worker signs in place of the truth, if a rule has it lie. `Some(None)` is a rejection.
    pub(crate) fn scripted_lie(
        &mut self,
        who: NodeIndex,
        task: TaskId,
        pieces: u32,
    ) -> Option<Option<Flaws>> {
        let (_, act) =
            self.adversary.acts(who, task).find(|(_, act)| matches!(act, Act::Forge(..) | Act::Reject))?;
        let Act::Forge(forgery, count) = act else { return Some(None) };
        let (flaw, count) = match forgery {
            Forgery::Wrong => (self.rng.random_range(1..data::NAMED_FLAWS), count),
            Forgery::Malformed => (data::MALFORMED, count),
            Forgery::Respelled => (data::RESPELLED, count),
            Forgery::Padded => (data::PADDED, pieces),
            Forgery::Swollen => (data::SWOLLEN, count),
            Forgery::SwellsLater => (data::SWELLS_LATER, count),
            Forgery::Unknown(times) => (data::unknown(times), count),
        };
        let spoiled = index::sample(&mut self.rng, pieces as usize, count.min(pieces) as usize);
        Some(Some(spoiled.into_iter().map(|piece| (piece as u32, flaw)).collect()))
    }

    /// What a worker sends now in place of a report, if anything.
    pub(crate) fn scripted_report(&mut self, who: NodeIndex, report: Report) -> Option<Report> {
        match report {
            _ if self.nodes[who].behaviour != Behaviour::Scripted => Some(report),
            Report::Answer(answer) => self.scripted_answer(who, answer),
            Report::Progress(reports) => Some(Report::Progress(
                reports.into_iter().filter_map(|it| self.scripted_progress(who, it)).collect(),
            )),
            _ => Some(report),
        }
    }

    fn scripted_answer(&mut self, who: NodeIndex, mut answer: Box<Answer>) -> Option<Report> {
        let (task, attempt) = (answer.commitment.body.task, answer.commitment.body.attempt);
        let (mut error, mut held_by) = (None, None);
        for (number, act) in self.adversary.acts(who, task) {
            match act {
                Act::Garble(field) => {
                    garble(&mut answer, field);
                    self.nodes[who].has_lied = true;
                }
                Act::GiveUp(kind) => _ = error.get_or_insert(kind.because("it says so")),
                Act::Delay(_) | Act::Hoard(..) => _ = held_by.get_or_insert(number),
                _ => {}
            }
        }
        let report = error.map_or(Report::Answer(answer), |error| Report::GaveUp { attempt, error });
        let Some(rule) = held_by else { return Some(report) };
        let worker = self.adversary.workers.get_mut(&who).expect("it is hostile");
        worker.held.entry(attempt).or_insert((rule, self.now, report));
        None
    }

    fn scripted_progress(&self, who: NodeIndex, truth: Progress) -> Option<Progress> {
        let attempt = &self.nodes[who].attempts[&truth.attempt];
        for (_, act) in self.adversary.acts(who, attempt.assignment.task) {
            match act {
                Act::ReportNothing => return None,
                Act::ClaimToLack(one_in, share) => {
                    let mut missing = Missing::all(attempt.fetch.sources());
                    for source in 0..attempt.fetch.sources() {
                        missing.set(source, if source.is_multiple_of(one_in) { share } else { 0 });
                    }
                    return Some(Progress { missing, ..truth });
                }
                _ => {}
            }
        }
        Some(truth)
    }
}

fn garble(answer: &mut Answer, field: Field) {
    let (signed, nonsense) = (&mut answer.commitment.body, Hash::of(b"nonsense"));
    match field {
        Field::Task => signed.task.index += 1,
        Field::Attempt => signed.attempt.0 -= 1,
        Field::Program => signed.program = nonsense,
        Field::Manifest => signed.manifest = nonsense,
        Field::Root => signed.root = Root(nonsense),
        Field::Table => answer.table = TableLocation::Omitted,
    }
}
