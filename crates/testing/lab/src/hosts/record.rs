//! What a host and each of its nodes use, written to `logs/usage.jsonl` every few seconds.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use crate::{
    Cluster, Metrics, Node, Role,
    cluster::{LinkRates, cores::Ticks, process::memory_bytes},
};

pub const USAGE_FILE: &str = "usage.jsonl";
const RECORD_EVERY: Duration = Duration::from_secs(3);
/// Workers are asked for their status this long before it is read.
const STATUS_LEAD_TIME: Duration = Duration::from_millis(600);

/// One line of the file. All figures of bytes sent and CPU time are totals so far.
#[derive(Serialize, Deserialize)]
pub struct HostUsage {
    /// Unix time. Hosts' clocks should agree within a second or two.
    pub time: f64,
    pub host: String,
    /// The share of all its cores that was busy since the line before, with anything at all.
    pub cores_used: f64,
    /// On every network interface but loopback.
    pub sent_bytes: u64,
    /// The time for which some process waited for a disk. It is 0 on a kernel that does not count that.
    #[serde(default)]
    pub disk_wait_seconds: f64,
    pub nodes: Vec<NodeUsage>,
}

#[derive(Serialize, Deserialize)]
pub struct NodeUsage {
    pub name: String,
    pub role: Role,
    pub cpu_seconds: f64,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
    /// A worker's whole traffic, or a notary's payload with workers.
    #[serde(flatten)]
    pub traffic: NodeTraffic,
    /// What a coordinator has got from workers and notaries.
    pub messages: u64,
    /// A worker's line, if it is limited.
    pub link: Option<LinkRates>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct NodeTraffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// What a notary has taken in from clients.
    #[serde(default)]
    pub uploaded_bytes: u64,
    /// A worker's attempts under way.
    #[serde(default)]
    pub attempts: Vec<Attempt>,
}

#[derive(Serialize, Deserialize)]
pub struct Attempt {
    pub stage: String,
}

pub struct UsageRecorder {
    file: File,
    host: String,
    last: (Instant, Ticks),
    has_asked_workers: bool,
}

pub fn unix_time() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

impl UsageRecorder {
    pub fn create(lab: &Path, host: &str) -> Result<Self> {
        let file = File::create(lab.join("logs").join(USAGE_FILE))?;
        // The first line is due at once, since totals count from it.
        let last = (Instant::now() - RECORD_EVERY, Ticks::now());
        Ok(Self { file, host: host.into(), last, has_asked_workers: false })
    }

    /// Call it often.
    pub fn tick(&mut self, cluster: &Cluster) -> Result<()> {
        let since = self.last.0.elapsed();
        if !self.has_asked_workers && since + STATUS_LEAD_TIME >= RECORD_EVERY {
            self.has_asked_workers = true;
            cluster.nodes(Role::Worker).for_each(Node::ask_for_status);
        } else if since >= RECORD_EVERY {
            self.has_asked_workers = false;
            let (_, before) = std::mem::replace(&mut self.last, (Instant::now(), Ticks::now()));
            let usage = HostUsage {
                time: unix_time(),
                host: self.host.clone(),
                cores_used: self.last.1.busy_share_since(before),
                sent_bytes: interfaces_sent_bytes(),
                disk_wait_seconds: disk_wait_seconds().unwrap_or_default(),
                nodes: cluster.manifest().nodes.iter().map(|node| usage_of(cluster, node)).collect(),
            };
            self.file.write_all((serde_json::to_string(&usage)? + "\n").as_bytes())?;
        }
        Ok(())
    }
}

fn usage_of(cluster: &Cluster, node: &Node) -> NodeUsage {
    let files = WalkDir::new(&node.dir).into_iter().flatten().flat_map(|entry| entry.metadata());
    let traffic = match node.role {
        Role::Worker => node.last_status(),
        Role::Notary => notary_traffic(cluster, node),
        Role::Coordinator => None,
    };
    NodeUsage {
        name: node.name.clone(),
        role: node.role,
        cpu_seconds: cluster.cpu_of(&node.name).as_secs_f64(),
        peak_rss_bytes: memory_bytes(node.pid, "VmHWM").unwrap_or(0),
        disk_bytes: files.map(|file| file.len()).sum(),
        traffic: traffic.unwrap_or_default(),
        messages: coordinator_messages(cluster, node).unwrap_or(0),
        link: node.link,
    }
}

fn notary_traffic(cluster: &Cluster, node: &Node) -> Option<NodeTraffic> {
    let notary = cluster.roster().notaries.iter().find(|notary| notary.name == node.name)?;
    let metrics = Metrics::scrape_trusting(&notary.url, &[], &cluster.manifest().token).ok()?;
    let bytes =
        |kind: &str| metrics.get(&format!("assay_notary_{kind}_bytes_total")).ok().map(|it| it as u64);
    Some(NodeTraffic {
        sent_bytes: bytes("to_workers")?,
        received_bytes: bytes("from_workers")?,
        uploaded_bytes: bytes("input")?,
        attempts: Vec::new(),
    })
}

fn coordinator_messages(cluster: &Cluster, node: &Node) -> Option<u64> {
    let coordinator =
        cluster.roster().coordinators.iter().find(|coordinator| coordinator.name == node.name)?;
    Some(
        Metrics::scrape_trusting(&coordinator.url, &[], &cluster.manifest().token)
            .ok()?
            .get("assay_runner_messages_total")
            .ok()? as u64,
    )
}

/// From Linux's pressure stall information, whose first line ends with a total in microseconds.
fn disk_wait_seconds() -> Option<f64> {
    let pressure = fs::read_to_string("/proc/pressure/io").ok()?;
    Some(pressure.lines().next()?.rsplit_once("total=")?.1.parse::<f64>().ok()? / 1e6)
}

fn interfaces_sent_bytes() -> u64 {
    let interfaces = fs::read_dir("/sys/class/net").into_iter().flatten().flatten();
    let sent = |interface: fs::DirEntry| {
        fs::read_to_string(interface.path().join("statistics/tx_bytes")).ok()?.trim().parse::<u64>().ok()
    };
    interfaces.filter(|interface| interface.file_name() != "lo").filter_map(sent).sum()
}
