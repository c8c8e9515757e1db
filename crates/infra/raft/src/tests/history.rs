//! Whatever is restored, no member gives up what it has applied for another history.

use std::fs;

use tempfile::TempDir;

use super::harness::{Cluster, ValueList, eventually, values, wait};
use crate::{
    ForceError, MemberHealth,
    recovery::{MemberId, epoch},
    storage::{Snapshots, Storage},
    types::encode,
};

/// Restarts every member on a copy of its disk, until the term is above any that one more recovery can reach from `term`.
async fn raise_the_term(cluster: &Cluster, term: u64) {
    while epoch(term_of(cluster).await) < epoch(term) + 2 {
        wait(1).await;
        cluster.stop(0..cluster.members).await;
        (0..cluster.members).for_each(|id| cluster.restore(id, &cluster.back_up(id)));
        cluster.start(0..cluster.members).await;
    }
}

async fn term_of(cluster: &Cluster) -> u64 {
    let leader = cluster.settle(0..cluster.members).await;
    cluster.at(leader).leader().borrow().unwrap().term
}

/// Three members that were restored to Monday's backups, and member 2's backup of Tuesday, which looks newer.
async fn restored_to_monday(is_in_snapshot: bool) -> (Cluster, TempDir) {
    let cluster: Cluster = Cluster::ready(3).await;
    let term = term_of(&cluster).await;
    cluster.stop(0..3).await;
    let monday = [0, 1, 2].map(|id| cluster.back_up(id));
    cluster.start(0..3).await;
    raise_the_term(&cluster, term).await;
    for value in 100..130 {
        cluster.at(2).propose(value).await.unwrap();
    }
    wait(if is_in_snapshot { 20 } else { 1 }).await;
    cluster.stop(0..3).await;
    let tuesday = cluster.back_up(2);
    (0..3).for_each(|id| cluster.restore(id, &monday[id]));
    cluster.start(0..3).await;
    cluster.settle(0..3).await;
    (cluster, tuesday)
}

/// Waits for the member to stop over its history, and restarts it as systemd would.
pub async fn assert_stays_out(cluster: &Cluster, id: MemberId) {
    let has_stopped =
        || matches!(cluster.at(id).health(), MemberHealth::Stopped(why) if why.contains("others lost"));
    eventually("the member notices the fork", has_stopped).await;
    cluster.stop([id]).await;
    cluster.start([id]).await;
    wait(10).await;
    assert_eq!(cluster.at(id).health(), MemberHealth::Forked);
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_an_abandoned_history_never_replaces_the_majoritys() {
    for (is_in_snapshot, meets_a_leader) in [(true, true), (true, false), (false, true), (false, false)] {
        let (cluster, tuesday) = restored_to_monday(is_in_snapshot).await;
        cluster.at(0).propose(7).await.unwrap();
        cluster.stop([2]).await;
        cluster.restore(2, &tuesday);
        if meets_a_leader {
            cluster.start([2]).await;
            assert_stays_out(&cluster, 2).await;
        }
        cluster.stop(0..3).await;
        cluster.start(0..3).await;
        if !meets_a_leader {
            assert_stays_out(&cluster, 2).await;
        }
        cluster.settle([0, 1]).await;
        assert_eq!(cluster.at(0).read(values).await, Ok(vec![7]));
        assert_eq!(cluster.at(2).health(), MemberHealth::Forked);

        cluster.stop([2]).await;
        cluster.wipe(2);
        cluster.start([2]).await;
        cluster.settle(0..3).await;
        assert_eq!(cluster.at(2).read(values).await, Ok(vec![7]));
    }
}

#[tokio::test(start_paused = true)]
async fn two_histories_of_which_neither_has_a_majority_wait_for_the_operator() {
    let (cluster, tuesday) = restored_to_monday(true).await;
    cluster.at(0).propose(7).await.unwrap();
    cluster.stop(0..3).await;
    cluster.wipe(1);
    cluster.restore(2, &tuesday);
    cluster.start(0..3).await;
    wait(30).await;
    assert_eq!(cluster.at(0).health(), MemberHealth::Disagreeing { newest: 2, others: vec![0] });
    assert!(matches!(cluster.at(0).force_recovery(&[1]).await, Err(ForceError::Disagreement { .. })));

    cluster.stop([2]).await;
    cluster.wipe(2);
    cluster.start([2]).await;
    cluster.at(0).force_recovery(&[1, 2]).await.unwrap();
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(2).read(values).await, Ok(vec![7]));
}

