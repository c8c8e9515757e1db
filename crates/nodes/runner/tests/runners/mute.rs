//! A role that talks to no peer.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use assay_https::Error;
use assay_protocol::{Peer, ToRunner};
use assay_runner::{Role, RunnerNode, async_trait, transfer::Reply};

/// It counts the requests that are opened, and sends none.
pub struct Mute {
    pub peer: Peer,
    pub opened: AtomicUsize,
    /// Whether the task that serves peers panics.
    pub panics: bool,
}

impl Mute {
    pub fn new(peer: Peer) -> Self {
        Self { peer, opened: 0.into(), panics: false }
    }
}

#[async_trait]
impl Role for Mute {
    fn peer(&self) -> Peer {
        self.peer.clone()
    }

    async fn serve(&self, _: Arc<RunnerNode>) {
        assert!(!self.panics, "on purpose");
        std::future::pending().await
    }

    fn reaches(&self, _: &Peer) -> bool {
        true
    }

    async fn until_free_to_dial(&self, _: &Peer) {
        self.opened.fetch_add(1, Relaxed);
    }

    async fn ask_worker(
        &self,
        _: &RunnerNode,
        _: &Peer,
        _: assay_runner::transfer::PieceRequest<'_>,
        _: &(dyn Fn() + Sync),
    ) -> Result<Box<dyn Reply>, Error> {
        std::future::pending().await
    }

    fn start_afresh(&self, _: &Peer) {}

    fn hear(&self, _: &Arc<RunnerNode>, _: &ToRunner) {}
}
