//! Copies that have moved to new notaries are given up by the old ones, and never too early.

use std::sync::atomic::Ordering::Relaxed;

use assay_protocol::placement::score;
use assay_store::Store;
use tokio::task::JoinHandle;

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

/// Three notaries that all hold a part, of which only the first two own it.
async fn with_a_stand_in(bytes: usize) -> (Cluster, Key) {
    let mut cluster = Cluster::of(3);
    let part = ranked_in_order(&cluster, bytes);
    cluster.world.input.lock().unwrap().push(part.name());
    cluster.stop(1);
    let key = cluster.save_fully(Kind::Input, &part).await;
    cluster.start(1);
    cluster.node(1).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.holders(key), [0, 1, 2]);
    (cluster, key)
}

/// A piece for which each notary comes before the next.
fn ranked_in_order(cluster: &Cluster, bytes: usize) -> Piece {
    ranked_as(cluster, &Vec::from_iter(0..cluster.ids.len()), bytes)
}

fn ranked_as(cluster: &Cluster, order: &[usize], bytes: usize) -> Piece {
    let is_so = |it: &Piece| order.iter().is_sorted_by_key(|&at| score(cluster.ids[at], it.name().hash));
    (0..).map(|seed| piece(seed, bytes)).find(is_so).unwrap()
}

fn begin_shedding(cluster: &Cluster, at: usize) -> JoinHandle<Result<bool, Error>> {
    let (store, world) = (cluster.node(at).clone(), cluster.world.clone());
    tokio::spawn(async move { store.shed(&*world).await })
}

#[tokio::test]
async fn a_stand_in_gives_up_a_part_once_both_owners_have_read_theirs_back() {
    for (bytes, needed) in [(100, Needed::Everything), (20_000, Needed::Input { listing: None })] {
        let (mut cluster, key) = with_a_stand_in(bytes).await;
        let world = cluster.world.clone();
        cluster.ledger_says(Some(needed));

        cluster.stop(0);
        assert_eq!(cluster.node(2).shed(&*world).await, Ok(false));
        cluster.start(0);
        cluster.corrupt(1, key);
        assert_eq!(cluster.node(2).shed(&*world).await, Ok(false));
        assert_eq!(cluster.holders(key), [0, 2]);

        cluster.node(1).repair(&*world).await.unwrap();
        for at in 0..3 {
            assert_eq!(cluster.node(at).shed(&*world).await, Ok(true));
            cluster.node(at).repair(&*world).await.unwrap();
        }
        assert_eq!(cluster.holders(key), [0, 1]);
    }
}

#[tokio::test]
async fn a_surplus_copy_stays_while_its_file_is_being_read() {
    let (cluster, key) = with_a_stand_in(20_000).await;
    let file = cluster.node(2).file(key).unwrap();
    assert_eq!(cluster.node(2).shed(&*cluster.world).await, Ok(false));
    assert!(file.as_ref().exists());
    drop(file);
    assert_eq!(cluster.node(2).shed(&*cluster.world).await, Ok(true));
}

#[tokio::test]
async fn a_backup_that_begins_while_the_owners_are_asked_keeps_the_surplus_copy() {
    let (cluster, key) = with_a_stand_in(20_000).await;
    cluster.freeze(1);
    let shedding = begin_shedding(&cluster, 2);
    let question = cluster.stalled_request(1).await;
    cluster.world.is_backing_up.store(true, Relaxed);
    cluster.thaw(1);
    cluster.answer(1, question);
    assert_eq!((shedding.await.unwrap(), cluster.holders(key).len()), (Ok(false), 3));
}

#[tokio::test]
async fn two_notaries_that_each_take_the_other_for_an_owner_do_not_both_give_up_their_copies() {
    for bytes in [100, 20_000] {
        let (cluster, key) = with_a_stand_in(bytes).await;
        // A second view of notary 1, in which it shares a site with notary 0, so that notary 2 is an owner in its place.
        let confused = Store::on_disks(&cluster.dir(1), &cluster::key(1), &cluster.peers).unwrap();
        let confused = confused.at_sites(&[cluster.ids[..2].into()]);

        cluster.freeze(1);
        let shedding = begin_shedding(&cluster, 2);
        let reply = cluster.carry_out(1, cluster.stalled_request(1).await).await;
        cluster.thaw(1);
        let second = confused.shed(&*cluster.world).await;
        reply.deliver();
        assert_eq!((shedding.await.unwrap(), second), (Ok(true), Ok(false)));
        assert_eq!(cluster.holders(key), [0, 1]);
    }
}

