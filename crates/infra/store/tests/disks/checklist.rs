//! A result that is too large to be looked at afresh at every start.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use assay_commitment::Piece;
use assay_dataflow::{JobId, Listing, ResultFile};
use assay_store::{Key, Kind, Needed, inventory};
use futures::{StreamExt, stream};
use tokio::sync::oneshot;

use crate::cluster::{Cluster, JOB, piece, until};

/// Returns two of its files that lie alone, and one that is packed, once notary 0 has saved that all is well.
async fn at_rest() -> (Cluster, [Key; 3]) {
    let mut cluster = Cluster::of(2);
    let save = async |index: u32| {
        let file = piece(index.into(), if index < 2 { 50_000 } else { 4000 });
        cluster.node(0).save(JOB, Kind::Result, &file).await.unwrap();
        ResultFile::new("{}", index, file.name())
    };
    let files: Vec<_> = stream::iter(0..17_000).map(save).buffered(64).collect().await;
    let keys = [0, 1, 2].map(|at| Kind::Result.key(JOB, files[at].piece.hash));
    let listing = Piece::from_bytes(Listing::new(files).encode());
    cluster.node(0).save(JOB, Kind::Result, &listing).await.unwrap();
    cluster.ledger_says(Some(Needed::Result { listing: listing.name() }));
    cluster.node(0).collect(&*cluster.world).await.unwrap();
    // Nothing is recorded of a folder that has just changed.
    tokio::time::sleep(Duration::from_millis(2100)).await;
    (0..2).for_each(|at| cluster.maintain(at));
    until(|| cluster.are_complete(0..2)).await;
    // Another job gives the list a reason to be saved once more.
    let completed = SystemTime::now();
    cluster.node(0).save(JobId(8), Kind::Input, &piece(1, 100)).await.unwrap();
    until(|| fs::metadata(cluster.checklist(0)).is_ok_and(|it| it.modified().unwrap() > completed)).await;
    cluster.stop(0);
    (cluster, keys)
}

async fn start(cluster: &mut Cluster) {
    cluster.start(0);
    cluster.maintain(0);
    until(|| cluster.are_complete([0])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_reads_no_large_job_that_is_as_it_was_and_damage_found_later_is_still_repaired() {
    let (mut cluster, [rotten, ..]) = at_rest().await;
    cluster.corrupt(0, rotten);
    start(&mut cluster).await;
    assert_eq!(cluster.holders(rotten), [1], "it has been read");
    // A read that is slow, as the first is with so large a pack to index, takes the other's copy and never sees its own.
    let is_unnoticed = || cluster.node(0).file(rotten).is_some() && cluster.holders(rotten) == [1];
    let reading = async {
        while is_unnoticed() {
            cluster.node(0).load(rotten).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(120), reading).await.expect("no read finds the damage");
    until(|| cluster.holders(rotten) == [0, 1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_reads_all_of_a_large_job_that_has_lost_a_file() {
    let (mut cluster, [rotten, gone, _]) = at_rest().await;
    cluster.corrupt(0, rotten);
    fs::remove_file(cluster.path(0, gone)).unwrap();
    start(&mut cluster).await;
    assert_eq!([cluster.holders(rotten), cluster.holders(gone)], [[0, 1]; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_finds_that_a_large_jobs_pack_was_written_to() {
    let (mut cluster, [.., packed]) = at_rest().await;
    cluster.corrupt(0, packed);
    start(&mut cluster).await;
    assert!(inventory(&cluster.dir(0)).contains(&packed));
}

#[tokio::test]
async fn a_deletion_does_not_wait_until_all_other_jobs_have_been_looked_through() {
    for is_deleted_before_the_round in [true, false] {
        let (cluster, listing) = (Cluster::of(1), Piece::from_bytes(Listing::new(Vec::new()).encode()));
        let (store, world, others) = (cluster.node(0).clone(), cluster.world.clone(), [1, 2].map(JobId));
        for job in others.into_iter().chain([JOB]) {
            store.save(job, Kind::Result, &listing).await.unwrap();
        }
        let [(first_asked, first_answer), (second_asked, _second_answer)] = others.map(|job| {
            let ((asks, asked), (answer, release)) = (oneshot::channel(), oneshot::channel());
            world.results.lock().unwrap().insert(job, listing.name());
            world.held_fates.lock().unwrap().insert(job, (asks, release));
            (asked, answer)
        });
        let kept = Needed::Result { listing: listing.name() };
        cluster.ledger_says(Some(if is_deleted_before_the_round { Needed::Nothing } else { kept }));
        tokio::spawn(async move { store.collect(&*world).await });
        let is_erased = || inventory(&cluster.dir(0)).iter().all(|key| key.job != JOB);
        first_asked.await.unwrap();
        assert_eq!(is_erased(), is_deleted_before_the_round);

        cluster.ledger_says(Some(Needed::Nothing));
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(15)).await;
        tokio::time::resume();
        drop(first_answer);
        second_asked.await.unwrap();
        assert!(is_erased());
    }
}
