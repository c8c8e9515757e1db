//! Keeps a worker's uploads and downloads to what its line can spare: the sockets and the clock around two [`Governor`]s.
//!
//! While the worker uses its line, it reads the notaries' clocks in turn. It asks their introducers by UDP if it can, and
//! otherwise asks by HTTPS, which costs more and is less exact.

use std::time::Duration;

use assay_governor::{Governor, PROBE_PERIOD, Probe, QueueGauge, Queues, Rounds, Sample, SeenWaits};
use assay_https::Client;
use assay_p2p::{ClockReading, Endpoint};
use assay_protocol::Peer;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout},
};

use crate::{
    links::PeerLink,
    params::{INTRODUCTION_TIME, PROBING_LASTS},
};

/// Where a notary tells any node the time since it started.
pub const CLOCK_PATH: &str = "/clock";

/// Moves the link's two rates for ever. `https` must be used for nothing else, so that no probe waits for a connection.
///
/// A line that is little used is probed once in each `heartbeat`, which grows with the fleet.
pub async fn govern(
    link: &PeerLink,
    endpoint: &Endpoint,
    https: Client,
    notaries: &[Peer],
    heartbeat: impl Fn() -> Duration,
) {
    // A grid on this very machine is reached over no line.
    if notaries.iter().flat_map(|notary| &notary.addresses).all(|address| address.ip().is_loopback()) {
        return std::future::pending().await;
    }
    let clocks: Vec<_> =
        notaries.iter().map(|notary| Clock { notary, answered_at: Mutex::default() }).collect();
    let mut gauges: Vec<_> = clocks.iter().map(|_| QueueGauge::default()).collect();
    let (mut uploads, mut downloads, mut probes) =
        (Governor::default(), Governor::for_downlink(), FuturesUnordered::new());
    let (up, down, started) = (&link.up.limiter, &link.down.limiter, Instant::now());
    let (clocks, https) = (&clocks, &https);
    let probe = |turn: usize, waits: SeenWaits| async move {
        let (sent, bytes, bytes_per_second) = (Instant::now(), up.wire_bytes(), up.line_bytes_per_second()?);
        let ClockReading { time, round_trip, site } =
            if endpoint.is_introduced() || started.elapsed() < INTRODUCTION_TIME {
                endpoint.read_clock(*notaries[turn % clocks.len()].addresses.first()?, waits).await?
            } else {
                let time = clocks[turn % clocks.len()].read(https).await?;
                ClockReading { time, round_trip: sent.elapsed(), site: Queues::default() }
            };
        let probe = Probe { sent_at: sent - started, answered_at: time, round_trip };
        Some((turn, probe, site, bytes, bytes_per_second))
    };

    // The first answers should find the line empty, so all are asked for at once.
    probes.extend((0..clocks.len()).map(|turn| probe(turn, [None; 2])));
    let passed = || up.bytes() + down.bytes();
    let (mut due, mut used_at, mut passed_bytes) = (started + PROBE_PERIOD, started, passed());
    let mut rounds = Rounds::default();
    loop {
        up.set_line_bytes_per_second(uploads.bytes_per_second());
        link.down.line.set_bytes_per_second(downloads.bytes_per_second());
        let is_idle = used_at.elapsed() > PROBING_LASTS;
        tokio::select! {
            () = up.used(), if is_idle => used_at = Instant::now(),
            () = down.used(), if is_idle => used_at = Instant::now(),
            () = sleep_until(due), if !is_idle => {
                if std::mem::replace(&mut passed_bytes, passed()) != passed_bytes {
                    used_at = Instant::now();
                }
                due = Instant::now() + PROBE_PERIOD;
                let line = [(&uploads, up.wire_bytes()), (&downloads, down.wire_bytes())];
                let Some(turn) = rounds.turn(started.elapsed(), heartbeat(), line) else { continue };
                let [there, back] = gauges[turn % clocks.len()].seen();
                let waits = [there.and_then(|it| uploads.evidence(it)), back.and_then(|it| downloads.evidence(it))];
                probes.push(probe(turn, waits));
            }
            Some(answer) = probes.next() => {
                let Some((turn, probe, site, bytes, bytes_per_second)) = answer else { continue };
                let queues = gauges[turn % clocks.len()].measure_own(probe, site);
                let sent = Sample { turn, at: probe.sent_at, bytes, bytes_per_second, queue: queues.up };
                // All that was ahead of the answer in the line's queue has now been received.
                let at = probe.sent_at + probe.round_trip - queues.down;
                let (bytes, bytes_per_second) = (down.wire_bytes(), downloads.bytes_per_second());
                let received = Sample { turn, at, bytes, bytes_per_second, queue: queues.down };
                tracing::trace!(?sent, ?received, ?site, "probed the line");
                uploads.observe(sent);
                downloads.observe(received);
            }
        }
    }
}

/// A notary's clock, as it is read by HTTPS.
struct Clock<'a> {
    notary: &'a Peer,
    /// It is locked during a request, since a second one would open a new connection.
    answered_at: Mutex<Option<Instant>>,
}

impl Clock<'_> {
    /// Returns `None` if the request may have had to open a connection first, which would look like a queue.
    async fn read(&self, https: &Client) -> Option<Duration> {
        let mut answered_at = self.answered_at.try_lock().ok()?;
        let is_open = answered_at.take().is_some_and(|at| at.elapsed() < PROBING_LASTS);
        let asking = https.call(self.notary, CLOCK_PATH, &(), size_of::<Duration>());
        let time = timeout(assay_liveness::LEASE, asking).await.ok()?.ok()?;
        *answered_at = Some(Instant::now());
        is_open.then_some(time)
    }
}
