//! The governor on a modelled line: a queue that drops at its tail, in steps of a millisecond.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use assay_governor::{Governor, PROBE_PERIOD, Probe, QueueGauge, Rounds, Sample};

const MBIT: f64 = 125_000.0;
/// The rest between rounds among 25,000 workers, which is the hardest case.
const REST: Duration = Duration::from_millis(2500);
const PACKET_BYTES: f64 = 1250.0;

#[derive(Clone)]
struct Line {
    bytes_per_second: f64,
    buffer_ms: f64,
    round_trip_ms: u64,
    /// Each probe is late by up to this much in each direction, as on Wi-Fi. One in twenty is ten times as late.
    jitter_ms: f64,
    /// The share of the line that the worker has a use for, from the 10th second to the 20th.
    demand: f64,
    /// The second at which it has a use for all of the line again, if not the 20th.
    demand_until: u64,
    /// What the owner sends from the 20th second to the 40th.
    owner: Owner,
    /// How many of the three servers still answer after the 15th second.
    servers_left: usize,
    /// How long each server's answers wait on the way to it, and on the way back, apart from this line's queue.
    elsewhere_ms: [[f64; 2]; 3],
    governor: fn() -> Governor,
    seed: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    Idle,
    /// At a steady number of bytes a second.
    VideoCall(f64),
    /// By TCP, which sends more and more until it loses a packet.
    Upload,
}

/// One millisecond.
struct Moment {
    queue_ms: f64,
    sent_bytes: f64,
    lost_bytes: f64,
    has_probed: bool,
}

impl Line {
    /// A home's uplink, with 200 ms of buffer and 80 ms to the servers.
    fn of(mbit: f64, seed: u64) -> Self {
        let (buffer_ms, round_trip_ms, elsewhere_ms) = (200.0, 80, [[0.0; 2]; 3]);
        Self {
            bytes_per_second: mbit * MBIT,
            buffer_ms,
            round_trip_ms,
            jitter_ms: 3.0,
            demand: f64::INFINITY,
            demand_until: 20,
            owner: Owner::Idle,
            servers_left: 3,
            elsewhere_ms,
            governor: Governor::default,
            seed,
        }
    }

    fn random(&mut self) -> f64 {
        self.seed = self.seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.seed >> 11) as f64 / (1u64 << 53) as f64
    }

    fn jitter(&mut self) -> f64 {
        self.jitter_ms * self.random() * if self.random() < 0.05 { 10.0 } else { 1.0 }
    }

    /// A worker that always has more to send, once each server has answered a probe. The servers' clocks run a ten-thousandth fast.
    fn run(mut self, seconds: u64) -> Record {
        let (mut governor, mut gauges) = ((self.governor)(), <[QueueGauge; 3]>::default());
        let (mut answers, mut moments) =
            (BTreeMap::<(u64, u64), (usize, Probe, u64, u64)>::new(), Vec::new());
        let (per_ms, mut queued, mut credit, mut total, mut window) =
            (self.bytes_per_second / 1000.0, 0.0f64, 0.0, 0.0, 0.0f64);
        let ms = |ms: f64| Duration::from_secs_f64(ms / 1000.0);
        let mut rounds = Rounds::default();
        for now in 0..1000 * seconds {
            while let Some(answer) = answers.first_entry().filter(|answer| answer.key().0 <= now) {
                let (server, probe, bytes, bytes_per_second) = answer.remove();
                governor.observe(Sample {
                    turn: server,
                    at: probe.sent_at,
                    bytes,
                    bytes_per_second,
                    queue: gauges[server].measure(probe).up,
                });
            }
            let turn = match (now / PROBE_PERIOD.as_millis() as u64, now % PROBE_PERIOD.as_millis() as u64) {
                (first @ 0..3, 0) => Some(first as usize),
                (_, 0) => rounds.turn(ms(now as f64), REST, [(&governor, total as u64); 2]),
                _ => None,
            };
            let answering = turn.filter(|&server| now < 15_000 || server < self.servers_left);
            if let Some(server) = answering.filter(|_| self.random() > 0.01) {
                let [up, down] = self.elsewhere_ms[server].map(|wait| {
                    self.round_trip_ms as f64 / 2.0 + self.jitter() + if now > 1000 { wait } else { 0.0 }
                });
                let (sent_at, up) = (ms(now as f64), up + queued / per_ms);
                let probe = Probe {
                    sent_at,
                    answered_at: ms(5e6 + 1.0001 * (now as f64 + up)),
                    round_trip: ms(up + down),
                };
                answers.insert(
                    (now + (up + down) as u64, now),
                    (server, probe, total as u64, governor.bytes_per_second()),
                );
            }

            // The rate limiter lets bursts of 10 ms through, or one packet.
            let rate = governor.bytes_per_second() as f64;
            let is_wanting = (10..self.demand_until).contains(&(now / 1000));
            let demand = if is_wanting { self.demand * per_ms } else { f64::INFINITY };
            credit += if now < 300 { 0.0 } else { (rate / 1000.0).min(demand) };
            let sent_bytes =
                if credit >= (rate * 0.01).max(PACKET_BYTES) { std::mem::take(&mut credit) } else { 0.0 };
            let round_trip_ms = self.round_trip_ms as f64 + queued / per_ms;
            let owners = match self.owner {
                _ if !(20_000..40_000).contains(&now) => 0.0,
                Owner::Idle => 0.0,
                Owner::VideoCall(rate) => rate / 1000.0,
                Owner::Upload => {
                    window = window.max(10.0 * PACKET_BYTES) + PACKET_BYTES / round_trip_ms;
                    window / round_trip_ms
                }
            };
            let offered = queued + sent_bytes + owners;
            let lost_bytes = (offered - self.buffer_ms * per_ms).max(0.0);
            window *= if lost_bytes > 0.0 { 0.7 } else { 1.0 };
            (queued, total) = ((offered - lost_bytes - per_ms).max(0.0), total + sent_bytes);
            moments.push(Moment {
                queue_ms: queued / per_ms,
                sent_bytes,
                lost_bytes,
                has_probed: turn.is_some(),
            });
        }
        Record { moments, bytes_per_second: self.bytes_per_second }
    }
}

