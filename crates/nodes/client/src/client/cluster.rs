//! The operator's routes: the hosts' health, backups, retention and recovery.

use std::{cmp::Reverse, time::Duration};

use assay_api::{
    Activation, ClusterStatus, Fleet, NodeHealth, NodeState, OnlineWorker, REVISION_HEADER, StoreHealth,
    notary::{HEALTH_PATH, Health},
};
use futures::future::join_all;

use super::{Client, header};
use crate::{
    error::{Error, RequestFailure, send},
    params::{HEALTH_TIMEOUT, REQUEST_TIMEOUT},
};

impl Client {
    /// How many workers, cores and accounts are online.
    pub async fn fleet(&self) -> Result<Fleet, Error> {
        self.get("/v1/fleet").await
    }

    /// The state of each coordinator and notary. It asks every one of them directly.
    pub async fn cluster(&self) -> Result<ClusterStatus, Error> {
        let mut cluster = self.cluster_as_one_sees_it().await?;
        for _ in 1..self.coordinators.known.urls().len() {
            if cluster.stale && cluster.coordinators.iter().any(is_ready) {
                self.coordinators.prefer_another();
                cluster = self.cluster_as_one_sees_it().await?;
            }
        }
        Ok(cluster)
    }

    async fn cluster_as_one_sees_it(&self) -> Result<ClusterStatus, Error> {
        let mut cluster: ClusterStatus = self.get("/v1/cluster").await?;
        tokio::join!(
            join_all(cluster.coordinators.iter_mut().map(|node| self.check_coordinator(node))),
            join_all(cluster.notaries.iter_mut().map(|node| self.check_notary(node))),
        );
        for node in cluster.coordinators.iter_mut().chain(&mut cluster.notaries) {
            if node.is_certificate_refused() {
                node.state = NodeState::Unknown;
            }
        }
        let mut store = StoreHealth::sum(cluster.notaries.iter().map(|node| node.store));
        // What a notary last confirmed was by a ledger that it may no longer reach.
        store.all_copies &=
            cluster.coordinators.iter().any(is_ready) && cluster.notaries.iter().all(is_ready);
        cluster.store = Some(store);
        Ok(cluster)
    }

    async fn check_notary(&self, node: &mut NodeHealth) {
        let request = self.http.get(format!("{}{HEALTH_PATH}", node.url)).timeout(HEALTH_TIMEOUT);
        let asking = async { Ok::<Health, RequestFailure>(send(request).await?.json().await?) };
        let answer = asking.await;
        node.revision = answer.as_ref().ok().map(|health| health.revision);
        node.revision_id = answer.as_ref().ok().and_then(|health| health.revision_id);
        // Only the leader knows this.
        let cut_off = node.detail.take().filter(|detail| detail == NodeHealth::CUT_OFF);
        (node.state, node.detail, node.store) = match answer {
            Ok(Health { not_ready: None, store, .. }) if cut_off.is_some() => {
                (NodeState::NotReady, cut_off, Some(store))
            }
            Ok(Health { not_ready: None, store, .. }) => (NodeState::Ready, None, Some(store)),
            Ok(Health { not_ready, store, .. }) => (NodeState::NotReady, not_ready, Some(store)),
            Err(RequestFailure::Problem(problem)) => (NodeState::NotReady, Some(problem.message), None),
            Err(RequestFailure::Later { why, .. }) => (NodeState::NotReady, Some(why), None),
            Err(why) => (NodeState::Unreachable, Some(why.to_string()), None),
        };
    }

    async fn check_coordinator(&self, node: &mut NodeHealth) {
        let request = self.http.get(format!("{}/healthz", node.url)).timeout(HEALTH_TIMEOUT);
        let mut is_voter = false;
        let asking = async {
            let answer = request.send().await?;
            is_voter =
                answer.status().is_success() || header(&answer, assay_api::VOTES_ONLY_HEADER).is_some();
            node.revision = header(&answer, REVISION_HEADER).and_then(|it| it.parse().ok());
            node.revision_id = header(&answer, assay_api::REVISION_ID_HEADER).and_then(|it| it.parse().ok());
            crate::error::successful(answer).await
        };
        let answer = asking.await;
        (node.state, node.detail) = match answer {
            Ok(_) if node.state == NodeState::Leader => (NodeState::Leader, None),
            Ok(_) => (NodeState::Ready, None),
            Err(RequestFailure::Problem(problem)) if is_voter => {
                let is_leader = node.state == NodeState::Leader;
                (if is_leader { NodeState::Leader } else { NodeState::VotesOnly }, Some(problem.message))
            }
            Err(RequestFailure::Problem(problem)) => (NodeState::NotReady, Some(problem.message)),
            Err(RequestFailure::Later { why, .. }) => (NodeState::NotReady, Some(why)),
            Err(why) => (NodeState::Unreachable, Some(why.to_string())),
        };
    }

