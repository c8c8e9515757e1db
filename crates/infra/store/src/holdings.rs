//! Listing a notary's copies, for a survey or before a result is published.
//!
//! One result can have 400,000 files, and a busy disk takes an hour to list them. So the answer is a stream of small
//! frames, some of which only say that the work goes on, and only a gap between two of them is a failure.

use std::{io, sync::Arc};

use assay_dataflow::JobId;
use assay_https::{body_reader, encode_frame, read_frame};
use assay_liveness::LEASE;
use axum::body::Body;
use futures::{
    Stream, StreamExt, future,
    stream::{self, BoxStream},
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    Error, Key, Kind, horizon::Horizon, object::Objects, params::LISTING_HEARTBEAT, presence::Presence,
    volume::Volume,
};

/// Listing a small job is mostly waiting for other threads. Each takes four of them.
const JOBS_LISTED_AT_ONCE: usize = 8;
const PAGE_OBJECTS_MAX: usize = 4096;
/// An entry has at most 53 bytes.
const FRAME_BYTES_MAX: usize = 64 * PAGE_OBJECTS_MAX;

/// For each job that was asked about, in order, its good copies.
pub(crate) type Holdings = Vec<Result<Objects, Error>>;

/// What to list.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HoldingsQuery {
    pub jobs: Vec<JobId>,
    pub scope: ListScope,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum ListScope {
    /// Objects of every kind, as far as the asker's horizon.
    Within(Horizon),
    /// Only result files, each of which is read back first.
    Results,
    /// Only the input. The packed parts are read afresh, since their index says nothing of what is on the disk now.
    Input,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum HoldingsFrame {
    Heartbeat,
    Page(Vec<(Key, u64)>),
    /// The pages since the last of these were all of one job's, or that job could not be listed.
    EndOfJob(Result<(), Error>),
}

impl Volume {
    fn holdings(self: Arc<Self>, query: HoldingsQuery) -> impl Stream<Item = Result<Objects, Error>> {
        let list = move |job| self.clone().holdings_of(job, query.scope);
        stream::iter(query.jobs).map(list).buffered(JOBS_LISTED_AT_ONCE)
    }

    /// What is here of each of these jobs, for this notary's own use.
    pub fn own_holdings(self: &Arc<Self>, jobs: &[JobId]) -> BoxStream<'static, Result<Objects, Error>> {
        let volume = self.clone();
        let list = move |job| {
            let volume = volume.clone();
            async move { volume.all_good_copies(job).await }
        };
        stream::iter(jobs.to_vec()).map(list).buffered(JOBS_LISTED_AT_ONCE).boxed()
    }

    async fn all_good_copies(self: &Arc<Self>, job: JobId) -> Result<Objects, Error> {
        let kinds = future::try_join_all(Kind::ALL.map(|kind| self.good_copies(job, kind))).await?;
        Ok(kinds.into_iter().flatten().collect())
    }

    pub async fn holdings_of(self: Arc<Self>, job: JobId, scope: ListScope) -> Result<Objects, Error> {
        match scope {
            ListScope::Within(horizon) => {
                let all = self.shared_lists.get(job, self.all_good_copies(job)).await?;
                Ok(all.iter().filter(|(key, _)| horizon.has(key.name)).map(|(&key, &it)| (key, it)).collect())
            }
            ListScope::Results => {
                self.read_pack_again(job, Kind::Result).await?;
                self.read_files_again(job, Kind::Result).await?;
                self.good_copies(job, Kind::Result).await
            }
            ListScope::Input => {
                self.read_pack_again(job, Kind::Input).await?;
                self.good_copies(job, Kind::Input).await
            }
        }
    }
}

/// The frames that answer another notary's query.
pub(crate) fn send(
    volume: Arc<Volume>,
    query: HoldingsQuery,
) -> impl Stream<Item = io::Result<bytes::Bytes>> {
    let frames = stream::unfold(volume.holdings(query).boxed(), async |mut jobs| {
        let frames = match timeout(LISTING_HEARTBEAT, jobs.next()).await {
            Err(_) => vec![HoldingsFrame::Heartbeat],
            Ok(None) => return None,
            Ok(Some(Err(error))) => vec![HoldingsFrame::EndOfJob(Err(error))],
            Ok(Some(Ok(objects))) => {
                let objects = Vec::from_iter(objects);
                let pages = objects.chunks(PAGE_OBJECTS_MAX).map(|page| HoldingsFrame::Page(page.into()));
                pages.chain([HoldingsFrame::EndOfJob(Ok(()))]).collect()
            }
        };
        Some((stream::iter(frames), jobs))
    });
    frames.flatten().map(|frame| Ok(encode_frame(&frame)))
}

/// Reads the answer to a query about this many jobs.
pub(crate) async fn receive(body: Body, jobs: usize, presence: &Presence) -> Result<Holdings, Error> {
    let (mut body, mut holdings, mut objects) = (body_reader(body), Vec::new(), Objects::new());
    while holdings.len() < jobs {
        let frame = timeout(LEASE, read_frame(&mut body, FRAME_BYTES_MAX)).await;
        match frame.map_err(|_| assay_https::Error::Timeout(LEASE))?? {
            HoldingsFrame::Heartbeat => presence.heard(),
            HoldingsFrame::Page(page) => objects.extend(page),
            HoldingsFrame::EndOfJob(outcome) => {
                let all = std::mem::take(&mut objects);
                holdings.push(outcome.map(|()| all));
            }
        }
    }
    // A connection is kept for the next request only once its body has been read to the very end.
    timeout(LEASE, tokio::io::copy(&mut body, &mut tokio::io::sink())).await.ok();
    Ok(holdings)
}
