//! Getting a job's input into the store.
//!
//! One thread cuts while several parts travel, each to the next notary in turn. Memory is bounded by the parts in
//! flight, whatever the size of the input.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_api::{
    Cause, Upload,
    notary::{Import, Imported, PART_BYTES_MAX, attachment_path, import_path, part_path},
};
use assay_commit::{Piece, PieceRef, Signed};
use assay_dataflow::JobId;
use assay_kernel::{CutError, InputSummary, Program};
use assay_protocol::Saved;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
use indicatif::ProgressBar;
use reqwest::Method;
use tokio::{sync::mpsc, task::JoinHandle, time::sleep};
use tokio_util::{
    codec::{FramedRead, LinesCodec},
    io::StreamReader,
};

use crate::{
    Client, Error, LocalFile,
    error::{Miss, send},
    input::warn,
    notaries::{Direction, Notaries, Notary},
};

/// With two more parts in the cutter's hands, a client stays under 400 MB.
const BYTES_IN_FLIGHT: usize = 256 << 20;
/// A notary tallies each part on one core, so this also bounds the cores that one client keeps busy.
const PARTS_IN_FLIGHT_MAX: usize = 16;
/// A side input's pieces are 64 MiB each.
const ATTACHMENTS_AT_ONCE: usize = 4;
/// Below this size, asking whether a part is saved costs about as much as sending it.
const ASK_FIRST_BYTES: u64 = 256 << 10;
/// The last line of an import describes every file.
const NEWS_BYTES_MAX: usize = 64 << 20;
/// Each try sends every part in flight to every notary, so a long outage is not probed more often than this.
const OUTAGE_RETRY_DELAY: Duration = Duration::from_secs(5);

type Slip = Signed<Saved>;

/// A thread that cuts files into parts, no faster than they are taken. It stops when this is dropped.
pub(crate) struct Cutter {
    parts: mpsc::Receiver<(PieceRef, Bytes)>,
    thread: JoinHandle<Result<Vec<InputSummary>, CutError>>,
    part_bytes: usize,
}

impl Cutter {
    pub fn start(
        program: Arc<dyn Program>,
        files: &[LocalFile],
        part_bytes: usize,
        read: &ProgressBar,
    ) -> Self {
        let files: Vec<_> = files.iter().map(|file| file.counted(read)).collect();
        let (sender, parts) = mpsc::channel(1);
        let thread = tokio::task::spawn_blocking(move || {
            program.cut(&files, part_bytes, &mut |part| {
                let named = (PieceRef::of(&part), part.into());
                sender.blocking_send(named).map_err(|_| io::Error::other("the upload has stopped"))
            })
        });
        Self { parts, thread, part_bytes }
    }

    /// The parts' names, with nothing uploaded.
    pub async fn names(mut self) -> anyhow::Result<Vec<PieceRef>> {
        let names = self.parts().map(|(name, _)| name).collect().await;
        self.thread.await??;
        Ok(names)
    }

    fn parts(&mut self) -> impl Stream<Item = (PieceRef, Bytes)> {
        stream::poll_fn(|context| self.parts.poll_recv(context))
    }
}

pub(crate) struct Uploader {
    job: JobId,
    notaries: Notaries,
    progress: ProgressBar,
    /// Whether any of the input is in the store. From then on there is something to lose by giving up.
    has_begun: AtomicBool,
    /// Whether the user has been told of the present outage.
    is_waiting: AtomicBool,
}

impl Uploader {
    pub fn new(client: &Client, upload: &Upload, progress: &ProgressBar) -> Self {
        let notaries = Notaries::new(client, upload.id, Direction::Upload, upload.admission.clone());
        let (has_begun, is_waiting) = Default::default();
        Self { job: upload.id, notaries, progress: progress.clone(), has_begun, is_waiting }
    }

    pub async fn attach(&self, attachments: &[Piece]) -> anyhow::Result<Vec<Slip>> {
        let attach = async |piece: &Piece| -> anyhow::Result<Slip> {
            let (path, bytes) = (attachment_path(self.job, piece.name()), piece.to_bytes()?);
            Ok(self.notaries.run(|notary| put(notary, &path, bytes.clone())).await?)
        };
        let mut slips = Vec::new();
        for batch in attachments.chunks(ATTACHMENTS_AT_ONCE) {
            slips.extend(try_join_all(batch.iter().map(attach)).await?);
        }
        Ok(slips)
    }

