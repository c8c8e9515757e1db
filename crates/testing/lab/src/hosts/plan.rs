//! The one file that describes a grid on many hosts.

use std::{
    fs::{self, File},
    io::Write,
    net::{SocketAddr, ToSocketAddrs},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use assay_client::cli::UsageError;
use assay_deploy::{Grid, Node};
use clap::Parser;
use serde::{Deserialize, Serialize};

use crate::{
    Role, Spec,
    cluster::{HostSpec, provisioning::disk},
    reads::WorkShare,
};

/// A coordinator uses two ports, three apart.
const PORTS_PER_NODE: u16 = Node::RAFT_PORT_OFFSET + 1;
const COORDINATORS_MAX: usize = 7;
const NOTARIES_MAX: usize = 900;
/// Trusted nodes take the first ports, and workers so many after those.
const WORKER_PORTS: u16 = 4_000;

#[derive(clap::Args)]
pub struct Args {
    /// The plan holds the grid's keys, so keep it private
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// One coordinator runs on each of these
    #[arg(long, value_name = "HOST", num_args = 1..=COORDINATORS_MAX, required = true)]
    coordinators: Vec<String>,
    /// One notary runs on each of these
    #[arg(long, value_name = "HOST", num_args = 1..=NOTARIES_MAX, required = true)]
    notaries: Vec<String>,
    /// The workers are shared evenly among these. Liars come last, and collude with those on their own host
    #[arg(long, value_name = "HOST", num_args = 1.., required = true)]
    workers: Vec<String>,
    /// Keep only two copies of the input, where the notaries' disks are too small for three
    #[arg(long)]
    two_copies: bool,
    /// The grid uses TCP and UDP ports from this one on: four for each coordinator and notary, and then 4,000
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..57_000))]
    port: u16,
    /// Flags of `assay lab up`, as in: -- --workers 160 --link 100/20 --liars always=1 --churn 10/3600
    #[arg(last = true)]
    flags: Vec<String>,
}

/// Hosts are kept by name, and each looks the others up when it starts.
#[derive(Serialize, Deserialize)]
pub struct HostsPlan {
    flags: Vec<String>,
    worker_hosts: Vec<String>,
    first_worker_port: u16,
    grid: Grid,
}

pub fn write(args: Args) -> Result<()> {
    parse(&args.flags)?;
    let mut ports = (args.port..).step_by(PORTS_PER_NODE.into());
    let mut nodes = |role: Role, hosts: &[String]| -> Vec<_> {
        let node = |((number, host), port): ((usize, &String), u16)| {
            let unresolved = SocketAddr::from(([0; 4], port));
            Node {
                host: host.clone(),
                ..Node::new(format!("{}-{number}", role.name()), unresolved, PathBuf::new())
            }
        };
        hosts.iter().enumerate().zip(&mut ports).map(node).collect()
    };
    let mut grid =
        Grid::new(nodes(Role::Coordinator, &args.coordinators), nodes(Role::Notary, &args.notaries));
    grid.input_copies = args.two_copies.then_some(2);
    let is_distinct = args.workers.iter().enumerate().all(|(at, host)| !args.workers[..at].contains(host));
    ensure!(is_distinct, UsageError("--workers names one host twice".into()));
    let first_worker_port = args.port + PORTS_PER_NODE * grid.nodes().count() as u16;
    let plan = HostsPlan { flags: args.flags, worker_hosts: args.workers, first_worker_port, grid };
    let file = File::options().create(true).write(true).truncate(true).mode(0o600).open(&args.out);
    let text = toml::to_string(&plan)?;
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", args.out.display()))
}

fn parse(flags: &[String]) -> Result<Spec> {
    let spec = Spec::try_parse_from(flags).map_err(|error| UsageError(format!("after --: {error}")))?;
    spec.roles().map(|_| spec)
}

impl HostsPlan {
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).with_context(|| format!("{} is not a plan", path.display()))
    }

    /// The part of the host with this name, whose nodes keep their data under `lab`.
    pub fn host_spec(&self, lab: &Path, host: &str) -> Result<HostSpec> {
        let trusted =
            self.grid.nodes().filter(|node| node.host == host).map(|node| node.name.clone()).collect();
        let mut grid = self.grid.clone();
        for node in grid.coordinators.iter_mut().chain(&mut grid.notaries) {
            let found = (node.host.as_str(), node.address.port()).to_socket_addrs();
            let address = found
                .into_iter()
                .flatten()
                .filter(SocketAddr::is_ipv4)
                .min_by_key(|address| address.ip().is_loopback());
            let address = address.with_context(|| format!("the host {} has no IPv4 address", node.host))?;
            *node = Node {
                key: node.key.clone(),
                ..Node::new(node.name.clone(), address, disk(lab, &node.name))
            };
        }
        // Debian gives a host's own name a loopback address, at which no other host would find it.
        let on_loopback = grid.nodes().filter(|node| node.address.ip().is_loopback()).count();
        ensure!(
            [0, grid.nodes().count()].contains(&on_loopback),
            "some of the plan's hosts have loopback addresses here, and some do not. Plan with IP addresses"
        );
        let index = self.worker_hosts.iter().position(|name| name == host);
        Ok(HostSpec {
            spec: parse(&self.flags)?,
            grid,
            trusted,
            workers: index.map(|index| WorkShare { index: index as u64, of: self.worker_hosts.len() as u64 }),
            worker_ports: Some(self.first_worker_port..self.first_worker_port + WORKER_PORTS),
        })
    }
}
