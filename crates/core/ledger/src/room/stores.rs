//! How much the notaries' stores hold together.
//!
//! Each notary measures its disk, and the ledger keeps the figure until it is well out of date. So a fall in the ledger means that a
//! disk was lost, or that another program has filled it.

use assay_commitment::NodeId;
use assay_protocol::Copies;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Footprint;
use crate::{Ledger, Outcome};

/// One part in this many of a notary's disk is never granted, within [`SCRATCH_BYTES_MAX`].
const SCRATCH_ONE_IN: u64 = 16;
/// Enough to run two dozen reducers of a 20 TB job at once.
const SCRATCH_BYTES_MAX: u64 = 200_000_000_000;

/// What one notary has found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreMeasure {
    /// The notary.
    pub notary: NodeId,
    /// What its own files take, and what it could still write. `None` if it is to hold nothing: it is being drained, or the store
    /// is in a bucket.
    pub disk_bytes: Option<u64>,
    /// How many copies the store makes.
    pub copies: Copies,
    /// Other notaries, whose disks no longer count.
    pub gone: Vec<NodeId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stores {
    disks: OrdMap<NodeId, u64>,
    capacity: Option<Capacity>,
}

/// What decides whether some bytes fit.
///
/// Objects are spread evenly, and others stand in for a notary that is full. So the stores fill up together, the smallest first,
/// and a save fails once fewer than a quorum have room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Capacity {
    /// The size of the smallest store among the largest quorum.
    level: u64,
    /// What all stores hold when they are filled to that level.
    all: u64,
    /// The scratch beside that store.
    pub scratch_bytes: u64,
    copies: Copies,
}

/// The least that a notary with this disk has for scratch. Scratch may also use what the store has yet to write.
pub fn scratch_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes / SCRATCH_ONE_IN).min(SCRATCH_BYTES_MAX)
}

impl Capacity {
    fn of(mut disks: Vec<u64>, copies: Copies) -> Option<Self> {
        disks.sort_by(|one, other| other.cmp(one));
        let within = |count: u8| usize::from(count).min(disks.len()).max(1) as u8;
        let copies = Copies {
            quorum: within(copies.quorum),
            input: within(copies.input),
            other: within(copies.other),
        };
        let disk = *disks.get(usize::from(copies.quorum) - 1)?;
        let store = |disk: u64| disk - scratch_bytes(disk);
        // Where hashing chooses among the disks it fills them unevenly, and the last room may be on fewer than a quorum.
        let is_hashed = disks.len() > usize::from(copies.other);
        let usable = |disk: u64| if is_hashed { store(store(disk)) } else { store(disk) };
        let all = disks.iter().map(|&it| usable(it.min(disk))).fold(0, u64::saturating_add);
        Some(Self { level: store(disk), all, scratch_bytes: scratch_bytes(disk), copies })
    }

    /// How many more bytes of results fit beside `used`. Below zero, that many are lacking.
    pub fn spare(self, used: Footprint) -> i64 {
        let [input, other] = [used.input, used.other].map(i128::from);
        let whole_on_a_quorum = i128::from(self.level) - input - other;
        let with_copies = input * i128::from(self.copies.input) + other * i128::from(self.copies.other);
        let spread = (i128::from(self.all) - with_copies).div_euclid(self.copies.other.into());
        whole_on_a_quorum.max(spread).clamp((-i64::MAX).into(), i64::MAX.into()) as i64
    }
}

impl Stores {
    /// `None` if there is no limit, as in a bucket.
    pub fn capacity(&self) -> Option<Capacity> {
        self.capacity
    }

    /// Nothing is saved without a quorum. Were a disk of the last one forgotten, a larger one would seem to make more room.
    fn can_lose_a_disk(&self, copies: Copies) -> bool {
        self.disks.len() > usize::from(copies.quorum)
    }
}

impl Ledger {
    /// The notaries whose disks count.
    pub fn measured_notaries(&self) -> impl Iterator<Item = NodeId> {
        self.stores.disks.keys().copied()
    }

    /// Whether this measure is worth logging. A disk that drifts by less than half its scratch still holds all that was granted.
    pub fn is_news(&self, measure: &StoreMeasure) -> bool {
        let has_changed = match (self.stores.disks.get(&measure.notary), measure.disk_bytes) {
            (Some(&known), Some(now)) => {
                known.abs_diff(now) > scratch_bytes(known) / if now < known { 2 } else { 8 }
            }
            (known, now) => known.is_some() != now.is_some(),
        };
        let same_disks = Capacity::of(self.stores.disks.values().copied().collect(), measure.copies);
        let has_lost_one = !measure.gone.is_empty() && self.stores.can_lose_a_disk(measure.copies);
        has_changed || has_lost_one || same_disks != self.stores.capacity
    }

    pub(crate) fn record_measure(&mut self, measure: StoreMeasure) -> Outcome {
        let stores = &mut self.stores;
        stores.disks.remove(&measure.notary);
        stores.disks.extend(measure.disk_bytes.map(|bytes| (measure.notary, bytes)));
        for notary in &measure.gone {
            if stores.can_lose_a_disk(measure.copies) {
                stores.disks.remove(notary);
            }
        }
        stores.capacity = Capacity::of(stores.disks.values().copied().collect(), measure.copies);
        Outcome::Done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spare(disks: &[u64], quorum: u8, input: u64) -> i64 {
        let copies = Copies { quorum, input: quorum, other: 3 };
        Capacity::of(disks.into(), copies).unwrap().spare(Footprint::new(input, 0))
    }

    #[test]
    fn bytes_fit_while_a_quorum_of_stores_has_room() {
        assert_eq!(spare(&[80], 1, 10), 65);
        assert_eq!(spare(&[80; 3], 2, 0), 75);
        assert_eq!(spare(&[80; 3], 2, 112), 0, "each holds two thirds of the input");
        assert_eq!(spare(&[80; 6], 3, 0), 142, "a second sixteenth is left for uneven hashing");
        assert_eq!(spare(&[80, 0, 80], 2, 10), 65, "two stand in for a full one");
        assert_eq!(spare(&[8000, 80, 80], 2, 0), 75, "one large disk is no quorum");
        assert_eq!(spare(&[80], 1, 100), -25);
    }
}
