//! Parts that a worker fetches ahead of their task: who may read them, and when they go.

use assay_commitment::{PieceRef, SecretKey, Signed};
use assay_protocol::{AttemptId, AttemptKind, FetchCapability, Prefetch, PrefetchItem, Report, ToRunner};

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

fn order(grid: &Grid, bearer: &SecretKey, index: u32) -> (Prefetch, Signed<FetchCapability>) {
    let name = PieceRef::of(&part(index));
    let (item, names) = (PrefetchItem::Part(name), vec![name]);
    let prefetch = Prefetch { job: JOB, attempt: PREFETCH, item, names, holders: Vec::new() };
    let capability = grid.key.sign(prefetch.capability(bearer.id(), TIME));
    (prefetch, capability)
}

/// Has the worker prefetch the first part, which the notary then loses. Returns the part as a mapper would be told of it.
async fn prefetch(grid: &Grid, worker: &mut Node) -> Source {
    let (source, (prefetch, capability)) = (grid.upload(0, &part(0)), order(grid, &worker.key, 0));
    worker.tell(ToRunner::Prefetch { prefetch: prefetch.into(), capability: capability.into() });
    assert_eq!(worker.report().await, Report::Prefetched(PREFETCH));
    grid.notary_service.parts.lock().unwrap().clear();
    Source { holders: vec![worker.peer()], ..source }
}

#[tokio::test]
async fn a_prefetched_part_is_read_in_place_and_by_others_and_is_shown_to_a_new_coordinator() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut holder, mut other) = (grid.worker().await, grid.worker().await);
    let source = prefetch(&grid, &mut holder).await;
    grid.fail_over(&mut holder).await;
    assert_eq!(holder.inventory.running, [order(&grid, &holder.key, 0).1]);
    assert_eq!(holder.report().await, Report::Prefetched(PREFETCH));

    grid.assign(&other, MAPPER, AttemptKind::Produce, std::slice::from_ref(&source));
    let root = other.answer().await.commitment.body.root;
    grid.assign(&holder, MAPPER, AttemptKind::Audit, &[source]);
    assert_eq!(holder.answer().await.commitment.body.root, root);
}

#[tokio::test]
async fn a_prefetch_capability_is_good_for_its_own_part_only_and_a_reducers_for_none() {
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
        assert!(is_served(from, order(&grid, &me, 0).1, UploadKind::Part).await);
        assert!(!is_served(from, order(&grid, &me, 1).1, UploadKind::Part).await);
        for kind in [UploadKind::Part, UploadKind::Attachment] {
            assert!(!is_served(from, grid.capability(&me, REDUCER, AttemptKind::Produce), kind).await);
        }
    }
}

#[tokio::test]
async fn a_prefetched_part_is_deleted_when_its_prefetch_or_its_job_ends() {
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
async fn a_prefetched_part_gives_way_to_an_output() {
    let (mut grid, _notary) = Grid::start().await;
    let mut worker =
        grid.worker_with(Limits { disk_bytes: PART_BYTES as u64 * 3 / 2, ..Limits::worker() }).await;
    prefetch(&grid, &mut worker).await;
    grid.map(&mut worker, 1, &part(1)).await;
    assert!(worker.files("scratch").is_empty());
}
