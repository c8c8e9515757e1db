//! Which node holds which socket, as `/proc` shows it.

use std::{collections::BTreeMap, fs};

use anyhow::Result;

const ESTABLISHED: &str = "01";
const LISTENING: &str = "0A";

/// The sockets that some processes had open at one moment.
pub struct Sockets(Vec<Socket>);

struct Socket {
    owner: Tag,
    port: Port,
    /// The other end's port, for a TCP connection.
    peer: Option<u16>,
}

#[derive(Clone, Copy)]
pub struct Port {
    /// `tcp` or `udp`.
    pub protocol: &'static str,
    pub number: u16,
}

impl Sockets {
    /// Takes the tag and the pid of each process.
    pub fn of(processes: impl Iterator<Item = (Tag, u32)>) -> Result<Self> {
        let mut owners = BTreeMap::new();
        for (tag, pid) in processes {
            let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            let open = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
            owners.extend(open.map(|target| (target.display().to_string(), tag)));
        }
        let mut sockets = Vec::new();
        for protocol in ["tcp", "udp"] {
            let read = |version| fs::read_to_string(format!("/proc/thread-self/net/{protocol}{version}"));
            let table = read("")? + &read("6").unwrap_or_default();
            sockets.extend(table.lines().filter_map(|line| Socket::parse(protocol, line, &owners)));
        }
        Ok(Self(sockets))
    }

    /// The ports at which these nodes take connections or datagrams.
    pub fn listening(&self, is_of: impl Fn(Tag) -> bool) -> impl Iterator<Item = Port> {
        self.0.iter().filter(move |it| it.peer.is_none() && is_of(it.owner)).map(|it| it.port)
    }

    /// The two ports of each TCP connection between one of the `near` nodes and one of the `far`, whichever dialled.
    pub fn connections(
        &self,
        is_near: impl Fn(Tag) -> bool,
        is_far: impl Fn(Tag) -> bool,
    ) -> impl Iterator<Item = (u16, u16)> {
        let ends = |socket: &Socket| Some((socket.port.number, socket.peer?));
        let far: Vec<_> = self.0.iter().filter(|it| is_far(it.owner)).filter_map(ends).collect();
        let near = self.0.iter().filter(move |it| is_near(it.owner)).filter_map(ends);
        near.filter(move |&(here, there)| far.contains(&(there, here)))
    }
}

impl Socket {
    fn parse(protocol: &'static str, line: &str, owners: &BTreeMap<String, Tag>) -> Option<Self> {
        let columns: Vec<_> = line.split_whitespace().collect();
        let owner = *owners.get(&format!("socket:[{}]", columns.get(9)?))?;
        let port = |address: &str| u16::from_str_radix(address.rsplit(':').next()?, 16).ok();
        let peer = match (protocol, columns[3]) {
            ("udp", _) | (_, LISTENING) => None,
            (_, ESTABLISHED) => Some(port(columns[2])?),
            _ => return None,
        };
        Some(Self { owner, port: Port { protocol, number: port(columns[1])? }, peer })
    }
}

pub type Tag = u32;
