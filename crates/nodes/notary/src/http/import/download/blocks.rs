//! Fetching a file in bounded ranges. Each reply is taken whole, however slow the reader, so no connection is ever held idle.
//!
//! A terabyte takes over 30,000 requests, so some will fail. The next then begins at the first byte that is not believed.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use futures::TryStreamExt;
use tokio::time::Instant;

use super::{Download, Reply, SourceFailure, TaskSpool, stopped};

/// A block should take long beside a round trip, and be a small loss. So its size follows the rate of the last.
const BLOCK_TIME: Duration = Duration::from_secs(4);
pub(super) const FIRST_BLOCK_BYTES: u64 = 4 << 20;
const BLOCK_BYTES_MIN: u64 = 1 << 20;
const BLOCK_BYTES_MAX: u64 = 30 << 20;

impl Download {
    pub(super) async fn fetch_blocks(&mut self) -> Result<(), SourceFailure> {
        self.replay_spool().await?;
        let mut block_bytes = FIRST_BLOCK_BYTES;
        // The first bytes that are due, as a reply has brought them that nothing vouched for.
        let mut doubted = Bytes::new();
        let mut next_reply = None;
        while !self.due.is_empty() {
            let reply = match next_reply.take() {
                Some(reply) => reply,
                None => self.open_patiently(self.range_from(self.due.start, block_bytes)).await?,
            };
            let wanted = match reply.range {
                Some(_) => self.range_from(self.due.start, block_bytes),
                None if self.due.end - self.due.start <= BLOCK_BYTES_MAX => self.due.clone(),
                None => return self.fetch_stream(Some(reply)).await,
            };
            let began = Instant::now();
            let block = match self.receive(reply, wanted).await {
                Ok(block) => block,
                Err(failure) => {
                    self.wait_after(failure).await?;
                    continue;
                }
            };
            let in_time = block.len() as f64 * BLOCK_TIME.div_duration_f64(began.elapsed());
            block_bytes = (in_time as u64).clamp(BLOCK_BYTES_MIN, BLOCK_BYTES_MAX);

            let twice = block.len().min(doubted.len());
            let mut believed = if block[..twice] == doubted[..twice] { twice } else { 0 };
            let next = self.range_from(self.due.start + block.len() as u64, block_bytes);
            if believed < block.len() && self.vouch(next, &mut next_reply).await? {
                believed = block.len();
            }
            doubted = block.slice(believed..);
            self.keep_and_give(block.slice(..believed)).await?;
        }
        Ok(())
    }

    fn range_from(&self, start: u64, bytes: u64) -> Range<u64> {
        start..self.due.end.min(start.saturating_add(bytes))
    }

    fn spool(&self) -> Option<TaskSpool> {
        (self.shared.keeps_blocks && self.source().is_downloaded()).then(|| self.shared.spool.clone())
    }

    async fn replay_spool(&mut self) -> Result<(), SourceFailure> {
        let Some(spool) = self.spool() else { return Ok(()) };
        while !self.due.is_empty()
            && let Some(mut block) = spool.load(self.file, self.due.start).await
        {
            block.truncate((self.due.end - self.due.start).try_into().unwrap_or(usize::MAX));
            self.give(block).await?;
        }
        Ok(())
    }

    /// Sends no request until the reader has room for the block.
    async fn open_patiently(&mut self, range: Range<u64>) -> Result<Reply, SourceFailure> {
        loop {
            let opening = async {
                _ = self.reader.reserve().await;
                self.open(Some(range.clone())).await
            };
            match self.stop.run_until_cancelled(opening).await.ok_or_else(stopped)? {
                Ok(reply) => return Ok(reply),
                Err(failure) => self.wait_after(failure).await?,
            }
        }
    }

    /// As much of `wanted` as the reply brings before it ends, breaks or is stopped. That is at least one byte.
    async fn receive(&self, mut reply: Reply, wanted: Range<u64>) -> Result<Bytes, SourceFailure> {
        let size = self.source().listed.bytes.unwrap_or(0);
        let mut promised = reply.range.clone().unwrap_or(0..size);
        if !promised.contains(&wanted.start) || promised.end > size {
            return Err(SourceFailure::WrongRange);
        }
        let mut block = Vec::with_capacity((wanted.end.min(promised.end) - wanted.start) as usize);
        let failure = loop {
            let chunk = match self.stop.run_until_cancelled(reply.chunks.try_next()).await {
                Some(Ok(Some(chunk))) if chunk.len() as u64 <= promised.end - promised.start => chunk,
                Some(Ok(None)) if promised.is_empty() => return Ok(block.into()),
                Some(Ok(None)) if !reply.marks_its_end => {
                    break SourceFailure::Passing("the reply was cut short".into());
                }
                Some(Ok(_)) => return Err(SourceFailure::WrongRange),
                Some(Err(failure)) => break failure,
                None => break stopped(),
            };
            let within = |offset: u64| offset.saturating_sub(promised.start).min(chunk.len() as u64) as usize;
            block.extend_from_slice(&chunk[within(wanted.start)..within(wanted.end)]);
            promised.start += chunk.len() as u64;
            if promised.start >= wanted.end && !promised.is_empty() {
                return Ok(block.into());
            }
        };
        // Nothing but its end shows that a whole file is no longer than it was said to be.
        if promised.is_empty() && reply.range.is_none() {
            block.pop();
        }
        if block.is_empty() { Err(failure) } else { Ok(block.into()) }
    }

    /// Whether the block that has just come is to be believed. If the reader has room for the `next` too, asking for that tells.
    async fn vouch(&self, next: Range<u64>, next_reply: &mut Option<Reply>) -> Result<bool, SourceFailure> {
        if next.is_empty() || self.reader.capacity() < 2 || self.stop.is_cancelled() {
            return self.is_unchanged().await;
        }
        match self.open(Some(next)).await {
            Ok(reply) => *next_reply = Some(reply),
            Err(failure) => return self.is_unchanged_despite(failure).await,
        }
        Ok(true)
    }

    async fn keep_and_give(&mut self, block: Bytes) -> Result<(), SourceFailure> {
        match self.spool() {
            _ if block.is_empty() => Ok(()),
            // The next try must have a reply, to learn the checksum from.
            _ if self.shared.has_checksum(self.file)
                && self.due.end - self.due.start == block.len() as u64 =>
            {
                self.give(block).await
            }
            Some(spool) => {
                let keeping = spool.keep(self.file, self.due.start, block.clone());
                tokio::join!(keeping, self.give(block)).1
            }
            None => self.give(block).await,
        }
    }

    pub(super) async fn give(&mut self, block: Bytes) -> Result<(), SourceFailure> {
        let bytes = block.len();
        let sent = self.stop.run_until_cancelled(self.reader.send(block)).await;
        sent.and_then(Result::ok).ok_or_else(stopped)?;
        self.advance(bytes);
        Ok(())
    }
}
