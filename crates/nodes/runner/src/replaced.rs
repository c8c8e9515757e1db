//! Keeping away from a coordinator that the operator has replaced, perhaps because it was broken into.
//!
//! Its thief has its key and the grid's. So no signature shows who is right, and the thief could keep a worker for good
//! with a roster of its own. But the thief has no other coordinator's key. So a worker keeps a list of *trusted*
//! coordinators, at first those of its invitation, and believes what most of them say.
//!
//! That list must follow the grid, or retired hosts would have a majority in it for ever. If
//! most of them agree on a roster, it becomes that roster's. And a coordinator leaves it by a
//! [revocation](assay_protocol::Revocation), which takes that coordinator's own key, or once most say that it has left. Silence changes nothing, since a
//! thief may have caused it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    sync::Mutex,
    time::Duration,
};

use assay_commitment::{NodeId, Signed};
use assay_https::{Client, Error};
use assay_protocol::{Invitation, Peer, Roster, coordinator_path};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::Instant};

use crate::{
    Membership, RunnerNode,
    params::{ASK_EVERY, ASK_EVERY_IN_DOUBT, ASK_EVERY_WHILE_LOST, ASK_PATIENCE},
};

/// All workers hear of a change at once, and the heartbeat grows with their number.
const ASK_AFTER_NEWS_HEARTBEATS: u32 = 8;

/// The coordinator of the present session. Whoever clears it ends the session.
pub(crate) type Session = watch::Sender<Option<NodeId>>;

/// For how long each coordinator has put a question off: zero if it answered. The silent are left out.
type Pauses = Mutex<BTreeMap<NodeId, Duration>>;

/// The shortest pause, if most coordinators have asked for one and none has answered. A thief alone must not keep a worker out,
/// and one that answers may have room.
fn pause_of_most(pauses: &BTreeMap<NodeId, Duration>, coordinators: usize) -> Option<Duration> {
    let shortest = *pauses.values().min()?;
    if 2 * pauses.len() > coordinators && !shortest.is_zero() { Some(shortest) } else { None }
}

/// The coordinators whose majority a worker believes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Trusted {
    coordinators: Vec<Peer>,
    /// For each that a revocation has taken off the list: which of the others were still the grid's then.
    last_votes: Vec<BTreeSet<NodeId>>,
    /// Those of the roster that we had when we last asked.
    asked_about: BTreeSet<NodeId>,
}

impl Trusted {
    /// What the worker's last run trusted.
    pub fn load(node: &RunnerNode) -> Self {
        node.saved_roster.as_ref().and_then(|saved| saved.load_trusted()).unwrap_or_default()
    }

    /// Asks again from time to time, with a session or without. Nothing that a coordinator does puts that off.
    pub async fn keep_asking(&mut self, node: &RunnerNode, session: &Session) -> Infallible {
        if node.membership.invitation().is_none() {
            return std::future::pending().await;
        }
        let (mut rosters, mut sessions) = (node.roster.subscribe(), session.subscribe());
        let mut due = Instant::now() + 2 * ASK_EVERY;
        let spread = 0.5 + rand::random::<f64>();
        loop {
            let coordinator = *session.borrow();
            due = due.min(Instant::now() + self.pause(node, coordinator).mul_f64(spread));
            tokio::select! {
                _ = rosters.changed() => {}
                _ = sessions.changed() => {}
                () = tokio::time::sleep_until(due) => {
                    self.ask(node, session).await;
                    due = Instant::now() + 2 * ASK_EVERY;
                }
            }
        }
    }

    fn pause(&self, node: &RunnerNode, session: Option<NodeId>) -> Duration {
        let roster = node.roster();
        let after_news = (node.heartbeat() * ASK_AFTER_NEWS_HEARTBEATS).min(ASK_EVERY_IN_DOUBT);
        match session {
            _ if self.is_news(&roster) => after_news,
            _ if self.matches(&roster) => ASK_EVERY,
            Some(_) => ASK_EVERY_IN_DOUBT,
            None => ASK_EVERY_WHILE_LOST,
        }
    }

    /// The question that comes before the first dial. It costs every coordinator a handshake, so a newcomer waits with it if
    /// most put it off and none answers. It is never left out: otherwise all are asked again, in a way that cannot be put off.
    pub async fn ask_first(&mut self, node: &RunnerNode, session: &Session) {
        while node.has_nothing_awaited() {
            let pauses = Pauses::default();
            self.ask_through(node, session, &node.https.able_to_wait(), &pauses).await;
            let pauses = pauses.into_inner().unwrap();
            if pauses.values().all(Duration::is_zero) {
                return;
            }
            let Some(pause) = pause_of_most(&pauses, self.coordinators.len()) else { break };
            node.wait_for_room(pause).await;
        }
        self.ask(node, session).await;
    }

    async fn ask(&mut self, node: &RunnerNode, session: &Session) {
        self.ask_through(node, session, &node.https, &Pauses::default()).await;
    }

    /// Takes the roster that most trusted coordinators have, and ends a session with any that it lacks.
    async fn ask_through(&mut self, node: &RunnerNode, session: &Session, https: &Client, pauses: &Pauses) {
        let Membership::Invited(invitation) = &node.membership else { return };
        let heard = node.roster();
        self.asked_about = ids(&heard);
        self.drop_revoked(&heard);
        self.drop_outvoted(&[]);
        // The worker is new, or all that it knew have left.
        if self.coordinators.is_empty() {
            self.trust(&heard);
        }
        let is_grid_of_one = self.coordinators.len() == 1 && self.matches(&heard);
        if !is_grid_of_one && let Some(agreed) = self.agreed_roster(node, invitation, https, pauses).await {
            self.trust(&agreed);
            session.send_if_modified(|session| session.take_if(|id| !self.has(*id)).is_some());
            // The roster of a session that goes on may be the newer one, in a change that is half installed.
            if session.borrow().is_none() && !self.matches(&node.roster()) {
                tracing::info!("the grid has other coordinators now");
                node.set_roster(agreed);
            }
        }
        node.saved_roster.iter().for_each(|saved| saved.save_trusted(self));
    }

