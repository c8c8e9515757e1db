//! Keeping strangers' datagrams from spending the monthly data cap.
//!
//! The owner pays for whatever reaches the PC, so it all counts. When junk has taken a fiftieth of the cap, the worker moves to
//! another port. When it has taken as much again, the worker does without UDP for the rest of the month, and works through the
//! notaries.

use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::{
    data_usage::Month,
    folder::{StateFile, WorkerFolder},
};

const STEP_ONE_IN: u64 = 50;
/// The count is saved whenever it has moved by this part of a step, so that a restart forgets little of it.
const SAVES_PER_STEP: u64 = 20;

/// How far the worker has had to give way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Retreat {
    None,
    AnotherPort,
    NoUdp,
}

/// This month's junk.
#[derive(Default, Serialize, Deserialize)]
pub struct Junk {
    resets_on: Option<Date>,
    bytes: u64,
    #[serde(skip)]
    saved_bytes: u64,
}

impl Junk {
    pub fn load(folder: &WorkerFolder) -> Self {
        folder.read(StateFile::Junk).unwrap_or_default()
    }

    /// Counts more junk, or less. Without a cap it costs nothing, and is not counted.
    pub fn add(&mut self, bytes: i64, month: Month, folder: &WorkerFolder) -> Retreat {
        let Some(cap) = month.cap_bytes else { return Retreat::None };
        if self.resets_on.replace(month.resets_on) != Some(month.resets_on) {
            self.bytes = 0;
        }
        self.bytes = self.bytes.saturating_add_signed(bytes);
        let step = (cap / STEP_ONE_IN).max(1);
        if self.bytes.abs_diff(self.saved_bytes) > step / SAVES_PER_STEP
            || bytes > 0 && self.bytes >= 2 * step
        {
            self.saved_bytes = self.bytes;
            let _only_a_restart_needs_it = folder.write(StateFile::Junk, self);
        }
        match self.bytes / step {
            0 => Retreat::None,
            1 => Retreat::AnotherPort,
            _ => Retreat::NoUdp,
        }
    }
}
