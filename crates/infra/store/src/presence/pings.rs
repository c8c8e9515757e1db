//! Pings another notary, and records what follows from its answers or its silence.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep, timeout};

use crate::{
    Store,
    params::{PING_EVERY, SUSPECT_AFTER},
    peer::PeerStore,
    volume::Volume,
    wire::{Ping, PingKind, Pong},
};

/// A ping names at most this many silent notaries.
const SILENT_NAMED_MAX: usize = 32;

impl Store {
    /// Pings `peer` whenever there is a reason, so that few readers or writers have to find out by waiting that it is down.
    pub(crate) async fn ping_as_needed(&self, peer: &PeerStore) {
        let (presence, mut has_started) = (&peer.presence, true);
        loop {
            let Some(first) = presence.take_reason() else {
                presence.has_reason.notified().await;
                continue;
            };
            // The time in which it was not pinged is no silence.
            presence.detector.lock().unwrap().heard(presence.started.elapsed());
            let pinging = async {
                let mut reason = Some(first);
                while let Some(kind) = reason {
                    let next = sleep(PING_EVERY);
                    has_started &= !self.ping(peer, kind, has_started).await;
                    tokio::select! {
                        () = next => {}
                        () = presence.ping_now.notified() => {}
                    }
                    reason = presence.take_reason();
                }
            };
            tokio::select! {
                () = pinging => {}
                () = peer.keep_checking(&self.volume) => {}
            }
            *presence.disk_delay.lock().unwrap() = None;
        }
    }

    /// Returns whether it was answered.
    async fn ping(&self, peer: &PeerStore, kind: PingKind, has_started: bool) -> bool {
        let (presence, sent_at) = (&peer.presence, Instant::now());
        let missed = presence.missed_writes.load(Relaxed);
        let silent = self.peers.iter().filter(|it| it.is_silent() && !peer.is_silent());
        let silent = silent.take(SILENT_NAMED_MAX).map(|it| it.id()).collect();
        // A ping whose packets were lost may wait long for TCP to send them again, so a new one takes its place.
        let answer =
            timeout(SUSPECT_AFTER, peer.ping(Ping { is_behind: missed > 0, has_started, kind, silent }))
                .await;
        if answer.is_err() {
            peer.forget_connections();
        }
        presence.refuses_pings.store(matches!(answer, Ok(Err(_))), Relaxed);
        let pong = answer.ok().and_then(Result::ok);
        *presence.disk_delay.lock().unwrap() = pong.as_ref().map(|pong| pong.disk_delay);
        if let Some(Pong { share, is_undialled, .. }) = pong {
            presence.is_undialled.store(is_undialled, Relaxed);
            let before = std::mem::replace(&mut *presence.share.lock().unwrap(), share);
            if share.is_full() && !before.is_full() {
                self.volume.repair_trigger.look_again();
            }
            if kind == PingKind::Call && *presence.pinged_us_at.lock().unwrap() < sent_at {
                presence.answered_our_ping();
            } else {
                presence.heard();
            }
            presence.missed_writes.fetch_sub(missed, Relaxed);
        } else {
            presence.doubt();
        }
        peer.reconsider(&self.volume);
        pong.is_some()
    }
}

impl PeerStore {
    async fn keep_checking(&self, volume: &Volume) {
        let (presence, mut was_written_off) = (&self.presence, false);
        loop {
            sleep(PING_EVERY).await;
            presence.detector.lock().unwrap().check(presence.started.elapsed());
            self.reconsider(volume);
            let is_written_off = presence.is_written_off();
            if is_written_off && !was_written_off {
                volume.repair_trigger.report();
            }
            was_written_off = is_written_off;
        }
    }

    fn reconsider(&self, volume: &Volume) {
        let presence = &self.presence;
        let is_silent = presence.refuses_pings.load(Relaxed) || presence.is_suspect();
        if is_silent == presence.is_silent() {
            return;
        }
        let was_written_off = presence.is_written_off();
        presence.silent_since.send_replace(is_silent.then(Instant::now));
        if is_silent {
            // Copies that were on their way to it may hang for long after it is back.
            presence.missed_a_write();
            // So may those that were on their way from it.
            if !volume.awaited.lock().unwrap().is_empty() {
                volume.repair_trigger.look_again();
            }
            tracing::warn!(notary = %self.id(), "a notary is silent");
        } else {
            tracing::info!(notary = %self.id(), "a notary is back");
            // It tells us of any write of its own that we have missed. So unless a survey went without it, a new one would find nothing.
            if was_written_off || !volume.repair_trigger.is_at_rest.load(Relaxed) {
                volume.repair_trigger.look_again();
            }
        }
    }
}
