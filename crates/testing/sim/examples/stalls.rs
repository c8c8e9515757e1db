//! Searches for ways in which hostile workers can hold up a job, on every core. It prints the worst trial of each search, and
//! exits with an error if any broke a promise.
//!
//! ```text
//! cargo run -p assay-sim --example stalls -- --minutes 60
//! ```

use std::{
    process::ExitCode,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use assay_sim::search::{Outcome, Scenario, search};
use clap::Parser;

#[derive(Parser)]
struct Options {
    /// Starts no search after this long
    #[arg(long, default_value_t = 10)]
    minutes: u64,
    /// The trials of one search
    #[arg(long, default_value_t = 1000)]
    trials: u32,
    /// The number of the first search. It decides the scenario and every draw, so a search can be repeated
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many searches to make at most
    #[arg(long, default_value_t = u32::MAX)]
    searches: u32,
    /// Starts no search once a promise has been broken
    #[arg(long)]
    until_broken: bool,
}

#[expect(clippy::disallowed_methods, reason = "the clock only says when to stop")]
fn main() -> ExitCode {
    let options = Options::parse();
    let (began, made, is_broken) = (Instant::now(), AtomicU64::new(0), AtomicBool::new(false));
    let next = || {
        let is_over = began.elapsed() >= Duration::from_secs(60 * options.minutes)
            || options.until_broken && is_broken.load(Relaxed);
        let count = made.fetch_add(1, Relaxed);
        (!is_over && count < options.searches.into()).then_some(options.first + count)
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(number) = next() {
                    is_broken.fetch_or(!search_and_print(number, options.trials), Relaxed);
                }
            });
        }
    });
    if is_broken.into_inner() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}

/// Returns whether every promise was kept.
fn search_and_print(number: u64, trials: u32) -> bool {
    let (trial, worst) = search(Scenario::ALL[number as usize % Scenario::ALL.len()], number, trials);
    let trial = trial.simplified(|it| !it.is_kept || worst.is_kept && it.took >= worst.took.mul_f64(0.9));
    let (Outcome { is_kept, took, rescues }, bound) = (trial.run(), trial.bound());
    let verdict = if is_kept { "kept" } else { "BROKEN" };
    println!("search {number}: {verdict}, {took:.0?} of {bound:.0?}, {rescues} rescues: {trial:?}");
    is_kept
}
