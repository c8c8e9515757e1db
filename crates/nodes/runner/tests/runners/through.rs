//! Pieces that pass through a notary.

use std::time::Duration;

use assay_https::{Client, Multiplexed, encode_frame};
use assay_protocol::{AttemptKind, FetchCapability, Reach, Source, ToRunner};
use assay_runner::transfer::THROUGH_PATH;

use super::{
    Grid, Node, REDUCER, TIME, collected,
    grid::{JOB, new_key},
    map_all,
};

async fn map_all_without_udp(grid: &Grid, holder: &mut Node) -> Vec<Source> {
    let mut sources = map_all(grid, holder).await;
    sources.iter_mut().for_each(|source| source.holders[0].reach = Reach::None);
    sources
}

#[tokio::test]
async fn a_reducer_reads_a_holder_without_udp_and_the_notary_keeps_nothing_but_a_count() {
    let (mut grid, mut notary) = Grid::start().await;
    let (mut holder, mut reducer) = (grid.worker().await, grid.worker().await);
    let sources = map_all_without_udp(&grid, &mut holder).await;
    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);
    let expected = collected([0, 1, 2]);
    reducer.expect_output(&expected).await;
    let mut sent_bytes = 0;
    while sent_bytes < expected.len() as u64 {
        let passed = notary.next_passed().await.into_iter().filter(|it| it.worker == holder.key.id());
        sent_bytes += passed.map(|it| it.sent_bytes).sum::<u64>();
    }
    grid.fail_over(&mut notary).await;
    assert!(notary.inventory.holding.is_empty());
}

#[tokio::test]
async fn a_holder_whose_address_leads_nowhere_is_asked_through_a_notary() {
    let (mut grid, _notary) = Grid::start().await;
    let (mut holder, mut reducer) = (grid.worker().await, grid.worker().await);
    let (mut sources, silent) =
        (map_all(&grid, &mut holder).await, std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    sources.iter_mut().for_each(|source| source.holders[0].addresses = vec![silent.local_addr().unwrap()]);
    grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);
    reducer.expect_output(&collected([0, 1, 2])).await;
}

#[tokio::test]
async fn nothing_passes_for_a_holder_or_a_reader_over_its_cap_until_another_leader_counts() {
    for is_the_holder in [true, false] {
        let (mut grid, mut notary) = Grid::start().await;
        let (mut holder, mut reducer) = (grid.worker().await, grid.worker().await);
        let worker = if is_the_holder { holder.key.id() } else { reducer.key.id() };
        notary.tell(ToRunner::StopPassing { job: JOB, worker });
        let sources = map_all_without_udp(&grid, &mut holder).await;
        grid.assign(&reducer, REDUCER, AttemptKind::Produce, &sources);
        assert!(tokio::time::timeout(Duration::from_secs(2), reducer.answer()).await.is_err());
        grid.fail_over(&mut notary).await;
        reducer.expect_output(&collected([0, 1, 2])).await;
    }
}

#[tokio::test]
async fn only_the_bearer_of_a_valid_capability_gets_a_stream_or_has_a_holder_summoned() {
    let (grid, notary) = Grid::start().await;
    let (me, absent) = (new_key(), new_key().id());
    let (client, peer) = (Client::new(&me, Default::default()), notary.peer());
    let genuine = grid.capability(&me, REDUCER, AttemptKind::Produce);
    let stream = client.open_stream_with(&peer, THROUGH_PATH, encode_frame(&genuine).into()).await;
    let stream = Multiplexed::over(stream.unwrap()).await.unwrap();

    let stolen = grid.capability(&new_key(), REDUCER, AttemptKind::Produce);
    let expired = grid.key.sign(FetchCapability { expires: TIME - 1, ..genuine.body.clone() });
    for capability in [me.sign(genuine.body), stolen, expired].map(|it| encode_frame(&it)) {
        assert!(client.open_stream_with(&peer, THROUGH_PATH, capability.clone().into()).await.is_err());
        let refusal = stream.ask([encode_frame(&absent), capability].concat().into()).await;
        assert!(matches!(refusal, Err(assay_https::Error::Refused { .. })));
    }
    assert!(grid.sessions.summoned_in_vain.lock().unwrap().is_empty());
}

#[tokio::test]
async fn an_older_reducer_is_served_first_whichever_way_it_comes() {
    for older_passes_through in [true, false] {
        let (mut grid, _notary) = Grid::start().await;
        let mut holder = grid.worker_with_upload(20_000).await;
        let (mut older, mut younger) = (grid.worker().await, grid.worker().await);
        let passing = map_all_without_udp(&grid, &mut holder).await;
        let direct: Vec<_> =
            passing.iter().map(|it| Source { holders: vec![holder.peer()], ..it.clone() }).collect();
        // It keeps the uplink busy until both the others have queued.
        let mut first = grid.worker().await;
        let attempt = grid.assign(&first, REDUCER, AttemptKind::Produce, &direct);
        first.expect_missing(attempt, &[1, 2]).await;
        let [of_older, of_younger] =
            if older_passes_through { [&passing, &direct] } else { [&direct, &passing] };
        grid.assign(&older, REDUCER, AttemptKind::Produce, of_older);
        grid.assign(&younger, REDUCER, AttemptKind::Produce, of_younger);
        tokio::select! {
            _ = older.answer() => {}
            _ = younger.answer() => panic!("the younger went first"),
        }
    }
}
