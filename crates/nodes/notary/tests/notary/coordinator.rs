//! A stand-in for the coordinators: it says what the test tells it to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::{NodeId, SecretKey};
use assay_dataflow::JobId;
use assay_https::{
    Caller, Error, NodeRoutes, Postcard, Server, Stream, StreamListener, read_frame, write_frame,
};
use assay_protocol::{
    Ask, AttemptId, Denial, Fate, Finalization, Needed, PersistedOutput, Reply, Report, Roster, Standing,
    StorageState, ToCoordinator, ToRunner, Welcome, coordinator_path,
};
use axum::{Router, routing::post};
use tokio::sync::{mpsc, oneshot};

const FRAME_BYTES_MAX: usize = 1 << 20;
const HEARTBEAT: Duration = Duration::from_secs(5);
const KEPT_PAGE: usize = 5;

#[derive(Default)]
pub struct Coordinator {
    pub jobs: BTreeMap<JobId, StorageState>,
    pub kept: Vec<PersistedOutput>,
    pub sessions: BTreeMap<NodeId, mpsc::UnboundedSender<ToRunner>>,
    pub awaited: BTreeMap<AttemptId, Awaited>,
    /// All that it has been told, from which a real one would make receipts and explanations.
    pub heard: Vec<Report>,
    pub store_moves: u32,
    /// These have no session, and get no answer about a mapper.
    pub cut_off: BTreeSet<NodeId>,
    /// Who has asked, in order.
    pub asked_about_mappers: Vec<NodeId>,
    /// So many more questions for the roster are turned away.
    pub rosters_to_withhold: u32,
    pub charged: BTreeSet<assay_commitment::PieceRef>,
}

/// An attempt that has been assigned, and not reported on.
pub struct Awaited {
    pub runner: NodeId,
    pub message: ToRunner,
    pub waiter: oneshot::Sender<Report>,
}

pub async fn serve(state: Arc<Mutex<Coordinator>>, server: Server, key: SecretKey, roster: Roster) {
    let (asked, (mut sessions, session_route)) = (state.clone(), StreamListener::new(64));
    let newest = Box::new(roster.clone());
    let answer = async move |caller: Caller, Postcard(ask)| match ask {
        Ask::EarlyMapper { .. } => {
            asked.lock().unwrap().asked_about_mappers.push(caller.id);
            if asked.lock().unwrap().cut_off.contains(&caller.id) {
                std::future::pending().await
            }
            Postcard(Reply::EarlyMapper(None))
        }
        Ask::Roster if asked.lock().unwrap().rosters_to_withhold > 0 => {
            asked.lock().unwrap().rosters_to_withhold -= 1;
            Postcard(Reply::Unavailable("not yet".into()))
        }
        Ask::Roster => {
            Postcard(Reply::Roster { roster: newest, store_moves: asked.lock().unwrap().store_moves })
        }
        ask => Postcard(asked.lock().unwrap().answer(ask)),
    };
    let router = Router::new()
        .route(coordinator_path::ASK, post(answer))
        .route(coordinator_path::SESSION, session_route);
    tokio::spawn(server.with_nodes(NodeRoutes::new(key, router)).serve(Router::new()));
    while let Some((caller, stream)) = sessions.accept().await {
        if !state.lock().unwrap().cut_off.contains(&caller.id) {
            tokio::spawn(converse(state.clone(), caller.id, stream, roster.clone()));
        }
    }
}

