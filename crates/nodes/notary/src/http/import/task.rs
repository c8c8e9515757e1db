//! Running one task of an import, or finding that it has been done.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use assay_api::{
    Cause, Problem,
    notary::{ImportTask, ImportWork, Imported, PART_BYTES_MAX, RESULT_SCHEME},
    signed_url::{is_signed, without_signature},
};
use assay_commitment::{Hash, Piece, Signed};
use assay_dataflow::JobId;
use assay_program::{CutError, CutOptions, Growth, InputSummary, StatedChecksum, shown_name};
use assay_protocol::StorageAck;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{runtime::Handle, sync::mpsc, task::coop::consume_budget, time::sleep};

use super::{
    Updates, check_urls, checksum,
    download::Downloads,
    lanes::Lane,
    records::{self, TaskOutput, TaskRecord},
    results::Results,
    saving::save_all,
    source::{Source, SourceFailure},
};
use crate::{
    error::Error,
    http::{NotaryApi, invalid},
    jobs::OpenUpload,
    notary::blocking,
};

const CONFIRMATIONS_AT_ONCE: usize = 4;
const PROGRESS_EVERY: Duration = Duration::from_secs(1);
const REFUSED_BYTES_MAX: u64 = 8 * PART_BYTES_MAX;
/// A client that waits for room asks again every few seconds.
const REFUSED_KEPT_FOR: Duration = Duration::from_secs(60);

/// The last part of each task that could not be saved. The next try saves that first, so that a wait for room costs no downloads.
pub struct RefusedParts(moka::future::Cache<Hash, Piece>);

impl RefusedParts {
    pub fn new() -> Self {
        let parts = moka::future::Cache::builder().weigher(|_, part: &Piece| part.name().bytes as u32);
        Self(parts.max_capacity(REFUSED_BYTES_MAX).time_to_idle(REFUSED_KEPT_FOR).build())
    }
}

pub struct Task {
    api: Arc<NotaryApi>,
    upload: OpenUpload,
    /// The hash of all that decides the outcome.
    name: Hash,
    work: ImportWork,
    cutting: CutOptions,
    sources: Vec<Source>,
    stated: BTreeMap<usize, StatedChecksum>,
}

impl Task {
    pub async fn new(
        api: Arc<NotaryApi>,
        job: JobId,
        submitter: &str,
        task: ImportTask,
    ) -> Result<Self, Problem> {
        let cutting = cutting(&task)?;
        check_urls(task.files.iter().map(|file| file.url.expose()))?;
        let upload = api.notary.open_upload(job).await?;
        let ImportTask { files, work, part_bytes, growth, capabilities, stated } = task;
        let results = Results::allowed_by(&api, submitter, &capabilities).await?;
        let unsigned: Vec<_> =
            files.iter().map(|it| (without_signature(it.url.expose()), it.bytes, &it.version)).collect();
        // Another release may cut the same files otherwise, and its shares would not fit together with ours.
        let identity = (env!("CARGO_PKG_VERSION"), job, &upload.draft, unsigned, work, part_bytes, growth);
        let name = Hash::of_value("assay import task", &(identity, &stated));
        let mut sources = Vec::new();
        for file in files {
            consume_budget().await;
            let name = file.url.to_string();
            if file.url.expose().starts_with(RESULT_SCHEME) {
                let stored =
                    results.find(file.url.expose()).await?.pop().filter(|stored| stored.listed() == file);
                sources.push(Source::of_result(
                    stored.ok_or_else(|| invalid(format!("{name} is not as it was listed")))?,
                ));
                continue;
            }
            sources.push(
                api.imports
                    .origins
                    .source(file)
                    .map_err(|why| Cause::Conflict.because(format!("{name}: {why}")))?,
            );
        }
        Ok(Self { api, upload, name, work, cutting, sources, stated: stated.into_iter().collect() })
    }