/// The others' log is ahead in both term and index, and comes as a snapshot, so no position contradicts the member's.
#[tokio::test(start_paused = true)]
async fn a_member_keeps_what_the_others_lost_however_far_they_have_gone_on() {
    for restarts in [true, false] {
        let cluster: Cluster = Cluster::ready(3).await;
        let [keeper, a, b] = cluster.roles().await;
        cluster.isolate(b);
        cluster.at(keeper).propose(7).await.unwrap();
        cluster.stop([a, b]).await;
        cluster.wipe(a);
        cluster.heal();
        cluster.isolate(keeper);
        cluster.start([a, b]).await;
        cluster.at(b).force_recovery(&[a]).await.unwrap();
        for value in 100..130 {
            cluster.at(cluster.settle([a, b]).await).propose(value).await.unwrap();
        }
        if restarts {
            cluster.stop([keeper]).await;
        }
        wait(20).await;
        cluster.heal();
        cluster.start(restarts.then_some(keeper)).await;
        assert_stays_out(&cluster, keeper).await;
        assert_eq!(cluster.at(a).read(values).await, Ok((100..130).collect()));

        // The way back, as its status describes it.
        cluster.stop(0..3).await;
        fs::remove_file(cluster.dir(keeper).join("FORKED")).unwrap();
        [a, b].into_iter().for_each(|id| cluster.wipe(id));
        cluster.start(0..3).await;
        cluster.at(keeper).force_recovery(&[a, b]).await.unwrap();
        cluster.settle(0..3).await;
        assert_eq!(cluster.at(a).read(values).await, Ok(vec![7]));
    }
}

/// Rewrites a stopped member's snapshot as release 0.3 would have written it.
async fn strip_history(cluster: &Cluster, id: MemberId) {
    let meta = Snapshots::new(&cluster.dir(id), Default::default()).current().unwrap().unwrap().meta;
    let storage = Storage::<ValueList>::open(&cluster.dir(id), 3).await.unwrap();
    let old = encode(&(meta, &*storage.published.machine()));
    storage.log.close().await;
    fs::write(cluster.dir(id).join("snapshot"), [&old[..], blake3::hash(&old).as_bytes()].concat()).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_log_that_does_not_say_what_was_applied_keeps_all_its_commands() {
    for is_lost in [false, true] {
        let cluster: Cluster = Cluster::ready(3).await;
        wait(20).await;
        cluster.stop(0..3).await;
        let backups = [0, 1].map(|id| cluster.back_up(id));
        cluster.start(0..3).await;
        cluster.settle(0..3).await;
        cluster.at(2).propose(7).await.unwrap();
        wait(1).await;
        cluster.stop(0..3).await;
        let log = redb::Database::open(cluster.dir(2).join("log.redb")).unwrap();
        let edit = log.begin_write().unwrap();
        edit.open_table(redb::TableDefinition::<&str, &[u8]>::new("facts"))
            .unwrap()
            .remove("applied")
            .unwrap()
            .unwrap();
        edit.commit().unwrap();
        drop(log);
        // Waiting alone must not make it forget that it does not know.
        cluster.start([2]).await;
        wait(5).await;
        cluster.stop([2]).await;

        if is_lost {
            (0..2).for_each(|id| cluster.restore(id, &backups[id]));
        }
        cluster.start([0, 1]).await;
        cluster.at(0).force_recovery(&[]).await.unwrap();
        cluster.settle([0, 1]).await;
        cluster.start([2]).await;
        if is_lost {
            assert_stays_out(&cluster, 2).await;
        } else {
            assert_eq!(cluster.at(2).read(values).await, Ok(vec![7]));
        }
    }
}

/// It is ahead in both term and index, and says nothing of what came before.
#[tokio::test(start_paused = true)]
async fn a_foreign_snapshot_that_has_no_history_does_not_pass_for_the_newest() {
    let (cluster, tuesday) = restored_to_monday(true).await;
    cluster.at(0).propose(7).await.unwrap();
    cluster.stop(0..3).await;
    cluster.restore(2, &tuesday);
    strip_history(&cluster, 2).await;
    cluster.start(0..3).await;
    wait(30).await;
    assert_eq!(cluster.at(0).health(), MemberHealth::Disagreeing { newest: 2, others: vec![0, 1] });
}

#[tokio::test(start_paused = true)]
async fn snapshots_that_have_no_history_are_still_read_and_agree() {
    let cluster: Cluster = Cluster::ready(3).await;
    cluster.at(2).propose(0).await.unwrap();
    wait(20).await;
    cluster.stop([0]).await;
    cluster.at(cluster.settle([1, 2]).await).propose(1).await.unwrap();
    wait(20).await;
    cluster.stop(0..3).await;
    for id in 0..3 {
        strip_history(&cluster, id).await;
    }
    cluster.start(0..3).await;
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(0).read(values).await, Ok(vec![0, 1]));
}
