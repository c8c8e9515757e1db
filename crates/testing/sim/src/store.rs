//! The notaries' store, with a finite capacity: which notary has a copy of what, and which writes it refuses.
//!
//! Copies are placed by the real rendezvous hashing. A notary that is down or full is passed over for the next in rank. The store
//! shares each notary's disk with its scratch space.

use std::collections::{BTreeMap, BTreeSet};

use assay_commitment::{Hash, NodeId, PieceRef};
use assay_dataflow::JobId;
use assay_ledger::{Command, RoomWait, StoreMeasure};
use assay_protocol::{
    Copies, Needed, Report,
    placement::{INPUT_COPIES_MIN, score, spread_over_sites},
};

use crate::{NodeIndex, Sim};

const COPIES: usize = 3;

/// What a stored object is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ObjectKind {
    Input,
    Table,
    Result,
}

/// Every stored object. A grid without one has room for everything.
#[derive(Default)]
pub(crate) struct SimStore {
    objects: BTreeMap<(JobId, ObjectKind, Hash), StoredObject>,
    /// The notaries whose disks the ledger has stopped counting.
    written_off: BTreeSet<NodeIndex>,
}

struct StoredObject {
    bytes: u64,
    holders: Vec<NodeIndex>,
}

impl Sim {
    /// From now on, what notaries store takes room on their disks, and the ledger grants no more than those hold.
    pub fn limit_store(&mut self) {
        self.store = Some(SimStore::default());
        self.notaries.clone().into_iter().for_each(|notary| self.measure(notary));
    }

    /// A notary tells the ledger the size of its disk.
    pub(crate) fn measure(&mut self, who: NodeIndex) {
        if let Some(store) = self.store.as_mut().filter(|_| self.nodes[who].is_notary) {
            store.written_off.remove(&who);
            self.log_measure(who, Vec::new());
        }
    }

    /// The ledger stops counting the disk of a notary that is down.
    pub(crate) fn write_off(&mut self, notary: NodeIndex) {
        self.store.as_mut().expect("the store has a limit").written_off.insert(notary);
        let witness = self.notaries.iter().find(|&&other| other != notary).expect("there is another");
        self.log_measure(*witness, vec![self.nodes[notary].id]);
    }

    fn log_measure(&mut self, notary: NodeIndex, gone: Vec<NodeId>) {
        let disk_bytes = Some(self.nodes[notary].machine.disk_bytes);
        let input = self.copies(ObjectKind::Input) as u8;
        let copies = Copies { quorum: self.quorum() as u8, input, other: COPIES as u8 };
        let measure = StoreMeasure { notary: self.nodes[notary].id, disk_bytes, copies, gone };
        self.leader.append(Command::Measured(measure));
    }

    /// Saves an object that has its grant, and says whether a quorum of notaries took it.
    pub(crate) fn save(&mut self, job: JobId, kind: ObjectKind, name: PieceRef) -> bool {
        self.collect_garbage();
        let Some(store) = &mut self.store else { return true };
        let key = (job, kind, name.hash);
        let mut holders = store.objects.remove(&key).map_or_else(Vec::new, |object| object.holders);
        for notary in self.notaries_for(name.hash) {
            let lacks_copy = holders.len() < self.copies(kind) && !holders.contains(&notary);
            let node = &mut self.nodes[notary];
            if lacks_copy && node.is_up && node.claim_disk(name.bytes) {
                holders.push(notary);
            } else if lacks_copy {
                self.report(notary, Report::StoreFull { job, bytes: name.bytes });
            }
        }
        let is_saved = holders.len() >= self.quorum();
        let is_outage = self.notaries.iter().any(|&notary| !self.nodes[notary].is_up);
        assert!(
            is_saved || is_outage || self.would_fit(name.bytes, &holders),
            "a granted write does not fit the stores"
        );
        let object = StoredObject { bytes: name.bytes, holders };
        self.store.as_mut().expect("it was just there").objects.insert(key, object);
        is_saved
    }

    /// Every notary, the object's owners first.
    pub(crate) fn notaries_for(&self, name: Hash) -> Vec<NodeIndex> {
        let mut ranked = self.notaries.clone();
        ranked.sort_by_key(|&notary| score(self.nodes[notary].id, name));
        spread_over_sites(&mut ranked, |&notary| self.site_of(notary));
        ranked
    }

