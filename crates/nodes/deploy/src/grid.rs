//! A whole grid's trusted nodes with all their secrets, from which each node's configuration follows.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::ensure;
use assay_commitment::{Hash, NodeId, SecretKey};
use assay_https::Tls;
use assay_protocol::{Member, Peer, Roster, RosterChanges};
use assay_store::Bucket;
use serde::{Deserialize, Serialize};

/// The contents of `grid.toml`: every trusted node of a grid, and all its secrets.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grid {
    /// The private key that signs receipts and capabilities. In users' settings, `grid_key` is the public one.
    #[serde(rename = "grid_key_secret", alias = "grid_key")]
    pub grid_key: SecretKey,
    /// The operator's own access token.
    pub root_token: String,
    /// The secret from which notaries derive each job's tally keys.
    pub tally_secret: Hash,
    /// Takes the place of `grid_key` when its rotation is finished.
    pub next_grid_key: Option<SecretKey>,
    /// The tally secrets that rotations have added, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub new_tally_secrets: Vec<Hash>,
    /// The hashes of the root tokens that have been replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_root_tokens: Vec<Hash>,
    /// A random number for each revision, oldest first, but for revision 0 and those that release 0.3 made. An old copy
    /// of this file counts on to the same revisions again, and only these tell its settings from the hosts'.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revision_ids: Vec<u32>,
    /// The format in which the grid was created, unless release 0.3 did that. No older data can be its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_format: Option<u32>,
    /// How often `store` has been changed to another place, if ever.
    pub store_moves: Option<u32>,
    /// How often its certificate authority has been replaced, if ever.
    pub authorities_replaced: Option<u32>,
    /// How many coordinators it has had in all, once it has gained or lost any.
    pub member_ids_used: Option<usize>,
    /// How many notaries keep each part of the input: 2 or 3. By default 3 from five notaries.
    pub input_copies: Option<usize>,
    /// What each notary may send and receive, in Mbit/s, unless its site has a link. The scheduler plans with it.
    ///
    /// It is unset by default, since only the operator knows the link. Set it where the volunteers' uplinks together are
    /// faster: reads are then fitted to the link, which saved 6% of a job's time (`journal/inflow.md`).
    pub notary_link_mbit: Option<f64>,
    /// The port at which workers and notaries reach every coordinator. Without it, they use the clients' port.
    pub worker_port: Option<u16>,
    /// A `NAME:PORT` that invitations carry. Keep it pointed at that port of some coordinator.
    pub permanent_address: Option<String>,
    /// The coordinators, including those that are draining.
    pub coordinators: Vec<Node>,
    /// The notaries, in the order in which they were added.
    pub notaries: Vec<Node>,
    /// What the link of each site carries each way, in Mbit/s. Its notaries share it by need.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub site_link_mbit: BTreeMap<String, f64>,
    /// Gives the public page a domain name, and a certificate that browsers trust.
    pub website: Option<assay_coordinator::WebsiteConfig>,
    /// Keeps the store in this bucket, and not on the notaries' disks.
    pub store: Option<Bucket>,
    /// The buckets that clients may name in `s3://` URLs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub imports: Vec<Bucket>,
    /// The base URLs of the web archives that clients may import from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    /// Kept by the operator's commands, and not to be edited.
    #[serde(default)]
    pub changes: RosterChanges,
}

/// One coordinator or notary.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// What logs and `assay cluster status` call it, such as `notary-2`.
    pub name: String,
    /// Its private key, with which it proves who it is to other nodes.
    pub key: SecretKey,
    /// What clients call its machine: a domain name, or an IP address as a URL writes it.
    pub host: String,
    /// Where the world reaches it. A notary's introducer has the same UDP port, and the next.
    pub address: SocketAddr,
    /// Its data folder, on its host.
    pub dir: PathBuf,
    /// The certificate for its HTTP port, or `None` for plain HTTP.
    pub tls: Option<Tls>,
    /// A coordinator's number in the ledger's log. Until the grid gains or loses one, that is its place in the list.
    pub member_id: Option<usize>,
    /// Notaries that name the same site share a network, and its link to the internet. Without one, a notary is a site by itself.
    pub site: Option<String>,
}

impl Grid {
    /// A grid of these nodes, with fresh secrets.
    pub fn new(coordinators: Vec<Node>, notaries: Vec<Node>) -> Self {
        let (root_token, tally_secret) = (Hash(rand::random()).to_string(), Hash(rand::random()));
        Self {
            grid_key: SecretKey::from_bytes(rand::random()),
            root_token,
            tally_secret,
            next_grid_key: None,
            new_tally_secrets: Vec::new(),
            retired_root_tokens: Vec::new(),
            revision_ids: Vec::new(),
            first_format: Some(assay_protocol::FORMATS.newest),
            store_moves: None,
            authorities_replaced: None,
            member_ids_used: None,
            worker_port: None,
            permanent_address: None,
            input_copies: None,
            notary_link_mbit: None,
            coordinators,
            notaries,
            site_link_mbit: BTreeMap::new(),
            website: None,
            store: None,
            imports: Vec::new(),
            archives: Vec::new(),
            changes: RosterChanges::default(),
        }
    }

