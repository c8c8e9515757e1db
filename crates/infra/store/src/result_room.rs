//! Whether the notaries' disks have room for the rest of a job's result.
//!
//! The answer only decides which job stores first. So where it is in doubt it is yes, and the save itself finds out.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use crate::{Kind, Store};

/// A notary that has this much room, beyond twice what is asked for, does not ask the others. Disks fill up together.
const AMPLE_BYTES: u64 = 1 << 30;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

impl Store {
    /// Whether result files of this size in all could be saved now. A bucket always has room.
    pub async fn has_room_for_result(&self, bytes: u64) -> bool {
        if bytes == 0 || self.room_bytes() >= bytes.saturating_mul(2).saturating_add(AMPLE_BYTES) {
            return true;
        }
        let peers = self.peers.iter().filter(|peer| !peer.is_silent() && !self.draining.contains(&peer.id()));
        let answers = join_all(peers.map(|peer| timeout(ANSWER_TIMEOUT, peer.room_bytes()))).await;
        let theirs = answers.into_iter().map(|answer| answer.ok().and_then(Result::ok).unwrap_or(u64::MAX));
        let rooms: Vec<_> =
            theirs.chain((!self.draining.contains(&self.me)).then(|| self.room_bytes())).collect();
        rooms.len() < self.quorum() || fits(bytes, &rooms, self.quorum(), self.copies(Kind::Result))
    }

    /// What this notary could still write to its share.
    pub(crate) fn room_bytes(&self) -> u64 {
        self.disk_reserve().map_or(u64::MAX, |disk| disk.room_bytes())
    }
}

/// Any disk may stand in for one that is full, but none takes two copies of a file.
fn fits(bytes: u64, rooms: &[u64], quorum: usize, copies: usize) -> bool {
    let usable: u128 = rooms.iter().map(|&room| u128::from(room.min(bytes))).sum();
    rooms.iter().filter(|&&room| room >= bytes).count() >= quorum
        || usable >= u128::from(bytes) * copies as u128
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_fits_if_a_quorum_can_hold_it_whole_or_all_can_share_its_copies() {
        assert!(fits(10, &[10], 1, 3) && !fits(10, &[9], 1, 3));
        assert!(fits(10, &[10, 0, 10], 2, 3) && !fits(10, &[99, 9, 9], 2, 3));
        assert!(fits(10, &[6; 5], 3, 3) && !fits(10, &[99, 4, 5, 5, 5], 3, 3));
    }
}