    pub(crate) fn copies(&self, kind: ObjectKind) -> usize {
        if kind == ObjectKind::Input && self.notaries.len() < 5 { INPUT_COPIES_MIN } else { COPIES }
    }

    fn quorum(&self) -> usize {
        self.copies(ObjectKind::Input).min(self.notaries.len() / 2 + 1)
    }

    /// Whether a quorum would have taken an object, had their scratch space been empty.
    fn would_fit(&self, bytes: u64, holders: &[NodeIndex]) -> bool {
        let has_room = |notary: &NodeIndex| {
            let objects = self.store.iter().flat_map(|store| store.objects.values());
            let stored: u64 = objects.filter(|it| it.holders.contains(notary)).map(|it| it.bytes).sum();
            stored + bytes <= self.nodes[*notary].machine.disk_bytes
        };
        self.notaries.iter().filter(|it| holders.contains(it) || has_room(it)).count() >= self.quorum()
    }

    /// Deletes what the ledger no longer needs.
    fn collect_garbage(&mut self) {
        let Some(store) = &mut self.store else { return };
        let needed: BTreeMap<_, _> = self.leader.ledger.stored_jobs().collect();
        let is_needed = |job, kind| match needed.get(&job) {
            Some(Needed::Everything) => true,
            Some(Needed::Input { .. }) if kind == ObjectKind::Input => true,
            Some(other) => kind == ObjectKind::Result && other.listing().is_some(),
            None => false,
        };
        for (_, object) in store.objects.extract_if(.., |&(job, kind, _), _| !is_needed(job, kind)) {
            object.holders.into_iter().for_each(|notary| self.nodes[notary].disk.release(object.bytes));
        }
    }

    /// Whether some notary has each part of a job's input.
    pub fn has_input(&self, job: JobId) -> bool {
        let is_held = |part| {
            let key = (job, ObjectKind::Input, self.part_name(job, part).hash);
            self.store.iter().filter_map(|store| store.objects.get(&key)).any(|it| !it.holders.is_empty())
        };
        (0..self.jobs[&job].model.parts).all(is_held)
    }

    /// Panics unless the grants fit the stores, nothing is stored without one, and some acknowledged job can finish.
    pub(crate) fn check_room(&mut self) {
        self.collect_garbage();
        let Some(store) = &self.store else { return };
        let room = self.ledger().room();
        let stored: u64 = store.objects.values().map(|object| object.bytes).sum();
        assert!(stored <= room.kept_bytes + room.granted_bytes, "{stored} bytes are stored, with {room:?}");
        // A lost disk is an outage, in which jobs may only wait.
        if store.written_off.is_empty() {
            assert!(room.free_bytes.is_some_and(|free| free >= 0), "the grants do not fit: {room:?}");
            let acknowledged = self.ledger().running_jobs().filter(|job| !job.is_open());
            let waits: Vec<Option<RoomWait>> = acknowledged.map(|job| self.ledger().room_wait(job)).collect();
            assert!(waits.is_empty() || waits.contains(&None), "every job waits for room: {waits:?}");
        }
    }

    pub(crate) fn lose_copies(&mut self, notary: NodeIndex) {
        for object in self.store.iter_mut().flat_map(|store| store.objects.values_mut()) {
            object.holders.retain(|&holder| holder != notary);
        }
    }

    /// Gives each object's owners the copies that they lack, as far as they have room, and relieves their stand-ins.
    pub(crate) fn repair_store(&mut self) {
        let Some(mut store) = self.store.take() else { return };
        for (&(_, kind, name), object) in &mut store.objects {
            let owners: Vec<_> = self.notaries_for(name).into_iter().take(self.copies(kind)).collect();
            for &owner in &owners {
                let node = &mut self.nodes[owner];
                if node.is_up && !object.holders.contains(&owner) && node.claim_disk(object.bytes) {
                    object.holders.push(owner);
                }
            }
            if owners.iter().all(|owner| object.holders.contains(owner)) {
                for stand_in in object.holders.extract_if(.., |holder| !owners.contains(holder)) {
                    self.nodes[stand_in].disk.release(object.bytes);
                }
            }
        }
        self.store = Some(store);
    }
}
