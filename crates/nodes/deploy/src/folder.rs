//! The operator's folder.
//!
//! ```text
//! grid.toml, ca.key   every secret and setting of the grid, from which the rest is written
//! grid.applied.toml   grid.toml as it was last written, to tell what has been edited since
//! client.toml, ca.crt what the operator's own client needs
//! browser.crt         what a browser imports, to see the dashboard
//! metrics.token       what Prometheus needs
//! HOST/               what to install on that host
//! ```

use std::{
    collections::BTreeSet,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use assay_commitment::NodeId;
use assay_https::Tls;
use serde::{Deserialize, Serialize};

use crate::{
    Grid, GridStatus, Node,
    authority::Authority,
    draft::{self, Draft},
    host::Host,
    install::{AUTHORITIES_REPLACED, OWN_AUTHORITY},
};

const CONFIG_DIR: &str = "/etc/assay";
const APPLIED: &str = "grid.applied.toml";
const CLIENT: &str = "client.toml";
const CA: &str = "ca.crt";
const DATA_DIR: &str = "/var/lib/assay";
/// Opens `grid.toml`. Users ask their operator for "the grid key", and this file has its private half.
const SECRETS_WARNING: &str = "\
# Everything here is SECRET. Whoever has `grid_key_secret`, which is the private key, can forge receipts.
# The grid key that users need is the public one: it is `grid_key` in client.toml.
";
const ROOT_TOKEN_WARNING: &str = "\
# This `token` is the root token: keep it to yourself, and give each user one from `assay token create`.
# Users may have the rest: the addresses, the file ca.crt, and this `grid_key`, which is public.
";

/// The path of the operator's folder. Each method makes one change to the grid, and rewrites the hosts' folders,
/// [all or none](crate::draft).
pub struct OperatorFolder(pub PathBuf);

#[derive(Serialize)]
struct ClientFile<'a> {
    api: Vec<String>,
    token: &'a str,
    ca: Option<&'a Path>,
    grid_key: NodeId,
}

impl OperatorFolder {
    /// Creates a grid. The coordinators get `port`, and the notaries the next.
    /// Workers reach the coordinators at `worker_port`.
    pub fn initialize(
        &self,
        hosts: &[Host],
        port: u16,
        worker_port: u16,
        site_links: &[(String, f64)],
    ) -> Result<Grid> {
        ensure!(
            [1, 3, 5].contains(&hosts.len()),
            "name 1, 3 or 5 hosts: an even number survives no more failures"
        );
        let mut draft = Draft::begin(&self.0)?;
        let is_unused = fs::read_dir(&self.0).map_or(true, |mut entries| entries.next().is_none());
        ensure!(
            is_unused,
            "{} is not empty, and may hold a grid's only keys; choose another",
            self.0.display()
        );
        let nodes = |role, port| {
            hosts
                .iter()
                .enumerate()
                .map(|(at, host)| node(role, format!("{role}-{at}"), host, port))
                .collect()
        };
        ensure!(
            !(port + 1..=port + Node::RAFT_PORT_OFFSET).contains(&worker_port),
            "port {worker_port} has another use"
        );
        let grid = Grid {
            worker_port: Some(worker_port),
            permanent_address: Some(format!("{}:{worker_port}", hosts[0].in_url())),
            site_link_mbit: site_links.iter().cloned().collect(),
            ..Grid::new(nodes("coordinator", port), nodes("notary", port + 1))
        };
        grid.check_links()?;
        check_site_names(&grid, hosts)?;
        ensure_distinct(&grid)?;

        let authority = new_authority(&draft)?;
        hosts.iter().try_for_each(|host| certify(&mut draft, &authority, host))?;
        write_grid(draft, &grid, Some(&authority), Some(CA.as_ref()))?;
        Ok(grid)
    }

    /// Finishes a change that an earlier command had committed when it was cut short, if there is one. Returns the grid,
    /// and the hosts that the change has added and removed.
    pub fn finish_interrupted(&self) -> Result<Option<(Grid, draft::ChangedHosts)>> {
        let Some(hosts) = draft::finish(&self.0)? else { return Ok(None) };
        Ok(Some((self.parse(APPLIED)?, hosts)))
    }

