//! The replies that HTTP allows a bucket's server, or a cache in front of it, and that `object_store` cannot take.

use assay_web_client::Pause;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use reqwest::{
    Method, StatusCode,
    header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, HeaderMap, HeaderName, HeaderValue, LAST_MODIFIED, RANGE},
};
use tokio::time::Instant;

/// Waits when the server asks it to, and gives each object's reply the headers that Amazon's would have.
#[derive(Debug)]
pub(crate) struct TolerantClient {
    client: HttpClient,
    pause: Pause,
}

impl TolerantClient {
    pub fn around(client: HttpClient) -> HttpClient {
        HttpClient::new(Self { client, pause: Pause::default() })
    }

    /// A signature lasts for 15 minutes. So an old request's refusal is handed back, and `object_store` signs it again.
    async fn send_in_turn(&self, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let began = Instant::now();
        self.pause.over().await;
        loop {
            let response = self.client.execute(request.clone()).await?;
            if !self.pause.heed(response.status(), response.headers()) {
                return Ok(response);
            }
            self.pause.over().await;
            if began.elapsed() > Pause::PATIENCE {
                return Ok(response);
            }
        }
    }

    /// The size of an object that is sent in chunks. The request's signature also holds for a range, but not for `HEAD`.
    async fn ask_size(&self, mut request: HttpRequest) -> Result<Option<u64>, HttpError> {
        request.headers_mut().insert(RANGE, HeaderValue::from_static("bytes=0-0"));
        let response = self.send_in_turn(&request).await?;
        if response.status() == StatusCode::RANGE_NOT_SATISFIABLE {
            return Ok(Some(0));
        }
        Ok(text(response.headers(), CONTENT_RANGE).and_then(|range| range.rsplit_once('/')?.1.parse().ok()))
    }
}

#[async_trait::async_trait]
impl HttpService for TolerantClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut response = self.send_in_turn(&request).await?;
        let reads_object =
            [Method::GET, Method::HEAD].contains(request.method()) && request.uri().query().is_none();
        if !reads_object || !response.status().is_success() {
            return Ok(response);
        }
        drop_unreadable(response.headers_mut());
        // `object_store` passes on no checksum, and an import compares them.
        let headers = response.headers().clone();
        response.extensions_mut().insert(headers);
        let wanted = text(request.headers(), RANGE).and_then(|range| bounds(range.strip_prefix("bytes=")?));
        let stated = text(response.headers(), CONTENT_LENGTH).and_then(|bytes| bytes.parse().ok());
        let bytes = match stated.or_else(|| bytes_in_range(response.headers())) {
            None if !request.headers().contains_key(RANGE) => self.ask_size(request).await?,
            known => known,
        };
        if let Some(bytes) = bytes {
            response.headers_mut().insert(CONTENT_LENGTH, bytes.into());
            // A range that covers the whole object may be answered as if there were none.
            if response.status() == StatusCode::OK
                && bytes > 0
                && matches!(wanted, Some((0, last)) if last >= bytes - 1)
            {
                *response.status_mut() = StatusCode::PARTIAL_CONTENT;
                set(&mut response, CONTENT_RANGE, format!("bytes 0-{}/{bytes}", bytes - 1));
            }
        }
        if let Some(Ok(date)) = text(response.headers(), LAST_MODIFIED).map(httpdate::parse_http_date) {
            set(&mut response, LAST_MODIFIED, httpdate::fmt_http_date(date));
        }
        Ok(response)
    }
}

fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

/// `object_store` refuses a whole reply for one accented letter in an object's metadata, which nothing here reads.
fn drop_unreadable(headers: &mut HeaderMap) {
    let unreadable = headers.iter().filter(|(name, value)| *name != ETAG && value.to_str().is_err());
    for name in Vec::from_iter(unreadable.map(|(name, _)| name.clone())) {
        headers.remove(name);
    }
}

fn set(response: &mut HttpResponse, name: HeaderName, text: String) {
    response.headers_mut().insert(name, text.try_into().expect("it is printable ASCII"));
}

fn bytes_in_range(headers: &HeaderMap) -> Option<u64> {
    let (first, last) = bounds(text(headers, CONTENT_RANGE)?.strip_prefix("bytes ")?.split('/').next()?)?;
    last.checked_sub(first)?.checked_add(1)
}

/// Reads `FIRST-LAST`, or `FIRST-`.
fn bounds(range: &str) -> Option<(u64, u64)> {
    let (first, last) = range.split_once('-')?;
    Some((first.parse().ok()?, if last.is_empty() { u64::MAX } else { last.parse().ok()? }))
}
