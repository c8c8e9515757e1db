//! A runner that has lost one of its own tasks.

use std::sync::Arc;

use assay_commitment::Hash;
use assay_runner::{JoinError, Runner, RunnerSetup};

use super::{
    grid::{Grid, HANG, new_key, worker_setup},
    mute::Mute,
};

#[tokio::test]
async fn a_runner_stops_and_says_why_when_one_of_its_tasks_panics() {
    let ((grid, _notary), dir) = (Grid::start().await, tempfile::tempdir().unwrap());
    let setup = worker_setup(new_key(), dir.path().into(), grid.roster.invitation(Hash([0; 32]))).await;
    let role = Arc::new(Mute { panics: true, ..Mute::new(setup.role.peer()) });
    let runner = Runner::start(RunnerSetup { role, ..setup }).await.unwrap();
    assert_eq!(tokio::time::timeout(HANG, runner.stopped()).await.unwrap(), JoinError::Broken("serving"));
}
