//! The operator's changes to a lab's grid: more nodes, fewer nodes, and new secrets.
//!
//! A change is made by the code behind `assay add-host` and the like, and rewrites the nodes' configurations. Nothing is
//! restarted, so whoever makes the change chooses when each node learns of it.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use assay_client::{Client, ClientSettings};
use assay_commitment::NodeId;
use assay_deploy::{Grid, Node, Secret};
use serde::de::DeserializeOwned;

use super::{
    Cluster, Manifest, Ports, Role,
    provisioning::{self, config_file, install},
};
use crate::{Assay, waiting::block_on};

/// The name under which the whole [`Grid`] is kept among the nodes' configurations.
const GRID: &str = "grid";
/// The same as it was last written, to tell what has been edited since.
const APPLIED: &str = "grid.applied";

/// One step of a change.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum GridChange {
    /// Add nodes
    Add {
        /// How many coordinators to add
        #[arg(long, default_value_t = 0)]
        coordinators: u8,
        /// How many notaries to add
        #[arg(long, default_value_t = 0)]
        notaries: u8,
    },
    /// Give these coordinators and notaries new keys, as their successors on a new host would have
    Replace {
        /// As in cluster.json, such as notary-0
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Begin to take these coordinators and notaries out
    Drain {
        /// As in cluster.json, such as notary-0
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Drop the drained nodes, if the grid says that their drain has ended
    Remove,
    /// Draw a new secret
    Rotate {
        /// Which secret
        secret: Secret,
    },
    /// Put the new secrets to use, if the nodes that are up have learned them
    FinishRotation,
    /// Take up edits to config/grid.toml, unless they would harm the grid
    Reconfigure,
}

impl GridChange {
    /// Rewrites the configurations and the manifest in `lab`. New nodes get their ports from `ports`.
    pub(crate) fn make(&self, assay: &Assay, lab: &Path, ports: &mut Ports) -> Result<Grid> {
        let mut grid = read::<Grid>(lab, GRID)?.edited_from(&read(lab, APPLIED)?, false)?;
        match self {
            Self::Reconfigure => grid.revise(),
            Self::Add { coordinators, notaries } => {
                let mut nodes = |role, count: u8| {
                    let first =
                        (0..).find(|&number| !config_file(lab, &provisioning::name(role, number)).exists());
                    let numbers = first.into_iter().flat_map(|first| first..first + usize::from(count));
                    numbers.map(|number| provisioning::node(lab, role, number, ports)).collect::<Result<_>>()
                };
                grid.add(nodes(Role::Coordinator, *coordinators)?, nodes(Role::Notary, *notaries)?)?;
            }
            Self::Replace { names } => grid.replace(|_, old| {
                names.contains(&old.name).then(|| Node::new(old.name.clone(), old.address, old.dir.clone()))
            })?,
            Self::Drain { names } => {
                let id = |name: &String| {
                    let node = grid.nodes().find(|node| node.name == *name);
                    Ok(node.with_context(|| format!("there is no node called {name}"))?.key.id())
                };
                grid.drain(&names.iter().map(id).collect::<Result<Vec<_>>>()?)?;
            }
            Self::Remove => drop(grid.remove_drained(&block_on(grid.status(None))?)?),
            Self::Rotate { secret } => grid.begin_rotation(*secret)?,
            Self::FinishRotation => grid.finish_rotation(&block_on(grid.status(None))?)?,
        }
        write(assay, lab, &grid)?;
        Ok(grid)
    }
}

pub(super) fn save(lab: &Path, grid: &Grid) -> Result<()> {
    let text = toml::to_string(grid)?;
    Ok([GRID, APPLIED].iter().try_for_each(|name| fs::write(config_file(lab, name), &text))?)
}

/// The key that users pin.
pub(super) fn grid_key(lab: &Path) -> Result<NodeId> {
    Ok(read::<Grid>(lab, GRID)?.roster().first_key())
}

fn read<T: DeserializeOwned>(lab: &Path, name: &str) -> Result<T> {
    let file = config_file(lab, name);
    Ok(toml::from_str(
        &fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?,
    )?)
}

/// Rewrites every trusted node's configuration. The settings that came from the flags of `lab up` are copied from the
/// first coordinator's and notary's files, which stay even after those nodes are removed.
fn write(assay: &Assay, lab: &Path, grid: &Grid) -> Result<()> {
    let first_coordinator: assay_coordinator::Config = read(lab, &provisioning::name(Role::Coordinator, 0))?;
    let first_notary: assay_notary::Config = read(lab, &provisioning::name(Role::Notary, 0))?;
    let mut trusted = Vec::new();
    for host in &grid.coordinators {
        let mut config = grid.coordinator_config(host);
        config.lab = first_coordinator.lab;
        trusted.push(install(assay, lab, Role::Coordinator, host, &config)?);
    }
    for host in &grid.notaries {
        let assay_notary::Config { link_mbit, cores, imports, archives, .. } = first_notary.clone();
        let config = assay_notary::Config { link_mbit, cores, imports, archives, ..grid.notary_config(host) };
        trusted.push(install(assay, lab, Role::Notary, host, &config)?);
    }
    save(lab, grid)?;

    let mut manifest = Manifest::read(lab)?;
    for node in &mut trusted {
        node.pid = manifest.nodes.iter().find(|old| old.name == node.name).map_or(0, |old| old.pid);
    }
    manifest.nodes.retain(|node| node.role == Role::Worker);
    manifest.nodes.splice(..0, trusted);
    manifest.api = grid.coordinators.iter().map(Node::url).collect();
    manifest.token = grid.root_token.clone();
    manifest.write(lab)
}

impl Cluster {
    /// Makes a change, and kills the nodes that it removes. The rest learn of it when they are restarted.
    pub fn change(&mut self, change: &GridChange) -> Result<()> {
        let ports = self.ports.as_mut().context("this cluster is only a part of its grid")?;
        self.roster = change.make(&self.assay, &self.dir, ports)?.roster();
        let before = std::mem::replace(&mut self.manifest, Manifest::read(&self.dir)?);
        for node in before.nodes {
            if self.node(&node.name).is_err() {
                self.kill(&node.name);
            }
        }
        let Manifest { api, token, .. } = self.manifest.clone();
        self.client = Client::new(ClientSettings { api, token, ca: None })?;
        Ok(())
    }
}
