//! The coordinators, as one log and one scheduler. Raft itself is tested in `assay-raft`; here it is what it
//! promises: a failover keeps some prefix of the entries under way, and nothing else of the old leader.

use std::{
    fmt,
    sync::LazyLock,
    time::{Duration, Instant},
};

use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Command, Ledger, Outcome};
use assay_liveness::HEARTBEATS_MISSED_MAX;
use assay_protocol::{Assignment, AttemptKind, FetchCapability, Inventory, Report, ToRunner};
use assay_scheduler::{Effect, FleetActivity, ProposalId, Scheduler, SchedulerEvent, TermStart};
use rand::{RngExt, rngs::StdRng};

use crate::{
    Assigned, NodeIndex, Sim,
    event::SimEvent,
    node::{SimNode, index_of},
};

/// With up to this many runners and tasks together, the scheduler's invariants are checked after every step.
const CHECKED_SIZE_MAX: u64 = 128;

pub(crate) struct SimLeader {
    pub ledger: Ledger,
    scheduler: Scheduler,
    term: u64,
    elected: Duration,
    unchecked_steps: u64,
    inbox: Vec<SchedulerEvent>,
    uncommitted: Vec<(ProposalId, Command)>,
    /// In real time. It is only reported, and steers nothing.
    pub longest_conviction: Duration,
}

impl SimLeader {
    pub fn new(rng: &mut StdRng, heartbeat: Duration) -> Self {
        let ledger = Ledger::default();
        Self {
            scheduler: scheduler(1, Duration::ZERO, rng, &ledger),
            ledger,
            term: 1,
            elected: Duration::ZERO,
            unchecked_steps: 0,
            inbox: vec![SchedulerEvent::Heartbeat(heartbeat)],
            uncommitted: Vec::new(),
            longest_conviction: Duration::ZERO,
        }
    }

    pub fn tell(&mut self, event: SchedulerEvent) {
        self.inbox.push(event);
    }

    #[expect(clippy::disallowed_methods, reason = "measures how long the ledger stalls")]
    pub fn append(&mut self, command: Command) -> Outcome {
        let (mut changes, began, convictions) = (Vec::new(), Instant::now(), self.ledger.convictions().len());
        let outcome = self.ledger.apply(command, &mut changes);
        if self.ledger.convictions().len() > convictions {
            self.longest_conviction = self.longest_conviction.max(began.elapsed());
        }
        self.inbox.extend(changes.into_iter().map(SchedulerEvent::Changed));
        outcome
    }
}

fn scheduler(term: u64, now: Duration, rng: &mut StdRng, ledger: &Ledger) -> Scheduler {
    Scheduler::new(
        TermStart { term, predecessors: (0..term).collect(), seed: rng.random(), unix_time: now.as_secs() },
        ledger,
    )
}

impl Sim {
    /// The leader dies just as it has begun this pass.
    pub fn fail_over_into(&mut self, pass: assay_ledger::NotedPass) {
        self.leader.append(Command::HandOver(assay_ledger::HandoverNote::Passes(vec![pass])));
        self.fail_over();
    }

    /// The leader dies. Its successor starts from a snapshot, and a third of the runners are slow to find it.
    pub fn fail_over(&mut self) {
        let mut uncommitted = std::mem::take(&mut self.leader.uncommitted);
        uncommitted.truncate(self.rng.random_range(0..=uncommitted.len()));
        uncommitted.into_iter().for_each(|(_, command)| _ = self.leader.append(command));
        let snapshot = postcard::to_stdvec(&self.leader.ledger).expect("a ledger serializes");
        let leader = &mut self.leader;
        leader.ledger = postcard::from_bytes(&snapshot).expect("a snapshot loads");
        (leader.term, leader.elected) = (leader.term + 1, self.now);
        leader.scheduler = scheduler(leader.term, self.now, &mut self.rng, &leader.ledger);
        leader.inbox = vec![SchedulerEvent::Heartbeat(self.timing.heartbeat)];
        for who in 0..self.nodes.len() {
            if std::mem::take(&mut self.nodes[who].is_connected) {
                let heartbeats = if self.rng.random_ratio(1, 3) { HEARTBEATS_MISSED_MAX } else { 1 };
                let delay = (self.timing.heartbeat * heartbeats).mul_f64(self.rng.random());
                self.at(self.now + delay, SimEvent::Connect(who));
            }
        }
    }

