use std::{fs, path::Path, time::Duration};

use assay_client::{ProgressBar, Selection, verify, verify_selection};
use assay_commitment::{NodeId, PieceRef, SecretKey};
use walkdir::WalkDir;

use crate::fake::{Grid, JOB, Notary::*, grid_key, result_files};

async fn fetch(grid: &Grid, out: &Path, pinned: Option<NodeId>) -> Result<(), String> {
    let fetched = grid.client.fetch(JOB, out, pinned, &ProgressBar::hidden()).await;
    fetched.map(drop).map_err(|error| format!("{error:#}"))
}

#[tokio::test]
async fn a_result_is_fetched_whole_past_dead_frozen_and_corrupt_notaries() {
    let (grid, dir) =
        (Grid::with(&[Dead, Frozen, Corrupt, Corrupt, Good]).await, tempfile::tempdir().unwrap());
    let out = dir.path().join("new/result");
    fetch(&grid, &out, Some(grid_key().id())).await.unwrap();
    for (path, bytes) in result_files() {
        assert_eq!(fs::read(out.join(path)).unwrap(), bytes);
    }
    verify(&out, Some(grid_key().id())).unwrap();
}

#[tokio::test]
async fn corrupt_bytes_everywhere_leave_nothing_behind() {
    let (grid, dir) = (Grid::with(&[Corrupt]).await, tempfile::tempdir().unwrap());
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

/// The second would clear away what the first had gathered, and the first would then publish the rest as the whole.
#[tokio::test]
async fn two_fetches_cannot_share_a_folder() {
    let (slow, fast, dir) =
        (Grid::with(&[Stuck]).await, Grid::with(&[Good]).await, tempfile::tempdir().unwrap());
    let second = async {
        while WalkDir::new(&dir).into_iter().flatten().all(|entry| entry.file_name() != "out") {
            tokio::task::yield_now().await;
        }
        fetch(&fast, dir.path(), None).await
    };
    tokio::select! {
        first = fetch(&slow, dir.path(), None) => panic!("{first:?}"),
        second = second => assert!(second.unwrap_err().contains("another fetch")),
    }
    fetch(&fast, dir.path(), None).await.unwrap();
    verify(dir.path(), None).unwrap();
}

/// Each round leaves the folder as a kill would, with one more of the files moved into place.
#[tokio::test]
async fn a_fetch_that_was_killed_while_it_moved_its_files_can_be_repeated() {
    let (grid, dir) = (Grid::with(&[Good]).await, tempfile::tempdir().unwrap());
    let staged = dir.path().join(".assay-partial/files");
    fetch(&grid, dir.path(), None).await.unwrap();
    let mut names: Vec<_> = fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort_by_key(|name| name == "receipt.json");
    let kill_after = |moved: usize| {
        fs::create_dir_all(&staged).unwrap();
        names[moved..].iter().for_each(|name| fs::rename(dir.path().join(name), staged.join(name)).unwrap());
    };
    for moved in 0..=names.len() {
        kill_after(moved);
        fetch(&grid, dir.path(), None).await.unwrap();
        verify(dir.path(), None).unwrap();
        assert_eq!(fs::read_dir(&dir).unwrap().count(), names.len());
    }

    kill_after(1);
    fs::write(dir.path().join(&names[1]), "my notes").unwrap();
    assert!(fetch(&grid, dir.path(), None).await.unwrap_err().contains("is not empty"));
    assert_eq!(fs::read(dir.path().join(&names[1])).unwrap(), b"my notes");
    assert!(!dir.path().join("receipt.json").exists());
}

/// Each file is too large to share a request. With `has_part`, the folder has a receipt before the fetch that is interrupted.
#[tokio::test]
async fn an_interrupted_fetch_keeps_its_whole_files_and_the_next_takes_only_those_that_are_right() {
    let files = Vec::from_iter(
        ["a", "out/0", "out/1", "out/2", "out/3"].into_iter().zip((0..).map(|it| vec![it; 5 << 20])),
    );
    let names = Vec::from_iter(files.iter().map(|(_, bytes)| PieceRef::of(bytes)));
    for has_part in [false, true] {
        let (grid, dir) = (Grid::with_result(&[Good], files.clone()).await, tempfile::tempdir().unwrap());
        let (out, only) = (dir.path().join("result"), Selection::of(&["out"]).unwrap());
        let fetch_only = async |only: &Selection, bar: &ProgressBar| {
            grid.client.fetch_selection(JOB, only, &out, None, bar).await.unwrap();
        };
        if has_part {
            fetch_only(&Selection::of(&["a"]).unwrap(), &ProgressBar::hidden()).await;
        }
        grid.record.lock().unwrap().withheld = Some(names[4]);
        let (staged, bar) = (out.join(".assay-partial/files"), ProgressBar::hidden());
        let three_have_come = async {
            let has_come =
                |(path, bytes): &(&str, Vec<u8>)| fs::read(staged.join(path)).is_ok_and(|it| it == *bytes);
            while !files[1..4].iter().all(has_come) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            () = fetch_only(&only, &bar) => panic!("it has got a file that was withheld"),
            () = three_have_come => {}
        }

        fs::write(staged.join("out/1"), vec![9; 5 << 20]).unwrap();
        fs::remove_file(staged.join("out/2")).unwrap();
        fs::write(dir.path().join("elsewhere"), &files[3].1).unwrap();
        std::os::unix::fs::symlink(dir.path().join("elsewhere"), staged.join("out/2")).unwrap();
        fs::create_dir(staged.join("other")).and_then(|()| fs::write(staged.join("other/job"), "x")).unwrap();
        grid.record.lock().unwrap().withheld = None;
        grid.record.lock().unwrap().served.clear();
        fetch_only(&only, &bar).await;
        let served = grid.record.lock().unwrap().served.clone();
        assert!(served.len() == 3 && names[2..].iter().all(|name| served.contains(name)), "{served:?}");
        assert!(verify_selection(&out, &only, None).is_ok() && dir.path().join("elsewhere").exists());
    }
}

#[tokio::test]
async fn a_fetch_that_has_begun_waits_out_an_outage() {
    let (grid, dir) = (Grid::with(&[Away(Duration::from_secs(12))]).await, tempfile::tempdir().unwrap());
    fetch(&grid, dir.path(), None).await.unwrap();
    verify(dir.path(), None).unwrap();
}

#[tokio::test]
async fn a_fetch_that_has_begun_waits_for_notaries_that_are_starting() {
    let (grid, dir) =
        (Grid::with(&[Starting(Duration::from_secs(20)), Dead]).await, tempfile::tempdir().unwrap());
    fetch(&grid, dir.path(), None).await.unwrap();
    verify(dir.path(), None).unwrap();
}

#[tokio::test]
async fn a_request_that_hangs_on_a_notary_which_answers_probes_is_made_again() {
    let (grid, dir) = (Grid::with(&[HangsOnce]).await, tempfile::tempdir().unwrap());
    tokio::time::timeout(Duration::from_secs(300), fetch(&grid, dir.path(), None)).await.unwrap().unwrap();
    verify(dir.path(), None).unwrap();
}
