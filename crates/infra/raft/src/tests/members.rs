//! Growing and shrinking, with whole members.

use std::cell::{Cell, RefCell};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use tokio::time::{Duration, sleep};

use super::harness::{Cluster, eventually, values, wait};
use crate::{
    MemberHealth,
    member_set::MembershipPlan,
    recovery::{MemberId, MemberSet},
};

pub fn members<const N: usize>(members: [MemberId; N]) -> MemberSet {
    members.into_iter().collect()
}

impl MembershipPlan {
    pub fn next(self, listed: MemberSet, leaving: MemberSet) -> Self {
        Self { revision: self.revision + 1, listed, leaving }
    }
}

/// Restarts these members with the cluster's plan, one at a time and a second apart.
pub async fn install(cluster: &Cluster, members: MemberSet) {
    for id in members.iter() {
        cluster.stop([id]).await;
        cluster.start([id]).await;
        wait(1).await;
    }
}

/// Installs a plan everywhere, and waits until the members that stay are the voters.
pub async fn change(cluster: &mut Cluster, listed: MemberSet, leaving: MemberSet) {
    cluster.stop((cluster.plan.listed - listed).iter()).await;
    cluster.plan = cluster.plan.next(listed, leaving);
    install(cluster, listed).await;
    let staying = listed - leaving;
    eventually("the voters change", || staying.iter().all(|id| cluster.at(id).voters() == staying)).await;
    cluster.settle(staying.iter()).await;
}