    /// The scheduler's own figures.
    pub fn activity(&self) -> FleetActivity {
        self.leader.scheduler.activity()
    }

    pub(crate) fn connect(&mut self, who: NodeIndex) {
        let node = &mut self.nodes[who];
        if node.is_up {
            (node.is_connected, node.silence, node.unread) = (true, None, Vec::new());
            let mut inventory = node.inventory();
            let is_paged = inventory.holding.len() >= Inventory::PAGE;
            let rest = is_paged.then(|| inventory.holding.split_off(Inventory::PAGE));
            self.leader.tell(SchedulerEvent::Present {
                runner: node.id,
                notary: node.is_notary,
                build: node.build.clone(),
                inventory,
            });
            if let Some(rest) = rest {
                let pages = rest.chunks(Inventory::PAGE).map(<[_]>::to_vec).chain([Vec::new()]);
                for report in pages.map(Report::Holdings) {
                    self.leader.tell(SchedulerEvent::Report { runner: node.id, report });
                }
            }
            self.totals.messages_to_coordinators += 1;
            let reports = node.attempts.values().map(|attempt| &attempt.report);
            let reports: Vec<_> = reports.flatten().cloned().collect();
            reports.into_iter().for_each(|report| self.report(who, report));
            self.report_progress(who, |_| true);
            if self.nodes[who].is_notary {
                self.report(who, Report::LinkLimit(self.nodes[who].machine.down_bytes_per_s() as u64));
            }
        }
    }

    pub(crate) fn report(&mut self, who: NodeIndex, report: Report) {
        self.scripted_report(who, report).into_iter().for_each(|report| self.send_report(who, report));
    }

    /// The runner sends any report that it likes.
    pub fn send_report(&mut self, who: NodeIndex, report: Report) {
        if self.nodes[who].is_connected {
            match &report {
                Report::Progress(_) => {}
                Report::Answer(it) => {
                    self.trace(who, format_args!("answers {:?}", it.commitment.body.attempt))
                }
                other => self.trace(who, format_args!("says {other:?}")),
            }
            self.totals.messages_to_coordinators += 1;
            self.leader.tell(SchedulerEvent::Report { runner: self.nodes[who].id, report });
        }
    }

    pub(crate) fn step_leader(&mut self) {
        let leader = &mut self.leader;
        for (proposal, command) in std::mem::take(&mut leader.uncommitted) {
            self.totals.log_bytes +=
                postcard::to_stdvec(&command).expect("a command serializes").len() as u64;
            let outcome = Some(leader.append(command));
            leader.tell(SchedulerEvent::Decided { proposal, outcome });
        }
        let now = self.now - leader.elected;
        for event in std::mem::take(&mut leader.inbox) {
            leader.scheduler.handle(&leader.ledger, now, event);
        }
        let effects = leader.scheduler.step(&leader.ledger, now);
        // A leader whose review takes a quarter of that time waits for the rest.
        leader.scheduler.note_step_time(self.timing.review / 4);
        // The check visits everything, so a large grid has it in only some of its steps, and a coarse one in fewer still.
        leader.unchecked_steps += 1;
        let steps_per_review = self.timing.review.div_duration_f64(self.timing.tick).max(1.0) as u64;
        let tasks: u64 = leader.ledger.running_jobs().map(|job| job.progress.tasks).sum();
        if leader.unchecked_steps * CHECKED_SIZE_MAX >= (tasks + self.nodes.len() as u64) * steps_per_review {
            leader.unchecked_steps = 0;
            leader.scheduler.check_invariants();
        }
        self.totals.rescues += leader.scheduler.take_rescues();
        self.waste.discards.extend(leader.scheduler.take_discards());
        for effect in effects {
            if let Effect::Assign { to, assignment } = &effect {
                let Assignment { job, task, attempt, kind, .. } = *assignment;
                self.assigned.push(Assigned { at: self.now, who: index_of(*to), job, task, kind });
                self.trace(index_of(*to), format_args!("is given {attempt:?}: {kind:?} {task:?}"));
                self.tell_adversary(index_of(*to), task);
                self.check_assignment(index_of(*to), assignment);
                if kind == AttemptKind::Restore && self.is_held_by_a_signer(job, task) {
                    *self.totals.copies.entry(task.stage).or_default() += 1;
                }
            }
            self.hold_for_sleepers(effect).into_iter().for_each(|effect| self.perform(effect));
        }
    }

