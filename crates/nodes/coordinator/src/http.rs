//! The clients' API. Each handler reads the ledger or proposes to it, and holds no state of its own.
//!
//! Any coordinator may answer. Its reads are linearizable, so no client ever sees a status go backward, or a
//! revoked token work, by asking another. One that cannot be sure answers 503, and the client moves on.

mod activation;
mod admin;
mod auth;
mod backup;
mod bodies;
mod cold_start;
mod contents;
mod dashboard;
mod dataset_pass;
mod datasets;
mod doubted_inputs;
mod explain;
mod grid;
mod grouping;
mod intake;
mod jobs;
mod keys;
mod lists;
mod lookup;
mod order;
mod public;
mod publication;
mod published;
mod rate_limit;
pub(crate) mod report;
mod scrape;
mod sources;
mod storage;
mod stored;
mod studies;
mod volunteers;

use std::sync::Arc;

use assay_api::{Admission, Cause, Problem, notary::bearer};
use assay_dataflow::JobId;
use assay_ledger::{Command, Outcome, Refusal};
use assay_protocol::{Access, ClientCapability};
use assay_raft::ProposeError;
use axum::{
    Extension, Json, Router,
    body::to_bytes,
    extract::{DefaultBodyLimit, State},
    http::{
        HeaderMap,
        header::{CONTENT_RANGE, CONTENT_TYPE},
    },
    middleware::{from_fn_with_state, map_response, map_response_with_state},
    response::{IntoResponse, Response},
    routing::get,
};
use utoipa::{
    OpenApi,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use self::published::PublishedResults;
pub(crate) use self::{auth::root_id, dashboard::record_timelines};
use crate::{
    gateway::Gateway,
    public_cache::PublicCache,
    shared::{Shared, unix_time},
};

/// A storage acknowledgement is 500 bytes of JSON, and a job has at most 262,144 parts. Only a token that may submit gets this far.
const SUBMISSION_BYTES_MAX: usize = 160 << 20;
/// At a notary that reaches no coordinator, a capability outlives its token by this much. Clients renew it by themselves.
const CAPABILITY_LIFETIME_S: u64 = 15 * 60;

type Api = State<Arc<Shared>>;
type JsonReply<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(title = "assay", description = "A coordinator's API. Every request is safe to send again."),
    components(schemas(Problem)),
    security(("token" = [])),
)]
struct Document;

pub(crate) fn router(shared: Arc<Shared>, gateway: Arc<Gateway>, public: PublicCache) -> Router {
    let (router, document) = routes();
    let router = router
        .route("/v1/openapi.json", get(Json(document)))
        .merge(assay_dashboard::page())
        .merge(assay_website::page());
    let unknown = async || Cause::NotFound.because("there is no such route; /v1/openapi.json lists them");
    let router = router.fallback(unknown);
    let router = router.layer(from_fn_with_state((shared.clone(), Default::default()), bodies::limit));
    let router =
        router.layer(from_fn_with_state((shared.clone(), Default::default()), bodies::limit_replies));
    let describe = map_response_with_state(roster_headers(&shared.config), add_headers);
    let router = router.layer(map_response(as_problem)).layer(map_response(assay_website::not_found_page));
    let router = router.layer(describe).with_state(shared.clone());
    let router = router.layer(Extension(gateway)).layer(Extension(public));
    let router = router.layer(Extension(Arc::new(PublishedResults::new(shared.clone()))));
    rate_limited(router.merge(scrape::router(shared.clone())), shared)
}

/// Puts every route that `router` has so far under one limit for requests with no valid token.
pub(crate) fn rate_limited(router: Router, shared: Arc<Shared>) -> Router {
    router.layer(from_fn_with_state((shared, Arc::default()), rate_limit::limit))
}

