//! Stored pieces as a file that this machine reads.
//!
//! The reader gets every byte once and in order, whichever notaries fail meanwhile. A notary checks its copy before it sends any
//! of it, so a damaged one is never taken for a malformed file.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex},
};

use anyhow::ensure;
use assay_api::notary::{file_range_path, part_range_path};
use assay_commitment::{Piece, PieceRef};
use assay_dataflow::JobId;
use assay_program::InputFile;
use backon::{ConstantBuilder, Retryable};
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use reqwest::Method;
use tokio::{runtime::Handle, sync::mpsc};
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::{LocalFile, Origin};
use crate::{
    Client, Error,
    error::RequestFailure,
    notaries::{NotaryEndpoint, NotaryPool, Purpose},
    params::RECHECK_EVERY,
};

const CHUNKS_AHEAD: usize = 16;

type Reader = mpsc::Sender<io::Result<Bytes>>;

/// Files of one result, or parts of one dataset.
pub(super) struct StoredPieces {
    pub purpose: Purpose,
    /// The job under whose id they are stored.
    pub job: JobId,
    /// Each with its plain length, which is greater for a packed part.
    pub pieces: Vec<(PieceRef, u64)>,
}

impl LocalFile {
    /// The file that is all these pieces, end to end.
    pub(super) fn streamed(client: &Client, name: String, stored: Vec<StoredPieces>, origin: Origin) -> Self {
        let bytes = stored.iter().flat_map(|it| &it.pieces).map(|(_, bytes)| bytes).sum();
        let (client, runtime, stored) = (client.clone(), Handle::current(), Arc::new(stored));
        let file = InputFile::seekable(name, bytes, move |range| {
            let (reader, mut chunks) = mpsc::channel(CHUNKS_AHEAD);
            let (client, stored) = (client.clone(), stored.clone());
            runtime.spawn(async move {
                let sent = tokio::select! {
                    sent = send_range(&client, &stored, range, &reader) => sent,
                    () = reader.closed() => return,
                };
                if let Err(error) = sent {
                    _ = reader.send(Err(io::Error::other(error))).await;
                }
            });
            let chunks = StreamReader::new(stream::poll_fn(move |context| chunks.poll_recv(context)));
            Ok(Box::new(SyncIoBridge::new_with_handle(chunks, runtime.clone())))
        });
        Self { file, bytes: Some(bytes), head: Vec::new(), origin }
    }
}

async fn send_range(
    client: &Client,
    stored: &[StoredPieces],
    range: Range<u64>,
    reader: &Reader,
) -> anyhow::Result<()> {
    let mut offset = 0;
    for source in stored {
        let admission = through_outages(|| source.purpose.admission(client)).await?;
        let notaries = NotaryPool::new(client, source.purpose, admission);
        for &(piece, bytes) in &source.pieces {
            let [start, end] = [range.start, range.end].map(|at| at.saturating_sub(offset).min(bytes));
            if bytes > piece.bytes && start < end {
                let plain = source.unpacked(&notaries, piece).await?;
                ensure!(
                    plain.len() as u64 == bytes,
                    "a part does not have the size that the grid has recorded"
                );
                _ = reader.send(Ok(plain.slice(start as usize..end as usize))).await;
            } else if start < end {
                source.send_piece(&notaries, piece, start..end, reader).await?;
            }
            offset += bytes;
        }
    }
    Ok(())
}

impl StoredPieces {
    async fn unpacked(&self, notaries: &NotaryPool, part: PieceRef) -> anyhow::Result<Bytes> {
        let (reader, mut chunks) = mpsc::channel(CHUNKS_AHEAD);
        let sending = async move { self.send_piece(notaries, part, 0..part.bytes, &reader).await };
        let (sent, chunks) = tokio::join!(
            sending,
            stream::poll_fn(|context| chunks.poll_recv(context)).try_collect::<Vec<Bytes>>()
        );
        sent?;
        let packed = chunks?.concat();
        Ok(tokio::task::spawn_blocking(|| assay_sandbox::packed::unpack(&Piece::from_bytes(packed)))
            .await??
            .into())
    }

    /// If the range is the whole piece, this fails unless what was sent has its hash.
    async fn send_piece(
        &self,
        notaries: &NotaryPool,
        piece: PieceRef,
        Range { start, end }: Range<u64>,
        reader: &Reader,
    ) -> anyhow::Result<()> {
        let path =
            if matches!(self.purpose, Purpose::Dataset(_)) { part_range_path } else { file_range_path };
        let sent = &Mutex::new(blake3::Hasher::new());
        let rest = move || start + sent.lock().unwrap().count()..end;
        let go_on = |notary: NotaryEndpoint| async move {
            if rest().is_empty() {
                return Ok(());
            }
            let response = notary.send(notary.request(Method::GET, &path(self.job, piece, rest()))).await?;
            hand_over(response.chunks(), sent, reader).await?;
            if rest().is_empty() {
                Ok(())
            } else {
                Err(RequestFailure::NoAnswer("its reply was cut short".into()))
            }
        };
        through_outages(|| notaries.run(go_on)).await?;
        let is_genuine = piece.hash == sent.lock().unwrap().finalize().into();
        ensure!(is_genuine || end - start < piece.bytes, "what a notary sent does not have its hash");
        Ok(())
    }
}

/// A try may be dropped wherever it waits, so this never waits between counting a chunk as `sent` and handing it over.
async fn hand_over(
    mut chunks: impl Stream<Item = Result<Bytes, RequestFailure>> + Unpin,
    sent: &Mutex<blake3::Hasher>,
    reader: &Reader,
) -> Result<(), RequestFailure> {
    while let Some(chunk) = chunks.try_next().await? {
        let Ok(slot) = reader.reserve().await else { break };
        sent.lock().unwrap().update(&chunk);
        slot.send(Ok(chunk));
    }
    Ok(())
}

/// The rest of the input may be saved already, so an outage is waited out.
async fn through_outages<T, F: Future<Output = Result<T, Error>>>(
    request: impl Fn() -> F,
) -> Result<T, Error> {
    let mut is_told = false;
    let tell = |error: &Error, _| {
        if !std::mem::replace(&mut is_told, true) {
            eprintln!("{error}\nWaiting to go on.");
        }
    };
    let steadily = ConstantBuilder::new().with_delay(RECHECK_EVERY).without_max_times();
    request.retry(steadily).when(Error::is_transient).notify(tell).await
}

#[test]
fn a_try_that_is_dropped_while_the_reader_lags_has_counted_only_what_it_handed_over() {
    let ((reader, mut taken), sent) = (mpsc::channel(1), Mutex::default());
    let chunks = stream::iter(["first", "second"].map(|chunk| Ok(Bytes::from(chunk))));
    assert!(futures::FutureExt::now_or_never(hand_over(chunks, &sent, &reader)).is_none());
    assert_eq!(sent.lock().unwrap().finalize(), blake3::hash(&taken.try_recv().unwrap().unwrap()));
    assert!(taken.is_empty());
}
