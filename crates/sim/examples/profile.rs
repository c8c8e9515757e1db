//! Simulates one run of a profile, and shows where its time went.
//!
//! ```text
//! cargo run --release -p assay-sim --example profile -- pilot 1 --leg calm
//! ```

use assay_sim::{
    Conduct,
    profile::{Liars, Profile},
};
use assay_tidewater::plan::Overrides;
use clap::{Parser, ValueEnum};

#[derive(Parser)]
struct Options {
    name: Name,
    #[arg(default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value = "faulty")]
    leg: Leg,
    /// What some of the workers do, in place of the profile's liars
    #[arg(long)]
    attack: Option<Attack>,
    /// How many workers attack [default: 2%]
    #[arg(long)]
    attackers: Option<usize>,
    #[arg(long)]
    workers: Option<usize>,
    #[arg(long)]
    bases: Option<f64>,
    #[arg(long)]
    mappers: Option<u32>,
    #[arg(long)]
    reducers: Option<u32>,
    #[arg(long)]
    graph_tasks: Option<u32>,
    /// Prints the figures without the timeline
    #[arg(long, short)]
    quiet: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Name {
    Pilot,
    Miniature,
    Forty,
    Terabyte,
    Home,
    Tidewater,
    #[value(name = "tidewater-4x")]
    Tidewater4x,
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

#[derive(Clone, Copy, ValueEnum)]
enum Attack {
    Withhold,
    Stall,
    Drip,
    Trickle,
}

impl Options {
    fn profile(&self) -> Profile {
        let mut profile = match self.name {
            Name::Pilot => Profile::pilot(),
            Name::Miniature => Profile::miniature(),
            Name::Forty => Profile::forty(),
            Name::Terabyte => Profile::terabyte(),
            Name::Home => Profile::home(600, 600, 30.0),
            Name::Tidewater => Profile::tidewater(1),
            Name::Tidewater4x => Profile::tidewater(4),
        };
        let Self { workers, bases, mappers, reducers, graph_tasks, .. } = *self;
        if workers.is_some() || bases.is_some() || mappers.or(reducers).or(graph_tasks).is_some() {
            profile.workers = workers.unwrap_or(profile.workers);
            let bases = bases.unwrap_or(profile.bases());
            profile = profile.planned(bases, Overrides { mappers, reducers, graph_tasks });
        }
        profile = match self.leg {
            Leg::Unchecked => profile.unchecked(),
            Leg::Calm => profile.calm(),
            Leg::Faulty => profile,
        };
        if let Some(attack) = self.attack {
            let attackers = self.attackers.unwrap_or(profile.workers.div_ceil(50));
            profile.liars = Liars::Listed(vec![attack.conduct(); attackers]);
        }
        profile
    }
}

impl Attack {
    fn conduct(self) -> Conduct {
        match self {
            Self::Withhold => Conduct::Withholds,
            Self::Stall => Conduct::Stalls,
            Self::Drip => Conduct::Drips,
            Self::Trickle => Conduct::Trickles(140.0),
        }
    }
}

fn main() {
    let options = Options::parse();
    let profile = options.profile();
    if !options.quiet {
        let stages =
            profile.job.stages.iter().map(|it| format!(" {:>17}", format!("{} {}", it.tasks, it.name)));
        println!("{:>16} {:>12} {:6} committed/proven/running", "workers'", "notaries'", "");
        println!("seconds  uplinks    out    in redone{}", stages.collect::<String>());
    }
    let run = profile.watch(options.seed, |sample| {
        if !options.quiet {
            println!("{sample}");
        }
    });
    let floor = profile.floor_seconds();
    println!(
        "simulated: {:.1} s, {:.2} of the floor ({floor:.0} s); {} regenerated of {} tasks; {} notary runs; \
         input sent {:.2} times; {} convicted; {}",
        run.seconds,
        run.seconds / floor,
        run.progress.regenerated,
        run.progress.tasks,
        run.progress.notary_runs,
        run.input_sent_times,
        run.convictions,
        if run.correct { "correct" } else { "WRONG" },
    );
}