    /// Gives the old host's places to the new, with new keys, so that the old machine is locked out. The site stays, unless
    /// another is named.
    pub fn replace(&self, old: &str, new: &Host) -> Result<Grid> {
        let mut grid = self.read_grid(false)?;
        ensure!(grid.nodes().any(|node| folder_of(node) == old), "this grid has no host {old}");
        check_site_names(&grid, std::slice::from_ref(new))?;
        grid.replace(|role, place| {
            let successor = node(role, place.name.clone(), new, place.address.port());
            let site = successor.site.clone().or(place.site.clone());
            (folder_of(place) == old).then(|| Node { dir: place.dir.clone(), site, ..successor })
        })?;
        grid.check_links()?;
        ensure_distinct(&grid)?;
        let mut draft = Draft::begin(&self.0)?;
        certify(&mut draft, &self.authority()?, new)?;
        if new.name != old {
            draft.hosts.removed.push(old.to_owned());
        }
        write_grid(draft, &grid, self.authority().ok().as_ref(), self.trusted_authority().as_deref())
            .map(|()| grid)
    }

    /// Adds a notary on each of `hosts`, and a coordinator too unless `notaries_only`.
    pub fn add(&self, hosts: &[Host], notaries_only: bool) -> Result<Grid> {
        // A retired site may come back, with the link that `grid.toml` still gives it.
        let mut grid = self.read_edited(false)?;
        check_site_names(&grid, hosts)?;
        let nodes = |role: &str, others: &[Node]| -> Vec<Node> {
            let number = |node: &Node| node.name.rsplit('-').next()?.parse::<usize>().ok();
            let first = others.iter().filter_map(number).max().map_or(others.len(), |last| last + 1);
            let port = others[0].address.port();
            hosts
                .iter()
                .zip(first..)
                .map(|(host, number)| node(role, format!("{role}-{number}"), host, port))
                .collect()
        };
        let coordinators = if notaries_only { Vec::new() } else { nodes("coordinator", &grid.coordinators) };
        grid.add(coordinators, nodes("notary", &grid.notaries))?;
        drop_retired_links(&mut grid);
        self.save(&grid).map(|()| grid)
    }

    /// Begins to take the coordinators and notaries of `hosts` out of the grid.
    pub fn drain(&self, hosts: &[String]) -> Result<Grid> {
        self.change(|grid| {
            let mut nodes = Vec::new();
            for host in hosts {
                let here = grid.nodes().filter(|node| folder_of(node) == host);
                let here: Vec<_> = here.map(|node| node.key.id()).collect();
                ensure!(!here.is_empty(), "this grid has no coordinator or notary on {host}");
                nodes.extend(here);
            }
            grid.drain(&nodes)
        })
    }

    /// Drops the drained hosts, and returns their names too.
    pub async fn remove_drained(&self) -> Result<(Grid, BTreeSet<String>)> {
        let (status, mut grid) = (self.status().await?, self.read_grid(false)?);
        let hosts: BTreeSet<_> =
            grid.remove_drained(&status)?.iter().map(|node| folder_of(node).to_owned()).collect();
        let mut draft = Draft::begin(&self.0)?;
        draft.hosts.removed.extend(hosts.iter().cloned());
        self.save_with(draft, &grid).map(|()| (grid, hosts))
    }

    /// Asks the running grid how it is.
    pub async fn status(&self) -> Result<GridStatus> {
        self.read_grid(false)?.status(self.trusted_authority().map(|ca| self.0.join(ca))).await
    }

    /// Makes a change, and writes the hosts' folders anew. If it fails, nothing is written.
    pub fn change(&self, change: impl FnOnce(&mut Grid) -> Result<()>) -> Result<Grid> {
        let mut grid = self.read_grid(false)?;
        change(&mut grid)?;
        self.save(&grid).map(|()| grid)
    }

    /// Brings the hosts' folders in line with a `grid.toml` that the operator has edited.
    pub fn reconfigure(&self, forget_store: bool) -> Result<Grid> {
        let mut grid = self.read_grid(forget_store)?;
        grid.revise();
        self.save(&grid).map(|()| grid)
    }

