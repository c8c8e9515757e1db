//! Keeping away from a coordinator that the operator has replaced, perhaps because it was broken into.
//!
//! Its thief has its key and the grid's. So no signature shows who is right, and the thief could keep a worker for good
//! with a roster of its own. But the thief has no other coordinator's key. So a worker keeps a list of *trusted*
//! coordinators, at first those of its invitation, and believes what most of them say.
//!
//! That list must follow the grid, or retired hosts would have a majority in it for ever. So when the worker is told of
//! other coordinators, it asks the trusted ones. If most agree on a roster, it trusts that roster's from then on. If
//! not, it trusts those that it was told of, since that is how a grid looks whose hosts have been retired.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use assay_commitment::{NodeId, Signed};
use assay_protocol::{Invitation, Peer, Roster, coordinator_path};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::Instant};

use crate::{Membership, RunnerNode, roster::ROSTER_BYTES_MAX};

/// On average, like the next three. 25,000 workers then put seven questions a second to each coordinator.
const ASK_EVERY: Duration = Duration::from_secs(3600);
/// While the roster is not the trusted one, as when a change is half installed: 80 questions a second.
const ASK_EVERY_IN_DOUBT: Duration = Duration::from_secs(300);
/// The same with no session. Such a worker dials more often than this anyway.
const ASK_EVERY_WHILE_LOST: Duration = Duration::from_secs(10);
/// All workers hear of a change at once, and the heartbeat grows with their number.
const ASK_AFTER_NEWS_HEARTBEATS: u32 = 8;
/// It passes only if most of them are gone.
const PATIENCE: Duration = Duration::from_secs(5);

/// The coordinator of the present session. Whoever clears it ends the session.
pub(crate) type Session = watch::Sender<Option<NodeId>>;

/// The coordinators whose majority a worker believes.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Trusted {
    coordinators: Vec<Peer>,
    /// Those of the roster that we had when we last asked. Once it has been contradicted, no later silence confirms it.
    asked_about: BTreeSet<NodeId>,
}

impl Trusted {
    /// What the worker's last run trusted. A roster that it had no time to ask about stands.
    pub fn load(node: &RunnerNode) -> Self {
        let mut trusted: Self =
            node.saved_roster.as_ref().and_then(|saved| saved.load_trusted()).unwrap_or_default();
        trusted.follow(&node.roster());
        trusted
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
            Some(coordinator) if !self.has(coordinator) => after_news.max(ASK_EVERY_WHILE_LOST),
            _ if self.matches(&roster) => ASK_EVERY,
            Some(_) => ASK_EVERY_IN_DOUBT,
            None => ASK_EVERY_WHILE_LOST,
        }
    }

    /// Takes the roster that most trusted coordinators have, and ends a session with any that it lacks.
    pub async fn ask(&mut self, node: &RunnerNode, session: &Session) {
        let Membership::Invited(invitation) = &node.membership else { return };
        let heard = node.roster();
        let mut agreed =
            agreed_roster(node, invitation, &self.coordinators, self.coordinators.len() / 2 + 1).await;
        // Three that stay of six or seven are no majority, but all of them together outweigh the silence of the rest.
        let staying: Vec<_> =
            self.coordinators.iter().filter(|peer| heard.is_coordinator(peer.id)).cloned().collect();
        if agreed.is_none() && staying.len() <= self.coordinators.len() / 2 {
            agreed = agreed_roster(node, invitation, &staying, staying.len()).await;
        }
        match agreed {
            None => self.follow(&heard),
            Some(agreed) => {
                *self = Self { coordinators: peers(&agreed).cloned().collect(), asked_about: ids(&heard) };
                session.send_if_modified(|session| session.take_if(|id| !self.has(*id)).is_some());
                // The roster of a session that goes on may be the newer one, in a change that is half installed.
                if session.borrow().is_none() && !self.matches(&node.roster()) {
                    tracing::info!("the grid has other coordinators now");
                    node.set_roster(agreed);
                }
            }
        }
        node.saved_roster.iter().for_each(|saved| saved.save_trusted(self));
    }

    /// Believes a roster that nobody has contradicted. Those who stay keep their addresses, which only a majority changes.
    fn follow(&mut self, roster: &Roster) {
        if self.is_news(roster) {
            let known =
                |peer: &Peer| self.coordinators.iter().find(|it| it.id == peer.id).unwrap_or(peer).clone();
            *self = Self { coordinators: peers(roster).map(known).collect(), asked_about: ids(roster) };
        }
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

/// The roster that `quorum` of these coordinators have.
async fn agreed_roster(
    node: &RunnerNode,
    invitation: &Invitation,
    asked: &[Peer],
    quorum: usize,
) -> Option<Roster> {
    // With fewer, those that are left when one is replaced are no majority.
    if asked.len() < 3 {
        return None;
    }
    let ask = async |peer: &Peer| {
        let call = node.https.call(peer, coordinator_path::ROSTER, &(), ROSTER_BYTES_MAX);
        let signed: Signed<Roster> = tokio::time::timeout(PATIENCE, call).await.ok()?.ok()?;
        signed.body.descends_from(invitation.grid_key).then_some(signed.body)
    };
    let mut asking = FuturesUnordered::new();
    asked.iter().for_each(|peer| asking.push(ask(peer)));
    let mut answers = Vec::new();
    while let Some(answer) = asking.next().await {
        let Some(roster) = answer else { continue };
        if answers.iter().filter(|other| **other == roster).count() + 1 >= quorum {
            return Some(roster);
        }
        answers.push(roster);
    }
    None
}

fn peers(roster: &Roster) -> impl Iterator<Item = &Peer> {
    roster.coordinators.iter().map(|member| &member.peer)
}

fn ids(roster: &Roster) -> BTreeSet<NodeId> {
    peers(roster).map(|peer| peer.id).collect()
}