    pub async fn send(&self, mut cutter: Cutter) -> anyhow::Result<(Vec<Slip>, Vec<InputSummary>)> {
        let in_flight = (BYTES_IN_FLIGHT / cutter.part_bytes.max(1)).clamp(2, PARTS_IN_FLIGHT_MAX);
        let saving = cutter.parts().enumerate().map(|(index, (name, bytes))| async move {
            Ok::<_, Error>((index, self.save(name, bytes).await?))
        });
        // Unordered, so that one part stuck at a frozen notary does not hold up the rest.
        let mut slips: Vec<_> = saving.buffer_unordered(in_flight).try_collect().await?;
        slips.sort_by_key(|&(index, _)| index);
        Ok((slips.into_iter().map(|(_, slip)| slip).collect(), cutter.thread.await??))
    }

    async fn save(&self, name: PieceRef, bytes: Bytes) -> Result<Slip, Error> {
        let path = part_path(self.job, name);
        let save = |notary: Notary| async {
            if name.bytes >= ASK_FIRST_BYTES {
                match send(notary.request(Method::GET, &path)).await {
                    Err(Miss::Problem(problem)) if problem.cause == Cause::NotFound => {}
                    saved => return Ok(saved?.json().await?),
                }
            }
            put(notary, &path, bytes.clone()).await
        };
        self.outlasting_outages(|| self.notaries.run_for(Some(name.hash), save)).await
    }

    /// Repeats `transfer` for as long as the notaries are down or full, unless nothing has been saved yet.
    async fn outlasting_outages<T, F: Future<Output = Result<T, Error>>>(
        &self,
        transfer: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            let error = match transfer().await {
                Ok(done) => {
                    self.has_begun.store(true, Relaxed);
                    self.is_waiting.store(false, Relaxed);
                    return Ok(done);
                }
                Err(error) if error.is_transient() && self.has_begun.load(Relaxed) => error,
                Err(error) => return Err(error),
            };
            if !self.is_waiting.swap(true, Relaxed) {
                self.progress.suspend(|| eprintln!("{error}\nWhat was uploaded is safe. Waiting to go on."));
            }
            sleep(OUTAGE_RETRY_DELAY).await;
        }
    }

    /// Has a notary cut objects in a bucket. If it dies, the next skips the parts that were saved.
    pub async fn import(
        &self,
        urls: &[String],
        part_bytes: usize,
    ) -> anyhow::Result<(Vec<Slip>, Vec<InputSummary>)> {
        let import = Import { urls: urls.into(), part_bytes: part_bytes as u64 };
        let follow = |notary| async {
            let (mut news, mut slips) = (self.start_import(notary, &import).await?, Vec::new());
            loop {
                match next_news(&mut news).await? {
                    Imported::Warning(warning) => warn(&self.progress, &warning),
                    Imported::Progress { read_bytes, .. } => self.progress.set_position(read_bytes),
                    Imported::Part(slip) => {
                        self.has_begun.store(true, Relaxed);
                        slips.push(slip);
                    }
                    Imported::Done(inputs) => return Ok((slips, inputs)),
                    Imported::Failed { error, retry } => return Err(failed_import(error, retry)),
                }
            }
        };
        Ok(self.outlasting_outages(|| self.notaries.run(follow)).await?)
    }

    /// The size of objects in a bucket. It is the first news of an import, which stops when we hang up.
    pub async fn measure(&self, urls: &[String]) -> anyhow::Result<u64> {
        let import = Import { urls: urls.into(), part_bytes: PART_BYTES_MAX / 2 };
        let first_news = |notary| async {
            match next_news(&mut self.start_import(notary, &import).await?).await? {
                Imported::Progress { total_bytes, .. } => Ok(total_bytes),
                Imported::Failed { error, retry } => Err(failed_import(error, retry)),
                _ => Err(Miss::Silence("it did not say how large the input is".into())),
            }
        };
        Ok(self.notaries.run(first_news).await?)
    }

    async fn start_import(&self, notary: Notary, import: &Import) -> Result<impl Lines + use<>, Miss> {
        let response = send(notary.request(Method::POST, &import_path(self.job)).json(import)).await?;
        let bytes = StreamReader::new(response.bytes_stream().map_err(io::Error::other));
        Ok(FramedRead::new(bytes, LinesCodec::new_with_max_length(NEWS_BYTES_MAX)).map(Result::ok))
    }
}

async fn put(notary: Notary, path: &str, bytes: Bytes) -> Result<Slip, Miss> {
    Ok(send(notary.request(Method::PUT, path).body(bytes)).await?.json().await?)
}

trait Lines: Stream<Item = Option<String>> + Unpin {}
impl<S: Stream<Item = Option<String>> + Unpin> Lines for S {}

async fn next_news(lines: &mut impl Lines) -> Result<Imported, Miss> {
    let news = lines.next().await.flatten().and_then(|line| serde_json::from_str(&line).ok());
    news.ok_or_else(|| Miss::Silence("the import was cut short".into()))
}

fn failed_import(error: String, retry: bool) -> Miss {
    Miss::Problem(if retry { Cause::Unavailable } else { Cause::Invalid }.because(error))
}
