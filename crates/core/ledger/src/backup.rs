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
    /// The coordinators that have yet to copy their ledgers. It only shrinks, so no ledger is copied after a store was saved.
    pub ledgers_due: BTreeSet<NodeId>,
    /// The notaries whose stores have yet to be saved.
    pub stores_due: BTreeSet<NodeId>,
}

impl Ledger {
    /// The backup that is under way.
    pub fn backup(&self) -> Option<&Backup> {
        self.tables().backup.as_ref()
    }

    /// It replaces any other, whose ledgers would lack the jobs that were acknowledged since.
    pub(crate) fn begin_backup(&mut self, backup: Backup) -> Outcome {
        if self.backup().is_none_or(|open| open.id != backup.id) {
            self.tables_mut().backup = Some(backup);
        }
        Outcome::Done
    }

    pub(crate) fn note_backed_up(&mut self, id: u64, node: NodeId) -> Outcome {
        let Some(backup) = self.tables_mut().backup.as_mut().filter(|backup| backup.id == id) else {
            return Outcome::Stale;
        };
        backup.ledgers_due.remove(&node);
        backup.stores_due.remove(&node);
        Outcome::Done
    }

    pub(crate) fn end_backup(&mut self, id: u64) -> Outcome {
        self.tables_mut().backup.take_if(|backup| backup.id == id);
        Outcome::Done
    }
}
