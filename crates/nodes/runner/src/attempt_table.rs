//! The attempts that a runner has been given, and what it last said of each.
//!
//! An attempt stays until a coordinator ends it. A report made with no session, or lost with one, is repeated
//! after the next inventory, so finished work is never lost to a failover.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use assay_commitment::Signed;
use assay_dataflow::{Capacity, JobId, Pipeline, TaskId};
use assay_protocol::{
    Assignment, AttemptId, AttemptKind, FetchCapability, Grant, Inventory, Missing, Peer, Progress, Report,
    Source, ToCoordinator,
};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    error::StepError, fetch::SourceUpdate, inventory, output_store::OutputStore, progress::ProgressTracker,
};

/// A runner's attempts by id, and the channel on which their reports reach the coordinator.
pub struct AttemptTable {
    state: Mutex<TableState>,
    started: Instant,
    progressed: Notify,
}

struct TableState {
    entries: BTreeMap<AttemptId, AttemptEntry>,
    /// Set once the present session has had its inventory.
    outbox: Option<mpsc::UnboundedSender<ToCoordinator>>,
    cores: u32,
    /// It asks for no more attempts, but still runs any that were on their way.
    draining: bool,
    leaving: bool,
    closed: bool,
    finished: u64,
}

struct AttemptEntry {
    capability: Signed<FetchCapability>,
    phase: AttemptPhase,
    /// Its kernel has run, and the runner holds the output.
    has_output: bool,
}

enum AttemptPhase {
    Running {
        program: String,
        stage: String,
        tracker: Option<ProgressTracker>,
        updates: mpsc::UnboundedSender<SourceUpdate>,
        _task: AbortOnDropHandle<()>,
    },
    Prefetching {
        _task: AbortOnDropHandle<()>,
    },
    Reported(Report),
}

/// An attempt under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunningAttempt {
    /// The job that it is for.
    pub job: JobId,
    /// The name of the job's program.
    pub program: String,
    /// The name of the task's stage.
    pub stage: String,
    /// The task that it is for.
    pub task: TaskId,
    /// What it does for that task.
    pub kind: AttemptKind,
}

impl AttemptTable {
    pub fn new(cores: u32, started: Instant) -> Self {
        let entries = BTreeMap::new();
        let state = TableState {
            entries,
            outbox: None,
            cores,
            draining: false,
            leaving: false,
            closed: false,
            finished: 0,
        };
        Self { state: Mutex::new(state), started, progressed: Notify::new() }
    }

