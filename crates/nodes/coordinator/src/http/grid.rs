//! The grid as a whole: its own machines, its volunteers, and those who lied.
//!
//! Who is online comes from the [`View`], the leader's latest summary of its soft state. Accounts and convictions come
//! from the ledger. A [`Reader`] argument checks the caller's token against an up-to-date ledger, so a handler that takes
//! one needs a majority of the coordinators.

use std::{cmp::Reverse, sync::Arc};

use assay_api::{
    Account, Cause, ClusterStatus, Conviction, Fleet, NodeHealth, NodeState, OnlineWorker, Problem,
};
use assay_ledger::Ledger;
use assay_protocol::{Member, Roster};
use assay_raft::MemberHealth;
use axum::{
    Extension, Json,
    extract::State,
    http::HeaderMap,
    response::{IntoResponse, Response},
};

use super::{
    Api, JsonReply,
    auth::{self, Reader},
    report,
};
use crate::{gateway::Gateway, shared::View};

const LEADERBOARD_ROWS: usize = 100;

/// Say whether this coordinator can serve, and if not, what it is waiting for.
#[utoipa::path(get, path = "/healthz", tag = "grid", security(()), responses((status = OK, body = String)))]
pub async fn health(State(shared): Api) -> Result<Response, Problem> {
    let health = shared.replica.health();
    if !health.is_ready() {
        return Err(Cause::Unavailable.because(shared.config.naming_members(health)));
    }
    shared.barred.check_is_logged()?;
    if !crate::rotation::is_recorded(&shared) {
        return Err(Cause::Unavailable.because("it is telling the other coordinators of a rotation"));
    }
    Ok(match shared.replica.peek(|ledger| crate::rotation::check_root_token(&shared, ledger)) {
        Ok(()) => format!("{health}\n").into_response(),
        Err(problem) => ([(assay_api::VOTES_ONLY_HEADER, "true")], problem).into_response(),
    })
}

/// List the coordinators and notaries, as this one sees them. It works without a majority.
#[utoipa::path(get, path = "/v1/cluster", tag = "grid", responses((status = OK, body = ClusterStatus)))]
pub async fn cluster(
    State(shared): Api,
    Extension(gateway): Extension<Arc<Gateway>>,
    headers: HeaderMap,
) -> JsonReply<ClusterStatus> {
    auth::authorize_diagnosis(&shared, &headers).await?;
    // A coordinator that has been retired from the grid has no link to the leader, and would show a grid with nobody online.
    if let retired @ MemberHealth::Retired = shared.replica.health() {
        return Err(Cause::Unavailable.because(retired));
    }
    let stale = !shared.replica.health().is_ready();
    let (view, roster) = (shared.view(), &shared.config.roster);
    let (leader, voters) = (shared.replica.leader().borrow().map(|it| it.member_id), shared.replica.voters());
    let coordinator = |(member, member_id): (&Member, usize)| {
        let node = NodeHealth {
            votes: Some(voters.contains(member_id)),
            ..node(roster, &view, member, view.gateways.contains(&member_id))
        };
        if leader == Some(member_id) { NodeHealth { state: NodeState::Leader, ..node } } else { node }
    };
    let member_ids = shared.config.raft_members().map(|member| member.member_id);
    let coordinators = roster.coordinators.iter().zip(member_ids).map(coordinator).collect();
    let notary = |member: &Member| node(roster, &view, member, view.notaries.contains(&member.peer.id));
    let mut notaries: Vec<_> = roster.notaries.iter().map(notary).collect();
    for (node, member) in notaries.iter_mut().zip(&roster.notaries) {
        let cut_off = view.cut_off_notaries.contains(&member.peer.id).then(|| NodeHealth::CUT_OFF.into());
        if let Some(why) = shared.notary_alerts.why_not_ready(member.peer.id).or(cut_off) {
            (node.state, node.detail) = (NodeState::NotReady, Some(why));
        }
    }
    let format = shared.replica.peek(|ledger| ledger.format());
    Ok(Json(ClusterStatus {
        grid_key: roster.grid_key,
        coordinators,
        notaries,
        fleet: shared.fleet(),
        stale,
        format,
        store: None,
        room: shared.replica.peek(|ledger| report::room(ledger)),
        backup: shared.replica.peek(|ledger| super::backup::describe(ledger, roster)),
        retention_paused: shared.replica.peek(|ledger| ledger.awaits_confirmation()),
        forgotten_jobs: shared.replica.peek(|ledger| shared.notary_alerts.forgotten_jobs(ledger)),
        workers_by_program: shared.replica.peek(|ledger| gateway.workers_by_program(ledger.members())),
    }))
}

/// What a coordinator knows of a host. The client fills in `store` and `revision`, by asking the host itself.
fn node(roster: &Roster, view: &View, member: &Member, is_online: bool) -> NodeHealth {
    NodeHealth {
        name: member.name.clone(),
        url: member.url.clone(),
        state: if is_online { NodeState::Ready } else { NodeState::Unknown },
        detail: None,
        build: view.builds.get(&member.peer.id).map(|build| build.as_ref().clone()),
        store: None,
        revision: None,
        revision_id: None,
        draining: roster.is_draining(member.peer.id),
        votes: None,
    }
}

/// Count who is online.
#[utoipa::path(get, path = "/v1/fleet", tag = "grid", responses((status = OK, body = Fleet)))]
pub async fn fleet(State(shared): Api, _: Reader) -> Json<Fleet> {
    Json(shared.fleet())
}

/// List the workers that are connected to this coordinator. For the whole fleet, ask each coordinator.
#[utoipa::path(get, path = "/v1/workers", tag = "grid", responses((status = OK, body = Vec<OnlineWorker>)))]
pub async fn workers(
    Extension(gateway): Extension<Arc<Gateway>>,
    Reader(ledger): Reader,
) -> Json<Vec<OnlineWorker>> {
    Json(gateway.workers(ledger.members()))
}

/// List every account, those with the most proven work first.
#[utoipa::path(get, path = "/v1/accounts", tag = "grid", responses((status = OK, body = Vec<Account>)))]
pub async fn accounts(Reader(ledger): Reader) -> Json<Vec<Account>> {
    Json(ranked(&ledger).collect())
}

/// List the hundred accounts in good standing that have the most proven work.
#[utoipa::path(get, path = "/v1/leaderboard", tag = "grid", responses((status = OK, body = Vec<Account>)))]
pub async fn leaderboard(Reader(ledger): Reader) -> Json<Vec<Account>> {
    Json(ranked(&ledger).filter(|account| !account.suspended).take(LEADERBOARD_ROWS).collect())
}

fn ranked(ledger: &Ledger) -> impl Iterator<Item = Account> {
    let mut accounts: Vec<_> = ledger.members().accounts().map(|(_, account)| account).collect();
    accounts.sort_by_key(|account| Reverse((account.points, account.proven_tasks)));
    accounts.into_iter().map(|account| Account {
        name: account.name.clone(),
        workers: account.workers.into(),
        suspended: account.suspended,
        points: account.points,
        tasks: account.proven_tasks,
        bytes: account.proven_bytes,
        team: account.team.clone(),
        anonymous: account.anonymous,
    })
}

/// List every conviction with its evidence, oldest first.
#[utoipa::path(get, path = "/v1/convictions", tag = "grid", responses((status = OK, body = Vec<Conviction>)))]
pub async fn convictions(Reader(ledger): Reader) -> Json<Vec<Conviction>> {
    Json(ledger.convictions().iter().map(|conviction| report::conviction(&ledger, conviction)).collect())
}
