//! A search for ways in which hostile workers can hold up a job.
//!
//! It is a small evolutionary search. It draws random [`Strategy`]s, keeps those that delay a job most, and changes them at
//! random. Every job must end with the right result within [`Trial::bound`], and the simulation checks all other promises
//! as usual. The `stalls` example runs it for as long as one likes.

mod generate;

use std::{panic, time::Duration};

use assay_dataflow::ProofMethod;
use assay_protocol::Reach;
use assay_scheduler::{GridSize, allowance};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    Behaviour, JobModel, MachineModel, Sim, Timing, deadlocks::later_shuffle_pipeline,
    profile::tidewater_job, strategy::Strategy,
};

/// So many of the worst trials are kept, to be changed.
const POPULATION: usize = 8;
/// One trial in so many is drawn afresh, so that the search does not stay with its first success.
const FRESH_ONE_IN: u32 = 4;
const NOTARIES: u32 = 3;

/// An honest fleet, and a job for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// A few friends, of whom the attackers are a large share.
    Small,
    /// A hundred workers, and stages with far fewer and far more tasks than that.
    Uneven,
    /// No stage has a seal.
    Audited,
    /// The uplinks are full.
    SlowLines,
    /// A user's sealed pipeline, with tasks of a minute.
    Computing,
    /// No two honest workers can connect to each other.
    Unreachable,
    /// The shuffle is twice as large as the disks, so it runs in passes.
    Passes,
    /// Two honest PCs of eight keep their sessions, and move no pieces once half of the mappers have run.
    Firewalled,
    /// Three PCs cannot connect to each other, and their shuffle is far larger than the input by which passing through is capped.
    Sweep,
    /// The second stage feeds the shuffle, on tight disks, and a worker has left before.
    LaterShuffle,
}

impl Scenario {
    /// Every scenario.
    pub const ALL: [Self; 10] = [
        Self::Small,
        Self::Uneven,
        Self::Audited,
        Self::SlowLines,
        Self::Computing,
        Self::Unreachable,
        Self::Passes,
        Self::Firewalled,
        Self::Sweep,
        Self::LaterShuffle,
    ];

    /// How many honest workers there are, what each is like, and the job.
    fn parts(self) -> (u32, MachineModel, JobModel) {
        let home = MachineModel { cores: 1, ..MachineModel::HOME };
        let audited = ProofMethod::FullAudit(generate::ACCOUNTS_MAX);
        match self {
            Self::Small => (6, home, tidewater_job(1e7, 6, 4, 12)),
            Self::Uneven => (100, home, tidewater_job(2e6, 16, 3, 800)),
            Self::Audited => (12, home, tidewater_job(1e7, 6, 4, 8).with_proof_method(audited)),
            Self::SlowLines => (30, home.with_links_times(0.05), tidewater_job(1e8, 30, 20, 40)),
            Self::Computing => {
                let job = tidewater_job(1e7, 20, 20, 20).with_tasks_of(60, 0..3);
                (20, home, JobModel { has_user_seals: true, ..job })
            }
            Self::Passes => {
                (8, MachineModel { disk_bytes: 4_000_000, ..home }, tidewater_job(1e8, 40, 60, 60))
            }
            Self::Firewalled => (8, home, tidewater_job(2e8, 32, 32, 32)),
            Self::Sweep => {
                let mut job = tidewater_job(1e6, 12, 12, 12);
                job.stages[0].forward_bytes = 240_000_000;
                (3, MachineModel { reach: Reach::Hard, ..home }, job)
            }
            Self::LaterShuffle => (
                8,
                MachineModel { disk_bytes: 12_000_000, ..home },
                later_shuffle_pipeline(20_000_000, 4).with_proof_method(audited),
            ),
            Self::Unreachable => {
                (5, MachineModel { reach: Reach::Hard, ..home }, tidewater_job(1e7, 6, 4, 12))
            }
        }
    }
}

/// One job against one strategy. It replays exactly.
#[derive(Clone, Debug, PartialEq)]
pub struct Trial {
    /// The honest side.
    pub scenario: Scenario,
    /// Decides the scheduler's draws, and so which tasks the attackers get.
    pub seed: u64,
    /// The hostile side.
    pub strategy: Strategy,
}

