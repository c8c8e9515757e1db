//! Gives up on a write to a bucket only when a slow line cannot explain its silence.
//!
//! The HTTP client's timeout on silence runs from the start of a request, however well its body is being sent. On a slow
//! line every large write would pass it, and begin again. `object_store` does not show how far a body has got, so
//! writes are sent from here.
//!
//! What fits in the buffers shows no progress at all, and hundreds of such writes may share the line. So each is also
//! waited for according to how long the others have lately taken.
//!
//! That can be minutes, and the write's answer may simply be lost. So meanwhile a silent write is sent a second time, and the
//! first success counts. Only one such *spare* is under way at a time, so spares add little to a line that is full.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use assay_web_client::Traffic;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout_at},
};

use crate::params::{BUCKET_SILENCE_MAX, CONNECT_TIMEOUT, LONG_WRITES_LOOK_EVERY, WRITE_ALLOWANCE_MAX};

/// The HTTP client holds up to 16 of a body's frames.
const FRAME_BYTES: usize = 16 << 10;
/// A write is given this many times as long as the slowest recent one. That may have been cut, so the wait grows until it is enough.
const SLOWEST_FACTOR: u32 = 3;
/// About what the buffers hide of one write.
const BUFFERED_BYTES_MAX: u64 = 512 << 10;
/// The slowest line on which a write that was cut is put down to the others.
const BYTES_PER_SECOND_MIN: u64 = 16 << 10;

#[derive(Debug)]
pub(crate) struct LongWrites {
    client: reqwest::Client,
    for_other_requests: HttpClient,
    /// What the slowest recent write adds to every write's wait.
    allowance: RecentMax,
    /// The longest that a write took whose answer has just come.
    slowest_answer: RecentMax,
    /// When the next spare may be sent. Whoever sends one holds the lock.
    spare_turn: tokio::sync::Mutex<Instant>,
    /// Of all writes under way, what may lie in buffers.
    buffered_bytes: AtomicU64,
}

/// The longest of some durations, and until when it counts.
#[derive(Debug)]
struct RecentMax(Mutex<(Duration, Instant)>);

impl RecentMax {
    fn new() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }

    fn get(&self) -> Duration {
        let (longest, until) = *self.0.lock().unwrap();
        if Instant::now() < until { longest } else { Duration::ZERO }
    }

    fn note(&self, duration: Duration, counts_for: Duration) {
        if duration >= self.get() {
            *self.0.lock().unwrap() = (duration, Instant::now() + counts_for);
        }
    }
}

/// When one request began, and when it is silent for too long by its own progress.
#[derive(Clone)]
struct Progress {
    began: Instant,
    due: watch::Sender<Instant>,
}

impl Progress {
    fn begin() -> Self {
        let began = Instant::now();
        Self { began, due: watch::Sender::new(began + BUCKET_SILENCE_MAX) }
    }

    /// What has been handed over still lies in buffers, and leaves no faster than the rest did. So the time that the write
    /// has taken so far is added to the silence that it is allowed.
    fn note(&self) {
        self.due.send_replace(Instant::now() + BUCKET_SILENCE_MAX + self.began.elapsed());
    }

    fn due(&self) -> Instant {
        *self.due.borrow()
    }

    async fn until_silent(&self, allowance: impl Fn() -> Duration) -> HttpError {
        let mut changes = self.due.subscribe();
        loop {
            if let Err(silence) = timeout_at(self.due() + allowance(), changes.changed()).await
                && Instant::now() >= self.due() + allowance()
            {
                return HttpError::new(HttpErrorKind::Timeout, silence);
            }
        }
    }
}

/// Takes a write's bytes off the count, however it ends.
struct Counted<'a>(&'a AtomicU64, u64);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl LongWrites {
    pub fn connect(options: &ClientOptions, traffic: Traffic) -> object_store::Result<HttpClient> {
        let allows_http =
            options.get_config_value(&ClientConfigKey::AllowHttp).is_some_and(|it| it == "true");
        let builder = || {
            assay_web_client::builder(traffic)
                .http1_only()
                .https_only(!allows_http)
                .connect_timeout(CONNECT_TIMEOUT)
        };
        let unusable =
            |cause: reqwest::Error| object_store::Error::Generic { store: "S3", source: cause.into() };
        let client = builder().build().map_err(unusable)?;
        let for_other_requests =
            HttpClient::new(builder().read_timeout(BUCKET_SILENCE_MAX).build().map_err(unusable)?);
        Ok(HttpClient::new(Self {
            client,
            for_other_requests,
            buffered_bytes: 0.into(),
            allowance: RecentMax::new(),
            slowest_answer: RecentMax::new(),
            spare_turn: Instant::now().into(),
        }))
    }

