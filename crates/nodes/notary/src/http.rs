//! The HTTP API that [`assay_api::notary`] describes. No route touches a job without a client capability for it.

mod download;
mod download_slots;
mod import;
mod lookup;
mod revocation;
mod spare_buffers;
mod upload;
mod upload_buffer;
mod withdrawal;

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use assay_api::{
    Cause, Problem, Scrapers,
    notary::{HEALTH_PATH, Health, IMPORT_SIDE_PATH, IMPORT_SIZE_PATH, TRAFFIC_PATH, Traffic, parse_bearer},
};
use assay_commitment::{Hash, PieceRef, Signed};
use assay_dataflow::JobId;
use assay_limits::RateLimiter;
use assay_protocol::{Access, ClientCapability};
use axum::{
    Json, Router,
    body::Body,
    extract::{ConnectInfo, FromRequestParts, Path, Request, State},
    http::{header, request::Parts},
    middleware::{from_fn_with_state, map_request_with_state},
    response::IntoResponse,
    routing::{get, post, put},
};
use serde::{Deserialize, de::DeserializeOwned};
use tower_http::cors::{Any, CorsLayer};

use self::{download_slots::DownloadSlots, import::Imports, upload_buffer::UploadBuffer};
pub(crate) use self::{import::ImportOrigins, revocation::RevokedTokens};
use crate::notary::Notary;

/// What every route shares.
struct NotaryApi {
    notary: Arc<Notary>,
    scrapers: Scrapers,
    upload_buffer: UploadBuffer,
    imports: Imports,
    downloads: Arc<DownloadSlots>,
}

pub(crate) fn router(notary: Arc<Notary>, scrapers: Scrapers, origins: ImportOrigins) -> Router {
    let upload_buffer = UploadBuffer::new(notary.scratch.clone(), notary.disk.clone());
    let imports = Imports::new(&notary, origins);
    // The dashboard is served by a coordinator, and so has another origin. Allowing every origin is safe, because a browser
    // never attaches a capability by itself, as it would a cookie.
    let from_any_page = CorsLayer::new().allow_origin(Any).allow_headers([header::AUTHORIZATION]);
    let saving = Router::new()
        .route(
            "/v1/jobs/{job}/parts/{hash}/{bytes}",
            get(upload::is_saved).put(upload::part).post(upload::renew_ack),
        )
        .route("/v1/jobs/{job}/attachments/{hash}/{bytes}", put(upload::attachment))
        .route("/v1/jobs/{job}/import", post(import::start))
        .route("/v1/jobs/{job}/import/side", post(import::side::copy))
        .route(IMPORT_SIDE_PATH, post(import::side::describe))
        .route(IMPORT_SIZE_PATH, post(import::size))
        .route_layer(map_request_with_state(notary.store.link.down.clone(), pace_body))
        .route_layer(from_fn_with_state(notary.store.clone(), withdrawal::refuse_saves));
    let reading = Router::new()
        .route("/v1/jobs/{job}/files/{hash}/{bytes}", get(download::one))
        .route("/v1/jobs/{job}/files/{hash}/{bytes}/range", get(download::range))
        .route("/v1/jobs/{job}/parts/{hash}/{bytes}/range", get(download::part_range))
        .route("/v1/jobs/{job}/files", post(download::many))
        .route("/v1/jobs/{job}/proof", post(lookup::prove))
        .route("/v1/jobs/{job}/search", post(lookup::search))
        .route("/v1/jobs/{job}/result/{*path}", get(download::by_path).layer(from_any_page))
        .route_layer(from_fn_with_state(notary.revoked_tokens.clone(), revocation::refuse_unchecked))
        .route_layer(from_fn_with_state(notary.store.clone(), withdrawal::refuse_reads));
    saving
        .merge(reading)
        .route_layer(from_fn_with_state(notary.revoked_tokens.clone(), revocation::refuse))
        .route(TRAFFIC_PATH, get(traffic))
        .route("/metrics", get(metrics))
        .route(HEALTH_PATH, get(health))
        .route("/healthz", get(is_ready))
        .fallback(async || Cause::NotFound.because("this is a notary, and it has no such route"))
        .with_state(Arc::new(NotaryApi {
            notary,
            scrapers,
            upload_buffer,
            imports,
            downloads: Arc::default(),
        }))
}

async fn pace_body(State(link): State<RateLimiter>, request: Request) -> Request {
    if link.bytes_per_second().is_none() {
        return request;
    }
    request.map(|body| Body::from_stream(link.pace(body.into_data_stream())))
}

