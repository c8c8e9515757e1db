//! Grouping reads before they are uploaded.
//!
//! A job's result does not depend on the order of its reads. Reads that share their anchor overlap, so side by side
//! they pack into far fewer bytes, and their mapper sends each k-mer once.
//!
//! ```text
//!                     +--> sent as they are, while the grid would be idle (pace)
//! cut --plain parts --+
//!                     +--> a window's bins (bins, store) --sort and code (stripes)--> grouped parts
//! ```
//!
//! A *window* is a set of plain parts that are grouped together. It closes when the input ends, when scratch space is full, or when
//! the grid would be idle. While it is sent, the next fills the space that it frees.
//!
//! Those choices depend on timing, so each is [recorded](Outlet::record) before its parts are sent. Given the choices, the parts depend
//! on the input alone, which is how an upload resumes (`windows`). Nothing here is trusted to lose no read: the packer sums the
//! sequences before they come here, and the notaries sum what they decode.

mod bins;
mod pace;
mod record;
mod store;
mod stripes;
#[cfg(test)]
mod tests;
mod windows;

use std::{
    collections::BTreeMap,
    io, mem,
    sync::{
        Arc, Condvar, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use assay_program::{CutError, Emit, PartPlace, in_parallel};

use self::{
    bins::{BINS, Binner, Bins},
    pace::Pacer,
    store::{Pile, Store},
    stripes::{Sorter, Stripe},
    windows::{Fate, Window, Windows},
};
pub use self::{pace::Rates, store::Room};
use crate::Packing;

/// What is recorded for a part that is in no window. Windows are numbered from 1.
pub const PLAIN: u32 = 0;
/// Each bin has up to one block in memory, so a window takes 256 MiB.
const BLOCK_BYTES: usize = 128 << 10;
/// These threads bin for a reader that has no other help, as with one pipe. Two keep up with the fastest reader.
const HELPERS: usize = 3;
/// A new window leaves free this fraction of what is held, so that it also fits when its parts come in another order.
const SLACK_ONE_IN: u64 = 8;
/// How often a thread that waits looks at the clock and the disk.
const RECHECK_EVERY: Duration = Duration::from_millis(20);

/// Where parts go.
pub trait Outlet: Sync {
    /// How fast the grid is, as far as is known now.
    fn rates(&self) -> Rates;

    /// Whether parts are waiting for the line. It fails once the upload has stopped.
    fn is_backed_up(&self) -> io::Result<bool>;

    /// Returns once it is stored with the upload that these plain parts make up this window.
    fn record(&self, window: u32, places: &[PartPlace]) -> io::Result<()>;

    /// Takes a part. It may block.
    fn send(&self, part: Outgoing) -> io::Result<()>;

    /// Tells the user what a lack of scratch space has cost. It comes with the disk's `refusal` of a write, if there was one.
    fn note_shortage(&self, shortage: Shortage, refusal: Option<&io::Error>);
}

/// A part for the [`Outlet`].
pub struct Outgoing {
    /// Its place among the upload's parts: that of a plain part, and a number if it is of that part's window.
    pub place: (PartPlace, u64),
    /// The part.
    pub bytes: Vec<u8>,
    /// How many bytes of plain parts it stands for.
    pub plain_bytes: u64,
    /// Whether it must first be recorded as [`PLAIN`]. That is left to the outlet, which can record many at once.
    pub is_unrecorded: bool,
}

/// What a lack of scratch space leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortage {
    /// The input is grouped in several windows, which packs it less well.
    Windows,
    /// A resumed upload reads its files more than once.
    Readings,
    /// A resumed pipe is grouped anew, so parts that were saved are of no use.
    Resending,
}

/// How to group one upload's reads. Only `packing` and `recorded` affect the parts of a recorded window.
pub struct Options {
    /// That of the plain parts.
    pub packing: Packing,
    /// The choices of earlier tries at this upload: the window of each plain part, or [`PLAIN`].
    pub recorded: BTreeMap<PartPlace, u32>,
    /// Whether the input can be read again.
    pub is_rereadable: bool,
    /// How many threads sort and code.
    pub threads: usize,
    /// Where reads wait.
    pub room: Room,
}

/// Turns an input's plain parts into the parts that are uploaded.
pub struct Grouper<'a> {
    packing: Packing,
    is_rereadable: bool,
    threads: usize,
    sorted_bytes_max: u64,
    outlet: &'a dyn Outlet,
    store: Store,
    /// What the store holds, and what has been set aside in it.
    held_bytes: AtomicU64,
    began: Instant,
    state: Mutex<State>,
    changed: Condvar,
    binners: Mutex<Vec<Binner>>,
}

