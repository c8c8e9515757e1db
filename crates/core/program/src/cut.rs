//! Cutting a job's input into parts, on many threads and on many machines.
//!
//! The files are divided into *slices* (`slices`), each of which one thread reads from start to end. What a slice
//! yields fills whole parts, and what is left over is joined with other slices' leftovers in a fixed order (`parts`).
//! Nothing in that depends on the number of threads or on their timing, so the same files always give the same parts,
//! and an upload can resume. The parts do not keep the order of the records.
//!
//! SHA-256 cannot be split. So while a file that is read whole is hashed as it passes, one that is split is read a
//! second time, by a thread that runs beside the others.

mod parts;
mod slices;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use serde::{Deserialize, Serialize};

pub use self::parts::PartWriter;
use self::{
    parts::Leftovers,
    slices::{FileSlice, Slices},
};
use crate::{CutError, DECODERS_MAX, InputFile, InputSummary, ReadSample, Sha256, text::InputContents};

/// Finding a slice's start costs as much as reading 100 kB.
const SLICE_BYTES_MIN: u64 = 4 << 20;
/// With large parts this allows fewer threads: 16 at 64 MiB, which can still fill a line of 20 Gbit/s.
const FILLING_BYTES_MAX: usize = 1 << 30;

/// How to cut an input into parts. The fields before `threads` affect which parts come out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutOptions {
    /// A part ends with the first unit (see [`PartWriter`]) that brings it to this size.
    pub part_bytes: usize,
    /// A pipe's parts start at that size, and grow to the largest that any of these rules allows.
    pub pipe_growth: [Growth; 2],
    /// Which of the input to read.
    pub share: InputShare,
    /// No file is split more finely than this.
    pub slice_bytes_min: u64,
    /// How many slices are read at once. Each pipe has a thread besides.
    pub threads: usize,
    /// How many of those may be files that [need a large decoder](InputFile::needs_large_decoder).
    pub decoders: usize,
    /// Bounds the parts that are being filled, one for each thread. As much again may wait to be joined.
    pub filling_bytes_max: usize,
}

impl CutOptions {
    /// All of the input, on one thread, into parts that do not grow.
    pub fn new(part_bytes: usize) -> Self {
        let (share, slice_bytes_min) = (InputShare::ALL, SLICE_BYTES_MIN);
        let pipe_growth = [Growth::NONE; 2];
        Self {
            part_bytes,
            pipe_growth,
            share,
            slice_bytes_min,
            threads: 1,
            decoders: DECODERS_MAX,
            filling_bytes_max: FILLING_BYTES_MAX,
        }
    }

    /// Sets the number of threads, which does not change the parts.
    pub fn threads(self, threads: usize) -> Self {
        Self { threads, ..self }
    }
}

/// A rule by which parts grow as more of a pipe is read. A pipe's size is not known, and a huge one must not make too
/// many parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Growth {
    /// A part's size is the number of bytes that came before it, divided by this.
    pub one_in: u64,
    /// The size at which parts stop growing by this rule.
    pub bytes_max: u64,
}

impl Growth {
    /// Parts stay as they are.
    pub const NONE: Self = Self { one_in: 1, bytes_max: 0 };

    /// The size of the part that follows this many bytes.
    pub fn part_bytes(self, bytes_before: u64) -> u64 {
        (bytes_before / self.one_in).min(self.bytes_max)
    }
}

/// One of several shares of an input, for several machines to read. Together they hold each record once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputShare {
    /// Which share, from 0.
    pub index: u16,
    /// Of how many.
    pub count: u16,
}

impl InputShare {
    /// The only share of an input that is not divided.
    pub const ALL: Self = Self { index: 0, count: 1 };
}

/// Where a part belongs among those of its share. Parts are made in any order, and sorted by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartPlace {
    slice: u32,
    number: u32,
}

/// Takes each part as it is made, on the thread that made it. It may block, which slows the reading.
pub type Emit<'a> = dyn Fn(PartPlace, Vec<u8>) -> io::Result<()> + Sync + 'a;

/// For a program that cuts on one thread: numbers its parts as they come.
pub fn in_order(emit: &Emit) -> impl FnMut(Vec<u8>) -> io::Result<()> {
    let mut numbers = 0..;
    move |part| emit(PartPlace { slice: 0, number: numbers.next().expect("it has no end") }, part)
}

/// Runs `cut`, and returns its parts in order. It is for small inputs, since all are held in memory.
pub fn collect_parts<T>(cut: impl FnOnce(&Emit) -> Result<T, CutError>) -> Result<Vec<Vec<u8>>, CutError> {
    let parts = Mutex::new(BTreeMap::new());
    cut(&|place, part| {
        parts.lock().unwrap().insert(place, part);
        Ok(())
    })?;
    Ok(parts.into_inner().unwrap().into_values().collect())
}

