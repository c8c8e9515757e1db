//! Which keys may sign clients' capabilities.
//!
//! A notary's settings may be older than a rotation, and it cannot tell by itself. So it judges no capability until a
//! coordinator has told it the newest roster, and it goes on asking.

use std::time::Duration;

use assay_api::{Cause, Problem};
use assay_commitment::Signed;
use assay_https::Asker;
use assay_protocol::{Ask, ClientCapability, Reply, Roster};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const ASK_EVERY: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How long a request waits at a notary that has only just started.
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(2);

pub(crate) const NOT_TOLD: &str = "no coordinator has told it yet which keys are in use";

/// The roster whose keys count, once it is known.
#[derive(Default)]
pub(crate) struct SigningKeys(watch::Sender<Option<Roster>>);

impl SigningKeys {
    /// It never returns. `own` is the roster of the notary's settings. Before each new roster counts, `note_moves` is told
    /// how often the store has been moved.
    pub async fn follow(&self, asker: &Asker, own: Roster, note_moves: impl Fn(u32)) {
        let mut known = own;
        loop {
            if let Ok(Reply::Roster { roster: newest, store_moves }) = asker.ask(&Ask::Roster).await {
                note_moves(store_moves);
                known = newest.without_undoing_rotations_of(&known);
                self.0.send_replace(Some(known.clone()));
            }
            sleep(if self.are_known() { ASK_EVERY } else { RETRY_AFTER }).await;
        }
    }

    pub fn are_known(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub async fn have_signed(&self, capability: &Signed<ClientCapability>) -> Result<bool, Problem> {
        let mut roster = self.0.subscribe();
        match timeout(FIRST_ANSWER_WAIT, roster.wait_for(Option::is_some)).await {
            Ok(Ok(roster)) => Ok(roster.iter().any(|it| it.verify_client_capability(capability).is_ok())),
            _ => Err(Cause::Unavailable.because(format!("{}, and {NOT_TOLD}", assay_api::notary::STARTING))),
        }
    }
}
