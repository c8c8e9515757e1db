//! "Every object has all its copies" and "DATA IS LOST" are true whenever they are said.

use std::{collections::BTreeSet, fs, time::Duration};

use assay_commitment::Piece;
use assay_dataflow::{Listing, ResultFile};
use assay_store::{Error, Kind, Needed, Shortfall};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, JOB, piece, until},
    health::finalize,
};

fn cut_in_half(path: std::path::PathBuf) {
    let bytes = fs::read(&path).unwrap();
    fs::write(path, &bytes[..bytes.len() / 2]).unwrap();
}

/// Past the surveys that follow a start, which would find any damage by themselves. The next is then a minute away.
async fn quiet(cluster: &mut Cluster) {
    (0..3).for_each(|at| cluster.maintain(at));
    until(|| cluster.are_complete(0..3)).await;
    sleep(Duration::from_secs(11)).await;
}

#[tokio::test]
async fn a_copy_of_the_wrong_length_is_not_counted() {
    let cluster = Cluster::of(3);
    let part = piece(1, 50_000);
    // The ledger knows the part's length. Only the other notaries know the table's.
    let keys = [cluster.save_fully(Kind::Input, &part).await, cluster.save_fully(Kind::Table, &part).await];
    *cluster.world.input.lock().unwrap() = vec![part.name()];
    let at = cluster.holders(keys[0])[0];
    keys.iter().for_each(|&key| cut_in_half(cluster.path(at, key)));
    cluster.node(at).repair(&*cluster.world).await.unwrap();
    assert!(keys.iter().all(|&key| cluster.holders(key).contains(&at)));

    let [file, _] = finalize(&cluster).await;
    let key = Kind::Result.key(JOB, file.hash);
    cut_in_half(cluster.path(0, key));
    cluster.node(0).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.holders(key).len(), 3);
}

#[tokio::test]
async fn a_notary_confirms_nothing_until_it_has_read_its_disk_back() {
    let mut cluster = Cluster::of(1);
    let [file, _] = finalize(&cluster).await;
    cluster.corrupt(0, Kind::Result.key(JOB, file.hash));
    cluster.maintain(0);
    until(|| cluster.node(0).health().is_complete()).await;
    assert_eq!(cluster.node(0).health().lost, [(JOB, 1)].into());
}

#[tokio::test]
async fn a_notary_that_is_slow_to_list_its_files_holds_up_no_repair() {
    let mut cluster = Cluster::of(3);
    let [file, listing] = finalize(&cluster).await;
    cluster.destroy(2);
    cluster.start(2);
    cluster.freeze(1);
    let has_all =
        || [file, listing].iter().all(|it| cluster.holders(Kind::Result.key(JOB, it.hash)).len() == 3);
    tokio::select! {
        ended = cluster.node(2).repair(&*cluster.world) => panic!("it ended before it had its copies: {ended:?}"),
        () = until(has_all) => {}
    }
}

#[tokio::test]
async fn a_loss_that_a_read_finds_is_repaired_at_once() {
    let (mut in_file, mut in_pack) = (Cluster::of(3), Cluster::of(3));
    let lose_and_read = async |cluster: &mut Cluster, is_packed: bool| {
        let key = Kind::Result.key(JOB, finalize(cluster).await[usize::from(is_packed)].hash);
        quiet(cluster).await;
        let path = cluster.path(0, key);
        if is_packed { fs::write(path.with_file_name("pack"), "") } else { fs::remove_file(path) }.unwrap();
        cluster.node(0).load(key).await.unwrap();
        let mended = until(|| cluster.holders(key).len() == 3);
        timeout(Duration::from_secs(40), mended).await.expect("it was left to the next periodic survey");
    };
    tokio::join!(lose_and_read(&mut in_file, false), lose_and_read(&mut in_pack, true));
}

