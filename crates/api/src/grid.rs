//! The grid as a whole: its own machines, its volunteers, and those who lied.

use assay_commit::{NodeId, Signed};
use assay_dataflow::JobId;
use assay_protocol::Commitment;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Who is online, by the leader's latest word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fleet {
    pub workers: u64,
    pub cores: u64,
    pub accounts: u64,
    pub notaries: u64,
}

/// One coordinator's own view. It needs no majority, since it is wanted most when there is none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cluster {
    /// Receipts are signed with this key.
    #[schema(value_type = String)]
    pub grid_key: NodeId,
    pub coordinators: Vec<NodeHealth>,
    pub notaries: Vec<NodeHealth>,
    pub fleet: Fleet,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    pub name: String,
    pub url: String,
    pub state: NodeState,
    /// What a node that is not ready is waiting for.
    pub detail: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    Leader,
    Ready,
    NotReady,
    Unreachable,
    /// The coordinator that answered cannot tell. Ask the node's own `/healthz`.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    pub name: String,
    /// How many workers have ever joined under it.
    pub workers: u64,
    pub suspended: bool,
    /// Credit: runs whose output went into a finalized result.
    pub tasks: u64,
    pub bytes: u64,
}

/// Two signed answers for the same program and inputs: the worker's, and a notary's that differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Conviction {
    #[schema(value_type = String)]
    pub worker: NodeId,
    pub account: String,
    #[schema(value_type = String)]
    pub job: JobId,
    pub stage: String,
    pub task: u32,
    /// What brought the task before a notary: `audit`, `spot-check`, `seal` or `notary-run`.
    pub caught_by: String,
    /// Unix time.
    pub at: u64,
    #[schema(value_type = Object)]
    pub lie: Signed<Commitment>,
    #[schema(value_type = Object)]
    pub truth: Signed<Commitment>,
}

impl Conviction {
    /// Whether the two signatures are genuine, and contradict each other about one task. Their manifests
    /// may differ, if a producer was redone in between and changed only pieces that this task does not read.
    pub fn is_evident(&self) -> bool {
        let (Ok(lie), Ok(truth)) = (self.lie.verify(self.worker), self.truth.verify(self.truth.signer))
        else {
            return false;
        };
        let subject = |signed: &Commitment| (signed.job, signed.task, signed.program);
        subject(lie) == subject(truth) && lie.root != truth.root
    }
}
