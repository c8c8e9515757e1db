//! Benchmark scenarios: the k-mer job on a whole fleet, with and without checks, liars and churn.

mod first_user;

use std::time::Duration;

use assay_dataflow::{Edge, Extra, ProofMethod};
use assay_ledger::AuditPolicy;
use assay_tidewater::{
    Params,
    plan::{self, FleetSize, InputSize, Overrides},
};

pub use crate::run::RunReport;
use crate::{
    Behaviour, JobModel, MachineModel, Spread, StageModel, Timing, WireOverhead, lines, roofline,
    sender::Sender,
};

/// A packed base takes two bits.
const INPUT_BYTES_PER_BASE: f64 = 0.25;
/// Nanoseconds of one core for each base of an upload, as measured on `natural` reads: the client's, to inflate, parse and
/// pack it, and a notary's, to tally and store it.
const READING_NS_PER_BASE: f64 = 2.0;
const NOTARY_NS_PER_BASE: f64 = 5.0;
/// Fitted to what tidewater's `idle_cores` example measures on four cores (`journal/idle-cores.md`).
const SERIAL_SHARES: [f64; 2] = [0.25, 0.15];
/// The planner's most digests for one summarizing task.
const SUMMARY_FAN_IN: u32 = 1024;
/// A worker's limit unless its owner sets another.
const DEFAULT_DISK_BYTES: u64 = 20_000_000_000;

/// A tenth of the homes have a symmetric NAT, and 3% pass no UDP.
const NATS_OF_HOMES: [u32; 2] = [10, 3];

/// A scenario: a job, a fleet, and the faults and attacks that they meet.
#[derive(Clone, Debug)]
pub struct Profile {
    /// The job to run.
    pub job: JobModel,
    /// What [`planned`](Self::planned) builds a job from.
    pub costs: Costs,
    /// The simulation's step, and the network's delays.
    pub timing: Timing,
    /// How many workers there are at any time, hostile ones included.
    pub workers: usize,
    /// The median worker.
    pub worker: MachineModel,
    /// How much workers' links vary about the median: the standard deviation of their logarithm.
    pub link_spread: f64,
    /// The percentages of symmetric NATs and of homes without UDP. `None` if no worker is behind a NAT.
    pub nats: Option<[u32; 2]>,
    /// How many notaries there are.
    pub notaries: usize,
    /// How many sites they are dealt to.
    pub sites: usize,
    /// Each notary's machine, with its share of its site's link.
    pub notary: MachineModel,
    /// The first notary's link carries this share of what it says.
    pub slow_notary: Option<f64>,
    /// Its cores have this share of the others' speed.
    pub slow_notary_cores: Option<f64>,
    /// The share of the workers that is replaced in an hour, disks and all.
    pub churn_per_hour: f64,
    /// Many of them may go at once.
    pub exodus: Option<Exodus>,
    /// A tenth of the lines are under a fifth of the median, a quarter halve in mid-job, and a tenth of the PCs sleep.
    pub has_failing_lines: bool,
    /// The hostile workers.
    pub liars: Liars,
    /// What they run on, if not on machines like everybody else's.
    pub hostile_machine: Option<MachineModel>,
    /// Hostile workers that have no work hang up and come back this often, to seem new.
    pub liars_rejoin_every: Option<Duration>,
    /// The client's cores, which read and pack the input.
    pub upload_cores: u32,
    /// Whether the upload is limited by the notaries' modelled links.
    pub is_upload_capped: bool,
    /// The least time that the upload takes, as over a submitter's slow line.
    pub upload_seconds_min: f64,
    /// How its parts follow each other.
    pub pace: Pace,
    /// The job, the fleet and the link stand for ones that are so many times as large. The client is that of the large job.
    pub scaled_down: u32,
    /// When its mappers may begin.
    pub start: Start,
    /// A job of 1 MB is submitted this many seconds after the large one.
    pub small_job_at: Option<f64>,
}

