//! The kinship example, whose script holds the grid's figures against PLINK's.

use std::process::Command;

use serde_json::Value;

use super::*;

fn run(flags: &str) -> Value {
    let mut run = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/kinship/run"));
    let figures =
        run.arg("--json").args(flags.split_whitespace()).env("ASSAY", assay().path()).succeed().unwrap();
    serde_json::from_str(&figures).unwrap()
}

#[test]
fn the_distances_of_the_kinship_example_are_plinks() {
    assert_eq!(run("")["correct"], true);
}

/// `examples/kinship/run --colluders 100` makes it 100 jobs.
#[test]
fn one_cell_off_by_one_is_caught_in_each_stage_of_kinship_with_no_audits() {
    let figures = run("--colluders 3 --samples 128 --sites 2000");
    assert_eq!([&figures["right"], &figures["caught"]], [3, 3]);
}