    /// Makes a new certificate authority, and a new certificate for each host. Whoever trusts it refuses all earlier ones.
    pub fn replace_authority(&self) -> Result<Grid> {
        ensure!(
            !self.has_outside_authority(),
            "the hosts' certificates are another authority's: have that revoke them"
        );
        let (mut grid, draft) = (self.read_grid(false)?, Draft::begin(&self.0)?);
        grid.revise();
        grid.authorities_replaced = Some(grid.authorities_replaced.unwrap_or(0) + 1);
        let authority = new_authority(&draft)?;
        grid.nodes().try_for_each(|node| write_certificate(&draft, &authority, &host_of(node)?))?;
        write_grid(draft, &grid, Some(&authority), Some(CA.as_ref())).map(|()| grid)
    }

    fn save(&self, grid: &Grid) -> Result<()> {
        self.save_with(Draft::begin(&self.0)?, grid)
    }

    /// A host that has a certificate keeps it, since it may be from a public authority.
    fn save_with(&self, mut draft: Draft, grid: &Grid) -> Result<()> {
        ensure_distinct(grid)?;
        for node in grid.nodes() {
            let host = host_of(node)?;
            if !self.0.join(&host.name).join("tls.crt").exists() && !draft.hosts.added.contains(&host.name) {
                certify(&mut draft, &self.authority()?, &host)?;
            }
        }
        write_grid(draft, grid, self.authority().ok().as_ref(), self.trusted_authority().as_deref())
    }

    fn authority(&self) -> Result<Authority> {
        Ok(Authority::from_key(&self.read("ca.key")?)?)
    }

    fn read_grid(&self, forget_store: bool) -> Result<Grid> {
        let mut grid = self.read_edited(forget_store)?;
        drop_retired_links(&mut grid);
        Ok(grid)
    }

    /// Reads `grid.toml`, unless it has been edited in a way that the grid cannot survive.
    fn read_edited(&self, forget_store: bool) -> Result<Grid> {
        self.parse("grid.toml")?
            .edited_from(&self.parse(APPLIED)?, forget_store)
            .map_err(|why| anyhow!("{why}. Nothing was written, and {APPLIED} has the old settings"))
    }

    fn parse(&self, name: &str) -> Result<Grid> {
        // Only the message: the whole error quotes a line, which may hold a secret.
        toml::from_str(&self.read(name)?).map_err(|why| anyhow!("{name} is wrong: {}", why.message()))
    }

    /// The authority that the operator's client trusts, or `None` for the system's. The operator edits `client.toml` to
    /// choose, and that outlasts every change.
    fn trusted_authority(&self) -> Option<PathBuf> {
        #[derive(Deserialize)]
        struct Choice {
            ca: Option<PathBuf>,
        }
        let choice = self.read(CLIENT).ok().and_then(|text| toml::from_str::<Choice>(&text).ok());
        choice.map_or_else(|| Some(CA.into()), |choice| choice.ca)
    }

    /// Whether clients would refuse a certificate from the grid's own authority.
    pub fn has_outside_authority(&self) -> bool {
        self.trusted_authority().is_none_or(|ca| !ca.ends_with(CA))
    }

    fn read(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        fs::read_to_string(&path).with_context(|| {
            format!("cannot read {}; name the folder that `assay init` wrote", path.display())
        })
    }
}

/// A new link of an unknown site has been refused, so such a one is of a site that has been retired.
fn drop_retired_links(grid: &mut Grid) {
    let sites = BTreeSet::from_iter(grid.sites().into_keys().cloned());
    grid.site_link_mbit.retain(|site, _| sites.contains(site));
}

fn new_authority(draft: &Draft) -> Result<Authority> {
    let authority = Authority::generate()?;
    let credentials = authority.credentials()?;
    draft.write("ca.key", &credentials.key)?;
    draft.write(CA, &credentials.certificate)?;
    Ok(authority)
}

fn host_of(node: &Node) -> Result<Host> {
    format!("{}={}", folder_of(node), node.address.ip()).parse().map_err(Error::msg)
}

fn certify(draft: &mut Draft, authority: &Authority, host: &Host) -> Result<()> {
    draft.hosts.added.push(host.name.clone());
    write_certificate(draft, authority, host)
}

fn write_certificate(draft: &Draft, authority: &Authority, host: &Host) -> Result<()> {
    let credentials = authority.issue(vec![host.name.clone(), host.ip.to_string()])?;
    draft.write(&format!("{}/tls.crt", host.name), &credentials.certificate)?;
    draft.write(&format!("{}/tls.key", host.name), &credentials.key)
}