/// A share of the workers loses power at once.
#[derive(Clone, Copy, Debug)]
pub struct Exodus {
    /// From 0 to 1.
    pub share: f64,
    /// The seconds since the upload began.
    pub at_s: f64,
    /// They are back with their disks after so many seconds, if ever.
    pub for_s: Option<f64>,
}

/// How an upload's parts follow each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Evenly, as fast as the link and the cores allow.
    Even,
    /// As the client's real window admits them.
    Windowed {
        /// How many notaries share the link at full size.
        notaries: usize,
    },
}

/// When a job's mappers may begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// During the upload, whose size is known.
    AsForFiles,
    /// During the upload, whose size has to be guessed. The job should have several parts for each mapper.
    AsForPipes,
    /// The same, for pipes whose size was rightly declared.
    AsDeclared,
    /// Once the job is acknowledged.
    AfterUpload,
}

/// The hostile workers.
#[derive(Clone, Debug)]
pub enum Liars {
    /// One worker for each of these behaviours.
    Listed(Vec<Behaviour>),
    /// This many collude, and each lies in one task, in a stage drawn for it.
    EachOnce(usize),
    /// This many collude to delay the job: each lies only when the one before it has been convicted.
    InTurn(usize),
}

impl Profile {
    /// The target job, `scale` times over: 20 TB of FASTQ, 25,000 workers, 400,000 tasks and 16 million pieces.
    pub fn tidewater(scale: u32) -> Self {
        let millis = Duration::from_millis;
        Self {
            costs: Costs::FULL_SIZE,
            timing: Timing {
                tick: millis(500),
                review: Duration::ZERO,
                heartbeat: millis(2500),
                chunk: millis(400),
                round_trip: millis(60),
                wire: Some(WireOverhead::MEASURED),
            },
            workers: 25_000 * scale as usize,
            worker: MachineModel { disk_bytes: DEFAULT_DISK_BYTES, ..MachineModel::HOME },
            link_spread: 0.5,
            nats: Some(NATS_OF_HOMES),
            hostile_machine: Some(MachineModel {
                disk_bytes: DEFAULT_DISK_BYTES,
                ..MachineModel::HOME.with_links_times(2.0)
            }),
            notaries: 10 * scale as usize,
            notary: MachineModel::NOTARY,
            churn_per_hour: 0.1,
            liars: Liars::EachOnce(500 * scale as usize),
            upload_cores: 16 * scale,
            is_upload_capped: true,
            ..Self::home(1, 1, f64::INFINITY)
        }
        .planned(20e12 / 2.1 * f64::from(scale), Overrides::default())
    }

    /// The same with this many sites, each with the notaries, the link and the uploading machines that it has now.
    pub fn at_sites(self, sites: usize) -> Self {
        Self {
            sites,
            notaries: self.notaries * sites,
            upload_cores: self.upload_cores * sites as u32,
            ..self
        }
    }

    /// A tenth of the target job on a tenth of the fleet. Its tasks are as large, and it is simulated in seconds.
    pub fn tenth() -> Self {
        let (full, width) = (Self::tidewater(1), Some(400));
        let bases = full.bases() / 10.0;
        let notary = MachineModel { cores: 8, ..full.notary.with_links_times(1.0 / 3.0) };
        Self { workers: 2500, notaries: 3, notary, liars: Liars::EachOnce(50), ..full }
            .planned(bases, Overrides { mappers: width, reducers: width, graph_tasks: None })
    }

    /// The target job's shape with no seals, and seven auditors for each task. It is one so-manyth of the job, the fleet and the operator's
    /// 10 Gbit/s, with tasks as large.
    pub fn audited(one_in: u32) -> Self {
        let (full, width) = (Self::tidewater(1), Some(4000 / one_in));
        let mbit = 10_000.0 / f64::from(one_in) / 2.0;
        let mut profile = Self {
            workers: full.workers / one_in as usize,
            notaries: 2,
            notary: MachineModel { down_mbit: mbit, up_mbit: mbit, ..full.notary },
            liars: Liars::EachOnce(500usize.div_ceil(one_in as usize)),
            costs: Costs { witness: 1e-6, ..full.costs },
            timing: Timing { tick: Duration::from_secs(1), chunk: Duration::from_secs(1), ..full.timing },
            start: Start::AfterUpload,
            ..full.clone()
        }
        .planned(
            full.bases() / f64::from(one_in),
            Overrides { mappers: width, reducers: width, graph_tasks: width },
        );
        profile.job.stages[..3].iter_mut().for_each(|stage| stage.proof_method = ProofMethod::FullAudit(7));
        Self { job: profile.job.with_audit_rate(0.0), ..profile }
    }

