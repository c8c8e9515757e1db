//! Runs the target that `ASSAY_FUZZ_TARGET` names under libFuzzer. Without that variable, it lists the targets.

#![no_main]

use std::{env, fs, panic, path::Path, process, sync::OnceLock};

use assay_fuzz::{FuzzTarget, TARGETS, replace_number};

static TARGET: OnceLock<&FuzzTarget> = OnceLock::new();

libfuzzer_sys::fuzz_target!(init: start(), |input: &[u8]| {
    (TARGET.wait().run)(input);
});

// One mutation in eight puts a number near a power of two into the input, to provoke overflows.
libfuzzer_sys::fuzz_mutator!(|buffer: &mut [u8], length: usize, length_max: usize, seed: u32| {
    let [choice, power, ..] = seed.to_le_bytes();
    let edge = [0, 0, 1 << 63, 1 << 32, 1 << 16, 1 << (power % 64)][usize::from(choice / 8) % 6];
    let mut input = buffer[..length].to_vec();
    replace_number(
        &mut input,
        (seed >> 16) as usize % (length + 1),
        u64::wrapping_sub(edge, (power / 64).into()),
    );
    if choice % 8 > 0 || input.len() > length_max {
        return libfuzzer_sys::fuzzer_mutate(buffer, length, length_max);
    }
    buffer[..input.len()].copy_from_slice(&input);
    input.len()
});

fn start() {
    let name = env::var("ASSAY_FUZZ_TARGET").unwrap_or_default();
    let Some(target) = TARGETS.iter().find(|target| target.name == name) else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit((!name.is_empty()).into());
    };
    if let Some(corpus) = env::var_os("ASSAY_FUZZ_CORPUS") {
        for (number, seed) in (target.seeds)().iter().enumerate() {
            fs::write(Path::new(&corpus).join(format!("seed-{number}")), seed)
                .expect("the corpus is writable");
        }
    }
    // libFuzzer's hook aborts at any panic, even one that would be caught. redb panics at some kinds of damage, and the
    // product catches that on purpose. Should one escape, it still ends the run.
    let abort = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if target.name != "raft-folder"
            || panic.location().is_some_and(|place| place.file().contains("crates/testing"))
        {
            abort(panic);
        }
    }));
    TARGET.get_or_init(|| target);
}