    /// Raises the grid's format, unless some coordinator or notary is offline or lacks it.
    pub async fn activate(&self, format: u32) -> Result<Activation, Error> {
        self.post("/v1/cluster/format", &Activation { format }).await
    }

    /// The workers that are online, by account, and the coordinators that could not be asked for theirs.
    pub async fn workers(&self) -> Result<(Vec<OnlineWorker>, Vec<String>), Error> {
        let ClusterStatus { coordinators, .. } = self.get("/v1/cluster").await?;
        let ask = async |node: &NodeHealth| {
            let request = self.http.get(format!("{}/v1/workers", node.url)).bearer_auth(&self.token);
            Ok::<Vec<OnlineWorker>, RequestFailure>(
                send(request.timeout(REQUEST_TIMEOUT)).await?.json().await?,
            )
        };
        let (mut workers, mut silent) = (Vec::new(), Vec::new());
        for (node, reply) in coordinators.iter().zip(join_all(coordinators.iter().map(ask)).await) {
            match reply {
                Ok(found) => workers.extend(found),
                Err(why) => silent.push(format!("{}: {why}", node.name)),
            }
        }
        // A worker that has just moved may still be known to its old coordinator.
        workers
            .sort_by_cached_key(|worker| (worker.account.clone(), worker.id, Reverse(worker.connected_at)));
        workers.dedup_by_key(|worker| worker.id);
        Ok((workers, silent))
    }

    /// Forces recovery on every coordinator that can be reached, and returns each one's URL and answer.
    /// `lost_disks` are the members whose empty or damaged disks the operator gives up.
    pub async fn force_recovery(&self, lost_disks: &[usize]) -> Vec<(String, Result<(), String>)> {
        /// A coordinator answers within 15 s, once the election has begun.
        const TIMEOUT: Duration = Duration::from_secs(20);
        let lost_disks = lost_disks.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        let force = async |url: &String| {
            let request = self
                .http
                .post(format!("{url}/v1/admin/recover?lost_disks={lost_disks}"))
                .bearer_auth(&self.token);
            send(request.timeout(TIMEOUT)).await.map(drop).map_err(|failure| failure.to_string())
        };
        let urls = self.coordinators.known.urls();
        urls.iter().cloned().zip(join_all(urls.iter().map(force)).await).collect()
    }

    /// How long the grid keeps results.
    pub async fn retention(&self) -> Result<assay_api::Retention, Error> {
        self.get("/v1/retention").await
    }

    /// Sets how long the grid keeps results.
    pub async fn set_retention(&self, retention: assay_api::NewRetention) -> Result<(), Error> {
        self.post_edit("/v1/retention", &retention).await
    }

    /// Lets results and uploads expire again after a cold start.
    pub async fn confirm_ledger(&self, delete_older: bool) -> Result<(), Error> {
        self.post_edit("/v1/cluster/confirm", &assay_api::LedgerConfirmation { delete_older }).await
    }

    /// The backup that is under way.
    pub async fn backup(&self) -> Result<Option<assay_api::Backup>, Error> {
        self.get("/v1/backup").await
    }

    /// What the hosts have saved for the backup that is under way, held against all that it needs.
    pub async fn check_backup(&self) -> Result<Option<assay_api::BackupCheck>, Error> {
        self.get("/v1/backup/check").await
    }

    /// Begins a backup under a new id, in place of any that is under way.
    pub async fn begin_backup(&self, id: u64) -> Result<(), Error> {
        self.post_edit("/v1/backup", &assay_api::BackupId { id }).await
    }

    /// Gives this backup up, so that the notaries delete again.
    pub async fn abandon_backup(&self, id: u64) -> Result<(), Error> {
        self.post_edit("/v1/backup/end?abandon=true", &assay_api::BackupId { id }).await
    }

    /// Ends a backup whose hosts have all been saved. It is refused unless their files have all that it needs.
    pub async fn end_backup(&self, id: u64) -> Result<(), Error> {
        self.post_edit("/v1/backup/end", &assay_api::BackupId { id }).await
    }
}

fn is_ready(node: &NodeHealth) -> bool {
    matches!(node.state, NodeState::Ready | NodeState::Leader)
}
