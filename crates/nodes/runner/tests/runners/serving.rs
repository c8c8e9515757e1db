//! Busy holders, what their readers report, and volunteers who serve input parts.

use assay_commitment::PieceRef;
use assay_fetch::params::ACKNOWLEDGEMENT_TIMEOUT;
use assay_protocol::{AttemptKind, Report, ToRunner};

use super::{
    commit_rules::query,
    grid::{JOB, eventually, new_key},
    *,
};
use assay_runner::transfer::{PIECE_MISSING, PieceLocation, UploadKind, WantedPiece};

#[tokio::test]
async fn a_reader_waits_in_a_busy_holders_queue_for_longer_than_any_timeout_and_nothing_is_sent_twice() {
    let (mut grid, mut notary) = Grid::start().await;
    let seconds = ACKNOWLEDGEMENT_TIMEOUT.as_secs() + 2;
    let mut holder = grid.worker_with_upload(PART_BYTES as u64 / seconds).await;
    let sources =
        [grid.map(&mut holder, 0, &part(0)).await, grid.map(&mut holder, 1, &noise(1, 20_000)).await];
    let (mut reader, sent_before) = (grid.worker().await, holder.runner.status().sent_bytes);

    let keep = grid.assign(&notary, MAPPER, AttemptKind::Persist, &sources[..1]);
    let share = notary.next_progress(keep).await.share(0);
    assert!(share > 0 && share < u16::MAX, "one long transfer is reported by its bytes");
    grid.assign(&reader, TaskId::new(0, 1), AttemptKind::Copy, &sources[1..]);
    eventually(|| holder.runner.status().sent_bytes > sent_before + PART_BYTES as u64 / 2).await;
    let request_bytes = reader.runner.status().sent_bytes;

    assert!(matches!(reader.report().await, Report::Copied { .. }));
    assert!(matches!(notary.report().await, Report::Finding { .. }));
    assert_eq!(reader.runner.status().sent_bytes, request_bytes, "the reader asked again");
    assert!(holder.runner.status().sent_bytes - sent_before < (PART_BYTES as u64 + 20_000) * 101 / 100);
}

#[tokio::test]
async fn a_notary_does_not_wait_for_a_workers_long_transfer() {
    let (mut grid, mut notary) = Grid::start().await;
    let mut holder = grid.worker_with_upload(PART_BYTES as u64 / 60).await;
    let sources =
        [grid.map(&mut holder, 0, &part(0)).await, grid.map(&mut holder, 1, &noise(1, 10_000)).await];
    let reader = grid.worker().await;
    grid.assign(&reader, MAPPER, AttemptKind::Copy, &sources[..1]);
    eventually(|| reader.runner.status().received_bytes > 4000).await;

    grid.assign(&notary, TaskId::new(0, 1), AttemptKind::Persist, &sources[1..]);
    assert!(matches!(notary.report().await, Report::Finding { .. }));
    assert!(holder.runner.status().sent_bytes < PART_BYTES as u64);
}

#[tokio::test]
async fn a_reader_says_when_it_waits_for_the_store_and_not_for_a_holder() {
    let (mut grid, notary) = Grid::start().await;
    let (mut mapper, reducer) = (grid.worker().await, grid.worker().await);
    let mut sources = map_all(&grid, &mut mapper).await;
    sources[0].holders.clear();
    let readers = [
        (reducer, REDUCER, AttemptKind::Produce, &sources[..]),
        (notary, MAPPER, AttemptKind::Persist, &sources[..1]),
    ];
    for (mut reader, task, kind, sources) in readers {
        let hung = grid.notary_service.disk.lock().await;
        let attempt = grid.assign(&reader, task, kind, sources);
        assert!(reader.next_progress(attempt).await.awaits_store);
        drop(hung);
        let missing = reader.next_progress(attempt).await;
        assert!(!missing.awaits_store && missing.share(0) > 0);
    }
}

