//! Getting a job's input into the store.
//!
//! Every core cuts while several parts travel to each notary. Memory is bounded by the parts being filled and those
//! in flight, whatever the size of the input.

mod early;
mod grouping;
mod import;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Context;
use assay_api::{
    Cause, Upload,
    notary::{SAVING_MS, WITH_CONTENTS, attachment_path, part_path},
};
use assay_commitment::{Piece, PieceRef, Signed};
use assay_dataflow::{ContentSum, JobId};
use assay_fetch::SaveTime;
use assay_program::{CutError, CutOptions, InputFile, InputSummary, PartPlace, Program};
use assay_protocol::{StorageAck, placement::score};
use assay_sandbox::StoredSide;
use assay_tidewater::Packing;
use backon::{ConstantBuilder, Retryable};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
use indicatif::ProgressBar;
use reqwest::Method;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinHandle,
};

pub use self::grouping::GroupReads;
pub(crate) use self::{early::EarlyWork, import::MalformedImport};
use self::{early::SavedParts, window::UploadWindow};
use crate::{
    Client, Error, LocalFile,
    door::is_room_taken,
    error::RequestFailure,
    input::{MeasuredInput, ReadOptions, warn},
    notaries::{FirstChoice, NotaryEndpoint, NotaryPool, Purpose},
    params::RECHECK_EVERY,
};

/// A side input's pieces are 64 MiB each.
const ATTACHMENTS_AT_ONCE: usize = 4;
/// Below this size a part is sent in about one round trip, which is what it costs to ask whether it is saved.
const ASK_FIRST_BYTES: u64 = 16 << 10;
// A pipe begins with many small parts, however long it is, and a resumed upload must not send those again.
const _: () = assert!(2 * ASK_FIRST_BYTES <= assay_tidewater::plan::PIPE_PART_BYTES_MIN as u64);
/// Renewing an acknowledgement is a round trip with no bytes, and an upload has up to 262,144.
const RENEWALS_AT_ONCE: usize = 64;

type SignedAck = Signed<StorageAck>;

/// Threads that cut files into parts, no faster than they are taken. They stop when this is dropped.
pub(crate) struct Cutter {
    parts: mpsc::Receiver<CutPart>,
    thread: JoinHandle<Result<Vec<InputSummary>, CutError>>,
}

struct CutPart {
    /// See [`Outgoing::place`](assay_tidewater::group::Outgoing::place).
    place: (PartPlace, u64),
    name: PieceRef,
    bytes: Bytes,
    /// If there is one, the part is not sent until this says that the choice behind it is recorded.
    recorded: Option<oneshot::Receiver<()>>,
}

impl CutPart {
    fn new(place: (PartPlace, u64), bytes: Vec<u8>) -> Self {
        Self { place, name: PieceRef::of(&bytes), bytes: bytes.into(), recorded: None }
    }
}

/// The files and the options as a program takes them. One bar counts what is `read`, and the other shows warnings.
fn to_cut(
    files: &[LocalFile],
    cutting: CutOptions,
    options: &ReadOptions,
    (read, shown): (&ProgressBar, &ProgressBar),
) -> (Vec<InputFile>, CutOptions) {
    let mut cutting = cutting.threads(options.threads);
    if files.iter().any(LocalFile::is_streamed) {
        cutting.slice_bytes_min = u64::MAX / 4;
    }
    let file = |file: &LocalFile| {
        let (counted, shown) = (file.checked(read, &options.stated), shown.clone());
        counted
            .on_warning(move |text| warn(&shown, &text))
            .with_checksum(options.checksums && file.dataset().is_none())
    };
    (files.iter().map(file).collect(), cutting)
}

fn stopped<T>(_: T) -> io::Error {
    io::Error::other("the upload has stopped")
}

