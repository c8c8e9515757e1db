//! What a running grid's links, disks and cores are doing, sampled so that one can see where a job's time went.

use std::{
    collections::BTreeMap,
    fmt::Write,
    time::{Duration, Instant},
};

use anyhow::Result;
use assay_api::JobStatus;
use assay_sim::roofline::Links;
use serde::{Deserialize, Serialize};

use crate::{
    Cluster, Metrics, Node, Role,
    cluster::{bytes_per_second, cores::Ticks},
    waiting::pause,
};

const SAMPLE_EVERY: Duration = Duration::from_secs(10);
/// Workers are asked for their status this long before it is read.
const STATUS_LEAD_TIME: Duration = Duration::from_secs(1);
/// A longer job's table shows only every second sample, or every third.
const ROWS_MAX: usize = 40;

/// Call [`Gauges::tick`] often while a job runs.
pub struct Gauges {
    began: Instant,
    has_asked_workers: bool,
    /// The bytes that each worker had sent when it last said.
    sent_bytes: BTreeMap<String, u64>,
    notary_bytes: [f64; 2],
    ticks: Ticks,
    /// What the links had carried at each sample.
    carried: Vec<(f64, Links)>,
    pub samples: Vec<GaugeSample>,
}

/// Counts are those at `seconds`. Shares are from 0 to 1, over the time since the sample before.
#[derive(Serialize)]
pub struct GaugeSample {
    pub seconds: f64,
    /// For each stage: attempts under way, outputs that are current, and outputs that are proven.
    pub stages: Vec<[u32; 3]>,
    pub regenerated: u64,
    pub notary_runs: u64,
    /// The sum of the workers' uplinks, in bytes a second.
    pub uplinks: f64,
    pub uplinks_used: f64,
    pub notary_out_used: f64,
    pub notary_in_used: f64,
    /// Of the cores that the lab may use, by any process. Near 1, the run measures the machine and not the grid.
    pub cores_used: f64,
    pub fullest_worker_disk_bytes: u64,
}

/// The part of `assay worker status --json` that is sampled.
#[derive(Deserialize)]
struct WorkerStatus {
    sent_bytes: u64,
    disk_bytes: u64,
}

impl Gauges {
    pub fn begin() -> Self {
        let (has_asked_workers, sent_bytes, notary_bytes, samples) = Default::default();
        Self {
            began: Instant::now(),
            ticks: Ticks::now(),
            carried: Vec::new(),
            has_asked_workers,
            sent_bytes,
            notary_bytes,
            samples,
        }
    }

    pub fn tick(&mut self, cluster: &Cluster, status: Option<&JobStatus>) {
        let last = self.samples.last().map_or(0.0, |sample| sample.seconds);
        let since = self.began.elapsed().saturating_sub(Duration::from_secs_f64(last));
        if self.has_asked_workers && since >= SAMPLE_EVERY {
            self.has_asked_workers = false;
            let sample = self.sample(cluster, status, since.as_secs_f64());
            self.samples.push(sample);
        } else if !self.has_asked_workers && since + STATUS_LEAD_TIME >= SAMPLE_EVERY {
            self.has_asked_workers = true;
            cluster.nodes(Role::Worker).for_each(Node::ask_for_status);
        }
    }

