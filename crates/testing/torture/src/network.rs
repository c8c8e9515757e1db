//! Partitions and packet loss between local processes, with nftables.
//!
//! Rules are only ever made inside a network namespace of our own, where they can touch nobody else's traffic. They
//! name UDP ports, which is how nodes talk to each other. Clients use TCP, and so still reach a coordinator that is
//! cut off: just what it takes to draw a stale answer from it. The exception is the notaries' tunnels, which share a
//! TCP port with clients, and are told from them by their first byte.

use std::{
    cell::Cell,
    collections::BTreeSet,
    env, fs,
    os::unix::process::CommandExt,
    process::{self, Stdio},
};

use anyhow::Result;
use assay_net::TUNNEL_MAGIC_BYTE;
use tokio::process::Command;

use crate::grid::output;

/// Holds the name of the namespace that we came from, so that a stray setting cannot pass for isolation.
const CAME_FROM: &str = "ASSAY_TORTURE_CAME_FROM";
const UNSHARE: [&str; 4] = ["--net", "--mount", "sh", "-c"];
/// 20 bytes of IP header, 32 of TCP header, and the magic byte, which is sent alone.
const MAGIC_PACKET_BYTES: u32 = 53;

/// Proof that this process has a network and mounts of its own.
pub struct Network {
    cuts: Cell<u64>,
}

/// Which packets to drop, and what `percent` of them.
pub enum DropRule {
    /// From some UDP ports to others. No ports means all that the other side does not name.
    Datagrams { from: Vec<u16>, to: Vec<u16>, percent: u32 },
    /// Of every tunnel, both ways, since a packet on loopback does not show which notary dialled.
    Tunnels { percent: u32 },
}

/// Rules that are in force.
#[must_use]
pub struct PacketFilter(String);

impl Network {
    /// Starts this program again in namespaces of its own, if the system lets it and it is not there yet.
    pub fn isolate() -> Option<Self> {
        let here = fs::read_link("/proc/self/ns/net").ok()?;
        if let Some(before) = env::var_os(CAME_FROM) {
            return (before != here && before.to_string_lossy().starts_with("net:"))
                .then(|| Self { cuts: Cell::new(0) });
        }
        let set_up = set_up();
        let unshare = |user: &[&str]| {
            let mut unshare = process::Command::new("unshare");
            unshare.args(user);
            unshare
        };
        let works = |user: &&[&str]| {
            let status = unshare(user).args(UNSHARE).arg(&set_up).stderr(Stdio::null()).status();
            status.is_ok_and(|status| status.success())
        };
        // The real root stays what it is, since only it can mount disks that hang.
        let mut again = unshare([&[][..], &["--map-root-user"]].into_iter().find(works)?);
        again.args(UNSHARE).arg(format!(r#"{set_up} && exec "$0" "$@""#)).arg(env::current_exe().ok()?);
        let _only_on_failure = again.args(env::args_os().skip(1)).env(CAME_FROM, here).exec();
        None
    }

    pub async fn cut(&self, rules: &[DropRule]) -> Result<PacketFilter> {
        let chain = format!("inet torture cut{}", self.cuts.replace(self.cuts.get() + 1));
        // On the way in, because a drop on the way out would tell the sender.
        let mut script = format!("add chain {chain} {{ type filter hook input priority 0; }}");
        for rule in rules {
            let (packets, percent) = match rule {
                DropRule::Datagrams { from, to, .. } if from.is_empty() && to.is_empty() => continue,
                DropRule::Datagrams { from, to, percent } => {
                    (format!("udp sport {} udp dport {}", ports(from, to), ports(to, from)), percent)
                }
                DropRule::Tunnels { percent } => (format!("ct mark {TUNNEL_MAGIC_BYTE}"), percent),
            };
            script += &format!("; add rule {chain} {packets} numgen random mod 100 <= {} drop", percent - 1);
        }
        output(Command::new("nft").arg(script)).await?;
        Ok(PacketFilter(chain))
    }
}

impl PacketFilter {
    pub async fn heal(self) -> Result<()> {
        output(Command::new("nft").arg(format!("flush chain {0}; delete chain {0}", self.0))).await.map(drop)
    }
}

/// Marks each tunnel by its magic byte, so that a cut also finds those that are open already.
fn set_up() -> String {
    let magic = format!("ip protocol tcp ip length {MAGIC_PACKET_BYTES} @th,256,8 {TUNNEL_MAGIC_BYTE}");
    let chain = format!(
        "chain tunnels {{ type filter hook input priority -1; {magic} ct mark set {TUNNEL_MAGIC_BYTE}; }}"
    );
    format!("ip link set lo up && echo 'table inet torture {{ {chain}; }}' | nft -f -")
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
