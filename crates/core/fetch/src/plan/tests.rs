//! A reader among scripted holders, in virtual time.

use proptest::{collection::vec, prelude::*};

use super::*;
use crate::params::{ACKNOWLEDGEMENT_TIMEOUT, ORDINARY_UPLINK, PATIENCE};

const STEP: Duration = Duration::from_millis(100);
const MB: u64 = 1_000_000;
/// Holders from this id on are notaries.
const NOTARY: u32 = 10_000;
/// Those from this id on have no copy of their own.
const PROXY: u32 = 20_000;

/// What a holder does with each request.
#[derive(Clone, Copy, Debug)]
enum Conduct {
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

const PROMPT: Conduct = Conduct::Serves { wait: 0, rate: 2 * ORDINARY_UPLINK };
const BUSY: Conduct = Conduct::Serves { wait: 6000, rate: ORDINARY_UPLINK };
const DRIPS: Conduct = Conduct::Serves { wait: 0, rate: 140 };

struct Transfer {
    pieces: VecDeque<u32>,
    steps: u32,
    bytes: u64,
}

struct World {
    plan: Plan<u32>,
    now: Duration,
    piece_bytes: u64,
    downlink: Option<u64>,
    conduct: BTreeMap<u32, Conduct>,
    transfers: BTreeMap<u32, Transfer>,
    requests: Vec<(u32, Vec<u32>)>,
    sent_bytes: u64,
}

impl World {
    fn new(pieces: u32, piece_bytes: u64, conduct: impl IntoIterator<Item = (u32, Conduct)>) -> Self {
        Self {
            plan: Plan::new(pieces, 7),
            now: Duration::ZERO,
            piece_bytes,
            downlink: None,
            conduct: conduct.into_iter().collect(),
            transfers: BTreeMap::new(),
            requests: Vec::new(),
            sent_bytes: 0,
        }
    }

    /// In order of preference.
    fn list(&mut self, piece: u32, holders: &[u32]) {
        let holder = |(rank, &id)| Holder { id, rank, is_notary: id >= NOTARY, is_proxy: id >= PROXY };
        let holders = (0..).zip(holders).map(holder);
        self.plan.list(self.now, piece, self.piece_bytes, holders);
    }

