//! The session with a coordinator.
//!
//! Any coordinator will do. Losing one changes nothing but the session: attempts run on, the output store is served,
//! and the next coordinator learns all of it from one inventory.
//!
//! A runner never hangs up on a silent coordinator. That may be only slow, and would take the closed connection for our
//! death. So the runner looks for another meanwhile, and goes on with whichever speaks first.

mod dial;
mod twin;

use std::{convert::Infallible, sync::Arc, time::Instant};

use assay_https::{Error, PeerWatch, Stream, encode_frame, read_frame};
use assay_protocol::{Incompatible, KEY_IN_USE, ToCoordinator, ToRunner};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::mpsc,
    time::timeout,
};

use self::{
    dial::{Dialler, Joined},
    twin::Displacements,
};
use crate::{
    Attempt, JoinError,
    node::RunnerNode,
    prefetch,
    replaced::{Session, Trusted},
};

/// The longest message assigns a task with 65,536 sources, of about 200 bytes each.
const MESSAGE_BYTES_MAX: usize = 64 << 20;
const BATCH_BYTES: usize = 64 << 10;

/// Why a session ended, or did not begin.
#[derive(Debug, thiserror::Error)]
enum SessionError {
    #[error(transparent)]
    Refused(#[from] JoinError),
    #[error(transparent)]
    Incompatible(#[from] Incompatible),
    #[error(transparent)]
    Lost(#[from] Error),
    #[error("the coordinator has been replaced")]
    Replaced,
    #[error("a newer session has this worker's key")]
    Displaced,
}

/// Keeps a session with some coordinator, until the grid refuses this runner for good.
pub async fn maintain(node: Arc<RunnerNode>) {
    let (session, mut trusted) = (Session::new(None), Trusted::load(&node));
    // Before the invitation is shown to anybody.
    Box::pin(trusted.ask_first(&node, &session)).await;
    let refusal = tokio::select! {
        biased;
        Err(refusal) = keep_session(&node, &session) => refusal,
        never = Box::pin(trusted.keep_asking(&node, &session)) => match never {},
    };
    node.attempt_table.disconnect();
    node.attempt_table.close();
    node.session_state.send_modify(|session_state| session_state.refusal = Some(refusal));
}

async fn keep_session(node: &Arc<RunnerNode>, session: &Session) -> Result<Infallible, JoinError> {
    let mut dialler = Dialler::new(node);
    let mut sessions = session.subscribe();
    let mut joined = dialler.find(None).await?;
    // It stays open until the leader has heard of its successor, which is long before it is replaced in turn.
    let mut _abandoned;
    let mut displacements = Displacements::default();
    loop {
        let Joined { coordinator, mut stream } = joined;
        tracing::info!(coordinator = coordinator.name, "joined the grid");
        let peer = PeerWatch::new(node.heartbeat());
        let (began, searches) = (Instant::now(), dialler.searches());
        session.send_replace(Some(coordinator.peer.id));
        let successor = tokio::select! {
            biased;
            _ = sessions.wait_for(Option::is_none) => Err(SessionError::Replaced),
            Err(why) = converse(node, &mut stream, &peer) => Err(why),
            successor = dialler.find_while_silent(&coordinator, &peer) => Ok(successor?),
        };
        session.send_replace(None);
        node.attempt_table.disconnect();
        let is_displaced =
            matches!(successor, Err(SessionError::Displaced)) && dialler.searches() == searches;
        if displacements.note(began.elapsed(), is_displaced) {
            return Err(JoinError::TurnedAway(KEY_IN_USE.into()));
        }
        joined = match successor {
            Ok(successor) => {
                _abandoned = stream;
                successor
            }
            Err(SessionError::Refused(refusal)) => return Err(refusal),
            Err(why) => {
                drop(stream);
                tracing::info!(coordinator = coordinator.name, %why, "lost the session; work goes on");
                node.session_state.send_modify(|session_state| session_state.offline = Some(why.to_string()));
                dialler.find(Some(&coordinator)).await?
            }
        };
    }
}

async fn converse(
    node: &Arc<RunnerNode>,
    stream: &mut Stream,
    peer: &Arc<PeerWatch>,
) -> Result<Infallible, SessionError> {
    let (receive, send) = tokio::io::split(stream);
    // Unbounded, but it holds a few messages for each attempt at most, and the session is replaced if it stalls.
    let (outbox, queued) = mpsc::unbounded_channel();
    let listen = async {
        let mut receive = peer.watch(receive);
        loop {
            handle_message(node, &outbox, read_frame(&mut receive, MESSAGE_BYTES_MAX).await?)?;
            if peer.set_heartbeat(node.heartbeat()) {
                // The sender may be asleep for the old interval.
                let _ = outbox.send(ToCoordinator::Heartbeat);
            }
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
    match message.clone() {
        ToRunner::Refused(why) if why == KEY_IN_USE => return Err(SessionError::Displaced),
        ToRunner::Refused(why) => return Err(JoinError::TurnedAway(why).into()),
        ToRunner::Incompatible(why) => return Err(why.into()),
        ToRunner::Welcome(welcome) => dial::accept(node, welcome)?,
        ToRunner::Roster(roster) => dial::adopt(node, *roster)?,
        ToRunner::Heartbeat(heartbeat) => {
            node.session_state.send_modify(|session_state| session_state.heartbeat = heartbeat)
        }
        ToRunner::Time(time) => {
            node.session_state.send_modify(|state| state.clock = Some((time, std::time::Instant::now())))
        }
        ToRunner::TakeInventory => {
            let running = node.attempt_table.activity().0.into_iter().map(|attempt| attempt.job);
            let held = node.output_store.holdings().into_iter().map(|holding| holding.job);
            let jobs = running.chain(held).collect();
            node.programs.keep_only(&jobs);
            node.cpu.stop_compiling(|job| !jobs.contains(&job));
            node.attempt_table.take_inventory(
                || node.role.peer(),
                node.limits().offer(),
                &node.output_store,
                outbox.clone(),
            );
        }
        ToRunner::TimeUplink(_) | ToRunner::Summoned { .. } | ToRunner::StopPassing { .. } => {}
        ToRunner::Assign { assignment, capability } => {
            let run = |assignment, capability, updates| {
                Attempt::new(node.clone(), assignment, capability, updates).run_to_end()
            };
            node.attempt_table.assign(*assignment, *capability, run);
        }
        ToRunner::Sources { job, stage, sources } => node.attempt_table.update_sources(job, stage, &sources),
        ToRunner::InputClosed { job, pipeline } => node.attempt_table.close_input(job, &pipeline),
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
            node.cpu.stop_compiling(|other| other == job);
            node.programs.forget(job);
            node.output_store.forget(job);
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
    node.role.hear(node, &message);
    Ok(())
}

async fn send_reports(
    node: &RunnerNode,
    mut send: impl AsyncWrite + Unpin,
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
        send.write_all(&batch).await.map_err(Error::from)?;
        send.flush().await.map_err(Error::from)?;
    }
}