    async fn send(&self, request: HttpRequest, progress: Progress) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let frames = axum::body::Body::new(body)
            .into_data_stream()
            .map_ok(|chunk| stream::iter(in_frames(chunk)).map(Ok::<_, axum::Error>))
            .try_flatten()
            .inspect(move |_| progress.note());
        let request = self.client.put(head.uri.to_string()).headers(head.headers);
        let mut answer = request.body(reqwest::Body::wrap_stream(frames)).send().await.map_err(broken)?;
        let (status, headers) = (answer.status(), std::mem::take(answer.headers_mut()));
        let mut response = HttpResponse::new(answer.bytes().await.map_err(broken)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }

    /// Sends spares while the `first` request seems lost, until one succeeds. A refusal may be only for the signature's age.
    async fn send_spares(&self, request: &HttpRequest, first: &Progress) -> HttpResponse {
        loop {
            sleep_until(first.due().max(Instant::now() + LONG_WRITES_LOOK_EVERY)).await;
            if !self.wants_spare(first) {
                continue;
            }
            let mut turn = self.spare_turn.lock().await;
            sleep_until(*turn).await;
            if !self.wants_spare(first) {
                continue;
            }
            // The buffers go on sending a spare that is dropped.
            *turn = Instant::now() + BUCKET_SILENCE_MAX;
            let spare = Progress::begin();
            let outcome = tokio::select! {
                outcome = self.send(request.clone(), spare.clone()) => outcome,
                silence = spare.until_silent(|| Duration::ZERO) => Err(silence),
            };
            match outcome {
                Ok(answer) if answer.status().is_success() => {
                    *turn = Instant::now();
                    return answer;
                }
                _ => {
                    tracing::warn!(waited = ?first.began.elapsed(), "the bucket does not answer a write, or its line is full")
                }
            }
        }
    }

    /// None is needed for a write that is about to be cut, or while answers come that took about as long as it has waited.
    fn wants_spare(&self, first: &Progress) -> bool {
        let grace =
            if self.allowance.get() < BUCKET_SILENCE_MAX { BUCKET_SILENCE_MAX } else { Duration::ZERO };
        Instant::now() >= first.due() + grace && first.began.elapsed() > 2 * self.slowest_answer.get()
    }

    /// A write with no answer may simply be lost. It shows a slow line only as far as what is under way could fill one.
    fn note_ended(&self, took: Duration, is_answered: bool) {
        let explained = Duration::from_secs(self.buffered_bytes.load(Relaxed) / BYTES_PER_SECOND_MIN);
        let most = if is_answered { WRITE_ALLOWANCE_MAX } else { explained.min(WRITE_ALLOWANCE_MAX) };
        let allowance = (took * SLOWEST_FACTOR).min(most);
        self.allowance.note(allowance, BUCKET_SILENCE_MAX + allowance);
        if is_answered {
            self.slowest_answer.note(took, BUCKET_SILENCE_MAX);
        }
    }
}

#[async_trait::async_trait]
impl HttpService for LongWrites {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() != reqwest::Method::PUT || request.body().content_length() == 0 {
            return self.for_other_requests.execute(request).await;
        }
        let counted =
            Counted(&self.buffered_bytes, BUFFERED_BYTES_MAX.min(request.body().content_length() as u64));
        self.buffered_bytes.fetch_add(counted.1, Relaxed);
        let progress = Progress::begin();
        let outcome = tokio::select! {
            outcome = self.send(request.clone(), progress.clone()) => outcome,
            silence = progress.until_silent(|| self.allowance.get()) => Err(silence),
            answer = self.send_spares(&request, &progress) => return Ok(answer),
        };
        self.note_ended(progress.began.elapsed(), outcome.is_ok());
        outcome
    }
}

fn in_frames(mut chunk: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || (!chunk.is_empty()).then(|| chunk.split_to(chunk.len().min(FRAME_BYTES))))
}

/// A write can always be sent again.
fn broken(cause: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, cause.without_url())
}
