//! Backups that are a consistent cut, though the hosts are saved hours apart and the grid goes on working.
//!
//! A ledger relies only on objects that were stored before it. So every coordinator first sets a copy of its ledger aside, and
//! only then are the stores saved. Nothing is deleted from them meanwhile. Each store's backup then holds all of its share of
//! what any of those ledgers names.

use std::collections::BTreeSet;

use assay_commitment::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Ledger, Outcome};

/// A backup that is under way. While there is one, notaries delete nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// Tells it from every other.
    pub id: u64,
    /// The revision of the settings that named the nodes below.
    pub revision: u64,
    /// The coordinators that have copied their ledgers.
    pub ledgers_copied: BTreeSet<NodeId>,
    /// The coordinators that have yet to. Once empty it stays so, so that no ledger is copied after a store was saved.
    pub ledgers_due: BTreeSet<NodeId>,
    /// The notaries whose stores have yet to be saved.
    pub stores_due: BTreeSet<NodeId>,
}

impl Ledger {
    /// The backup that is under way.
    pub fn backup(&self) -> Option<&Backup> {
        self.backup.as_ref()
    }

    /// It replaces any other, whose ledgers would lack the jobs that were acknowledged since.
    pub(crate) fn begin_backup(&mut self, backup: Backup) -> Outcome {
        if self.backup().is_none_or(|open| open.id != backup.id) {
            self.backup = Some(backup);
            self.hold_just_freed();
        }
        Outcome::Done
    }

    /// The coordinator that began the backup may have had old settings. So the newest that any of them has say who must be saved.
    pub(crate) fn note_ledger_copied(&mut self, coordinator: NodeId, in_its_view: Backup) -> Outcome {
        let Some(backup) = self.backup.as_mut().filter(|backup| backup.id == in_its_view.id) else {
            return Outcome::Stale;
        };
        if backup.ledgers_due.contains(&coordinator) {
            let mut copied = std::mem::take(&mut backup.ledgers_copied);
            copied.insert(coordinator);
            if in_its_view.revision > backup.revision {
                *backup = in_its_view;
            }
            backup.ledgers_due.retain(|due| !copied.contains(due));
            backup.ledgers_copied = copied;
        }
        Outcome::Done
    }

    pub(crate) fn note_backed_up(&mut self, id: u64, node: NodeId) -> Outcome {
        let Some(backup) = self.backup.as_mut().filter(|backup| backup.id == id) else {
            return Outcome::Stale;
        };
        backup.stores_due.remove(&node);
        Outcome::Done
    }

    pub(crate) fn end_backup(&mut self, id: u64) -> Outcome {
        if self.backup.take_if(|backup| backup.id == id).is_some() {
            self.release_held();
        }
        Outcome::Done
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;

    use super::*;
    use crate::Command;

    fn node(number: u8) -> NodeId {
        SecretKey::from_bytes([number; 32]).id()
    }

    fn nodes(numbers: &[u8]) -> BTreeSet<NodeId> {
        numbers.iter().copied().map(node).collect()
    }

    #[test]
    fn a_backup_that_old_settings_began_waits_for_the_hosts_of_the_newest() {
        let view = |revision, coordinators, notaries| Backup {
            id: 7,
            revision,
            ledgers_copied: BTreeSet::new(),
            ledgers_due: nodes(coordinators),
            stores_due: nodes(notaries),
        };
        let (old, new) = (view(1, &[1, 2, 3], &[11, 12]), view(2, &[1, 2, 3, 4], &[12, 13]));
        let mut ledger = Ledger::default();
        ledger.begin_backup(old.clone());
        let mut report = |number, view: &Backup| {
            let command =
                Command::LedgerCopied { coordinator: node(number), in_its_view: Box::new(view.clone()) };
            ledger.apply(command, &mut Vec::new());
            ledger.backup().map(|backup| (backup.ledgers_due.clone(), backup.stores_due.clone())).unwrap()
        };
        report(1, &old);
        report(2, &new);
        assert_eq!(report(3, &old), (nodes(&[4]), nodes(&[12, 13])));
        assert_eq!(report(4, &new), (nodes(&[]), nodes(&[12, 13])));
        assert_eq!(report(1, &view(3, &[1, 5], &[14])), (nodes(&[]), nodes(&[12, 13])));
    }
}
