//! The operator's word that the ledger has forgotten no reason to keep anything.

use assay_api::LedgerConfirmation;
use assay_ledger::Action;
use axum::{Json, extract::State};

use super::{Api, JsonReply, auth::ActingOperator};

/// Let results and uploads expire again after a cold start.
#[utoipa::path(post, path = "/v1/cluster/confirm", tag = "admin", responses((status = OK)))]
pub async fn confirm(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(LedgerConfirmation { delete_older }): Json<LedgerConfirmation>,
) -> JsonReply<()> {
    operator.order(&shared, Action::Confirm { delete_older }).await?;
    Ok(Json(()))
}