    /// The coordinators, then the notaries.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.coordinators.iter().chain(&self.notaries)
    }

    /// What an operator who chose fewer copies than the default must know.
    pub fn warning_about_copies(&self) -> Option<&'static str> {
        let staying = self.notaries.iter().filter(|node| !self.changes.draining.contains(&node.key.id()));
        let has_fewer = self.input_copies? < assay_store::default_input_copies(staying.count());
        (has_fewer && self.store.is_none()).then_some(
            "With input_copies = 2, jobs survive the failure of any one host. While two are down, most running jobs \
             wait for one of them, and if both disks are lost, those jobs must be submitted again.",
        )
    }

    /// Fails if a link is no rate, or is that of a site which no notary names.
    pub(crate) fn check_links(&self) -> anyhow::Result<()> {
        ensure!(
            self.notary_link_mbit.is_none_or(|mbit| mbit > 0.0),
            "notary_link_mbit must be above 0, or left out"
        );
        for (site, &mbit) in &self.site_link_mbit {
            ensure!(mbit > 0.0, "the link of the site {site} must be above 0, or left out");
            ensure!(
                self.sites().contains_key(site),
                "the site {site} has a link, and no notary: name it with its hosts"
            );
        }
        Ok(())
    }

    /// The notaries of each site that has a name.
    pub(crate) fn sites(&self) -> BTreeMap<&String, Vec<NodeId>> {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for node in &self.notaries {
            node.site.iter().for_each(|site| sites.entry(site).or_default().push(node.key.id()));
        }
        sites
    }

    fn share_of_link(&self, node: &Node) -> Option<f64> {
        let sharing = self.notaries.iter().filter(|other| other.site == node.site).count();
        let link = node.site.as_ref().and_then(|site| self.site_link_mbit.get(site));
        link.map(|mbit| mbit / sharing as f64).or(self.notary_link_mbit)
    }

    /// The public description of the grid, which every node is given.
    pub fn roster(&self) -> Roster {
        Roster {
            grid_key: self.grid_key.id(),
            permanent_address: self.permanent_address.clone(),
            coordinators: self.coordinators.iter().map(|node| node.member(self.worker_port)).collect(),
            notaries: self.notaries.iter().map(|node| node.member(None)).collect(),
            changes: self.changes.clone(),
        }
    }

    /// The configuration of one of the coordinators.
    pub fn coordinator_config(&self, node: &Node) -> assay_coordinator::Config {
        let (key, grid_key, root_token) = (node.key.clone(), self.grid_key.clone(), self.root_token.clone());
        let mut config = assay_coordinator::Config::new(
            key,
            grid_key,
            root_token,
            node.dir.clone(),
            node.bind(),
            self.coordinators.iter().map(Node::raft_address).collect(),
            self.roster(),
        );
        config.bind.set_port(self.worker_port.unwrap_or(node.address.port()));
        config.website = self.website.clone();
        config.tls = node.tls.clone();
        config.retired_root_tokens = self.retired_root_tokens.clone();
        config.first_format = self.first_format;
        config.store_moves = self.store_moves;
        config.revision_ids = self.revision_ids.clone();
        config.member_ids = self.coordinators.iter().filter_map(|node| node.member_id).collect();
        config.member_ids_used = self.first_unused_member_id();
        config
    }

    /// The configuration of one of the notaries.
    pub fn notary_config(&self, node: &Node) -> assay_notary::Config {
        let (key, dir, bind) = (node.key.clone(), node.dir.clone(), node.bind());
        let config = assay_notary::Config::new(key, self.tally_secret, dir, bind, bind, self.roster())
            .with_new_tally_secrets(&self.new_tally_secrets);
        assay_notary::Config {
            tls: node.tls.clone(),
            metrics_token: Some(assay_api::metrics_token(&self.root_token)),
            store: self.store.clone(),
            input_copies: self.input_copies,
            link_mbit: self.share_of_link(node),
            sites: self.sites().into_values().collect(),
            imports: self.imports.clone(),
            archives: self.archives.clone(),
            revision_ids: self.revision_ids.clone(),
            first_format: self.first_format,
            store_moves: self.store_moves,
            ..config
        }
    }
}

impl Node {
    /// Coordinators talk among themselves on the port this far above their own.
    pub const RAFT_PORT_OFFSET: u16 = 3;

    /// A node with a fresh key and no TLS, known by its IP address.
    pub fn new(name: String, address: SocketAddr, dir: PathBuf) -> Self {
        let host = if address.is_ipv6() { format!("[{}]", address.ip()) } else { address.ip().to_string() };
        Self {
            name,
            key: SecretKey::from_bytes(rand::random()),
            host,
            address,
            dir,
            tls: None,
            member_id: None,
            site: None,
        }
    }

    /// The base URL of its HTTP API.
    pub fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.authority())
    }

    fn authority(&self) -> String {
        format!("{}:{}", self.host, self.address.port())
    }

    fn raft_address(&self) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.address.port().saturating_add(Self::RAFT_PORT_OFFSET))
    }

    fn member(&self, port_for_nodes: Option<u16>) -> Member {
        let address = SocketAddr::new(self.address.ip(), port_for_nodes.unwrap_or(self.address.port()));
        let peer = Peer::open(self.key.id(), vec![address]);
        Member { name: self.name.clone(), peer, url: self.url() }
    }

    /// Every interface, since a cloud machine's public address is often on none of them.
    fn bind(&self) -> SocketAddr {
        match self.address {
            local if local.ip().is_loopback() => local,
            SocketAddr::V4(public) => (Ipv4Addr::UNSPECIFIED, public.port()).into(),
            SocketAddr::V6(public) => (Ipv6Addr::UNSPECIFIED, public.port()).into(),
        }
    }
}