    /// Starts `run` if the attempt is new, and hands it the channel on which it will hear of its sources.
    pub fn assign<F: Future<Output = ()> + Send + 'static>(
        &self,
        assignment: Assignment,
        capability: Signed<FetchCapability>,
        run: impl FnOnce(Assignment, Signed<FetchCapability>, mpsc::UnboundedReceiver<SourceUpdate>) -> F,
    ) {
        let (id, mut state) = (assignment.attempt, self.state.lock().unwrap());
        match state.entries.get(&id).map(|entry| &entry.phase) {
            // A new leader repeats an assignment, since updates of its sources may have been missed.
            Some(AttemptPhase::Running { updates, .. }) => {
                drop(updates.send(SourceUpdate::Changed(assignment.sources)))
            }
            Some(AttemptPhase::Reported(report)) => state.send(report.clone()),
            Some(AttemptPhase::Prefetching { .. }) => {}
            None if state.closed => {}
            None if state.cores == 0 => {
                state.send(paused(id));
                state.entries.insert(id, AttemptEntry::new(capability, AttemptPhase::Reported(paused(id))));
            }
            None => {
                let stage = assignment.pipeline.stage(assignment.task.stage).name.clone();
                let program = assignment.pipeline.program.name.clone();
                let is_watched = capability.body.fetched_stage().is_some() && !capability.body.is_background;
                let sources = match &capability.body.grant {
                    _ if assignment.awaits_close => 0,
                    Grant::Inputs { reads, .. } => reads.producers.len() as u32,
                    Grant::JointOutputs { tasks, .. } => tasks.len() as u32,
                    Grant::Output | Grant::Attachments => 1,
                };
                let tracker = is_watched.then(|| ProgressTracker::new(sources, self.started.elapsed()));
                let (updates, sources) = mpsc::unbounded_channel();
                let _task =
                    AbortOnDropHandle::new(tokio::spawn(run(assignment, capability.clone(), sources)));
                state.entries.insert(
                    id,
                    AttemptEntry::new(
                        capability,
                        AttemptPhase::Running { program, stage, tracker, updates, _task },
                    ),
                );
            }
        }
    }

    /// Starts a prefetch if it is new. It is not counted among the runner's tasks.
    pub fn prefetch<F: Future<Output = ()> + Send + 'static>(
        &self,
        capability: Signed<FetchCapability>,
        run: impl FnOnce() -> F,
    ) {
        let (id, mut state) = (capability.body.attempt, self.state.lock().unwrap());
        if state.closed || state.entries.contains_key(&id) {
            return;
        }
        let phase = if state.cores == 0 {
            state.send(paused(id));
            AttemptPhase::Reported(paused(id))
        } else {
            AttemptPhase::Prefetching { _task: AbortOnDropHandle::new(tokio::spawn(run())) }
        };
        state.entries.insert(id, AttemptEntry::new(capability, phase));
    }

    /// Replaces an attempt's fetch capability with one that expires later.
    pub fn renew(&self, capability: Signed<FetchCapability>) {
        self.state
            .lock()
            .unwrap()
            .entries
            .entry(capability.body.attempt)
            .and_modify(|entry| entry.capability = capability);
    }

    /// The latest fetch capability of an attempt that has not ended.
    pub fn capability(&self, attempt: AttemptId) -> Option<Signed<FetchCapability>> {
        self.state.lock().unwrap().entries.get(&attempt).map(|entry| entry.capability.clone())
    }

    /// Tells the attempts that read this stage about new outputs or holders of it.
    pub fn update_sources(&self, job: JobId, stage: u8, sources: &Arc<Vec<Source>>) {
        for AttemptEntry { capability: Signed { body: capability, .. }, phase, .. } in
            self.state.lock().unwrap().entries.values()
        {
            if let AttemptPhase::Running { updates, .. } = phase
                && (capability.job, capability.fetched_stage()) == (job, Some(stage))
            {
                let _ = updates.send(SourceUpdate::Changed(sources.clone()));
            }
        }
    }

    /// Tells a job's attempts of its final pipeline.
    pub fn close_input(&self, job: JobId, pipeline: &Arc<Pipeline>) {
        for entry in self.state.lock().unwrap().entries.values().filter(|it| it.capability.body.job == job) {
            if let AttemptPhase::Running { updates, .. } = &entry.phase {
                let _ = updates.send(SourceUpdate::Closed(pipeline.clone()));
            }
        }
    }

    /// Records that an attempt's kernel has written its output.
    pub fn note_output(&self, attempt: AttemptId) {
        self.state.lock().unwrap().entries.entry(attempt).and_modify(|entry| entry.has_output = true);
    }

    /// Whether an attempt that no coordinator has ended has written an output of this task.
    pub fn has_open_output(&self, job: JobId, task: TaskId) -> bool {
        let is_of_task = |capability: &FetchCapability| (capability.job, capability.task) == (job, task);
        let state = self.state.lock().unwrap();
        state.entries.values().any(|entry| entry.has_output && is_of_task(&entry.capability.body))
    }

    /// Records and sends an attempt's final report, unless it already has one.
    pub fn finish(&self, attempt: AttemptId, report: Report) {
        let mut state = self.state.lock().unwrap();
        if let Some(entry) = state.entries.get_mut(&attempt)
            && entry.is_running()
        {
            entry.phase = AttemptPhase::Reported(report.clone());
            state.finished += u64::from(!matches!(report, Report::GaveUp { .. } | Report::Prefetched(_)));
            state.send(report);
        }
    }

    /// Changes what an attempt's next progress report will say.
    pub fn note_progress(&self, attempt: AttemptId, change: impl FnOnce(&mut Missing)) {
        self.track(attempt, |tracker| tracker.update(change));
    }

    /// Records whether only the notaries' store holds an attempt up, so that no holder is blamed for that time.
    pub fn note_awaits_store(&self, attempt: AttemptId, awaits_store: bool) {
        self.track(attempt, |tracker| tracker.set_awaits_store(awaits_store));
    }

    fn track(&self, attempt: AttemptId, makes_report_due: impl FnOnce(&mut ProgressTracker) -> bool) {
        let mut state = self.state.lock().unwrap();
        if state.entries.get_mut(&attempt).and_then(AttemptEntry::tracker).is_some_and(makes_report_due) {
            self.progressed.notify_one();
        }
    }

    /// Waits until [`progress_due`](Self::progress_due) may have become sooner.
    pub async fn progressed(&self) {
        self.progressed.notified().await;
    }

    /// When the next progress report is due.
    pub fn progress_due(&self, heartbeat: Duration) -> Option<Duration> {
        self.state
            .lock()
            .unwrap()
            .entries
            .values_mut()
            .filter_map(|entry| entry.tracker()?.due(heartbeat))
            .min()
    }

    /// Sends the progress reports that are due or nearly so, and returns their size in bytes.
    pub fn send_progress(&self, now: Duration, heartbeat: Duration) -> usize {
        let mut state = self.state.lock().unwrap();
        let reports = state.entries.iter_mut().filter_map(|(&attempt, entry)| {
            Some(Progress { attempt, missing: entry.tracker()?.take_report(now, heartbeat)? })
        });
        let report = Report::Progress(reports.take(Progress::BATCH_MAX).collect());
        let bytes = postcard::serialize_with_flavor(&report, Size::default()).unwrap_or(0);
        state.send(report);
        bytes
    }

    /// Sends a report if there is a session. It is not repeated after a failover.
    pub fn send(&self, report: Report) {
        self.state.lock().unwrap().send(report);
    }

    /// Stops an attempt if it is running, and forgets it.
    pub fn end(&self, attempt: AttemptId) {
        self.state.lock().unwrap().entries.remove(&attempt);
    }

    pub fn forget(&self, job: JobId) {
        self.state.lock().unwrap().entries.retain(|_, entry| entry.capability.body.job != job);
    }

    /// Tells the grid how many cores are on offer. Zero is a pause, which gives up every running attempt.
    pub fn set_cores(&self, cores: u32) {
        let mut state = self.state.lock().unwrap();
        let was_draining = std::mem::take(&mut state.draining);
        if std::mem::replace(&mut state.cores, cores) == cores && !was_draining {
            return;
        }
        state.send(Report::Cores(cores));
        if cores == 0 {
            let running = state.entries.iter().filter(|(_, entry)| entry.is_running());
            let running: Vec<_> = running.map(|(&id, _)| id).collect();
            drop(state);
            running.into_iter().for_each(|id| self.finish(id, paused(id)));
        }
    }

    pub fn drain(&self) {
        let mut state = self.state.lock().unwrap();
        if state.cores > 0 && !std::mem::replace(&mut state.draining, true) {
            state.send(Report::Draining);
        }
    }

    pub fn leave(&self) {
        let mut state = self.state.lock().unwrap();
        state.leaving = true;
        state.send(Report::Leaving);
    }

    /// Starts a new session's reports: the inventory first, then all that the last session may have lost. The outputs
    /// are listed under the lock, so that no `Dropped` or answer can fall between the list and the reports.
    pub fn take_inventory(
        &self,
        peer: impl FnOnce() -> Peer,
        offer: Capacity,
        output_store: &OutputStore,
        outbox: mpsc::UnboundedSender<ToCoordinator>,
    ) {
        let mut state = self.state.lock().unwrap();
        // A coordinator refuses a longer list, and only a coordinator ends attempts. It gives out again those that are not listed.
        while state.entries.len() > Inventory::RUNNING_MAX {
            state.entries.pop_last();
        }
        let running = state.entries.values().map(|entry| entry.capability.clone()).collect();
        let disk_bytes = output_store.disk_bytes_max();
        let cores = if state.draining { 0 } else { state.cores };
        // It is read under the lock, so that a later move cannot be reported before there is an outbox.
        let peer = peer();
        let mut pages = inventory::pages(
            [output_store.splits(), output_store.holdings(), output_store.unclaimed_inputs()].concat(),
        )
        .into_iter();
        let inventory =
            Inventory { peer, cores, disk_bytes, offer, running, holding: pages.next().unwrap_or_default() };
        let _ = outbox.send(ToCoordinator::Inventory(inventory));
        state.outbox = Some(outbox);
        pages.for_each(|page| state.send(Report::Holdings(page)));
        for entry in state.entries.values() {
            if let AttemptPhase::Reported(report) = &entry.phase {
                state.send(report.clone());
            }
        }
        state.entries.values_mut().filter_map(AttemptEntry::tracker).for_each(ProgressTracker::repeat);
        self.progressed.notify_one();
        if state.leaving {
            state.send(Report::Leaving);
        }
    }

    pub fn disconnect(&self) {
        self.state.lock().unwrap().outbox = None;
    }

    /// Stops every attempt, and takes no more.
    pub fn close(&self) {
        let mut state = self.state.lock().unwrap();
        state.closed = true;
        state.entries.clear();
    }

    /// The attempts under way, and how many have finished.
    pub fn activity(&self) -> (Vec<RunningAttempt>, u64) {
        let state = self.state.lock().unwrap();
        let running = state.entries.values().filter_map(|entry| {
            let AttemptPhase::Running { program, stage, .. } = &entry.phase else { return None };
            let FetchCapability { job, task, kind, .. } = entry.capability.body;
            Some(RunningAttempt { job, program: program.clone(), stage: stage.clone(), task, kind })
        });
        (running.collect(), state.finished)
    }
}

