//! Partitions and packet loss between local processes, with nftables.
//!
//! Rules are only ever made inside a network namespace of our own, where they can touch nobody else's traffic. They
//! name UDP ports, which is how nodes talk to each other. Clients use TCP, and so still reach a coordinator that is
//! cut off: just what it takes to draw a stale answer from it.

use std::{
    cell::Cell,
    collections::BTreeSet,
    env, fs,
    os::unix::process::CommandExt,
    process::{self, Stdio},
};

use anyhow::Result;
use tokio::process::Command;

use crate::grid::output;

/// Holds the name of the namespace that we came from, so that a stray setting cannot pass for isolation.
const CAME_FROM: &str = "ASSAY_TORTURE_CAME_FROM";
const UNSHARE: [&str; 5] = ["--map-root-user", "--net", "--mount", "sh", "-c"];
const SET_UP: &str = "ip link set lo up && nft add table inet torture";

/// Proof that this process has a network and mounts of its own.
pub struct Network {
    cuts: Cell<u64>,
}

/// Drops `percent` of the packets from some ports to others. No ports means all that the other side does not name.
pub struct Rule {
    pub from: Vec<u16>,
    pub to: Vec<u16>,
    pub percent: u32,
}

/// Rules that are in force.
#[must_use]
pub struct Cut(String);

impl Network {
    /// Starts this program again in namespaces of its own, if the system lets it and it is not there yet.
    pub fn isolate() -> Option<Self> {
        let here = fs::read_link("/proc/self/ns/net").ok()?;
        if let Some(before) = env::var_os(CAME_FROM) {
            return (before != here && before.to_string_lossy().starts_with("net:"))
                .then(|| Self { cuts: Cell::new(0) });
        }
        let unshare = || process::Command::new("unshare");
        unshare()
            .args(UNSHARE)
            .arg(SET_UP)
            .stderr(Stdio::null())
            .status()
            .ok()
            .filter(|status| status.success())?;
        let mut again = unshare();
        again.args(UNSHARE).arg(format!(r#"{SET_UP} && exec "$0" "$@""#)).arg(env::current_exe().ok()?);
        let _only_on_failure = again.args(env::args_os().skip(1)).env(CAME_FROM, here).exec();
        None
    }

    pub async fn cut(&self, rules: &[Rule]) -> Result<Cut> {
        let chain = format!("inet torture cut{}", self.cuts.replace(self.cuts.get() + 1));
        // On the way in, because a drop on the way out would tell the sender.
        let mut script = format!("add chain {chain} {{ type filter hook input priority 0; }}");
        for rule in rules.iter().filter(|rule| rule.from.len() + rule.to.len() > 0) {
            let (from, to) = (ports(&rule.from, &rule.to), ports(&rule.to, &rule.from));
            let chance = format!("numgen random mod 100 <= {}", rule.percent - 1);
            script += &format!("; add rule {chain} udp sport {from} udp dport {to} {chance} drop");
        }
        output(Command::new("nft").arg(script)).await?;
        Ok(Cut(chain))
    }
}

impl Cut {
    pub async fn heal(self) -> Result<()> {
        output(Command::new("nft").arg(format!("flush chain {0}; delete chain {0}", self.0))).await.map(drop)
    }
}

fn ports(these: &[u16], others: &[u16]) -> String {
    let set = |ports: &[u16]| ports.iter().map(u16::to_string).collect::<Vec<_>>().join(", ");
    if these.is_empty() { format!("!= {{ {} }}", set(others)) } else { format!("{{ {} }}", set(these)) }
}

/// The UDP ports that a process has open.
pub fn udp_ports(pid: u32) -> Vec<u16> {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let open: BTreeSet<_> = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok()).collect();
    let tables =
        ["udp", "udp6"].map(|name| fs::read_to_string(format!("/proc/self/net/{name}")).unwrap_or_default());
    let port = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        open.get(std::path::Path::new(&format!("socket:[{}]", columns.get(9)?)))?;
        u16::from_str_radix(columns[1].rsplit(':').next()?, 16).ok()
    };
    tables.iter().flat_map(|table| table.lines()).filter_map(port).collect()
}
