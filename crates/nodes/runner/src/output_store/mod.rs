//! What a runner holds: outputs, which it serves until their job is over, and pieces that it has fetched.
//!
//! Every output is written to disk, so that it can be offered again after a restart, and stays in memory too
//! while there is room. Memory and disk both have a budget. Outputs are never evicted, since others rely on
//! them: when the disk's budget is spent, the attempt that wanted more is given up.

pub(crate) mod budget;
mod input_cache;
mod leftovers;
mod output;
mod own_files;
mod prefetched;
pub(crate) mod record;
mod saved_inputs;
mod writer;

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    fs::{self, File, OpenOptions},
    io::{self, BufRead, BufWriter, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use assay_commitment::{Piece, PieceRef, PieceTable, Root};
use assay_dataflow::{JobId, TaskId};
use assay_limits::DiskReserve;
use assay_protocol::{Holding, PieceRange};

pub(crate) use self::output::NotKept;
use self::{
    budget::{Allocation, ByteBudget},
    leftovers::Leftovers,
    prefetched::Prefetched,
    record::{RecordFile, RecordHeader},
    saved_inputs::InputIndex,
};
pub use self::{
    input_cache::{Arrival, InputCache},
    output::{HeldOutput, JobOutputs},
    own_files::{check_job_folders, delete_job_data},
    writer::OutputWriter,
};
use crate::{Limits, error::StepError, programs::ProgramCache};

/// Outputs up to this size are appended to a log that their job shares. Nearly all of a job's 400,000 are so small, and
/// creating a file would cost more than writing one.
const LOGGED_BYTES_MAX: u64 = 256 << 10;
/// A notary must be able to give an output's room to the store at once, so it logs next to nothing.
const NOTARY_LOGGED_BYTES_MAX: u64 = 256;
/// A log is deleted only when none of its outputs is left, so it takes about one part in this many of the disk at most.
const LOG_DISK_ONE_IN: u64 = 256;
const WRITE_BYTES: usize = 256 << 10;
/// A runner has far fewer tasks than this whose inputs may yet change.
const INPUT_CACHES_MAX: usize = 256;

/// The task for which inputs are cached.
type ReadingTask = (JobId, TaskId);

/// A runner's outputs and cached inputs, within its budgets of memory and disk.
pub struct OutputStore {
    dir: PathBuf,
    scratch: PathBuf,
    /// The number of the next file.
    files: AtomicU64,
    leftovers: Leftovers,
    jobs: Mutex<HashMap<JobId, Arc<JobOutputs>>>,
    /// Oldest first.
    input_caches: Mutex<VecDeque<(ReadingTask, Arc<InputCache>)>>,
    prefetched: Mutex<Vec<Prefetched>>,
    programs: Option<Arc<ProgramCache>>,
    disk: ByteBudget,
    reserve: DiskReserve,
    logged_bytes_max: u64,
    /// Whether the pieces that are fetched for a task outlive the process.
    saves_inputs: bool,
    output_memory: ByteBudget,
    input_memory: ByteBudget,
    /// For where the pieces of outputs are.
    index_memory: ByteBudget,
    sink_bytes: AtomicU64,
}

impl OutputStore {
    /// Opens the store in `dir`, with whatever outputs and inputs an earlier process left there.
    pub fn open(dir: &Path, limits: &Limits) -> io::Result<Self> {
        let output_store = Self {
            // The name is part of the released format of a worker's folder.
            dir: dir.join("shelf"),
            scratch: dir.join("scratch"),
            files: AtomicU64::new(0),
            leftovers: Leftovers::default(),
            jobs: Mutex::default(),
            input_caches: Mutex::default(),
            prefetched: Mutex::default(),
            programs: None,
            disk: ByteBudget::new(limits.disk_bytes),
            reserve: DiskReserve::default(),
            logged_bytes_max: LOGGED_BYTES_MAX,
            saves_inputs: true,
            output_memory: ByteBudget::new(limits.cache_bytes()),
            input_memory: ByteBudget::new(limits.cache_bytes()),
            index_memory: ByteBudget::new(limits.cache_bytes()),
            sink_bytes: limits.sink_bytes().into(),
        };
        let left = own_files::in_scratch(&output_store.scratch)?;
        for (reader, index, pieces) in saved_inputs::recover(left, &output_store.disk) {
            let input_cache = Arc::new(InputCache::saved_in(index, pieces));
            output_store.input_caches.lock().unwrap().push_back((reader, input_cache));
        }
        for (number, path) in own_files::on_shelf(&output_store.dir)? {
            output_store.files.store(number.saturating_add(1), Relaxed);
            match record::may_be_ours(&path) {
                Ok(true) => output_store.adopt(path),
                _ => output_store.leftovers.add(path),
            }
        }
        Ok(output_store)
    }

    /// Makes it leave this reserve free.
    pub fn keeping(self, reserve: DiskReserve) -> Self {
        Self { reserve, ..self }
    }

    /// Makes it keep its outputs so that each can be deleted by itself, if they share the disk with a store.
    pub fn beside_store(self, has_store: bool) -> Self {
        let logged_bytes_max = if has_store { NOTARY_LOGGED_BYTES_MAX } else { LOGGED_BYTES_MAX };
        Self { logged_bytes_max, saves_inputs: !has_store, ..self }
    }

    /// Makes it unload these programs when they are idle, and their attachments' room is needed.
    pub fn evicting(self, programs: Arc<ProgramCache>) -> Self {
        Self { programs: Some(programs), ..self }
    }

    pub fn set_limits(&self, limits: &Limits) {
        self.disk.set_limit(limits.disk_bytes);
        self.output_memory.set_limit(limits.cache_bytes());
        self.input_memory.set_limit(limits.cache_bytes());
        self.index_memory.set_limit(limits.cache_bytes());
        self.sink_bytes.store(limits.sink_bytes(), Relaxed);
    }

    fn sink_bytes(&self) -> u64 {
        self.sink_bytes.load(Relaxed)
    }

    /// Takes in the outputs of a file that an earlier process wrote.
    fn adopt(&self, path: PathBuf) {
        let records = record::scan(&path).into_iter().flatten();
        let bytes = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        let file = RecordFile::new(path, self.disk.allocate_unchecked(bytes), self.leftovers.clone());
        for (header, offset) in records {
            self.job_outputs(header.job).insert(HeldOutput::new(
                header,
                file.clone(),
                offset,
                Vec::new(),
                None,
                &self.index_memory,
            ));
        }
    }

    pub fn scratch(&self) -> &Path {
        &self.scratch
    }

    pub fn job_outputs(&self, job: JobId) -> Arc<JobOutputs> {
        self.jobs.lock().unwrap().entry(job).or_insert_with(|| Arc::new(JobOutputs::new(job))).clone()
    }

    pub fn get(&self, job: JobId, task: TaskId) -> Option<Arc<HeldOutput>> {
        self.jobs.lock().unwrap().get(&job)?.get(task)
    }

    /// Deletes an output. Returns whether it was still its task's current one.
    pub fn discard(&self, output: &Arc<HeldOutput>) -> bool {
        self.jobs.lock().unwrap().get(&output.job()).is_some_and(|job_outputs| job_outputs.remove(output))
    }

    /// Deletes all that is held for a job.
    pub fn forget(&self, job: JobId) {
        let job_outputs = self
            .jobs
            .lock()
            .unwrap()
            .remove(&job)
            .inspect(|job_outputs| job_outputs.forgotten.store(true, Relaxed));
        let mut input_caches = self.input_caches.lock().unwrap();
        let (over, rest): (VecDeque<_>, _) = input_caches.drain(..).partition(|((of, _), _)| *of == job);
        *input_caches = rest;
        self.drop_prefetches(|prefetched| prefetched.job == job);
        // Deleting gigabytes takes longer than a heartbeat.
        let leftovers = self.leftovers.clone();
        tokio::task::spawn_blocking(move || {
            drop((job_outputs, over));
            leftovers.sweep();
        });
    }

    /// Lists the outputs, for an inventory. Jobs with none are dropped here: they are not in the inventory, so no
    /// coordinator would ever tell us to forget them.
    pub fn holdings(&self) -> Vec<Holding> {
        let mut jobs = self.jobs.lock().unwrap();
        jobs.retain(|_, job_outputs| {
            Arc::strong_count(job_outputs) > 1 || !job_outputs.outputs.lock().unwrap().is_empty()
        });
        self.input_caches
            .lock()
            .unwrap()
            .retain(|((job, _), it)| jobs.contains_key(job) || it.is_unclaimed() || it.is_on_disk());
        let mut holdings = Vec::new();
        for (&job, job_outputs) in jobs.iter() {
            let outputs = job_outputs.outputs.lock().unwrap();
            holdings.extend(outputs.iter().map(|(&task, output)| Holding {
                job,
                task,
                root: output.root(),
                kept: output.kept(),
            }));
        }
        holdings
    }

    /// How many outputs there are, and the bytes of disk in use.
    pub fn usage(&self) -> (u64, u64) {
        let outputs = self
            .jobs
            .lock()
            .unwrap()
            .values()
            .map(|job_outputs| job_outputs.outputs.lock().unwrap().len())
            .sum::<usize>();
        (outputs as u64, self.disk.used())
    }

    /// A place for fetched pieces. With a reader named, it is kept for that task's next attempt.
    pub fn input_cache(&self, reader: Option<ReadingTask>) -> Arc<InputCache> {
        let Some(reader) = reader else { return Arc::default() };
        let mut input_caches = self.input_caches.lock().unwrap();
        let kept =
            input_caches.iter().position(|(of, _)| *of == reader).and_then(|at| input_caches.remove(at));
        let input_cache = match kept {
            Some((_, input_cache)) => {
                if Arc::strong_count(&input_cache) == 1 {
                    input_cache.return_borrowed();
                }
                input_cache
            }
            None if self.saves_inputs => Arc::new(InputCache::saved_in(InputIndex::new(reader), Vec::new())),
            None => Arc::default(),
        };
        if input_caches.len() >= INPUT_CACHES_MAX {
            let oldest = input_caches.iter().position(|(_, it)| !it.is_on_disk());
            input_caches.remove(oldest.unwrap_or(0));
        }
        input_caches.push_back((reader, input_cache.clone()));
        input_cache
    }

    /// For an inventory, the jobs whose inputs an earlier process left, and no attempt has wanted. They may have ended meanwhile.
    pub fn unclaimed_inputs(&self) -> Vec<Holding> {
        let input_caches = self.input_caches.lock().unwrap();
        let jobs = input_caches.iter().filter(|(_, it)| it.is_unclaimed()).map(|&((job, _), _)| job);
        BTreeSet::from_iter(jobs).into_iter().map(Holding::of_inputs).collect()
    }

    /// For an inventory, the mappers whose inputs are kept on disk, or were by an earlier process.
    pub fn splits(&self) -> Vec<Holding> {
        let input_caches = self.input_caches.lock().unwrap();
        let splits = input_caches
            .iter()
            .filter(|((_, task), it)| task.stage == 0 && (it.is_on_disk() || it.is_unclaimed()));
        splits.map(|&((job, task), _)| Holding::of_split(job, task.index)).collect()
    }

    /// Takes in the splits that an earlier process left, so that other workers can copy them. Blocks.
    pub fn verify_splits(&self) {
        let left = |((_, task), it): &(ReadingTask, Arc<InputCache>)| {
            (task.stage == 0 && it.is_unclaimed()).then(|| it.clone())
        };
        let splits: Vec<_> = self.input_caches.lock().unwrap().iter().filter_map(left).collect();
        for split in splits {
            split.move_to_disk(self);
            split.verify_recovered();
        }
    }

    /// Deletes the inputs that an earlier process left, if no attempt has wanted them.
    pub fn drop_unclaimed_inputs(&self) {
        self.input_caches.lock().unwrap().retain(|(_, input_cache)| !input_cache.is_unclaimed());
    }

    /// A piece that was fetched for this task, if it is still kept.
    pub fn cached_input(&self, reader: ReadingTask, name: PieceRef) -> Option<Piece> {
        self.input_caches.lock().unwrap().iter().find(|(of, _)| *of == reader)?.1.get(name)
    }

    /// The most that it keeps on disk.
    pub fn disk_bytes_max(&self) -> u64 {
        self.disk.limit()
    }

    /// Makes room in memory if need be, at the expense of the oldest input caches that no attempt is using.
    fn allocate(&self, budget: &ByteBudget, bytes: u64) -> Option<Allocation> {
        while bytes <= budget.limit() {
            if let Some(allocation) = budget.allocate(bytes) {
                return Some(allocation);
            }
            if !self.evict_idle_cache(|input_cache| !input_cache.is_on_disk()) {
                break;
            }
        }
        None
    }

    /// Deletes the oldest input cache that no attempt is using, and a split only if there is no other. Returns whether there was one.
    fn evict_input_cache(&self) -> bool {
        self.evict_idle_cache(|input_cache| !input_cache.is_on_disk()) || self.evict_idle_cache(|_| true)
    }

    fn evict_idle_cache(&self, may_go: impl Fn(&InputCache) -> bool) -> bool {
        let mut input_caches = self.input_caches.lock().unwrap();
        let idle = input_caches.iter().position(|(_, it)| Arc::strong_count(it) == 1 && may_go(it));
        let evicted = idle.and_then(|idle| input_caches.remove(idle));
        drop(input_caches);
        evicted.is_some()
    }

    /// Deletes the oldest task's spare copies of its inputs. Returns whether there were any.
    fn evict_spare_copies(&self) -> bool {
        let input_caches: Vec<_> =
            self.input_caches.lock().unwrap().iter().map(|(_, it)| it.clone()).collect();
        input_caches.iter().any(|input_cache| input_cache.drop_spare_copies())
    }

    /// Like [`allocate_disk`](Self::allocate_disk), but it evicts nothing, and leaves half of the budget free.
    fn allocate_spare_disk(&self, bytes: u64) -> Option<Allocation> {
        let allocation = self.disk.allocate(bytes).filter(|_| self.disk.used() <= self.disk.limit() / 2)?;
        Some(allocation.with_claim(self.reserve.claim(bytes).ok()?))
    }

    /// Takes bytes from the disk budget, and claims them of the disk until [`Allocation::note_written`]. Idle input caches
    /// are evicted to make room, then spare copies of inputs, then prefetched parts, and then idle programs.
    pub fn allocate_disk(&self, bytes: u64) -> io::Result<Allocation> {
        let limit_bytes = self.disk.limit();
        let evict_program = || self.programs.as_ref().is_some_and(|programs| programs.evict_idle());
        loop {
            let error = match self.disk.allocate(bytes).map(|it| (it, self.reserve.claim(bytes))) {
                Some((allocation, Ok(claim))) => return Ok(allocation.with_claim(claim)),
                Some((_, Err(full))) => full,
                None => StepError::DiskLimit { wanted_bytes: bytes, limit_bytes }.into(),
            };
            if bytes > limit_bytes
                || !(self.evict_input_cache()
                    || self.evict_spare_copies()
                    || self.evict_prefetched()
                    || evict_program())
            {
                return Err(error);
            }
        }
    }

    /// Fails unless the disk has room for another copy of an output that has come to `bytes`, which it takes to finish it. So
    /// an endless kernel is stopped at half of a notary's free space, and the rest is left to other jobs.
    fn check_room_to_finish(&self, bytes: u64, unwritten_bytes: u64) -> io::Result<()> {
        while let Err(full) = self.reserve.claim(bytes + unwritten_bytes) {
            if !self.evict_input_cache() && !self.evict_spare_copies() {
                return Err(full);
            }
        }
        Ok(())
    }

    /// Holds these pieces as a task's output. Blocks.
    #[cfg(any(test, feature = "lab"))]
    pub fn put(
        &self,
        job_outputs: &JobOutputs,
        task: TaskId,
        made_from: Option<assay_commitment::Hash>,
        pieces: Vec<Piece>,
    ) -> io::Result<Arc<HeldOutput>> {
        let table = Arc::new(PieceTable(pieces.iter().map(Piece::name).collect()));
        let header =
            RecordHeader { made_from, ..RecordHeader::new(job_outputs.job, task, table, PieceRange::ALL) };
        Ok(job_outputs.insert(self.write_output(job_outputs, header, pieces)?))
    }

    /// Holds an output that another runner made, unless the task has a different one here that is not `superseded`. Blocks.
    ///
    /// `pieces` are the `kept` ones. Asking for another is like finding it damaged: the output
    /// is given up, so that the task is run again if it is needed whole.
    pub fn put_fetched(
        &self,
        job_outputs: &JobOutputs,
        task: TaskId,
        table: Arc<PieceTable>,
        kept: PieceRange,
        pieces: Vec<Piece>,
        superseded: Option<Root>,
    ) -> io::Result<Arc<HeldOutput>> {
        let suffices = |held: &Arc<HeldOutput>| held.root() == table.root() && held.kept() == kept;
        if let Some(held) = job_outputs.get(task).filter(suffices) {
            return Ok(held);
        }
        let header = RecordHeader::new(job_outputs.job, task, table, kept);
        let output = self.write_output(job_outputs, header, pieces)?;
        Ok(job_outputs.insert_over(superseded, output).ok_or(StepError::Overtaken)?)
    }

    fn write_output(
        &self,
        job_outputs: &JobOutputs,
        header: RecordHeader,
        pieces: Vec<Piece>,
    ) -> io::Result<HeldOutput> {
        let (file, offset) =
            self.write(job_outputs, &header, |to| pieces.iter().try_for_each(|piece| copy(piece, to)))?;
        let memory = self.output_memory.allocate(header.held_bytes());
        Ok(HeldOutput::new(header, file, offset, pieces, memory, &self.index_memory))
    }

    /// Writes a record, and returns where its pieces begin.
    fn write(
        &self,
        job_outputs: &JobOutputs,
        header: &RecordHeader,
        pieces: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<(Arc<RecordFile>, u64)> {
        let mut record = header.encode();
        let (header_bytes, piece_bytes) = (record.len() as u64, header.held_bytes());
        let allocation = self.allocate_disk(header_bytes.saturating_add(piece_bytes))?;
        if piece_bytes <= self.logged_bytes_max {
            pieces(&mut record)?;
            let (log, start) = self.append(job_outputs, &record)?;
            log.allocation.lock().unwrap().absorb(allocation);
            return Ok((log, start + header_bytes));
        }
        let file = self.new_file("out", allocation);
        let written = File::create(&*file).and_then(|to| {
            let mut to = BufWriter::with_capacity(WRITE_BYTES, to);
            to.write_all(&record).and_then(|()| pieces(&mut to)).and_then(|()| to.flush())
        });
        file.allocation.lock().unwrap().note_written();
        written?;
        Ok((file, header_bytes))
    }

    fn append(&self, job_outputs: &JobOutputs, record: &[u8]) -> io::Result<(Arc<RecordFile>, u64)> {
        let mut open = job_outputs.log.lock().unwrap();
        let (log, start) =
            open.get_or_insert_with(|| (self.new_file("log", self.disk.allocate_unchecked(0)), 0)).clone();
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(&*log)?;
        file.seek(SeekFrom::Start(start))?;
        file.write_all(record)?;
        let end = start + record.len() as u64;
        *open = (end < self.disk.limit() / LOG_DISK_ONE_IN).then(|| (log.clone(), end));
        Ok((log, start))
    }

    fn new_file(&self, extension: &str, allocation: Allocation) -> Arc<RecordFile> {
        loop {
            let path = self.dir.join(format!("{}.{extension}", self.files.fetch_add(1, Relaxed)));
            if !path.exists() {
                return RecordFile::new(path, allocation, self.leftovers.clone());
            }
        }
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

/// Reads a piece through, to learn whether it has become corrupt.
pub fn check(piece: &Piece) -> io::Result<()> {
    copy(piece, &mut io::sink())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_reducer_that_starts_again_keeps_what_it_fetched_and_no_discarded_output() {
        let (dir, job) = (tempfile::tempdir().unwrap(), JobId(1));
        let (store, reader) =
            (OutputStore::open(dir.path(), &Limits::worker()).unwrap(), Some((job, TaskId::new(1, 0))));
        let [own, fetched] = ["own", "fetched"].map(Piece::from_bytes);
        let output = store.put(&store.job_outputs(job), TaskId::new(0, 0), None, vec![own.clone()]).unwrap();
        let first = store.input_cache(reader);
        first.borrow_from(output.clone(), own);
        first.insert(fetched.clone(), input_cache::Backing::Allocated(store.allocate_disk(7).unwrap()));
        drop(first);
        assert!(store.discard(&output));

        assert!(store.input_cache(reader).get(fetched.name()).is_some());
        assert_eq!(Arc::strong_count(&output), 1);
    }

    #[tokio::test]
    async fn outputs_whose_indexes_do_not_fit_in_memory_are_served_from_disk_also_after_a_restart() {
        let (dir, limits) =
            (tempfile::tempdir().unwrap(), Limits { memory_bytes: 4 << 20, cores: 1, ..Limits::worker() });
        let (job, tasks) = (JobId(1), || (0..20).map(|index| TaskId::new(0, index)));
        let pieces = |task: TaskId| -> Vec<_> {
            (0..1000).map(|index| Piece::from_bytes(format!("{task:?} {index}").into_bytes())).collect()
        };
        let written = OutputStore::open(dir.path(), &limits).unwrap();
        for task in tasks() {
            written.put(&written.job_outputs(job), task, None, pieces(task)).unwrap();
        }
        for store in [&written, &OutputStore::open(dir.path(), &limits).unwrap()] {
            let in_memory = tasks().filter(|&task| store.get(job, task).unwrap().ready_table().is_some());
            assert!((1..=4).contains(&in_memory.count()));
            for task in tasks() {
                let output = store.get(job, task).unwrap();
                let names: Vec<_> = pieces(task).iter().map(Piece::name).collect();
                assert_eq!(output.table().await.unwrap().0, names);
                assert!(output.pieces().unwrap().iter().map(Piece::name).eq(names.iter().copied()));
                let piece = output.piece_named(777, |it| it == names[777]).unwrap().unwrap();
                assert_eq!(piece.to_bytes().unwrap(), format!("{task:?} 777"));
                assert!(output.piece_named(776, |it| it == names[777]).unwrap().is_none());
            }
        }
    }
}
