//! Finding a coordinator that will give this runner a session.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use assay_commitment::{Hash, NodeId};
use assay_https::{Client, Error, PeerWatch, Stream, read_frame, write_frame};
use assay_liveness::{BACKOFF_MAX, LEASE, Liveness, PUT_OFF_MAX, RetryBudget, backoff};
use assay_protocol::{
    Incompatible, Join, KEY_OF_ANOTHER_ACCOUNT, Member, Roster, ToCoordinator, ToRunner, Welcome,
    coordinator_path,
};
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::{MESSAGE_BYTES_MAX, SessionError};
use crate::{JoinError, node::RunnerNode, roster};

/// A runner of the wrong release may wait for months, so it waits this many times the usual pause: a minute on average.
const INCOMPATIBLE_PAUSE_FACTOR: u32 = 16;

/// A session that has just been welcomed.
pub(super) struct Joined {
    pub coordinator: Member,
    pub stream: Stream,
}

/// Dials coordinators in rounds. Each round is paid for from a retry budget, so however sessions fail, 25,000 workers
/// soon make only one round in four seconds each.
pub(super) struct Dialler<'a> {
    node: &'a RunnerNode,
    budget: RetryBudget,
    searches: u64,
}

impl<'a> Dialler<'a> {
    pub fn new(node: &'a RunnerNode) -> Self {
        Self { node, budget: RetryBudget::default(), searches: 0 }
    }

    /// How often it has begun to look for a session.
    pub fn searches(&self) -> u64 {
        self.searches
    }

    /// Looks for another session whenever the present one's coordinator is suspect, and stops whenever it speaks.
    pub async fn find_while_silent(
        &mut self,
        coordinator: &Member,
        peer: &PeerWatch,
    ) -> Result<Joined, JoinError> {
        loop {
            peer.until(|verdict| verdict != Liveness::Alive).await;
            tracing::info!(coordinator = coordinator.name, "the coordinator is silent; looking for another");
            self.set_offline(Some(format!("coordinator {} is silent", coordinator.name)));
            tokio::select! {
                biased;
                _ = peer.until(|verdict| verdict == Liveness::Alive) => {}
                found = self.find(Some(coordinator)) => return found,
            }
            self.set_offline(None);
        }
    }

    /// Tries the coordinators in a random order, the one just lost last, until one gives an answer.
    pub async fn find(&mut self, lost: Option<&Member>) -> Result<Joined, JoinError> {
        let node = self.node;
        self.searches += 1;
        // All the runners of a lost coordinator are here at once.
        let mut pause = if lost.is_some() { backoff(0) } else { Duration::ZERO };
        let is_newcomer = lost.is_none() && node.has_nothing_awaited();
        let https = if is_newcomer { node.https.able_to_wait() } else { node.https.clone() };
        let (mut round, mut full) = (0, FullCoordinators::default());
        loop {
            sleep(pause.mul_f64(rand::random())).await;
            while !self.budget.try_spend(node.started.elapsed()) {
                sleep(self.budget.next_retry().saturating_sub(node.started.elapsed())).await;
            }
            let mut coordinators = node.roster().coordinators.clone();
            coordinators.shuffle(&mut rand::rng());
            coordinators.sort_by_key(|member| lost.is_some_and(|lost| lost.peer.id == member.peer.id));
            keep_one_at_most(&mut coordinators, |member| full.contains(member.peer.id));
            let (mut incompatible, mut put_off) = (None, None::<Duration>);
            pause = backoff(round + 1);
            for coordinator in coordinators {
                full.forget_wait(coordinator.peer.id);
                // A second at first, to get past a dead coordinator.
                match Box::pin(join(node, &https, &coordinator, backoff(round + 2))).await {
                    Ok(stream) => return Ok(Joined { coordinator, stream }),
                    Err(SessionError::Refused(refusal)) => return Err(refusal),
                    // While the hosts are being upgraded, another coordinator may have another answer.
                    Err(SessionError::Incompatible(why)) => incompatible = Some(why),
                    Err(SessionError::Lost(Error::Later(wait))) => {
                        self.set_offline(Some(format!("coordinator {} is full", coordinator.name)));
                        full.insert(coordinator.peer.id, wait);
                        put_off = Some(put_off.map_or(wait, |other| other.min(wait)));
                    }
                    Err(why @ (SessionError::Lost(_) | SessionError::Replaced | SessionError::Displaced)) => {
                        tracing::debug!(coordinator = coordinator.name, %why, "no session");
                        self.set_offline(Some(format!("coordinator {}: {why}", coordinator.name)));
                    }
                }
            }
            if let Some(wait) = put_off {
                let agreed = full.wait_of_most(node.roster().coordinators.iter().map(|it| it.peer.id));
                let wait = wait.min(agreed).saturating_sub(BACKOFF_MAX);
                if !wait.is_zero() {
                    node.wait_for_room(wait).await;
                }
                pause = BACKOFF_MAX;
            } else if node.membership.invitation().is_some()
                && let Some(newer) =
                    Box::pin(roster::newer_from_permanent_address(&https, &node.roster())).await
            {
                tracing::info!("the grid has other coordinators now");
                node.set_roster(newer);
                pause = Duration::ZERO;
            } else if let Some(why) = incompatible {
                note_incompatible(node, why);
                pause *= if pause == BACKOFF_MAX { INCOMPATIBLE_PAUSE_FACTOR } else { 1 };
            } else if round == 0 {
                tracing::warn!("no coordinator answers; still trying");
            }
            round += 1;
        }
    }