async fn traffic(_: Scraping, State(api): State<Arc<NotaryApi>>) -> Json<Traffic> {
    Json(api.notary.metrics.traffic())
}

async fn metrics(_: Scraping, State(api): State<Arc<NotaryApi>>) -> impl IntoResponse {
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    (
        [(header::CONTENT_TYPE, content_type)],
        api.notary.metrics.render(&api.notary.store, api.notary.health(), &api.notary.scratch),
    )
}

async fn health(State(api): State<Arc<NotaryApi>>) -> Json<Health> {
    api.notary.store.await_trailing_copies().await;
    Json(api.notary.health())
}

async fn is_ready(State(api): State<Arc<NotaryApi>>) -> Result<&'static str, Problem> {
    api.notary.health().not_ready.map_or(Ok("ok\n"), |why| Err(Cause::Unavailable.because(why)))
}

/// Extracts the job in the path, if the request has a capability to upload to it.
struct Uploading {
    job: JobId,
    submitter: String,
}
/// Extracts the job in the path, if the request has a capability to download from it.
struct Downloading {
    job: JobId,
    /// The name of the token that asked for the capability.
    reader: String,
}
/// Extracts the submitter, if the request has a capability to measure objects in a bucket.
struct Measuring(String);
/// Extracts the hash and length in the path.
struct PieceInPath(PieceRef);
/// Succeeds if the caller may read the metrics.
struct Scraping;

impl FromRequestParts<Arc<NotaryApi>> for Scraping {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<NotaryApi>) -> Result<Self, Problem> {
        let from = request.extensions.get::<ConnectInfo<SocketAddr>>();
        let from = from.ok_or_else(|| Cause::Forbidden.because("this is not for nodes"))?;
        api.scrapers.admit(from.ip(), |name| request.headers.get(name)?.to_str().ok()).map(|()| Self)
    }
}

impl FromRequestParts<Arc<NotaryApi>> for Uploading {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<NotaryApi>) -> Result<Self, Problem> {
        api.admit(request, Access::Upload).await.map(|it| Self { job: it.job, submitter: it.name().into() })
    }
}

impl FromRequestParts<Arc<NotaryApi>> for Downloading {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<NotaryApi>) -> Result<Self, Problem> {
        api.admit(request, Access::Download).await.map(|it| Self { job: it.job, reader: it.name().into() })
    }
}

impl FromRequestParts<Arc<NotaryApi>> for Measuring {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, api: &Arc<NotaryApi>) -> Result<Self, Problem> {
        api.capability(request, JobId(0), Access::Measure)
            .await
            .map(|capability| Self(capability.name().into()))
    }
}

impl<S: Sync> FromRequestParts<S> for PieceInPath {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Problem> {
        #[derive(Deserialize)]
        struct Name {
            hash: Hash,
            bytes: u64,
        }
        in_path(request).await.map(|Name { hash, bytes }| Self(PieceRef { hash, bytes }))
    }
}

impl NotaryApi {
    async fn admit(&self, request: &mut Parts, access: Access) -> Result<ClientCapability, Problem> {
        #[derive(Deserialize)]
        struct JobInPath {
            job: JobId,
        }
        let JobInPath { job } = in_path(request).await?;
        self.capability(request, job, access).await
    }

    async fn capability(
        &self,
        request: &Parts,
        job: JobId,
        access: Access,
    ) -> Result<ClientCapability, Problem> {
        let header = request.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let signed = header.and_then(|value| parse_bearer(value.strip_prefix("Bearer ")?));
        self.check_capability(signed, job, access).await
    }

    async fn check_capability(
        &self,
        signed: Option<Signed<ClientCapability>>,
        job: JobId,
        access: Access,
    ) -> Result<ClientCapability, Problem> {
        let capability = match signed {
            Some(signed) if self.notary.signing_keys.have_signed(&signed).await? => signed.body,
            _ => {
                let why = "this needs a capability from one of this grid's coordinators";
                return Err(Cause::Unauthorized.because(why));
            }
        };
        if capability.expires < SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() {
            return Err(
                Cause::Unauthorized.because("the capability has expired: ask a coordinator for a new one")
            );
        }
        if (capability.job, capability.access) != (job, access) {
            return Err(
                Cause::Forbidden.because("the capability is for another job, or for another use of it")
            );
        }
        Ok(capability)
    }
}

async fn in_path<T: DeserializeOwned + Send>(request: &mut Parts) -> Result<T, Problem> {
    Ok(Path::from_request_parts(request, &()).await.map_err(invalid)?.0)
}

fn invalid(why: impl ToString) -> Problem {
    Cause::Invalid.because(why)
}
