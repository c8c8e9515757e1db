//! Activating a new format, which is the last step of an upgrade and the one that cannot be undone.

use assay_api::{Activation, Cause, Problem};
use assay_ledger::{Action, Format};
use assay_protocol::{FORMATS, RELEASE};
use axum::{Json, extract::State};

use super::{Api, JsonReply, auth::ActingOperator};
use crate::shared::Shared;

/// Raise the grid's format. Every coordinator and notary must be online, and of a release that supports it.
#[utoipa::path(post, path = "/v1/cluster/format", tag = "admin", responses((status = OK, body = Activation)))]
pub async fn activate(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Json(wanted): Json<Activation>,
) -> JsonReply<Activation> {
    let ledger = &operator.ledger;
    for number in ledger.format() + 1..=wanted.format {
        let unknown = || format!("this coordinator runs assay {RELEASE}, which has only format {FORMATS}");
        let format = Format::numbered(number).ok_or_else(|| Cause::Conflict.because(unknown()))?;
        check_support(&shared, number)?;
        tracing::warn!(format = number, "the operator is activating a format");
        operator.order(&shared, Action::Activate(format)).await?;
    }
    Ok(Json(Activation { format: wanted.format.max(ledger.format()) }))
}

/// A node that goes back to an earlier release just after this check is safe all the same: it stops, and says why.
fn check_support(shared: &Shared, format: u32) -> Result<(), Problem> {
    let (view, roster) = (shared.view(), &shared.config.roster);
    let obstacle = |member: &assay_protocol::Member| match view.builds.get(&member.peer.id) {
        Some(build) if build.formats.contains(format) => None,
        Some(build) => Some(format!("{} runs assay {}", member.name, build.release)),
        None => Some(format!("{} is offline", member.name)),
    };
    let obstacles: Vec<_> = roster.coordinators.iter().chain(&roster.notaries).filter_map(obstacle).collect();
    if obstacles.is_empty() {
        return Ok(());
    }
    Err(Cause::Conflict.because(format!(
        "format {format} needs every coordinator and notary to be online and upgraded, but {}",
        obstacles.join(", ")
    )))
}
