//! What this notary knows of another: whether it answers, and what it has missed.
//!
//! A notary is *silent* while it refuses pings, as a dead process or one with a hung disk does, and while the
//! [`FailureDetector`] suspects it. Silence only sends new work to others. After ten minutes of it the notary is
//! *written off*, and the others copy its share.
//!
//! A notary is pinged only while there is a reason: it is [watched](crate::watch), it is slow to answer a request, it has something
//! to be told, or it has not answered or returned the last ping. So the pings follow the work and the faults, and not the grid's size.

mod pings;

use std::{
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_liveness::{FailureDetector, HEARTBEATS_MISSED_MAX, Liveness};
use futures::FutureExt;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{
    health::ShareState,
    params::{PING_EVERY, SUSPECT_AFTER, WRITE_OFF_AFTER},
    wire::PingKind,
};

/// A notary that answers this many of our pings, and sends none, cannot connect to us. A pause or a full link holds up both.
pub(crate) const ONE_WAY_AFTER_PINGS: u32 = 2 * HEARTBEATS_MISSED_MAX;

pub(crate) struct Presence {
    started: Instant,
    detector: Mutex<FailureDetector>,
    refuses_pings: AtomicBool,
    /// When its last ping came here.
    pinged_us_at: Mutex<Instant>,
    /// How many of ours it has answered since.
    pings_unreturned: AtomicU32,
    has_answered: AtomicBool,
    /// Whether it last said that it has given way to notaries that cannot connect to it.
    pub is_undialled: AtomicBool,
    is_written_off_by_another: AtomicBool,
    silent_since: watch::Sender<Option<Instant>>,
    /// Whether it has withdrawn on our complaint that it [lags](crate::laggards).
    is_slow: watch::Sender<bool>,
    /// When it last complained that we lag, unless it has taken that back.
    pub complained_at: Mutex<Option<Instant>>,
    /// How long its disk takes to sync, if it answered the last ping.
    disk_delay: Mutex<Option<Duration>>,
    /// What it last said of its share.
    share: Mutex<ShareState>,
    /// How many writes of ours it has missed, and not been told of yet.
    missed_writes: AtomicU64,
    restarts: AtomicU64,
    /// Whether there is news that calls for one more ping.
    is_in_doubt: AtomicBool,
    /// Whether it waits for a ping of ours, to know that we can connect to it.
    is_owed_a_ping: AtomicBool,
    /// Ends a rest from pinging.
    has_reason: Notify,
    /// Brings the next ping forward.
    ping_now: Notify,
}

impl Presence {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            detector: Mutex::new(FailureDetector::new(Duration::ZERO, PING_EVERY)),
            refuses_pings: AtomicBool::new(false),
            pinged_us_at: Mutex::new(Instant::now()),
            pings_unreturned: AtomicU32::new(0),
            has_answered: AtomicBool::new(false),
            is_undialled: AtomicBool::new(false),
            is_written_off_by_another: AtomicBool::new(false),
            silent_since: watch::Sender::new(None),
            is_slow: watch::Sender::new(false),
            complained_at: Mutex::default(),
            disk_delay: Mutex::default(),
            share: Mutex::default(),
            // This process may have crashed before it could report a missed write, so one is assumed.
            missed_writes: AtomicU64::new(1),
            restarts: AtomicU64::new(0),
            is_in_doubt: AtomicBool::new(false),
            is_owed_a_ping: AtomicBool::new(false),
            has_reason: Notify::new(),
            ping_now: Notify::new(),
        }
    }

    /// Notes a sign of life. Data counts as well as answers to pings, since a full link delays those.
    pub fn heard(&self) {
        self.has_answered.store(true, Relaxed);
        self.detector.lock().unwrap().heard(self.started.elapsed());
    }

    /// Whether it has been heard since this process started.
    pub fn has_answered(&self) -> bool {
        self.has_answered.load(Relaxed)
    }

    pub fn pinged_us(&self) {
        *self.pinged_us_at.lock().unwrap() = Instant::now();
        self.pings_unreturned.store(0, Relaxed);
    }

    /// Has it pinged at least once more.
    pub fn doubt(&self) {
        self.is_in_doubt.store(true, Relaxed);
        self.has_reason.notify_one();
    }

    pub fn owe_a_ping(&self) {
        self.is_owed_a_ping.store(true, Relaxed);
        self.has_reason.notify_one();
    }

    /// What the next ping is for, if there is any reason for one.
    fn take_reason(&self) -> Option<PingKind> {
        let is_owed = self.is_owed_a_ping.swap(false, Relaxed);
        if self.is_in_doubt.swap(false, Relaxed)
            || self.is_silent()
            || self.is_behind()
            || self.pings_unreturned.load(Relaxed) > 0
        {
            return Some(PingKind::Call);
        }
        is_owed.then_some(PingKind::Return)
    }

    pub fn answered_our_ping(&self) {
        self.pings_unreturned.fetch_add(1, Relaxed);
        self.heard();
    }

    /// Whether we can connect to it, and it cannot connect to us.
    pub fn is_one_way(&self) -> bool {
        self.pings_unreturned.load(Relaxed) >= ONE_WAY_AFTER_PINGS && !self.is_suspect()
    }

    /// Whether it can connect to us, which is known only while we are pinging it. That we can connect to it says nothing of that.
    pub fn reaches_us(&self) -> bool {
        self.pinged_us_at.lock().unwrap().elapsed() < SUSPECT_AFTER
    }

    /// Unlike [`is_silent`](Self::is_silent), this leaves a notary the time to restart.
    pub fn is_suspect(&self) -> bool {
        self.detector.lock().unwrap().liveness() != Liveness::Alive
    }

    pub fn is_silent(&self) -> bool {
        self.silent_since.borrow().is_some()
    }

    pub async fn until_silent(&self) {
        self.silent_since.subscribe().wait_for(Option::is_some).await.ok();
    }

    pub fn is_slow(&self) -> bool {
        *self.is_slow.borrow()
    }

    pub fn set_slow(&self, is_slow: bool) {
        self.is_slow.send_if_modified(|was_slow| std::mem::replace(was_slow, is_slow) != is_slow);
    }

    /// Waits until another notary had better be asked as well.
    pub async fn until_silent_or_slow(&self) {
        let mut is_slow = self.is_slow.subscribe();
        tokio::select! {
            () = self.until_silent() => {}
            () = is_slow.wait_for(|&is_slow| is_slow).map(drop) => {}
        }
    }

    pub fn is_written_off(&self) -> bool {
        let is_second_hand = self.is_written_off_by_another.load(Relaxed) && !self.has_answered.load(Relaxed);
        self.silent_since.borrow().is_some_and(|since| is_second_hand || since.elapsed() > WRITE_OFF_AFTER)
    }

    /// A notary that restarts has forgotten how long another has been silent, and would wait the whole time again. So it takes
    /// the others' word, for one that has not answered it since.
    pub fn written_off_by_another(&self) {
        self.is_written_off_by_another.store(true, Relaxed);
    }

    pub fn disk_delay(&self) -> Option<Duration> {
        *self.disk_delay.lock().unwrap()
    }

    pub fn share(&self) -> ShareState {
        *self.share.lock().unwrap()
    }

    pub fn missed_a_write(&self) {
        self.missed_writes.fetch_add(1, Relaxed);
        self.has_reason.notify_one();
    }

    /// Whether it may lack something, and does not know that yet.
    pub fn is_behind(&self) -> bool {
        self.missed_writes.load(Relaxed) > 0
    }

    pub fn restarts(&self) -> u64 {
        self.restarts.load(Relaxed)
    }

    /// Records that the notary has restarted, possibly on an empty disk.
    ///
    /// A save that is under way no longer counts that notary's copy, and writes again. For saves that have returned,
    /// the next ping makes it survey its volume. Until that ping is answered, we do not confirm that every object
    /// has its copies.
    pub fn has_restarted(&self) {
        self.restarts.fetch_add(1, Relaxed);
        self.missed_a_write();
        self.ping_now.notify_one();
    }
}