impl Coordinator {
    fn answer(&mut self, ask: Ask) -> Reply {
        match ask {
            Ask::Job(job) => Reply::Job(self.jobs.get(&job).cloned().unwrap_or(StorageState::Unknown)),
            Ask::Standing => Reply::Standing(Standing::Ready),
            Ask::Fate(job) => Reply::Fate(match self.jobs.get(&job) {
                Some(&StorageState::Finalized { listing }) => Fate::Finalized(Finalization {
                    job,
                    plan: listing.hash,
                    root: listing.hash,
                    listing,
                    bytes: 0,
                }),
                Some(StorageState::Discarded) => Fate::Deleted,
                _ => Fate::NoResult,
            }),
            Ask::RevokedTokens => Reply::RevokedTokens(Vec::new()),
            Ask::BarredWorkers { .. } => Reply::BarredWorkers(None),
            Ask::Measured { .. } | Ask::MeasuredAt { .. } => Reply::Noted,
            Ask::Charge { piece, .. } => {
                self.charged.insert(piece);
                Reply::Granted(Ok(()))
            }
            Ask::Grow { .. } => Reply::Granted(Err(Denial::ForNow("other jobs have the room".into()))),
            Ask::Backup => Reply::Backup(None),
            Ask::Persisted { skip, .. } => {
                let outputs = self.kept.iter().skip(skip as usize).take(KEPT_PAGE).cloned().collect();
                Reply::Persisted { revision: 1, outputs }
            }
            Ask::StoredJobs => {
                let stored = self.jobs.iter().filter_map(|(&job, state)| match state {
                    StorageState::Finalized { listing } => Some((job, Needed::Result { listing: *listing })),
                    StorageState::Kept { listing, .. } => Some((job, Needed::Input { listing: *listing })),
                    StorageState::Uploading { .. } | StorageState::Running { .. } => {
                        Some((job, Needed::Everything))
                    }
                    StorageState::Unknown | StorageState::Discarded => None,
                });
                Reply::StoredJobs(stored.collect())
            }
            _ => Reply::Unavailable("notaries do not ask that".into()),
        }
    }

    fn hear(&mut self, report: Report) {
        self.heard.push(report.clone());
        let attempt = match &report {
            Report::Answer(answer) => answer.commitment.body.attempt,
            Report::Finding { attempt, .. } | Report::GaveUp { attempt, .. } => *attempt,
            _ => return,
        };
        self.awaited.remove(&attempt).map(|awaited| awaited.waiter.send(report));
    }
}

async fn converse(
    state: Arc<Mutex<Coordinator>>,
    runner: NodeId,
    stream: Stream,
    roster: Roster,
) -> Result<(), Error> {
    let (mut receive, mut send) = tokio::io::split(stream);
    let (outbox, mut outgoing) = mpsc::unbounded_channel();
    write_frame(
        &mut send,
        &ToRunner::Welcome(Welcome {
            protocol: assay_protocol::PROTOCOLS.newest,
            build: assay_protocol::Build::current([]),
            roster: Box::new(roster),
            heartbeat: HEARTBEAT,
            time: 0,
        }),
    )
    .await?;
    write_frame(&mut send, &ToRunner::TakeInventory).await?;
    tokio::spawn(async move {
        while let Some(message) = tokio::time::timeout(HEARTBEAT, outgoing.recv())
            .await
            .unwrap_or(Some(ToRunner::Heartbeat(HEARTBEAT)))
        {
            write_frame(&mut send, &message).await.ok();
        }
    });
    loop {
        let message = read_frame(&mut receive, FRAME_BYTES_MAX).await?;
        let mut state = state.lock().unwrap();
        if state.cut_off.contains(&runner) {
            state.sessions.remove(&runner);
            return Ok(());
        }
        match message {
            ToCoordinator::Inventory(inventory) => {
                let earlier = state.sessions.insert(runner, outbox.clone());
                // A notary that withdraws drops its attempts with its session. A real leader assigns them again too.
                let is_new_session = earlier.is_none_or(|it| !it.same_channel(&outbox));
                for (id, awaited) in state.awaited.iter().filter(|(_, it)| it.runner == runner) {
                    if is_new_session && !inventory.running.iter().any(|it| it.body.attempt == *id) {
                        outbox.send(awaited.message.clone()).ok();
                    }
                }
            }
            ToCoordinator::Report(Report::Summon { worker, id }) => {
                let summons = ToRunner::Summoned { notary: runner, id };
                state.sessions.get(&worker).inspect(|session| drop(session.send(summons)));
            }
            ToCoordinator::Report(report) => state.hear(report),
            _ => {}
        }
    }
}
