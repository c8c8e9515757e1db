//! A host's share is fit for a backup only while each object that the ledger needs has a good copy somewhere.

use assay_protocol::StorageState;
use assay_store::{Kind, Store};

use crate::{
    cluster::{Cluster, JOB, key},
    health::finalize,
};

#[tokio::test]
async fn a_backup_of_disks_fails_once_the_last_copy_of_a_file_has_rotted() {
    let cluster = Cluster::of(3);
    let [file, listing] = finalize(&cluster).await;
    let (file, needs) = (Kind::Result.key(JOB, file.hash), [(JOB, StorageState::Finalized { listing })]);
    let beside = Store::read_only(&cluster.dir(0), &key(0), &cluster.peers).unwrap();
    for at in 0..3 {
        cluster.corrupt(at, file);
        assert_eq!(beside.check_share_for_backup(&needs).await.is_ok(), at < 2);
    }
}