/// Adds all that follows from `grid`, and commits. `ca` is what the operator's client trusts.
fn write_grid(draft: Draft, grid: &Grid, authority: Option<&Authority>, ca: Option<&Path>) -> Result<()> {
    grid.coordinators.iter().try_for_each(|node| grid.coordinator_config(node).check())?;
    let settings = format!("{SECRETS_WARNING}{}", toml::to_string(grid)?);
    ["grid.toml", APPLIED].into_iter().try_for_each(|name| draft.write(name, &settings))?;
    let api = grid.coordinators.iter().map(Node::url).collect();
    let client = ClientFile { api, token: &grid.root_token, ca, grid_key: grid.roster().first_key() };
    draft.write(CLIENT, &format!("{ROOT_TOKEN_WARNING}{}", toml::to_string(&client)?))?;
    draft.write("metrics.token", &format!("{}\n", assay_api::metrics_token(&grid.root_token)))?;
    if let Some(authority) = authority {
        let hosts: Vec<_> = grid.nodes().map(|node| (folder_of(node), node.address.ip())).collect();
        draft.write("browser.crt", &authority.certificate_limited_to(&hosts)?)?;
        for host in BTreeSet::from_iter(grid.nodes().map(folder_of)) {
            draft.write(&format!("{host}/{OWN_AUTHORITY}"), &format!("{}\n", authority.id()))?;
        }
    }
    for node in &grid.coordinators {
        write_role(&draft, "coordinator", node, &grid.coordinator_config(node))?;
    }
    for node in &grid.notaries {
        write_role(&draft, "notary", node, &grid.notary_config(node))?;
    }
    if let Some(count) = grid.authorities_replaced {
        let line = format!("{count} {}\n", client.grid_key);
        for host in BTreeSet::from_iter(grid.nodes().map(folder_of)) {
            draft.write(&format!("{host}/{AUTHORITIES_REPLACED}"), &line)?;
        }
    }
    draft.commit()
}

fn write_role(draft: &Draft, role: &str, node: &Node, config: &impl Serialize) -> Result<()> {
    let host = folder_of(node);
    draft.write(&format!("{host}/{role}.toml"), &toml::to_string(config)?)?;
    draft.write(&format!("{host}/assay-{role}.service"), &unit(role, &node.dir))?;
    draft.write(&format!("{host}/install.sh"), include_str!("install.sh"))
}

fn unit(role: &str, dir: &Path) -> String {
    let quoted = dir.to_string_lossy().replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%");
    include_str!("assay.service").replace("@ROLE@", role).replace("@DIR@", &quoted)
}

fn node(role: &str, name: String, host: &Host, port: u16) -> Node {
    let config = Path::new(CONFIG_DIR);
    let tls = Some(Tls { certificate: config.join("tls.crt"), key: config.join("tls.key") });
    let plain = Node::new(name, SocketAddr::new(host.ip, port), Path::new(DATA_DIR).join(role));
    Node { host: host.in_url(), tls, site: host.site.clone().filter(|_| role == "notary"), ..plain }
}

pub fn folder_of(node: &Node) -> &str {
    node.host.trim_matches(['[', ']'])
}

/// Two spellings of one site would count as two sites, and that site could then get every copy of an object.
fn check_site_names(grid: &Grid, hosts: &[Host]) -> Result<()> {
    let new = hosts.iter().filter_map(|host| host.site.as_ref());
    for site in new.clone() {
        let mut all = grid.sites().into_keys().chain(new.clone());
        if let Some(twin) = all.find(|other| *other != site && other.to_lowercase() == site.to_lowercase()) {
            bail!(
                "{site} and {twin} would count as two sites: spell them alike, or give each a name of its own"
            );
        }
    }
    Ok(())
}

