//! Holding the bytes that go into a backup's file against what its ledgers need.
//!
//! An object counts only if the very bytes that were written match its name. Nothing here asks who owns it, or who else has it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read},
    path::Path,
};

use assay_dataflow::JobId;
use assay_protocol::{BackupContents, Need};
use bytes::Bytes;
use tokio::runtime::Handle;

use crate::{
    Error, Key, Kind, Store,
    garbage::files_of_result,
    object::Verifier,
    pack::{self, Scanner},
};

/// Works out the [`BackupContents`] of a store's folder while it is copied. Its methods block.
pub struct BackupAudit {
    /// It only reads listings, which may be on other notaries.
    store: Store,
    needs: BTreeMap<JobId, Vec<Need>>,
    contents: BackupContents,
    /// The good objects of the job whose folder is being copied.
    saved: BTreeSet<Key>,
}

impl BackupAudit {
    /// For a copy of this `store`'s folder.
    pub fn new(store: Store, needs: BTreeSet<Need>) -> Self {
        let (contents, mut by_job) = (BackupContents::lacking(&needs), BTreeMap::<_, Vec<_>>::new());
        needs.into_iter().for_each(|need| by_job.entry(need.job).or_default().push(need));
        Self { store, needs: by_job, contents, saved: BTreeSet::new() }
    }

    /// Lets `write` read a `file`, whose `path` is relative to the store's folder, and notes the good objects in what it has read.
    pub fn copy(
        &mut self,
        path: &Path,
        file: impl Read,
        write: impl FnOnce(&mut dyn Read) -> io::Result<()>,
    ) -> io::Result<()> {
        let path = Vec::from_iter(path.iter().map(|name| name.to_string_lossy())).join("/");
        if let Some(key) = Key::from_path(&path) {
            let mut check = Verifier::new(key);
            write(&mut Tee(file, |bytes: &[u8]| check.update(bytes)))?;
            self.saved.extend(check.passes().then_some(key));
        } else if let Some((job, kind)) = path.strip_suffix(pack::FILE_NAME).and_then(Kind::of_folder) {
            let mut scanner = Scanner::new(job, kind);
            let mut found = |name, _: &[u8], _| _ = self.saved.insert(kind.key(job, name));
            write(&mut Tee(file, |bytes: &[u8]| scanner.feed(bytes, false, &mut found)))?;
            scanner.feed(&[], true, found);
        } else {
            write(&mut { file })?;
        }
        Ok(())
    }

    /// Call it after each folder. Only one job's names are kept in memory.
    pub fn end_folder(&mut self, path: &Path) -> Result<(), Error> {
        let Some(job) = path.to_str().and_then(|name| name.parse().ok()) else { return Ok(()) };
        let saved = std::mem::take(&mut self.saved);
        for need in self.needs.remove(&job).unwrap_or_default() {
            match Handle::current().block_on(objects_of(&need, |key| self.store.load(key))) {
                Ok(keys) => self.contents.note(&need, keys.iter().map(|key| saved.contains(key))),
                // No notary has the listing, so the backup lacks it.
                Err(Error::Missing(_) | Error::Corrupt(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// What the copy has.
    pub fn contents(self) -> BackupContents {
        self.contents
    }
}

/// Shows a function all that is read.
struct Tee<R, F>(R, F);

impl<R: Read, F: FnMut(&[u8])> Read for Tee<R, F> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.0.read(into)?;
        self.1(&into[..bytes]);
        Ok(bytes)
    }
}

/// The objects that a `need` stands for. `load` reads a listing.
pub(crate) async fn objects_of<F: Future<Output = Result<Bytes, Error>>>(
    &Need { job, ref parts, listing }: &Need,
    load: impl Fn(Key) -> F,
) -> Result<BTreeSet<Key>, Error> {
    let mut keys = BTreeSet::from_iter(parts.iter().map(|part| Kind::Input.key(job, part.hash)));
    if let Some(listing) = listing {
        let bytes = load(Kind::Result.key(job, listing.hash)).await?;
        keys.extend(files_of_result(job, listing, &bytes)?.into_keys());
    }
    Ok(keys)
}
