//! A stand-in for the coordinators: it says what the test tells it to.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_net::{Connection, Endpoint, Error, read_frame, serve_requests, write_frame};
use assay_protocol::{
    Ask, AttemptId, PersistedOutput, Reply, Report, Roster, StorageState, ToCoordinator, ToRunner, Welcome,
    alpn,
};
use tokio::sync::{mpsc, oneshot};

const FRAME_BYTES_MAX: usize = 1 << 20;
const KEPT_PAGE: usize = 5;

#[derive(Default)]
pub struct Coordinator {
    pub jobs: BTreeMap<JobId, StorageState>,
    pub kept: Vec<PersistedOutput>,
    pub sessions: BTreeMap<NodeId, mpsc::UnboundedSender<ToRunner>>,
    pub awaited: BTreeMap<AttemptId, oneshot::Sender<Report>>,
    /// All that it has been told, from which a real one would make receipts and explanations.
    pub heard: Vec<Report>,
}

pub async fn serve(state: Arc<Mutex<Coordinator>>, endpoint: Endpoint, roster: Roster) {
    let asks = endpoint.listen(alpn::ASK, 64).serve(|connection| {
        let state = state.clone();
        serve_requests(connection, FRAME_BYTES_MAX, async move |ask| state.lock().unwrap().answer(ask))
    });
    let sessions = endpoint.listen(alpn::SESSION, 64).serve(|connection| {
        let (state, roster) = (state.clone(), roster.clone());
        async move { drop(converse(state, connection, roster).await) }
    });
    tokio::join!(asks, sessions);
}

impl Coordinator {
    fn answer(&self, ask: Ask) -> Reply {
        match ask {
            Ask::Job(job) => Reply::Job(self.jobs.get(&job).cloned().unwrap_or(StorageState::Unknown)),
            Ask::Persisted { skip, .. } => {
                let outputs = self.kept.iter().skip(skip as usize).take(KEPT_PAGE).cloned().collect();
                Reply::Persisted { revision: 1, outputs }
            }
            Ask::StoredJobs => {
                let stored = self.jobs.iter().filter_map(|(&job, state)| match state {
                    StorageState::Finalized { listing } => Some((job, Some(*listing))),
                    StorageState::Uploading { .. } | StorageState::Running { .. } => Some((job, None)),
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
        self.awaited.remove(&attempt).map(|waiter| waiter.send(report));
    }
}

async fn converse(
    state: Arc<Mutex<Coordinator>>,
    connection: Connection,
    roster: Roster,
) -> Result<(), Error> {
    let (mut send, mut receive) = connection.accept().await?;
    let (outbox, mut outgoing) = mpsc::unbounded_channel();
    write_frame(
        &mut send,
        &ToRunner::Welcome(Welcome {
            protocol: assay_protocol::PROTOCOLS.newest,
            build: assay_protocol::Build::current([]),
            roster: Box::new(roster),
            heartbeat: Duration::from_secs(600),
            time: 0,
        }),
    )
    .await?;
    write_frame(&mut send, &ToRunner::TakeInventory).await?;
    tokio::spawn(async move {
        while let Some(message) = outgoing.recv().await {
            write_frame(&mut send, &message).await.ok();
        }
    });
    loop {
        let message = read_frame(&mut receive, FRAME_BYTES_MAX).await?;
        let mut state = state.lock().unwrap();
        match message {
            ToCoordinator::Inventory(_) => drop(state.sessions.insert(connection.remote(), outbox.clone())),
            ToCoordinator::Report(report) => state.hear(report),
            _ => {}
        }
    }
}
