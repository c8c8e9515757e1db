//! No other grid's disk, forced recovery or loss of two hosts replaces what a grid has acknowledged.

use std::time::Duration;

use assay_lab::{GridChange, Role, RunToEnd, waiting::until};

use crate::{
    Reads,
    changes::change,
    cluster,
    coordinators::{copy, why_not_ready},
    fetch,
};

const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn a_coordinator_refuses_the_folder_of_another_grid() {
    let [mut ours, mut trial] = [(); 2].map(|()| cluster("--coordinators 1 --notaries 1 --workers 0"));
    let name = "coordinator-0";
    trial.kill(name);
    ours.destroy(name).unwrap();
    copy(&trial.node(name).unwrap().dir, &ours.node(name).unwrap().dir);
    ours.restart(name).unwrap();
    until("the refusal", TIMEOUT, || {
        Ok(std::fs::read_to_string(ours.log(name))?.contains("the ledger of another grid").then_some(()))
    })
    .unwrap();
}

#[test]
fn a_grid_of_this_release_adopts_no_folder_of_the_last() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    for (name, stamp) in [("coordinator-0", "FORMAT"), ("notary-0", "store/FORMAT")] {
        cluster.kill(name);
        let dir = cluster.node(name).unwrap().dir.clone();
        std::fs::remove_file(dir.join("GRID")).unwrap();
        std::fs::write(dir.join(stamp), assay_protocol::stamp::encode(2)).unwrap();
        cluster.restart(name).unwrap();
        let log = cluster.log(name);
        until("the refusal", TIMEOUT, || {
            Ok(std::fs::read_to_string(&log)?.contains("of another grid").then_some(()))
        })
        .unwrap();
    }
}

#[test]
fn a_force_needs_a_majority_and_the_names_of_its_empty_disks() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("100K", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;
    let recover = |cluster: &assay_lab::Cluster, flags: &str| {
        let words = "cluster recover --accept-data-loss".split(' ').chain(flags.split_whitespace());
        let output = cluster.command(words).output().unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };
    let await_status = |cluster: &assay_lab::Cluster, name, words| {
        until(words, TIMEOUT, || Ok(why_not_ready(cluster, name).filter(|why| why.contains(words)))).unwrap()
    };
    // The leader surely has the job.
    let mut names = cluster.names(Role::Coordinator);
    let leader = cluster.leader().unwrap();
    names.sort_by_key(|name| *name != leader);
    names.iter().for_each(|name| cluster.kill(name));
    cluster.restart(&names[0]).unwrap();
    await_status(&cluster, &names[0], "waiting");
    let (is_accepted, said) = recover(&cluster, "");
    assert!(!is_accepted && said.contains("too few"), "{said}");

    cluster.destroy(&names[1]).and_then(|()| cluster.restart(&names[1])).unwrap();
    assert!(!await_status(&cluster, &names[0], "empty, damaged or gone").contains("force"));
    let flag = names[1].replace("coordinator-", "--lost-disks ");
    let (is_accepted, said) = recover(&cluster, "");
    assert!(!is_accepted && said.contains(&flag), "{said}");

    let (is_accepted, said) = recover(&cluster, &flag);
    assert!(is_accepted, "{said}");
    reads.expect_result(&cluster, job);
}

/// The job has not begun, so its input is at stake as well as the ledger and an earlier result.
#[test]
fn five_hosts_lose_two_disks_at_once_and_then_two_whole_hosts() {
    let (mut cluster, reads) = (cluster("--coordinators 5 --notaries 5 --workers 2"), Reads::new("2M", 2));
    let hosts = |numbers: [usize; 2]| {
        numbers.map(|at| [format!("coordinator-{at}"), format!("notary-{at}")]).concat()
    };
    let finished = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 8 --reducers 8")).id;
    let workers = cluster.names(Role::Worker);
    workers.iter().for_each(|name| cluster.destroy(name).unwrap());
    let waiting = reads.submit(&cluster, "--mappers 8 --reducers 8 --key waiting");
    let await_copies = |cluster: &assay_lab::Cluster| {
        let has_all = || {
            cluster.command(["cluster", "status"]).succeed().is_ok_and(|it| it.contains("has all its copies"))
        };
        until("all copies", TIMEOUT, || Ok(has_all().then_some(()))).unwrap();
    };
    await_copies(&cluster);

    hosts([0, 1]).iter().for_each(|name| cluster.destroy(name).unwrap());
    hosts([0, 1]).iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.await_trusted().unwrap();
    await_copies(&cluster);

    hosts([2, 3]).iter().for_each(|name| cluster.destroy(name).unwrap());
    change(&mut cluster, GridChange::Replace { names: hosts([2, 3]) });
    workers.iter().for_each(|name| cluster.restart(name).unwrap());
    reads.expect_result(&cluster, waiting);
    fetch(&cluster, finished);
}
