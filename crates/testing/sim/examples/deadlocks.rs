//! Searches for jobs that wait for each other's room, on every core. It exits with an error if it finds any.
//!
//! ```text
//! cargo run -p assay-sim --example deadlocks -- --seeds 10000
//! ```

use std::{collections::BTreeMap, panic, process::ExitCode, sync::Mutex, thread};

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
    /// Adds a job whose second stage feeds a shuffle, and at times a PC that moves no pieces
    #[arg(long)]
    harsher: bool,
}

fn main() -> ExitCode {
    let Options { first, seeds, harsher } = Options::parse();
    let untried = Mutex::new(first..first + seeds);
    let next = || untried.lock().unwrap().next();
    let counts = Mutex::new(BTreeMap::<String, usize>::new());
    let count = |name: &str, more| *counts.lock().unwrap().entry(name.into()).or_default() += more;
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let trial = Trial::of_seed(seed);
                    let trial = if harsher { trial.harsher() } else { trial };
                    if seeds == 1 {
                        println!("{trial:?}");
                    }
                    match panic::catch_unwind(|| trial.run()) {
                        Ok(outcome) => {
                            count("jobs refused", outcome.refused);
                            count("jobs finalized", outcome.finalized);
                            count("jobs failed for room", outcome.failed);
                            count("seeds with passes", outcome.had_passes.into());
                        }
                        Err(panic) => {
                            let formatted = panic.downcast_ref::<String>().map(String::as_str);
                            let why = formatted.or(panic.downcast_ref::<&str>().copied());
                            println!("seed {seed}: BROKEN: {}", why.unwrap_or_default());
                            count("broken seeds", 1);
                        }
                    }
                }
            });
        }
    });
    let counts = counts.into_inner().unwrap();
    println!("{counts:#?}");
    if counts.contains_key("broken seeds") { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
