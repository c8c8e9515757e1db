//! Many requests at once on one [`Stream`], by HTTP/2. Either end of the stream may be the one that asks.
//!
//! Each request has a window of its own, so one whose reader has stopped holds up no other.

use std::{convert::Infallible, io};

use assay_liveness::LEASE;
use axum::{body::Body, response::IntoResponse};
use hyper::{Request, StatusCode, body::Incoming, client, server, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};

use crate::{Error, Stream, client::unless_refused, error::with_causes};

/// The most of an answer that arrives ahead of its reading. It fills 13 Mbit/s at a round trip of 80 ms.
pub const ANSWER_WINDOW_BYTES: u32 = 128 << 10;
/// The same for a request's body. Most are a few hundred bytes.
const REQUEST_WINDOW_BYTES: u32 = 2 << 10;
/// The most of either that waits to be sent.
const UNSENT_BYTES_MAX: usize = 16 << 10;
/// The most requests that are open on one stream. Any more wait. A shuffle of 2,000 workers has fewer reducers at a time.
const REQUESTS_MAX: u32 = 2048;

/// The end that asks. The stream closes once this is dropped, and its last answer.
pub struct Multiplexed(client::conn::http2::SendRequest<Body>);

impl Multiplexed {
    /// The other end must call [`serve_multiplexed`]. If it falls silent for a lease, every request fails.
    pub async fn over(stream: Stream) -> Result<Self, Error> {
        let (requests, connection) = client::conn::http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(LEASE / 2)
            .keep_alive_timeout(LEASE / 2)
            .initial_stream_window_size(ANSWER_WINDOW_BYTES)
            .initial_connection_window_size(ANSWER_WINDOW_BYTES * REQUESTS_MAX)
            .max_concurrent_reset_streams(REQUESTS_MAX as usize)
            .max_send_buf_size(UNSENT_BYTES_MAX)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(broken)?;
        tokio::spawn(connection);
        Ok(Self(requests))
    }

    /// Returns once the answer has begun. Dropping the answer cancels the request.
    pub async fn ask(&self, body: Body) -> Result<Body, Error> {
        let request = Request::post("https://a/").body(body).expect("the address is valid");
        let response = self.0.clone().send_request(request).await.map_err(broken)?;
        Ok(unless_refused(response.map(Body::new)).await?.into_body())
    }

    /// Whether the stream has ended or broken.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

/// Answers each request in a task of its own, until the stream ends.
pub async fn serve_multiplexed<F>(stream: Stream, answer: impl Fn(Body) -> F) -> Result<(), Error>
where
    F: Future<Output = Result<Body, Error>> + Send + 'static,
{
    let service = service_fn(|request: Request<Incoming>| {
        let answering = answer(Body::new(request.into_body()));
        let refuse = |why: Error| (StatusCode::BAD_GATEWAY, why.to_string());
        async move { Ok::<_, Infallible>(answering.await.map_err(refuse).into_response()) }
    });
    server::conn::http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .keep_alive_interval(LEASE)
        .auto_date_header(false)
        .initial_stream_window_size(REQUEST_WINDOW_BYTES)
        .initial_connection_window_size(REQUEST_WINDOW_BYTES * REQUESTS_MAX)
        .max_concurrent_streams(REQUESTS_MAX)
        .max_pending_accept_reset_streams(REQUESTS_MAX as usize)
        .max_send_buf_size(UNSENT_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(broken)
}

fn broken(why: hyper::Error) -> Error {
    io::Error::other(with_causes(&why)).into()
}