    /// The set-up of the `home` benchmark, to hold the simulation against real processes.
    pub fn home(mappers: u32, reducers: u32, unchecked_seconds: f64) -> Self {
        let once = |stage| Behaviour::LiesOnce(stage, Spread::Pieces(1));
        Self {
            job: job_at(Costs::SMALL, 1e9, [mappers, reducers, reducers], SUMMARY_FAN_IN),
            costs: Costs::SMALL,
            timing: Timing {
                round_trip: Duration::from_millis(2),
                wire: Some(WireOverhead::MEASURED),
                ..Timing::default()
            },
            workers: 200,
            worker: MachineModel {
                cores: 1,
                down_mbit: 10.0,
                up_mbit: 2.0,
                disk_bytes: DEFAULT_DISK_BYTES,
                ..MachineModel::HOME
            },
            link_spread: 0.0,
            nats: None,
            hostile_machine: None,
            notaries: 3,
            sites: 1,
            notary: MachineModel {
                cores: 4,
                down_mbit: 200.0 / 3.0,
                up_mbit: 200.0 / 3.0,
                ..MachineModel::NOTARY
            },
            churn_per_hour: 0.2 * 3600.0 / unchecked_seconds,
            liars: Liars::Listed(vec![Behaviour::Lies(1.0, Spread::Pieces(1)), once(0), once(1), once(2)]),
            slow_notary: None,
            slow_notary_cores: None,
            exodus: None,
            has_failing_lines: false,
            liars_rejoin_every: None,
            upload_cores: 4,
            is_upload_capped: false,
            upload_seconds_min: 0.0,
            pace: Pace::Even,
            scaled_down: 1,
            start: Start::AsForFiles,
            small_job_at: None,
        }
    }

    /// The `pilot` benchmark: a young grid, in which the workers' uplinks are scarce.
    pub fn pilot() -> Self {
        Self { workers: 60, link_spread: 0.5, ..Self::home(1, 1, 260.0) }.planned(6e9, Overrides::default())
    }

    /// The `homes` benchmark: 150 workers behind NATs, on lines with real delays, and servers with a link to spare.
    pub fn homes() -> Self {
        let like = Self::home(1, 1, 150.0);
        let (round_trip, wire) = (Duration::from_millis(80), Some(WireOverhead::IN_HOMES));
        Self {
            timing: Timing { round_trip, wire, ..like.timing },
            workers: 150,
            worker: MachineModel { cores: 4, ..like.worker },
            link_spread: 0.5,
            nats: Some(NATS_OF_HOMES),
            notary: MachineModel { cores: 4, ..MachineModel::NOTARY },
            ..like
        }
        .planned(5e9, Overrides::default())
    }

    /// The same with 400 workers on lines half as fast, and twice the reads.
    pub fn homes_400() -> Self {
        let homes = Self::homes();
        let (worker, churn_per_hour) = (homes.worker.with_links_times(0.5), homes.churn_per_hour * 0.75);
        Self { workers: 400, worker, churn_per_hour, ..homes }.planned(10e9, Overrides::default())
    }

    /// The `miniature` benchmark: the full-size job's proportions, in which the notaries' link is scarce.
    pub fn miniature() -> Self {
        Self {
            workers: 125,
            worker: MachineModel { cores: 1, ..MachineModel::HOME },
            link_spread: 0.5,
            notary: MachineModel {
                cores: 4,
                down_mbit: 50.0 / 3.0,
                up_mbit: 50.0 / 3.0,
                ..MachineModel::NOTARY
            },
            is_upload_capped: true,
            ..Self::home(1, 1, 215.0)
        }
        .planned(4e9, Overrides::default())
    }

