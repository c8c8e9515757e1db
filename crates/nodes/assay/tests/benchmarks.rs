//! Every profile of `assay lab bench` at a tiny size, so that none breaks unnoticed. No figure is held to an aim here.
#![cfg(all(feature = "lab", target_os = "linux"))]

#[path = "support/skip.rs"]
mod skip;

use std::process::Command;

use assay_lab::RunToEnd;
use serde_json::Value;

const ASSAY: &str = env!("CARGO_BIN_EXE_assay");
/// These need root, and have a file of tests to themselves.
const TESTED_ELSEWHERE: &[&str] = &["homes", "commons"];

/// Runs a profile, and expects a right answer and a positive number at each of these JSON pointers.
fn expect_figures(profile: &str, flags: &str, figures: &[&str]) {
    // A desktop's soft limit of 1,024 open files is too few.
    let script = format!("ulimit -Sn $(ulimit -Hn); exec {ASSAY:?} lab bench {profile} --json {flags}");
    let printed: Value = Command::new("sh").args(["-c", &script]).json().unwrap();
    assert_eq!(printed["correct"], true, "{printed:#}");
    for figure in figures {
        assert!(printed.pointer(figure).and_then(Value::as_f64) > Some(0.0), "no {figure} in {printed:#}");
    }
}

macro_rules! profiles {
    ($($test:ident: $profile:literal, $flags:literal => $figures:expr;)*) => {
        const PROFILES: &[&str] = &[$($profile),*];
        $(#[test]
        fn $test() {
            expect_figures($profile, $flags, &$figures);
        })*
    };
}

profiles! {
    local: "local", "--only trusted-share --share-bases 2M" => ["/trusted_share"];
    pilot: "pilot", "--workers 8 --bases 2M --liars always=1" => ["/price_of_trust", "/time_vs_floor"];
    miniature: "miniature", "--workers 8 --bases 2M --legs calm" => ["/calm_time_vs_floor"];
    attacks: "attacks", "--jobs short --workers 6 --bases 1M --attacks always" => ["/worst_vs_target"];
    crowd: "crowd", "--workers 8 --bases 2M" => ["/asked_at_once", "/notary_rss_mb"];
    dispatch: "dispatch", "--tasks 30000 --queued 1 --kill-leader-at 1" => ["/tasks_per_s", "/failover_s"];
    swarm: "swarm", "--workers 50 --share-cores --legs calm,storm" => ["/seconds", "/coordinator_rss_mb"];
    idle: "idle", "--workers 20 --coordinators 3 --watch 1" => ["/tiny_job_s", "/all_back_s"];
    surge: "surge", "--room 20 --times 3 --jobs 1" => ["/time_vs_calm", "/put_off"];
    tidewater: "tidewater", "--tenth" => ["/hours", "/time_vs_floor"];
    tidewater_1g: "tidewater-1g", "--hundredth" => ["/hours", "/input_sent_times"];
    tidewater_100: "tidewater-100", "--hundredth --link-mbit 40000" => ["/hours", "/input_sent_times"];
    tidewater_4x: "tidewater-4x", "--tenth" => ["/hours", "/time_vs_floor"];
}

#[test]
fn local_against_kmc() {
    if Command::new("kmc").output().is_err() {
        return skip::skip("KMC");
    }
    expect_figures("local", "--only kmc --bases 2M", &["/wall_vs_kmc"]);
}

#[test]
fn every_profile_has_a_test() {
    let help = Command::new(ASSAY).args(["lab", "bench", "--help"]).succeed().unwrap();
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let mut offered: Vec<_> = listed.map_while(|line| line.split_whitespace().next()).collect();
    let mut tested = [PROFILES, TESTED_ELSEWHERE, &["help"]].concat();
    offered.sort_unstable();
    tested.sort_unstable();
    assert_eq!(offered, tested);
}
