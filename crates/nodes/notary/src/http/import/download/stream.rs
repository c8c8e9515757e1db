//! Fetching a file whose server sends it only from its start, or tells no size or no version.
//!
//! Such a file is too large to hold, so the reader gets its bytes as they come, all but the last. Each further reply must begin
//! with the bytes that the reader has had.

use std::{mem, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Download, Reply, SourceFailure, stopped};
use crate::http::import::{source::Chunks, spool::TemporarySpool};

const CHUNK_BYTES: usize = 8 << 20;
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
                reply.chunks = set_aside(reply.chunks, self.shared.spool.temporary()).await?;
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
                    "the server sends more than the {size} bytes that it said it has. Download it, check it, and give the file"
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
}

/// Frees a connection, by reading the rest of its reply into the spool. Nobody was granted that room, so the store may take it back.
async fn set_aside(chunks: Chunks, spool: TemporarySpool) -> Result<Chunks, SourceFailure> {
    let no_room = || SourceFailure::Local("this notary's disk has no room to keep it".into());
    let (mut chunks, mut blocks) = (chunks.fuse(), 0);
    while !chunks.is_done() {
        let mut block = Vec::new();
        while block.len() < CHUNK_BYTES
            && let Some(chunk) = chunks.try_next().await?
        {
            block.extend_from_slice(&chunk);
        }
        if !spool.0.keep(0, blocks, block.into()).await {
            return Err(no_room());
        }
        blocks += 1;
    }
    let spool = Arc::new(spool);
    let load = move |number| {
        let spool = spool.clone();
        async move { spool.0.load(0, number).await.ok_or_else(no_room) }
    };
    Ok(stream::iter(0..blocks).then(load).boxed())
}

#[cfg(test)]
#[tokio::test]
async fn a_reply_that_is_set_aside_comes_back_whole_unless_the_store_needs_its_room() {
    let dir = tempfile::tempdir().unwrap();
    let disk = assay_limits::DiskReserve::of(dir.path());
    let spool = crate::http::import::spool::Spool::new(dir.path().into(), disk.clone());
    let task = spool.of_task(assay_dataflow::JobId(1), assay_commitment::Hash([1; 32]));
    let sent = [1, 2, 3].map(|byte| Bytes::from(vec![byte; CHUNK_BYTES / 2]));
    for is_store_short in [false, true] {
        let kept = set_aside(stream::iter(sent.clone().map(Ok)).boxed(), task.temporary()).await.unwrap();
        assert_eq!(disk.claim(if is_store_short { u64::MAX } else { 1 }).is_err(), is_store_short);
        let read = kept.try_collect::<Vec<_>>().await;
        assert!(read.ok().map(|blocks| blocks.concat()) == (!is_store_short).then(|| sent.concat()));
    }
}
