//! The coordinators' API, a method for each route.

mod datasets;
mod profile;
mod studies;

use std::{cmp::Reverse, path::PathBuf, sync::Arc, time::Duration};

use assay_api::{
    Account, AccountEdit, Acknowledged, Activation, Admission, ApprovedRequest, Cause, Closing,
    ClusterStatus, Conviction, EDIT_HEADER, EarlyWork, EditTag, Edits, Explanation, Extension, Fleet,
    InvitationInfo, IssuedInvitation, IssuedToken, JobStatus, NewInvitation, NewToken, NewUpload, NodeHealth,
    NodeState, OnlineWorker, Pardon, PendingRequest, REVISION_HEADER, Scope, SignedReceipt, StoreHealth,
    Submission, Suspension, TokenInfo, Upload, UploadSources, UploadedSource,
    notary::{HEALTH_PATH, Health},
};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_protocol::{Project, ProjectField, QuotaField};
use assay_web_client::Traffic;
use bytes::Bytes;
use futures::future::join_all;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Certificate, Method, Url, header::CONTENT_TYPE};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    error::{Error, RequestFailure, send},
    failover::Failover,
    known::KnownCoordinators,
    params::{HEALTH_TIMEOUT, REQUEST_TIMEOUT, STATUS_POLL},
};

/// A change is made again only when another to the same thing has succeeded, so this many can be made at once.
const EDIT_TRIES_MAX: usize = 100;

/// Which grid to talk to, and as whom.
#[derive(Clone, Debug, Default)]
pub struct ClientSettings {
    /// The coordinators' URLs.
    pub api: Vec<String>,
    /// The caller's access token.
    pub token: String,
    /// A PEM file. If given, no other certificate authority is trusted.
    pub ca: Option<PathBuf>,
}

/// A connection to a grid's HTTP API. It is cheap to clone.
///
/// Every call tries all the coordinators, and fails with [`Error::Unavailable`] if none answers within a few
/// seconds.
#[derive(Clone)]
pub struct Client {
    pub(crate) http: reqwest::Client,
    pub(crate) coordinators: Arc<Failover>,
    pub(crate) token: Arc<str>,
    /// Tells the grid from any other that has had the same URLs.
    grid: Hash,
    /// Set within [`Self::edit`].
    tag: Option<EditTag>,
}

