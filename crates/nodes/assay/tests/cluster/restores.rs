//! A ledger that has gone back in time, beside a store that has not, costs no result.

use std::{collections::BTreeSet, fs, process::Command, time::Duration};

use assay_dataflow::JobId;
use assay_lab::{
    Cluster, Role, RunToEnd,
    waiting::{block_on, until},
};
use assay_store::{Key, Kind, inventory};

use crate::{Reads, cluster, fetch};

const TIMEOUT: Duration = Duration::from_secs(120);
const COORDINATOR: &str = "coordinator-0";

/// The job's objects, on each notary.
fn stored(cluster: &Cluster, job: JobId) -> Vec<BTreeSet<Key>> {
    let disks = cluster.nodes(Role::Notary).map(|notary| inventory(&notary.dir.join("store")));
    disks.map(|keys| keys.into_iter().filter(|key| key.job == job).collect()).collect()
}

pub(crate) fn await_erasure(cluster: &Cluster, job: JobId) {
    let folders: Vec<_> =
        cluster.nodes(Role::Notary).map(|notary| notary.dir.join("store").join(job.to_string())).collect();
    until("the job to be erased", TIMEOUT, || Ok(folders.iter().all(|it| !it.exists()).then_some(())))
        .unwrap();
}

fn order(cluster: &Cluster, verb: &str, job: JobId) {
    cluster.command(["job", verb, &job.to_string()]).succeed().unwrap();
}

/// Returns a job that is running in the stopped coordinator's ledger, and of which the notaries have only the result.
fn forgotten_result(reads: &Reads) -> (Cluster, JobId) {
    let mut cluster = cluster("--coordinators 1 --notaries 3 --workers 1");
    cluster.kill("worker-0");
    let job = reads.submit(&cluster, "--mappers 4");
    let (ledger, copy) = (cluster.node(COORDINATOR).unwrap().dir.clone(), cluster.dir().join("backup"));
    cluster.kill(COORDINATOR);
    Command::new("cp").arg("-a").arg(&ledger).arg(&copy).succeed().unwrap();
    cluster.restart(COORDINATOR).and_then(|()| cluster.await_trusted()).unwrap();
    cluster.restart("worker-0").unwrap();
    reads.expect_result(&cluster, job);
    let is_freed = || stored(&cluster, job).iter().flatten().all(|key| key.kind == Kind::Result);
    until("the input to be freed", TIMEOUT, || Ok(is_freed().then_some(()))).unwrap();

    cluster.kill("worker-0");
    cluster.destroy(COORDINATOR).unwrap();
    fs::rename(copy, ledger).unwrap();
    (cluster, job)
}

#[test]
fn a_job_that_a_restore_has_taken_back_gets_its_result_again() {
    let reads = Reads::new("100K", 1);
    let (mut cluster, job) = forgotten_result(&reads);
    cluster.restart(COORDINATOR).and_then(|()| cluster.await_trusted()).unwrap();
    until("the job to end", TIMEOUT, || Ok(cluster.status(job)?.root)).unwrap();
    reads.expect_result(&cluster, job);
    fetch(&cluster, job);
    let is_whole = || Ok(block_on(cluster.client().cluster())?.store.filter(|it| it.lost_jobs == 0));
    until("the input to be missed no more", TIMEOUT, is_whole).unwrap();
}

#[test]
fn a_result_outlasts_its_jobs_failure_after_a_restore_until_it_is_deleted() {
    let reads = Reads::new("100K", 1);
    let (mut cluster, job) = forgotten_result(&reads);
    let (result, notaries) = (stored(&cluster, job), cluster.names(Role::Notary));
    notaries.iter().for_each(|notary| cluster.kill(notary));
    // One notary has missed the job's end.
    let folder = |notary| cluster.node(notary).unwrap().dir.join(format!("store/{job}/finalized"));
    let mut records = notaries.iter().map(|notary| folder(notary)).filter(|records| records.exists());
    records.nth(1).map(fs::remove_dir_all).transpose().unwrap();
    cluster.restart(COORDINATOR).unwrap();
    until("the ledger to answer", TIMEOUT, || Ok(cluster.status(job).ok())).unwrap();
    order(&cluster, "cancel", job);
    notaries.iter().for_each(|notary| cluster.restart(notary).unwrap());
    cluster.await_trusted().unwrap();

    // The second of these is erased in a later round than the first, so a whole round has passed.
    for seed in [2, 3] {
        let other = Reads::new("100K", seed).submit(&cluster, "--mappers 4");
        order(&cluster, "cancel", other);
        await_erasure(&cluster, other);
    }
    assert!(result.iter().zip(stored(&cluster, job)).all(|(then, now)| then.is_subset(&now)));
    order(&cluster, "delete", job);
    await_erasure(&cluster, job);
}

