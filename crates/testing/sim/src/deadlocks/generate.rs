//! Random trials, with sizes at which a few jobs fill the disks.

use assay_dataflow::{Edge, Extra, ProofMethod, ResultSize};
use assay_ledger::{AuditPolicy, Terms};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{Event, Trial};
use crate::{Behaviour, JobModel, Spread, StageModel, profile::tidewater_job};

const MB: u64 = 1_000_000;
/// A fleet of three has too few accounts for these auditors, so its notaries run the tasks.
const AUDITED: ProofMethod = ProofMethod::FullAudit(3);
const LIARS: [Behaviour; 5] = [
    Behaviour::Lies(0.5, Spread::Pieces(1)),
    Behaviour::Pads,
    Behaviour::Inflates,
    Behaviour::GivesUp,
    Behaviour::Withholds,
];

impl Trial {
    /// The trial with this number.
    pub fn of_seed(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let count = *[1, 2, 3, 3, 5].choose(rng).expect("there is a choice");
        let spread = if rng.random() { 0 } else { 300 };
        let notaries = (0..count).map(|_| rng.random_range(150..=150 + spread) * MB).collect();
        let disk_mb = *[60, 150, 20_000].choose(rng).expect("there is a choice");
        let mut workers: Vec<_> = (0..rng.random_range(3..=6))
            .map(|_| (rng.random_range(disk_mb / 2..disk_mb * 2) * MB, Behaviour::Honest))
            .collect();
        if rng.random_ratio(1, 3) {
            workers.push((disk_mb * MB, *LIARS.choose(rng).expect("there is a choice")));
        }

        let mut events = Vec::new();
        for _ in 0..rng.random_range(2..=5) {
            let model = job(rng);
            let terms = terms(rng, &model);
            events.push((rng.random_range(0..30), Event::Job(model, terms)));
        }
        if rng.random_ratio(1, 3) {
            let model = kmer_job(rng);
            let terms = terms(rng, &model);
            events.push((rng.random_range(0..10), Event::OpenUpload(model, terms)));
        }
        if rng.random_ratio(1, 3) {
            let who = rng.random_range(0..=count);
            let at = rng.random_range(0..60);
            // The only copy of an input cannot be lost without losing its job.
            let loses_disk = count > 1 && rng.random();
            events.push((at, Event::Kill { who, loses_disk }));
            if who < count && count > 1 && rng.random() {
                events.push((at, Event::WriteOff(who)));
            }
            events.push((at + rng.random_range(1..120), Event::Restart(who)));
        }
        if rng.random_ratio(1, 4) {
            events.push((rng.random_range(0..90), Event::FailOver));
        }
        events.sort_by_key(|&(at, _)| at);
        Self { seed, notaries, workers, events }
    }

    /// The same trial with one more job, whose second stage feeds a shuffle. In half of them a worker stops moving pieces.
    pub fn harsher(mut self) -> Self {
        let rng = &mut StdRng::seed_from_u64(!self.seed);
        let model = later_shuffle_pipeline(rng.random_range(1..50) * MB, rng.random_range(4..=12));
        let terms = terms(rng, &model);
        self.events.push((rng.random_range(0..30), Event::Job(model, terms)));
        if rng.random() {
            self.events.push((rng.random_range(0..60), Event::Firewall(self.notaries.len() + 1)));
        }
        self.events.sort_by_key(|&(at, _)| at);
        self
    }
}

/// Half of the claims are right. The others are too low, or are guesses that may be far off either way.
fn terms(rng: &mut StdRng, model: &JobModel) -> Terms {
    let result = match rng.random_range(0..6) {
        0 => ResultSize::Given(rng.random_range(0..model.result_bytes())),
        1 => ResultSize::Estimated { bytes: 0, percent_of_input: rng.random_range(0..300) },
        2 => ResultSize::Estimated {
            bytes: rng.random_range(0..4 * model.result_bytes()),
            percent_of_input: 0,
        },
        _ => ResultSize::Given(model.result_bytes()),
    };
    let is_pipe = rng.random_ratio(1, 3);
    Terms { input_bytes: if is_pipe { 0 } else { model.input_bytes }, result, ..Terms::default() }
}

fn job(rng: &mut StdRng) -> JobModel {
    let input_bytes = if rng.random() { 1000 } else { rng.random_range(1..50) * MB };
    let result_bytes = rng.random_range(1..110) * MB;
    match rng.random_range(0..3) {
        0 => kmer_job(rng),
        1 => writing_pipeline(input_bytes, result_bytes),
        _ => logging_pipeline(input_bytes, result_bytes),
    }
}

/// Its result is between a sixth of its input and twice as much, as the reads' coverage varies.
fn kmer_job(rng: &mut StdRng) -> JobModel {
    let mut model = tidewater_job(rng.random_range(1e7..3e8), 12, 12, 12);
    let (_, shards) = model.stages[2].extra.as_mut().expect("graph tasks write shards");
    *shards *= rng.random_range(1..=12);
    model
}

/// A user's pipeline of one stage, whose eight tasks write the result.
pub fn writing_pipeline(input_bytes: u64, result_bytes: u64) -> JobModel {
    let stages = vec![stage("write", 8, Edge::FanIn, Some(("out/{}", result_bytes)))];
    JobModel {
        input_bytes,
        parts: 8,
        stages,
        audits: AuditPolicy::Weighted,
        has_user_seals: false,
        hot_share: 0.0,
        saved_bytes: 0,
    }
}

/// A user's pipeline that stores a small log, computes, and then writes the result.
pub fn logging_pipeline(input_bytes: u64, result_bytes: u64) -> JobModel {
    let stages = vec![
        StageModel { forward_bytes: 8, run_cpu_s: 1.0, ..stage("prepare", 1, Edge::FanIn, Some(("log", 6))) },
        StageModel { forward_bytes: 64, ..stage("compute", 1, Edge::FanIn, None) },
        stage("write", 8, Edge::FanOut, Some(("out/{}", result_bytes))),
    ];
    JobModel { stages, ..writing_pipeline(input_bytes, result_bytes) }
}

/// A user's pipeline whose second stage feeds a shuffle. Each of the first two writes as much as it reads.
pub fn later_shuffle_pipeline(input_bytes: u64, reducers: u32) -> JobModel {
    let mapping = |name| StageModel {
        forward_bytes: input_bytes,
        run_cpu_s: 24.0,
        ..stage(name, 24, Edge::FanIn, None)
    };
    let stages = vec![
        mapping("filter"),
        mapping("split"),
        stage("merge", reducers, Edge::AllToAll, Some(("out/{}", MB))),
    ];
    JobModel { parts: 24, stages, ..writing_pipeline(input_bytes, MB) }
}

fn stage(name: &'static str, tasks: u32, edge: Edge, files: Option<(&str, u64)>) -> StageModel {
    StageModel {
        name,
        tasks,
        edge,
        proof_method: AUDITED,
        forward_bytes: 0,
        extra: files.map(|(path, bytes)| (Extra::File(path.into()), bytes)),
        run_cpu_s: 8.0 * f64::from(tasks),
        lengths: Vec::new(),
        serial_share: 1.0,
        joint_witness_bytes: 0,
        seal_cpu_s: 0.0,
    }
}
