//! A notary's configuration file. It holds the node's keys, so it lives outside the data directory.

use std::{
    fmt, fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, anyhow, ensure};
use assay_commitment::{Hash, NodeId, SecretKey};
use assay_https::Tls;
use assay_protocol::Roster;
use assay_store::Bucket;
use serde::{Deserialize, Serialize};

/// The settings of one notary. `assay init` writes them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This node's identity. The roster must list it as a notary.
    pub key: SecretKey,
    /// The grid's first tally secret.
    pub tally_secret: TallySecret,
    /// The secrets that rotations have added, oldest first. A job keeps the one that it began with.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub new_tally_secrets: Vec<TallySecret>,
    /// A hash of the tally secrets. A notary whose secrets were edited after this was written refuses to start.
    pub tally_fingerprint: Option<Hash>,
    /// Opens `/metrics` to other hosts.
    pub metrics_token: Option<Hash>,
    /// The data directory. It is made if it is missing, and refilled from the other notaries if it is empty or old.
    pub dir: PathBuf,
    /// The UDP address of its introducer, which has the next port too. Workers expect it at the roster's address.
    pub bind: SocketAddr,
    /// The TCP address for clients and other notaries. The roster must lead to it.
    pub http: SocketAddr,
    /// Caps job data to and from workers, clients, imports' sources and other sites together, in Mbit/s each way.
    /// The notaries of a site should have the same, and each may also use what the others leave of theirs.
    pub link_mbit: Option<f64>,
    /// The notaries of each site. Any other is a site by itself. All notaries should agree.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<Vec<NodeId>>,
    /// How many seals and kernels run at once, and how many uploaded parts are tallied at once. By default, the machine's
    /// cores.
    pub cores: Option<u32>,
    /// The certificate for `http`. Without one, clients use plain HTTP.
    pub tls: Option<Tls>,
    /// Keeps the store in this bucket, and not on the notaries' disks. All notaries must agree.
    pub store: Option<Bucket>,
    /// How many notaries keep each part of the input: 2 or 3. By default 3 from five notaries. All notaries should agree.
    pub input_copies: Option<usize>,
    /// The buckets that clients may name in `s3://` URLs. Whoever can submit a job can read these.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub imports: Vec<Bucket>,
    /// The base URLs of the web archives that clients may name, such as `https://ftp.sra.ebi.ac.uk/vol1/`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<String>,
    /// How often the store had been moved to another place when these settings were made, if ever.
    pub store_moves: Option<u32>,
    /// The random ids of the roster's latest revisions. The last is that of these settings.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revision_ids: Vec<u32>,
    /// The format in which the grid was created, unless release 0.3 did that. No older data can be its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_format: Option<u32>,
    /// The grid's key, and its trusted nodes.
    pub roster: Roster,
}

/// The source of every tally key. All notaries share it, and nobody else has it: with it, seals can be forged.
#[derive(Clone, Serialize, Deserialize)]
pub struct TallySecret(pub Hash);

impl fmt::Debug for TallySecret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the tally secret")
    }
}

impl Config {
    /// A configuration with every option at its default.
    pub fn new(
        key: SecretKey,
        tally_secret: Hash,
        dir: PathBuf,
        bind: SocketAddr,
        http: SocketAddr,
        roster: Roster,
    ) -> Self {
        let (link_mbit, cores, tls, store, input_copies, imports) = Default::default();
        Self {
            key,
            tally_secret: TallySecret(tally_secret),
            new_tally_secrets: Vec::new(),
            tally_fingerprint: None,
            metrics_token: None,
            dir,
            bind,
            http,
            link_mbit,
            sites: Vec::new(),
            cores,
            tls,
            store,
            input_copies,
            imports,
            archives: Vec::new(),
            revision_ids: Vec::new(),
            first_format: None,
            store_moves: None,
            roster,
        }
        .with_new_tally_secrets(&[])
    }

    /// Reads the file that `assay init` wrote.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        toml::from_str(&text).map_err(|why| {
            // The library's own rendering quotes the line, which may hold a secret.
            let line = why.span().map_or(1, |span| 1 + text[..span.start].matches('\n').count());
            anyhow!("{}:{line}: this is not a notary's configuration: {}", path.display(), why.message())
        })
    }

    /// What of its folder a backup needs, by name. All else is made again.
    pub const KEPT_FILES: [&str; 3] =
        [crate::owner::FILE_NAME, assay_https::OwnIncarnation::FILE_NAME, "store"];

    /// The folder in its own in which other stores can be put, each in a folder. It takes their objects in when it starts.
    pub const INCOMING: &str = "incoming";

    /// The file that lies in its folder from when it finds its store empty, or replaced, until it holds its share, or all of that which fits.
    pub const REFILLING: &str = "REFILLING";

    /// The same, for a grid that has rotated its tally secret.
    pub fn with_new_tally_secrets(mut self, secrets: &[Hash]) -> Self {
        self.new_tally_secrets = secrets.iter().copied().map(TallySecret).collect();
        Self { tally_fingerprint: Some(self.fingerprint()), ..self }
    }

    /// Every tally secret, by its [number](assay_dataflow::JobId::tally_generation).
    pub(crate) fn tally_secrets(&self) -> Vec<TallySecret> {
        [&self.tally_secret].into_iter().chain(&self.new_tally_secrets).cloned().collect()
    }

    fn fingerprint(&self) -> Hash {
        let first = Hash::of_value("tally fingerprint", &self.tally_secret.0);
        self.new_tally_secrets
            .iter()
            .fold(first, |sum, next| Hash::of_value("tally fingerprint", &(sum, next.0)))
    }

    pub(crate) fn cores(&self) -> u32 {
        self.cores.unwrap_or_else(|| thread::available_parallelism().map_or(1, |cores| cores.get() as u32))
    }

    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let id = self.key.id();
        ensure!(
            self.roster.is_notary(id),
            "the roster lists no notary with this node's id, {id}: add it there"
        );
        ensure!(
            self.tally_fingerprint.is_none_or(|expected| expected == self.fingerprint()),
            "tally_secret or new_tally_secrets is not this grid's: copy them from another notary"
        );
        ensure!(self.link_mbit.is_none_or(|mbit| mbit > 0.0), "link_mbit must be above 0, or left out");
        ensure!(self.cores() > 0, "cores must be above 0, or left out");
        ensure!(matches!(self.input_copies, None | Some(2 | 3)), "input_copies must be 2 or 3, or left out");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use assay_protocol::{Member, Peer};

    use super::*;

    #[test]
    fn a_changed_tally_secret_is_refused_by_name() {
        let (key, secret, at) = (SecretKey::from_bytes([1; 32]), Hash([2; 32]), ([127, 0, 0, 1], 0).into());
        let peer = Peer::open(key.id(), vec![]);
        let notaries = vec![Member { name: String::new(), peer, url: String::new() }];
        let roster = Roster::new(key.id(), vec![], notaries);
        let file = toml::to_string(&Config::new(key, secret, PathBuf::new(), at, at, roster)).unwrap();
        let check = |file: &str| toml::from_str::<Config>(file).unwrap().check();

        check(&file).unwrap();
        let refusal = check(&file.replace(&secret.to_string(), &Hash([3; 32]).to_string())).unwrap_err();
        assert!(refusal.to_string().contains("tally_secret"), "{refusal}");
    }
}
