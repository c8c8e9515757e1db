use std::sync::{
    Barrier,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use super::*;
use crate::Sink;

/// Runs 200 units, each of which puts up to six items of one byte. `step` is called before each.
fn consumed(
    (idle_cores, units_max): (usize, u32),
    backlog_bytes: usize,
    step: impl Fn(u32) -> Result<(), Fault> + Sync,
    mut consume: impl FnMut(u32) -> Result<(), Fault> + Send,
) -> Result<Vec<(u32, u32)>, Fault> {
    let (idle_cores, mut items) = (FixedCores::new(0, idle_cores, units_max).idle_cores(), Vec::new());
    let consume = |item: (u32, u32)| consume(item.0).map(|()| items.push(item));
    Sharing { idle_cores: idle_cores.as_deref(), backlog_bytes }.run(200, consume, |units| {
        while let Some(unit) = units.take() {
            (0..unit % 7).try_for_each(|item| step(unit).and_then(|()| units.put((unit, item), 1)))?;
            units.end()?;
        }
        Ok(())
    })?;
    Ok(items)
}

fn politely(_: u32) -> Result<(), Fault> {
    thread::yield_now();
    Ok(())
}

fn rejecting(bad: u32) -> impl Fn(u32) -> Result<(), Fault> {
    move |unit| if unit == bad { Err(Fault::Rejected("bad".into())) } else { politely(unit) }
}

#[test]
fn items_come_in_order_however_cores_come_and_go() {
    let all: Vec<_> = (0..200).flat_map(|unit| (0..unit % 7).map(move |item| (unit, item))).collect();
    for cores in [(0, 0), (1, u32::MAX), (7, u32::MAX), (3, 1), (3, 0)] {
        for backlog_bytes in [0, 10, usize::MAX] {
            assert_eq!(consumed(cores, backlog_bytes, politely, politely).unwrap(), all);
        }
    }
}

#[test]
fn every_idle_core_is_used() {
    let (idle_cores, all_at_once) = (FixedCores::new(0, 3, u32::MAX).idle_cores(), Barrier::new(4));
    let work = |units: &Units<()>| {
        units.take().expect("each thread has one unit");
        all_at_once.wait();
        Ok(())
    };
    Sharing { idle_cores: idle_cores.as_deref(), backlog_bytes: 0 }.run(4, Ok, work).unwrap();
}

#[test]
fn a_slow_consumer_holds_the_threads_back() {
    let waiting = AtomicUsize::new(0);
    let make = |_| {
        // Each of the four threads may have one item in hand, and the consumer another.
        assert!(waiting.fetch_add(1, SeqCst) <= 10 + 4 + 1);
        Ok(())
    };
    let consume = |unit| {
        thread::sleep(std::time::Duration::from_micros(50));
        waiting.fetch_sub(1, SeqCst);
        politely(unit)
    };
    consumed((3, u32::MAX), 10, make, consume).unwrap();
}

#[test]
fn the_first_fault_is_returned_whichever_thread_meets_it() {
    for bad in (1..200).filter(|unit| unit % 7 > 0).step_by(9) {
        let (made, taken) =
            (consumed((3, 5), 0, rejecting(bad), politely), consumed((3, 5), 0, politely, rejecting(bad)));
        assert!(matches!((made, taken), (Err(Fault::Rejected(_)), Err(Fault::Rejected(_)))));
    }
}

#[test]
fn a_panic_leaves_no_thread_waiting() {
    let panicking = |unit| if unit == 50 { panic!("on purpose") } else { politely(unit) };
    assert!(catch_unwind(|| consumed((3, 5), 0, panicking, politely)).is_err());
    assert!(catch_unwind(|| consumed((3, 5), 0, politely, panicking)).is_err());
}
