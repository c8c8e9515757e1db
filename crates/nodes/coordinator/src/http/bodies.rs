//! One budget for the bodies of all requests that are under way, and another for those of the replies.
//!
//! A route bounds each body, but a sender has many connections. So bytes are counted as they come, for each submitter and in
//! all, until their request has been answered. A body is dropped when it falls silent or only drips, or its token is revoked.
//! A reply that is built whole, such as a list of accounts, is counted until its last byte is sent. It too is dropped if it only
//! drips, or its token is revoked.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Mutex},
    time::Duration,
};

use assay_api::{Cause, Problem};
use assay_liveness::LEASE;
use axum::{
    body::{Body, BodyDataStream, Bytes, HttpBody, to_bytes},
    extract::{Request, State},
    http::{HeaderMap, header::CONTENT_LENGTH},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, timeout},
};

use super::{SUBMISSION_BYTES_MAX, auth};
use crate::{params::TOKEN_CHECK_PERIOD, shared::Shared};

/// Shorter bodies are not counted, so that nobody can keep out an operator's command. A full port has 768 of them.
const UNCOUNTED_BYTES_MAX: usize = 64 << 10;
/// The longest submission, and some parts of other uploads beside it.
const SUBMITTER_BYTES_MAX: usize = SUBMISSION_BYTES_MAX + (32 << 20);
const ALL_BYTES_MAX: usize = 3 * SUBMITTER_BYTES_MAX;
/// What a submitter may hold whatever the others do: a submission of 40,000 parts. Only the operator can add submitters.
const ASSURED_BYTES: usize = 20 << 20;
const REPLY_CHUNK_BYTES: usize = 64 << 10;
/// A transfer must move this much in this time, which is 2 kbit/s. A socket's buffer can hide a slow reader's progress for minutes.
const STEP_BYTES: usize = REPLY_CHUNK_BYTES;
const STEP_TIMEOUT: Duration = Duration::from_secs(300);

/// Tells a slow transfer from one that moves a byte now and then, only to keep its memory.
struct Pace {
    step_began: Instant,
    step_bytes: usize,
}

impl Pace {
    fn new() -> Self {
        Self { step_began: Instant::now(), step_bytes: 0 }
    }

    /// Counts more bytes, and returns whether the transfer may go on.
    fn keeps_up(&mut self, bytes: usize) -> bool {
        self.step_bytes += bytes;
        if self.step_bytes >= STEP_BYTES {
            *self = Self::new();
        }
        self.step_began.elapsed() < STEP_TIMEOUT
    }
}

/// The bytes that each submitter's requests hold.
#[derive(Clone, Default)]
pub(super) struct BodyBudget(Arc<Mutex<HashMap<String, usize>>>);

/// One request's part of the budget, which is given back when this is dropped.
struct Share {
    budget: BodyBudget,
    submitter: String,
    received: usize,
    counted: usize,
    /// Why the body was cut off, if it was.
    problem: Option<Problem>,
}

impl Share {
    fn of(budget: BodyBudget) -> Self {
        Self { budget, submitter: String::new(), received: 0, counted: 0, problem: None }
    }

    fn count(&mut self, bytes: usize, shared: &Shared, headers: &HeaderMap) -> Result<(), Problem> {
        self.received += bytes;
        if self.received <= UNCOUNTED_BYTES_MAX {
            return Ok(());
        }
        self.submitter = auth::known_name(shared, headers)?;
        let (mut held, more) = (self.budget.0.lock().unwrap(), self.received - self.counted);
        let (own, all) = (held.get(&self.submitter).unwrap_or(&0), held.values().sum::<usize>());
        if !has_room(own + more, all + more) {
            return Err(
                Cause::Unavailable.because("too many long requests are under way; try again in a moment")
            );
        }
        *held.entry(self.submitter.clone()).or_default() += more;
        self.counted = self.received;
        Ok(())
    }

