//! A pack: the small objects of one job and kind, end to end in one file, so that one sync saves many.
//!
//! A record is a marker, a length, a name and the object. It counts only if the object matches the name, so the
//! file needs no index or checksum of its own: a torn tail, a corrupt stretch and a bad sector are all
//! skipped, and cost only the objects that lay there. Bytes that only look like a record cannot forge one.

mod compaction;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, BufWriter, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
};

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::JobId;
use assay_limits::DiskReserve;
use bytes::Bytes;

use crate::{
    Key, Kind,
    folders::{remove_empty_folders, sync_folders},
    object::matches_key,
};

/// Opening a pack reads all of it: for 400,000 objects, 6.6 GB at the very most.
pub(crate) const PACKED_BYTES_MAX: usize = 16 << 10;
pub(crate) const FILE_NAME: &str = "pack";
const MARKER: [u8; 4] = *b"\xF5obj";
const HEADER_BYTES: usize = MARKER.len() + size_of::<u32>() + size_of::<Hash>();
const RECORD_BYTES_MAX: usize = HEADER_BYTES + PACKED_BYTES_MAX;
const SCAN_BYTES: u64 = 256 << 10;
const SECTOR_BYTES: usize = 4096;

/// One pack file, and an index of it in memory. All its methods block. The file is open only during one of them.
pub(crate) struct Pack {
    job: JobId,
    kind: Kind,
    path: PathBuf,
    /// The index. It has only records that are synced.
    spans: BTreeMap<Hash, RecordSpan>,
    /// Records that may be in the file, and that no scan may bring back: they are garbage, or their sync has failed.
    disowned: BTreeSet<Hash>,
    /// A read failed while it was scanned. The fault may pass, so the file is not rewritten from what was seen.
    has_unread: bool,
    /// How many bytes were in no good record when it was scanned.
    skipped_bytes: u64,
}

/// Where an object's bytes lie.
#[derive(Clone, Copy)]
struct RecordSpan {
    offset: u64,
    bytes: u32,
}

impl Pack {
    /// Reads the pack of a job and kind under the volume's `dir`. One that does not exist is empty.
    pub fn read(dir: &Path, job: JobId, kind: Kind) -> io::Result<Self> {
        let path = dir.join(kind.prefix(job).as_ref()).join(FILE_NAME);
        let mut pack = Self {
            job,
            kind,
            path,
            spans: BTreeMap::new(),
            disowned: BTreeSet::new(),
            has_unread: false,
            skipped_bytes: 0,
        };
        match File::open(&pack.path) {
            Ok(file) => pack.scan(file.metadata()?.len(), file),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        Ok(pack)
    }

    /// Like [`read`](Self::read), and syncs what a writer that crashed may have left only in the system's cache.
    pub fn open(dir: &Path, job: JobId, kind: Kind) -> io::Result<Self> {
        let pack = Self::read(dir, job, kind)?;
        if !pack.spans.is_empty() {
            File::options().append(true).open(&pack.path)?.sync_data()?;
            sync_folders(&pack.path)?;
        }
        Ok(pack)
    }

    fn scan(&mut self, length: u64, mut file: impl Read + Seek) {
        let (mut scanner, mut chunk) = (Scanner::new(self.job, self.kind), Vec::new());
        self.skipped_bytes = length;
        for offset in (0..length).step_by(SCAN_BYTES as usize) {
            chunk.resize(SCAN_BYTES.min(length - offset) as usize, 0);
            self.has_unread |= !salvage(&mut file, offset, &mut chunk);
            scanner.feed(&chunk, length - offset <= SCAN_BYTES, |name, object, record_offset| {
                self.spans.insert(name, RecordSpan::of(object, record_offset));
                self.skipped_bytes -= (HEADER_BYTES + object.len()) as u64;
            });
        }
    }

    /// Takes the index of a later scan of the same file. That may lack what has been damaged, and have what could not be read before.
    pub fn update(&mut self, mut later: Self) {
        later.disowned = std::mem::take(&mut self.disowned);
        later.spans.retain(|name, _| !later.disowned.contains(name));
        *self = later;
    }

    pub fn skipped_bytes(&self) -> u64 {
        self.skipped_bytes
    }

    pub fn has_unread(&self) -> bool {
        self.has_unread
    }

    /// The length of the file that is at its path now.
    pub fn file_bytes(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |file| file.len())
    }

    /// Whether good records that are not in the index still take room, as after a compaction that failed or was cut short.
    pub fn has_dead_records(&self) -> bool {
        self.file_bytes()
            > self.skipped_bytes + self.spans.values().map(RecordSpan::record_bytes).sum::<u64>()
    }

