//! What the tests over many seeds share.

use std::panic;

/// Runs `count` seeds on all cores, unless `ASSAY_SEEDS` gives another count or `ASSAY_SEED` names one.
pub fn for_each_seed<T>(count: u64, run: fn(u64) -> T) {
    let setting = |name| std::env::var(name).ok().map(|value: String| value.parse::<u64>().unwrap());
    let seeds =
        setting("ASSAY_SEED").map_or(0..setting("ASSAY_SEEDS").unwrap_or(count), |seed| seed..seed + 1);
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let share = |nth| seeds.clone().skip(nth).step_by(threads);
        let fails = move |&seed: &u64| panic::catch_unwind(|| run(seed)).is_err();
        let spawn = |nth| scope.spawn(move || share(nth).filter(fails).take(3).collect::<Vec<_>>());
        (0..threads)
            .map(spawn)
            .collect::<Vec<_>>()
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    assert!(failed.is_empty(), "replay with ASSAY_SEED set to one of {failed:?}");
}
