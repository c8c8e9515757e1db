//! What the rest of the runner knows of its session.

use std::time::{Duration, Instant};

use assay_commitment::NodeId;
use assay_protocol::{Build, Incompatible};

/// Why retrying will not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    #[error("the grid turned this node away: {0}")]
    TurnedAway(String),
    #[error(
        "the coordinators belong to grid {found}, and not to grid {expected}. Ask the operator for a new \
         invitation or configuration"
    )]
    WrongGrid { expected: NodeId, found: NodeId },
}

pub struct SessionState {
    pub offline: Option<String>,
    pub heartbeat: Duration,
    pub released: bool,
    pub refusal: Option<JoinError>,
    /// Why the coordinators cannot work with this release, from their saying so until a welcome.
    pub incompatible: Option<Incompatible>,
    /// The build of the coordinator that gave the last welcome.
    pub coordinator: Option<Build>,
    /// The grid's time at the last welcome, and when that was.
    pub clock: Option<(u64, Instant)>,
}

impl SessionState {
    /// What fetch capabilities expire by. The machine's own clock is no stand-in before the first welcome: days slow, it would
    /// honour old capabilities, and days fast, refuse all.
    pub fn time(&self) -> Option<u64> {
        self.clock.map(|(time, heard)| time.saturating_add(heard.elapsed().as_secs()))
    }
}

impl Default for SessionState {
    fn default() -> Self {
        let offline = Some("still dialling".to_owned());
        Self {
            offline,
            heartbeat: Duration::from_secs(1),
            released: false,
            refusal: None,
            incompatible: None,
            coordinator: None,
            clock: None,
        }
    }
}
