//! The names of jobs and tasks.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// The name of a job, and of the upload that becomes it. People see it as 16 hexadecimal digits.
///
/// A coordinator draws it at random when the upload opens, apart from its last two bytes. Those tell notaries
/// [whose job it is](Self::submitter_tag) and [which secret checks it](Self::tally_generation).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// One task of a job. Sorting puts producers before their consumers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    /// Its stage's position in the pipeline, from 0.
    pub stage: u8,
    /// Its position in that stage, from 0.
    pub index: u32,
}

impl JobId {
    /// A new id, from the low 48 bits of `random`.
    pub fn new(random: u64, submitter_tag: u8, tally_generation: u8) -> Self {
        Self(random << u16::BITS | u64::from(u16::from_be_bytes([submitter_tag, tally_generation])))
    }

    /// A byte that is the same for all of one submitter's jobs, by which notaries share their cores. Two submitters
    /// have the same with a chance of 1 in 256, and then split one share.
    pub fn submitter_tag(self) -> u8 {
        (self.0 >> u8::BITS) as u8
    }

    /// The number of the job's tally secret. Being part of the id, it never changes, and no two notaries can disagree on
    /// it, however old their settings are.
    pub fn tally_generation(self) -> u8 {
        self.0 as u8
    }
}

impl TaskId {
    /// Task `index` of `stage`.
    pub const fn new(stage: u8, index: u32) -> Self {
        Self { stage, index }
    }
}

impl fmt::Debug for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.stage, self.index)
    }
}

impl JobId {
    /// Reads an id that is written out with all its digits. Anything shorter may be a prefix or a name.
    pub fn parse_whole(text: &str) -> Option<Self> {
        text.parse().ok().filter(|id: &Self| id.to_string().eq_ignore_ascii_case(text))
    }

    /// The job whose result has the input or side input with this name, if that is of the form `job:ID/PATH`.
    pub fn of_result_file(name: &str) -> Option<Self> {
        name.strip_prefix("job:")?.split('/').next().and_then(Self::parse_whole)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for JobId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for JobId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl Serialize for JobId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for JobId {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            u64::deserialize(from).map(Self)
        }
    }
}