    /// Returns the reply's last line.
    pub async fn run(mut self, lane: Lane, updates: Updates) -> Result<Imported, Problem> {
        if let Some(record) = self.recorded(&updates).await.map_err(keeping_parts)? {
            return Ok(done(record, &self.sources));
        }
        if let Some(part) = self.api.imports.refused.0.get(&self.name).await {
            self.save(part).await.map_err(keeping_parts)?;
            self.api.imports.refused.0.invalidate(&self.name).await;
        }
        let spool = self.api.imports.spool.of_task(self.upload.job, self.name);
        let keeps_blocks = matches!(self.work, ImportWork::Whole { .. } | ImportWork::InOrder { .. });
        let sources = std::mem::take(&mut self.sources);
        let downloads = Downloads::new(
            self.api.notary.clone(),
            sources,
            spool.clone(),
            keeps_blocks,
            lane,
            updates.clone(),
        );
        let _stop = downloads.stop.clone().drop_guard();
        let send_progress = || updates.send(Imported::Progress(downloads.read_bytes.load(Relaxed)));
        let reporting = async {
            loop {
                sleep(PROGRESS_EVERY).await;
                _ = send_progress().await;
            }
        };
        let outcome = tokio::select! {
            outcome = self.work(&downloads, &updates) => outcome,
            never = reporting => never,
        };
        _ = send_progress().await;
        if let Some((file, failure)) = downloads.failure.get() {
            if matches!(failure, SourceFailure::WrongChecksum) {
                spool.clear();
            }
            return Err(source_problem(&downloads.sources()[*file], failure).await);
        }
        // What a file without a version brought may have been an error page, and may be out of date by the next try.
        let is_lasting = !downloads.lacks_versions.load(Relaxed);
        let record = outcome.map_err(|problem| if is_lasting { problem } else { keeping_parts(problem) })?;
        if is_lasting {
            records::save(&self.api.notary, &self.upload, self.name, &record).await;
        }
        spool.clear();
        Ok(done(record, downloads.sources()))
    }

    /// The task's record, if it has one and all its parts are still stored.
    async fn recorded(&self, updates: &Updates) -> Result<Option<TaskRecord>, Error> {
        let notary = &self.api.notary;
        let found = records::find::<TaskRecord>(&notary.store, self.upload.job, self.name).await;
        let Some(TaskRecord::Done(record)) = &found else { return Ok(found) };
        let confirm = |part| notary.confirm_input(self.upload.job, part);
        let confirmations = stream::iter(record.parts.clone()).map(confirm).buffered(CONFIRMATIONS_AT_ONCE);
        let acks: Vec<_> = match confirmations.try_collect().await {
            Err(error) if error.is_lost_or_unread() => return Ok(None),
            acks => acks?,
        };
        let warnings = record.warnings.clone().into_iter().map(Imported::Warning);
        for update in acks.into_iter().map(Imported::Part).chain(warnings) {
            _ = updates.send(update).await;
        }
        Ok(found)
    }

    async fn work(&self, downloads: &Arc<Downloads>, updates: &Updates) -> Result<TaskRecord, Problem> {
        match self.work {
            ImportWork::Whole { may_divide: true, .. } if is_divisible(downloads).await? => {
                Ok(TaskRecord::Divisible)
            }
            ImportWork::Whole { checksums, .. } | ImportWork::InOrder { checksums, .. } => {
                self.cut(downloads, checksums, updates).await.map(TaskRecord::Done)
            }
            ImportWork::Share(_) => self.cut(downloads, false, updates).await.map(TaskRecord::Done),
            ImportWork::Checksum(steps) => {
                let summary =
                    checksum::hash(&self.api.notary, &self.upload, self.name, downloads, steps).await?;
                Ok(TaskRecord::Done(TaskOutput { files: [(0, summary)].into(), ..TaskOutput::default() }))
            }
        }
    }

