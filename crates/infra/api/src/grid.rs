//! The grid as a whole: its own machines, its volunteers, and its convictions.

use std::collections::BTreeMap;

use assay_commitment::NodeId;
use assay_protocol::Build;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// In every reply of a coordinator: the revision of the roster that it runs.
pub const REVISION_HEADER: &str = "assay-revision";
/// Beside it: that revision's [id](NodeHealth::revision_id), if it has one.
pub const REVISION_ID_HEADER: &str = "assay-revision-id";
/// In every reply of a coordinator, once the grid's hosts have changed: the URLs of all coordinators, comma-separated.
pub const COORDINATORS_HEADER: &str = "assay-coordinators";

/// Who is online, according to the leader's latest report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fleet {
    /// Workers that have a session.
    pub workers: u64,
    /// The cores that those workers offer, as far as they are believed.
    pub cores: u64,
    /// Accounts that have a worker online.
    pub accounts: u64,
    /// Notaries that have a session.
    pub notaries: u64,
    /// What their links carry together. A notary without a limit is taken to have a gigabit.
    pub notary_bytes_per_second: u64,
    /// The median worker's uplink. It is a guess until a large job has had the lines timed.
    pub uplink_bytes_per_second: u64,
    /// The disk that the median worker offers. Tasks are planned to fit it.
    #[serde(default)]
    pub disk_bytes: u64,
    /// The most that any worker or notary could give one task.
    #[serde(default)]
    pub largest_disk_bytes: u64,
    /// How well the workers can reach each other.
    pub reach: FleetReach,
    /// The pieces that notaries have passed between workers that could not connect, since the leader was elected.
    pub forwarded_bytes: u64,
    /// What workers could send to each of the notaries' cores, by the lines that have been timed. It is zero until some have.
    #[serde(default)]
    pub notary_core_bytes_per_second: u64,
}

/// How many workers are behind each kind of NAT, by their own word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FleetReach {
    /// Anybody can connect to these.
    pub open: u64,
    /// These can connect to each other, by punching a hole.
    pub punchable: u64,
    /// These can connect only to open ones.
    pub symmetric: u64,
    /// These can connect to no other worker.
    pub no_udp: u64,
}

/// The health of the grid's own machines, as one coordinator sees it. It is answered without a Raft majority, since it
/// is needed most when there is none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = Cluster)]
pub struct ClusterStatus {
    /// Receipts are signed with this key.
    #[schema(value_type = String)]
    pub grid_key: NodeId,
    /// Every coordinator in the roster.
    pub coordinators: Vec<NodeHealth>,
    /// Every notary in the roster.
    pub notaries: Vec<NodeHealth>,
    /// Who is online.
    pub fleet: Fleet,
    /// Whether this coordinator is cut off or has yet to catch up, so that all it says may be out of date.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
    /// The grid's active format, as far as this coordinator has heard.
    #[serde(default)]
    pub format: u32,
    /// The notaries' shares, added up. A coordinator leaves it out, and the client asks each notary.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<StoreHealth>,
    /// What is kept in the store, granted and free, as far as this coordinator has heard.
    #[serde(default)]
    pub room: crate::Room,
    /// The backup that is under way, as far as this coordinator has heard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backup: Option<crate::Backup>,
    /// Whether the expiry of results and uploads is [paused](crate::Retention::paused), as far as this coordinator has heard.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retention_paused: bool,
    /// Some of the jobs of which notaries have files, though the ledger has forgotten them in a restore. An operator frees one
    /// by abandoning it like an upload.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub forgotten_jobs: Vec<assay_dataflow::JobId>,
    /// For each of this coordinator's programs, such as `tidewater 7`, how many of the workers that are connected to it have that too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub workers_by_program: BTreeMap<String, u64>,
}

/// A format to activate, or the one that is active afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activation {
    /// Its number.
    pub format: u32,
}

/// Whether the store, or one notary's share of it, holds what it should.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreHealth {
    /// True only if it is known that every object has all its copies, so never while any is lost. A disk may be taken away
    /// only while this holds of the whole store.
    pub all_copies: bool,
    /// How many copies are known to be missing, and can still be restored from another.
    pub missing_objects: u64,
    /// Their size in all.
    pub missing_bytes: u64,
    /// How many jobs have input or result files of which no copy is left.
    pub lost_jobs: u64,
    /// The oldest format that any of it is still in, or 0 if that is unknown.
    #[serde(default)]
    pub format: u32,
    /// How many notaries are still reading their disks back, as each does after it starts. They confirm no copy until then.
    #[serde(default)]
    pub unread_disks: u64,
}

