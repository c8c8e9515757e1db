use std::collections::HashSet;

use assay_commit::{PieceRef, Root};
use assay_protocol::Source;

use super::*;
use crate::{Input, peer::Place};

const NOTARY: u8 = 255;
const PATIENCE: Duration = Duration::from_secs(7);

type TestPlan = Plan<fn(NodeId) -> Rank>;

fn id(holder: u8) -> NodeId {
    NodeId::from_bytes([holder; 32])
}

fn list(plan: &mut TestPlan, place: usize, bytes: u64, holders: &[u8]) {
    let holders = holders.iter().map(|&holder| Peer { id: id(holder), addresses: Vec::new() }).collect();
    let name = PieceRef { bytes, ..PieceRef::of(&place.to_le_bytes()) };
    let lead = Source { index: 0, root: Root::REJECTED, table: None, holders }.into();
    plan.need(place, Want { place: Place::Input(Input::Part), name }, lead);
}

/// A plan for one piece of this size from each list of holders.
fn plan(bytes: u64, pieces: &[&[u8]]) -> TestPlan {
    let mut plan: TestPlan =
        Plan::new(pieces.len(), |who| if who == id(NOTARY) { Rank::Notary } else { Rank::Worker });
    pieces.iter().enumerate().for_each(|(place, holders)| list(&mut plan, place, bytes, holders));
    plan
}

fn orders(plan: &mut TestPlan, now: Instant) -> Vec<(NodeId, usize)> {
    let mut orders: Vec<_> =
        std::iter::from_fn(|| plan.order(now)).map(|order| (order.holder.id, order.wants.len())).collect();
    orders.sort();
    orders
}

#[test]
fn pieces_are_batched_by_holder_and_notaries_are_asked_last() {
    let mut plan = plan(DIAL_BYTES, &[&[NOTARY, 1], &[1], &[2, NOTARY], &[NOTARY], &[]]);
    assert_eq!(orders(&mut plan, Instant::now()), [(id(1), 2), (id(2), 1), (id(NOTARY), 1)]);
}

#[test]
fn what_is_not_worth_a_dial_is_asked_of_a_notary_that_has_it() {
    let mut plan = plan(1000, &[&[NOTARY, 1], &[1], &[2, NOTARY]]);
    assert_eq!(orders(&mut plan, Instant::now()), [(id(1), 1), (id(NOTARY), 2)]);
}

#[test]
fn a_large_output_is_shared_among_its_workers_and_the_rest_waits_for_them() {
    let mut plan = plan(BATCH_BYTES, &[&[1, 2, NOTARY][..]; 5]);
    assert_eq!(orders(&mut plan, Instant::now()), [(id(1), 1), (id(2), 1)]);
}

#[test]
fn only_tiny_pieces_are_asked_for_in_passing_and_only_of_their_best_holder() {
    let (mut plan, now) = (plan(TINY_BYTES, &[&[1], &[1, NOTARY], &[2]]), Instant::now());
    list(&mut plan, 2, TINY_BYTES + 1, &[2]);
    let mut asked = |holder| plan.order_in_passing(id(holder), now).map(|order| order.wants.len());
    assert_eq!([2, 1, NOTARY, 1].map(&mut asked), [None, Some(1), Some(1), None]);
}

#[test]
fn attempts_start_at_different_holders() {
    let first = |_| plan(1000, &[&[1], &[2], &[3, 4]]).order(Instant::now()).unwrap().holder.id;
    assert_eq!((0..500).map(first).collect::<HashSet<_>>().len(), 4);
}

#[test]
fn a_holder_that_is_no_longer_listed_is_abandoned_at_once() {
    let (mut plan, now) = (plan(1000, &[&[1]]), Instant::now());
    plan.order(now);
    list(&mut plan, 0, 1000, &[1, 2]);
    assert!(plan.needless().is_empty() && !plan.has_order(now));
    list(&mut plan, 0, 1000, &[2]);
    assert_eq!((plan.needless(), orders(&mut plan, now)), (vec![id(1)], vec![(id(2), 1)]));
}