    async fn cut(
        &self,
        downloads: &Arc<Downloads>,
        checksums: bool,
        updates: &Updates,
    ) -> Result<TaskOutput, Problem> {
        let program =
            self.api.notary.program(self.upload.job, &self.upload.draft).await.map_err(keeping_parts)?;
        let warnings = Arc::new(Mutex::new(Vec::new()));
        let input_file = |file| {
            let updates = updates.clone();
            let warnings = warnings.clone();
            downloads.input_file(file).held_to(self.stated.get(&file)).with_checksum(checksums).on_warning(
                move |warning| {
                    warnings.lock().unwrap().push(warning.clone());
                    _ = updates.blocking_send(Imported::Warning(warning));
                },
            )
        };
        let files: Vec<_> = (0..downloads.sources().len()).map(input_file).collect();
        let (cut, mut parts) = mpsc::channel(1);
        let options = self.cutting;
        let runtime = Handle::current();
        let cutting = blocking(move || {
            let stopped = || io::Error::other("the import has stopped");
            let emit = |place, part| {
                cut.blocking_send((place, Piece::from_bytes(part))).map_err(|_| stopped())?;
                // The next part takes no memory until this one is being saved.
                runtime.block_on(cut.reserve()).map(drop).map_err(|_| stopped())
            };
            Ok(program.cut(&files, &options, &emit))
        });
        let save = |part| async move {
            _ = updates.send(Imported::Part(self.save(part).await?)).await;
            Ok(())
        };
        let keep_refused = |part| self.api.imports.refused.0.insert(self.name, part);
        let saving = save_all(stream::poll_fn(move |context| parts.poll_recv(context)), save, keep_refused);
        // If saving fails, cutting fails too, for want of a receiver. The first is the cause.
        let (parts, files) = tokio::try_join!(saving, cutting).map_err(keeping_parts)?;
        if matches!(files, Ok(_) | Err(CutError::Malformed { .. })) {
            downloads.check_streams().await;
        }
        let warnings = std::mem::take(&mut *warnings.lock().unwrap());
        let mut files = files.map_err(cut_problem)?;
        if files.len() != downloads.sources().len() {
            return Err(Cause::Conflict.because("the pipeline does not read these files"));
        }
        let was_read = |file: &InputSummary| file.bytes > 0 || file.records > 0 || file.sha256.is_some();
        for (at, file) in files.iter_mut().enumerate().filter(|(_, file)| was_read(file)) {
            file.observed.may_end_early = downloads.may_end_early(at) && !self.stated.contains_key(&at);
        }
        let observed = files.iter().map(|file| file.observed.clone()).enumerate();
        let observed = observed.filter(|(_, observed)| *observed != Default::default()).collect();
        let files = files.into_iter().enumerate().filter(|(_, file)| was_read(file)).collect();
        Ok(TaskOutput { parts, files, warnings, observed })
    }

    async fn save(&self, part: Piece) -> Result<Signed<StorageAck>, Error> {
        let notary = &self.api.notary;
        if let Some(ack) = notary.already_saved(self.upload.job, part.name()).await {
            return Ok(ack);
        }
        notary.charge(&self.upload, part.name()).await?;
        notary.take_part(self.upload.job, &self.upload.draft, part, false).await
    }
}

