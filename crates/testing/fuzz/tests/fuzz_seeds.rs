//! Runs every fuzz target without a fuzzer, so that none can fall behind the code.

use std::fs;

use assay_fuzz::{TARGETS, replace_number};
use assay_ledger::Command;
use rand::prelude::*;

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

/// Each try puts extreme numbers into a few of a seed's commands, and repeats a few out of turn. `ASSAY_LEDGER_TRIES` searches further.
#[test]
fn no_extreme_number_or_late_command_breaks_a_ledger_of_any_format() {
    const EXTREMES: [u64; 10] = [0, 1, 2, 255, 65_535, 1 << 20, u32::MAX as u64, 1 << 50, 1 << 63, u64::MAX];
    let target = TARGETS.iter().find(|target| target.name == "ledger").unwrap();
    let tries = std::env::var("ASSAY_LEDGER_TRIES").map_or(3000, |tries| tries.parse().unwrap());
    for (number, seed) in (0..tries).zip((target.seeds)().iter().cycle()) {
        let (rng, mut rest, mut commands) = (&mut StdRng::seed_from_u64(number), &seed[1..], Vec::new());
        while let Ok((_, after)) = postcard::take_from_bytes::<Command>(rest) {
            commands.push(rest.split_off(..rest.len() - after.len()).unwrap().to_vec());
        }
        for _ in 0..rng.random_range(1..40) {
            let command = commands.choose_mut(rng).unwrap();
            let mut changed = command.clone();
            replace_number(&mut changed, rng.random_range(0..command.len()), *EXTREMES.choose(rng).unwrap());
            if matches!(postcard::take_from_bytes::<Command>(&changed), Ok((_, []))) {
                *command = changed;
            }
        }
        for _ in 0..rng.random_range(0..8) {
            commands.insert(rng.random_range(0..commands.len()), commands.choose(rng).unwrap().clone());
        }
        let input = [&seed[..1], &commands.concat()].concat();
        assert!(std::panic::catch_unwind(|| (target.run)(&input)).is_ok(), "in try {number}");
    }
}
