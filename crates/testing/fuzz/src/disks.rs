//! Files that we wrote ourselves, read back from a disk that has changed them.

use std::{fs, sync::LazyLock};

use assay_commitment::Hash;
use assay_raft::fuzzing::{self as raft, Recovered};
use assay_runner::fuzzing as runner;
use assay_store::fuzzing as store;

use crate::{Edit, FuzzTarget, TempFolder, decode_each, encode};

const OBJECTS: [&[u8]; 3] = [b"one object", b"", &[7; 200]];

/// A notary's file of small objects. Every object that is read must match its name, and damage to one record must not
/// hide another.
pub const STORE_PACK: FuzzTarget = FuzzTarget {
    name: "store-pack",
    seeds: || vec![PACK_RECORDS.concat()],
    run: |pack| {
        let found = store::read_pack(TempFolder::new().path(), pack);
        assert!(found.iter().all(|(name, object)| Hash::of(object) == *name), "a damaged object is served");
        for (object, record) in OBJECTS.iter().zip(&*PACK_RECORDS) {
            let is_intact = pack.windows(record.len()).any(|window| window == record);
            assert_eq!(found.contains_key(&Hash::of(object)), is_intact, "an intact object is lost");
        }
        found.len() == OBJECTS.len()
    },
};

static PACK_RECORDS: LazyLock<[Vec<u8>; 3]> =
    LazyLock::new(|| OBJECTS.map(|object| store::write_pack(TempFolder::new().path(), object)));

/// A worker's file of task outputs. A piece table that was never written must not be read, since the worker would sign
/// a false root for it.
pub const WORKER_OUTPUTS: FuzzTarget = FuzzTarget {
    name: "worker-outputs",
    seeds: || vec![OBJECTS.map(runner::output_record).concat()],
    run: |file| {
        let tables = runner::scan_outputs(&TempFolder::new().write("outputs", file));
        let was_written = |name| OBJECTS.map(Hash::of).contains(&name);
        assert!(
            tables.iter().all(|table| matches!(table.0[..], [piece] if was_written(piece.hash))),
            "a false table"
        );
        tables.len() == OBJECTS.len()
    },
};

/// A coordinator's Raft log and snapshot. The input is edits to either. The member must recover a state that it once
/// committed, or find that its files are damaged, so that it can catch up from the others.
pub const RAFT_FOLDER: FuzzTarget = FuzzTarget {
    name: "raft-folder",
    seeds: || vec![[false, true].into_iter().zip(Edit::harmless()).flat_map(|edit| encode(&edit)).collect()],
    run: |input| {
        let (honest, commits) = &*RAFT_FILES;
        let mut files = honest.clone();
        decode_each::<(bool, Edit)>(input)
            .for_each(|(which, edit)| edit.apply(&mut files[usize::from(which)]));
        let folder = TempFolder::new();
        raft::FILE_NAMES.iter().zip(&files).for_each(|(name, bytes)| _ = folder.write(name, bytes));
        let recovered =
            raft::recover(folder.path()).expect("damage is not recognised, so the member cannot start");
        assert!(
            recovered.as_ref().is_none_or(|state| commits.contains(state)),
            "a state that never was: {recovered:?}"
        );
        recovered.as_ref() == commits.last()
    },
};

/// The two files of an honest member, and its state after each commit.
static RAFT_FILES: LazyLock<([Vec<u8>; 2], Vec<Recovered>)> = LazyLock::new(|| {
    let folder = TempFolder::new();
    let commits = raft::write_history(folder.path());
    (raft::FILE_NAMES.map(|name| fs::read(folder.path().join(name)).unwrap()), commits)
});