    /// Forty equal, honest workers whose uplinks are full for minutes.
    pub fn saturated() -> Self {
        Self {
            workers: 40,
            worker: MachineModel {
                cores: 1,
                down_mbit: 10.0,
                up_mbit: 1.0,
                disk_bytes: DEFAULT_DISK_BYTES,
                ..MachineModel::HOME
            },
            notary: MachineModel::NOTARY,
            ..Self::home(1, 1, f64::INFINITY).calm()
        }
        .planned(3e9, Overrides::default())
    }

    /// A job of about a second, on 100 honest workers. Any fixed wait shows against it.
    pub fn second() -> Self {
        Self { workers: 100, worker: MachineModel { cores: 1, ..MachineModel::HOME }, ..Self::saturated() }
            .planned(1e8, Overrides::default())
    }

    /// A job of about ten minutes, on 100 honest workers with slow and uneven lines.
    pub fn ten_minutes() -> Self {
        let pilot = Self::pilot().calm();
        Self {
            timing: Timing {
                tick: Duration::from_millis(100),
                chunk: Duration::from_millis(250),
                ..pilot.timing
            },
            workers: 100,
            worker: pilot.worker.with_links_times(0.125),
            ..pilot
        }
        .planned(2e9, Overrides::default())
    }

    /// A job that is bound by CPU, on 100 honest workers with one core each. Its first two stages have 196 tasks of 280 s.
    pub fn computing() -> Self {
        let job = tidewater_job(1e9, 196, 196, 196).with_tasks_of(280, 0..2);
        Self { job: job.with_audit_rate(0.0), worker: Self::pilot().worker, ..Self::ten_minutes() }
    }

    /// A terabyte of FASTQ on 160 workers, of whom four lie and about eight are replaced.
    pub fn terabyte() -> Self {
        let home = Self::home(1, 1, f64::INFINITY);
        let millis = Duration::from_millis;
        Self {
            timing: Timing { tick: millis(100), chunk: millis(200), round_trip: millis(80), ..home.timing },
            costs: Costs::TERABYTE,
            workers: 160,
            upload_cores: 16,
            worker: MachineModel { cores: 1, disk_bytes: 5_500_000_000, ..MachineModel::HOME },
            notaries: 32,
            notary: MachineModel { cores: 2, ..MachineModel::NOTARY },
            churn_per_hour: 0.1,
            ..home
        }
        .planned(480e9, Overrides::default())
    }

    /// The same fleet with a job of this many bases, as wide as the real planner would make it.
    pub fn planned(self, bases: f64, overrides: Overrides) -> Self {
        let draft = plan::draft(Params::default(), bases as u64, self.fleet(), overrides);
        let parts = (bases * self.costs.unpacked() / draft.part_bytes as f64).ceil() as u32;
        let part_bytes = (bases * self.costs.unpacked()) as u64 / u64::from(parts);
        let pipeline = plan::finish(&draft.pipeline, overrides, &vec![part_bytes; parts as usize]);
        let widths = [0, 1, 2].map(|stage| pipeline.stage(stage).tasks);
        Self { job: JobModel { parts, ..job_at(self.costs, bases, widths, SUMMARY_FAN_IN) }, ..self }
    }

    fn fleet(&self) -> FleetSize {
        FleetSize {
            workers: self.workers as u32,
            cores: self.workers as u32 * self.worker.cores,
            disk_bytes: Some(self.worker.disk_bytes),
            lines_per_link: (self.notaries as f64 * self.notary.down_mbit / self.worker.up_mbit) as u32,
        }
    }

