//! Whole grids of real processes, driven through the command line.
//!
//! Set `ASSAY_LAB_KEEP=1` to keep the nodes' logs.

#![cfg(feature = "lab")]

#[cfg(target_os = "linux")]
mod acme;
#[cfg(target_os = "linux")]
mod address_limit;
mod alerts;
mod ancestry;
mod applicants;
#[cfg(target_os = "linux")]
mod archives;
#[cfg(unix)]
mod backups;
#[cfg(unix)]
mod buckets;
mod certificates;
mod changes;
mod cheats;
mod checksums;
mod client;
#[cfg(target_os = "linux")]
mod clocks;
#[cfg(unix)]
mod cold_starts;
mod commands;
mod contents;
mod coordinators;
mod dashboard;
mod datasets;
mod downloads;
mod early;
#[cfg(target_os = "linux")]
mod failed_writes;
mod grouping;
mod histories;
mod imports;
#[cfg(unix)]
mod incarnations;
mod input;
mod intake;
mod jobs;
#[cfg(target_os = "linux")]
mod junk;
mod kinship;
mod lab;
mod liars;
mod lineage;
mod lookups;
mod losses;
mod lost_outputs;
mod machines;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod memory;
mod names;
mod old_settings;
mod outages;
mod packed_witnesses;
mod pipelines;
mod public;
mod publish;
mod repeats;
#[cfg(unix)]
mod replaced;
#[cfg(unix)]
mod restores;
mod results;
mod revocation;
mod samples;
mod scheduler_panics;
mod scientist;
#[cfg(target_os = "linux")]
mod scrapers;
mod screen;
mod self_update;
mod sessions;
#[path = "../support/skip.rs"]
mod skip;
mod snakemake;
mod stalls;
mod storage;
mod study;
mod study_search;
mod upgrade;
mod uploads;
mod user_seals;
mod volunteer;
mod web_clients;
mod withdrawals;
#[cfg(target_os = "linux")]
mod worker_install;
mod worker_page;

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use assay_api::{JobStatus, Phase};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_lab::{Assay, Cluster, RunToEnd};
use skip::skip;
use tempfile::TempDir;

fn assay() -> Assay {
    Assay::at(env!("CARGO_BIN_EXE_assay"))
}

/// `flags` are those of `lab up`.
fn cluster(flags: &str) -> Cluster {
    Cluster::start(&assay(), &flags.parse().unwrap()).unwrap()
}

/// Synthetic reads, and the root that they must give.
struct Reads {
    file: PathBuf,
    root: Hash,
    _dir: TempDir,
}

impl Reads {
    fn new(bases: &str, seed: u64) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("reads.fq");
        assay().reads(bases, "genome", seed, &file).unwrap();
        Self { root: assay().reference([&file]).unwrap(), file, _dir: dir }
    }

    fn args(&self, flags: &str) -> Vec<OsString> {
        flags.split_whitespace().map(OsString::from).chain([self.file.clone().into()]).collect()
    }

    fn submit(&self, cluster: &Cluster, flags: &str) -> JobId {
        cluster.submit(self.args(flags)).unwrap()
    }

    /// Waits for the job, and holds it to the promises that every job must keep.
    #[track_caller]
    fn expect_result(&self, cluster: &Cluster, job: JobId) -> JobStatus {
        let status = cluster.wait(job).unwrap();
        assert_eq!((status.phase, status.root), (Phase::Finalized, Some(self.root)), "{status:?}");
        assert_eq!(cluster.wrongly_convicted().unwrap(), [].into());
        assert_eq!(cluster.panicked(), [""; 0]);
        status
    }
}

/// Fetches a result, and verifies it offline.
fn fetch(cluster: &Cluster, job: JobId) -> PathBuf {
    let out = tempfile::tempdir_in(cluster.dir()).unwrap().keep().join("result");
    cluster.command(["job", "fetch", &job.to_string(), "--out"]).arg(&out).succeed().unwrap();
    cluster.command(["result", "verify"]).arg(&out).succeed().unwrap();
    out
}

/// Restarts a host from a shell that first runs `prelude`, and waits until it is ready.
#[cfg(unix)]
fn restart_after(cluster: &mut Cluster, name: &str, prelude: &str) {
    let script = cluster.dir().join(format!("start-{name}"));
    write_script(&script, &format!("{prelude}\nexec {:?} \"$@\"", assay().path()));
    cluster.install(name, &Assay::at(script)).unwrap();
    cluster.await_trusted().unwrap();
}

/// Another process writes it. If this one did, another test's new child could hold it open, and it would be too "busy" to run.
#[cfg(unix)]
fn write_script(path: &Path, body: &str) {
    let write = r#"printf '#!/bin/sh\n%s\n' "$1" >"$0" && chmod 755 "$0""#;
    std::process::Command::new("sh").args(["-c", write]).arg(path).arg(body).succeed().unwrap();
}

/// Every file below `dir`. Those of a running node may be gone by the time they are used.
fn files_in(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}
