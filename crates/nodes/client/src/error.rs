//! What can go wrong, sorted by what the caller should do next.

use assay_api::{Cause, Problem};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The grid answered no. Asking again will not help.
    #[error(transparent)]
    Refused(#[from] Problem),
    /// No node could answer. Asking again later may help.
    #[error(transparent)]
    Unavailable(#[from] Outage),
    /// The client's own settings are unusable.
    #[error("{0}")]
    Settings(String),
}

impl Error {
    /// Whether time, or an operator who frees some space, can mend it.
    pub(crate) fn is_transient(&self) -> bool {
        match self {
            Self::Unavailable(_) => true,
            Self::Refused(problem) => problem.cause == Cause::Full,
            Self::Settings(_) => false,
        }
    }
}

/// The last word from each node that was tried.
#[derive(Debug, thiserror::Error)]
#[error("{summary}{}", .nodes.iter().map(|(url, why)| format!("\n  {url}: {why}")).collect::<String>())]
pub struct Outage {
    pub summary: &'static str,
    pub nodes: Vec<(String, String)>,
}

impl Outage {
    pub(crate) fn of(summary: &'static str, urls: &[String]) -> Self {
        Self { summary, nodes: urls.iter().map(|url| (url.clone(), "no answer".into())).collect() }
    }
}

/// How one request to one node failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Miss {
    /// The node answered.
    #[error(transparent)]
    Problem(Problem),
    /// It did not, or not with what was asked for.
    #[error("{0}")]
    Silence(String),
}

impl From<reqwest::Error> for Miss {
    fn from(error: reqwest::Error) -> Self {
        // The outer layers only repeat the URL. The innermost says "connection refused".
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        let cause = causes.last().map(ToString::to_string).unwrap_or_default();
        let advice = if cause.contains("certificate") { "; pass this grid's ca.crt with --ca" } else { "" };
        Self::Silence(cause + advice)
    }
}

/// Turns a reply that is not a success into its [`Problem`], even if a proxy wrote it.
pub(crate) async fn send(request: reqwest::RequestBuilder) -> Result<reqwest::Response, Miss> {
    successful(request.send().await?).await
}

/// The second half of [`send`].
pub(crate) async fn successful(response: reqwest::Response) -> Result<reqwest::Response, Miss> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body: serde_json::Value = serde_json::from_slice(&response.bytes().await?).unwrap_or_default();
    let message = body["error"].as_str().map_or_else(|| format!("HTTP {status}"), str::to_owned);
    Err(Miss::Problem(Cause::of_http_status(status.as_u16()).because(message)))
}
