//! Attachments that a worker fetches ahead of their tasks: who may read them, and when they go.

use assay_commitment::{PieceRef, SecretKey, Signed};
use assay_protocol::{AttemptId, AttemptKind, FetchCapability, Prefetch, Report, ToRunner};

use super::{
    commit_rules::{query, query_notary},
    grid::{JOB, eventually, new_key},
    *,
};
use assay_runner::{
    Limits,
    transfer::{PIECE_MISSING, PIECES_PATH, PieceLocation, UploadKind, WantedPiece},
};

const PREFETCH: AttemptId = AttemptId(1000);

/// The toy notary keeps attachments and parts alike, so the bytes of a part stand in for one.
fn order(grid: &Grid, bearer: &SecretKey) -> (Prefetch, Signed<FetchCapability>) {
    let names = vec![PieceRef::of(&part(0))];
    let prefetch = Prefetch { job: JOB, attempt: PREFETCH, names, holders: Vec::new() };
    let capability = grid.key.sign(prefetch.capability(bearer.id(), TIME));
    (prefetch, capability)
}

/// Has the worker prefetch the attachment, which the notary then loses.
async fn prefetch(grid: &Grid, worker: &mut Node) {
    grid.upload(0, &part(0));
    let (prefetch, capability) = order(grid, &worker.key);
    worker.tell(ToRunner::Prefetch { prefetch: prefetch.into(), capability: capability.into() });
    assert_eq!(worker.report().await, Report::Prefetched(PREFETCH));
    grid.notary_service.parts.lock().unwrap().clear();
}

#[tokio::test]
async fn a_prefetched_attachment_is_passed_on_and_is_shown_to_a_new_coordinator() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut holder, mut other) = (grid.worker().await, grid.worker().await);
    prefetch(&grid, &mut holder).await;
    grid.fail_over(&mut holder).await;
    assert_eq!(holder.inventory.running, [order(&grid, &holder.key).1]);
    assert_eq!(holder.report().await, Report::Prefetched(PREFETCH));

    let (prefetch, capability) = order(&grid, &other.key);
    let prefetch = Prefetch { holders: vec![holder.peer()], ..prefetch };
    other.tell(ToRunner::Prefetch { prefetch: prefetch.into(), capability: capability.into() });
    assert_eq!(other.report().await, Report::Prefetched(PREFETCH));
}

#[tokio::test]
async fn a_prefetch_capability_is_good_for_attachments_only_and_a_reducers_for_no_part() {
    let (mut grid, notary) = Grid::start().await;
    let (mut holder, me) = (grid.worker().await, new_key());
    prefetch(&grid, &mut holder).await;
    grid.upload(0, &part(0));
    let is_served = async |from: &Node, capability: Signed<FetchCapability>, kind| {
        let wants = vec![WantedPiece::new(PieceLocation::Input(kind), PieceRef::of(&part(0)))];
        let reply = if grid.roster.is_notary(from.key.id()) {
            query_notary(&me, (&from.peer(), PIECES_PATH), &capability, &assay_https::encode_frame(&wants))
                .await
        } else {
            query(&me, &from.peer(), &capability, &wants).await.ok()
        };
        reply.unwrap() != [PIECE_MISSING]
    };
    for from in [&notary, &holder] {
        assert!(is_served(from, order(&grid, &me).1, UploadKind::Attachment).await);
        assert!(!is_served(from, order(&grid, &me).1, UploadKind::Part).await);
        assert!(
            !is_served(from, grid.capability(&me, REDUCER, AttemptKind::Produce), UploadKind::Part).await
        );
    }
    // No part passes for an attachment.
    let reducer = grid.capability(&me, REDUCER, AttemptKind::Produce);
    assert!(!is_served(&notary, reducer, UploadKind::Attachment).await);
}

#[tokio::test]
async fn a_prefetched_attachment_is_deleted_when_its_prefetch_or_its_job_ends() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker = grid.worker().await;
    for message in [ToRunner::End(PREFETCH), ToRunner::Forget(JOB)] {
        prefetch(&grid, &mut worker).await;
        assert_eq!(worker.runner.status().disk_bytes, PART_BYTES as u64);
        worker.tell(message);
        eventually(|| worker.files("scratch").is_empty() && worker.runner.status().disk_bytes == 0).await;
    }
}

#[tokio::test]
async fn a_prefetched_attachment_gives_way_to_an_output() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker =
        grid.worker_with(Limits { disk_bytes: PART_BYTES as u64 * 3 / 2, ..Limits::worker() }).await;
    prefetch(&grid, &mut worker).await;
    grid.map(&mut worker, 1, &part(1)).await;
    assert!(worker.files("scratch").is_empty());
}