    fn is_held_by_a_signer(&self, job: JobId, id: TaskId) -> bool {
        let task = self.job(job).task(id);
        let mut signers = task.signers.iter().map(|it| &self.nodes[index_of(it.commitment.signer)]);
        signers.any(|node| node.is_up && node.disk.output((job, id)) == task.root())
    }

    pub(crate) fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::Propose { proposal, command } => self.leader.uncommitted.push((proposal, command)),
            Effect::Assign { to, assignment } => {
                if self.nodes[index_of(to)].is_connected {
                    self.begin(index_of(to), assignment);
                }
            }
            Effect::Prefetch { .. } => unreachable!("no model has large attachments"),
            Effect::Renew(capability) => self.renew(&capability),
            Effect::Send { to, message } => {
                to.into_iter().for_each(|to| self.deliver(index_of(to), &message))
            }
        }
    }

    fn trace(&self, who: NodeIndex, event: fmt::Arguments) {
        static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("ASSAY_TRACE").is_some());
        if *IS_ON {
            let SimNode { is_notary, behaviour, .. } = self.nodes[who];
            let role = if is_notary { "notary".into() } else { format!("{behaviour:?}") };
            println!("{:9.2} {who} ({role}) {event}", self.now.as_secs_f64());
        }
    }

    fn renew(&mut self, capability: &FetchCapability) {
        self.totals.messages_to_runners += 1;
        let node = &mut self.nodes[index_of(capability.bearer)];
        if let Some(attempt) = node.attempts.get_mut(&capability.attempt).filter(|_| node.is_connected) {
            attempt.issued = self.now;
        }
    }

    fn deliver(&mut self, who: NodeIndex, message: &ToRunner) {
        self.totals.messages_to_runners += 1;
        let node = &mut self.nodes[who];
        match message {
            _ if !node.is_connected => {}
            ToRunner::Sources { job, stage, sources } => self.on_sources(who, *job, Some(*stage), sources),
            ToRunner::End(attempt) => self.end(who, *attempt),
            ToRunner::InputClosed { job, pipeline } => self.on_input_closed(who, *job, pipeline),
            ToRunner::Discard { job, task } => node.disk.discard((*job, *task)),
            ToRunner::TakeInventory => {
                self.passing.over_cap.retain(|&(notary, ..), _| notary != who);
                self.connect(who);
            }
            &ToRunner::StopPassing { job, worker } => {
                _ = self
                    .passing
                    .over_cap
                    .insert((who, job, index_of(worker)), self.now + assay_liveness::LEASE)
            }
            ToRunner::TimeUplink(worker) => self.begin_timing(who, index_of(worker.id)),
            &ToRunner::Summoned { notary, .. } => {
                if self.can_connect(who, index_of(notary))
                    && self.nodes[who].behaviour != crate::Behaviour::Withholds
                {
                    self.report(index_of(notary), Report::Called(true));
                }
            }
            ToRunner::Forget(job) => {
                let of_job = node.attempts.values().map(|it| &it.assignment).filter(|it| it.job == *job);
                of_job.map(|it| it.attempt).collect::<Vec<_>>().into_iter().for_each(|it| self.end(who, it));
                self.nodes[who].disk.forget(*job);
                self.close_kept_connections(who, Some(*job));
            }
            ToRunner::Refused(_) | ToRunner::Incompatible(_) | ToRunner::Released => self.kill(who, true),
            other => unreachable!("the scheduler does not send {other:?}"),
        }
    }
}
