//! Having the notaries read a job's input where it lies, in small tasks.
//!
//! Any notary cuts a task into the same parts, and records it when it is done. So after any failure the client just asks for
//! its tasks again.

mod plan;
mod sides;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::{Mutex, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use assay_api::{
    Cause, Problem,
    notary::{
        IMPORT_SIZE_PATH, ImportQuery, ImportTask, ImportWork, Imported, Measured, RemoteFile,
        SERVER_WAIT_MAX, import_path, in_result,
    },
};
use assay_commitment::Hash;
use assay_dataflow::JobId;
use assay_program::{CutOptions, InputShare, InputSummary, StatedChecksum};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use indicatif::ProgressBar;
use reqwest::{Method, RequestBuilder};
use tokio::sync::Semaphore;
use tokio_util::{
    codec::{FramedRead, LinesCodec},
    io::StreamReader,
};

use self::plan::Plan;
use super::{SignedAck, Uploader};
use crate::{
    Client, ReadOptions,
    error::{Error, RequestFailure},
    flow::{Flow, unless_silent},
    input::{StatedChecksums, warn},
    notaries::{FirstChoice, NotaryEndpoint, NotaryPool, Purpose},
    params::IMPORT_SILENCE_FACTOR,
};

/// The last line of a listing describes every file.
const LINE_BYTES_MAX: usize = 256 << 20;
/// As many as a large notary runs at once.
const TASKS_PER_NOTARY: usize = 16;
/// A download may be paid for. So a file's server may fail only this many tries in a row that get no further than those before,
const FUTILE_TRIES_MAX: u32 = 3;
/// unless it has sent files before, and these took less than this. It may be under maintenance.
const FUTILE_TIME_MIN: Duration = Duration::from_secs(30);

/// A notary has read a file, and found that its contents cannot be used.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct MalformedImport(Problem);

/// What some tasks have made of their files.
#[derive(Default)]
struct Outcome {
    parts: Vec<SignedAck>,
    files: Vec<InputSummary>,
}

/// What the tasks of one import share.
struct Import<'a> {
    uploader: &'a Uploader,
    cutting: CutOptions,
    checksums: bool,
    stated: &'a StatedChecksums,
    /// Bounds the tasks that have each notary as their first choice.
    windows: Vec<Semaphore>,
    warnings: Warnings<'a>,
}

/// Shows each warning once, though tasks and tries repeat it.
struct Warnings<'a> {
    progress: &'a ProgressBar,
    shown: Mutex<BTreeSet<String>>,
}

/// What the tries at one task have brought so far.
#[derive(Default)]
struct Tries {
    acks: BTreeMap<Hash, SignedAck>,
    read_bytes: u64,
    /// When each try ended that its server has failed since `read_bytes` last grew.
    futile: Vec<Instant>,
    has_reported: bool,
    /// When a file's server was first found down since then.
    down_since: Option<Instant>,
}

impl Tries {
    /// The grid's own outages are waited out, since its operator sees them. A file's server may be gone for good.
    fn limit_outage(&mut self, problem: Problem, files: &[RemoteFile], now: Instant) -> Problem {
        let is_of_a_server = problem.cause == Cause::Unavailable
            && files.iter().any(|file| {
                in_result(file.url.expose()).is_none() && problem.message.starts_with(&file.url.to_string())
            });
        if is_of_a_server && now - *self.down_since.get_or_insert(now) > SERVER_WAIT_MAX {
            let hours = SERVER_WAIT_MAX.as_secs() / 3600;
            return Cause::Conflict.because(format!("{problem} (it has been so for {hours} hours)"));
        }
        problem
    }

    /// Whether what has failed was at work before. It is then the right server or grid, so its outage is waited out though no
    /// part is saved yet.
    fn had_begun_before(&self, failure: &RequestFailure) -> bool {
        match failure {
            RequestFailure::Problem(problem) => problem.cause != Cause::Full && self.read_bytes > 0,
            // A slow server's first block may take minutes.
            _ => self.has_reported,
        }
    }
}

impl Client {
    /// The files at these URLs, as the notaries see them.
    pub(crate) async fn measure(&self, urls: &[String]) -> Result<Measured, Error> {
        let warnings = &Warnings { progress: &ProgressBar::hidden(), shown: Mutex::default() };
        let ask = |notary: NotaryEndpoint| async move {
            let query = ImportQuery { urls: urls.into(), capabilities: self.capabilities_for(urls).await? };
            let mut lines =
                Lines::of(&notary, notary.request(Method::POST, IMPORT_SIZE_PATH).json(&query)).await?;
            loop {
                if let Imported::Listed(measured) = lines.next(warnings).await? {
                    return Ok(measured);
                }
            }
        };
        NotaryPool::new(self, Purpose::Measure, self.measure_capability().await?).run(ask).await
    }

