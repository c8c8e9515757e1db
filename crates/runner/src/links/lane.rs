//! One direction of a runner's link, on which requests overtake pieces.
//!
//! A new mapper's uplink has hundreds of replies queued. If that worker's own requests and deposits took turns
//! with each of them, every one would wait seconds, and the holders that it should be draining would stand idle.
//! So pieces first queue among themselves, and together take the turn of one stream.
//!
//! Pieces for notaries have a queue of their own. Until a table is sealed, its holder's death loses all that was
//! fetched for it, and as one reader in hundreds a notary took seconds over what needs less than one.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_net::Limiter;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Mutex,
    time::Instant,
};

/// Fits in one packet on any path.
const TURN_BYTES_MIN: u64 = 1150;
/// QUIC copies a write up to this length, and then nothing tells when it has arrived.
pub const COPIED_BYTES_MAX: usize = 1452;
/// Readers give up after ten seconds of silence, and a request may come between any two pieces' turns.
const ROUND_SECONDS_MAX: u64 = 3;

#[derive(Default)]
pub struct Lane {
    /// All but pieces use it directly.
    pub limiter: Limiter,
    for_workers: Mutex<()>,
    for_notaries: Mutex<()>,
    /// Counts them: each holds a clone.
    writers: Arc<()>,
    /// The latest turn came after more than a round.
    is_behind: AtomicBool,
}

impl From<Limiter> for Lane {
    fn from(limiter: Limiter) -> Self {
        Self { limiter, ..Self::default() }
    }
}

impl Lane {
    /// Waits until this much of a piece may pass. Others wait meanwhile, so it should be little.
    pub async fn pass(&self, bytes: usize) {
        self.pass_in(&self.for_workers, bytes).await;
    }

    async fn pass_in(&self, queue: &Mutex<()>, bytes: usize) {
        // Turns that come late, or are bound to, must not be made later still: readers would take us for dead.
        let is_crowded = self.is_behind.load(Relaxed) || self.share() < TURN_BYTES_MIN / ROUND_SECONDS_MAX;
        let queue = if is_crowded { &self.for_workers } else { queue };
        let (is_capped, since) = (self.limiter.bytes_per_second().is_some(), Instant::now());
        let _turn = if is_capped { Some(queue.lock().await) } else { None };
        self.is_behind.store(since.elapsed() > Duration::from_secs(ROUND_SECONDS_MAX), Relaxed);
        self.limiter.take_repaying(bytes, self.debt_bytes_max(bytes)).await;
    }

    pub async fn write_pieces(&self, to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        self.write_in(&self.for_workers, to, bytes).await
    }

    /// All notaries together get as many turns as all workers, until the workers' come late.
    pub async fn write_for_notary(&self, to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        self.write_in(&self.for_notaries, to, bytes).await
    }

    async fn write_in(
        &self,
        queue: &Mutex<()>,
        to: &mut (impl AsyncWrite + Unpin),
        mut bytes: &[u8],
    ) -> io::Result<()> {
        let _writing = self.writers.clone();
        while !bytes.is_empty() {
            // The last turn takes in a short remainder, which would not buy a round of its reader's patience.
            let usual = self.turn_bytes();
            let length = if bytes.len() > usual + COPIED_BYTES_MAX { usual } else { bytes.len() };
            let turn = bytes.split_off(..length).expect("it is within the slice");
            self.pass_in(queue, turn.len()).await;
            to.write_all(turn).await?;
        }
        Ok(())
    }

    pub async fn write_request(&self, to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        for turn in bytes.chunks(self.limiter.quantum()) {
            self.limiter.take_repaying(turn.len(), self.debt_bytes_max(turn.len())).await;
            to.write_all(turn).await?;
        }
        Ok(())
    }

    /// In a crowd, debts wait: paying them now would stretch the round until readers took us for dead.
    fn debt_bytes_max(&self, turn_bytes: usize) -> usize {
        // Shares grow as a crowd is served, but those who are left have been waiting all along.
        if self.is_behind.load(Relaxed) && Arc::strong_count(&self.writers) > 1 {
            return 0;
        }
        let share = usize::try_from(self.share().saturating_mul(ROUND_SECONDS_MAX)).unwrap_or(usize::MAX);
        share.saturating_sub(turn_bytes)
    }

    /// Each writer's bytes a second.
    pub fn share(&self) -> u64 {
        self.limiter.bytes_per_second().unwrap_or(u64::MAX) / Arc::strong_count(&self.writers) as u64
    }

