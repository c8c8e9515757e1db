//! A healthy majority gets a leader that works.

use std::time::Duration;

use tokio::time::Instant;

use super::harness::{Cluster, ValueList, World, eventually, values, wait};
use crate::{MemberHealth, recovery::MemberId};

type Fault = fn(&mut World<ValueList>, MemberId) -> bool;
const UNDIALLED: Fault = |world, id| world.undialled.insert(id);
const SMALL_ONLY: Fault = |world, id| world.small_only.insert(id);

async fn assert_makes_way(fault: Fault) {
    for (size, dead) in [(3, 0), (5, 0), (5, 1)] {
        let cluster: Cluster = Cluster::ready(size).await;
        let [bad] = cluster.roles().await;
        let mut others: Vec<_> = (0..size).filter(|&id| id != bad).collect();
        cluster.stop(others.drain(..dead)).await;
        fault(&mut cluster.world.lock().unwrap(), bad);
        let began = Instant::now();
        let leader = cluster.settle(others.clone()).await;
        assert!(began.elapsed() < Duration::from_secs(15), "in virtual time");

        wait(60).await;
        assert_eq!(cluster.settle(others.clone()).await, leader);
        assert!(others.iter().all(|&id| cluster.at(id).health().is_ready()));
        assert!(!cluster.at(bad).health().is_ready());
        assert_eq!(cluster.at(others[0]).propose(7).await, Ok(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_nobody_can_dial_makes_way() {
    assert_makes_way(UNDIALLED).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_large_packets_are_lost_makes_way() {
    assert_makes_way(SMALL_ONLY).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_one_whose_line_loses_only_jumbo_frames() {
    assert_makes_way(|world, id| {
        world.packet_bytes = 8900;
        SMALL_ONLY(world, id)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_cannot_call_its_leader_says_so_and_deposes_nobody() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, follower, other] = cluster.roles().await;
    let before = cluster.at(leader).health();
    SMALL_ONLY(&mut cluster.world.lock().unwrap(), follower);
    // With the third dead, no other could lead.
    cluster.stop([other]).await;
    wait(30).await;
    assert!(matches!(cluster.at(follower).health(), MemberHealth::LeaderUnreached(_)));
    assert_eq!(cluster.at(leader).health(), before);

    cluster.world.lock().unwrap().small_only.clear();
    eventually("it is ready again", || cluster.at(follower).health() == before).await;
}

#[tokio::test(start_paused = true)]
async fn slow_disks_elect_a_leader_and_let_the_old_one_back_in() {
    for sync_time in [1200, 2000, 3000].map(Duration::from_millis) {
        for (are_all_slow, is_cold_start) in [(false, false), (true, false), (true, true)] {
            let cluster: Cluster = Cluster::ready(3).await;
            let [leader, slow, _] = cluster.roles().await;
            let slow_down = || {
                let slow = (0..3).filter(|&id| are_all_slow || id == slow);
                slow.for_each(|id| cluster.at(id).node.log.slow_down(sync_time));
            };
            cluster.at(leader).propose(7).await.unwrap();
            slow_down();
            wait(10).await;
            let restarted = (0..3).filter(|&id| is_cold_start || id == leader);
            cluster.stop(restarted.clone()).await;
            cluster.start(restarted).await;
            slow_down();

            let what = format!("a leader, with syncs of {sync_time:?}, {are_all_slow}, {is_cold_start}");
            eventually(&what, || (0..3).all(|id| cluster.at(id).leader().borrow().is_some())).await;
            let elected = *cluster.at(leader).leader().borrow();
            wait(60).await;
            assert_eq!(*cluster.at(leader).leader().borrow(), elected, "{what}");
            assert_eq!(cluster.at(leader).read(values).await, Ok(vec![7]), "{what}");
        }
    }
}
