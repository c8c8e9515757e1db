//! The Tidewater job on a whole fleet, with and without checks, liars and churn.

use std::time::Duration;

use assay_dataflow::{Cover, Edge, Extra, JobId};
use assay_ledger::{AuditPolicy, Progress};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rand_distr::{Distribution, LogNormal};
use serde::Serialize;

use crate::{Conduct, JobModel, Machine, NodeIndex, Sim, Spread, StageModel, Timing, Wire};

/// A wider lie is nearly sure to fail its spot check, and a narrower one does less harm.
const WORST_LIE: Spread = Spread::Pieces(63);

#[derive(Clone, Debug)]
pub struct Profile {
    pub job: JobModel,
    pub timing: Timing,
    pub workers: usize,
    /// The median worker, and the spread of links about it: the deviation of their logarithm.
    pub worker: Machine,
    pub link_spread: f64,
    pub notaries: usize,
    pub notary: Machine,
    /// The share of the workers that is replaced in an hour, disks and all.
    pub churn_per_hour: f64,
    pub liars: Liars,
}

#[derive(Clone, Debug)]
pub enum Liars {
    /// These, among the workers.
    Listed(Vec<Conduct>),
    /// This many collude, and each lies in one task, in a stage drawn for it.
    EachOnce(usize),
    /// This many collude to delay the job: each lies only when the one before it has been convicted.
    InTurn(usize),
}

/// One simulated run.
#[derive(Clone, Debug, Serialize)]
pub struct Run {
    pub correct: bool,
    pub seconds: f64,
    /// When each stage had first committed all its tasks.
    pub stage_seconds: Vec<f64>,
    pub progress: Progress,
    pub lies: u64,
    pub convictions: usize,
    pub pieces_fetched: u64,
    pub bytes_between_workers: u64,
    pub bytes_relayed: u64,
    pub bytes_from_notaries: u64,
    pub bytes_to_notaries: u64,
    pub cpu_seconds: f64,
    /// Kernel time spent on making outputs again, over that of running each task once.
    pub redone_for_churn: f64,
    pub redone_for_lies: f64,
    pub messages_to_coordinators: u64,
    pub log_bytes: u64,
    /// In real time: the longest that one conviction held up the ledger.
    pub longest_conviction_ms: f64,
}

impl Profile {
    /// The target job, `scale` times over: 20 TB of FASTQ, 25,000 workers, 400,000 tasks and 4 million pieces.
    pub fn tidewater(scale: u32) -> Self {
        let width = 2000 * scale.isqrt();
        let millis = Duration::from_millis;
        Self {
            job: tidewater_job(20e12 / 2.1 * f64::from(scale), width, width, 394_000 * scale),
            timing: Timing {
                tick: millis(500),
                beat: millis(2500),
                round_trip: millis(60),
                relayed_share: 0.2,
                wire: Some(Wire::MEASURED),
            },
            workers: 25_000 * scale as usize,
            worker: Machine::HOME,
            link_spread: 0.5,
            notaries: 10 * scale as usize,
            notary: Machine::NOTARY,
            churn_per_hour: 0.1,
            liars: Liars::EachOnce(500 * scale as usize),
        }
    }

    /// The set-up of the `home` benchmark, to hold the simulation against real processes.
    pub fn home(mappers: u32, reducers: u32, unchecked_seconds: f64) -> Self {
        let once = |stage| Conduct::LiesOnce(stage, Spread::Pieces(1));
        Self {
            job: tidewater_job(1e9, mappers, reducers, reducers),
            timing: Timing {
                round_trip: Duration::from_millis(2),
                wire: Some(Wire::MEASURED),
                ..Timing::default()
            },
            workers: 200,
            worker: Machine { cores: 1, down_mbit: 10.0, up_mbit: 2.0 },
            link_spread: 0.0,
            notaries: 3,
            notary: Machine { cores: 4, down_mbit: 200.0 / 3.0, up_mbit: 200.0 / 3.0 },
            churn_per_hour: 0.2 * 3600.0 / unchecked_seconds,
            liars: Liars::Listed(vec![Conduct::Lies(1.0, Spread::Pieces(1)), once(0), once(1), once(2)]),
        }
    }

