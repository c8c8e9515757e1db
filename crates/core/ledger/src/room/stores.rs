//! How much the notaries' stores hold together.
//!
//! Each notary measures its disk, and the ledger keeps the figure until it is well out of date. So a fall in the ledger means that a
//! disk was lost, or that another program has filled it.

use std::collections::BTreeMap;

use assay_commitment::NodeId;
use assay_protocol::{Copies, DISK_BLOCK_BYTES};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Footprint;
use crate::{Command, Ledger, Outcome};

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

/// What each measured notary's settings say about copies.
pub(crate) type Placements = OrdMap<NodeId, Placement>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Placement {
    copies: Copies,
    facts: DiskFacts,
}

/// What format 6 adds to a [`StoreMeasure`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskFacts {
    /// The first notary of its site.
    pub site: NodeId,
    /// What the disk would hold without any other program's files.
    pub empty_bytes: u64,
}

/// A disk, and how many share its site's part of the copies.
#[derive(Clone, Copy)]
struct Disk {
    bytes: u64,
    site_size: u64,
}

/// What decides whether some bytes fit.
///
/// Others stand in for a notary that is full, and a save fails once fewer than a quorum have room. So all but the last few stores
/// count in full, and those count for what they hold by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Capacity {
    /// The size of the smallest store among the largest quorum.
    level: u64,
    /// What all stores hold when a save first fails.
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
    fn of(mut disks: Vec<Disk>, copies: Copies) -> Option<Self> {
        disks.sort_by_key(|disk| std::cmp::Reverse(disk.bytes));
        let within = |count: u8| usize::from(count).min(disks.len()).max(1) as u8;
        let copies = Copies {
            quorum: within(copies.quorum),
            input: within(copies.input),
            other: within(copies.other),
        };
        let disk = disks.get(usize::from(copies.quorum) - 1)?.bytes;
        let store = |disk: u64| disk - scratch_bytes(disk);
        // Where hashing chooses among the disks it fills them unevenly, and the last room may be on fewer than a quorum.
        let is_hashed = disks.len() > usize::from(copies.other);
        let usable = |disk: u64| if is_hashed { store(store(disk)) } else { store(disk) };
        // How slowly a disk fills lies between two ends: all alike, or every site alike.
        let held = |slowness: fn(&Disk) -> u64| {
            let mut full_at = Vec::from_iter(disks.iter().map(|it| it.bytes.saturating_mul(slowness(it))));
            full_at.sort();
            let end = full_at[disks.len() - usize::from(copies.quorum)];
            disks.iter().map(|it| usable(it.bytes.min(end / slowness(it)))).fold(0, u64::saturating_add)
        };
        let all = held(|_| 1).min(held(|disk| disk.site_size));
        Some(Self { level: store(disk), all, scratch_bytes: scratch_bytes(disk), copies })
    }

    /// How many more bytes of results fit beside `used`. Below zero, that many are lacking.
    pub(super) fn spare(self, used: Footprint) -> i64 {
        self.spare_with(used, Footprint::default())
    }

    /// `hashed` is the part of the results that may lie unevenly.
    fn spare_with(self, used: Footprint, hashed: Footprint) -> i64 {
        let [input, other] = [used.input, used.other].map(i128::from);
        let whole_on_a_quorum = i128::from(self.level) - input - other;
        let with_copies = input * i128::from(self.copies.input) + other * i128::from(self.copies.other);
        let spread = (i128::from(self.all) - with_copies - self.lag(used, hashed))
            .div_euclid(self.copies.other.into());
        whole_on_a_quorum.max(spread).clamp((-i64::MAX).into(), i64::MAX.into()) as i64
    }

    /// By how much hashing may leave the last stores short of their share, beyond what the scratch makes up for.
    fn lag(self, used: Footprint, hashed: Footprint) -> i128 {
        // A store's standard deviation is at most half of this root, so the margin is four and a half of them.
        let root = used.unevenness.saturating_add(hashed.unevenness).isqrt();
        let beyond = |each: u64, slack: u64| {
            i128::from(each) * i128::from(self.copies.quorum - 1)
                - i128::from(slack) * i128::from(self.copies.other)
        };
        // So rare a case may take all the scratch. That a store gets none of a few objects is common, and may take only half.
        let rare = beyond(root * DISK_BLOCK_BYTES / 4 * 9, self.scratch_bytes);
        rare.min(beyond(used.input.saturating_add(hashed.other), self.scratch_bytes / 2)).max(0)
    }
}

