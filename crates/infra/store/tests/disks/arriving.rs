//! Surveys that meet a copy on its way.

use assay_store::{Key, Kind};

use crate::cluster::{Cluster, HeldRequest, JOB, piece, until};

/// Has notary 0 save a file, whose third copy is held up on its way to notary 2.
async fn hold_a_copy(cluster: &Cluster) -> (Key, HeldRequest) {
    let file = piece(1, 100_000);
    cluster.hold_writes(2);
    cluster.node(0).save(JOB, Kind::Result, &file).await.unwrap();
    (Kind::Result.key(JOB, file.name().hash), cluster.stalled_request(2).await)
}

/// Notary 2 has caught up before, and now surveys while a copy is on its way.
async fn awaiting_a_copy() -> (Cluster, Key, HeldRequest) {
    let mut cluster = Cluster::of(3);
    (0..3).for_each(|at| cluster.maintain(at));
    until(|| cluster.are_complete(0..3)).await;
    let (key, copy) = hold_a_copy(&cluster).await;
    cluster.node(2).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.holders(key), [0, 1], "the copy was fetched as well");
    (cluster, key, copy)
}

#[tokio::test]
async fn a_copy_on_its_way_is_not_fetched_and_leaves_its_notary_ready_but_short_of_all_copies() {
    let (cluster, key, copy) = awaiting_a_copy().await;
    until(|| cluster.node(2).health().is_caught_up()).await;
    assert!(!cluster.node(2).health().is_complete());
    cluster.answer(2, copy);
    until(|| cluster.are_complete([2])).await;
    assert_eq!(cluster.holders(key).len(), 3);
}

#[tokio::test]
async fn an_awaited_copy_that_fails_is_fetched() {
    let (cluster, key, copy) = awaiting_a_copy().await;
    drop(copy);
    until(|| cluster.are_complete([2])).await;
    assert_eq!(cluster.holders(key).len(), 3);
}

#[tokio::test]
async fn an_awaited_copy_whose_writer_dies_is_fetched() {
    let (mut cluster, key, _copy) = awaiting_a_copy().await;
    cluster.stop(0);
    until(|| cluster.holders(key).len() == 3).await;
}

#[tokio::test]
async fn a_new_disk_is_not_ready_on_the_strength_of_a_copy_on_its_way() {
    let cluster = Cluster::of(3);
    let (key, _copy) = hold_a_copy(&cluster).await;
    cluster.node(2).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.holders(key).len(), 3);
}
