//! One transfer: some pieces from one holder.
//!
//! It has no deadline, since an honest home uplink shared by hundreds is very slow. It fails when bytes stop
//! coming, or at the first that is wrong.

use std::{
    io,
    sync::Mutex,
    time::{Duration, Instant},
};

use assay_commit::Mismatch;
use assay_net::{Connection, Error, RecvStream, encode_frame};
use assay_protocol::Peer;
use tokio::time::{timeout, timeout_at};

use super::{Errand, PIECE_FOLLOWS, Place, Query, Want};
use crate::{links::Lane, shelf::Stash};

/// A holder sends its streams a packet each in turn. At 2 Mbit/s, a round of 2,000 takes this long.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// The time that each byte buys, so that a byte now and then cannot keep a transfer alive: 128 bytes a second.
const TIME_PER_BYTE: Duration = Duration::from_micros(8000);
const READ_BYTES_MAX: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum PullError {
    #[error("it does not have every piece")]
    Missing,
    #[error("it sent wrong bytes")]
    Forged,
    #[error(transparent)]
    Lost(#[from] Error),
    /// Our own fault, which no other holder would mend.
    #[error(transparent)]
    Local(io::Error),
}

/// How a transfer is getting on: the bytes so far, and when the last came.
pub struct Progress(Mutex<(u64, Instant)>);

impl Progress {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new((0, now)))
    }

    pub fn get(&self) -> (u64, Instant) {
        *self.0.lock().unwrap()
    }

    pub fn add(&self, bytes: u64, now: Instant) {
        let mut progress = self.0.lock().unwrap();
        *progress = (progress.0 + bytes, now);
    }
}

impl Errand<'_> {
    /// Puts each piece in the stash as it arrives, so those before a failure are not lost.
    pub async fn pull(
        self,
        holder: &Peer,
        wants: &[Want],
        stash: &Stash,
        progress: &Progress,
    ) -> Result<(), PullError> {
        if holder.id == self.node.key.id() {
            return self.take_from_shelf(wants, stash).await;
        }
        let connection = self.node.peers.pool.connection(holder).await?;
        let pulled = async {
            let query = encode_frame(&Query::Pieces(wants.to_vec()));
            // Our own uplink may be what is slow, so this is generous.
            let request = timeout(10 * SILENCE_MAX, self.request(&connection, &query));
            let stream = request.await.map_err(|_| Error::Timeout(10 * SILENCE_MAX))??;
            let expected =
                wants.iter().fold(0, |sum, want| want.name.bytes.saturating_add(sum).saturating_add(1));
            let _awaited = connection.await_reply(expected);
            let mut inflow =
                Inflow::new(&connection, stream, &self.node.link_with(holder.id).down, progress, expected);
            self.receive(holder, wants, &mut inflow, stash).await
        };
        // A holder that has restarted ignores its old connections.
        pulled.await.inspect_err(|error| {
            if matches!(error, PullError::Lost(_)) {
                self.node.peers.pool.forget(&connection);
            }
        })
    }

    async fn receive(
        self,
        holder: &Peer,
        wants: &[Want],
        inflow: &mut Inflow<'_>,
        stash: &Stash,
    ) -> Result<(), PullError> {
        let mut outcome = Ok(());
        for want in wants {
            if inflow.byte().await? != PIECE_FOLLOWS {
                outcome = Err(PullError::Missing);
                continue;
            }
            let (mut decoder, backing) =
                stash.expect(&self.node.shelf, want.name).map_err(PullError::Local)?;
            let blame =
                |error| if Mismatch::caused(&error) { PullError::Forged } else { PullError::Local(error) };
            let piece = loop {
                let mut unread = &inflow.buffer[inflow.start..inflow.end];
                let piece = decoder.feed(&mut unread).map_err(blame)?;
                inflow.start = inflow.end - unread.len();
                match piece {
                    Some(piece) => break piece,
                    None => inflow.refill().await?,
                }
            };
            stash.insert(piece, backing);
            tracing::trace!(holder = ?holder.id, piece = ?want.place, "fetched");
            #[cfg(feature = "lab")]
            if let Some(mischief) = &self.node.mischief {
                mischief.moved(&self.ticket.body, holder.id, crate::Direction::Fetched, want.name.bytes);
            }
        }
        outcome
    }

    async fn take_from_shelf(self, wants: &[Want], stash: &Stash) -> Result<(), PullError> {
        let mut outcome = Ok(());
        for want in wants {
            let Place::Output { task, piece } = want.place else { return Err(PullError::Missing) };
            match self.node.shelved(self.ticket.body.job, task, piece, want.name).await {
                Some((output, piece)) => stash.borrow_from(output, piece),
                None => outcome = Err(PullError::Missing),
            }
        }
        outcome
    }
}

/// A stream that must keep coming. Time spent waiting for our own rate limit is not held against it.
struct Inflow<'a> {
    connection: &'a Connection,
    stream: RecvStream,
    lane: &'a Lane,
    progress: &'a Progress,
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    patience: Duration,
}

impl<'a> Inflow<'a> {
    fn new(
        connection: &'a Connection,
        stream: RecvStream,
        lane: &'a Lane,
        progress: &'a Progress,
        expected: u64,
    ) -> Self {
        let buffer = vec![0; expected.min(READ_BYTES_MAX.min(lane.limiter.quantum()) as u64) as usize];
        Self { connection, stream, lane, progress, buffer, start: 0, end: 0, patience: SILENCE_MAX }
    }

    async fn byte(&mut self) -> Result<u8, Error> {
        if self.start == self.end {
            self.refill().await?;
        }
        self.start += 1;
        Ok(self.buffer[self.start - 1])
    }

    async fn refill(&mut self) -> Result<(), Error> {
        let deadline = Instant::now() + self.patience;
        let read = timeout_at(deadline.into(), self.stream.read(&mut self.buffer)).await;
        let read = read.map_err(|_| Error::Timeout(SILENCE_MAX))?.map_err(io::Error::from)?;
        let (bytes, now) = (read.ok_or(Error::Ended)?, Instant::now());
        self.patience =
            SILENCE_MAX.min(deadline.saturating_duration_since(now) + TIME_PER_BYTE * bytes as u32);
        self.connection.count_reply(bytes);
        self.progress.add(bytes as u64, now);
        (self.start, self.end) = (0, bytes);
        self.lane.pass(bytes).await;
        Ok(())
    }
}