    /// The sizes of a split and of the whole input that the client names, once it has saved so many parts in so many seconds.
    /// `None` if it does not have the mappers begin yet.
    pub(crate) fn early_sizes(&self, seconds: f64, seconds_left: f64, saved_parts: u32) -> Option<[u64; 2]> {
        let (unpacked_bytes, [mappers, reducers]) =
            (self.job.unpacked_bytes(), [0, 1].map(|at| self.job.stages[at].tasks));
        let saved_bytes = unpacked_bytes / u64::from(self.job.parts) * u64::from(saved_parts);
        match self.start {
            Start::AfterUpload => None,
            Start::AsForFiles => {
                let notaries = self.notaries as f64 * self.notary.up_bytes_per_s();
                let uplinks = self.workers as f64 * self.worker.up_bytes_per_s();
                (seconds_left <= plan::head_start_s(self.job.input_bytes, notaries, uplinks))
                    .then_some([unpacked_bytes / u64::from(mappers), unpacked_bytes])
            }
            Start::AsForPipes | Start::AsDeclared => {
                let elapsed =
                    Some(Duration::from_secs_f64(seconds)).filter(|&it| it >= plan::PIPE_WATCHED_FOR)?;
                let (times, params, small) = (self.scaled_down, Params::default(), self.fleet());
                let fleet = FleetSize {
                    workers: small.workers * times,
                    cores: small.cores * times,
                    lines_per_link: small.lines_per_link * times,
                    ..small
                };
                let widths = Overrides { reducers: Some(reducers * times), ..Overrides::default() };
                let tallied = plan::draft_for_pipes(params, fleet, widths);
                let (saved_bytes, bases) =
                    (saved_bytes * u64::from(times), 4 * unpacked_bytes * u64::from(times));
                let size = match self.start {
                    Start::AsDeclared => InputSize::Declared { bases, saved_bytes },
                    _ => InputSize::of_pipes(saved_bytes, elapsed),
                };
                let plan = plan::early(&tallied, params, fleet, widths, size)?;
                Some([plan.split_bytes, plan.expected_bytes / u64::from(times)])
            }
        }
    }

    /// The size of the job.
    pub fn bases(&self) -> f64 {
        self.job.input_bytes as f64 / self.costs.input
    }

    /// The machine of the worker with this number.
    pub fn machine(&self, seed: u64, worker: u64) -> MachineModel {
        let slow_percent = if self.has_failing_lines { 10 } else { 0 };
        let reach =
            self.nats.map_or(self.worker.reach, |[hard, no_udp]| lines::reach(seed, worker, hard, no_udp));
        MachineModel {
            reach,
            ..self.worker.with_links_times(lines::factor(seed, worker, self.link_spread, slow_percent))
        }
    }

    /// What a seed's links allow: the input or the shuffle, whichever takes longer, and then the result.
    pub fn floor_seconds(&self, seed: u64) -> f64 {
        let uplinks: f64 =
            (0..self.workers as u64).map(|worker| self.machine(seed, worker).up_bytes_per_s()).sum();
        let notaries = self.notaries as f64 * self.notary.up_bytes_per_s();
        let result = self.job.stages[2].extra.as_ref().map_or(0, |(_, bytes)| *bytes);
        (self.job.input_bytes as f64 / notaries).max(self.job.stages[0].forward_bytes as f64 / uplinks)
            + result as f64 / notaries.min(uplinks)
    }

    /// How long the client takes to read the input and send it, and the notaries to take it in at each site that keeps it.
    pub fn upload_seconds(&self) -> f64 {
        let seconds = |ns: f64, cores: u32| self.bases() * ns * 1e-9 / f64::from(cores);
        let reading = seconds(self.costs.client_ns, self.upload_cores)
            .max(seconds(NOTARY_NS_PER_BASE, self.notaries as u32 * self.notary.cores));
        let on_the_wire =
            self.job.input_bytes as f64 * self.times_taken_in() * (1.0 + roofline::SERVER_OVERHEAD);
        let sending = on_the_wire / (self.notaries as f64 * self.notary.down_bytes_per_s());
        reading.max(self.upload_seconds_min).max(if self.is_upload_capped { sending } else { 0.0 })
    }

