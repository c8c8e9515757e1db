//! A job's input has two copies, or three from five notaries. All else has three.

use assay_protocol::placement::score;
use assay_store::{Key, Kind};

use crate::cluster::{Cluster, JOB, piece, until};

/// The two notaries that a client or a worker expects to hold it.
fn expected_holders(cluster: &Cluster, key: Key) -> Vec<usize> {
    let mut notaries: Vec<_> = (0..cluster.ids.len()).collect();
    notaries.sort_by_key(|&at| score(cluster.ids[at], key.name));
    notaries[..2].sort();
    notaries[..2].into()
}

#[tokio::test]
async fn a_part_is_on_its_two_holders_when_the_save_returns_and_crosses_the_network_once_if_one_takes_it_in()
{
    let cluster = Cluster::with_input_copies(5, Some(2));
    let sent = || (0..5).map(|at| cluster.node(at).sent_bytes()).sum::<u64>();
    for seed in 0..10 {
        let part = piece(seed, 2 << 20);
        let (key, before) = (Kind::Input.key(JOB, part.name().hash), sent());
        let holders = expected_holders(&cluster, key);
        cluster.node(holders[0]).save(JOB, Kind::Input, &part).await.unwrap();
        assert_eq!((cluster.holders(key), sent() - before), (holders, part.name().bytes));
    }
}

#[tokio::test]
async fn no_single_lost_disk_loses_a_part_even_one_saved_while_a_holder_was_down() {
    for lost in 0..3 {
        let mut cluster = Cluster::of(3);
        let parts: Vec<_> = (0..40).map(|seed| piece(seed, 20_000)).collect();
        for (at, part) in parts.iter().enumerate() {
            if at == 20 {
                cluster.stop(2);
            }
            cluster.node(at % 2).save(JOB, Kind::Input, part).await.unwrap();
        }
        cluster.start(2);
        cluster.destroy(lost);
        cluster.start(lost);
        (0..3).for_each(|at| cluster.maintain(at));
        until(|| (0..3).all(|at| cluster.node(at).health().is_complete())).await;
        for key in parts.iter().map(|part| Kind::Input.key(JOB, part.name().hash)) {
            assert!(expected_holders(&cluster, key).iter().all(|at| cluster.holders(key).contains(at)));
        }
    }
}

/// Saves a part through the notary that does not own it. One owner, `quick`, syncs its copy, loses its disk, restarts
/// and finds nothing to repair. Only then does the other, `slow`, sync its copy.
/// Returns the cluster once the save has succeeded, the part's key, and `[quick, slow, writer]`.
async fn swap_a_disk_amid_a_save(is_acknowledged: bool) -> (Cluster, Key, [usize; 3]) {
    let mut cluster = Cluster::of(3);
    let part = piece(1, 8 << 20);
    let key = Kind::Input.key(JOB, part.name().hash);
    let [quick, slow] = expected_holders(&cluster, key)[..] else { unreachable!() };
    let writer = 3 - quick - slow;
    let store = cluster.node(writer).clone();
    cluster.freeze(quick);
    cluster.freeze(slow);
    let saving = tokio::spawn(async move { store.save(JOB, Kind::Input, &part).await });
    let (to_quick, to_slow) = (cluster.stalled_request(quick).await, cluster.stalled_request(slow).await);
    let mut reply = Some(cluster.carry_out(quick, to_quick).await);
    if is_acknowledged {
        reply.take().unwrap().deliver();
    }
    assert_eq!(cluster.holders(key), [quick]);

    cluster.destroy(quick);
    cluster.start(quick);
    cluster.thaw(slow);
    cluster.maintain(quick);
    until(|| cluster.node(quick).health().is_complete()).await;
    drop(reply);
    cluster.answer(slow, to_slow);
    saving.await.unwrap().unwrap();
    (cluster, key, [quick, slow, writer])
}

