//! The SDK's `getopt`, `rand`, `qsort` and `mmap`, against this machine's glibc.

use std::process::Command;

use super::{commands::CC, *};

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sandbox/getopt");
const SEEDS: u32 = 20;

#[test]
fn a_ported_program_reads_any_command_line_in_any_way_as_it_does_with_glibc() {
    assert_prints_as_with_glibc(&["trace.c", "strict.c", "undeclared.c"], 1_000_000);
}

#[test]
fn a_ported_program_draws_the_numbers_and_sorts_ties_as_it_does_with_glibc() {
    assert_prints_as_with_glibc(&["ties.c"], 4000);
}

#[test]
fn a_ported_program_with_states_of_its_own_draws_the_numbers_that_it_does_with_glibc() {
    assert_prints_as_with_glibc(&["states.c"], 100_000);
}

#[test]
fn a_ported_program_finds_zeros_after_the_end_of_a_mapped_file() {
    assert_prints_as_with_glibc(&["mapped.c"], 4096);
}

#[test]
fn a_ported_programs_mappings_begin_at_a_page() {
    assert_prints_as_with_glibc(&["aligned.c"], 500);
}

/// The program can open the first of its sources.
fn assert_prints_as_with_glibc(sources: &[&str], bytes_min: usize) {
    let dir = tempfile::tempdir().unwrap();
    for (compiler, program) in [("cc", "native"), (CC, "m.wasm")] {
        let mut compile = Command::new(compiler);
        compile.arg("-fsigned-char").args(sources).arg("-o").arg(dir.path().join(program));
        assert!(compile.current_dir(SOURCES).status().unwrap().success());
    }
    fs::copy(format!("{SOURCES}/{}", sources[0]), dir.path().join(sources[0])).unwrap();
    let side = format!("side_inputs = ['{}']", sources[0]);
    let stage = format!(
        "[[stage]]\n{side}\nname = 'c'\ncommand = ['m.wasm', '{{task}}']\ntasks = {SEEDS}\nfiles = ['{{}}']"
    );
    fs::write(dir.path().join("p.toml"), stage).unwrap();
    let ported = load(&UserPipeline::read(&dir.path().join("p.toml"), Risk::default()).unwrap());
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited("") };

    for seed in 0..SEEDS {
        let native = Command::new(dir.path().join("native"))
            .arg(seed.to_string())
            .current_dir(SOURCES)
            .output()
            .unwrap();
        assert!(native.status.success() && native.stdout.len() > bytes_min);
        let mut outputs = vec![Vec::new()];
        ported.run(TaskId::new(0, seed), &[], &mut outputs, &workspace).unwrap();
        let theirs = String::from_utf8_lossy(&native.stdout);
        let ours = String::from_utf8_lossy(&outputs[0]);
        for (ours, theirs) in ours.split("\n\"").zip(theirs.split("\n\"")) {
            assert!(ours == theirs, "seed {seed}: the SDK reads\n\"{ours}\nand glibc\n\"{theirs}");
        }
        assert!(outputs[0] == native.stdout, "seed {seed}");
    }
}