struct Record {
    moments: Vec<Moment>,
    bytes_per_second: f64,
}

#[derive(Debug)]
struct Summary {
    /// The share of the line that carried the worker's bytes.
    used: f64,
    lost: f64,
    delay_p95_ms: f64,
    probes_per_second: f64,
}

impl Record {
    #[track_caller]
    fn assert(&self, seconds: Range<usize>, is_good: impl Fn(&Summary) -> bool) {
        let moments = &self.moments[1000 * seconds.start..1000 * seconds.end];
        let sum = |of: fn(&Moment) -> f64| moments.iter().map(of).sum::<f64>();
        let (sent, lost) = (sum(|it| it.sent_bytes), sum(|it| it.lost_bytes));
        let mut delays: Vec<_> = moments.iter().map(|it| it.queue_ms).collect();
        delays.sort_by(f64::total_cmp);
        let used = (sent - lost) / self.bytes_per_second / seconds.len() as f64;
        let probes_per_second = sum(|it| it.has_probed.into()) / seconds.len() as f64;
        let delay_p95_ms = delays[delays.len() * 95 / 100];
        let summary = Summary { used, lost: lost / sent, delay_p95_ms, probes_per_second };
        assert!(is_good(&summary), "seconds {seconds:?}: {summary:.3?}");
    }
}

fn is_a_good_guest(it: &Summary) -> bool {
    it.used > 0.85 && it.lost < 0.01 && it.delay_p95_ms <= 60.0
}

const SEEDS: Range<u64> = 0..20;

#[test]
fn any_line_is_found_within_seconds_and_used_without_a_long_queue() {
    for (mbit, found_by) in [(0.5, 3), (1.0, 3), (2.0, 3), (5.0, 3), (20.0, 4), (100.0, 5), (1000.0, 6)] {
        for seed in SEEDS {
            let record = Line::of(mbit, seed).run(60);
            record.assert(found_by..found_by + 3, |it| it.used > 0.8);
            record.assert(found_by..60, is_a_good_guest);
            record.assert(0..60, |it| it.lost < 0.01);
        }
    }
}

#[test]
fn a_rate_that_was_not_used_is_not_raised_beyond_the_line() {
    for seed in SEEDS {
        let record = Line { demand: 0.7, ..Line::of(20.0, seed) }.run(30);
        record.assert(15..20, |it| it.used > 0.65);
        record.assert(20..30, |it| it.used > 0.85 && it.lost < 0.01);
    }
}

#[test]
fn a_worker_that_trickles_probes_seldom_and_keeps_its_rate() {
    for seed in SEEDS {
        let record =
            Line { demand: 0.01, demand_until: 300, jitter_ms: 5.0, ..Line::of(20.0, seed) }.run(320);
        record.assert(12..300, |it| it.probes_per_second < 1.5);
        record.assert(300..303, |it| it.used > 0.5 && it.probes_per_second > 9.0);
        record.assert(303..320, is_a_good_guest);
        // It has rested while its owner began, and then has much to send.
        let record =
            Line { demand: 0.01, demand_until: 30, owner: Owner::Upload, ..Line::of(2.0, seed) }.run(60);
        record.assert(32..40, |it| it.used < 0.1);
        record.assert(45..60, is_a_good_guest);
    }
}