#[tokio::test]
async fn a_copy_does_not_count_if_its_disk_is_swapped_before_the_other_copy_is_synced() {
    let (cluster, key, [quick, slow, _]) = swap_a_disk_amid_a_save(true).await;
    assert_eq!(cluster.holders(key), [quick, slow]);
}

#[tokio::test]
async fn a_stand_in_takes_the_copy_of_an_owner_that_died_before_it_answered_and_the_owner_gets_it_later() {
    let (mut cluster, key, [_, slow, writer]) = swap_a_disk_amid_a_save(false).await;
    assert!([slow, writer].iter().all(|at| cluster.holders(key).contains(at)));
    cluster.maintain(slow);
    cluster.maintain(writer);
    until(|| cluster.are_complete(0..3)).await;
    assert_eq!(cluster.holders(key), [0, 1, 2]);
}

/// An owner that looked for what it lacks while no copy existed yet has to look again.
#[tokio::test]
async fn an_owner_that_returns_amid_a_save_that_it_missed_is_not_complete_without_its_copy() {
    let mut cluster = Cluster::of(4);
    let part = piece(1, 8 << 20);
    let key = Kind::Input.key(JOB, part.name().hash);
    let mut ranked = [0, 1, 2, 3];
    ranked.sort_by_key(|&at| score(cluster.ids[at], key.name));
    let [absent, slow, stand_in, writer] = ranked;
    let store = cluster.node(writer).clone();
    cluster.stop(absent);
    cluster.freeze(slow);
    cluster.freeze(stand_in);
    let saving = tokio::spawn(async move { store.save(JOB, Kind::Input, &part).await });
    let requests = [cluster.stalled_request(slow).await, cluster.stalled_request(stand_in).await];

    cluster.start(absent);
    cluster.thaw(slow);
    cluster.thaw(stand_in);
    cluster.maintain(absent);
    cluster.maintain(writer);
    until(|| cluster.are_complete([absent, writer])).await;
    [slow, stand_in].into_iter().zip(requests).for_each(|(at, request)| cluster.answer(at, request));
    saving.await.unwrap().unwrap();
    until(|| cluster.are_complete([absent, writer])).await;
    assert!(cluster.holders(key).contains(&absent));
}

#[tokio::test]
async fn one_connection_carries_part_after_part_and_the_reason_why_one_was_refused() {
    let cluster = Cluster::of(2);
    let save = async |seed| cluster.node(0).save(JOB, Kind::Input, &piece(seed, 30 << 20)).await;
    // A file where the job's folder should be makes the write fail at its first chunk.
    let obstacle = cluster.dir(1).join(JOB.to_string());
    std::fs::write(&obstacle, "").unwrap();
    let refusal = save(0).await.unwrap_err().to_string();
    assert!(refusal.contains("answered 503") && refusal.contains(&JOB.to_string()), "{refusal}");

    std::fs::remove_file(obstacle).unwrap();
    for seed in 0..3 {
        save(seed).await.unwrap();
    }
    assert_eq!(cluster.world.connections.lock().unwrap().len(), 1);
}

/// The hedge for a write of this size would come after two minutes.
#[tokio::test]
async fn a_large_write_goes_to_a_stand_in_once_its_owner_is_silent_and_is_not_cancelled() {
    let (mut cluster, part) = (Cluster::of(3), piece(1, 32 << 20));
    let key = Kind::Input.key(JOB, part.name().hash);
    let [writer, frozen] = expected_holders(&cluster, key)[..] else { unreachable!() };
    let store = cluster.node(writer).clone();
    cluster.freeze(frozen);
    let saving = tokio::spawn(async move { store.save(JOB, Kind::Input, &part).await });
    let request = cluster.stalled_request(frozen).await;
    cluster.maintain(writer);
    saving.await.unwrap().unwrap();
    cluster.carry_out(frozen, request).await.deliver();
    assert_eq!(cluster.holders(key), [0, 1, 2]);
}