/// How a trial went.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// Whether the job had its right result within the bound, and no other promise was broken.
    pub is_kept: bool,
    /// How long it ran.
    pub took: Duration,
    /// How many attempts the backstop added. If there are any, the estimates were fooled.
    pub rescues: u32,
}

impl Trial {
    /// Runs the job until it ends, or has passed its bound.
    pub fn run(&self) -> Outcome {
        panic::catch_unwind(|| self.run_or_panic()).unwrap_or_default()
    }

    fn run_or_panic(&self) -> Outcome {
        let (workers, machine, model) = self.scenario.parts();
        let mut grid = Sim::new(self.seed, Timing { tick: Duration::from_millis(200), ..Timing::default() });
        (0..NOTARIES).for_each(|_| _ = grid.add_notary(MachineModel::NOTARY));
        let honest: Vec<_> = (0..workers).map(|_| grid.add_worker(machine, Behaviour::Honest)).collect();
        grid.add_adversary(&self.strategy, machine);
        grid.step();
        if self.scenario == Scenario::LaterShuffle {
            grid.rejoin(honest[0]);
        }
        let (job, began, bound) = (grid.submit(model), grid.now(), self.bound());
        while grid.job(job).ending.is_none() && grid.now() < began + bound {
            let is_half_mapped =
                2 * grid.job(job).counts(0).committed >= grid.job(job).pipeline.stage(0).tasks;
            if self.scenario == Scenario::Firewalled && is_half_mapped {
                honest[..2].iter().for_each(|&who| grid.set_behaviour(who, Behaviour::MovesNoPieces));
            }
            grid.play(job);
            grid.step();
        }
        Outcome { is_kept: grid.is_right(job), took: grid.now() - began, rescues: grid.totals().rescues }
    }

    /// The bound of `docs/threat-model.md`, in its strictest form: with nothing added for convictions, or for rescues that
    /// must take turns.
    pub fn bound(&self) -> Duration {
        let (accounts, _, model) = self.scenario.parts();
        let grid = GridSize { accounts, notary_cores: NOTARIES * MachineModel::NOTARY.cores, jobs: 1 };
        let (mut earlier, mut bound) = (Duration::ZERO, Duration::ZERO);
        for stage in 0..model.stages.len() as u8 {
            let own = allowance(&model.pipeline(), model.input_bytes, stage, grid);
            bound += 2 * (4 * own + 3 * earlier);
            earlier += own;
        }
        bound
    }

    /// The same trial without the rules that make no difference to `is_still_bad`.
    pub fn simplified(mut self, is_still_bad: impl Fn(Outcome) -> bool) -> Self {
        for at in (0..self.strategy.rules.len()).rev() {
            let mut shorter = self.clone();
            shorter.strategy.rules.remove(at);
            if is_still_bad(shorter.run()) {
                self = shorter;
            }
        }
        self
    }
}

/// Makes up to `trials` trials, and returns the worst: the first that broke a promise, or else the slowest.
pub fn search(scenario: Scenario, seed: u64, trials: u32) -> (Trial, Outcome) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut worst: Vec<(Trial, Outcome)> = Vec::new();
    for _ in 0..trials.max(1) {
        let trial = match worst.choose(rng) {
            Some((parent, _)) if !rng.random_ratio(1, FRESH_ONE_IN) => changed(parent.clone(), rng),
            _ => Trial { scenario, seed: rng.random_range(0..1000), strategy: generate::strategy(rng) },
        };
        let outcome = trial.run();
        if !outcome.is_kept {
            return (trial, outcome);
        }
        // A change that makes no difference takes its parent's place, or copies of one trial would crowd out the rest.
        worst.retain(|(_, other)| other.took != outcome.took);
        worst.push((trial, outcome));
        worst.sort_by_key(|(_, outcome)| std::cmp::Reverse(outcome.took));
        worst.truncate(POPULATION);
    }
    worst.swap_remove(0)
}

fn changed(mut trial: Trial, rng: &mut StdRng) -> Trial {
    if rng.random_ratio(1, 8) {
        trial.seed = rng.random_range(0..1000);
    }
    (0..rng.random_range(1..3)).for_each(|_| generate::mutate(&mut trial.strategy, rng));
    trial
}
