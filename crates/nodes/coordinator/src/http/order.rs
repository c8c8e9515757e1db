//! How a token's request reaches the log: as an [`Order`], which the ledger refuses if it comes too late.

use assay_api::{Cause, EditTag, Edits, Problem};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_ledger::{Action, Command, Ledger, Order, Outcome, Refusal};
use axum::{Json, extract::State};

use super::{
    Api, JsonReply,
    auth::{Reader, Submitter},
    lookup::find_to_change,
    refused, unproposed,
};
use crate::{rotation, shared::Shared};

/// Notaries measure their disks every second, and on a busy host it takes some more until that is logged.
const MEASURES_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(4);

/// Get the mark of the changes so far, for the header that keeps a change from taking effect late.
#[utoipa::path(get, path = "/v1/edits", tag = "jobs", responses((status = OK, body = Edits)))]
pub async fn edits(State(shared): Api, Reader(ledger): Reader) -> JsonReply<Edits> {
    // The mark is about to be void.
    if ledger.unrecorded_cold_start(shared.replica.cold_start()).is_some() {
        return Err(Cause::Unavailable.because("the grid has just started; try again in a moment"));
    }
    Ok(Json(Edits { mark: ledger.edit_mark() }))
}

/// A body may come long after its head, and the root token may have been replaced in between.
fn check_still_current(shared: &Shared) -> Result<(), Problem> {
    shared.replica.peek(|ledger| rotation::check_root_token(shared, ledger))
}

/// The operator may have made room a moment ago, which the notaries have yet to measure.
async fn until_it_may_fit(shared: &Shared, mut ledger: Ledger, action: &Action) {
    while let Some((Refusal::NoRoom { .. }, _)) = ledger.wait_at_door(action) {
        let free_bytes = ledger.room().free_bytes;
        shared.replica.until(|now| now.room().free_bytes != free_bytes).await;
        tokio::task::yield_now().await;
        ledger = shared.replica.peek(|now| Ledger::clone(now));
    }
}

impl Submitter {
    /// Has the ledger do this in the caller's name.
    pub async fn order(&self, shared: &Shared, action: Action) -> Result<Outcome, Problem> {
        check_still_current(shared)?;
        let wait = self.ledger.wait_at_door(&action);
        if let Some((Refusal::NoRoom { .. }, _)) = wait {
            _ = tokio::time::timeout(
                MEASURES_WAIT_MAX,
                until_it_may_fit(shared, self.ledger.clone(), &action),
            )
            .await;
            check_still_current(shared)?;
        } else if let Some((refusal, place)) = wait {
            if let Some(command) = place {
                shared.replica.propose(command).await.map_err(unproposed)?;
            }
            return Err(refused(refusal));
        }
        self.check(shared.replica.propose(self.command(action)).await.map_err(unproposed)?)
    }

    /// Like [`order`](Self::order), for many actions in one entry of the log.
    pub async fn order_all(&self, shared: &Shared, actions: Vec<Action>) -> Result<(), Problem> {
        check_still_current(shared)?;
        let commands = actions.into_iter().map(|action| self.command(action)).collect();
        let outcomes = shared.replica.propose_many(commands).await.map_err(unproposed)?;
        outcomes.into_iter().try_for_each(|outcome| self.check(outcome).map(drop))
    }

    /// The same caller, for a request's second order. With the same tag, that would be taken for a copy of the first.
    pub fn untagged(&self) -> Self {
        Self { tag: None, ledger: self.ledger.clone(), name: self.name.clone(), ..*self }
    }

    /// Whether another copy of this request has taken effect.
    pub fn is_done_already(&self) -> bool {
        self.tag.is_some_and(|tag| self.ledger.outcome_of(self.request(tag.nonce)) == Some(&Outcome::Done))
    }

    /// One token cannot pass its request off as a copy of another's.
    fn request(&self, nonce: u64) -> Hash {
        Hash::of_value("assay request", &(self.token, nonce))
    }

    fn command(&self, action: Action) -> Command {
        let read = self.ledger.edit_mark();
        let EditTag { seen, nonce } = self.tag.unwrap_or(EditTag { seen: read, nonce: rand::random() });
        Command::Order(Box::new(Order {
            token: self.token,
            request: self.request(nonce),
            edits_seen: seen,
            is_tagged: self.tag.is_some(),
            action,
        }))
    }

    /// The job that `text` names, if the caller may change it. A name may have passed to another job while a request was held
    /// up, so it takes a tag.
    pub fn job_to_change(&self, text: &str) -> Result<JobId, Problem> {
        let id = find_to_change(&self.ledger, &self.name, text)?.id;
        self.may_change(id)?;
        let is_by_id = id.to_string().starts_with(&text.to_ascii_lowercase());
        if is_by_id || self.tag.is_some() { Ok(id) } else { Err(refused(Refusal::Untagged)) }
    }

    /// Tells the client that its request has had no lasting effect, and is to be made afresh.
    pub fn try_again(&self, why: impl ToString) -> Problem {
        // A request without a tag is a new one each time, so it need only be sent again.
        if self.tag.is_some() { Cause::Outdated } else { Cause::Unavailable }.because(why)
    }

    fn check(&self, outcome: Outcome) -> Result<Outcome, Problem> {
        match outcome {
            Outcome::Refused(why @ Refusal::Overtaken) => Err(self.try_again(why)),
            Outcome::Refused(refusal) => Err(refused(refusal)),
            outcome => Ok(outcome),
        }
    }
}
