//! How a worker keeps up with a grid whose coordinators change.
//!
//! An invitation names the coordinators of the day on which it was made, and all of them may since have been retired.
//! So a worker keeps the last roster that it was sent, for its next start. If none of the coordinators that it knows
//! answers, it asks whoever is at the grid's permanent address, which is a name that outlives the hosts.

use std::{
    fs,
    path::{Path, PathBuf},
};

use assay_commitment::{Hash, Signed};
use assay_https::Client;
use assay_liveness::BACKOFF_MAX;
use assay_protocol::{Roster, coordinator_path};

use crate::{Membership, replaced::Trusted};

const FILE: &str = "roster";
const TRUSTED_FILE: &str = "trusted-coordinators";
pub(crate) const ROSTER_BYTES_MAX: usize = 1 << 20;

/// The file in which a worker keeps its roster.
pub(crate) struct SavedRoster {
    path: PathBuf,
    /// Names the invitation that led to the roster. With another, the worker starts afresh.
    invitation: Hash,
}

impl SavedRoster {
    /// `None` for a notary, which has its roster from the operator.
    pub fn of(membership: &Membership, dir: &Path) -> Option<Self> {
        Some(Self { path: dir.join(FILE), invitation: Hash::of(&membership.invitation()?.0) })
    }

    pub fn load(&self) -> Option<Roster> {
        let (checksum, roster): (Hash, Roster) = postcard::from_bytes(&fs::read(&self.path).ok()?).ok()?;
        (checksum == self.checksum(&roster)).then_some(roster)
    }

    /// A file that is lost or torn leaves the worker with its invitation, so this neither syncs nor fails.
    pub fn save(&self, roster: &Roster) {
        let bytes = postcard::to_stdvec(&(self.checksum(roster), roster)).expect("a roster can be encoded");
        if let Err(error) = fs::write(&self.path, bytes) {
            tracing::debug!(%error, "the roster is not saved");
        }
    }

    pub fn load_trusted(&self) -> Option<Trusted> {
        let bytes = fs::read(self.path.with_file_name(TRUSTED_FILE)).ok()?;
        let (checksum, trusted): (Hash, Trusted) = postcard::from_bytes(&bytes).ok()?;
        (checksum == self.checksum(&trusted)).then_some(trusted)
    }

    /// Without this file, the worker trusts the coordinators of its roster.
    pub fn save_trusted(&self, trusted: &Trusted) {
        let bytes = postcard::to_stdvec(&(self.checksum(trusted), trusted)).expect("peers can be encoded");
        if let Err(error) = fs::write(self.path.with_file_name(TRUSTED_FILE), bytes) {
            tracing::debug!(%error, "the trusted coordinators are not saved");
        }
    }

    fn checksum(&self, saved: &impl serde::Serialize) -> Hash {
        Hash::of_value("assay saved roster", &(self.invitation, saved))
    }
}

/// The roster at the permanent address, if it is newer than `known`. Anybody may be there, so the grid must have signed it.
pub(crate) async fn newer_from_permanent_address(client: &Client, known: &Roster) -> Option<Roster> {
    let ask = async {
        let server = client.identify(known.permanent_address.as_ref()?).await.ok()?;
        client.call(&server, coordinator_path::ROSTER, &(), ROSTER_BYTES_MAX).await.ok()
    };
    let signed: Signed<Roster> = tokio::time::timeout(BACKOFF_MAX / 2, ask).await.ok()??;
    is_genuine_and_newer(&signed, known).then_some(signed.body)
}

fn is_genuine_and_newer(signed: &Signed<Roster>, known: &Roster) -> bool {
    signed.verify(signed.body.grid_key).is_ok_and(|roster| {
        roster.descends_from(known.grid_key) && roster.changes.revision > known.changes.revision
    })
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;

    use super::*;

    #[test]
    fn whoever_has_the_permanent_address_can_neither_invent_a_roster_nor_bring_back_an_old_one() {
        let [grid, thief] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]));
        let roster = |key: &SecretKey, revision| {
            let mut roster = Roster::new(key.id(), Vec::new(), Vec::new());
            roster.changes.revision = revision;
            roster
        };
        let offers = [
            grid.sign(roster(&grid, 6)),
            grid.sign(roster(&grid, 4)),
            thief.sign(roster(&grid, 6)),
            thief.sign(roster(&thief, 6)),
        ];
        assert_eq!(
            offers.map(|it| is_genuine_and_newer(&it, &roster(&grid, 5))),
            [true, false, false, false]
        );
    }
}
