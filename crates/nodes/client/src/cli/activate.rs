//! `assay cluster activate`, and what `assay cluster status` says about versions.

use anyhow::Context;
use assay_api::ClusterStatus;

use super::output::Printer;
use crate::Client;

/// Activates the newest format that any trusted node has. The grid refuses unless all of them have it.
pub(super) async fn run(client: &Client, output: Printer) -> anyhow::Result<()> {
    let cluster = client.cluster().await?;
    let newest =
        formats(&cluster).flatten().max().context("the grid has no leader; try again when it has")?;
    let activation = client.activate(newest).await?;
    let was_active = if cluster.format == activation.format { "was already" } else { "is now" };
    output.print(&activation, format!("Format {} {was_active} active.", activation.format))
}

/// The active format, and the next step of an upgrade if one is under way.
pub(super) fn describe(cluster: &ClusterStatus) -> String {
    let active = cluster.format;
    let is_migrating = |format| (1..active).contains(&format);
    let next_step = if formats(cluster).all(|newest| newest > Some(active)) {
        " Every node has a newer one: `assay cluster activate` finishes the upgrade."
    } else if formats(cluster).any(|newest| newest > Some(active)) {
        " Some nodes have a newer one, and wait for the rest to be upgraded."
    } else if cluster.notaries.iter().filter_map(|node| node.store).any(|store| is_migrating(store.format)) {
        " The store is being migrated to it."
    } else {
        ""
    };
    format!("Format {active} is active.{next_step}")
}

/// The newest format of each trusted node, if it is online.
fn formats(cluster: &ClusterStatus) -> impl Iterator<Item = Option<u32>> {
    let nodes = cluster.coordinators.iter().chain(&cluster.notaries);
    nodes.map(|node| node.build.as_ref().map(|build| build.formats.newest))
}
