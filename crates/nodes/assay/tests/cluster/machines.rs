//! Workers and notaries that fail cost time, and nothing else.
//!
//! Slow uplinks stretch the shuffle to several seconds, so that a fault lands in the middle of it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    process::Stdio,
    time::Duration,
};

use assay_api::{Acknowledged, JobProgress, NodeState};
use assay_dataflow::JobId;
use assay_lab::{
    Cluster, Metrics, Role, RunToEnd,
    waiting::{block_on, until},
};
use assay_store::Kind;
use assay_torture::disk::LoopDisk;

use crate::{
    Reads, assay, changes::assert_every_notary_holds, cluster, fetch, files_in, skip, volunteer::await_cores,
};

const TIMEOUT: Duration = Duration::from_secs(300);

/// Five workers, each with about 700 kB to send at 125 kB/s.
fn in_mid_shuffle(flags: &str) -> (Cluster, Reads, JobId) {
    let (cluster, reads) = (cluster(&format!("--workers 5 --link 100/1 {flags}")), Reads::new("5M", 1));
    let job = reads.submit(&cluster, "--mappers 10 --reducers 10");
    let status = cluster.wait_until(job, |status| status.stages[0].committed == 10).unwrap();
    assert!(status.stages[1].committed < 10, "the shuffle is over already");
    (cluster, reads, job)
}

fn replace_the_whole_fleet(flags: &str) -> JobProgress {
    let (mut cluster, reads, job) = in_mid_shuffle(flags);
    let before = cluster.status(job).unwrap().progress;
    cluster.remove_workers(&cluster.names(Role::Worker)).unwrap();
    cluster.add_workers(&vec![None; 5]).unwrap();
    // Counted over the shuffle alone, since a whole job's audits would make up ten runs by themselves.
    let after = cluster.wait_until(job, |status| status.stages[1].committed == 10).unwrap().progress;
    // A mapper whose auditors have vanished too is run again by a notary.
    let runs = |progress: JobProgress| progress.runs + progress.notary_runs;
    let repeats = (runs(after) - runs(before)) - (after.committed - before.committed);
    assert!(repeats >= 10, "not every mapper ran again: {before:?}, then {after:?}");
    reads.expect_result(&cluster, job).progress
}

#[test]
fn the_whole_fleet_is_replaced() {
    let progress = replace_the_whole_fleet("--audit-rate 0");
    assert!(progress.regenerated >= 10 && progress.recomputed == 0, "{progress:?}");
}

/// An audit that was open brings a lost output back too, and is not counted as a regeneration.
#[test]
fn the_whole_fleet_is_replaced_while_audits_are_open() {
    for flags in ["", "--audit-rate 1"] {
        let progress = replace_the_whole_fleet(flags);
        // One notary run is summarize's.
        let repeats = progress.runs + progress.notary_runs - 1 - progress.tasks;
        assert!(repeats >= 10 && progress.recomputed == 0, "{progress:?}");
    }
}

#[test]
fn two_fifths_of_the_workers_vanish_at_once() {
    let (mut cluster, reads, job) = in_mid_shuffle("--audit-rate 0");
    let vanishing = cluster.draw_workers(2);
    cluster.remove_workers(&vanishing).unwrap();
    let progress = reads.expect_result(&cluster, job).progress;
    assert!((1..10).contains(&progress.regenerated) && progress.recomputed == 0, "{progress:?}");
}

#[test]
fn a_paused_worker_is_worked_around_and_comes_back_harmlessly() {
    let (mut cluster, reads, job) = in_mid_shuffle("");
    cluster.pause("worker-0").unwrap();
    cluster.wait_until(job, |status| status.stages[1].committed == 10).unwrap();
    cluster.resume("worker-0").unwrap();
    reads.expect_result(&cluster, job);
    cluster.await_workers(5).unwrap();
}

