//! A forced recovery is a decision about the members that answer now.

use std::{fs, time::Duration};

use tokio::time::timeout;

use super::harness::{Cluster, values, wait};
use crate::{
    ForceError, MemberHealth,
    recovery::{Force, MemberId, MemberSet},
    wire::Request,
};

/// Three stopped members, of which the first missed the write of 7.
async fn one_missed_a_write() -> (Cluster, [MemberId; 3]) {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, other, behind] = cluster.roles().await;
    cluster.stop([behind]).await;
    cluster.at(leader).propose(7).await.unwrap();
    wait(20).await;
    cluster.stop(0..3).await;
    (cluster, [behind, other, leader])
}

async fn assert_wait_for_and_keep_the_write(cluster: &Cluster, [behind, lost, last_copy]: [MemberId; 3]) {
    wait(30).await;
    let waiting = MemberHealth::Waiting { absent: vec![last_copy], lost: vec![lost], can_force: false };
    assert_eq!(cluster.at(behind).health(), waiting);
    cluster.start([last_copy]).await;
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(behind).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn a_force_on_too_few_is_refused_and_does_not_fire_later() {
    let (cluster, roles @ [behind, other, _]) = one_missed_a_write().await;
    cluster.start([behind]).await;
    assert!(matches!(cluster.at(behind).force_recovery(&[other]).await, Err(ForceError::TooFew { .. })));
    cluster.wipe(other);
    cluster.start([other]).await;
    assert_wait_for_and_keep_the_write(&cluster, roles).await;
}

#[tokio::test(start_paused = true)]
async fn a_force_is_void_once_one_of_its_members_has_restarted() {
    let (cluster, roles @ [behind, other, _]) = one_missed_a_write().await;
    cluster.start([behind, other]).await;
    let node = cluster.at(behind).node;
    let reports = node.ask_each(node.plan.listed, Request::Report).await;
    cluster.stop([other]).await;
    node.with_recovery(|recovery| recovery.force(Some(Force::of(&reports, MemberSet::default()).unwrap())));
    cluster.wipe(other);
    cluster.start([other]).await;
    assert_wait_for_and_keep_the_write(&cluster, roles).await;
}

#[tokio::test(start_paused = true)]
async fn a_force_ends_with_its_call() {
    let (cluster, [behind, other, _]) = one_missed_a_write().await;
    cluster.start([behind, other]).await;
    // By then it has the reports, and the next round has yet to end.
    timeout(Duration::from_millis(1010), cluster.at(behind).force_recovery(&[])).await.unwrap_err();
    wait(30).await;
    assert!(matches!(cluster.at(behind).health(), MemberHealth::Waiting { .. }));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_disk_is_named_and_no_force_is_advised_or_taken_without_naming_it() {
    let (cluster, roles @ [behind, other, _]) = one_missed_a_write().await;
    fs::write(cluster.dir(other).join("snapshot"), [0xab; 100]).unwrap();
    cluster.start([behind, other]).await;
    wait(5).await;
    for id in [behind, other] {
        let advice = cluster.at(id).health().to_string();
        assert!(
            advice.contains(&format!("[{other}] are empty, damaged")) && !advice.contains("force"),
            "{advice}"
        );
        assert_eq!(
            cluster.at(id).force_recovery(&[]).await,
            Err(ForceError::LostDisks { lost: vec![other] })
        );
    }
    assert_wait_for_and_keep_the_write(&cluster, roles).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_never_restarted_takes_a_force_too() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, a, b] = cluster.roles().await;
    assert_eq!(cluster.at(a).force_recovery(&[]).await, Err(ForceError::NotNeeded));
    cluster.at(leader).propose(7).await.unwrap();
    cluster.stop([a, b]).await;
    cluster.start([a]).await;
    wait(10).await;
    cluster.at(leader).force_recovery(&[]).await.unwrap();
    cluster.settle([leader, a]).await;
    assert_eq!(cluster.at(a).read(values).await, Ok(vec![7]));
}
