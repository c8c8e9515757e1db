//! The session with a coordinator.
//!
//! Any coordinator will do. Losing one changes nothing but the session: attempts run on, the output store is served,
//! and the next coordinator learns all of it from one inventory.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use assay_commitment::NodeId;
use assay_net::{Endpoint, Error, RecvStream, SendStream, encode_frame, read_frame, write_frame};
use assay_protocol::{Incompatible, Join, Member, Report, ToCoordinator, ToRunner, Welcome, alpn};
use rand::seq::SliceRandom;
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{Attempt, JoinError, node::RunnerNode, prefetch, roster};

/// The longest message assigns a task with 65,536 sources, of about 200 bytes each.
const MESSAGE_BYTES_MAX: usize = 64 << 20;
const BATCH_BYTES: usize = 64 << 10;
/// The time allowed for a dial is short at first, to get past a dead coordinator, and doubles every round.
const FIRST_DIAL: Duration = Duration::from_secs(1);
/// A new worker's enrolment has to be logged first, which may take an election.
const WELCOME_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause between rounds doubles too. 25,000 workers that find nobody dial once in 4 s on average.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 4;
/// A runner of the wrong release may wait for months, so its pause grows this many times longer, to about a minute.
const INCOMPATIBLE_PAUSE_FACTOR: u32 = 16;

