//! Input that lies in a bucket, on a web archive or in an earlier result. The notaries read and cut it, so terabytes need not pass through a laptop.
//!
//! A client has the files listed (`listing`), and then asks for small tasks (`task`), each of which is recorded in the store when
//! it is done (`records`). A task lives only as long as its request. It sees no byte that may be of another version of its file
//! (`download`).
//!
//! Only the buckets and archives in the notary's configuration can be named: a URL never chooses a host or a key to use.

mod archive;
mod bucket;
mod checksum;
mod download;
mod lanes;
mod listing;
mod patience;
mod records;
mod results;
mod saving;
mod served;
pub mod side;
mod source;
mod spool;
mod task;

use std::{convert::Infallible, sync::Arc, time::Duration};

use assay_api::{
    Cause, Problem, Submission,
    notary::{ImportQuery, Imported},
};
use assay_program::shown_name;
use axum::{
    body::Body,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

pub use self::source::ImportOrigins;
use self::{
    lanes::Lanes,
    results::Results,
    spool::Spool,
    task::{RefusedParts, Task},
};
use super::{Measuring, NotaryApi, Uploading, invalid};
use crate::notary::{Notary, blocking};

const UPDATES_QUEUED_MAX: usize = 4;
/// Room for 100,000 signed URLs.
const REQUEST_BYTES_MAX: usize = 80 << 20;
/// No longer one can be sent to a server.
const URL_BYTES_MAX: usize = 64 << 10;
const TOO_MANY_URLS: &str = "the list of URLs is too long; share it among sources of `assay job open`";
/// A request may take this long for each MiB, so a client needs 140 kbit/s.
const REQUEST_WAIT_PER_MIB: Duration = Duration::from_secs(60);

type Updates = mpsc::Sender<Imported>;

/// What all of a notary's imports share.
pub struct Imports {
    origins: ImportOrigins,
    lanes: Lanes,
    spool: Arc<Spool>,
    refused: RefusedParts,
}

impl Imports {
    pub fn new(notary: &Arc<Notary>, origins: ImportOrigins) -> Self {
        Self {
            origins,
            lanes: Lanes::new(notary.core_count),
            spool: Spool::start(notary),
            refused: RefusedParts::new(),
        }
    }
}

pub async fn size(
    State(api): State<Arc<NotaryApi>>,
    Measuring(submitter): Measuring,
    body: Body,
) -> Result<Response, Problem> {
    let lane = api.imports.lanes.take(submitter.clone(), None).await;
    let ImportQuery { urls, capabilities } = read_request(body).await?;
    check_urls(urls.iter().map(String::as_str))?;
    let results = Results::allowed_by(&api, &submitter, &capabilities).await?;
    Ok(respond(|updates| async move {
        let _lane = lane;
        listing::list(&api.imports.origins, &results, &urls, &updates).await.map(Imported::Listed)
    }))
}

pub async fn start(
    State(api): State<Arc<NotaryApi>>,
    Uploading { job, submitter }: Uploading,
    body: Body,
) -> Result<Response, Problem> {
    let lane = api.imports.lanes.take(submitter.clone(), Some(job)).await;
    let task = Task::new(api, job, &submitter, read_request(body).await?).await?;
    Ok(respond(|updates| task.run(lane, updates)))
}

/// A list of URLs may be large. So it is read only by the holder of a lane, who may not be slow about it.
async fn read_request<T: DeserializeOwned + Send + 'static>(body: Body) -> Result<T, Problem> {
    let (mut chunks, mut json, began) = (body.into_data_stream(), Vec::new(), Instant::now());
    let deadline = |bytes: usize| began + REQUEST_WAIT_PER_MIB * (1 + (bytes >> 20) as u32);
    let too_slow = |_| Cause::Unavailable.because("the list of URLs came too slowly");
    while let Some(chunk) = timeout_at(deadline(json.len()), chunks.next()).await.map_err(too_slow)? {
        json.extend_from_slice(&chunk.map_err(|why| Cause::Unavailable.because(why))?);
        if json.len() > REQUEST_BYTES_MAX {
            return Err(invalid(TOO_MANY_URLS));
        }
    }
    blocking(move || Ok(serde_json::from_slice(&json))).await?.map_err(|why| {
        // The parser's own words may quote a secret.
        if why.to_string().starts_with(ImportQuery::TOO_LONG) {
            return invalid(TOO_MANY_URLS);
        }
        invalid(format!("the request is malformed at byte {}", why.column()))
    })
}

/// Refuses what no job could read, before it costs anything more.
fn check_urls<'a>(urls: impl Iterator<Item = &'a str> + Clone) -> Result<(), Problem> {
    if urls.clone().any(|url| url.len() > URL_BYTES_MAX) {
        return Err(invalid(format!("a URL has over {URL_BYTES_MAX} bytes")));
    }
    Submission::check_file_names(urls.map(shown_name))
}

/// Sends the updates of `work`, and then its outcome. It is dropped if the client goes.
fn respond<F: Future<Output = Result<Imported, Problem>> + Send + 'static>(
    work: impl FnOnce(Updates) -> F,
) -> Response {
    let (updates, mut queued) = mpsc::channel(UPDATES_QUEUED_MAX);
    let work = work(updates.clone());
    tokio::spawn(async move {
        tokio::select! {
            () = updates.closed() => {}
            outcome = work => drop(updates.send(outcome.unwrap_or_else(Imported::Failed)).await),
        }
    });
    let lines = stream::poll_fn(move |context| queued.poll_recv(context)).map(|update| {
        Ok::<_, Infallible>(serde_json::to_string(&update).expect("an update always serializes") + "\n")
    });
    ([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response()
}

#[cfg(test)]
#[tokio::test]
async fn a_request_is_refused_before_it_takes_many_times_its_size() {
    let many = serde_json::to_string(&vec![""; ImportQuery::FILES_MAX + 1]).unwrap();
    for (urls, capabilities) in [(many.as_str(), "[]"), ("[]", &many)] {
        let body = format!(r#"{{"urls": {urls}, "capabilities": {capabilities}}}"#);
        assert_eq!(read_request::<ImportQuery>(body.into()).await.err(), Some(invalid(TOO_MANY_URLS)));
    }
    assert!(
        check_urls([format!("https://a/b?{}", "&".repeat(URL_BYTES_MAX))].iter().map(String::as_str))
            .is_err()
    );
}
