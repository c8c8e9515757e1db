//! Copies that have moved to new notaries are given up by the old ones, and never too early.

use std::sync::atomic::Ordering::Relaxed;

use super::*;

#[tokio::test]
async fn old_notaries_give_up_the_copies_that_have_moved_once_that_is_safe() {
    let mut cluster = Cluster::of(5);
    (0..3).for_each(|at| cluster.start_with_settings(at, 0, 3));
    let mut files: Vec<_> =
        (0..20).map(|seed| piece(seed, if seed % 2 == 0 { 100 } else { 300_000 })).collect();
    let named = (0..).zip(&files).map(|(at, file)| ResultFile::new("{}", at, file.name())).collect();
    files.push(Piece::from_bytes(Listing::new(named).encode()));
    for file in &files {
        cluster.node(0).save(JOB, Kind::Result, file).await.unwrap();
        until(|| cluster.holders(result(file)) == [0, 1, 2]).await;
    }
    cluster.ledger_says(Some(Needed::Result { listing: files[20].name() }));
    let copies =
        |cluster: &Cluster| files.iter().map(|file| cluster.holders(result(file)).len()).collect::<Vec<_>>();
    let shed = async |cluster: &Cluster| {
        let all = (0..5).map(|at| cluster.node(at).shed(&*cluster.world));
        futures::future::try_join_all(all).await.unwrap().into_iter().all(|is_done| is_done)
    };

    (0..5).for_each(|at| cluster.start_with_settings(at, 1, 5));
    assert!(!shed(&cluster).await, "the new notaries have nothing yet");
    assert_eq!(copies(&cluster), [3; 21]);

    for at in 3..5 {
        cluster.node(at).repair(&*cluster.world).await.unwrap();
    }
    let with_surplus = copies(&cluster);
    cluster.world.is_backing_up.store(true, Relaxed);
    assert!(!shed(&cluster).await);
    cluster.world.is_backing_up.store(false, Relaxed);
    cluster.start_with_settings(4, 2, 5);
    assert!(!shed(&cluster).await, "newer settings may name other owners");
    assert_eq!(copies(&cluster), with_surplus);

    cluster.start_with_settings(4, 1, 5);
    assert!(shed(&cluster).await);
    assert_eq!(copies(&cluster), [3; 21]);
}
