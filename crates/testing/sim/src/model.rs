//! What a simulation is made of: machines, jobs and delays.

use std::{ops::Range, time::Duration};

use assay_commitment::PieceRef;
use assay_dataflow::{Budget, Edge, Extra, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId};
use assay_ledger::AuditPolicy;
use assay_protocol::Reach;

/// A runner's hardware and its line.
#[derive(Clone, Copy, Debug)]
pub struct MachineModel {
    /// How many tasks it can compute at once.
    pub cores: u32,
    /// Their speed, as a multiple of the usual.
    pub core_speed: f64,
    /// Its downlink, in Mbit/s.
    pub down_mbit: f64,
    /// Its uplink, in Mbit/s.
    pub up_mbit: f64,
    /// The most that it keeps of outputs, and of its running attempts' inputs.
    pub disk_bytes: u64,
    /// Which workers its NAT lets it connect to.
    pub reach: Reach,
}

impl MachineModel {
    /// A volunteer's PC, with more disk than any job needs.
    pub const HOME: Self = Self {
        cores: 2,
        core_speed: 1.0,
        down_mbit: 100.0,
        up_mbit: 20.0,
        disk_bytes: 1 << 50,
        reach: Reach::Open,
    };
    /// A server in a data centre.
    pub const NOTARY: Self =
        Self { cores: 16, down_mbit: 1000.0, up_mbit: 1000.0, disk_bytes: u64::MAX, ..Self::HOME };

    /// The same machine on a line that is this many times as fast, both ways.
    pub fn with_links_times(self, factor: f64) -> Self {
        Self { down_mbit: self.down_mbit * factor, up_mbit: self.up_mbit * factor, ..self }
    }

    pub(crate) fn up_bytes_per_s(&self) -> f64 {
        self.up_mbit * 1e6 / 8.0
    }

    pub(crate) fn down_bytes_per_s(&self) -> f64 {
        self.down_mbit * 1e6 / 8.0
    }
}

/// The simulation's resolution, and the delays and overheads of its network.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The step of the simulation, and the time that a message or a log entry takes.
    pub tick: Duration,
    /// The least time between two of the scheduler's reviews of the whole grid. Longer is coarser, and faster to simulate.
    pub review: Duration,
    /// The interval between a session's heartbeats.
    pub heartbeat: Duration,
    /// How long an uplink serves one request before it looks at the others. Longer is coarser, and faster to simulate.
    pub chunk: Duration,
    /// What a request for a piece costs besides its bytes.
    pub round_trip: Duration,
    /// `None` if links carry nothing but pieces.
    pub wire: Option<WireOverhead>,
}

/// What a transfer takes of its links besides its bytes.
#[derive(Clone, Copy, Debug)]
pub struct WireOverhead {
    /// Headers, acknowledgements and keep-alives, as a share of the bytes.
    pub overhead: f64,
    /// Of each end, whenever a connection is opened.
    pub dial_bytes: u64,
    /// What opening one takes: the introduction, the punching of the hole, and the handshake.
    pub dial_round_trips: u32,
    /// Of each end of an open connection, for the pings that keep the NATs from forgetting it.
    pub open_bytes_per_s: f64,
    /// How many connections with other workers each worker keeps until their job ends.
    pub kept_connections: usize,
    /// The share of its uplink that a worker uses. The rest is left to the PC's owner.
    pub share_of_uplink: f64,
}

impl WireOverhead {
    /// As captured between real processes on one machine.
    pub const MEASURED: Self = Self {
        overhead: 0.08,
        dial_bytes: 4 << 10,
        dial_round_trips: 3,
        open_bytes_per_s: 7.0,
        kept_connections: assay_protocol::KEPT_CONNECTIONS,
        share_of_uplink: 1.0,
    };
    /// On home lines, which lose a few packets and are shared with their owners.
    pub const IN_HOMES: Self = Self { overhead: 0.11, share_of_uplink: 0.9, ..Self::MEASURED };
}

