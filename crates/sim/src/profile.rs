//! The Tidewater job on a whole fleet, with and without checks, liars and churn.

use std::time::Duration;

use assay_dataflow::{Cover, Edge, Extra, JobId};
use assay_ledger::{AuditPolicy, Progress};
use assay_tidewater::{
    Params,
    plan::{self, Fleet, Overrides},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rand_distr::{Distribution, LogNormal};
use serde::Serialize;

use crate::{Conduct, JobModel, Machine, NodeIndex, Sample, Sim, Spread, StageModel, Timing, Wire};

/// A wider lie is nearly sure to fail its spot check, and a narrower one does less harm.
const WORST_LIE: Spread = Spread::Pieces(63);
/// Two bits.
const INPUT_BYTES_PER_BASE: f64 = 0.25;
/// A timeline has about this many lines for as long as the floor.
const SAMPLES_PER_FLOOR: f64 = 16.0;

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
    /// How many times over the notaries sent the job's input.
    pub input_sent_times: f64,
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
                chunk: millis(400),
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

    /// The `pilot` benchmark: a young grid, in which the workers' uplinks are scarce.
    pub fn pilot() -> Self {
        Self { workers: 60, link_spread: 0.5, ..Self::home(1, 1, 330.0) }.planned(6e9, Overrides::default())
    }

    /// The `miniature` benchmark: the full-size job's proportions, in which the notaries' link is scarce.
    pub fn miniature() -> Self {
        Self {
            workers: 125,
            worker: Machine { cores: 1, ..Machine::HOME },
            link_spread: 0.5,
            notary: Machine { cores: 4, down_mbit: 50.0 / 3.0, up_mbit: 50.0 / 3.0 },
            ..Self::home(1, 1, 215.0)
        }
        .planned(4e9, Overrides::default())
    }

    /// Forty equal, honest workers whose uplinks are full for minutes.
    pub fn forty() -> Self {
        Self {
            workers: 40,
            worker: Machine { cores: 1, down_mbit: 10.0, up_mbit: 1.0 },
            notary: Machine::NOTARY,
            ..Self::home(1, 1, f64::INFINITY).calm()
        }
        .planned(3e9, Overrides::default())
    }

    /// A terabyte of FASTQ on 160 workers, of whom four lie and about eight are replaced.
    pub fn terabyte() -> Self {
        let home = Self::home(1, 1, f64::INFINITY);
        let millis = Duration::from_millis;
        Self {
            timing: Timing { tick: millis(100), chunk: millis(200), round_trip: millis(80), ..home.timing },
            workers: 160,
            worker: Machine { cores: 1, ..Machine::HOME },
            notaries: 32,
            notary: Machine { cores: 2, ..Machine::NOTARY },
            churn_per_hour: 0.1,
            ..home
        }
        .planned(480e9, Overrides::default())
    }

    /// The same fleet with a job of this many bases, as wide as the real planner would make it.
    pub fn planned(self, bases: f64, overrides: Overrides) -> Self {
        let fleet = Fleet { workers: self.workers as u32, cores: self.workers as u32 * self.worker.cores };
        let draft = plan::draft(Params::default(), bases as u64, fleet, overrides);
        let parts = (bases * INPUT_BYTES_PER_BASE / draft.part_bytes as f64).ceil() as u32;
        let part_bytes = (bases * INPUT_BYTES_PER_BASE) as u64 / u64::from(parts);
        let pipeline = plan::finish(&draft.pipeline, overrides, &vec![part_bytes; parts as usize]);
        let [mappers, reducers, graph_tasks] = [0, 1, 2].map(|stage| pipeline.stage(stage).tasks);
        Self { job: JobModel { parts, ..tidewater_job(bases, mappers, reducers, graph_tasks) }, ..self }
    }

    /// The size of the job.
    pub fn bases(&self) -> f64 {
        self.job.input_bytes as f64 / INPUT_BYTES_PER_BASE
    }

    /// What the links allow: the input or the shuffle, whichever takes longer, and then the result.
    pub fn floor_seconds(&self) -> f64 {
        let mean_luck = (self.link_spread.powi(2) / 2.0).exp();
        let uplinks = self.workers as f64 * self.worker.up_bytes_per_s() * mean_luck;
        let notaries = self.notaries as f64 * self.notary.up_bytes_per_s();
        let result = self.job.stages[2].extra.as_ref().map_or(0, |(_, bytes)| *bytes);
        (self.job.input_bytes as f64 / notaries).max(self.job.stages[0].forward_bytes as f64 / uplinks)
            + result as f64 / notaries.min(uplinks)
    }

    /// How many pieces cross the shuffle.
    pub fn pieces(&self) -> u64 {
        u64::from(self.job.stages[0].tasks) * u64::from(self.job.stages[1].tasks)
    }

    /// The same job on the same fleet, with no checks, liars or churn.
    pub fn unchecked(&self) -> Self {
        let job = self.job.clone().with_cover(Cover::FullAudit(0)).with_audit_rate(0.0);
        Self { job, ..self.calm() }
    }

    /// The same job on the same fleet, with no liars or churn.
    pub fn calm(&self) -> Self {
        Self { churn_per_hour: 0.0, liars: Liars::Listed(Vec::new()), ..self.clone() }
    }

    /// Simulates the job to its end.
    pub fn run(&self, seed: u64) -> Run {
        self.watch(seed, |_| {})
    }

    /// Like [`run`](Self::run), and shows how the job stands at regular intervals.
    pub fn watch(&self, seed: u64, mut show: impl FnMut(Sample)) -> Run {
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
        let (interval, mut sampled) =
            (self.floor_seconds() / SAMPLES_PER_FLOOR, (0.0, grid.totals().clone()));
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
            if seconds >= sampled.0 + interval || grid.job(job).ending.is_some() {
                show(Sample::take(&grid, job, seconds, seconds - sampled.0, &sampled.1));
                sampled = (seconds, grid.totals().clone());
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
            input_sent_times: totals.input_bytes_from_notaries as f64 / self.job.input_bytes as f64,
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
    JobModel {
        input_bytes: bytes(INPUT_BYTES_PER_BASE),
        parts: mappers,
        stages,
        audits: AuditPolicy::Weighted,
    }
}
