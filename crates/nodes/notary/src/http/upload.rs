//! Parts and attachments, from a client. Each is held in memory while it is checked, tallied and saved.

use std::{sync::Arc, time::Instant};

use assay_api::{
    Cause, Problem,
    notary::{PART_BYTES_MAX, SAVING_MS, UNREAD},
};
use assay_commitment::{Piece, PieceRef, Signed};
use assay_dataflow::{JobId, Pipeline};
use assay_protocol::StorageAck;
use axum::{
    Json,
    body::{Body, BodyDataStream},
    extract::{Query, State},
    response::IntoResponse,
};
use futures::{TryFutureExt, TryStreamExt};
use serde::Deserialize;

use super::{
    NotaryApi, PieceInPath, Uploading, invalid,
    upload_buffer::{MemoryPermit, UPLOAD_IDLE_TIMEOUT},
};
use crate::{error::Error, notary::blocking};

type AckResponse = Result<Json<Signed<StorageAck>>, Problem>;

/// See [`assay_api::notary::WITH_CONTENTS`].
#[derive(Deserialize)]
pub struct Wanted {
    #[serde(default)]
    contents: bool,
}

impl Wanted {
    async fn complete(&self, api: &NotaryApi, ack: Signed<StorageAck>) -> Result<Signed<StorageAck>, Error> {
        if self.contents { api.notary.with_contents(ack).await } else { Ok(ack) }
    }
}

pub async fn is_saved(
    State(api): State<Arc<NotaryApi>>,
    Uploading { job, .. }: Uploading,
    PieceInPath(name): PieceInPath,
    Query(wanted): Query<Wanted>,
) -> AckResponse {
    let unsent = || Cause::NotFound.because("this part has yet to be sent");
    let ack = api.notary.already_saved(job, name).await.ok_or_else(unsent)?;
    match wanted.complete(&api, ack).await {
        Err(error) if error.is_lost_or_unread() => Err(unsent()),
        ack => Ok(Json(ack?)),
    }
}

/// Signs again for a piece: one that a notary which has since left the grid had signed for, or that was saved long ago.
pub async fn renew_ack(
    State(api): State<Arc<NotaryApi>>,
    Uploading { job, .. }: Uploading,
    PieceInPath(name): PieceInPath,
    Query(wanted): Query<Wanted>,
) -> AckResponse {
    match api.notary.confirm_input(job, name).and_then(|ack| wanted.complete(&api, ack)).await {
        // The store says so only when every notary has answered.
        Err(error) if error.is_loss() => {
            Err(Cause::Lost.because(format!("part {} was lost with the disks that held it", name.hash)))
        }
        // Only the client knows whether it could send the part again, or had better wait.
        Err(error) if error.is_lost_or_unread() => {
            Err(Cause::Lost.because(format!("{UNREAD} part {}", name.hash)))
        }
        confirmed => Ok(Json(confirmed?)),
    }
}

pub async fn part(
    State(api): State<Arc<NotaryApi>>,
    capability: Result<Uploading, Problem>,
    name: PieceInPath,
    Query(wanted): Query<Wanted>,
    body: Body,
) -> Result<impl IntoResponse, Problem> {
    let ReceivedPiece { job, draft, piece, arrived, _permits } =
        receive(&api, capability, name.0, body).await?;
    let ack = api.notary.take_part(job, &draft, piece, wanted.contents).await?;
    let ms = arrived.elapsed().as_millis();
    tracing::debug!(ms, "a part is saved");
    Ok(([(SAVING_MS, ms.to_string())], Json(ack)))
}

pub async fn attachment(
    State(api): State<Arc<NotaryApi>>,
    capability: Result<Uploading, Problem>,
    name: PieceInPath,
    body: Body,
) -> AckResponse {
    let ReceivedPiece { job, draft, piece, _permits, .. } = receive(&api, capability, name.0, body).await?;
    Ok(Json(api.notary.take_attachment(job, &draft, piece).await?))
}

struct ReceivedPiece<'a> {
    job: JobId,
    draft: Arc<Pipeline>,
    piece: Piece,
    arrived: Instant,
    _permits: Vec<MemoryPermit<'a>>,
}

async fn receive(
    api: &NotaryApi,
    capability: Result<Uploading, Problem>,
    name: PieceRef,
    body: Body,
) -> Result<ReceivedPiece<'_>, Problem> {
    let mut body = body.into_data_stream();
    let job = match capability {
        Ok(Uploading { job, .. }) => job,
        Err(refusal) => return Err(after_discarding(body, refusal).await),
    };
    if name.bytes > PART_BYTES_MAX {
        return Err(invalid(format!("a part may have at most {PART_BYTES_MAX} bytes")));
    }
    let (upload, received) =
        tokio::join!(api.notary.open_upload(job), api.upload_buffer.receive(&mut body, name.bytes));
    let (upload, (bytes, permit)) = match (upload?, received) {
        (_, Err(full)) if full.cause == Cause::Full => return Err(after_discarding(body, full).await),
        (upload, received) => (upload, received?),
    };
    let arrived = Instant::now();
    let verify = move || Piece::verify(name, bytes).map_err(|why| Error::Invalid(why.to_string()));
    let piece = blocking(verify).await?;
    api.notary.charge(&upload, name).await?;
    let (piece, _permits) = if upload.draft.has_user_seals() {
        api.upload_buffer.hold_for_user_seal(piece, permit).await?
    } else {
        (piece, vec![permit])
    };
    Ok(ReceivedPiece { job, draft: upload.draft, piece, arrived, _permits })
}

/// Answering in mid-body resets the connection, and the client would never learn why it was refused.
async fn after_discarding(mut body: BodyDataStream, refusal: Problem) -> Problem {
    let discard = async {
        let mut discarded = 0;
        while let (Ok(Some(chunk)), ..=PART_BYTES_MAX) = (body.try_next().await, discarded) {
            discarded += chunk.len() as u64;
        }
    };
    tokio::time::timeout(UPLOAD_IDLE_TIMEOUT, discard).await.ok();
    refusal
}
