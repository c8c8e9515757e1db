//! A small internet of network namespaces, from which no packet can escape.
//!
//! ```text
//! PC ── router (NAT) ══ line ══╗
//! PC ── router (NAT) ══ line ══╬═ backbone ─┬─ three servers
//!                      delay ──╝            └─ the client, which is this process
//! ```
//!
//! A line is a `tbf` each way. Every packet from or to a home passes the backbone's delay device once, and is then
//! counted by nftables, and perhaps lost. Servers and client reach each other at once, and with no limit.
//!
//! With a [`Site`], the servers and this process are behind a router of their own, whose link to the backbone is a `tbf`
//! each way too. Only the machine that uploads stays on the backbone.

use std::{collections::BTreeMap, net::Ipv4Addr, time::Duration};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    delay::{self, DelayLine},
    namespace::Namespace,
};
use crate::{
    LinkRates,
    cluster::{bytes_per_second, cores},
};

/// The backbone's own address. Packets to it wait at a home's line, but are not delayed, lost or counted.
pub const BACKBONE: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 1);
const CLIENT: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 2);
const UPLOADER: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 3);
const SITE_ROUTER: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 4);
const SERVERS: &str = "198.51.100.0/24";
/// The range that RFC 2544 reserves for benchmarks.
const HOMES: &str = "198.18.0.0/15";
const FIRST_HOME: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const ONE_WAY: Duration = Duration::from_millis(40);
const LOSES_ONE_IN: u32 = 1000;
const BUFFER: Duration = Duration::from_millis(200);
/// One round trip, as is usual for a link that is not a home's.
const SITE_BUFFER: Duration = ONE_WAY.saturating_mul(2);
/// A packet with fewer hops to live dies on the way, as those that only open a NAT are meant to.
const HOPS: u8 = 8;
/// Both ends of every cable have one hardware address and no ARP, whose packets a full line could drop.
const PLUG: &str = "address 02:00:00:00:00:01 arp off";
/// While the input arrives, a packet takes its thread about 45 µs, and 150 homes need six cores for that.
const CORES_PER_DELAY_QUEUE: usize = 2;
/// Each queue's thread wakes a thousand times a second, ahead of all else. So a few homes get no more queues than they need.
const HOMES_PER_DELAY_QUEUE: usize = 8;

pub struct Internet {
    backbone: Namespace,
    site_router: Option<Namespace>,
    client: Namespace,
    delay: DelayLine,
}

/// Servers that share one link.
#[derive(Clone, Copy)]
pub struct Site {
    pub notaries: u8,
    /// Each way, with all headers.
    pub mbit: f64,
}

/// What a home's router does to UDP. None lets in a packet that was not asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nat {
    /// A socket keeps its public port, whomever it talks to.
    PortRestricted,
    /// A socket has another public port for each peer.
    Symmetric,
    NoUdp,
}

/// The bounds on a router's table of UDP flows. By default they are Linux's.
#[derive(Clone, Copy, clap::Args)]
pub struct RouterOptions {
    /// Each router drops a new UDP flow while it has this many
    #[arg(long, value_name = "COUNT")]
    router_flows: Option<u32>,
    /// Each router forgets a UDP flow after this long a silence
    #[arg(long, value_name = "SECONDS")]
    router_timeout: Option<u32>,
}

pub struct Home {
    pub pc: Namespace,
    router: Namespace,
    pub line: LinkRates,
}

/// IP packets, and their bytes with the IP header.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    pub packets: u64,
    pub bytes: u64,
}

/// The backbone's counters, by name.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic(BTreeMap<String, Count>);

/// Packets that queues passed on and dropped.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct Queued {
    pub packets: u64,
    pub drops: u64,
    /// Of those passed on, with their Ethernet headers.
    pub bytes: u64,
}

impl Internet {
    /// Connects the calling thread's namespace as the client's.
    pub fn new(site: Option<Site>, homes: usize) -> Result<Self> {
        let (backbone, client) = (Namespace::new()?, Namespace::current()?);
        backbone.make_router()?;
        let queues =
            cores::allowed()?.len().div_ceil(CORES_PER_DELAY_QUEUE).min(1 + homes / HOMES_PER_DELAY_QUEUE);
        let delay = DelayLine::open(&backbone, ONE_WAY, queues)?;
        let device = delay::DEVICE;
        backbone.ip(&format!(
            "link set lo up
            address add {BACKBONE}/32 dev lo
            link set {device} txqueuelen 30000 up
            route add default dev {device} table 100
            rule add pref 10 iif {device} lookup main
            rule add pref 11 from {BACKBONE} lookup main
            rule add pref 20 from {HOMES} lookup 100
            rule add pref 21 to {HOMES} lookup 100"
        ))?;
        backbone.run("nft -f -", &backbone_rules())?;
        let site_router = site.map(|site| add_site(&backbone, site)).transpose()?;
        let internet = Self { backbone, site_router, client, delay };
        connect(internet.servers_router(), &internet.client, "client", CLIENT)?;
        Ok(internet)
    }