    fn sample(&mut self, cluster: &Cluster, status: Option<&JobStatus>, interval: f64) -> GaugeSample {
        let (mut sent, mut fullest_worker_disk_bytes) = (0, 0);
        for node in cluster.nodes(Role::Worker) {
            let Some(worker) = node.last_status::<WorkerStatus>() else { continue };
            let before = self.sent_bytes.insert(node.name.clone(), worker.sent_bytes);
            sent += worker.sent_bytes.saturating_sub(before.unwrap_or(0));
            fullest_worker_disk_bytes = worker.disk_bytes.max(fullest_worker_disk_bytes);
        }
        let counters = operator_bytes(cluster);
        let now = ["to_workers", "from_workers"].map(|name| counters.get(name).copied().unwrap_or_default());
        let before = std::mem::replace(&mut self.notary_bytes, now);
        let uplinks = self.carried.last().map_or(0.0, |(_, links)| links.uplinks) + sent as f64;
        let [input, result] = ["input", "result"].map(|name| counters.get(name).copied().unwrap_or_default());
        let notaries = now[1] + (input + result) * cluster.spec().times_taken_in() - result;
        self.carried.push((self.began.elapsed().as_secs_f64(), Links { uplinks, notaries }));
        let notary_link = cluster.spec().notary_link.map_or(f64::INFINITY, bytes_per_second);
        let [notary_out_used, notary_in_used] =
            [0, 1].map(|way| (now[way] - before[way]) / interval / notary_link);
        let ticks_before = std::mem::replace(&mut self.ticks, Ticks::now());
        let stages = status.iter().flat_map(|status| &status.activity.stages);
        let progress = status.map(|status| status.progress).unwrap_or_default();
        GaugeSample {
            seconds: self.began.elapsed().as_secs_f64(),
            stages: stages.map(|stage| [stage.running, stage.current, stage.proven]).collect(),
            regenerated: progress.regenerated,
            notary_runs: progress.notary_runs,
            uplinks: cluster.uplinks(),
            uplinks_used: sent as f64 / interval / cluster.uplinks(),
            notary_out_used,
            notary_in_used,
            cores_used: self.ticks.busy_share_since(ticks_before),
            fullest_worker_disk_bytes,
        }
    }

    /// What the links had carried at each sample, and at the end of a job that took this long.
    pub fn carried_by(&mut self, cluster: &Cluster, seconds: f64) -> Result<Vec<(f64, Links)>> {
        cluster.nodes(Role::Worker).for_each(Node::ask_for_status);
        pause(STATUS_LEAD_TIME)?;
        self.sample(cluster, None, 1.0);
        Ok(self.carried.iter().map(|&(time, links)| (time.min(seconds), links)).collect())
    }

    /// The mean of a figure over the job, unless that was too short for a sample.
    pub fn mean(&self, figure: impl Fn(&GaugeSample) -> f64) -> Option<f64> {
        (!self.samples.is_empty())
            .then(|| self.samples.iter().map(figure).sum::<f64>() / self.samples.len() as f64)
    }

    /// The samples as text, for the stages of this job.
    pub fn table(&self, status: &JobStatus) -> String {
        let names: String = status.stages.iter().map(|stage| format!("{:>16}", stage.name)).collect();
        let mut table = format!(
            "        running/current/proven, and the share of each link that was in use\n     s{names}"
        );
        table += "  regenerated  notary runs  uplinks  notary out   in  cores  fullest disk\n";
        for rows in self.samples.chunks(self.samples.len().div_ceil(ROWS_MAX).max(1)) {
            let last = &rows[rows.len() - 1];
            let percent = |share: fn(&GaugeSample) -> f64| {
                100.0 * rows.iter().map(share).sum::<f64>() / rows.len() as f64
            };
            let stage =
                |at| last.stages.get(at).map_or("-".into(), |[a, b, c]: &[u32; 3]| format!("{a}/{b}/{c}"));
            let stages: String = (0..status.stages.len()).map(|at| format!("{:>16}", stage(at))).collect();
            let _ = writeln!(
                table,
                "{:6.0}{stages}{:13}{:13}{:8.0}%{:11.0}%{:4.0}%{:6.0}%{:11} MB",
                last.seconds,
                last.regenerated,
                last.notary_runs,
                percent(|sample| sample.uplinks_used),
                percent(|sample| sample.notary_out_used),
                percent(|sample| sample.notary_in_used),
                percent(|sample| sample.cores_used),
                last.fullest_worker_disk_bytes / 1_000_000,
            );
        }
        table
    }
}

/// Every counter `assay_notary_NAME_bytes_total` by its name, summed over the notaries that answer.
pub fn operator_bytes(cluster: &Cluster) -> BTreeMap<String, f64> {
    let scrape = |url| Metrics::scrape_trusting(url, &[], &cluster.manifest().token);
    sum_byte_counters(cluster.roster().notaries.iter().flat_map(|notary| scrape(&notary.url)))
}

/// The same, from each notary's metrics.
pub fn sum_byte_counters(notaries: impl IntoIterator<Item = Metrics>) -> BTreeMap<String, f64> {
    let mut sums = BTreeMap::new();
    for metrics in notaries {
        for (name, bytes) in metrics.between("assay_notary_", "_bytes_total") {
            *sums.entry(name.to_owned()).or_default() += bytes;
        }
    }
    sums
}
