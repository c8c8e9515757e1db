//! Many sessions: a coordinator at its limit, and a swarm.

use std::{process::Command, time::Duration};

use assay_commitment::SecretKey;
use assay_https::{Client, Error, read_frame, write_frame};
use assay_lab::waiting::until;
use assay_protocol::{Build, Invitation, Join, ToCoordinator, ToRunner, coordinator_path};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(300);

#[test]
fn a_coordinator_that_can_open_no_file_when_a_snapshot_is_due_goes_on() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let pid = cluster.node("coordinator-0").unwrap().pid.to_string();
    let limit = |files| Command::new("prlimit").args([files, "--pid", &pid]).succeed().unwrap();
    cluster.command(["invitation", "create", "first"]).succeed().unwrap();
    limit("--nofile=3:");
    // A ledger that has changed is written out after five idle seconds.
    std::thread::sleep(Duration::from_secs(9));
    limit("--nofile=1024:");
    cluster.command(["invitation", "create", "second"]).succeed().unwrap();
}

#[test]
fn a_coordinator_that_is_full_says_so_and_takes_a_waiting_worker_when_one_leaves() {
    const FILES: usize = 160;
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 1));
    crate::restart_after(&mut cluster, "coordinator-0", &format!("ulimit -n {FILES}"));

    let invitation = cluster.command(["invitation", "create", "crowd"]).succeed().unwrap();
    let (invitation, runtime) = (invitation.trim().parse().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let sessions: Vec<_> = (0..FILES).map_while(|_| runtime.block_on(idle_session(&invitation))).collect();
    // The notary has one too.
    assert!((FILES / 2 - 1..=FILES / 2).contains(&sessions.len()), "{}", sessions.len());
    assert!(fs::read_to_string(cluster.log("coordinator-0")).unwrap().contains("this coordinator is full"));

    cluster.add_workers(&[None]).unwrap();
    let mut status = assay().command(["worker", "status", "--dir"]);
    status.arg(&cluster.node("worker-0").unwrap().dir);
    until("the worker to say why it waits", TIMEOUT, || {
        Ok(status.succeed().ok().filter(|it| it.contains("is full")))
    })
    .unwrap();

    let job = reads.submit(&cluster, "");
    sessions[..2].iter().for_each(|session| session.abort());
    cluster.await_workers(1).unwrap();
    reads.expect_result(&cluster, job);
}

/// Under churn, a wide shuffle of tiny pieces once spread over the whole fleet. Each reducer then dialled ten times as many
/// holders, the readers' full cores were taken for slow holders, and at full size the job never ended. At this size it
/// showed as four times the calm run's dials.
#[cfg(target_os = "linux")]
#[test]
fn liars_churn_and_a_failover_do_not_spread_a_swarms_shuffle_over_the_fleet() {
    let figures = swarm("--legs calm,rough --workers 1000 --mappers 700 --reducers 700 --graph-tasks 700");
    let dials = |leg| figures["legs"][leg]["dials"]["between_workers"].as_u64().unwrap();
    assert!(figures["correct"] == true && 2 * dials("rough") <= 5 * dials("calm"), "{figures}");
}

/// Each of a stage's tiny tasks once cost two dials between workers and one to a notary. At full size that stalled the seals.
#[cfg(target_os = "linux")]
#[test]
fn a_swarms_tiny_tasks_share_their_connections() {
    const TASKS: u64 = 8000;
    let figures =
        swarm(&format!("--legs calm --workers 1000 --mappers 20 --reducers 20 --graph-tasks {TASKS}"));
    let dials = |kind| figures["legs"]["calm"]["dials"][kind].as_u64().unwrap();
    assert!(figures["correct"] == true, "{figures}");
    assert!(
        dials("between_workers") < TASKS / 2 && (1..TASKS / 2).contains(&dials("with_notaries")),
        "{figures}"
    );
}

#[cfg(target_os = "linux")]
fn swarm(options: &str) -> serde_json::Value {
    // A desktop's soft limit of 1,024 open files is too few.
    let bench = format!("lab bench swarm --json --share-cores {options}");
    let script = format!("ulimit -Sn $(ulimit -Hn); exec {:?} {bench}", assay().path());
    std::process::Command::new("sh").args(["-c", &script]).json().unwrap()
}

/// A session under a new key, which sends only heartbeats. It is `None` if the coordinator says "later".
async fn idle_session(invitation: &Invitation) -> Option<tokio::task::JoinHandle<()>> {
    let client = Client::new(&SecretKey::from_bytes(rand::random()), Default::default());
    let mut stream = match client.open_stream(&invitation.coordinators[0], coordinator_path::SESSION).await {
        Err(Error::Later(_)) => return None,
        opened => opened.unwrap(),
    };
    let join = Join { build: Build::current([]), invitation: Some(invitation.secret) };
    write_frame(&mut stream, &ToCoordinator::Join(join)).await.unwrap();
    assert!(matches!(read_frame(&mut stream, 1 << 20).await.unwrap(), ToRunner::Welcome(_)));
    Some(tokio::spawn(async move {
        while write_frame(&mut stream, &ToCoordinator::Heartbeat).await.is_ok() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }))
}