struct State {
    windows: Windows,
    pacer: Pacer,
    is_sending: bool,
    has_ended: bool,
    is_stopped: bool,
    failure: Option<io::Error>,
}

impl<'a> Grouper<'a> {
    /// It makes no scratch file until its memory is full.
    pub fn new(options: Options, outlet: &'a dyn Outlet) -> Self {
        let Options { packing, recorded, is_rereadable, threads, room } = options;
        let (windows, pacer) = (Windows::new(recorded), Pacer::default());
        let (is_sending, has_ended, is_stopped, failure) = Default::default();
        Self {
            packing,
            is_rereadable,
            threads,
            sorted_bytes_max: stripes::SORTED_BYTES_MAX,
            outlet,
            store: Store::new(room, BLOCK_BYTES),
            held_bytes: AtomicU64::new(0),
            began: Instant::now(),
            state: Mutex::new(State { windows, pacer, is_sending, has_ended, is_stopped, failure }),
            changed: Condvar::new(),
            binners: Mutex::default(),
        }
    }

    /// Has `cut` read the input, and sends on all of it. Returns what its first call did, for which its flag is set. Only a resumed
    /// upload that is short of scratch space calls it again.
    pub fn run<T>(&self, cut: impl Fn(&Emit, bool) -> Result<T, CutError>) -> Result<T, CutError> {
        let first = self.reading(|emit| cut(emit, true))?;
        while self.state().windows.is_deferring {
            self.outlet.note_shortage(Shortage::Readings, self.store.refusal.get());
            self.reading(|emit| cut(emit, false))?;
        }
        Ok(first)
    }

    fn reading<T>(&self, cut: impl FnOnce(&Emit) -> Result<T, CutError>) -> Result<T, CutError> {
        let mut state = self.state();
        state.has_ended = false;
        state.windows.begin_reading();
        drop(state);
        let (hand_over, handed) = mpsc::sync_channel(0);
        // Only a thread that is waiting for a part gets one, so the others' lock is in nobody's way.
        let handed = Mutex::new(handed);
        let read = thread::scope(|scope| {
            let _stopping = StopOnPanic(self);
            scope.spawn(|| self.or_stop(|| self.send_windows()));
            let help = || {
                let next = || handed.lock().unwrap().recv().ok();
                self.or_stop(|| {
                    std::iter::from_fn(next).try_for_each(|(place, part)| self.offer(place, part))
                })
            };
            let helpers = Vec::from_iter((0..HELPERS.min(self.threads)).map(|_| scope.spawn(help)));
            let read = cut(&move |place, part| match hand_over.try_send((place, part)) {
                Ok(()) => Ok(()),
                Err(
                    mpsc::TrySendError::Full((place, part)) | mpsc::TrySendError::Disconnected((place, part)),
                ) => self.offer(place, part),
            });
            self.change(|state| state.is_stopped |= read.is_err());
            helpers.into_iter().for_each(|helper| helper.join().expect("it does not panic"));
            self.change(|state| state.has_ended = true);
            read
        });
        match (read, self.state().failure.take()) {
            (Ok(_) | Err(CutError::Emit(_)), Some(cause)) => Err(CutError::Emit(cause)),
            (read, _) => read,
        }
    }

