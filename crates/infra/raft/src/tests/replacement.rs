//! The log decides who votes: while members are replaced or retired, and after a restore from before that.

use super::{
    harness::{Cluster, eventually, values, wait},
    members::{assert_all_have, change, follow_the_steps, install, members},
};
use crate::{
    ForceError, MemberHealth,
    recovery::{MemberId, MemberSet},
};

/// Waits until exactly these vote, and shows that they survive the loss of as many as they should.
async fn assert_full_strength(cluster: &Cluster, voters: MemberSet) {
    eventually("the voters change", || voters.iter().all(|id| cluster.at(id).voters() == voters)).await;
    assert_all_have(cluster, voters, &[7]).await;
    let victims: MemberSet = voters.iter().take((voters.len() - 1) / 2).collect();
    cluster.stop(victims.iter()).await;
    assert_all_have(cluster, voters - victims, &[7]).await;
}

async fn with_a_write(members: usize) -> Cluster {
    let cluster: Cluster = Cluster::ready(members).await;
    cluster.at(0).propose(7).await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn no_vote_is_taken_until_all_who_stay_have_theirs() {
    let mut cluster = with_a_write(3).await;
    cluster.plan = cluster.plan.next(members([0, 1, 2, 3, 4]), members([0, 1]));
    for id in 0..3 {
        install(&cluster, members([id])).await;
        eventually("it is back", || cluster.at(id).node.recovery.borrow().is_active()).await;
    }
    wait(30).await;
    assert_eq!(cluster.at(2).voters(), members([0, 1, 2]));

    cluster.stop([2]).await;
    cluster.wipe(2);
    cluster.start([2, 3, 4]).await;
    assert_full_strength(&cluster, members([2, 3, 4])).await;
}

#[tokio::test(start_paused = true)]
async fn dead_members_are_replaced_whether_or_not_others_crash_meanwhile() {
    let changes = [(3, members([0, 1, 3])), (5, members([0, 1, 2, 3, 5])), (5, members([0, 1, 2, 5, 6]))];
    for (size, listed) in changes {
        for crash in [(0, members([])), (0, members([1])), (1, listed), (size - 1, listed)] {
            let mut cluster = with_a_write(size).await;
            let plan = cluster.plan.next(listed, members([]));
            follow_the_steps(&mut cluster, plan, crash).await;
            assert_full_strength(&cluster, listed).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn five_replace_one_dead_member_while_another_is_dead() {
    for seconds_between in [0, 20] {
        let mut cluster = with_a_write(5).await;
        cluster.stop([4]).await;
        wait(seconds_between).await;
        cluster.stop([3]).await;
        cluster.plan = cluster.plan.next(members([0, 1, 2, 3, 5]), members([]));
        // With two dead, the three that are left cannot restart without an empty disk in the place of each.
        cluster.wipe(3);
        install(&cluster, members([0, 1, 2, 5, 3])).await;
        assert_full_strength(&cluster, cluster.plan.listed).await;
    }
}

/// The replaced member was only cut off. It returns together with one that has missed the new configuration.
#[tokio::test(start_paused = true)]
async fn a_replaced_member_that_returns_makes_no_second_majority() {
    let mut cluster = with_a_write(5).await;
    cluster.isolate(4);
    eventually("it is demoted", || !cluster.at(0).voters().contains(4)).await;
    cluster.stop([3]).await;
    let (old, new) = (cluster.plan, cluster.plan.next(members([0, 1, 2, 3, 5]), members([])));
    cluster.plan = new;
    for id in 0..3 {
        install(&cluster, members([id])).await;
        cluster.settle(0..3).await;
    }
    cluster.start([5]).await;
    eventually("the new member votes", || cluster.at(0).voters().contains(5)).await;
    cluster.plan = old;
    cluster.start([3]).await;
    wait(30).await;

    cluster.heal();
    let cuts = [0, 3, 4].into_iter().flat_map(|a| [1, 2, 5].into_iter().flat_map(move |b| [(a, b), (b, a)]));
    cluster.world.lock().unwrap().cuts.extend(cuts);
    cluster.at(cluster.settle([1, 2, 5]).await).propose(8).await.unwrap();
    wait(30).await;
    for id in [0, 3, 4] {
        assert!(cluster.at(id).propose(9).await.is_err(), "member {id}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_steps_end_though_the_replaced_member_still_leads() {
    let mut cluster = with_a_write(5).await;
    let [leader] = cluster.roles().await;
    let others = cluster.plan.listed - MemberSet::only(leader);
    cluster.plan = cluster.plan.next(others | members([5]), members([]));
    for id in others.iter() {
        install(&cluster, members([id])).await;
        let may_go_on =
            |health: MemberHealth| health.is_ready() || health.to_string().contains("install the next");
        eventually("it is ready, or says to go on", || may_go_on(cluster.at(id).health())).await;
    }
    cluster.start([5]).await;
    assert_full_strength(&cluster, cluster.plan.listed).await;
    assert!(cluster.at(leader).read(values).await.is_err());
}

/// Backs up `founders` members, changes to `listed`, and restores each of those from a founder's backup. The backups
/// are made in the order of `sources`, with an entry between each two.
async fn restored_after_a_change(
    founders: usize,
    listed: MemberSet,
    sources: [(MemberId, MemberId); 3],
) -> Cluster {
    let mut cluster = with_a_write(founders).await;
    let mut backups = Vec::new();
    for (from, to) in sources {
        cluster.stop([from]).await;
        backups.push((to, cluster.back_up(from)));
        cluster.start([from]).await;
        cluster.settle(0..founders).await;
    }
    let all = cluster.plan.listed | listed;
    change(&mut cluster, all, all - listed).await;
    change(&mut cluster, listed, members([])).await;
    cluster.stop(listed.iter()).await;
    backups.iter().for_each(|(id, backup)| cluster.restore(*id, backup));
    cluster.start(listed.iter()).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn backups_from_before_a_minority_retired_restore_to_full_strength_by_themselves() {
    for (founders, listed, sources) in [
        (3, members([1, 2, 3]), [(0, 3), (1, 1), (2, 2)]),
        (3, members([1, 2, 3]), [(1, 1), (2, 2), (0, 3)]),
        (5, members([0, 1, 2]), [(0, 0), (1, 1), (2, 2)]),
    ] {
        assert_full_strength(&restored_after_a_change(founders, listed, sources).await, listed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_force_makes_the_listed_members_the_voters_if_the_old_ones_cannot_go_on() {
    for (listed, sources, retired) in [
        (members([2, 3, 4]), [(0, 3), (1, 4), (2, 2)], vec![0, 1]),
        (members([3, 4, 5]), [(0, 3), (1, 4), (2, 5)], vec![0, 1, 2]),
    ] {
        let cluster = restored_after_a_change(3, listed, sources).await;
        wait(30).await;
        assert_eq!(cluster.at(3).health(), MemberHealth::WithoutVoters);
        if !retired.is_empty() {
            assert_eq!(
                cluster.at(3).force_recovery(&[]).await,
                Err(ForceError::LostDisks { lost: retired.clone() })
            );
        }
        cluster.at(3).force_recovery(&retired).await.unwrap();
        assert_full_strength(&cluster, listed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn five_survive_the_loss_of_any_two_disks_whether_the_rest_run_or_not() {
    let cluster = with_a_write(5).await;
    for (a, b) in (0..5).flat_map(|a| (0..a).map(move |b| (a, b))) {
        for stopped in [members([a, b]), cluster.plan.listed] {
            cluster.stop(stopped.iter()).await;
            [a, b].into_iter().for_each(|id| cluster.wipe(id));
            cluster.start(stopped.iter()).await;
            assert_all_have(&cluster, cluster.plan.listed, &[7]).await;
        }
    }
}
