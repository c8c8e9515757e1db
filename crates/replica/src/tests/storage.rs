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

use super::harness::{Cluster, Diary, wait};
use crate::{
    StartError, format,
    storage::{Applier, Log, Storage, verify},
    types::Types,
};

struct Fresh;

impl StoreBuilder<Types, Log, Applier<Diary>, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, Applier<Diary>), StorageError<Types>> {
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
async fn a_folder_is_formatted_once_for_one_cluster_and_one_process() {
    let dir = TempDir::new().unwrap();
    let open = async |members| Storage::<Diary>::open(dir.path(), members).await;
    format(dir.path(), 3).unwrap();
    assert!(matches!(format(dir.path(), 3), Err(StartError::AlreadyFormatted(_))));
    assert!(matches!(open(5).await, Err(StartError::Resized { stored: 3, .. })));
    let _running = open(3).await.unwrap();
    assert!(matches!(open(3).await, Err(StartError::InUse(_))));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_snapshot_is_refused_at_boot() {
    let cluster: Cluster = Cluster::ready(1).await;
    cluster.at(0).propose(7).await.unwrap();
    wait(20).await;
    cluster.stop([0]).await;
    let (dir, path) = (cluster.dir(0), cluster.dir(0).join("snapshot"));
    let mut bytes = fs::read(&path).unwrap();
    let value = bytes.len() - blake3::OUT_LEN - 1;
    assert_eq!(std::mem::replace(&mut bytes[value], 8), 7);
    fs::write(&path, bytes).unwrap();
    assert!(matches!(Storage::<Diary>::open(&dir, 1).await, Err(StartError::Storage { .. })));
    fs::remove_file(&path).unwrap();
    assert!(matches!(Storage::<Diary>::open(&dir, 1).await, Err(StartError::Storage { .. })));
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
