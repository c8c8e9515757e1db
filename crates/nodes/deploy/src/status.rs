//! Asking the running grid whether it is ready for the next step of a change.

use std::path::PathBuf;

use anyhow::{Context, Result};
use assay_api::ClusterStatus;
use assay_client::{Client, ClientSettings};

use crate::{Grid, Node};

/// What `assay cluster status` says, twice in a row.
///
/// One answer can be stale. When a notary restarts with new settings, the others count their copies again, and one
/// of them may have answered just before it heard of the restart. Its second answer comes after that.
pub struct GridStatus(pub(crate) [ClusterStatus; 2]);

impl Grid {
    /// Asks every node how it is. `ca` is the file of the authority that signed their certificates.
    pub async fn status(&self, ca: Option<PathBuf>) -> Result<GridStatus> {
        let api = self.coordinators.iter().filter(|node| !self.is_draining(node)).map(Node::url).collect();
        let client = Client::new(ClientSettings { api, token: self.root_token.clone(), ca })?;
        let answer = async || {
            client.cluster().await.context("this step must first ask the running grid, and trusts the `ca` that the folder's client.toml names")
        };
        Ok(GridStatus([answer().await?, answer().await?]))
    }
}
