//! A running runner: the handle to it, and the state that its parts share.

use std::{
    io,
    sync::{Arc, RwLock},
    time::Duration,
};

use assay_commit::SecretKey;
use assay_protocol::{Report, Roster};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Activity, Limits, Office, Output, Refusal, Role, Setup,
    agenda::Agenda,
    gate::Gate,
    kernel::Programs,
    peer::{self, Peers},
    session::{self, Link},
    shelf::Shelf,
};

/// Dropping it is a crash: attempts stop, peers are told nothing, and the shelf stays on disk.
pub struct Runner {
    node: Arc<Node>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

pub(crate) struct Node {
    pub key: SecretKey,
    pub role: Role,
    pub limits: Limits,
    pub roster: RwLock<Arc<Roster>>,
    pub link: watch::Sender<Link>,
    pub agenda: Agenda,
    pub shelf: Shelf,
    pub peers: Peers,
    pub programs: Programs,
    pub cores: Gate,
    pub transfers: Gate,
    /// Input parts come in bulk from notaries with fast links, so a few transfers fill a downlink.
    pub downloads: Gate,
    #[cfg(feature = "lab")]
    pub mischief: Option<Arc<dyn crate::Mischief>>,
}

/// What a runner is doing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Why it has no session with a coordinator, if it has none.
    pub offline: Option<String>,
    pub attempts: Vec<Activity>,
    /// Attempts finished since it started, whether or not they have been proven.
    pub finished: u64,
    pub outputs: u64,
    pub disk_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Runner {
    /// Returns once the shelf is read. The session is made, and remade, in the background.
    pub async fn start(setup: Setup) -> io::Result<Self> {
        let (dir, limits) = (setup.dir, setup.limits.clone());
        let shelf = tokio::task::spawn_blocking(move || Shelf::open(&dir, &limits)).await??;
        let limits = setup.limits;
        let listener = setup.endpoint.listen(peer::ALPN, limits.connections);
        let (pool, dialled) = assay_net::Pool::two_way(setup.endpoint.clone(), peer::ALPN);
        let node = Arc::new(Node {
            key: setup.key,
            roster: RwLock::new(Arc::new(setup.role.first_roster())),
            role: setup.role,
            link: watch::Sender::new(Link::default()),
            agenda: Agenda::new(limits.cores),
            shelf,
            peers: Peers::new(pool, setup.up, setup.down),
            programs: Programs::new(setup.catalog),
            cores: Gate::new(limits.cores as usize),
            transfers: Gate::new(limits.transfers),
            downloads: Gate::new(limits.cores as usize),
            limits,
            #[cfg(feature = "lab")]
            mischief: setup.mischief,
        });
        let tasks = [
            tokio::spawn(session::keep(node.clone(), setup.endpoint)),
            tokio::spawn(peer::serve(node.clone(), listener, dialled)),
        ];
        Ok(Self { node, _tasks: tasks.map(AbortOnDropHandle::new) })
    }

    /// Waits for a session.
    pub async fn joined(&self) -> Result<(), Refusal> {
        self.wait_for(|link| link.refusal.clone().map(Err).or(link.offline.is_none().then_some(Ok(())))).await
    }

    /// Waits until the grid turns the runner away for good. Nothing else stops it.
    pub async fn stopped(&self) -> Refusal {
        self.wait_for(|link| link.refusal.clone()).await
    }

    /// While paused it runs no kernel, and gives up those that were under way. It still serves its shelf.
    pub fn set_paused(&self, paused: bool) {
        self.node.agenda.set_cores(if paused { 0 } else { self.node.limits.cores });
    }

    /// Asks to go, and waits until nothing depends on this runner. That may be never, so set a deadline.
    pub async fn leave(&self) {
        self.node.agenda.leave();
        self.wait_for(|link| (link.released || link.refusal.is_some()).then_some(())).await;
    }

    pub fn status(&self) -> Status {
        let node = &self.node;
        let (attempts, finished) = node.agenda.activity();
        let (sent_bytes, received_bytes) = node.peers.traffic();
        let offline = node.link.borrow().offline.clone();
        let (outputs, disk_bytes) = node.shelf.usage();
        Status { offline, attempts, finished, outputs, disk_bytes, sent_bytes, received_bytes }
    }

    async fn wait_for<T>(&self, found: impl Fn(&Link) -> Option<T>) -> T {
        let mut link = self.node.link.subscribe();
        loop {
            if let Some(found) = found(&link.borrow_and_update()) {
                return found;
            }
            link.changed().await.expect("the node holds the sender");
        }
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.node.agenda.close();
    }
}

impl Node {
    pub fn roster(&self) -> Arc<Roster> {
        self.roster.read().unwrap().clone()
    }

    pub fn beat(&self) -> Duration {
        self.link.borrow().beat
    }

    pub fn office(&self) -> Option<&dyn Office> {
        match &self.role {
            Role::Worker(_) => None,
            Role::Notary { office, .. } => Some(&**office),
        }
    }

    /// Gives up an output whose file turned out to be damaged. Other errors, such as a shortage of
    /// descriptors, say nothing about the file.
    pub fn note_unreadable(&self, output: &Arc<Output>, error: &io::Error) {
        let is_damage = matches!(
            error.kind(),
            io::ErrorKind::InvalidData | io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
        );
        if is_damage && self.shelf.discard(output) {
            tracing::warn!(job = %output.job(), task = ?output.task(), %error, "an output is damaged on disk");
            self.agenda.send(Report::Dropped { job: output.job(), task: output.task() });
        }
    }
}