    /// Long turns cost less. With many writers they shrink, so that each reader hears from us about once a second.
    fn turn_bytes(&self) -> usize {
        self.share().clamp(TURN_BYTES_MIN, self.limiter.quantum() as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use assay_net::{Direction, Meter};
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

    #[tokio::test(start_paused = true)]
    async fn even_in_a_crowd_a_write_ends_with_a_turn_that_quic_does_not_copy() {
        let lane = Lane::from(Limiter::new(Some(TURN_BYTES_MIN / 2)));
        let (mut to, mut from) = tokio::io::duplex(1 << 20);
        let turns = async {
            let (mut turns, mut buffer) = (Vec::new(), [0; 4600]);
            while turns.iter().sum::<usize>() < buffer.len() {
                turns.push(tokio::io::AsyncReadExt::read(&mut from, &mut buffer).await.unwrap());
            }
            turns
        };
        assert_eq!(tokio::join!(lane.write_pieces(&mut to, &[0; 4600]), turns).1, [1150, 1150, 2300]);
    }

    #[tokio::test(start_paused = true)]
    async fn notaries_get_half_of_a_crowded_link_however_many_they_are() {
        let lane = Lane::from(Limiter::new(Some(250_000)));
        let serve = async |_| lane.write_pieces(&mut tokio::io::sink(), &[0; 50_000]).await;
        let seal = async |_| lane.write_for_notary(&mut tokio::io::sink(), &[0; 200_000]).await;
        tokio::select! {
            biased;
            _ = join_all((0..100).map(serve)) => panic!("the pieces went first"),
            _ = join_all((0..5).map(seal)) => assert!((1_800_000..2_300_000).contains(&lane.limiter.bytes())),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_not_left_in_silence_while_our_own_requests_pay_for_its_dials() {
        let dials = Meter { direction: Direction::Up, read: Box::new(|| 1000 * 10_000) };
        let lane = Lane::from(Limiter::metered(Some(250_000), dials));
        let (mut writers, mut readers): (Vec<_>, Vec<_>) = (0..600).map(|_| tokio::io::duplex(9000)).unzip();
        let serve = join_all(writers.iter_mut().map(|to| lane.write_pieces(to, &[0; 9000])));
        let ask = async { while lane.write_request(&mut tokio::io::sink(), &[0; 300]).await.is_ok() {} };
        let silence = Duration::from_secs(10);
        assert!(tokio::time::timeout(silence, async { tokio::join!(serve, ask) }).await.is_err());
        drop(writers);
        for reader in &mut readers {
            assert!(tokio::io::AsyncReadExt::read_u8(reader).await.is_ok());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_of_a_dwindling_crowd_does_not_wait_while_all_its_dials_are_paid_for() {
        let dials = Meter { direction: Direction::Up, read: Box::new(|| 1000 * 10_000) };
        let lane = Lane::from(Limiter::metered(Some(250_000), dials));
        let serve = async |_| lane.write_pieces(&mut tokio::io::sink(), &[0; 1900]).await;
        assert!(tokio::time::timeout(Duration::from_secs(6), join_all((0..600).map(serve))).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_notarys_long_read_leaves_no_crowd_in_silence() {
        for (readers, piece_bytes) in [(2000, 1150), (600, 1900)] {
            let dials = Meter { direction: Direction::Up, read: Box::new(|| 1000 * 10_000) };
            let (lane, start) = (Lane::from(Limiter::metered(Some(250_000), dials)), Instant::now());
            let serve = async |_| lane.write_pieces(&mut tokio::io::sink(), &vec![0; piece_bytes]).await;
            let seal =
                async { while lane.write_for_notary(&mut tokio::io::sink(), &[0; 16_384]).await.is_ok() {} };
            tokio::select! { biased; _ = join_all((0..readers).map(serve)) => {}, () = seal => {} }
            assert!(start.elapsed() < Duration::from_secs(10), "{readers} waited {:?}", start.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_thousand_readers_each_hear_in_one_round_while_their_dials_are_paid_for() {
        let dials = Meter { direction: Direction::Up, read: Box::new(|| 2000 * 7000) };
        let lane = Lane::from(Limiter::metered(Some(250_000), dials));
        let (mut writers, mut readers): (Vec<_>, Vec<_>) = (0..2000).map(|_| tokio::io::duplex(9000)).unzip();
        let serve = join_all(writers.iter_mut().map(|to| lane.write_pieces(to, &[0; 9000])));
        // The first few writers began before there was a crowd, and took longer turns.
        let round = Duration::from_secs(11);
        assert!(tokio::time::timeout(round, serve).await.is_err());
        drop(writers);
        for reader in &mut readers {
            assert!(tokio::io::AsyncReadExt::read_u8(reader).await.is_ok());
        }
    }
}
