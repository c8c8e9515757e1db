//! What a notary tidies away when it starts.

use std::fs;

use assay_dataflow::JobId;
use assay_store::Kind;

use crate::cluster::{Cluster, piece};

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
