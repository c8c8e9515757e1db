//! The policy behind [`FairCpu`](super::FairCpu): which computation gets the next core. It is told the time, and blocks
//! nothing.
//!
//! **Time used** is a job's *load*: how many cores it has held, averaged over the recent past as a Unix load average is.
//! Old use fades, so a long job is not starved by a new one for more than about [`HALF_LIFE`].
//!
//! **Memory** needs a rule of its own, because a paused computation keeps all that it has. One that can be paused takes
//! a *slot* from its start to its end, and the number of slots is fixed. A job gets another only while it and its
//! submitter hold fewer than are free, which is the dynamic threshold with which switches share their buffers (Choudhury
//! and Hahne, 1998). So one job can use every core, and yet one submitter can never take more than half of the slots.
//! A kernel may be far larger than a seal, so the bytes that it declares are set aside too. One submitter may hold as many
//! as the limit, and a quarter as many again are kept for the others.
//!
//! Several submitters can still take every slot, for hours. So on a notary, one who has none [displaces](RunQueue::displace)
//! the newest computation of whoever has most. That is a local fault: nothing is signed, and the work is tried again.
//!
//! **Idle cores** are lent to built-in kernels that are running. A loan is a computation of the same job. It is due back as soon as
//! another computation waits for a core, or a more urgent one wants to borrow.
//!
//! Nothing can deadlock: a computation that holds a core or a slot never waits for a slot.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use assay_dataflow::JobId;

use crate::params::{HALF_LIFE, TENURE};

/// An idle job is forgotten once its load is below this many cores.
const NEGLIGIBLE_LOAD: f64 = 1e-3;
/// A job counts its own slots twice, once as its submitter's. So it takes three for each core to let it use them all.
const SLOTS_PER_CORE: u32 = 3;
/// So that several submitters fit on a notary with one core.
const EXTRA_SLOTS: u32 = 4;

/// Names a computation. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ComputationId(u64);

/// The computations that are running, paused or waiting to start, and what each job has used.
pub struct RunQueue {
    cores: u32,
    memory_bytes: u64,
    now: Instant,
    last_id: u64,
    computations: BTreeMap<ComputationId, QueuedComputation>,
    jobs: BTreeMap<JobId, JobUsage>,
    /// The computations that hold a slot, and since when.
    slot_holders: BTreeMap<ComputationId, Instant>,
    /// The computation that has been told to give its slot up, until it has.
    displaced: Option<ComputationId>,
    /// The computations that have asked to borrow a core and got none, the most urgent first.
    borrowers: BTreeSet<(Instant, ComputationId)>,
}

struct QueuedComputation {
    job: JobId,
    priority: Instant,
    /// `None` if it cannot be paused.
    memory_bytes: Option<u64>,
    has_started: bool,
    has_core: bool,
}

#[derive(Default)]
struct JobUsage {
    /// The cores that it has held lately, on average.
    load: f64,
    cores: u32,
    /// Its computations that go on without a core, to compile. All but one may be waiting for that one.
    without_core: BTreeSet<ComputationId>,
    slots: u32,
    held_bytes: u64,
    /// Its computations that need only a core, the most urgent first.
    ready: BTreeSet<(Instant, ComputationId)>,
    /// Those that need a slot as well.
    needing_slot: BTreeSet<(Instant, ComputationId)>,
}

impl RunQueue {
    pub fn new(cores: u32, now: Instant) -> Self {
        Self {
            cores,
            memory_bytes: u64::MAX,
            now,
            last_id: 0,
            computations: BTreeMap::new(),
            jobs: BTreeMap::new(),
            slot_holders: BTreeMap::new(),
            displaced: None,
            borrowers: BTreeSet::new(),
        }
    }

    pub fn resize(&mut self, cores: u32, memory_bytes: u64) {
        (self.cores, self.memory_bytes) = (cores, memory_bytes);
    }

    pub fn held_bytes(&self) -> u64 {
        self.jobs.values().map(|job| job.held_bytes).sum()
    }

    pub fn new_id(&mut self) -> ComputationId {
        self.last_id += 1;
        ComputationId(self.last_id)
    }

