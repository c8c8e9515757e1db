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

/// A signal is so short that every datagram within one byte of an honest one can be tried, and every splice of two.
#[test]
fn no_datagram_near_an_honest_signal_harms_the_introducer() {
    let target = TARGETS.iter().find(|target| target.name == "signal").unwrap();
    let (seeds, mut accepted) = ((target.seeds)(), 0);
    let mut run = |parts: &[&[u8]]| accepted += usize::from((target.run)(&parts.concat()));
    for seed in &seeds {
        for (front, back) in (0..=seed.len()).map(|at| seed.split_at(at)) {
            run(&[front]);
            seeds.iter().filter_map(|other| other.get(front.len()..)).for_each(|rest| run(&[front, rest]));
            for byte in 0..=u8::MAX {
                run(&[front, &[byte], back]);
                run(&[front, &[byte], back.get(1..).unwrap_or_default()]);
            }
        }
    }
    assert!(accepted > 10_000, "only {accepted} got past the decoder");
}
