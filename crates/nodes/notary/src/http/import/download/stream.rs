//! Fetching a file whose server sends it only from its start, or tells no size or no version.
//!
//! Such a file is too large to hold, so the reader gets its bytes as they come, all but the last. Each further reply must begin
//! with the bytes that the reader has had.

use std::{
    io::{self, ErrorKind, SeekFrom},
    mem,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio_util::io::ReaderStream;

use super::{Download, Reply, SourceFailure, stopped};
use crate::http::import::source::Chunks;

const CHUNK_BYTES: usize = 1 << 20;
const NO_END: &str = "the server tells neither its length nor where it ends, so a cut would not show. \
                      Download it, check it, and give the file";

/// What the replies so far have brought of the range.
struct Seen {
    start: u64,
    hasher: blake3::Hasher,
    /// The last bytes, which the reader has not had.
    held: Bytes,
}

impl Download {
    pub(super) async fn fetch_stream(&mut self, mut first: Option<Reply>) -> Result<(), SourceFailure> {
        let mut seen = Seen { start: self.due.start, hasher: blake3::Hasher::new(), held: Bytes::new() };
        let mut last_end = None;
        let stop = self.stop.clone();
        self.shared.streaming.lock().unwrap().insert(self.file);
        loop {
            let reading = async {
                let reply = match first.take() {
                    Some(reply) => reply,
                    None => self.open(None).await?,
                };
                self.read_reply(reply, &mut seen).await
            };
            match stop.run_until_cancelled(reading).await.ok_or_else(stopped)? {
                Ok(is_believed) if is_believed || last_end == Some(seen.hasher.count()) => break,
                Ok(_) => last_end = Some(seen.hasher.count()),
                Err(failure) => self.wait_after(failure).await?,
            }
        }
        self.shared.streaming.lock().unwrap().remove(&self.file);
        if seen.held.is_empty() { Ok(()) } else { self.give(seen.held).await }
    }

    /// Reads to the end of the range, and returns whether this reply is to be believed by itself.
    async fn read_reply(&mut self, mut reply: Reply, seen: &mut Seen) -> Result<bool, SourceFailure> {
        if reply.range.is_some() {
            return Err(SourceFailure::WrongRange);
        }
        let size = self.source().listed.bytes;
        if size.is_none() && !reply.marks_its_end {
            return Err(SourceFailure::Unusable(NO_END.into()));
        }
        let seen_end = seen.start + seen.hasher.count();
        let seen_hash = seen.hasher.finalize();
        let mut again = blake3::Hasher::new();
        let mut offset = 0;
        let mut verdict = None;
        // A file must end where it was said to.
        while offset < self.due.end || size == Some(self.due.end) {
            if verdict.is_none() && self.is_in_the_way().await {
                reply.chunks = self.set_aside(reply.chunks).await?;
                verdict = Some(self.is_unchanged().await?);
            }
            let Some(chunk) = reply.chunks.try_next().await? else { break };
            let within = |at: u64| at.saturating_sub(offset).min(chunk.len() as u64) as usize;
            again.update(&chunk[within(seen.start)..within(seen_end)]);
            let new = chunk.slice(within(seen_end)..within(self.due.end));
            let reaches_new = offset < seen_end && seen_end <= offset + chunk.len() as u64;
            if reaches_new && again.finalize() != seen_hash {
                return Err(SourceFailure::Changed);
            }
            offset += chunk.len() as u64;
            if let Some(size) = size.filter(|&size| offset > size) {
                return Err(SourceFailure::Unusable(format!(
                    "the server sends more than the {size} bytes that it said it has. Use a pipe from curl"
                )));
            }
            if !new.is_empty() {
                seen.hasher.update(&new);
                let earlier = mem::replace(&mut seen.held, new);
                if !earlier.is_empty() {
                    self.give(earlier).await?;
                }
            }
        }
        drop(reply.chunks);
        if offset < if size.is_some() { self.due.end } else { seen_end } {
            return Err(SourceFailure::Passing("the reply was cut short".into()));
        }
        match verdict {
            _ if offset == 0 => Err(SourceFailure::Empty),
            Some(verdict) => Ok(verdict),
            None => self.is_unchanged().await,
        }
    }

    /// Waits for the reader to have room, or for another download to be refused. The reader may be waiting for that one, as it
    /// does for the mates of its reads, and the server may allow one connection.
    async fn is_in_the_way(&self) -> bool {
        tokio::select! {
            biased;
            _ = self.reader.reserve() => false,
            () = self.shared.server_is_busy.notified() => true,
        }
    }

    /// Frees a connection, by reading the rest of its reply to the disk. Like the spool, it leaves as much free as it takes.
    async fn set_aside(&self, mut chunks: Chunks) -> Result<Chunks, SourceFailure> {
        let local =
            |why: io::Error| SourceFailure::Local(format!("cannot keep it on this notary's disk: {why}"));
        let notary = &self.shared.notary;
        let mut file = tokio::fs::File::from_std(tempfile::tempfile_in(&notary.scratch).map_err(local)?);
        let mut kept_bytes = 0;
        while let Some(chunk) = chunks.try_next().await? {
            kept_bytes += chunk.len() as u64;
            if !notary.disk.has_room(kept_bytes) {
                return Err(local(ErrorKind::StorageFull.into()));
            }
            let _claim = notary.disk.claim(chunk.len() as u64).map_err(local)?;
            file.write_all(&chunk).await.map_err(local)?;
        }
        file.flush().await.map_err(local)?;
        file.seek(SeekFrom::Start(0)).await.map_err(local)?;
        Ok(ReaderStream::with_capacity(file, CHUNK_BYTES).map_err(local).boxed())
    }
}
