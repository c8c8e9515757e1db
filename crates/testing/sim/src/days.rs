//! The ordinary days of a young volunteer project: jobs that queue, a crowd that comes, PCs that reboot, uneven data, and small disks.
//!
//! Each [`Situation`] is measured against a control on the same fleet. The sizes are those of the trials on real processes
//! in `journal/runs/ordinary-days.md`.

use std::time::Duration;

use assay_dataflow::JobId;
use assay_tidewater::plan::Overrides;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{Behaviour, EtaErrors, MachineModel, NodeIndex, Sim, profile::Profile};

/// No day lasts longer, in virtual time.
const DAY: Duration = Duration::from_secs(24 * 3600);

/// A fleet, its jobs, and what happens to it.
#[derive(Clone, Debug)]
pub struct Day {
    /// The fleet, and the job.
    pub profile: Profile,
    /// How many times one submitter runs that job.
    pub jobs: usize,
    /// Each is submitted when the last has ended, and not all at once.
    pub is_in_turn: bool,
    /// So many more workers join once the first job's mappers have run.
    pub crowd: usize,
    /// Each PC is killed after this long on average, and is back with its disk after the second time.
    pub reboots: Option<[Duration; 2]>,
    /// Each PC is killed for good after this long on average, and another joins.
    pub lifetime: Option<Duration>,
}

/// What a day came to.
#[derive(Clone, Debug)]
pub struct DayReport {
    /// When each job ended, in seconds.
    pub ends: Vec<f64>,
    /// When the first job's mappers had all run.
    pub mapped: f64,
    /// Payload that notaries sent to workers.
    pub bytes_from_notaries: u64,
    /// Outputs that were made again, in all jobs.
    pub regenerated: u64,
    /// Tasks that notaries ran.
    pub notary_runs: u64,
    /// How good the last job's ETAs were, from when it was submitted.
    pub eta_errors: EtaErrors,
}

impl Day {
    /// One job of so many bases, on so many honest workers with one core and a line of 3/0.6 Mbit/s.
    pub fn calm(workers: usize, bases: f64) -> Self {
        let like = Profile::pilot().calm();
        let worker = like.worker.with_links_times(0.3);
        let notary = MachineModel { cores: 2, ..MachineModel::NOTARY };
        let profile = Profile { workers, worker, notary, link_spread: 0.0, ..like };
        Self::of(profile.planned(bases, Overrides::default()))
    }

    /// One job of this profile.
    pub fn of(profile: Profile) -> Self {
        Self { profile, jobs: 1, is_in_turn: false, crowd: 0, reboots: None, lifetime: None }
    }

    /// Simulates it until every job has ended. Panics unless all are right.
    pub fn run(&self, seed: u64) -> DayReport {
        let mut fleet = Fleet::new(self, seed);
        let mut jobs: Vec<JobId> = Vec::new();
        let mut ends = vec![None; self.jobs];
        let (mut mapped, mut submitted, mut etas) = (None, 0.0, Vec::<(f64, Option<u64>)>::new());
        while ends.contains(&None) {
            while jobs.len() < self.jobs && !(self.is_in_turn && ends[..jobs.len()].contains(&None)) {
                jobs.push(fleet.grid.submit(self.profile.job.clone()));
                (submitted, etas) = (fleet.grid.now().as_secs_f64(), Vec::new());
            }
            fleet.step();
            let now = fleet.grid.now();
            assert!(now < DAY, "seed {seed}: a job is stuck");
            for (&job, end) in jobs.iter().zip(&mut ends).filter(|(_, end)| end.is_none()) {
                *end = fleet.grid.job(job).ending.as_ref().map(|_| now.as_secs_f64());
            }
            let age = now.as_secs_f64() - submitted;
            if etas.last().is_none_or(|&(at, _)| age >= at + 1.0) {
                let last = fleet.grid.activity().jobs.remove(&jobs[jobs.len() - 1]);
                etas.push((age, last.and_then(|job| job.forecast?.eta_s)));
            }
            let first = fleet.grid.job(jobs[0]);
            if mapped.is_none() && first.counts(0).committed == first.pipeline.stage(0).tasks {
                mapped = Some(now.as_secs_f64());
                (0..self.crowd).for_each(|_| fleet.join());
            }
        }
        assert!(jobs.iter().all(|&job| fleet.grid.is_right(job)), "seed {seed}: a job is wrong");
        let progress = || jobs.iter().map(|&job| fleet.grid.job(job).progress);
        DayReport {
            eta_errors: EtaErrors::of(&etas, ends[self.jobs - 1].unwrap_or_default() - submitted),
            ends: ends.into_iter().flatten().collect(),
            mapped: mapped.unwrap_or_default(),
            bytes_from_notaries: fleet.grid.totals().bytes_from_notaries,
            regenerated: progress().map(|it| it.regenerated).sum(),
            notary_runs: progress().map(|it| it.notary_runs).sum(),
        }
    }
}

impl DayReport {
    /// When the last job ended.
    pub fn last(&self) -> f64 {
        self.ends.iter().copied().fold(0.0, f64::max)
    }

