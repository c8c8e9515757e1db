//! A runner that has lost one of its own tasks.

use std::sync::Arc;

use assay_commitment::Hash;
use assay_https::Error;
use assay_protocol::{Peer, ToRunner};
use assay_runner::{JoinError, Role, Runner, RunnerNode, RunnerSetup, async_trait, transfer::Reply};

use super::grid::{Grid, HANG, new_key, worker_setup};

struct Panics(Peer);

#[async_trait]
impl Role for Panics {
    fn peer(&self) -> Peer {
        self.0.clone()
    }

    async fn serve(&self, _: Arc<RunnerNode>) {
        panic!("on purpose");
    }

    fn reaches(&self, _: &Peer) -> bool {
        false
    }

    async fn ask_worker(
        &self,
        _: &RunnerNode,
        _: &Peer,
        _: &[u8],
        _: &(dyn Fn() + Sync),
    ) -> Result<Box<dyn Reply>, Error> {
        unreachable!("it reaches nobody")
    }

    fn start_afresh(&self, _: &Peer) {}

    fn hear(&self, _: &Arc<RunnerNode>, _: &ToRunner) {}
}

#[tokio::test]
async fn a_runner_stops_and_says_why_when_one_of_its_tasks_panics() {
    let ((grid, _notary), dir) = (Grid::start().await, tempfile::tempdir().unwrap());
    let setup = worker_setup(new_key(), dir.path().into(), grid.roster.invitation(Hash([0; 32]))).await;
    let runner =
        Runner::start(RunnerSetup { role: Arc::new(Panics(setup.role.peer())), ..setup }).await.unwrap();
    assert_eq!(tokio::time::timeout(HANG, runner.stopped()).await.unwrap(), JoinError::Broken("serving"));
}
