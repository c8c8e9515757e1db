//! Holders, roots and coordinators that change under a running attempt.

use std::{sync::Arc, time::Duration};

use assay_commitment::{PieceRef, PieceTable};
use assay_protocol::{Assignment, AttemptKind, Finding, Holding, Peer, Report, ToRunner, manifest};
use tokio::time::timeout;

use super::{
    grid::{HANG, JOB, bind, eventually, new_key},
    *,
};
use assay_runner::{JoinError, transfer::REQUEST_QUEUED};

const PIECE_BYTES: u64 = (PART_BYTES / toy::REDUCERS as usize) as u64;

#[tokio::test]
async fn a_reducer_starts_early_and_signs_the_roots_that_it_last_heard_of() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (grid.worker().await, grid.worker().await);
    let mut sources = map_all(&grid, &mut mapper).await;
    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources[..2]);
    eventually(|| reducer.runner.status().received_bytes > 2 * PIECE_BYTES).await;

    sources[0] = grid.map(&mut mapper, 0, &part(9)).await;
    reducer.tell_sources(&sources[..1]);
    reducer.tell_sources(&sources[2..]);
    let answer = reducer.expect_output(&collected([9, 1, 2])).await;
    assert_eq!(answer.commitment.body.manifest, manifest(sources.iter().map(|source| source.root)));
}

/// Its first pipeline has just the mappers that it has heard of, so nothing but the rule holds it back.
#[tokio::test]
async fn a_reducer_of_an_open_input_collects_every_piece_but_runs_only_after_the_close() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (grid.worker().await, grid.worker().await);
    let sources = map_all(&grid, &mut mapper).await;
    let assignment = grid.assignment(REDUCER, AttemptKind::Produce, &sources[..1]);
    grid.give(&reducer, Assignment { awaits_close: true, ..assignment });
    reducer.tell_sources(&sources[2..]);
    reducer.tell_sources(&sources[1..2]);
    eventually(|| reducer.runner.status().received_bytes > 3 * PIECE_BYTES).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(reducer.runs(), 0);

    reducer.tell(ToRunner::InputClosed { job: JOB, pipeline: toy::pipeline() });
    reducer.expect_output(&collected([0, 1, 2])).await;
    assert_eq!(reducer.runner.status().received_bytes / PIECE_BYTES, 3);
}

#[tokio::test]
async fn a_reducer_reads_the_mappers_of_the_close_whether_it_has_heard_of_fewer_or_of_more() {
    let (mut grid, _notary) = Grid::start().await;
    let mut mapper = grid.worker().await;
    let sources = map_all(&grid, &mut mapper).await;
    let dropped = Source { index: 7, ..sources[1].clone() };
    for heard in [vec![sources[0].clone()], vec![sources[0].clone(), dropped]] {
        let mut reducer = grid.worker().await;
        let mut assignment = grid.assignment(REDUCER, AttemptKind::Produce, &heard);
        Arc::make_mut(&mut assignment.pipeline).stages[0].tasks = 100;
        grid.give(&reducer, Assignment { awaits_close: true, ..assignment });
        eventually(|| reducer.runner.status().received_bytes > PIECE_BYTES).await;
        reducer.tell(ToRunner::InputClosed { job: JOB, pipeline: toy::pipeline() });
        reducer.tell_sources(&sources[1..]);
        let answer = reducer.expect_output(&collected([0, 1, 2])).await;
        assert_eq!(answer.commitment.body.manifest, manifest(sources.iter().map(|source| source.root)));
    }
}

#[tokio::test]
async fn a_redone_task_fetches_only_what_changed_and_runs_only_if_something_did() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (grid.worker().await, grid.worker().await);
    let mut sources = map_all(&grid, &mut mapper).await;
    let mut redo = async |sources: &[Source], expected| {
        let before = reducer.runner.status().received_bytes;
        grid.assign(&reducer, REDUCER, AttemptKind::Produce, sources);
        reducer.expect_output(&collected(expected)).await;
        ((reducer.runner.status().received_bytes - before) / PIECE_BYTES, reducer.runs())
    };
    assert_eq!(redo(&sources, [0, 1, 2]).await, (3, 1));

    let mut changed_for_another_reducer = part(1);
    changed_for_another_reducer[0] ^= 1;
    sources[1] = grid.map(&mut mapper, 1, &changed_for_another_reducer).await;
    assert_eq!(redo(&sources, [0, 1, 2]).await, (0, 1));

    sources[1] = grid.map(&mut mapper, 1, &part(9)).await;
    assert_eq!(redo(&sources, [0, 9, 2]).await, (1, 2));
}

