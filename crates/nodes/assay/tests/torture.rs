//! A short run of `assay lab torture`.
#![cfg(feature = "lab")]

use std::process::{Command, Stdio};

use serde_json::Value;

#[test]
fn the_promises_hold_under_random_faults() {
    let mut torture = Command::new(env!("CARGO_BIN_EXE_assay"));
    torture.args("lab torture --json --seconds 15 --workers 10 --clients 4 --bases 1000000".split(' '));
    let output = torture.stderr(Stdio::inherit()).output().unwrap();
    let summary: Value = serde_json::from_slice(&output.stdout).expect("the run reaches a verdict");

    // How soon a refusal comes is the one promise about speed, which a busy machine cannot be held to.
    let mut violations = summary["violations"].as_array().unwrap().iter();
    assert!(violations.all(|violation| violation["promise"] == "refused-promptly"), "{summary:#}");
    assert!(summary["jobs"].as_u64() >= Some(4) && summary["faults"].as_u64() >= Some(4), "{summary:#}");
    for figure in ["pipelines", "sabotage_refused"] {
        assert!(summary[figure].as_u64() > Some(0), "{summary:#}");
    }
}

/// With no seconds for periods of faults, this is one change of each kind, under load and the faults that come with changes.
#[test]
fn the_promises_hold_while_the_grid_is_changed() {
    let mut torture = Command::new(env!("CARGO_BIN_EXE_assay"));
    torture
        .args("lab torture --json --changes --seconds 0 --workers 8 --clients 2 --bases 300000".split(' '));
    let output = torture.stderr(Stdio::inherit()).output().unwrap();
    let summary: Value = serde_json::from_slice(&output.stdout).expect("the run reaches a verdict");

    assert_eq!(summary["violations"], Value::Array(Vec::new()), "{summary:#}");
    for kind in
        ["hosts added", "hosts drained", "tally-secret rotated", "signing-key rotated", "grid key edited"]
    {
        assert!(summary["faults_by_kind"][kind].as_u64() > Some(0), "{summary:#}");
    }
}
