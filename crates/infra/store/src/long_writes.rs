//! Gives up on a long write to a bucket only when its bytes have stopped flowing.
//!
//! The HTTP client's timeout on silence runs from the start of a request, however well its body is being sent. On a slow
//! line every large write would pass it, and begin again. `object_store` does not show how far a body has got, so
//! long ones are sent from here.

use std::{convert::Infallible, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::bucket::{CONNECT_TIMEOUT, SILENCE_MAX};

/// The HTTP client holds up to 16 of a body's frames, so a shorter body than that shows no progress.
const FRAME_BYTES: usize = 16 << 10;
const LONG_BYTES: usize = 16 * FRAME_BYTES;

#[derive(Debug)]
pub(crate) struct LongWrites {
    client: reqwest::Client,
    for_other_requests: HttpClient,
}

impl LongWrites {
    pub fn connect(options: &ClientOptions) -> object_store::Result<HttpClient> {
        let allows_http =
            options.get_config_value(&ClientConfigKey::AllowHttp).is_some_and(|it| it == "true");
        let client = reqwest::Client::builder()
            .user_agent("assay")
            .http1_only()
            .https_only(!allows_http)
            .connect_timeout(CONNECT_TIMEOUT)
            .build()
            .map_err(|cause| object_store::Error::Generic { store: "S3", source: cause.into() })?;
        let for_other_requests = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Self { client, for_other_requests }))
    }

    async fn send(&self, request: HttpRequest, progress: Arc<Notify>) -> Result<HttpResponse, HttpError> {
        let (head, body) = request.into_parts();
        let frames = axum::body::Body::new(body)
            .into_data_stream()
            .map_ok(|chunk| stream::iter(in_frames(chunk)).map(Ok::<_, axum::Error>))
            .try_flatten()
            .inspect(move |_| progress.notify_one());
        let request = self.client.put(head.uri.to_string()).headers(head.headers);
        let mut answer = request.body(reqwest::Body::wrap_stream(frames)).send().await.map_err(broken)?;
        let (status, headers) = (answer.status(), std::mem::take(answer.headers_mut()));
        let mut response = HttpResponse::new(answer.bytes().await.map_err(broken)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

#[async_trait::async_trait]
impl HttpService for LongWrites {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() != reqwest::Method::PUT || request.body().content_length() <= LONG_BYTES {
            return self.for_other_requests.execute(request).await;
        }
        let progress = Arc::new(Notify::new());
        tokio::select! {
            outcome = self.send(request, progress.clone()) => outcome,
            Err(silence) = watch(&progress) => Err(silence),
        }
    }
}

/// What has been handed over still lies in buffers, and leaves no faster than the rest did. So the time that the write
/// has taken so far is added to the silence that it is allowed.
async fn watch(progress: &Notify) -> Result<Infallible, HttpError> {
    let began = Instant::now();
    loop {
        let waiting = timeout(SILENCE_MAX + began.elapsed(), progress.notified());
        waiting.await.map_err(|silence| HttpError::new(HttpErrorKind::Timeout, silence))?;
    }
}

fn in_frames(mut chunk: Bytes) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || (!chunk.is_empty()).then(|| chunk.split_to(chunk.len().min(FRAME_BYTES))))
}

/// A write can always be sent again.
fn broken(cause: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, cause.without_url())
}
