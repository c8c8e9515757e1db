//! The store on notaries' disks, while notaries die, freeze, and come back with bad disks.

mod account;
mod arriving;
mod backup;
mod bucket;
mod bucket_replies;
mod checklist;
mod cluster;
mod full;
mod health;
mod histories;
mod input;
mod laggards;
mod many;
mod routes;
mod sites;
mod start;
mod surplus;

use std::fs;

use assay_commitment::{Extent, Hash, Piece, PieceRef};
use assay_dataflow::{JobId, Listing, ResultFile};
use assay_store::{Error, Key, Kind, Needed};
use cluster::{Cluster, JOB, piece, until};
use futures::{StreamExt, TryStreamExt, stream};

/// The two ways in which objects are placed, each with its number of copies.
const KINDS: [(Kind, usize); 2] = [(Kind::Input, 2), (Kind::Result, 3)];

fn result(piece: &Piece) -> Key {
    Kind::Result.key(JOB, piece.name().hash)
}

#[tokio::test]
async fn objects_of_any_size_get_three_copies_and_any_notary_reads_them() {
    let cluster = Cluster::of(5);
    for bytes in [0, 1, 16 << 10, (16 << 10) + 1, 1 << 20, (1 << 20) + 1, 20 << 20] {
        let piece = piece(1, bytes);
        let key = cluster.save_fully(Kind::Result, &piece).await;
        for at in 0..5 {
            assert_eq!(cluster.node(at).load(key).await.unwrap(), piece.to_bytes().unwrap());
            assert!(cluster.node(at).is_saved(JOB, Kind::Result, piece.name()).await);
        }
        let wrong_size = PieceRef { bytes: 2, ..piece.name() };
        assert!(!cluster.node(0).is_saved(JOB, Kind::Result, wrong_size).await);
    }
}