/// Routes and their documentation come from the same declarations, so neither can go stale.
fn routes() -> (Router<Arc<Shared>>, openapi::OpenApi) {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(intake::submit))
        .routes(routes!(intake::extend))
        .routes(routes!(sources::list, sources::finish))
        .routes(routes!(sources::close))
        .routes(routes!(grouping::show, grouping::note))
        .routes(routes!(studies::amend))
        .routes(routes!(studies::sheet::ask))
        .routes(routes!(studies::sheet::settle))
        .layer(DefaultBodyLimit::max(SUBMISSION_BYTES_MAX))
        .routes(routes!(intake::open, keys::find))
        .routes(routes!(intake::measure))
        .routes(routes!(intake::renew))
        .routes(routes!(sources::announce))
        .routes(routes!(intake::abandon))
        .routes(routes!(order::edits))
        .routes(routes!(jobs::list))
        .routes(routes!(jobs::status, storage::delete))
        .routes(routes!(storage::quotas, storage::set_quota))
        .routes(routes!(storage::retention, storage::set_retention))
        .routes(routes!(datasets::room))
        .routes(routes!(datasets::list))
        .routes(routes!(datasets::show, datasets::delete))
        .routes(routes!(dataset_pass::issue))
        .routes(routes!(jobs::cancel))
        .routes(routes!(jobs::explanation))
        .routes(routes!(dashboard::profile))
        .routes(routes!(jobs::receipt))
        .routes(routes!(jobs::download))
        .routes(routes!(publication::publish, publication::unpublish))
        .routes(routes!(studies::list, studies::open))
        .routes(routes!(studies::show, studies::delete))
        .routes(routes!(studies::manifest))
        .routes(routes!(studies::public::publish, studies::public::unpublish))
        .routes(routes!(grid::health))
        .routes(routes!(grid::cluster))
        .routes(routes!(grid::fleet))
        .routes(routes!(grid::workers))
        .routes(routes!(grid::accounts))
        .routes(routes!(grid::leaderboard))
        .routes(routes!(grid::convictions))
        .routes(routes!(admin::invite, admin::invitations))
        .routes(routes!(admin::revoke_invitation))
        .routes(routes!(admin::issue_token, admin::tokens))
        .routes(routes!(admin::revoke_token))
        .routes(routes!(admin::pardon))
        .routes(routes!(admin::recover))
        .routes(routes!(activation::activate))
        .routes(routes!(backup::backup, backup::begin_backup))
        .routes(routes!(backup::check_backup))
        .routes(routes!(backup::end_backup))
        .routes(routes!(cold_start::confirm))
        .routes(routes!(volunteers::project, volunteers::set_project))
        .routes(routes!(volunteers::requests))
        .routes(routes!(volunteers::approve))
        .routes(routes!(volunteers::decline))
        .routes(routes!(volunteers::suspend))
        .routes(routes!(volunteers::edit_account))
        .merge(public_routes())
        .routes(routes!(dashboard::overview))
        .routes(routes!(dashboard::view))
        .routes(routes!(dashboard::study_view))
        .split_for_parts();
    document_what_all_share(&mut document);
    (router, document)
}

fn public_routes() -> OpenApiRouter<Arc<Shared>> {
    let lookups = OpenApiRouter::new()
        .routes(routes!(publication::proof))
        .routes(routes!(publication::search))
        .routes(routes!(publication::proofs))
        .routes(routes!(publication::searches))
        .layer(DefaultBodyLimit::max(assay_api::lookup::REQUEST_BYTES_MAX));
    OpenApiRouter::new()
        .routes(routes!(public::summary))
        .routes(routes!(public::published))
        .routes(routes!(publication::page))
        .routes(routes!(publication::receipt))
        .routes(routes!(publication::short_receipt))
        .routes(routes!(publication::archive))
        .routes(routes!(publication::file))
        .routes(routes!(studies::public::describe))
        .routes(routes!(studies::public::manifest))
        .routes(routes!(public::request_account))
        .routes(routes!(public::request_status))
        .layer(DefaultBodyLimit::max(public::BODY_BYTES_MAX))
        .merge(lookups)
}

