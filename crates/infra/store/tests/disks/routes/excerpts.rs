//! Reading a range of an object.

use assay_store::Excerpt;

use crate::*;

async fn read_middle(cluster: &Cluster, at: usize, piece: &Piece, bytes: usize) -> Result<(), Error> {
    let whole = piece.to_bytes().unwrap();
    let start = (whole.len() - bytes) / 2;
    let wanted = whole.slice(start..start + bytes);
    let excerpt = Excerpt { offset: start as u64, name: Piece::from_bytes(wanted.clone()).name() };
    let object = cluster.node(at).read_excerpt(result(piece), excerpt).await?;
    assert!(object.chunks.try_collect::<Vec<_>>().await?.concat() == wanted);
    Ok(())
}

#[tokio::test]
async fn only_the_excerpt_travels_from_a_file_or_a_pack() {
    let cluster = Cluster::of(4);
    let sent = || (0..4).map(|at| cluster.node(at).sent_bytes()).sum::<u64>();
    for (whole, bytes) in [(1000, 10), (1000, 1000), (5 << 20, 70_000), (5 << 20, 3 << 20)] {
        let piece = piece(bytes as u64, whole);
        cluster.save_fully(Kind::Result, &piece).await;
        let before = sent();
        for at in 0..4 {
            read_middle(&cluster, at, &piece, bytes).await.unwrap();
        }
        // A read that is slow is also sent to the other two holders.
        assert!(sent() - before <= 3 * bytes as u64);
    }
}

#[tokio::test]
async fn a_copy_whose_excerpt_is_changed_or_cut_off_is_passed_over() {
    let (cluster, piece) = (Cluster::of(3), piece(1, 200_000));
    let key = cluster.save_fully(Kind::Result, &piece).await;
    fs::write(cluster.path(0, key), [7; 200_000]).unwrap();
    fs::write(cluster.path(1, key), &piece.to_bytes().unwrap()[..100_000]).unwrap();
    for at in 0..3 {
        read_middle(&cluster, at, &piece, 1000).await.unwrap();
    }
    fs::write(cluster.path(2, key), [7; 10]).unwrap();
    assert_eq!(read_middle(&cluster, 2, &piece, 1000).await, Err(Error::Corrupt(key)));
}