impl Cutter {
    pub fn start(
        program: Arc<dyn Program>,
        files: &[LocalFile],
        cutting: CutOptions,
        options: &ReadOptions,
        read: &ProgressBar,
    ) -> Self {
        let (files, cutting) = to_cut(files, cutting, options, (read, read));
        let (sender, parts) = mpsc::channel(1);
        let thread = tokio::task::spawn_blocking(move || {
            // A job on a dataset of samples has their table, and none of their files.
            if files.is_empty() {
                return Ok(Vec::new());
            }
            program.cut(&files, &cutting, &|place, bytes| {
                sender.blocking_send(CutPart::new((place, 0), bytes)).map_err(stopped)
            })
        });
        Self { parts, thread }
    }

    /// The parts' names and what was read, with nothing uploaded.
    pub async fn names(mut self) -> anyhow::Result<(Vec<PieceRef>, Vec<InputSummary>)> {
        let names: BTreeMap<_, _> = self.parts().map(|part| (part.place, part.name)).collect().await;
        Ok((names.into_values().collect(), self.thread.await??))
    }

    /// What a quota is charged for the parts and these attachments, with nothing uploaded. It stops once that is over `most`.
    pub async fn bytes_up_to(mut self, most: u64, attachments: &[Piece]) -> anyhow::Result<u64> {
        let (mut seen, mut bytes) = (BTreeSet::new(), 0);
        let attachments = stream::iter(attachments).map(Piece::name);
        let mut names = attachments.chain(self.parts().map(|part| part.name));
        while let Some(name) = names.next().await {
            bytes += if seen.insert(name) { name.bytes } else { 0 };
            if bytes > most {
                return Ok(bytes);
            }
        }
        drop(names);
        self.thread.await??;
        Ok(bytes)
    }

    /// The number of parts and their size in all, with nothing uploaded. It stops once they are more than `parts_max`.
    pub async fn count_up_to(mut self, parts_max: usize) -> anyhow::Result<(u64, u64)> {
        let sizes: Vec<_> = self.parts().take(parts_max + 1).map(|part| part.name.bytes).collect().await;
        if sizes.len() <= parts_max {
            self.thread.await??;
        }
        Ok((sizes.len() as u64, sizes.iter().sum()))
    }

    fn parts(&mut self) -> impl Stream<Item = CutPart> {
        stream::poll_fn(|context| self.parts.poll_recv(context))
    }
}

/// Sends one upload's attachments and parts to the notaries, and collects their storage acknowledgements.
pub(crate) struct Uploader {
    client: Client,
    job: JobId,
    /// Whether the program takes its records in any order, so that an import can be divided.
    is_divisible: bool,
    /// Whether notaries are asked what each part holds.
    checks_contents: bool,
    /// How the reads are packed, if the grid can take them grouped.
    groupable: Option<Packing>,
    /// Which of the upload's sources this is, and of how many.
    source: (u32, u32),
    notaries: NotaryPool,
    pub progress: ProgressBar,
    pub saved: SavedParts,
    /// Whether any part has been saved. Before that an outage fails the upload at once, and afterwards it is waited
    /// out.
    has_begun: AtomicBool,
    /// Whether the user has been told of the present outage.
    is_waiting: AtomicBool,
}

impl Uploader {
    pub fn new(client: &Client, upload: &Upload, progress: &ProgressBar) -> Self {
        let notaries = NotaryPool::new(client, Purpose::Upload(upload.id), upload.admission.clone());
        let (saved, has_begun, is_waiting) = Default::default();
        let is_divisible = upload.draft.program.name == assay_tidewater::NAME;
        Self {
            client: client.clone(),
            job: upload.id,
            is_divisible,
            checks_contents: upload.checks_contents && is_divisible,
            groupable: Packing::of(&upload.draft.program)
                .filter(|packing| packing.may_be_grouped && upload.checks_contents),
            source: (0, 1),
            notaries,
            progress: progress.clone(),
            saved,
            has_begun,
            is_waiting,
        }
    }

    /// The same, for the source with this `index` among so many.
    pub fn of_source(self, index: u32, sources: u32) -> Self {
        Self { source: (index, sources), ..self }
    }

    /// What the parts of the files that were `read` must add up to, if the grid checks that. Imports are cut by notaries, in order.
    pub fn content_sum(&self, input: &MeasuredInput, read: &[InputSummary]) -> Option<ContentSum> {
        let is_checked = self.checks_contents && input.imported.is_none();
        is_checked.then(|| read.iter().map(|file| file.content_sum).sum())
    }

