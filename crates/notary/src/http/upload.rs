//! Parts and attachments, from a client. Each is held in memory while it is checked, tallied and saved.

use std::{sync::Arc, time::Duration};

use assay_api::{Cause, Problem, notary::PART_BYTES_MAX};
use assay_commit::{Piece, PieceRef, Signed};
use assay_dataflow::{JobId, Pipeline};
use assay_protocol::Saved;
use axum::{
    Json,
    body::{Body, BodyDataStream},
    extract::State,
};
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::sync::SemaphorePermit;

use super::{Api, Named, Uploading, invalid};
use crate::{error::Error, notary::blocking};

/// Four of the largest parts. Further uploads wait, unread.
pub const HELD_KIB_MAX: usize = 4 * (PART_BYTES_MAX >> 10) as usize;
/// A client that sends nothing for this long gives up its share of the memory.
const SILENCE_MAX: Duration = Duration::from_secs(30);

type Slip = Result<Json<Signed<Saved>>, Problem>;

pub async fn is_saved(State(api): State<Arc<Api>>, Uploading(job): Uploading, Named(name): Named) -> Slip {
    let slip = api.notary.already_saved(job, name).await;
    slip.map(Json).ok_or_else(|| Cause::NotFound.because("this part has yet to be sent"))
}

pub async fn part(
    State(api): State<Arc<Api>>,
    pass: Result<Uploading, Problem>,
    name: Named,
    body: Body,
) -> Slip {
    let Arrival { job, draft, piece, _room } = receive(&api, pass, name.0, body).await?;
    Ok(Json(api.notary.take_part(job, &draft, piece).await?))
}

pub async fn attachment(
    State(api): State<Arc<Api>>,
    pass: Result<Uploading, Problem>,
    name: Named,
    body: Body,
) -> Slip {
    let Arrival { job, draft, piece, _room } = receive(&api, pass, name.0, body).await?;
    Ok(Json(api.notary.take_attachment(job, &draft, piece).await?))
}

struct Arrival<'a> {
    job: JobId,
    draft: Arc<Pipeline>,
    piece: Piece,
    _room: SemaphorePermit<'a>,
}

async fn receive(
    api: &Api,
    pass: Result<Uploading, Problem>,
    name: PieceRef,
    body: Body,
) -> Result<Arrival<'_>, Problem> {
    let mut body = body.into_data_stream();
    let job = match pass {
        Ok(Uploading(job)) => job,
        Err(refusal) => return Err(after_discarding(body, refusal).await),
    };
    if name.bytes > PART_BYTES_MAX {
        return Err(invalid(format!("a part may have at most {PART_BYTES_MAX} bytes")));
    }
    let _room =
        api.upload_kib.acquire_many(name.bytes.div_ceil(1024) as u32).await.expect("it is never closed");
    let (draft, bytes) = tokio::join!(api.notary.draft(job), gather(&mut body, name.bytes as usize));
    let (draft, bytes) = (draft?, bytes?);
    let verify = move || Piece::verify(name, bytes).map_err(|why| Error::Invalid(why.to_string()));
    Ok(Arrival { job, draft, piece: blocking(verify).await?, _room })
}

async fn gather(body: &mut BodyDataStream, bytes: usize) -> Result<Bytes, Problem> {
    let mut whole = Vec::with_capacity(bytes);
    while let Some(chunk) = next_chunk(body).await? {
        if whole.len() + chunk.len() > bytes {
            return Err(invalid(format!("the body is longer than the {bytes} bytes in its name")));
        }
        whole.extend_from_slice(&chunk);
    }
    Ok(whole.into())
}

async fn next_chunk(body: &mut BodyDataStream) -> Result<Option<Bytes>, Problem> {
    let chunk = tokio::time::timeout(SILENCE_MAX, body.try_next()).await.ok().and_then(Result::ok);
    chunk.ok_or_else(|| Cause::Unavailable.because("the upload broke off"))
}

/// Answering in mid-body resets the connection, and a client with an expired pass would never learn of it.
async fn after_discarding(mut body: BodyDataStream, refusal: Problem) -> Problem {
    let discard = async {
        let mut discarded = 0;
        while let (Ok(Some(chunk)), ..=PART_BYTES_MAX) = (body.try_next().await, discarded) {
            discarded += chunk.len() as u64;
        }
    };
    tokio::time::timeout(SILENCE_MAX, discard).await.ok();
    refusal
}
