//! A reader among scripted holders, in virtual time.

use assay_liveness::BACKOFF_MAX;
use proptest::{collection::vec, prelude::*};

use super::*;
use crate::params::{ACKNOWLEDGEMENT_TIMEOUT, HEDGE_DELAY, ORDINARY_UPLINK};

const STEP: Duration = Duration::from_millis(100);
const MB: u64 = 1_000_000;
/// Holders from this id on are notaries.
const NOTARY: u32 = 10_000;
/// Those from this id on have no copy of their own.
const PROXY: u32 = 20_000;

/// What a holder does with each request.
#[derive(Clone, Copy, Debug)]
enum Behaviour {
    /// Queues it for this many steps, and then sends this many bytes a second.
    Serves {
        wait: u32,
        rate: u64,
    },
    Silent,
    Refuses,
    /// Sends at a good rate, and hangs up just before the end of the first piece.
    HangsUp,
    /// Sends just fast enough to be always a few seconds from the end.
    SlowsDown,
}

const PROMPT: Behaviour = Behaviour::Serves { wait: 0, rate: 2 * ORDINARY_UPLINK };
const BUSY: Behaviour = Behaviour::Serves { wait: 6000, rate: ORDINARY_UPLINK };
const VERY_SLOW: Behaviour = Behaviour::Serves { wait: 0, rate: 140 };

struct Transfer {
    pieces: VecDeque<u32>,
    steps: u32,
    bytes: u64,
}

struct Harness {
    plan: FetchPlan<u32>,
    now: Duration,
    piece_bytes: u64,
    downlink: Option<u64>,
    behaviour: BTreeMap<u32, Behaviour>,
    transfers: BTreeMap<u32, Transfer>,
    requests: Vec<(u32, Vec<u32>)>,
    sent_bytes: u64,
}

impl Harness {
    fn new(pieces: u32, piece_bytes: u64, behaviour: impl IntoIterator<Item = (u32, Behaviour)>) -> Self {
        Self {
            plan: FetchPlan::new(pieces, 7),
            now: Duration::ZERO,
            piece_bytes,
            downlink: None,
            behaviour: behaviour.into_iter().collect(),
            transfers: BTreeMap::new(),
            requests: Vec::new(),
            sent_bytes: 0,
        }
    }

    /// In order of preference.
    fn list(&mut self, piece: u32, holders: &[u32]) {
        let holder = |(rank, &id)| ListedHolder { id, rank, is_notary: id >= NOTARY, is_proxy: id >= PROXY };
        let holders = (0..).zip(holders).map(holder);
        self.plan.list(self.now, piece, self.piece_bytes, holders);
    }

    fn run_actions(&mut self) {
        let transfers = self.transfers.values().filter(|transfer| transfer.bytes > 0).count();
        let downlink = DownlinkLoad { bytes_per_second: self.downlink, transfers };
        while let Some(action) = self.plan.poll(self.now, downlink) {
            match action {
                FetchAction::Request { holder, pieces } => {
                    self.requests.push((holder, pieces.clone()));
                    let transfer = Transfer { pieces: pieces.into(), steps: 0, bytes: 0 };
                    assert!(self.transfers.insert(holder, transfer).is_none(), "two requests to one holder");
                }
                FetchAction::Close(holder) | FetchAction::TimedOut(holder) => {
                    drop(self.transfers.remove(&holder))
                }
            }
        }
        assert!(self.plan.next_wake().is_none_or(|wake| wake > self.now));
        assert!(self.transfers.keys().eq(self.plan.requests.keys()));
        assert_eq!(
            self.plan.active_requests,
            self.plan.requests.values().filter(|it| it.is_active()).count()
        );
    }

    fn step(&mut self) {
        self.run_actions();
        self.now += STEP;
        for holder in self.transfers.keys().copied().collect::<Vec<_>>() {
            self.serve(holder);
        }
    }