#[tokio::test]
async fn a_silent_holder_is_got_around() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reader) = (grid.worker().await, grid.worker().await);
    let mut source = grid.map(&mut mapper, 0, &part(0)).await;
    let silent = bind(&new_key()).await;
    let mut connections = silent.listen(8);
    source.holders = vec![silent.peer()];
    let attempt = grid.assign(&reader, MAPPER, AttemptKind::Copy, std::slice::from_ref(&source));

    let _held_open = connections.accept().await;
    source.holders.push(mapper.peer());
    reader.tell_sources(std::slice::from_ref(&source));
    assert_eq!(reader.report().await, Report::Copied { attempt, root: source.root });
}

#[tokio::test]
async fn a_holder_that_ignores_a_notarys_summons_is_summoned_again_and_got_around() {
    let (mut grid, mut notary) = Grid::start().await;
    let mut mapper = grid.worker().await;
    let mut source = grid.map(&mut mapper, 0, &part(0)).await;
    source.holders = vec![Peer::open(new_key().id(), Vec::new())];
    let attempt = grid.assign(&notary, MAPPER, AttemptKind::Persist, std::slice::from_ref(&source));

    eventually(|| grid.sessions.summoned_in_vain.lock().unwrap().len() >= 2).await;
    source.holders.push(mapper.peer());
    notary.tell_sources(std::slice::from_ref(&source));
    assert_eq!(
        notary.report().await,
        Report::Finding { attempt, finding: Finding::Persisted { root: source.root } }
    );
}

#[tokio::test]
async fn a_broken_transfer_resumes_from_another_holder() {
    let (mut grid, mut notary) = Grid::start().await;
    let large = noise(0, toy::OUTPUT_BYTES_MAX as usize);
    let piece_bytes = toy::hand(&large, 0).len() as u64;
    let (mut slow, mut fast) = (grid.worker_with_upload(piece_bytes / 4).await, grid.worker().await);
    let mut source = grid.map(&mut slow, 0, &large).await;
    grid.map(&mut fast, 0, &large).await;
    let sent_before = [&slow, &fast].map(|holder| holder.runner.status().sent_bytes);

    let attempt = grid.assign(&notary, MAPPER, AttemptKind::Persist, std::slice::from_ref(&source));
    eventually(|| slow.runner.status().sent_bytes > sent_before[0] + piece_bytes / 2).await;
    drop(slow);
    source.holders = vec![fast.peer()];
    notary.tell_sources(std::slice::from_ref(&source));
    assert_eq!(
        notary.report().await,
        Report::Finding { attempt, finding: Finding::Persisted { root: source.root } }
    );
    assert!(fast.runner.status().sent_bytes - sent_before[1] < large.len() as u64 - piece_bytes / 4);
}

/// Sizes are the producer's claim. If they decided what a reader lacks, this holder would owe nothing, and never be late.
#[tokio::test]
async fn an_empty_piece_with_a_false_hash_is_reported_as_missing() {
    let (mut grid, mut notary) = Grid::start().await;
    let holder = grid.worker().await;
    let table = PieceTable(vec![PieceRef::of(&[]), PieceRef { bytes: 0, ..PieceRef::of(b"x") }]);
    let source = Source { index: 0, root: table.root(), table: Some(table), holders: vec![holder.peer()] };
    let attempt = grid.assign(&notary, MAPPER, AttemptKind::Persist, &[source]);
    eventually(|| notary.runner.status().attempts.len() == 1).await;
    grid.fail_over(&mut notary).await;
    assert_eq!(notary.next_progress(attempt).await.count(), 1);
}

/// A request that its holder has queued has no deadline, so only the updates of the move can end it.
#[tokio::test]
async fn a_holder_that_moves_under_a_queued_request_is_asked_at_its_new_address() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reader) = (grid.worker().await, grid.worker().await);
    let mut source = grid.map(&mut mapper, 0, &part(0)).await;
    let old_address = bind(&mapper.key).await;
    let mut connections = old_address.listen(8);
    source.holders = vec![old_address.peer()];
    let attempt = grid.assign(&reader, MAPPER, AttemptKind::Copy, std::slice::from_ref(&source));

    let connection = timeout(HANG, connections.accept()).await.unwrap().unwrap();
    let (mut reply, request) = connection.accept().await.unwrap();
    reply.write_all(&[REQUEST_QUEUED]).await.unwrap();
    source.holders = vec![mapper.peer()];
    reader.tell_sources(std::slice::from_ref(&source));
    let _ = timeout(HANG, reply.stopped()).await.expect("the old request was left open");
    // Only now, or the broken connection would have ended the request.
    drop((reply, request, connection, connections, old_address));
    assert_eq!(reader.report().await, Report::Copied { attempt, root: source.root });
}

