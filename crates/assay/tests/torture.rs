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
