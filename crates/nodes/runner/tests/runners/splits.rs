//! Copies of a mapper's input: where they come from, whom they serve, and when they go.

use assay_protocol::{AttemptKind, Holding, Report, ToRunner};
use assay_runner::Limits;

use super::{
    grid::{JOB, eventually},
    *,
};

/// Has a worker copy the first mapper's input from a holder. The notary does not have it.
async fn copy(grid: &Grid, to: &mut Node, from: &Node) {
    let source = Source { holders: vec![from.peer()], ..grid.upload(0, &part(0)) };
    grid.notary_service.parts.lock().unwrap().clear();
    let attempt = grid.assign(to, MAPPER, AttemptKind::Prefetch, &[source]);
    assert_eq!(to.report().await, Report::Prefetched(attempt));
    to.tell(ToRunner::End(attempt));
}

#[tokio::test]
async fn a_split_passes_from_worker_to_worker_and_outlives_a_restart() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut first, mut second, mut third) = (grid.worker().await, grid.worker().await, grid.worker().await);
    let made = grid.map(&mut first, 0, &part(0)).await;
    copy(&grid, &mut second, &first).await;
    assert_eq!(second.runs(), 0);

    let rebooted = grid.after_power_cut(&second).await;
    assert_eq!(rebooted.inventory.holding[0], Holding::of_split(JOB, 0));
    copy(&grid, &mut third, &rebooted).await;

    let source = grid.upload(0, &part(0));
    grid.notary_service.parts.lock().unwrap().clear();
    grid.assign(&third, MAPPER, AttemptKind::Restore, &[source]);
    assert_eq!(third.answer().await.commitment.body.root, made.root);
}

#[tokio::test]
async fn a_split_gives_way_to_an_output_and_goes_with_its_job() {
    let (mut grid, _notary) = Grid::start().await;
    let small = Limits { disk_bytes: PART_BYTES as u64 * 3 / 2, ..Limits::worker() };
    let (mut first, mut roomy, mut tight) =
        (grid.worker().await, grid.worker().await, grid.worker_with(small).await);
    grid.map(&mut first, 0, &part(0)).await;
    for worker in [&mut roomy, &mut tight] {
        copy(&grid, worker, &first).await;
        assert_eq!(worker.runner.status().disk_bytes, PART_BYTES as u64);
    }

    grid.map(&mut tight, 1, &part(1)).await;
    grid.fail_over(&mut tight).await;
    assert!(!tight.inventory.holding.contains(&Holding::of_split(JOB, 0)));

    roomy.tell(ToRunner::Forget(JOB));
    eventually(|| roomy.files("scratch").is_empty() && roomy.runner.status().disk_bytes == 0).await;
}
