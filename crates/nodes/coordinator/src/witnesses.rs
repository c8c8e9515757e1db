//! Which notaries have said what their stores remember, since this coordinator started.
//!
//! A coordinator that has just started may be on a snapshot of its disk, and have forgotten that a result is to be kept. Only a
//! store that was not taken back can tell. So the ledger's clock stands, and nothing expires, until the notaries have spoken.

use std::{
    collections::BTreeSet,
    sync::Mutex,
    time::{Duration, Instant},
};

use assay_commitment::NodeId;

/// How long the other notaries are waited for, once one has spoken. A dead one must not stop expiry for good.
const WAIT_MAX: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Witnesses(Mutex<Option<Heard>>);

struct Heard {
    first_at: Instant,
    notaries: BTreeSet<NodeId>,
}

impl Witnesses {
    /// Call it only once the ledger has recorded what the notary's mark shows.
    pub fn note(&self, notary: NodeId) {
        let first = || Heard { first_at: Instant::now(), notaries: BTreeSet::new() };
        self.0.lock().unwrap().get_or_insert_with(first).notaries.insert(notary);
    }

    pub fn have_spoken(&self, all_notaries: usize, now: Instant) -> bool {
        let heard = self.0.lock().unwrap();
        heard.as_ref().is_some_and(|it| it.notaries.len() >= all_notaries || now >= it.first_at + WAIT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;

    use super::*;

    #[test]
    fn every_notary_is_waited_for_but_a_dead_one_not_for_ever() {
        let (witnesses, notary) = (Witnesses::default(), |seed| SecretKey::from_bytes([seed; 32]).id());
        let now_and_later =
            || [Duration::ZERO, WAIT_MAX].map(|it| witnesses.have_spoken(2, Instant::now() + it));
        assert_eq!(now_and_later(), [false, false]);
        [1, 1].into_iter().for_each(|seed| witnesses.note(notary(seed)));
        assert_eq!(now_and_later(), [false, true]);
        witnesses.note(notary(2));
        assert_eq!(now_and_later(), [true, true]);
    }
}