/// Why a session ended, or did not begin.
#[derive(Debug, thiserror::Error)]
enum SessionError {
    #[error(transparent)]
    Refused(#[from] JoinError),
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error(transparent)]
    Lost(#[from] Error),
}

/// Keeps a session with some coordinator, until the grid refuses this runner for good.
pub async fn maintain(node: Arc<RunnerNode>, endpoint: Endpoint) {
    let mut lost = None;
    let refusal = loop {
        let (coordinator, streams) = match find(&node, &endpoint, lost).await {
            Ok(found) => found,
            Err(refusal) => break refusal,
        };
        tracing::info!(coordinator = coordinator.name, "joined the grid");
        let Err(why) = run_session(&node, streams).await;
        node.attempt_table.disconnect();
        if let SessionError::Refused(refusal) = why {
            break refusal;
        }
        tracing::info!(coordinator = coordinator.name, %why, "lost the session; work goes on");
        node.session_state.send_modify(|session_state| session_state.offline = Some(why.to_string()));
        lost = Some(coordinator.peer.id);
        // The heartbeat grows with the fleet, so this spreads the handshakes of a dead coordinator's runners.
        sleep(jitter(node.heartbeat())).await;
    };
    node.attempt_table.close();
    node.session_state.send_modify(|session_state| session_state.refusal = Some(refusal));
}

fn jitter(most: Duration) -> Duration {
    most.mul_f64(rand::random())
}

type Streams = (SendStream, BufReader<RecvStream>);

/// Tries the coordinators in a random order, the one just lost last, until one gives an answer.
async fn find(
    node: &RunnerNode,
    endpoint: &Endpoint,
    lost: Option<NodeId>,
) -> Result<(Member, Streams), JoinError> {
    // When a coordinator of a large fleet dies, the others are slow for a while. Hanging up on them makes it worse.
    let first_dial = if lost.is_some() { FIRST_DIAL.max(node.heartbeat() * 2) } else { FIRST_DIAL };
    let mut round = 0;
    loop {
        let mut coordinators = node.roster().coordinators.clone();
        coordinators.shuffle(&mut rand::rng());
        coordinators.sort_by_key(|member| Some(member.peer.id) == lost);
        let mut incompatible = None;
        for coordinator in coordinators {
            match Box::pin(join(node, endpoint, &coordinator, first_dial * (1 << round))).await {
                Ok(streams) => return Ok((coordinator, streams)),
                Err(SessionError::Refused(refusal)) => return Err(refusal),
                // While the hosts are being upgraded, another coordinator may have another answer.
                Err(SessionError::Incompatible(why)) => incompatible = Some(why),
                Err(SessionError::Lost(why)) => {
                    tracing::debug!(coordinator = coordinator.name, %why, "no session");
                    let why = format!("coordinator {}: {why}", coordinator.name);
                    node.session_state.send_modify(|session_state| session_state.offline = Some(why));
                }
            }
        }
        if node.notary_service().is_none()
            && let Some(newer) = Box::pin(roster::newer_from_relay(endpoint, &node.roster())).await
        {
            tracing::info!("the relay names other coordinators");
            node.set_roster(newer);
            continue;
        }
        let mut pause = FIRST_PAUSE * (1 << round);
        if let Some(why) = incompatible {
            note_incompatible(node, why);
            pause *= if round == DOUBLINGS_MAX { INCOMPATIBLE_PAUSE_FACTOR } else { 1 };
        } else if round == 0 {
            tracing::warn!("no coordinator answers; still trying");
        }
        sleep(jitter(pause)).await;
        round = DOUBLINGS_MAX.min(round + 1);
    }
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

async fn join(
    node: &RunnerNode,
    endpoint: &Endpoint,
    coordinator: &Member,
    dial: Duration,
) -> Result<Streams, SessionError> {
    let connection = within(dial, endpoint.connect(&coordinator.peer, alpn::SESSION)).await?;
    let (mut send, receive) = connection.open().await?;
    let mut receive = BufReader::new(receive);
    let join = Join { build: node.build.clone(), invitation: node.role.invitation() };
    write_frame(&mut send, &ToCoordinator::Join(join)).await?;
    loop {
        match within(WELCOME_TIMEOUT, read_frame(&mut receive, MESSAGE_BYTES_MAX)).await? {
            ToRunner::Refused(why) => return Err(JoinError::TurnedAway(why).into()),
            ToRunner::Incompatible(why) => return Err(why.into()),
            ToRunner::Welcome(welcome) => return accept(node, welcome).map(|()| (send, receive)),
            _ => {}
        }
    }
}

fn accept(
    node: &RunnerNode,
    Welcome { protocol, build, roster, heartbeat, time }: Welcome,
) -> Result<(), SessionError> {
    let (expected, found) = (node.roster().first_key(), roster.first_key());
    if !roster.descends_from(expected) {
        return Err(JoinError::WrongGrid { expected, found }.into());
    }
    tracing::debug!(protocol, release = build.release, "welcomed");
    node.set_roster(*roster);
    node.session_state.send_modify(|session_state| {
        (session_state.offline, session_state.heartbeat, session_state.clock) =
            (None, heartbeat, Some((time, Instant::now())));
        (session_state.incompatible, session_state.coordinator) = (None, Some(build));
    });
    Ok(())
}

async fn run_session(node: &Arc<RunnerNode>, streams: Streams) -> Result<Infallible, SessionError> {
    let (send, mut receive) = streams;
    // Unbounded, but it holds a few messages for each attempt at most, and the session ends if it stalls.
    let (outbox, queued) = mpsc::unbounded_channel();
    let listen = async {
        loop {
            let silence_max = node.heartbeat() * Welcome::HEARTBEATS_MISSED_MAX;
            let message = within(silence_max, read_frame(&mut receive, MESSAGE_BYTES_MAX)).await?;
            handle_message(node, &outbox, message)?;
        }
    };
    tokio::select! {
        biased;
        broken = listen => broken,
        broken = send_reports(node, send, queued) => broken,
    }
}

fn handle_message(
    node: &Arc<RunnerNode>,
    outbox: &mpsc::UnboundedSender<ToCoordinator>,
    message: ToRunner,
) -> Result<(), SessionError> {
    match message {
        ToRunner::Refused(why) => return Err(JoinError::TurnedAway(why).into()),
        ToRunner::Incompatible(why) => return Err(why.into()),
        ToRunner::Welcome(welcome) => accept(node, welcome)?,
        ToRunner::Heartbeat(heartbeat) => {
            node.session_state.send_modify(|session_state| session_state.heartbeat = heartbeat)
        }
        ToRunner::TakeInventory => {
            node.programs.clear();
            node.attempt_table.take_inventory(node.endpoint.peer(), &node.output_store, outbox.clone());
            if let Some(limit) = node.peers.metered.down.load().bytes_per_second
                && node.notary_service().is_some()
            {
                node.attempt_table.send(Report::LinkLimit(limit));
            }
        }
        ToRunner::TimeUplink(worker) => {
            node.attempt_table.send(Report::UplinkTimed { worker: worker.id, bytes_per_second: None })
        }
        ToRunner::Assign { assignment, capability } => {
            let run = |assignment, capability, updates| {
                Attempt::new(node.clone(), assignment, capability, updates).run_to_end()
            };
            node.attempt_table.assign(*assignment, *capability, run);
        }
        ToRunner::Sources { job, stage, sources } => node.attempt_table.update_sources(job, stage, &sources),
        ToRunner::Renewed(capability) => node.attempt_table.renew(*capability),
        ToRunner::Prefetch { prefetch, capability } => {
            node.attempt_table.prefetch(*capability.clone(), || {
                let input_cache = node.output_store.begin_prefetch(&prefetch);
                prefetch::run(node.clone(), *prefetch, *capability, input_cache)
            })
        }
        ToRunner::End(attempt) => {
            node.attempt_table.end(attempt);
            node.output_store.end_prefetch(attempt);
        }
        ToRunner::Forget(job) => {
            node.attempt_table.forget(job);
            node.programs.forget(job);
            node.output_store.forget(job);
            node.notary_service().inspect(|notary_service| notary_service.forget(job));
        }
        ToRunner::Discard { job, task } => {
            if let Some(output) = node.output_store.get(job, task) {
                node.output_store.discard(&output);
                // Deleting a large file blocks.
                tokio::task::spawn_blocking(move || drop(output));
            }
        }
        ToRunner::Released => node.session_state.send_modify(|session_state| session_state.released = true),
    }
    Ok(())
}

async fn send_reports(
    node: &RunnerNode,
    mut send: SendStream,
    mut queued: mpsc::UnboundedReceiver<ToCoordinator>,
) -> Result<Infallible, SessionError> {
    loop {
        let first = timeout(node.heartbeat(), queued.recv()).await.ok().flatten();
        let mut batch = Vec::from(encode_frame(&first.unwrap_or(ToCoordinator::Heartbeat)));
        while batch.len() < BATCH_BYTES
            && let Ok(message) = queued.try_recv()
        {
            batch.extend_from_slice(&encode_frame(&message));
        }
        AsyncWriteExt::write_all(&mut send, &batch).await.map_err(Error::from)?;
    }
}
