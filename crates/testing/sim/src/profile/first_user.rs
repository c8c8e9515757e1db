//! The first user's job: diverse reads, behind an operator's link that is scarce.

use std::time::Duration;

use assay_tidewater::{
    Params,
    group::Rates,
    plan::{self, Overrides},
};

use super::{Costs, Pace, Profile, SUMMARY_FAN_IN, Start, job_at};
use crate::{JobModel, MachineModel, Timing, profile::Liars};

/// The parts of a long pipe grow to the most that a notary takes.
const PIPE_PART_BYTES: u64 = 128 << 20;
/// The window over which the scheduler measures rates. A real leader reviews more often: see journal/simulator-speed.md.
const REVIEW: Duration = Duration::from_millis(12_500);
/// What grouping takes of the client: a core's time to bin a base, and then to sort and code it, and free disk. The times were
/// measured on a busy machine, and a quiet core takes about half.
const BINNING_NS_PER_BASE: f64 = 1.2;
const CODING_NS_PER_BASE: f64 = 1.6;
const SCRATCH_BYTES_PER_BASE: f64 = 0.273 / 0.8;

impl Profile {
    /// The target job, behind a link of so many Mbit/s. The first user has [`Costs::OCEAN`] and 1,000.
    pub fn tidewater_1g(costs: Costs, link_mbit: f64) -> Self {
        let like = Self::tidewater(1);
        let (bases, each) = (like.bases(), link_mbit / like.notaries as f64);
        let notary = MachineModel { down_mbit: each, up_mbit: each, ..like.notary };
        let pace = Pace::Windowed { notaries: like.notaries };
        let timing = Timing { review: REVIEW, ..like.timing };
        Self { notary, pace, timing, ..like }
            .with_reads(costs, bases, 4e12)
            .planned(bases, Overrides::default())
    }

    /// Five times the reads on four times the workers. They come through pipes, with no declared size.
    pub fn tidewater_100(costs: Costs, link_mbit: f64) -> Self {
        let like = Self::tidewater_1g(costs, link_mbit);
        let (bases, liars) = (5.0 * like.bases(), Liars::EachOnce(2000));
        let like = Self { workers: 100_000, liars, upload_cores: 32, start: Start::AsForPipes, ..like };
        let like = like.with_reads(costs, bases, 20e12);
        let (params, fleet, any) = (Params::default(), like.fleet(), Overrides::default());
        let parts =
            vec![PIPE_PART_BYTES; (bases * like.costs.unpacked() / PIPE_PART_BYTES as f64).ceil() as usize];
        let tallied = plan::draft_for_pipes(params, fleet, any);
        let pipeline = plan::finish_for_pipes(&tallied, params, fleet, any, &parts);
        let job =
            job_at(like.costs, bases, [0, 1, 2].map(|stage| pipeline.stage(stage).tasks), SUMMARY_FAN_IN);
        Self { job: JobModel { parts: parts.len() as u32, ..job }, ..like }
    }

    /// Its client has so many bases of these reads, and so much scratch space. While it reads and bins them, the real rule keeps the link
    /// full of plain parts. The rest are grouped. Every simulated part has its share of both.
    fn with_reads(self, costs: Costs, bases: f64, scratch_bytes: f64) -> Self {
        let Some([input, shuffle]) = costs.if_grouped else { return Self { costs, ..self } };
        let one_uplink = self.worker.up_bytes_per_s();
        let link = self.notaries as f64 * self.notary.down_bytes_per_s();
        let rates = Rates { link, uplinks: self.workers as f64 * one_uplink, one_uplink };
        let bases_per_s = f64::from(self.upload_cores) * 1e9 / (costs.client_ns + BINNING_NS_PER_BASE);
        let grouped = 1.0 - rates.plain_share(bases_per_s * costs.input);
        assert!(grouped * bases * SCRATCH_BYTES_PER_BASE <= scratch_bytes, "a second window is not modelled");
        let saved = grouped * (costs.input - input);
        let costs = Costs {
            input: costs.input - saved,
            saved,
            shuffle: costs.shuffle - grouped * (costs.shuffle - shuffle),
            client_ns: costs.client_ns + grouped * (BINNING_NS_PER_BASE + CODING_NS_PER_BASE),
            ..costs
        };
        Self { costs, ..self }
    }

    /// A tenth of this job, fleet and link, on three notaries. The tasks are as large, and the upload keeps the whole one's pace.
    pub fn a_tenth(self) -> Self {
        let widths = [0, 1, 2].map(|stage| self.job.stages[stage].tasks / 10);
        let job = job_at(self.costs, self.bases() / 10.0, widths, SUMMARY_FAN_IN);
        let (workers, link_each) = (self.workers / 10, self.notaries as f64 / 30.0);
        Self {
            job: JobModel { parts: self.job.parts / 10, ..job },
            workers,
            liars: Liars::EachOnce(workers / 50),
            notaries: 3,
            notary: MachineModel { cores: 8, ..self.notary.with_links_times(link_each) },
            scaled_down: 10 * self.scaled_down,
            ..self
        }
    }

    /// The `commons` benchmark: the first user at a twentieth of the link.
    pub fn commons() -> Self {
        let like = Self::homes();
        Self {
            costs: Costs::OCEAN_SMALL,
            workers: 125,
            worker: MachineModel { down_mbit: 100.0, up_mbit: 20.0, ..like.worker },
            nats: Some([0, 0]),
            notaries: 8,
            notary: MachineModel { down_mbit: 50.0 / 8.0, up_mbit: 50.0 / 8.0, ..like.notary },
            churn_per_hour: 0.2 * 3600.0 / 50.0,
            upload_cores: 1,
            is_upload_capped: true,
            pace: Pace::Windowed { notaries: 8 },
            ..like
        }
        .planned(4e9, Overrides::default())
    }
}

impl Costs {
    /// `ocean` reads. What notaries fetch and the seal's time are measured by tidewater's `full_buckets` example for 9.5 Tbases. A packed
    /// witness holds its shard, so `witness` is what it has beyond that one's size. Grouped parts are as in `journal/read-coder.md`. Their
    /// shuffle is as in `journal/widths.md`.
    pub const OCEAN: Self = Self {
        input: 0.2594,
        shuffle: 0.594,
        if_grouped: Some([0.099, 0.30]),
        solid: 0.087,
        witness: 0.140 - 0.087,
        shard: 0.087,
        run_ns: [Self::FULL_SIZE.run_ns[0], Self::FULL_SIZE.run_ns[1], 22.0],
        seal_ns: [8.4, 1.1],
        ..Self::FULL_SIZE
    };
    /// Likewise for `soil` reads, with the times of `ocean`.
    pub const SOIL: Self = Self {
        if_grouped: Some([0.161, 0.45]),
        solid: 0.14,
        witness: 0.253 - 0.14,
        shard: 0.14,
        ..Self::OCEAN
    };
    /// Likewise for `natural` reads.
    pub const NATURAL: Self = Self {
        if_grouped: Some([0.042, 0.15]),
        solid: 0.045,
        witness: 0.063 - 0.044,
        shard: 0.044,
        ..Self::OCEAN
    };
    /// The bytes of a real run of `commons`.
    const OCEAN_SMALL: Self =
        Self { input: 0.2594, shuffle: 0.606, solid: 0.073, witness: 0.107, shard: 0.073, ..Self::TERABYTE };
}
