//! Searches for jobs that wait for each other's room, on every core. It exits with an error if it finds any.
//!
//! ```text
//! cargo run -p assay-sim --example deadlocks -- --seeds 10000
//! ```

use std::{collections::BTreeMap, process::ExitCode, sync::Mutex, thread};

use assay_sim::deadlocks::Trial;
use clap::Parser;

#[derive(Parser)]
struct Options {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many to try. A single trial is printed in full
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
}

fn main() -> ExitCode {
    let Options { first, seeds } = Options::parse();
    let untried = Mutex::new(first..first + seeds);
    let next = || untried.lock().unwrap().next();
    let counts = Mutex::new(BTreeMap::<String, usize>::new());
    let count = |name: &str, more| *counts.lock().unwrap().entry(name.into()).or_default() += more;
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let trial = Trial::of_seed(seed);
                    let outcome = trial.run();
                    if seeds == 1 {
                        println!("{trial:?}\n{outcome:?}");
                    }
                    count("jobs refused", outcome.refused.len());
                    count("jobs finalized", outcome.finalized.len());
                    count("jobs failed", outcome.failed.len());
                    count("jobs stalled", outcome.stalled.len());
                    if let Some(deadlock) = trial.diagnose(&outcome) {
                        println!("seed {seed}: BROKEN, {deadlock:?}: {outcome:?}");
                        count(&format!("{deadlock:?}"), 1);
                        count("broken seeds", 1);
                    }
                }
            });
        }
    });
    let counts = counts.into_inner().unwrap();
    println!("{counts:#?}");
    if counts.contains_key("broken seeds") { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
