//! A notary that answers its pings, and takes far longer over writes than the others.

use std::time::Duration;

use assay_store::{Kind, Withdrawal};
use futures::future::join_all;
use tokio::time::timeout;

use crate::cluster::{Cluster, JOB, piece, until};

const PART_BYTES: usize = 100_000;

fn maintained(notaries: u8) -> Cluster {
    let mut cluster = Cluster::of(notaries);
    for at in 0..notaries.into() {
        cluster.maintain(at);
        tokio::spawn(cluster.node(at).clone().run_self_checks(&cluster.dir(at)).unwrap());
    }
    cluster
}

/// The first two notaries each keep saving a piece that all three are to have.
async fn keep_writing(cluster: &Cluster) {
    for seed in 0.. {
        for at in 0..2 {
            cluster.node(at).save(JOB, Kind::Result, &piece(2 * seed + at as u64, 20_000)).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn a_laggard_withdraws_and_returns_when_it_is_needed() {
    let mut cluster = maintained(3);
    cluster.hold_writes(2);
    tokio::select! {
        () = keep_writing(&cluster) => {}
        () = until(|| cluster.node(2).withdrawal() == Some(Withdrawal::Slow)) => {}
    }
    let parts = Vec::from_iter((0..8).map(|seed| piece(seed, PART_BYTES)));
    for saved in join_all(parts.iter().map(|part| cluster.node(0).save(JOB, Kind::Input, part))).await {
        saved.unwrap();
    }
    for part in parts {
        assert!(cluster.holders(Kind::Input.key(JOB, part.name().hash)).starts_with(&[0, 1]));
    }
    cluster.thaw(2);
    cluster.stop(1);
    until(|| cluster.node(2).withdrawal().is_none()).await;
}

/// It is told of more missed writes during each survey, so it never catches up.
#[tokio::test]
async fn a_laggard_that_has_recovered_returns_although_the_writes_go_on() {
    let cluster = maintained(3);
    *cluster.world.listing_takes.lock().unwrap() = Duration::from_secs(2);
    cluster.hold_writes(2);
    let recovering = async {
        until(|| cluster.node(2).withdrawal() == Some(Withdrawal::Slow)).await;
        // The first writer to complain has yet to hear of the withdrawal.
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.thaw(2);
        for held in std::mem::take(&mut *cluster.world.held_requests.lock().unwrap()) {
            cluster.answer(2, held.1);
        }
        until(|| cluster.node(2).withdrawal().is_none()).await;
    };
    tokio::select! {
        () = keep_writing(&cluster) => unreachable!(),
        () = recovering => {}
    }
}

#[tokio::test]
async fn if_all_are_slow_none_withdraws() {
    let cluster = maintained(3);
    (0..3).for_each(|at| cluster.hold_writes(at));
    let (cluster, part) = (&cluster, &piece(1, 20_000));
    tokio::select! {
        _ = join_all((0..3).map(|at| cluster.node(at).save(JOB, Kind::Result, part))) => panic!("no write is answered"),
        () = tokio::time::sleep(Duration::from_secs(8)) => {}
    }
    assert!((0..3).all(|at| cluster.node(at).withdrawal() != Some(Withdrawal::Slow)));
}

#[tokio::test]
async fn of_two_laggards_among_four_one_withdraws_and_stays_out() {
    let cluster = maintained(4);
    (2..4).for_each(|at| cluster.hold_writes(at));
    let withdrawn =
        || Vec::from_iter((2..4).filter(|&at| cluster.node(at).withdrawal() == Some(Withdrawal::Slow)));
    let watching = async {
        until(|| !withdrawn().is_empty()).await;
        for _ in 0..60 {
            assert!(withdrawn().len() < 2, "only two of four are at work");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    // Some of these saves wait for a laggard, so each runs by itself.
    let writing = join_all((0..200).map(async |seed| {
        tokio::time::sleep(Duration::from_millis(100 * seed)).await;
        _ = cluster.node(seed as usize % 2).save(JOB, Kind::Result, &piece(seed, 20_000)).await;
    }));
    tokio::select! {
        () = watching => {}
        () = async { writing.await; std::future::pending().await } => {}
    }
}

#[tokio::test]
async fn a_laggard_does_not_delay_the_answer_that_a_part_is_not_saved() {
    let cluster = Cluster::of(5);
    cluster.hold_writes(4);
    for seed in 0..8 {
        // It has no time limit of its own, and a held request is given up only after 30 s.
        let confirming = cluster.node(0).confirm(JOB, Kind::Input, piece(seed, PART_BYTES).name());
        assert_eq!(timeout(Duration::from_secs(20), confirming).await, Ok(false));
    }
}

#[tokio::test]
async fn a_notary_that_is_slow_to_list_keeps_no_other_unready_and_nothing_is_confirmed_without_it() {
    let mut cluster = maintained(4);
    until(|| cluster.are_complete(0..4)).await;
    cluster.hold_listings(3);
    cluster.stop(0);
    let mut keys = Vec::new();
    for part in (0..8).map(|seed| piece(seed, PART_BYTES)) {
        cluster.node(1).save(JOB, Kind::Input, &part).await.unwrap();
        keys.push(Kind::Input.key(JOB, part.name().hash));
    }
    let key = *keys.iter().find(|&&key| cluster.holders(key) == [1, 2]).unwrap();
    cluster.corrupt(2, key);
    cluster.node(2).mark_corrupt(key, &std::fmt::Error);
    assert!(!cluster.node(2).health().is_caught_up());
    cluster.start(0);
    cluster.maintain(0);
    until(|| cluster.node(2).health().is_caught_up()).await;
    assert!(cluster.holders(key).contains(&2) && !cluster.node(2).health().is_complete());
    assert!(!cluster.node(0).health().is_caught_up(), "it has restarted, and must hear from all");
    cluster.thaw(3);
    cluster.world.held_requests.lock().unwrap().clear();
    until(|| cluster.are_complete(0..4)).await;
}

#[tokio::test]
async fn a_notary_that_is_slow_only_to_send_withdraws() {
    let (cluster, part) = (maintained(3), piece(u64::MAX, 20_000));
    cluster.world.stalled_writes.lock().unwrap().extend((0..3).map(|to| (cluster.ids[2], to)));
    tokio::select! {
        () = keep_writing(&cluster) => {}
        saved = cluster.node(2).save(JOB, Kind::Result, &part) => panic!("it never withdrew: {saved:?}"),
        () = until(|| cluster.node(2).withdrawal() == Some(Withdrawal::Slow)) => {}
    }
    assert!((0..2).all(|at| cluster.node(at).withdrawal().is_none()));
}

/// The first two take in only each other's writes.
#[tokio::test]
async fn notaries_that_are_slow_to_take_in_blame_no_sender() {
    let cluster = maintained(7);
    let paths = (2..7).flat_map(|from| [(cluster.ids[from], 0), (cluster.ids[from], 1)]);
    cluster.world.stalled_writes.lock().unwrap().extend(paths);
    let saves = join_all((0..100).map(async |seed| {
        _ = cluster
            .node(2 + seed as usize % 5)
            .save(JOB, Kind::Result, &piece(u64::MAX - seed, 20_000))
            .await;
    }));
    let watching = async {
        for _ in 0..120 {
            assert!((2..7).all(|at| cluster.node(at).withdrawal() != Some(Withdrawal::Slow)));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = watching => {}
        _ = async { tokio::join!(saves, keep_writing(&cluster)) } => unreachable!(),
    }
}

#[tokio::test]
async fn a_notary_that_fills_its_link_is_busy_and_does_not_withdraw() {
    let cluster = maintained(3);
    let down = &cluster.node(2).link.down;
    down.set_bytes_per_second(Some(1 << 20));
    cluster.hold_writes(2);
    tokio::select! {
        () = keep_writing(&cluster) => {}
        () = down.take(12 << 20) => {}
        () = until(|| cluster.node(2).withdrawal() == Some(Withdrawal::Slow)) => panic!("it withdrew"),
    }
    tokio::select! {
        () = keep_writing(&cluster) => {}
        () = until(|| cluster.node(2).withdrawal() == Some(Withdrawal::Slow)) => {}
    }
}