    fn set_offline(&self, why: Option<String>) {
        self.node.session_state.send_modify(|session_state| session_state.offline = why);
    }
}

impl RunnerNode {
    /// Whether this is a worker with no outputs, so that no job can be waiting for it.
    pub(crate) fn has_nothing_awaited(&self) -> bool {
        self.membership.invitation().is_some() && self.output_store.holdings().is_empty()
    }

    /// Stays away from a full grid for as long as it has asked.
    pub(crate) async fn wait_for_room(&self, wait: Duration) {
        let wait = wait.min(PUT_OFF_MAX);
        let why = format!("the grid is full; trying again within {} min", wait.as_secs().div_ceil(60));
        self.session_state.send_modify(|session_state| session_state.offline = Some(why));
        sleep(wait).await;
    }
}

/// The coordinators that have been full during one search, each with the wait that it asked for when it was last dialled.
#[derive(Default)]
struct FullCoordinators(BTreeMap<NodeId, Duration>);

impl FullCoordinators {
    fn insert(&mut self, coordinator: NodeId, wait: Duration) {
        self.0.insert(coordinator, wait);
    }

    fn contains(&self, coordinator: NodeId) -> bool {
        self.0.contains_key(&coordinator)
    }

    fn forget_wait(&mut self, coordinator: NodeId) {
        self.0.entry(coordinator).and_modify(|wait| *wait = Duration::ZERO);
    }

    /// The shortest wait, if most of the roster have asked for one. No coordinator may keep a worker from another that has room sooner.
    fn wait_of_most(&self, roster: impl IntoIterator<Item = NodeId>) -> Duration {
        let mut waits: Vec<_> =
            roster.into_iter().map(|id| self.0.get(&id).copied().unwrap_or_default()).collect();
        let coordinators = waits.len();
        waits.retain(|wait| !wait.is_zero());
        waits.sort();
        if 2 * waits.len() > coordinators { waits[0] } else { Duration::ZERO }
    }
}

/// Leaves only the first of the coordinators that were full. When one has died and the rest lack room for its workers, those would
/// otherwise each cost all the rest a handshake in every round.
fn keep_one_at_most<C>(coordinators: &mut Vec<C>, was_full: impl Fn(&C) -> bool) {
    let mut has_one = false;
    coordinators.retain(|it| !was_full(it) || !std::mem::replace(&mut has_one, true));
}

fn note_incompatible(node: &RunnerNode, why: Incompatible) {
    if node.session_state.borrow().incompatible.as_ref() != Some(&why) {
        tracing::warn!("{why}. Waiting, and trying again from time to time");
    }
    node.session_state.send_modify(|session_state| {
        (session_state.offline, session_state.incompatible) = (Some(why.to_string()), Some(why))
    });
}

async fn within<T>(limit: Duration, step: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(limit, step).await.unwrap_or(Err(Error::Timeout(limit)))
}

