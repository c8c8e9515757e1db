//! What the lines, the servers, the job and the machine did in each second of a leg.

use std::time::{Duration, Instant};

use anyhow::Result;
use assay_api::JobStatus;
use serde::Serialize;

use super::{
    grid::Grid,
    internet::{Queued, Traffic},
    owners::AddedDelay,
};
use crate::cluster::cores::Ticks;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A printed row is the mean of so many seconds.
const ROW_SECONDS: usize = 5;
const HEADING: &str = "     s  uplinks = TCP + UDP to servers + peers  kpackets/s  operator MB/s  site MB/s in/out  dials/s  cores  \
                       p95 ms up/down  regenerated  running/current/proven";

pub struct Timeline {
    began: Instant,
    /// At the last sample. The number is that of the owners' pings.
    last: (Instant, Traffic, Ticks, usize),
    seconds: Vec<Second>,
    site_link_before: [Queued; 2],
}

/// Counts are those at `seconds`, and rates are since the sample before.
#[derive(Serialize)]
pub struct Second {
    pub seconds: f64,
    /// All that has left the homes since the leg began.
    pub sent_bytes: u64,
    /// All that has crossed the site's link since then, inwards and outwards.
    pub site_bytes: [u64; 2],
    site_bytes_per_s: [f64; 2],
    /// The sum of the volunteers' uplinks, in bytes a second.
    pub uplinks: f64,
    /// This and the next four are bytes a second, over `uplinks`.
    pub uplinks_used: f64,
    tcp_to_servers: f64,
    udp_to_servers: f64,
    udp_to_peers: f64,
    pub operator_vs_uplinks: f64,
    packets_per_s: f64,
    /// Packets from homes that open a connection: TCP's SYN and QUIC's Initial, repeats and answers included.
    pub dials_per_s: f64,
    /// Of the cores that the lab may use, by any process.
    pub cores_used: f64,
    /// Packets that the machine has held for too long, since the grid began.
    late_packets: u64,
    added_delay_ms: AddedDelay,
    pub regenerated: u64,
    /// For each stage: attempts under way, outputs that are current, and outputs that are proven.
    stages: Vec<[u32; 3]>,
}

impl Timeline {
    pub fn begin(traffic: Traffic, site_link_before: [Queued; 2], pings: usize) -> Self {
        eprintln!("{HEADING}");
        let began = Instant::now();
        Self { began, last: (began, traffic, Ticks::now(), pings), seconds: Vec::new(), site_link_before }
    }

    /// Call it often.
    pub fn tick(&mut self, grid: &Grid, status: Option<&JobStatus>) -> Result<()> {
        if self.began.elapsed().as_secs() <= self.seconds.last().map_or(0, |last| last.seconds as u64)
            || self.last.0.elapsed() < SAMPLE_EVERY / 2
        {
            return Ok(());
        }
        let now = (Instant::now(), grid.internet.traffic()?, Ticks::now(), grid.owners.count());
        let (interval, traffic) = ((now.0 - self.last.0).as_secs_f64(), now.1.since(&self.last.1));
        let uplinks = grid.uplinks();
        let share = |counter| traffic.get(counter).bytes as f64 / interval / uplinks;
        let packets_per_s = |counter| traffic.get(counter).packets as f64 / interval;
        let stages = status.iter().flat_map(|status| &status.activity.stages);
        let site_bytes = self.site_link(grid)?.map(|it| it.bytes);
        let site_before = self.seconds.last().map_or([0; 2], |last| last.site_bytes);
        self.seconds.push(Second {
            seconds: (now.0 - self.began).as_secs_f64(),
            sent_bytes: self.seconds.last().map_or(0, |last| last.sent_bytes)
                + traffic.get("from_homes").bytes,
            site_bytes,
            site_bytes_per_s: [0, 1].map(|way| (site_bytes[way] - site_before[way]) as f64 / interval),
            uplinks,
            uplinks_used: share("from_homes"),
            tcp_to_servers: share("tcp_to_servers"),
            udp_to_servers: share("udp_to_servers"),
            udp_to_peers: share("udp_to_peers"),
            operator_vs_uplinks: share("servers_to_homes"),
            packets_per_s: packets_per_s("from_homes"),
            dials_per_s: packets_per_s("tcp_syn") + packets_per_s("quic_initial"),
            cores_used: now.2.busy_share_since(self.last.2),
            late_packets: grid.internet.late_packets(),
            added_delay_ms: grid.owners.since(self.last.3).unwrap_or_default(),
            regenerated: status.map_or(0, |status| status.progress.regenerated),
            stages: stages.map(|stage| [stage.running, stage.current, stage.proven]).collect(),
        });
        self.last = now;
        if self.seconds.len().is_multiple_of(ROW_SECONDS) {
            eprintln!("{}", row(&self.seconds[self.seconds.len() - ROW_SECONDS..]));
        }
        Ok(())
    }

    /// What has crossed the site's link since the leg began, inwards and outwards.
    pub fn site_link(&self, grid: &Grid) -> Result<[Queued; 2]> {
        let now = grid.internet.site_link()?;
        Ok([0, 1].map(|way| now[way].since(self.site_link_before[way])))
    }

    pub fn seconds(&self) -> &[Second] {
        &self.seconds
    }

    /// How many samples were taken before `time`.
    pub fn position(&self, time: Instant) -> usize {
        let seconds = time.saturating_duration_since(self.began).as_secs_f64();
        self.seconds.partition_point(|sample| sample.seconds < seconds)
    }

    /// The mean of a figure over the leg, unless that was too short for a sample.
    pub fn mean(&self, figure: impl Fn(&Second) -> f64) -> Option<f64> {
        (!self.seconds.is_empty()).then(|| mean(&self.seconds, figure))
    }
}

fn mean(seconds: &[Second], figure: impl Fn(&Second) -> f64) -> f64 {
    seconds.iter().map(figure).sum::<f64>() / seconds.len() as f64
}

fn row(seconds: &[Second]) -> String {
    let last = &seconds[seconds.len() - 1];
    let percent = |share: fn(&Second) -> f64| 100.0 * mean(seconds, share);
    let stages: String =
        last.stages.iter().map(|[a, b, c]| format!("{:>15}", format!("{a}/{b}/{c}"))).collect();
    format!(
        "{:6.0}{:8.0}%{:5.0}%{:5.0}%{:18.0}%{:12.1}{:15.1}{:13.1}/{:<4.1}{:9.0}{:6.0}%{:11.0}/{:<4.0}{:13}{stages}",
        last.seconds,
        percent(|it| it.uplinks_used),
        percent(|it| it.tcp_to_servers),
        percent(|it| it.udp_to_servers),
        percent(|it| it.udp_to_peers),
        mean(seconds, |it| it.packets_per_s) / 1e3,
        mean(seconds, |it| it.operator_vs_uplinks * it.uplinks) / 1e6,
        mean(seconds, |it| it.site_bytes_per_s[0]) / 1e6,
        mean(seconds, |it| it.site_bytes_per_s[1]) / 1e6,
        mean(seconds, |it| it.dials_per_s),
        percent(|it| it.cores_used),
        mean(seconds, |it| it.added_delay_ms.up_p95),
        mean(seconds, |it| it.added_delay_ms.down_p95),
        last.regenerated,
    )
}
