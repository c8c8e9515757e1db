//! Whether the PC runs on its battery, and whether other programs are keeping it busy.
//!
//! Each is looked at only if the owner has asked to pause for it. What cannot be read counts as no reason to pause.

#[cfg_attr(windows, path = "sensors/cpu_windows.rs")]
mod cpu;
#[cfg_attr(target_os = "linux", path = "sensors/power_linux.rs")]
mod power;

use std::time::Instant;

use self::cpu::CpuMeter;
use crate::{
    params::{BUSY_AFTER, IDLE_AFTER, SAMPLE_PERIOD},
    settings::Settings,
};

/// The latest readings.
#[derive(Default)]
pub struct Sensors {
    pub is_on_battery: bool,
    busy: Debounced,
    cpu: Option<CpuMeter>,
    sampled: Option<Instant>,
}

impl Sensors {
    pub fn is_busy(&self) -> bool {
        self.busy.is_busy
    }

    /// Takes new readings if they are due.
    pub fn sample(&mut self, settings: &Settings) {
        let now = Instant::now();
        if self.sampled.is_some_and(|sampled| now < sampled + SAMPLE_PERIOD) {
            return;
        }
        self.sampled = Some(now);
        self.is_on_battery = settings.pause_on_battery && power::is_on_battery();
        match settings.pause_when_busy.0 {
            Some(threshold) => {
                self.cpu = self.cpu.take().or_else(CpuMeter::new);
                let percent = self.cpu.as_mut().and_then(CpuMeter::others_percent);
                self.busy.record(percent.is_some_and(|percent| percent > threshold.into()), now);
            }
            None => (self.busy, self.cpu) = Default::default(),
        }
    }
}

/// Changes only once the samples have disagreed with it for a while.
#[derive(Default)]
struct Debounced {
    is_busy: bool,
    contradicted_since: Option<Instant>,
}

impl Debounced {
    fn record(&mut self, is_busy: bool, now: Instant) {
        let since = *self.contradicted_since.get_or_insert(now);
        if is_busy == self.is_busy || now >= since + if is_busy { BUSY_AFTER } else { IDLE_AFTER } {
            *self = Self { is_busy, contradicted_since: None };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spike_does_not_pause_the_worker_and_a_lull_does_not_resume_it() {
        let (mut busy, mut now) = (Debounced::default(), Instant::now());
        let mut after = |is_busy, samples| {
            for _ in 0..samples {
                now += SAMPLE_PERIOD;
                busy.record(is_busy, now);
            }
            busy.is_busy
        };
        assert_eq!(
            [after(true, 3), after(false, 1), after(true, 3), after(true, 1)],
            [false, false, false, true]
        );
        assert_eq!(
            [after(false, 15), after(true, 1), after(false, 15), after(false, 1)],
            [true, true, true, false]
        );
    }
}
