//! A coordinator's configuration file. It holds keys, and lives outside the data folder.

mod website;

use std::{
    fmt::Display,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use assay_commitment::{Hash, SecretKey};
use assay_dataflow::Pipeline;
use assay_https::Tls;
use assay_ledger::AuditPolicy;
use assay_protocol::{Member, Peer, Roster};
use serde::{Deserialize, Serialize};

pub use self::website::WebsiteConfig;

const ROOT_TOKEN_CHARS_MIN: usize = 16;

/// A coordinator's settings, as `assay init` writes them.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This node's key. It finds its own entry in the roster by it.
    pub key: SecretKey,
    /// Signs capabilities and receipts. All coordinators share it.
    pub grid_key: SecretKey,
    /// An admin token that is in no ledger, and so works on a new grid. All coordinators share it.
    pub root_token: String,
    /// The [hashes](crate::root_token_hash) of the root tokens that it has replaced.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_root_tokens: Vec<Hash>,
    /// How often the store had been moved to another place when these settings were made, if ever.
    pub store_moves: Option<u32>,
    /// The random ids of the roster's latest revisions. The last is that of these settings.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revision_ids: Vec<u32>,
    /// The format in which the grid was created, unless release 0.3 did that. No older data can be its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_format: Option<u32>,
    /// The data folder, which holds the ledger's log and snapshot.
    pub dir: PathBuf,
    /// The address at which runners connect. It may be that of the API, or of the website.
    pub bind: SocketAddr,
    /// The address at which each coordinator, in the roster's order, hears the others. Nobody else need reach
    /// these.
    pub raft_peers: Vec<SocketAddr>,
    /// Each coordinator's id in Raft, in the roster's order. Until a grid gains or loses a coordinator this is empty,
    /// and they are numbered from 0.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub member_ids: Vec<usize>,
    /// How many of those ids the grid has given out. It is here for an operator who has lost their own record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member_ids_used: Option<usize>,
    /// The address of the clients' API.
    pub http: SocketAddr,
    /// The certificate and key for that API. Without them it is plain HTTP.
    pub tls: Option<Tls>,
    /// The grid's trusted nodes.
    pub roster: Roster,
    /// Serves the public page under a domain name of its own, with a certificate from a public authority.
    pub website: Option<WebsiteConfig>,
    /// Weaker checks, for experiments.
    #[cfg(feature = "lab")]
    #[serde(default, skip_serializing_if = "crate::Weakening::is_none")]
    pub lab: crate::Weakening,
}

impl Config {
    /// A configuration with no TLS, and one port for both runners and clients.
    pub fn new(
        key: SecretKey,
        grid_key: SecretKey,
        root_token: String,
        dir: PathBuf,
        bind: SocketAddr,
        raft_peers: Vec<SocketAddr>,
        roster: Roster,
    ) -> Self {
        Self {
            key,
            grid_key,
            root_token,
            retired_root_tokens: Vec::new(),
            revision_ids: Vec::new(),
            first_format: None,
            store_moves: None,
            dir,
            bind,
            raft_peers,
            member_ids: Vec::new(),
            member_ids_used: None,
            http: bind,
            tls: None,
            website: None,
            roster,
            #[cfg(feature = "lab")]
            lab: crate::Weakening::default(),
        }
    }

