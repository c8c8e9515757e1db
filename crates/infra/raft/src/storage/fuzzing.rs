//! What `assay-fuzz` needs of this crate's private code: a member's folder, without the member.

use std::{io, path::Path};

use openraft::EntryPayload;

use super::{
    LOG_NAME,
    disk::{Disk, LogContents, Write},
    is_damage,
    snapshots::{self, Snapshots, read_machine},
};
use crate::types::{EncodedBatch, Entry, LogId, SnapshotMeta, Vote, encode, genesis};

/// The files in a member's folder.
pub const FILE_NAMES: [&str; 2] = [LOG_NAME, snapshots::NAME];
const MACHINE: &str = "the state in the snapshot";

/// All that a member finds in its folder, encoded.
#[derive(Debug, PartialEq, Eq)]
pub struct Recovered(Vec<u8>);

impl Recovered {
    fn new(LogContents { vote, purged, entries, whole, .. }: &LogContents, machine: &str) -> Self {
        Self(encode(&(vote, purged, entries, whole, machine)).into())
    }
}

/// Fills an empty folder with a snapshot and a few commits. Returns the state at first, and after each commit.
pub fn write_history(dir: &Path) -> Vec<Recovered> {
    let id = |index| LogId::new_term_index(1, index);
    let entry = |index| Entry {
        log_id: id(index),
        payload: EntryPayload::Normal(EncodedBatch(vec![vec![index as u8; 900].into()])),
    };
    let meta = SnapshotMeta { last_log_id: Some(id(2)), ..Default::default() };
    Snapshots::new(dir, Default::default()).save(&meta, &MACHINE, &Default::default()).unwrap();
    let commits = [
        vec![],
        vec![Write::Vote(Vote::new_committed(0, 0)), Write::Append(vec![genesis(3)]), Write::Whole],
        vec![Write::Vote(Vote::new_committed(1, 2)), Write::Append((1..9).map(entry).collect())],
        vec![Write::Purge(id(2))],
    ];
    let mut disk = Disk::open(&dir.join(LOG_NAME)).unwrap();
    let commit = |writes: Vec<Write>| {
        disk.write(&writes).unwrap();
        Recovered::new(&disk.load().unwrap(), MACHINE)
    };
    commits.map(commit).into()
}

/// Reads a folder as a member does when it starts. `None` means that the member would set its files aside as damaged,
/// and catch up afresh. After an error it would not start at all.
pub fn recover(dir: &Path) -> io::Result<Option<Recovered>> {
    let read = || {
        let contents = Disk::open(&dir.join(LOG_NAME))?.load()?;
        let snapshot = Snapshots::new(dir, Default::default()).current()?.ok_or(io::ErrorKind::NotFound)?;
        Ok(Recovered::new(&contents, &read_machine::<String>(snapshot.snapshot)?.0))
    };
    match read() {
        Err(error) if is_damage(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The state in the snapshot of a member's folder.
pub fn snapshot_in<M: serde::de::DeserializeOwned>(dir: &Path) -> io::Result<M> {
    Ok(read_machine(std::fs::File::open(dir.join(snapshots::NAME))?)?.0)
}
