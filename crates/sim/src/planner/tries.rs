//! How often each holder has been asked for one piece.
//!
//! A holder's record of failures says how it is doing now, and colluders can keep that looking hopeful for ever: by
//! taking turns to send a little, or to be listed. This record goes with the piece, and nothing that they do clears it.

use std::time::Duration;

use assay_commit::NodeId;

use super::CRAWL_MAX;

/// One broken transfer, however long it was, is bad luck.
const TRIES_FORGIVEN: u32 = 2;

#[derive(Default)]
pub struct Tries(Vec<Record>);

struct Record {
    holder: NodeId,
    count: u32,
    first: Duration,
    last: Duration,
}

impl Tries {
    pub fn note(&mut self, holder: NodeId, now: Duration) {
        match self.0.iter_mut().find(|record| record.holder == holder) {
            Some(record) => (record.count, record.last) = (record.count + 1, now),
            None => self.0.push(Record { holder, count: 1, first: now, last: now }),
        }
    }

    pub fn count(&self, holder: NodeId) -> u32 {
        self.of(holder).map_or(0, |record| record.count)
    }

    /// Whether the holder has had to be asked again and again, for as long as a transfer may crawl.
    pub fn are_in_vain(&self, holder: NodeId) -> bool {
        self.of(holder).is_some_and(|it| it.count > TRIES_FORGIVEN && it.last >= it.first + CRAWL_MAX)
    }

    fn of(&self, holder: NodeId) -> Option<&Record> {
        self.0.iter().find(|record| record.holder == holder)
    }
}
