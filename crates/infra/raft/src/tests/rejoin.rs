//! Members that come back with empty or old disks.

use openraft::raft::{AppendEntriesRequest, VoteRequest};

use super::harness::{Cluster, eventually, values, wait};
use crate::{
    ForceError, MemberHealth, Unavailable,
    params::DEMOTE_AFTER,
    recovery::{History, MemberId},
    types::{EncodedBatch, LogId, Vote},
    wire::{Reply, Request, SnapshotChunk},
};

#[derive(Clone, Copy)]
enum Loss {
    Wiped,
    Restored,
}

/// Of three members, one misses the write of 7, one forgets it, and the leader dies. Returns the leader's member id and
/// the forgetful one's.
async fn leave_the_write_on_the_dead_leader_alone(
    has_recovery: bool,
    loss: Loss,
    downtime: u64,
) -> (Cluster, MemberId, MemberId) {
    let mut cluster: Cluster = Cluster::formatted(3, 0);
    cluster.has_recovery = has_recovery;
    cluster.start(0..3).await;
    let [leader, forgetful, lagging] = cluster.roles().await;
    cluster.stop([forgetful]).await;
    let backup = cluster.back_up(forgetful);
    cluster.start([forgetful]).await;
    assert_eq!(cluster.settle(0..3).await, leader);

    cluster.isolate(lagging);
    cluster.at(leader).propose(7).await.unwrap();
    cluster.stop([leader, forgetful]).await;
    match loss {
        Loss::Wiped => cluster.wipe(forgetful),
        Loss::Restored => cluster.restore(forgetful, &backup),
    }
    wait(downtime).await;
    cluster.start([forgetful]).await;
    cluster.heal();
    wait(30).await;
    (cluster, leader, forgetful)
}

#[tokio::test(start_paused = true)]
async fn without_recovery_an_acknowledged_write_is_lost() {
    for loss in [Loss::Wiped, Loss::Restored] {
        // With no downtime the dead leader's last heartbeat may arrive, and openraft then panics over the loss.
        let (cluster, _, forgetful) = leave_the_write_on_the_dead_leader_alone(false, loss, 1).await;
        assert_eq!(cluster.at(forgetful).read(values).await, Ok(vec![]));
    }
}

#[tokio::test(start_paused = true)]
async fn with_recovery_the_cluster_waits_and_keeps_it() {
    for (loss, downtime) in [(Loss::Wiped, 0), (Loss::Wiped, 1), (Loss::Restored, 0), (Loss::Restored, 1)] {
        let (cluster, dead, forgetful) = leave_the_write_on_the_dead_leader_alone(true, loss, downtime).await;
        assert_eq!(cluster.at(forgetful).read(values).await, Err(Unavailable::NoMajority));
        let lost = if matches!(loss, Loss::Wiped) { vec![forgetful] } else { vec![] };
        assert_eq!(
            cluster.at(forgetful).health(),
            MemberHealth::Waiting { absent: vec![dead], can_force: lost.is_empty(), lost }
        );
        cluster.start([dead]).await;
        cluster.settle(0..3).await;
        assert_eq!(cluster.at(forgetful).read(values).await, Ok(vec![7]));
    }
}