#[tokio::test]
async fn one_copy_is_saved_only_where_there_is_one_notary() {
    for (kind, _) in KINDS {
        let piece = piece(1, 100);
        Cluster::of(1).save_fully(kind, &piece).await;

        let mut cluster = Cluster::of(3);
        cluster.stop(1);
        cluster.stop(2);
        assert!(matches!(cluster.node(0).save(JOB, kind, &piece).await, Err(Error::Unavailable(_))));
        cluster.start(1);
        cluster.start(2);
        assert_eq!(cluster.holders(kind.key(JOB, piece.name().hash)), [0]);
        assert!(!cluster.node(1).is_saved(JOB, kind, piece.name()).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notary_lost_with_its_disk_in_mid_upload_loses_nothing_and_is_refilled() {
    lose_a_notary_amid_objects_of(20_000).await;
    lose_a_notary_amid_objects_of(200).await;
}

async fn lose_a_notary_amid_objects_of(bytes: usize) {
    for (kind, copies) in KINDS {
        let mut cluster = Cluster::of(4);
        let pieces: Vec<_> = (0..200).map(|seed| piece(seed, bytes)).collect();
        let store = &cluster.node(0).clone();
        let save = |piece| async move {
            store.save(JOB, kind, piece).await.map(|()| kind.key(JOB, piece.name().hash))
        };
        let mut saves = stream::iter(&pieces).map(save).buffer_unordered(16).enumerate();
        while let Some((done, saved)) = saves.next().await {
            saved.unwrap();
            if done == 100 {
                cluster.destroy(2);
            }
        }
        cluster.start(2);
        for piece in &pieces {
            assert_eq!(
                cluster.node(2).load(kind.key(JOB, piece.name().hash)).await.unwrap(),
                piece.to_bytes().unwrap()
            );
        }
        cluster.maintain(2);
        until(|| {
            pieces.iter().all(|piece| cluster.holders(kind.key(JOB, piece.name().hash)).len() >= copies)
        })
        .await;
    }
}

#[tokio::test]
async fn a_frozen_notary_is_passed_over_and_catches_up_when_it_thaws() {
    for (kind, copies) in KINDS {
        let mut cluster = Cluster::of(3);
        (0..3).for_each(|at| cluster.maintain(at));
        cluster.freeze(1);
        until(|| cluster.node(0).reach() == (2, 2)).await;
        let pieces: Vec<_> = (0..300).map(|seed| piece(seed, 100)).collect();
        for piece in &pieces {
            assert!(!cluster.node(0).is_saved(JOB, kind, piece.name()).await);
            cluster.node(0).save(JOB, kind, piece).await.unwrap();
        }
        let tried = cluster.world.held_requests.lock().unwrap().len();
        assert!(tried < pieces.len(), "it was tried {tried} times, though only pings should reach it");
        cluster.thaw(1);
        until(|| {
            pieces.iter().all(|piece| cluster.holders(kind.key(JOB, piece.name().hash)).len() >= copies)
        })
        .await;
    }
}

#[tokio::test]
async fn a_notary_that_is_back_unnoticed_stands_in_for_one_that_died_unnoticed() {
    for (kind, _) in KINDS {
        let mut cluster = Cluster::of(3);
        cluster.stop(1);
        cluster.maintain(0);
        until(|| cluster.node(0).reach() == (2, 2)).await;
        cluster.start(1);
        cluster.stop(2);
        cluster.node(0).save(JOB, kind, &piece(1, 100)).await.unwrap();
    }
}

#[tokio::test]
async fn stand_ins_are_tried_beside_owners_that_froze_unnoticed() {
    for (kind, _) in KINDS {
        let cluster = Cluster::with_input_copies(5, Some(2));
        (1..4).for_each(|at| cluster.freeze(at));
        let piece = piece(1, 100);
        cluster.node(0).save(JOB, kind, &piece).await.unwrap();
        assert_eq!(cluster.holders(kind.key(JOB, piece.name().hash)), [0, 4]);

        let cluster = Cluster::of(6);
        (1..4).for_each(|at| cluster.freeze(at));
        cluster.node(0).save(JOB, kind, &piece).await.unwrap();
        assert_eq!(cluster.holders(kind.key(JOB, piece.name().hash)), [0, 4, 5]);
    }
}

#[tokio::test]
async fn a_read_gets_past_connections_that_were_dropped_in_silence() {
    let (cluster, piece) = (Cluster::of(5), piece(1, 3 << 20));
    let key = cluster.save_fully(Kind::Result, &piece).await;
    let reader = cluster.node((0..5).find(|at| !cluster.holders(key).contains(at)).unwrap());
    // A search for what nobody has leaves a connection to each notary.
    let absent = Kind::Result.key(JOB, Hash::of(b"absent"));
    assert_eq!(reader.load(absent).await, Err(Error::Missing(absent)));
    *cluster.world.dropped_connections.lock().unwrap() = cluster.world.connections.lock().unwrap().clone();
    assert_eq!(reader.load(key).await.map(|bytes| Hash::of(&bytes)), Ok(key.name));
}

#[tokio::test]
async fn a_confirmation_gets_past_connections_that_were_dropped_in_silence() {
    let (cluster, piece) = (Cluster::of(5), piece(1, 100));
    let key = cluster.save_fully(Kind::Result, &piece).await;
    let asker = cluster.node((0..5).find(|at| !cluster.holders(key).contains(at)).unwrap());
    let absent = Kind::Result.key(JOB, Hash::of(b"absent"));
    assert_eq!(asker.load(absent).await, Err(Error::Missing(absent)));
    *cluster.world.dropped_connections.lock().unwrap() = cluster.world.connections.lock().unwrap().clone();
    assert!(asker.is_saved(JOB, Kind::Result, piece.name()).await, "no new connection was tried");
}

#[tokio::test]
async fn a_write_gets_past_connections_that_were_dropped_in_silence() {
    let (cluster, absent) = (Cluster::of(3), Kind::Result.key(JOB, Hash::of(b"absent")));
    assert_eq!(cluster.node(0).load(absent).await, Err(Error::Missing(absent)));
    *cluster.world.dropped_connections.lock().unwrap() = cluster.world.connections.lock().unwrap().clone();
    // The tasks that put the connections back into the pool share this thread, and run now.
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    cluster.node(0).save(JOB, Kind::Result, &piece(1, 100)).await.expect("no new connection was tried");
}

#[tokio::test]
async fn missing_is_said_only_when_every_notary_says_so() {
    for (kind, _) in KINDS {
        let mut cluster = Cluster::of(3);
        let key = kind.key(JOB, piece(1, 100).name().hash);
        assert_eq!(cluster.node(0).load(key).await, Err(Error::Missing(key)));
        cluster.stop(2);
        assert!(matches!(cluster.node(0).load(key).await, Err(Error::Unavailable(_))));
    }
}

#[tokio::test]
async fn corrupt_copies_are_never_read_or_counted() {
    let cluster = Cluster::of(3);
    for piece in [piece(1, 100), piece(2, 3 << 20)] {
        let key = cluster.save_fully(Kind::Result, &piece).await;
        cluster.corrupt(0, key);
        cluster.corrupt(1, key);
        assert_eq!(cluster.node(0).load(key).await.unwrap(), piece.to_bytes().unwrap());
        assert!(!cluster.node(2).is_saved(JOB, Kind::Result, piece.name()).await);
        let streamed: Vec<_> =
            cluster.node(1).read(key, piece.name().bytes).await.unwrap().chunks.try_collect().await.unwrap();
        assert_eq!(streamed.concat(), piece.to_bytes().unwrap());
        cluster.corrupt(2, key);
        assert!(cluster.node(0).load(key).await.is_err());
    }
}

#[tokio::test]
async fn a_corrupt_disk_is_repaired_though_nobody_reads_from_it() {
    let mut cluster = Cluster::of(3);
    let packed = cluster.save_fully(Kind::Result, &piece(1, 5000)).await;
    let alone = cluster.save_fully(Kind::Result, &piece(1, 50_000)).await;
    cluster.stop(1);
    cluster.corrupt(1, packed);
    cluster.corrupt(1, alone);
    cluster.start(1);
    cluster.maintain(1);
    until(|| cluster.holders(packed).len() == 3 && cluster.holders(alone).len() == 3).await;
}

#[cfg(unix)]
#[tokio::test]
async fn a_pack_that_cannot_be_opened_hides_no_file_and_holds_up_no_other_job() {
    let (mut cluster, part) = (Cluster::of(3), piece(1, 20_000));
    let key = cluster.save_fully(Kind::Result, &part).await;
    cluster.stop(2);
    let others: Vec<_> = (0..20).map(|job| Kind::Result.key(JobId(100 + job), key.name)).collect();
    for other in &others {
        cluster.world.uploads.lock().unwrap().push(other.job);
        cluster.node(0).save(other.job, Kind::Result, &part).await.unwrap();
    }
    let pack = cluster.path(2, key).with_file_name("pack");
    std::os::unix::fs::symlink(&pack, &pack).unwrap();
    cluster.start(2);

    cluster.node(2).repair(&*cluster.world).await.unwrap_err();
    assert!(others.iter().all(|&other| cluster.holders(other).contains(&2)));
    cluster.stop(0);
    cluster.stop(1);
    assert_eq!(cluster.node(2).load(key).await.unwrap(), part.to_bytes().unwrap());
}

#[tokio::test]
async fn a_tally_cannot_be_passed_off_under_another_name() {
    let (cluster, ciphertext) = (Cluster::of(1), [7; 20_000]);
    let [one, other] = [b"one", b"two"].map(|name| Kind::Tally.key(JOB, Hash::of(name)));
    cluster.node(0).save_tally(JOB, one.name, &ciphertext).await.unwrap();
    assert_eq!(cluster.node(0).load(one).await.unwrap(), &ciphertext[..]);
    fs::copy(cluster.path(0, one), cluster.path(0, other)).unwrap();
    assert_eq!(cluster.node(0).load(other).await, Err(Error::Corrupt(other)));
}

#[tokio::test]
async fn only_the_ledger_can_cause_deletion_and_repair_brings_no_garbage_back() {
    collect_and_repair_objects_of(100).await;
    collect_and_repair_objects_of(20_000).await;
}

async fn collect_and_repair_objects_of(bytes: usize) {
    let mut cluster = Cluster::of(3);
    let (shard, world) = (piece(1, bytes), &*cluster.world.clone());
    let listing = Piece::from_bytes(Listing::new(vec![ResultFile::new("a", 0, shard.name())]).encode());
    let result =
        [cluster.save_fully(Kind::Result, &shard).await, cluster.save_fully(Kind::Result, &listing).await];
    let garbage = [
        cluster.save_fully(Kind::Result, &piece(2, bytes)).await,
        cluster.save_fully(Kind::Table, &shard).await,
    ];
    cluster.node(0).save(JobId(8), Kind::Table, &shard).await.unwrap();
    let held = |cluster: &Cluster, keys: [Key; 2]| keys.map(|key| cluster.holders(key).contains(&0));

    let unreadable = Needed::Result { listing: piece(3, 9).name() };
    for needed in [None, Some(Needed::Everything), Some(unreadable)] {
        cluster.ledger_says(needed);
        cluster.node(0).collect(world).await.ok();
        assert_eq!((held(&cluster, result), held(&cluster, garbage)), ([true; 2], [true; 2]));
    }

    cluster.ledger_says(Some(Needed::Result { listing: listing.name() }));
    cluster.node(0).collect(world).await.unwrap();
    assert_eq!((held(&cluster, result), held(&cluster, garbage)), ([true; 2], [false; 2]));
    // A file can vanish under a running store. A packed object has none, and goes only with its folder.
    if fs::remove_file(cluster.path(0, result[0])).is_err() {
        fs::remove_dir_all(cluster.dir(0).join(JOB.to_string())).unwrap();
        cluster.start(0);
    }
    cluster.node(0).repair(world).await.unwrap();
    assert_eq!((held(&cluster, result), held(&cluster, garbage)), ([true; 2], [false; 2]));

    cluster.ledger_says(None);
    cluster.node(0).repair(world).await.unwrap_err();
    assert_eq!(held(&cluster, garbage), [false; 2]);
    assert!(cluster.node(0).load(Kind::Table.key(JobId(8), shard.name().hash)).await.is_ok());

    // The result is deleted long after it was found tidy. The other notaries still have it.
    cluster.ledger_says(Some(Needed::Result { listing: listing.name() }));
    cluster.node(0).collect(world).await.unwrap();
    cluster.ledger_says(Some(Needed::Nothing));
    cluster.node(0).collect(world).await.unwrap();
    cluster.node(0).repair(world).await.unwrap();
    assert!(!cluster.dir(0).join(JOB.to_string()).exists() && cluster.node(0).health().lost.is_empty());
    assert!(cluster.node(0).load(Kind::Table.key(JobId(8), shard.name().hash)).await.is_ok());
}

#[tokio::test]
async fn a_discarded_job_leaves_nothing_even_after_a_late_write() {
    let cluster = Cluster::of(1);
    cluster.ledger_says(Some(Needed::Nothing));
    for bytes in [100, 101, 20_000] {
        cluster.save_fully(Kind::Table, &piece(0, bytes)).await;
        cluster.node(0).collect(&*cluster.world).await.unwrap();
        assert_eq!(fs::read_dir(cluster.dir(0)).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn a_write_that_was_given_up_is_collected_although_it_lands_after_the_jobs_end() {
    let cluster = Cluster::of(1);
    let listing = Piece::from_bytes(Listing::new(Vec::new()).encode());
    cluster.save_fully(Kind::Result, &listing).await;
    let (part, nowhere) = (piece(1, 20_000), Extent::start_of(cluster.dir(0).with_file_name("nowhere")));
    cluster.node(0).save(JOB, Kind::Input, &part.clone().moved_to(nowhere)).await.unwrap_err();
    cluster.ledger_says(Some(Needed::Result { listing: listing.name() }));
    cluster.node(0).collect(&*cluster.world).await.unwrap();

    let landed = cluster.path(0, Kind::Input.key(JOB, part.name().hash));
    fs::create_dir_all(landed.parent().unwrap()).and_then(|()| fs::write(&landed, "late")).unwrap();
    cluster.node(0).collect(&*cluster.world).await.unwrap();
    assert!(!landed.exists());
}

#[tokio::test]
async fn a_write_that_fails_or_is_cut_off_leaves_no_partial_file() {
    let mut cluster = Cluster::of(1);
    let (source, whole) = (cluster.dir(0).with_file_name("source"), piece(1, 30 << 20));
    fs::write(&source, &whole.to_bytes().unwrap()[..25 << 20]).unwrap();
    cluster.node(0).save(JOB, Kind::Result, &whole.moved_to(Extent::start_of(source))).await.unwrap_err();
    let folder = cluster.path(0, result(&whole)).parent().unwrap().to_owned();
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    fs::write(folder.join(format!("{}#1", whole.name().hash)), "half").unwrap();
    cluster.start(0);
    assert_eq!(fs::read_dir(cluster.dir(0)).unwrap().count(), 0);
}

#[tokio::test]
async fn no_input_is_deleted_until_each_file_of_its_result_has_been_seen() {
    let cluster = Cluster::of(3);
    let part = cluster.save_fully(Kind::Input, &piece(2, 100)).await;
    let [file, _] = health::finalize(&cluster).await;
    let file = [0, 1, 2].map(|at| cluster.path(at, Kind::Result.key(JOB, file.hash)));
    let (bytes, holders) = (fs::read(&file[0]).unwrap(), cluster.holders(part));
    file.iter().for_each(|copy| fs::remove_file(copy).unwrap());
    let collect = async || {
        for at in 0..3 {
            cluster.node(at).collect(&*cluster.world).await.ok();
        }
        cluster.holders(part)
    };
    assert_eq!(collect().await, holders);
    fs::write(&file[2], bytes).unwrap();
    assert!(collect().await.is_empty());
}

#[tokio::test]
async fn nothing_is_deleted_during_a_backup() {
    let cluster = Cluster::of(1);
    let key = cluster.save_fully(Kind::Input, &piece(1, 100)).await;
    cluster.ledger_says(Some(Needed::Nothing));
    for is_backing_up in [true, false] {
        cluster.world.is_backing_up.store(is_backing_up, std::sync::atomic::Ordering::Relaxed);
        cluster.node(0).collect(&*cluster.world).await.unwrap();
        assert_eq!(cluster.holders(key).len(), usize::from(is_backing_up));
    }
}

#[tokio::test]
async fn a_store_leaves_the_other_folders_of_its_disk_alone() {
    let mut cluster = Cluster::of(1);
    // That is how `fsck` names what it has recovered.
    let recovered = cluster.dir(0).join("lost+found/#12");
    fs::create_dir(cluster.dir(0).join("lost+found")).and_then(|()| fs::write(&recovered, "")).unwrap();
    cluster.stop(0);
    cluster.start(0);
    assert!(recovered.exists());
}
