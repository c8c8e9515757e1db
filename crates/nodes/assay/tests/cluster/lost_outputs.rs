//! Whatever the store loses of a running job is made again from its input, and no job is finalized without its files.

use std::fs;

use assay_dataflow::JobId;
use assay_lab::{Cluster, Role, Spec};

use crate::{Reads, assay, fetch, files_in};

const TASKS: u32 = 6;

/// A job that has got as far as `stage`, whose answers are held back until the returned folder is removed.
fn held_at(notaries: u8, stage: &str, reads: &Reads) -> (Cluster, JobId, std::path::PathBuf) {
    let spec: Spec = format!("--coordinators 1 --notaries {notaries} --workers 2").parse().unwrap();
    let cluster = Cluster::start(&assay(), &Spec { has_hooks: true, ..spec }).unwrap();
    let hold = cluster.hold_answers(stage).unwrap();
    let job = reads.submit(&cluster, &format!("--mappers {TASKS} --reducers {TASKS} --graph-tasks {TASKS}"));
    let earlier = cluster.status(job).unwrap().stages.iter().position(|it| it.name == stage).unwrap() - 1;
    cluster.wait_until(job, |status| status.activity.stages[earlier].proven == TASKS).unwrap();
    (cluster, job, hold)
}

/// As a restore from backups that were taken too early leaves it.
fn lose(cluster: &mut Cluster, job: JobId, kinds: &[&str]) {
    let notaries = cluster.names(Role::Notary);
    notaries.iter().for_each(|notary| cluster.kill(notary));
    for notary in &notaries {
        let dir = cluster.node(notary).unwrap().dir.join("store").join(job.to_string());
        // A notary may have been killed before its copies came.
        kinds.iter().for_each(|kind| drop(fs::remove_dir_all(dir.join(kind))));
    }
    notaries.iter().for_each(|notary| cluster.restart(notary).unwrap());
}

#[test]
fn shards_that_no_notary_has_are_made_again_before_the_job_is_finalized() {
    let reads = Reads::new("300K", 1);
    let (mut cluster, job, hold) = held_at(3, "summarize", &reads);
    lose(&mut cluster, job, &["result"]);
    fs::remove_dir_all(hold).unwrap();
    reads.expect_result(&cluster, job);
    fetch(&cluster, job);
}

#[test]
fn a_shard_that_rots_on_the_only_notary_is_made_again() {
    let reads = Reads::new("300K", 2);
    let (cluster, job, hold) = held_at(1, "summarize", &reads);
    let store = cluster.node("notary-0").unwrap().dir.join("store");
    let files = files_in(&store.join(job.to_string()).join("result"));
    assert!(!files.is_empty());
    for file in files {
        let mut bytes = fs::read(&file).unwrap();
        bytes[50] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    fs::remove_dir_all(hold).unwrap();
    reads.expect_result(&cluster, job);
    fetch(&cluster, job);
}

/// The upgrade from 0.3.0 leaves a running job like this.
#[test]
fn lost_tallies_are_made_again_while_a_notary_is_down() {
    let reads = Reads::new("300K", 3);
    let (mut cluster, job, hold) = held_at(3, "graph", &reads);
    lose(&mut cluster, job, &["tally"]);
    cluster.kill("notary-2");
    fs::remove_dir_all(hold).unwrap();
    reads.expect_result(&cluster, job);
}

/// The notary holds the tables without their witnesses, which sealing them again takes.
#[test]
fn a_table_that_is_sealed_again_is_not_called_damaged() {
    let reads = Reads::new("300K", 3);
    let (mut cluster, job, hold) = held_at(1, "graph", &reads);
    lose(&mut cluster, job, &["tally"]);
    fs::remove_dir_all(hold).unwrap();
    reads.expect_result(&cluster, job);
    assert!(!fs::read_to_string(cluster.log("notary-0")).unwrap().contains("damaged on disk"));
}

#[test]
fn lost_tallies_and_piece_tables_are_made_again() {
    let reads = Reads::new("300K", 3);
    let (mut cluster, job, hold) = held_at(1, "graph", &reads);
    lose(&mut cluster, job, &["tally", "table"]);
    // The reducers have to be run again, by workers who know no table.
    cluster.remove_workers(&cluster.names(Role::Worker)).unwrap();
    fs::remove_dir_all(hold).unwrap();
    cluster.add_workers(&[None, None]).unwrap();
    reads.expect_result(&cluster, job);
    fetch(&cluster, job);
}