    /// A fresh capability to download each result that these URLs name.
    async fn capabilities_for(&self, urls: &[impl AsRef<str> + Sync]) -> Result<Vec<String>, RequestFailure> {
        let jobs: BTreeSet<_> =
            urls.iter().filter_map(|url| JobId::parse_whole(in_result(url.as_ref())?.0)).collect();
        let mut capabilities = Vec::new();
        for job in jobs {
            match self.download_capability(job).await {
                Ok(admission) => capabilities.push(admission.capability),
                Err(Error::Refused(problem)) => {
                    return Err(RequestFailure::Problem(Cause::Conflict.because(problem)));
                }
                Err(error) => return Err(RequestFailure::NoAnswer(error.to_string())),
            }
        }
        Ok(capabilities)
    }
}

impl Uploader {
    /// Imports the very files that were `measured`. So the tasks fit together, whichever notaries run them.
    pub async fn import(
        &self,
        measured: &Measured,
        cutting: CutOptions,
        options: &ReadOptions,
    ) -> anyhow::Result<(Vec<SignedAck>, Vec<InputSummary>)> {
        let ReadOptions { checksums, ref stated, .. } = *options;
        let import = &Import {
            uploader: self,
            cutting,
            checksums,
            stated,
            windows: (0..self.notaries.ids().len().max(1))
                .map(|_| Semaphore::new(TASKS_PER_NOTARY))
                .collect(),
            warnings: Warnings { progress: &self.progress, shown: Mutex::default() },
        };
        let first_number = usize::from(measured.version.0[0]);
        if !self.is_divisible {
            let count = plan::ordered_shares(&measured.files);
            let share = |index| ImportWork::InOrder { share: InputShare { index, count }, checksums };
            let all = import.run_all(first_number, &measured.files, (0..count).map(share).collect()).await?;
            return Ok((all.parts, all.files));
        }
        let plan = &Plan::new(&measured.files);
        let import_group = |(number, group): (usize, std::ops::Range<usize>)| async move {
            let files = &measured.files[group.clone()];
            let mut outcome = import.group(number, files, plan.shares(files)).await?;
            let room = assay_program::ReadSample::JUDGED_BYTES_MAX / measured.files.len() * files.len();
            InputSummary::shrink_samples(&mut outcome.files, room);
            anyhow::Ok((group.start, outcome))
        };
        let numbered = (first_number..).zip(plan.groups());
        let outcomes: BTreeMap<_, _> =
            stream::iter(numbered).map(import_group).buffer_unordered(usize::MAX).try_collect().await?;
        let mut all = Outcome::default();
        for outcome in outcomes.into_values() {
            all.parts.extend(outcome.parts);
            all.files.extend(outcome.files);
        }
        Ok((all.parts, all.files))
    }
}

