//! Publishing a study, and the routes by which anybody then reads it. Its samples are served as published results are.
//!
//! To a stranger, a version that is not published looks exactly like one that does not exist.

use std::{net::SocketAddr, sync::Arc};

use assay_api::{
    Cause, NewStudyPage, Problem, PublicStudy, PublishedAt, STUDY_FILE, SignedStudy, StudyId, StudyPage,
};
use assay_ledger::{Ledger, Publication, Study, StudyAction, StudyPublication};
use assay_website::text::{check_citation, check_publication};
use axum::{
    Extension, Json,
    extract::{ConnectInfo, Path, State},
    http::header,
    response::{IntoResponse, Response},
};

use super::{order, signed, split_version, to_change};
use crate::{
    http::{
        Api, JsonReply,
        auth::{self, ActingOperator, Submitter},
        invalid,
        lists::in_turn,
        publication::{attachment, origin},
        published::PublishedResults,
    },
    shared::{Shared, unix_time},
};

type Results = Extension<Arc<PublishedResults>>;

/// Give a version of a study a public page, or edit that page. It speaks in the project's name, so this takes an operator.
#[utoipa::path(post, path = "/v1/studies/{id}/publication", tag = "admin", operation_id = "publish_study",
    params(("id" = String, Path)), responses((status = OK, body = PublishedAt)))]
pub async fn publish(
    State(shared): Api,
    ActingOperator(operator): ActingOperator,
    Path(text): Path<String>,
    Json(new): Json<NewStudyPage>,
) -> JsonReply<PublishedAt> {
    let study = to_change(&operator, &text)?;
    let old = study.publication();
    let public = old.and_then(|old| old.versions.get_max().copied());
    if let (None, Some(public), None) = (new.version, public, operator.ledger.published_study(study.id)) {
        return Err(Cause::Conflict.because(format!(
            "a restore has hidden this study, since version {public} may have been withdrawn. Name the version to publish, as in \
             {}@{public}",
            study.name
        )));
    }
    // Correcting a title must not publish the samples that were added since.
    let version = new.version.or(public).unwrap_or(study.version);
    let title = new.title.or(old.map(|old| old.page.title.clone())).unwrap_or_else(|| study.name.clone());
    let description = new.description.or(old.map(|old| old.page.description.clone())).unwrap_or_default();
    let authors = new.authors.or(old.map(|old| old.authors.clone())).unwrap_or_default();
    let licence = new.licence.or(old.and_then(|old| old.licence.clone())).filter(|it| !it.is_empty());
    let doi = new.doi.or(old.and_then(|old| old.doi.clone())).filter(|it| !it.is_empty());
    check_publication(&title, &description).map_err(invalid)?;
    check_citation(&authors, licence.as_deref(), doi.as_deref()).map_err(invalid)?;
    let (page, (versions, jobs)) = (Publication { title, description, at: unix_time() }, Default::default());
    let publication = StudyPublication { page, authors, licence, doi, versions, jobs };
    order(&shared, &operator, StudyAction::Publish(study.id, version, publication)).await?;
    crate::barred::save(&shared).await;
    Ok(Json(PublishedAt { id: study.id, url: format!("{}/studies/{}", origin(&shared), study.id) }))
}

/// Withdraw every version of a study of your own, and cut off its downloads. The study stays.
#[utoipa::path(delete, path = "/v1/studies/{id}/publication", tag = "studies", operation_id = "unpublish_study",
    params(("id" = String, Path)), responses((status = OK)))]
pub async fn unpublish(State(shared): Api, submitter: Submitter, Path(text): Path<String>) -> JsonReply<()> {
    order(&shared, &submitter, StudyAction::Unpublish(to_change(&submitter, &text)?.id)).await?;
    crate::barred::peers::save_at_majority(&shared).await;
    Ok(Json(()))
}

/// Describe a published study: its newest public version, or the one after an @.
#[utoipa::path(get, path = "/v1/public/studies/{id}", tag = "public", security(()), operation_id = "public_study",
    params(("id" = String, Path)), responses((status = OK, body = PublicStudy)))]
pub async fn describe(State(shared): Api, Path(text): Path<String>) -> Result<impl IntoResponse, Problem> {
    let describe = |SignedStudy { manifest, by }, publication: &StudyPublication| PublicStudy {
        checksum: manifest.checksum(),
        id: manifest.id,
        name: manifest.name,
        version: manifest.version,
        grid_key: by.grid_key,
        page: page(publication),
    };
    let study = with_manifest(shared, text, describe).await?;
    Ok(([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"), (header::CACHE_CONTROL, "no-store")], Json(study)))
}

/// Download a published study's signed list of samples. Each sample's job is a published result.
#[utoipa::path(get, path = "/v1/public/studies/{id}/study.json", tag = "public", security(()),
    operation_id = "public_manifest", params(("id" = String, Path)), responses((status = OK, body = SignedStudy)))]
pub async fn manifest(
    State(shared): Api,
    Extension(results): Results,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    Path(text): Path<String>,
) -> Result<Response, Problem> {
    let bytes = with_manifest(shared, text, |signed, _| signed.encode());
    Ok(attachment(STUDY_FILE, results.metered(from.ip(), bytes).await?))
}

async fn with_manifest<T: Send + 'static>(
    shared: Arc<Shared>,
    text: String,
    make: impl FnOnce(SignedStudy, &StudyPublication) -> T + Send + 'static,
) -> Result<T, Problem> {
    let ledger = auth::read(&shared).await?;
    published_version(&ledger, &text)?;
    in_turn(move || {
        let (study, publication, version) = published_version(&ledger, &text)?;
        Ok(make(signed(&shared, study, version)?, publication))
    })
    .await
}

/// The public version that `ID` or `ID@VERSION` names. A name would let a stranger probe for other studies.
pub(in crate::http) fn published_version<'a>(
    ledger: &'a Ledger,
    text: &str,
) -> Result<(&'a Study, &'a StudyPublication, u32), Problem> {
    let (id, version) = split_version(text).map_or((text, None), |(id, version)| (id, Some(version)));
    let found = StudyId::parse_whole(id).and_then(|id| {
        let (study, publication) = ledger.published_study(id)?;
        let version = version.or(publication.versions.get_max().copied())?;
        publication.versions.contains(&version).then_some((study, publication, version))
    });
    found.ok_or_else(|| {
        Cause::NotFound.because("there is no such published study; it may have been withdrawn")
    })
}

pub(super) fn page(publication: &StudyPublication) -> StudyPage {
    let Publication { title, description, at: published_at } = publication.page.clone();
    StudyPage {
        versions: publication.versions.iter().copied().collect(),
        title,
        description,
        authors: publication.authors.clone(),
        licence: publication.licence.clone(),
        doi: publication.doi.clone(),
        published_at,
    }
}