#[test]
fn a_job_that_the_backup_never_knew_is_shown_and_can_be_deleted() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let (ledger, copy) = (cluster.node(COORDINATOR).unwrap().dir.clone(), cluster.dir().join("backup"));
    cluster.kill(COORDINATOR);
    Command::new("cp").arg("-a").arg(&ledger).arg(&copy).succeed().unwrap();
    cluster.restart(COORDINATOR).and_then(|()| cluster.await_trusted()).unwrap();
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    cluster.kill("notary-0");
    cluster.destroy(COORDINATOR).unwrap();
    fs::rename(copy, ledger).unwrap();
    [COORDINATOR, "notary-0"].into_iter().for_each(|node| cluster.restart(node).unwrap());
    cluster.await_trusted().unwrap();

    let is_shown =
        || Ok(cluster.command(["cluster", "status"]).succeed()?.contains(&job.to_string()).then_some(()));
    until("the status to name the job", TIMEOUT, is_shown).unwrap();
    cluster.command(["job", "delete", &JobId(job.0 ^ 1).to_string()]).succeed().unwrap_err();
    order(&cluster, "delete", job);
    assert_eq!(is_shown().unwrap(), None);
    await_erasure(&cluster, job);
}

#[test]
fn nothing_is_erased_while_a_coordinator_stays_out() {
    let mut cluster = cluster("--coordinators 3 --notaries 1 --workers 1");
    let reads = Reads::new("100K", 1);
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    let mark = cluster.node(COORDINATOR).unwrap().dir.join("FORKED");
    cluster.kill(COORDINATOR);
    fs::write(&mark, "").unwrap();
    cluster.restart(COORDINATOR).unwrap();
    let is_out = || {
        let status = cluster.command(["cluster", "status"]).output()?.stdout;
        Ok(String::from_utf8_lossy(&status).contains("stays out").then_some(()))
    };
    until("the coordinator to stay out", TIMEOUT, is_out).unwrap();

    order(&cluster, "delete", job);
    let has_collected = || {
        assert!(stored(&cluster, job)[0].iter().any(|key| key.kind == Kind::Result), "the result is erased");
        Ok(fs::read_to_string(cluster.log("notary-0"))?.contains("no job is erased").then_some(()))
    };
    until("a round of collection", TIMEOUT, has_collected).unwrap();

    // The operator chooses the others' ledger.
    cluster.destroy(COORDINATOR).and_then(|()| cluster.restart(COORDINATOR)).unwrap();
    await_erasure(&cluster, job);
}

#[test]
fn after_a_restore_nothing_expires_until_the_ledger_is_confirmed() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let run = |cluster: &Cluster, words: &str| cluster.command(words.split(' ')).succeed().unwrap();
    run(&cluster, "retention set 1s");
    let (ledger, copy) = (cluster.node(COORDINATOR).unwrap().dir.clone(), cluster.dir().join("backup"));
    cluster.kill(COORDINATOR);
    Command::new("cp").arg("-a").arg(&ledger).arg(&copy).succeed().unwrap();
    cluster.restart(COORDINATOR).and_then(|()| cluster.await_trusted()).unwrap();
    run(&cluster, "cluster confirm");
    assert!(!run(&cluster, "retention off").contains("No result expires"));

    cluster.destroy(COORDINATOR).unwrap();
    fs::rename(copy, ledger).unwrap();
    cluster.restart(COORDINATOR).and_then(|()| cluster.await_trusted()).unwrap();
    let reads = Reads::new("100K", 1);
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 4")).id;
    std::thread::sleep(Duration::from_secs(4));
    fetch(&cluster, job);
    assert!(run(&cluster, "cluster status").contains("No result expires"));
    run(&cluster, "cluster confirm --delete-older");
    assert!(!run(&cluster, "cluster status").contains("No result expires"));
    await_erasure(&cluster, job);
}

#[test]
fn a_new_disk_waits_for_a_dead_notary_however_often_it_restarts() {
    let mut cluster = cluster("--coordinators 1 --notaries 3 --workers 0");
    cluster.command(["job", "open", "--sources", "1"]).succeed().unwrap();
    cluster.kill("notary-1");
    cluster.destroy("notary-0").unwrap();
    for _ in 0..2 {
        cluster.restart("notary-0").unwrap();
        // Only the notary's own answer has its store, so an alert of its last process does not count.
        let waits = || {
            let notary = block_on(cluster.client().cluster())?.notaries.remove(0);
            assert!(notary.store.is_none() || notary.detail.is_some(), "it is ready");
            Ok(notary.store.and(notary.detail).filter(|why| why.contains("unfinished job")))
        };
        until("the notary to say why it waits", TIMEOUT, waits).unwrap();
        cluster.kill("notary-0");
    }
}

#[test]
fn the_status_is_that_of_a_coordinator_which_is_ready_or_else_gives_no_figures() {
    let mut cluster = cluster("--coordinators 3 --notaries 1 --workers 0");
    let mark = cluster.node(COORDINATOR).unwrap().dir.join("FORKED");
    cluster.kill(COORDINATOR);
    fs::write(mark, "").unwrap();
    cluster.restart(COORDINATOR).unwrap();
    let status = |api: &[String]| {
        let output = cluster.command(["cluster", "status"]).env("ASSAY_API", api.join(",")).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let api = &cluster.manifest().api;
    let stale =
        until("its status", TIMEOUT, || Ok(Some(status(&api[..1])).filter(|it| it.contains("stays out"))))
            .unwrap();
    assert!(stale.contains("are unknown") && !stale.contains("is active"), "{stale}");

    // The others may have an election to finish.
    let format = format!("Format {} is active", assay_protocol::FORMATS.newest);
    until("the grid's status", TIMEOUT, || Ok(status(api).contains(&format).then_some(()))).unwrap();
}
