//! A host's file counts for a backup only with the objects whose copied bytes are right.

use std::{fs, io, path::Path};

use assay_protocol::{BackupContents, Need};
use assay_store::{BackupAudit, Kind, Store};

use crate::{
    cluster::{Cluster, JOB, key, piece},
    health::finalize,
};

async fn copy(cluster: &Cluster, at: usize, need: &Need) -> BackupContents {
    let (dir, job) = (cluster.dir(at), JOB.to_string());
    let store = Store::read_only(&dir, &key(at), &cluster.peers).unwrap();
    let mut audit = BackupAudit::new(store, [need.clone()].into());
    let copying = move || {
        for folder in fs::read_dir(dir.join(&job)).unwrap() {
            for file in fs::read_dir(folder.unwrap().path()).unwrap().map(|file| file.unwrap().path()) {
                let discard = |bytes: &mut dyn io::Read| io::copy(bytes, &mut io::sink()).map(drop);
                audit
                    .copy(file.strip_prefix(&dir).unwrap(), fs::File::open(&file).unwrap(), discard)
                    .unwrap();
            }
        }
        audit.end_folder(Path::new(&job)).unwrap();
        audit.contents()
    };
    tokio::task::spawn_blocking(copying).await.unwrap()
}

#[tokio::test]
async fn a_backup_of_disks_lacks_a_job_once_the_last_copy_of_a_file_or_of_a_packed_part_has_rotted() {
    for kind in [Kind::Result, Kind::Input] {
        let (cluster, part) = (Cluster::with_input_copies(3, Some(3)), piece(2, 100));
        let [file, listing] = finalize(&cluster).await;
        let packed = cluster.save_fully(Kind::Input, &part).await;
        let need = Need { job: JOB, parts: vec![part.name()], listing: Some(listing) };
        for rotted in 0..3 {
            cluster.corrupt(rotted, if kind == Kind::Input { packed } else { kind.key(JOB, file.hash) });
            let mut all = BackupContents::default();
            for at in 0..3 {
                all = all.union(copy(&cluster, at, &need).await);
            }
            assert_eq!(all.jobs_lacking().is_empty(), rotted < 2);
        }
    }
}
