//! Simulates the ordinary days of `assay_sim::days`, and prints each one's figure.
//!
//! ```text
//! cargo run --release -p assay-sim --example days -- --seeds 5 --scale 4 crowd
//! ```

use assay_sim::days::{DayReport, Situation};
use clap::Parser;

#[derive(Parser)]
struct Options {
    /// Only the situations whose names begin with this
    #[arg(default_value = "")]
    name: String,
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    #[arg(long, default_value_t = 5)]
    seeds: u64,
    /// How many times the workers and the reads
    #[arg(long, default_value_t = 1)]
    scale: usize,
}

fn describe(day: &DayReport) -> String {
    format!(
        "mean {:.0} s, last {:.0} s, {} MB out, {} again, {} by notaries",
        day.mean(),
        day.last(),
        day.bytes_from_notaries / 1_000_000,
        day.regenerated,
        day.notary_runs
    )
}

fn main() {
    let Options { name, first_seed, seeds, scale } = Options::parse();
    let is_named = |it: &Situation| format!("{it:?}").to_lowercase().starts_with(&name);
    for situation in Situation::ALL.into_iter().filter(is_named) {
        let mut runs: Vec<_> = std::thread::scope(|scope| {
            let spawn = |seed| scope.spawn(move || situation.run(scale, seed));
            let threads: Vec<_> = (first_seed..first_seed + seeds).map(spawn).collect();
            threads.into_iter().map(|it| it.join().expect("a promise was broken")).collect()
        });
        runs.sort_by(|one, other| one.0.total_cmp(&other.0));
        let (figure, day, control) = &runs[runs.len() / 2];
        let (least, most) = (runs[0].0, runs[runs.len() - 1].0);
        println!(
            "{situation:?}: {figure:.2} ({least:.2} to {most:.2}); {} | {}",
            describe(day),
            describe(control)
        );
        runs.sort_by(|one, other| {
            one.1.eta_errors.worst_of_total.total_cmp(&other.1.eta_errors.worst_of_total)
        });
        println!("  at worst, {}", runs[runs.len() - 1].1.eta_errors);
    }
}
