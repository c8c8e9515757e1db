//! Handing bytes to QUIC so that a reservation covers them until their reader has acknowledged them.
//!
//! QUIC does not report how much it still holds. But it keeps a long slice by reference, and drops a stream's slices in
//! order as they are acknowledged. So each write's buffer owns its reservation, which is released when QUIC drops the
//! buffer. Short slices are copied instead. They get a reservation of their own, which is attached to the next long
//! slice.

use std::{
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
};

use assay_commitment::{CHUNK_BYTES, Encoder};
use assay_net::SendStream;
use bytes::Bytes;
use tokio::io::AsyncWrite;

use super::buffer_pool::{ConnectionQuota, Reservation};
use crate::links::COPIED_BYTES_MAX;

/// One write's worth of encoded pieces, which never outgrows its reservation.
pub struct PendingWrite {
    pub bytes: Vec<u8>,
    reservation: Reservation,
    /// The reservations for short slices that were written before this.
    earlier_copies: Vec<Arc<Reservation>>,
}

impl PendingWrite {
    pub fn new(reservation: Reservation) -> Self {
        Self { bytes: Vec::with_capacity(reservation.bytes()), reservation, earlier_copies: Vec::new() }
    }

    /// An encoder may pass this by less than a chunk.
    fn bytes_wanted(&self) -> usize {
        self.reservation.bytes() - CHUNK_BYTES
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() >= self.bytes_wanted()
    }

    /// Returns whether the piece has ended.
    pub fn fill_from(&mut self, encoder: &mut Encoder) -> io::Result<bool> {
        let wanted = self.bytes_wanted();
        encoder.fill(&mut self.bytes, wanted)
    }
}

impl AsRef<[u8]> for PendingWrite {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A stream that is written one pending write at a time. It must be kept until the reader has all of it.
pub struct SendBuffer {
    pub stream: SendStream,
    pending: Bytes,
    /// Short writes since the last long one, which QUIC has copied: those that have reservations, and those yet to get one.
    copies: Vec<Arc<Reservation>>,
    uncovered_bytes: usize,
}

impl SendBuffer {
    pub fn new(stream: SendStream) -> Self {
        Self { stream, pending: Bytes::new(), copies: Vec::new(), uncovered_bytes: 0 }
    }

    /// Returns the bytes to write next. Write these and no others, and then call [`settle`](Self::settle).
    pub fn load(&mut self, mut pending: PendingWrite) -> Bytes {
        pending.earlier_copies.clone_from(&self.copies);
        self.pending = Bytes::from_owner(pending);
        self.pending.clone()
    }

    /// Finishes the stream, and waits until the reader has all of it. Until then the reply takes up memory, and the
    /// connection must stay open.
    pub async fn deliver(&mut self) {
        if self.stream.finish().is_ok() {
            let _ = self.stream.stopped().await;
        }
    }

    /// Reserves memory for the bytes that QUIC has copied. A hostile reader can have it copy them all, by opening its
    /// flow-control window a little at a time.
    pub async fn settle(&mut self, quota: &Arc<ConnectionQuota>) {
        if self.uncovered_bytes > 0 {
            let reservation = quota.reserve(std::mem::take(&mut self.uncovered_bytes)).await;
            self.copies.push(Arc::new(reservation));
        }
        self.pending = Bytes::new();
    }
}

impl AsyncWrite for SendBuffer {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, slice: &[u8]) -> Poll<io::Result<usize>> {
        let chunks = &mut [self.pending.slice_ref(slice)][..];
        let written = ready!(pin!(self.stream.write_many_chunks(&mut &mut *chunks)).poll(cx))?;
        if written > COPIED_BYTES_MAX {
            self.copies.clear();
            self.uncovered_bytes = 0;
        } else {
            self.uncovered_bytes += written;
        }
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use assay_commitment::SecretKey;
    use assay_net::{Config, Endpoint};
    use tokio::{io::AsyncWriteExt, runtime::Runtime, time::timeout};

    use super::{
        super::{
            ALPN,
            buffer_pool::{BufferPool, OWN_BYTES, WRITE_BYTES_MIN},
        },
        *,
    };

    const POOL_BYTES: usize = 100_000;

    async fn bind() -> Endpoint {
        Endpoint::bind(&Config::loopback(), &SecretKey::from_bytes(rand::random())).await.unwrap()
    }

    /// How much QUIC is given, in writes of this length, for a reader that acknowledges nothing.
    fn bytes_taken(write_bytes: usize) -> usize {
        let holders = Runtime::new().unwrap();
        let readers = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let holder = holders.block_on(bind());
        let mut listener = holder.listen(ALPN, 1);
        let peer = holder.peer();
        let accepting =
            holders.spawn(async move { listener.accept().await.unwrap().accept().await.unwrap() });
        // The reader's runtime stands still after this.
        let (_reader, (stream, _)) = readers.block_on(async {
            let endpoint = bind().await;
            let mut streams = endpoint.connect(&peer, ALPN).await.unwrap().open().await.unwrap();
            streams.0.write_all(&[0]).await.unwrap();
            ((endpoint, streams), accepting.await.unwrap())
        });
        let (mut send_buffer, quota, mut taken) =
            (SendBuffer::new(stream), BufferPool::new(POOL_BYTES as u64).quota(), 0);
        let write_for_ever = async {
            loop {
                let mut pending = PendingWrite::new(quota.reserve_write(WRITE_BYTES_MIN).await);
                pending.bytes.resize(CHUNK_BYTES, 0);
                for slice in send_buffer.load(pending).chunks(write_bytes) {
                    send_buffer.write_all(slice).await.unwrap();
                    taken += slice.len();
                }
                send_buffer.settle(&quota).await;
            }
        };
        let _: Result<(), _> =
            holders.block_on(async { timeout(Duration::from_secs(1), write_for_ever).await });
        taken
    }

    /// This also fails if a new version of QUIC copies longer writes.
    #[test]
    fn a_reader_that_acknowledges_nothing_is_sent_no_more_than_there_is_room_for() {
        for write_bytes in [1000, COPIED_BYTES_MAX, COPIED_BYTES_MAX + 1, CHUNK_BYTES] {
            let taken = bytes_taken(write_bytes);
            assert!((CHUNK_BYTES..=POOL_BYTES + OWN_BYTES).contains(&taken), "{write_bytes}: {taken}");
        }
    }
}
