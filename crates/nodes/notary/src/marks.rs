//! The mark of a disk that may be [a new one](crate::Config::REFILLING). It outlasts a restart, and no backup saves a disk that has it.

use std::path::PathBuf;

use assay_store::ShareHealth;
use tokio::time::timeout;

use crate::{health::RECONSIDER_EVERY, notary::Notary};

impl Notary {
    /// Removes the mark when its time has come, and sets it again whenever the store's folder is replaced. It never returns.
    pub async fn keep_marking(&self, mark: PathBuf) {
        // Until the disk has been surveyed, what the share's health says may be of the one before.
        let (mut is_set, mut was_surveyed) = (true, false);
        loop {
            let share = self.store.health();
            was_surveyed |= share.is_checked;
            if is_set && was_surveyed && is_refilled(&share) {
                tokio::fs::remove_file(&mark).await.ok();
                is_set = false;
            }
            if timeout(RECONSIDER_EVERY, self.store.until_replaced()).await.is_ok() {
                tokio::fs::File::create(&mark).await.ok();
                (is_set, was_surveyed) = (true, false);
            }
        }
    }
}

/// A full disk never gets its share, and the others stand in for it. If data is lost, the real disk may only be unmounted.
fn is_refilled(share: &ShareHealth) -> bool {
    (share.is_caught_up() || share.obstacle == Some(assay_store::Error::Full)) && share.lost.is_empty()
}
