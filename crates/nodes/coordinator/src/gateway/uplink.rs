//! Keeping a link to whoever leads, and passing on what comes down it.

use std::{io, sync::atomic::Ordering::Relaxed};

use assay_https::{Client, Error, encode_frame};
use assay_protocol::{Roster, ToRunner};
use tokio::time::{Instant, timeout};

use super::{
    Gateway,
    session::{CloseReason, Outgoing},
};
use crate::{
    link::{self, Down, GatewayEnd, LeaderInbox, Up},
    params::{DIAL_TIMEOUT, ELECTION_MAX, REDIAL_PAUSE},
    shared::Shared,
};

pub(super) async fn maintain(gateway: &Gateway, client: &Client, inbox: &LeaderInbox) {
    tokio::join!(
        follow_leaders(gateway, client, inbox),
        shed_sessions_while_leaderless(gateway),
        gateway.capacity.look_for_missing(&gateway.shared)
    );
}

async fn follow_leaders(gateway: &Gateway, client: &Client, inbox: &LeaderInbox) {
    let shared = &gateway.shared;
    let mut leaders = shared.replica.leader();
    loop {
        let leader = *leaders.borrow_and_update();
        if let Some(leader) = leader.filter(|_| shared.replica.health().is_ready()) {
            // An election that fails leaves the link be: only another leader, or a new term, ends it.
            let succeeded =
                async { leaders.wait_for(|now| now.is_some_and(|now| now != leader)).await.is_ok() };
            let began = Instant::now();
            tokio::select! {
                ended = link_to(gateway, client, inbox, leader.member_id) => {
                    tracing::debug!(member_id = leader.member_id, ?ended, lasted = ?began.elapsed(), "no link to the leader");
                }
                _ = succeeded => {}
            }
            gateway.uplink.send_if_modified(|uplink| uplink.take().is_some());
            shared.view.send_replace(Default::default());
        }
        let _ = timeout(REDIAL_PAUSE, leaders.changed()).await;
    }
}

async fn link_to(
    gateway: &Gateway,
    client: &Client,
    inbox: &LeaderInbox,
    member_id: usize,
) -> Result<(), Error> {
    let config = &gateway.shared.config;
    let (ours, leaders) = link::pair();
    if member_id == config.member_id() {
        inbox.offer(member_id, leaders);
        relay(gateway, ours).await;
        return Ok(());
    }
    let leader = config.raft_members().find(|member| member.member_id == member_id);
    let leader =
        leader.ok_or_else(|| io::Error::other(format!("no coordinator has the member id {member_id}")))?;
    let dial = timeout(DIAL_TIMEOUT, client.open_stream(&leader.peer, link::PATH));
    let stream = dial.await.map_err(|_| Error::Timeout(DIAL_TIMEOUT))??;
    tokio::join!(leaders.carry(stream), relay(gateway, ours)).0
}

async fn relay(gateway: &Gateway, GatewayEnd { send, mut receive }: GatewayEnd) {
    // A leader greets a link with an empty view. Until then, no runner is asked for an inventory.
    let Some(greeting) = receive.recv().await else { return };
    deliver(gateway, greeting);
    let Shared { config, build, .. } = &*gateway.shared;
    let _ = send.send(Up::Hello(config.key.id(), build.clone().into(), config.roster.clone().into())).await;
    gateway.uplink.send_replace(Some(send));
    tracing::info!("linked to the leader");
    while let Some(message) = receive.recv().await {
        deliver(gateway, message);
    }
}

/// A message for a session that has ended is dropped: the leader is about to hear of that.
fn deliver(gateway: &Gateway, message: Down) {
    let sessions = gateway.sessions();
    let session = |id| sessions.by_id.get(&id);
    match message {
        Down::Assign(id, assignment) => {
            if let Some(session) = session(id) {
                session.send(Outgoing::Assign(assignment));
            }
        }
        Down::Prefetch(id, prefetch) => {
            if let Some(session) = session(id) {
                session.send(Outgoing::Prefetch(prefetch));
            }
        }
        Down::Renew(id, capability) => {
            if let Some(session) = session(id) {
                session.send(Outgoing::Renew(capability));
            }
        }
        Down::Send(ids, frame) => {
            ids.into_iter()
                .filter_map(session)
                .for_each(|session| session.send(Outgoing::Frame(frame.clone())));
        }
        Down::Evict(id) => session(id).into_iter().for_each(|session| session.end(CloseReason::Displaced)),
        Down::NotaryCoreRate(rate) => gateway.shared.notary_core_rate.store(rate, Relaxed),
        Down::View(view) => {
            if let Some(roster) = view.rosters.as_ref().and_then(|it| gateway.shared.newest_roster.hear(it)) {
                let frame = encode_frame(&ToRunner::Roster(Roster::clone(&roster).into()));
                sessions.by_id.values().for_each(|session| session.send(Outgoing::Frame(frame.clone())));
            }
            gateway.shared.set_view(view)
        }
    }
}

async fn shed_sessions_while_leaderless(gateway: &Gateway) {
    let mut uplinks = gateway.uplink.subscribe();
    while uplinks.wait_for(Option::is_none).await.is_ok() {
        let relinked = async { uplinks.wait_for(Option::is_some).await.is_ok() };
        if timeout(ELECTION_MAX, relinked).await.is_err() {
            gateway.sessions().by_id.values().for_each(|session| session.end(CloseReason::Leaderless));
        }
    }
}