    /// Sends, bins or parks a plain part. It waits if there is neither time for the first nor room for the others.
    fn offer(&self, place: PartPlace, part: Vec<u8>) -> io::Result<()> {
        let (bytes, gains_nothing) = (part.len() as u64, bins::gains_nothing(&part, self.packing));
        loop {
            let (capacity, mut state) = (self.store.capacity(), self.going_on()?);
            let State { windows, pacer, is_sending, .. } = &mut *state;
            let fate = windows.fate(place);
            let is_unrecorded = fate == Fate::Undecided && (gains_nothing || pacer.has_time_for(1, bytes));
            if fate == Fate::Skipped {
                return Ok(());
            } else if fate == Fate::Plain || is_unrecorded {
                windows.note_plain(place);
                pacer.note_sent(bytes);
                drop(state);
                return self.outlet.send(Outgoing {
                    place: (place, 0),
                    bytes: part,
                    plain_bytes: bytes,
                    is_unrecorded,
                });
            }
            let (is_due, held) = (windows.open.takes(fate), self.held_bytes.load(Relaxed));
            let needed = if is_due { room_for(bytes, &windows.open.bins) } else { bytes };
            let slack = if windows.open.recorded.is_none() { held / SLACK_ONE_IN } else { 0 };
            if windows.open.is_complete() {
                // The next window opens as soon as this one begins to be sent.
            } else if held == 0 && is_due || held + needed + slack <= capacity {
                self.held_bytes.fetch_add(needed, Relaxed);
                if is_due {
                    let bins = windows.open.admit(place, bytes);
                    drop(state);
                    self.bin(&part, bins, needed);
                } else {
                    self.store.append(windows.parked.entry(place).or_default(), &part);
                }
                return Ok(());
            } else if !*is_sending && Arc::strong_count(&windows.open.bins) == 1 {
                self.make_room(windows, is_due);
                self.changed.notify_all();
                continue;
            }
            drop(self.changed.wait_timeout(state, RECHECK_EVERY));
        }
    }

    /// Bins a part for which so much has been `set_aside`.
    fn bin(&self, part: &[u8], bins: Arc<Bins>, set_aside: u64) {
        let binner = self.binners.lock().unwrap().pop();
        let mut binner = binner.unwrap_or_else(Binner::new);
        self.held_bytes.fetch_add(binner.add(part, self.packing, &bins, &self.store), Relaxed);
        self.held_bytes.fetch_sub(set_aside, Relaxed);
        self.binners.lock().unwrap().push(binner);
        self.change(|_| drop(bins));
    }

    /// A part has no room, and none is being freed. It `is_due` if it belongs in the open window.
    fn make_room(&self, windows: &mut Windows, is_due: bool) {
        if windows.open.recorded.is_none() {
            windows.open.is_full = true;
            self.outlet.note_shortage(Shortage::Windows, self.store.refusal.get());
        } else if !self.is_rereadable {
            windows.forget_record();
            self.outlet.note_shortage(Shortage::Resending, self.store.refusal.get());
        } else {
            windows.is_deferring = true;
            let mut freed =
                mem::take(&mut windows.parked).into_values().map(|it| self.store.discard(it)).sum();
            if freed == 0 && is_due {
                let kept = windows.open.bins.kept();
                freed = windows.open.bins.keep_only_before(kept.start + kept.len() * 7 / 8, &self.store);
            }
            self.held_bytes.fetch_sub(freed, Relaxed);
        }
    }

    /// Closes each window when it is due, and sends it.
    fn send_windows(&self) -> io::Result<()> {
        loop {
            let mut state = self.going_on()?;
            let State { windows, pacer, is_sending, has_ended, .. } = &mut *state;
            let (open, parts) = (&windows.open, windows.open.places.len() as u64);
            let is_new = open.recorded.is_none();
            *is_sending = open.is_complete()
                || *has_ended && (parts > 0 || !is_new)
                || is_new && parts > 0 && pacer.has_time_for(parts, open.plain_bytes);
            if !*is_sending && *has_ended {
                return Ok(());
            } else if !*is_sending {
                drop(self.changed.wait_timeout(state, RECHECK_EVERY));
                continue;
            }
            let window = windows.close();
            let parked = windows.unpark();
            let admit = |(place, pile): (_, Pile)| {
                let bins = windows.open.admit(place, self.store.bytes(&pile));
                Mutex::new(Some((pile, bins)))
            };
            let parked = Vec::from_iter(parked.into_iter().map(admit));
            self.changed.notify_all();
            let is_filling = |state: &mut State| Arc::strong_count(&window.bins) > 1 && !state.is_stopped;
            drop(self.changed.wait_while(state, is_filling));
            drop(self.going_on()?);
            in_parallel(parked.len() as u32, self.threads, |index| {
                let ((pile, bins), mut part) =
                    (parked[index as usize].lock().unwrap().take().expect("once"), Vec::new());
                self.store.drain(pile, &mut part, |_| {}).map(|()| self.bin(&part, bins, part.len() as u64))
            })?;
            let end = self.send_window(&window)?;
            self.change(|state| state.windows.note_sent(&window, end));
        }
    }

