//! How much of each resource a job has had, from which `job profile` tells what its limit was.

use std::{
    ops::{AddAssign, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::Resource;

/// The time for which a job's finished work has needed each resource, at the capacity that this had then. Work that is lost is
/// taken off again. It counts from when its leader began to watch the job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busy {
    /// The time over which this was measured.
    pub watched: Duration,
    micros: [i64; Resource::ALL.len()],
}

impl Busy {
    /// Of one resource.
    pub fn seconds(self, resource: Resource) -> f64 {
        self.micros[resource as usize] as f64 / 1e6
    }

    /// Counts more of one.
    pub fn add(&mut self, resource: Resource, seconds: f64) {
        let micros = &mut self.micros[resource as usize];
        *micros = micros.saturating_add((seconds * 1e6) as i64);
    }

    /// The resource that has been needed longest.
    pub fn busiest(self) -> Resource {
        Resource::ALL.into_iter().max_by_key(|&it| self.micros[it as usize]).expect("there are resources")
    }
}

impl Sub for Busy {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        let micros = std::array::from_fn(|at| self.micros[at].saturating_sub(earlier.micros[at]));
        Self { watched: self.watched.saturating_sub(earlier.watched), micros }
    }
}

impl AddAssign for Busy {
    fn add_assign(&mut self, more: Self) {
        self.watched += more.watched;
        self.micros = std::array::from_fn(|at| self.micros[at].saturating_add(more.micros[at]));
    }
}
