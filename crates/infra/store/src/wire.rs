//! The paths, headers and pings that both ends of a request between notaries must agree on.

use std::time::Duration;

use assay_commitment::NodeId;
use axum::http::HeaderMap;
use serde::{Deserialize, Serialize};

use crate::health::ShareState;

pub(crate) const OBJECTS: &str = "/store/objects";

pub(crate) const HOLDINGS: &str = "/store/copies";

pub(crate) const JOBS: &str = "/store/jobs";

pub(crate) const SENDING: &str = "/store/sending";

pub(crate) const RECEIVING: &str = "/store/receiving";

pub(crate) const FINALIZED: &str = "/store/finalized";

pub(crate) const WITNESS: &str = "/store/witness";

pub(crate) const DEPARTURES: &str = "/store/departures";

pub(crate) const FAILED_READS: &str = "/store/failed-reads";

pub(crate) const LAG: &str = "/store/lag";

pub(crate) const PING: &str = "/store/ping";

/// The header with the revision of its sender's settings.
pub(crate) const REVISION: &str = "assay-revision";

/// The header with the keys of the notaries that its sender has written off, between commas.
pub(crate) const WRITTEN_OFF: &str = "assay-written-off";

pub(crate) const OLD_SETTINGS: &str =
    "a notary with old settings may not know every notary that has copies: install its host's newest folder";

pub(crate) fn revision(headers: &HeaderMap) -> u64 {
    headers.get(REVISION).and_then(|revision| revision.to_str().ok()?.parse().ok()).unwrap_or(0)
}

/// What one notary tells another with each ping.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping {
    /// The receiver missed a write, and should look for what it lacks.
    pub is_behind: bool,
    /// The receiver has not answered a ping since the sender started.
    pub has_started: bool,
    pub kind: PingKind,
    /// Notaries that do not answer the sender. The receiver sees for itself.
    pub silent: Vec<NodeId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum PingKind {
    /// The receiver is to ping the sender in return, which shows that it can connect to it.
    Call,
    Return,
}

/// The answer to a ping.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pong {
    /// How long its disk now takes to sync a block.
    pub disk_delay: Duration,
    pub share: ShareState,
    /// Whether it has given way to notaries that cannot connect to it.
    pub is_undialled: bool,
}
