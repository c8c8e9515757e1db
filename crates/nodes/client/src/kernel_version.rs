//! Which version of the k-mer program a new job gets, on a grid that may be in the middle of an upgrade.

use assay_api::{Cause, ClusterStatus, DatasetContents, NodeState};
use assay_dataflow::ProgramRef;
use assay_tidewater::{NAME, Packing, Trimming, UNGROUPED_VERSION, VERSION};
use futures::future::join_all;

use crate::{Client, Error, error::send, params::HEALTH_TIMEOUT};

/// Once this format is active, every coordinator and notary has [`VERSION`].
const FORMAT_WITH_VERSION: u32 = 8;

impl Client {
    /// Lowers a k-mer job's version to the newest that the grid runs well, and that reads the parts of its `datasets`.
    pub(crate) async fn fit_version(
        &self,
        program: &mut ProgramRef,
        datasets: &[DatasetContents],
    ) -> Result<(), Error> {
        if program.scratch_bytes().iter().any(|&bytes| bytes > 0) {
            return self.require_release_9("give tasks scratch files").await;
        }
        if program.name != NAME {
            return Ok(());
        }
        if Packing::of(program).is_some_and(|packing| packing.trimming != Trimming::NONE) {
            // Only the newest version trims, and it refuses the parts of any other.
            return self.require_release_9("trim reads").await;
        }
        let packings = datasets.iter().flat_map(|it| &it.packed_by).filter_map(Packing::of);
        let least = packings.clone().map(|it| it.version_min()).fold(self.version_in_use().await?, u32::max);
        program.version = packings.map(|it| it.version_max()).fold(program.version.min(least), u32::min);
        Ok(())
    }

    /// Refuses to `act` while a host of 0.8.0 may be left, which would ignore the request.
    pub(crate) async fn require_release_9(&self, act: &str) -> Result<(), Error> {
        if self.active_format().await? < FORMAT_WITH_VERSION {
            let why = format!(
                "the grid cannot {act} until its operator has upgraded to 0.9.0 and run `assay cluster activate`"
            );
            return Err(Cause::Invalid.because(why).into());
        }
        Ok(())
    }

    pub(crate) async fn active_format(&self) -> Result<u32, Error> {
        Ok(self.cluster_with_format().await?.format)
    }

    /// A coordinator answers this even before it has caught up, and then with an earlier format than the grid's.
    async fn cluster_with_format(&self) -> Result<ClusterStatus, Error> {
        let cluster: ClusterStatus = self.get("/v1/cluster").await?;
        if cluster.format >= assay_protocol::FORMATS.newest || !cluster.stale {
            return Ok(cluster);
        }
        // Only one that has caught up answers this, and the next request goes to the same.
        self.retention().await?;
        self.get("/v1/cluster").await
    }

    /// A job runs only on the workers that have its version, so the new one waits until half of them do.
    async fn version_in_use(&self) -> Result<u32, Error> {
        let cluster = self.cluster_with_format().await?;
        if cluster.format < FORMAT_WITH_VERSION {
            return Ok(UNGROUPED_VERSION);
        }
        let (mut new, mut all) = workers(&cluster);
        // One coordinator's workers are a fair sample, unless the fleet is so small that it has none.
        if all == 0 && cluster.fleet.workers > 0 {
            let ask = async |url: &str| {
                let request = self.http.get(format!("{url}/v1/cluster")).bearer_auth(&self.token);
                send(request.timeout(HEALTH_TIMEOUT)).await.ok()?.json().await.ok()
            };
            let online = cluster.coordinators.iter().filter(|node| node.state != NodeState::Unknown);
            let others = join_all(online.map(|node| ask(&node.url))).await;
            (new, all) =
                others.iter().flatten().map(workers).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        }
        Ok(if 2 * new >= all { VERSION } else { UNGROUPED_VERSION })
    }
}

/// How many of one coordinator's workers have the new version, and how many have the one before.
fn workers(cluster: &ClusterStatus) -> (u64, u64) {
    let with = |version| cluster.workers_by_program.get(&format!("{NAME} {version}")).copied().unwrap_or(0);
    (with(VERSION), with(UNGROUPED_VERSION))
}