    fn part_path(&self, part: PieceRef) -> String {
        part_path(self.job, part) + if self.checks_contents { WITH_CONTENTS } else { "" }
    }

    pub async fn attach(
        &self,
        attachments: &[Piece],
        stored: &[StoredSide],
    ) -> anyhow::Result<Vec<SignedAck>> {
        self.import_sides(stored).await?;
        let attach = async |piece: &Piece| -> anyhow::Result<SignedAck> {
            if stored.iter().any(|side| side.pieces.contains(&piece.name())) {
                return Ok(self.confirm(piece.name()).await?);
            }
            Ok(self.save(&attachment_path(self.job, piece.name()), piece.name(), piece.to_bytes()?).await?.0)
        };
        let mut acks = Vec::new();
        for batch in attachments.chunks(ATTACHMENTS_AT_ONCE) {
            acks.extend(try_join_all(batch.iter().map(attach)).await?);
        }
        Ok(acks)
    }

    /// Gets all of an input into the store, and returns its parts' acknowledgements in order.
    pub async fn save_input(
        &self,
        input: &MeasuredInput<'_>,
        program: Arc<dyn Program>,
        cutting: CutOptions,
        options: &ReadOptions,
    ) -> anyhow::Result<(Vec<SignedAck>, Vec<InputSummary>)> {
        if let Some(found) = &input.imported {
            return self.import(found, cutting, options).await;
        }
        if let Some(packing) = self.grouped_packing(input, options).await {
            return self.send_grouped((program, packing), input, cutting, options).await;
        }
        self.send(Cutter::start(program, input.files, cutting, options, &self.progress), options.threads)
            .await
    }

    async fn send(
        &self,
        mut cutter: Cutter,
        threads: usize,
    ) -> anyhow::Result<(Vec<SignedAck>, Vec<InputSummary>)> {
        let window = UploadWindow::new(self.notaries.ids().len(), threads);
        // The next part is not taken from the cutter until this one has room.
        let admitted =
            cutter.parts().then(move |part| window.clone().admit(part.bytes.len()).map(|room| (part, room)));
        let saving = admitted.map(|(CutPart { place, name, bytes, recorded }, room)| async move {
            if let Some(recorded) = recorded {
                recorded.await.context("its grouping was not recorded")?;
            }
            let (ack, took) = self.save(&self.part_path(name), name, bytes).await?;
            room.end(took);
            self.saved.add(&ack);
            anyhow::Ok((place, ack))
        });
        // Unordered, so that one part stuck at a frozen notary does not hold up the rest.
        let acks: BTreeMap<_, _> = saving.buffer_unordered(usize::MAX).try_collect().await?;
        Ok((acks.into_values().collect(), cutter.thread.await??))
    }

    /// Sends a part or an attachment to `path`, unless it is saved already. Both are stored as input. If it had to be sent, this
    /// also returns how long that took.
    async fn save(
        &self,
        path: &str,
        name: PieceRef,
        bytes: Bytes,
    ) -> Result<(SignedAck, Option<SaveTime>), Error> {
        let save = |notary: NotaryEndpoint| async {
            let asked = Instant::now();
            if name.bytes >= ASK_FIRST_BYTES {
                match notary.send(notary.request(Method::GET, &self.part_path(name))).await {
                    Err(RequestFailure::Problem(problem)) if problem.cause == Cause::NotFound => {}
                    saved => return Ok((saved?.json().await?, None)),
                }
            }
            let began = Instant::now();
            let (ack, saving) = put(notary, path, bytes.clone()).await?;
            let on_link = began.elapsed().saturating_sub(saving);
            Ok((ack, Some(SaveTime { whole: asked.elapsed(), on_link })))
        };
        self.retry_through_outages(|| self.notaries.run_for(FirstChoice::OwnerOf(name.hash), save)).await
    }

