//! The folder on its own.

use std::{
    fs,
    io::{Seek, Write},
};

use openraft::{
    StorageError,
    testing::log::{StoreBuilder, Suite},
};
use proptest::prelude::*;
use tempfile::TempDir;

use super::harness::{Cluster, ValueList, values, wait};
use crate::{
    StartError, format,
    storage::{Applier, Log, Storage, verify},
    types::{Types, encode},
};

struct Fresh;

impl StoreBuilder<Types, Log, Applier<ValueList>, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, Applier<ValueList>), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let storage = Storage::open(dir.path(), 3).await.unwrap();
        Ok((dir, storage.log, storage.applier))
    }
}

#[tokio::test(start_paused = true)]
async fn passes_openrafts_storage_suite() {
    Suite::test_all(Fresh).await.unwrap();
}

#[tokio::test]
async fn a_folder_is_formatted_once_and_used_by_one_process() {
    let dir = TempDir::new().unwrap();
    let open = async |members| Storage::<ValueList>::open(dir.path(), members).await;
    format(dir.path(), 3).unwrap();
    assert!(matches!(format(dir.path(), 3), Err(StartError::AlreadyFormatted(_))));
    let _running = open(3).await.unwrap();
    assert!(matches!(open(3).await, Err(StartError::InUse(_))));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_snapshot_is_refused_by_a_lone_member() {
    let cluster: Cluster = Cluster::ready(1).await;
    cluster.at(0).propose(7).await.unwrap();
    wait(20).await;
    let history_bytes = cluster.at(0).node.with_applied(|history| encode(history).len());
    cluster.stop([0]).await;
    let (dir, path) = (cluster.dir(0), cluster.dir(0).join("snapshot"));
    let mut bytes = fs::read(&path).unwrap();
    let value = bytes.len() - blake3::OUT_LEN - history_bytes - 1;
    assert_eq!(std::mem::replace(&mut bytes[value], 8), 7);
    fs::write(&path, bytes).unwrap();
    assert!(matches!(Storage::<ValueList>::open(&dir, 1).await, Err(StartError::Storage { .. })));
    fs::remove_file(&path).unwrap();
    assert!(matches!(Storage::<ValueList>::open(&dir, 1).await, Err(StartError::Storage { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_member_sets_damaged_files_aside_and_catches_up() {
    let cluster: Cluster = Cluster::ready(3).await;
    let harms: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| bytes[..8].fill(0xff),
        |bytes| bytes.iter_mut().skip(20).for_each(|byte| *byte ^= 1),
        |bytes| bytes.iter_mut().rev().step_by(7).for_each(|byte| *byte ^= 0x80),
    ];
    let cases = ["log.redb", "snapshot"].into_iter().flat_map(|name| harms.map(|harm| (name, harm)));
    for (value, (name, harm)) in (0..).zip(cases) {
        let [leader, victim] = cluster.roles().await;
        cluster.at(leader).propose(value).await.unwrap();
        wait(20).await;
        cluster.stop([victim]).await;
        let mut bytes = fs::read(cluster.dir(victim).join(name)).unwrap();
        harm(&mut bytes);
        fs::write(cluster.dir(victim).join(name), &bytes).unwrap();

        cluster.start([victim]).await;
        cluster.settle(0..3).await;
        assert_eq!(cluster.at(victim).read(values).await, Ok((0..=value).collect()));
        assert!(cluster.dir(victim).join("damaged").join(name).exists(), "case {value}");
        fs::remove_dir_all(cluster.dir(victim).join("damaged")).unwrap();
    }
}

/// After a bad upgrade every member would do the same, and the grid would have no ledger left.
#[tokio::test]
async fn a_whole_snapshot_that_this_version_cannot_read_is_left_alone() {
    let (dir, foreign) = (TempDir::new().unwrap(), [0xff; 100]);
    format(dir.path(), 3).unwrap();
    fs::write(dir.path().join("snapshot"), [&foreign[..], blake3::hash(&foreign).as_bytes()].concat())
        .unwrap();
    assert!(matches!(Storage::<ValueList>::open(dir.path(), 3).await, Err(StartError::Storage { .. })));
    assert!(!dir.path().join("damaged").exists());
}

proptest! {
    #[test]
    fn no_file_makes_the_snapshot_reader_panic(bytes: Vec<u8>, hashed: bool) {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&bytes).unwrap();
        if hashed {
            file.write_all(blake3::hash(&bytes).as_bytes()).unwrap();
        }
        file.rewind().unwrap();
        prop_assert!(verify(&mut file).is_err() || hashed);
    }
}

/// Raises the term in a running member's snapshot, whose first byte says that there is one.
fn damage_term(cluster: &Cluster, id: usize) {
    let path = cluster.dir(id).join("snapshot");
    let mut bytes = fs::read(&path).unwrap();
    *bytes[1..].iter_mut().find(|byte| **byte < 0x80).unwrap() = 0x7f;
    fs::write(path, bytes).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_damaged_snapshot_that_looks_newer_is_replaced_before_the_log_is_dropped() {
    let cluster: Cluster = Cluster::ready(1).await;
    cluster.at(0).propose(1).await.unwrap();
    wait(20).await;
    damage_term(&cluster, 0);
    cluster.at(0).propose(2).await.unwrap();
    wait(20).await;
    cluster.stop([0]).await;
    cluster.start([0]).await;
    assert_eq!(cluster.at(cluster.settle([0]).await).read(values).await, Ok(vec![1, 2]));
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_snapshot_is_damaged_still_fills_an_empty_disk() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, follower] = cluster.roles().await;
    cluster.at(leader).propose(1).await.unwrap();
    wait(60).await;
    damage_term(&cluster, leader);
    cluster.stop([follower]).await;
    cluster.wipe(follower);
    cluster.start([follower]).await;
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(follower).read(values).await, Ok(vec![1]));
}
