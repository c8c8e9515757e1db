//! Sending bytes to a stranger, at the strangers' rate, for as long as the result is published.

use std::{
    io,
    net::IpAddr,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{Cause, Problem, notary::file_range_path};
use assay_dataflow::JobId;
use assay_ledger::Ledger;
use assay_liveness::LEASE;
use axum::{body::Body, http::HeaderMap, response::Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{
    BYTES_PER_SECOND, PublishedResults,
    archive::{Archive, Segment},
    not_published,
    range::Portion,
    slots::Slot,
};
use crate::params::{DOWNLOAD_STALL_MAX, LEDGER_POLL, PUBLIC_CONFIRMED_FOR};

/// Downloads take turns at the rate limiter in pieces of at most this size.
const TURN_BYTES_MAX: usize = 64 << 10;
/// A notary checks a whole file before it sends any of it. So many bytes of that are paid for like one that is sent, or
/// asking again and again for one byte of a large file would keep the notaries' disks busy.
const CHECKED_BYTES_PER_SENT: u64 = 50;

/// What a stranger may download of a result.
pub(crate) enum Wanted<'a> {
    Receipt,
    /// The receipt without its list of files.
    ShortReceipt,
    Archive,
    /// By its path in the result.
    File(&'a str),
}

impl PublishedResults {
    /// A failure after the first byte cuts the connection, so nobody takes a short download for a whole one.
    pub async fn download(
        self: Arc<Self>,
        ledger: &Ledger,
        job: JobId,
        wanted: Wanted<'_>,
        from: IpAddr,
        request: &HeaderMap,
    ) -> Result<Response, Problem> {
        let slot = self.slot(from)?;
        let result = self.result(ledger, job, from).await?;
        let (segment, version) = match wanted {
            Wanted::Receipt => (Segment::InMemory(result.archive.receipt.clone()), result.version),
            Wanted::ShortReceipt => (Segment::InMemory(result.short_receipt.clone()), result.version),
            Wanted::File(path) => {
                let files = result.archive.listing.files();
                let at = files.binary_search_by(|file| file.path.as_str().cmp(path));
                let piece =
                    files[at.map_err(|_| Cause::NotFound.because("the result has no such file"))?].piece;
                (Segment::AtNotaries(piece), piece.hash)
            }
            Wanted::Archive => {
                let portion = Portion::asked_for(request, result.archive.bytes(), result.version);
                let bytes = portion.bytes.clone();
                let send =
                    async move |download: Download| download.send_archive(&result.archive, bytes).await;
                return Ok(portion.respond(self.start(job, slot, send)));
            }
        };
        let portion = Portion::asked_for(request, segment.bytes(), version);
        let body = self.read_segment(job, segment, portion.bytes.clone()).await?;
        let send = async move |download: Download| {
            let _kept_open = result;
            download.copy(body).await
        };
        Ok(portion.respond(self.start(job, slot, send)))
    }

    /// Runs `send` as a task of its own, so that it ends, and frees its slot, even if the stranger stops reading.
    pub(super) fn start<F>(self: Arc<Self>, job: JobId, slot: Slot, send: impl FnOnce(Download) -> F) -> Body
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let (out, mut chunks) = mpsc::channel(1);
        let sending = tokio::spawn(send(Download {
            results: self,
            job,
            out,
            confirmed_at: Mutex::default(),
            _slot: slot,
        }));
        let failure = stream::once(sending).filter_map(async |ended| match ended {
            Ok(sent) => sent.err().map(Err),
            Err(panic) => Some(Err(io::Error::other(panic))),
        });
        Body::from_stream(stream::poll_fn(move |waker| chunks.poll_recv(waker)).map(Ok).chain(failure))
    }

    async fn read_segment(&self, job: JobId, segment: Segment, bytes: Range<u64>) -> Result<Body, Problem> {
        match segment {
            _ if bytes.is_empty() => Ok(Body::empty()),
            Segment::InMemory(whole) => Ok(whole.slice(bytes.start as usize..bytes.end as usize).into()),
            Segment::AtNotaries(piece) => {
                self.limiter.take((piece.bytes / CHECKED_BYTES_PER_SENT) as usize).await;
                let patience = LEASE + Duration::from_secs(piece.bytes / BYTES_PER_SECOND);
                self.read(job, &file_range_path(job, piece, bytes), patience).await
            }
        }
    }
}

pub(super) struct Download {
    results: Arc<PublishedResults>,
    job: JobId,
    out: mpsc::Sender<Bytes>,
    /// When this coordinator's ledger was last known to be current.
    confirmed_at: Mutex<Option<Instant>>,
    _slot: Slot,
}

impl Download {
    async fn send_archive(&self, archive: &Archive, bytes: Range<u64>) -> io::Result<()> {
        let (mut offset, mut segments) = archive.segments_around(bytes.start);
        while offset < bytes.end
            && let Some(segment) = segments.next()
        {
            let within = bytes.start.saturating_sub(offset)..segment.bytes().min(bytes.end - offset);
            offset += segment.bytes();
            let body =
                self.results.read_segment(self.job, segment, within).await.map_err(io::Error::other)?;
            self.copy(body).await?;
        }
        Ok(())
    }

    pub async fn copy(&self, body: Body) -> io::Result<()> {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = timeout(LEASE, chunks.next()).await? {
            self.send(chunk.map_err(io::Error::other)?).await?;
        }
        Ok(())
    }

    async fn send(&self, bytes: Bytes) -> io::Result<()> {
        for turn in bytes.chunks(TURN_BYTES_MAX) {
            self.results.limiter.take(turn.len()).await;
            self.check_is_published().await?;
            // A copy, so that a connection that has stalled does not keep a whole receipt in memory.
            timeout(DOWNLOAD_STALL_MAX, self.out.send(Bytes::copy_from_slice(turn)))
                .await?
                .map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// A coordinator that is cut off hears of no withdrawal. So the download pauses while there is no majority, and ends after a lease.
    async fn check_is_published(&self) -> io::Result<()> {
        let replica = &self.results.shared.replica;
        if self.confirmed_at.lock().unwrap().is_none_or(|at| at.elapsed() > PUBLIC_CONFIRMED_FOR) {
            let confirm = async {
                while replica.read(|_| ()).await.is_err() {
                    sleep(LEDGER_POLL).await;
                }
            };
            timeout(LEASE, confirm).await?;
            *self.confirmed_at.lock().unwrap() = Some(Instant::now());
        }
        match replica.peek(|ledger| ledger.published(self.job).is_some()) {
            true => Ok(()),
            false => Err(io::Error::other(not_published())),
        }
    }
}