    fn obey(&mut self) {
        let transfers = self.transfers.values().filter(|transfer| transfer.bytes > 0).count();
        let downlink = Downlink { bytes_per_second: self.downlink, transfers };
        while let Some(action) = self.plan.poll(self.now, downlink) {
            match action {
                Action::Request { holder, pieces } => {
                    self.requests.push((holder, pieces.clone()));
                    let transfer = Transfer { pieces: pieces.into(), steps: 0, bytes: 0 };
                    assert!(self.transfers.insert(holder, transfer).is_none(), "two requests to one holder");
                }
                Action::Close(holder) | Action::TimedOut(holder) => drop(self.transfers.remove(&holder)),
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
        self.obey();
        self.now += STEP;
        for holder in self.transfers.keys().copied().collect::<Vec<_>>() {
            self.serve(holder);
        }
    }

    fn serve(&mut self, holder: u32) {
        let Some(transfer) = self.transfers.get_mut(&holder) else { return };
        transfer.steps += 1;
        let left = self.piece_bytes - transfer.bytes;
        let mut bytes = match self.conduct.get(&holder).copied().unwrap_or(PROMPT) {
            Conduct::Silent => return,
            Conduct::Serves { wait, .. } if transfer.steps <= wait => {
                return self.plan.queued(self.now, holder);
            }
            Conduct::Serves { rate, .. } => rate / 10,
            Conduct::HangsUp if left > 1 => (ORDINARY_UPLINK / 10).min(left - 1),
            Conduct::SlowsDown => left / 80,
            Conduct::Refuses | Conduct::HangsUp => {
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
        self.obey();
        self.plan.is_complete()
    }

    fn asked(&self) -> Vec<u32> {
        self.requests.iter().map(|&(holder, _)| holder).collect()
    }
}

#[test]
fn pieces_are_batched_by_their_preferred_holder_up_to_a_size() {
    let mut world = World::new(5, MB, []);
    (0..4).for_each(|piece| world.list(piece, &[1, NOTARY]));
    world.list(4, &[NOTARY, 1]);
    assert!(world.completes_within(10));
    world.requests.sort();
    assert_eq!(world.requests, [(1, vec![0, 1, 2]), (1, vec![3]), (NOTARY, vec![4])]);
}

#[test]
fn readers_start_at_different_holders() {
    let first_asked = |seed| {
        let mut world = World { plan: Plan::new(100, seed), ..World::new(100, MB, []) };
        (0..100).for_each(|piece| world.list(piece, &[piece]));
        world.obey();
        world.asked()[0]
    };
    assert!((0..20).map(first_asked).collect::<BTreeSet<_>>().len() > 12);
}

#[test]
fn a_sole_holder_is_asked_once_however_long_its_queue_and_however_slow_its_line() {
    let mut world = World::new(2, MB / 10, [(1, BUSY), (2, DRIPS)]);
    world.list(0, &[1]);
    world.list(1, &[2]);
    assert!(!world.completes_within(500));
    assert_eq!(world.plan.partial().collect::<Vec<_>>(), [(1, 30_000, MB / 10)]);
    assert!(world.completes_within(300));
    assert_eq!((world.requests.len(), world.plan.next_wake()), (2, None));
}

#[test]
fn a_piece_that_waits_at_two_busy_holders_is_sent_once() {
    let sooner = Conduct::Serves { wait: 5980, rate: ORDINARY_UPLINK };
    let mut world = World::new(1, MB, [(1, BUSY), (2, sooner)]);
    world.list(0, &[1, 2]);
    assert!(world.completes_within(605));
    assert_eq!((world.asked(), world.sent_bytes), (vec![1, 2], MB));
}

#[test]
fn a_fresh_copy_is_used_at_once_and_the_rest_of_the_old_request_is_kept() {
    for conduct in [BUSY, DRIPS, Conduct::Silent] {
        let mut world = World::new(2, MB, [(1, conduct)]);
        (0..2).for_each(|piece| world.list(piece, &[1]));
        assert!(!world.completes_within(205));
        world.list(0, &[1, 2]);
        assert!(!world.completes_within(3) && world.plan.is_here(0), "{conduct:?}");
        world.conduct.remove(&1);
        assert!(world.completes_within(20));
    }
}

#[test]
fn a_slow_transfer_is_not_raced_when_the_readers_own_downlink_explains_it() {
    for (downlink, requests) in [(Some(200_000), 10), (None, 20)] {
        let slow = (0..10).map(|holder| (holder, Conduct::Serves { wait: 0, rate: 20_000 }));
        let mut world = World { downlink, ..World::new(10, MB, slow) };
        (0..10).for_each(|piece| world.list(piece, &[piece, 100 + piece]));
        assert!(world.completes_within(51));
        assert_eq!(world.requests.len(), requests);
    }
}

#[test]
fn a_piece_waits_at_two_notaries_at_most_and_dead_ones_do_not_count() {
    let notaries: Vec<_> = (NOTARY..NOTARY + 8).collect();
    let conduct = notaries.iter().map(|&id| (id, if id == NOTARY { Conduct::Silent } else { BUSY }));
    let mut world = World::new(1, MB, conduct);
    world.list(0, &notaries);
    assert!(world.completes_within(610));
    assert_eq!(world.asked(), notaries[..3]);
}

/// On 3 TB, 2,000 mappers each hedged their parts at all of 64 notaries, who then had no time to send anything.
#[test]
fn notaries_that_are_too_busy_to_answer_are_not_all_asked_at_once() {
    let notaries: Vec<_> = (NOTARY..NOTARY + 64).collect();
    let mut world = World::new(24, 8 * MB, notaries.iter().map(|&id| (id, Conduct::Silent)));
    for piece in 0..24 {
        let mut order = notaries.clone();
        order.rotate_left(2 * piece as usize);
        world.list(piece, &order);
    }
    assert!(!world.completes_within(9));
    assert!(world.requests.len() <= 4, "{} requests", world.requests.len());
    world.conduct.clear();
    assert!(world.completes_within(200));
}

#[test]
fn a_notary_without_a_copy_is_not_asked_while_those_with_one_are_only_busy() {
    let queues = Conduct::Serves { wait: 50, rate: 8 * MB };
    let mut world = World::new(6, 8 * MB, [(NOTARY, queues), (NOTARY + 1, queues)]);
    (0..6).for_each(|piece| world.list(piece, &[NOTARY, NOTARY + 1, PROXY]));
    assert!(world.completes_within(60));
    assert!(!world.asked().contains(&PROXY));
}

#[test]
fn a_slow_notary_is_raced_at_another_only_once_it_has_stopped() {
    let mut world = World::new(1, MB, [(NOTARY, DRIPS)]);
    world.list(0, &[NOTARY, NOTARY + 1]);
    assert!(!world.completes_within(8));
    world.conduct.insert(NOTARY, Conduct::Silent);
    assert!(world.completes_within(7));
}

#[test]
fn dials_are_paced_and_waiting_requests_do_not_use_up_the_slots() {
    let mut world = World::new(2000, MB, (0..2000).map(|holder| (holder, Conduct::Silent)));
    (0..2000).for_each(|piece| world.list(piece, &[piece]));
    world.completes_within(2);
    assert_eq!(world.requests.len(), 3 * ACTIVE_REQUESTS_MAX);

    world.conduct.values_mut().for_each(|conduct| *conduct = BUSY);
    world.completes_within(5);
    assert_eq!(world.requests.len(), OPEN_REQUESTS_MAX);
    let piece = world.asked()[0];
    world.list(piece, &[piece, 5000]);
    world.completes_within(3);
    assert!(world.plan.is_here(piece), "a hedge waits for no slot");
}

#[test]
fn a_failing_holder_is_retried_ever_more_rarely_however_often_it_is_listed_anew() {
    for conduct in [Conduct::Refuses, Conduct::Silent] {
        let mut world = World::new(1, MB, [(1, conduct)]);
        for _ in 0..100 {
            world.list(0, &[1]);
            world.completes_within(1);
        }
        assert!((6..30).contains(&world.requests.len()), "{conduct:?}: {}", world.requests.len());
        world.conduct.clear();
        assert!(world.completes_within((ACKNOWLEDGEMENT_TIMEOUT + BACKOFF_MAX + PATIENCE).as_secs()));
    }
}

/// There are so many that the first has waited out its back-off before the last has refused.
#[test]
fn a_holder_that_has_not_failed_is_asked_before_any_that_has() {
    let mut world = World::new(1, MB, (0..200).map(|holder| (holder, Conduct::Refuses)));
    world.list(0, &(0..=200).collect::<Vec<_>>());
    assert!(world.completes_within(23));
}

#[test]
fn holders_that_take_turns_to_be_listed_get_one_try_each() {
    let mut world = World::new(1, MB, (0..3).map(|holder| (holder, BUSY)));
    for turn in 0..6 {
        world.list(0, &[turn % 3, (turn + 1) % 3, 9]);
        world.completes_within(1);
    }
    assert!(world.plan.is_complete(), "{:?}", world.asked());
}

#[test]
fn a_holder_that_is_always_nearly_done_is_raced() {
    let mut world = World::new(1, MB, [(1, Conduct::SlowsDown)]);
    world.list(0, &[1, 2]);
    assert!(world.completes_within(30));
}

#[test]
fn a_request_is_closed_when_its_holder_is_unlisted_or_its_piece_replaced() {
    let mut world = World::new(2, MB, [(1, BUSY), (2, DRIPS)]);
    world.list(0, &[1]);
    world.list(1, &[2]);
    world.completes_within(5);
    world.list(0, &[]);
    world.plan.forget(world.now, 1);
    world.obey();
    assert!(world.transfers.is_empty() && world.plan.next_wake().is_none());
    assert!(!world.plan.arrived(world.now, 2, 1));
}

fn any_conduct() -> impl Strategy<Value = Conduct> {
    prop_oneof![
        (0..100u32, 10..300_000u64).prop_map(|(wait, rate)| Conduct::Serves { wait, rate }),
        prop::sample::select(vec![
            BUSY,
            DRIPS,
            Conduct::Silent,
            Conduct::Refuses,
            Conduct::HangsUp,
            Conduct::SlowsDown
        ]),
    ]
}

proptest! {
    /// The honest holder is the least preferred, and has a queue. The others do as they like, and come and go.
    #[test]
    fn no_holders_can_keep_a_reader_from_an_honest_one(
        hostile in vec(any_conduct(), 1..4),
        listed in vec(0..8u32, 1..6),
        seconds_listed in 1..20u64,
        pieces in 1..4u32,
        wait in 0..100u32,
    ) {
        let honest = (9, Conduct::Serves { wait, rate: ORDINARY_UPLINK });
        let mut world = World::new(pieces, MB, (0..).zip(hostile.iter().copied()).chain([honest]));
        // Each hostile holder may waste four times what an ordinary transfer takes, once.
        let ordinary = 1 + u64::from(pieces) * MB / ORDINARY_UPLINK;
        let deadline = (hostile.len() as u64 * 5 + 1) * ordinary + u64::from(wait) / 10 + 2 + seconds_listed;
        for mask in listed.iter().cycle().take((deadline / seconds_listed) as usize) {
            let holders: Vec<_> = (0..hostile.len() as u32).filter(|id| mask >> id & 1 == 1).chain([9]).collect();
            (0..pieces).for_each(|piece| world.list(piece, &holders));
            world.completes_within(seconds_listed);
        }
        prop_assert!(world.plan.is_complete(), "{:?}", world.asked());
    }

    #[test]
    fn whatever_went_before_a_fetch_completes_once_its_holders_behave(
        conduct in vec(any_conduct(), 5),
        events in vec((0..6u32, vec(0..5u32, 0..4), 0..4u8, 0..30u32), 0..40),
    ) {
        let mut world = World::new(6, MB / 4, (0..).zip(conduct));
        for (piece, holders, kind, steps) in events {
            match kind {
                0 => world.plan.forget(world.now, piece),
                1 if steps == 0 => world.plan.have(world.now, piece),
                _ => world.list(piece, &holders),
            }
            (0..steps).for_each(|_| world.step());
        }
        world.conduct.clear();
        for piece in 0..6 {
            if world.plan.pieces[piece as usize].listings.is_empty() {
                world.list(piece, &[piece % 5]);
            }
        }
        prop_assert!(world.completes_within(20));
        prop_assert!(world.transfers.is_empty() && world.plan.backlog.is_empty());
    }
}