#[tokio::test]
async fn a_notary_whose_store_is_emptied_under_it_no_longer_claims_its_share() {
    let cluster = Cluster::of(3);
    finalize(&cluster).await;
    let store = cluster.node(0);
    store.migrate(0).await.unwrap();
    store.repair(&*cluster.world).await.unwrap();
    assert!(store.health().is_caught_up());
    fs::remove_file(cluster.dir(0).join("FORMAT")).unwrap();
    store.migrate(0).await.unwrap();
    assert!(!store.health().is_caught_up());
}

#[cfg(unix)]
#[tokio::test]
async fn a_notary_stops_when_another_disk_takes_the_place_of_its_own() {
    let (cluster, parent) = (Cluster::of(1), tempfile::tempdir().unwrap());
    let [dir, other] = ["notary", "other"].map(|name| parent.path().join(name));
    [&dir, &other].iter().for_each(|dir| fs::create_dir(dir).unwrap());
    fs::write(other.join("probe"), "").unwrap();
    let checks = cluster.node(0).clone().run_self_checks(&dir).unwrap();
    fs::rename(&dir, parent.path().join("hidden")).and_then(|()| fs::rename(other, dir)).unwrap();
    timeout(Duration::from_secs(60), checks).await.expect("it goes on probing the hidden disk");
}

#[tokio::test]
async fn a_third_copy_that_is_still_on_its_way_is_not_counted() {
    let mut cluster = Cluster::of(3);
    cluster.maintain(0);
    until(|| cluster.are_complete([0])).await;
    cluster.hold_writes(2);
    cluster.node(0).save(JOB, Kind::Result, &piece(1, 100)).await.unwrap();
    cluster.node(0).await_trailing_copies().await;
    assert!(!cluster.are_complete([0]));
    cluster.answer(2, cluster.stalled_request(2).await);
    until(|| cluster.are_complete([0])).await;
}

#[tokio::test]
async fn a_copy_that_failed_one_read_is_read_again_before_it_is_called_lost() {
    let cluster = Cluster::of(1);
    let [file, _] = finalize(&cluster).await;
    cluster.node(0).mark_corrupt(Kind::Result.key(JOB, file.hash), &std::io::Error::other("it broke off"));
    cluster.node(0).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.node(0).health().lost, [].into());
}

#[tokio::test]
async fn a_results_files_are_counted_by_their_good_copies() {
    let cluster = Cluster::of(3);
    let [whole, single, packed, short] =
        [piece(1, 50_000), piece(2, 50_000), piece(3, 100), piece(4, 50_000)];
    cluster.save_fully(Kind::Result, &whole).await;
    let key = cluster.save_fully(Kind::Result, &single).await;
    (0..2).for_each(|at| fs::remove_file(cluster.path(at, key)).unwrap());
    let key = cluster.save_fully(Kind::Result, &packed).await;
    (0..3).for_each(|at| cluster.corrupt(at, key));
    let key = cluster.save_fully(Kind::Result, &short).await;
    (0..3).for_each(|at| cut_in_half(cluster.path(at, key)));

    let files = [&whole, &single, &packed, &short].map(|file| file.name()).into();
    let gone = BTreeSet::from([packed.name(), short.name()]).into_iter().collect();
    assert_eq!(
        cluster.node(0).shortfall(JOB, &files).await,
        Ok(Shortfall { too_few: vec![single.name()], gone })
    );
}

#[tokio::test]
async fn a_results_large_file_that_has_rotted_does_not_count_for_its_length() {
    let (cluster, [single, gone]) = (Cluster::of(3), [piece(1, 50_000), piece(2, 50_000)]);
    for (file, rotten) in [(&single, 0..2), (&gone, 0..3)] {
        let key = cluster.save_fully(Kind::Result, file).await;
        rotten.for_each(|at| cluster.corrupt(at, key));
    }
    assert_eq!(
        cluster.node(0).shortfall(JOB, &[single.name(), gone.name()].into()).await,
        Ok(Shortfall { too_few: vec![single.name()], gone: vec![gone.name()] })
    );
}

