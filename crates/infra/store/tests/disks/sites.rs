//! Notaries that share sites.

use std::collections::BTreeSet;

use assay_store::{Key, Kind, Shortfall};

use crate::cluster::{Cluster, JOB, piece, until};

fn sites_with(cluster: &Cluster, key: Key, sites: usize) -> BTreeSet<usize> {
    cluster.holders(key).into_iter().map(|at| at % sites).collect()
}

/// Only a link that has a limit counts its bytes.
fn limit_links(cluster: &Cluster) {
    for link in (0..cluster.ids.len()).map(|at| &cluster.node(at).link) {
        [&link.up, &link.down].iter().for_each(|way| way.set_bytes_per_second(Some(1 << 30)));
    }
}

fn bytes_on_links(cluster: &Cluster) -> [u64; 2] {
    let links = (0..cluster.ids.len()).map(|at| &cluster.node(at).link);
    links.fold([0; 2], |[up, down], link| [up + link.up.bytes(), down + link.down.bytes()])
}

#[tokio::test]
async fn an_object_is_at_both_of_two_sites_when_its_save_returns_and_crosses_once_whoever_saves_or_reads_it()
{
    for (notaries, sites, crossings) in [(3, 1, 0), (4, 2, 1), (8, 2, 1)] {
        let cluster = Cluster::at_sites(notaries, sites);
        limit_links(&cluster);
        for seed in 0..24 {
            let (object, kind) = (piece(seed, 1000), [Kind::Input, Kind::Result][seed as usize / 12]);
            let key = kind.key(JOB, object.name().hash);
            cluster.node(seed as usize % usize::from(notaries)).save(JOB, kind, &object).await.unwrap();
            assert_eq!(sites_with(&cluster, key, sites).len(), sites);
            let copies = if kind == Kind::Input && notaries < 5 { 2 } else { 3 };
            until(|| cluster.holders(key).len() == copies).await;
            for at in 0..notaries {
                cluster.node(at.into()).load(key).await.unwrap();
            }
            assert_eq!(bytes_on_links(&cluster), [(seed + 1) * 1000 * crossings; 2], "{notaries} notaries");
        }
    }
}

#[tokio::test]
async fn a_whole_site_can_be_lost_even_with_a_notary_down_elsewhere_and_is_refilled() {
    for lost in 0..3 {
        let mut cluster = Cluster::at_sites(6, 3);
        cluster.stop(5);
        let mut keys = Vec::new();
        for seed in 0..30 {
            let part = piece(seed, 1000);
            cluster.node(seed as usize % 5).save(JOB, Kind::Input, &part).await.unwrap();
            keys.push(Kind::Input.key(JOB, part.name().hash));
        }
        [lost, lost + 3].into_iter().for_each(|at| cluster.destroy(at));
        for &key in &keys {
            cluster.node((lost + 1) % 3).load(key).await.unwrap();
        }
        [lost, lost + 3, 5].into_iter().for_each(|at| cluster.start(at));
        (0..6).for_each(|at| cluster.maintain(at));
        until(|| cluster.are_complete(0..6)).await;
        assert!(keys.iter().all(|&key| sites_with(&cluster, key, 3).len() >= 2));
    }
}

#[tokio::test]
async fn a_save_waits_for_the_other_site_and_a_stand_in_there_takes_a_frozen_notarys_copy() {
    let mut cluster = Cluster::at_sites(4, 2);
    cluster.freeze(1);
    cluster.maintain(0);
    for seed in 0..12 {
        let shard = piece(seed, 1000);
        cluster.node(0).save(JOB, Kind::Result, &shard).await.unwrap();
        assert!(cluster.holders(Kind::Result.key(JOB, shard.name().hash)).contains(&3));
    }
}

#[tokio::test]
async fn one_site_saves_alone_while_the_other_is_down_and_that_is_not_enough_once_it_is_back() {
    let mut cluster = Cluster::at_sites(4, 2);
    let part = piece(1, 1000);
    let (key, names) = (Kind::Input.key(JOB, part.name().hash), BTreeSet::from([part.name()]));
    [1, 3].into_iter().for_each(|at| cluster.stop(at));
    cluster.node(0).save(JOB, Kind::Input, &part).await.unwrap();
    assert_eq!(cluster.holders(key), [0, 2]);

    [1, 3].into_iter().for_each(|at| cluster.start(at));
    assert!(!cluster.node(0).is_saved(JOB, Kind::Input, part.name()).await);
    let shortfall = cluster.node(0).input_shortfall(JOB, &names).await.unwrap();
    assert_eq!(shortfall, Shortfall { too_few: vec![part.name()], gone: Vec::new() });
    (0..4).for_each(|at| cluster.maintain(at));
    until(|| cluster.are_complete(0..4)).await;
    assert_eq!(sites_with(&cluster, key, 2).len(), 2);
}
