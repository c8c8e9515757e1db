//! The routes by which runners read pieces and tables. Every request's body begins with a fetch capability.

use std::{io, sync::Arc, time::Duration};

use assay_commitment::{PieceRef, PieceTable, Root};
use assay_https::{Caller, Later, body_reader, encode_frame, upgrade};
use assay_liveness::LEASE;
use assay_protocol::{AttemptKind, Grant};
use assay_runner::{
    RunnerNode,
    transfer::{
        BATCH_MAX, COLUMN_PATH, ColumnQuery, PIECES_PATH, Prospect, QUERY_BYTES_MAX, Reader,
        STORE_TABLE_PATH, TABLE_PATH, THROUGH_PATH,
    },
};
use axum::{
    Router,
    extract::{FromRequest, Request, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use serde::Serialize;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::timeout,
};

use super::NotaryRole;

/// The least pause that HTTP's `Retry-After` can name.
const LATER: Later = Later(Duration::from_secs(1));

pub fn router() -> Router<Arc<NotaryRole>> {
    Router::new()
        .route(PIECES_PATH, post(pieces))
        .route(THROUGH_PATH, get(through))
        .route(COLUMN_PATH, post(column))
        .route(TABLE_PATH, post(table))
        .route(STORE_TABLE_PATH, post(store_table))
}

/// A request counts as waiting until its first piece begins. So a reader that is slow holds no place that another needs,
/// and a busy notary refuses before it has checked a signature or touched its disk. Those that wait for a place on the link cost no work, and
/// have a bound of their own, which a large job cannot use to keep a small one out.
async fn pieces(State(role): State<Arc<NotaryRole>>, request: Request) -> Result<Response, Refusal> {
    if role.waiting_requests.available_permits() == 0 {
        return Ok(later(body_reader(request.into_body())));
    }
    let Admitted { node, reader, mut body } = Admitted::from_request(request, &role).await?;
    let wants = reader.read_wants(&mut body, node.quota()).await?;
    let waiting = match (reader.prospect(&wants), role.waiting_requests.clone().try_acquire_owned()) {
        (Prospect::Begins, Ok(waiting)) => Some(waiting),
        (Prospect::Waits, _) => None,
        (Prospect::Begins, Err(_)) | (Prospect::MustComeBack, _) => return Ok(later(body)),
    };
    Ok(reader.into_body(wants, body, move || drop(waiting)).into_response())
}

/// A paced request ends only once it is refused. It is read to that end, or its caller would need a new connection to ask again.
fn later(request: impl AsyncRead + Send + Unpin + 'static) -> Response {
    let mut rest = request.take(2 * QUERY_BYTES_MAX as u64);
    tokio::spawn(async move { timeout(LEASE, tokio::io::copy(&mut rest, &mut tokio::io::sink())).await });
    LATER.into_response()
}

async fn through(
    State(role): State<Arc<NotaryRole>>,
    caller: Caller,
    mut request: Request,
) -> Result<Response, Refusal> {
    let (agreement, stream) = upgrade(&mut request);
    let Admitted { node, .. } = Admitted::from_request(request, &role).await?;
    node.clone().spawn(async move {
        if let Some(stream) = stream.await {
            role.through.clone().serve(node, caller.id, stream).await;
        }
    });
    Ok(agreement)
}

async fn column(State(role): State<Arc<NotaryRole>>, mut request: Admitted) -> Result<Bytes, Refusal> {
    let ColumnQuery { piece, roots } = request.reader.read(&mut request.body, QUERY_BYTES_MAX).await?;
    let capability = request.reader.capability();
    if !matches!(&capability.grant, Grant::Inputs { reads, .. } if reads.piece == piece)
        || roots.len() > BATCH_MAX
    {
        return Err(forbidden("the capability is not for that column"));
    }
    let names = role.service.column(capability.job, piece, roots).await?;
    Ok(request.answer(names).await)
}

async fn table(State(role): State<Arc<NotaryRole>>, mut request: Admitted) -> Result<Bytes, Refusal> {
    let root = request.reader.read(&mut request.body, size_of::<Root>()).await?;
    let capability = request.reader.capability();
    if !matches!(capability.grant, Grant::Output | Grant::JointOutputs { .. }) {
        return Err(forbidden("the capability is not for a whole output"));
    }
    let table = role.service.table(capability.job, root).await?;
    Ok(request.answer(table).await)
}

async fn store_table(State(role): State<Arc<NotaryRole>>, mut request: Admitted) -> Result<Bytes, Refusal> {
    let Admitted { reader, body, .. } = &mut request;
    let capability = reader.capability();
    if !matches!(capability.kind, AttemptKind::Produce | AttemptKind::Adjudicate) {
        return Err(forbidden("the capability is not a producer's"));
    }
    let replaces = reader.read(body, size_of::<Option<Root>>()).await?;
    // The frame's length is held to what the task may write, with a name's room for the count and for long sizes.
    let pieces = role.service.pieces_of(capability).await? as usize;
    let table: PieceTable = reader.read(body, (pieces + 1) * size_of::<PieceRef>()).await?;
    let ack = role.service.store_table(capability, table, replaces).await?;
    Ok(request.answer(ack).await)
}

/// A request whose capability has been verified, with the rest of its body.
struct Admitted {
    node: Arc<RunnerNode>,
    reader: Reader,
    body: Box<dyn AsyncRead + Send + Unpin>,
}

impl FromRequest<Arc<NotaryRole>> for Admitted {
    type Rejection = Refusal;

    async fn from_request(request: Request, role: &Arc<NotaryRole>) -> Result<Self, Refusal> {
        let caller: Caller =
            *request.extensions().get().ok_or_else(|| forbidden("this route is for nodes"))?;
        let node = role.runner.read().unwrap().upgrade().filter(|node| !node.is_stopped());
        let node = node.ok_or((StatusCode::SERVICE_UNAVAILABLE, "this notary has withdrawn".to_owned()))?;
        let mut body = Box::new(body_reader(request.into_body()));
        let reader = role.barred.admit(node.clone(), caller.id, &mut body).await.map_err(forbidden)?;
        Ok(Self { node, reader, body })
    }
}

impl Admitted {
    async fn answer(self, answer: impl Serialize) -> Bytes {
        let frame = encode_frame(&answer);
        self.reader.pay_for_answer(frame.len()).await;
        frame
    }
}

/// An error's status, and its text.
struct Refusal((StatusCode, String));

fn forbidden(why: impl ToString) -> Refusal {
    Refusal((StatusCode::FORBIDDEN, why.to_string()))
}

impl From<(StatusCode, String)> for Refusal {
    fn from(answer: (StatusCode, String)) -> Self {
        Self(answer)
    }
}

impl From<assay_https::Error> for Refusal {
    fn from(error: assay_https::Error) -> Self {
        Self((StatusCode::BAD_REQUEST, error.to_string()))
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self((StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        self.0.into_response()
    }
}