/// Cuts FASTA or FASTQ files on many threads. `encode` reads one slice, and writes its records to the [`PartWriter`].
/// Returns how much of each file was in this share.
pub fn cut_in_parallel(
    files: &[InputFile],
    cutting: &CutOptions,
    emit: &Emit,
    encode: impl Fn(InputContents, &mut PartWriter) -> Result<InputSummary, CutError> + Sync,
) -> Result<Vec<InputSummary>, CutError> {
    let threads = cutting.threads.min(cutting.filling_bytes_max / cutting.part_bytes.max(1)).max(1);
    let slices = Slices::plan(files, cutting, threads)?;
    let cut = Cut {
        leftovers: Leftovers::new(&slices.seekable, cutting.part_bytes, threads),
        summaries: Mutex::new(files.iter().map(InputSummary::unread).collect()),
        has_spare_threads: slices.seekable.len() < threads,
        next: AtomicUsize::new(0),
        failure: Mutex::new(None),
        stop: AtomicBool::new(false),
        slices,
        cutting,
        emit,
        encode,
    };
    let (unhashed, next_unhashed) = (Vec::from_iter(cut.slices.split_files_to_hash()), AtomicUsize::new(0));
    thread::scope(|scope| {
        for _ in 0..threads.min(unhashed.len()) {
            scope.spawn(|| {
                while let Some(first_slice) = unhashed.get(next_unhashed.fetch_add(1, Relaxed)) {
                    cut.hash(first_slice);
                }
            });
        }
        // One program may be writing to all the pipes, and would stop at the first that nobody reads.
        for pipe in &cut.slices.pipes {
            scope.spawn(|| cut.read(pipe));
        }
        for _ in 0..threads.min(cut.slices.seekable.len()) {
            scope.spawn(|| cut.read_slices());
        }
    });
    cut.finish()
}

/// What the threads of one call of [`cut_in_parallel`] share.
struct Cut<'a, E> {
    slices: Slices<'a>,
    cutting: &'a CutOptions,
    emit: &'a Emit<'a>,
    encode: E,
    has_spare_threads: bool,
    next: AtomicUsize,
    leftovers: Leftovers,
    summaries: Mutex<Vec<InputSummary>>,
    failure: Mutex<Option<(FileSlice, CutError)>>,
    stop: AtomicBool,
}

impl<E: Fn(InputContents, &mut PartWriter) -> Result<InputSummary, CutError> + Sync> Cut<'_, E> {
    fn read_slices(&self) {
        // Also after a panic, or the other threads would wait for its leftover for ever.
        let _on_exit = self.leftovers.releasing_on_panic();
        while self.leftovers.wait_for_room()
            && let Some(slice) = self.slices.seekable.get(self.next.fetch_add(1, Relaxed))
        {
            self.read(slice);
        }
    }

    fn read(&self, slice: &FileSlice) {
        if let Err(error) = self.try_read(slice) {
            self.fail(slice, error);
        }
    }

    fn hash(&self, first_slice: &FileSlice) {
        match Sha256::of_file(&self.slices.files[first_slice.file], &self.stop) {
            Ok(sha256) => self.summaries.lock().unwrap()[first_slice.file].sha256 = Some(sha256),
            Err(_) if self.stop.load(Relaxed) => {}
            Err(error) => self.fail(first_slice, error),
        }
    }

    fn fail(&self, slice: &FileSlice, error: CutError) {
        let mut failure = self.failure.lock().unwrap();
        // The first failure stands, unless the same file has an earlier one.
        if failure.as_ref().is_none_or(|(first, _)| slice.file == first.file && slice.index < first.index) {
            *failure = Some((*slice, error));
        }
        self.stop.store(true, Relaxed);
        self.leftovers.release();
    }

    fn try_read(&self, slice: &FileSlice) -> Result<(), CutError> {
        let is_pipe = self.slices.files[slice.file].bytes().is_none();
        let mut parts = PartWriter::of_slice(slice.number, self.cutting, is_pipe, self.emit);
        if let Some(mut contents) = self.slices.open(slice, is_pipe || self.has_spare_threads, &self.stop)? {
            contents.begun_sample =
                self.summaries.lock().unwrap()[slice.file].samples.first().map(ReadSample::for_next_slice);
            let read = contents.read_each(|contents| (self.encode)(contents, &mut parts))?;
            let summaries = &mut *self.summaries.lock().unwrap();
            let room = ReadSample::JUDGED_BYTES_MAX / summaries.len();
            summaries[slice.file].add(&read);
            InputSummary::shrink_samples(&mut summaries[slice.file..=slice.file], room);
        }
        if is_pipe { parts.flush() } else { self.leftovers.add(slice, parts, self.emit) }
            .map_err(CutError::Emit)
    }

    fn finish(self) -> Result<Vec<InputSummary>, CutError> {
        if let Some((slice, error)) = self.failure.into_inner().unwrap() {
            return Err(self.slices.locate(&slice, error));
        }
        self.leftovers.finish(self.emit).map_err(CutError::Emit)?;
        Ok(self.summaries.into_inner().unwrap())
    }
}
