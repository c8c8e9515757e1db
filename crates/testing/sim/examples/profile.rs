//! Simulates one run of a profile, and shows where its time went.
//!
//! ```text
//! cargo run --release -p assay-sim --example profile -- pilot 1 --leg calm
//! ```

use std::{path::PathBuf, time::Duration};

use assay_sim::{
    ATTACKS, Behaviour, Spread,
    profile::{Costs, Exodus, Liars, Profile, Start},
};
use assay_tidewater::plan::Overrides;
use clap::{
    Parser, ValueEnum,
    builder::{PossibleValuesParser, TypedValueParser},
};
use serde_json::Value;

#[derive(Parser)]
struct Options {
    name: Name,
    #[arg(default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "faulty")]
    leg: Leg,
    /// What some of the workers do, in place of the profile's liars. They take several attacks in turn
    #[arg(long, value_delimiter = ',', value_parser = attacks())]
    attack: Vec<Behaviour>,
    /// In place of the profile's liars, 2% of the workers each lie once in this stage, of which the mappers' is 0
    #[arg(long)]
    lie_in: Option<u8>,
    /// Assumes these bytes a base for the first user's job, in place of the measured ones. The first two are of grouped reads
    #[arg(long, num_args = 4, value_names = ["INPUT", "SHUFFLE", "WITNESSES", "SHARDS"])]
    assume_bytes: Option<Vec<f64>>,
    /// The first user has a soil's reads, and not an ocean's
    #[arg(long)]
    soil: bool,
    /// The first user's link at full size, in Mbit/s
    #[arg(long, default_value_t = 1000.0)]
    link_mbit: f64,
    /// How many workers attack [default: 2%]
    #[arg(long)]
    attackers: Option<usize>,
    #[arg(long)]
    workers: Option<usize>,
    /// Each worker's cores
    #[arg(long)]
    cores: Option<u32>,
    #[arg(long)]
    notaries: Option<usize>,
    /// Deals the notaries to this many sites
    #[arg(long, default_value_t = 1)]
    sites: usize,
    /// The cores that read and pack the input
    #[arg(long)]
    upload_cores: Option<u32>,
    #[arg(long)]
    bases: Option<f64>,
    #[arg(long)]
    mappers: Option<u32>,
    #[arg(long)]
    reducers: Option<u32>,
    #[arg(long)]
    graph_tasks: Option<u32>,
    /// The percentages of symmetric NATs and of homes without UDP
    #[arg(long, num_args = 2, value_names = ["SYMMETRIC", "NO_UDP"])]
    nats: Option<Vec<u32>>,
    /// Attackers claim 64 cores, and have open lines of ten times the median
    #[arg(long)]
    rich: bool,
    /// Idle attackers hang up and come back every second
    #[arg(long)]
    rejoin: bool,
    /// Some lines are very slow or halve their rates, and some PCs sleep
    #[arg(long)]
    failing_lines: bool,
    /// Each worker's disk limit, in megabytes
    #[arg(long)]
    disk_mb: Option<u64>,
    /// Makes the upload last at least this long
    #[arg(long, default_value_t = 0.0)]
    upload_seconds: f64,
    /// The input comes through pipes, whose size is not known
    #[arg(long)]
    pipes: bool,
    /// Their size is declared
    #[arg(long, requires = "pipes")]
    declared: bool,
    /// No work begins before the upload has ended
    #[arg(long, conflicts_with = "pipes")]
    after_upload: bool,
    /// How much workers' lines vary: the standard deviation of their logarithm
    #[arg(long)]
    link_spread: Option<f64>,
    /// Each notary's link, in Mbit/s
    #[arg(long)]
    notary_mbit: Option<f64>,
    /// One notary's link carries this share of what it says
    #[arg(long)]
    slow_notary: Option<f64>,
    /// One notary's cores have this share of the others' speed
    #[arg(long)]
    slow_notary_cores: Option<f64>,
    /// Each notary's cores
    #[arg(long)]
    notary_cores: Option<u32>,
    /// The median worker's link each way, in Mbit/s
    #[arg(long)]
    worker_mbit: Option<f64>,
    /// Submits a job of 1 MB after this many seconds
    #[arg(long)]
    small_job_at: Option<f64>,
    /// The share of the workers that is replaced in an hour
    #[arg(long)]
    churn: Option<f64>,
    /// This share of the workers loses power so long after the upload began. They may be back with their disks after a further time
    #[arg(long, num_args = 2..=3, value_names = ["SHARE", "AT_S", "FOR_S"])]
    exodus: Option<Vec<f64>>,
    /// Takes the fleet's size and the job's widths and bytes from this output of `assay lab bench --json`, and compares
    #[arg(long, value_name = "FILE")]
    like: Option<PathBuf>,
    /// The simulation's resolution: its step, the time between the scheduler's reviews (0 for the real one), and a link's turn
    #[arg(long, num_args = 3, value_names = ["TICK_MS", "REVIEW_MS", "CHUNK_MS"])]
    resolution: Option<Vec<u64>>,
    /// Prints the figures without the timeline
    #[arg(long, short)]
    quiet: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Name {
    Homes,
    #[value(name = "homes-400")]
    Homes400,
    Pilot,
    Miniature,
    Commons,
    Saturated,
    Second,
    TenMinutes,
    /// A job that is bound by CPU, with two long tasks for each core in each stage
    Computing,
    Terabyte,
    Home,
    /// A tenth of the full-size job and fleet, with tasks of the same size
    Tenth,
    /// A fortieth of the full-size job's shape, fleet and link, with full audits in place of seals
    Audited,
    /// The same at a tenth
    AuditedTenth,
    Tidewater,
    #[value(name = "tidewater-4x")]
    Tidewater4x,
    #[value(name = "tidewater-1g")]
    Tidewater1g,
    #[value(name = "tidewater-1g-tenth")]
    Tidewater1gTenth,
    #[value(name = "tidewater-100")]
    Tidewater100,
    #[value(name = "tidewater-100-tenth")]
    Tidewater100Tenth,
}

#[derive(Clone, Copy, ValueEnum)]
enum Leg {
    /// No checks, liars or churn
    Unchecked,
    /// Sealed, with no liars or churn
    Calm,
    /// Sealed, with the profile's liars and churn
    Faulty,
}

fn attacks() -> impl TypedValueParser<Value = Behaviour> {
    let behaviour = |name: String| ATTACKS.iter().find(|it| it.0 == name).expect("it is a possible value").1;
    PossibleValuesParser::new(ATTACKS.map(|(name, _)| name)).map(behaviour)
}

impl Options {
    /// The real run to compare with, and its figures for our leg.
    fn real(&self) -> Option<(Value, Value)> {
        let text = std::fs::read(self.like.as_ref()?).expect("the file cannot be read");
        let all: Value = serde_json::from_slice(&text).expect("the file is not JSON");
        let leg = all["legs"][["unchecked", "calm", "hostile"][self.leg as usize]].clone();
        assert!(leg.is_object(), "the file has no such leg");
        Some((all, leg))
    }

