//! The limits that people write in words: rates, and hours of the day.

use std::{fmt, str::FromStr};

use jiff::civil::Time;

/// A cap on one direction of the link, in Mbit/s as providers quote it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rate(pub Option<f64>);

impl Rate {
    pub const UNLIMITED: Self = Self(None);
    /// Slower than this, a holder's peers take it for stalled.
    const MBIT_MIN: f64 = 0.1;
    /// Each download may run 32 KiB ahead. Below this, a few of them are more than a tenth of ten seconds' worth.
    const DOWNLOAD_MBIT_MIN: f64 = 1.0;

    pub(crate) fn of_download(text: &str) -> Result<Self, String> {
        Self::at_least(Self::DOWNLOAD_MBIT_MIN, text)
    }

    fn at_least(mbit_min: f64, text: &str) -> Result<Self, String> {
        match text.parse::<f64>() {
            _ if text == "unlimited" => Ok(Self::UNLIMITED),
            Ok(mbit) if mbit.is_finite() && mbit >= mbit_min => Ok(Self(Some(mbit))),
            _ => Err(format!("give Mbit/s, {mbit_min} or more, or \"unlimited\"")),
        }
    }

    pub fn bytes_per_second(self) -> Option<u64> {
        self.0.map(|mbit| (mbit * 1e6 / 8.0) as u64)
    }
}

impl FromStr for Rate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::at_least(Self::MBIT_MIN, text)
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(mbit) => write!(f, "{mbit} Mbit/s"),
            None => f.write_str("unlimited"),
        }
    }
}

/// A part of every day, which may run past midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hours {
    from: Time,
    until: Time,
}

impl Hours {
    pub fn contain(self, time: Time) -> bool {
        let Self { from, until } = self;
        if from < until { from <= time && time < until } else { from <= time || time < until }
    }
}

impl FromStr for Hours {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = |text: &str| {
            let (hour, minute) = text.trim().split_once(':').unwrap_or((text.trim(), "0"));
            match (hour.parse().ok()?, minute.parse().ok()?) {
                (24, 0) => Some(Time::midnight()),
                (hour, minute) => Time::new(hour, minute, 0, 0).ok(),
            }
        };
        let hours = text
            .split_once('-')
            .and_then(|(from, until)| Some(Self { from: time(from)?, until: time(until)? }));
        hours.ok_or("give two local times, as in 22:00-07:00")
    }
}

impl fmt::Display for Hours {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { from, until } = self;
        write!(f, "{:02}:{:02}-{:02}:{:02}", from.hour(), from.minute(), until.hour(), until.minute())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hours_may_run_past_midnight() {
        let open = |hours: &str| {
            let hours: Hours = hours.parse().unwrap();
            (0..24).filter(|&hour| hours.contain(jiff::civil::time(hour, 0, 0, 0))).collect::<Vec<_>>()
        };
        assert_eq!(open("22:00-02:30"), [0, 1, 2, 22, 23]);
        assert_eq!(open("9-11"), [9, 10]);
        assert_eq!(open("0-24").len(), 24);
        assert!(["9", "9-25", "9:60-10", "night"].iter().all(|text| text.parse::<Hours>().is_err()));
    }

    #[test]
    fn rates_are_in_megabits() {
        assert_eq!("2".parse::<Rate>().unwrap().bytes_per_second(), Some(250_000));
        assert_eq!("unlimited".parse(), Ok(Rate::UNLIMITED));
        assert!(["0", "-1", "inf", "NaN", "fast"].iter().all(|text| text.parse::<Rate>().is_err()));
    }
}
