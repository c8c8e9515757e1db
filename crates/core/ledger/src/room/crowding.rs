//! Granted room that is not there, because files lie too unevenly for a quorum of disks to take another.
//!
//! A file's size is known only after its job has its grant, and a margin for the worst case would fail jobs that fit. So the ledger goes
//! by what has happened: a save has failed, and so many disks are full of granted files that it can never succeed. The job then
//! waits like one that has outgrown its claim. What the disks have said holds until any room is given up, or a disk changes.

use assay_commitment::{Hash, NodeId};
use assay_dataflow::JobId;
use assay_protocol::Ask;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{Change, Command, Job, Ledger, Outcome, UnixTime};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Crowding {
    /// What each disk that has refused a write could still take, were all gone that gives way.
    left_bytes: OrdMap<NodeId, u64>,
    /// The jobs that wait for that reason.
    jobs: OrdSet<JobId>,
}

impl Crowding {
    pub fn holds_up(&self, job: JobId) -> bool {
        self.jobs.contains(&job)
    }

    pub fn forget_disks(&mut self) {
        self.left_bytes.clear();
    }

    pub fn forget_job(&mut self, job: JobId) {
        self.jobs.remove(&job);
    }

    /// Whether it is still known that the disks are full.
    pub fn lasts(&self) -> bool {
        !self.left_bytes.is_empty()
    }
}

impl Ledger {
    /// Whether a [`Filled`](Command::Filled) or an [`Unsaved`](Command::Unsaved) would change anything. Notaries repeat them for as
    /// long as a disk is full, and the log may lie on that disk.
    pub fn is_news_of_crowding(&self, command: &Command) -> bool {
        match *command {
            Command::Filled { notary, left_bytes, grants } => self.is_fuller(notary, left_bytes, grants),
            Command::Unsaved { job, bytes, .. } => self.is_crowded_out(job, bytes),
            _ => false,
        }
    }

    pub(crate) fn note_filled(&mut self, notary: NodeId, left_bytes: u64, grants: Hash) -> Outcome {
        if !self.is_fuller(notary, left_bytes, grants) {
            return Outcome::Stale;
        }
        self.added_in_7.crowding.left_bytes.insert(notary, left_bytes);
        Outcome::Done
    }

    pub(crate) fn note_unsaved(
        &mut self,
        id: JobId,
        bytes: u64,
        at: UnixTime,
        changes: &mut Vec<Change>,
    ) -> Outcome {
        if !self.is_crowded_out(id, bytes) {
            return Outcome::Stale;
        }
        self.added_in_7.crowding.jobs.insert(id);
        self.wait_for_disks(id, bytes, at, changes);
        Outcome::Done
    }

    /// Under other `grants` than today's, a notary may have counted files that are about to be deleted.
    fn is_fuller(&self, notary: NodeId, left_bytes: u64, grants: Hash) -> bool {
        self.running_jobs().any(|job| self.may_be_crowded_out(job))
            && self.added_in_7.crowding.left_bytes.get(&notary).is_none_or(|&known| left_bytes < known)
            && grants == Ask::digest_of_grants(&self.grants())
    }

    fn is_crowded_out(&self, id: JobId, bytes: u64) -> bool {
        let left_bytes = &self.added_in_7.crowding.left_bytes;
        let may_take = |notary: &NodeId| left_bytes.get(notary).is_none_or(|&left| left >= bytes);
        self.running_job(id).is_some_and(|job| self.may_be_crowded_out(job))
            && self.measured_notaries().filter(may_take).count() < self.stores.quorum()
    }

    /// Neither a backup nor an outage may fail a job.
    fn may_be_crowded_out(&self, job: &Job) -> bool {
        self.format() >= 7
            && self.backup.is_none()
            && !job.is_open()
            && !job.waits_for_room()
            && job.was_promised_room()
            && !self.have_stores_shrunk(job)
    }
}
