//! A reply that is waited for only as long as its bytes keep coming.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, stream};
use reqwest::{RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::error::{RequestFailure, successful};

/// A request's body gets one more period of silence for this many bytes. With periods of 30 s, that is 32 kbit/s.
const SENT_BYTES_PER_PERIOD: usize = 120_000;

/// The body of a successful reply.
pub(crate) struct Flow {
    response: Response,
    silence_max: Duration,
}

impl Flow {
    pub fn new(response: Response, silence_max: Duration) -> Self {
        Self { response, silence_max }
    }

    pub async fn send(request: RequestBuilder, silence_max: Duration) -> Result<Self, RequestFailure> {
        let (http, request) = request.build_split();
        let request = request?;
        let sent_bytes = request.body().and_then(|body| body.as_bytes()).map_or(0, <[u8]>::len);
        let periods = 1 + (sent_bytes / SENT_BYTES_PER_PERIOD) as u32;
        let response =
            unless_silent(periods * silence_max, async { successful(http.execute(request).await?).await });
        Ok(Self::new(response.await??, silence_max))
    }

    pub fn url(&self) -> &Url {
        self.response.url()
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.response.headers().get(name)?.to_str().ok()
    }

    pub async fn chunk(&mut self) -> Result<Option<Bytes>, RequestFailure> {
        Ok(unless_silent(self.silence_max, self.response.chunk()).await??)
    }

    pub fn chunks(self) -> impl Stream<Item = Result<Bytes, RequestFailure>> + Send + Unpin {
        Box::pin(stream::try_unfold(self, |mut flow| async {
            Ok(flow.chunk().await?.map(|chunk| (chunk, flow)))
        }))
    }

    pub async fn json<T: DeserializeOwned>(mut self) -> Result<T, RequestFailure> {
        let mut body = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            body.extend_from_slice(&chunk);
        }
        serde_json::from_slice(&body).map_err(|why| RequestFailure::NoAnswer(why.to_string()))
    }
}

pub(crate) async fn unless_silent<T>(
    silence_max: Duration,
    news: impl Future<Output = T>,
) -> Result<T, RequestFailure> {
    timeout(silence_max, news).await.map_err(|_| RequestFailure::Silent)
}