async fn stopped_after_a_write(members: usize) -> Cluster {
    let cluster: Cluster = Cluster::ready(members).await;
    cluster.at(0).propose(7).await.unwrap();
    cluster.stop(0..members).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn five_that_stopped_together_need_all_five() {
    let cluster = stopped_after_a_write(5).await;
    for (started, absent, can_force) in
        [(0..2, vec![2, 3, 4], false), (2..3, vec![3, 4], true), (3..4, vec![4], true)]
    {
        cluster.start(started).await;
        wait(30).await;
        assert_eq!(cluster.at(0).health(), MemberHealth::Waiting { absent, lost: vec![], can_force });
    }
    cluster.wipe(4);
    cluster.start([4]).await;
    cluster.settle(0..5).await;
    assert_eq!(cluster.at(4).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn four_or_six_that_are_all_restored_wait_for_the_last() {
    for members in [4, 6] {
        let (cluster, last): (Cluster, _) = (Cluster::ready(members).await, members - 1);
        cluster.stop(0..members).await;
        let mut backups: Vec<_> = (0..last).map(|id| cluster.back_up(id)).collect();
        cluster.start(0..members).await;
        cluster.settle(0..members).await;
        cluster.at(last).propose(7).await.unwrap();
        cluster.stop(0..members).await;
        backups.push(cluster.back_up(last));
        backups.iter().enumerate().for_each(|(id, backup)| cluster.restore(id, backup));

        cluster.start(0..last).await;
        wait(30).await;
        assert_eq!(
            cluster.at(0).health(),
            MemberHealth::Waiting { absent: vec![last], lost: vec![], can_force: true }
        );
        cluster.start([last]).await;
        cluster.settle(0..members).await;
        assert_eq!(cluster.at(0).read(values).await, Ok(vec![7]));
    }
}

#[tokio::test(start_paused = true)]
async fn four_of_five_keep_a_write_when_forced_though_one_of_them_is_wiped() {
    let cluster = stopped_after_a_write(5).await;
    cluster.wipe(3);
    cluster.start(0..4).await;
    cluster.at(0).force_recovery(&[]).await.unwrap();
    cluster.settle(0..4).await;
    assert_eq!(cluster.at(3).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn two_old_disks_and_two_that_missed_a_write_wait_for_the_fifth() {
    let cluster: Cluster = Cluster::ready(5).await;
    let [leader, old_a, old_b, behind_a, behind_b] = cluster.roles().await;
    cluster.stop([old_a, old_b]).await;
    let backups = [old_a, old_b].map(|id| (id, cluster.back_up(id)));
    cluster.start([old_a, old_b]).await;
    assert_eq!(cluster.settle(0..5).await, leader);

    cluster.isolate(behind_a);
    cluster.isolate(behind_b);
    cluster.at(leader).propose(7).await.unwrap();
    cluster.stop([old_a, old_b]).await;
    backups.iter().for_each(|(id, backup)| cluster.restore(*id, backup));
    cluster.heal();
    cluster.isolate(leader);
    cluster.start([old_a, old_b]).await;
    wait(30).await;
    for id in [old_a, behind_a] {
        assert_eq!(
            cluster.at(id).health(),
            MemberHealth::Waiting { absent: vec![leader], lost: vec![], can_force: true }
        );
    }
    cluster.heal();
    cluster.settle(0..5).await;
    assert_eq!(cluster.at(old_a).read(values).await, Ok(vec![7]));
}

/// Five members, of which the one that is returned first has been cut off for long enough to lose its vote.
async fn with_one_demoted() -> (Cluster, MemberId, [MemberId; 4]) {
    let cluster: Cluster = Cluster::ready(5).await;
    let [leader, a, b, c, gone] = cluster.roles().await;
    cluster.isolate(gone);
    wait(DEMOTE_AFTER.as_secs() + 1).await;
    (cluster, gone, [leader, a, b, c])
}

#[tokio::test(start_paused = true)]
async fn five_restart_without_one_that_was_dead_before_even_if_two_disks_are_lost() {
    let (cluster, dead, rest @ [leader, a, _, behind]) = with_one_demoted().await;
    cluster.stop([dead, a]).await;
    let backup = cluster.back_up(a);
    cluster.start([a]).await;
    assert_eq!(cluster.settle(rest).await, leader);
    cluster.isolate(behind);
    cluster.at(leader).propose(7).await.unwrap();
    // Long enough for the record of the demotion to pass from the log into a snapshot.
    wait(10).await;

    cluster.stop(rest).await;
    cluster.heal();
    cluster.wipe(leader);
    cluster.restore(a, &backup);
    cluster.start(rest).await;
    cluster.settle(rest).await;
    assert_eq!(cluster.at(behind).read(values).await, Ok(vec![7]));

    cluster.start([dead]).await;
    cluster.settle(0..5).await;
    cluster.stop([leader, a]).await;
    cluster.settle((0..5).filter(|id| ![leader, a].contains(id))).await;
    assert_eq!(cluster.at(dead).read(values).await, Ok(vec![7]));
}

/// No member leads, or even runs, for as long as a demotion takes.
#[tokio::test(start_paused = true)]
async fn five_restart_without_one_that_was_dead_while_the_others_restarted_in_turn() {
    let cluster: Cluster = Cluster::ready(5).await;
    let [a, b, c, d, dead] = cluster.roles().await;
    let rest = [a, b, c, d];
    cluster.at(a).propose(7).await.unwrap();
    cluster.stop([dead]).await;
    let died = tokio::time::Instant::now();
    while died.elapsed() < 3 * DEMOTE_AFTER {
        let leader = cluster.settle(rest).await;
        for id in rest.into_iter().filter(|&id| id != leader).chain([leader]) {
            cluster.stop([id]).await;
            cluster.start([id]).await;
            cluster.settle(rest).await;
        }
    }

    cluster.stop([a, b]).await;
    cluster.start([a, b]).await;
    cluster.settle(rest).await;
    assert_eq!(cluster.at(a).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_demotes_nobody_whom_it_has_lately_heard() {
    let cluster: Cluster = Cluster::ready(5).await;
    let [leader, a, b, c, away] = cluster.roles().await;
    wait(2 * DEMOTE_AFTER.as_secs()).await;
    cluster.isolate(away);
    cluster.isolate(leader);
    cluster.settle([a, b, c]).await;
    cluster.heal();
    cluster.isolate(away);
    cluster.settle([leader, a, b, c]).await;
    wait(2).await;
    assert!(cluster.at(a).voters().contains(away));
}

#[tokio::test(start_paused = true)]
async fn backups_that_call_a_member_demoted_do_not_hide_its_return() {
    let (cluster, back, rest @ [_, a, b, _]) = with_one_demoted().await;
    cluster.stop([a, b]).await;
    let backups = [a, b].map(|id| (id, cluster.back_up(id)));
    cluster.start([a, b]).await;
    cluster.heal();
    cluster.settle(0..5).await;

    cluster.stop(0..5).await;
    backups.iter().for_each(|(id, backup)| cluster.restore(*id, backup));
    cluster.start(rest).await;
    wait(30).await;
    assert_eq!(
        cluster.at(a).health(),
        MemberHealth::Waiting { absent: vec![back], lost: vec![], can_force: true }
    );
}

/// The price of demotion. Three members were away at once, so there was no majority before the cut healed either.
#[tokio::test(start_paused = true)]
async fn a_demoted_member_cannot_stand_in_for_two_that_died_before_it_returned() {
    let (cluster, demoted, [a, b, c, d]) = with_one_demoted().await;
    cluster.at(a).propose(7).await.unwrap();
    cluster.stop([a, b]).await;
    cluster.heal();
    wait(30).await;
    assert_eq!(
        cluster.at(c).health(),
        MemberHealth::Waiting { absent: vec![a.min(b), a.max(b)], lost: vec![], can_force: false }
    );

    cluster.wipe(a);
    cluster.start([a]).await;
    cluster.settle([a, c, d, demoted]).await;
    assert_eq!(cluster.at(a).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn a_split_demotes_nobody_so_any_three_of_five_carry_on() {
    let cluster: Cluster = Cluster::ready(5).await;
    let [a, b, c, d, e] = cluster.roles().await;
    [d, e].into_iter().for_each(|id| cluster.isolate(id));
    wait(3 * DEMOTE_AFTER.as_secs()).await;
    cluster.stop([a, b]).await;
    cluster.heal();
    cluster.settle([c, d, e]).await;
}

#[tokio::test(start_paused = true)]
async fn two_wiped_of_five_need_everybody() {
    let cluster = stopped_after_a_write(5).await;
    cluster.wipe(0);
    cluster.wipe(1);
    cluster.start(0..4).await;
    wait(30).await;
    assert_eq!(
        cluster.at(0).health(),
        MemberHealth::Waiting { absent: vec![4], lost: vec![0, 1], can_force: false }
    );
    cluster.start([4]).await;
    cluster.settle(0..5).await;
    assert_eq!(cluster.at(0).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_followers_all_restart_recovers_with_them() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, a, b] = cluster.roles().await;
    cluster.at(leader).propose(7).await.unwrap();
    cluster.stop([a, b]).await;
    cluster.wipe(a);
    cluster.start([a, b]).await;
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(a).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn the_operator_can_force_a_bare_majority_from_either_member() {
    for asked in [0, 1] {
        let cluster = stopped_after_a_write(3).await;
        cluster.start([0, 1]).await;
        wait(30).await;
        assert!(cluster.at(asked).health().to_string().contains("force recovery"));
        cluster.at(asked).force_recovery(&[]).await.unwrap();
        cluster.settle([0, 1]).await;
        assert_eq!(cluster.at(0).read(values).await, Ok(vec![7]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_with_most_disks_empty_never_starts_by_itself() {
    let cluster = stopped_after_a_write(3).await;
    cluster.wipe(1);
    cluster.wipe(2);
    cluster.start(0..3).await;
    wait(30).await;
    assert_eq!(cluster.at(0).health(), MemberHealth::Unformatted);

    cluster.stop([0]).await;
    cluster.wipe(0);
    cluster.start([0]).await;
    assert_eq!(cluster.at(0).force_recovery(&[0, 1, 2]).await, Err(ForceError::NoLog));
    wait(30).await;
    assert_eq!(cluster.at(0).health(), MemberHealth::Unformatted);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_is_admitted_but_behind_does_not_answer() {
    let cluster: Cluster = Cluster::ready(3).await;
    let [leader, follower] = cluster.roles().await;
    cluster.at(leader).propose(7).await.unwrap();
    cluster.stop([follower]).await;
    cluster.wipe(follower);
    cluster.world.lock().unwrap().delay_max *= 100;
    cluster.start([follower]).await;
    eventually("admission", || matches!(cluster.at(follower).health(), MemberHealth::CatchingUp { .. }))
        .await;
    cluster.isolate(follower);
    assert!(cluster.at(follower).read(values).await.is_err());
    cluster.heal();
    cluster.settle(0..3).await;
    assert_eq!(cluster.at(follower).peek(values), [7]);
}

/// Pre-vote hides most of these from the stories above, so ask directly.
#[tokio::test(start_paused = true)]
async fn a_fenced_member_refuses_everything_but_a_report() {
    let cluster = stopped_after_a_write(3).await;
    cluster.start([0]).await;
    let (node, vote) = (cluster.at(0).node, Vote::new_committed(99_999 << 32, 1));
    let ballot = VoteRequest::new(Vote::new(99_999 << 32, 1), Some(LogId::new_term_index(99_998, 0)));
    let requests = [
        Request::PreVote(ballot.clone(), History::default()),
        Request::Vote { request: ballot, applied: History::default(), recovery_vote: None },
        Request::Append(AppendEntriesRequest {
            vote,
            prev_log_id: None,
            entries: vec![],
            leader_commit: None,
        }),
        Request::Snapshot(SnapshotChunk {
            vote,
            transfer: 0,
            offset: 0,
            bytes: vec![0].into(),
            applied: History::default(),
        }),
        Request::Propose(EncodedBatch::default()),
        Request::ReadIndex,
        Request::Admit,
    ];
    wait(5).await;
    for request in requests {
        assert!(matches!(node.serve(request.clone()).await, Reply::Refused), "{request:?}");
    }
    assert!(matches!(node.serve(Request::Report).await, Reply::Report(report) if report.term < 99_999 << 32));
}

/// Backups are made one after another, so the last is the newest.
#[tokio::test(start_paused = true)]
async fn the_newest_backup_stops_instead_of_forking_if_it_is_started_too_late() {
    for (written_before_it_starts, written_after) in [(0, 3), (0, 30), (30, 3)] {
        let cluster: Cluster = Cluster::ready(5).await;
        let mut backups = Vec::new();
        for id in 0..5 {
            let leader = cluster.settle(0..5).await;
            for value in 0..if id == 4 { 10 } else { 1 } {
                cluster.at(leader).propose(value).await.unwrap();
            }
            wait(20).await;
            cluster.stop([id]).await;
            backups.push(cluster.back_up(id));
            cluster.start([id]).await;
            wait(10).await;
        }
        cluster.stop(0..5).await;
        (0..5).for_each(|id| cluster.restore(id, &backups[id]));
        cluster.start(0..4).await;
        cluster.at(0).force_recovery(&[]).await.unwrap();
        wait(10).await;
        let write = async |count| {
            for value in 0..count {
                cluster.at(cluster.settle(0..4).await).propose(100 + value).await.unwrap();
            }
        };
        write(written_before_it_starts).await;
        cluster.start([4]).await;
        wait(20).await;
        write(written_after).await;
        wait(60).await;

        let (theirs, late) = (cluster.at(0).read(values).await.unwrap(), cluster.at(4).read(values).await);
        let has_stopped =
            matches!(cluster.at(4).health(), MemberHealth::Stopped(why) if why.contains("others lost"));
        assert!(has_stopped && late.is_err(), "{}: {late:?}, {theirs:?}", cluster.at(4).health());
    }
}

/// A cold start came between the backups. In about half of the rounds that gives the newest the higher term.
#[tokio::test(start_paused = true)]
async fn a_late_backup_of_a_higher_term_never_gets_a_vote_in_the_restored_cluster() {
    for _ in 0..12 {
        let cluster: Cluster = Cluster::ready(5).await;
        wait(20).await;
        cluster.stop(0..5).await;
        let backups: Vec<_> = (0..4).map(|id| cluster.back_up(id)).collect();
        cluster.start(0..5).await;
        let leader = cluster.settle(0..5).await;
        for value in 100..130 {
            cluster.at(leader).propose(value).await.unwrap();
        }
        wait(20).await;
        cluster.stop(0..5).await;
        (0..4).for_each(|id| cluster.restore(id, &backups[id]));
        cluster.start(0..4).await;
        cluster.at(0).force_recovery(&[]).await.unwrap();
        wait(10).await;
        cluster.at(cluster.settle(0..4).await).propose(200).await.unwrap();
        cluster.start([4]).await;
        wait(30).await;

        assert!(
            matches!(cluster.at(4).health(), MemberHealth::Stopped(_))
                && !cluster.at(4).node.recovery.borrow().is_active()
        );
        assert_eq!(cluster.at(0).read(values).await.unwrap(), [200]);
    }
}