    fn servers_router(&self) -> &Namespace {
        self.site_router.as_ref().unwrap_or(&self.backbone)
    }

    /// A machine on the backbone, and so outside any site.
    pub fn add_uploader(&self) -> Result<Namespace> {
        let machine = Namespace::new()?;
        connect(&self.backbone, &machine, "uploader", UPLOADER)?;
        Ok(machine)
    }

    /// The address of the server with this number, from 0.
    pub fn server_address(number: u8) -> Ipv4Addr {
        Ipv4Addr::new(198, 51, 100, number + 1)
    }

    pub fn add_server(&self, number: u8) -> Result<Namespace> {
        let server = Namespace::new()?;
        connect(self.servers_router(), &server, &format!("server{number}"), Self::server_address(number))?;
        Ok(server)
    }

    /// Many threads may call this at once. All PCs have the same private address, as many real ones do.
    pub fn add_home(&self, number: u32, line: LinkRates, nat: Nat, table: RouterOptions) -> Result<Home> {
        let (router, pc) = (Namespace::new()?, Namespace::new()?);
        let cable = format!("home{number}");
        router.make_router()?;
        connect(&self.backbone, &router, &cable, Ipv4Addr::from_bits(FIRST_HOME.to_bits() + number))?;
        shape(&self.backbone, &cable, line.down_mbit, BUFFER)?;
        shape(&router, "wan", line.up_mbit, BUFFER)?;
        router.run("nft -f -", &router_rules(nat, table.router_flows))?;
        if let Some(seconds) = table.router_timeout {
            for setting in ["udp_timeout", "udp_timeout_stream"] {
                router.set(&format!("netfilter/nf_conntrack_{setting}"), seconds)?;
            }
        }
        router.ip(&format!(
            "link add lan {PLUG} type veth peer name eth0 {PLUG} netns {}
            address add 192.168.1.1/24 dev lan
            link set lan up",
            pc.path()
        ))?;
        pc.ip("link set lo up
            address add 192.168.1.2/24 dev eth0
            link set eth0 up
            route add default via 192.168.1.1")?;
        Ok(Home { pc, router, line })
    }

    pub fn backbone(&self) -> &Namespace {
        &self.backbone
    }

    /// Everything that has been counted so far.
    pub fn traffic(&self) -> Result<Traffic> {
        let listing: Value = serde_json::from_str(&self.backbone.run("nft -j list counters", "")?)?;
        let counters =
            listing["nftables"].as_array().into_iter().flatten().filter_map(|it| it.get("counter"));
        let named =
            |counter: &Value| Some((counter["name"].as_str()?.into(), Count::deserialize(counter).ok()?));
        Ok(Traffic(counters.map(named).collect::<Option<_>>().context("nft lists counters in another way")?))
    }

    /// The lines towards all homes together.
    pub fn downlinks(&self) -> Result<Queued> {
        queued(&self.backbone, "home")
    }

    /// The site's link, inwards and outwards. With no site, nothing has crossed it.
    pub fn site_link(&self) -> Result<[Queued; 2]> {
        let Some(router) = &self.site_router else { return Ok(Default::default()) };
        Ok([queued(&self.backbone, "site")?, queued(router, "wan")?])
    }

    pub fn late_packets(&self) -> u64 {
        self.delay.packets_and_late().1
    }

    /// The share of all packets that the delay device held for too long, or had no room for. The machine is to blame.
    pub fn mishandled_share(&self) -> Result<f64> {
        let command = format!("ip -j -s link show {}", delay::DEVICE);
        let device: Value = serde_json::from_str(&self.backbone.run(&command, "")?)?;
        let dropped =
            device[0]["stats64"]["tx"]["dropped"].as_u64().context("ip lists devices in another way")?;
        let (packets, late) = self.delay.packets_and_late();
        Ok((late + dropped) as f64 / (packets + dropped).max(1) as f64)
    }
}

impl Drop for Internet {
    /// The kernel takes its time to remove a namespace, and the next leg needs the client's end of the cable at once.
    fn drop(&mut self) {
        let _ = self.client.ip("link delete wan");
    }
}

impl Home {
    pub fn uplink(&self) -> Result<Queued> {
        queued(&self.router, "wan")
    }
}

impl Traffic {
    pub fn get(&self, counter: &str) -> Count {
        self.0.get(counter).copied().unwrap_or_default()
    }

