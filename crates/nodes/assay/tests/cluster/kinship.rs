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

#[test]
fn the_last_sample_counts_without_a_line_end_and_files_that_disagree_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    let describe = |bed_bytes, chromosome: &str| {
        fs::write(dir.path().join("set.fam"), "f a 0 0 0 0\nf b 0 0 0 0\nf c 0 0 0 0").unwrap();
        fs::write(dir.path().join("set.bim"), format!("1 x 0 1 A C\n{chromosome} y 0 2 A C\n")).unwrap();
        fs::write(dir.path().join("set.bed"), vec![0; bed_bytes]).unwrap();
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/kinship/describe");
        Command::new(script).arg(dir.path().join("set")).succeed()
    };
    assert!(describe(5, "2").unwrap().contains("params = \"3\""));
    assert!(describe(4, "2").unwrap_err().to_string().contains("does not have the size"));
    assert!(describe(5, "X").unwrap_err().to_string().contains("--autosome"));
}

#[test]
fn two_samples_on_one_line_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("set.bed"), [0; 5]).unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/kinship/describe");
    for samples in ["f a 0 0 0 0\nf b 0 0 0 0f c 0 0 0 0\nf d 0 0 0 0\n", "f a 0 0 0 0f b 0 0 0 0\n"] {
        fs::write(dir.path().join("set.fam"), samples).unwrap();
        let said = Command::new(script).arg(dir.path().join("set")).succeed().unwrap_err().to_string();
        assert!(said.contains("joined without a line end"), "{said}");
    }
}