    /// The roster that most trusted coordinators have, not counting those that any answer revokes.
    async fn agreed_roster(
        &mut self,
        node: &RunnerNode,
        invitation: &Invitation,
        https: &Client,
        pauses: &Pauses,
    ) -> Option<Roster> {
        let ask = async |peer: Peer| {
            let call = https.call(&peer, coordinator_path::ROSTER, &(), ROSTER_BYTES_MAX);
            let answer = tokio::time::timeout(ASK_PATIENCE, call).await.ok()?;
            let pause = match answer {
                Ok(_) => Duration::ZERO,
                Err(Error::Later(pause)) => pause,
                Err(_) => return None,
            };
            pauses.lock().unwrap().insert(peer.id, pause);
            let signed: Signed<Roster> = answer.ok()?;
            signed.body.descends_from(invitation.grid_key).then_some((peer.id, signed.body))
        };
        // One that is silent may have moved. TLS proves its key, so any roster may tell us where to try next.
        let mut leads = VecDeque::from([self.coordinators.clone(), peers(&node.roster()).cloned().collect()]);
        let (mut tried, mut answers) = (BTreeSet::new(), Vec::<(NodeId, Roster)>::new());
        while let Some(lead) = leads.pop_front() {
            let mut asking = FuturesUnordered::new();
            for trusted in &self.coordinators {
                // Each key has one vote.
                if answers.iter().all(|(coordinator, _)| *coordinator != trusted.id)
                    && let Some(peer) = lead.iter().find(|peer| peer.id == trusted.id)
                    && tried.insert(peer.clone())
                {
                    asking.push(ask(peer.clone()));
                }
            }
            while let Some(answer) = asking.next().await {
                let Some((coordinator, roster)) = answer else { continue };
                leads.push_back(peers(&roster).cloned().collect());
                self.drop_revoked(&roster);
                answers.push((coordinator, roster));
                self.drop_outvoted(&answers);
                answers.retain(|(coordinator, _)| self.has(*coordinator));
                let votes = |roster: &Roster| answers.iter().filter(|(_, other)| other == roster).count();
                if let Some((_, agreed)) =
                    answers.iter().find(|(_, it)| votes(it) > self.coordinators.len() / 2)
                {
                    return Some(agreed.clone());
                }
            }
        }
        None
    }

    fn trust(&mut self, roster: &Roster) {
        (self.coordinators, self.last_votes) = (peers(roster).cloned().collect(), Vec::new());
    }

    fn drop_revoked(&mut self, roster: &Roster) {
        let trusted: Vec<_> = self.coordinators.iter().map(|peer| peer.id).collect();
        for &id in &trusted {
            let Some(revocation) = roster.revocation_of(id) else { continue };
            self.last_votes
                .push(trusted.iter().copied().filter(|it| revocation.remaining.contains(it)).collect());
            self.coordinators.retain(|peer| peer.id != id);
        }
    }

    /// One that release 0.3.0 replaced has no revocation, and with its silence the few that stay would never be a majority.
    fn drop_outvoted(&mut self, answers: &[(NodeId, Roster)]) {
        let answers = answers.iter().filter(|(coordinator, _)| self.has(*coordinator));
        let votes: Vec<_> =
            answers.map(|(_, roster)| ids(roster)).chain(self.last_votes.iter().cloned()).collect();
        let voters = self.coordinators.len() + self.last_votes.len();
        self.coordinators
            .retain(|peer| votes.iter().filter(|vote| !vote.contains(&peer.id)).count() <= voters / 2);
    }

    fn has(&self, coordinator: NodeId) -> bool {
        self.coordinators.iter().any(|peer| peer.id == coordinator)
    }

    /// Whether the roster has the trusted coordinators, at the same addresses, and no others.
    fn matches(&self, roster: &Roster) -> bool {
        peers(roster).eq(&self.coordinators)
    }

    fn is_news(&self, roster: &Roster) -> bool {
        let ids = ids(roster);
        ids != self.asked_about && ids != self.coordinators.iter().map(|peer| peer.id).collect()
    }
}

fn peers(roster: &Roster) -> impl Iterator<Item = &Peer> {
    roster.coordinators.iter().map(|member| &member.peer)
}

fn ids(roster: &Roster) -> BTreeSet<NodeId> {
    peers(roster).map(|peer| peer.id).collect()
}

pub(crate) const ROSTER_BYTES_MAX: usize = 1 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    fn pause(seconds: u8) -> (NodeId, Duration) {
        (NodeId::from_bytes([seconds; 32]), Duration::from_secs(seconds.into()))
    }

    #[test]
    fn two_full_coordinators_keep_no_newcomer_from_a_third_that_answers() {
        assert_eq!(pause_of_most(&[pause(90), pause(70), pause(0)].into(), 3), None);
    }

    #[test]
    fn only_most_coordinators_together_can_put_the_first_question_off() {
        assert_eq!(pause_of_most(&[pause(90)].into(), 3), None);
        assert_eq!(pause_of_most(&[pause(90), pause(70)].into(), 4), None);
        assert_eq!(pause_of_most(&[pause(90), pause(70)].into(), 3), Some(Duration::from_secs(70)));
    }
}