    fn serve(&mut self, holder: u32) {
        let Some(transfer) = self.transfers.get_mut(&holder) else { return };
        transfer.steps += 1;
        let left = self.piece_bytes - transfer.bytes;
        let mut bytes = match self.behaviour.get(&holder).copied().unwrap_or(PROMPT) {
            Behaviour::Silent => return,
            Behaviour::Serves { wait, .. } if transfer.steps <= wait => {
                if transfer.steps == 1 {
                    self.plan.queued(self.now, holder);
                }
                return;
            }
            Behaviour::Serves { rate, .. } => rate / 10,
            Behaviour::HangsUp if left > 1 => (ORDINARY_UPLINK / 10).min(left - 1),
            Behaviour::SlowsDown => left / 80,
            Behaviour::Refuses | Behaviour::HangsUp => {
                self.transfers.remove(&holder);
                return self.plan.failed(self.now, holder);
            }
        };
        while let Some(&piece) = transfer.pieces.front().filter(|_| bytes > 0) {
            let sent = bytes.min(self.piece_bytes - transfer.bytes);
            (bytes, transfer.bytes, self.sent_bytes) =
                (bytes - sent, transfer.bytes + sent, self.sent_bytes + sent);
            self.plan.receiving(self.now, holder, piece, transfer.bytes);
            if transfer.bytes == self.piece_bytes {
                self.plan.arrived(self.now, holder, piece);
                transfer.bytes = 0;
                transfer.pieces.pop_front();
            }
        }
    }

    /// Runs until the fetch is complete, and returns whether it was in time.
    fn completes_within(&mut self, seconds: u64) -> bool {
        let deadline = self.now + Duration::from_secs(seconds);
        while !self.plan.is_complete() && self.now < deadline {
            self.step();
        }
        self.run_actions();
        self.plan.is_complete()
    }

    fn asked(&self) -> Vec<u32> {
        self.requests.iter().map(|&(holder, _)| holder).collect()
    }
}

#[test]
fn pieces_are_batched_by_their_preferred_holder_up_to_a_size() {
    let mut harness = Harness::new(5, MB, []);
    (0..4).for_each(|piece| harness.list(piece, &[1, NOTARY]));
    harness.list(4, &[NOTARY, 1]);
    assert!(harness.completes_within(10));
    harness.requests.sort();
    assert_eq!(harness.requests, [(1, vec![0, 1, 2]), (1, vec![3]), (NOTARY, vec![4])]);
}

#[test]
fn readers_start_at_different_holders() {
    let first_asked = |seed| {
        let mut harness = Harness { plan: FetchPlan::new(100, seed), ..Harness::new(100, MB, []) };
        (0..100).for_each(|piece| harness.list(piece, &[piece]));
        harness.run_actions();
        harness.asked()[0]
    };
    assert!((0..20).map(first_asked).collect::<BTreeSet<_>>().len() > 12);
}

#[test]
fn a_sole_holder_is_asked_once_however_long_its_queue_and_however_slow_its_line() {
    let mut harness = Harness::new(2, MB / 10, [(1, BUSY), (2, VERY_SLOW)]);
    harness.list(0, &[1]);
    harness.list(1, &[2]);
    assert!(!harness.completes_within(500));
    assert_eq!(harness.plan.partial().collect::<Vec<_>>(), [(1, 30_000, MB / 10)]);
    assert!(harness.completes_within(300));
    assert_eq!((harness.requests.len(), harness.plan.next_wake()), (2, None));
}

#[test]
fn a_piece_that_waits_at_two_busy_holders_is_sent_once() {
    let sooner = Behaviour::Serves { wait: 5980, rate: ORDINARY_UPLINK };
    let mut harness = Harness::new(1, MB, [(1, BUSY), (2, sooner)]);
    harness.list(0, &[1, 2]);
    assert!(harness.completes_within(605));
    assert_eq!((harness.asked(), harness.sent_bytes), (vec![1, 2], MB));
}

#[test]
fn a_fresh_copy_is_used_at_once_and_the_rest_of_the_old_request_is_kept() {
    for behaviour in [BUSY, VERY_SLOW, Behaviour::Silent] {
        let mut harness = Harness::new(2, MB, [(1, behaviour)]);
        (0..2).for_each(|piece| harness.list(piece, &[1]));
        assert!(!harness.completes_within(205));
        harness.list(0, &[1, 2]);
        assert!(!harness.completes_within(3) && harness.plan.is_here(0), "{behaviour:?}");
        harness.behaviour.remove(&1);
        assert!(harness.completes_within(20));
    }
}

#[test]
fn a_slow_transfer_is_not_hedged_when_the_readers_own_downlink_explains_it() {
    for (downlink, requests) in [(Some(200_000), 10), (None, 20)] {
        let slow = (0..10).map(|holder| (holder, Behaviour::Serves { wait: 0, rate: 20_000 }));
        let mut harness = Harness { downlink, ..Harness::new(10, MB, slow) };
        (0..10).for_each(|piece| harness.list(piece, &[piece, 100 + piece]));
        assert!(harness.completes_within(51));
        assert_eq!(harness.requests.len(), requests);
    }
}

