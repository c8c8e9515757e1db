//! A search for jobs that wait for each other's room for good.
//!
//! A seed decides a small grid with tight and unequal disks, a few jobs and open uploads, and some faults. Each result is
//! deleted as soon as it is there, so no job waits for a person. The `deadlocks` example runs many seeds.

mod generate;

use std::time::Duration;

use assay_dataflow::JobId;

pub use self::generate::{logging_pipeline, writing_pipeline};
use crate::{Behaviour, JobModel, MachineModel, NodeIndex, Sim, Timing};

/// Jobs stand still if the ledger has recorded no progress of any for this long. The longest back-off is 30 s.
const STANDSTILL: Duration = Duration::from_secs(900);

/// One grid, and all that happens to it. It replays exactly.
#[derive(Clone, Debug)]
pub struct Trial {
    /// Decides the scheduler's draws.
    pub seed: u64,
    /// The size of each notary's disk.
    pub notaries: Vec<u64>,
    /// The size of each worker's disk, and how it behaves.
    pub workers: Vec<(u64, Behaviour)>,
    /// What happens, in order, and after how many seconds.
    pub events: Vec<(u64, Event)>,
}

/// Something that happens in a [`Trial`].
#[derive(Clone, Debug)]
pub enum Event {
    /// A job is uploaded and closed, or else refused.
    Job(JobModel),
    /// An upload saves what it can, and is never closed.
    OpenUpload(JobModel),
    /// A runner is killed.
    Kill {
        /// The notaries come first.
        who: NodeIndex,
        /// Whether it comes back empty.
        loses_disk: bool,
    },
    /// A runner comes back.
    Restart(NodeIndex),
    /// The leader dies.
    FailOver,
}

/// What became of a trial's jobs, each named by its place among the events.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// Never acknowledged.
    pub refused: Vec<usize>,
    /// Ended with the right result.
    pub finalized: Vec<usize>,
    /// Ended without one.
    pub failed: Vec<usize>,
    /// Acknowledged, and stood still.
    pub stalled: Vec<usize>,
}

/// What a job that would end by itself has waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deadlock {
    /// It ends without the open uploads.
    OnOpenUpload,
    /// It ends if the other jobs have no input to speak of.
    OnInputs,
    /// It waits for what other jobs have written.
    OnOutputs,
}

impl Trial {
    /// Runs it until every acknowledged job has ended, or all stand still.
    pub fn run(&self) -> Outcome {
        let mut grid = Sim::new(self.seed, Timing { tick: Duration::from_millis(250), ..Timing::default() });
        grid.limit_store();
        for &disk_bytes in &self.notaries {
            grid.add_notary(MachineModel { disk_bytes, ..MachineModel::NOTARY });
        }
        for &(disk_bytes, behaviour) in &self.workers {
            grid.add_worker(MachineModel { disk_bytes, ..MachineModel::HOME }, behaviour);
        }
        let mut events = self.events.iter().enumerate().peekable();
        let mut outcome = Outcome::default();
        let mut running: Vec<(usize, JobId)> = Vec::new();
        let mut best_progress = 0;
        let mut moved_at = Duration::ZERO;
        while events.peek().is_some() || !running.is_empty() && grid.now() < moved_at + STANDSTILL {
            grid.step();
            while let Some((place, (_, event))) = events.next_if(|(_, it)| it.0 <= grid.now().as_secs()) {
                match grid.play_event(event) {
                    Some(job) => running.push((place, job)),
                    None if matches!(event, Event::Job(_)) => outcome.refused.push(place),
                    None => {}
                }
                moved_at = grid.now();
            }
            if progress(&grid) > best_progress {
                best_progress = progress(&grid);
                moved_at = grid.now();
            }
            let ended: Vec<_> = running.extract_if(.., |(_, job)| grid.job(*job).ending.is_some()).collect();
            for (place, job) in ended {
                if grid.is_right(job) { &mut outcome.finalized } else { &mut outcome.failed }.push(place);
                grid.delete_stored(job);
            }
        }
        outcome.stalled = running.into_iter().map(|(place, _)| place).collect();
        outcome
    }

    /// Whether one of the jobs that stalled would have ended by itself, and what was in its way.
    pub fn diagnose(&self, outcome: &Outcome) -> Option<Deadlock> {
        let has_ended = |change: &dyn Fn(usize, &Event) -> Option<Event>| {
            let events = self.events.iter().enumerate();
            let events =
                events.filter_map(|(place, (at, event))| Some((*at, change(place, event)?))).collect();
            let outcome = Self { events, ..self.clone() }.run();
            outcome.stalled.is_empty() && !outcome.finalized.is_empty()
        };
        let is_work = |event: &Event| matches!(event, Event::Job(_) | Event::OpenUpload(_));
        let ends_alone =
            |job: usize| has_ended(&|place, it| (place == job || !is_work(it)).then(|| it.clone()));
        outcome.stalled.iter().find(|&&job| ends_alone(job))?;
        let without_input = |_, event: &Event| match event {
            Event::Job(model) => Some(Event::Job(JobModel { input_bytes: 1000, ..model.clone() })),
            Event::OpenUpload(_) => None,
            other => Some(other.clone()),
        };
        Some(if has_ended(&|_, it| (!matches!(it, Event::OpenUpload(_))).then(|| it.clone())) {
            Deadlock::OnOpenUpload
        } else if has_ended(&without_input) {
            Deadlock::OnInputs
        } else {
            Deadlock::OnOutputs
        })
    }
}

impl Sim {
    /// Returns the job, if the event has one acknowledged.
    fn play_event(&mut self, event: &Event) -> Option<JobId> {
        match *event {
            Event::Job(ref model) => {
                let job = self.open_upload(model.clone());
                if self.store_parts(job) == model.parts {
                    self.acknowledge(job);
                    return Some(job);
                }
                self.abandon(job);
                self.delete_stored(job);
            }
            Event::OpenUpload(ref model) => {
                let upload = self.open_upload(model.clone());
                let saved = self.store_parts(upload);
                self.save_parts(upload, 0..saved);
            }
            Event::Kill { who, loses_disk } => self.kill(who, loses_disk),
            Event::Restart(who) => self.restart(who),
            Event::FailOver => self.fail_over(),
        }
        None
    }
}

/// A figure that rises as jobs get on. Making the same outputs again and again does not raise it.
fn progress(grid: &Sim) -> u64 {
    let jobs = grid.jobs.keys().filter_map(|&id| grid.ledger().job(id));
    jobs.flat_map(|job| &job.stages).map(|it| u64::from(it.committed + it.proven + it.stored)).sum()
}
