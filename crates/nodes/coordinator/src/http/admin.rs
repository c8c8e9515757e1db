//! The operator's routes. A secret passes through here once, and only its hash goes on to the ledger.

use assay_api::{
    Cause, InvitationInfo, IssuedInvitation, IssuedToken, NewInvitation, NewToken, Pardon, TokenInfo,
};
use assay_commitment::Hash;
use assay_ledger::{Action, Admin};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::HeaderMap,
};

use super::{
    Api, JsonReply,
    auth::{self, ActingOperator, Operator, Submitter},
    check_name,
};
use crate::shared::{Shared, unix_time};

const NAME_BYTES_MAX: usize = 64;
/// Lets a secret scanner tell a token from any other hash.
const TOKEN_PREFIX: &str = "assay_";

/// Issue up to 1,000 invitations.
#[utoipa::path(post, path = "/v1/invitations", tag = "admin", responses((status = OK, body = Vec<IssuedInvitation>)))]
pub async fn invite(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(requests): Json<Vec<NewInvitation>>,
) -> JsonReply<Vec<IssuedInvitation>> {
    if requests.len() > NewInvitation::BATCH_MAX {
        return Err(Cause::Invalid.because(format!("ask for at most {} at once", NewInvitation::BATCH_MAX)));
    }
    requests.iter().try_for_each(|new| check_name("an account's name", &new.account, NAME_BYTES_MAX))?;
    // So that a batch is refused as a whole.
    let mut unconfirmed = requests.iter().filter(|new| !new.existing);
    unconfirmed.try_for_each(|new| operator.ledger.check_invitee(&new.account)).map_err(super::refused)?;
    let issue = |NewInvitation { account, expires_in_s, secret, existing }| {
        let secret = secret.unwrap_or_else(|| Hash(rand::random()));
        let (id, invitation) = (Hash::of(&secret.0), shared.config.roster.invitation(secret).to_string());
        let expires = expires_in_s.map(|lifetime| unix_time().saturating_add(lifetime));
        let action = if existing {
            Action::Admin(Admin::Invite { invitation: id, account: account.clone(), expires })
        } else {
            Action::Invite { invitation: id, account: account.clone(), expires }
        };
        (action, IssuedInvitation { id, account, invitation })
    };
    let (actions, issued) = requests.into_iter().map(issue).unzip();
    operator.order_all(&shared, actions).await?;
    Ok(Json(issued))
}

/// List invitations, the oldest first.
#[utoipa::path(get, path = "/v1/invitations", tag = "admin", responses((status = OK, body = Vec<InvitationInfo>)))]
pub async fn invitations(Operator(ledger): Operator) -> Json<Vec<InvitationInfo>> {
    let members = ledger.members();
    let invitations = members.invitations().iter().map(|(&id, invitation)| InvitationInfo {
        id,
        number: invitation.number,
        account: members.account(invitation.account).name.clone(),
        expires_at: invitation.expires,
        workers: invitation.workers,
        revoked: invitation.revoked,
    });
    let mut invitations: Vec<_> = invitations.collect();
    invitations.sort_by_key(|invitation| invitation.number);
    Json(invitations)
}

/// Turn away an invitation, and every worker that came with it.
#[utoipa::path(delete, path = "/v1/invitations/{id}", tag = "admin", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn revoke_invitation(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Path(id): Path<Hash>,
) -> JsonReply<()> {
    administer(&shared, &operator, Admin::RevokeInvitation(id)).await
}

/// Issue a token.
#[utoipa::path(post, path = "/v1/tokens", tag = "admin", responses((status = OK, body = IssuedToken)))]
pub async fn issue_token(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(request): Json<NewToken>,
) -> JsonReply<IssuedToken> {
    let NewToken { name, scope, secret } = request;
    check_name("a token's name", &name, NAME_BYTES_MAX)?;
    let token = format!("{TOKEN_PREFIX}{}", secret.unwrap_or_else(|| Hash(rand::random())));
    let (id, scope) = (auth::token_id(&shared, &token), auth::scope_stored(scope));
    operator
        .order(
            &shared,
            Action::Admin(Admin::IssueToken { token: id, name, scope, root: auth::root_id(&shared) }),
        )
        .await?;
    Ok(Json(IssuedToken { id, token }))
}

/// List tokens, by name.
#[utoipa::path(get, path = "/v1/tokens", tag = "admin", responses((status = OK, body = Vec<TokenInfo>)))]
pub async fn tokens(State(shared): Api, Operator(ledger): Operator) -> Json<Vec<TokenInfo>> {
    let root = auth::root_id(&shared);
    let tokens = ledger.members().tokens().iter().map(|(&id, token)| TokenInfo {
        id,
        name: token.name.clone(),
        scope: auth::scope_shown(token.scope),
        revoked: token.revoked || token.root != root,
    });
    let mut tokens: Vec<_> = tokens.collect();
    tokens.sort_by(|a, b| a.name.cmp(&b.name));
    Json(tokens)
}

/// Refuse a token from now on.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "admin", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn revoke_token(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Path(id): Path<Hash>,
) -> JsonReply<()> {
    administer(&shared, &operator, Admin::RevokeToken(id)).await
}

/// Lift an account's suspension.
#[utoipa::path(post, path = "/v1/pardons", tag = "admin", responses((status = OK)))]
pub async fn pardon(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(Pardon { account }): Json<Pardon>,
) -> JsonReply<()> {
    let (members, convictions) = (operator.ledger.members(), operator.ledger.convictions().len());
    let suspensions = members.find(&account).map_or(0, |id| members.account(id).suspensions);
    administer(&shared, &operator, Admin::Pardon { account, convictions, suspensions }).await
}

/// Let the coordinators that answer now go on without the rest, after a restart. It can lose acknowledged jobs.
#[utoipa::path(post, path = "/v1/admin/recover", tag = "admin", responses((status = OK)),
    params(("lost_disks" = Option<String>, Query, description = "The members whose disks are given up, as in `1,2`")))]
pub async fn recover(
    State(shared): Api,
    headers: HeaderMap,
    Query(query): Query<RecoveryQuery>,
) -> JsonReply<()> {
    auth::authorize_root(&shared, &headers).await?;
    let lost_disks: Result<Vec<_>, _> = query.lost_disks.split_terminator(',').map(str::parse).collect();
    let lost_disks =
        lost_disks.map_err(|_| Cause::Invalid.because("give lost_disks as members' numbers, as in 1,2"))?;
    let forced = shared.replica.force_recovery(&lost_disks).await;
    forced.map(Json).map_err(|why| Cause::Conflict.because(shared.config.naming_members(why)))
}

#[derive(serde::Deserialize)]
pub struct RecoveryQuery {
    #[serde(default)]
    lost_disks: String,
}

pub(super) async fn administer(shared: &Shared, operator: &Submitter, admin: Admin) -> JsonReply<()> {
    let is_withdrawal =
        matches!(admin, Admin::RevokeToken(_) | Admin::RevokeInvitation(_) | Admin::Suspend { .. });
    operator.order(shared, Action::Admin(admin)).await?;
    if is_withdrawal {
        crate::barred::peers::save_at_majority(shared).await?;
    } else {
        crate::barred::save(shared).await;
    }
    Ok(Json(()))
}