impl Default for Timing {
    fn default() -> Self {
        let millis = Duration::from_millis;
        Self {
            tick: millis(20),
            review: Duration::ZERO,
            heartbeat: millis(400),
            chunk: millis(100),
            round_trip: millis(10),
            wire: None,
        }
    }
}

/// A job, as sizes and times without any data.
#[derive(Clone, Debug)]
pub struct JobModel {
    /// The size of the packed input.
    pub input_bytes: u64,
    /// How much larger it would be if none of its parts were compressed.
    pub saved_bytes: u64,
    /// How many equal parts the input is cut into.
    pub parts: u32,
    /// In the pipeline's order.
    pub stages: Vec<StageModel>,
    /// Which commitments get a sampled audit.
    pub audits: AuditPolicy,
    /// Whether its seals are the submitter's own. Their tallies cannot tell how a mapper has spelled its items.
    pub has_user_seals: bool,
    /// The share of a k-mer job's bytes that falls into one bucket, which is the first reducer's.
    pub hot_share: f64,
}

/// One stage of a [`JobModel`]. Sizes and times are for the whole stage, and are shared evenly among its tasks.
#[derive(Clone, Debug)]
pub struct StageModel {
    /// What timelines call it.
    pub name: &'static str,
    /// How many tasks it has.
    pub tasks: u32,
    /// How its tasks read the stage before.
    pub edge: Edge,
    /// How its outputs are proven.
    pub proof_method: ProofMethod,
    /// What it writes for the next stage.
    pub forward_bytes: u64,
    /// A piece that only a notary reads, and its size.
    pub extra: Option<(Extra, u64)>,
    /// The size of the witnesses that it writes besides, if it is sealed jointly.
    pub joint_witness_bytes: u64,
    /// Seconds of one core to run it.
    pub run_cpu_s: f64,
    /// If its tasks differ in length, how many times its even share of that each takes.
    pub lengths: Vec<f64>,
    /// The share of that time which more cores do not shorten. It is 1 for a task that borrows none.
    pub serial_share: f64,
    /// Seconds of one core to seal it.
    pub seal_cpu_s: f64,
}

/// No built-in kernel computes for longer than this on a byte of its job's input.
const BUILT_IN_SECONDS_PER_BYTE_MAX: f64 = 1e-6;

impl StageModel {
    /// The pieces that only a notary reads, and their sizes.
    pub fn extras(&self) -> impl Iterator<Item = (Extra, u64)> {
        let is_joint = self.proof_method == ProofMethod::JointSeal;
        self.extra.clone().into_iter().chain(is_joint.then_some((Extra::Witness, self.joint_witness_bytes)))
    }

    /// All that it writes.
    pub fn written_bytes(&self) -> u64 {
        self.forward_bytes + self.extras().map(|(_, bytes)| bytes).sum::<u64>()
    }

    /// A stage that is heavier than any built-in one is a user's, and so has to declare its fuel. It declares the least it can.
    fn budget(&self, input_bytes: u64) -> Option<Budget> {
        let each = |cpu_s: f64| (cpu_s / f64::from(self.tasks)).ceil() as u32;
        let longest = self.lengths.iter().copied().fold(1.0, f64::max);
        let (kernel_seconds, seal_seconds) = (each(longest * self.run_cpu_s), each(self.seal_cpu_s));
        (self.run_cpu_s > BUILT_IN_SECONDS_PER_BYTE_MAX * input_bytes as f64).then_some(Budget {
            kernel_seconds,
            seal_seconds,
            memory_bytes: 0,
        })
    }
}

impl JobModel {
    /// The size of the input if none of its parts were compressed, which plans go by.
    pub fn unpacked_bytes(&self) -> u64 {
        self.input_bytes + self.saved_bytes
    }