    /// When the jobs ended, on average.
    pub fn mean(&self) -> f64 {
        self.ends.iter().sum::<f64>() / self.ends.len() as f64
    }
}

/// The workers of a day that is under way.
struct Fleet<'a> {
    day: &'a Day,
    seed: u64,
    grid: Sim,
    rng: StdRng,
    joined: u64,
    /// Each PC, and when it is back if it is rebooting.
    workers: Vec<(NodeIndex, Option<Duration>)>,
}

impl<'a> Fleet<'a> {
    fn new(day: &'a Day, seed: u64) -> Self {
        let mut grid = Sim::new(seed, day.profile.timing);
        (0..day.profile.notaries).for_each(|_| _ = grid.add_notary(day.profile.notary));
        let mut fleet =
            Self { day, seed, grid, rng: StdRng::seed_from_u64(seed), joined: 0, workers: Vec::new() };
        (0..day.profile.workers).for_each(|_| fleet.join());
        fleet.grid.step();
        fleet
    }

    fn join(&mut self) {
        let machine = self.day.profile.machine(self.seed, self.joined);
        self.workers.push((self.grid.add_worker(machine, Behaviour::Honest), None));
        self.joined += 1;
    }

    fn step(&mut self) {
        self.grid.step();
        for at in (0..self.workers.len()).rev() {
            let (who, back_at) = self.workers[at];
            if back_at.is_some_and(|due| due <= self.grid.now()) {
                self.grid.restart(who);
                self.workers[at].1 = None;
            } else if self.day.lifetime.is_some_and(|mean| self.happens(mean)) {
                self.grid.kill(who, true);
                self.workers.remove(at);
                self.join();
            } else if let (None, Some([mean, down])) = (back_at, self.day.reboots)
                && self.happens(mean)
            {
                self.grid.kill(who, false);
                self.workers[at].1 = Some(self.grid.now() + down);
            }
        }
    }

    fn happens(&mut self, every: Duration) -> bool {
        self.rng.random_bool(self.day.profile.timing.tick.div_duration_f64(every))
    }
}

/// A kind of day, and the figure by which it is judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Situation {
    /// Ten jobs are queued: their mean wait, over that of running them in turn.
    Queue,
    /// The same while each PC lasts five times as long as a job.
    QueueWithChurn,
    /// The fleet grows ninefold after the mapping: how many times as fast the rest is.
    Crowd,
    /// Each PC reboots three times in a job, for a fortieth of it: the bytes that notaries send, over a calm day's.
    Reboots,
    /// Half of the reads fall into one bucket: the time, over that of even buckets.
    HotBucket,
    /// Each PC lasts as long as a job: the time, over a calm day's.
    Churn,
    /// The disks together hold so many hundredths of the mappers' outputs: the time, over that with ample disks.
    Disks(u64),
}

impl Situation {
    /// Every situation.
    pub const ALL: [Self; 9] = [
        Self::Queue,
        Self::QueueWithChurn,
        Self::Crowd,
        Self::Reboots,
        Self::HotBucket,
        Self::Churn,
        Self::Disks(100),
        Self::Disks(50),
        Self::Disks(20),
    ];

    /// Simulates the day and its control, on a fleet with `scale` times the workers and the reads. Returns the figure too.
    pub fn run(self, scale: usize, seed: u64) -> (f64, DayReport, DayReport) {
        let calm = |workers: usize, bases: f64| Day::calm(workers * scale, bases * scale as f64);
        let seconds = Duration::from_secs;
        let (day, control) = match self {
            Self::Queue | Self::QueueWithChurn => {
                let lifetime = (self == Self::QueueWithChurn).then_some(seconds(300));
                let queued = Day { jobs: 10, lifetime, ..calm(16, 1e8) };
                (queued.clone(), Day { is_in_turn: true, ..queued })
            }
            Self::Crowd => (Day { crowd: 32 * scale, ..calm(4, 2e8) }, calm(4, 2e8)),
            Self::Reboots => {
                (Day { reboots: Some([seconds(60), seconds(5)]), ..calm(16, 4e8) }, calm(16, 4e8))
            }
            Self::HotBucket => {
                let mut hot = calm(16, 4e8);
                hot.profile.job.hot_share = 0.5;
                (hot, calm(16, 4e8))
            }
            Self::Churn => (Day { lifetime: Some(seconds(200)), ..calm(16, 4e8) }, calm(16, 4e8)),
            Self::Disks(percent) => {
                let mut profile = calm(16, 4e8).profile;
                let (bases, shuffle_bytes) = (profile.bases(), profile.job.stages[0].forward_bytes);
                profile.worker.disk_bytes = shuffle_bytes * percent / 100 / profile.workers as u64;
                (Day::of(profile.planned(bases, Overrides::default())), calm(16, 4e8))
            }
        };
        let [day, control] = [day, control].map(|it| it.run(seed));
        let figure = match self {
            Self::Crowd => (control.last() - control.mapped) / (day.last() - day.mapped),
            Self::Reboots => day.bytes_from_notaries as f64 / control.bytes_from_notaries as f64,
            _ => day.mean() / control.mean(),
        };
        (figure, day, control)
    }
}
