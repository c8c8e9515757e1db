use std::{cell::Cell, future::pending};

use assay_commitment::SecretKey;
use futures::{FutureExt, future::join_all};
use tokio::time::sleep;

use super::*;

const PLACES: usize = 12;
const QUANTUM_BYTES: usize = 25_000;

fn places() -> Places {
    Places::new(RateLimiter::new(Some((PLACES - SPARE_PLACES) as u64 * PLACE_BYTES_PER_SECOND)))
}

/// Older attempts have lower numbers.
fn download(job: u64, reader: u8, attempt: u64) -> Download {
    let reader = SecretKey::from_bytes([reader; 32]).id();
    Download { job: JobId(job), reader, class: ReaderClass::Ordinary, attempt }
}

/// Sends this many quanta to a reader that takes this many bytes a second, and counts those that are under way.
async fn send(places: &Places, download: Download, quanta: usize, rate: u64, sending: &Cell<usize>) {
    let mut place = places.place_for(download);
    for _ in 0..quanta {
        place.take().await;
        sending.set(sending.get() + 1);
        place.during(QUANTUM_BYTES, sleep(Duration::from_secs_f64(QUANTUM_BYTES as f64 / rate as f64))).await;
        sending.set(sending.get() - 1);
    }
}

/// Claims a place for each, and says how many have one at once.
fn claim(places: &Places, downloads: impl IntoIterator<Item = Download>) -> (Vec<Place<'_>>, usize) {
    let (mut claims, mut held) = (Vec::new(), 0);
    for mut place in downloads.into_iter().map(|it| places.place_for(it)) {
        held += usize::from(place.take().now_or_never().is_some());
        claims.push(place);
    }
    (claims, held)
}

#[tokio::test(start_paused = true)]
async fn a_crowd_fills_the_places_and_no_more_and_the_oldest_go_first() {
    let (places, sending, start) = (places(), Cell::new(0), Instant::now());
    let crowd = (0..10 * PLACES as u8).map(async |at| {
        send(&places, download(1, at, 1000 - u64::from(at)), 10, PLACE_BYTES_PER_SECOND, &sending).await;
        assert!(sending.get() < PLACES);
        start.elapsed().as_secs()
    });
    let seconds = join_all(crowd).await;
    assert_eq!((seconds[0], seconds[PLACES], seconds[10 * PLACES - 1]), (1, 10, 2));
}

#[tokio::test(start_paused = true)]
async fn older_attempts_that_ask_again_and_again_and_never_read_keep_only_half_of_the_places() {
    let (places, sending) = (places(), Cell::new(0));
    let idlers = join_all((0..100).map(async |at| {
        loop {
            let mut place = places.place_for(download(1, at, at.into()));
            place.take().await;
            _ = timeout(FIRST_PATIENCE * 3 / 2, place.during(0, pending::<()>())).await;
        }
    }));
    let honest = async {
        sleep(Duration::from_secs(60)).await;
        let (start, rate) = (Instant::now(), PLACE_BYTES_PER_SECOND);
        join_all((100..160).map(|at| send(&places, download(1, at, at.into()), 10, rate, &sending))).await;
        start.elapsed()
    };
    tokio::select! {
        _ = idlers => unreachable!(),
        took = honest => assert!(took <= Duration::from_secs(60 / (PLACES as u64 / 2)) + 2 * FIRST_PATIENCE, "{took:?}"),
        () = sleep(Duration::from_secs(600)) => panic!("the idlers keep the others out"),
    }
}

#[tokio::test(start_paused = true)]
async fn slow_readers_are_not_starved_by_an_endless_crowd_and_a_few_are_never_paused() {
    for (slow_readers, seconds_max) in [(3, 51), (24, 250)] {
        let (places, sending) = (places(), Cell::new(0));
        let slow =
            join_all((0..slow_readers).map(|at| send(&places, download(1, at, 1), 50, 25_000, &sending)));
        let crowd = join_all((100..200).map(async |at| {
            loop {
                send(&places, download(1, at, 2), 10, PLACE_BYTES_PER_SECOND, &sending).await;
            }
        }));
        tokio::select! {
            biased;
            ended = timeout(Duration::from_secs(seconds_max), slow) => drop(ended.unwrap()),
            _ = crowd => unreachable!(),
        }
    }
}

#[test]
fn one_reader_takes_half_of_the_places_and_another_job_has_one_at_once_and_the_next_that_is_free() {
    let places = places();
    let (_greedy, held) = claim(&places, (0..100).map(|attempt| download(1, 0, attempt)));
    assert_eq!(held, PLACES / 2);
    let (mut large, held) = claim(&places, (1..100).map(|at| download(1, at, 100)));
    assert_eq!(held, PLACES / 2);
    let (_small, held) = claim(&places, [download(2, 200, 200), download(2, 201, 201)]);
    assert_eq!(held, 1);
    large.drain(..2);
    assert_eq!(places.state().held_by_job[&JobId(2)], 2);
}

#[test]
fn those_that_wait_are_bounded_and_leave_room_for_other_readers_and_jobs() {
    let places = places();
    let mut claims = Vec::new();
    let mut ask_until_refused = |next: &dyn Fn(usize) -> Download| {
        let welcome =
            (0..WAITING_MAX).map(next).take_while(|&it| places.prospect(it) != Prospect::MustComeBack);
        claims.push(claim(&places, welcome).0);
        places.state().waiting.len()
    };
    assert_eq!(ask_until_refused(&|_| download(1, 0, 0)), WAITING_MAX / 4);
    let of_many = |at: usize| {
        let key = std::array::from_fn(|byte| (at >> (8 * (byte % 2))) as u8 ^ byte as u8);
        Download { reader: SecretKey::from_bytes(key).id(), ..download(1, 0, 1) }
    };
    assert_eq!(ask_until_refused(&of_many), WAITING_MAX / 2);
    let _small = claim(&places, [download(2, 1, 2)]);
    assert_eq!(places.prospect(download(2, 2, 3)), Prospect::Waits);
}

#[test]
fn the_places_follow_the_links_rate() {
    let places = places();
    let _crowd = claim(&places, (0..100).map(|at| download(1, at, 1)));
    places.limiter.set_bytes_per_second(Some(50 * PLACE_BYTES_PER_SECOND));
    assert_eq!(places.state().held.len(), 50 + SPARE_PLACES);
}