    /// The seconds after which one part is saved, two are, and so on.
    pub(crate) fn parts_saved_at(&self) -> Vec<f64> {
        let (parts, least) = (self.job.parts, self.upload_seconds());
        let even = (1..=parts).map(|saved| least * f64::from(saved) / f64::from(parts));
        let Pace::Windowed { notaries } = self.pace else { return even.collect() };
        let (times, part_bytes) = (self.scaled_down as usize, self.job.input_bytes / u64::from(parts));
        let line = (self.notaries * times) as f64 * self.notary.down_bytes_per_s();
        let on_the_wire = self.capped_upload_bytes() / f64::from(parts) * (1.0 + roofline::SERVER_OVERHEAD);
        let cpu_seconds = self.bases() / f64::from(parts) * self.costs.client_ns * 1e-9;
        let sender = Sender {
            notaries,
            threads: self.upload_cores as usize,
            parts: parts as usize * times,
            part_bytes: part_bytes as usize,
            cut_seconds: cpu_seconds / f64::from(self.upload_cores),
            send_seconds: on_the_wire / line,
            save_seconds: self.bases() / f64::from(parts) * NOTARY_NS_PER_BASE * 1e-9,
        };
        sender.saved_at().chunks(times).zip(even).map(|(saved, even)| saved[times - 1].max(even)).collect()
    }

    /// What the upload brings in over the notaries' modelled links.
    pub(crate) fn capped_upload_bytes(&self) -> f64 {
        if self.is_upload_capped { self.job.input_bytes as f64 * self.times_taken_in() } else { 0.0 }
    }

    pub(crate) fn times_taken_in(&self) -> f64 {
        roofline::times_taken_in(self.notaries, self.sites)
    }

    /// How many pieces cross the shuffle.
    pub fn pieces(&self) -> u64 {
        u64::from(self.job.stages[0].tasks) * u64::from(self.job.stages[1].tasks)
    }

    /// The hostile workers have open lines of ten times the median, and claim 64 cores.
    pub fn with_rich_attackers(self) -> Self {
        Self {
            hostile_machine: Some(MachineModel { cores: 64, ..self.worker.with_links_times(10.0) }),
            ..self
        }
    }

    /// The same job on the same fleet, with no checks, liars or churn.
    pub fn unchecked(&self) -> Self {
        let job = self.job.clone().with_proof_method(ProofMethod::FullAudit(0)).with_audit_rate(0.0);
        Self { job, ..self.calm() }
    }

    /// The same job on the same fleet, with no liars or churn.
    pub fn calm(&self) -> Self {
        Self { churn_per_hour: 0.0, liars: Liars::Listed(Vec::new()), ..self.clone() }
    }
}

/// What the k-mer job moves and computes for each base of its input.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// Bytes of the packed reads.
    pub input: f64,
    /// How many more those would be if none were grouped.
    pub saved: f64,
    /// Bytes of the mappers' pieces.
    pub shuffle: f64,
    /// What `input` and `shuffle` fall to for the reads that a client groups, if that has been measured.
    pub if_grouped: Option<[f64; 2]>,
    /// Nanoseconds of the client's cores.
    pub client_ns: f64,
    /// Bytes of the solid k-mers in the reducers' tables.
    pub solid: f64,
    /// Bytes of the tables' witnesses.
    pub witness: f64,
    /// Bytes of the result.
    pub shard: f64,
    /// Nanoseconds to run a mapper, a reducer and a graph task.
    pub run_ns: [f64; 3],
    /// The share of a mapper's and of a reducer's time that more cores do not shorten.
    pub serial_shares: [f64; 2],
    /// Nanoseconds to seal a table and a shard.
    pub seal_ns: [f64; 2],
}