#[test]
fn a_piece_waits_at_two_notaries_at_most_and_dead_ones_do_not_count() {
    let notaries: Vec<_> = (NOTARY..NOTARY + 8).collect();
    let behaviour = notaries.iter().map(|&id| (id, if id == NOTARY { Behaviour::Silent } else { BUSY }));
    let mut harness = Harness::new(1, MB, behaviour);
    harness.list(0, &notaries);
    assert!(harness.completes_within(610));
    assert_eq!(harness.asked(), notaries[..3]);
}

/// On 3 TB, 2,000 mappers each hedged their parts at all of 64 notaries, who then had no time to send anything.
#[test]
fn notaries_that_are_too_busy_to_answer_are_not_all_asked_at_once() {
    let notaries: Vec<_> = (NOTARY..NOTARY + 64).collect();
    let mut harness = Harness::new(24, 8 * MB, notaries.iter().map(|&id| (id, Behaviour::Silent)));
    for piece in 0..24 {
        let mut order = notaries.clone();
        order.rotate_left(2 * piece as usize);
        harness.list(piece, &order);
    }
    assert!(!harness.completes_within(9));
    assert!(harness.requests.len() <= 4, "{} requests", harness.requests.len());
    harness.behaviour.clear();
    assert!(harness.completes_within(200));
}

#[test]
fn a_notary_without_a_copy_is_not_asked_while_those_with_one_are_only_busy() {
    let queues = Behaviour::Serves { wait: 50, rate: 8 * MB };
    let mut harness = Harness::new(6, 8 * MB, [(NOTARY, queues), (NOTARY + 1, queues)]);
    (0..6).for_each(|piece| harness.list(piece, &[NOTARY, NOTARY + 1, PROXY]));
    assert!(harness.completes_within(60));
    assert!(!harness.asked().contains(&PROXY));
}

#[test]
fn a_slow_notary_is_hedged_at_another_only_once_it_has_stopped() {
    let mut harness = Harness::new(1, MB, [(NOTARY, VERY_SLOW)]);
    harness.list(0, &[NOTARY, NOTARY + 1]);
    assert!(!harness.completes_within(8));
    harness.behaviour.insert(NOTARY, Behaviour::Silent);
    assert!(harness.completes_within(7));
}

#[test]
fn a_fetch_that_nobody_waits_for_asks_a_notary_only_once_its_workers_have_failed_or_had_their_time() {
    let brief = Behaviour::Serves { wait: 50, rate: ORDINARY_UPLINK };
    for (worker, asked, seconds) in
        [(brief, 1, 10), (BUSY, 2, 16), (VERY_SLOW, 2, 16), (Behaviour::Refuses, 2, 3)]
    {
        let mut harness = Harness::new(1, MB, [(1, worker)]);
        harness.plan.spare_notaries();
        harness.list(0, &[1, NOTARY]);
        assert!(harness.completes_within(seconds), "{worker:?}");
        assert_eq!(harness.asked(), [1, NOTARY][..asked], "{worker:?}");
    }
}

#[test]
fn dials_are_paced_and_waiting_requests_do_not_use_up_the_slots() {
    let mut harness = Harness::new(2000, MB, (0..2000).map(|holder| (holder, Behaviour::Silent)));
    (0..2000).for_each(|piece| harness.list(piece, &[piece]));
    harness.completes_within(2);
    assert_eq!(harness.requests.len(), 3 * ACTIVE_REQUESTS_MAX);

    harness.behaviour.values_mut().for_each(|behaviour| *behaviour = BUSY);
    harness.completes_within(5);
    assert_eq!(harness.requests.len(), OPEN_REQUESTS_MAX);
    let piece = harness.asked()[0];
    harness.list(piece, &[piece, 5000]);
    harness.completes_within(3);
    assert!(harness.plan.is_here(piece), "a hedge waits for no slot");
}

#[test]
fn a_failing_holder_is_retried_ever_more_rarely_however_often_it_is_listed_anew() {
    for behaviour in [Behaviour::Refuses, Behaviour::Silent] {
        let mut harness = Harness::new(1, MB, [(1, behaviour)]);
        for _ in 0..100 {
            harness.list(0, &[1]);
            harness.completes_within(1);
        }
        assert!((6..30).contains(&harness.requests.len()), "{behaviour:?}: {}", harness.requests.len());
        harness.behaviour.clear();
        assert!(harness.completes_within((ACKNOWLEDGEMENT_TIMEOUT + BACKOFF_MAX + HEDGE_DELAY).as_secs()));
    }
}