    /// Charges each job for the cores that it has held since the last call.
    pub fn advance(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.now, now));
        let kept = (-elapsed.div_duration_f64(HALF_LIFE)).exp2();
        self.jobs.retain(|_, job| {
            job.load = job.load * kept
                + f64::from(job.cores + u32::from(!job.without_core.is_empty())) * (1.0 - kept);
            let is_idle = job.cores + job.slots == 0 && job.ready.is_empty() && job.needing_slot.is_empty();
            !is_idle || job.load >= NEGLIGIBLE_LOAD
        });
    }

    /// Adds a computation that waits to start. One that can be paused says how much memory it needs.
    pub fn insert(&mut self, id: ComputationId, job: JobId, priority: Instant, memory_bytes: Option<u64>) {
        // It is given no more than the limit, and may well need less than it says.
        let memory_bytes = memory_bytes.map(|bytes| bytes.min(self.memory_bytes));
        let usage = self.jobs.entry(job).or_default();
        if memory_bytes.is_some() { &mut usage.needing_slot } else { &mut usage.ready }
            .insert((priority, id));
        self.computations.insert(
            id,
            QueuedComputation { job, priority, memory_bytes, has_started: false, has_core: false },
        );
    }

    /// Lends an idle core to a running computation, and returns the loan.
    pub fn lend(&mut self, to: ComputationId) -> Option<ComputationId> {
        let &QueuedComputation { job, priority, .. } = self.computations.get(&to)?;
        if self.cores_in_use() >= self.cores || self.is_due_back(to) {
            self.borrowers.insert((priority, to));
            return None;
        }
        self.borrowers.remove(&(priority, to));
        let loan = self.new_id();
        self.insert(loan, job, priority, None);
        assert_eq!(self.dispatch(), Some(loan), "nothing else was waiting");
        Some(loan)
    }

    /// Whether the cores that this computation has borrowed are needed.
    pub fn is_due_back(&self, borrower: ComputationId) -> bool {
        let Some(&QueuedComputation { priority, .. }) = self.computations.get(&borrower) else { return true };
        self.cores_in_use() > self.cores
            || self.first_in_line().is_some()
            || self.borrowers.first().is_some_and(|&first| first < (priority, borrower))
    }

    /// Lets a computation go on without its core. Its job is still charged for one.
    pub fn run_without_core(&mut self, id: ComputationId) {
        self.release_core(id);
        if let Some((_, job)) = self.get(id) {
            job.without_core.insert(id);
        }
    }

    /// Takes a computation's core away, if it has one. It keeps its slot.
    fn release_core(&mut self, id: ComputationId) {
        if let Some((entry, job)) = self.get(id) {
            job.without_core.remove(&id);
            job.cores -= u32::from(std::mem::take(&mut entry.has_core));
        }
    }

    /// Pauses a computation that has started, until it is dispatched again.
    pub fn requeue(&mut self, id: ComputationId) {
        self.release_core(id);
        if let Some((entry, job)) = self.get(id) {
            job.ready.insert((entry.priority, id));
        }
    }

    /// Forgets a computation, whatever its state.
    pub fn remove(&mut self, id: ComputationId) {
        self.release_core(id);
        if let Some((entry, job)) = self.get(id) {
            if let Some(bytes) = entry.memory_bytes.filter(|_| entry.has_started) {
                job.slots -= 1;
                job.held_bytes -= bytes;
            }
            job.ready.remove(&(entry.priority, id));
            job.needing_slot.remove(&(entry.priority, id));
        }
        self.computations.remove(&id);
        self.slot_holders.remove(&id);
        self.borrowers.retain(|&(_, borrower)| borrower != id);
        self.displaced.take_if(|displaced| *displaced == id);
    }

    /// The computation that must be stopped, if every slot is taken and a submitter who has none is waiting. It is the newest, so
    /// the older ones end however many submitters there are.
    pub fn displace(&mut self) -> Option<ComputationId> {
        if self.displaced.is_some() || self.slot_holders.len() < self.slots_max() as usize {
            return None;
        }
        let mut slots = BTreeMap::<u8, u32>::new();
        self.jobs.iter().for_each(|(id, job)| *slots.entry(id.submitter_tag()).or_default() += job.slots);
        let is_shut_out =
            |(id, job): (&JobId, &JobUsage)| !job.needing_slot.is_empty() && slots[&id.submitter_tag()] == 0;
        if !self.jobs.iter().any(is_shut_out) {
            return None;
        }
        let rank = |(&id, &since): (&ComputationId, &Instant)| {
            (slots[&self.computations[&id].job.submitter_tag()], since, id)
        };
        let (slots, since, id) = self.slot_holders.iter().map(rank).max()?;
        self.displaced = (slots > 1 || self.now >= since + TENURE).then_some(id);
        self.displaced
    }

    pub fn computations(&self) -> impl Iterator<Item = (ComputationId, JobId)> {
        self.computations.iter().map(|(&id, computation)| (id, computation.job))
    }

    pub fn is_displaced(&self, id: ComputationId) -> bool {
        self.displaced == Some(id)
    }

    fn slots_max(&self) -> u32 {
        SLOTS_PER_CORE * self.cores + EXTRA_SLOTS
    }

    /// Gives a free core to the computation that is due one, if there is such a core and such a computation.
    pub fn dispatch(&mut self) -> Option<ComputationId> {
        let id = self.next()?;
        let (entry, job) = self.get(id)?;
        job.ready.remove(&(entry.priority, id));
        let takes_slot = job.needing_slot.remove(&(entry.priority, id));
        if takes_slot {
            job.slots += 1;
            job.held_bytes += entry.memory_bytes.unwrap_or(0);
        }
        job.cores += 1;
        (entry.has_started, entry.has_core) = (true, true);
        self.slot_holders.extend(takes_slot.then_some((id, self.now)));
        Some(id)
    }

    fn cores_in_use(&self) -> u32 {
        self.jobs.values().map(|job| job.cores).sum()
    }

    fn next(&self) -> Option<ComputationId> {
        if self.cores_in_use() < self.cores { self.first_in_line() } else { None }
    }

    /// The computation that is due the next core to come free.
    fn first_in_line(&self) -> Option<ComputationId> {
        let mut free_slots = self.slots_max();
        let mut submitters: BTreeMap<u8, (f64, u32, u64)> = BTreeMap::new();
        for (id, job) in &self.jobs {
            let (load, slots, bytes) = submitters.entry(id.submitter_tag()).or_default();
            *load += job.load;
            *slots += job.slots;
            *bytes += job.held_bytes;
            free_slots = free_slots.saturating_sub(job.slots);
        }
        let free_bytes =
            self.memory_bytes.saturating_add(self.memory_bytes / 4).saturating_sub(self.held_bytes());
        let candidates = self.jobs.iter().filter_map(|(id, job)| {
            let (submitter_load, submitter_slots, submitter_bytes) = submitters[&id.submitter_tag()];
            let may_take_slot = job.slots < self.cores && job.slots + submitter_slots < free_slots;
            let room = free_bytes.min(self.memory_bytes.saturating_sub(submitter_bytes));
            // If the limit has been lowered, what was queued before may never fit.
            let needs = |id| self.computations[id].memory_bytes.unwrap_or(0).min(self.memory_bytes);
            // What is paused goes before what has not started, so that no more memory is held than need be.
            let first = job
                .ready
                .first()
                .or(job.needing_slot.first().filter(|(_, id)| may_take_slot && needs(id) <= room))?;
            Some(((submitter_load, job.load), *first))
        });
        let least_used = candidates.min_by(|one, other| one.partial_cmp(other).expect("loads are numbers"));
        least_used.map(|(_, (_, id))| id)
    }

    fn get(&mut self, id: ComputationId) -> Option<(&mut QueuedComputation, &mut JobUsage)> {
        let entry = self.computations.get_mut(&id)?;
        let job = self.jobs.get_mut(&entry.job).expect("a job is kept while it has a computation");
        Some((entry, job))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::{super::TIME_SLICE, *};

    /// A queue in virtual time, whose computations never end.
    struct Machine {
        queue: RunQueue,
        running: Vec<ComputationId>,
    }

    fn job(submitter: u8, number: u64) -> JobId {
        JobId::new(number, submitter, 0)
    }

    impl Machine {
        fn new(cores: u32) -> Self {
            Self { queue: RunQueue::new(cores, Instant::now()), running: Vec::new() }
        }

        fn add(&mut self, job: JobId, can_pause: bool) -> ComputationId {
            self.add_holding(job, can_pause.then_some(0))
        }

        fn add_holding(&mut self, job: JobId, memory_bytes: Option<u64>) -> ComputationId {
            let id = self.queue.new_id();
            self.queue.insert(id, job, self.queue.now, memory_bytes);
            self.running.extend(std::iter::from_fn(|| self.queue.dispatch()));
            id
        }

        fn add_seals(&mut self, job: JobId, count: usize) {
            (0..count).for_each(|_| _ = self.add(job, true));
        }

        /// Runs for some time, and returns how many cores each job had on average.
        fn run(&mut self, time: Duration) -> BTreeMap<JobId, f64> {
            let (slices, mut cores) = (time.div_duration_f64(TIME_SLICE), BTreeMap::new());
            for _ in 0..slices as u32 {
                self.queue.advance(self.queue.now + TIME_SLICE);
                for id in std::mem::take(&mut self.running) {
                    let QueuedComputation { job, memory_bytes, .. } = self.queue.computations[&id];
                    *cores.entry(job).or_default() += 1.0 / slices;
                    if memory_bytes.is_some() {
                        self.queue.requeue(id)
                    } else {
                        self.running.push(id)
                    }
                    self.running.extend(std::iter::from_fn(|| self.queue.dispatch()));
                }
            }
            cores
        }

        fn slots(&self) -> u32 {
            self.queue.jobs.values().map(|job| job.slots).sum()
        }
    }

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn a_job_that_is_alone_uses_every_core_and_starts_no_more_than_it_can_run() {
        for cores in [1, 2, 7, 64] {
            let mut machine = Machine::new(cores);
            machine.add_seals(job(1, 1), 200);
            assert_eq!(machine.run(MINUTE)[&job(1, 1)].round(), f64::from(cores));
            assert_eq!(machine.slots(), cores);
        }
    }

    #[test]
    fn a_submitter_is_charged_for_compiling() {
        let mut machine = Machine::new(3);
        let compiling = machine.add(job(1, 1), true);
        machine.running.clear();
        machine.queue.run_without_core(compiling);
        machine.add_seals(job(1, 2), 9);
        machine.add_seals(job(2, 3), 9);
        machine.run(MINUTE);
        let cores = machine.run(MINUTE);
        assert_eq!([job(1, 2), job(2, 3)].map(|job| (10.0 * cores[&job]).round()), [10.0, 20.0]);
    }

    #[test]
    fn a_newcomer_waits_one_time_slice_however_much_another_job_has_queued() {
        for (submitter, can_pause) in [(1, true), (1, false), (2, true), (2, false)] {
            let mut machine = Machine::new(4);
            machine.add_seals(job(1, 1), 128);
            machine.run(MINUTE);
            let newcomer = machine.add(job(submitter, 2), can_pause);
            machine.run(TIME_SLICE);
            assert!(machine.running.contains(&newcomer));
        }
    }

    #[test]
    fn submitters_get_equal_time_however_many_jobs_they_have_and_so_do_the_jobs_of_each() {
        let mut machine = Machine::new(1);
        (1..=3).for_each(|number| machine.add_seals(job(1, number), 10));
        machine.add_seals(job(2, 1), 10);
        let cores = machine.run(10 * MINUTE);
        assert!((cores[&job(2, 1)] - 0.5).abs() < 0.01, "{cores:?}");
        assert!((1..=3).all(|number| (cores[&job(1, number)] - 0.5 / 3.0).abs() < 0.01), "{cores:?}");
    }

    #[test]
    fn an_old_job_is_not_starved_until_a_new_one_has_used_as_much() {
        let mut machine = Machine::new(1);
        machine.add_seals(job(1, 1), 1);
        machine.run(60 * MINUTE);
        machine.add_seals(job(2, 1), 1);
        assert!(machine.run(MINUTE)[&job(1, 1)] > 0.4);
    }

    #[test]
    fn one_submitter_cannot_take_the_slots_that_another_needs() {
        for cores in [1, 2, 32] {
            let mut machine = Machine::new(cores);
            (1..=100).for_each(|number| machine.add_seals(job(1, number), 50));
            machine.run(MINUTE);
            assert!(machine.slots() <= (SLOTS_PER_CORE * cores + EXTRA_SLOTS).div_ceil(2));
            machine.add_seals(job(2, 1), 50);
            assert!(machine.run(MINUTE)[&job(2, 1)] > 0.45 * f64::from(cores));
        }
    }

    #[test]
    fn paused_kernels_stay_within_the_memory_and_one_submitter_leaves_room_for_a_small_one() {
        let mut machine = Machine::new(2);
        machine.queue.resize(2, 1000);
        (1..=20).for_each(|number| _ = machine.add_holding(job(1, number), Some(500)));
        machine.add_holding(job(2, 1), Some(500));
        machine.add_holding(job(3, 1), Some(250));
        let cores = machine.run(MINUTE);
        assert_eq!(machine.queue.held_bytes(), 1250);
        assert!(cores[&job(3, 1)] > 0.9 && !cores.contains_key(&job(2, 1)), "{cores:?}");
    }

    #[test]
    fn more_cores_are_used_at_once_and_fewer_after_a_time_slice() {
        let mut machine = Machine::new(1);
        machine.add_seals(job(1, 1), 20);
        for cores in [4, 1] {
            machine.queue.resize(cores, u64::MAX);
            machine.run(TIME_SLICE);
            assert_eq!(machine.running.len(), cores as usize);
        }
    }

    #[test]
    fn many_submitters_hold_bounded_memory_and_cannot_keep_out_a_built_in_program() {
        let mut machine = Machine::new(2);
        (1..=100).for_each(|submitter| machine.add_seals(job(submitter, 1), 50));
        machine.run(MINUTE);
        assert_eq!(machine.slots(), 2 * SLOTS_PER_CORE + EXTRA_SLOTS);
        let built_in = machine.add(job(200, 1), false);
        machine.run(TIME_SLICE);
        assert!(machine.running.contains(&built_in));
    }

    #[test]
    fn when_every_submitter_has_one_slot_only_the_newest_is_displaced_and_not_at_once() {
        let mut machine = Machine::new(1);
        let mut newest = None;
        for submitter in 1..=machine.queue.slots_max() as u8 {
            newest = Some(machine.add(job(submitter, 1), true));
            machine.run(TENURE / 10);
        }
        machine.add(job(100, 1), true);
        assert_eq!(machine.queue.displace(), None);
        machine.run(TENURE);
        assert_eq!([machine.queue.displace(), machine.queue.displace()], [newest, None]);
    }

    /// Expected to fail: a slot cannot be given up without the work in it, and to leave it would keep newcomers waiting for hours.
    #[test]
    #[should_panic(expected = "the slow seal is restarted every time")]
    fn seven_submitters_cannot_keep_restarting_anothers_slow_seal() {
        let mut machine = Machine::new(1);
        for submitter in 1..machine.queue.slots_max() as u8 {
            machine.add(job(submitter, 1), true);
            machine.run(TENURE / 10);
        }
        let survives = (0..10).any(|_| {
            let seal = machine.add(job(100, 1), true);
            machine.run(TENURE);
            let rival = machine.add(job(101, 1), true);
            machine.run(MINUTE);
            let displaced = machine.queue.displace();
            [seal, rival].into_iter().for_each(|id| machine.queue.remove(id));
            machine.running.retain(|id| ![seal, rival].contains(id));
            displaced != Some(seal)
        });
        assert!(survives, "the slow seal is restarted every time");
    }

    #[test]
    fn a_computation_that_is_removed_in_any_state_leaves_nothing_behind() {
        let mut machine = Machine::new(1);
        let ids = [(1, true), (1, true), (2, true), (3, true), (3, false)]
            .map(|(submitter, can_pause)| machine.add(job(submitter, 1), can_pause));
        machine.run(2 * TIME_SLICE);
        machine.queue.release_core(ids[0]);
        ids.into_iter().for_each(|id| machine.queue.remove(id));
        assert_eq!(machine.queue.dispatch(), None);
        machine.queue.advance(machine.queue.now + 10 * MINUTE);
        assert!(machine.queue.jobs.is_empty() && machine.queue.computations.is_empty());
    }
}
