//! Two ways in which a check could stop checking without anybody noticing.

use std::{fs, path::PathBuf, process::Command};

use walkdir::WalkDir;

const REPO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

fn files(folder: &str, extension: &str) -> Vec<PathBuf> {
    let entries = WalkDir::new(format!("{REPO}/{folder}")).into_iter();
    let paths = entries.filter_entry(|entry| entry.file_name() != "target").map(|it| it.unwrap().into_path());
    let found: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect();
    assert!(!found.is_empty(), "{folder} has no .{extension} file");
    found
}

/// The planted bugs show that `lab torture` can fail. Running them takes half an hour, so only this is done every time.
#[test]
fn every_planted_bug_still_applies() {
    for patch in files("crates/testing/torture/planted", "patch") {
        let mut dry_run = Command::new("patch");
        dry_run.args(["-p1", "--dry-run", "--force", "--fuzz=1", "--directory", REPO, "--input"]);
        let output = dry_run.arg(&patch).output().expect("./test installs patch");
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success(), "{} must be made again:\n{said}", patch.display());
    }
}

#[test]
fn no_test_is_ignored() {
    for source in files("crates", "rs") {
        let text = fs::read_to_string(&source).unwrap();
        let ignored = text.lines().find(|line| line.trim_start().starts_with("#[ignore"));
        assert_eq!(ignored, None, "{}: mend the test, or delete it", source.display());
    }
}