    /// The pipeline that the ledger is given for this job.
    pub fn pipeline(&self) -> Pipeline {
        let stage = |of: &StageModel| Stage {
            name: of.name.into(),
            tasks: of.tasks,
            edge: of.edge,
            extras: of.extras().map(|(extra, _)| extra).collect(),
            output_bytes_max: u64::MAX / 2,
            budget: of.budget(self.input_bytes),
            proof_method: of.proof_method,
        };
        let modules = Vec::from_iter(self.has_user_seals.then(|| PieceRef::of(b"seals")));
        Pipeline {
            program: ProgramRef {
                name: "model".into(),
                version: 1,
                params: "{}".into(),
                seals: modules.iter().map(|module| module.hash).collect(),
                attachments: modules,
            },
            parts: self.parts,
            input_ends: Vec::new(),
            stages: self.stages.iter().map(stage).collect(),
            risk: Risk::default(),
        }
    }

    /// The same job with one proof method throughout, as under weakened assurance or with a kernel that has no tally.
    pub fn with_proof_method(mut self, proof_method: ProofMethod) -> Self {
        self.stages.iter_mut().for_each(|stage| stage.proof_method = proof_method);
        self
    }

    /// The same k-mer job with one seal for each table and its shards. Its graph tasks read the weak k-mers, and pass them on.
    pub fn sealed_jointly(mut self) -> Self {
        let [_, tables, shards, ..] = &mut self.stages[..] else { panic!("it is no k-mer job") };
        let (_, weak_bytes) = tables.extra.take().expect("a table has a witness");
        tables.forward_bytes += weak_bytes;
        tables.seal_cpu_s += std::mem::take(&mut shards.seal_cpu_s);
        shards.proof_method = ProofMethod::JointSeal;
        shards.joint_witness_bytes = weak_bytes;
        self
    }

    /// The same job, in which each task of these stages computes for so long.
    pub fn with_tasks_of(mut self, seconds: u32, stages: Range<usize>) -> Self {
        for stage in &mut self.stages[stages] {
            stage.run_cpu_s = f64::from(stage.tasks) * f64::from(seconds);
        }
        self
    }

    /// The same job with this share of its commitments audited, newcomers' or not.
    pub fn with_audit_rate(self, rate: f64) -> Self {
        Self { audits: AuditPolicy::Fixed(rate), ..self }
    }

    /// The size of its result's files.
    pub fn result_bytes(&self) -> u64 {
        let extras = self.stages.iter().filter_map(|stage| stage.extra.as_ref());
        extras.filter(|(extra, _)| *extra != Extra::Witness).map(|(_, bytes)| bytes).sum()
    }

    pub(crate) fn stage(&self, task: TaskId) -> &StageModel {
        &self.stages[usize::from(task.stage)]
    }

    pub(crate) fn piece_bytes(&self, pipeline: &Pipeline, task: TaskId, piece: u32) -> u64 {
        let (stage, forward) = (self.stage(task), pipeline.consumers(task).len() as u64);
        let extra = u64::from(piece).checked_sub(forward).and_then(|at| stage.extras().nth(at as usize));
        let of_stage = extra.map_or_else(|| stage.forward_bytes / forward, |(_, bytes)| bytes);
        of_stage / u64::from(stage.tasks)
    }

    pub(crate) fn extra_bytes(&self, task: TaskId) -> u64 {
        let stage = self.stage(task);
        stage.extra.as_ref().map_or(0, |(_, bytes)| bytes / u64::from(stage.tasks))
    }

    pub(crate) fn joint_witness_bytes(&self, task: TaskId) -> u64 {
        let stage = self.stage(task);
        if stage.proof_method == ProofMethod::JointSeal {
            stage.joint_witness_bytes / u64::from(stage.tasks)
        } else {
            0
        }
    }

    pub(crate) fn output_bytes(&self, task: TaskId) -> u64 {
        let forward_bytes = self.stage(task).forward_bytes / u64::from(self.stage(task).tasks);
        forward_bytes + self.extra_bytes(task) + self.joint_witness_bytes(task)
    }
}
