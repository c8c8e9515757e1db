//! Fetched pieces that outlive their process, so that a PC which reboots need not fetch a task's inputs again.
//!
//! A task's *index* is a scratch file that lists where its pieces are. Nothing is synced, and a piece is listed before it has
//! arrived. So the next process believes no entry until it has hashed the bytes.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs::{self, OpenOptions},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use assay_commitment::{Extent, PieceRef};
use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use super::{
    ReadingTask,
    budget::{Allocation, ByteBudget},
    own_files::INDEX_SUFFIX,
};

/// An index is its task, and then these. A release that cannot read them fetches the pieces again.
#[derive(Serialize, Deserialize)]
struct Entry {
    name: PieceRef,
    file: String,
    offset: u64,
}

/// One task's index. It is made with its first entry, and deleted when it is dropped.
pub struct InputIndex {
    reader: ReadingTask,
    file: Option<TempPath>,
}

/// A piece that an earlier process listed, and the disk that it takes.
pub type ListedPiece = (PieceRef, Extent, Allocation);

impl InputIndex {
    pub fn new(reader: ReadingTask) -> Self {
        Self { reader, file: None }
    }

    /// Lists pieces that are, or will be, in files of `scratch`.
    pub fn list(&mut self, scratch: &Path, pieces: &[(PieceRef, Extent)]) -> io::Result<()> {
        let mut bytes = Vec::new();
        let file = match &self.file {
            Some(file) => file,
            None => {
                bytes = postcard::to_stdvec(&self.reader).map_err(io::Error::other)?;
                let file = tempfile::Builder::new().suffix(INDEX_SUFFIX).tempfile_in(scratch)?;
                self.file.insert(file.into_temp_path())
            }
        };
        for &(name, ref at) in pieces {
            let file = (*at.file).as_ref().file_name().unwrap_or_default().to_string_lossy().into_owned();
            bytes = postcard::to_extend(&Entry { name, file, offset: at.offset }, bytes)
                .map_err(io::Error::other)?;
        }
        OpenOptions::new().append(true).open(file)?.write_all(&bytes)
    }
}

/// Takes over the indexes among the files that an earlier process left, with their pieces, and deletes the rest of them.
pub fn recover(paths: Vec<PathBuf>, disk: &ByteBudget) -> Vec<(ReadingTask, InputIndex, Vec<ListedPiece>)> {
    let (indexes, others): (Vec<_>, Vec<_>) =
        (paths.into_iter().filter_map(|path| TempPath::try_from_path(path).ok()))
            .partition(|path| path.to_string_lossy().ends_with(INDEX_SUFFIX));
    let named = |path: TempPath| Some((path.file_name()?.to_owned(), Arc::new(path)));
    let files: HashMap<OsString, _> = others.into_iter().filter_map(named).collect();
    let read = |path: TempPath| {
        let bytes = fs::read(&path).ok()?;
        let (reader, mut rest) = postcard::take_from_bytes::<ReadingTask>(&bytes).ok()?;
        let mut pieces = Vec::new();
        while let Ok((Entry { name, file, offset }, later)) = postcard::take_from_bytes(rest) {
            rest = later;
            let is_there = |file: &&Arc<TempPath>| {
                file.metadata().is_ok_and(|it| it.len().saturating_sub(offset) >= name.bytes)
            };
            if let Some(file) = files.get(&OsString::from(file)).filter(is_there) {
                pieces.push((name, Extent::at(file.clone(), offset), disk.allocate_unchecked(name.bytes)));
            }
        }
        // What follows a torn entry could not be read.
        OpenOptions::new().write(true).open(&path).ok()?.set_len((bytes.len() - rest.len()) as u64).ok()?;
        Some((reader, InputIndex { reader, file: Some(path) }, pieces))
    };
    indexes.into_iter().filter_map(read).collect()
}

#[cfg(test)]
mod tests {
    use assay_commitment::Piece;
    use assay_dataflow::{JobId, TaskId};

    use super::*;
    use crate::{Limits, output_store::OutputStore};

    const READER: ReadingTask = (JobId(1), TaskId::new(1, 7));

    /// Pieces of one chunk each, which travel as their bare bytes.
    fn pieces() -> Vec<Piece> {
        (0..20).map(|byte| Piece::from_bytes(vec![byte; 1000])).collect()
    }

    /// A worker fetches the pieces, of which half fit in its memory, and is killed.
    fn fetch_and_crash(dir: &Path, limits: &Limits) {
        let store = OutputStore::open(dir, limits).unwrap();
        store.input_memory.set_limit(10_000);
        let cache = store.input_cache(Some(READER));
        for piece in pieces() {
            assert!(cache.expect(piece.name()).feed(&store, &mut &piece.to_bytes().unwrap()[..]).unwrap());
        }
        cache.save_from_memory(&store).unwrap();
        tempfile::NamedTempFile::new_in(store.scratch()).unwrap().keep().unwrap();
        std::mem::forget((store, cache));
    }

    fn found_after_restart(store: &OutputStore) -> usize {
        assert!(store.holdings().is_empty());
        let cache = store.input_cache(Some(READER));
        cache.verify_recovered();
        let is_whole = |piece: &&Piece| {
            cache.get(piece.name()).is_some_and(|it| it.to_bytes().unwrap() == piece.to_bytes().unwrap())
        };
        pieces().iter().filter(is_whole).count()
    }

    #[test]
    fn fetched_pieces_outlive_a_crash_but_for_those_that_were_damaged() {
        let (dir, limits) = (tempfile::tempdir().unwrap(), Limits::worker());
        fetch_and_crash(dir.path(), &limits);
        let store = OutputStore::open(dir.path(), &limits).unwrap();
        assert_eq!((found_after_restart(&store), store.usage().1), (20, 20_000));
        let files: Vec<_> = fs::read_dir(store.scratch()).unwrap().map(|it| it.unwrap().path()).collect();
        std::mem::forget(store);

        assert_eq!(files.len(), 3, "{files:?}");
        for path in files {
            let mut bytes = fs::read(&path).unwrap();
            if path.to_string_lossy().ends_with(INDEX_SUFFIX) {
                bytes.extend([0xff; 9]);
            } else {
                bytes[0] ^= 1;
            }
            fs::write(path, bytes).unwrap();
        }
        let store = OutputStore::open(dir.path(), &limits).unwrap();
        assert_eq!((found_after_restart(&store), store.usage().1), (18, 18_000));
    }

    #[test]
    fn saved_pieces_give_way_to_other_writes_and_do_not_stay_unclaimed() {
        let (dir, limits) =
            (tempfile::tempdir().unwrap(), Limits { disk_bytes: 100_000, ..Limits::worker() });
        fetch_and_crash(dir.path(), &limits);
        let store = OutputStore::open(dir.path(), &limits).unwrap();
        store.drop_unclaimed_inputs();
        assert_eq!((fs::read_dir(store.scratch()).unwrap().count(), store.usage().1), (0, 0));

        let (cache, piece) = (store.input_cache(Some(READER)), &pieces()[0]);
        cache.expect(piece.name()).feed(&store, &mut &piece.to_bytes().unwrap()[..]).unwrap();
        cache.save_from_memory(&store).unwrap();
        assert_eq!(store.usage().1, 1000);
        assert!(store.allocate_disk(100_000).is_ok() && cache.get(piece.name()).is_some());
    }
}