/// A task reads one slice at a time, and so needs one connection.
fn cutting(task: &ImportTask) -> Result<CutOptions, Problem> {
    if !(1..=PART_BYTES_MAX).contains(&task.part_bytes) {
        return Err(invalid(format!("part_bytes must be between 1 and {PART_BYTES_MAX}")));
    }
    let pipe_growth = task.growth.map(|(one_in, bytes_max)| Growth {
        one_in: one_in.max(1),
        bytes_max: bytes_max.min(PART_BYTES_MAX),
    });
    // The spare thread of a lone file unpacks it.
    let threads = if task.files.len() == 1 { 2 } else { 1 };
    let whole = CutOptions {
        pipe_growth,
        threads,
        slice_bytes_min: u64::MAX / 4,
        ..CutOptions::new(task.part_bytes as usize)
    };
    let lone_bytes = task.files.first().and_then(|file| file.bytes).filter(|_| task.files.len() == 1);
    match (task.work, lone_bytes) {
        _ if task.files.iter().any(|file| file.bytes > Some(whole.slice_bytes_min)) => {
            Err(invalid("no file is that large"))
        }
        (ImportWork::Whole { may_divide: false, .. }, _) => Ok(whole),
        (ImportWork::Whole { .. } | ImportWork::Checksum(1..), Some(_)) => Ok(whole),
        (ImportWork::InOrder { share, .. }, _) if share.index < share.count => {
            Ok(CutOptions { share, ..whole })
        }
        (ImportWork::Share(share), Some(bytes)) if share.index < share.count => {
            Ok(CutOptions { share, slice_bytes_min: bytes.div_ceil(share.count.into()).max(1), ..whole })
        }
        _ => Err(invalid("this task needs one file of a known size, and a share or a step of it")),
    }
}

async fn is_divisible(downloads: &Arc<Downloads>) -> Result<bool, Problem> {
    let file = downloads.input_file(0);
    let can_be_split = blocking(move || Ok(file.can_be_split())).await?.map_err(cut_problem)?;
    if !can_be_split || downloads.lacks_ranges.load(Relaxed) {
        return Ok(false);
    }
    // A server's checksum is compared as the whole file passes.
    downloads.ask_checksum(0).await;
    Ok(!downloads.has_checksum(0))
}

fn done(record: TaskRecord, sources: &[Source]) -> Imported {
    match record {
        TaskRecord::Done(TaskOutput { parts, files: mut read, mut observed, .. }) => {
            let unread =
                |url| InputSummary { name: shown_name(url), bytes: 0, records: 0, ..Default::default() };
            let files = sources.iter().enumerate();
            let files = files
                .map(|(at, file)| read.remove(&at).unwrap_or_else(|| unread(file.listed.url.expose())))
                .collect();
            let observed = (0..sources.len()).map(|at| observed.remove(&at).unwrap_or_default()).collect();
            Imported::Done { parts: parts.iter().map(|part| part.hash).collect(), files, observed }
        }
        TaskRecord::Divisible => Imported::Divisible,
    }
}

/// Tells the client what to do about a download that failed. See [`Imported::Failed`].
pub async fn source_problem(source: &Source, failure: &SourceFailure) -> Problem {
    let url = source.listed.url.expose();
    let cause = match failure {
        SourceFailure::Denied(_)
        | SourceFailure::Changed
        | SourceFailure::Unusable(_)
        | SourceFailure::WrongChecksum
        | SourceFailure::Empty => Cause::Conflict,
        SourceFailure::Absent(_) | SourceFailure::WrongRange => Cause::NotFound,
        SourceFailure::Passing(_) if source.is_served().await => Cause::NotFound,
        SourceFailure::Passing(_) | SourceFailure::Busy { .. } | SourceFailure::Local(_) => {
            Cause::Unavailable
        }
    };
    let advice = match failure {
        SourceFailure::Denied(_) if is_signed(url) => {
            ". If its signature has expired, go on with a new one, or a URL that lasts longer"
        }
        _ => "",
    };
    cause.because(format!("{}: {failure}{advice}", shown_name(url)))
}

pub fn cut_problem(error: CutError) -> Problem {
    let cause = if matches!(error, CutError::Malformed { .. }) { Cause::Invalid } else { Cause::Unavailable };
    cause.because(error)
}

/// For a refusal in the middle of an upload that does not prove a file malformed.
fn keeping_parts(problem: impl Into<Problem>) -> Problem {
    let problem = problem.into();
    if problem.cause == Cause::Invalid { Problem { cause: Cause::Conflict, ..problem } } else { problem }
}
