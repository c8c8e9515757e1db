//! The profiles that no machine of ours could run for real. Only their wall time and ledger stall are measured.

use std::{thread, time::Instant};

use assay_sim::profile::{Costs, Liars, Profile};
use serde_json::{Value, json};

#[derive(clap::Args)]
pub struct Options {
    /// The liars act one after another, to delay the job as long as they can
    #[arg(long)]
    in_turn: bool,
    /// A shuffle of another width
    #[arg(long)]
    mappers: Option<u32>,
    /// This many sites, each with the notaries and the link of the one
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    sites: u8,
    /// A tenth of the 20 TB on a tenth of the PCs, which takes seconds
    #[arg(long)]
    tenth: bool,
}

#[derive(clap::Args)]
pub struct FirstUserOptions {
    /// Whose bytes a base the job has
    #[arg(long, default_value = "ocean")]
    reads: Reads,
    /// The operator's link at full size, each way
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    link_mbit: u32,
    /// A tenth of the job, the fleet and the link, with tasks of full size
    #[arg(long)]
    tenth: bool,
    /// A tenth of that, which is quick, but has too few tasks to steer by
    #[arg(long, conflicts_with = "tenth")]
    hundredth: bool,
}

#[derive(Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
enum Reads {
    /// Even, high coverage, as in `tidewater`
    Natural,
    Ocean,
    Soil,
}

impl FirstUserOptions {
    pub fn run(&self, name: &str, profile: fn(Costs, f64) -> Profile, seed: u64) -> Value {
        let costs = match self.reads {
            Reads::Natural => Costs::NATURAL,
            Reads::Ocean => Costs::OCEAN,
            Reads::Soil => Costs::SOIL,
        };
        let profile = profile(costs, self.link_mbit.into());
        let (profile, size) = if self.hundredth {
            (profile.a_tenth().a_tenth(), "a hundredth of the job, the fleet and the link")
        } else if self.tenth {
            (profile.a_tenth(), "a tenth of the job, the fleet and the link")
        } else {
            (profile, "full")
        };
        let mut figures = measure(name, &profile, seed);
        figures["size"] = size.into();
        (figures["reads"], figures["link_mbit"]) = (json!(self.reads), self.link_mbit.into());
        figures
    }
}

pub fn tidewater(scale: u32, seed: u64, options: &Options) -> Value {
    let profile = if options.tenth { Profile::tenth() } else { Profile::tidewater(scale) };
    let mut profile = profile.at_sites(options.sites.into());
    if options.in_turn {
        profile.liars = Liars::InTurn(profile.workers / 50);
    }
    if let Some(mappers) = options.mappers {
        profile.job.stages[0].tasks = mappers;
    }
    let name = if scale == 1 { "tidewater".into() } else { format!("tidewater-{scale}x") };
    measure(&name, &profile, seed)
}

fn measure(name: &str, profile: &Profile, seed: u64) -> Value {
    let began = Instant::now();
    let (unchecked, sealed) = thread::scope(|scope| {
        let unchecked = scope.spawn(|| profile.unchecked().run(seed));
        let sealed = profile.run(seed);
        (unchecked.join().expect("a promise was broken in the simulation"), sealed)
    });
    let per_base = |bytes: u64| bytes as f64 / profile.bases();
    let (input, result) = (per_base(profile.job.input_bytes), per_base(profile.job.result_bytes()));
    let (witnesses, forwarded) = (profile.costs.witness, per_base(sealed.bytes_forwarded));
    json!({
        "profile": name,
        "correct": unchecked.correct && sealed.correct,
        "simulated": true,
        "workers": profile.workers,
        "tasks": sealed.progress.tasks,
        "pieces": profile.pieces(),
        "price_of_trust": sealed.seconds / unchecked.seconds,
        "time_vs_floor": sealed.time_vs_floor(),
        "time_vs_roofline": sealed.time_vs_roofline(),
        "t_vs_floor": unchecked.time_vs_floor(),
        "hours": sealed.seconds / 3600.0,
        "upload_hours": sealed.upload_seconds / 3600.0,
        "upload_cores": profile.upload_cores,
        "input_sent_times": sealed.input_sent_times,
        "roofline_hours": sealed.roofline.seconds / 3600.0,
        "notary_run_share": sealed.notary_run_share,
        "bytes_per_base": {
            "in": {
                "upload": input,
                "witnesses": witnesses,
                "result": result,
                "forwarded": forwarded,
                "more_from_workers": per_base(sealed.bytes_to_notaries) - witnesses - result - forwarded,
            },
            "out": {
                "input": input,
                "forwarded": forwarded,
                "more_to_workers": per_base(sealed.bytes_from_notaries) - input - forwarded,
            },
        },
        "operator_bytes": {
            "input": profile.job.input_bytes,
            "to_workers": sealed.bytes_from_notaries,
            "from_workers": sealed.bytes_to_notaries,
            "between_sites": sealed.bytes_between_sites,
            "forwarded": sealed.bytes_forwarded,
        },
        "redone_share": sealed.redone_for_churn + sealed.redone_for_lies,
        "real_seconds": began.elapsed().as_secs_f64(),
        "legs": { "unchecked": unchecked, "sealed": sealed },
    })
}
