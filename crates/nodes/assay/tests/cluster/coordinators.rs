//! Coordinators with old or hung disks may make the grid wait, but never make it forget.

use std::{fs, path::Path, thread::sleep, time::Duration};

use assay_api::{NodeState, Phase};
use assay_lab::{
    Cluster, Role,
    waiting::{block_on, until},
};
use assay_torture::disk::LoopDisk;
use tempfile::TempDir;

use crate::{Reads, cluster, files_in, skip};

const TIMEOUT: Duration = Duration::from_secs(120);
/// Several times what coordinators need to give up a leader and elect another.
const TIME_TO_ELECT: Duration = Duration::from_secs(10);

/// The names of five coordinators, the leader first.
fn roles(cluster: &Cluster) -> [String; 5] {
    let (leader, mut names) = (cluster.leader().unwrap(), cluster.names(Role::Coordinator));
    names.sort_by_key(|name| *name != leader);
    names.try_into().unwrap()
}

pub fn copy(from: &Path, to: &Path) {
    for file in files_in(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

fn back_up(cluster: &mut Cluster, name: &str) -> TempDir {
    let backup = tempfile::tempdir().unwrap();
    cluster.kill(name);
    copy(&cluster.node(name).unwrap().dir, backup.path());
    cluster.restart(name).unwrap();
    cluster.await_trusted().unwrap();
    backup
}

fn restore(cluster: &mut Cluster, name: &str, backup: &TempDir) {
    cluster.destroy(name).unwrap();
    copy(backup.path(), &cluster.node(name).unwrap().dir);
    cluster.restart(name).unwrap();
}

/// Why a coordinator is not ready, as `cluster status` shows it.
pub fn why_not_ready(cluster: &Cluster, name: &str) -> Option<String> {
    let node =
        block_on(cluster.client().cluster()).ok()?.coordinators.into_iter().find(|node| node.name == name)?;
    node.detail.filter(|_| node.state == NodeState::NotReady)
}

/// The job is on three disks. Two of them are rolled back, and the third is out of reach.
#[test]
fn two_old_disks_and_two_that_missed_a_job_wait_for_the_fifth() {
    let (mut cluster, reads) = (cluster("--coordinators 5 --workers 2"), Reads::new("200k", 1));
    let [leader, old_a, old_b, behind_a, behind_b] = roles(&cluster);
    let backups = [&old_a, &old_b].map(|name| (name, back_up(&mut cluster, name)));

    [&behind_a, &behind_b].iter().for_each(|name| cluster.pause(name).unwrap());
    let job = reads.submit(&cluster, "");
    reads.expect_result(&cluster, job);

    cluster.pause(&leader).unwrap();
    backups.iter().for_each(|(name, backup)| restore(&mut cluster, name, backup));
    [&behind_a, &behind_b].iter().for_each(|name| cluster.resume(name).unwrap());
    sleep(TIME_TO_ELECT);

    let seen = cluster.status(job).map(|status| status.phase).map_err(|error| error.to_string());
    assert!(seen.as_ref().is_err_and(|error| !error.contains("no job")), "{seen:?}");
    for name in [&old_a, &behind_a] {
        let offer = || Ok(why_not_ready(&cluster, name).filter(|why| why.contains("force recovery")));
        until("the override to be offered", TIMEOUT, offer).unwrap();
    }

    cluster.resume(&leader).unwrap();
    cluster.await_trusted().unwrap();
    assert_eq!(cluster.status(job).unwrap().phase, Phase::Finalized);
}

#[test]
fn five_restart_without_one_that_has_long_been_dead() {
    let (mut cluster, reads) = (cluster("--coordinators 5 --workers 2"), Reads::new("200k", 2));
    let [dead, old, rest @ ..] = roles(&cluster);
    let backup = back_up(&mut cluster, &old);
    cluster.kill(&dead);
    let job = reads.submit(&cluster, "");
    reads.expect_result(&cluster, job);
    until("the demotion", TIMEOUT, || {
        let mut coordinators =
            block_on(cluster.client().cluster()).into_iter().flat_map(|grid| grid.coordinators);
        Ok(coordinators.any(|node| node.name == dead && node.votes == Some(false)).then_some(()))
    })
    .unwrap();

    rest.iter().for_each(|name| cluster.kill(name));
    restore(&mut cluster, &old, &backup);
    rest.iter().for_each(|name| cluster.restart(name).unwrap());
    reads.expect_result(&cluster, job);

    cluster.restart(&dead).unwrap();
    cluster.await_trusted().unwrap();
    rest[..2].iter().for_each(|name| cluster.kill(name));
    reads.expect_result(&cluster, reads.submit(&cluster, "--key another"));
}

#[test]
fn a_notary_that_is_interrupted_says_so() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let name = cluster.names(Role::Notary).remove(0);
    crate::lab::signal("INT", cluster.node(&name).unwrap().pid);
    until("it to stop", TIMEOUT, || Ok((!cluster.is_running(&name)).then_some(()))).unwrap();
    assert!(fs::read_to_string(cluster.log(&name)).unwrap().contains("stops, since it was sent SIGINT"));
}

#[test]
fn a_hung_disk_shows_in_the_status_and_jobs_go_on_whether_it_is_the_leaders_or_not() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("200k", 3));
    let mut disks = Vec::new();
    for name in cluster.names(Role::Coordinator) {
        cluster.kill(&name);
        let Ok(disk) = LoopDisk::mount(&cluster.node(&name).unwrap().dir) else {
            return skip("root, loop devices and mkfs.ext4");
        };
        cluster.restart(&name).unwrap();
        cluster.await_trusted().unwrap();
        disks.push((name, disk));
    }

    for is_leader in [false, true] {
        let leader = cluster.leader().unwrap();
        let (name, disk) = disks.iter_mut().find(|(name, _)| (*name == leader) == is_leader).unwrap();
        disk.freeze().unwrap();
        reads.expect_result(&cluster, reads.submit(&cluster, &format!("--key before-{name}")));
        let shown = || Ok(why_not_ready(&cluster, name).filter(|why| why.contains("disk does not answer")));
        until("the status to show it", TIMEOUT, shown).unwrap();
        reads.expect_result(&cluster, reads.submit(&cluster, &format!("--key after-{name}")));
        disk.thaw().unwrap();
        cluster.await_trusted().unwrap();
    }
}