/// A key keeps its account. So a worker whose owner has chosen its key uses another account's invitation only to find the grid.
async fn join(
    node: &RunnerNode,
    https: &Client,
    coordinator: &Member,
    dial: Duration,
) -> Result<Stream, SessionError> {
    match join_showing(node, https, coordinator, dial, node.membership.invitation()).await {
        Err(SessionError::Refused(JoinError::TurnedAway(why)))
            if node.is_key_chosen && why == KEY_OF_ANOTHER_ACCOUNT =>
        {
            tracing::warn!("the invitation is for another account, but the key that was given keeps its own");
            match join_showing(node, https, coordinator, dial, None).await {
                Err(SessionError::Refused(_)) => Err(JoinError::TurnedAway(why).into()),
                outcome => outcome,
            }
        }
        outcome => outcome,
    }
}

async fn join_showing(
    node: &RunnerNode,
    https: &Client,
    coordinator: &Member,
    dial: Duration,
    invitation: Option<Hash>,
) -> Result<Stream, SessionError> {
    let mut stream = within(dial, https.open_stream(&coordinator.peer, coordinator_path::SESSION)).await?;
    let join = Join { build: node.build.clone(), invitation };
    write_frame(&mut stream, &ToCoordinator::Join(join)).await?;
    loop {
        // A new worker's enrolment has to be logged first, which may take an election.
        match within(LEASE / 2, read_frame(&mut stream, MESSAGE_BYTES_MAX)).await? {
            ToRunner::Refused(why) => return Err(JoinError::TurnedAway(why).into()),
            ToRunner::Incompatible(why) => return Err(why.into()),
            ToRunner::Welcome(welcome) => return accept(node, welcome).map(|()| stream),
            _ => {}
        }
    }
}

pub(super) fn accept(
    node: &RunnerNode,
    Welcome { protocol, build, roster, heartbeat, time }: Welcome,
) -> Result<(), SessionError> {
    adopt(node, *roster)?;
    tracing::debug!(protocol, release = build.release, "welcomed");
    node.session_state.send_modify(|session_state| {
        (session_state.offline, session_state.heartbeat, session_state.clock) =
            (None, heartbeat, Some((time, Instant::now())));
        (session_state.incompatible, session_state.coordinator) = (None, Some(build));
    });
    Ok(())
}

pub(super) fn adopt(node: &RunnerNode, roster: Roster) -> Result<(), JoinError> {
    // Not the last roster's first key, which a thief can make up.
    let (expected, found) = (node.membership.first_roster().first_key(), roster.first_key());
    if !roster.descends_from(expected) {
        return Err(JoinError::WrongGrid { expected, found });
    }
    node.set_roster(roster);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_waits_only_as_long_as_most_coordinators_last_asked() {
        let [a, b, c, d] = [1, 2, 3, 4].map(|it| NodeId::from_bytes([it; 32]));
        let (mut full, long) = (FullCoordinators::default(), Duration::from_secs(600));
        full.insert(a, long);
        assert_eq!(full.wait_of_most([a]), long);
        assert_eq!(full.wait_of_most([a, b, c]), Duration::ZERO);

        // That the others were full for a moment is no reason to obey the first.
        full.insert(b, BACKOFF_MAX);
        full.insert(c, BACKOFF_MAX);
        assert_eq!(full.wait_of_most([a, b, c]), BACKOFF_MAX);

        full.insert(b, long / 2);
        assert_eq!(full.wait_of_most([a, b, c]), BACKOFF_MAX);
        full.forget_wait(c);
        assert_eq!(full.wait_of_most([a, b, c]), long / 2);
        assert_eq!(full.wait_of_most([a, b, c, d]), Duration::ZERO);

        // One that has since fallen silent asks for no wait, but still takes turns with the others that were full.
        full.forget_wait(b);
        assert_eq!(full.wait_of_most([a, b, c]), Duration::ZERO);
        assert!(full.contains(b));
    }

    #[test]
    fn a_round_asks_one_of_the_coordinators_that_were_full_and_all_the_others() {
        let mut coordinators = vec!["down", "full 2", "full 1", "new", "full 3"];
        keep_one_at_most(&mut coordinators, |it| it.starts_with("full"));
        assert_eq!(coordinators, ["down", "full 2", "new"]);
    }
}