#[tokio::test]
async fn attempts_and_unacknowledged_reports_survive_a_change_of_coordinator() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker().await;
    let sources = map_all(&grid, &mut worker).await;
    let waiting = grid.assign(&worker, REDUCER, AttemptKind::Produce, &sources[..1]);
    let answered = grid.assign(&worker, TaskId::new(1, 0), AttemptKind::Produce, &sources);
    let answer = worker.answer().await;

    let lost = worker.coordinator;
    grid.fail_over(&mut worker).await;
    assert_ne!(worker.coordinator, lost);
    let running: Vec<_> = worker.inventory.running.iter().map(|capability| capability.body.attempt).collect();
    assert_eq!((running, worker.inventory.holding.len()), (vec![waiting, answered], 4));
    assert_eq!(worker.answer().await, answer);
    worker.tell_sources(&sources);
    worker.expect_output(&collected([0, 1, 2])).await;
}

/// A coordinator that is only slow would take a closed connection for the worker's death, and have its work redone.
#[tokio::test]
async fn a_worker_leaves_a_silent_coordinator_without_hanging_up_and_keeps_its_program_loaded() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker().await;
    grid.map(&mut worker, 0, &part(0)).await;
    let silent = grid.fall_silent(&mut worker).await;
    assert_eq!(worker.inventory.holding.len(), 1);

    // If the end of its attempt was lost in the silence, it answers again.
    if !worker.inventory.running.is_empty() {
        worker.answer().await;
    }
    grid.map(&mut worker, 1, &part(1)).await;
    assert_eq!((silent.is_open(), worker.loads()), (true, 1));
}

#[tokio::test]
async fn a_restarted_worker_offers_and_serves_what_it_held_until_the_job_is_over() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (grid.worker().await, grid.worker().await);
    let parts = [part(0), b"a small part, which goes in the log".to_vec(), noise(2, 90_000)];
    let mut sources = Vec::new();
    grid.map(&mut mapper, 0, &part(9)).await;
    for (index, part) in (0..).zip(&parts) {
        sources.push(grid.map(&mut mapper, index, part).await);
    }
    let mut mapper = grid.restart(mapper).await;
    mapper.inventory.holding.sort_by_key(|holding| holding.task);
    let held = |source: &Source| Holding {
        job: JOB,
        task: TaskId::new(0, source.index),
        root: source.root,
        kept: Default::default(),
    };
    assert_eq!(mapper.inventory.holding, sources.iter().map(held).collect::<Vec<_>>());

    sources.iter_mut().for_each(|source| source.holders = vec![mapper.peer()]);
    grid.assign(&reducer, TaskId::new(1, 0), AttemptKind::Produce, &sources);
    reducer.expect_output(&parts.map(|part| toy::hand(&part, 0)).concat()).await;

    mapper.tell(ToRunner::Forget(JOB));
    eventually(|| mapper.files("shelf").is_empty() && mapper.runner.status().disk_bytes == 0).await;
}

#[tokio::test]
async fn a_leaving_worker_serves_until_it_is_released() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut leaver, mut heir) = (grid.worker().await, grid.worker().await);
    let source = grid.map(&mut leaver, 0, &part(0)).await;
    assert!(futures::poll!(Box::pin(leaver.runner.leave())).is_pending());
    assert_eq!(leaver.report().await, Report::Leaving);
    grid.fail_over(&mut leaver).await;
    assert_eq!(leaver.report().await, Report::Leaving);

    let attempt = grid.assign(&heir, MAPPER, AttemptKind::Copy, std::slice::from_ref(&source));
    assert_eq!(heir.report().await, Report::Copied { attempt, root: source.root });
    leaver.tell(ToRunner::Released);
    leaver.runner.leave().await;
}

#[tokio::test]
async fn a_coordinator_of_another_grid_is_refused() {
    let (mut grid, _notary) = Grid::start().await;
    let worker = grid.worker().await;
    let roster = assay_protocol::Roster { grid_key: new_key().id(), ..grid.roster.clone() };
    let expected = JoinError::WrongGrid { expected: grid.key.id(), found: roster.grid_key };
    worker.tell(ToRunner::Welcome(assay_protocol::Welcome {
        protocol: assay_protocol::PROTOCOLS.newest,
        build: assay_protocol::Build::current([]),
        roster: Box::new(roster),
        heartbeat: std::time::Duration::from_secs(1),
        time: 0,
    }));
    assert_eq!(worker.runner.stopped().await, expected);
}

#[tokio::test]
async fn a_worker_that_comes_back_with_only_fetched_pieces_names_their_job_and_can_be_told_to_forget_it() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (
        grid.worker().await,
        grid.worker_with(assay_runner::Limits { memory_bytes: 8, ..assay_runner::Limits::worker() }).await,
    );
    let sources = map_all(&grid, &mut mapper).await;
    let attempt = grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources[..2]);
    reducer.expect_missing(attempt, &[2]).await;

    let mut returned = grid.after_power_cut(&reducer).await;
    assert_eq!(returned.inventory.holding, [Holding::of_inputs(JOB)]);
    returned.tell(ToRunner::Forget(JOB));
    eventually(|| returned.files("scratch").is_empty()).await;
    grid.fail_over(&mut returned).await;
    assert_eq!(returned.inventory.holding, []);
}
