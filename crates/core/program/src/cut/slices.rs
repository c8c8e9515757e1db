//! Divides a job's input files into *slices*, so that many threads and many machines can read them at once.
//!
//! A slice is a range of a file that one thread reads. Only plain text and bgzip can be entered in the middle, so any
//! other file, or a pipe, is one slice. When several machines upload one input, each reads one *share* of the slices.
//!
//! Slices and shares depend only on the files' sizes and first bytes. So the machines agree on them without talking to
//! each other, and an upload that is resumed yields the same parts as before.

use std::{
    cmp::Reverse,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use super::{CutOptions, InputShare};
use crate::{
    CutError, InputFile, in_parallel,
    text::{
        InputContents,
        decoder_slots::DecoderSlots,
        split::{Layout, Position},
    },
};

/// A file is divided into this many slices, several for each core of a large machine, unless that would make them
/// smaller than `slice_bytes_min` or larger than [`SLICE_BYTES_MAX`].
const SLICES_WANTED: u64 = 256;
/// At this size, a request to an object store such as S3 spends most of its time on bytes, and not on the round trip.
const SLICE_BYTES_MAX: u64 = 64 << 20;
/// The number of lines in a slice that was not read to its end here.
const UNKNOWN: u64 = u64::MAX;

/// What one thread reads in one go: a whole file, or a range of one that can be split.
#[derive(Clone, Copy)]
pub struct FileSlice {
    /// Its place among the slices of this share.
    pub number: u32,
    pub file: usize,
    /// Its place among the slices of its file.
    pub index: usize,
    pub bytes: u64,
}

/// The slices of one share of an input.
pub struct Slices<'a> {
    pub files: &'a [InputFile],
    /// The largest come first, so that no thread is left with one when the others are done.
    pub seekable: Vec<FileSlice>,
    pub pipes: Vec<FileSlice>,
    splits: Vec<Option<SplitFile>>,
    decoders: Arc<DecoderSlots>,
}

/// A file that is read in several slices.
struct SplitFile {
    layout: Layout,
    slice_bytes: u64,
    slices: Vec<SliceInfo>,
}

/// What is learnt about a slice while the file is read.
struct SliceInfo {
    /// Where its first record is. One that has none is read as part of the slice before it.
    start: OnceLock<Option<Position>>,
    lines: AtomicU64,
}

impl<'a> Slices<'a> {
    pub fn plan(files: &'a [InputFile], cutting: &CutOptions, threads: usize) -> Result<Self, CutError> {
        let split = |file: u32| SplitFile::of(&files[file as usize], cutting.slice_bytes_min);
        let splits = in_parallel(files.len() as u32, threads, split)?;
        let mut all = Vec::new();
        for (file, split) in splits.iter().enumerate() {
            let whole = (1, files[file].bytes().unwrap_or(0));
            let (count, bytes) =
                split.as_ref().map_or(whole, |split| (split.slices.len(), split.slice_bytes));
            all.extend((0..count).map(|index| FileSlice { number: 0, file, index, bytes }));
        }
        all.sort_by_key(|slice| Reverse(slice.bytes));
        let ours = (0..)
            .zip(slices_of_share(all, cutting.share))
            .map(|(number, slice)| FileSlice { number, ..slice });
        let (seekable, pipes) = ours.partition(|slice| files[slice.file].bytes().is_some());
        Ok(Self { files, seekable, pipes, splits, decoders: DecoderSlots::new(cutting.decoders) })
    }

    /// The first slice of each file that is split, and whose checksum is this share's to work out.
    pub fn split_files_to_hash(&self) -> impl Iterator<Item = &FileSlice> {
        let is_wanted = |file: usize| self.splits[file].is_some() && self.files[file].wants_checksum();
        self.seekable.iter().filter(move |slice| slice.index == 0 && is_wanted(slice.file))
    }

