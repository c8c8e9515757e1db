//! Partitions and packet loss between local processes, with nftables.
//!
//! Rules are only ever made inside a network namespace of our own, where they can touch nobody else's traffic. A cut
//! covers TCP and UDP, in connections that are open already too. Clients are not cut, and so still reach a coordinator
//! that is cut off: just what it takes to draw a stale answer from it.
//!
//! A packet on loopback does not show who sent it. So each node runs under a group id of its own, its *tag*, and
//! the kernel's entry for each connection is marked with the tags of its two ends.
//!
//! A cut that missed its packets would let every test pass. So each has a witness, which finds the nodes' packets in
//! another way, by the ports that their processes hold, and counts those that got through.

mod throttle;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    env, fs,
    os::unix::process::CommandExt,
    process::{self, Stdio},
    rc::{Rc, Weak},
};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::process::Command;

use crate::{
    grid::output,
    sockets::{Port, Sockets, Tag},
};

/// Holds the name of the namespace that we came from, so that a stray setting cannot pass for isolation.
const CAME_FROM: &str = "ASSAY_TORTURE_CAME_FROM";
const UNSHARE: [&str; 4] = ["--net", "--mount", "sh", "-c"];
/// The rule turns on the tracking of connections. The settings keep that from giving up on one that lost many packets, and from
/// forgetting the marks of one that an end has closed, while a cut keeps that from the other end.
const SET_UP: &str = "ip link set lo up \
    && nft 'table inet torture { chain tag { type filter hook output priority 0; ct state new; }; }' \
    && echo 1 >/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal \
    && echo 300 | tee /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_close \
        /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_close_wait \
        /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_last_ack >/dev/null";
const FIRST_TAG: u32 = 50_000;
/// The halves of a connection's mark that hold the tag of the end that dialled, and of the end that answered.
const DIALLER: u32 = 0x0000_ffff;
const ANSWERER: u32 = 0xffff_0000;
/// If a third of the packets are to be lost, the chance that none of so many is, is one in 10^17.
const PACKETS_TO_SHOW_LOSS: u64 = 100;

/// Proof that this process has a network and mounts of its own.
pub struct Network {
    cuts: Cell<u64>,
    members: RefCell<Vec<Member>>,
    /// For each cut that is in force, the ports that its witness may be watching.
    watched: RefCell<Vec<Weak<[u16]>>>,
}

/// A node, as the network knows it.
#[derive(Clone)]
pub struct Member {
    /// Its processes must run under this group id.
    pub tag: Tag,
    /// Its latest process.
    pub pid: Rc<Cell<Option<u32>>>,
}

/// Drops `percent` of the packets from some nodes to others. No nodes means all that the other side does not name.
#[derive(Clone)]
pub struct DropRule {
    pub from: Vec<Tag>,
    pub to: Vec<Tag>,
    pub percent: u32,
}

/// Rules that are in force.
#[must_use]
pub struct PacketFilter {
    table: String,
    is_total: bool,
    /// For a cut that has no witness.
    must_drop: bool,
    _watched: Rc<[u16]>,
}

