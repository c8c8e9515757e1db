//! The notaries' store, with a finite capacity: which notary has a copy of what, and which writes it refuses.
//!
//! Copies are placed by the real rendezvous hashing. A notary that is down or full is passed over for the next in rank.

use std::collections::BTreeMap;

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_protocol::{
    Report,
    placement::{INPUT_COPIES_MIN, score},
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
}

struct StoredObject {
    bytes: u64,
    holders: Vec<NodeIndex>,
}

impl Sim {
    /// From now on, what notaries store takes room on their disks.
    pub fn limit_store(&mut self) {
        self.store = Some(SimStore::default());
    }

    /// Saves an object, and says whether a quorum of notaries took it.
    pub(crate) fn save(&mut self, job: JobId, kind: ObjectKind, name: PieceRef) -> bool {
        let Some(store) = &mut self.store else { return true };
        let key = (job, kind, name.hash);
        let mut holders = store.objects.remove(&key).map_or_else(Vec::new, |object| object.holders);
        let mut ranked = self.notaries.clone();
        ranked.sort_by_key(|&notary| score(self.nodes[notary].id, name.hash));
        for notary in ranked {
            let needed =
                if kind == ObjectKind::Input { self.needed_for_part(notary, name.bytes) } else { name.bytes };
            let lacks_copy = holders.len() < self.copies(kind) && !holders.contains(&notary);
            let node = &mut self.nodes[notary];
            if lacks_copy && node.is_up && node.has_room_for(needed) && node.claim_disk(name.bytes) {
                holders.push(notary);
            } else if lacks_copy {
                self.report(notary, Report::StoreFull { job, bytes: name.bytes });
            }
        }
        let is_saved = holders.len() >= self.quorum();
        let object = StoredObject { bytes: name.bytes, holders };
        self.store.as_mut().expect("it was just there").objects.insert(key, object);
        is_saved
    }

    fn copies(&self, kind: ObjectKind) -> usize {
        if kind == ObjectKind::Input && self.notaries.len() < 5 { INPUT_COPIES_MIN } else { COPIES }
    }

    fn quorum(&self) -> usize {
        self.copies(ObjectKind::Input).min(self.notaries.len() / 2 + 1)
    }

    /// How much must be free on a notary for it to take a part: the store's three ratios.
    fn needed_for_part(&self, notary: NodeIndex, bytes: u64) -> u64 {
        let mut all = bytes;
        let mut open = bytes;
        for (&(job, kind, _), object) in self.store.iter().flat_map(|store| &store.objects) {
            if kind == ObjectKind::Input && object.holders.contains(&notary) {
                all += object.bytes;
                open += if self.ledger().job(job).is_none() { object.bytes } else { 0 };
            }
        }
        let pipelines = self.ledger().running_jobs().filter(|job| job.pipeline.stage(0).budget.is_some());
        let due: u64 = pipelines.map(|job| self.jobs[&job.id].model.result_bytes()).sum();
        bytes + all / 4 + (2 * due).min(3 * open)
    }

    /// Deletes all that is stored for a job or an upload.
    pub(crate) fn delete_stored(&mut self, job: JobId) {
        let Some(store) = &mut self.store else { return };
        for (_, object) in store.objects.extract_if(.., |key, _| key.0 == job) {
            object.holders.into_iter().for_each(|notary| self.nodes[notary].disk.release(object.bytes));
        }
    }

    pub(crate) fn lose_copies(&mut self, notary: NodeIndex) {
        for object in self.store.iter_mut().flat_map(|store| store.objects.values_mut()) {
            object.holders.retain(|&holder| holder != notary);
        }
    }

    /// Makes the copies that are missing, as far as there is room.
    pub(crate) fn repair_store(&mut self) {
        let objects = self.store.iter().flat_map(|store| &store.objects);
        let objects: Vec<_> = objects.map(|(&key, object)| (key, object.bytes)).collect();
        for ((job, kind, hash), bytes) in objects {
            self.save(job, kind, PieceRef { hash, bytes });
        }
    }
}
