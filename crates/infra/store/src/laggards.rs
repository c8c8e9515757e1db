//! Finding a notary that is far slower than the others, so that it costs no more than a dead one.
//!
//! Each notary times its writes to the others, and theirs to it. One that takes many times as long as like writes have taken meanwhile
//! *lags*, and the notary complains to the other end. A notary [withdraws](Withdrawal::Slow) while two, or more in a large grid, complain of it. They then write to it last, as
//! to a silent one. Its copies still count, and are still read. If all are slow, none lags. `journal/slow-notaries.md` has the
//! measurements.

use std::{collections::BTreeMap, mem::replace, sync::Mutex, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Store, Withdrawal,
    params::{COMPLAINT_LASTS, LAG_MIN, PING_EVERY, SUSPECT_AFTER, WRITE_OFF_AFTER},
    peer::{OWN_SITE, PeerStore},
};

/// A write lags when it has taken this many times as long as the others'.
pub(crate) const LAG_FACTOR: u32 = 4;
/// With one, the fault could be the writer's, or in the path between the two.
const COMPLAINANTS_MIN: usize = 2;
/// Among hundreds of writers, some two always have a write that lags by chance. So it also takes this share of them.
const COMPLAINANTS_ONE_IN: usize = 16;

/// A notary that is slow only to send misses no write, so nothing shows when it has recovered. It stays away for this many times its lag.
const SENDER_ABSENCE_FACTOR: u32 = 20;

/// What one notary is slow at, as another sees it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Complaint {
    Taking,
    Sending,
}

/// The times of the writes in one direction between this notary and one other.
#[derive(Default)]
pub(crate) struct WriteTimes(Mutex<Times>);

#[derive(Default)]
struct Times {
    /// When each that is under way began, and its size, by its number.
    running: BTreeMap<u64, (Instant, u64)>,
    next_number: u64,
    /// By the logarithm of their size: when the last one ended, and a moving average of their seconds a byte.
    finished: BTreeMap<u32, (Instant, f64)>,
    /// Silence is no slowness, so no write is timed from before this.
    last_silent: Option<Instant>,
}

/// A write that is being timed, until this is dropped.
pub(crate) struct TimedWrite<'a>(&'a WriteTimes, u64);

/// What a notary answers when it is told whether it lags.
#[derive(Serialize, Deserialize)]
pub(crate) struct LagAnswer {
    has_withdrawn: bool,
    /// Whether it has caught up, or [keeps up](crate::keeping_up).
    is_caught_up: bool,
}

/// What this notary holds against another that has withdrawn.
#[derive(Clone, Copy)]
struct Absence {
    complaint: Complaint,
    since: Instant,
    least: Duration,
}

/// One that never seems to catch up is tried again all the same.
fn is_held(absence: Option<Absence>) -> bool {
    absence.is_some_and(|it| it.since.elapsed() < WRITE_OFF_AFTER)
}

impl WriteTimes {
    pub fn begin(&self, bytes: u64) -> TimedWrite<'_> {
        let times = &mut *self.0.lock().unwrap();
        times.next_number += 1;
        times.running.insert(times.next_number, (Instant::now(), bytes.max(1)));
        TimedWrite(self, times.next_number)
    }

    /// The oldest write that is under way.
    fn oldest(&self, is_silent: bool) -> Option<(Instant, u64)> {
        let times = &mut *self.0.lock().unwrap();
        if is_silent {
            times.last_silent = Some(Instant::now());
        }
        let &(began, bytes) = times.running.values().next()?;
        Some((began.max(times.last_silent.unwrap_or(began)), bytes))
    }

    fn has_finished_within(&self, time: Duration) -> bool {
        self.0.lock().unwrap().finished.values().any(|(ended, _)| ended.elapsed() < time)
    }

    /// How long so many bytes would take, if a write of at least a quarter of that has ended since `since`.
    fn expected(&self, bytes: u64, since: Instant) -> Option<Duration> {
        let times = self.0.lock().unwrap();
        let mut like = times.finished.range(bytes.ilog2().saturating_sub(1)..);
        let (&size, &(_, pace)) = like.find(|(_, (ended, _))| *ended > since)?;
        Some(Duration::from_secs_f64(pace * bytes.max(1 << size) as f64))
    }
}

