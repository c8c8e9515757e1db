//! The count of bytes sent and received, and the monthly cap on it.
//!
//! A count that is saved after the bytes have moved loses some at every crash, and a worker that crashed often would
//! never reach its cap. So under a cap the file is written ahead: it claims a margin more than has been used, and is
//! written again before that is spent. A crash then counts the margin as used, and a clean stop gives it back.
//! If that write is late, as on a very busy PC, transfers wait for it.
//!
//! Bytes are counted by day, so that changing the billing day or the cap cannot reset the count.

use std::{collections::BTreeMap, io};

use jiff::{ToSpan, civil::Date};
use serde::{Deserialize, Serialize};

use crate::{
    folder::{StateFile, WorkerFolder},
    settings::Settings,
};

/// The worker takes no more tasks once the data that is left is below the size of its outputs plus 1/N of the cap.
const LOW_ONE_IN: u64 = 10;
/// The last 1/N of the cap is kept for handing over.
const CLOSING_ONE_IN: u64 = 20;
/// The margin is what the rate limits pass in this long, if there are any...
const MARGIN_SECONDS: u64 = 5;
/// ...but at most 1/N of the cap.
const MARGIN_ONE_IN: u64 = 50;
/// Without a cap the count is only shown, so it is saved afterwards, in steps of this.
const UNCAPPED_STEP_BYTES: i128 = 100_000_000;
/// A month, with room for days that a wrong clock has made up.
const DAYS_KEPT: usize = 62;

const _: () = assert!(LOW_ONE_IN < CLOSING_ONE_IN && CLOSING_ONE_IN < MARGIN_ONE_IN);

/// The bytes that a worker has moved on each recent day.
pub struct DataUsage {
    folder: WorkerFolder,
    days: BTreeMap<Date, u64>,
    /// How much more the file claims than has been used. It is negative if the file lags.
    saved_ahead_bytes: i128,
}

/// The month so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Month {
    pub used_bytes: u64,
    pub cap_bytes: Option<u64>,
    /// The day on which the count starts again.
    pub resets_on: Date,
}

/// What the rest of the month's data allows. The worker winds down in steps, so that the grid loses no work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DataBudget {
    Plenty,
    /// Take no more tasks, and keep what is left for serving the outputs that are held.
    Low,
    /// Hand over, and disconnect until next month.
    Closing,
    /// Disconnect at once.
    Spent,
}

impl DataUsage {
    /// Reads the count, which is zero for a new worker.
    pub fn load(folder: &WorkerFolder, settings: &Settings) -> io::Result<Self> {
        let days = match folder.read(StateFile::DataUsage) {
            Ok(days) => days,
            Err(error) if error.kind() == io::ErrorKind::NotFound || settings.monthly_data.0.is_none() => {
                BTreeMap::new()
            }
            Err(error) => {
                let path = folder.path_of(StateFile::DataUsage);
                let why = format!("cannot read {} ({error}). Delete it to count from zero", path.display());
                return Err(io::Error::other(why));
            }
        };
        Ok(Self { folder: folder.clone(), days, saved_ahead_bytes: 0 })
    }

    /// Counts bytes that have been sent or received.
    pub fn add(&mut self, bytes: u64, today: Date) {
        let counted = self.days.entry(today).or_default();
        *counted = counted.saturating_add(bytes);
        // Days are dropped by number and not by age, so that a wrong clock cannot wipe the count.
        while self.days.len() > DAYS_KEPT {
            self.days.pop_first();
        }
        self.saved_ahead_bytes -= i128::from(bytes);
    }

    /// The billing month that includes `today`.
    pub fn month(&self, settings: &Settings, today: Date) -> Month {
        let billing_day = today.first_of_month().saturating_add((settings.billing_day - 1).days());
        let start = if billing_day <= today { billing_day } else { billing_day.saturating_sub(1.month()) };
        let resets_on = start.saturating_add(1.month());
        Month {
            used_bytes: self
                .days
                .range(start..resets_on)
                .map(|(_, &bytes)| bytes)
                .fold(0, u64::saturating_add),
            cap_bytes: settings.monthly_data.0.map(|cap| cap.0),
            resets_on,
        }
    }

    /// What a worker that holds `held_bytes` of job data may still do.
    pub fn data_budget(&self, settings: &Settings, today: Date, held_bytes: u64) -> DataBudget {
        let Month { used_bytes, cap_bytes: Some(cap), .. } = self.month(settings, today) else {
            return DataBudget::Plenty;
        };
        match cap.saturating_sub(used_bytes) {
            left if left <= margin_bytes(settings) => DataBudget::Spent,
            left if left <= cap / CLOSING_ONE_IN => DataBudget::Closing,
            left if left <= held_bytes.saturating_add(cap / LOW_ONE_IN) => DataBudget::Low,
            _ => DataBudget::Plenty,
        }
    }

