//! The limits that people write in words: sizes, rates, shares and hours of the day.
//!
//! Each is written in the same way in a flag, in the settings file and on the page, and printing one loses nothing.

use std::{fmt, str::FromStr};

use bytesize::ByteSize;
use jiff::civil::Time;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// A number of bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.trim().parse().map(|ByteSize(bytes)| Self(bytes)).map_err(|_| "give a size, as in 20GB".into())
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let units = [(1_000_000_000, "GB"), (1_000_000, "MB"), (1_000, "kB")];
        let (bytes, unit) =
            units.into_iter().find(|(bytes, _)| self.0.is_multiple_of(*bytes)).unwrap_or((1, "B"));
        write!(f, "{}{unit}", self.0 / bytes)
    }
}

/// The most that may be sent and received in a month, if there is a cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataCap(pub Option<Size>);

impl DataCap {
    /// Less is surely a forgotten unit.
    const MIN: Size = Size(1_000_000);
}

impl FromStr for DataCap {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            _ if text == "unlimited" => Ok(Self(None)),
            Ok(size) if size >= Self::MIN => Ok(Self(Some(size))),
            _ => Err(format!("give a size of {} or more, as in 100GB, or \"unlimited\"", Self::MIN)),
        }
    }
}

impl fmt::Display for DataCap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(size) => size.fmt(f),
            None => f.write_str("unlimited"),
        }
    }
}

/// The percentage of the whole processor that other programs may use before the worker pauses, if it ever does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BusyThreshold(pub Option<u8>);

impl FromStr for BusyThreshold {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim_end_matches('%').parse() {
            _ if text == "never" => Ok(Self(None)),
            Ok(percent @ 0..100) => Ok(Self(Some(percent))),
            _ => Err("give a percentage, as in 25%, or \"never\""),
        }
    }
}

impl fmt::Display for BusyThreshold {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(percent) => write!(f, "{percent}%"),
            None => f.write_str("never"),
        }
    }
}

/// A cap on one direction of the link, in Mbit/s as providers quote it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rate(pub Option<f64>);

impl Rate {
    /// No cap.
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

    pub(crate) fn with_unit(self) -> String {
        self.0.map_or_else(|| self.to_string(), |mbit| format!("{mbit} Mbit/s"))
    }

    /// The cap, or `None` if there is none.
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
            Some(mbit) => write!(f, "{mbit}"),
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
    /// The whole day.
    pub const ANY: Self = Self { from: Time::midnight(), until: Time::midnight() };

    /// Whether this time of day lies within the hours.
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
        hours
            .or((text == "any").then_some(Self::ANY))
            .ok_or("give two local times, as in 22:00-07:00, or \"any\"")
    }
}

impl fmt::Display for Hours {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if *self == Self::ANY {
            return f.write_str("any");
        }
        let Self { from, until } = self;
        write!(f, "{:02}:{:02}-{:02}:{:02}", from.hour(), from.minute(), until.hour(), until.minute())
    }
}

/// People who edit the settings file write `upload = 5` as readily as `upload = "5"`.
#[derive(Deserialize)]
#[serde(untagged)]
enum Written {
    Text(String),
    Number(f64),
}

macro_rules! serialize_as_text {
    ($($limit:ty),*) => {$(
        impl Serialize for $limit {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $limit {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = match Written::deserialize(deserializer)? {
                    Written::Text(text) => text,
                    Written::Number(number) => number.to_string(),
                };
                text.parse().map_err(D::Error::custom)
            }
        }
    )*};
}

serialize_as_text!(Size, DataCap, BusyThreshold, Rate, Hours);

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
