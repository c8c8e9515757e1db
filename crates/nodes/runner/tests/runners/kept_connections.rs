//! A pair of workers has one connection for as long as their job lasts.

use std::{sync::Arc, time::Duration};

use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_https::encode_frame;
use assay_limits::RateLimiter;
use assay_p2p::{Connection, Endpoint, Listener};
use assay_protocol::{AttemptKind, Report, ToRunner};
use assay_runner::{
    Peers,
    transfer::{PIECE_FOLLOWS, PIECE_MISSING, PieceLocation, WantedPiece},
};
use tokio::time::{sleep, timeout};

use super::{
    commit_rules::query,
    grid::{HANG, JOB, bind, eventually, new_key},
    *,
};

async fn worker(grid: &mut Grid) -> (Node, Endpoint) {
    let key = new_key();
    let endpoint = bind(&key).await;
    (grid.worker_as(key, Arc::new(Peers::new(endpoint.clone())), &RateLimiter::default()).await, endpoint)
}

async fn copy(grid: &Grid, reader: &mut Node, source: &Source) {
    grid.assign(reader, TaskId::new(0, source.index), AttemptKind::Copy, std::slice::from_ref(source));
    assert!(matches!(reader.report().await, Report::Copied { .. }));
}

/// Has the reader ask a holder that the test plays, and then cancels the attempt. Returns the connection.
async fn dialled_by(
    grid: &Grid,
    reader: &Node,
    source: &Source,
    holder: &Endpoint,
) -> (Connection, Listener) {
    let (mut listener, source) =
        (holder.listen(8), Source { holders: vec![holder.peer()], ..source.clone() });
    let attempt = grid.assign(reader, TaskId::new(0, source.index), AttemptKind::Copy, &[source]);
    let connection = timeout(HANG, listener.accept()).await.unwrap().unwrap();
    let (reply, _request) = connection.accept().await.unwrap();
    reader.tell(ToRunner::End(attempt));
    reply.stopped().await.ok();
    (connection, listener)
}

#[tokio::test]
async fn two_workers_read_from_each_other_over_one_connection_until_their_job_ends() {
    let (mut grid, _notary) = Grid::start().await;
    let ((mut one, ones), (mut other, others)) = (worker(&mut grid).await, worker(&mut grid).await);
    let sources = [
        grid.map(&mut one, 0, &part(0)).await,
        grid.map(&mut other, 1, &part(1)).await,
        grid.map(&mut one, 2, &part(2)).await,
    ];
    copy(&grid, &mut other, &sources[0]).await;
    // Nobody could dial this address.
    let nowhere = assay_protocol::Peer::open(other.key.id(), vec!["127.0.0.1:0".parse().unwrap()]);
    copy(&grid, &mut one, &Source { holders: vec![nowhere], ..sources[1].clone() }).await;

    one.tell(ToRunner::Forget(JobId(JOB.0 + 1)));
    // It outlasts the time that a stranger is given.
    sleep(assay_liveness::LEASE / 2 + Duration::from_secs(2)).await;
    assert_eq!((ones.connections_kept(), others.connections_kept()), (1, 1));
    copy(&grid, &mut other, &sources[2]).await;
    assert_eq!((ones.connections_kept(), others.connections_kept()), (1, 1));

    one.tell(ToRunner::Forget(JOB));
    eventually(|| ones.connections_kept() + others.connections_kept() == 0).await;
}

#[tokio::test]
async fn a_worker_keeps_its_first_connections_and_no_more_than_its_owner_allows() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut reader, _) = worker(&mut grid).await;
    reader.runner.set_kept_connections(2);
    let mut holders = Vec::new();
    for index in 0..3 {
        let (mut holder, endpoint) = worker(&mut grid).await;
        let source = grid.map(&mut holder, index, &part(index)).await;
        copy(&grid, &mut reader, &source).await;
        holders.push((holder, endpoint));
    }
    let kept = || holders.iter().map(|(_, endpoint)| endpoint.connections_kept());
    eventually(|| kept().eq([1, 1, 0])).await;
    reader.runner.set_kept_connections(0);
    eventually(|| kept().eq([0, 0, 0])).await;
}

#[tokio::test]
async fn two_workers_that_dial_each_other_at_once_end_with_one_connection() {
    let (mut grid, _notary) = Grid::start().await;
    for _ in 0..5 {
        let ((mut one, ones), (mut other, others)) = (worker(&mut grid).await, worker(&mut grid).await);
        let sources = [grid.map(&mut one, 0, &part(0)).await, grid.map(&mut other, 1, &part(1)).await];
        tokio::join!(copy(&grid, &mut other, &sources[0]), copy(&grid, &mut one, &sources[1]));
        eventually(|| (ones.connections_kept(), others.connections_kept()) == (1, 1)).await;
    }
}

#[tokio::test]
async fn a_holder_that_has_restarted_is_dialled_again() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut holder, mut reader) = (grid.worker().await, grid.worker().await);
    let sources = map_all(&grid, &mut holder).await;
    copy(&grid, &mut reader, &sources[0]).await;
    let holder = grid.restart(holder).await;
    copy(&grid, &mut reader, &Source { holders: vec![holder.peer()], ..sources[1].clone() }).await;
}

#[tokio::test]
async fn a_holder_that_we_have_dialled_is_served_only_on_its_own_capability() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut worker, key) = (grid.worker().await, new_key());
    let (source, holder) = (grid.map(&mut worker, 0, &part(0)).await, bind(&key).await);
    let elsewhere = Source { index: 1, ..grid.upload(1, &part(1)) };
    let (connection, _listener) = dialled_by(&grid, &worker, &elsewhere, &holder).await;

    let location = PieceLocation::Output { task: TaskId::new(0, source.index), piece: REDUCER.index };
    let wants = vec![WantedPiece::new(location, PieceRef::of(&toy::hand(&part(0), REDUCER.index)))];
    let ask = async |capability| {
        let (mut send, mut receive) = connection.open().await.unwrap();
        send.write_all(&[encode_frame(&capability), encode_frame(&wants)].concat()).await.unwrap();
        drop(send);
        receive.read_to_end(usize::MAX).await
    };
    assert_eq!(ask(grid.capability(&key, REDUCER, AttemptKind::Produce)).await.unwrap()[0], PIECE_FOLLOWS);
    let another_task = grid.capability(&key, TaskId::new(1, 4), AttemptKind::Produce);
    assert_eq!(ask(another_task).await.unwrap(), [PIECE_MISSING]);
    assert!(ask(grid.capability(&worker.key, REDUCER, AttemptKind::Produce)).await.is_err());
    timeout(HANG, connection.closed()).await.unwrap();
}

#[tokio::test]
async fn a_piece_is_asked_for_by_its_position_and_left_out_if_it_has_changed() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut holder, me) = (grid.worker().await, new_key());
    grid.map(&mut holder, 0, &part(0)).await;
    let location = PieceLocation::Output { task: MAPPER, piece: REDUCER.index };
    let [changed, held] =
        [1, 0].map(|index| WantedPiece::new(location, PieceRef::of(&toy::hand(&part(index), REDUCER.index))));
    assert!(encode_frame(&vec![held; 100]).len() < 100 * 12);

    let capability = grid.capability(&me, REDUCER, AttemptKind::Produce);
    let reply = query(&me, &holder.peer(), &capability, &[changed, held]).await.unwrap();
    assert_eq!(reply[..2], [PIECE_MISSING, PIECE_FOLLOWS]);
}
