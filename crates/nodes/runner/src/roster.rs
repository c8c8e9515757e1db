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

use crate::{
    Membership,
    replaced::{ROSTER_BYTES_MAX, Trusted},
};

const FILE: &str = "roster";
const TRUSTED_FILE: &str = "trusted-coordinators";

/// The files in which a worker keeps its roster, and the coordinators that it trusts.
pub(crate) struct SavedRoster {
    dir: PathBuf,
    /// Names the invitation that led to the roster. With another, the worker starts afresh.
    invitation: Hash,
}

impl SavedRoster {
    /// `None` for a notary, which has its roster from the operator.
    pub fn of(membership: &Membership, dir: &Path) -> Option<Self> {
        Some(Self { dir: dir.to_owned(), invitation: Hash::of(&membership.invitation()?.0) })
    }

    pub fn load(&self) -> Option<Roster> {
        // Release 0.3.0's roster ends before the revocations. A zero makes that an empty list, and is left over otherwise.
        postcard::from_bytes(&[self.read(FILE)?, vec![0]].concat()).ok()
    }

    pub fn save(&self, roster: &Roster) {
        self.write(FILE, postcard::to_stdvec(roster).expect("a roster can be encoded"));
    }

    pub fn load_trusted(&self) -> Option<Trusted> {
        postcard::from_bytes(&self.read(TRUSTED_FILE)?).ok()
    }

    /// Without this file, the worker trusts the coordinators of its roster.
    pub fn save_trusted(&self, trusted: &Trusted) {
        self.write(TRUSTED_FILE, postcard::to_stdvec(trusted).expect("peers can be encoded"));
    }

    fn read(&self, name: &str) -> Option<Vec<u8>> {
        let file = fs::read(self.dir.join(name)).ok()?;
        let (checksum, contents) = file.split_first_chunk()?;
        (Hash(*checksum) == self.checksum(contents)).then(|| contents.to_vec())
    }

    /// A file that is lost or torn leaves the worker with its invitation, so this neither syncs nor fails.
    fn write(&self, name: &str, contents: Vec<u8>) {
        if self.read(name).as_ref() != Some(&contents)
            && let Err(error) =
                fs::write(self.dir.join(name), [&self.checksum(&contents).0, &*contents].concat())
        {
            tracing::debug!(%error, name, "a list of coordinators is not saved");
        }
    }

    fn checksum(&self, contents: &[u8]) -> Hash {
        let prefix =
            postcard::to_stdvec(&("assay saved roster", self.invitation)).expect("a hash can be encoded");
        Hash::of(&[&prefix, contents].concat())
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
    fn the_roster_that_0_3_0_saved_is_still_read() {
        let dir = tempfile::tempdir().unwrap();
        let saved = SavedRoster { dir: dir.path().to_owned(), invitation: Hash([1; 32]) };
        let mut roster = Roster::new(SecretKey::from_bytes([2; 32]).id(), Vec::new(), Vec::new());
        roster.changes.revision = 7;
        let none = Vec::<u8>::new();
        let old = (roster.grid_key, None::<String>, &none, &none, (7u64, &none, 0u8, &none, &none));
        let checksum = Hash::of_value("assay saved roster", &(saved.invitation, &old));
        fs::write(dir.path().join(FILE), postcard::to_stdvec(&(checksum, old)).unwrap()).unwrap();
        assert_eq!(saved.load(), Some(roster));
    }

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