#[test]
fn the_queue_does_not_creep_up_over_an_hour() {
    Line::of(2.0, 0).run(3600).assert(3500..3600, is_a_good_guest);
}

#[test]
fn distant_servers_and_a_jittery_line_cost_little() {
    for seed in SEEDS {
        Line { round_trip_ms: 300, ..Line::of(2.0, seed) }
            .run(60)
            .assert(5..60, |it| it.used > 0.85 && it.delay_p95_ms < 120.0);
        Line { jitter_ms: 15.0, ..Line::of(20.0, seed) }.run(60).assert(5..60, is_a_good_guest);
    }
}

#[test]
fn neither_one_busy_server_nor_a_full_downlink_is_taken_for_the_owner() {
    for elsewhere_ms in [[[150.0, 0.0], [0.0; 2], [0.0; 2]], [[0.0, 150.0]; 3]] {
        for seed in SEEDS {
            Line { elsewhere_ms, ..Line::of(2.0, seed) }
                .run(60)
                .assert(5..60, |it| it.used > 0.7 && it.delay_p95_ms < 100.0);
        }
    }
}

#[test]
fn the_owners_upload_gets_the_line_within_seconds_and_gives_it_back() {
    for seed in SEEDS {
        let record = Line { owner: Owner::Upload, ..Line::of(2.0, seed) }.run(60);
        record.assert(23..40, |it| it.used < 0.1);
        record.assert(45..60, |it| it.used > 0.85);
    }
}

#[test]
fn the_owner_gets_the_line_while_only_one_server_answers() {
    for seed in SEEDS {
        let record = Line { owner: Owner::Upload, servers_left: 1, ..Line::of(2.0, seed) }.run(80);
        record.assert(25..40, |it| it.used < 0.1);
        record.assert(60..80, |it| it.used > 0.7);
    }
}

#[test]
fn one_busy_server_of_two_is_not_taken_for_the_owner() {
    for seed in SEEDS {
        let two = Line { servers_left: 2, ..Line::of(2.0, seed) };
        let record = Line { elsewhere_ms: [[150.0, 0.0], [0.0; 2], [0.0; 2]], ..two.clone() }.run(60);
        record.assert(20..60, |it| it.used > 0.7 && it.delay_p95_ms < 100.0);
        Line { owner: Owner::Upload, ..two }.run(60).assert(25..40, |it| it.used < 0.1);
    }
}

#[test]
fn a_video_call_keeps_a_short_queue_and_the_worker_has_the_rest() {
    for seed in SEEDS {
        let record = Line { owner: Owner::VideoCall(1.2 * MBIT), ..Line::of(2.0, seed) }.run(60);
        record.assert(23..40, |it| it.used > 0.3 && it.lost == 0.0 && it.delay_p95_ms < 100.0);
        record.assert(45..60, |it| it.used > 0.85);
    }
}

#[test]
fn a_rate_that_was_cut_while_there_was_nothing_to_send_comes_back_unused() {
    let (mut governor, mut bytes, mut probes) = (Governor::default(), 0, 0..);
    let mut probe = |count, is_sending: bool, queue_ms| {
        for number in probes.by_ref().take(count) {
            let bytes_per_second = governor.bytes_per_second();
            bytes += if is_sending { bytes_per_second / 10 } else { 0 };
            let (at, queue) = (PROBE_PERIOD * number, Duration::from_millis(queue_ms));
            governor.observe(Sample { turn: number as usize % 3, at, bytes, bytes_per_second, queue });
        }
        governor.bytes_per_second()
    };
    probe(8, true, 0);
    let found = probe(3, false, 0);
    assert_eq!(probe(2, false, 100), found, "two late probes are a hiccup");
    assert!(probe(10, false, 100) < found / 20);
    assert!((found / 3..found).contains(&probe(50, false, 0)));
}

/// The model's queue is now that of the downlink. The worker keeps a higher least rate there, which is 5% of this line.
#[test]
fn the_owners_download_or_film_gets_the_downlink_within_seconds_and_gives_it_back() {
    for seed in SEEDS {
        let run = |owner| Line { owner, governor: Governor::for_downlink, ..Line::of(10.0, seed) }.run(60);
        let (download, film) = (run(Owner::Upload), run(Owner::VideoCall(6.0 * MBIT)));
        download.assert(25..40, |it| (0.04..0.2).contains(&it.used));
        film.assert(23..40, |it| it.used > 0.3 && it.lost == 0.0 && it.delay_p95_ms < 100.0);
        [download, film].iter().for_each(|record| record.assert(45..60, is_a_good_guest));
    }
}
