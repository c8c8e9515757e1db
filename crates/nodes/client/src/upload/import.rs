//! Having the notaries read a job's input from a bucket or an archive, a share each.
//!
//! Any notary cuts a share into the same parts. So if one dies, another takes its share when it has done its own, and
//! skips the parts that were saved.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use assay_api::{
    Cause, Problem,
    notary::{IMPORT_SIZE_PATH, Import, Imported, Measured, import_path},
    signed_url::is_signed,
};
use assay_program::{InputShare, InputSummary};
use futures::{Stream, StreamExt, TryStreamExt, future::try_join_all};
use reqwest::Method;
use tokio::sync::Mutex;
use tokio_util::{
    codec::{FramedRead, LinesCodec},
    io::StreamReader,
};

use super::{SignedAck, Uploader};
use crate::{
    Client,
    error::{Error, RequestFailure, send},
    input::warn,
    notaries::{FirstChoice, NotaryEndpoint, NotaryPool, Purpose},
};

/// The last line of an import describes every file.
const EVENT_BYTES_MAX: usize = 64 << 20;

/// Each try at a share downloads it from its start, which may be paid for. So a file's server may fail only this many in
/// a row that get no further than those before.
const FUTILE_TRIES_MAX: u32 = 3;

type ImportedParts = (Vec<SignedAck>, Vec<InputSummary>);

/// A notary has read a file, and found that its contents cannot be used.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct MalformedImport(Problem);

/// How far the tries at one share have come, of those that a file's server has failed.
#[derive(Default)]
struct FailedTries {
    parts_max: usize,
    futile: u32,
}

impl FailedTries {
    /// Notes one more, which saw this many parts saved, and returns whether to try again.
    fn may_go_on_after(&mut self, parts: usize) -> bool {
        self.futile = if parts > self.parts_max { 0 } else { self.futile + 1 };
        self.parts_max = self.parts_max.max(parts);
        self.futile < FUTILE_TRIES_MAX
    }
}

impl Client {
    /// The size and version of the files at these URLs, as the notaries see them.
    pub(crate) async fn measure(&self, urls: &[String]) -> Result<Measured, Error> {
        let ask = |notary: NotaryEndpoint| async move {
            Ok(send(notary.request(Method::POST, IMPORT_SIZE_PATH).json(urls)).await?.json().await?)
        };
        NotaryPool::new(self, Purpose::Measure, self.measure_capability().await?).run(ask).await
    }
}

/// A lock for each notary, by its URL, since a notary runs one import at a time for a submitter.
type ImportLocks = std::sync::Mutex<BTreeMap<String, Arc<Mutex<()>>>>;

impl Uploader {
    /// Imports the very files that were `measured`. So the shares fit together, whichever notaries read them.
    pub async fn import(
        &self,
        urls: &[String],
        part_bytes: usize,
        checksums: bool,
        measured: &Measured,
    ) -> anyhow::Result<ImportedParts> {
        let (locks, count) = (ImportLocks::default(), self.import_shares);
        let import_share = |index| {
            let share = InputShare { index, count };
            self.import_share(
                Import {
                    urls: urls.into(),
                    version: measured.version,
                    newest_ms: measured.newest_ms,
                    part_bytes: part_bytes as u64,
                    share,
                    checksums,
                    has_begun: false,
                },
                &locks,
            )
        };
        let mut shares = try_join_all((0..count).map(import_share)).await?.into_iter();

        let (mut acks, mut files) = shares.next().expect("there is a share");
        for (more_acks, more_of_files) in shares {
            files.iter_mut().zip(&more_of_files).for_each(|(file, more)| file.add(more));
            acks.extend(more_acks);
        }
        Ok((acks, files))
    }

    async fn import_share(&self, import: Import, locks: &ImportLocks) -> anyhow::Result<ImportedParts> {
        let tries = std::sync::Mutex::default();
        let follow = |notary: NotaryEndpoint| async {
            let lock = locks.lock().unwrap().entry(notary.url().into()).or_default().clone();
            let _turn = lock.lock().await;
            let mut shown_bytes = 0;
            let outcome = self.follow(notary, &import, &mut shown_bytes, &tries).await;
            outcome.inspect_err(|_| self.progress.dec(shown_bytes))
        };
        // A notary keeps what it has read from signed URLs, so each try at such a share goes to the same one.
        let first = match import.urls.iter().any(|url| is_signed(url)) {
            true => FirstChoice::Numbered(usize::from(import.version.0[0]) + usize::from(import.share.index)),
            false => FirstChoice::LeastUsed,
        };
        Ok(self.retry_through_outages(|| self.notaries.run_for(first, follow)).await??)
    }

    async fn follow(
        &self,
        notary: NotaryEndpoint,
        import: &Import,
        shown_bytes: &mut u64,
        tries: &std::sync::Mutex<FailedTries>,
    ) -> Result<Result<ImportedParts, MalformedImport>, RequestFailure> {
        let (mut event, mut acks) = (self.start_import(notary, import).await?, BTreeMap::new());
        loop {
            match next_event(&mut event).await? {
                Imported::Warning(warning) => warn(&self.progress, &warning),
                Imported::Progress { read_bytes, .. } => {
                    self.progress.inc(read_bytes.saturating_sub(*shown_bytes));
                    *shown_bytes = read_bytes;
                }
                Imported::Part(place, ack) => {
                    self.has_begun.store(true, Relaxed);
                    self.saved.add(&ack);
                    acks.insert(place, ack);
                }
                Imported::Done(inputs) => return Ok(Ok((acks.into_values().collect(), inputs))),
                Imported::Failed(problem) if problem.cause == Cause::Invalid => {
                    return Ok(Err(MalformedImport(problem)));
                }
                Imported::Failed(problem)
                    if problem.cause == Cause::NotFound
                        && !tries.lock().unwrap().may_go_on_after(acks.len()) =>
                {
                    let problem = Cause::Conflict.because(format!("{problem} (it was tried several times)"));
                    return Err(RequestFailure::Problem(problem));
                }
                Imported::Failed(problem) => {
                    // A server that has sent bytes is the right one, so its outage is waited out though no part is saved yet.
                    self.has_begun.fetch_or(problem.cause == Cause::NotFound && *shown_bytes > 0, Relaxed);
                    return Err(RequestFailure::Problem(problem));
                }
            }
        }
    }

    async fn start_import(
        &self,
        notary: NotaryEndpoint,
        import: &Import,
    ) -> Result<impl Lines + use<>, RequestFailure> {
        let import = Import { has_begun: self.has_begun.load(Relaxed), ..import.clone() };
        let response = send(notary.request(Method::POST, &import_path(self.job)).json(&import)).await?;
        let bytes = StreamReader::new(response.bytes_stream().map_err(io::Error::other));
        Ok(FramedRead::new(bytes, LinesCodec::new_with_max_length(EVENT_BYTES_MAX)).map(Result::ok))
    }
}

trait Lines: Stream<Item = Option<String>> + Unpin {}
impl<S: Stream<Item = Option<String>> + Unpin> Lines for S {}

async fn next_event(lines: &mut impl Lines) -> Result<Imported, RequestFailure> {
    let event = lines.next().await.flatten().and_then(|line| serde_json::from_str(&line).ok());
    event.ok_or_else(|| RequestFailure::NoAnswer("the import was cut short".into()))
}
