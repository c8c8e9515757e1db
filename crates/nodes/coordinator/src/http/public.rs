//! The routes that need no token. `rate_limit` bounds how often they are called.

use std::net::SocketAddr;

use assay_api::{Cause, NewAccountRequest, Problem, PublicSummary, Published, RequestSecret, RequestStatus};
use assay_commitment::Hash;
use assay_ledger::{AccountRequest, Command, Ledger, SignUp};
use assay_protocol::network_of;
use assay_website::text::{check_name, check_note};
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{ConnectInfo, State},
    http::header,
    response::IntoResponse,
};

use super::{Api, JsonReply, auth, invalid, propose, refused};
use crate::{
    public_cache::PublicCache,
    shared::{Shared, unix_time},
};

/// A request for an account is under 400 bytes of text, which JSON's escapes can make three times as long.
pub const BODY_BYTES_MAX: usize = 2048;

/// Sum up the grid for the public page. It may be a second or two old.
#[utoipa::path(get, path = "/v1/public", tag = "public", security(()), responses((status = OK, body = PublicSummary)))]
pub async fn summary(
    State(shared): Api,
    Extension(public): Extension<PublicCache>,
) -> Result<impl IntoResponse, Problem> {
    let snapshot = public.snapshot(&shared).await.map_err(|why| Cause::Unavailable.because(why))?;
    Ok(for_any_site(snapshot.json.clone()))
}

/// List every published study and result. It may be a second or two old.
#[utoipa::path(get, path = "/v1/public/results", tag = "public", security(()), responses((status = OK, body = Published)))]
pub async fn published(
    State(shared): Api,
    Extension(public): Extension<PublicCache>,
) -> Result<impl IntoResponse, Problem> {
    let snapshot = public.snapshot(&shared).await.map_err(|why| Cause::Unavailable.because(why))?;
    Ok(for_any_site(snapshot.published.clone()))
}

fn for_any_site(json: Bytes) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json"), (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], json)
}

/// Ask for an account. Once this returns, the request is on a majority of the coordinators' disks.
#[utoipa::path(post, path = "/v1/public/requests", tag = "public", security(()), responses((status = OK)))]
pub async fn request_account(
    State(shared): Api,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Json(NewAccountRequest { secret, name, team, note }): Json<NewAccountRequest>,
) -> JsonReply<()> {
    check_name("name", &name).map_err(invalid)?;
    team.iter().try_for_each(|team| check_name("team's name", team)).map_err(invalid)?;
    check_note(&note).map_err(invalid)?;
    let (id, address) = (Hash::of(&secret.0), network_of(from.ip()));
    // Strangers must not be able to fill the log, so only a request that should be taken is proposed.
    let ledger = auth::read(&shared).await?;
    if !ledger.knows_request(&id) {
        ledger.would_take_request(address).map_err(refused)?;
        let request = AccountRequest { name, team, note, address, at: unix_time() };
        propose(&shared, Command::SignUp(SignUp::Request(id, Box::new(request)))).await?;
    }
    Ok(Json(()))
}

/// See what became of a request for an account, and get its invitation if it was approved.
#[utoipa::path(post, path = "/v1/public/requests/status", tag = "public", security(()),
    responses((status = OK, body = RequestStatus)))]
pub async fn request_status(
    State(shared): Api,
    Json(RequestSecret { secret }): Json<RequestSecret>,
) -> JsonReply<RequestStatus> {
    let status = status_of(&shared, &auth::read(&shared).await?, secret);
    status.map(Json).ok_or_else(|| Cause::NotFound.because("the request was declined, or was never made"))
}

fn status_of(shared: &Shared, ledger: &Ledger, secret: Hash) -> Option<RequestStatus> {
    let (id, members) = (Hash::of(&secret.0), ledger.members());
    if let Some(request) = ledger.account_requests().pending().get(&id) {
        return Some(RequestStatus::Pending { name: request.name.clone() });
    }
    let invitation = members.invitations().get(&id).filter(|invitation| !invitation.revoked)?;
    Some(RequestStatus::Approved {
        name: members.account(invitation.account).name.clone(),
        invitation: shared.config.roster.invitation(secret).to_string(),
    })
}
