//! The newest roster that any coordinator has, which is the one that runners are given.
//!
//! If each coordinator gave out its own, one that had missed a change would have its runners refuse the new signing key,
//! and trust replaced keys again. So every gateway tells the leader its roster, and the leader tells all the newest.
//! This is soft state, so that an operator can still go back to older settings, by installing them everywhere.

use std::sync::{Arc, Mutex};

use assay_protocol::Roster;
use serde::{Deserialize, Serialize};

/// What the leader has heard from the gateways.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Survey {
    newest: Arc<Roster>,
    /// Whether every coordinator of that roster has been heard.
    is_complete: bool,
}

impl Survey {
    pub fn of(rosters: &[Arc<Roster>]) -> Option<Self> {
        let newest = rosters.iter().max_by_key(|roster| roster.recency())?.clone();
        Some(Self { is_complete: rosters.len() >= newest.coordinators.len(), newest })
    }
}

pub(crate) struct NewestRoster(Mutex<Arc<Roster>>);

impl NewestRoster {
    pub fn new(own: Roster) -> Self {
        Self(Mutex::new(own.into()))
    }

    pub fn get(&self) -> Arc<Roster> {
        self.0.lock().unwrap().clone()
    }

    /// Returns the roster if it has changed. A coordinator that is down may have the newest, so only a complete survey goes back.
    pub fn hear(&self, Survey { newest, is_complete }: &Survey) -> Option<Arc<Roster>> {
        let mut known = self.0.lock().unwrap();
        let is_newer = newest.recency() > known.recency();
        let is_news = is_newer || *is_complete && newest.recency() < known.recency();
        is_news.then(|| {
            *known = newest.clone();
            newest.clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::NodeId;
    use assay_protocol::{Member, Peer};

    use super::*;

    #[test]
    fn the_roster_goes_back_only_once_every_coordinator_has() {
        let id = NodeId::from_bytes([1; 32]);
        let member = Member { name: String::new(), peer: Peer::open(id, Vec::new()), url: String::new() };
        let roster = |revision| {
            let mut roster = Roster::new(id, vec![member.clone(); 3], Vec::new());
            roster.changes.revision = revision;
            roster
        };
        let known = NewestRoster::new(roster(1));
        let after = |revisions: &[u64]| {
            let rosters: Vec<_> = revisions.iter().map(|&revision| Arc::new(roster(revision))).collect();
            known.hear(&Survey::of(&rosters).unwrap());
            known.get().changes.revision
        };
        assert_eq!([after(&[1, 2]), after(&[1, 1]), after(&[1, 1, 2]), after(&[1, 1, 1])], [2, 2, 2, 1]);
    }
}
