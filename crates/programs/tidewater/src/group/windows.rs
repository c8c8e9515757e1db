//! What becomes of each plain part: it is sent as it is, or joins a window. These are the decisions alone, with no threads.
//!
//! A new upload decides as it goes, and records each choice. A resumed one follows the record, although its parts come in another
//! order. One that comes before its window is open is *parked*. If scratch space is short for that, or for the window itself, the
//! rest is left for another reading of the input.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use assay_program::PartPlace;

use super::{
    PLAIN,
    bins::{BINS, Bins},
    store::Pile,
};

/// The parts of an upload, from one reading to the next.
pub struct Windows {
    /// The window that was recorded for each part, or [`PLAIN`].
    recorded: BTreeMap<PartPlace, u32>,
    /// The recorded windows that are still to be sent: how many parts each has, and its first bin that is not sent.
    unsent: BTreeMap<u32, (usize, usize)>,
    last_number: u32,
    sent: BTreeSet<PartPlace>,
    pub open: Window,
    pub parked: BTreeMap<PartPlace, Pile>,
    /// Whether this reading has given up all but the open window.
    pub is_deferring: bool,
}

/// Plain parts whose reads are grouped together.
pub struct Window {
    /// Its number and how many parts it has, if it was recorded earlier.
    pub recorded: Option<(u32, usize)>,
    pub places: Vec<PartPlace>,
    pub plain_bytes: u64,
    /// Each thread that is filling them has a clone.
    pub bins: Arc<Bins>,
    /// Whether there is no room for more.
    pub is_full: bool,
}

/// What is known of a part when it comes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It was sent in an earlier reading, or is left for a later one.
    Skipped,
    Plain,
    /// It was recorded for this window.
    In(u32),
    Undecided,
}

impl Window {
    fn new(recorded: Option<(u32, usize)>, first_bin: usize) -> Self {
        let bins = Arc::new(Bins::keeping_from(first_bin));
        Self { recorded, places: Vec::new(), plain_bytes: 0, bins, is_full: false }
    }

    pub fn is_complete(&self) -> bool {
        self.is_full || self.recorded.is_some_and(|(_, parts)| parts == self.places.len())
    }

    pub fn takes(&self, fate: Fate) -> bool {
        fate == self.recorded.map_or(Fate::Undecided, |(number, _)| Fate::In(number))
    }

    pub fn admit(&mut self, place: PartPlace, bytes: u64) -> Arc<Bins> {
        self.places.push(place);
        self.plain_bytes += bytes;
        self.bins.clone()
    }
}

impl Windows {
    pub fn new(recorded: BTreeMap<PartPlace, u32>) -> Self {
        let mut unsent = BTreeMap::<_, (usize, usize)>::new();
        recorded.values().filter(|&&it| it != PLAIN).for_each(|&it| unsent.entry(it).or_default().0 += 1);
        let last_number = recorded.values().copied().max().unwrap_or(PLAIN);
        let (sent, parked, is_deferring) = Default::default();
        Self { recorded, unsent, last_number, sent, open: Window::new(None, 0), parked, is_deferring }
    }

    pub fn begin_reading(&mut self) {
        self.is_deferring = false;
        self.close();
    }

    pub fn fate(&self, place: PartPlace) -> Fate {
        let fate = match self.recorded.get(&place) {
            _ if self.sent.contains(&place) => return Fate::Skipped,
            Some(&PLAIN) => return Fate::Plain,
            Some(&number) => Fate::In(number),
            None => Fate::Undecided,
        };
        let is_wanted = !self.is_deferring || self.open.recorded.is_some() && self.open.takes(fate);
        if is_wanted { fate } else { Fate::Skipped }
    }

    /// Returns the open window, and opens the next.
    pub fn close(&mut self) -> Window {
        let next = match self.unsent.first_entry().filter(|_| !self.is_deferring) {
            Some(next) => {
                let (number, (parts, first_bin)) = next.remove_entry();
                Window::new(Some((number, parts)), first_bin)
            }
            None => Window::new(None, 0),
        };
        mem::replace(&mut self.open, next)
    }

    /// The parked parts that belong in the open window.
    pub fn unpark(&mut self) -> Vec<(PartPlace, Pile)> {
        let (due, later): (Vec<_>, Vec<_>) = mem::take(&mut self.parked)
            .into_iter()
            .partition(|&(place, _)| self.open.takes(self.fate(place)));
        self.parked = later.into_iter().collect();
        due
    }

    pub fn new_number(&mut self) -> u32 {
        self.last_number = self.last_number.saturating_add(1);
        self.last_number
    }

    pub fn note_plain(&mut self, place: PartPlace) {
        self.sent.insert(place);
    }

    /// A window's bins before `end` have been sent.
    pub fn note_sent(&mut self, window: &Window, end: usize) {
        match window.recorded.filter(|_| end < BINS) {
            Some((number, parts)) => _ = self.unsent.insert(number, (parts, end)),
            None => self.sent.extend(&window.places),
        }
    }

    /// Gives up following the record. The open window closes with what it has, and all later parts are decided anew.
    pub fn forget_record(&mut self) {
        self.recorded.retain(|_, number| *number == PLAIN);
        self.unsent.clear();
        (self.open.recorded, self.open.is_full) = (None, true);
    }
}
