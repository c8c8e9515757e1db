//! One direction of a runner's link, on which requests overtake pieces.
//!
//! A new mapper's uplink has hundreds of replies queued. If that worker's own requests and deposits took turns
//! with each of them, every one would wait seconds, and the holders that it should be draining would stand idle.
//! So pieces first queue among themselves, and together take the turn of one stream.

use std::io;

use assay_net::Limiter;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Mutex,
};

#[derive(Default)]
pub struct Lane {
    /// All but pieces use it directly.
    pub limiter: Limiter,
    pieces: Mutex<()>,
}

impl From<Limiter> for Lane {
    fn from(limiter: Limiter) -> Self {
        Self { limiter, pieces: Mutex::default() }
    }
}

impl Lane {
    /// Waits until this much of a piece may pass: one quantum at most.
    pub async fn pass(&self, bytes: usize) {
        let is_capped = self.limiter.bytes_per_second().is_some();
        let _turn = if is_capped { Some(self.pieces.lock().await) } else { None };
        self.limiter.take(bytes).await;
    }

    pub async fn write_pieces(&self, to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        for quantum in bytes.chunks(self.limiter.quantum()) {
            self.pass(quantum.len()).await;
            to.write_all(quantum).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_deposit_does_not_wait_behind_hundreds_of_pieces() {
        let lane = Lane::from(Limiter::new(Some(250_000)));
        let serve = async |_| lane.write_pieces(&mut tokio::io::sink(), &[0; 50_000]).await;
        tokio::select! {
            biased;
            _ = join_all((0..100).map(serve)) => panic!("the pieces went first"),
            () = lane.limiter.take(20_000) => assert!(lane.limiter.bytes() < 50_000),
        }
    }
}