impl Stores {
    /// Notaries' settings differ while they are being changed, and then the most copies count.
    fn capacity_with(&self, placements: &Placements, copies: Copies) -> Option<Capacity> {
        let copies = placements.values().fold(copies, |most, Placement { copies, .. }| Copies {
            quorum: most.quorum.max(copies.quorum),
            input: most.input.max(copies.input),
            other: most.other.max(copies.other),
        });
        let site = |notary: &NodeId| placements.get(notary).map_or(*notary, |it| it.facts.site);
        let mut sizes = BTreeMap::<NodeId, u64>::new();
        self.disks.keys().for_each(|notary| *sizes.entry(site(notary)).or_default() += 1);
        let disks = self.disks.iter().map(|(notary, &bytes)| Disk { bytes, site_size: sizes[&site(notary)] });
        Capacity::of(disks.collect(), copies)
    }

    /// `None` if there is no limit, as in a bucket.
    pub fn capacity(&self) -> Option<Capacity> {
        self.capacity
    }

    /// How many disks must take an object. It is 0 if there is no limit.
    pub fn quorum(&self) -> usize {
        self.capacity.map_or(0, |capacity| capacity.copies.quorum.into())
    }

    pub fn copies_of_results(&self) -> u64 {
        self.capacity.map_or(1, |capacity| capacity.copies.other.into())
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

    /// How many more bytes of results fit beside `used`. Below zero, that many are lacking.
    pub(super) fn spare(&self, capacity: Capacity, used: Footprint) -> i64 {
        capacity.spare(if self.format() >= 6 { used } else { Footprint { unevenness: 0, ..used } })
    }

    /// Like [`spare`](Self::spare), for those who have yet to be admitted.
    pub(super) fn spare_at_door(&self, capacity: Capacity, used: Footprint) -> i64 {
        if self.format() >= 6 && self.stores.disks.len() > usize::from(capacity.copies.other) {
            capacity.spare_with(used, self.added.large_outputs.total())
        } else {
            self.spare(capacity, used)
        }
    }

    /// What the stores would hold without any other program's files. It is `None` before format 6.
    pub(super) fn capacity_if_empty(&self) -> Option<Capacity> {
        let placements = &self.added.placements;
        let disks = placements.iter().map(|(&notary, it)| (notary, it.facts.empty_bytes)).collect();
        Stores { disks, capacity: None }.capacity_with(placements, self.stores.capacity?.copies)
    }

    /// The command that logs this measure, if that is worth it.
    pub fn news_of(&self, measure: StoreMeasure, facts: Option<DiskFacts>) -> Option<Command> {
        let Some(facts) = facts.filter(|_| self.format() >= 6 && measure.disk_bytes.is_some()) else {
            return self.is_news(&measure).then_some(Command::Measured(measure));
        };
        let known = self.added.placements.get(&measure.notary).map(|it| (it.copies, it.facts.site));
        (known != Some((measure.copies, facts.site)) || self.is_news(&measure))
            .then_some(Command::MeasuredAt(Box::new(measure), facts))
    }

    /// Whether this measure is worth logging. A disk that drifts by less than half its scratch still holds all that was granted.
    pub fn is_news(&self, measure: &StoreMeasure) -> bool {
        let has_changed = match (self.stores.disks.get(&measure.notary), measure.disk_bytes) {
            (Some(&known), Some(now)) => {
                known.abs_diff(now) > scratch_bytes(known) / if now < known { 2 } else { 8 }
            }
            (known, now) => known.is_some() != now.is_some(),
        };
        let same_disks = self.stores.capacity_with(&self.added.placements, measure.copies);
        let has_lost_one = !measure.gone.is_empty() && self.stores.can_lose_a_disk(measure.copies);
        has_changed || has_lost_one || same_disks != self.stores.capacity
    }

    pub(crate) fn record_measure(&mut self, measure: StoreMeasure, facts: Option<DiskFacts>) -> Outcome {
        self.added_in_7.crowding.forget_disks();
        let stores = &mut self.stores;
        stores.disks.remove(&measure.notary);
        stores.disks.extend(measure.disk_bytes.map(|bytes| (measure.notary, bytes)));
        for notary in &measure.gone {
            if stores.can_lose_a_disk(measure.copies) {
                stores.disks.remove(notary);
            }
        }
        let placements = &mut self.added.placements;
        placements.extend(facts.map(|facts| (measure.notary, Placement { copies: measure.copies, facts })));
        for notary in
            measure.gone.iter().chain([&measure.notary]).filter(|it| !stores.disks.contains_key(*it))
        {
            placements.remove(notary);
        }
        stores.capacity = stores.capacity_with(placements, measure.copies);
        Outcome::Done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spare(disks: &[u64], quorum: u8, input: u64) -> i64 {
        let copies = Copies { quorum, input: quorum, other: 3 };
        let disks = disks.iter().map(|&bytes| Disk { bytes, site_size: 1 });
        Capacity::of(disks.collect(), copies).unwrap().spare(Footprint::new(input, 0))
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