impl Network {
    /// Starts this program again in namespaces of its own, if the system lets it and it is not there yet.
    pub fn isolate() -> Option<Self> {
        let here = fs::read_link("/proc/self/ns/net").ok()?;
        if let Some(before) = env::var_os(CAME_FROM) {
            return (before != here && before.to_string_lossy().starts_with("net:")).then(Self::here);
        }
        let unshare = || {
            let mut unshare = process::Command::new("unshare");
            unshare.args(UNSHARE);
            unshare
        };
        unshare().arg(SET_UP).gid(FIRST_TAG).stderr(Stdio::null()).status().ok()?.success().then_some(())?;
        let mut again = unshare();
        again.arg(format!(r#"{SET_UP} && exec "$0" "$@""#)).arg(env::current_exe().ok()?);
        let _only_on_failure = again.args(env::args_os().skip(1)).env(CAME_FROM, here).exec();
        None
    }

    fn here() -> Self {
        Self { cuts: Cell::new(0), members: RefCell::default(), watched: RefCell::default() }
    }

    /// Gives a node its tag. Call it before the node first starts.
    pub async fn enrol(&self) -> Result<Member> {
        let tag = FIRST_TAG + self.members.borrow().len() as u32;
        let member = Member { tag, pid: Rc::default() };
        self.members.borrow_mut().push(member.clone());
        let rule = format!("add rule inet torture tag meta skgid {tag} ct direction");
        nft(&format!("{rule} original {}; {rule} reply {}", mark(DIALLER, tag), mark(ANSWERER, tag))).await?;
        Ok(member)
    }

    /// The rules must all drop the same share.
    pub async fn cut(&self, rules: &[DropRule]) -> Result<PacketFilter> {
        let table = format!("inet cut{}", self.cuts.replace(self.cuts.get() + 1));
        let sockets = self.sockets()?;
        let _watched = self.reserve_ports(&sockets)?;
        let (mut dropping, mut witnessing) = (Vec::new(), Vec::new());
        // The first packet of a connection comes before its answerer has sent anything to be known by.
        for &tag in rules.iter().flat_map(|rule| rule.from.iter().chain(&rule.to)).collect::<BTreeSet<_>>() {
            let marking = |Port { protocol, number }| {
                format!("ct direction original {protocol} dport {number} {}", mark(ANSWERER, tag))
            };
            dropping.extend(sockets.listening(|owner| owner == tag).map(marking));
        }
        for rule in rules {
            dropping.extend(rule.dropping());
            witnessing.extend(rule.witnessing(&sockets));
        }
        // On the way in, because a drop on the way out would tell the sender. In one hook, because a packet that is between two as
        // the rules come into force would meet the witness alone.
        let (dropping, witnessing) = (dropping.join("\n"), witnessing.join("\n"));
        nft(&format!(
            "table {table} {{
                counter dropped {{}}
                counter passed {{}}
                chain dropping {{ {dropping}\n}}
                chain witnessing {{ type filter hook input priority 0; jump dropping; {witnessing}\n}}
            }}"
        ))
        .await?;
        Ok(PacketFilter {
            table,
            is_total: rules.iter().all(|rule| rule.percent == 100),
            must_drop: false,
            _watched,
        })
    }

    /// Drops what other nodes send to the TCP ports on which this one listens. What it dials itself goes on working.
    pub async fn refuse_dials(&self, tag: Tag) -> Result<PacketFilter> {
        let table = format!("inet cut{}", self.cuts.replace(self.cuts.get() + 1));
        let sockets = self.sockets()?;
        let ports = sockets.listening(|owner| owner == tag).filter(|port| port.protocol == "tcp");
        let ports = set(ports.map(|port| port.number)).context("the node listens on no port")?;
        nft(&format!(
            "table {table} {{
                counter dropped {{}}
                counter passed {{}}
                chain dropping {{
                    type filter hook input priority 0
                    ct direction original tcp dport {ports} ct mark & {DIALLER} != 0 counter name dropped drop
                }}
            }}"
        ))
        .await?;
        Ok(PacketFilter { table, is_total: false, must_drop: true, _watched: Rc::default() })
    }

    /// A witness knows a connection by its ports. If that ended during the cut, a client that got the same port would pass for a leak.
    /// So the kernel hands out none of them while the result is held.
    fn reserve_ports(&self, sockets: &Sockets) -> Result<Rc<[u16]>> {
        let ports: Rc<[u16]> = sockets.connections(|_| true, |_| true).map(|(port, _)| port).collect();
        let mut watched = self.watched.borrow_mut();
        watched.retain(|ports| ports.strong_count() > 0);
        watched.push(Rc::downgrade(&ports));
        let all =
            BTreeSet::from_iter(watched.iter().filter_map(Weak::upgrade).flat_map(|ports| ports.to_vec()));
        let list = Vec::from_iter(all.iter().map(u16::to_string)).join(",");
        fs::write("/proc/sys/net/ipv4/ip_local_reserved_ports", list + "\n")?;
        Ok(ports)
    }

    fn sockets(&self) -> Result<Sockets> {
        let members = self.members.borrow();
        Sockets::of(members.iter().filter_map(|member| Some((member.tag, member.pid.get()?))))
    }
}