impl Client {
    /// Checks the settings. It sends no request yet.
    pub fn new(settings: ClientSettings) -> Result<Self, Error> {
        let urls = settings.api.iter().map(|url| parse_url(url)).collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(Error::Settings("no coordinator is named".into()));
        }
        let token = settings.token.trim();
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::Settings("the token has characters that no token has; paste it again".into()));
        }
        let uses_tls = urls.iter().any(|url| url.starts_with("https:"));
        // A user's token may change. But without TLS nothing else would keep it from the hosts of an earlier grid.
        let authority = settings.ca.as_ref().and_then(|path| std::fs::read(path).ok());
        let grid = Hash::of_value("assay grid", &(&urls, authority, (!uses_tls).then_some(token)));
        let http = http_client(settings.ca, uses_tls)?;
        Ok(Self {
            http,
            coordinators: Arc::new(Failover::new(KnownCoordinators::new(urls, None))),
            token: token.into(),
            grid,
            tag: None,
        })
    }

    /// Keeps the coordinators that it learns of in a file in `folder`, and begins with those that are there.
    pub fn remembering_in(self, folder: &std::path::Path) -> Self {
        let urls = self.coordinators.known.configured().to_vec();
        let name_in_0_3 = Hash::of_value("assay client settings", &(&urls, &*self.token));
        let [file, earlier] =
            [self.grid, name_in_0_3].map(|name| folder.join(format!("coordinators-{name:.16}")));
        if !file.exists() {
            let _seldom_there = std::fs::copy(earlier, &file);
        }
        let known = KnownCoordinators::new(urls, Some(file));
        Self { coordinators: Arc::new(Failover::new(known)), ..self }
    }

    /// A job's phase and progress.
    pub async fn status(&self, job: JobId) -> Result<JobStatus, Error> {
        self.get(&format!("/v1/jobs/{job}")).await
    }

    /// The id of the job that `text` names: by its id, a unique prefix of its id, or a unique name.
    pub async fn resolve(&self, text: &str) -> Result<JobId, Error> {
        self.look_up(text, "").await
    }

    /// Like [`resolve`](Self::resolve), for a job that is to be changed: a name must be that of one of the caller's own.
    pub async fn resolve_to_change(&self, text: &str) -> Result<JobId, Error> {
        self.look_up(text, "?to_change=true").await
    }

    async fn look_up(&self, text: &str, query: &str) -> Result<JobId, Error> {
        if let Some(id) = JobId::parse_whole(text) {
            return Ok(id);
        }
        // A URL cannot have "", "." or ".." as a segment of its path.
        if text.trim_matches('.').is_empty() {
            return Err(Cause::NotFound.because(format!("there is no job \"{text}\"")).into());
        }
        let path = format!("/v1/jobs/{}{query}", utf8_percent_encode(text, NON_ALPHANUMERIC));
        Ok(self.get::<JobStatus>(&path).await?.id)
    }

    /// Every job, oldest first.
    pub async fn jobs(&self) -> Result<Vec<JobStatus>, Error> {
        self.get("/v1/jobs").await
    }

    /// Waits until the job is finalized or has failed, and returns its last status.
    ///
    /// `watch` is called with each earlier status, and with each outage. An outage never ends the wait, since the
    /// job survives it.
    pub async fn wait(
        &self,
        job: JobId,
        mut watch: impl FnMut(Result<&JobStatus, &Error>),
    ) -> Result<JobStatus, Error> {
        let path = format!("/v1/jobs/{job}?wait_ms={}", STATUS_POLL.as_millis());
        loop {
            match self.call::<JobStatus>(Method::GET, &path, Bytes::new(), STATUS_POLL).await {
                Ok(status) if status.phase.is_final() => return Ok(status),
                Ok(status) => watch(Ok(&status)),
                Err(outage @ Error::Unavailable(_)) => watch(Err(&outage)),
                Err(error) => return Err(error),
            }
        }
    }

    /// Stops a job, and returns its status.
    pub async fn cancel(&self, job: JobId) -> Result<JobStatus, Error> {
        self.post_edit(&format!("/v1/jobs/{job}/cancel"), &()).await
    }

    /// Frees all that the grid stores for a job that has ended, and returns the status that stays.
    pub async fn delete_job(&self, job: JobId) -> Result<JobStatus, Error> {
        let path = &format!("/v1/jobs/{job}");
        self.edit(
            |client| async move { client.call(Method::DELETE, path, Bytes::new(), Duration::ZERO).await },
        )
        .await
    }

    /// Gives a finalized job's result a public page, or edits that page.
    pub async fn publish(
        &self,
        job: JobId,
        page: &assay_api::NewPublication,
    ) -> Result<assay_api::PublishedAt, Error> {
        self.post_edit(&format!("/v1/jobs/{job}/publication"), page).await
    }

    /// Takes a result's public page away.
    pub async fn unpublish(&self, job: JobId) -> Result<(), Error> {
        self.delete_edit(&format!("/v1/jobs/{job}/publication")).await
    }

    /// Each submitter's limits and usage.
    pub async fn quotas(&self) -> Result<Vec<assay_api::QuotaUsage>, Error> {
        self.get("/v1/quotas").await
    }

    /// Sets these limits of the submitter with this name, to what `change` makes of them, and returns the new quota.
    pub async fn change_quota(
        &self,
        name: &str,
        fields: &[QuotaField],
        change: impl Fn(&mut assay_api::Quota),
    ) -> Result<assay_api::QuotaUsage, Error> {
        let changed = &|mut quota| {
            change(&mut quota);
            quota
        };
        let sent = self.edit(|client| async move {
            let quota = changed(client.quota(name).await?.quota);
            client.post("/v1/quotas", &assay_api::NewQuota { quota, only: Some(fields.into()) }).await
        });
        read_back(sent.await, self.quota(name), |now| changed(now.quota.clone()) == now.quota).await
    }

    async fn quota(&self, name: &str) -> Result<assay_api::QuotaUsage, Error> {
        let unknown = || format!("no token that may submit is named \"{name}\"; see `assay token list`");
        let found = self.quotas().await?.into_iter().rfind(|usage| usage.quota.owner == name);
        Ok(found.ok_or_else(|| Cause::NotFound.because(unknown()))?)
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

    /// What a job is waiting for, and what each conviction cost it.
    pub async fn explain(&self, job: JobId) -> Result<Explanation, Error> {
        self.get(&format!("/v1/jobs/{job}/explanation")).await
    }

    /// A finalized job's receipt. The caller must verify its signature.
    pub async fn receipt(&self, job: JobId) -> Result<SignedReceipt, Error> {
        self.get(&format!("/v1/jobs/{job}/receipt")).await
    }

    /// Begins an upload, or finds the one that has the same idempotency key.
    pub async fn open_upload(&self, upload: &NewUpload) -> Result<Upload, Error> {
        // A new upload has a new id, and brings back nothing that was deleted.
        self.edit_until_in_turn(|client| async move { client.post("/v1/uploads", upload).await }).await
    }

    /// Discards an upload and its parts, unless it has become a job.
    pub async fn abandon_upload(&self, job: JobId) -> Result<(), Error> {
        self.delete_edit(&format!("/v1/uploads/{job}")).await
    }

    /// Turns a complete upload into a job. The reply is the grid's acknowledgement.
    pub async fn submit_upload(&self, submission: &Submission) -> Result<Acknowledged, Error> {
        self.post_until_confirmed("/v1/jobs", submission).await
    }

    /// Has the mappers begin on some saved parts of an open upload.
    pub async fn extend_upload(&self, job: JobId, extension: &Extension) -> Result<EarlyWork, Error> {
        self.post(&format!("/v1/uploads/{job}/parts"), extension).await
    }

    /// An open upload, and which of its sources have finished.
    pub async fn upload_sources(&self, job: JobId) -> Result<UploadSources, Error> {
        self.get(&format!("/v1/uploads/{job}/sources")).await
    }

    /// Fails if an upload has no room in its list of files for those that a source is about to send.
    pub async fn announce_source(
        &self,
        job: JobId,
        source: &assay_api::AnnouncedSource,
    ) -> Result<(), Error> {
        self.post(&format!("/v1/uploads/{job}/announce"), source).await
    }

    /// How one source's reads have been grouped so far.
    pub async fn grouping(&self, job: JobId, source: u32) -> Result<assay_api::Grouping, Error> {
        self.get(&format!("/v1/uploads/{job}/grouping/{source}")).await
    }

    /// Adds to that record.
    pub async fn note_grouping(
        &self,
        job: JobId,
        source: u32,
        more: &assay_api::Grouping,
    ) -> Result<(), Error> {
        self.post(&format!("/v1/uploads/{job}/grouping/{source}"), more).await
    }

    /// Records that one source of an upload has finished.
    pub async fn finish_source(&self, job: JobId, source: &UploadedSource) -> Result<(), Error> {
        self.post_until_confirmed(&format!("/v1/uploads/{job}/sources"), source).await
    }

    /// Turns an upload whose sources have all finished into a job. The reply is the grid's acknowledgement.
    pub async fn close_upload(&self, job: JobId, closing: &Closing) -> Result<Acknowledged, Error> {
        self.post_until_confirmed(&format!("/v1/uploads/{job}/close"), closing).await
    }

    /// The notaries' addresses, and a fresh capability to ask them how large some objects in a bucket are.
    pub async fn measure_capability(&self) -> Result<Admission, Error> {
        self.get("/v1/imports/pass").await
    }

    /// The notaries' addresses, and a fresh capability to send them this upload's parts.
    pub async fn upload_capability(&self, job: JobId) -> Result<Admission, Error> {
        self.get(&format!("/v1/uploads/{job}/pass")).await
    }

    /// The notaries' addresses, and a fresh capability to fetch this job's result from them.
    pub async fn download_capability(&self, job: JobId) -> Result<Admission, Error> {
        self.get(&format!("/v1/jobs/{job}/pass")).await
    }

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

    /// Every volunteer's account, with its credit.
    pub async fn accounts(&self) -> Result<Vec<Account>, Error> {
        self.get("/v1/accounts").await
    }

    /// Every conviction, oldest first.
    pub async fn convictions(&self) -> Result<Vec<Conviction>, Error> {
        self.get("/v1/convictions").await
    }

    /// Lifts an account's suspension.
    pub async fn pardon(&self, account: &str) -> Result<(), Error> {
        self.post_edit("/v1/pardons", &Pardon { account: account.into() }).await
    }

    /// Turns away every worker of an account, until [`pardon`](Self::pardon).
    pub async fn suspend(&self, account: &str) -> Result<(), Error> {
        self.post_edit("/v1/suspensions", &Suspension { account: account.into() }).await
    }

    /// Changes how an account appears on the public page.
    pub async fn edit_account(&self, edit: &AccountEdit) -> Result<(), Error> {
        self.post_edit("/v1/accounts/edit", edit).await
    }

    /// How the project describes itself.
    pub async fn project(&self) -> Result<Project, Error> {
        self.get("/v1/project").await
    }

    /// Sets these fields of the project's description, to what `change` makes of them, and returns the new one.
    pub async fn change_project(
        &self,
        fields: &[ProjectField],
        change: impl Fn(Project) -> Project,
    ) -> Result<Project, Error> {
        let change = &change;
        let sent = self.edit(|client| async move {
            let project = change(client.project().await?);
            client.post("/v1/project", &assay_api::NewProject { project, only: Some(fields.into()) }).await
        });
        read_back(sent.await, self.project(), |now| change(now.clone()) == *now).await
    }

    /// The pending requests for accounts, oldest first.
    pub async fn account_requests(&self) -> Result<Vec<PendingRequest>, Error> {
        self.get("/v1/requests").await
    }

    /// Gives each request an account, unless it has been declined.
    pub async fn approve_requests(&self, ids: &[Hash]) -> Result<Vec<ApprovedRequest>, Error> {
        let mut approved = Vec::new();
        for batch in ids.chunks(PendingRequest::BATCH_MAX) {
            approved.append(&mut self.post("/v1/requests/approve", &batch).await?);
        }
        Ok(approved)
    }

    /// Forgets requests, unless they have been approved.
    pub async fn decline_requests(&self, ids: &[Hash]) -> Result<(), Error> {
        for batch in ids.chunks(PendingRequest::BATCH_MAX) {
            let () = self.post("/v1/requests/decline", &batch).await?;
        }
        Ok(())
    }

    /// One invitation for each of `accounts`, in order.
    pub async fn invite(
        &self,
        accounts: impl IntoIterator<Item = String>,
        expires_in: Option<Duration>,
    ) -> Result<Vec<IssuedInvitation>, Error> {
        self.invite_to(accounts, expires_in, false).await
    }

    /// Like [`invite`](Self::invite). With `existing`, the accounts may be ones that were asked for on the public page.
    pub async fn invite_to(
        &self,
        accounts: impl IntoIterator<Item = String>,
        expires_in: Option<Duration>,
        existing: bool,
    ) -> Result<Vec<IssuedInvitation>, Error> {
        let expires_in_s = expires_in.map(|lifetime| lifetime.as_secs());
        let invitation =
            |account| NewInvitation { account, expires_in_s, existing, secret: Some(Hash(rand::random())) };
        let invitations: Vec<_> = accounts.into_iter().map(invitation).collect();
        let mut issued = Vec::new();
        for batch in invitations.chunks(NewInvitation::BATCH_MAX) {
            issued.append(&mut self.post("/v1/invitations", &batch).await?);
        }
        Ok(issued)
    }

    /// Every invitation, without its secret.
    pub async fn invitations(&self) -> Result<Vec<InvitationInfo>, Error> {
        self.get("/v1/invitations").await
    }

    /// Refuses an invitation from now on, and every worker that joined with it.
    pub async fn revoke_invitation(&self, id: Hash) -> Result<(), Error> {
        self.delete(&format!("/v1/invitations/{id}")).await
    }

    /// Issues an access token. The reply is the only place where its secret appears.
    pub async fn create_token(&self, name: &str, scope: Scope) -> Result<IssuedToken, Error> {
        let token = NewToken { name: name.into(), scope, secret: Some(Hash(rand::random())) };
        self.post("/v1/tokens", &token).await
    }

    /// Every access token, without its secret.
    pub async fn tokens(&self) -> Result<Vec<TokenInfo>, Error> {
        self.get("/v1/tokens").await
    }

    /// Refuses an access token from now on.
    pub async fn revoke_token(&self, id: Hash) -> Result<(), Error> {
        self.delete(&format!("/v1/tokens/{id}")).await
    }

    /// Makes a change that a later one could undo. `change` may read what it likes, and then sends one request that writes.
    /// No copy of that request takes effect twice, or after another change to the same thing: see [`EditTag`].
    /// If it is overtaken, the user is told: to send it again would undo the later change after all.
    async fn edit<T, F: Future<Output = Result<T, Error>>>(
        &self,
        change: impl FnOnce(Self) -> F,
    ) -> Result<T, Error> {
        let Edits { mark } = self.get("/v1/edits").await?;
        let tag = Some(EditTag { seen: mark, nonce: rand::random() });
        change(Self { tag, ..self.clone() }).await
    }

    /// Like [`edit`](Self::edit), for a change that may be made afresh, since it takes care to undo nothing.
    async fn edit_until_in_turn<T, F: Future<Output = Result<T, Error>>>(
        &self,
        change: impl Fn(Self) -> F,
    ) -> Result<T, Error> {
        let mut tries = 1;
        loop {
            match self.edit(&change).await {
                Err(Error::Refused(problem))
                    if problem.cause == Cause::Outdated && tries < EDIT_TRIES_MAX =>
                {
                    tries += 1
                }
                outcome => return outcome,
            }
        }
    }

    /// Sends a request that names stored input, for as long as the notaries are at work on confirming that.
    async fn post_until_confirmed<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        loop {
            match self.post(path, body).await {
                Err(Error::Unavailable(it))
                    if it.nodes.iter().any(|(_, why)| why.contains(assay_api::STILL_CONFIRMING)) => {}
                outcome => return outcome,
            }
        }
    }

    async fn post_edit<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        self.edit(|client| async move { client.post(path, body).await }).await
    }

    async fn delete_edit(&self, path: &str) -> Result<(), Error> {
        self.edit(|client| async move { client.delete(path).await }).await
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call(Method::GET, path, Bytes::new(), Duration::ZERO).await
    }

    async fn delete(&self, path: &str) -> Result<(), Error> {
        self.call(Method::DELETE, path, Bytes::new(), Duration::ZERO).await
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        let body = serde_json::to_vec(body).expect("our own types always serialize");
        self.call(Method::POST, path, body.into(), Duration::ZERO).await
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        expected: Duration,
    ) -> Result<T, Error> {
        let request = |url: &str| {
            let request = self.http.request(method.clone(), format!("{url}{path}")).bearer_auth(&self.token);
            let request = self.tag.iter().fold(request, |it, tag| it.header(EDIT_HEADER, tag.to_string()));
            request.header(CONTENT_TYPE, "application/json")
        };
        self.exchange(request, body, expected).await
    }
}

