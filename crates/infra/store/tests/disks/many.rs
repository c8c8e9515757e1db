//! Grids in which no notary watches all the others.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use assay_store::{Kind, inventory};

use crate::cluster::{Cluster, JOB, piece, until};

const NOTARIES: usize = 24;

/// Returns once a while has passed in which each notary has pinged at most half of the others.
async fn at_rest() -> Cluster {
    let mut cluster = Cluster::of(NOTARIES as u8);
    (0..NOTARIES).for_each(|at| cluster.maintain(at));
    until(|| cluster.are_complete(0..NOTARIES)).await;
    for _ in 0..60 {
        cluster.world.pings.lock().unwrap().clear();
        tokio::time::sleep(Duration::from_secs(2)).await;
        if cluster.world.pings.lock().unwrap().len() <= NOTARIES * NOTARIES / 2 {
            return cluster;
        }
    }
    panic!("they go on pinging each other");
}

fn block(cluster: &Cluster, from: impl Iterator<Item = usize>, to: std::ops::Range<usize>) {
    let pairs = from.flat_map(|from| to.clone().map(move |to| (cluster.ids[from], to)));
    cluster.world.blocked.lock().unwrap().extend(pairs);
}

#[tokio::test(flavor = "multi_thread")]
async fn all_hear_that_one_is_frozen_and_that_it_is_back_and_it_gets_what_it_missed() {
    let cluster = at_rest().await;
    cluster.freeze(0);
    until(|| (1..NOTARIES).all(|at| cluster.node(at).missed() == [cluster.ids[0]])).await;
    let mut keys = Vec::new();
    for part in (0..40).map(|seed| piece(seed, 100)) {
        cluster.node(1).save(JOB, Kind::Input, &part).await.unwrap();
        keys.push(Kind::Input.key(JOB, part.name().hash));
    }
    cluster.thaw(0);
    until(|| cluster.are_complete(0..NOTARIES)).await;
    assert!(keys.iter().any(|&key| cluster.holders(key).contains(&0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_split_each_comes_to_miss_the_whole_of_the_other_side() {
    let cluster = at_rest().await;
    block(&cluster, 0..10, 10..NOTARIES);
    block(&cluster, 10..NOTARIES, 0..10);
    let other_side = |at| if at < 10 { NOTARIES - 10 } else { 10 };
    until(|| (0..NOTARIES).all(|at| cluster.node(at).missed().len() == other_side(at))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn those_that_the_rest_cannot_dial_find_that_out_although_they_miss_nobody() {
    let cluster = at_rest().await;
    block(&cluster, 4..NOTARIES, 0..4);
    until(|| (0..4).all(|at| cluster.node(at).may_be_split() && cluster.node(at).missed().is_empty())).await;
}

#[tokio::test]
async fn looking_for_a_part_that_has_yet_to_be_sent_costs_few_requests() {
    let cluster = Cluster::of(NOTARIES as u8);
    let part = piece(1, 100);
    assert!(!cluster.node(0).is_saved(JOB, Kind::Input, part.name()).await);
    assert!(cluster.world.requests.load(Relaxed) <= 5);
    cluster.node(1).save(JOB, Kind::Input, &part).await.unwrap();
    assert!(cluster.node(0).is_saved(JOB, Kind::Input, part.name()).await);
}

/// Each of a hundred sees under half of the store.
#[tokio::test(flavor = "multi_thread")]
async fn one_that_surveys_only_as_far_as_its_horizon_gets_its_whole_share_back_and_finds_a_loss() {
    let mut cluster = Cluster::of(100);
    let parts: Vec<_> = (0..200).map(|seed| piece(seed, 100)).collect();
    for part in &parts {
        cluster.node(1).save(JOB, Kind::Input, part).await.unwrap();
    }
    // The ledger names half of them.
    *cluster.world.input.lock().unwrap() = parts[..100].iter().map(|part| part.name()).collect();
    let share = inventory(&cluster.dir(0));
    cluster.destroy(0);
    cluster.start(0);
    cluster.node(0).repair(&*cluster.world).await.unwrap();
    assert!(share.len() > 1 && inventory(&cluster.dir(0)) == share);
    assert!(cluster.node(0).health().lost.is_empty());

    let lost = *share.first().unwrap();
    *cluster.world.input.lock().unwrap() =
        parts.iter().map(|part| part.name()).filter(|name| name.hash == lost.name).collect();
    for holder in cluster.holders(lost) {
        cluster.destroy(holder);
        cluster.start(holder);
    }
    cluster.node(0).repair(&*cluster.world).await.unwrap();
    assert_eq!(cluster.node(0).health().lost, [(JOB, 1)].into());
}