    fn profile(&self) -> Profile {
        let mut costs = if self.soil { Costs::SOIL } else { Costs::OCEAN };
        if let Some(&[input, shuffle, witness, shard]) = self.assume_bytes.as_deref() {
            costs = Costs { if_grouped: Some([input, shuffle]), witness, shard, ..costs };
        }
        let mut profile = match self.name {
            Name::Homes => Profile::homes(),
            Name::Homes400 => Profile::homes_400(),
            Name::Pilot => Profile::pilot(),
            Name::Miniature => Profile::miniature(),
            Name::Commons => Profile::commons(),
            Name::Tidewater1g => Profile::tidewater_1g(costs, self.link_mbit),
            Name::Tidewater1gTenth => Profile::tidewater_1g(costs, self.link_mbit).a_tenth(),
            Name::Tidewater100 => Profile::tidewater_100(costs, self.link_mbit),
            Name::Tidewater100Tenth => Profile::tidewater_100(costs, self.link_mbit).a_tenth(),
            Name::Saturated => Profile::saturated(),
            Name::Second => Profile::second(),
            Name::TenMinutes => Profile::ten_minutes(),
            Name::Computing => Profile::computing(),
            Name::Terabyte => Profile::terabyte(),
            Name::Home => Profile::home(600, 600, 30.0),
            Name::Audited => Profile::audited(40),
            Name::AuditedTenth => Profile::audited(10),
            Name::Tenth => Profile::tenth(),
            Name::Tidewater => Profile::tidewater(1),
            Name::Tidewater4x => Profile::tidewater(4),
        };
        let Self { workers, bases, mappers, reducers, graph_tasks, .. } = *self;
        if workers.is_some() || bases.is_some() || mappers.or(reducers).or(graph_tasks).is_some() {
            profile.workers = workers.unwrap_or(profile.workers);
            let bases = bases.unwrap_or(profile.bases());
            profile = profile.planned(bases, Overrides { mappers, reducers, graph_tasks });
        }
        if let Some((all, leg)) = self.real() {
            profile = like(profile, &all, &leg);
        }
        profile.worker.cores = self.cores.unwrap_or(profile.worker.cores);
        profile.notaries = self.notaries.unwrap_or(profile.notaries);
        (profile.sites, profile.slow_notary) = (self.sites, self.slow_notary);
        profile.slow_notary_cores = self.slow_notary_cores;
        profile.churn_per_hour = self.churn.unwrap_or(profile.churn_per_hour);
        profile.exodus =
            self.exodus.as_ref().map(|it| Exodus { share: it[0], at_s: it[1], for_s: it.get(2).copied() });
        if let Some(given) = &self.resolution {
            let timing = &mut profile.timing;
            [timing.tick, timing.review, timing.chunk] = [0, 1, 2].map(|at| Duration::from_millis(given[at]));
        }
        profile.upload_cores = self.upload_cores.unwrap_or(profile.upload_cores);
        profile = match self.leg {
            Leg::Unchecked => profile.unchecked(),
            Leg::Calm => profile.calm(),
            Leg::Faulty => profile,
        };
        if !self.attack.is_empty() {
            let attackers = self.attackers.unwrap_or(profile.workers.div_ceil(50));
            profile.liars = Liars::Listed(self.attack.iter().copied().cycle().take(attackers).collect());
        }
        if let Some(stage) = self.lie_in {
            let liars = self.attackers.unwrap_or(profile.workers.div_ceil(50));
            profile.liars = Liars::Listed(vec![Behaviour::LiesOnce(stage, Spread::Pieces(63)); liars]);
        }
        profile.nats = self.nats.as_ref().map(|shares| [shares[0], shares[1]]).or(profile.nats);
        profile = if self.rich { profile.with_rich_attackers() } else { profile };
        profile.upload_seconds_min = self.upload_seconds;
        if self.pipes {
            (profile.start, profile.job.parts) = (
                if self.declared { Start::AsDeclared } else { Start::AsForPipes },
                profile.job.parts.max(8 * profile.job.stages[0].tasks),
            );
        } else if self.after_upload {
            profile.start = Start::AfterUpload;
        }
        if let Some(mbit) = self.notary_mbit {
            (profile.notary.down_mbit, profile.notary.up_mbit) = (mbit, mbit);
        }
        if let Some(mbit) = self.worker_mbit {
            (profile.worker.down_mbit, profile.worker.up_mbit) = (mbit, mbit);
        }
        profile.notary.cores = self.notary_cores.unwrap_or(profile.notary.cores);
        profile.link_spread = self.link_spread.unwrap_or(profile.link_spread);
        profile.liars_rejoin_every = self.rejoin.then_some(Duration::from_secs(1));
        profile.worker.disk_bytes = self.disk_mb.map_or(profile.worker.disk_bytes, |mb| mb * 1_000_000);
        (profile.has_failing_lines, profile.small_job_at) = (self.failing_lines, self.small_job_at);
        profile
    }
}

fn number(value: &Value) -> f64 {
    value.as_f64().expect("a figure is missing from the file")
}

fn like(profile: Profile, all: &Value, leg: &Value) -> Profile {
    let (bases, workers) = (number(&all["bases"]), number(&all["workers"]) as usize);
    let [shuffle, tables, shard] =
        ["shuffle", "tables", "result"].map(|of| number(&leg["payload_bytes"][of]) / bases);
    let solid = tables * profile.costs.solid / (profile.costs.solid + profile.costs.witness);
    let costs = Costs { shuffle, solid, witness: tables - solid, shard, ..profile.costs };
    let churn_per_hour = number(&leg["workers_replaced"]) / workers as f64 * 3600.0 / number(&leg["seconds"]);
    let [mappers, reducers, graph_tasks] = [0, 1, 2].map(|stage| Some(number(&leg["widths"][stage]) as u32));
    Profile { workers, costs, churn_per_hour, ..profile }
        .planned(bases, Overrides { mappers, reducers, graph_tasks })
}

fn main() {
    let options = Options::parse();
    let profile = options.profile();
    if !options.quiet {
        let stages =
            profile.job.stages.iter().map(|it| format!(" {:>17}", format!("{} {}", it.tasks, it.name)));
        println!("{:>16} {:>12} {:14} committed/proven/running", "workers'", "notaries'", "");
        println!("seconds  uplinks    out    in redone  end at{}", stages.collect::<String>());
    }
    let run = profile.watch(options.seed, |sample| {
        if !options.quiet {
            println!("{sample}");
        }
    });
    println!(
        "simulated: {:.1} s ({:.0} upload), {:.2} of the floor ({:.0} s); {} regenerated of {} tasks; \
         {} notary runs; input sent {:.2} times, and {:.2} between workers; {:.2} GB forwarded; \
         operator sent {:.2}, and took in {:.3} GB; wire over payload {:.2}; \
         disks {} MB at most, {} full; {} convicted; {} messages; {}",
        run.seconds,
        run.upload_seconds,
        run.time_vs_floor(),
        run.floor_seconds,
        run.progress.regenerated,
        run.progress.tasks,
        run.progress.notary_runs,
        run.input_sent_times,
        run.input_shared_times,
        run.bytes_forwarded as f64 / 1e9,
        run.operator_sent_times,
        run.bytes_to_notaries as f64 / 1e9,
        run.wire_over_payload,
        run.disk_bytes_max / 1_000_000,
        run.full_disks,
        run.convictions,
        run.messages_to_coordinators,
        if run.correct { "correct" } else { "WRONG OR STUCK" },
    );
    println!(
        "mappers ran {:.2} times as often as passes and real losses needed",
        run.mapper_runs_over_needed
    );
    println!(
        "no table proven for {:.0} s at most; {} rescues; made again while still held, by stage: {:?}",
        run.standstill_seconds, run.rescues, run.copies
    );
    println!("the workers sent {:.1} GB in all", run.wire_bytes_from_workers / 1e9);
    println!("notaries' share of the runs, by input bytes: {:.4}", run.notary_run_share);
    println!("{:.2} of the roofline: {}", run.time_vs_roofline(), run.roofline);
    println!("from a third of the way on: {}", run.eta_errors);
    if let Some((_, leg)) = options.real() {
        let (real, simulated) =
            (number(&leg["seconds"]) - number(&leg["upload_seconds"]), run.seconds - run.upload_seconds);
        println!(
            "real: {real:.1} s after the upload, so the simulator is off by {:+.0}%; floor {:.0} s; {} regenerated; \
             input sent {:.2} times",
            100.0 * (simulated / real - 1.0),
            number(&leg["floor_seconds"]),
            leg["progress"]["regenerated"],
            number(&leg["input_sent_times"]),
        );
    }
    if options.small_job_at.is_some() {
        println!(
            "the small job: {}",
            run.small_job_seconds.map_or("unfinished".into(), |it| format!("{it:.1} s"))
        );
    }
}
