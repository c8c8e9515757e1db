//! A reducer of many mappers must not drown its own uplink in dials and requests.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use assay_commitment::{PieceRef, PieceTable};
use assay_fetch::params::ACKNOWLEDGEMENT_TIMEOUT;
use assay_limits::{LinkDirection, RateLimiter, WireBytes};
use assay_protocol::{Assignment, AttemptKind, DIAL_BYTES, Peer, ToRunner};
use assay_runner::{Peers, transfer::BATCH_MAX};
use tokio::{
    net::UdpSocket,
    time::{Instant, sleep, timeout},
};

use super::{
    grid::{HANG, bind, eventually, new_key},
    mute::Mute,
    *,
};

const HOLDERS: usize = 30;

/// Outputs of tiny pieces, each with a holder of its own. All of those are at one socket, which never answers.
async fn silent_sources(count: usize) -> (Vec<Source>, UdpSocket) {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let source = |index: u32| {
        let table = PieceTable(vec![PieceRef::of(&index.to_le_bytes()); toy::REDUCERS as usize]);
        let holders = vec![Peer::open(new_key().id(), vec![socket.local_addr().unwrap()])];
        Source { index, root: table.root(), table: Some(table), holders }
    };
    ((0..count as u32).map(source).collect(), socket)
}

fn reduce(grid: &Grid, worker: &Node, sources: &[Source]) {
    let mut pipeline = toy::pipeline();
    let wide = Arc::make_mut(&mut pipeline);
    (wide.parts, wide.stages[0].tasks) = (sources.len() as u32, sources.len() as u32);
    let assignment =
        Box::new(Assignment { pipeline, ..grid.assignment(REDUCER, AttemptKind::Produce, sources) });
    let capability = Box::new(grid.key.sign(assignment.capability(worker.key.id(), TIME)));
    worker.tell(ToRunner::Assign { assignment, capability });
}

/// Otherwise a holder would be dialled once for each query that names one of its outputs.
#[tokio::test]
async fn no_holder_is_dialled_until_a_long_list_of_names_is_known_whole() {
    let (mut grid, _notary) = Grid::start().await;
    let (worker, (mut sources, holders)) = (grid.worker().await, silent_sources(BATCH_MAX + 1).await);
    let tables = &grid.notary_service.tables;
    tables.lock().unwrap().extend(sources.iter_mut().map(|it| (it.root, it.table.take().unwrap().into())));
    // It is asked about last.
    let (root, table) = tables.lock().unwrap().remove_entry(&sources[0].root).unwrap();

    reduce(&grid, &worker, &sources);
    assert!(timeout(Duration::from_secs(2), holders.recv(&mut [0; 2000])).await.is_err(), "it has dialled");
    tables.lock().unwrap().insert(root, table);
    timeout(HANG, holders.recv(&mut [0; 2000])).await.expect("it never dialled").unwrap();
}

/// The test takes turns at the limiter, as the pieces that a worker serves do.
#[tokio::test]
async fn all_dials_together_have_one_turn_at_the_uplink() {
    let (mut grid, _notary) = Grid::start().await;
    let (key, up) = (new_key(), RateLimiter::new(Some(100_000)));
    let worker = grid.worker_as(key.clone(), Arc::new(Peers::new(bind(&key).await)), &up).await;
    let (sources, _holders) = silent_sources(HOLDERS).await;

    reduce(&grid, &worker, &sources);
    let (began, mut others_bytes, mut most_between_turns) = (Instant::now(), 0, 0);
    while others_bytes < HOLDERS as u64 * DIAL_BYTES {
        assert!(began.elapsed() < HANG, "it dialled too few");
        let before = up.bytes();
        up.take(1000).await;
        let between_turns = up.bytes() - before - 1000;
        (others_bytes, most_between_turns) =
            (others_bytes + between_turns, most_between_turns.max(between_turns));
    }
    // All the requests together are as long as a few dials.
    assert!(most_between_turns < 6 * DIAL_BYTES, "{most_between_turns}");
}

/// A request's timeout runs from its opening. If all waited at the limiter, each would time out just as it was sent.
#[tokio::test]
async fn requests_are_opened_one_at_a_time_only_while_the_uplink_is_in_debt() {
    for debt_bytes in [0, 1 << 30] {
        let (mut grid, _notary) = Grid::start().await;
        let (key, wire) = (new_key(), Arc::<WireBytes>::default());
        let up = RateLimiter::metered(Some(250_000), wire.clone(), LinkDirection::Up);
        let role = Arc::new(Mute::new(Peer::open(key.id(), Vec::new())));
        let (worker, opened) = (grid.worker_as(key, role.clone(), &up).await, || role.opened.load(Relaxed));
        let (sources, _holders) = silent_sources(HOLDERS).await;

        // Nothing passes the limiter while this is held.
        let (blocked, began) = (up.socket_queue().lock().await, Instant::now());
        wire.add(debt_bytes, 0);
        reduce(&grid, &worker, &sources);
        eventually(|| opened() > 0).await;
        sleep(Duration::from_secs(1)).await;
        let one_at_a_time = 1 + began.elapsed().div_duration_f64(ACKNOWLEDGEMENT_TIMEOUT) as usize;
        assert_eq!(opened() <= one_at_a_time, debt_bytes > 0, "{} were opened", opened());
        drop(blocked);
        eventually(|| opened() >= HOLDERS).await;
    }
}
