//! What an operator does before a grid first starts: writes the trusted nodes' keys and configuration, and formats the
//! coordinators' disks.

use std::{
    ffi::OsString,
    fs,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow};
use assay_coordinator::Weakening;
use assay_deploy::Grid;
use serde::Serialize;

use super::{HostSpec, Manifest, Node, PidRegistry, Ports, Role, Spec};
use crate::{Assay, BucketServer, RunToEnd, liar::Collusion};

/// The trusted nodes of a grid that is all on this machine.
pub(super) fn on_loopback(lab: &Path, spec: &Spec, ports: &mut Ports) -> Result<Grid> {
    let mut hosts = |role: Role, count: u8| -> Result<Vec<_>> {
        (0..count.into()).map(|number| node(lab, role, number, ports)).collect()
    };
    let grid = Grid::new(hosts(Role::Coordinator, spec.coordinators)?, hosts(Role::Notary, spec.notaries)?);
    Ok(Grid { permanent_address: Some(grid.coordinators[0].address.to_string()), ..grid })
}

pub(super) fn name(role: Role, number: usize) -> String {
    format!("{}-{number}", role.name())
}

pub(super) fn node(lab: &Path, role: Role, number: usize, ports: &mut Ports) -> Result<assay_deploy::Node> {
    // A notary's introducer has the next port too.
    let more = if role == Role::Coordinator { assay_deploy::Node::RAFT_PORT_OFFSET } else { 1 };
    let name = name(role, number);
    Ok(assay_deploy::Node::new(name.clone(), ports.take(1 + more)?, disk(lab, &name)))
}

/// Prepares this host's trusted nodes and returns a manifest of them. It starts none.
pub(super) fn provision(
    assay: &Assay,
    lab: &Path,
    HostSpec { spec, grid, trusted, .. }: &HostSpec,
) -> Result<Manifest> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(lab.join("config"))?;
    fs::write(Collusion::of(lab).log(), "")?;
    let mut grid = grid.clone();
    for (notary, site) in grid.notaries.iter_mut().zip((0..spec.sites.unwrap_or(0)).cycle()) {
        notary.site = Some(format!("site-{site}"));
    }
    super::changes::save(lab, &grid)?;
    let is_here = |node: &&assay_deploy::Node| trusted.contains(&node.name);
    let mut nodes = Vec::new();
    for host in grid.coordinators.iter().filter(is_here) {
        let mut config = grid.coordinator_config(host);
        config.lab = Weakening {
            assurance: spec.assurance,
            audit_rate: spec.audit_rate,
            failures_max: spec.failures_max,
            fatal_mappers: spec.fatal_mappers,
            sessions_max: spec.sessions_max,
        };
        nodes.push(install(assay, lab, Role::Coordinator, host, &config)?);
        // By the binary that will read the folder, which need not be this one.
        assay.command(["coordinator", "format", "--config"]).arg(config_file(lab, &host.name)).succeed()?;
    }
    for host in grid.notaries.iter().filter(is_here) {
        let mut config = grid.notary_config(host);
        config.link_mbit = spec.notary_link.map(|all| all / grid.notaries.len() as f64);
        config.cores = spec.notary_cores;
        config.imports.extend(spec.bucket.iter().map(|endpoint| assay_store::Bucket {
            anonymous: false,
            name: BucketServer::NAME.into(),
            endpoint: Some(endpoint.clone()),
            region: None,
            access_key_id: Some("none".into()),
            secret_access_key: Some("none".into()),
        }));
        config
            .archives
            .extend(spec.bucket.iter().map(|endpoint| format!("{endpoint}/{}/", BucketServer::NAME)));
        nodes.push(install(assay, lab, Role::Notary, host, &config)?);
    }
    let api = grid.coordinators.iter().map(assay_deploy::Node::url).collect();
    Ok(Manifest { api, token: grid.root_token.clone(), nodes })
}

pub(super) fn install(
    assay: &Assay,
    lab: &Path,
    role: Role,
    host: &assay_deploy::Node,
    config: &impl Serialize,
) -> Result<Node> {
    let file = config_file(lab, &host.name);
    // A node may be starting just now, and must find the old file or the new one.
    fs::write(file.with_extension("draft"), toml::to_string(config)?)?;
    fs::rename(file.with_extension("draft"), &file)?;
    fs::create_dir_all(&host.dir)?;
    let argv = argv(assay, lab, [role.name().into(), "run".into(), "--config".into(), file.into()])?;
    Ok(Node {
        name: host.name.clone(),
        role,
        id: host.key.id(),
        pid: 0,
        dir: host.dir.clone(),
        argv,
        liar: None,
        link: None,
    })
}

pub(super) fn config_file(lab: &Path, name: &str) -> PathBuf {
    lab.join("config").join(format!("{name}.toml"))
}

pub(crate) fn disk(lab: &Path, name: &str) -> PathBuf {
    lab.join("nodes").join(name)
}

/// A command line that works from any folder, and adds its process to the lab's [`PidRegistry`].
pub(super) fn argv(
    assay: &Assay,
    lab: &Path,
    args: impl IntoIterator<Item = OsString>,
) -> Result<Vec<String>> {
    let words = [assay.path().into()].into_iter().chain(args).chain(PidRegistry::of(lab).flag());
    words.map(|word| word.into_string().map_err(|word| anyhow!("{word:?} is not UTF-8"))).collect()
}
