//! What the rest of the runner knows of its session.

use std::time::{Duration, Instant};

use assay_commitment::NodeId;
use assay_protocol::{Build, Incompatible};

/// Why a runner cannot work in its grid. It does not try again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JoinError {
    /// A coordinator refused it, for this reason.
    #[error("the grid turned this node away: {0}")]
    TurnedAway(String),
    /// The coordinators that it dialled are those of another grid.
    #[error(
        "the coordinators belong to grid {found}, and not to grid {expected}. Ask the operator for a new \
         invitation or configuration"
    )]
    WrongGrid {
        /// The grid's key, as the invitation or configuration has it.
        expected: NodeId,
        /// The key that the coordinator named.
        found: NodeId,
    },
    /// This part of the runner has panicked.
    #[error("the task for its {0} has panicked, which is a bug. Starting it again should help")]
    Broken(&'static str),
}

/// The state of the session with a coordinator. The session writes it, and the rest of the runner watches it.
pub struct SessionState {
    /// Why there is no session, if there is none.
    pub offline: Option<String>,
    pub heartbeat: Duration,
    /// The grid has said that a runner which asked to leave may go.
    pub released: bool,
    /// Set once the runner has been refused for good.
    pub refusal: Option<JoinError>,
    /// Why the coordinators cannot work with this release, from their saying so until a welcome.
    pub incompatible: Option<Incompatible>,
    /// The build of the coordinator that gave the last welcome.
    pub coordinator: Option<Build>,
    /// The grid's time as a coordinator last told it, and when that was.
    pub clock: Option<(u64, Instant)>,
}

impl SessionState {
    /// The grid's time in Unix seconds, by which fetch capabilities expire. It is `None` before the first welcome. The
    /// machine's own clock cannot be used instead: if it were days slow we would honour expired capabilities, and if
    /// days fast, refuse all.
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
