//! No order to destroy outlives a cold start, since that may be a restore of whole disks.

use std::{collections::BTreeMap, fs, path::PathBuf, thread::sleep, time::Duration};

use assay_lab::{
    Cluster, RunToEnd,
    waiting::{block_on, until},
};

use crate::{Reads, cluster, fetch, files_in, restores::await_erasure};

const TIMEOUT: Duration = Duration::from_secs(120);
const COORDINATOR: &str = "coordinator-0";
const NOTARY: &str = "notary-0";
/// A period of one second, and the ticks that would apply it.
const EXPIRY: Duration = Duration::from_secs(4);

/// Files that are overwritten in place look like those of a disk's snapshot: nothing shows that they are restored.
struct Snapshot {
    nodes: &'static [&'static str],
    files: BTreeMap<PathBuf, Vec<u8>>,
}

impl Snapshot {
    fn take(cluster: &mut Cluster, nodes: &'static [&'static str]) -> Self {
        let files =
            stop(cluster, nodes).into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect();
        start(cluster, nodes);
        cluster.await_trusted().unwrap();
        Self { nodes, files }
    }

    fn restore(self, cluster: &mut Cluster) {
        for newer in stop(cluster, self.nodes).into_iter().filter(|file| !self.files.contains_key(file)) {
            fs::remove_file(newer).unwrap();
        }
        for (file, bytes) in self.files {
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, bytes)).unwrap();
        }
        start(cluster, self.nodes);
    }
}

/// Returns the nodes' files.
fn stop(cluster: &mut Cluster, nodes: &[&str]) -> Vec<PathBuf> {
    nodes.iter().for_each(|node| cluster.kill(node));
    nodes.iter().flat_map(|node| files_in(&cluster.node(node).unwrap().dir)).collect()
}

fn start(cluster: &mut Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.restart(node).unwrap());
}

fn run(cluster: &Cluster, words: &str) -> String {
    cluster.command(words.split(' ')).succeed().unwrap()
}

#[test]
fn after_a_power_cut_results_expire_once_the_ledger_is_confirmed_and_not_before() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    assert!(!run(&cluster, "retention set 1s").contains("assay cluster confirm"));
    stop(&mut cluster, &[NOTARY, COORDINATOR]);
    start(&mut cluster, &[NOTARY, COORDINATOR]);
    cluster.await_trusted().unwrap();
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    sleep(EXPIRY);
    assert!(run(&cluster, "cluster status").contains("assay cluster confirm"));
    let refusal = cluster.command(["cluster", "confirm"]).succeed().unwrap_err();
    assert!(format!("{refusal:#}").contains("would delete 1 "), "{refusal:#}");
    fetch(&cluster, job);

    run(&cluster, "cluster confirm --delete-older");
    await_erasure(&cluster, job);
    assert!(cluster.status(job).unwrap().deleted);
}

fn assert_no_forgotten_period_is_applied(restored: &'static [&'static str]) {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    run(&cluster, "retention set 1s");
    let snapshot = Snapshot::take(&mut cluster, restored);
    // No store hears of the change.
    cluster.pause(NOTARY).unwrap();
    run(&cluster, "retention off");
    run(&cluster, "cluster confirm");
    cluster.kill(COORDINATOR);
    cluster.resume(NOTARY).unwrap();

    snapshot.restore(&mut cluster);
    cluster.await_trusted().unwrap();
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    sleep(EXPIRY);
    assert!(!cluster.status(job).unwrap().deleted, "the forgotten period was applied");
    let retention = block_on(cluster.client().retention()).unwrap();
    assert_eq!(retention, assay_api::Retention { seconds: Some(1), paused: true });
    fetch(&cluster, job);
}

#[test]
fn after_a_restore_of_every_whole_disk_nothing_expires_by_a_period_that_was_ended_since() {
    assert_no_forgotten_period_is_applied(&[COORDINATOR, NOTARY]);
}

#[test]
fn after_a_restore_of_a_whole_disk_nothing_expires_by_a_period_that_was_ended_since() {
    assert_no_forgotten_period_is_applied(&[COORDINATOR]);
}

#[test]
fn a_command_from_before_a_restore_is_refused_although_the_backup_has_all_that_it_had_seen() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    run(&cluster, "retention set 30d");
    let request = |cluster: &Cluster, method, path: &str| {
        let url = format!("{}{path}", cluster.roster().coordinators[0].url);
        reqwest::Client::new().request(method, url).bearer_auth(&cluster.manifest().token)
    };
    let edits = request(&cluster, reqwest::Method::GET, "/v1/edits");
    let edits: assay_api::Edits = block_on(async { edits.send().await?.json().await }).unwrap();
    Snapshot::take(&mut cluster, &[COORDINATOR, NOTARY]).restore(&mut cluster);

    // It comes as early as it can.
    let answer = || {
        let held = request(&cluster, reqwest::Method::POST, "/v1/retention");
        let held = held.header(assay_api::EDIT_HEADER, format!("{} 7", edits.mark));
        let sent = block_on(async { held.json(&serde_json::json!({"seconds": 1})).send().await });
        Ok(sent.ok().map(|reply| reply.status().as_u16()).filter(|&status| status != 503))
    };
    assert_eq!(until("an answer", TIMEOUT, answer).unwrap(), 412);
    assert!(run(&cluster, "retention show").contains("30 days"));
}