fn document_what_all_share(document: &mut openapi::OpenApi) {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let problem = ResponseBuilder::new()
        .description("Not done. After a 503, ask another coordinator.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    let paths = document.paths.paths.values_mut();
    for operation in paths.flat_map(|path| [&mut path.get, &mut path.post, &mut path.delete]).flatten() {
        operation.responses.responses.insert("default".into(), problem.clone().into());
    }
}

/// Tells clients which settings this coordinator runs, and where the others are if that has changed.
fn roster_headers(config: &crate::Config) -> HeaderMap {
    let (mut headers, roster) = (HeaderMap::new(), &config.roster);
    headers.insert(assay_api::REVISION_HEADER, roster.changes.revision.into());
    if let Some(&id) = config.revision_ids.last() {
        headers.insert(assay_api::REVISION_ID_HEADER, id.into());
    }
    let staying = roster.coordinators.iter().filter(|member| !roster.is_draining(member.peer.id));
    let urls: Vec<_> = staying.map(|member| member.url.as_str()).collect();
    if let Some(urls) = urls.join(",").parse().ok().filter(|_| roster.changes.revision > 0) {
        headers.insert(assay_api::COORDINATORS_HEADER, urls);
    }
    headers
}

async fn add_headers(State(headers): State<HeaderMap>, mut response: Response) -> Response {
    response.headers_mut().extend(headers);
    response
}

/// axum refuses wrong methods and malformed bodies in plain text. Clients get one kind of error.
async fn as_problem(response: Response) -> Response {
    let status = response.status();
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    // By the header of a refused range, a downloader learns that it has the whole file already.
    if !status.is_client_error() || is_json || response.headers().contains_key(CONTENT_RANGE) {
        return response;
    }
    let text = to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    let why = if text.is_empty() { status.to_string() } else { String::from_utf8_lossy(&text).into() };
    (status, Json(Cause::of_http_status(status.as_u16()).because(why))).into_response()
}

/// Logs a command that no token has asked for. All others go through [`auth::Submitter::order`].
async fn propose(shared: &Shared, command: Command) -> Result<Outcome, Problem> {
    match shared.replica.propose(command).await.map_err(unproposed)? {
        Outcome::Refused(refusal) => Err(refused(refusal)),
        outcome => Ok(outcome),
    }
}

/// Every command is harmless to repeat, also late, so an unknown fate is just one more reason to try again.
fn unproposed(error: ProposeError) -> Problem {
    match error {
        ProposeError::NotApplied(_) | ProposeError::Unknown => Cause::Unavailable.because(error),
        ProposeError::TooLarge => Cause::Invalid.because(error),
    }
}

fn refused(refusal: Refusal) -> Problem {
    use Refusal::*;
    match refusal {
        UnknownJob | UnknownAccount | UnknownInvitation | UnknownToken => Cause::NotFound.because(refusal),
        JobEnded
        | JobRunning
        | NoResult
        | SecretInReceipt
        | Published
        | OverJobQuota { .. }
        | OverByteQuota { .. }
        | QuotaClaimed { .. }
        | HeavyTasks
        | KeyReused => Cause::Conflict.because(refusal),
        SubmitterFull { .. } | GridFull { .. } | ApplicantsAccount(_) => Cause::Conflict.because(refusal),
        UnknownDataset(_) | Study(assay_ledger::StudyRefusal::Unknown) => Cause::NotFound.because(refusal),
        Study(_) => Cause::Conflict.because(refusal),
        NoRoom { .. } | DatasetInUse(_) | DatasetIncluded(_) => Cause::Conflict.because(refusal),
        _ if refusal.is_for_now() => Cause::Full.because(refusal),
        NotPermitted => Cause::Forbidden.because(refusal),
        TokenRevoked => Cause::Unauthorized.because(refusal),
        SourcesUnfinished(_) | SourceDiffers(_) | ResultsOlder { .. } => Cause::Conflict.because(refusal),
        SignUpClosed | TooManyRequestsFromNetwork | TooManyRequests => Cause::Conflict.because(refusal),
        _ => Cause::Invalid.because(refusal),
    }
}

fn invalid(why: impl ToString) -> Problem {
    Cause::Invalid.because(why)
}

fn admission(shared: &Shared, job: JobId, access: Access, submitter: String) -> Result<Admission, Problem> {
    let capability = crate::rotation::signing_key(shared)?.sign(ClientCapability {
        job,
        access,
        submitter,
        expires: unix_time() + CAPABILITY_LIFETIME_S,
    });
    let roster = &shared.config.roster;
    let staying = roster.notaries.iter().filter(|notary| !roster.is_draining(notary.peer.id));
    let (notaries, notary_ids) = staying.map(|notary| (notary.url.clone(), notary.peer.id)).unzip();
    Ok(Admission { notaries, notary_ids, capability: bearer(&capability) })
}

/// Names end up in the ledger for good, and on other people's terminals.
fn check_name(what: &str, name: &str, bytes_max: usize) -> Result<(), Problem> {
    if (1..=bytes_max).contains(&name.len()) && !name.contains(char::is_control) {
        return Ok(());
    }
    Err(Cause::Invalid.because(format!("{what} must be 1 to {bytes_max} bytes of printable text")))
}