    /// Sends the stripes whose bins were all kept, and returns the bin at which they end.
    fn send_window(&self, window: &Window) -> io::Result<usize> {
        let Some(&first) = window.places.iter().min() else { return Ok(BINS) };
        if window.recorded.is_none() {
            let number = self.state().windows.new_number();
            self.outlet.record(number, &window.places)?;
        }
        let (sizes, kept) = (window.bins.sizes(), window.bins.kept());
        let mut stripes = stripes::plan(&sizes, window.places.len() as u64);
        stripes.retain(|stripe| stripe.bins.start >= kept.start && stripe.bins.end <= kept.end);
        let Some(end) = stripes.last().map(|stripe| stripe.bins.end) else {
            return Err(io::Error::other(
                "there is too little scratch space to make the parts that this upload began with. Give --scratch a folder on a larger disk",
            ));
        };
        self.held_bytes.fetch_sub(window.bins.keep_only_before(end, &self.store), Relaxed);
        let plain_share = window.plain_bytes as f64 / sizes.iter().sum::<u64>() as f64;
        let send_stripe = |stripe: &Stripe| {
            // A bin's room is free once the next bin is wanted.
            let (mut at_hand, mut numbers) = (0, (stripe.bins.start as u64) << u32::BITS..);
            let piles = stripe.bins.clone().map(|bin| {
                self.held_bytes.fetch_sub(mem::replace(&mut at_hand, sizes[bin]), Relaxed);
                window.bins.take(bin)
            });
            Sorter::new(&self.store, self.sorted_bytes_max).code(
                stripe,
                piles,
                self.packing,
                |bytes, records| {
                    self.going_on()?.pacer.note_sent(bytes.len() as u64);
                    let place = (first, numbers.next().expect("it has no end"));
                    let plain_bytes = (records as f64 * plain_share) as u64;
                    self.outlet.send(Outgoing { place, bytes, plain_bytes, is_unrecorded: false })
                },
            )?;
            self.held_bytes.fetch_sub(at_hand, Relaxed);
            Ok::<_, io::Error>(())
        };
        in_parallel(stripes.len() as u32, self.threads, |index| send_stripe(&stripes[index as usize]))?;
        Ok(end)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state());
        self.changed.notify_all();
    }

    /// The state as of now, unless the upload has stopped.
    fn going_on(&self) -> io::Result<MutexGuard<'_, State>> {
        let (is_backed_up, mut state) = (self.outlet.is_backed_up()?, self.state());
        state.pacer.advance(self.began.elapsed(), self.outlet.rates(), is_backed_up);
        if state.is_stopped { Err(io::Error::other("the upload has stopped")) } else { Ok(state) }
    }

    /// Runs a thread's `work`, and stops all others if it fails. Only the first failure is the cause.
    fn or_stop(&self, work: impl FnOnce() -> io::Result<()>) {
        let _stopping = StopOnPanic(self);
        if let Err(cause) = work() {
            self.change(|state| {
                if !mem::replace(&mut state.is_stopped, true) {
                    state.failure = Some(cause);
                }
            });
        }
    }
}

/// The room that a plain part's records may need in these bins.
fn room_for(part_bytes: u64, bins: &Bins) -> u64 {
    (part_bytes + part_bytes / 4) * bins.kept().len() as u64 / BINS as u64
}

/// Keeps other threads from waiting for ever on one that has panicked.
struct StopOnPanic<'a, 'o>(&'a Grouper<'o>);

impl Drop for StopOnPanic<'_, '_> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.change(|state| state.is_stopped = true);
        }
    }
}
