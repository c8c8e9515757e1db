//! Freeing a disk that has no room.

use super::*;

#[tokio::test]
async fn an_ended_jobs_input_is_freed_although_its_results_pack_cannot_be_rewritten() {
    let cluster = Cluster::of(1);
    let shard = piece(1, 100);
    let listing = Piece::from_bytes(Listing::new(vec![ResultFile::new("a", 0, shard.name())]).encode());
    for packed in [&shard, &listing, &piece(2, 32)] {
        cluster.save_fully(Kind::Result, packed).await;
    }
    let input = cluster.save_fully(Kind::Input, &piece(3, 20_000)).await;
    // A folder in the way of the new pack fails its first write, as a full disk does.
    fs::create_dir(cluster.dir(0).join(JOB.to_string()).join("result/pack#1")).unwrap();

    cluster.ledger_says(Some(Needed::Result { listing: listing.name() }));
    assert!(cluster.node(0).collect(&*cluster.world).await.is_err());
    assert!(cluster.holders(input).is_empty());
    cluster.node(0).load(result(&shard)).await.unwrap();
}