#[tokio::test]
async fn what_is_missing_is_reported_as_it_changes_and_again_to_a_new_coordinator() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reducer) = (grid.worker().await, grid.worker().await);
    let sources = map_all(&grid, &mut mapper).await;
    let attempt = grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources[..2]);
    reducer.expect_missing(attempt, &[2]).await;

    let replaced = Source { holders: Vec::new(), ..grid.map(&mut mapper, 0, &part(9)).await };
    reducer.tell_sources(&[replaced]);
    reducer.expect_missing(attempt, &[0, 2]).await;
    grid.fail_over(&mut reducer).await;
    reducer.expect_missing(attempt, &[0, 2]).await;
}

#[tokio::test]
async fn a_tasks_parts_come_from_a_volunteer_that_ran_it_and_otherwise_from_a_notary() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, stranger) = (grid.worker().await, grid.worker().await);
    let root = grid.map(&mut mapper, 0, &part(0)).await.root;
    for (volunteer, notary_has_it) in [(&stranger, true), (&mapper, false)] {
        let source = Source { holders: vec![volunteer.peer()], ..grid.upload(0, &part(0)) };
        grid.notary_service.parts.lock().unwrap().retain(|_, _| notary_has_it);
        let mut auditor = grid.worker().await;
        grid.assign(&auditor, MAPPER, AttemptKind::Audit, &[source]);
        assert_eq!(auditor.answer().await.commitment.body.root, root);
    }

    let (me, name) = (new_key(), PieceRef::of(&part(0)));
    let wants = vec![WantedPiece::new(PieceLocation::Input(UploadKind::Part), name)];
    for (task, kind) in [(TaskId::new(0, 1), AttemptKind::Produce), (MAPPER, AttemptKind::Copy)] {
        let reply = query(&me, &mapper.peer(), &grid.capability(&me, task, kind), &wants).await;
        assert_eq!(reply.unwrap(), [PIECE_MISSING]);
    }
}

#[tokio::test]
async fn a_discarded_output_frees_its_disk_and_is_not_reported_as_lost() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker().await;
    assert_eq!(worker.inventory.disk_bytes, assay_runner::Limits::worker().disk_bytes);
    grid.map(&mut worker, 0, &part(0)).await;
    worker.tell(ToRunner::Discard { job: JOB, task: MAPPER });
    eventually(|| worker.files("shelf").is_empty() && worker.runner.status().disk_bytes == 0).await;
    grid.map(&mut worker, 1, &part(1)).await;
}

#[tokio::test]
async fn a_notary_times_a_workers_uplink_and_says_so_if_nobody_calls() {
    let (mut grid, mut notary) = Grid::start().await;
    let (worker, absent) = (grid.worker_with_upload(200_000).await, new_key().id());
    notary.tell(ToRunner::TimeUplink(worker.peer()));
    let Report::UplinkTimed { bytes_per_second, .. } = notary.report().await else {
        panic!("it was not timed")
    };
    // A busy machine can only make it slower.
    assert!(bytes_per_second.is_some_and(|rate| rate < 400_000), "{bytes_per_second:?}");

    notary.tell(ToRunner::TimeUplink(assay_protocol::Peer::open(absent, Vec::new())));
    assert_eq!(notary.report().await, Report::UplinkTimed { worker: absent, bytes_per_second: None });
}

#[tokio::test]
async fn a_reader_of_another_pass_cannot_make_a_holder_give_up_its_output() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, me) = (grid.worker().await, new_key());
    let mut assignment = grid.assignment(MAPPER, AttemptKind::Produce, &[grid.upload(0, &part(0))]);
    assignment.kept = assay_protocol::PieceRange { start: 4, end: 8 };
    grid.give(&mapper, assignment);
    mapper.answer().await;
    for (piece, is_kept) in [(0, false), (4, true)] {
        let name = PieceRef::of(&toy::hand(&part(0), piece));
        let wants = vec![WantedPiece::new(PieceLocation::Output { task: MAPPER, piece }, name)];
        let capability = grid.capability(&me, TaskId::new(1, piece), AttemptKind::Produce);
        let reply = query(&me, &mapper.peer(), &capability, &wants).await.unwrap();
        assert_eq!(reply != [PIECE_MISSING], is_kept);
    }
}