    /// Opens a slice, or returns `None` if no record starts in it. If the slice is a whole file, `reads_ahead` has
    /// another thread decompress it, and setting `stop` interrupts it.
    pub fn open(
        &'a self,
        slice: &FileSlice,
        reads_ahead: bool,
        stop: &'a AtomicBool,
    ) -> Result<Option<InputContents<'a>>, CutError> {
        let file = &self.files[slice.file];
        let Some(split) = &self.splits[slice.file] else {
            // No pipe may wait for another, since one program may be writing to both.
            let slots = file.bytes().map(|_| self.decoders.clone());
            return Ok(Some(InputContents::open_with(file, reads_ahead, slots)?.stopping_on(stop)));
        };
        let lines = &split.slices[slice.index].lines;
        let Some(start) = split.start(file, slice.index)? else {
            lines.store(0, Relaxed);
            return Ok(None);
        };
        let mut later_starts = (slice.index + 1..split.slices.len()).map(|later| split.start(file, later));
        let end = later_starts.find_map(Result::transpose).transpose()?;
        // A range of a file is short, so it ignores `stop`. If a later slice is malformed, `locate` needs this one's count
        // of lines to say where.
        Ok(Some(InputContents::slice(file, split.layout.is_bgzf, start, end)?.counting_lines_in(lines)))
    }

    /// Turns the line number in `error`, which counts from the start of `slice`, into one that counts from the start of
    /// the file. If this machine has not read all the slices before it, the error gives a byte offset as well.
    pub fn locate(&self, slice: &FileSlice, mut error: CutError) -> CutError {
        if let (Some(split), CutError::Malformed { place, .. }) = (&self.splits[slice.file], &mut error)
            && let Some(line) = place.strip_prefix("line ").and_then(|line| line.parse::<u64>().ok())
        {
            let earlier = split.slices[..slice.index].iter().map(|found| found.lines.load(Relaxed));
            let start = split.slices[slice.index].start.get().copied().flatten().unwrap_or_default();
            *place = match earlier.map(|lines| (lines != UNKNOWN).then_some(lines)).sum::<Option<u64>>() {
                Some(earlier) => format!("line {}", earlier + line),
                None => format!("line {line} after byte {}", start.offset),
            };
        }
        error
    }
}

/// Gives each slice to the share that has the fewest bytes so far, and returns those of `share`.
fn slices_of_share(slices: Vec<FileSlice>, share: InputShare) -> impl Iterator<Item = FileSlice> {
    let mut loads = vec![0; share.count.into()];
    slices.into_iter().filter(move |slice| {
        let lightest = (0..loads.len()).min_by_key(|&at| loads[at]).expect("there is a share");
        loads[lightest] += slice.bytes;
        lightest == usize::from(share.index)
    })
}

impl SplitFile {
    fn of(file: &InputFile, slice_bytes_min: u64) -> Result<Option<Self>, CutError> {
        let Some(bytes) = file.bytes().filter(|&bytes| bytes >= 2 * slice_bytes_min) else { return Ok(None) };
        let Some(layout) = Layout::of(file).map_err(|cause| file.unreadable(cause))? else { return Ok(None) };
        let slice_bytes = (bytes / SLICES_WANTED).min(SLICE_BYTES_MAX).max(slice_bytes_min);
        let unknown = |_| SliceInfo { start: OnceLock::new(), lines: UNKNOWN.into() };
        Ok(Some(Self {
            layout,
            slice_bytes,
            slices: (0..bytes.div_ceil(slice_bytes)).map(unknown).collect(),
        }))
    }

    fn range(&self, index: usize) -> Range<u64> {
        index as u64 * self.slice_bytes..(index as u64 + 1) * self.slice_bytes
    }

    fn start(&self, file: &InputFile, index: usize) -> Result<Option<Position>, CutError> {
        let known = &self.slices[index].start;
        let start = match known.get() {
            Some(&start) => start,
            None if index == 0 => Some(Position::default()),
            None => {
                self.layout.find_record(file, self.range(index)).map_err(|cause| file.unreadable(cause))?
            }
        };
        Ok(*known.get_or_init(|| start))
    }
}