impl AttemptEntry {
    fn new(capability: Signed<FetchCapability>, phase: AttemptPhase) -> Self {
        Self { capability, phase, has_output: false }
    }

    fn is_running(&self) -> bool {
        !matches!(self.phase, AttemptPhase::Reported(_))
    }

    fn tracker(&mut self) -> Option<&mut ProgressTracker> {
        match &mut self.phase {
            AttemptPhase::Running { tracker, .. } => tracker.as_mut(),
            AttemptPhase::Prefetching { .. } | AttemptPhase::Reported(_) => None,
        }
    }
}

impl TableState {
    fn send(&self, report: Report) {
        if let Some(outbox) = &self.outbox {
            let _ = outbox.send(ToCoordinator::Report(report));
        }
    }
}

fn paused(attempt: AttemptId) -> Report {
    Report::GaveUp { attempt, error: StepError::Paused.into() }
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;

    use super::*;

    #[test]
    fn a_runner_with_more_attempts_than_an_inventory_may_list_gives_up_the_latest() {
        let (key, dir) = (SecretKey::from_bytes([1; 32]), tempfile::tempdir().unwrap());
        let table = AttemptTable::new(1, Instant::now());
        let capability = key.sign(FetchCapability {
            job: JobId(1),
            plan: Default::default(),
            task: TaskId::new(0, 0),
            attempt: AttemptId(0),
            kind: AttemptKind::Produce,
            bearer: key.id(),
            grant: Grant::Output,
            is_background: false,
            expires: 0,
        });
        for id in (0..Inventory::RUNNING_MAX as u64 + 48).map(AttemptId) {
            let entry = AttemptEntry::new(capability.clone(), AttemptPhase::Reported(paused(id)));
            table.state.lock().unwrap().entries.insert(id, entry);
        }
        let store = OutputStore::open(dir.path(), &crate::Limits::worker()).unwrap();
        let (outbox, mut sent) = mpsc::unbounded_channel();
        table.take_inventory(|| Peer::open(key.id(), Vec::new()), Capacity::default(), &store, outbox);
        let Ok(ToCoordinator::Inventory(inventory)) = sent.try_recv() else { panic!("it comes first") };
        assert_eq!(inventory.running.len(), Inventory::RUNNING_MAX);
        assert!(table.capability(AttemptId(Inventory::RUNNING_MAX as u64)).is_none());
    }
}
