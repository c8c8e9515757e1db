//! Which gateway, and which session there, each runner is behind.
//!
//! When a runner moves to another gateway, messages may still be in flight on its old route, in no order with those on
//! its new one. So the latest inventory to arrive decides the route. Messages from other routes are ignored, and the
//! displaced session is closed. If that was in fact the newer session, the runner joins again, so the runner and the
//! leader cannot disagree for long.

use std::{
    collections::{BTreeMap, HashMap},
    future::poll_fn,
    sync::Arc,
    task::Poll,
};

use assay_commitment::NodeId;
use assay_https::encode_frame;
use assay_protocol::{Assignment, Build, FetchCapability, Inventory, Prefetch, Report, Roster, ToRunner};

use crate::{
    link::{Down, LeaderEnd, SessionId, Up},
    shared::View,
};

/// The most messages taken from each link in one turn of the leader's loop, so that the ledger's changes are handled
/// too.
const BATCH_MAX: usize = 1024;

/// A gateway's message, after its session has been resolved to a runner and found to be that runner's present one.
#[derive(Debug, PartialEq)]
pub(super) enum RunnerEvent {
    Inventory(Box<Inventory>, Arc<Build>),
    Report(NodeId, Report),
    Gone(NodeId),
    Suspect(NodeId),
    Alive(NodeId),
}

/// The leader's links to gateways, and the route to each runner.
#[derive(Default)]
pub(super) struct Routes {
    /// By the gateway's member id.
    links: BTreeMap<usize, GatewayLink>,
    routes: HashMap<NodeId, Route>,
}

struct GatewayLink {
    end: LeaderEnd,
    runners: HashMap<SessionId, NodeId>,
    /// The gateway's own key and build, once it has said them.
    gateway: Option<(NodeId, Arc<Build>)>,
    roster: Option<Arc<Roster>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Route {
    member_id: usize,
    session: SessionId,
}

impl Routes {
    /// Takes a gateway's new link in place of any that it had.
    pub fn link(&mut self, member_id: usize, end: LeaderEnd) -> Vec<RunnerEvent> {
        let suspects = self.unlink(member_id);
        self.links
            .insert(member_id, GatewayLink { end, runners: HashMap::new(), gateway: None, roster: None });
        suspects
    }

    pub fn gateways(&self) -> impl Iterator<Item = usize> {
        self.links.keys().copied()
    }

    pub fn gateway_builds(&self) -> impl Iterator<Item = (NodeId, Arc<Build>)> {
        self.links.values().filter_map(|link| link.gateway.clone())
    }

    pub fn gateway_rosters(&self) -> Vec<Arc<Roster>> {
        self.links.values().filter_map(|link| link.roster.clone()).collect()
    }

    pub fn runners(&self) -> u64 {
        self.routes.len() as u64
    }

    pub fn reaches(&self, runner: NodeId) -> bool {
        self.routes.contains_key(&runner)
    }

    /// Waits for anything from any gateway, and takes all that has piled up. Cancel-safe.
    pub async fn receive(&mut self) -> Vec<RunnerEvent> {
        let batches = poll_fn(|context| {
            let poll = |(&member_id, link): (&usize, &mut GatewayLink)| {
                let mut batch = Vec::new();
                link.end
                    .receive
                    .poll_recv_many(context, &mut batch, BATCH_MAX)
                    .is_ready()
                    .then_some((member_id, batch))
            };
            let batches: Vec<_> = self.links.iter_mut().filter_map(poll).collect();
            if batches.is_empty() { Poll::Pending } else { Poll::Ready(batches) }
        });
        let mut events = Vec::new();
        for (member_id, batch) in batches.await {
            if batch.is_empty() {
                events.extend(self.unlink(member_id));
            }
            events.extend(batch.into_iter().filter_map(|message| self.interpret(member_id, message)));
        }
        events
    }

    pub fn assign(&mut self, runner: NodeId, assignment: Box<Assignment>) {
        if let Some(&Route { member_id, session }) = self.routes.get(&runner) {
            self.send_down(member_id, Down::Assign(session, assignment));
        }
    }

    pub fn prefetch(&mut self, worker: NodeId, prefetch: Box<Prefetch>) {
        if let Some(&Route { member_id, session }) = self.routes.get(&worker) {
            self.send_down(member_id, Down::Prefetch(session, prefetch));
        }
    }

    pub fn renew(&mut self, capability: Box<FetchCapability>) {
        if let Some(&Route { member_id, session }) = self.routes.get(&capability.bearer) {
            self.send_down(member_id, Down::Renew(session, capability));
        }
    }

    /// The message is encoded once, and crosses each link once.
    pub fn send(&mut self, runners: impl IntoIterator<Item = NodeId>, message: &ToRunner) {
        let mut by_gateway = BTreeMap::<_, Vec<_>>::new();
        for route in runners.into_iter().filter_map(|runner| self.routes.get(&runner)) {
            by_gateway.entry(route.member_id).or_default().push(route.session);
        }
        let frame = encode_frame(message);
        for (member_id, sessions) in by_gateway {
            self.send_down(member_id, Down::Send(sessions, frame.clone()));
        }
    }