impl Import<'_> {
    async fn group(&self, number: usize, files: &[RemoteFile], count: u16) -> anyhow::Result<Outcome> {
        // A stated checksum is compared as the file passes, which spares it a second download.
        let may_divide = count > 1 && self.stated_for(files).is_empty();
        let whole = ImportWork::Whole { checksums: self.checksums, may_divide };
        if let Some(outcome) = self.run(number, files, whole).await? {
            return Ok(outcome);
        }
        let checksum = self.checksums.then_some(ImportWork::Checksum(count));
        let shares = (0..count).map(|index| ImportWork::Share(InputShare { index, count }));
        self.run_all(number, files, checksum.into_iter().chain(shares).collect()).await
    }

    fn stated_for(&self, files: &[RemoteFile]) -> Vec<(usize, StatedChecksum)> {
        let stated =
            |(at, file): (_, &RemoteFile)| Some((at, self.stated.get(Path::new(file.url.expose()))?.clone()));
        files.iter().enumerate().filter_map(stated).collect()
    }

    /// Runs several tasks on the same files, and adds up what they have made.
    async fn run_all(
        &self,
        number: usize,
        files: &[RemoteFile],
        works: Vec<ImportWork>,
    ) -> anyhow::Result<Outcome> {
        let run = |(at, work)| async move { anyhow::Ok((at, self.run(number + at, files, work).await?)) };
        let tasks = stream::iter(works).enumerate();
        let outcomes: BTreeMap<_, _> = tasks.map(run).buffer_unordered(usize::MAX).try_collect().await?;
        let mut outcomes = outcomes.into_values().flatten();
        let mut all = outcomes.next().unwrap_or_default();
        for outcome in outcomes {
            all.parts.extend(outcome.parts);
            all.files.iter_mut().zip(&outcome.files).for_each(|(file, more)| file.add(more));
        }
        Ok(all)
    }

    /// `None` if the file is to be divided instead. A notary keeps what an unfinished task has fetched, so the same `number`
    /// goes to the same notary first.
    async fn run(
        &self,
        number: usize,
        files: &[RemoteFile],
        work: ImportWork,
    ) -> anyhow::Result<Option<Outcome>> {
        let _turn = self.windows[number % self.windows.len()].acquire().await?;
        let task = ImportTask {
            files: files.into(),
            work,
            part_bytes: self.cutting.part_bytes as u64,
            growth: self.cutting.pipe_growth.map(|rule| (rule.one_in, rule.bytes_max)),
            capabilities: Vec::new(),
            stated: self.stated_for(files),
        };
        let tries = Mutex::<Tries>::default();
        let try_at = |notary| async {
            let outcome = self.follow(notary, &task, &tries).await;
            if outcome.as_ref().is_err_and(|failure| tries.lock().unwrap().had_begun_before(failure)) {
                self.uploader.has_begun.store(true, Relaxed);
            }
            match outcome {
                Err(RequestFailure::Problem(problem)) => {
                    let problem = tries.lock().unwrap().limit_outage(problem, files, Instant::now());
                    self.judge(problem, &tries)
                }
                outcome => outcome.map(Ok),
            }
        };
        let try_everywhere = || async {
            match self.uploader.notaries.run_for(FirstChoice::Numbered(number), try_at).await? {
                Err(full) if full.cause == Cause::Full => Err(full.into()),
                outcome => Ok(outcome.map_err(MalformedImport)),
            }
        };
        Ok(Box::pin(self.uploader.retry_through_outages(try_everywhere)).await??)
    }

    async fn follow(
        &self,
        notary: NotaryEndpoint,
        task: &ImportTask,
        tries: &Mutex<Tries>,
    ) -> Result<Option<Outcome>, RequestFailure> {
        let urls: Vec<_> = task.files.iter().map(|file| file.url.expose()).collect();
        let task =
            &ImportTask { capabilities: self.uploader.client.capabilities_for(&urls).await?, ..task.clone() };
        let mut lines =
            Lines::of(&notary, notary.request(Method::POST, &import_path(self.uploader.job)).json(task))
                .await?;
        loop {
            let line = lines.next(&self.warnings).await?;
            let tries = &mut *tries.lock().unwrap();
            match (line, task.work) {
                (Imported::Progress(read_bytes), work) => self.note_progress(tries, work, read_bytes),
                (Imported::Part(ack), _) => {
                    self.uploader.has_begun.store(true, Relaxed);
                    if tries.acks.insert(ack.body.piece.hash, ack.clone()).is_none() {
                        self.uploader.saved.add(&ack);
                    }
                }
                (Imported::Done { parts, mut files, observed }, work) if files.len() == task.files.len() => {
                    files.iter_mut().zip(observed).for_each(|(file, observed)| file.observed = observed);
                    self.note_progress(tries, work, files.iter().map(|file| file.bytes).sum());
                    let parts: Option<_> = parts.iter().map(|part| tries.acks.get(part).cloned()).collect();
                    return Ok(Some(Outcome { parts: parts.ok_or_else(cut_short)?, files }));
                }
                (Imported::Divisible, ImportWork::Whole { may_divide: true, .. }) => return Ok(None),
                _ => return Err(cut_short()),
            }
        }
    }

    fn note_progress(&self, tries: &mut Tries, work: ImportWork, read_bytes: u64) {
        tries.has_reported = true;
        if read_bytes <= tries.read_bytes {
            return;
        }
        if !matches!(work, ImportWork::Checksum(_)) {
            self.uploader.progress.inc(read_bytes - tries.read_bytes);
        }
        tries.read_bytes = read_bytes;
        tries.futile.clear();
        tries.down_since = None;
    }

    /// Decides what comes of a try that a notary has ended with `problem`. The inner error is one that another notary would
    /// only find again, after another download.
    fn judge<T>(&self, problem: Problem, tries: &Mutex<Tries>) -> Result<Result<T, Problem>, RequestFailure> {
        let tries = &mut *tries.lock().unwrap();
        match problem.cause {
            Cause::Invalid | Cause::Full => return Ok(Err(problem)),
            Cause::NotFound => tries.futile.push(Instant::now()),
            _ => return Err(RequestFailure::Problem(problem)),
        }
        let may_be_brief =
            self.uploader.has_begun.load(Relaxed) && tries.futile[0].elapsed() < FUTILE_TIME_MIN;
        if tries.futile.len() < FUTILE_TRIES_MAX as usize || may_be_brief {
            return Err(RequestFailure::Problem(problem));
        }
        Err(RequestFailure::Problem(
            Cause::Conflict.because(format!("{problem} (it was tried several times)")),
        ))
    }
}

