//! What callers are promised while no disk is lost.

use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::harness::{Cluster, eventually, values, wait};
use crate::{
    Lagged, MemberHealth, ProposeError, StateMachine, Unavailable,
    types::EncodedBatch,
    wire::{ENTRY_BYTES_MAX, MESSAGE_BYTES, Reply, Request},
};

#[tokio::test(start_paused = true)]
async fn any_member_takes_commands_and_any_other_reads_them() {
    let cluster: Cluster = Cluster::ready(3).await;
    for value in 0..9 {
        assert_eq!(cluster.at(value % 3).propose(value as u64).await, Ok(value));
        assert_eq!(cluster.at((value + 1) % 3).read(|list| list.0.len()).await, Ok(value + 1));
    }
}

#[tokio::test(start_paused = true)]
async fn each_call_stays_in_one_piece_and_gets_its_own_outcomes() {
    let cluster: Cluster = Cluster::ready(3).await;
    let call = async |call: u64| {
        cluster.at(call as usize % 3).propose_many((call * 5..call * 5 + 5).collect()).await
    };
    let calls = join_all((0..300).map(call)).await;
    let list = cluster.at(0).read(values).await.unwrap();
    for (call, places) in (0..).zip(calls.into_iter().map(Result::unwrap)) {
        assert_eq!(places, (places[0]..places[0] + 5).collect::<Vec<_>>());
        assert_eq!(list[places[0]..][..5], (call * 5..call * 5 + 5).collect::<Vec<_>>());
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_member_works_and_survives_a_restart() {
    let cluster: Cluster = Cluster::ready(1).await;
    cluster.at(0).propose(7).await.unwrap();
    let leader = *cluster.at(0).leader().borrow();
    wait(30).await;
    assert_eq!(*cluster.at(0).leader().borrow(), leader);
    cluster.at(0).propose(8).await.unwrap();
    cluster.stop([0]).await;
    cluster.start([0]).await;
    assert_eq!(cluster.at(0).read(values).await, Ok(vec![7, 8]));
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_is_announced_soon_and_with_everything_applied() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [old, a, b] = cluster.roles().await;
    cluster.at(old).propose(7).await.unwrap();
    cluster.stop([old]).await;
    let (began, new) = (Instant::now(), cluster.settle([a, b]).await);
    assert!(began.elapsed() < Duration::from_secs(5), "in virtual time");
    assert_eq!(cluster.at(new).peek(values), [7]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_hear_makes_way() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [old, a, b] = cluster.roles().await;
    cluster.deafen(old);
    cluster.settle([a, b]).await;
    assert_eq!(cluster.at(old).health(), MemberHealth::NoLeader);
    assert_eq!(cluster.at(a).propose(7).await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_comes_back_causes_no_election() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, follower] = cluster.roles().await;
    let before = cluster.at(leader).health();
    cluster.isolate(follower);
    wait(20).await;
    cluster.heal();
    wait(5).await;
    cluster.stop([follower]).await;
    cluster.start([follower]).await;
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(follower).health(), before);
}

#[tokio::test(start_paused = true)]
async fn a_minority_neither_reads_nor_writes_and_says_which_it_did_not() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [old, a, b] = cluster.roles().await;
    cluster.isolate(old);
    let cut_off = cluster.at(old);
    let (write, read) = tokio::join!(cut_off.propose(1), cut_off.read(values));
    assert_eq!((write, read), (Err(ProposeError::Unknown), Err(Unavailable::NoMajority)));
    assert_eq!(cut_off.propose(2).await, Err(Unavailable::NoMajority.into()));
    cluster.settle([a, b]).await;
    cluster.at(a).propose(3).await.unwrap();
    cluster.heal();
    assert_eq!(cut_off.read(values).await, Ok(vec![3]));
}

#[tokio::test(start_paused = true)]
async fn a_feed_gives_each_change_once_with_the_machine_that_it_made() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader] = cluster.roles().await;
    let replica = cluster.at(leader);
    replica.propose(0).await.unwrap();
    let (start, mut feed) = replica.subscribe();
    let follow = async {
        let mut seen = values(&start);
        while seen.len() < 100 {
            feed.ready().await;
            let (list, changes) = feed.take().unwrap();
            seen.extend(changes);
            assert_eq!(seen, values(&list));
        }
    };
    let write = async {
        for value in 1..100 {
            replica.propose(value).await.unwrap();
        }
    };
    tokio::join!(follow, write);

    let _newer = replica.subscribe();
    feed.ready().await;
    assert_eq!(feed.take().err(), Some(Lagged));
}

#[tokio::test(start_paused = true)]
async fn a_feed_lapses_when_a_snapshot_skips_changes() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, follower] = cluster.roles().await;
    let (_, mut feed) = cluster.at(follower).subscribe();
    cluster.isolate(follower);
    cluster.at(leader).propose(7).await.unwrap();
    wait(20).await;
    cluster.heal();
    assert_eq!(cluster.at(follower).read(values).await, Ok(vec![7]));
    assert_eq!(feed.take().err(), Some(Lagged));
}

#[tokio::test(start_paused = true)]
async fn a_command_that_cannot_be_decoded_never_reaches_the_log() {
    let cluster: Cluster = Cluster::ready(1).await;
    let garbage = Request::Propose(EncodedBatch(vec![Bytes::from_static(&[0xff])]));
    assert!(matches!(cluster.at(0).node.serve(garbage).await, Reply::Refused));
    assert_eq!(cluster.at(0).propose(7).await, Ok(0));
}

/// Holds whatever it was last given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Slot(pub Bytes);

impl StateMachine for Slot {
    type Command = Bytes;
    type Outcome = ();
    type Change = ();

    fn apply(&mut self, bytes: Bytes, _: &mut Vec<()>) {
        self.0 = bytes;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_stops_before_its_log_fills_its_memory() {
    let cluster = Cluster::<Slot>::ready(3).await;
    let [leader, follower] = cluster.roles().await;
    cluster.at(leader).node.log.slow_down(Duration::from_secs(3600));
    for _ in 0..30 {
        _ = cluster.at(follower).propose(vec![0; MESSAGE_BYTES / 4].into()).await;
        wait(1).await;
    }
    assert!(matches!(cluster.at(leader).health(), MemberHealth::Stopped(_)));
    cluster.at(follower).propose(Bytes::new()).await.unwrap();
}

fn bytes_in(dir: &Path) -> u64 {
    fs::read_dir(dir).unwrap().filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
}

#[tokio::test(start_paused = true)]
async fn a_large_machine_travels_in_chunks_and_its_space_is_given_back() {
    let cluster = Cluster::<Slot>::ready(3).await;
    let [leader, follower] = cluster.roles().await;
    let large: Bytes = (0..MESSAGE_BYTES * 7 / 2).map(|at| (at % 251) as u8).collect();
    let too_large = Bytes::from(vec![0; ENTRY_BYTES_MAX]);
    assert_eq!(cluster.at(leader).propose(too_large).await, Err(ProposeError::TooLarge));
    cluster.at(follower).propose(large.clone()).await.unwrap();
    wait(20).await;
    cluster.stop([follower]).await;
    cluster.wipe(follower);
    cluster.start([follower]).await;
    assert_eq!(cluster.at(follower).read(|slot| slot.0 == large).await, Ok(true));
    assert_eq!(cluster.world.lock().unwrap().snapshots_sent, 1);

    cluster.at(leader).propose(Bytes::new()).await.unwrap();
    eventually("the folders shrink", || (0..3).all(|id| bytes_in(&cluster.dir(id)) < 256 << 10)).await;
}
