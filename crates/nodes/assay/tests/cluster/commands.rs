//! Existing programs as kernels. Each example's script builds one, and holds its output against the native program's.

use std::process::Command;

use super::*;

fn run_example(name: &str) -> String {
    let script = format!("{}/../../../examples/{name}/run", env!("CARGO_MANIFEST_DIR"));
    Command::new(script).env("ASSAY", assay().path()).succeed().unwrap()
}

#[test]
fn minimap2_among_liars_aligns_as_the_native_program_does() {
    let report = run_example("minimap2");
    assert!(report.contains("All 5642 alignments equal") && !report.contains("; 0 liars"), "{report}");
}

#[test]
fn two_stages_of_seqtk_equal_the_native_pipe() {
    assert!(run_example("seqtk").contains("reads equal"));
}