impl TimedWrite<'_> {
    pub fn finish(self) {
        let times = &mut *self.0.0.lock().unwrap();
        let (began, bytes) = times.running[&self.1];
        let pace = began.elapsed().as_secs_f64() / bytes as f64;
        let average = times.finished.get(&bytes.ilog2()).map_or(pace, |(_, before)| pace.midpoint(*before));
        times.finished.insert(bytes.ilog2(), (Instant::now(), average));
    }
}

impl Drop for TimedWrite<'_> {
    fn drop(&mut self) {
        self.0.0.lock().unwrap().running.remove(&self.1);
    }
}

impl Store {
    /// It never returns.
    pub(crate) async fn keep_finding_laggards(&self) {
        let mut absences = vec![None; self.peers.len()];
        loop {
            sleep(PING_EVERY).await;
            let mut peers = Vec::from_iter(self.peers.iter().zip(&mut absences));
            // Of several laggards the grid may have to keep some. All writers must choose the same, and go on doing so.
            peers.sort_by_key(|(peer, _)| peer.id());
            let mut left_out = Vec::new();
            let verdicts = peers.into_iter().map(|(peer, absence)| {
                let lag = self.lag_of(peer);
                let is_out = |it: &PeerStore| it.id() == peer.id() || left_out.contains(&it.id());
                let complains = (lag.is_some() || is_held(*absence)) && self.can_do_without(is_out, true);
                left_out.extend(complains.then(|| peer.id()));
                self.judge(peer, absence, lag, complains)
            });
            join_all(Vec::from_iter(verdicts)).await;
        }
    }

    /// Notes when each direction of the link passes half of its limit or more. It never returns.
    pub(crate) async fn keep_noting_when_busy(&self) {
        let ways = [(Complaint::Taking, &self.link.down), (Complaint::Sending, &self.link.up)];
        loop {
            let (since, before) = (Instant::now(), ways.map(|(_, way)| way.paid_bytes()));
            sleep(SUSPECT_AFTER).await;
            for ((complaint, way), before) in ways.into_iter().zip(before) {
                let rate = way.paid_bytes().saturating_sub(before) as f64 / since.elapsed().as_secs_f64();
                if way.bytes_per_second().is_some_and(|limit| 2.0 * rate >= limit as f64) {
                    self.busy_at.lock().unwrap()[complaint as usize] = Some(Instant::now());
                }
            }
        }
    }

    /// Tells `peer` whether this notary `complains` of it, if it does or did.
    async fn judge(
        &self,
        peer: &PeerStore,
        absence: &mut Option<Absence>,
        lag: Option<(Complaint, Duration)>,
        complains: bool,
    ) {
        let is_held = is_held(*absence);
        if complains || absence.is_some() {
            let complaint = lag.map(|it| it.0).or(absence.map(|it| it.complaint)).filter(|_| complains);
            let Ok(Ok(answer)) = timeout(SUSPECT_AFTER, peer.tell_of_lag(complaint)).await else {
                if !is_held {
                    *absence = None;
                }
                return peer.presence.set_slow(absence.is_some() && complains);
            };
            let has_recovered =
                absence.is_some_and(|it| answer.is_caught_up && it.since.elapsed() > it.least);
            let new = lag.map(|(complaint, lag)| {
                let times = if complaint == Complaint::Sending { SENDER_ABSENCE_FACTOR } else { 2 };
                Absence { complaint, since: Instant::now(), least: times * lag }
            });
            let stays = complains && answer.has_withdrawn && !has_recovered;
            *absence = absence.filter(|_| is_held).or(new).filter(|_| stays);
        }
        peer.presence.set_slow(absence.is_some());
    }

