//! `--threads`, as every command takes it.

use std::{num::NonZero, thread};

/// More would gain nothing, and could use up all that the system has, for other programs too.
const THREADS_MAX: usize = 1024;

/// How many threads to start. Without a wish, it is one for each core.
pub(super) fn count(wished: Option<NonZero<usize>>) -> usize {
    wished.or_else(|| thread::available_parallelism().ok()).map_or(1, NonZero::get).min(THREADS_MAX)
}

#[test]
fn no_wish_starts_more_threads_than_a_system_can_spare() {
    let counts = [1, 48, 65_535, usize::MAX].map(|wished| count(NonZero::new(wished)));
    assert_eq!(counts, [1, 48, THREADS_MAX, THREADS_MAX]);
}
