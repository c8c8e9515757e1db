//! The simulation's clock, and what a test can do to the grid.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    time::Duration,
};

use assay_commitment::{Hash, Root};
use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Admin, Command, Job, Ledger};
use assay_liveness::LEASE;
use assay_protocol::{Assignment, AttemptId, AttemptKind, Build, FailureKind, Report, Source};
use assay_scheduler::SchedulerEvent;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    Behaviour, MachineModel, NodeIndex, Timing,
    check::Checker,
    data::{Flaws, JobData},
    disk::SimDisk,
    event::SimEvent,
    leader::SimLeader,
    network::SimNetwork,
    node::{FifoServer, SimNode},
    store::SimStore,
    strategy::Adversary,
    through::SimPassing,
};

/// A simulated grid: one leader, its runners, their links, and a queue of events in virtual time. Every step checks
/// the grid's promises, and panics if one is broken.
pub struct Sim {
    pub(crate) timing: Timing,
    pub(crate) now: Duration,
    pub(crate) rng: StdRng,
    pub(crate) leader: SimLeader,
    pub(crate) nodes: Vec<SimNode>,
    pub(crate) notaries: Vec<NodeIndex>,
    pub(crate) jobs: BTreeMap<JobId, JobData>,
    /// What the liars share: for a task, the true output and what one of them said instead.
    pub(crate) shared_lies: BTreeMap<(JobId, TaskId), (Option<Flaws>, Option<Flaws>)>,
    pub(crate) adversary: Adversary,
    pub(crate) stored: BTreeSet<Root>,
    pub(crate) store: Option<SimStore>,
    /// How many sites the notaries are at.
    pub(crate) sites: usize,
    pub(crate) network: SimNetwork,
    pub(crate) passing: SimPassing,
    /// The seals that break under a job's first key although nobody lied, as if a notary's memory had failed.
    pub(crate) faulty_tallies: BTreeSet<(JobId, TaskId)>,
    pub(crate) seals_crash_on_lies: bool,
    pub(crate) store_fault: Option<FailureKind>,
    pub(crate) is_store_full: bool,
    pub(crate) open_upload_bytes: u64,
    /// While the store answers no reader, the sources that attempts have been told of and cannot ask for yet.
    pub(crate) unnamed: Option<Vec<(NodeIndex, AttemptId, Vec<Source>)>>,
    pub(crate) checker: Checker,
    pub(crate) totals: Totals,
    pub(crate) waste: crate::waste::WasteRecord,
    pub(crate) assigned: Vec<Assigned>,
    events: BinaryHeap<Reverse<(Duration, SimEvent)>>,
}

/// One attempt that the scheduler handed out.
#[derive(Clone, Copy, Debug)]
pub struct Assigned {
    /// When it was assigned.
    pub at: Duration,
    /// The runner that got it.
    pub who: NodeIndex,
    /// The job of its task.
    pub job: JobId,
    /// The task that it is for.
    pub task: TaskId,
    /// What it is to do for that task.
    pub kind: AttemptKind,
}

