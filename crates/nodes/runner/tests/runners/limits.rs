//! What is signed, and what is not, when a task meets a limit.

use std::sync::atomic::Ordering::Relaxed;

use assay_commitment::Root;
use assay_protocol::{AttemptKind, FailureKind, Report};

use super::{grid::low_memory, *};
use assay_runner::Limits;

#[tokio::test]
async fn little_memory_changes_no_root() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut roomy, mut small) = (grid.worker().await, grid.worker_with(low_memory()).await);
    let roots = |sources: &[Source]| sources.iter().map(|source| source.root).collect::<Vec<_>>();
    let sources = map_all(&grid, &mut small).await;
    assert_eq!(roots(&sources), roots(&map_all(&grid, &mut roomy).await));

    let mut reducer = grid.worker_with(low_memory()).await;
    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);
    reducer.expect_output(&collected([0, 1, 2])).await;
}

#[tokio::test]
async fn a_large_task_borrows_the_workers_other_cores_and_a_small_one_none() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker_with(Limits { cores: 3, ..Limits::worker() }).await;
    for (mapper, bytes, cores) in [(0, 5_000_000, 2), (1, 100_000, 0), (2, 5_000_000, 2)] {
        grid.map(&mut worker, mapper, &[&b"borrow"[..], &noise(mapper, bytes)].concat()).await;
        assert_eq!(toy::BORROWED_CORES.load(Relaxed), cores);
    }
}

#[tokio::test]
async fn one_byte_too_many_is_a_rejection_on_every_machine() {
    let (mut grid, _notary) = Grid::start().await;
    for limits in [Limits::worker(), low_memory()] {
        let (mut worker, most) = (grid.worker_with(limits).await, toy::OUTPUT_BYTES_MAX as usize);
        assert_ne!(grid.map(&mut worker, 0, &noise(0, most)).await.root, Root::REJECTED);
        assert_eq!(grid.map(&mut worker, 0, &noise(0, most + 1)).await.root, Root::REJECTED);
    }
}

#[tokio::test]
async fn a_full_disk_or_a_panic_signs_nothing_and_the_worker_goes_on() {
    let (mut grid, _notary) = Grid::start().await;
    for limits in [Limits::worker(), low_memory()] {
        // In the cramped worker the input fits, and the spill does not.
        let disk_bytes = if limits.memory_bytes == low_memory().memory_bytes { 600_000 } else { 300_000 };
        let mut worker = grid.worker_with(Limits { disk_bytes, ..limits }).await;
        for (part, kind) in [(part(0), FailureKind::DiskFull), (b"panic".to_vec(), FailureKind::Program)] {
            grid.assign(&worker, MAPPER, AttemptKind::Produce, &[grid.upload(0, &part)]);
            assert_eq!(worker.failure().await, kind);
        }
        assert_ne!(grid.map(&mut worker, 0, &noise(0, 1000)).await.root, Root::REJECTED);
    }
}

#[tokio::test]
async fn a_kernels_scratch_files_count_against_the_disk_while_they_last() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker_with(Limits { disk_bytes: 300_000, ..Limits::worker() }).await;
    let spill = |kilobytes| [&b"spill"[..], &noise(0, kilobytes)].concat();
    grid.assign(&worker, MAPPER, AttemptKind::Produce, &[grid.upload(0, &spill(301))]);
    assert_eq!(worker.failure().await, FailureKind::DiskFull);
    for mapper in 0..2 {
        assert_ne!(grid.map(&mut worker, mapper, &spill(200)).await.root, Root::REJECTED);
    }
}

#[tokio::test]
async fn a_waiting_attempt_holds_no_core_and_a_pause_gives_it_up() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker().await;
    let waiting = grid.assign(&worker, REDUCER, AttemptKind::Produce, &[]);
    grid.map(&mut worker, 0, &part(0)).await;

    worker.runner.set_paused(true);
    assert_eq!(worker.report().await, Report::Cores(0));
    assert!(matches!(worker.report().await, Report::GaveUp { attempt, .. } if attempt == waiting));
    worker.runner.set_paused(false);
    assert_eq!(worker.report().await, Report::Cores(1));
    grid.map(&mut worker, 1, &part(1)).await;
}

#[tokio::test]
async fn a_draining_runner_finishes_what_it_is_given_and_a_new_disk_limit_is_reported_and_kept() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker().await;
    worker.runner.drain();
    assert_eq!(worker.report().await, Report::Draining);
    grid.map(&mut worker, 0, &part(0)).await;
    worker.runner.set_paused(false);
    assert_eq!(worker.report().await, Report::Cores(1));

    worker.runner.set_limits(1, Limits::worker().memory_bytes, 1, false);
    assert_eq!(worker.report().await, Report::DiskLimit(1));
    grid.assign(&worker, TaskId::new(0, 1), AttemptKind::Produce, &[grid.upload(1, &part(1))]);
    assert_eq!(worker.failure().await, FailureKind::DiskFull);
}

#[tokio::test]
async fn no_more_kernels_run_at_once_than_there_are_cores() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker_with(Limits { cores: toy::MAPPERS - 1, ..Limits::worker() }).await;
    for index in 0..toy::MAPPERS {
        grid.assign(&worker, TaskId::new(0, index), AttemptKind::Produce, &[grid.upload(index, b"slow")]);
    }
    for _ in 0..toy::MAPPERS {
        worker.answer().await;
    }
    assert!((1..toy::MAPPERS as usize).contains(&toy::SLOW_RUNS_AT_ONCE_MAX.load(Relaxed)));
}

/// It takes about half a minute, since a runner gives the notaries time to restart.
#[tokio::test]
async fn a_table_that_no_notary_can_give_is_an_outage_and_not_a_fault_of_the_task() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut mapper, mut reader) = (grid.worker().await, grid.worker().await);
    let source = grid.map(&mut mapper, 0, &part(0)).await;
    grid.notary_service.tables.lock().unwrap().clear();
    grid.assign(&reader, MAPPER, AttemptKind::Copy, &[source]);
    assert_eq!(reader.failure().await, FailureKind::Unavailable);
}

#[tokio::test]
async fn a_busy_notary_is_given_ever_longer_to_answer() {
    let (mut grid, _notary) = Grid::start().await;
    *grid.notary_service.saving_time.lock().unwrap() = std::time::Duration::from_secs(11);
    let mut mapper = grid.worker().await;
    let source = grid.map(&mut mapper, 0, &part(0)).await;
    assert!(grid.notary_service.tables.lock().unwrap().contains_key(&source.root));
}

#[tokio::test]
async fn mappers_whose_hashers_exceed_the_memory_of_a_core_run_one_at_a_time() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker =
        grid.worker_with(Limits { cores: toy::MAPPERS, memory_bytes: 20_000, ..Limits::worker() }).await;
    for index in 0..toy::MAPPERS {
        grid.assign(&worker, TaskId::new(0, index), AttemptKind::Produce, &[grid.upload(index, b"alone")]);
    }
    for _ in 0..toy::MAPPERS {
        worker.answer().await;
    }
}