    /// Reads and checks a configuration file. No error quotes its contents, which include secrets.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let name = path.display();
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read {name}; `assay init` writes it"))?;
        let config: Self = toml::from_str(&text).map_err(|why| {
            // The library's own rendering quotes the line, which may hold a secret.
            let line = why.span().map_or(1, |span| 1 + text[..span.start].matches('\n').count());
            anyhow!("{name}:{line}: this is not a coordinator's configuration: {}", why.message())
        })?;
        config.check().with_context(|| format!("{name} is inconsistent"))?;
        Ok(config)
    }

    /// Fails, with advice for the operator, if the settings contradict each other.
    pub fn check(&self) -> anyhow::Result<()> {
        let Self { key, grid_key, roster, .. } = self;
        ensure!(
            roster.is_coordinator(key.id()),
            "the roster lists no coordinator with this node's key, {}; use the file made for this host",
            key.id()
        );
        ensure!(
            grid_key.id() == roster.grid_key,
            "grid_key is the secret of {}, but the roster's grid is {}; copy it from another coordinator",
            grid_key.id(),
            roster.grid_key
        );
        ensure!(
            self.root_token.len() >= ROOT_TOKEN_CHARS_MIN,
            "root_token is easy to guess; use at least {ROOT_TOKEN_CHARS_MIN} random characters"
        );
        ensure!(
            !self.retired_root_tokens.contains(&crate::root_token_hash(&self.root_token)),
            "root_token was replaced earlier, and cannot come back; choose a new one"
        );
        ensure!(
            self.raft_peers.len() == roster.coordinators.len(),
            "raft_peers must have one address for each of the roster's {} coordinators",
            roster.coordinators.len()
        );
        ensure!(
            self.member_ids.is_empty() || self.member_ids.len() == self.raft_peers.len(),
            "member_ids must have one number for each coordinator, or be left out"
        );
        for (place, member_id) in self.member_ids.iter().enumerate() {
            ensure!(!self.member_ids[..place].contains(member_id), "member id {member_id} is given twice");
        }
        ensure!(
            roster.changes.retired_keys.iter().all(|retired| retired.key != roster.grid_key),
            "grid_key was replaced earlier, and cannot come back; copy the newest from a coordinator"
        );
        ensure!(!roster.notaries.is_empty(), "the roster lists no notary, and no job can run without one");
        ensure!(
            self.website.as_ref().is_none_or(|website| website.https_port() != self.http.port()),
            "the website and the API cannot share a port, since their certificates differ"
        );
        self.website.iter().try_for_each(WebsiteConfig::check)
    }

    /// This node's id in Raft.
    pub fn member_id(&self) -> usize {
        self.member_id_at(self.place())
    }

    /// This node's entry in the roster.
    pub fn member(&self) -> &Member {
        &self.roster.coordinators[self.place()]
    }

    /// This node's place among the roster's coordinators.
    fn place(&self) -> usize {
        let place = self.roster.coordinators.iter().position(|member| member.peer.id == self.key.id());
        place.expect("a checked configuration lists its own node")
    }

    fn member_id_at(&self, place: usize) -> usize {
        self.member_ids.get(place).copied().unwrap_or(place)
    }

    /// The coordinators in the roster's order, as they reach each other.
    pub(crate) fn raft_members(&self) -> impl Iterator<Item = assay_raft::RaftMember> {
        self.roster.coordinators.iter().zip(&self.raft_peers).enumerate().map(
            |(place, (member, &address))| assay_raft::RaftMember {
                member_id: self.member_id_at(place),
                peer: Peer::open(member.peer.id, vec![address]),
                is_leaving: self.roster.is_draining(member.peer.id),
            },
        )
    }

    /// Adds to a message about members the names of those whose numbers are not in their names, as after a replacement.
    pub(crate) fn naming_members(&self, message: impl Display) -> String {
        let mut message = message.to_string();
        if message.contains("members [") {
            for (place, member) in self.roster.coordinators.iter().enumerate() {
                let member_id = self.member_id_at(place);
                if !member.name.ends_with(&format!("-{member_id}")) {
                    message += &format!(" (member {member_id} is {})", member.name);
                }
            }
        }
        message
    }

    pub(crate) fn raft_bind(&self) -> SocketAddr {
        SocketAddr::new(self.bind.ip(), self.raft_peers[self.place()].port())
    }

    /// Sets how a draft or a pipeline is checked, and returns its audit policy. Only a lab build ever weakens what the
    /// pipeline asks for.
    #[cfg_attr(not(feature = "lab"), expect(unused_variables))]
    pub fn apply_assurance(&self, pipeline: &mut Pipeline) -> AuditPolicy {
        #[cfg(feature = "lab")]
        return self.lab.apply(pipeline);
        #[cfg(not(feature = "lab"))]
        AuditPolicy::Weighted
    }
}