    /// Replaces the acknowledgements of notaries that have left the grid. No part is sent again, but this waits
    /// until each has its copies back.
    pub async fn renew_acks(&self, acks: impl Iterator<Item = &mut SignedAck>) -> Result<(), Error> {
        self.retry_through_outages(|| self.notaries.renew()).await?;
        let present = self.notaries.ids();
        let outdated = acks.filter(|ack| !present.contains(&ack.signer));
        let renewals: Vec<_> = outdated.map(|ack| self.renew_ack(ack)).collect();
        // With none to renew, the coordinators differ: the operator is installing new settings.
        if renewals.is_empty() {
            tokio::time::sleep(RECHECK_EVERY).await;
        }
        stream::iter(renewals).buffer_unordered(RENEWALS_AT_ONCE).try_collect().await
    }

    async fn renew_ack(&self, ack: &mut SignedAck) -> Result<(), Error> {
        *ack = self.confirm(ack.body.piece).await?;
        Ok(())
    }

    /// Fresh acknowledgements of parts that were saved earlier, or a part for which there is none.
    ///
    /// Its holders read each part through. So every notary has a queue of its own, and all disks are busy to the end.
    pub async fn confirm_all(
        &self,
        parts: &[PieceRef],
    ) -> Result<BTreeMap<PieceRef, SignedAck>, (PieceRef, Error)> {
        let (notaries, mut queues) = (self.notaries.ids(), BTreeMap::<_, Vec<_>>::new());
        for &part in parts {
            let owner = notaries.iter().copied().min_by_key(|&notary| score(notary, part.hash));
            queues.entry(owner).or_default().push(part);
        }
        let each_at_once = (RENEWALS_AT_ONCE / queues.len().max(1)).max(2);
        let confirm =
            |part| async move { self.confirm(part).await.map(|ack| (part, ack)).map_err(|why| (part, why)) };
        let mut confirmations = stream::SelectAll::new();
        for queue in queues.into_values() {
            confirmations.push(stream::iter(queue).map(confirm).buffer_unordered(each_at_once));
        }
        confirmations.try_collect().await
    }

    async fn confirm(&self, part: PieceRef) -> Result<SignedAck, Error> {
        let path = &self.part_path(part);
        let renew = |notary: NotaryEndpoint| async move {
            notary.send(notary.request(Method::POST, path)).await?.json().await
        };
        self.retry_through_outages(|| self.notaries.run_for(FirstChoice::OwnerOf(part.hash), renew)).await
    }

    /// Repeats `transfer` for as long as the grid is down or full, unless nothing has been saved yet.
    pub async fn retry_through_outages<T, F: Future<Output = Result<T, Error>>>(
        &self,
        transfer: impl Fn() -> F,
    ) -> Result<T, Error> {
        self.wait_out_outages(transfer).await.inspect(|_| self.has_begun.store(true, Relaxed))
    }

    /// The same, for a request that saves no part.
    async fn wait_out_outages<T, F: Future<Output = Result<T, Error>>>(
        &self,
        transfer: impl Fn() -> F,
    ) -> Result<T, Error> {
        let done = transfer
            .retry(ConstantBuilder::new().with_delay(RECHECK_EVERY).without_max_times())
            .when(|error| error.is_transient() && self.has_begun.load(Relaxed) || is_room_taken(error))
            .notify(|error, _| {
                if !self.is_waiting.swap(true, Relaxed) {
                    self.progress
                        .suspend(|| eprintln!("{error}\nWhat was uploaded is safe. Waiting to go on."));
                }
            })
            .await?;
        self.is_waiting.store(false, Relaxed);
        Ok(done)
    }
}

/// Also returns how long the notary took once it had the bytes, or zero if it does not say.
async fn put(
    notary: NotaryEndpoint,
    path: &str,
    bytes: Bytes,
) -> Result<(SignedAck, Duration), RequestFailure> {
    let reply = notary.send(notary.request(Method::PUT, path).body(bytes)).await?;
    let saving_ms = reply.header(SAVING_MS).and_then(|ms| ms.parse().ok());
    Ok((reply.json().await?, Duration::from_millis(saving_ms.unwrap_or(0))))
}