#[test]
fn a_restarted_worker_offers_what_it_still_holds() {
    let (mut cluster, reads, job) = in_mid_shuffle("--audit-rate 0");
    // With all of them away, nobody is there to regenerate anything, however long the restart takes. Whoever
    // is back first could, so the coordinators are back last, and hear from everybody at once.
    let (workers, coordinators) = (cluster.names(Role::Worker), cluster.names(Role::Coordinator));
    coordinators.iter().chain(&workers).for_each(|name| cluster.kill(name));
    workers.iter().chain(&coordinators).for_each(|name| cluster.restart(name).unwrap());
    let progress = reads.expect_result(&cluster, job).progress;
    assert!(progress.regenerated < 10, "every mapper ran again: {progress:?}");
}

#[test]
fn corrupt_files_are_never_used_and_convict_nobody() {
    let (mut cluster, reads, job) = in_mid_shuffle("--audit-rate 0");
    for name in ["worker-0", "worker-1"] {
        cluster.kill(name);
        let outputs = files_in(&cluster.node(name).unwrap().dir.join("shelf"));
        assert!(!outputs.is_empty());
        outputs.iter().for_each(corrupt);
        cluster.restart(name).unwrap();
    }
    assert!(reads.expect_result(&cluster, job).progress.regenerated > 0);
}

/// Changes a byte in every 4 KiB, but for the ends, where a file keeps its labels.
fn corrupt(path: &PathBuf) {
    let (bytes, file) = (fs::read(path).unwrap(), File::options().write(true).open(path).unwrap());
    for at in (4096..bytes.len().saturating_sub(4096)).step_by(4096) {
        file.write_all_at(&[!bytes[at]], at as u64).unwrap();
    }
}

fn stored(cluster: &Cluster, notary: &str) -> BTreeSet<assay_store::Key> {
    assay_store::inventory(&cluster.node(notary).unwrap().dir.join("store"))
}

#[test]
fn a_notary_is_lost_with_its_disk_during_an_upload() {
    let (mut cluster, reads) = (cluster("--workers 3"), Reads::new("20M", 2));
    let mut submit = cluster.command(["job", "submit", "--json"]);
    let submit =
        submit.args(reads.args("--mappers 500 --reducers 4")).stdout(Stdio::piped()).spawn().unwrap();
    until("the first part", TIMEOUT, || Ok(stored(&cluster, "notary-0").pop_first())).unwrap();
    cluster.destroy("notary-0").unwrap();

    let job = serde_json::from_slice::<Acknowledged>(&submit.wait_with_output().unwrap().stdout).unwrap().id;
    reads.expect_result(&cluster, job);
    fetch(&cluster, job);
}

#[test]
fn a_notary_is_lost_with_its_disk_amid_seals_and_disputes() {
    // Work is assigned by measured bandwidth, so the liars may get no task to lie about. Such a run must be right too.
    let has_met_a_lie = |_| {
        let (mut cluster, reads, job) = in_mid_shuffle("--liars once@shuffle=1,once@graph=1");
        let status = cluster.wait_until(job, |status| status.stages[1].committed >= 5).unwrap();
        assert!(!status.phase.is_final());
        cluster.destroy("notary-1").unwrap();
        let (status, lies) = (reads.expect_result(&cluster, job), cluster.lies().unwrap());
        assert_eq!(status.convicted.is_empty(), lies.is_empty(), "{lies:?}");
        fetch(&cluster, job);
        !lies.is_empty()
    };
    assert!((0..10).any(has_met_a_lie), "no liar was given a task");
}