fn ensure_distinct(grid: &Grid) -> Result<()> {
    for nodes in [&grid.coordinators, &grid.notaries] {
        for (at, node) in nodes.iter().enumerate() {
            let is_same = |other: &Node| other.host == node.host || other.address == node.address;
            ensure!(
                !nodes[..at].iter().any(is_same),
                "{} is named twice; each host must be a machine of its own",
                node.host
            );
        }
    }
    let mut keys = BTreeSet::new();
    match grid.nodes().find(|node| !keys.insert(node.key.id())) {
        Some(node) => bail!("{} has another node's key; make one with `openssl rand -hex 32`", node.name),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl OperatorFolder {
        fn write(&self, name: &str, text: &str) -> Result<()> {
            Ok(fs::write(self.0.join(name), text)?)
        }
    }

    fn hosts(list: &str) -> Vec<Host> {
        list.split(' ').map(|host| host.parse().unwrap()).collect()
    }

    #[test]
    fn a_replaced_host_is_locked_out_and_the_rest_of_the_grid_stays() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let before = folder
            .initialize(&hosts("a.test=192.0.2.1 192.0.2.2 2001:db8::3"), 7400, 443, &[])
            .unwrap()
            .roster();
        assert!(folder.initialize(&hosts("192.0.2.1 192.0.2.2 192.0.2.3"), 7400, 443, &[]).is_err());
        assert!(folder.replace("a.test", &hosts("192.0.2.2")[0]).is_err());

        folder.replace("192.0.2.2", &hosts("d.test=192.0.2.4")[0]).unwrap();
        for host in ["a.test", "d.test", "2001:db8::3"] {
            let path = dir.path().join(host).join("coordinator.toml");
            let assay_coordinator::Config { roster: after, member_ids, .. } =
                assay_coordinator::Config::read(&path).unwrap();
            assert_eq!(member_ids, [0, 3, 2], "the old host could still vote as member 1");
            assert_eq!(after.grid_key, before.grid_key);
            assert_eq!(after.coordinators[2], before.coordinators[2]);
            assert_eq!(after.coordinators[1].url, "https://d.test:7400");
            assert!(!after.is_coordinator(before.coordinators[1].peer.id));
            assert!(!after.is_notary(before.notaries[1].peer.id));
        }
    }

    #[test]
    fn an_added_host_gets_a_certificate_and_the_others_keep_theirs() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let mut grid = folder.initialize(&hosts("192.0.2.1 192.0.2.2 192.0.2.3"), 7400, 443, &[]).unwrap();
        let edit = |grid: &Grid| {
            folder
                .write("grid.toml", &toml::to_string(grid).unwrap())
                .and_then(|()| folder.reconfigure(false).map(drop))
        };
        let added = |role: &str| node(role, role.into(), &hosts("d.test=192.0.2.4")[0], 7401);
        let certificate = folder.read("192.0.2.1/tls.crt").unwrap();

        grid.notaries.push(Node { key: grid.notaries[0].key.clone(), ..added("notary") });
        assert!(edit(&grid).unwrap_err().to_string().contains("another node's key"));
        grid.notaries[3] = added("notary");
        edit(&grid).unwrap();
        assert!(
            ["tls.crt", "tls.key", "notary.toml"].iter().all(|file| dir
                .path()
                .join("d.test")
                .join(file)
                .exists())
        );
        assert_eq!(folder.read("192.0.2.1/tls.crt").unwrap(), certificate);

        let mut grid = folder.read_grid(false).unwrap();
        grid.coordinators.push(added("coordinator"));
        assert!(edit(&grid).unwrap_err().to_string().contains("assay add-host"));
    }

    #[test]
    fn edits_that_would_lock_volunteers_out_are_refused() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let grid = folder.initialize(&hosts("a.test=192.0.2.1 192.0.2.2 192.0.2.3"), 7400, 443, &[]).unwrap();
        let edit = |change: fn(&mut Grid)| {
            let mut grid = grid.clone();
            change(&mut grid);
            folder.write("grid.toml", &toml::to_string(&grid).unwrap()).unwrap();
            folder.reconfigure(false).map(drop)
        };
        let refuses = |subject: &str, change| {
            let why = edit(change).unwrap_err().to_string();
            assert!(why.contains(subject), "{why}");
            assert!(folder.replace("192.0.2.2", &hosts("192.0.2.4")[0]).is_err());
        };
        fn other_key() -> assay_commitment::SecretKey {
            assay_commitment::SecretKey::from_bytes([7; 32])
        }
        refuses("grid_key", |grid| grid.grid_key = other_key());
        refuses("tally_secret", |grid| grid.tally_secret.0[0] ^= 1);
        refuses("tally_secret", |grid| grid.new_tally_secrets.push(grid.tally_secret));
        refuses("[changes]", |grid| grid.changes.draining.push(grid.notaries[0].key.id()));
        refuses("notary-2", |grid| drop(grid.notaries.pop()));
        refuses("notary-1", |grid| grid.notaries[1].key = other_key());
        refuses("[store]", |grid| grid.store = Some(toml::from_str("name = 'bucket'").unwrap()));
        refuses("neither can read a copy", |grid| grid.store = Some(toml::from_str("name = 'b'").unwrap()));
        refuses("dir of notary-1", |grid| grid.notaries[1].dir.push("large"));
        refuses("dir of coordinator-2", |grid| grid.coordinators[2].dir.push("large"));
        refuses("revision_ids", |grid| grid.revision_ids.push(1));
        refuses("input_copies", |grid| grid.input_copies = Some(1));
        refuses("notary_link_mbit", |grid| grid.notary_link_mbit = Some(0.0));
        refuses("no notary", |grid| _ = grid.site_link_mbit.insert("typo".into(), 1.0));
        refuses("coordinator-1", |grid| grid.coordinators[1].key = other_key());
        refuses("coordinator-0", |grid| grid.coordinators.swap(0, 2));
        refuses("worker_port", |grid| grid.worker_port = Some(8443));
        refuses("address", |grid| grid.coordinators.iter_mut().for_each(|node| node.address.set_port(8400)));
        edit(|grid| {
            grid.root_token += "-new";
            grid.coordinators[1].address.set_ip([192, 0, 2, 9].into());
        })
        .unwrap();
    }

    #[test]
    fn every_node_is_told_how_often_the_store_has_moved() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        folder.initialize(&hosts("192.0.2.1"), 7400, 443, &[]).unwrap();
        folder
            .write("grid.toml", &(folder.read("grid.toml").unwrap() + "\n[store]\nname = \"b\"\n"))
            .unwrap();
        for _ in 0..2 {
            let grid = folder.reconfigure(true).unwrap();
            assert_eq!(grid.coordinator_config(&grid.coordinators[0]).store_moves, Some(1));
            assert_eq!(grid.notary_config(&grid.notaries[0]).store_moves, Some(1));
        }
    }

    #[test]
    fn a_root_token_that_is_replaced_by_hand_is_retired_and_cannot_come_back() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let first = folder.initialize(&hosts("192.0.2.1"), 7400, 443, &[]).unwrap().root_token;
        let replace = |old: &str, new: &str| {
            folder.write("grid.toml", &folder.read("grid.toml")?.replace(old, new))?;
            folder.reconfigure(false).map(|grid| grid.retired_root_tokens)
        };
        let second = "a-second-root-token";
        assert_eq!(replace(&first, second).unwrap(), [assay_coordinator::root_token_hash(&first)]);
        assert!(replace(second, &first).unwrap_err().to_string().contains("cannot come back"));
    }

    #[test]
    fn a_replacement_keeps_the_folders_of_the_data() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        folder.initialize(&hosts("192.0.2.1"), 7400, 443, &[]).unwrap();
        folder.write("grid.toml", &folder.read("grid.toml").unwrap().replace(DATA_DIR, "/large")).unwrap();
        folder.reconfigure(true).unwrap();
        let grid = folder.replace("192.0.2.1", &hosts("192.0.2.1")[0]).unwrap();
        assert!(grid.nodes().all(|node| node.dir.starts_with("/large")));
    }

    #[test]
    fn a_replacement_stays_at_its_site_unless_another_is_named() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let three = hosts("192.0.2.1@paris 192.0.2.2@paris 192.0.2.3@lyon");
        folder.initialize(&three, 7400, 443, &[("paris".into(), 900.0), ("lyon".into(), 100.0)]).unwrap();
        let replace = |old, new| folder.replace(old, &hosts(new)[0]);
        let grid = replace("192.0.2.2", "192.0.2.4").unwrap();
        let config = assay_notary::Config::read(&dir.path().join("192.0.2.4/notary.toml")).unwrap();
        assert!(config.sites.contains(&[0, 1].map(|at| grid.notaries[at].key.id()).into()));
        assert_eq!(config.link_mbit, Some(450.0));

        // It would leave settings that no later command accepts.
        assert!(
            replace("192.0.2.3", "192.0.2.3@nice").is_err_and(|why| why.to_string().contains("has a link"))
        );
        assert!(
            folder
                .add(&hosts("192.0.2.5@Paris"), true)
                .is_err_and(|why| why.to_string().contains("two sites"))
        );
        assert_eq!(replace("192.0.2.4", "192.0.2.4@nice").unwrap().notaries[1].site.as_deref(), Some("nice"));
    }

    #[test]
    fn the_link_of_a_retired_site_stops_no_replacement() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let three = hosts("192.0.2.1@paris 192.0.2.2@paris 192.0.2.3@lyon");
        let mut grid = folder.initialize(&three, 7400, 443, &[("lyon".into(), 100.0)]).unwrap();
        grid.notaries.pop();
        folder.save(&grid).unwrap();
        assert!(folder.replace("192.0.2.2", &hosts("192.0.2.4")[0]).unwrap().site_link_mbit.is_empty());
    }

    #[test]
    fn a_retired_site_that_is_added_again_keeps_the_link_that_the_settings_show() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let three = hosts("192.0.2.1@paris 192.0.2.2@paris 192.0.2.3@lyon");
        let mut grid = folder.initialize(&three, 7400, 443, &[("lyon".into(), 100.0)]).unwrap();
        grid.notaries.pop();
        folder.save(&grid).unwrap();
        folder.add(&hosts("192.0.2.4@lyon"), true).unwrap();
        assert!(folder.read("192.0.2.4/notary.toml").unwrap().contains("link_mbit = 100"));
    }

    #[test]
    fn two_copies_on_five_hosts_reach_the_notaries_and_come_with_a_warning() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let five = hosts("192.0.2.1 192.0.2.2 192.0.2.3 192.0.2.4 192.0.2.5");
        assert_eq!(folder.initialize(&five, 7400, 443, &[]).unwrap().warning_about_copies(), None);
        folder
            .write(
                "grid.toml",
                &format!("input_copies = 2\nnotary_link_mbit = 200\n{}", folder.read("grid.toml").unwrap()),
            )
            .unwrap();
        assert!(folder.reconfigure(false).unwrap().warning_about_copies().unwrap().contains("any one host"));
        assert!(folder.read("192.0.2.5/notary.toml").unwrap().contains("input_copies = 2"));
        assert!(folder.read("192.0.2.5/notary.toml").unwrap().contains("link_mbit = 200"));
    }

    #[test]
    fn the_notaries_of_a_site_know_each_other_and_share_its_link() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let three = hosts("a.test=192.0.2.1@north 192.0.2.2@north 192.0.2.3");
        let grid = folder.initialize(&three, 7400, 443, &[("north".into(), 900.0)]).unwrap();
        let config = |host| assay_notary::Config::read(&dir.path().join(host).join("notary.toml")).unwrap();
        assert_eq!(["a.test", "192.0.2.3"].map(|host| config(host).link_mbit), [Some(450.0), None]);
        assert_eq!(config("192.0.2.3").sites, [[0, 1].map(|at| grid.notaries[at].key.id())]);
        folder.add(&hosts("192.0.2.4@north"), true).unwrap();
        assert_eq!(["a.test", "192.0.2.4"].map(|host| config(host).link_mbit), [Some(300.0); 2]);
    }

    #[test]
    fn a_bad_configuration_is_refused_with_its_line_and_no_secret() {
        let dir = tempfile::tempdir().unwrap();
        let folder = OperatorFolder(dir.path().to_owned());
        let token =
            folder.initialize(&hosts("192.0.2.1 192.0.2.2 192.0.2.3"), 7400, 443, &[]).unwrap().root_token;
        let name = "192.0.2.1/coordinator.toml";
        folder.write(name, &folder.read(name).unwrap().replace("root_token", "root_toke")).unwrap();
        let Err(why) = assay_coordinator::Config::read(&dir.path().join(name)) else {
            panic!("it was taken")
        };
        let why = format!("{why:#}");
        assert!(
            why.contains("coordinator.toml:3") && why.contains("root_token") && !why.contains(&token),
            "{why}"
        );
    }

    #[test]
    fn no_host_name_escapes_the_folder() {
        for name in ["..=192.0.2.1", "a/b=192.0.2.1", "=192.0.2.1", "a b=192.0.2.1"] {
            assert!(name.parse::<Host>().is_err(), "{name}");
        }
    }
}