#[test]
fn a_complaint_waits_until_every_holder_has_failed_for_long_and_is_rare() {
    let (mut plan, start) = (plan(1000, &[&[1, NOTARY], &[]]), Instant::now());
    let (mut complaints, mut requests) = (Vec::new(), 0);
    for now in (0..200).map(|tenths| start + Duration::from_millis(100 * tenths)) {
        if let Some(order) = plan.order(now) {
            requests += 1;
            plan.end(order.holder.id, now);
        }
        complaints.extend(plan.complaint(now, PATIENCE).map(|holders| ((now - start).as_secs(), holders)));
    }
    assert_eq!(complaints, [7, 14].map(|second| (second, vec![id(1), id(NOTARY)])));
    assert!(requests <= 20, "{requests} requests in 20 s");
}

#[test]
fn a_slow_sole_holder_is_left_in_peace_but_not_for_ever() {
    let (mut plan, start) = (plan(10_000_000, &[&[1]]), Instant::now());
    let order = plan.order(start).unwrap();
    let complained = (1..).map(|second| start + Duration::from_secs(second)).find(|&now| {
        order.progress.add(500, now);
        plan.complaint(now, PATIENCE).is_some()
    });
    assert_eq!(complained, Some(start + CRAWL_MAX));
}

#[test]
fn only_a_lagging_transfer_is_hedged_and_the_loser_is_dropped() {
    let (mut plan, start) = (plan(10_000_000, &[&[1, NOTARY]]), Instant::now());
    let (order, later) = (plan.order(start).unwrap(), start + HEDGE_AFTER);
    order.progress.add(750_000, later);
    assert!(plan.hedge(later).is_none());

    let silent = later + HEDGE_AFTER;
    assert_eq!(plan.hedge(silent).unwrap().holder.id, id(NOTARY));
    assert!(plan.hedge(silent + HEDGE_AFTER).is_none());
    plan.release(0);
    plan.end(id(NOTARY), silent);
    assert_eq!(plan.needless(), [id(1)]);
}

#[test]
fn a_worker_that_has_not_begun_on_a_few_bytes_is_hedged_sooner() {
    let is_hedged = |bytes, sent| {
        let (mut plan, start) = (plan(bytes, &[&[1, 2]]), Instant::now());
        plan.order(start).unwrap().progress.add(sent, start);
        plan.hedge(start + HEDGE_SMALL_AFTER).is_some()
    };
    assert!(is_hedged(DIAL_BYTES, 0) && !is_hedged(DIAL_BYTES, 1) && !is_hedged(DIAL_BYTES + 1, 0));
}

#[test]
fn many_crawling_holders_are_each_tried_and_then_complained_of() {
    let holders: Vec<_> = (0..12).map(|piece| [0, 1, 2].map(|copy| 3 * piece + copy)).collect();
    let pieces: Vec<_> = holders.iter().map(|holders| &holders[..]).collect();
    let (mut plan, start) = (plan(10_000_000, &pieces), Instant::now());
    let mut crawling: Vec<_> = std::iter::from_fn(|| plan.order(start)).collect();
    let complained = (1..1000).map(|second| start + Duration::from_secs(second)).find(|&now| {
        crawling.extend(std::iter::from_fn(|| plan.hedge(now)));
        crawling.iter().for_each(|order| order.progress.add(500, now));
        plan.complaint(now, PATIENCE).is_some()
    });
    assert_eq!((crawling.len(), complained), (36, Some(start + 3 * CRAWL_MAX)));
}