    /// Each reader may have one reply of any length, so that no list is too long to get.
    fn count_reply(&mut self, reader: String, bytes: usize) -> Result<(), Problem> {
        let mut held = self.budget.0.lock().unwrap();
        let (own, all) = (held.get(&reader).copied().unwrap_or(0), held.values().sum::<usize>());
        if own > 0 && !has_room(own + bytes, all + bytes) {
            return Err(
                Cause::Unavailable.because("too many long replies are under way; try again in a moment")
            );
        }
        held.insert(reader.clone(), own + bytes);
        (self.submitter, self.counted) = (reader, bytes);
        Ok(())
    }
}

fn has_room(own_bytes: usize, all_bytes: usize) -> bool {
    own_bytes <= ASSURED_BYTES || own_bytes <= SUBMITTER_BYTES_MAX && all_bytes <= ALL_BYTES_MAX
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget
            .0
            .lock()
            .unwrap()
            .entry(std::mem::take(&mut self.submitter))
            .and_modify(|held| *held -= self.counted);
    }
}

pub(super) async fn limit(
    State((shared, budget)): State<(Arc<Shared>, BodyBudget)>,
    request: Request,
    next: Next,
) -> Response {
    if request.body().is_end_stream() {
        return next.run(request).await;
    }
    let (share, (head, body)) = (Arc::new(Mutex::new(Share::of(budget))), request.into_parts());
    let reading = (body.into_data_stream(), share.clone(), shared, head.headers.clone(), Pace::new());
    let counted = stream::try_unfold(reading, async |(mut body, share, shared, headers, mut pace)| {
        let Some(bytes) = next_in_time(&mut body, &mut pace).await else { return Ok(None) };
        let verdict = bytes
            .and_then(|bytes| share.lock().unwrap().count(bytes.len(), &shared, &headers).map(|()| bytes));
        let bytes = verdict.inspect_err(|problem| share.lock().unwrap().problem = Some(problem.clone()))?;
        Ok::<_, Problem>(Some((bytes, (body, share, shared, headers, pace))))
    });
    let response = next.run(Request::from_parts(head, Body::from_stream(counted))).await;
    let problem = share.lock().unwrap().problem.take();
    problem.map_or(response, IntoResponse::into_response)
}

async fn next_in_time(body: &mut BodyDataStream, pace: &mut Pace) -> Option<Result<Bytes, Problem>> {
    match timeout(LEASE, body.next()).await {
        Ok(None) => None,
        Ok(Some(Ok(bytes))) if pace.keeps_up(bytes.len()) => Some(Ok(bytes)),
        Ok(Some(Err(error))) => Some(Err(Cause::Invalid.because(error))),
        _ => Some(Err(Cause::Unavailable.because("the rest of the request did not come"))),
    }
}

/// Only what a token reads is counted. The public's replies, and those to commands, do not grow with the ledger.
pub(super) async fn limit_replies(
    State((shared, budget)): State<(Arc<Shared>, BodyBudget)>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let (is_read, headers) = (request.method().is_safe(), request.headers().clone());
    let response = next.run(request).await;
    let length = response.body().size_hint().exact();
    let is_long = length.is_none_or(|bytes| bytes > UNCOUNTED_BYTES_MAX as u64);
    let Some(Ok(reader)) = (is_read && is_long).then(|| auth::known_name(&shared, &headers)) else {
        return Ok(response);
    };
    let check_token = move || auth::known_name(&shared, &headers).map(drop);
    let (mut head, body) = response.into_parts();
    if length.is_none() {
        let chunks =
            body.into_data_stream().map(move |chunk| check_token().map_err(axum::Error::new).and(chunk));
        return Ok(Response::from_parts(head, Body::from_stream(chunks)));
    }
    let bytes = to_bytes(body, usize::MAX).await.map_err(|why| Cause::Unavailable.because(why))?;
    let mut share = Share::of(budget);
    share.count_reply(reader, bytes.len())?;
    // By this a reader sees that a reply was cut short.
    head.headers.insert(CONTENT_LENGTH, bytes.len().into());
    Ok(Response::from_parts(head, send_until_revoked(bytes, share, check_token)))
}

