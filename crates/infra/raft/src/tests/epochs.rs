//! A formatted disk is trusted only in a new cluster, and a cluster that may have lost a commit says so.

use std::fs;

use super::{
    harness::{Cluster, values, wait},
    history::assert_stays_out,
};
use crate::{
    ForceError, Leader, MemberHealth,
    recovery::{MemberId, epoch},
};

async fn leader(cluster: &Cluster) -> Leader {
    cluster.at(cluster.settle(0..3).await).leader().borrow().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_new_machine_that_is_formatted_counts_as_a_lost_disk() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [keeper, new, behind] = cluster.roles().await;
    cluster.stop([behind]).await;
    cluster.at(keeper).propose(7).await.unwrap();
    cluster.stop(0..3).await;
    cluster.wipe(new);
    crate::format(&cluster.dir(new), 3).unwrap();
    cluster.start([new]).await;
    wait(5).await;
    cluster.start([behind]).await;
    wait(5).await;
    assert_eq!(cluster.at(behind).force_recovery(&[]).await, Err(ForceError::LostDisks { lost: vec![new] }));
    cluster.start([keeper]).await;
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(new).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_says_whom_it_waits_for_and_begins_with_the_last() {
    let cluster: Cluster = Cluster::formatted(3, 0);
    cluster.start(0..2).await;
    wait(10).await;
    assert_eq!(cluster.at(0).health(), MemberHealth::Founding { absent: vec![2] });
    assert_eq!(cluster.at(0).force_recovery(&[]).await, Err(ForceError::LostDisks { lost: vec![0, 1] }));
    cluster.start([2]).await;
    assert_eq!(epoch(leader(&cluster).await.term), 0);
}

/// With 1,024 terms to choose from, 120 restores all differ one time in 1,400. Now two are alike one time in 600,000.
#[tokio::test(start_paused = true)]
async fn no_two_restores_of_the_same_backups_look_alike() {
    let cluster: Cluster = Cluster::ready(1).await;
    cluster.stop([0]).await;
    let (backup, mut terms) = (cluster.back_up(0), std::collections::BTreeSet::new());
    for _ in 0..120 {
        cluster.restore(0, &backup);
        cluster.start([0]).await;
        cluster.settle([0]).await;
        assert!(terms.insert(cluster.at(0).leader().borrow().unwrap().term), "a term was used twice");
        cluster.stop([0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_restore_of_a_majority_begins_an_epoch() {
    let cluster: Cluster = Cluster::ready(3).await;
    for (restored, expected) in [(0, 0), (1, 0), (2, 1), (0, 1), (3, 2)] {
        wait(1).await;
        cluster.stop(0..3).await;
        (0..restored).for_each(|id| cluster.restore(id, &cluster.back_up(id)));
        cluster.start(0..3).await;
        assert_eq!(epoch(leader(&cluster).await.term), expected, "{restored} were restored");
    }
}

/// As a kill leaves it: the last entry is on the disk, and the note that it was applied is not.
fn forget_having_applied(cluster: &Cluster, id: MemberId) {
    use redb::ReadableTable;
    let log = redb::Database::open(cluster.dir(id).join("log.redb")).unwrap();
    let edit = log.begin_write().unwrap();
    let mut facts = edit.open_table(redb::TableDefinition::<&str, &[u8]>::new("facts")).unwrap();
    let (term, index): (u64, u64) =
        postcard::from_bytes(facts.get("applied").unwrap().unwrap().value()).unwrap();
    facts.insert("applied", &*crate::types::encode(&(term, index - 1))).unwrap();
    drop(facts);
    edit.commit().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_member_that_was_killed_as_it_acknowledged_keeps_what_the_others_lost() {
    for (is_wiped, meets_a_leader) in [(true, true), (true, false), (false, true)] {
        let cluster: Cluster = Cluster::ready(3).await;
        let [keeper, a, b] = cluster.roles().await;
        cluster.stop([a]).await;
        let backup = cluster.back_up(a);
        cluster.start([a]).await;
        assert_eq!(cluster.settle(0..3).await, keeper);
        wait(1).await;
        cluster.isolate(b);
        cluster.at(keeper).propose(7).await.unwrap();
        cluster.stop(0..3).await;
        forget_having_applied(&cluster, keeper);
        cluster.heal();
        if is_wiped {
            cluster.wipe(a)
        } else {
            cluster.restore(a, &backup)
        }
        cluster.start([a, b]).await;
        cluster.at(b).force_recovery(&[a]).await.unwrap();
        cluster.settle([a, b]).await;
        if !meets_a_leader {
            cluster.stop([a, b]).await;
            cluster.start([a, b]).await;
        }
        cluster.start([keeper]).await;
        assert_stays_out(&cluster, keeper).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_force_among_intact_disks_drops_what_was_never_committed() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [old, a, b] = cluster.roles().await;
    cluster.stop([a, b]).await;
    cluster.at(old).propose(7).await.unwrap_err();
    cluster.stop([old]).await;
    cluster.start([a, b]).await;
    cluster.at(a).force_recovery(&[]).await.unwrap();
    cluster.settle([a, b]).await;
    cluster.start([old]).await;
    assert_eq!(epoch(leader(&cluster).await.term), 0);
    assert_eq!(cluster.at(old).read(values).await, Ok(vec![]));
}

#[tokio::test(start_paused = true)]
async fn every_member_sees_a_cold_start_once_most_have_been_down_and_not_before() {
    let cluster: Cluster = Cluster::ready(3).await;
    let cold_starts = || [0, 1, 2].map(|id| cluster.at(id).cold_start());
    for down in [0..1, 1..2, 2..3, 0..2] {
        cluster.stop(down.clone()).await;
        wait(5).await;
        cluster.start(down.clone()).await;
        let term = leader(&cluster).await.term;
        assert_eq!(cold_starts(), [if down.len() == 1 { 0 } else { term }; 3]);
    }
    for _ in 0..2 {
        cluster.stop(0..3).await;
        cluster.start(0..3).await;
        let term = leader(&cluster).await.term;
        assert_eq!(cold_starts(), [term; 3]);
    }
    let before = cold_starts();
    cluster.stop([0]).await;
    cluster.wipe(0);
    cluster.start([0]).await;
    cluster.settle(0..3).await;
    assert_eq!(cold_starts(), before);
}

#[tokio::test(start_paused = true)]
async fn snapshots_that_forget_a_commit_are_a_cold_start_though_a_member_that_was_cut_off_has_stayed_up() {
    let cluster: Cluster = Cluster::ready(3).await;
    cluster.isolate(2);
    // Files that are overwritten in place show no sign of it, like those of a disk's snapshot.
    let files = (0..2).flat_map(|id| fs::read_dir(cluster.dir(id)).unwrap()).map(|file| file.unwrap().path());
    let snapshot = Vec::from_iter(files.map(|file| (fs::read(&file).unwrap(), file)));
    wait(5).await;
    cluster.at(cluster.settle(0..2).await).propose(7).await.unwrap();
    cluster.stop(0..2).await;
    snapshot.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    cluster.heal();
    cluster.start(0..2).await;
    let term = leader(&cluster).await.term;
    assert_eq!(cluster.at(2).read(values).await, Ok(vec![]));
    assert_eq!((epoch(term), cluster.at(2).cold_start()), (0, term));
}