#[tokio::test]
async fn a_read_passes_over_a_copy_of_the_wrong_length_and_has_it_replaced() {
    let (cluster, file) = (Cluster::of(3), piece(1, 3 << 20));
    let key = cluster.save_fully(Kind::Result, &file).await;
    cut_in_half(cluster.path(0, key));
    let object = cluster.node(0).read(key, 3 << 20).await.unwrap();
    let chunks: Vec<_> = futures::TryStreamExt::try_collect(object.chunks).await.unwrap();
    assert!(chunks.concat() == file.to_bytes().unwrap());
    assert!(cluster.node(0).file(key).is_none());
    // A reader's false length costs no good copy its standing.
    assert_eq!(cluster.node(1).read(key, 5).await.unwrap().bytes, 3 << 20);
    assert!(cluster.node(1).file(key).is_some());
}

#[tokio::test]
async fn a_notary_with_old_settings_calls_nothing_lost() {
    let mut cluster = Cluster::of(6);
    let (mut seed, mut part) = (0, piece(0, 100));
    while cluster.holders(cluster.save_fully(Kind::Result, &part).await) != [3, 4, 5] {
        seed += 1;
        part = piece(seed, 100);
    }
    // Kinds of object rank the notaries alike.
    let key = cluster.save_fully(Kind::Input, &part).await;
    *cluster.world.input.lock().unwrap() = vec![part.name()];
    (1..6).for_each(|at| cluster.start_with_settings(at, 1, 6));
    cluster.start_with_settings(0, 0, 3);
    assert!(matches!(cluster.node(0).load(key).await, Err(assay_store::Error::Unavailable(_))));
    cluster.node(0).repair(&*cluster.world).await.ok();
    assert_eq!(cluster.node(0).health().lost, [].into());
}

#[tokio::test]
async fn a_new_disk_gets_the_copies_that_its_notary_held_for_absent_owners() {
    let mut cluster = Cluster::of(4);
    (2..4).for_each(|at| cluster.stop(at));
    let files: Vec<_> = (0..40).map(|seed| piece(seed, 100)).collect();
    let named = (0..).zip(&files).map(|(at, file)| ResultFile::new("{}", at, file.name())).collect();
    let listing = Piece::from_bytes(Listing::new(named).encode());
    for file in files.iter().chain([&listing]) {
        cluster.node(0).save(JOB, Kind::Result, file).await.unwrap();
    }
    cluster.ledger_says(Some(Needed::Result { listing: listing.name() }));
    cluster.destroy(0);
    cluster.start(0);
    cluster.maintain(0);
    until(|| cluster.node(0).health().is_caught_up()).await;
    assert!(files.iter().all(|file| cluster.holders(Kind::Result.key(JOB, file.name().hash)) == [0, 1]));
}

#[tokio::test]
async fn a_new_disk_gets_the_copies_that_its_notary_held_for_an_owner_that_answers_but_has_not_caught_up() {
    let mut cluster = Cluster::of(3);
    cluster.stop(2);
    let parts: Vec<_> = (0..40).map(|seed| piece(seed, 100)).collect();
    for part in &parts {
        cluster.node(0).save(JOB, Kind::Input, part).await.unwrap();
    }
    cluster.destroy(0);
    [0, 2].into_iter().for_each(|at| cluster.start(at));
    cluster.maintain(0);
    until(|| cluster.node(0).health().is_caught_up()).await;
    assert!(
        parts.iter().all(|part| cluster.holders(Kind::Input.key(JOB, part.name().hash)).starts_with(&[0, 1]))
    );
}