    pub fn since(&self, earlier: &Self) -> Self {
        let since = |(name, now): (&String, &Count)| {
            let before = earlier.get(name);
            (name.clone(), Count { packets: now.packets - before.packets, bytes: now.bytes - before.bytes })
        };
        Self(self.0.iter().map(since).collect())
    }
}

/// Returns the site's router.
fn add_site(backbone: &Namespace, site: Site) -> Result<Namespace> {
    let router = Namespace::new()?;
    router.make_router()?;
    connect(backbone, &router, "site", SITE_ROUTER)?;
    backbone.ip(&format!("route add {SERVERS} dev site"))?;
    shape(backbone, "site", site.mbit, SITE_BUFFER)?;
    shape(&router, "wan", site.mbit, SITE_BUFFER)?;
    Ok(router)
}

fn connect(router: &Namespace, machine: &Namespace, cable: &str, address: Ipv4Addr) -> Result<()> {
    router.ip(&format!(
        "link add {cable} {PLUG} type veth peer name wan {PLUG} netns {}
        link set {cable} up
        route add {address}/32 dev {cable}",
        machine.path()
    ))?;
    machine.ip(&format!(
        "link set lo up
        address add {address}/32 dev wan
        link set wan up
        route add default via {BACKBONE} dev wan onlink"
    ))
}

fn backbone_rules() -> String {
    let delayed = format!("iifname {}", delay::DEVICE);
    let from_homes = format!("{delayed} ip saddr {HOMES}");
    let counters = [
        ("from_homes", from_homes.clone()),
        ("tcp_to_servers", format!("{from_homes} ip daddr {SERVERS} ip protocol tcp")),
        ("udp_to_servers", format!("{from_homes} ip daddr {SERVERS} ip protocol udp")),
        ("udp_to_peers", format!("{from_homes} ip daddr {HOMES} ip protocol udp")),
        ("tcp_syn", format!("{from_homes} tcp flags & (syn | ack) == syn")),
        // A long header of the type Initial, and then version 1. Both ends of a new connection send some.
        ("quic_initial", format!("{from_homes} ip protocol udp @th,64,8 & 0xb0 == 0x80 @th,72,32 1")),
        ("servers_to_homes", format!("{delayed} ip saddr {SERVERS}")),
        ("between_servers", format!("ip saddr {SERVERS} ip daddr {SERVERS}")),
    ];
    let declared: String = counters.iter().map(|(name, _)| format!("counter {name} {{}}\n")).collect();
    let counted: String =
        counters.iter().map(|(name, which)| format!("{which} counter name {name}\n")).collect();
    format!(
        "table ip backbone {{
            {declared}
            chain arriving {{
                type filter hook prerouting priority filter
                {counted}
                {delayed} ip ttl < {HOPS} drop
                {delayed} numgen random mod {LOSES_ONE_IN} 0 drop
            }}
        }}"
    )
}

fn router_rules(nat: Nat, flows_max: Option<u32>) -> String {
    let ports = if nat == Nat::Symmetric { "fully-random" } else { "" };
    let udp = if nat == Nat::NoUdp { "drop" } else { "accept" };
    let when_full = flows_max.map(|most| format!("ip protocol udp ct state new ct count over {most} drop"));
    let when_full = when_full.unwrap_or_default();
    format!(
        "table ip home {{
            chain leaving {{ type nat hook postrouting priority srcnat; oifname wan masquerade {ports}; }}
            chain to_router {{ type filter hook input priority filter; iifname wan drop; }}
            chain through {{
                type filter hook forward priority filter
                iifname wan ct state != {{ established, related }} drop
                {when_full}
                iifname lan ip protocol udp ip daddr != {BACKBONE} {udp}
            }}
        }}"
    )
}

fn shape(namespace: &Namespace, device: &str, mbit: f64, buffer: Duration) -> Result<()> {
    /// A full packet, with its Ethernet header.
    const FRAME_BYTES: f64 = 1514.0;
    let rate = bytes_per_second(mbit);
    let burst = (rate / 1000.0).max(2.0 * FRAME_BYTES);
    let limit = (rate * buffer.as_secs_f64()).max(burst);
    let command =
        format!("tc qdisc add dev {device} root tbf rate {rate:.0}bps burst {burst:.0} limit {limit:.0}");
    namespace.run(&command, "").map(drop)
}

/// The sum over the namespace's `tbf` queues on the devices whose names begin so.
fn queued(namespace: &Namespace, devices: &str) -> Result<Queued> {
    let queues: Vec<Value> = serde_json::from_str(&namespace.run("tc -j -s qdisc show", "")?)?;
    let is_wanted = |queue: &Value| queue["dev"].as_str().is_some_and(|name| name.starts_with(devices));
    let lines = queues.iter().filter(|queue| queue["kind"] == "tbf" && is_wanted(queue));
    lines.map(|line| Ok(Queued::deserialize(line)?)).sum()
}

impl Queued {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            packets: self.packets - earlier.packets,
            drops: self.drops - earlier.drops,
            bytes: self.bytes - earlier.bytes,
        }
    }

    pub fn lost_share(self) -> f64 {
        self.drops as f64 / (self.drops + self.packets).max(1) as f64
    }
}

impl std::iter::Sum for Queued {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            packets: sum.packets + it.packets,
            drops: sum.drops + it.drops,
            bytes: sum.bytes + it.bytes,
        })
    }
}
