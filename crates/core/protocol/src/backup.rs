//! What a backup's ledgers need of the store, and which of it each host's file has.
//!
//! A result has up to 400,000 files, whose names only its listing has. So a host tells them apart by their places in the sorted
//! list, with one bit each, and a coordinator can add the hosts up without knowing any name, or who should hold what.

use std::collections::{BTreeMap, BTreeSet};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use serde::{Deserialize, Serialize};

use crate::StorageState;

/// What one ledger cannot do without, of one job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Need {
    /// The job.
    pub job: JobId,
    /// Its [own input](StorageState::own_input).
    pub parts: Vec<PieceRef>,
    /// Its result's listing, which names the other files.
    pub listing: Option<PieceRef>,
}

impl Need {
    /// `None` if the job needs nothing that cannot be made or sent again.
    pub fn of(job: JobId, state: &StorageState) -> Option<Self> {
        let (parts, listing) = (state.own_input(), state.needed().listing());
        (!parts.is_empty() || listing.is_some()).then_some(Self { job, parts, listing })
    }
}

/// Which of the needed objects one host's file has, with the right bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BackupContents {
    /// Whether the store is in a bucket, which the operator has said is copied elsewhere.
    pub leaves_bucket_out: bool,
    /// For each need, a bit for each object that is *not* in the file. `None` if no object is.
    lacking: BTreeMap<(JobId, Hash), Option<Vec<u8>>>,
}

impl BackupContents {
    /// Those of a file that has nothing of these `needs` yet.
    pub fn lacking<'a>(needs: impl IntoIterator<Item = &'a Need>) -> Self {
        Self { leaves_bucket_out: false, lacking: needs.into_iter().map(|it| (name(it), None)).collect() }
    }

    /// Records for each object of a `need`, in the order of their keys, whether the file has it.
    pub fn note(&mut self, need: &Need, are_saved: impl IntoIterator<Item = bool>) {
        let mut bits = Vec::new();
        for (at, _) in are_saved.into_iter().enumerate().filter(|(_, is_saved)| !is_saved) {
            bits.resize(at / 8 + 1, 0);
            bits[at / 8] |= 1 << (at % 8);
        }
        self.lacking.insert(name(need), Some(bits));
    }

    /// Records that the file has every object of every need.
    pub fn note_all(&mut self) {
        self.lacking.values_mut().for_each(|bits| *bits = Some(Vec::new()));
    }

    /// What this file and an `other` have between them.
    pub fn union(mut self, other: Self) -> Self {
        for (need, theirs) in other.lacking {
            let ours = self.lacking.entry(need).or_default();
            *ours = match (ours.take(), theirs) {
                (Some(ours), Some(theirs)) => Some(ours.iter().zip(theirs).map(|(a, b)| a & b).collect()),
                (ours, theirs) => ours.or(theirs),
            };
        }
        self.leaves_bucket_out &= other.leaves_bucket_out;
        self
    }

    /// The jobs of which some object is not there.
    pub fn jobs_lacking(&self) -> BTreeSet<JobId> {
        let is_whole = |bits: &Option<Vec<u8>>| bits.as_ref().is_some_and(|it| it.iter().all(|&it| it == 0));
        self.lacking.iter().filter(|(_, bits)| !is_whole(bits)).map(|(&(job, _), _)| job).collect()
    }
}

fn name(need: &Need) -> (JobId, Hash) {
    (need.job, Hash::of_value("assay backup need", need))
}

#[test]
fn files_are_complete_together_only_if_each_object_of_each_need_is_in_one_of_them() {
    let need = |job, part: &[u8]| Need { job: JobId(job), parts: vec![PieceRef::of(part)], listing: None };
    let (first, by_another_ledger) = (need(1, b"a"), need(1, b"b"));
    let file = |has: fn(usize) -> bool| {
        let mut contents = BackupContents::lacking([&first]);
        contents.note(&first, (0..20).map(has));
        contents
    };
    let is_complete = |contents: BackupContents| contents.jobs_lacking().is_empty();
    let halves = || file(|at| at < 9).union(file(|at| at >= 9));
    assert!(is_complete(halves()) && is_complete(BackupContents::lacking([&first]).union(halves())));
    assert!(!is_complete(file(|at| at < 9).union(file(|at| at > 9))));
    assert!(!is_complete(file(|at| at < 19).union(BackupContents::lacking([&first]))));
    assert!(!is_complete(halves().union(BackupContents::lacking([&by_another_ledger]))));
}
