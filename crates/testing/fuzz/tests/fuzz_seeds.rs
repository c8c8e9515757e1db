//! Runs every fuzz target without a fuzzer, so that none can fall behind the code.

use assay_fuzz::TARGETS;

/// A seed that is refused would leave the fuzzer at the decoder's first check.
#[test]
fn every_target_accepts_its_seeds() {
    for target in TARGETS {
        let seeds = (target.seeds)();
        assert!(!seeds.is_empty(), "{} has no seeds", target.name);
        for (number, seed) in seeds.iter().enumerate() {
            assert!((target.run)(seed), "{} refuses its seed {number}", target.name);
        }
        (target.run)(&[]);
    }
}
