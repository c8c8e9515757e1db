//! What a notary tidies away when it starts.

use std::fs;

use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_store::{Error, Kind, Needed};

use crate::cluster::{Cluster, JOB, piece, until};

#[tokio::test]
async fn a_start_deletes_only_the_stores_own_unfinished_files() {
    let mut cluster = Cluster::of(1);
    let files = ["FORMAT#1", "sample#1"].map(|name| cluster.dir(0).join(name));
    files.iter().for_each(|file| fs::write(file, "").unwrap());
    cluster.start(0);
    assert_eq!(files.map(|file| file.exists()), [false, true]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn one_folder_that_cannot_be_read_keeps_no_other_job_out_of_service() {
    let mut cluster = Cluster::of(1);
    let key = cluster.save_fully(Kind::Result, &piece(1, 100)).await;
    // Not even root can open a path of this length.
    let [bad, outer] = [JobId(99).to_string(), "outer".into()].map(|name| cluster.dir(0).join(name));
    fs::create_dir(&bad).unwrap();
    for _ in 0..20 {
        fs::create_dir(&outer).unwrap();
        fs::rename(&bad, outer.join("x".repeat(250))).and_then(|()| fs::rename(&outer, &bad)).unwrap();
    }
    cluster.start(0);
    cluster.node(0).load(key).await.unwrap();
}

#[cfg(unix)]
#[tokio::test]
async fn an_emptied_notary_catches_up_although_another_cannot_list_a_dataset() {
    let (mut cluster, part) = (Cluster::with_input_copies(3, Some(3)), piece(1, 20_000));
    let key = cluster.save_fully(Kind::Input, &part).await;
    until(|| cluster.holders(key).len() == 3).await;
    cluster.world.input.lock().unwrap().push(part.name());
    cluster.ledger_says(Some(Needed::Input { listing: None }));
    let unreadable = cluster.path(1, Kind::Input.key(JOB, Hash::of(b"a loop")));
    std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
    cluster.destroy(2);
    cluster.start(2);

    cluster.node(2).repair(&*cluster.world).await.unwrap_err();
    let health = cluster.node(2).health();
    assert!(
        cluster.holders(key).contains(&2) && health.is_caught_up() && !health.is_complete(),
        "{health:?}"
    );
}

#[tokio::test]
async fn what_could_not_be_read_from_a_store_that_is_taken_in_is_not_called_lost() {
    let (old, new, part) = (Cluster::of(1), Cluster::of(3), piece(1, 100));
    old.node(0).check_format().await.unwrap();
    let key = old.save_fully(Kind::Input, &part).await;
    new.world.input.lock().unwrap().push(part.name());
    // It opens, and every read of it fails.
    let pack = old.path(0, key).with_file_name("pack");
    fs::remove_file(&pack).and_then(|()| fs::create_dir_all(pack.join("anything"))).unwrap();

    assert_eq!(new.node(0).take_in(&old.dir(0)).await.unwrap(), 1);
    for at in 0..2 {
        assert!(matches!(new.node(at).load(key).await, Err(Error::Unavailable(_))));
        new.node(at).repair(&*new.world).await.unwrap_err();
        assert!(new.node(at).health().lost.is_empty());
    }
}
