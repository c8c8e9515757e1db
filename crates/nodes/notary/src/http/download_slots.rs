//! Sending downloads in a bounded amount of memory, which no token can keep from the others.
//!
//! A download holds about 3 MB while it is under way, whether or not its client reads. So it needs a slot, and loses it if it
//! stalls. A token gets another slot only while it has fewer than are free: one token takes at most half, the next a quarter.
//! Every token has a few whatever the others hold, and only the operator can add tokens.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{Cause, Problem, notary::BUSY};
use axum::body::Body;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tokio::{
    sync::{Notify, mpsc},
    time::timeout,
};

use crate::error::Error;

/// 750 MB in all. Half of them is what 16 clients ask for at once, or one coordinator for all its strangers.
const DOWNLOADS_MAX: usize = 256;
/// What a token may have even when all are taken.
const DOWNLOADS_ASSURED: usize = 2;
/// Each download that waits holds a connection. With those under way, they must leave the port's 768 mostly to others.
const WAITING_MAX: usize = 128;
/// A socket may take nothing until its reader has read a megabyte, so this allows for readers down to about 100 kbit/s.
const STALL_MAX: Duration = Duration::from_secs(120);
const TURN_BYTES_MAX: usize = 128 << 10;

/// The downloads that are under way.
#[derive(Default)]
pub struct DownloadSlots {
    /// How many each token has, by its name.
    taken: Mutex<HashMap<String, usize>>,
    freed: Notify,
    /// Each download that waits holds a clone.
    waiting: Arc<()>,
}

/// Leave for one download, until it is dropped.
pub struct DownloadSlot {
    slots: Arc<DownloadSlots>,
    reader: String,
}

impl DownloadSlots {
    /// Waits for a slot, unless too many downloads do. The client must then ask again.
    pub async fn queue(self: &Arc<Self>, reader: String) -> Result<DownloadSlot, Problem> {
        if self.try_take(&reader) {
            return Ok(DownloadSlot { slots: self.clone(), reader });
        }
        if Arc::strong_count(&self.waiting) > WAITING_MAX {
            return Err(Cause::Unavailable.because(format!("{BUSY} other downloads")));
        }
        let _place = self.waiting.clone();
        Ok(self.take(reader).await)
    }

    /// Waits for a slot. That needs no deadline, since every download that has one either moves or is cut.
    async fn take(self: &Arc<Self>, reader: String) -> DownloadSlot {
        loop {
            let freed = self.freed.notified();
            if self.try_take(&reader) {
                return DownloadSlot { slots: self.clone(), reader };
            }
            freed.await;
        }
    }

    fn try_take(&self, reader: &str) -> bool {
        let mut taken = self.taken.lock().unwrap();
        let free = DOWNLOADS_MAX.saturating_sub(taken.values().sum());
        let has_room = taken.get(reader).copied().unwrap_or(0) < free.max(DOWNLOADS_ASSURED);
        if has_room {
            *taken.entry(reader.to_owned()).or_default() += 1;
        }
        has_room
    }
}

impl DownloadSlot {
    /// Sends from a task of its own, since nothing polls a body whose client has stopped reading. Any failure cuts the
    /// connection.
    pub fn send(self, mut chunks: impl Stream<Item = Result<Bytes, Error>> + Send + Unpin + 'static) -> Body {
        let (out, mut turns) = mpsc::channel(1);
        let sending = tokio::spawn(async move {
            let _slot = self;
            while let Some(chunk) = chunks.next().await {
                for turn in chunk.map_err(io::Error::other)?.chunks(TURN_BYTES_MAX) {
                    // A copy, so that a connection that has stalled does not keep a whole chunk in memory.
                    let room = timeout(STALL_MAX, out.reserve()).await?.map_err(io::Error::other)?;
                    room.send(Bytes::copy_from_slice(turn));
                }
            }
            io::Result::Ok(())
        });
        let failure = stream::once(sending).filter_map(async |ended| match ended {
            Ok(sent) => sent.err().map(Err),
            Err(panic) => Some(Err(io::Error::other(panic))),
        });
        Body::from_stream(stream::poll_fn(move |waker| turns.poll_recv(waker)).map(Ok).chain(failure))
    }
}

impl Drop for DownloadSlot {
    fn drop(&mut self) {
        let mut taken = self.slots.taken.lock().unwrap();
        *taken.get_mut(&self.reader).expect("every slot is counted") -= 1;
        taken.retain(|_, count| *count > 0);
        self.slots.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    fn file() -> impl Stream<Item = Result<Bytes, Error>> + Unpin {
        stream::iter([Ok(Bytes::from_static(&[7; 4 * TURN_BYTES_MAX]))])
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_that_are_never_read_are_bounded_leave_room_for_other_tokens_and_are_cut() {
        let slots = Arc::<DownloadSlots>::default();
        let granted = (0..760).filter_map(|_| slots.take("idler".into()).now_or_never());
        let mut unread: Vec<_> = granted.map(|slot| slot.send(file())).collect();
        assert_eq!(unread.len(), DOWNLOADS_MAX / 2);

        let other = slots.take("other".into()).now_or_never().unwrap().send(file());
        assert_eq!(to_bytes(other, usize::MAX).await.unwrap().len(), 4 * TURN_BYTES_MAX);

        sleep(STALL_MAX / 2).await;
        timeout(STALL_MAX, slots.take("idler".into())).await.expect("a stalled download has made way");
        assert!(to_bytes(unread.remove(0), usize::MAX).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_waits_for_its_turn_however_long_the_others_take() {
        let slots = Arc::<DownloadSlots>::default();
        let mut moving: Vec<_> = (0..760).filter_map(|_| slots.take("lab".into()).now_or_never()).collect();
        let mut waiting = std::pin::pin!(slots.take("lab".into()));
        assert!(timeout(10 * STALL_MAX, &mut waiting).await.is_err());
        moving.pop();
        drop(waiting.await);
    }

    #[test]
    fn downloads_that_wait_do_not_fill_the_port() {
        let slots = Arc::<DownloadSlots>::default();
        let mut asked: Vec<_> = (0..760).map(|_| Box::pin(slots.queue("idler".into()))).collect();
        let answers: Vec<_> = asked.iter_mut().map(FutureExt::now_or_never).collect();
        assert_eq!(answers.iter().filter(|answer| answer.is_none()).count(), WAITING_MAX);
        assert!(matches!(slots.queue("other".into()).now_or_never(), Some(Ok(_))));
    }

    #[test]
    fn no_number_of_tokens_keeps_another_from_downloading() {
        let slots = Arc::<DownloadSlots>::default();
        let held: Vec<_> =
            (0..20 * 200).filter_map(|at| slots.take(format!("idler {}", at / 200)).now_or_never()).collect();
        assert!(held.len() <= DOWNLOADS_MAX + 20 * DOWNLOADS_ASSURED);
        assert!(slots.take("other".into()).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_gets_its_whole_download() {
        let slot = Arc::<DownloadSlots>::default().take("slow".into()).await;
        let (mut body, mut bytes) = (slot.send(file()).into_data_stream(), 0);
        while let Some(turn) = body.next().await {
            bytes += turn.unwrap().len();
            sleep(STALL_MAX * 3 / 4).await;
        }
        assert_eq!(bytes, 4 * TURN_BYTES_MAX);
    }
}