#[tokio::test]
async fn a_notary_that_restarts_beside_one_long_dead_does_not_wait_for_it_again() {
    let mut cluster = Cluster::of(3);
    cluster.stop(2);
    cluster.hold_listings(1);
    cluster.maintain(0);
    // Node 1 answers as it would after ten minutes without node 2.
    let answer = async {
        loop {
            let reply = cluster.carry_out(1, cluster.stalled_request(1).await).await;
            reply.with_header("assay-written-off", cluster.ids[2].to_string()).deliver();
        }
    };
    tokio::select! {
        () = answer => {}
        () = until(|| cluster.node(0).health().is_caught_up()) => {}
    }
}

/// As on an overlay of two file systems.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_notary_whose_folder_and_files_have_different_devices_goes_on() {
    let (cluster, dir) = (Cluster::of(1), tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink("/dev/null", dir.path().join("probe")).unwrap();
    let checks = cluster.node(0).clone().run_self_checks(dir.path()).unwrap();
    timeout(Duration::from_secs(1), checks).await.expect_err("it has stopped");
}

#[tokio::test]
async fn the_input_of_a_job_that_a_restore_has_taken_back_is_not_called_lost_beside_its_result() {
    let cluster = Cluster::of(1);
    let [_, listing] = finalize(&cluster).await;
    cluster.node(0).collect(&*cluster.world).await.unwrap();
    cluster.ledger_says(Some(Needed::Everything));
    *cluster.world.input.lock().unwrap() = vec![piece(9, 100).name()];
    *cluster.world.awaited_plan.lock().unwrap() = Some(listing.hash);
    cluster.node(0).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.node(0).health().lost, [].into());
}

#[cfg(unix)]
#[tokio::test]
async fn what_a_disk_cannot_read_for_a_time_is_not_called_lost() {
    for notaries in [1, 3] {
        let cluster = Cluster::of(notaries);
        for at in 0..notaries.into() {
            cluster.node(at).check_format().await.unwrap();
            cluster.node(at).migrate(7).await.unwrap();
        }
        let (small, large) = (piece(1, 100), piece(2, 50_000));
        let keys =
            [cluster.save_fully(Kind::Input, &small).await, cluster.save_fully(Kind::Input, &large).await];
        *cluster.world.input.lock().unwrap() = vec![small.name(), large.name()];
        let last = usize::from(notaries) - 1;
        // Only the last notary has copies, and a link to itself cannot be opened.
        let (pack, file) = (cluster.path(last, keys[0]).with_file_name("pack"), cluster.path(last, keys[1]));
        (0..=last).for_each(|at| _ = fs::remove_dir_all(cluster.dir(at).join(JOB.to_string())));
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(&file, &file).unwrap();
        let read = cluster.node(0).load(keys[1]).await;
        assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");

        // A folder opens, and every read of it fails.
        fs::remove_file(&file).and_then(|()| fs::create_dir_all(pack.join("anything"))).unwrap();
        // The first round comes upon the damage, and so does not count as a check.
        for _ in 0..2 {
            cluster.node(0).repair(&*cluster.world).await.unwrap_err();
        }
        let health = cluster.node(0).health();
        assert!(health.lost.is_empty() && health.is_caught_up() && !health.is_complete(), "{health:?}");

        fs::remove_dir_all(pack).unwrap();
        cluster.node(0).repair(&*cluster.world).await.unwrap();
        assert_eq!(cluster.node(0).health().lost, [(JOB, 2)].into(), "every disk has now answered");
    }
}

#[tokio::test]
async fn one_copy_that_fails_on_its_way_is_no_loss() {
    let (cluster, file) = (Cluster::of(3), piece(1, 3 << 20));
    let key = cluster.save_fully(Kind::Result, &file).await;
    cluster.corrupt(0, key);
    // Or a good copy could overtake ours.
    (1..3).for_each(|at| cluster.freeze(at));
    let chunks = cluster.node(0).read(key, file.name().bytes).await.unwrap().chunks;
    let read = futures::TryStreamExt::try_collect::<Vec<_>>(chunks).await.map(drop);
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
}
