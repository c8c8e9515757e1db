//! Runs every fuzz target without a fuzzer, so that none can fall behind the code.

use std::fs;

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

/// `regressions/TARGET/` holds the inputs with which the fuzzer once found a bug.
#[test]
fn no_earlier_finding_has_come_back() {
    for folder in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/regressions")).unwrap() {
        let folder = folder.unwrap();
        let target = TARGETS.iter().find(|target| folder.file_name() == target.name).unwrap();
        for input in fs::read_dir(folder.path()).unwrap() {
            (target.run)(&fs::read(input.unwrap().path()).unwrap());
        }
    }
}
