//! Jobs that know their samples, and jobs with no input.

use std::process::Command;

use super::*;

const REPO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

/// The script fails unless the distances equal its own count and the reference's, and agree with Mash's.
fn distances(flags: &str) -> serde_json::Value {
    let mut script = Command::new(format!("{REPO}/examples/distances/run"));
    serde_json::from_str(&script.args(flags.split(' ')).env("ASSAY", assay().path()).succeed().unwrap())
        .unwrap()
}

#[test]
fn distances_over_every_kmer_are_exactly_those_of_mash() {
    assert_eq!(distances("--scale 1 --samples 4 --genome 10000")["pairs"], 6);
}

#[test]
fn the_seals_of_distances_alone_catch_liars_in_every_stage() {
    for stage in ["sketch", "merge", "compare", "report"] {
        // Every run must be right. The one honest worker may be given every task of the stage.
        let flags = format!("--samples 4 --genome 10000 --workers 6 --liars always@{stage}=5");
        assert!((0..20).any(|_| distances(&flags)["convicted"] != 0), "{stage}");
    }
}

#[test]
fn the_module_that_is_shipped_passes_its_check_and_does_what_its_source_says() {
    let dir = tempfile::tempdir().unwrap();
    let assay_in_it = |words: &str| assay().command(words.split(' ')).current_dir(&dir).succeed().unwrap();
    assay_in_it("pipeline new --template distances .");
    let stages =
        fs::read_to_string(dir.path().join("pipeline.toml")).unwrap().replace("scale=1000", "scale=20");
    fs::write(dir.path().join("pipeline.toml"), &stages).unwrap();
    for (name, bases) in [("a.fq", "100K"), ("b.fq", "100K"), ("c.fq", "30K")] {
        assay().reads(bases, "genome", 1, &dir.path().join(name)).unwrap();
    }
    let report = assay_in_it("pipeline check --json --mutations 300 pipeline.toml a.fq b.fq c.fq");
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert!(report["stages"][2]["cheats_refused"] == 16, "{report}");

    let shipped = assay_in_it("reference --pipeline pipeline.toml --out shipped a.fq b.fq c.fq");
    fs::write(dir.path().join("spread.toml"), stages.replace("tasks = \"samples\"", "tasks = 5")).unwrap();
    assert_eq!(assay_in_it("reference --pipeline spread.toml --out spread a.fq b.fq c.fq"), shipped);
    let mut cargo = Command::new(env!("CARGO"));
    cargo
        .args(["build", "--release", "--target-dir", "target"])
        .env_remove("RUSTFLAGS")
        .current_dir(&dir)
        .succeed()
        .unwrap();
    fs::copy(
        dir.path().join("target/wasm32-unknown-unknown/release/distances.wasm"),
        dir.path().join("distances.wasm"),
    )
    .unwrap();
    assert_eq!(assay_in_it("reference --pipeline pipeline.toml --out built a.fq b.fq c.fq"), shipped);
}

/// Runs, among liars, a command that prints its arguments and then its input. Returns what each task printed.
fn echo(cluster: &Cluster, stage: &str, input: &str, files: &[(&str, &str)], args: &str) -> Vec<String> {
    let source = r#"#include <stdio.h>
        int main(int count, char **arguments) {
            for (int at = 1; at < count; at++) printf("%s ", arguments[at]);
            for (int byte; (byte = getchar()) != EOF;) putchar(byte);
        }"#;
    let dir = tempfile::tempdir().unwrap();
    let stages = format!("{input}\n[[stage]]\nname = 'echo'\nfiles = ['{{}}']\n{stage}");
    for (name, text) in [("echo.c", source), ("p.toml", &stages)].iter().chain(files) {
        fs::write(dir.path().join(name), text).unwrap();
    }
    Command::new(format!("{REPO}/sdk/wasi/cc"))
        .args(["echo.c", "-o", "echo.wasm"])
        .current_dir(&dir)
        .succeed()
        .unwrap();
    let words = format!("job submit --pipeline p.toml {args}");
    let job = cluster.command(words.split_whitespace()).current_dir(&dir).succeed().unwrap();
    let status = cluster.wait(job.trim().parse().unwrap()).unwrap();
    assert_eq!(
        (status.phase, cluster.wrongly_convicted().unwrap()),
        (Phase::Finalized, [].into()),
        "{status:?}"
    );
    let result = fetch(cluster, status.id);
    (0..).map_while(|task| fs::read_to_string(result.join(format!("{task:07}"))).ok()).collect()
}

#[test]
fn a_command_gets_one_file_a_task_or_one_row_of_a_sweep() {
    let cluster = cluster("--workers 9 --liars always=1");
    let long = "0123456789".repeat(100);
    let files = [("large.txt", &*long), ("none.txt", ""), ("small.txt", "x")];
    let (stage, input) = (
        "tasks = 'samples'\ncommand = ['echo.wasm', '{sample}']",
        "input = { split = 'file', part_bytes = 300 }",
    );
    let printed = echo(&cluster, stage, input, &files, "large.txt none.txt small.txt");
    assert_eq!(printed, [&format!("large {long}"), "none ", "small x"]);

    let sheet = ("sweep.csv", "sample,heat\ncold,{task}\nhot,350\n");
    let stage = "tasks = 'samples'\ncommand = ['echo.wasm', '{sample}', '-T{heat}', '{{task}}{other}']\nverbatim = ['{other}']";
    let printed = echo(&cluster, stage, "", &[sheet], "--samples sweep.csv");
    assert_eq!(printed, ["cold -T{task} {0}{other} ", "hot -T350 {1}{other} "]);

    let stage = "tasks = 2\ncommand = ['echo.wasm', '{task}/{tasks}']";
    assert_eq!(echo(&cluster, stage, "", &[], ""), ["0/2 ", "1/2 "]);
}