/// A record after a change was `sent`. To have been overtaken is no failure if the record `is_as_wanted` all the same.
async fn read_back<T>(
    sent: Result<(), Error>,
    read: impl Future<Output = Result<T, Error>>,
    is_as_wanted: impl FnOnce(&T) -> bool,
) -> Result<T, Error> {
    match sent {
        Err(Error::Refused(problem)) if problem.cause == Cause::Outdated => {
            Some(read.await?).filter(is_as_wanted).ok_or(problem.into())
        }
        sent => {
            sent?;
            read.await
        }
    }
}

pub(crate) fn header<'a>(response: &'a reqwest::Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

fn parse_url(text: &str) -> Result<String, Error> {
    match Url::parse(text.trim()) {
        Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(url.as_str().trim_end_matches('/').into()),
        _ => Err(Error::Settings(format!("\"{text}\" is not a URL like https://grid.example.org:7400"))),
    }
}

fn http_builder(traffic: Traffic) -> reqwest::ClientBuilder {
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but builds everywhere without cmake"
    )]
    let _already_chosen = rustls::crypto::ring::default_provider().install_default();
    assay_web_client::builder(traffic)
}

/// For a public page, which may be another grid's or have a public certificate. So `ca` is trusted beside the system's authorities.
/// It carries no token, and so may follow redirects, such as the one from port 80.
pub(crate) fn public_http_client(
    ca: Option<&std::path::Path>,
    silence_max: Duration,
) -> Result<reqwest::Client, Error> {
    let own = ca.map(read_certificates).transpose()?.unwrap_or_default();
    let builder = http_builder(Traffic::Public).read_timeout(silence_max).tls_certs_merge(own);
    builder.build().map_err(|error| Error::Settings(format!("cannot set up TLS ({error}); try --ca FILE")))
}

fn http_client(ca: Option<PathBuf>, uses_tls: bool) -> Result<reqwest::Client, Error> {
    let builder = http_builder(Traffic::Private).redirect(reqwest::redirect::Policy::none());
    let builder = match ca {
        Some(path) => builder.tls_certs_only(read_certificates(&path)?),
        None if uses_tls => builder,
        // Reading the system's authorities is slow, and fails on a machine that has none.
        None => builder.tls_certs_only([]),
    };
    builder.build().map_err(|error| Error::Settings(format!("cannot set up TLS ({error}); try --ca FILE")))
}

fn read_certificates(path: &std::path::Path) -> Result<Vec<Certificate>, Error> {
    let unusable = |why: String| Error::Settings(format!("the certificate file {}: {why}", path.display()));
    let pem = std::fs::read(path).map_err(|error| unusable(error.to_string()))?;
    let certificates = Certificate::from_pem_bundle(&pem).ok().filter(|found| !found.is_empty());
    certificates.ok_or_else(|| unusable("it holds no PEM certificate".into()))
}

fn is_ready(node: &NodeHealth) -> bool {
    matches!(node.state, NodeState::Ready | NodeState::Leader)
}
