//! The attempts that a runner has been given, and what it last said of each.
//!
//! An attempt stays until a coordinator ends it. A report made with no session, or lost with one, is repeated
//! after the next inventory, so finished work is never lost to a failover.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use assay_commit::Signed;
use assay_dataflow::{JobId, TaskId};
use assay_protocol::{
    Assignment, AttemptId, Duty, FailureKind, Inventory, Peer, Report, Source, Ticket, ToCoordinator,
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::shelf::Shelf;

pub struct Agenda(Mutex<State>);

struct State {
    entries: BTreeMap<AttemptId, Entry>,
    /// Set once the present session has had its inventory.
    outbox: Option<mpsc::UnboundedSender<ToCoordinator>>,
    cores: u32,
    leaving: bool,
    closed: bool,
    finished: u64,
}

struct Entry {
    ticket: Signed<Ticket>,
    progress: Progress,
}

enum Progress {
    Running { stage: String, news: mpsc::UnboundedSender<Arc<Vec<Source>>>, _task: AbortOnDropHandle<()> },
    Reported(Report),
}

/// An attempt under way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    pub job: JobId,
    pub stage: String,
    pub task: TaskId,
    pub duty: Duty,
}

impl Agenda {
    pub fn new(cores: u32) -> Self {
        let entries = BTreeMap::new();
        Self(Mutex::new(State { entries, outbox: None, cores, leaving: false, closed: false, finished: 0 }))
    }

    /// Starts `run` if the attempt is new. It is handed the news of the attempt's sources.
    pub fn assign<F: Future<Output = ()> + Send + 'static>(
        &self,
        assignment: Assignment,
        ticket: Signed<Ticket>,
        run: impl FnOnce(Assignment, Signed<Ticket>, mpsc::UnboundedReceiver<Arc<Vec<Source>>>) -> F,
    ) {
        let (id, mut state) = (assignment.attempt, self.0.lock().unwrap());
        match state.entries.get(&id).map(|entry| &entry.progress) {
            // A new leader repeats an assignment, since news of its sources may have been missed.
            Some(Progress::Running { news, .. }) => drop(news.send(assignment.sources)),
            Some(Progress::Reported(report)) => state.send(report.clone()),
            None if state.closed => {}
            None if state.cores == 0 => {
                state.send(paused(id));
                state.entries.insert(id, Entry { ticket, progress: Progress::Reported(paused(id)) });
            }
            None => {
                let stage = assignment.pipeline.stage(assignment.task.stage).name.clone();
                let (news, heard) = mpsc::unbounded_channel();
                let _task = AbortOnDropHandle::new(tokio::spawn(run(assignment, ticket.clone(), heard)));
                state
                    .entries
                    .insert(id, Entry { ticket, progress: Progress::Running { stage, news, _task } });
            }
        }
    }

    pub fn renew(&self, ticket: Signed<Ticket>) {
        self.0.lock().unwrap().entries.entry(ticket.body.attempt).and_modify(|entry| entry.ticket = ticket);
    }

    /// The latest ticket of an attempt that has not ended.
    pub fn ticket(&self, attempt: AttemptId) -> Option<Signed<Ticket>> {
        self.0.lock().unwrap().entries.get(&attempt).map(|entry| entry.ticket.clone())
    }

    /// Passes news of a stage's outputs to the attempts that read that stage.
    pub fn tell(&self, job: JobId, stage: u8, sources: &Arc<Vec<Source>>) {
        for Entry { ticket: Signed { body: ticket, .. }, progress } in self.0.lock().unwrap().entries.values()
        {
            if let Progress::Running { news, .. } = progress
                && (ticket.job, ticket.fetched_stage()) == (job, Some(stage))
            {
                let _ = news.send(sources.clone());
            }
        }
    }

    pub fn finish(&self, attempt: AttemptId, report: Report) {
        let mut state = self.0.lock().unwrap();
        if let Some(entry) = state.entries.get_mut(&attempt)
            && matches!(entry.progress, Progress::Running { .. })
        {
            entry.progress = Progress::Reported(report.clone());
            state.finished += u64::from(!matches!(report, Report::GaveUp { .. }));
            state.send(report);
        }
    }

    /// Says something that need not be repeated.
    pub fn send(&self, report: Report) {
        self.0.lock().unwrap().send(report);
    }

    pub fn end(&self, attempt: AttemptId) {
        self.0.lock().unwrap().entries.remove(&attempt);
    }

    pub fn forget(&self, job: JobId) {
        self.0.lock().unwrap().entries.retain(|_, entry| entry.ticket.body.job != job);
    }

    pub fn set_cores(&self, cores: u32) {
        let mut state = self.0.lock().unwrap();
        if std::mem::replace(&mut state.cores, cores) == cores {
            return;
        }
        state.send(Report::Cores(cores));
        if cores == 0 {
            let is_running = |entry: &Entry| matches!(entry.progress, Progress::Running { .. });
            let running = state.entries.iter().filter(|(_, entry)| is_running(entry));
            let running: Vec<_> = running.map(|(&id, _)| id).collect();
            drop(state);
            running.into_iter().for_each(|id| self.finish(id, paused(id)));
        }
    }

    pub fn leave(&self) {
        let mut state = self.0.lock().unwrap();
        state.leaving = true;
        state.send(Report::Leaving);
    }

    /// The shelf is listed under the lock, so that no `Dropped` or answer can fall between it and the reports.
    pub fn take_inventory(&self, peer: Peer, shelf: &Shelf, outbox: mpsc::UnboundedSender<ToCoordinator>) {
        let mut state = self.0.lock().unwrap();
        let running = state.entries.values().map(|entry| entry.ticket.clone()).collect();
        let inventory = Inventory { peer, cores: state.cores, running, holding: shelf.holdings() };
        let _ = outbox.send(ToCoordinator::Inventory(inventory));
        state.outbox = Some(outbox);
        for entry in state.entries.values() {
            if let Progress::Reported(report) = &entry.progress {
                state.send(report.clone());
            }
        }
        if state.leaving {
            state.send(Report::Leaving);
        }
    }

    pub fn disconnect(&self) {
        self.0.lock().unwrap().outbox = None;
    }

    /// Stops every attempt, and takes no more.
    pub fn close(&self) {
        let mut state = self.0.lock().unwrap();
        state.closed = true;
        state.entries.clear();
    }

    /// The attempts under way, and how many have finished.
    pub fn activity(&self) -> (Vec<Activity>, u64) {
        let state = self.0.lock().unwrap();
        let running = state.entries.values().filter_map(|entry| {
            let Progress::Running { stage, .. } = &entry.progress else { return None };
            let Ticket { job, task, duty, .. } = entry.ticket.body;
            Some(Activity { job, stage: stage.clone(), task, duty })
        });
        (running.collect(), state.finished)
    }
}

impl State {
    fn send(&self, report: Report) {
        if let Some(outbox) = &self.outbox {
            let _ = outbox.send(ToCoordinator::Report(report));
        }
    }
}

fn paused(attempt: AttemptId) -> Report {
    Report::GaveUp { attempt, error: FailureKind::Machine.because("the worker is paused") }
}