    pub fn publish(&mut self, view: &Arc<View>, notary_core_rate: Option<u64>) {
        for link in self.links.values_mut() {
            notary_core_rate.into_iter().for_each(|rate| link.send(Down::NotaryCoreRate(rate)));
            link.send(Down::View(view.clone()));
        }
    }

    fn send_down(&mut self, member_id: usize, message: Down) {
        self.links.get_mut(&member_id).expect("a route goes with its link").send(message);
    }

    /// Forgets a gateway's link. Its runners are only suspect, and not gone, since they are probably alive.
    fn unlink(&mut self, member_id: usize) -> Vec<RunnerEvent> {
        let runners = self.links.remove(&member_id).into_iter().flat_map(|link| link.runners.into_values());
        let suspect = |runner| {
            self.routes.remove(&runner);
            RunnerEvent::Suspect(runner)
        };
        runners.map(suspect).collect()
    }

    fn interpret(&mut self, member_id: usize, message: Up) -> Option<RunnerEvent> {
        let GatewayLink { runners, gateway, roster, .. } = self.links.get_mut(&member_id)?;
        let mut end = |session| runners.remove(&session).inspect(|runner| _ = self.routes.remove(runner));
        match message {
            Up::Hello(id, build, its_roster) => {
                (*gateway, *roster) = (Some((id, build)), Some(its_roster));
                None
            }
            Up::Gone(session) => end(session).map(RunnerEvent::Gone),
            Up::Suspect(session) => runners.get(&session).copied().map(RunnerEvent::Suspect),
            Up::Alive(session) => runners.get(&session).copied().map(RunnerEvent::Alive),
            Up::Away(session) => end(session).map(RunnerEvent::Suspect),
            Up::Report(session, report) => Some(RunnerEvent::Report(*runners.get(&session)?, report)),
            Up::Inventory(session, inventory, build) => {
                runners.insert(session, inventory.peer.id);
                self.reroute(inventory.peer.id, Route { member_id, session });
                Some(RunnerEvent::Inventory(inventory, build))
            }
        }
    }

    fn reroute(&mut self, runner: NodeId, route: Route) {
        if let Some(old) = self.routes.insert(runner, route).filter(|&old| old != route)
            && let Some(link) = self.links.get_mut(&old.member_id)
        {
            link.runners.remove(&old.session);
            link.send(Down::Evict(old.session));
        }
    }
}

impl GatewayLink {
    /// A link that cannot take a message is broken off, so that fresh inventories repair the loss.
    fn send(&mut self, message: Down) {
        if self.end.send.try_send(message).is_err() {
            self.end.receive.close();
        }
    }
}

#[cfg(test)]
mod tests {
    use assay_protocol::Peer;

    use super::*;
    use crate::link::{self, GatewayEnd};

    const RUNNER: NodeId = NodeId::from_bytes([1; 32]);
    const SESSION: SessionId = SessionId(1);

    fn gateway(routes: &mut Routes, member_id: usize) -> GatewayEnd {
        let (gateway, leader) = link::pair();
        routes.link(member_id, leader);
        gateway
    }

    async fn hear(routes: &mut Routes, gateway: &GatewayEnd, message: Up) -> Vec<RunnerEvent> {
        gateway.send.try_send(message).unwrap();
        routes.receive().await
    }

    fn inventory() -> Up {
        let peer = Peer::open(RUNNER, vec![]);
        Up::Inventory(
            SESSION,
            Box::new(Inventory {
                peer,
                cores: 1,
                disk_bytes: u64::MAX,
                offer: Default::default(),
                running: vec![],
                holding: vec![],
            }),
            Arc::new(Build::current([])),
        )
    }

    #[tokio::test]
    async fn late_news_from_a_runners_old_gateway_is_ignored() {
        let mut routes = Routes::default();
        let (mut old, mut new) = (gateway(&mut routes, 0), gateway(&mut routes, 1));
        hear(&mut routes, &old, inventory()).await;
        hear(&mut routes, &new, inventory()).await;
        assert!(matches!(old.receive.try_recv(), Ok(Down::Evict(SESSION))));

        assert_eq!(hear(&mut routes, &old, Up::Report(SESSION, Report::Leaving)).await, []);
        assert_eq!(hear(&mut routes, &old, Up::Gone(SESSION)).await, []);
        routes.send([RUNNER], &ToRunner::Released);
        assert!(old.receive.is_empty() && matches!(new.receive.try_recv(), Ok(Down::Send(..))));

        assert_eq!(hear(&mut routes, &new, Up::Gone(SESSION)).await, [RunnerEvent::Gone(RUNNER)]);
    }

    #[tokio::test]
    async fn the_runners_of_a_lost_gateway_are_suspect_and_not_gone() {
        let mut routes = Routes::default();
        let lost = gateway(&mut routes, 0);
        hear(&mut routes, &lost, inventory()).await;
        drop(lost);
        assert_eq!(routes.receive().await, [RunnerEvent::Suspect(RUNNER)]);
        assert!(!routes.reaches(RUNNER));
    }
}