/// There are so many that the first has waited out its back-off before the last has refused.
#[test]
fn a_holder_that_has_not_failed_is_asked_before_any_that_has() {
    let mut harness = Harness::new(1, MB, (0..200).map(|holder| (holder, Behaviour::Refuses)));
    harness.list(0, &(0..=200).collect::<Vec<_>>());
    assert!(harness.completes_within(23));
}

#[test]
fn holders_that_take_turns_to_be_listed_get_one_try_each() {
    let mut harness = Harness::new(1, MB, (0..3).map(|holder| (holder, BUSY)));
    for turn in 0..6 {
        harness.list(0, &[turn % 3, (turn + 1) % 3, 9]);
        harness.completes_within(1);
    }
    assert!(harness.plan.is_complete(), "{:?}", harness.asked());
}

#[test]
fn a_holder_that_is_always_nearly_done_is_hedged() {
    let mut harness = Harness::new(1, MB, [(1, Behaviour::SlowsDown)]);
    harness.list(0, &[1, 2]);
    assert!(harness.completes_within(30));
}

#[test]
fn a_request_is_closed_when_its_holder_is_unlisted_or_its_piece_replaced() {
    let mut harness = Harness::new(2, MB, [(1, BUSY), (2, VERY_SLOW)]);
    harness.list(0, &[1]);
    harness.list(1, &[2]);
    harness.completes_within(5);
    harness.list(0, &[]);
    harness.plan.forget(harness.now, 1);
    harness.run_actions();
    assert!(harness.transfers.is_empty() && harness.plan.next_wake().is_none());
    assert!(!harness.plan.arrived(harness.now, 2, 1));
}

fn any_behaviour() -> impl Strategy<Value = Behaviour> {
    prop_oneof![
        (0..100u32, 10..300_000u64).prop_map(|(wait, rate)| Behaviour::Serves { wait, rate }),
        prop::sample::select(vec![
            BUSY,
            VERY_SLOW,
            Behaviour::Silent,
            Behaviour::Refuses,
            Behaviour::HangsUp,
            Behaviour::SlowsDown
        ]),
    ]
}

proptest! {
    /// The honest holder is the least preferred, and has a queue. The others do as they like, and come and go.
    #[test]
    fn no_holders_can_keep_a_reader_from_an_honest_one(
        hostile in vec(any_behaviour(), 1..4),
        listed in vec(0..8u32, 1..6),
        seconds_listed in 1..20u64,
        pieces in 1..4u32,
        wait in 0..100u32,
    ) {
        let honest = (9, Behaviour::Serves { wait, rate: ORDINARY_UPLINK });
        let mut harness = Harness::new(pieces, MB, (0..).zip(hostile.iter().copied()).chain([honest]));
        // Each hostile holder may waste four times what an ordinary transfer takes, once.
        let ordinary = 1 + u64::from(pieces) * MB / ORDINARY_UPLINK;
        let deadline = (hostile.len() as u64 * 5 + 1) * ordinary + u64::from(wait) / 10 + 2 + seconds_listed;
        for mask in listed.iter().cycle().take((deadline / seconds_listed) as usize) {
            let holders: Vec<_> = (0..hostile.len() as u32).filter(|id| mask >> id & 1 == 1).chain([9]).collect();
            (0..pieces).for_each(|piece| harness.list(piece, &holders));
            harness.completes_within(seconds_listed);
        }
        prop_assert!(harness.plan.is_complete(), "{:?}", harness.asked());
    }

    #[test]
    fn whatever_went_before_a_fetch_completes_once_its_holders_behave(
        behaviour in vec(any_behaviour(), 5),
        events in vec((0..6u32, vec(0..5u32, 0..4), 0..4u8, 0..30u32), 0..40),
    ) {
        let mut harness = Harness::new(6, MB / 4, (0..).zip(behaviour));
        for (piece, holders, kind, steps) in events {
            match kind {
                0 => harness.plan.forget(harness.now, piece),
                1 if steps == 0 => harness.plan.have(harness.now, piece),
                _ => harness.list(piece, &holders),
            }
            (0..steps).for_each(|_| harness.step());
        }
        harness.behaviour.clear();
        for piece in 0..6 {
            if harness.plan.pieces[piece as usize].candidates.is_empty() {
                harness.list(piece, &[piece % 5]);
            }
        }
        prop_assert!(harness.completes_within(20));
        prop_assert!(harness.transfers.is_empty() && harness.plan.backlog.is_empty());
    }
}