#[tokio::test]
async fn when_every_notary_is_slow_few_reads_ask_a_second() {
    let cluster = Cluster::of(3);
    (1..3).for_each(|at| cluster.freeze(at));
    let reads = (0..50).map(|seed| cluster.node(0).find(Kind::Table.key(JOB, piece(seed, 100).name().hash)));
    futures::future::join_all(reads).await;
    let requests = cluster.world.held_requests.lock().unwrap().len();
    assert!((51..70).contains(&requests), "50 reads made {requests} requests");
}

#[tokio::test]
async fn a_corrupt_copy_of_a_part_of_any_size_is_never_read_or_counted() {
    let cluster = Cluster::of(3);
    for part in [100, 16 << 10, (16 << 10) + 1, (1 << 20) + 1, 3 << 20].map(|bytes| piece(1, bytes)) {
        let key = cluster.save_fully(Kind::Input, &part).await;
        let [corrupt, sound] = cluster.holders(key)[..] else { panic!("a part has two copies") };
        assert!(cluster.node(sound).is_saved(JOB, Kind::Input, part.name()).await);
        cluster.corrupt(corrupt, key);
        assert_eq!(cluster.node(corrupt).load(key).await.unwrap(), part.to_bytes().unwrap());
        assert!(!cluster.node(sound).is_saved(JOB, Kind::Input, part.name()).await);
        cluster.corrupt(sound, key);
        assert!(cluster.node(corrupt).load(key).await.is_err());
    }
}

#[tokio::test]
async fn whatever_five_notaries_have_saved_can_be_read_with_any_two_down_and_more_can_be_saved() {
    let mut cluster = Cluster::of(5);
    let pairs = (0..5).flat_map(|second| (0..second).map(move |first| [first, second]));
    for (round, down) in (0..).zip(pairs) {
        let up = (0..5).find(|at| !down.contains(at)).unwrap();
        let mut keys = Vec::new();
        for seed in 0..20 {
            let (kind, piece) = ([Kind::Input, Kind::Table][seed % 2], piece(100 * round + seed as u64, 100));
            cluster.node(up).save(JOB, kind, &piece).await.unwrap();
            keys.push(kind.key(JOB, piece.name().hash));
            assert_eq!(cluster.holders(keys[seed]).len(), 3, "no copy is left for later");
        }
        down.iter().for_each(|&at| cluster.stop(at));
        for key in keys {
            cluster.node(up).load(key).await.unwrap();
        }
        cluster.node(up).save(JOB, Kind::Input, &piece(round, 200)).await.unwrap();
        down.iter().for_each(|&at| cluster.start(at));
    }
}

#[tokio::test]
async fn a_confirmation_waits_for_a_slow_disk() {
    let (cluster, part) = (Cluster::of(2), piece(1, 50_000));
    cluster.save_fully(Kind::Input, &part).await;
    cluster.freeze(1);
    let answer_late = async {
        let request = cluster.stalled_request(1).await;
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        cluster.answer(1, request);
    };
    assert!(tokio::join!(cluster.node(0).confirm(JOB, Kind::Input, part.name()), answer_late).0);
}

/// The copy is in the sockets' buffers all that time, so its writer sees no progress.
#[tokio::test]
async fn on_a_limited_link_a_copy_is_waited_for_while_its_notary_reads_it_for_over_a_lease() {
    let mut cluster = Cluster::of(2);
    (0..2).for_each(|at| cluster.maintain(at));
    cluster.node(0).link.down.set_bytes_per_second(Some(125_000));
    cluster.hold_writes(1);
    let (part, writer) = (piece(1, 100_000), cluster.node(0).clone());
    let saving = tokio::spawn(async move { writer.save(JOB, Kind::Input, &part).await.map(drop) });
    let copy = cluster.stalled_request(1).await;
    tokio::time::sleep(assay_liveness::LEASE + std::time::Duration::from_secs(3)).await;
    // The write is repeated if the first ping of the other notary came after it had begun.
    cluster.thaw(1);
    cluster.answer(1, copy);
    saving.await.unwrap().unwrap();
}