impl StoreHealth {
    /// The whole store, from each notary's share. `None` stands for a notary that did not answer.
    pub fn sum(shares: impl IntoIterator<Item = Option<Self>>) -> Self {
        let add = |sum: Self, share: Self| Self {
            all_copies: sum.all_copies && share.all_copies,
            missing_objects: sum.missing_objects + share.missing_objects,
            missing_bytes: sum.missing_bytes + share.missing_bytes,
            // Each notary that should hold a lost object reports the same job.
            lost_jobs: sum.lost_jobs.max(share.lost_jobs),
            format: sum.format.min(share.format),
            unread_disks: sum.unread_disks + share.unread_disks,
        };
        // A notary of release 0.9.0 leaves lost objects out.
        shares.into_iter().map(Option::unwrap_or_default).reduce(add).unwrap_or_default().unless_lost()
    }

    /// The same, without [`all_copies`](Self::all_copies) if anything is lost.
    pub fn unless_lost(self) -> Self {
        Self { all_copies: self.all_copies && self.lost_jobs == 0, ..self }
    }
}

/// The health of one coordinator or notary.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    /// Its name in the roster.
    pub name: String,
    /// The base URL of its HTTP API.
    pub url: String,
    /// Whether it can do its work.
    pub state: NodeState,
    /// What a node that is not ready is waiting for.
    pub detail: Option<String>,
    /// Its release and the versions that it supports, if the leader is in touch with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub build: Option<Build>,
    /// A notary's share of the store, if it was asked and has answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<StoreHealth>,
    /// The revision of the grid's settings that it runs, if it was asked and has answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    /// Tells that revision from another with its number, such as an old copy of the operator's folder makes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision_id: Option<u32>,
    /// Whether it is being retired from the grid.
    #[serde(default)]
    pub draining: bool,
    /// Whether a coordinator counts toward a majority. A new one does once it has caught up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub votes: Option<bool>,
}

impl NodeHealth {
    /// The `detail` of a notary that is well, but that volunteers' PCs do not get through to.
    pub const CUT_OFF: &str = "workers cannot connect to it: check its firewall and its public address";
    /// How the `detail` of a node ends that is up, but could not be asked. Its state is then [`NodeState::Unknown`].
    pub const CERTIFICATE_REFUSED: &str = "; pass this grid's ca.crt with --ca";

    /// Whether it answered, but with a certificate that the client does not accept, as after `assay replace-authority`.
    pub fn is_certificate_refused(&self) -> bool {
        // A good certificate for another name is another host's: the name of one that is gone has been pointed there.
        let is_its_own = |detail: &&String| !detail.contains("not valid for name");
        self.detail.as_ref().filter(is_its_own).is_some_and(|it| it.ends_with(Self::CERTIFICATE_REFUSED))
    }
}

/// Marks the 503 from `/healthz` of a coordinator that is [`NodeState::VotesOnly`].
pub const VOTES_ONLY_HEADER: &str = "assay-votes-only";

/// Whether a coordinator or notary can do its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    /// A coordinator that is ready, and is the Raft leader.
    Leader,
    /// It is serving.
    Ready,
    /// A coordinator that counts towards a majority, but has an old root token, and so serves no client.
    VotesOnly,
    /// It is running but not serving, for example while it catches up.
    NotReady,
    /// It does not answer.
    Unreachable,
    /// The coordinator that answered cannot tell. Ask the node's own `/healthz`.
    Unknown,
}

/// A volunteer whom the operator has admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// Unique in the grid.
    pub name: String,
    /// How many workers have ever joined under it.
    pub workers: u64,
    /// Whether its workers are refused, after a conviction or by the operator's decision.
    pub suspended: bool,
    /// Credit: what its work on finalized results was worth.
    pub points: u64,
    /// Its runs whose output went into a finalized result.
    pub tasks: u64,
    /// The total size of those runs' outputs.
    pub bytes: u64,
    /// The team that its credit counts for, if any.
    #[serde(default)]
    pub team: Option<String>,
    /// Whether the public page leaves out its name.
    #[serde(default)]
    pub anonymous: bool,
}

/// A worker that is online. Its release, platform and cores are its own claims.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OnlineWorker {
    /// Its public key.
    #[schema(value_type = String)]
    pub id: NodeId,
    /// The name of its account.
    pub account: String,
    /// The release of assay that it runs, such as `0.3.0`.
    pub release: String,
    /// Such as `linux-x86_64`.
    pub platform: String,
    /// The version of the protocol that its session uses.
    pub protocol: u32,
    /// The cores that it offers, or 0 while it is paused.
    pub cores: u32,
    /// The name of the coordinator that it is connected to.
    pub coordinator: String,
    /// When its session began, in Unix time.
    pub connected_at: u64,
}

/// A conviction, as those who hold a token see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Conviction {
    /// The name of the worker's account.
    pub account: String,
    /// What a receipt says of it.
    #[serde(flatten)]
    pub evidence: crate::Evidence,
}