    pub fn names(&self) -> impl Iterator<Item = Hash> {
        self.spans.keys().copied()
    }

    pub fn objects(&self) -> impl Iterator<Item = PieceRef> {
        self.spans.iter().map(|(&hash, span)| PieceRef { hash, bytes: span.bytes.into() })
    }

    /// The bytes that now lie where the object was put. The caller checks them.
    pub fn get(&self, name: Hash) -> Option<io::Result<Bytes>> {
        let span = self.spans.get(&name)?;
        Some(File::open(&self.path).and_then(|file| span.read(&file)))
    }

    /// Adds objects with one sync. Those that are here already, and still good, take no more room.
    pub fn add(&mut self, mut objects: BTreeMap<Hash, Bytes>) -> io::Result<()> {
        objects.retain(|&name, _| !self.holds(name));
        // Otherwise a disk that takes writes and fails reads would be given the same objects until it is full.
        let is_doubted = self.has_unread || objects.keys().any(|name| self.spans.contains_key(name));
        if objects.is_empty() {
            return Ok(());
        }
        let file = self.create()?;
        let start = file.metadata()?.len();
        let names = Vec::from_iter(objects.keys().copied());
        let appended = append(&file, start, objects.into_iter().map(Ok)).and_then(|spans| {
            if is_doubted {
                let written = File::open(&self.path)?;
                spans.iter().try_for_each(|(_, span)| span.read(&written).map(drop))?;
            }
            if start == 0 || self.spans.is_empty() {
                sync_folders(&self.path)?;
            }
            Ok(spans)
        });
        // After a failed sync the system may show bytes that it will never write, so they must go.
        let spans = appended.inspect_err(|_| {
            file.set_len(start).ok();
            self.disowned.extend(names);
        })?;
        spans.iter().for_each(|(name, _)| _ = self.disowned.remove(name));
        self.spans.extend(spans);
        Ok(())
    }

    /// Drops all other objects, and any dead records. A crash loses none of those that are kept.
    pub fn retain(&mut self, keep: impl Fn(Hash) -> bool, reserve: &DiskReserve) -> io::Result<()> {
        if self.has_unread {
            self.disown_all_but(keep);
            return Ok(());
        }
        if !self.names().any(&keep) {
            self.spans.clear();
            self.skipped_bytes = 0;
            return self.remove();
        }
        if self.names().all(&keep) && !self.has_dead_records() {
            return Ok(());
        }
        let (old, unfinished) = (File::open(&self.path)?, self.path.with_file_name(format!("{FILE_NAME}#1")));
        let kept = self.spans.iter().filter(|&(&name, _)| keep(name));
        let kept_bytes: u64 = kept.clone().map(|(_, span)| span.record_bytes()).sum();
        let Ok(_claim) = reserve.claim_spare(kept_bytes) else { return self.compact(&keep, || {}) };
        let copied = File::create(&unfinished)
            .and_then(|new| append(&new, 0, kept.map(|(&name, span)| Ok((name, span.read(&old)?)))))
            .and_then(|spans| fs::rename(&unfinished, &self.path).map(|()| spans));
        self.spans = copied.inspect_err(|_| drop(fs::remove_file(&unfinished)))?.into_iter().collect();
        self.skipped_bytes = 0;
        sync_folders(&self.path)
    }

    fn disown_all_but(&mut self, keep: impl Fn(Hash) -> bool) {
        self.disowned.extend(self.spans.keys().filter(|&&name| !keep(name)));
        self.spans.retain(|&name, _| keep(name));
    }

    fn holds(&self, name: Hash) -> bool {
        self.get(name).is_some_and(|read| read.is_ok_and(|object| matches_key(self.key(name), &object)))
    }

    fn key(&self, name: Hash) -> Key {
        self.kind.key(self.job, name)
    }

    fn create(&self) -> io::Result<File> {
        let open = || File::options().append(true).create(true).open(&self.path);
        open().or_else(|_| fs::create_dir_all(self.path.with_file_name("")).and_then(|()| open()))
    }

