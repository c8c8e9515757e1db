//! What one ledger kept is not erased on the word of another that has gone back.

use std::{fs, path::PathBuf, sync::atomic::Ordering::Relaxed};

use assay_commitment::Piece;
use assay_dataflow::{Listing, ResultFile};
use assay_store::{Key, Kind, Needed, inventory};

use crate::cluster::{Cluster, JOB, piece};

/// Ends the job with a result and a kept input, has its garbage collected, and returns what is kept.
async fn finalize_keeping_input(cluster: &Cluster, seed: u64) -> Vec<Key> {
    let (part, file) = (piece(seed, 100), piece(seed, 200));
    let listing = Piece::from_bytes(Listing::new(vec![ResultFile::new("a", 0, file.name())]).encode());
    let mut kept = Vec::new();
    for (kind, piece) in [(Kind::Input, &part), (Kind::Result, &file), (Kind::Result, &listing)] {
        kept.push(cluster.save_fully(kind, piece).await);
    }
    *cluster.world.input.lock().unwrap() = vec![part.name()];
    collect(cluster, Needed::Input { listing: Some(listing.name()) }).await;
    kept
}

async fn collect(cluster: &Cluster, needed: Needed) {
    cluster.ledger_says(Some(needed));
    cluster.node(0).collect(&*cluster.world).await.unwrap();
}

fn has_all(cluster: &Cluster, keys: &[Key]) -> bool {
    keys.iter().all(|&key| cluster.holders(key) == [0])
}

fn record(cluster: &Cluster) -> PathBuf {
    fs::read_dir(cluster.dir(0).join(format!("{JOB}/finalized"))).unwrap().next().unwrap().unwrap().path()
}

#[tokio::test]
async fn an_upload_that_is_closed_again_leaves_its_first_result_and_dataset_until_the_job_is_deleted() {
    let cluster = Cluster::of(1);
    let first = finalize_keeping_input(&cluster, 1).await;
    let second = finalize_keeping_input(&cluster, 2).await;
    assert!(has_all(&cluster, &first) && has_all(&cluster, &second));
    collect(&cluster, Needed::Nothing).await;
    assert!(inventory(&cluster.dir(0)).is_empty());
}

#[tokio::test]
async fn a_damaged_record_guards_its_result_too() {
    let cluster = Cluster::of(1);
    let first = finalize_keeping_input(&cluster, 1).await;
    fs::write(record(&cluster), "rot").unwrap();
    finalize_keeping_input(&cluster, 2).await;
    assert!(has_all(&cluster, &first[1..]));
}

#[tokio::test]
async fn a_damaged_record_goes_with_its_store_and_keeps_that_from_being_deleted() {
    let (old, new) = (Cluster::of(1), Cluster::of(1));
    old.node(0).check_format().await.unwrap();
    let first = finalize_keeping_input(&old, 1).await;
    fs::write(record(&old), "rot").unwrap();
    assert_eq!(new.node(0).take_in(&old.dir(0)).await.unwrap(), 1);
    finalize_keeping_input(&new, 2).await;
    assert!(has_all(&new, &first));
}

#[tokio::test]
async fn a_reopened_upload_that_expires_leaves_the_dataset_of_a_job_that_had_been_deleted() {
    let cluster = Cluster::of(1);
    let part = finalize_keeping_input(&cluster, 1).await[0];
    collect(&cluster, Needed::Input { listing: None }).await;
    cluster.world.has_failed.store(true, Relaxed);
    collect(&cluster, Needed::Nothing).await;
    assert_eq!(inventory(&cluster.dir(0)), [part].into());
}

#[tokio::test]
async fn a_failed_jobs_dataset_goes_when_it_is_deleted_and_not_when_its_upload_is_closed_again() {
    for is_closed_again in [false, true] {
        let (cluster, part) = (Cluster::of(1), piece(1, 100));
        let key = cluster.save_fully(Kind::Input, &part).await;
        *cluster.world.input.lock().unwrap() = vec![part.name()];
        cluster.world.has_failed.store(true, Relaxed);
        collect(&cluster, Needed::Input { listing: None }).await;
        if is_closed_again {
            finalize_keeping_input(&cluster, 2).await;
            assert!(has_all(&cluster, &[key]));
        } else {
            cluster.world.is_input_deleted.store(true, Relaxed);
            collect(&cluster, Needed::Nothing).await;
            assert!(!cluster.dir(0).join(JOB.to_string()).exists());
        }
    }
}

#[tokio::test]
async fn a_dataset_stays_if_the_ledger_goes_back_between_two_questions() {
    let cluster = Cluster::of(1);
    let part = finalize_keeping_input(&cluster, 1).await[0];
    cluster.ledger_says(Some(Needed::Input { listing: None }));
    cluster.world.forgets_before_input.store(true, Relaxed);
    cluster.node(0).collect(&*cluster.world).await.unwrap_err();
    assert!(has_all(&cluster, &[part]));
}

#[tokio::test]
async fn a_failed_jobs_dataset_outlasts_its_reopened_upload_until_the_ledger_says_that_it_is_deleted() {
    let (cluster, part) = (Cluster::of(1), piece(1, 100));
    let key = cluster.save_fully(Kind::Input, &part).await;
    *cluster.world.input.lock().unwrap() = vec![part.name()];
    cluster.world.has_failed.store(true, Relaxed);
    for needed in [Needed::Input { listing: None }, Needed::Everything, Needed::Nothing, Needed::Nothing] {
        collect(&cluster, needed).await;
        assert!(has_all(&cluster, &[key]), "with {needed:?}");
    }
    cluster.world.is_input_deleted.store(true, Relaxed);
    collect(&cluster, Needed::Nothing).await;
    assert!(!cluster.dir(0).join(JOB.to_string()).exists());
}
