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

#[tokio::test]
async fn a_pack_that_cannot_be_rewritten_keeps_no_other_jobs_copies_from_being_given_up() {
    let (mut cluster, jobs) = (Cluster::of(5), [JobId(JOB.0 + 1), JobId(JOB.0 + 2)]);
    let files: Vec<_> = (0..40).map(|seed| piece(seed, 100)).collect();
    let named = (0..).zip(&files).map(|(at, file)| ResultFile::new("{}", at, file.name())).collect();
    let listing = Piece::from_bytes(Listing::new(named).encode());
    cluster.ledger_says(Some(Needed::Nothing));
    cluster.world.results.lock().unwrap().extend(jobs.map(|job| (job, listing.name())));
    (0..3).for_each(|at| cluster.start_with_settings(at, 0, 3));
    for job in jobs {
        for file in files.iter().chain([&listing]) {
            cluster.node(0).save(job, Kind::Result, file).await.unwrap();
            until(|| cluster.holders(Kind::Result.key(job, file.name().hash)) == [0, 1, 2]).await;
        }
    }
    (0..5).for_each(|at| cluster.start_with_settings(at, 1, 5));
    for at in 3..5 {
        cluster.node(at).repair(&*cluster.world).await.unwrap();
    }
    // A folder in the way of the new pack fails its first write, as a full disk does.
    fs::create_dir(cluster.dir(0).join(jobs[0].to_string()).join("result/pack#1")).unwrap();
    cluster.node(0).shed(&*cluster.world).await.unwrap_err();
    let is_here = |file: &Piece| cluster.holders(Kind::Result.key(jobs[1], file.name().hash)).contains(&0);
    assert!(!files.iter().all(is_here));
}