    /// The time that each stage's bytes need, unchecked, on all of the fleet's or the notaries' links, added up.
    pub fn floor_seconds(&self) -> f64 {
        let seconds = |bytes: u64, mbit: f64, links: usize| bytes as f64 * 8e-6 / mbit / links as f64;
        let shards = self.job.stages[2].extra.as_ref().map_or(0, |(_, bytes)| *bytes);
        seconds(self.job.input_bytes, self.notary.up_mbit, self.notaries)
            + seconds(self.job.stages[0].forward_bytes, self.worker.up_mbit, self.workers)
            + seconds(shards, self.notary.down_mbit, self.notaries)
    }

    /// How many pieces cross the shuffle.
    pub fn pieces(&self) -> u64 {
        u64::from(self.job.stages[0].tasks) * u64::from(self.job.stages[1].tasks)
    }

    /// The same job on the same fleet, with no checks, liars or churn.
    pub fn unchecked(&self) -> Self {
        let job = self.job.clone().with_cover(Cover::FullAudit(0)).with_audit_rate(0.0);
        Self { job, churn_per_hour: 0.0, liars: Liars::Listed(Vec::new()), ..self.clone() }
    }

    pub fn run(&self, seed: u64) -> Run {
        let (mut grid, dice) = (Sim::new(seed, self.timing), &mut StdRng::seed_from_u64(seed));
        (0..self.notaries).for_each(|_| _ = grid.add_notary(self.notary));
        let mut conducts = self.liars.conducts(dice);
        conducts.resize(self.workers, Conduct::Honest);
        conducts.shuffle(dice);
        let mut workers: Vec<_> =
            conducts.into_iter().map(|conduct| grid.add_worker(self.machine(dice), conduct)).collect();
        let mut sleepers: Vec<_> =
            workers.iter().copied().filter(|&who| grid.nodes[who].conduct == Conduct::Vouches).collect();
        grid.step();

        let (job, began) = (grid.submit(self.job.clone()), grid.now());
        let (mut replaced, mut stage_seconds, mut awake) = (0.0, Vec::new(), None);
        while grid.job(job).ending.is_none() {
            grid.step();
            let seconds = (grid.now() - began).as_secs_f64();
            while replaced + 1.0 <= self.churn_per_hour * self.workers as f64 * seconds / 3600.0 {
                let seat = dice.random_range(0..workers.len());
                grid.kill(workers[seat], true);
                workers[seat] = grid.add_worker(self.machine(dice), Conduct::Honest);
                replaced += 1.0;
            }
            if matches!(self.liars, Liars::InTurn(_)) && awake.is_none_or(|who| is_spent(&grid, who)) {
                awake = wake_next(&mut grid, &mut sleepers, awake);
            }

            let next = stage_seconds.len();
            if grid
                .job(job)
                .stages
                .get(next)
                .is_some_and(|counts| counts.committed == self.job.stages[next].tasks)
            {
                stage_seconds.push(seconds);
            }
        }
        self.measure(&grid, job, (grid.now() - began).as_secs_f64(), stage_seconds)
    }

    fn machine(&self, dice: &mut StdRng) -> Machine {
        let luck = LogNormal::new(0.0, self.link_spread).expect("the spread is finite").sample(dice);
        Machine {
            down_mbit: self.worker.down_mbit * luck,
            up_mbit: self.worker.up_mbit * luck,
            ..self.worker
        }
    }

    fn measure(&self, grid: &Sim, id: JobId, seconds: f64, stage_seconds: Vec<f64>) -> Run {
        let (job, totals) = (grid.job(id), grid.totals());
        let once: f64 = self.job.stages.iter().map(|stage| stage.run_cpu_s).sum();
        let stages = self.job.stages.iter().zip(&job.stages);
        let for_lies: f64 = stages
            .map(|(of, counts)| of.run_cpu_s * f64::from(counts.recomputed) / f64::from(of.tasks))
            .sum();
        Run {
            correct: grid.is_right(id),
            seconds,
            stage_seconds,
            progress: job.progress,
            lies: totals.lies,
            convictions: grid.ledger().convictions().len(),
            pieces_fetched: totals.pieces_fetched,
            bytes_between_workers: totals.bytes_between_workers,
            bytes_relayed: totals.bytes_relayed,
            bytes_from_notaries: totals.bytes_from_notaries,
            bytes_to_notaries: totals.bytes_to_notaries,
            cpu_seconds: totals.cpu_s,
            redone_for_churn: (totals.making_cpu_s - once - for_lies).max(0.0) / once,
            redone_for_lies: for_lies / once,
            messages_to_coordinators: totals.messages_to_coordinators,
            log_bytes: totals.log_bytes,
            longest_conviction_ms: grid.leader.longest_conviction.as_secs_f64() * 1e3,
        }
    }
}