/// A part of a reply, by which its task knows that the connection still has it.
struct Chunk {
    bytes: Vec<u8>,
    _in_use: watch::Receiver<()>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A connection that is not read keeps whatever it was given. So it is given small copies, by a task that can drop the rest.
fn send_until_revoked(
    bytes: Bytes,
    share: Share,
    check_token: impl Fn() -> Result<(), Problem> + Send + 'static,
) -> Body {
    let (sender, mut chunks) = mpsc::channel(1);
    tokio::spawn(async move {
        let (in_use, mut unsent) = (watch::Sender::new(()), bytes.chunks(REPLY_CHUNK_BYTES).peekable());
        let (mut pace, mut sent_bytes) = (Pace::new(), 0);
        while unsent.peek().is_some()
            && check_token().is_ok()
            && pace.keeps_up(std::mem::take(&mut sent_bytes))
        {
            match timeout(TOKEN_CHECK_PERIOD, sender.reserve()).await {
                Ok(Ok(room)) => {
                    let bytes = unsent.next().unwrap_or_default().to_vec();
                    sent_bytes = bytes.len();
                    room.send(Bytes::from_owner(Chunk { bytes, _in_use: in_use.subscribe() }))
                }
                Ok(Err(_has_hung_up)) => break,
                Err(_is_not_reading) => {}
            }
        }
        drop((sender, bytes));
        // The connection's buffer takes several chunks, which may be the whole reply.
        while check_token().is_ok() && timeout(TOKEN_CHECK_PERIOD, in_use.closed()).await.is_err() {}
        drop(share);
    });
    Body::from_stream(stream::poll_fn(move |context| chunks.poll_recv(context)).map(Ok::<_, Infallible>))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reply_is_counted_until_its_connection_has_let_go_of_every_chunk() {
        let budget = BodyBudget::default();
        let (mut share, bytes) = (Share::of(budget.clone()), 3 * REPLY_CHUNK_BYTES);
        share.count_reply("eve".into(), bytes).unwrap();
        let body = send_until_revoked(vec![0; bytes].into(), share, || Ok(()));
        let mut buffered: Vec<_> = body.into_data_stream().collect().await;
        for held in [bytes, 0] {
            tokio::time::sleep(5 * TOKEN_CHECK_PERIOD).await;
            assert_eq!(budget.0.lock().unwrap()["eve"], held);
            buffered.clear();
        }
    }

    #[test]
    fn submitters_who_hold_the_whole_budget_keep_out_no_submission_of_full_size() {
        let full_size = 36_000 * 400;
        assert!(has_room(full_size, ALL_BYTES_MAX + full_size));
        assert!(!has_room(2 * full_size, ALL_BYTES_MAX + 2 * full_size));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_may_come_over_a_slow_line_but_may_not_drip() {
        for (bytes_per_second, is_whole) in [(1000, true), (1, false)] {
            let chunks = stream::iter(0..3600).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                Ok::<_, Infallible>(vec![0_u8; bytes_per_second])
            });
            let (mut body, mut pace) = (Body::from_stream(chunks).into_data_stream(), Pace::new());
            let end = loop {
                match next_in_time(&mut body, &mut pace).await {
                    Some(Ok(_)) => {}
                    end => break end,
                }
            };
            assert_eq!(end.is_none(), is_whole);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_may_be_read_slowly_but_is_dropped_if_it_hardly_moves() {
        for (pause, is_whole) in [(STEP_TIMEOUT / 2, true), (STEP_TIMEOUT * 2, false)] {
            let bytes = vec![0; 10 * REPLY_CHUNK_BYTES];
            let body = send_until_revoked(bytes.into(), Share::of(BodyBudget::default()), || Ok(()));
            let chunks = body.into_data_stream().then(|_| tokio::time::sleep(pause)).count().await;
            assert_eq!(chunks == 10, is_whole);
        }
    }
}