/// What has been counted since the simulation began.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Totals {
    /// False outputs that workers made up. A colluder's repetition of one does not count.
    pub lies: u64,
    /// Pieces that arrived whole, repeats included.
    pub pieces_fetched: u64,
    /// Payload that workers sent to workers.
    pub bytes_between_workers: u64,
    /// All that left the workers' lines, with packets' overhead and the cost of connections.
    pub wire_bytes_from_workers: f64,
    /// The junk that workers uploaded to have their uplinks timed.
    pub timing_bytes: u64,
    /// Connections that were opened.
    pub dials: u64,
    /// Payload that notaries sent to workers.
    pub bytes_from_notaries: u64,
    /// The part of it that was the job's input.
    pub input_bytes_from_notaries: u64,
    /// The part of the input that workers sent to each other.
    pub input_bytes_between_workers: u64,
    /// Payload that workers sent to notaries.
    pub bytes_to_notaries: u64,
    /// The part of it that they passed on to workers who could not dial its holders.
    pub bytes_forwarded: u64,
    /// Copies that notaries sent to other sites.
    pub bytes_between_sites: u64,
    /// Those of them that were of results.
    pub result_bytes_between_sites: u64,
    /// Attempts that were given up because a disk was full.
    pub full_disks: u64,
    /// The most that any worker had to keep on its disk.
    pub disk_bytes_max: u64,
    /// Seconds of one core spent on kernels and seals, by all runners.
    pub cpu_s: f64,
    /// The part of it that went into producing and restoring outputs.
    pub making_cpu_s: f64,
    /// The input bytes of all runs of a kernel.
    pub run_input_bytes: f64,
    /// Those of the runs on notaries.
    pub notary_run_input_bytes: f64,
    /// Inventories and reports. Heartbeats are not modelled.
    pub messages_to_coordinators: u64,
    /// Messages from the scheduler, other than assignments.
    pub messages_to_runners: u64,
    /// The encoded size of the commands that the scheduler proposed.
    pub log_bytes: u64,
    /// Attempts that the backstop added.
    pub rescues: u32,
    /// Restorations that were begun although a worker that had signed the output still held it, by stage.
    pub copies: BTreeMap<u8, u64>,
    /// How many times each task's kernel was run to produce it, by stage.
    pub produced: BTreeMap<u8, u64>,
}

