//! Parts and attachments, from a client. Each is held in memory while it is checked, tallied and saved.

use std::sync::Arc;

use assay_api::{Cause, Problem, notary::PART_BYTES_MAX};
use assay_commitment::{Piece, PieceRef, Signed};
use assay_dataflow::{JobId, Pipeline};
use assay_protocol::StorageAck;
use axum::{
    Json,
    body::{Body, BodyDataStream},
    extract::State,
};
use futures::TryStreamExt;

use super::{
    Api, Named, Uploading,
    hall::{Room, SILENCE_MAX},
    invalid,
};
use crate::{error::Error, notary::blocking};

type SignedAck = Result<Json<Signed<StorageAck>>, Problem>;

pub async fn is_saved(
    State(api): State<Arc<Api>>,
    Uploading { job, .. }: Uploading,
    Named(name): Named,
) -> SignedAck {
    let ack = api.notary.already_saved(job, name).await;
    ack.map(Json).ok_or_else(|| Cause::NotFound.because("this part has yet to be sent"))
}

pub async fn part(
    State(api): State<Arc<Api>>,
    capability: Result<Uploading, Problem>,
    name: Named,
    body: Body,
) -> SignedAck {
    let Arrival { job, draft, piece, room } = receive(&api, capability, name.0, body).await?;
    let (piece, _rooms) =
        if draft.has_user_seals() { api.hall.hold_for_user_seal(piece, room).await? } else { (piece, None) };
    Ok(Json(api.notary.take_part(job, &draft, piece).await?))
}

pub async fn attachment(
    State(api): State<Arc<Api>>,
    capability: Result<Uploading, Problem>,
    name: Named,
    body: Body,
) -> SignedAck {
    let Arrival { job, draft, piece, room: _room } = receive(&api, capability, name.0, body).await?;
    Ok(Json(api.notary.take_attachment(job, &draft, piece).await?))
}

struct Arrival<'a> {
    job: JobId,
    draft: Arc<Pipeline>,
    piece: Piece,
    room: Room<'a>,
}

async fn receive(
    api: &Api,
    capability: Result<Uploading, Problem>,
    name: PieceRef,
    body: Body,
) -> Result<Arrival<'_>, Problem> {
    let mut body = body.into_data_stream();
    let job = match capability {
        Ok(Uploading { job, .. }) => job,
        Err(refusal) => return Err(after_discarding(body, refusal).await),
    };
    if name.bytes > PART_BYTES_MAX {
        return Err(invalid(format!("a part may have at most {PART_BYTES_MAX} bytes")));
    }
    let (upload, received) =
        tokio::join!(api.notary.open_upload(job), api.hall.receive(&mut body, name.bytes));
    let (upload, (bytes, room)) = match (upload?, received) {
        (_, Err(full)) if full.cause == Cause::Full => return Err(after_discarding(body, full).await),
        (upload, received) => (upload, received?),
    };
    let verify = move || Piece::verify(name, bytes).map_err(|why| Error::Invalid(why.to_string()));
    let piece = blocking(verify).await?;
    api.notary.charge(&upload, name).await?;
    Ok(Arrival { job, draft: upload.draft, piece, room })
}

/// Answering in mid-body resets the connection, and the client would never learn why it was refused.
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