#[test]
fn every_notary_in_turn_loses_its_disk_and_the_copies_are_restored() {
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("1M", 3));
    let job = reads.submit(&cluster, "--mappers 6 --reducers 6");
    let lose_each_disk = |cluster: &mut Cluster| {
        let notaries = cluster.names(Role::Notary);
        let all_copies = |cluster: &Cluster| {
            let disks: Vec<_> = notaries.iter().map(|name| stored(cluster, name)).collect();
            let has_all = |key: &assay_store::Key| {
                disks.iter().filter(|disk| disk.contains(key)).count()
                    >= if key.kind == Kind::Input { 2 } else { 3 }
            };
            Ok(disks.iter().flatten().next().filter(|_| disks.iter().flatten().all(has_all)).map(drop))
        };
        for name in &notaries {
            until("two copies of the input, and three of all else", TIMEOUT, || all_copies(cluster)).unwrap();
            cluster.destroy(name).unwrap();
            cluster.restart(name).unwrap();
        }
        cluster.await_trusted().unwrap();
    };

    lose_each_disk(&mut cluster);
    cluster.add_workers(&[None, None]).unwrap();
    reads.expect_result(&cluster, job);
    cluster.remove_workers(&cluster.names(Role::Worker)).unwrap();
    lose_each_disk(&mut cluster);
    fetch(&cluster, job);
}

/// The job starts just after the disk hangs, so the notary is given seals before it has noticed.
///
/// The job is small and the lines are fast, because the scheduler may copy an output from a holder that is really slow,
/// with no notary at fault. Here only a notary that makes no progress could make a holder look slow.
#[test]
fn a_notary_with_a_hung_disk_withdraws_and_no_worker_pays_for_it() {
    let (mut cluster, reads) = (cluster("--workers 5 --audit-rate 0"), Reads::new("200K", 1));
    cluster.kill("notary-0");
    let Ok(mut disk) = LoopDisk::mount(&cluster.node("notary-0").unwrap().dir) else {
        return skip("root, loop devices and mkfs.ext4");
    };
    cluster.restart("notary-0").unwrap();
    cluster.await_trusted().unwrap();
    let tell_workers = |verb| {
        for worker in cluster.nodes(Role::Worker) {
            assay().command(["worker", verb, "--dir"]).arg(&worker.dir).succeed().unwrap();
        }
    };
    tell_workers("pause");
    await_cores(&cluster, 0);
    let job = reads.submit(&cluster, "--mappers 10 --reducers 10");

    disk.freeze().unwrap();
    tell_workers("resume");
    until("the status to show it, and the coordinators to count it out", TIMEOUT, || {
        let grid = block_on(cluster.client().cluster())?;
        Ok((grid.notaries[0].state != NodeState::Ready && grid.fleet.notaries == 2).then_some(()))
    })
    .unwrap();
    until("the dashboard's list to say why", TIMEOUT, || {
        let mut list = std::net::TcpStream::connect(cluster.manifest().api[0].trim_start_matches("http://"))?;
        write!(
            list,
            "GET /v1/cluster HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n",
            cluster.manifest().token
        )?;
        Ok(io::read_to_string(list)?.contains("withdrawn, because its disk").then_some(()))
    })
    .unwrap();
    let second = reads.submit(&cluster, "--mappers 3 --reducers 3");
    for job in [job, second] {
        let progress = reads.expect_result(&cluster, job).progress;
        assert_eq!((progress.regenerated, progress.recomputed), (0, 0), "{progress:?}");
        fetch(&cluster, job);
    }

    disk.thaw().unwrap();
    cluster.await_trusted().unwrap();
    assert_every_notary_holds(&cluster, &[job, second]);
    cluster.kill("notary-1");
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 2 --reducers 2"));
}

#[test]
fn every_metric_that_an_operator_is_told_to_watch_is_there_without_a_token() {
    let (cluster, guide) = (cluster("--workers 1"), include_str!("../../../../../docs/monitoring.md"));
    let names: Vec<_> = guide.split('`').filter(|quoted| quoted.starts_with("assay_")).collect();
    let (of_notaries, names): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|name| name.starts_with("assay_notary_"));
    assert!(!names.is_empty() && !of_notaries.is_empty());
    for url in &cluster.manifest().api {
        let metrics = Metrics::scrape(url).unwrap();
        names.iter().for_each(|name| _ = metrics.get(name).unwrap());
    }
    for notary in &cluster.roster().notaries {
        let metrics = Metrics::scrape(&notary.url).unwrap();
        of_notaries
            .iter()
            .chain(&["assay_notary_seals_held_total"])
            .for_each(|name| _ = metrics.get(name).unwrap());
    }
}
