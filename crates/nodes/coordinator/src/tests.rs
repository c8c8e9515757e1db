//! Sessions with real coordinators, over real connections.

mod harness;

use std::time::{Duration, Instant};

use assay_commitment::Hash;
use assay_https::{Asker, Client, Error};
use assay_ledger::{Admin, Command};
use assay_liveness::HEARTBEAT_MAX;
use assay_protocol::{
    Ask, Build, FetchCapability, Incompatible, Inventory, Join, PROTOCOLS, Peer, Reply, StorageState,
    ToCoordinator, ToRunner, Versions, coordinator_path,
};
use harness::{Grid, JOB, answer, build, fresh_key, until};

use crate::{heartbeat::heartbeat_for, link, shared::unix_time};

async fn refusal(grid: &Grid, invitation: Option<Hash>) -> String {
    match grid.dial(grid.follower(), fresh_key(), Join { build: build(), invitation }).await.hear().await {
        Some(ToRunner::Refused(why)) => why,
        other => panic!("expected a refusal, but heard {other:?}"),
    }
}

fn committed(grid: &Grid, member_id: usize) -> u64 {
    grid.node(member_id).replica.peek(|ledger| ledger.job(JOB).map_or(0, |job| job.progress.committed))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_runner_of_another_release_is_admitted_if_it_shares_a_protocol_and_is_otherwise_told_why() {
    let grid = Grid::start().await;
    let (invitation, ours) = (Some(grid.invite(None).await), PROTOCOLS.newest);
    let answer_to = async |oldest, newest| {
        let build = Build { protocols: Versions { newest, oldest }, ..build() };
        grid.dial(grid.follower(), fresh_key(), Join { build, invitation }).await.hear().await.unwrap()
    };
    assert!(matches!(answer_to(ours, ours + 1).await, ToRunner::Welcome(it) if it.protocol == ours));
    assert!(matches!(
        answer_to(ours + 1, ours + 1).await,
        ToRunner::Incompatible(Incompatible::TooNew { .. })
    ));
    assert!(matches!(answer_to(4, 4).await, ToRunner::Incompatible(Incompatible::TooOld { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_is_turned_away_is_told_why() {
    let grid = Grid::start().await;
    let (good, expired) = (grid.invite(None).await, grid.invite(Some(1)).await);
    assert!(refusal(&grid, None).await.contains("not a notary"));
    assert!(refusal(&grid, Some(Hash([0; 32]))).await.contains("does not know the invitation"));
    assert!(refusal(&grid, Some(expired)).await.contains("expired"));

    let mut worker = grid.join(grid.follower(), fresh_key(), Some(good)).await;
    grid.commit(Command::Admin(Admin::RevokeInvitation(Hash::of(&good.0)))).await;
    // The scheduler says why, unless the gateway has read the ledger first and just hung up.
    if let Some(last_word) = worker.hear().await {
        assert!(matches!(&last_word, ToRunner::Refused(why) if why.contains("revoked")), "{last_word:?}");
        assert_eq!(worker.hear().await, None);
    }
    let mut again =
        grid.dial(grid.follower(), worker.key, Join { build: build(), invitation: Some(good) }).await;
    assert!(matches!(again.hear().await, Some(ToRunner::Refused(why)) if why.contains("revoked")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_task_outlives_the_leader_that_assigned_it() {
    let mut grid = Grid::start().await;
    let (leader, follower) = (grid.leader(), grid.follower());
    let mut worker = grid.join(follower, fresh_key(), Some(grid.invite(None).await)).await;
    grid.submit(1).await;
    let Some(ToRunner::Assign { assignment, capability }) = worker.hear().await else {
        panic!("no assignment")
    };
    let issued = capability.body.expires - FetchCapability::LIFETIME_SECONDS;
    assert_eq!(
        capability.verify(grid.roster.grid_key).unwrap(),
        &assignment.capability(worker.key.id(), issued)
    );

    grid.crash(leader);
    assert_eq!(worker.hear().await, Some(ToRunner::TakeInventory));
    worker.say(ToCoordinator::Inventory(Inventory { running: vec![*capability], ..worker.inventory() }));
    worker.say(answer(&worker.key, &assignment));
    until(|| committed(&grid, follower) == 1).await;
}

/// The job might have been closed again since, under a plan for which the answer would be a lie.
#[tokio::test(flavor = "multi_thread")]
async fn a_running_task_outlives_a_power_cut_but_not_a_restore() {
    for is_restored in [false, true] {
        let (mut grid, key) = (Grid::start().await, fresh_key());
        let mut worker = grid.join(0, key.clone(), Some(grid.invite(None).await)).await;
        grid.submit(1).await;
        let Some(ToRunner::Assign { assignment, capability }) = worker.hear().await else {
            panic!("no assignment")
        };
        grid.restart(|dir| {
            let (log, copy) = (dir.join("log.redb"), dir.join("copy"));
            if is_restored {
                std::fs::copy(&log, &copy).and_then(|_| std::fs::rename(copy, log)).unwrap();
            }
        })
        .await;

        let mut worker = grid.dial(0, key, Join { build: build(), invitation: None }).await;
        while worker.hear().await.unwrap() != ToRunner::TakeInventory {}
        worker.say(ToCoordinator::Inventory(Inventory { running: vec![*capability], ..worker.inventory() }));
        worker.say(answer(&worker.key, &assignment));
        if is_restored {
            assert_eq!(worker.hear().await, Some(ToRunner::End(assignment.attempt)));
            assert!(matches!(worker.hear().await, Some(ToRunner::End(_) | ToRunner::Assign { .. })));
            assert_eq!(committed(&grid, 0), 0);
        } else {
            until(|| committed(&grid, 0) == 1).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_capability_runs_out_and_is_renewed_while_its_attempt_is_open() {
    let grid = Grid::start().await;
    let mut worker = grid.join(grid.follower(), fresh_key(), Some(grid.invite(None).await)).await;
    grid.submit(1).await;
    let Some(ToRunner::Assign { capability: first, .. }) = worker.hear().await else {
        panic!("no assignment")
    };
    assert!(first.body.expires <= unix_time() + FetchCapability::LIFETIME_SECONDS);

    let old =
        grid.node(0).config.grid_key.sign(FetchCapability { expires: unix_time(), ..first.body.clone() });
    worker.say(ToCoordinator::Inventory(Inventory { running: vec![old.clone()], ..worker.inventory() }));
    let Some(ToRunner::Renewed(renewed)) = worker.hear().await else { panic!("no renewal") };
    let expires = renewed.body.expires;
    assert!(expires > old.body.expires + FetchCapability::LIFETIME_SECONDS / 2);
    assert_eq!(renewed.verify(grid.roster.grid_key).unwrap(), &FetchCapability { expires, ..old.body });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_is_elected_and_linked_while_no_packet_from_a_runner_can_be_read() {
    let mut grid = Grid::start().await;
    let (leader, follower) = (grid.leader(), grid.follower());
    let _swamped = grid.swamp_all_but(leader).await;
    grid.crash(leader);
    until(|| grid.node(follower).replica.leader().borrow().is_some_and(|now| now.member_id != leader)).await;
    until(|| grid.node(follower).view().gateways.len() == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg(target_os = "linux")]
async fn a_flood_of_handshakes_or_of_joins_that_never_finish_keeps_no_other_address_out() {
    use std::sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    };

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let grid = Grid::start().await;
    let (member_id, invitation) = (grid.follower(), Some(grid.invite(None).await));
    let victim = grid.roster.coordinators[member_id].peer.clone();
    let from_elsewhere = async move |to| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        socket.connect(to).await.unwrap()
    };
    // The flood comes through a proxy on another address. First it never joins, and then it stops after one message. Each
    // goes on until it has been turned away, which shows that it has taken every slot.
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (target, by_proxy) = (victim.addresses[0], Peer::open(victim.id, vec![proxy.local_addr().unwrap()]));
    let (stranger, mut held) = (Client::new(&fresh_key(), Default::default()), Vec::new());
    let mut flood = tokio::task::JoinSet::new();
    for is_half_open in [false, true] {
        let (began, is_turned_away, mut dials) = (Instant::now(), Arc::new(AtomicBool::new(false)), 0);
        while dials < 600 || !is_turned_away.load(Relaxed) {
            assert!(
                began.elapsed() < harness::TEST_TIMEOUT && dials < 3000,
                "{dials} dials reached no limit"
            );
            let dial = |_| {
                let (stranger, by_proxy, is_turned_away) =
                    (stranger.clone(), by_proxy.clone(), is_turned_away.clone());
                tokio::spawn(async move {
                    let Ok(mut stream) = stranger.open_stream(&by_proxy, coordinator_path::SESSION).await
                    else {
                        return;
                    };
                    tokio::spawn(async move {
                        // That is well before a caller's time to join is up.
                        let is_closed =
                            tokio::time::timeout(Duration::from_secs(3), stream.read_u8()).await.is_ok();
                        is_turned_away.fetch_or(is_closed, Relaxed);
                        let _ = stream.read_u8().await;
                    });
                })
            };
            // Many at once, so that a busy machine too fills the slots before the first are timed out.
            let (wave, mut unanswered): (Vec<_>, Vec<_>) = ((0..50).map(dial).collect(), Vec::new());
            for _ in &wave {
                let (mut near, mut far) = (proxy.accept().await.unwrap().0, from_elsewhere(target).await);
                if is_half_open {
                    let mut hello = Vec::with_capacity(4096);
                    near.read_buf(&mut hello).await.unwrap();
                    far.write_all(&hello).await.unwrap();
                    unanswered.push(far);
                } else {
                    flood
                        .spawn(async move { drop(tokio::io::copy_bidirectional(&mut near, &mut far).await) });
                }
            }
            for mut far in unanswered {
                is_turned_away.fetch_or(far.read_u8().await.is_err(), Relaxed);
                held.push(far);
            }
            dials += futures::future::join_all(wave).await.len();
        }
        grid.join(member_id, fresh_key(), invitation).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_in_anothers_name_ends_the_session_and_reaches_no_ledger() {
    let grid = Grid::start().await;
    let mut worker = grid.join(grid.follower(), fresh_key(), Some(grid.invite(None).await)).await;
    grid.submit(1).await;
    let Some(ToRunner::Assign { assignment, .. }) = worker.hear().await else { panic!("no assignment") };
    worker.say(answer(&fresh_key(), &assignment));
    assert_eq!(worker.hear().await, None);
    assert_eq!(committed(&grid, grid.leader()), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_worker_keeps_its_task_and_its_connection_until_its_lease_ends() {
    let grid = Grid::start().await;
    let mut worker = grid.join(grid.follower(), fresh_key(), Some(grid.invite(None).await)).await;
    grid.submit(1).await;
    let Some(ToRunner::Assign { assignment, .. }) = worker.hear().await else { panic!("no assignment") };
    until(|| grid.node(0).view().fleet.workers == 1).await;
    worker.speaks.send_replace(false);
    until(|| grid.node(0).view().fleet.workers == 0).await;

    worker.say(answer(&worker.key, &assignment));
    worker.speaks.send_replace(true);
    assert_eq!(worker.hear().await, Some(ToRunner::End(assignment.attempt)));
    until(|| grid.node(0).view().fleet.workers == 1 && committed(&grid, 0) == 1).await;

    worker.speaks.send_replace(false);
    assert_eq!(worker.hear().await, None);
    until(|| grid.node(0).view().fleet.workers == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn heartbeats_are_rare_until_there_is_work() {
    let grid = Grid::start().await;
    let mut worker = grid.join(grid.follower(), fresh_key(), Some(grid.invite(None).await)).await;
    worker.await_heartbeat(|interval| interval == HEARTBEAT_MAX).await;
    grid.submit(1).await;
    worker.await_heartbeat(|interval| interval == heartbeat_for(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn heartbeats_stay_rare_while_only_others_have_work() {
    let grid = Grid::start().await;
    let mut busy = grid.join(grid.follower(), fresh_key(), Some(grid.invite(None).await)).await;
    grid.submit(1).await;
    let Some(ToRunner::Assign { capability, .. }) = busy.hear().await else { panic!("no assignment") };
    // It lacks the job's program, so it is not even given a rival of that task.
    let join = Join { build: Build::current([]), invitation: Some(grid.invite(None).await) };
    let mut idle = grid.dial(grid.follower(), fresh_key(), join).await;
    idle.say(ToCoordinator::Inventory(idle.inventory()));
    idle.await_heartbeat(|interval| interval == HEARTBEAT_MAX).await;

    // Work that a worker brings from another coordinator counts as well.
    let mut moved = grid.join(grid.leader(), busy.key.clone(), None).await;
    moved.say(ToCoordinator::Inventory(Inventory { running: vec![*capability], ..moved.inventory() }));
    for _ in 0..4 {
        moved.await_heartbeat(|interval| interval == heartbeat_for(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_coordinators_key_opens_the_routes_for_coordinators_whatever_headers_say() {
    let grid = Grid::start().await;
    let worker = grid.join(0, fresh_key(), Some(grid.invite(None).await)).await;
    let (node, other) = (&grid.node(0).config, &grid.node(1).config.key);
    let raft_port = Peer::open(node.key.id(), vec![node.raft_bind()]);
    let status = async |key, to, method, path| {
        let request = axum::http::Request::builder().method(method).uri(path);
        let request = ["caller", "from", "authorization", "x-forwarded-for"]
            .into_iter()
            .fold(request, |request, name| request.header(name, other.id().to_string()));
        match Client::new(key, Default::default()).send(to, request.body(Default::default()).unwrap()).await {
            Err(Error::Refused { status, .. }) => status.as_u16(),
            answer => answer.unwrap().status().as_u16(),
        }
    };
    for (method, path, for_a_coordinator) in
        [("POST", "/raft/4", 400), ("POST", "/raft/3", 426), ("POST", "/raft", 426), ("GET", link::PATH, 101)]
    {
        for key in [&worker.key, &grid.notary] {
            assert_eq!(status(key, &raft_port, method, path).await, 403);
            assert_eq!(status(key, &node.member().peer, method, path).await, 404);
        }
        assert_eq!(status(other, &raft_port, method, path).await, for_a_coordinator);
    }
    let stranger = fresh_key();
    assert_eq!(status(&stranger, &node.member().peer, "POST", coordinator_path::ASK).await, 403);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_without_a_majority_lets_its_runners_go_and_refuses_none() {
    let mut grid = Grid::start().await;
    let mut worker = grid.join(0, fresh_key(), Some(grid.invite(None).await)).await;
    grid.crash(1);
    grid.crash(2);
    assert_eq!(worker.hear().await, None);
    let unknown = Join { build: build(), invitation: Some(Hash([0; 32])) };
    assert_eq!(grid.dial(0, fresh_key(), unknown).await.hear().await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_notary_may_ask_about_a_job() {
    let grid = Grid::start().await;
    let notary = grid.join(0, grid.notary.clone(), None).await;
    let worker = grid.join(0, fresh_key(), Some(grid.invite(None).await)).await;
    let [notary, worker] =
        [notary, worker].map(|runner| Asker::new(runner.client, [grid.roster.coordinators[0].peer.clone()]));
    assert_eq!(notary.ask(&Ask::Job(JOB)).await.unwrap(), Reply::Job(StorageState::Unknown));
    assert!(matches!(worker.ask(&Ask::Credit).await, Ok(Reply::Credit(_))));
    assert!(worker.ask(&Ask::Job(JOB)).await.is_err());
}

/// Attackers can come back at once, so a draw among those who are here would favour them.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_draws_no_auditor_until_the_accounts_of_a_lost_coordinator_are_back() {
    let mut grid = Grid::start().await;
    let (leader, follower) = (grid.leader(), grid.follower());
    let mut producer = grid.join(follower, fresh_key(), Some(grid.invite(None).await)).await;
    grid.submit_proven_by(1, assay_dataflow::ProofMethod::FullAudit(1)).await;
    let Some(ToRunner::Assign { assignment, capability }) = producer.hear().await else {
        panic!("no assignment")
    };
    let hasty = grid.join(leader, fresh_key(), Some(grid.invite(None).await)).await;
    let slow = grid.join(leader, fresh_key(), Some(grid.invite(None).await)).await;
    until(|| grid.node(follower).replica.peek(|ledger| ledger.handover().accounts.len() == 3)).await;

    let crashed = Instant::now();
    grid.crash(leader);
    while producer.hear().await.unwrap() != ToRunner::TakeInventory {}
    producer.say(ToCoordinator::Inventory(Inventory { running: vec![*capability], ..producer.inventory() }));
    producer.say(answer(&producer.key, &assignment));
    let _hasty = grid.join(follower, hasty.key, None).await;
    until(|| committed(&grid, follower) == 1).await;
    let is_drawn = || {
        grid.node(follower).replica.peek(|it| !it.job(JOB).unwrap().task(assignment.task).auditors.is_empty())
    };
    // Any new leader waits for six heartbeats.
    tokio::time::sleep(6 * heartbeat_for(3) + Duration::from_secs(3)).await;
    assert!(!is_drawn() || crashed.elapsed() >= assay_liveness::LEASE);

    let _slow = grid.join(follower, slow.key, None).await;
    until(is_drawn).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_fails_when_one_of_its_parts_ends_or_panics() {
    let mut grid = Grid::start().await;
    for (member_id, panics) in [(0, false), (1, true)] {
        let mut coordinator = grid.take(member_id);
        coordinator.parts.spawn(async move { assert!(!panics) });
        let failure = tokio::time::timeout(harness::TEST_TIMEOUT, coordinator.failed()).await.unwrap();
        assert!(failure.unwrap_err().to_string().contains("a part of the coordinator has stopped"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_worker_is_admitted_until_the_revocations_from_before_a_restore_are_logged() {
    let grid = Grid::start().await;
    let invitation = Some(grid.invite(None).await);
    for is_logged in [false, true] {
        grid.node(0).barred.is_logged.store(is_logged, std::sync::atomic::Ordering::SeqCst);
        let heard = grid.dial(0, fresh_key(), Join { build: build(), invitation }).await.hear().await;
        assert_eq!(matches!(heard, Some(ToRunner::Welcome(_))), is_logged, "{heard:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_a_coordinator_with_no_list_logs_a_slower_ones_and_waits_for_no_dead_one() {
    use std::sync::atomic::Ordering::SeqCst;

    let (mut grid, invitation) = (Grid::start().await, Hash::of(b"revoked"));
    let (with_list, list) = (
        grid.node(1).config.dir.clone(),
        serde_json::json!({"tokens": [], "invitations": [invitation], "accounts": []}).to_string(),
    );
    grid.restart(|dir| {
        assay_https::OwnIncarnation::write(dir, &"second".parse().unwrap()).unwrap();
        if dir == with_list {
            std::fs::write(dir.join("BARRED.before-restore"), &list).unwrap();
        }
    })
    .await;
    until(|| (0..3).all(|member_id| grid.node(member_id).barred.check_is_logged().is_ok())).await;

    // Only now does the ledger know the invitation, so it is as if neither had begun to log.
    grid.commit(Command::Admin(Admin::Invite { invitation, account: "eve".into(), expires: None })).await;
    grid.node(1).barred.is_logged.store(false, SeqCst);
    grid.node(0).barred.has_peers_lists.store(false, SeqCst);
    grid.crash(2);
    let node = grid.node(0);
    assert!(node.barred.check_is_logged().is_err());
    let (notary, peer) = (Client::new(&grid.notary, Default::default()), &grid.roster.coordinators[0].peer);
    let reply: Reply = notary.call(peer, coordinator_path::ASK, &Ask::RevokedTokens, 1 << 20).await.unwrap();
    assert!(matches!(reply, Reply::Unavailable(_)), "{reply:?}");
    let log = async { while crate::barred::peers::log_peers_lists(node).await.is_err() {} };
    tokio::time::timeout(harness::TEST_TIMEOUT, log).await.unwrap();
    assert!(node.barred.check_is_logged().is_ok());
    assert!(node.replica.peek(|ledger| ledger.members().invitations()[&invitation].revoked));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_of_a_job_that_the_scheduler_has_set_aside_says_so() {
    use assay_protocol::FailureKind;
    use assay_scheduler::{JobActivity, Outage};

    let grid = Grid::start().await;
    grid.submit(1).await;
    let shared = grid.node(grid.leader());
    let job = shared.replica.read(|ledger| ledger.job(JOB).unwrap().clone()).await.unwrap();
    for (kind, is_set_aside) in [(FailureKind::Program, true), (FailureKind::Unavailable, false)] {
        let outage = Some(Outage { error: kind.because(""), is_from_notary: false, since: 0, latest: 0 });
        let mut view = (*shared.view()).clone();
        view.jobs.insert(JOB, JobActivity { outage, ..JobActivity::default() });
        let warnings = crate::http::report::activity(&job, shared, &view).warnings();
        assert_eq!(warnings.concat().contains("set aside"), is_set_aside);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_folder_is_left_alone_while_a_coordinator_from_before_0_8_0_runs() {
    use assay_https::{NodeRoutes, Server};
    use assay_protocol::stamp;

    let mut grid = Grid::start().await;
    let [ours, theirs] = [0, 1].map(|member_id| grid.node(member_id).config.clone());
    grid.take(0).shutdown().await;
    let file = ours.dir.join(stamp::FILE_NAME);
    std::fs::write(&file, stamp::encode(6)).unwrap();
    crate::folder_format::check_others_can_follow(&ours).await.unwrap();

    // Such a release has no route for the list of those who are barred.
    grid.take(1).shutdown().await;
    let address = theirs.raft_members().nth(1).unwrap().peer.addresses[0];
    let old = Server::bind(address, None).await.unwrap();
    tokio::spawn(
        old.with_nodes(NodeRoutes::new(theirs.key.clone(), axum::Router::new())).serve(axum::Router::new()),
    );
    let started = crate::Coordinator::start(ours, std::sync::Arc::new(harness::NoPrograms)).await;
    let why = started.err().unwrap().to_string();
    assert!(why.contains(&format!("still runs on {},", theirs.member().name)), "{why}");
    assert_eq!(std::fs::read_to_string(file).unwrap(), stamp::encode(6));
}
