//! Small runs of `assay lab bench homes` and `commons`: real jobs behind NATs, on lines with delay and loss.
#![cfg(feature = "lab")]

#[path = "support/skip.rs"]
mod skip;

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
    time::Duration,
};

use assay_lab::{RunToEnd, waiting::until};
use serde_json::Value;

const PROBE: &str =
    "ip tuntap add mode tun && tc qdisc add dev lo root tbf rate 1mbit burst 9k limit 9k && nft add table t";

fn homes(flags: &str) -> Option<Command> {
    benchmark("homes", flags)
}

/// The benchmark with these flags, if this machine can run it.
fn benchmark(profile: &str, flags: &str) -> Option<Command> {
    if Command::new("unshare").args(["--net", "sh", "-c", PROBE]).succeed().is_err() {
        skip::skip("root, network namespaces, TUN devices, iproute2 and nftables");
        return None;
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_assay"));
    // The floors here are about two seconds, so this only turns a hang into a failure.
    command.args(["lab", "bench", profile, "--json", "--stop-at", "300"]).args(flags.split(' '));
    command.env("https_proxy", "http://127.0.0.1:9");
    Some(command)
}

fn bytes(leg: &Value, counter: &str) -> f64 {
    leg["traffic"][counter]["bytes"].as_f64().unwrap()
}

#[test]
fn homes_of_every_kind_finish_a_job_with_liars_and_churn_and_the_kernel_counts_their_bytes() {
    let flags = "--workers 10 --link 20/4 --bases 30M --symmetric 15 --no-udp 10 --legs hostile --liars always=1 --t 10";
    let Some(mut homes) = homes(flags) else { return };
    let figures: Value = homes.json().unwrap();
    let leg = &figures["legs"]["hostile"];

    assert_eq!(figures["correct"], true, "{figures:#}");
    assert_eq!(leg["nodes_that_stopped"], Value::Array(Vec::new()), "{figures:#}");
    // Nothing can beat the floor unless a line is faster than it should be.
    assert!(figures["time_vs_floor"].as_f64() > Some(1.0), "{figures:#}");
    let roofline = leg["roofline"].as_object().unwrap();
    let accounted: f64 = roofline.values().filter_map(Value::as_f64).sum();
    assert!((accounted - leg["seconds"].as_f64().unwrap()).abs() < 0.01, "{figures:#}");
    let result_bytes = leg["payload_bytes"]["result"].as_f64().unwrap();
    assert!(bytes(leg, "udp_to_peers") > result_bytes, "no piece went from home to home: {figures:#}");
    assert!(figures["operator_sent_times"].as_f64() > Some(0.5), "{figures:#}");
    assert!(figures["added_delay_ms"]["p95"].is_f64(), "{figures:#}");
}

#[test]
fn with_udp_blocked_in_every_home_a_job_finishes() {
    let flags = "--workers 4 --link 10/2 --bases 10M --symmetric 0 --no-udp 100 --legs calm";
    let Some(mut homes) = homes(flags) else { return };
    let figures: Value = homes.json().unwrap();
    let leg = &figures["legs"]["calm"];

    assert_eq!(figures["correct"], true, "{figures:#}");
    assert_eq!(bytes(leg, "udp_to_peers") + bytes(leg, "udp_to_servers"), 0.0, "{figures:#}");
    let shuffle_bytes = leg["payload_bytes"]["shuffle"].as_f64().unwrap();
    assert!(bytes(leg, "tcp_to_servers") > shuffle_bytes / 2.0, "the homes did not do the work: {figures:#}");
}

/// Each router has room for fewer flows than there are peers, and forgets one between two pings.
#[test]
fn behind_routers_with_small_tables_and_short_memories_a_job_finishes() {
    let flags = "--workers 12 --link 4/1 --bases 60M --symmetric 0 --no-udp 0 --legs calm --router-flows 12 --router-timeout 10";
    let Some(mut homes) = homes(flags) else { return };
    let figures: Value = homes.json().unwrap();
    let leg = &figures["legs"]["calm"];

    assert_eq!(figures["correct"], true, "{figures:#}");
    assert!(bytes(leg, "udp_to_peers") > leg["payload_bytes"]["result"].as_f64().unwrap(), "{figures:#}");
}

#[test]
fn a_benchmark_that_is_killed_leaves_no_process_or_file() {
    let Some(mut homes) = homes("--workers 2 --link 1/0.1 --bases 10M --legs calm") else { return };
    let temporary = tempfile::tempdir().unwrap();
    let mut benchmark = homes.env("TMPDIR", temporary.path()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(benchmark.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(said.any(|line| line.contains("homes joined")));
    let processes = || {
        let folder = temporary.path().to_str().unwrap();
        let command_line = |entry: fs::DirEntry| fs::read_to_string(entry.path().join("cmdline")).ok();
        fs::read_dir("/proc")
            .unwrap()
            .flatten()
            .filter_map(command_line)
            .filter(|it| it.contains(folder))
            .count()
    };
    assert!(processes() >= 8);

    benchmark.kill().unwrap();
    benchmark.wait().unwrap();

    // The namespaces have no names, so they go with their last process.
    let is_clean = || processes() == 0 && fs::read_dir(temporary.path()).unwrap().next().is_none();
    until("all to be gone", Duration::from_secs(120), || Ok(is_clean().then_some(()))).unwrap();
}

#[test]
fn a_sites_link_carries_the_upload_and_the_workers_bytes_but_not_the_copies() {
    let flags = "--workers 6 --notaries 5 --site-link 20 --bases 20M --legs hostile --liars always=1";
    let Some(mut commons) = benchmark("commons", flags) else { return };
    let figures: Value = commons.json().unwrap();
    let number = |pointer: &str| figures.pointer(pointer).and_then(Value::as_f64).unwrap();

    assert_eq!(figures["correct"], true, "{figures:#}");
    let copies = number("/legs/hostile/operator_bytes/copies") / number("/bases");
    for way in ["in", "out"] {
        // What the kernel counted beyond the notaries' own counts.
        let rest = number(&format!("/bytes_per_base/{way}/headers_and_messages"));
        assert!(0.0 < rest && rest < copies, "{figures:#}");
    }
    assert!(number("/bytes_per_base/in/witnesses") > 0.0, "{figures:#}");
    assert!(number("/upload_share_of_link") < 1.0, "{figures:#}");
}

#[test]
fn an_upload_can_be_timed_alone() {
    let Some(mut commons) = benchmark("commons", "--upload-only --notaries 1 --bases 4M") else { return };
    let figures: Value = commons.json().unwrap();

    assert_eq!(figures["correct"], true, "{figures:#}");
    let share = figures["upload_share_of_link"].as_f64().unwrap();
    assert!(0.0 < share && share < 1.0, "{figures:#}");
}
