//! A search for jobs that wait for each other's room for good.
//!
//! A seed decides a small grid with tight and unequal disks, a few jobs and open uploads, and some faults. Each result is
//! deleted as soon as it is there, so no job waits for a person. The `deadlocks` example runs many seeds.
//!
//! Every acknowledged job must end. One that has claimed enough room must end with its result, and one that fails must keep its input.

mod generate;

use std::time::Duration;

use assay_dataflow::{JobId, ResultSize};
use assay_ledger::Terms;

pub use self::generate::{later_shuffle_pipeline, logging_pipeline, writing_pipeline};
use crate::{
    Behaviour, JobModel, MachineModel, NodeIndex, Sim, Timing,
    door::{Applicant, Denial},
};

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
    /// A job is uploaded and closed, or else refused. It waits at the door for as long as it is told to.
    Job(JobModel, Terms),
    /// An upload saves what it can, and is never closed.
    OpenUpload(JobModel, Terms),
    /// A runner is killed.
    Kill {
        /// The notaries come first.
        who: NodeIndex,
        /// Whether it comes back empty.
        loses_disk: bool,
    },
    /// The ledger stops counting the disk of a notary that was killed.
    WriteOff(NodeIndex),
    /// A runner comes back.
    Restart(NodeIndex),
    /// A worker keeps its session, and moves no more pieces.
    Firewall(NodeIndex),
    /// The leader dies.
    FailOver,
}

/// How many of a trial's jobs came to each end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Refused at the door.
    pub refused: usize,
    /// Ended with the right result.
    pub finalized: usize,
    /// Outgrew its claim, and failed.
    pub failed: usize,
    /// Some job's shuffle was cut into passes.
    pub had_passes: bool,
}

/// A trial that is under way.
struct Run {
    grid: Sim,
    at_door: Vec<(Applicant, ResultSize)>,
    acknowledged: Vec<(JobId, ResultSize)>,
    outcome: Outcome,
}

impl Trial {
    /// Runs it until every job has ended, or all stand still. It panics if a promise is broken.
    pub fn run(&self) -> Outcome {
        let mut run = Run {
            grid: self.grid(),
            at_door: Vec::new(),
            acknowledged: Vec::new(),
            outcome: Outcome::default(),
        };
        for (at, event) in &self.events {
            while run.grid.now() <= Duration::from_secs(*at) {
                run.step();
            }
            run.play(event.clone());
        }
        run.go_on_until_standstill();
        assert!(run.acknowledged.is_empty(), "acknowledged jobs stand still: {:?}", run.acknowledged);
        assert!(run.at_door.is_empty(), "jobs wait at the door of an idle grid");
        run.outcome
    }

    fn grid(&self) -> Sim {
        let mut grid = Sim::new(self.seed, Timing { tick: Duration::from_millis(250), ..Timing::default() });
        for &disk_bytes in &self.notaries {
            grid.add_notary(MachineModel { disk_bytes, ..MachineModel::NOTARY });
        }
        for &(disk_bytes, behaviour) in &self.workers {
            grid.add_worker(MachineModel { disk_bytes, ..MachineModel::HOME }, behaviour);
        }
        grid.limit_store();
        grid
    }
}

impl Run {
    fn play(&mut self, event: Event) {
        let grid = &mut self.grid;
        match event {
            Event::Job(model, terms) => {
                let claim = terms.result;
                self.at_door.push((grid.applicant(model, terms), claim));
            }
            Event::OpenUpload(model, terms) => {
                let mut applicant = grid.applicant(model, terms);
                let _ = grid.upload_parts(&mut applicant);
                grid.save_parts(applicant.job(), 0..applicant.saved_parts);
            }
            Event::Kill { who, loses_disk } => grid.kill(who, loses_disk),
            Event::WriteOff(notary) => grid.write_off(notary),
            Event::Restart(who) => grid.restart(who),
            Event::Firewall(who) => grid.set_behaviour(who, Behaviour::MovesNoPieces),
            Event::FailOver => grid.fail_over(),
        }
    }

    fn go_on_until_standstill(&mut self) {
        let mut best_progress = 0;
        let mut moved_at = self.grid.now();
        while self.at_door.len() + self.acknowledged.len() > 0 && self.grid.now() < moved_at + STANDSTILL {
            self.step();
            let progress = progress(&self.grid);
            if progress > best_progress {
                best_progress = progress;
                moved_at = self.grid.now();
            }
        }
    }

    fn step(&mut self) {
        self.grid.step();
        self.grid.age_uploads();
        self.outcome.had_passes |= !self.grid.ledger().passes().is_empty();
        self.delete_ended_jobs();
        for (mut applicant, claim) in std::mem::take(&mut self.at_door) {
            let job = applicant.job();
            match self.grid.upload_parts(&mut applicant).and_then(|()| self.grid.close_upload(job)) {
                Ok(()) => self.acknowledged.push((job, claim)),
                Err(Denial::ForNow) => self.at_door.push((applicant, claim)),
                Err(Denial::Final) => {
                    self.grid.abandon(job);
                    self.outcome.refused += 1;
                }
            }
        }
    }

    fn delete_ended_jobs(&mut self) {
        let has_ended = |(job, _): &mut (JobId, ResultSize)| self.grid.job(*job).ending.is_some();
        for (job, claim) in self.acknowledged.extract_if(.., has_ended).collect::<Vec<_>>() {
            if self.grid.is_right(job) {
                self.outcome.finalized += 1;
            } else {
                let needed = self.grid.jobs[&job].model.result_bytes();
                let ending = &self.grid.job(job).ending;
                let was_enough = matches!(claim, ResultSize::Given(bytes) if bytes >= needed);
                assert!(!was_enough, "a job has failed within its claim: {ending:?}");
                assert!(self.grid.has_input(job), "a job has failed, and lost its input: {ending:?}");
                self.outcome.failed += 1;
            }
            self.grid.delete(job);
        }
    }
}

/// A figure that rises as jobs get on. Making the same outputs again and again does not raise it.
fn progress(grid: &Sim) -> u64 {
    let jobs = grid.jobs.keys().filter_map(|&id| grid.ledger().job(id));
    jobs.flat_map(|job| &job.stages).map(|it| u64::from(it.committed + it.proven + it.stored)).sum()
}