    fn lag_of(&self, peer: &PeerStore) -> Option<(Complaint, Duration)> {
        let taking = self.lag_in(peer, |it| &it.write_times).map(|lag| (Complaint::Taking, lag));
        let sending =
            self.lag_in(peer, |it| &it.arrival_times).filter(|&lag| !self.is_intake_slow(peer, lag));
        taking.or(sending.map(|lag| (Complaint::Sending, lag)))
    }

    /// Whether most others that have sent anything during this `lag` have a write that has taken half as long. A slow line lets a few
    /// writes through and stalls the rest, so those that have finished would make each stalled sender look like a laggard.
    fn is_intake_slow(&self, peer: &PeerStore, lag: Duration) -> bool {
        let (mut stalled, mut flowing) = (0, 0);
        for other in self.peers.iter().filter(|other| other.id() != peer.id()) {
            let times = &other.arrival_times;
            if times.oldest(other.is_silent()).is_some_and(|(began, _)| began.elapsed() > lag / 2) {
                stalled += 1;
            } else if times.has_finished_within(lag) {
                flowing += 1;
            }
        }
        stalled > flowing
    }

    /// How long the oldest write in one direction has taken, if that lags. Copies within the site are not compared with those that leave it.
    fn lag_in(&self, peer: &PeerStore, times: fn(&PeerStore) -> &WriteTimes) -> Option<Duration> {
        let (began, bytes) = times(peer).oldest(peer.is_silent()).filter(|it| it.0.elapsed() > LAG_MIN)?;
        let others = self.peers.iter().filter(|other| other.id() != peer.id());
        let like = others.filter(|other| (other.site == OWN_SITE) == (peer.site == OWN_SITE));
        let mut expected = Vec::from_iter(like.filter_map(|other| times(other).expected(bytes, began)));
        expected.sort();
        let typical = *expected.get(expected.len() / 2)?;
        Some(began.elapsed()).filter(|&took| took > LAG_FACTOR * typical)
    }

    /// Whether most notaries, and enough for a save, are at work besides the peers that are out, with or without this one.
    fn can_do_without(&self, is_out: impl Fn(&PeerStore) -> bool, counts_itself: bool) -> bool {
        let others = self.peers.iter().filter(|it| !is_out(it) && !self.draining.contains(&it.id()));
        let at_work = others.filter(|it| !it.is_silent()).count();
        let is_here = counts_itself && !self.draining.contains(&self.me);
        at_work + usize::from(is_here) >= self.quorum().max(self.peers.len().div_ceil(2) + 1)
    }

    /// Notes whether `peer` says that this notary lags. One that has lately used half of its limit in that direction is only busy.
    pub(crate) fn hear_of_lag(&self, peer: &PeerStore, complaint: Option<Complaint>) -> LagAnswer {
        let busy_at = *self.busy_at.lock().unwrap();
        let complains =
            complaint.is_some_and(|it| busy_at[it as usize].is_none_or(|at| at.elapsed() >= COMPLAINT_LASTS));
        let previous =
            replace(&mut *peer.presence.complained_at.lock().unwrap(), complains.then(Instant::now));
        let (has_withdrawn, is_caught_up) = (self.slowness().is_some(), self.health().is_caught_up());
        let keeping_up = &mut self.repair_state.lock().unwrap().keeping_up;
        if complains {
            keeping_up.note_complaint(previous);
        }
        LagAnswer { has_withdrawn, is_caught_up: is_caught_up || keeping_up.is_shown() }
    }

    /// The reason to withdraw, if enough others complain of this notary, and can do without it.
    pub(crate) fn slowness(&self) -> Option<Withdrawal> {
        let complaints = self.peers.iter().filter_map(|peer| *peer.presence.complained_at.lock().unwrap());
        let standing = complaints.filter(|at| at.elapsed() < COMPLAINT_LASTS).count();
        let enough = COMPLAINANTS_MIN.max(self.peers.len() / COMPLAINANTS_ONE_IN);
        (standing >= enough && self.can_do_without(|it| it.presence.is_slow(), false))
            .then_some(Withdrawal::Slow)
    }
}
