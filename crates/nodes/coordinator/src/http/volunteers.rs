//! The operator's routes for the public page and for volunteers: the project, requests for accounts, and accounts.

use assay_api::{AccountEdit, ApprovedRequest, Cause, NewProject, PendingRequest, Problem, Suspension};
use assay_commitment::Hash;
use assay_ledger::{Action, Admin, SignUp};
use assay_protocol::{Project, ProjectField};
use assay_website::text::{check_name, check_project};
use axum::{Json, extract::State};

use super::{
    Api, JsonReply,
    admin::administer,
    auth::{self, ActingOperator, Operator},
    invalid,
};

/// Show how the project describes itself.
#[utoipa::path(get, path = "/v1/project", tag = "admin", responses((status = OK, body = Object)))]
pub async fn project(Operator(ledger): Operator) -> Json<Project> {
    Json(ledger.project().clone())
}

/// Replace the project's description, or the fields that are listed in `only`.
#[utoipa::path(post, path = "/v1/project", tag = "admin", request_body = Object, responses((status = OK)))]
pub async fn set_project(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(NewProject { project, only }): Json<NewProject>,
) -> JsonReply<()> {
    check_project(&project).map_err(invalid)?;
    operator
        .order(&shared, Action::SetProject(Box::new(project), only.unwrap_or(ProjectField::ALL.into())))
        .await?;
    Ok(Json(()))
}

/// List the pending requests for accounts, oldest first.
#[utoipa::path(get, path = "/v1/requests", tag = "admin", responses((status = OK, body = Vec<PendingRequest>)))]
pub async fn requests(Operator(ledger): Operator) -> Json<Vec<PendingRequest>> {
    let requests = ledger.account_requests();
    let pending = requests.pending().iter().map(|(&id, request)| PendingRequest {
        id,
        name: request.name.clone(),
        team: request.team.clone(),
        note: request.note.clone(),
        address: request.address,
        approved_from_address: requests.approved_from(request.address),
        requested_at: request.at,
    });
    let mut pending: Vec<_> = pending.collect();
    pending.sort_by_key(|request| request.requested_at);
    Json(pending)
}

/// Approve up to 1,000 requests, by id. The reply leaves out any that had been declined.
#[utoipa::path(post, path = "/v1/requests/approve", tag = "admin", request_body = Vec<String>,
    responses((status = OK, body = Vec<ApprovedRequest>)))]
pub async fn approve(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(ids): Json<Vec<Hash>>,
) -> JsonReply<Vec<ApprovedRequest>> {
    check_batch(&ids)?;
    operator.order(&shared, Action::SignUp(SignUp::Approve(ids.clone()))).await?;
    let ledger = auth::read(&shared).await?;
    let members = ledger.members();
    let approved = ids.into_iter().filter_map(|id| {
        let account = members.account(members.invitations().get(&id)?.account);
        Some(ApprovedRequest { id, account: account.name.clone() })
    });
    Ok(Json(approved.collect()))
}

/// Decline up to 1,000 requests, by id.
#[utoipa::path(post, path = "/v1/requests/decline", tag = "admin", request_body = Vec<String>, responses((status = OK)))]
pub async fn decline(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(ids): Json<Vec<Hash>>,
) -> JsonReply<()> {
    check_batch(&ids)?;
    operator.order(&shared, Action::SignUp(SignUp::Decline(ids))).await?;
    Ok(Json(()))
}

fn check_batch(ids: &[Hash]) -> Result<(), Problem> {
    let too_many = || Cause::Invalid.because(format!("name at most {} at once", PendingRequest::BATCH_MAX));
    (ids.len() <= PendingRequest::BATCH_MAX).then_some(()).ok_or_else(too_many)
}

/// Turn away every worker of an account, until it is pardoned.
#[utoipa::path(post, path = "/v1/suspensions", tag = "admin", responses((status = OK)))]
pub async fn suspend(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(Suspension { account }): Json<Suspension>,
) -> JsonReply<()> {
    administer(&shared, &operator, Admin::Suspend { account }).await
}

/// Change an account's team, or whether the public page shows its name.
#[utoipa::path(post, path = "/v1/accounts/edit", tag = "admin", responses((status = OK)))]
pub async fn edit_account(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(edit): Json<AccountEdit>,
) -> JsonReply<()> {
    let AccountEdit { account, team, anonymous } = edit;
    let team = team.map(|name| (!name.is_empty()).then_some(name));
    team.iter().flatten().try_for_each(|name| check_name("team's name", name)).map_err(invalid)?;
    administer(&shared, &operator, Admin::EditAccount { account, team, anonymous }).await
}