/// The lines of a notary's reply.
struct Lines {
    lines: BoxStream<'static, Option<String>>,
    silence_max: Duration,
    progress: Option<u64>,
}

impl Lines {
    async fn of(notary: &NotaryEndpoint, request: RequestBuilder) -> Result<Self, RequestFailure> {
        let silence_max = notary.silence_max * IMPORT_SILENCE_FACTOR;
        let response = match Flow::send(request, silence_max).await {
            // Only a line can say that a file is malformed.
            Err(RequestFailure::Problem(problem)) if problem.cause == Cause::Invalid => {
                return Err(RequestFailure::Problem(Cause::Conflict.because(problem)));
            }
            response => response?,
        };
        let bytes = StreamReader::new(response.chunks().map_err(io::Error::other));
        let lines =
            FramedRead::new(bytes, LinesCodec::new_with_max_length(LINE_BYTES_MAX)).map(Result::ok).boxed();
        Ok(Self { lines, silence_max, progress: None })
    }

    /// A task that hangs still repeats its progress.
    async fn next_news(&mut self) -> Result<Imported, RequestFailure> {
        loop {
            let line = self.lines.next().await.flatten().and_then(|line| serde_json::from_str(&line).ok());
            match line.ok_or_else(cut_short)? {
                Imported::Progress(bytes) if self.progress.replace(bytes) == Some(bytes) => {}
                line => return Ok(line),
            }
        }
    }

    /// The next line that is neither a warning nor a failure.
    async fn next(&mut self, warnings: &Warnings<'_>) -> Result<Imported, RequestFailure> {
        loop {
            match unless_silent(self.silence_max, self.next_news()).await?? {
                Imported::Failed(problem) => return Err(RequestFailure::Problem(problem)),
                Imported::Warning(warning) => {
                    if warnings.shown.lock().unwrap().insert(warning.clone()) {
                        warn(warnings.progress, &warning);
                    }
                }
                line => return Ok(line),
            }
        }
    }
}

fn cut_short() -> RequestFailure {
    RequestFailure::NoAnswer("the import was cut short".into())
}

#[test]
fn a_files_server_is_waited_for_three_days_and_the_grid_for_longer() {
    let files = [RemoteFile { url: "s3://lab/a.fq".into(), bytes: Some(1), version: Default::default() }];
    for (why, last_cause) in
        [("s3://lab/a.fq: 503", Cause::Conflict), ("the store is down", Cause::Unavailable)]
    {
        let (mut tries, began) = (Tries::default(), Instant::now());
        let causes = [0, 1, 2].map(|waits| {
            tries.limit_outage(Cause::Unavailable.because(why), &files, began + waits * SERVER_WAIT_MAX).cause
        });
        assert_eq!(causes, [Cause::Unavailable, Cause::Unavailable, last_cause]);
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_task_that_only_repeats_its_progress_is_left() {
    let report = async |_| {
        tokio::time::sleep(Duration::from_secs(1)).await;
        serde_json::to_string(&Imported::Progress(7)).ok()
    };
    let mut lines = Lines {
        lines: stream::iter(0..100).then(report).boxed(),
        silence_max: Duration::from_secs(60),
        progress: None,
    };
    let warnings = &Warnings { progress: &ProgressBar::hidden(), shown: Mutex::default() };
    assert!(matches!(lines.next(warnings).await, Ok(Imported::Progress(7))));
    assert!(matches!(lines.next(warnings).await, Err(RequestFailure::Silent)));
}
