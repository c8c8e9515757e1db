//! Closing the gaps in a pack where it lies, for a disk that has no room for a second one.
//!
//! Records move towards the front, a few at a time. They are first appended and synced, so that each has a whole copy while its old
//! one is overwritten. A scan takes records wherever it finds them, so a crash needs no recovery.

use std::{
    fs::File,
    io::{self, Seek, SeekFrom},
};

use assay_commitment::Hash;

use super::{HEADER_BYTES, Pack, append};

/// The pack grows by at most about this much meanwhile, which it borrows from the disk's reserve.
const BATCH_BYTES: usize = 1 << 20;

impl Pack {
    /// Leaves in the file only what `keep` picks. It calls `synced` wherever a crash would find something new.
    pub(super) fn compact(
        &mut self,
        keep: impl Fn(Hash) -> bool,
        mut synced: impl FnMut(),
    ) -> io::Result<()> {
        let mut file = File::options().read(true).write(true).open(&self.path)?;
        // A backup that was reading the file would miss what moved behind it, so it holds a shared lock.
        file.try_lock()?;
        self.disown_all_but(keep);
        let (length, mut names) = (file.metadata()?.len(), Vec::from_iter(self.names()));
        names.sort_by_key(|name| std::cmp::Reverse(self.spans[name].offset));
        let mut front = 0;
        while !names.is_empty() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while bytes < BATCH_BYTES
                && let Some(name) = names.pop()
            {
                let object = self.spans[&name].read(&file)?;
                bytes += HEADER_BYTES + object.len();
                batch.push((name, object));
            }
            let mut write_at = |offset| {
                file.seek(SeekFrom::Start(offset))?;
                self.spans.extend(append(&file, offset, batch.iter().cloned().map(Ok))?);
                synced();
                io::Result::Ok(())
            };
            if let Err(error) = write_at(length) {
                file.set_len(length).ok();
                return Err(error);
            }
            write_at(front)?;
            file.set_len(length)?;
            front += bytes as u64;
        }
        file.set_len(front)?;
        self.skipped_bytes = 0;
        file.sync_data()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{collections::BTreeSet, path::Path};

    use assay_dataflow::JobId;
    use assay_limits::DiskReserve;
    use bytes::Bytes;

    use super::*;
    use crate::Kind;

    /// A pack of several batches, and two thirds of its names.
    fn pack_in(dir: &Path) -> (Pack, BTreeSet<Hash>) {
        let mut pack = Pack::open(dir, JobId(1), Kind::Input).unwrap();
        let objects = (0..400).map(|at| Bytes::from(vec![at as u8; 40 * at]));
        pack.add(objects.map(|object| (Hash::of(&object), object)).collect()).unwrap();
        let kept = pack.names().filter(|name| name.0[31] % 3 > 0).collect();
        (pack, kept)
    }

    fn on_disk(dir: &Path) -> BTreeSet<Hash> {
        Pack::read(dir, JobId(1), Kind::Input).unwrap().names().collect()
    }

    #[test]
    fn a_pack_shrinks_on_a_full_disk_unless_a_backup_is_reading_it() {
        let dir = tempfile::tempdir().unwrap();
        let (mut pack, kept) = pack_in(dir.path());
        // That file system has no room at all.
        let (full, all) = (DiskReserve::of(Path::new("/proc")), on_disk(dir.path()));
        let backup = File::open(&pack.path).unwrap();
        backup.lock_shared().unwrap();
        pack.retain(|name| kept.contains(&name), &full).unwrap_err();
        assert_eq!(on_disk(dir.path()), all);

        drop(backup);
        pack.retain(|name| kept.contains(&name), &full).unwrap();
        assert_eq!(on_disk(dir.path()), kept);
        assert!(kept.iter().all(|&name| pack.holds(name)));
        assert_eq!(pack.file_bytes(), pack.objects().map(|it| HEADER_BYTES as u64 + it.bytes).sum::<u64>());
    }

    #[test]
    fn what_a_failed_compaction_has_disowned_goes_with_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let (mut pack, kept) = pack_in(dir.path());
        assert!(!pack.has_dead_records());
        // This is all that a compaction has done when its first write fails.
        pack.disown_all_but(|name| kept.contains(&name));
        pack.retain(|_| true, &DiskReserve::of(Path::new("/proc"))).unwrap();
        assert_eq!(on_disk(dir.path()), kept);
        assert!(!pack.has_dead_records());
    }

    #[test]
    fn a_crash_during_a_compaction_loses_nothing_even_if_it_garbles_all_that_was_being_written() {
        let (dir, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let ((mut pack, kept), copy) = (pack_in(dir.path()), pack_in(crashed.path()).0.path);
        let (path, mut steps) = (pack.path.clone(), 0);
        let mut before = std::fs::read(&path).unwrap();
        let crash_in_the_last_step = || {
            let after = std::fs::read(&path).unwrap();
            let garbled = before.iter().zip(&after).map(|(old, new)| if old == new { *old } else { 0 });
            std::fs::write(&copy, Vec::from_iter(garbled)).unwrap();
            assert!(on_disk(crashed.path()).is_superset(&kept));
            (before, steps) = (after, steps + 1);
        };
        pack.compact(|name| kept.contains(&name), crash_in_the_last_step).unwrap();
        assert!(steps >= 4);
    }
}
