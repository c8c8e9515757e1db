//! How the bytes of each job are flowing.

use std::{collections::BTreeMap, time::Duration};

use assay_commitment::NodeId;

use crate::meter::{RateMeter, RateSample};

/// The transfers of one job.
pub(crate) struct JobTraffic {
    pub stages: Vec<StageTraffic>,
    /// The last moment at which its outputs were flowing to readers that can be believed.
    pub flowing_at: Duration,
    /// How much time of such flow the latest tick has found. Attempts' clocks are paused for that long.
    pub newly_flowed: Duration,
    /// The workers that have some of its bytes to send.
    pub backlogs: BTreeMap<NodeId, SendBacklog>,
    /// How many uplinks those keep busy for the next window.
    pub busy_uplinks: f64,
    pub sharing: UplinkSharing,
}

impl JobTraffic {
    pub(super) fn new(stages: usize) -> Self {
        Self {
            stages: std::iter::repeat_with(StageTraffic::default).take(stages).collect(),
            flowing_at: Duration::ZERO,
            newly_flowed: Duration::ZERO,
            backlogs: BTreeMap::new(),
            busy_uplinks: 0.0,
            sharing: UplinkSharing::ALONE,
        }
    }
}

/// The transfer of a stage's outputs from workers to their readers, taken as a whole.
#[derive(Default)]
pub(crate) struct StageTraffic {
    pub meter: RateMeter,
    /// What workers have yet to send of it, to readers that have not started too.
    pub unsent_bytes: f64,
    /// The bytes a second that it moved in the latest window, and the most that it has ever moved.
    pub rate: Option<f64>,
    pub peak_rate: f64,
}

/// How much a job is slowed because holders share their uplinks evenly among all jobs, from now until this job's last
/// byte is sent. Both figures are 1 when the job is alone.
#[derive(Clone, Copy)]
pub(crate) struct UplinkSharing {
    /// How many jobs send in that time, on average, and so how much slower each one goes.
    pub jobs: f64,
    /// The share of all jobs' unsent bytes that goes in that time.
    pub share_of_backlog: f64,
}

impl UplinkSharing {
    const ALONE: Self = Self { jobs: 1.0, share_of_backlog: 1.0 };

    /// The figures for a job with `own` bytes unsent, given the unsent bytes of `all` jobs, its own included. While
    /// it lasts, no other job gets more bytes sent than it does.
    pub fn among(own: f64, all: &[f64]) -> Self {
        if own <= 0.0 {
            return Self::ALONE;
        }
        let meanwhile: f64 = all.iter().map(|bytes| bytes.min(own)).sum();
        Self { jobs: meanwhile / own, share_of_backlog: meanwhile / all.iter().sum::<f64>() }
    }
}

/// What one worker still has to send for one job, and how fast it is sending. It is kept for each job, because a
/// holder could otherwise serve a large job well to hide that it withholds from a small one.
#[derive(Clone, Copy, Default)]
pub(crate) struct SendBacklog {
    pub meter: RateMeter,
    /// The latest window, if the worker had a backlog all through it.
    pub latest: Option<RateSample>,
    /// The bytes that running attempts can be believed to wait for.
    pub owed_bytes: f64,
    /// All that it has yet to send, to readers that have not started too.
    pub unsent_bytes: f64,
}