impl Liars {
    fn conducts(&self, dice: &mut StdRng) -> Vec<Conduct> {
        match self {
            Self::Listed(conducts) => conducts.clone(),
            Self::EachOnce(count) => {
                (0..*count).map(|_| Conduct::LiesOnce(dice.random_range(0..3), WORST_LIE)).collect()
            }
            Self::InTurn(count) => vec![Conduct::Vouches; *count],
        }
    }
}

/// A liar whose turn it is has had it once it is gone, or while it has no work to spoil.
fn is_spent(grid: &Sim, who: NodeIndex) -> bool {
    let node = &grid.nodes[who];
    !node.is_up || (!node.has_lied && node.attempts.is_empty())
}

/// Wakes the liar that can do the most harm now: the one with work in the earliest stage.
fn wake_next(grid: &mut Sim, sleepers: &mut Vec<NodeIndex>, last: Option<NodeIndex>) -> Option<NodeIndex> {
    if let Some(last) = last.filter(|&last| grid.nodes[last].is_up) {
        grid.set_conduct(last, Conduct::Vouches);
        sleepers.push(last);
    }
    let earliest = |at: usize| {
        let running = grid.nodes[sleepers[at]].attempts.values().filter(|attempt| attempt.report.is_none());
        Some((running.map(|attempt| attempt.assignment.task.stage).min()?, at))
    };
    let who = sleepers.swap_remove((0..sleepers.len()).filter_map(earliest).min()?.1);
    grid.set_conduct(who, Conduct::Lies(1.0, WORST_LIE));
    Some(who)
}

/// The four stages over this many bases. Bytes for each base are those of the `home` benchmark's reads; times are
/// about twice those of a server's core.
pub fn tidewater_job(bases: f64, mappers: u32, reducers: u32, graph_tasks: u32) -> JobModel {
    let bytes = |per_base: f64| (per_base * bases) as u64;
    let stage = |name, tasks, edge, cover, forward: f64, run_ns: f64| StageModel {
        name,
        tasks,
        edge,
        cover,
        forward_bytes: bytes(forward),
        extra: None,
        run_cpu_s: run_ns * 1e-9 * bases,
        seal_cpu_s: 0.0,
    };
    let sealed = |extra, per_base, seal_ns: f64, stage| StageModel {
        extra: Some((extra, bytes(per_base))),
        seal_cpu_s: seal_ns * 1e-9 * bases,
        ..stage
    };
    let digests = |tasks, of: StageModel| StageModel { forward_bytes: u64::from(tasks) * 1000, ..of };
    let shard = Extra::File("graph/{}".into());
    let mut stages = vec![
        stage("count", mappers, Edge::FanIn, Cover::NextSeal, 0.67, 10.0),
        sealed(
            Extra::Witness,
            0.056,
            3.0,
            stage("shuffle", reducers, Edge::AllToAll, Cover::Seal, 0.04, 20.0),
        ),
        sealed(
            shard,
            0.043,
            1.0,
            digests(graph_tasks, stage("graph", graph_tasks, Edge::FanOut, Cover::Seal, 0.0, 3.0)),
        ),
    ];
    let folders = graph_tasks.div_ceil(200);
    if folders > 1 {
        stages.push(digests(folders, stage("summarize", folders, Edge::FanIn, Cover::NotaryRun, 0.0, 0.0)));
    }
    let last = stage("summarize", 1, Edge::FanIn, Cover::NotaryRun, 0.0, 0.0);
    stages.push(StageModel { extra: Some((Extra::Root, 32)), ..last });
    JobModel { input_bytes: bytes(0.25), parts: mappers, stages, audits: AuditPolicy::Weighted }
}