#[test]
fn a_holder_that_fails_is_complained_of_however_often_it_moves() {
    let (mut plan, start) = (plan(1000, &[&[1]]), Instant::now());
    let complaints = (0..10u16).filter_map(|second| {
        let now = start + Duration::from_secs(second.into());
        let want = plan.order(now).expect("a holder that has moved is tried at once").wants[0];
        plan.end(id(1), now);
        let holders = vec![Peer { id: id(1), addresses: vec![([127, 0, 0, 1], second).into()] }];
        plan.need(0, want, Source { index: 0, root: Root::REJECTED, table: None, holders }.into());
        plan.complaint(now, PATIENCE)
    });
    assert_eq!(complaints.collect::<Vec<_>>(), [[id(1)]]);
}

/// The first complaint in an hour about a piece whose holders send a little and hang up, each once in `span` seconds
/// and never together. `listed` says who they are at each second.
fn complaint_of(span: u64, listed: impl Fn(u64) -> Vec<u8>) -> Option<Vec<NodeId>> {
    let (mut plan, start) = (plan(10_000_000, &[&listed(0)]), Instant::now());
    let mut transfers = HashMap::new();
    (0..3600).find_map(|second| {
        let now = start + Duration::from_secs(second);
        list(&mut plan, 0, 10_000_000, &listed(second));
        let hangs_up = (second % (span / 2) == 0).then(|| id((second / (span / 2) % 2) as u8));
        plan.needless().into_iter().chain(hangs_up).for_each(|holder| plan.end(holder, now));
        while let Some(order) = plan.order(now).or_else(|| plan.hedge(now)) {
            transfers.insert(order.holder.id, order.progress);
        }
        transfers.values().for_each(|progress| progress.add(500, now));
        plan.complaint(now, PATIENCE)
    })
}

/// At every moment one of them is sending, and has not been at it for long enough to be crawling.
#[test]
fn holders_that_take_turns_to_fail_are_complained_of() {
    assert!(complaint_of(100, |_| vec![0, 1]).is_some());
}

/// A holder that is listed anew starts afresh, and five can take turns at four places in the list.
#[test]
fn holders_that_take_turns_to_be_listed_are_complained_of() {
    let all_but_one =
        |second: u64| (2..7).filter(|&holder| u64::from(holder) != 2 + second / 20 % 5).collect();
    assert!(complaint_of(100, all_but_one).is_some());
}

proptest::proptest! {
    /// Each holder sends at a steady rate, and hangs up after some seconds or some thousandths of the piece. The rates
    /// lie about those at which a transfer fails and at which it crawls.
    #[test]
    fn a_piece_that_comes_by_the_drop_arrives_or_is_complained_of_in_bounded_time(
        habits in proptest::collection::vec(
            (proptest::prop_oneof![128..1000u64, 15_000..25_000u64], 1..1000u64, 900..1100u64),
            1..=4,
        ),
    ) {
        const BYTES: u64 = 10_000_000;
        let holders: Vec<_> = (0..habits.len() as u8).collect();
        let (mut plan, start) = (plan(BYTES, &[&holders]), Instant::now());
        let mut transfers = Vec::new();
        let one_try = BYTES / HEDGE_RATE as u64 + CRAWL_MAX.as_secs();
        let is_over = (0..3 * one_try * habits.len() as u64).any(|second| {
            let now = start + Duration::from_secs(second);
            let started = std::iter::from_fn(|| plan.order(now).or_else(|| plan.hedge(now)));
            transfers.extend(started.map(|order| (order, second)));
            let mut has_arrived = false;
            transfers.retain(|(Order { holder, progress, .. }, since)| {
                let (rate, seconds, thousandths) = habits[usize::from(holder.id.as_bytes()[0])];
                progress.add(rate, now);
                let hangs_up = second - since >= seconds || progress.get().0 >= BYTES / 1000 * thousandths;
                has_arrived |= !hangs_up && progress.get().0 >= BYTES;
                hangs_up.then(|| plan.end(holder.id, now)).is_none()
            });
            has_arrived || plan.complaint(now, PATIENCE).is_some()
        });
        proptest::prop_assert!(is_over);
    }
}
