//! What can go wrong, sorted by what the caller should do next.

use std::time::Duration;

use assay_api::{Cause, NodeHealth, Problem};
use assay_web_client::Pause;

/// Why a request to the grid failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The grid answered no. Asking again will not help.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// No node could answer. Asking again later may help.
    #[error(transparent)]
    Unavailable(#[from] NodeFailures),
    /// The client's own settings are unusable.
    #[error("{0}")]
    Settings(String),
}

impl Error {
    /// Whether the same request may succeed later: after an outage, or once an operator has freed some space.
    pub(crate) fn is_transient(&self) -> bool {
        match self {
            Self::Unavailable(_) => true,
            Self::Refused(problem) => problem.cause == Cause::Full,
            Self::Settings(_) => false,
        }
    }
}

/// No node could answer a request. It lists how each failed.
#[derive(Debug, thiserror::Error)]
#[error("{summary}{}", .nodes.iter().map(|(url, why)| format!("\n  {url}: {why}")).collect::<String>())]
pub struct NodeFailures {
    /// What could not be done.
    pub summary: &'static str,
    /// Each node's URL, and its latest failure.
    pub nodes: Vec<(String, String)>,
}

impl NodeFailures {
    pub(crate) fn of(summary: &'static str, urls: &[String]) -> Self {
        Self { summary, nodes: urls.iter().map(|url| (url.clone(), "no answer".into())).collect() }
    }
}

/// How one request to one node failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum RequestFailure {
    /// The node answered with an error.
    #[error(transparent)]
    Problem(Problem),
    /// The node, or a proxy in front of it, is to be asked again after `pause`, and no sooner.
    #[error("{why}; it asks for a pause of {} s", .pause.as_secs())]
    Later { why: String, pause: Duration },
    /// The node did not answer, or its answer was cut short or corrupt.
    #[error("{0}")]
    NoAnswer(String),
    /// Nothing came of the request for too long.
    #[error("it stopped answering")]
    Silent,
}

impl RequestFailure {
    /// Begins the pause that the node has asked for, if any.
    pub fn begin_pause(&self, node: &Pause) {
        if let Self::Later { pause, .. } = self {
            node.extend(*pause);
        }
    }
}

impl From<reqwest::Error> for RequestFailure {
    fn from(error: reqwest::Error) -> Self {
        // The outer layers only repeat the URL. The innermost says "connection refused".
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        let cause = causes.last().map(ToString::to_string).unwrap_or_default();
        let advice = if cause.contains("certificate") { NodeHealth::CERTIFICATE_REFUSED } else { "" };
        Self::NoAnswer(cause + advice)
    }
}

/// Sends a request, and turns an HTTP error into a [`Problem`].
pub(crate) async fn send(request: reqwest::RequestBuilder) -> Result<reqwest::Response, RequestFailure> {
    successful(request.send().await?).await
}

/// Passes on a successful response. Any other becomes a [`Problem`], even if a proxy wrote it.
pub(crate) async fn successful(response: reqwest::Response) -> Result<reqwest::Response, RequestFailure> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let asked = Pause::asked_by(status, response.headers());
    let body: serde_json::Value = serde_json::from_slice(&response.bytes().await?).unwrap_or_default();
    let message = body["error"].as_str().map_or_else(|| format!("HTTP {status}"), str::to_owned);
    match (Cause::of_http_status(status.as_u16()), asked) {
        (Cause::Unavailable, Some(pause)) => Err(RequestFailure::Later { why: message, pause }),
        (cause, _) => Err(RequestFailure::Problem(cause.because(message))),
    }
}
