//! Runs the target that `ASSAY_FUZZ_TARGET` names under libFuzzer. Without that variable, it lists the targets.

#![no_main]

use std::{env, fs, panic, path::Path, process, sync::OnceLock};

use assay_fuzz::{TARGETS, Target};

static TARGET: OnceLock<&Target> = OnceLock::new();

libfuzzer_sys::fuzz_target!(init: start(), |input: &[u8]| {
    (TARGET.wait().run)(input);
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
