//! Gathering a program's output into parts of an even size.
//!
//! A program writes *units*: stretches of bytes that make a valid part in any number and any order.

use std::{
    collections::{BTreeMap, VecDeque},
    io, mem,
    sync::{Condvar, Mutex},
    thread,
};

use super::{CutOptions, Emit, Growth, PartPlace, slices::FileSlice};

/// However small the parts, each thread may be this far ahead of the slowest.
const WAITING_BYTES_EACH_MIN: usize = 4 << 20;

/// Gathers the *units* that a program writes into parts. A unit is a run of bytes, such as one encoded record, such that
/// any number of them in any order make a valid part.
pub struct PartWriter<'a> {
    filling: Units,
    next: PartPlace,
    part_bytes: usize,
    growth: [Growth; 2],
    emitted_bytes: u64,
    emit: &'a Emit<'a>,
}

/// Some units end to end, and the offset at which each ends.
#[derive(Default)]
struct Units {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl<'a> PartWriter<'a> {
    /// Parts that are filled by one writer, who must [`flush`](Self::flush) the last.
    pub fn new(part_bytes: usize, emit: &'a Emit<'a>) -> Self {
        Self::of_slice(0, &CutOptions::new(part_bytes), false, emit)
    }

    pub(super) fn of_slice(slice: u32, cutting: &CutOptions, is_pipe: bool, emit: &'a Emit<'a>) -> Self {
        let growth = if is_pipe { cutting.pipe_growth } else { [Growth::NONE; 2] };
        let (filling, next) = (Units::default(), PartPlace { slice, number: 0 });
        Self { filling, next, part_bytes: cutting.part_bytes, growth, emitted_bytes: 0, emit }
    }

    /// Calls `write` to append one unit, and emits the part if that fills it.
    #[inline]
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        write(&mut self.filling.bytes);
        self.filling.ends.push(self.filling.bytes.len());
        if self.filling.bytes.len() >= self.part_bytes { self.flush() } else { Ok(()) }
    }

    /// Emits the part that is being filled, unless it is empty.
    pub fn flush(&mut self) -> io::Result<()> {
        let (part, place) = (mem::take(&mut self.filling).bytes, self.next);
        self.next.number += 1;
        self.emitted_bytes += part.len() as u64;
        for rule in self.growth {
            self.part_bytes = self.part_bytes.max(rule.part_bytes(self.emitted_bytes) as usize);
        }
        if part.is_empty() { Ok(()) } else { (self.emit)(place, part) }
    }
}

/// Joins what each slice has left after its last whole part.
///
/// Leftovers are joined in the order of their slices, so one that is early waits in memory. A huge file must not keep
/// all the small ones waiting, so only slices of about the same size share a queue. The queues' own leftovers are
/// joined at the very end.
pub struct Leftovers {
    state: Mutex<State>,
    has_room: Condvar,
    part_bytes: usize,
    waiting_bytes_max: usize,
}

#[derive(Default)]
struct State {
    queues: BTreeMap<u32, LeftoverQueue>,
    waiting: BTreeMap<u32, (PartPlace, Units)>,
    waiting_bytes: usize,
    is_released: bool,
}

#[derive(Default)]
struct LeftoverQueue {
    /// The slices whose leftovers are still to be joined.
    slices: VecDeque<u32>,
    filling: Units,
}

fn size_class(slice: &FileSlice) -> u32 {
    slice.bytes.max(WAITING_BYTES_EACH_MIN as u64).ilog2()
}

impl Leftovers {
    pub(super) fn new(slices: &[FileSlice], part_bytes: usize, threads: usize) -> Self {
        let mut state = State::default();
        for slice in slices {
            state.queues.entry(size_class(slice)).or_default().slices.push_back(slice.number);
        }
        let waiting_bytes_max = threads * part_bytes.max(WAITING_BYTES_EACH_MIN);
        Self { state: Mutex::new(state), has_room: Condvar::new(), part_bytes, waiting_bytes_max }
    }

    /// Waits until few enough leftovers are in memory for another slice to start. Returns false if the cut has been
    /// stopped. This cannot deadlock: slices start in order, so the slice that the leftovers wait for is already being
    /// read.
    pub(super) fn wait_for_room(&self) -> bool {
        let is_full = |state: &mut State| state.waiting_bytes > self.waiting_bytes_max && !state.is_released;
        !self.has_room.wait_while(self.state.lock().unwrap(), is_full).unwrap().is_released
    }

    /// Tells every thread to start nothing more.
    pub(super) fn release(&self) {
        self.state.lock().unwrap().is_released = true;
        self.has_room.notify_all();
    }

    pub(super) fn releasing_on_panic(&self) -> impl Drop {
        struct Guard<'a>(&'a Leftovers);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                if thread::panicking() {
                    self.0.release();
                }
            }
        }
        Guard(self)
    }

    pub(super) fn add(&self, slice: &FileSlice, parts: PartWriter, emit: &Emit) -> io::Result<()> {
        let mut guard = self.state.lock().unwrap();
        let (State { queues, waiting, waiting_bytes, .. }, mut full) = (&mut *guard, Vec::new());
        let mut joined_bytes = 0;
        *waiting_bytes += parts.filling.bytes.len();
        waiting.insert(slice.number, (parts.next, parts.filling));
        let queue = queues.get_mut(&size_class(slice)).expect("every slice has a queue");
        while let Some((place, leftover)) = queue.slices.front().and_then(|next| waiting.remove(next)) {
            queue.slices.pop_front();
            joined_bytes += leftover.bytes.len();
            full.extend(queue.filling.join(&leftover, self.part_bytes).map(|part| (place, part)));
        }
        drop(guard);
        // They count as waiting until they are sent on, or memory would grow while the receiver is slow.
        full.into_iter().try_for_each(|(place, part)| emit(place, part))?;
        self.state.lock().unwrap().waiting_bytes -= joined_bytes;
        self.has_room.notify_all();
        Ok(())
    }

    pub(super) fn finish(self, emit: &Emit) -> io::Result<()> {
        let (mut last, mut full) = (Units::default(), Vec::new());
        for queue in self.state.into_inner().unwrap().queues.into_values() {
            full.extend(last.join(&queue.filling, self.part_bytes));
        }
        let parts = full.into_iter().chain([last.bytes]).filter(|part| !part.is_empty());
        (0..).zip(parts).try_for_each(|(number, part)| emit(PartPlace { slice: u32::MAX, number }, part))
    }
}

impl Units {
    /// Appends `other`, and returns the part that this fills. Each is less than a part, so there is one at most.
    fn join(&mut self, other: &Self, part_bytes: usize) -> Option<Vec<u8>> {
        let fitting = other.ends.partition_point(|end| self.bytes.len() + end < part_bytes);
        let (mut start, mut ends, mut full) = (0, &other.ends[..], None);
        if let Some(&end) = other.ends.get(fitting) {
            self.bytes.extend_from_slice(&other.bytes[..end]);
            (start, ends, full) = (end, &ends[fitting + 1..], Some(mem::take(self).bytes));
        }
        let before = self.bytes.len();
        self.ends.extend(ends.iter().map(|end| before + end - start));
        self.bytes.extend_from_slice(&other.bytes[start..]);
        full
    }
}