pub async fn assert_all_have(cluster: &Cluster, members: MemberSet, expected: &[u64]) {
    cluster.settle(members.iter()).await;
    for id in members.iter() {
        assert_eq!(cluster.at(id).read(values).await.unwrap(), expected, "member {id}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_member_grows_to_three_and_five_and_the_founder_retires() {
    let mut cluster: Cluster = Cluster::ready(1).await;
    cluster.at(0).propose(1).await.unwrap();
    change(&mut cluster, members([0, 1, 2]), members([])).await;
    cluster.at(2).propose(2).await.unwrap();
    change(&mut cluster, members([0, 1, 2, 3, 4]), members([])).await;
    cluster.at(4).propose(3).await.unwrap();
    change(&mut cluster, members([0, 1, 2, 3, 4]), members([0, 1])).await;
    assert_eq!(cluster.at(0).health(), MemberHealth::Retired);
    change(&mut cluster, members([2, 3, 4]), members([])).await;

    cluster.stop([2]).await;
    assert_all_have(&cluster, members([3, 4]), &[1, 2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_when_it_was_alone_does_not_elect_itself() {
    let mut cluster: Cluster = Cluster::ready(1).await;
    cluster.stop([0]).await;
    let backup = cluster.back_up(0);
    change(&mut cluster, members([0, 1, 2]), members([])).await;
    cluster.at(0).propose(7).await.unwrap();

    cluster.stop([0, 1, 2]).await;
    cluster.restore(0, &backup);
    cluster.start([0]).await;
    wait(30).await;
    assert!(matches!(cluster.at(0).health(), MemberHealth::Waiting { absent, .. } if absent == [1, 2]));
    cluster.start([1, 2]).await;
    assert_all_have(&cluster, members([0, 1, 2]), &[7]).await;
}

/// By their logs, members 0, 1 and 2 are the whole cluster. Only their configurations say otherwise.
#[tokio::test(start_paused = true)]
async fn three_that_all_remember_a_cluster_of_three_wait_for_the_other_two() {
    let mut cluster: Cluster = Cluster::ready(3).await;
    cluster.stop(0..3).await;
    let backups = [0, 1, 2].map(|id| cluster.back_up(id));
    change(&mut cluster, members([0, 1, 2, 3, 4]), members([])).await;
    cluster.at(0).propose(7).await.unwrap();

    cluster.stop(0..5).await;
    (0..3).for_each(|id| cluster.restore(id, &backups[id]));
    cluster.start(0..3).await;
    wait(30).await;
    assert!(matches!(cluster.at(0).health(), MemberHealth::Waiting { absent, .. } if absent == [3, 4]));
}

/// Returns a cluster of five whose first three members are restored from before the others came.
async fn restored_beside_newer_members() -> Cluster {
    let mut cluster: Cluster = Cluster::ready(3).await;
    cluster.at(0).propose(1).await.unwrap();
    cluster.stop(0..3).await;
    let backups = [0, 1, 2].map(|id| cluster.back_up(id));
    change(&mut cluster, members([0, 1, 2, 3, 4]), members([])).await;
    cluster.at(3).propose(7).await.unwrap();

    // One of the newer members is not even stopped.
    cluster.stop(0..4).await;
    (0..3).for_each(|id| cluster.restore(id, &backups[id]));
    cluster.start(0..4).await;
    wait(30).await;
    for id in 0..5 {
        let health = cluster.at(id).health().to_string();
        assert!(health.contains("before members [3, 4]"), "member {id}: {health}");
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_restore_of_most_members_waits_until_those_that_came_later_are_emptied() {
    let cluster = restored_beside_newer_members().await;
    for id in [3, 4] {
        assert!(!cluster.at(0).health().is_ready());
        cluster.stop([id]).await;
        cluster.wipe(id);
        cluster.start([id]).await;
        wait(30).await;
    }
    assert_all_have(&cluster, members([0, 1, 2, 3, 4]), &[1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_force_keeps_the_log_of_the_members_that_came_after_the_backup() {
    let cluster = restored_beside_newer_members().await;
    cluster.at(0).force_recovery(&[]).await.unwrap();
    assert_all_have(&cluster, members([0, 1, 2, 3, 4]), &[1, 7]).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_it_grew_takes_the_cluster_back_beside_newer_disks() {
    let mut cluster: Cluster = Cluster::ready(1).await;
    cluster.stop([0]).await;
    let backup = cluster.back_up(0);
    change(&mut cluster, members([0, 1, 2]), members([])).await;
    cluster.at(0).propose(7).await.unwrap();

    cluster.stop(0..3).await;
    cluster.restore(0, &backup);
    let restored = "restored".parse().unwrap();
    assay_https::OwnIncarnation::write(&cluster.dir(0), &restored).unwrap();
    cluster.start(0..3).await;
    for newer in [1, 2] {
        wait(30).await;
        for id in [0, newer] {
            assert!(matches!(cluster.at(id).health(), MemberHealth::OtherIncarnation { .. }), "member {id}");
        }
        cluster.stop([newer]).await;
        cluster.wipe(newer);
        cluster.start([newer]).await;
    }
    cluster.settle(0..3).await;
    for id in 0..3 {
        assert!(cluster.at(id).read(values).await.unwrap().is_empty(), "the newer members' log has won");
        assert_eq!(assay_https::OwnIncarnation::read(&cluster.dir(id)).unwrap().as_ref(), Some(&restored));
    }
}

#[tokio::test(start_paused = true)]
async fn members_that_were_left_running_neither_fill_a_restored_one_nor_lose_anything() {
    let cluster: Cluster = Cluster::ready(3).await;
    cluster.stop([0]).await;
    cluster.at(cluster.settle([1, 2]).await).propose(7).await.unwrap();
    assay_https::OwnIncarnation::write(&cluster.dir(0), &"restored".parse().unwrap()).unwrap();
    cluster.start([0]).await;
    wait(30).await;
    assert!(
        matches!(cluster.at(0).health(), MemberHealth::OtherIncarnation { others, .. } if others == [1, 2])
    );
    assert!(cluster.at(0).peek(values).is_empty());
    assert_eq!(cluster.at(1).read(values).await, Ok(vec![7]));
}

#[tokio::test(start_paused = true)]
async fn nobody_is_added_until_every_configuration_lists_it() {
    let mut cluster: Cluster = Cluster::ready(3).await;
    cluster.plan = cluster.plan.next((0..5).collect(), members([]));
    for id in [0, 1, 3, 4] {
        install(&cluster, members([id])).await;
        cluster.settle(0..3).await;
    }
    // Whoever leads now has the new list.
    cluster.isolate(2);
    cluster.settle([0, 1]).await;
    cluster.heal();
    wait(30).await;
    assert_eq!(cluster.at(0).voters(), members([0, 1, 2]));
    install(&cluster, members([2])).await;
    cluster.settle(0..5).await;
}

/// Installs a plan as the operator is told to: on the old members in turn, waiting after each until it is ready or
/// says to go on, and then on the new ones. `crash` restarts some members just as the install of that number does.
pub async fn follow_the_steps(cluster: &mut Cluster, new: MembershipPlan, crash: (usize, MemberSet)) {
    let old = std::mem::replace(&mut cluster.plan, new);
    cluster.stop((old.listed - new.listed).iter()).await;
    let mut installed = MemberSet::default();
    for (step, id) in (old.listed & new.listed).iter().chain((new.listed - old.listed).iter()).enumerate() {
        installed = installed | MemberSet::only(id);
        let crashed =
            if step == crash.0 { crash.1 & new.listed & (old.listed | installed) } else { members([]) };
        let restarted = crashed | MemberSet::only(id);
        cluster.stop(restarted.iter()).await;
        for id in restarted.iter() {
            cluster.plan = if installed.contains(id) { new } else { old };
            cluster.start([id]).await;
        }
        cluster.plan = new;
        let may_go_on = || match cluster.at(id).health() {
            health if old.listed.contains(id) => health.is_ready() || health.to_string().contains("install"),
            _ => true,
        };
        eventually(&format!("member {id} is ready or says to go on, with the crash {crash:?}"), may_go_on)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn growing_and_shrinking_end_through_a_crash_at_any_step() {
    let crashes = [members([]), members([0]), members([1]), members([2]), members([0, 1, 2, 3, 4])];
    for crash in (0..5).flat_map(|step| crashes.map(|crashed| (step, crashed))) {
        let mut cluster: Cluster = Cluster::ready(3).await;
        cluster.at(0).propose(7).await.unwrap();
        let grown = cluster.plan.next(members([0, 1, 2, 3, 4]), members([]));
        follow_the_steps(&mut cluster, grown, crash).await;
        assert_all_have(&cluster, grown.listed, &[7]).await;
        change(&mut cluster, grown.listed, members([3, 4])).await;
        let shrunk = cluster.plan.next(members([0, 1, 2]), members([]));
        follow_the_steps(&mut cluster, shrunk, crash).await;
        assert_all_have(&cluster, shrunk.listed, &[7]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_demoted_member_gets_its_vote_back_without_the_members_that_are_yet_to_come() {
    let mut cluster: Cluster = Cluster::ready(5).await;
    cluster.stop([4]).await;
    eventually("it is demoted", || !cluster.at(0).voters().contains(4)).await;
    let grown = cluster.plan.next((0..7).collect(), members([]));
    follow_the_steps(&mut cluster, grown, (0, members([]))).await;
    cluster.settle(0..7).await;
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_members_that_the_newest_configuration_has_removed() {
    let mut cluster: Cluster = Cluster::ready(5).await;
    cluster.at(0).propose(7).await.unwrap();
    change(&mut cluster, members([0, 1, 2, 3, 4]), members([3, 4])).await;
    cluster.stop([0, 1, 3, 4]).await;
    cluster.start([1]).await;
    cluster.plan = cluster.plan.next(members([0, 1, 2]), members([]));
    cluster.start([0]).await;
    assert_all_have(&cluster, members([0, 1, 2]), &[7]).await;
}

/// One fault at a time, at any moment of a change. Disks are restored from any earlier size of the cluster, but only
/// while there are three voters to survive that.
async fn harm(cluster: &Cluster, backups: &mut Vec<(MemberId, tempfile::TempDir)>, rng: &mut StdRng) {
    sleep(Duration::from_millis(rng.random_range(0..1500))).await;
    let listed = cluster.plan.listed;
    let id = listed.iter().choose(rng).unwrap();
    let others = (listed - cluster.plan.leaving - MemberSet::only(id)).iter();
    let may_lose_disk = others.filter(|&other| cluster.at(other).health().is_ready()).count() >= 2
        && listed.iter().all(|other| cluster.at(other).node.recovery.borrow().is_active());
    match rng.random_range(0..4) {
        0 => cluster.isolate(id),
        1 => cluster.stop(listed.iter()).await,
        _ => {
            cluster.stop([id]).await;
            match backups.iter().filter(|(of, _)| *of == id).choose(rng) {
                Some((_, backup)) if may_lose_disk && rng.random_bool(0.7) => cluster.restore(id, backup),
                _ if may_lose_disk && rng.random_bool(0.3) => cluster.wipe(id),
                _ => backups.push((id, cluster.back_up(id))),
            }
        }
    }
    sleep(Duration::from_millis(rng.random_range(0..4000))).await;
    cluster.heal();
    cluster.start(listed.iter().filter(|&id| cluster.try_at(id).is_none())).await;
}

async fn change_under_faults(seed: u64) -> usize {
    let (mut cluster, rng): (Cluster, _) = (Cluster::ready(1).await, &mut StdRng::seed_from_u64(seed));
    let (acknowledged, next, mut backups) = (RefCell::new(Vec::new()), Cell::new(0), Vec::new());
    cluster.stop([0]).await;
    backups.push((0, cluster.back_up(0)));
    let plans = [
        (members([0, 1, 2]), members([])),
        (members([0, 1, 2, 3, 4]), members([])),
        (members([0, 1, 2, 3, 4]), members([0, 3])),
        (members([1, 2, 4, 5]), members([1])),
        (members([2, 4, 5]), members([])),
    ];
    for (listed, leaving) in plans {
        cluster.stop((cluster.plan.listed - listed).iter()).await;
        cluster.plan = cluster.plan.next(listed, leaving);
        let (cluster, staying) = (&cluster, listed - leaving);
        let writes = async {
            loop {
                let value = next.replace(next.get() + 1);
                let replica =
                    staying.iter().nth(value as usize % staying.len()).and_then(|it| cluster.try_at(it));
                if let Some(replica) = replica.filter(|replica| replica.health().is_ready())
                    && let Ok(place) = replica.propose(value).await
                {
                    acknowledged.borrow_mut().push((place, value));
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        let faults = async {
            install(cluster, listed).await;
            for _ in 0..4 {
                harm(cluster, &mut backups, rng).await;
            }
            let has_changed = || staying.iter().all(|id| cluster.at(id).voters() == staying);
            eventually(&format!("seed {seed}: the voters become {staying:?}"), has_changed).await;
            cluster.settle(staying.iter()).await;
        };
        tokio::select! { biased; _ = faults => {}, () = writes => {} }
    }
    for id in cluster.plan.listed.iter() {
        let list = cluster.at(id).read(values).await.unwrap();
        for &(place, value) in acknowledged.borrow().iter() {
            assert_eq!(list.get(place), Some(&value), "seed {seed}, member {id}");
        }
    }
    cluster.stop(cluster.plan.listed.iter()).await;
    acknowledged.into_inner().len()
}

/// `REPLICA_CHANGE_SEEDS=200` tries more.
#[tokio::test(start_paused = true)]
async fn nothing_is_lost_while_the_members_change_under_faults() {
    let mut acknowledged = 0;
    for seed in 0..std::env::var("REPLICA_CHANGE_SEEDS").map_or(3, |seeds| seeds.parse().unwrap()) {
        acknowledged += change_under_faults(seed).await;
    }
    println!("{acknowledged} commands acknowledged");
    assert!(acknowledged > 0);
}
