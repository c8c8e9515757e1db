//! Flow control by the reader, so that replies do not queue on its line in front of its owner's packets.
//!
//! TCP's and QUIC's own windows cannot do that: they never shrink, and a sender may fill each as fast as it likes. So a
//! reply stops after [`FIRST_CREDIT_BYTES`], and goes on as far as the reader then allows. Each byte that follows the request
//! allows that many kibibytes more, and the request's end allows all the rest. See journal/governor.md.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    sync::watch,
};

use crate::links::Downlink;

/// What a reply may send unasked. A new connection could send no more in its first round trip anyway.
pub const FIRST_CREDIT_BYTES: u64 = 12 << 10;
const CREDIT_UNIT_BYTES: u64 = 1 << 10;
/// Credit comes in at least this many steps for what may be unused, so that a holder does not stop and go.
const STEPS_MIN: u64 = 4;

/// The rest of a request, to which the reader writes credit. Dropping it ends the request.
pub type CreditWriter = Box<dyn AsyncWrite + Send + Unpin>;

/// The reader's side: allows a reply of about `reply_bytes`, at the pace of its line.
pub(super) async fn grant(
    mut to: CreditWriter,
    link: &Downlink,
    reply_bytes: u64,
    mut received_bytes: watch::Receiver<u64>,
) -> Option<()> {
    let mut allowed_bytes = FIRST_CREDIT_BYTES;
    loop {
        let is_due =
            |&bytes: &u64| link.unused_credit_bytes_max().is_none_or(|most| bytes + most > allowed_bytes);
        received_bytes.wait_for(is_due).await.ok()?;
        let step_bytes = link.line.quantum_bytes().min(link.unused_credit_bytes_max()? / STEPS_MIN);
        let units = (step_bytes / CREDIT_UNIT_BYTES).clamp(1, u8::MAX.into());
        link.line.take(units * CREDIT_UNIT_BYTES).await;
        allowed_bytes += units * CREDIT_UNIT_BYTES;
        if allowed_bytes >= reply_bytes {
            return Some(());
        }
        to.write_u8(units as u8).await.ok()?;
    }
}

/// The holder's side: a reply that takes no more bytes than its reader has allowed.
pub struct Credited<W, R> {
    reply: W,
    rest_of_request: R,
    credit_bytes: u64,
}

impl<W, R> Credited<W, R> {
    /// For a request whose list of pieces has just been read.
    pub fn new(reply: W, rest_of_request: R) -> Self {
        Self { reply, rest_of_request, credit_bytes: FIRST_CREDIT_BYTES }
    }
}

impl<W: AsyncWrite + Unpin, R: AsyncRead + Unpin> AsyncWrite for Credited<W, R> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { reply, rest_of_request, credit_bytes } = self.get_mut();
        if *credit_bytes == 0 {
            let mut buffer = [0; 64];
            let mut units = ReadBuf::new(&mut buffer);
            ready!(Pin::new(rest_of_request).poll_read(cx, &mut units))?;
            *credit_bytes = match units.filled() {
                [] => u64::MAX,
                units => units.iter().map(|&units| u64::from(units.max(1)) * CREDIT_UNIT_BYTES).sum(),
            };
        }
        let allowed = &bytes[..(*credit_bytes).min(bytes.len() as u64) as usize];
        Pin::new(reply).poll_write(cx, allowed).map_ok(|written| {
            *credit_bytes -= written as u64;
            written
        })
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reply).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reply).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use assay_limits::RateLimiter;
    use futures::future::join_all;
    use tokio::{
        io::{AsyncReadExt, duplex},
        time::{Instant, timeout},
    };

    use super::*;

    const RATE: u64 = 1_000_000;

    /// Fetches from a holder that would send all at once, and notes when each byte came.
    async fn fetch(link: &Downlink, bytes: u64) -> Vec<(Instant, usize)> {
        let ((credit, request), (reply, mut replied)) = (duplex(64), duplex(1 << 30));
        let (received, watched) = watch::channel(0);
        let holder =
            async { Credited::new(reply, request).write_all(&vec![0; bytes as usize]).await.unwrap() };
        let reader = async {
            let (mut arrivals, mut buffer) = (Vec::new(), vec![0; bytes as usize]);
            while let length @ 1.. = replied.read(&mut buffer).await.unwrap() {
                arrivals.push((Instant::now(), length));
                received.send_modify(|bytes| *bytes += length as u64);
            }
            arrivals
        };
        tokio::join!(holder, grant(Box::new(credit), link, bytes, watched), reader).2
    }

    fn downlink() -> Downlink {
        let link = Downlink::from(RateLimiter::default());
        link.line.set_bytes_per_second(RATE);
        link
    }

    #[tokio::test(start_paused = true)]
    async fn fast_holders_together_fill_the_line_and_never_queue_on_it() {
        let (link, start) = (downlink(), Instant::now());
        let arrivals = join_all([RATE, RATE, 4 * RATE].map(|bytes| fetch(&link, bytes))).await.concat();
        // The first credits come at once, so the last tenth is not full.
        for tenth in 1..59 {
            let is_then = |at: Instant| (at - start).as_millis() / 100 == tenth;
            let bytes: usize = arrivals.iter().filter(|(at, _)| is_then(*at)).map(|(_, bytes)| bytes).sum();
            assert!((80_000..=110_000).contains(&bytes), "{bytes} in tenth {tenth}");
        }
    }

    /// How much sixteen fast holders are allowed to send to a reader that reads nothing.
    async fn allowed_unread_bytes(link: &Downlink) -> u64 {
        let _delivering = [(); 16].map(|()| link.share());
        let allowed = async |()| {
            let ((credit, mut request), (_received, watched)) = (duplex(1 << 20), watch::channel(0));
            let granting = grant(Box::new(credit), link, u64::MAX, watched);
            let is_unlimited = timeout(Duration::from_secs(60), granting).await.is_ok();
            assert!(!is_unlimited, "the holder may send all that it likes");
            let mut units = Vec::new();
            request.read_to_end(&mut units).await.unwrap();
            FIRST_CREDIT_BYTES + units.iter().map(|&units| u64::from(units) * CREDIT_UNIT_BYTES).sum::<u64>()
        };
        join_all([(); 16].map(allowed)).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn many_downloads_share_one_burst_of_the_limit_and_a_lower_limit_holds_at_once() {
        let link = Downlink::from(RateLimiter::new(Some(50 * RATE)));
        assert!((10 * RATE..=13 * RATE).contains(&allowed_unread_bytes(&link).await));
        link.limiter.set_bytes_per_second(Some(5 * RATE));
        assert!((RATE..=13 * RATE / 10).contains(&allowed_unread_bytes(&link).await));
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_that_stalls_takes_one_second_of_the_line_and_no_more() {
        let (link, (credit, mut request), (_received, watched)) =
            (downlink(), duplex(1 << 20), watch::channel(0));
        timeout(Duration::from_secs(60), grant(Box::new(credit), &link, u64::MAX, watched))
            .await
            .unwrap_err();
        let mut units = Vec::new();
        request.read_to_end(&mut units).await.unwrap();
        assert!(units.iter().map(|&units| u64::from(units) * CREDIT_UNIT_BYTES).sum::<u64>() <= RATE);
    }
}
