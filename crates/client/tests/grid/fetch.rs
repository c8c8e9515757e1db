use std::{fs, path::Path};

use assay_client::{ProgressBar, verify};
use assay_commit::{NodeId, SecretKey};

use crate::fake::{Grid, JOB, Notary::*, grid_key, result_files};

async fn fetch(grid: &Grid, out: &Path, pinned: Option<NodeId>) -> Result<(), String> {
    let fetched = grid.client.fetch(JOB, out, pinned, &ProgressBar::hidden()).await;
    fetched.map(drop).map_err(|error| format!("{error:#}"))
}

#[tokio::test]
async fn a_result_is_fetched_whole_past_dead_frozen_and_rotten_notaries() {
    let (grid, dir) = (Grid::with(&[Dead, Frozen, Rotten, Rotten, Good]).await, tempfile::tempdir().unwrap());
    let out = dir.path().join("new/result");
    fetch(&grid, &out, Some(grid_key().id())).await.unwrap();
    for (path, bytes) in result_files() {
        assert_eq!(fs::read(out.join(path)).unwrap(), bytes);
    }
    verify(&out, Some(grid_key().id())).unwrap();
}

#[tokio::test]
async fn rotten_bytes_everywhere_leave_nothing_behind() {
    let (grid, dir) = (Grid::with(&[Rotten]).await, tempfile::tempdir().unwrap());
    let error = fetch(&grid, &dir.path().join("result"), None).await.unwrap_err();
    assert!(error.ends_with("its copy of out/1.txt does not match the receipt"), "{error}");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[tokio::test]
async fn another_grids_result_is_not_fetched() {
    let (grid, dir) = (Grid::with(&[Good]).await, tempfile::tempdir().unwrap());
    let error = fetch(&grid, dir.path(), Some(SecretKey::from_bytes([2; 32]).id())).await.unwrap_err();
    assert!(error.contains("not by the pinned key"), "{error}");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

#[tokio::test]
async fn a_fetch_can_be_repeated_but_overwrites_nothing() {
    let (grid, dir) = (Grid::with(&[Good]).await, tempfile::tempdir().unwrap());
    fs::create_dir_all(dir.path().join(".assay-partial/left-by-a-killed-fetch")).unwrap();
    fetch(&grid, dir.path(), None).await.unwrap();
    fetch(&grid, dir.path(), None).await.unwrap();
    verify(dir.path(), None).unwrap();

    fs::write(dir.path().join("empty"), "my notes").unwrap();
    assert!(fetch(&grid, dir.path(), None).await.unwrap_err().contains("is not empty"));
    assert_eq!(fs::read(dir.path().join("empty")).unwrap(), b"my notes");
}