impl Sim {
    /// A grid with no runners. The same seed and the same calls give the same run.
    pub fn new(seed: u64, timing: Timing) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            timing,
            now: Duration::ZERO,
            leader: SimLeader::new(&mut rng, timing.heartbeat),
            rng,
            nodes: Vec::new(),
            notaries: Vec::new(),
            jobs: BTreeMap::new(),
            shared_lies: BTreeMap::new(),
            adversary: Adversary::default(),
            stored: BTreeSet::new(),
            store: None,
            passing: SimPassing::default(),
            sites: 1,
            network: SimNetwork::default(),
            faulty_tallies: BTreeSet::new(),
            seals_crash_on_lies: false,
            store_fault: None,
            is_store_full: false,
            open_upload_bytes: 0,
            unnamed: None,
            checker: Checker::default(),
            waste: Default::default(),
            totals: Totals::default(),
            assigned: Vec::new(),
            events: BinaryHeap::new(),
        }
    }

    /// Adds a notary, which connects at the next step.
    pub fn add_notary(&mut self, machine: MachineModel) -> NodeIndex {
        self.notaries.push(self.nodes.len());
        self.add(true, machine, Behaviour::Honest)
    }

    /// Adds a worker with an account of its own.
    pub fn add_worker(&mut self, machine: MachineModel, behaviour: Behaviour) -> NodeIndex {
        self.add_identity(&format!("account-{}", self.nodes.len()), machine, behaviour)
    }

    /// Adds a worker to the account with this name, which is created if need be.
    pub fn add_identity(&mut self, account: &str, machine: MachineModel, behaviour: Behaviour) -> NodeIndex {
        let (index, invitation) = (self.add(false, machine, behaviour), Hash::of(account.as_bytes()));
        self.leader.append(Command::Admin(Admin::Invite {
            invitation,
            account: account.into(),
            expires: None,
        }));
        self.leader.append(Command::Enroll { worker: self.nodes[index].id, invitation, at: 0 });
        index
    }

    fn add(&mut self, is_notary: bool, machine: MachineModel, behaviour: Behaviour) -> NodeIndex {
        let index = self.nodes.len();
        self.nodes.push(SimNode::new(index, self.rng.random(), is_notary, machine, behaviour));
        self.at(self.now, SimEvent::Connect(index));
        index
    }

    /// The runner's process is killed, and its system closes its connections. Unless it loses its disk, a restart finds
    /// its outputs there.
    pub fn kill(&mut self, who: NodeIndex, loses_disk: bool) {
        let was_heard = self.nodes[who].is_connected;
        self.power_off(who, loses_disk);
        if was_heard {
            self.close_session(who);
        }
    }

    /// As [`kill`](Self::kill), but nothing tells the coordinator.
    pub fn power_off(&mut self, who: NodeIndex, loses_disk: bool) {
        self.attempt_ids(who).into_iter().for_each(|attempt| self.end(who, attempt));
        self.break_transfers_from(who);
        let node = &mut self.nodes[who];
        (node.is_up, node.is_connected) = (false, false);
        if node.is_notary {
            node.disk.drop_inputs();
        }
        node.cpu = FifoServer::default();
        if loses_disk {
            node.disk = SimDisk::default();
            node.disks_lost += 1;
            self.lose_copies(who);
        }
        self.fall_silent(who);
    }

    /// Starts a runner that was killed.
    pub fn restart(&mut self, who: NodeIndex) {
        self.nodes[who].is_up = true;
        self.measure(who);
        self.repair_store();
        self.at(self.now, SimEvent::Connect(who));
    }

    /// The PC goes to sleep, and its transfers break. When it wakes, its attempts go on where they were. So does its
    /// session, if the sleep was shorter than a lease.
    pub fn suspend(&mut self, who: NodeIndex, span: Duration) {
        self.attempt_ids(who).into_iter().for_each(|attempt| self.close_transfers(who, attempt));
        self.break_transfers_from(who);
        self.nodes[who].suspended_until = self.now + span;
        if span < LEASE && self.nodes[who].is_connected {
            self.fall_silent(who);
        } else {
            self.cut_off(who, span);
        }
        self.at(self.now + span, SimEvent::Resume(who));
    }

    pub(crate) fn attempt_ids(&self, who: NodeIndex) -> Vec<AttemptId> {
        self.nodes[who].attempts.keys().copied().collect()
    }

    /// Changes a runner's line, without a word to anybody.
    pub fn set_machine(&mut self, who: NodeIndex, machine: MachineModel) {
        self.nodes[who].machine = machine;
    }

    /// Puts a worker behind a carrier's NAT. It cannot connect to the others there, although their reach says so.
    pub fn put_behind_carrier(&mut self, who: NodeIndex) {
        self.nodes[who].is_behind_carrier = true;
    }

    /// The worker's router changes, and it tells the leader.
    pub fn set_reach(&mut self, who: NodeIndex, reach: assay_protocol::Reach) {
        self.nodes[who].machine.reach = reach;
        self.report(who, Report::Moved(self.nodes[who].inventory().peer));
    }

    /// The runner loses its session for a while, and works on.
    pub fn cut_off(&mut self, who: NodeIndex, span: Duration) {
        self.nodes[who].is_connected = false;
        self.fall_silent(who);
        self.at(self.now + span, SimEvent::Connect(who));
    }

    /// The runner's coordinator dies, and is not the leader. The runner joins another after `span`.
    pub fn lose_coordinator(&mut self, who: NodeIndex, span: Duration) {
        self.nodes[who].is_connected = false;
        self.leader.tell(SchedulerEvent::Suspect(self.nodes[who].id));
        self.at(self.now + span, SimEvent::Connect(who));
    }

    /// The runner says that it is leaving, and goes when it is released.
    pub fn ask_to_leave(&mut self, who: NodeIndex) {
        self.report(who, Report::Leaving);
    }

    /// The runner restarts on a release that has only this version of the model's program. Jobs use version 1.
    pub fn install_program_version(&mut self, who: NodeIndex, version: u32) {
        self.kill(who, false);
        self.nodes[who].build = Build::current([("model", version)]).into();
        self.restart(who);
    }

    /// Changes how a worker behaves from now on, in the attempts that it has open too.
    pub fn set_behaviour(&mut self, who: NodeIndex, behaviour: Behaviour) {
        self.nodes[who].behaviour = behaviour;
    }

    /// While there is a fault, nothing can be saved, and notaries that try give up with a failure of this kind.
    pub fn set_store_fault(&mut self, fault: Option<FailureKind>) {
        (self.store_fault, self.is_store_full) = (fault, false);
    }

    /// Has the store refuse every save for want of room, until the next [`set_store_fault`](Self::set_store_fault). As a real notary does,
    /// each says that it has no room, and gives up as in an outage.
    pub fn fill_store(&mut self) {
        (self.store_fault, self.is_store_full) = (Some(FailureKind::Unavailable), true);
    }

    /// Notaries that have no room say that open uploads hold this much, beyond their machines' `disk_bytes`.
    pub fn set_open_upload_bytes(&mut self, bytes: u64) {
        self.open_upload_bytes = bytes;
    }

    /// Makes the task's seal break under the job's first tally key although nobody lied, as if a notary's memory had
    /// failed.
    pub fn corrupt_tally(&mut self, job: JobId, task: TaskId) {
        self.faulty_tallies.insert((job, task));
    }

    /// Advances by one tick: runs the events that are due, then the leader, and then checks the promises.
    pub fn step(&mut self) {
        let end = self.now + self.timing.tick;
        while let Some(&Reverse((at, due))) = self.events.peek().filter(|Reverse((at, _))| *at <= end) {
            self.events.pop();
            self.now = self.now.max(at);
            match due.actor().map(|who| self.nodes[who].suspended_until).filter(|&until| self.now < until) {
                Some(until) => self.at(until, due),
                None => self.handle(due),
            }
        }
        self.now = end;
        self.report_passed();
        self.step_leader();
        self.check();
    }

    fn handle(&mut self, due: SimEvent) {
        match due {
            SimEvent::Requested(transfer) => self.on_requested(transfer),
            SimEvent::Acknowledged(transfer) => self.on_acknowledged(transfer),
            SimEvent::Sent { holder, with_it } => self.on_sent(holder as NodeIndex, with_it),
            SimEvent::Arrived(transfer) => self.on_arrived(transfer),
            SimEvent::Broken(transfer) => self.on_broken(transfer),
            SimEvent::Wake { who, attempt } => self.on_wake(who, attempt),
            SimEvent::Report { who, attempt } => self.on_report_due(who, attempt),
            SimEvent::Computed { who, attempt } => self.on_computed(who, attempt),
            SimEvent::Timed { notary, worker } => self.on_timed(notary, worker),
            SimEvent::Resume(who) => {
                self.resume_session(who);
                self.attempt_ids(who).into_iter().for_each(|attempt| self.advance(who, attempt))
            }
            SimEvent::Connect(who) => self.connect(who),
            SimEvent::CheckSilence(who) => self.check_silence(who),
        }
    }

    /// Steps until `done`, and says whether that was within `limit` of virtual time.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) && self.now < end {
            self.step();
        }
        done(self)
    }

    /// Steps for this much virtual time.
    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Schedules an event.
    pub(crate) fn at(&mut self, time: Duration, due: SimEvent) {
        self.events.push(Reverse((time, due)));
    }

    /// The virtual time since the simulation began.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The present leader's ledger.
    pub fn ledger(&self) -> &Ledger {
        &self.leader.ledger
    }

    /// A job that has been acknowledged, or else its upload's early job, as the ledger has it.
    pub fn job(&self, id: JobId) -> &Job {
        self.ledger()
            .job(id)
            .or_else(|| self.ledger().early_job(id))
            .expect("an acknowledged job is never lost")
    }

    /// What has been counted so far.
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// Every attempt so far, the oldest first.
    pub fn assigned(&self) -> &[Assigned] {
        &self.assigned
    }

    /// The open assignments of every runner, as they were given.
    pub fn assignments(&self) -> impl Iterator<Item = &Assignment> {
        self.nodes.iter().flat_map(|node| node.attempts.values()).map(|attempt| &attempt.assignment)
    }

    /// The key by which the ledger and the scheduler know a runner.
    pub fn id_of(&self, who: NodeIndex) -> assay_commitment::NodeId {
        self.nodes[who].id
    }

    /// Whether the ledger has convicted this very worker.
    pub fn is_convicted(&self, who: NodeIndex) -> bool {
        self.ledger().convictions().iter().any(|conviction| conviction.worker() == self.nodes[who].id)
    }

    /// The workers that are running.
    pub fn workers(&self) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|&who| self.nodes[who].is_up && !self.nodes[who].is_notary).collect()
    }
}
