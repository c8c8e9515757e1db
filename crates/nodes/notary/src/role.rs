//! A notary's role as a runner. It is reached over HTTPS, has the store at hand, and never dials a worker.

mod barred;
mod routes;
mod through;
mod uploads;

use std::{
    io,
    sync::{Arc, RwLock, Weak},
};

use assay_dataflow::JobId;
use assay_https::{Error, StreamListener};
use assay_protocol::{Finding, Peer, Report, ToRunner};
use assay_runner::{
    Attempt, LocalStore, Role, RunnerNode, async_trait,
    transfer::{Reply, UPLOADS_PATH},
};
use axum::Router;
use tokio::sync::{Mutex, Semaphore};

use self::{barred::BarredWorkers, through::PassThrough, uploads::Uploads};

/// How many requests for pieces may wait for each core. Any more are told to come back later.
const WAITING_REQUESTS_PER_CORE: usize = 256;
/// How many summoned workers may have called, and not yet been handed to the request that summoned them.
const CALLS_BACKLOG: usize = 1024;

/// The work that only a notary is trusted with.
#[async_trait]
pub trait NotaryService: LocalStore {
    /// Adjudicates, spot-checks, seals, persists or publishes. The future is dropped if the attempt is ended first.
    async fn perform(&self, attempt: &mut Attempt) -> io::Result<Finding>;

    /// A leader has got in touch. Its ledger may have gone back in time, and may say other things of a job than before.
    fn meet_leader(&self) {}

    /// The job is over, so whatever is cached for it may go.
    fn forget(&self, job: JobId);
}

/// The [`Role`] of a notary. It outlives the runner, which a notary drops while it has withdrawn.
pub struct NotaryRole {
    peer: Peer,
    service: Arc<dyn NotaryService>,
    runner: RwLock<Weak<RunnerNode>>,
    waiting_requests: Arc<Semaphore>,
    calls: Mutex<StreamListener>,
    uploads: Arc<Uploads>,
    through: Arc<PassThrough>,
    pub(crate) barred: Arc<BarredWorkers>,
}

impl NotaryRole {
    /// The role, and the routes that its server must offer to nodes.
    pub fn new(peer: Peer, service: Arc<dyn NotaryService>, cores: u32) -> (Arc<Self>, Router) {
        let (calls, call_route) = StreamListener::new(CALLS_BACKLOG);
        let (uploads, barred) = (Arc::<Uploads>::default(), Arc::<BarredWorkers>::default());
        let role = Arc::new(Self {
            peer,
            service,
            runner: RwLock::default(),
            waiting_requests: Arc::new(Semaphore::new(WAITING_REQUESTS_PER_CORE * cores as usize)),
            calls: calls.into(),
            through: Arc::new(PassThrough::new(uploads.clone(), barred.clone())),
            barred,
            uploads,
        });
        (role.clone(), routes::router().route(UPLOADS_PATH, call_route).with_state(role))
    }
}

#[async_trait]
impl Role for NotaryRole {
    fn peer(&self) -> Peer {
        self.peer.clone()
    }

    async fn serve(&self, node: Arc<RunnerNode>) {
        *self.runner.write().unwrap() = Arc::downgrade(&node);
        let mut calls = self.calls.lock().await;
        tokio::join!(self.uploads.take_calls(&node, &mut calls), self.through.keep_up(&node));
    }

    fn reaches(&self, _: &Peer) -> bool {
        true
    }

    async fn ask_worker(
        &self,
        node: &RunnerNode,
        worker: &Peer,
        request: assay_runner::transfer::PieceRequest<'_>,
        queued: &(dyn Fn() + Sync),
    ) -> Result<Box<dyn Reply>, Error> {
        Ok(Box::new(self.uploads.ask_for_pieces(node, worker.id, request.encoded, queued).await?))
    }

    fn start_afresh(&self, worker: &Peer) {
        self.uploads.close_idle(worker.id);
    }

    fn hear(&self, node: &Arc<RunnerNode>, message: &ToRunner) {
        match *message {
            ToRunner::TakeInventory => {
                self.service.meet_leader();
                self.through.forget(|_| true);
                node.download_limit().into_iter().for_each(|limit| node.report(Report::LinkLimit(limit)));
            }
            ToRunner::TimeUplink(Peer { id: worker, .. }) => {
                let (uploads, runner) = (self.uploads.clone(), node.clone());
                node.spawn(async move {
                    let bytes_per_second = uploads.time_uplink(&runner, worker).await;
                    tracing::debug!(?worker, ?bytes_per_second, "timed an uplink");
                    runner.report(Report::UplinkTimed { worker, bytes_per_second });
                });
            }
            ToRunner::StopPassing { job, worker } => self.through.stop(job, worker),
            ToRunner::Forget(job) => {
                self.service.forget(job);
                self.through.forget(|other| other == job);
            }
            _ => {}
        }
    }

    async fn perform(&self, attempt: &mut Attempt) -> io::Result<Report> {
        let id = attempt.assignment().attempt;
        Ok(Report::Finding { attempt: id, finding: self.service.perform(attempt).await? })
    }

    fn store(&self) -> Option<&dyn LocalStore> {
        Some(&*self.service)
    }
}