impl DropRule {
    fn dropping(&self) -> [String; 2] {
        let Self { from, to, percent } = self;
        let fate = format!("numgen random mod 100 <= {} counter name dropped drop", percent - 1);
        [("original", DIALLER, ANSWERER), ("reply", ANSWERER, DIALLER)].map(
            |(direction, sender, receiver)| {
                let (sender, receiver) = (end_is(sender, from, to), end_is(receiver, to, from));
                format!("ct direction {direction} {sender} {receiver} {fate}")
            },
        )
    }

    /// Counts the datagrams between the nodes' ports, and the data in the connections that they have open.
    fn witnessing(&self, sockets: &Sockets) -> Vec<String> {
        let is_in = |these: &[Tag], others: &[Tag], tag| {
            if these.is_empty() { !others.contains(&tag) } else { these.contains(&tag) }
        };
        let (sends, receives) =
            (|tag| is_in(&self.from, &self.to, tag), |tag| is_in(&self.to, &self.from, tag));
        let udp = |port: Port| (port.protocol == "udp").then_some(port.number);
        let from = set(sockets.listening(sends).filter_map(udp));
        let to = set(sockets.listening(receives).filter_map(udp));
        let open = set(sockets.connections(sends, receives).map(|(from, to)| format!("{from} . {to}")));
        let datagrams = from.zip(to).map(|(from, to)| format!("udp sport {from} udp dport {to}"));
        let data = open.map(|open| format!("tcp flags & psh == psh tcp sport . tcp dport {open}"));
        datagrams.into_iter().chain(data).map(|packets| format!("{packets} counter name passed")).collect()
    }
}

impl PacketFilter {
    /// Ends the cut. It fails if the witness saw that the cut did not hold.
    pub async fn heal(self) -> Result<()> {
        let listing = nft(&format!("list counters table {}", self.table)).await?;
        nft(&format!("delete table {}", self.table)).await?;
        let listing: Value = serde_json::from_slice(&listing)?;
        let packets = |name: &str| {
            let mut counters = listing["nftables"].as_array()?.iter().map(|item| &item["counter"]);
            counters.find(|counter| counter["name"] == name)?["packets"].as_u64()
        };
        let (dropped, passed) = packets("dropped").zip(packets("passed")).context("a cut has no counters")?;
        let has_held = if self.is_total { passed == 0 } else { dropped > 0 || passed < PACKETS_TO_SHOW_LOSS };
        ensure!(
            has_held && (dropped > 0 || !self.must_drop),
            "a cut of the network did not hold: it dropped {dropped} packets, and {passed} passed"
        );
        Ok(())
    }
}

async fn nft(script: &str) -> Result<Vec<u8>> {
    output(Command::new("nft").args(["--json", script])).await
}

/// The statements that write `tag` into this half of a connection's mark.
///
/// The kernel reads and writes the whole mark, and not atomically. If every packet wrote its half again, it could undo what
/// another core had just written to the other half, and a packet would pass the cut.
fn mark(half: u32, tag: Tag) -> String {
    let value = tag << half.trailing_zeros();
    format!("ct mark & {half} != {value} ct mark set ct mark & {} | {value}", !half)
}

/// The condition that this end of a connection is one of `these`, or with none of those, a node that is not of `others`.
fn end_is(half: u32, these: &[Tag], others: &[Tag]) -> String {
    let marks = |tags: &[Tag]| tags.iter().map(|tag| tag << half.trailing_zeros()).collect::<Vec<_>>();
    // A dialler with no tag is a client. An answerer with none is a node that has not answered yet.
    let excepted = marks(others).into_iter().chain((half == DIALLER).then_some(0));
    match set(marks(these)) {
        Some(these) => format!("ct mark & {half} == {these}"),
        None => set(excepted).map(|excepted| format!("ct mark & {half} != {excepted}")).unwrap_or_default(),
    }
}

/// As nftables writes a set, which cannot be empty.
fn set(items: impl IntoIterator<Item: ToString>) -> Option<String> {
    let items: BTreeSet<_> = items.into_iter().map(|item| item.to_string()).collect();
    (!items.is_empty()).then(|| format!("{{ {} }}", Vec::from_iter(items).join(", ")))
}

#[cfg(test)]
mod tests;