    /// Keeps the file ahead of the count. Call it several times a second while connected.
    pub fn save_ahead(&mut self, settings: &Settings, today: Date) -> io::Result<()> {
        let margin = margin_bytes(settings);
        let least_ahead = if margin == 0 { -UNCAPPED_STEP_BYTES } else { i128::from(margin / 2) };
        if self.saved_ahead_bytes >= least_ahead { Ok(()) } else { self.save(margin, today) }
    }

    /// How much more may move before the file has to be written again. `None` without a cap.
    pub fn prepaid_bytes(&self, settings: &Settings) -> Option<u64> {
        settings.monthly_data.0.map(|_| self.saved_ahead_bytes.try_into().unwrap_or(0))
    }

    /// Saves the exact count. Call it once the worker has disconnected, or just before it restarts.
    pub fn settle(&mut self, today: Date) -> io::Result<()> {
        self.save(0, today)
    }

    fn save(&mut self, ahead_bytes: u64, today: Date) -> io::Result<()> {
        let mut days = self.days.clone();
        let claimed = days.entry(today).or_default();
        *claimed = claimed.saturating_add(ahead_bytes);
        self.folder.write(StateFile::DataUsage, &days)?;
        self.saved_ahead_bytes = ahead_bytes.into();
        Ok(())
    }
}

/// Zero without a cap.
fn margin_bytes(settings: &Settings) -> u64 {
    let rates = [settings.upload, settings.download].map(|rate| rate.bytes_per_second().unwrap_or(u64::MAX));
    let passed = rates[0].saturating_add(rates[1]).saturating_mul(MARGIN_SECONDS);
    settings.monthly_data.0.map_or(0, |cap| passed.min(cap.0 / MARGIN_ONE_IN))
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;

    const GB: u64 = 1_000_000_000;
    const TODAY: Date = date(2027, 3, 10);

    fn capped() -> (tempfile::TempDir, DataUsage, Settings) {
        let dir = tempfile::tempdir().unwrap();
        let settings = Settings { monthly_data: "100GB".parse().unwrap(), ..Settings::default() };
        let usage = DataUsage::load(&WorkerFolder::new(dir.path()), &settings).unwrap();
        (dir, usage, settings)
    }

    #[test]
    fn a_crash_at_any_moment_forgets_no_byte_and_a_clean_stop_adds_none() {
        let (_dir, mut usage, settings) = capped();
        let after_restart = |usage: &DataUsage| {
            DataUsage::load(&usage.folder, &settings).unwrap().month(&settings, TODAY).used_bytes
        };
        // Each step is a second at the rate limits.
        let (step, margin) = (7_500_000, margin_bytes(&settings));
        for used in (1..=20).map(|steps| steps * step) {
            usage.save_ahead(&settings, TODAY).unwrap();
            usage.add(step, TODAY);
            assert!((used..=used + margin).contains(&after_restart(&usage)));
        }
        usage.settle(TODAY).unwrap();
        assert_eq!(after_restart(&usage), 20 * step);
    }

    #[test]
    fn the_worker_winds_down_in_steps_and_starts_again_on_the_billing_day() {
        let (_dir, mut usage, settings) = capped();
        let mut after = |bytes, held_bytes| {
            usage.add(bytes, TODAY);
            usage.data_budget(&settings, TODAY, held_bytes)
        };
        assert_eq!(after(80 * GB, 0), DataBudget::Plenty);
        assert_eq!(after(0, 12 * GB), DataBudget::Low);
        assert_eq!(after(16 * GB, 0), DataBudget::Closing);
        assert_eq!(after(4 * GB - 1000, 0), DataBudget::Spent);
        assert_eq!(usage.data_budget(&settings, date(2027, 3, 31), 0), DataBudget::Spent);
        assert_eq!(usage.data_budget(&settings, date(2027, 4, 1), 0), DataBudget::Plenty);
    }

    #[test]
    fn neither_a_new_billing_day_nor_a_wrong_clock_loses_the_count_or_keeps_it_for_ever() {
        let (_dir, mut usage, settings) = capped();
        usage.add(GB, date(2027, 2, 20));
        usage.add(2 * GB, TODAY);
        let month = usage.month(&Settings { billing_day: 15, ..settings }, TODAY);
        assert_eq!((month.used_bytes, month.resets_on), (3 * GB, date(2027, 3, 15)));

        for wrong in [date(1970, 1, 1), date(2040, 1, 1)] {
            usage.add(GB, wrong);
            assert_eq!(usage.month(&settings, TODAY).used_bytes, 2 * GB);
            assert_eq!(usage.month(&settings, date(2027, 4, 1)).used_bytes, 0);
        }
    }
}
