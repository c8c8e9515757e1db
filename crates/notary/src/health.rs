//! Whether a notary is ready, and if not, why.

use assay_api::{StoreHealth, notary::Health};

use crate::notary::Notary;

impl Notary {
    /// A notary that is still catching up serves all the same, from the others' copies. It is "not ready" so that
    /// an operator who waits for it does not take away the disk that it is copying from.
    pub fn health(&self) -> Health {
        let (share, (answering, needed)) = (self.store.health(), self.store.reach());
        let not_ready = if answering < needed {
            Some("no other notary answers, so nothing can be saved: start one".to_owned())
        } else {
            (!share.is_caught_up()).then(|| catching_up(&share))
        };
        let store = StoreHealth {
            all_copies: share.is_complete(),
            missing_objects: share.missing_objects,
            missing_bytes: share.missing_bytes,
            lost_jobs: share.lost.len() as u64,
        };
        Health { not_ready, store }
    }
}

fn catching_up(share: &assay_store::Health) -> String {
    let progress = match share.missing_objects {
        0 => "checking which copies it lacks".to_owned(),
        objects => {
            format!("catching up: {:.1} MB in {objects} objects to copy", share.missing_bytes as f64 / 1e6)
        }
    };
    share.obstacle.iter().fold(progress, |progress, obstacle| format!("{progress} ({obstacle})"))
}