    fn remove(&self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Ok(()) => remove_empty_folders(&self.path),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

/// Finds the good records in a pack's bytes, as they come.
pub(crate) struct Scanner {
    job: JobId,
    kind: Kind,
    /// The bytes that may yet begin a record, and where they lie in the file.
    window: Vec<u8>,
    window_offset: u64,
}

impl Scanner {
    pub fn new(job: JobId, kind: Kind) -> Self {
        Self { job, kind, window: Vec::new(), window_offset: 0 }
    }

    /// Gives `found` the name, the object and the offset of each record that these next `bytes` settle.
    pub fn feed(&mut self, bytes: &[u8], is_last: bool, mut found: impl FnMut(Hash, &[u8], u64)) {
        self.window.extend_from_slice(bytes);
        let is_good = |&(name, object): &_| matches_key(self.kind.key(self.job, name), object);
        let mut at = 0;
        while at + if is_last { HEADER_BYTES } else { RECORD_BYTES_MAX } <= self.window.len() {
            match parse(&self.window[at..]).filter(is_good) {
                Some((name, object)) => {
                    found(name, object, self.window_offset + at as u64);
                    at += HEADER_BYTES + object.len();
                }
                None => at += 1,
            }
        }
        self.window.drain(..at);
        self.window_offset += at as u64;
    }
}

impl RecordSpan {
    fn of(object: &[u8], record_offset: u64) -> Self {
        Self { offset: record_offset + HEADER_BYTES as u64, bytes: object.len() as u32 }
    }

    fn record_bytes(&self) -> u64 {
        HEADER_BYTES as u64 + u64::from(self.bytes)
    }

    fn read(self, mut file: &File) -> io::Result<Bytes> {
        let mut object = vec![0; self.bytes as usize];
        file.seek(SeekFrom::Start(self.offset))?;
        file.read_exact(&mut object)?;
        Ok(object.into())
    }
}

/// Fills `into` from `offset` on, with zeros for the sectors that cannot be read. Says whether all went well.
fn salvage(file: &mut (impl Read + Seek), offset: u64, into: &mut [u8]) -> bool {
    let mut read =
        |offset, into: &mut [u8]| file.seek(SeekFrom::Start(offset)).and_then(|_| file.read_exact(into));
    let Err(error) = read(offset, into) else { return true };
    tracing::warn!(%error, "part of a pack cannot be read");
    for (offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(into.chunks_mut(SECTOR_BYTES)) {
        read(offset, sector).unwrap_or_else(|_| sector.fill(0));
    }
    false
}

/// Writes records to a file that is `offset` bytes long, and syncs it.
fn append(
    file: &File,
    mut offset: u64,
    objects: impl Iterator<Item = io::Result<(Hash, Bytes)>>,
) -> io::Result<Vec<(Hash, RecordSpan)>> {
    let (mut to, mut spans) = (BufWriter::with_capacity(4 * RECORD_BYTES_MAX, file), Vec::new());
    for object in objects {
        let (name, object) = object?;
        for field in [&MARKER[..], &(object.len() as u32).to_le_bytes(), &name.0, &object] {
            to.write_all(field)?;
        }
        spans.push((name, RecordSpan::of(&object, offset)));
        offset += (HEADER_BYTES + object.len()) as u64;
    }
    to.flush()?;
    file.sync_data()?;
    Ok(spans)
}

fn parse(record: &[u8]) -> Option<(Hash, &[u8])> {
    let (bytes, rest) = record.strip_prefix(&MARKER)?.split_first_chunk()?;
    let (name, rest) = rest.split_first_chunk()?;
    let object = rest.get(..u32::from_le_bytes(*bytes) as usize)?;
    (object.len() <= PACKED_BYTES_MAX).then_some((Hash(*name), object))
}

#[cfg(test)]
mod tests {
    use std::{
        ops::Range,
        sync::atomic::{AtomicBool, Ordering::Relaxed},
    };

    use proptest::{collection::vec, prelude::*, sample::Index};
    use tempfile::TempDir;

    use super::*;
    use crate::{packs::Packs, params::PACK_IDLE_TIMEOUT};

    fn open(dir: &TempDir) -> Pack {
        Pack::open(dir.path(), JobId(1), Kind::Result).unwrap()
    }

    fn add(pack: &mut Pack, object: &[u8]) -> Range<usize> {
        let length = |pack: &Pack| fs::metadata(&pack.path).map_or(0, |file| file.len() as usize);
        let start = length(pack);
        pack.add([(Hash::of(object), Bytes::copy_from_slice(object))].into()).unwrap();
        start..length(pack)
    }

    #[test]
    fn saving_again_takes_no_room_unless_the_copy_is_corrupt() {
        let dir = TempDir::new().unwrap();
        let mut pack = open(&dir);
        let record = add(&mut pack, b"shard");
        assert!(add(&mut pack, b"shard").is_empty());
        fs::write(&pack.path, vec![0; record.len()]).unwrap();
        assert!(!add(&mut pack, b"shard").is_empty());
        assert!(pack.holds(Hash::of(b"shard")) && open(&dir).holds(Hash::of(b"shard")));
    }

    /// A file whose second sector cannot be read.
    struct BadSector(io::Cursor<Vec<u8>>);

    impl Read for BadSector {
        fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
            let start = self.0.position() as usize;
            let is_bad = start < 2 * SECTOR_BYTES && start + into.len() > SECTOR_BYTES;
            if is_bad { Err(io::Error::other("a bad sector")) } else { self.0.read(into) }
        }
    }

    impl Seek for BadSector {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }

    #[test]
    fn a_bad_sector_costs_only_the_objects_in_it() {
        let dir = TempDir::new().unwrap();
        let mut pack = open(&dir);
        let objects = [1, 2, 3].map(|byte| [byte; SECTOR_BYTES - HEADER_BYTES]);
        objects.iter().for_each(|object| _ = add(&mut pack, object));
        let file = fs::read(&pack.path).unwrap();
        pack.spans.clear();
        pack.scan(file.len() as u64, BadSector(io::Cursor::new(file)));
        assert_eq!(objects.map(|object| pack.holds(Hash::of(&object))), [true, false, true]);
        pack.retain(|name| name != Hash::of(&objects[0]), &DiskReserve::default()).unwrap();
        assert!(open(&dir).holds(Hash::of(&objects[1])), "it was lost although the fault has passed");
    }

    #[test]
    fn what_one_scan_could_not_read_comes_back_with_the_next_and_garbage_does_not() {
        let dir = TempDir::new().unwrap();
        let mut pack = open(&dir);
        let objects = [1, 2].map(|byte| [byte; SECTOR_BYTES - HEADER_BYTES]);
        objects.iter().for_each(|object| _ = add(&mut pack, object));
        let (file, [garbage, unread]) =
            (fs::read(&pack.path).unwrap(), objects.map(|object| Hash::of(&object)));
        pack.spans.clear();
        pack.scan(file.len() as u64, BadSector(io::Cursor::new(file)));
        pack.retain(|name| name != garbage, &DiskReserve::default()).unwrap();
        pack.update(open(&dir));
        assert_eq!(Vec::from_iter(pack.names()), [unread]);
        pack.retain(|_| true, &DiskReserve::default()).unwrap();
        assert!(open(&dir).holds(unread));

        // Once it is saved again, it outlasts a scan that misses it.
        add(&mut pack, &objects[0]);
        pack.spans.clear();
        pack.update(open(&dir));
        assert!(pack.holds(garbage));
    }

    #[tokio::test(start_paused = true)]
    async fn a_pack_that_could_not_be_read_is_scanned_again_although_it_is_never_idle() {
        static IS_FAILING: AtomicBool = AtomicBool::new(true);
        let open_pack = |dir: &Path, job, kind| {
            let pack = Pack::open(dir, job, kind)?;
            Ok(if IS_FAILING.load(Relaxed) {
                Pack { spans: BTreeMap::new(), has_unread: true, ..pack }
            } else {
                pack
            })
        };
        let (dir, key) = (TempDir::new().unwrap(), Kind::Result.key(JobId(1), Hash::of(b"shard")));
        add(&mut open(&dir), b"shard");
        let packs =
            Packs::new(dir.path(), open_pack, Default::default(), Default::default(), Default::default());
        assert!(packs.get(key).await.unwrap().is_none());
        IS_FAILING.store(false, Relaxed);
        tokio::time::sleep(PACK_IDLE_TIMEOUT / 2).await;
        assert!(packs.get(key).await.unwrap().is_some());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn a_torn_tail_or_corruption_costs_only_the_objects_that_lay_there(
            sizes in vec(prop_oneof![0..100usize, Just(PACKED_BYTES_MAX - 1)], 1..60),
            torn_at: Index,
            corrupt_at: Index,
            noise in vec(prop_oneof![Just(MARKER), any::<[u8; 4]>(), Just([0; 4])], 0..50),
        ) {
            let dir = TempDir::new().unwrap();
            let mut pack = open(&dir);
            let objects: Vec<_> = (0..).zip(sizes).map(|(at, bytes)| vec![at; bytes + 1]).collect();
            let records: Vec<_> = objects.iter().map(|object| add(&mut pack, object)).collect();

            let whole = fs::read(&pack.path).unwrap();
            let mut harmed = whole[..=torn_at.index(whole.len())].to_vec();
            let corrupt_at = corrupt_at.index(harmed.len());
            harmed[corrupt_at..].iter_mut().zip(noise.as_flattened()).for_each(|(byte, noise)| *byte = *noise);
            fs::write(&pack.path, &harmed).unwrap();
            add(&mut open(&dir), b"after the restart");

            let pack = open(&dir);
            prop_assert!(pack.holds(Hash::of(b"after the restart")) && pack.names().all(|name| pack.holds(name)));
            for (object, record) in objects.iter().zip(records) {
                let is_intact = harmed.get(record.clone()) == Some(&whole[record]);
                prop_assert_eq!(pack.holds(Hash::of(object)), is_intact);
            }
        }
    }
}
