//! The starvation trial: all nodes of one role are held to a quarter of the CPU that they were using, and then let go.
//!
//! A grid that is short of CPU must only be slow. It must not make more work for itself, and it must recover at once.

use std::{
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use nix::{sys::signal::Signal, time::ClockId, unistd::Pid};
use serde_json::{Value, json};

use super::timeline::{Second, Timeline};
use crate::cluster::pid_registry::signal;

const SHARE: f64 = 0.25;
/// Use of the CPU, speed and dials are compared with those of this time before the trial.
const BASELINE: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(2);
/// CPU time that is not used can be saved up for this long, as in a period of a cgroup's quota.
const PERIOD: Duration = Duration::from_millis(100);
/// The job is back at full speed when, for so many seconds, the homes move this share of the bytes that they did before.
const FULL_SPEED: (usize, f64) = (3, 0.8);

#[derive(Clone, Copy, clap::Args)]
pub struct TrialOptions {
    /// In each leg, hold these to a quarter of the CPU that they were using. The job must be long enough to outlast it
    #[arg(long, value_name = "ROLE")]
    pub starve: Option<Starved>,
    /// When to begin, after the job is acknowledged. It is at least 10
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    starve_at: u64,
    /// For how long
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    starve_for: u64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Starved {
    Workers,
    Notaries,
    Coordinators,
}

/// A trial that is waiting for its time, under way or over.
pub struct Trial(JoinHandle<Held>);

struct Held {
    from: Instant,
    until: Instant,
    cores_before: f64,
    cores_during: f64,
    longest_stop: Duration,
}

impl Starved {
    pub fn role(self) -> &'static str {
        match self {
            Self::Workers => "worker",
            Self::Notaries => "notary",
            Self::Coordinators => "coordinator",
        }
    }
}

impl Trial {
    /// Call it when the job is acknowledged.
    pub fn begin(options: TrialOptions, pids: Vec<u32>) -> Self {
        Self(thread::spawn(move || {
            thread::sleep(Duration::from_secs(options.starve_at).saturating_sub(BASELINE));
            let mut meter = CpuMeter::new(pids);
            thread::sleep(BASELINE);
            let cores = meter.take() / BASELINE.as_secs_f64();
            hold(meter, cores, Duration::from_secs(options.starve_for))
        }))
    }

    /// Call it while the nodes still run. It waits for the end of the trial, if the job ended first.
    pub fn figures(self, timeline: &Timeline, tasks: u64) -> Value {
        let held = self.0.join().expect("the trial does not panic");
        let [from, until] = [held.from, held.until].map(|time| timeline.position(time));
        let seconds = timeline.seconds();
        let before = &seconds[timeline.position(held.from - BASELINE)..from];
        let (during, after) = (&seconds[from..until], &seconds[until..]);
        let mean = |seconds: &[Second], figure: fn(&Second) -> f64| {
            seconds.iter().map(figure).sum::<f64>() / seconds.len() as f64
        };
        let (dials, moved) =
            (|it: &Second| it.dials_per_s, |it: &Second| it.uplinks_used + it.operator_vs_uplinks);
        let is_at_full_speed = |window: &[Second]| mean(window, moved) >= FULL_SPEED.1 * mean(before, moved);
        let made_again = |seconds: &[Second]| seconds.last().map_or(0, |it| it.regenerated);
        let outputs_made_again = made_again(seconds) - made_again(before);
        json!({
            "job_outlasted_it": !after.is_empty(),
            "cores_before": held.cores_before,
            "cores_during": held.cores_during,
            "longest_stop_ms": held.longest_stop.as_millis() as u64,
            "outputs_made_again": outputs_made_again,
            "made_again_share": outputs_made_again as f64 / tasks as f64,
            "dials_per_s_before": mean(before, dials),
            "dials_per_s_during": mean(during, dials),
            "seconds_to_full_speed": after.windows(FULL_SPEED.0).position(is_at_full_speed),
        })
    }
}

/// Stops all the processes whenever together they have used more than their share. That is what a cgroup's quota does,
/// but a cgroup would outlive a benchmark that is killed.
fn hold(mut meter: CpuMeter, cores_before: f64, time: Duration) -> Held {
    let (from, cores) = (Instant::now(), SHARE * cores_before);
    let (mut credit, mut used, mut last_tick) = (0.0, 0.0, from);
    let (mut stopped_since, mut longest_stop) = (None::<Instant>, Duration::ZERO);
    while from.elapsed() < time {
        thread::sleep(TICK);
        let (now, spent) = (Instant::now(), meter.take());
        credit = (credit + cores * (now - last_tick).as_secs_f64() - spent).min(cores * PERIOD.as_secs_f64());
        (used, last_tick) = (used + spent, now);
        match stopped_since {
            None if credit < 0.0 => {
                meter.signal(Signal::SIGSTOP);
                stopped_since = Some(now);
            }
            Some(since) if credit >= 0.0 => {
                meter.signal(Signal::SIGCONT);
                (stopped_since, longest_stop) = (None, longest_stop.max(now - since));
            }
            _ => {}
        }
    }
    meter.signal(Signal::SIGCONT);
    Held { from, until: Instant::now(), cores_before, cores_during: used / time.as_secs_f64(), longest_stop }
}

/// Processes, and the CPU time that each had used when it was last read.
struct CpuMeter(Vec<(u32, Duration)>);

impl CpuMeter {
    fn new(pids: Vec<u32>) -> Self {
        let mut meter = Self(pids.into_iter().map(|pid| (pid, Duration::ZERO)).collect());
        meter.take();
        meter
    }

    /// The CPU seconds since the last call. A process that has gone is forgotten, before its pid can be reused.
    fn take(&mut self) -> f64 {
        let mut spent = Duration::ZERO;
        self.0.retain_mut(|(pid, before)| {
            let Ok(now) = ClockId::pid_cpu_clock_id(Pid::from_raw(*pid as i32)).and_then(ClockId::now) else {
                return false;
            };
            spent += Duration::from(now).saturating_sub(std::mem::replace(before, now.into()));
            true
        });
        spent.as_secs_f64()
    }

    fn signal(&self, which: Signal) {
        self.0.iter().for_each(|&(pid, _)| signal(pid, which));
    }
}
