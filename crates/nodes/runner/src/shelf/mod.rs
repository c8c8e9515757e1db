//! What a runner holds: outputs, which it serves until their job is over, and pieces that it has fetched.
//!
//! Every output is written to disk, so that it can be offered again after a restart, and stays in memory too
//! while there is room. Memory and disk both have a budget. Outputs are never evicted, since others rely on
//! them: when the disk's budget is spent, the attempt that wanted more is given up.

mod budget;
mod draft;
mod output;
mod prefetched;
mod record;
mod stash;

use std::{
    collections::{HashMap, VecDeque},
    fs::{self, File, OpenOptions},
    io::{self, BufRead, BufWriter, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use assay_commitment::{Hash, Piece, PieceRef, PieceTable};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::Holding;

use self::{
    budget::{Budget, Lease},
    prefetched::Prefetched,
    record::{Label, ShelfFile},
};
pub use self::{
    draft::Draft,
    output::{Output, Rack},
    stash::Stash,
};
use crate::Limits;

/// Smaller outputs share a file. Nearly all of a job's 400,000 do, and creating a file costs more than they.
const LOGGED_BYTES_MAX: u64 = 256 << 10;
const WRITE_BYTES: usize = 256 << 10;
/// A runner has far fewer tasks than this whose inputs may yet change.
const STASHES_MAX: usize = 256;

type Reader = (JobId, TaskId);

pub struct Shelf {
    dir: PathBuf,
    scratch: PathBuf,
    files: AtomicU64,
    racks: Mutex<HashMap<JobId, Arc<Rack>>>,
    /// Oldest first.
    stashes: Mutex<VecDeque<(Reader, Arc<Stash>)>>,
    prefetched: Mutex<Vec<Prefetched>>,
    disk: Budget,
    output_memory: Budget,
    stash_memory: Budget,
    sink_bytes: AtomicU64,
}

impl Shelf {
    pub fn open(dir: &Path, limits: &Limits) -> io::Result<Self> {
        let shelf = Self {
            dir: dir.join("shelf"),
            scratch: dir.join("scratch"),
            files: AtomicU64::new(0),
            racks: Mutex::default(),
            stashes: Mutex::default(),
            prefetched: Mutex::default(),
            disk: Budget::new(limits.disk_bytes),
            output_memory: Budget::new(limits.cache_bytes()),
            stash_memory: Budget::new(limits.cache_bytes()),
            sink_bytes: limits.sink_bytes().into(),
        };
        let _ = fs::remove_dir_all(&shelf.scratch);
        fs::create_dir_all(&shelf.scratch)?;
        fs::create_dir_all(&shelf.dir)?;
        let paths = fs::read_dir(&shelf.dir)?.map(|entry| entry.map(|entry| entry.path()));
        let numbered = |path: PathBuf| Some((path.file_stem()?.to_str()?.parse::<u64>().ok()?, path));
        let mut files: Vec<_> =
            paths.collect::<io::Result<Vec<_>>>()?.into_iter().filter_map(numbered).collect();
        files.sort();
        for (number, path) in files {
            shelf.files.store(number.saturating_add(1), Relaxed);
            shelf.adopt(path);
        }
        Ok(shelf)
    }

    pub fn set_limits(&self, limits: &Limits) {
        self.disk.set_limit(limits.disk_bytes);
        self.output_memory.set_limit(limits.cache_bytes());
        self.stash_memory.set_limit(limits.cache_bytes());
        self.sink_bytes.store(limits.sink_bytes(), Relaxed);
    }

    fn sink_bytes(&self) -> u64 {
        self.sink_bytes.load(Relaxed)
    }

    fn adopt(&self, path: PathBuf) {
        let records = record::scan(&path).unwrap_or_default();
        let bytes = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        let file = ShelfFile::new(path, self.disk.assume(bytes));
        match records.first() {
            None => file.condemn(),
            Some((label, _)) if file.is_log() => {
                self.rack(label.job).logs.lock().unwrap().all.push(file.clone())
            }
            Some(_) => {}
        }
        for (label, offset) in records {
            self.rack(label.job).insert(Output::new(label, file.clone(), offset, Vec::new(), None));
        }
    }

    pub fn scratch(&self) -> &Path {
        &self.scratch
    }

    pub fn rack(&self, job: JobId) -> Arc<Rack> {
        self.racks.lock().unwrap().entry(job).or_insert_with(|| Arc::new(Rack::new(job))).clone()
    }

    pub fn get(&self, job: JobId, task: TaskId) -> Option<Arc<Output>> {
        self.racks.lock().unwrap().get(&job)?.get(task)
    }

    /// Returns whether that was still the task's output.
    pub fn discard(&self, output: &Arc<Output>) -> bool {
        self.racks.lock().unwrap().get(&output.job()).is_some_and(|rack| rack.remove(output))
    }

    pub fn forget(&self, job: JobId) {
        let rack =
            self.racks.lock().unwrap().remove(&job).inspect(|rack| rack.forgotten.store(true, Relaxed));
        let mut stashes = self.stashes.lock().unwrap();
        let (over, rest): (VecDeque<_>, _) = stashes.drain(..).partition(|((of, _), _)| *of == job);
        *stashes = rest;
        self.drop_prefetches(|prefetched| prefetched.job == job);
        // Deleting gigabytes takes longer than a beat.
        tokio::task::spawn_blocking(move || drop((rack, over)));
    }

    /// Lists the outputs. A job with none would never be forgotten by name, so it is let go here.
    pub fn holdings(&self) -> Vec<Holding> {
        let mut racks = self.racks.lock().unwrap();
        racks.retain(|_, rack| Arc::strong_count(rack) > 1 || !rack.outputs.lock().unwrap().is_empty());
        self.stashes.lock().unwrap().retain(|((job, _), _)| racks.contains_key(job));
        let mut holdings = Vec::new();
        for (&job, rack) in racks.iter() {
            let outputs = rack.outputs.lock().unwrap();
            holdings.extend(outputs.iter().map(|(&task, output)| Holding { job, task, root: output.root() }));
        }
        holdings
    }

    /// How many outputs there are, and the bytes of disk in use.
    pub fn usage(&self) -> (u64, u64) {
        let outputs =
            self.racks.lock().unwrap().values().map(|rack| rack.outputs.lock().unwrap().len()).sum::<usize>();
        (outputs as u64, self.disk.used())
    }

    /// A place for fetched pieces. With a reader named, it is kept for that task's next attempt.
    pub fn stash(&self, reader: Option<Reader>) -> Arc<Stash> {
        let Some(reader) = reader else { return Arc::default() };
        let mut stashes = self.stashes.lock().unwrap();
        let kept = stashes.iter().position(|(of, _)| *of == reader).and_then(|at| stashes.remove(at));
        let (_, stash) = kept.unwrap_or((reader, Arc::default()));
        if stashes.len() == STASHES_MAX {
            stashes.pop_front();
        }
        stashes.push_back((reader, stash.clone()));
        stash
    }

    /// A piece that was fetched for this task, if it is still kept.
    pub fn stashed(&self, reader: Reader, name: PieceRef) -> Option<Piece> {
        self.stashes.lock().unwrap().iter().find(|(of, _)| *of == reader)?.1.get(name)
    }

    /// The most that it keeps on disk.
    pub fn disk_bytes_max(&self) -> u64 {
        self.disk.limit()
    }

    /// Makes room if need be, at the expense of the oldest stashes that no attempt is using.
    fn lease(&self, budget: &Budget, bytes: u64) -> Option<Lease> {
        while bytes <= budget.limit() {
            if let Some(lease) = budget.lease(bytes) {
                return Some(lease);
            }
            let mut stashes = self.stashes.lock().unwrap();
            let idle = stashes.iter().position(|(_, stash)| Arc::strong_count(stash) == 1)?;
            let evicted = stashes.remove(idle);
            drop(stashes);
            drop(evicted);
        }
        None
    }

    pub fn lease_disk(&self, bytes: u64) -> io::Result<Lease> {
        let mut lease = self.lease(&self.disk, bytes);
        while lease.is_none() && bytes <= self.disk.limit() && self.evict_prefetched() {
            lease = self.lease(&self.disk, bytes);
        }
        lease.ok_or_else(|| {
            let why = format!("{bytes} more bytes would pass the disk limit of {}", self.disk.limit());
            io::Error::new(io::ErrorKind::StorageFull, why)
        })
    }

    /// Holds these pieces as a task's output. Blocks.
    pub fn put(
        &self,
        rack: &Rack,
        task: TaskId,
        made_from: Option<Hash>,
        pieces: Vec<Piece>,
    ) -> io::Result<Arc<Output>> {
        self.put_without_last(0, rack, task, made_from, pieces)
    }

    /// Like [`put`](Self::put), but of the last `omitted` pieces it keeps only the names. Asking for one of those is
    /// like finding it damaged: the output is given up, so that the task is run again if it is needed whole.
    pub fn put_without_last(
        &self,
        omitted: usize,
        rack: &Rack,
        task: TaskId,
        made_from: Option<Hash>,
        mut pieces: Vec<Piece>,
    ) -> io::Result<Arc<Output>> {
        let table = Arc::new(PieceTable(pieces.iter().map(Piece::name).collect()));
        let suffices = |held: &Arc<Output>| *held.table() == table && held.omitted() <= omitted;
        if let Some(held) = rack.get(task).filter(|held| made_from.is_none() && suffices(held)) {
            return Ok(held);
        }
        let label = Label { job: rack.job, task, made_from, table, omitted, layout: None };
        pieces.truncate(label.held().len());
        let (file, offset) =
            self.write(rack, &label, |to| pieces.iter().try_for_each(|piece| copy(piece, to)))?;
        let memory = self.output_memory.lease(label.held_bytes());
        Ok(rack.insert(Output::new(label, file, offset, pieces, memory)))
    }

    /// Writes a record, and returns where its pieces begin.
    fn write(
        &self,
        rack: &Rack,
        label: &Label,
        pieces: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<(Arc<ShelfFile>, u64)> {
        let mut record = label.encode();
        let (label_bytes, piece_bytes) = (record.len() as u64, label.held_bytes());
        let lease = self.lease_disk(label_bytes.saturating_add(piece_bytes))?;
        if piece_bytes <= LOGGED_BYTES_MAX {
            pieces(&mut record)?;
            let (log, start) = self.append(rack, &record)?;
            log.lease.lock().unwrap().absorb(lease);
            return Ok((log, start + label_bytes));
        }
        let file = self.new_file("out", lease);
        let written = File::create(&*file).and_then(|to| {
            let mut to = BufWriter::with_capacity(WRITE_BYTES, to);
            to.write_all(&record).and_then(|()| pieces(&mut to)).and_then(|()| to.flush())
        });
        written.inspect_err(|_| file.condemn())?;
        Ok((file, label_bytes))
    }

    fn append(&self, rack: &Rack, record: &[u8]) -> io::Result<(Arc<ShelfFile>, u64)> {
        let mut logs = rack.logs.lock().unwrap();
        let (log, start) =
            logs.open.clone().unwrap_or_else(|| (self.new_file("log", self.disk.assume(0)), 0));
        if logs.open.is_none() {
            logs.all.push(log.clone());
            logs.open = Some((log.clone(), 0));
        }
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(&*log)?;
        file.seek(SeekFrom::Start(start))?;
        file.write_all(record)?;
        logs.open = Some((log.clone(), start + record.len() as u64));
        Ok((log, start))
    }

    fn new_file(&self, extension: &str, lease: Lease) -> Arc<ShelfFile> {
        ShelfFile::new(self.dir.join(format!("{}.{extension}", self.files.fetch_add(1, Relaxed))), lease)
    }
}

fn copy(piece: &Piece, to: &mut dyn Write) -> io::Result<()> {
    let mut reader = piece.reader();
    loop {
        let bytes = reader.fill_buf()?;
        if bytes.is_empty() {
            return Ok(());
        }
        to.write_all(bytes)?;
        let copied = bytes.len();
        reader.consume(copied);
    }
}

/// Reads a piece through, to learn whether it has rotted.
pub fn check(piece: &Piece) -> io::Result<()> {
    copy(piece, &mut io::sink())
}