impl Costs {
    /// Round figures for the tests, which do not follow the kernels as those change.
    const ROUND: Self = Self {
        input: INPUT_BYTES_PER_BASE,
        saved: 0.0,
        shuffle: 0.67,
        if_grouped: None,
        client_ns: READING_NS_PER_BASE,
        solid: 0.04,
        witness: 0.056,
        shard: 0.043,
        run_ns: [10.0, 20.0, 3.0],
        serial_shares: [1.0; 2],
        seal_ns: [3.0, 1.0],
    };
    /// A few Gbases of `natural` reads, on a server's cores.
    const SMALL: Self = Self { shuffle: 0.48, solid: 0.032, witness: 0.04, shard: 0.033, ..Self::TERABYTE };
    /// Measured by tidewater's `full_buckets` example for 480 Gbases, on a server's cores.
    const TERABYTE: Self = Self {
        shuffle: 0.598,
        solid: 0.043,
        witness: 0.081,
        shard: 0.040,
        run_ns: [9.5, 10.3, 1.6],
        serial_shares: SERIAL_SHARES,
        seal_ns: [3.0, 0.9],
        ..Self::ROUND
    };
    /// Measured likewise for 9.5 Tbases. A volunteer's core is taken to be half as fast as a notary's.
    pub const FULL_SIZE: Self = Self {
        shuffle: 0.585,
        solid: 0.045,
        witness: 0.090,
        shard: 0.044,
        run_ns: [2.0 * 9.5, 2.0 * 12.1, 2.0 * 1.9],
        serial_shares: SERIAL_SHARES,
        seal_ns: [3.2, 1.1],
        ..Self::ROUND
    };

    fn unpacked(self) -> f64 {
        self.input + self.saved
    }
}

/// The four stages over this many bases, with these widths, at round costs. Each table and shard has a seal of its own.
pub fn tidewater_job(bases: f64, mappers: u32, reducers: u32, graph_tasks: u32) -> JobModel {
    sealed_separately(Costs::ROUND, bases, [mappers, reducers, graph_tasks], 200)
}

/// The job that the planner makes of these widths.
fn job_at(costs: Costs, bases: f64, widths: [u32; 3], fan_in: u32) -> JobModel {
    let job = sealed_separately(costs, bases, widths, fan_in);
    if plan::is_sealed_jointly(widths[1], widths[2]) { job.sealed_jointly() } else { job }
}

/// A summarizing task reads at most `fan_in` digests.
fn sealed_separately(
    costs: Costs,
    bases: f64,
    [mappers, reducers, graph_tasks]: [u32; 3],
    fan_in: u32,
) -> JobModel {
    let bytes = |per_base: f64| (per_base * bases) as u64;
    let stage = |name, tasks, edge, proof_method, forward: f64, run_ns: f64| StageModel {
        name,
        tasks,
        edge,
        proof_method,
        forward_bytes: bytes(forward),
        extra: None,
        joint_witness_bytes: 0,
        run_cpu_s: run_ns * 1e-9 * bases,
        lengths: Vec::new(),
        serial_share: 1.0,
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
        stage("count", mappers, Edge::FanIn, ProofMethod::NextSeal, costs.shuffle, costs.run_ns[0]),
        sealed(
            Extra::Witness,
            costs.witness,
            costs.seal_ns[0],
            stage("shuffle", reducers, Edge::AllToAll, ProofMethod::Seal, costs.solid, costs.run_ns[1]),
        ),
        sealed(
            shard,
            costs.shard,
            costs.seal_ns[1],
            digests(
                graph_tasks,
                stage("graph", graph_tasks, Edge::FanOut, ProofMethod::Seal, 0.0, costs.run_ns[2]),
            ),
        ),
    ];
    [stages[0].serial_share, stages[1].serial_share] = costs.serial_shares;
    let folders = graph_tasks.div_ceil(fan_in);
    if folders > 1 {
        stages.push(digests(
            folders,
            stage("summarize", folders, Edge::FanIn, ProofMethod::NotaryRun, 0.0, 0.0),
        ));
    }
    let last = stage("summarize", 1, Edge::FanIn, ProofMethod::NotaryRun, 0.0, 0.0);
    stages.push(StageModel { extra: Some((Extra::Root, 32)), ..last });
    JobModel {
        input_bytes: bytes(costs.input),
        saved_bytes: bytes(costs.saved),
        parts: mappers,
        stages,
        audits: AuditPolicy::Weighted,
        has_user_seals: false,
        hot_share: 0.0,
    }
}
