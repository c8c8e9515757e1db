//! A short run of `assay lab torture`.
#![cfg(feature = "lab")]

#[path = "support/skip.rs"]
mod skip;

use std::process::Command;

use serde_json::Value;

/// Runs `assay lab torture` with these flags, and returns its summary.
fn torture(flags: &str) -> Value {
    let mut torture = Command::new(env!("CARGO_BIN_EXE_assay"));
    let output = torture.args(["lab", "torture", "--json"]).args(flags.split(' ')).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    eprint!("{said}");
    // It goes on without the faults that this machine cannot make, and says what they need.
    for (faults, needs) in
        said.lines().filter_map(|line| line.strip_prefix("No ")?.split_once(": they need "))
    {
        skip::skip(&format!("{} for {faults}", needs.trim_end_matches('.')));
    }
    serde_json::from_slice(&output.stdout).expect("the run reaches a verdict")
}

#[test]
fn the_promises_hold_under_random_faults() {
    let summary = torture("--seconds 15 --workers 10 --clients 4 --bases 1000000");

    // How soon a refusal comes is the one promise about speed, which a busy machine cannot be held to.
    let mut violations = summary["violations"].as_array().unwrap().iter();
    assert!(violations.all(|violation| violation["promise"] == "refused-promptly"), "{summary:#}");
    assert!(summary["jobs"].as_u64() >= Some(4) && summary["faults"].as_u64() >= Some(4), "{summary:#}");
    for figure in ["/pipelines", "/sabotage_refused", "/study_looks/search"] {
        assert!(summary.pointer(figure).and_then(Value::as_u64) > Some(0), "{figure} in {summary:#}");
    }
    // A client that is short of CPU sends its parts plain.
    let has_rotted = |kind| summary["faults_by_kind"][kind].is_u64();
    assert!(has_rotted("grouped parts rot") || has_rotted("plain parts rot"), "{summary:#}");
    for line in ["saved a grouped part", "sealed a packed witness"] {
        assert!(summary["logged"][line].as_u64() > Some(0), "{summary:#}");
    }
}

/// With no seconds for periods of faults, this is each scenario once.
#[test]
fn the_promises_hold_through_full_disks_wrong_clocks_late_commands_deletion_and_a_restore() {
    let summary = torture("--scenarios --seconds 0 --coordinators 3 --workers 8 --clients 3 --bases 1000000");

    assert_eq!(summary["violations"], Value::Array(Vec::new()), "{summary:#}");
    for kind in ["late command", "deletion with a notary down", "workers' disks small", "whole grid restored"]
    {
        assert!(summary["faults_by_kind"][kind].as_u64() > Some(0), "{summary:#}");
    }
    for kind in ["shared disks full", "wrong clocks", "leader cannot be dialled"] {
        if summary["faults_by_kind"][kind].is_null() {
            skip::skip(&format!("root and faketime, for \"{kind}\""));
        }
    }
}

/// With no seconds for periods of faults, this is one change of each kind, under load and the faults that come with changes.
#[test]
fn the_promises_hold_while_the_grid_is_changed() {
    let summary = torture("--changes --seconds 0 --workers 8 --clients 2 --bases 300000");

    assert_eq!(summary["violations"], Value::Array(Vec::new()), "{summary:#}");
    for kind in
        ["hosts added", "hosts drained", "tally-secret rotated", "signing-key rotated", "grid key edited"]
    {
        assert!(summary["faults_by_kind"][kind].as_u64() > Some(0), "{summary:#}");
    }
}