#[tokio::test]
async fn a_part_that_moves_during_a_search_is_not_called_lost() {
    for is_survey in [false, true] {
        let mut cluster = Cluster::with_input_copies(5, Some(2));
        let (part, world) = (ranked_as(&cluster, &[3, 4, 2, 0, 1], 100), cluster.world.clone());
        world.input.lock().unwrap().push(part.name());
        (2..5).for_each(|at| cluster.stop(at));
        let key = cluster.save_fully(Kind::Input, &part).await;
        (2..5).for_each(|at| cluster.start(at));

        [0, 1, 3, 4].into_iter().for_each(|at| cluster.freeze(at));
        let (searcher, ledger) = (cluster.node(2).clone(), world.clone());
        let is_called_lost = tokio::spawn(async move {
            match is_survey {
                true => {
                    searcher.repair(&*ledger).await.map(|()| !searcher.health().lost.is_empty()) == Ok(true)
                }
                false => searcher.load(key).await == Err(Error::Missing(key)),
            }
        });
        // The owners answer before they have it, and the stand-ins after they have given it up.
        for at in [3, 4] {
            cluster.carry_out(at, cluster.stalled_request(at).await).await.deliver();
            cluster.thaw(at);
        }
        let mut held = Vec::new();
        for at in [0, 1] {
            held.push((at, cluster.stalled_request(at).await));
        }
        // A read that waits is sent again, which must not get through early.
        world.blocked.lock().unwrap().extend([0, 1].map(|at| (cluster.ids[2], at)));
        (0..2).for_each(|at| cluster.thaw(at));
        for at in [3, 4] {
            cluster.node(at).repair(&*world).await.unwrap();
        }
        for at in [0, 1] {
            assert_eq!(cluster.node(at).shed(&*world).await, Ok(true));
        }
        assert_eq!(cluster.holders(key), [3, 4]);
        world.blocked.lock().unwrap().clear();
        held.into_iter().for_each(|(at, question)| cluster.answer(at, question));
        assert!(!is_called_lost.await.unwrap(), "in a survey: {is_survey}");
    }
}

#[cfg(unix)]
#[tokio::test]
async fn notaries_that_share_one_folder_do_not_delete_its_only_copy() {
    let (mut cluster, key) = with_a_stand_in(20_000).await;
    for at in 0..2 {
        cluster.destroy(at);
        std::os::unix::fs::symlink(cluster.dir(2), cluster.dir(at)).unwrap();
        cluster.start(at);
    }
    assert_eq!(cluster.node(2).shed(&*cluster.world).await, Ok(false));
    assert!(cluster.path(2, key).exists());
}

#[tokio::test]
async fn a_second_search_does_not_count_if_a_copy_was_given_up_during_it() {
    let ((cluster, _), absent) = (with_a_stand_in(100).await, Kind::Input.key(JOB, Hash::of(b"absent")));
    cluster.hold_departures(2);
    let searcher = cluster.node(0).clone();
    let search = tokio::spawn(async move { searcher.load(absent).await });
    let first_digest = cluster.carry_out(2, cluster.stalled_request(2).await).await;
    cluster.thaw(2);
    assert_eq!(cluster.node(2).shed(&*cluster.world).await, Ok(true));
    first_digest.deliver();
    assert!(matches!(search.await.unwrap(), Err(Error::Unavailable(_))));
    assert_eq!(cluster.node(0).load(absent).await, Err(Error::Missing(absent)));
}

#[tokio::test]
async fn of_two_stand_ins_for_an_owner_that_never_gets_its_copy_one_stays_unless_both_are_needed_for_two_sites()
 {
    for (is_alone_at_its_site, left) in [(false, vec![0, 2]), (true, vec![0, 2, 3])] {
        let mut cluster = Cluster::of(4);
        (0..2).for_each(|at| cluster.stop(at));
        let part = ranked_in_order(&cluster, 20_000);
        cluster.node(2).save(JOB, Kind::Input, &part).await.unwrap();
        (0..2).for_each(|at| cluster.start(at));
        cluster.node(0).repair(&*cluster.world).await.unwrap();

        let sites = [[0, 2], [1, 3]].map(|site| site.map(|at| cluster.ids[at]).to_vec());
        let last = Store::on_disks(&cluster.dir(3), &cluster::key(3), &cluster.peers).unwrap();
        let last = last.at_sites(if is_alone_at_its_site { &sites } else { &[] });
        cluster.node(2).shed(&*cluster.world).await.unwrap();
        last.shed(&*cluster.world).await.unwrap();
        assert_eq!(cluster.holders(Kind::Input.key(JOB, part.name().hash)), left);
    }
}

#[cfg(unix)]
#[tokio::test]
async fn a_notary_sheds_nothing_from_a_folder_that_it_shares_with_one_that_is_no_witness() {
    let mut cluster = Cluster::of(4);
    cluster.stop(1);
    let key = cluster.save_fully(Kind::Input, &ranked_in_order(&cluster, 20_000)).await;
    cluster.start(1);
    cluster.node(1).repair(&*cluster.world).await.unwrap();
    cluster.destroy(3);
    std::os::unix::fs::symlink(cluster.dir(2), cluster.dir(3)).unwrap();
    cluster.start(3);
    until(|| cluster.path(2, key).exists()).await;
    assert_eq!(cluster.node(2).shed(&*cluster.world).await, Ok(false));
    assert!(cluster.path(2, key).exists());
}

#[tokio::test]
async fn a_compaction_that_was_cut_short_is_finished_although_no_surplus_is_left() {
    let (mut cluster, key) = with_a_stand_in(100).await;
    cluster.stop(0);
    let pack = cluster.dir(0).join(JOB.to_string()).join("input/pack");
    let compact = fs::read(&pack).unwrap();
    fs::write(&pack, compact.repeat(2)).unwrap();
    cluster.start(0);

    cluster.world.is_backing_up.store(true, Relaxed);
    assert_eq!(cluster.node(0).shed(&*cluster.world).await, Ok(false));
    cluster.world.is_backing_up.store(false, Relaxed);
    assert_eq!(cluster.node(0).shed(&*cluster.world).await, Ok(true));
    assert_eq!((fs::read(&pack).unwrap(), cluster.holders(key)), (compact, vec![0, 1, 2]));
}
