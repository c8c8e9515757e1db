//! Whether the coordinators agree on one ledger.
//!
//! While one stays out, the operator may still choose its ledger, in which a job that the others have deleted is whole. So
//! nothing is erased until that is decided.

use std::{collections::BTreeSet, sync::Mutex, time::Duration};

use assay_protocol::{Reply, Standing};
use tokio::time::Instant;

/// A notary starts together with its host's coordinator, which is given this long to find that it must stay out. It cannot
/// be waited for without end: a coordinator may be dead, or need the room that an erasure makes.
const START_WAIT: Duration = Duration::from_secs(20);

/// What the coordinators have said of themselves.
pub(crate) struct Standings {
    started: Instant,
    /// By their place in the roster. One that falls silent is still out.
    staying_out: Mutex<BTreeSet<usize>>,
}

impl Default for Standings {
    fn default() -> Self {
        Self { started: Instant::now(), staying_out: Mutex::default() }
    }
}

impl Standings {
    /// Takes each coordinator's reply to [`Ask::Standing`](assay_protocol::Ask::Standing).
    pub fn is_contested(&self, replies: Vec<Option<Reply>>) -> bool {
        let (mut staying_out, mut is_any_unsure) = (self.staying_out.lock().unwrap(), false);
        for (at, reply) in replies.into_iter().enumerate() {
            match reply {
                Some(Reply::Standing(Standing::Ready)) => _ = staying_out.remove(&at),
                Some(Reply::Standing(Standing::StaysOut)) => _ = staying_out.insert(at),
                _ => is_any_unsure = true,
            }
        }
        if !staying_out.is_empty() {
            tracing::warn!("no job is erased while a coordinator stays out");
        }
        !staying_out.is_empty() || is_any_unsure && self.started.elapsed() < START_WAIT
    }
}
