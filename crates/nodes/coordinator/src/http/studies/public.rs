//! Publishing a study, and the routes by which anybody then reads it. Its samples are served as published results are.
//!
//! To a stranger, a version that is not published looks exactly like one that does not exist.

use std::{net::SocketAddr, sync::Arc};

use assay_api::{
    Cause, NewStudyPage, Problem, PublicStudy, PublishedAt, STUDY_FILE, SignedStudy, StudyId, StudyPage,
};
use assay_ledger::{Ledger, Publication, Study, StudyAction, StudyPublication, VersionPage};
use assay_website::text::{check_citation, check_publication};
use axum::{
    Extension, Json,
    extract::{ConnectInfo, Path, State},
    http::header,
    response::{IntoResponse, Response},
};

use super::{lost, order, signed, split_version, to_change};
use crate::{
    http::{
        Api, JsonReply,
        auth::{self, ActingOperator, Submitter},
        invalid,
        lists::in_turn,
        publication::{attachment, check_none_would_expire, origin},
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
    let (ledger, study) = (&operator.ledger, to_change(&operator, &text)?);
    let public = study.publication().and_then(|old| old.versions.get_max().copied());
    let hidden = study.publication().filter(|_| ledger.published_study(study.id).is_none());
    if let (None, Some(public), Some(_)) = (new.version, public, hidden) {
        return Err(Cause::Conflict.because(format!(
            "a restore has hidden this study, since version {public} may have been withdrawn. Name the version to publish, as in \
             {}@{public}",
            study.name
        )));
    }
    // Correcting a title must not publish the samples that were added since.
    let version = new.version.or(public).unwrap_or(study.version);
    let page = version_page(ledger, study, version, new)?;
    let still_hidden =
        Vec::from_iter(hidden.iter().flat_map(|it| &it.versions).copied().filter(|&it| it != version));
    if let Some(hidden) = hidden.filter(|_| !still_hidden.is_empty()) {
        check_none_would_expire(ledger, hidden.jobs.iter().copied())?;
    }
    if ledger.published_study(study.id).is_none_or(|(_, shown)| !shown.versions.contains(&version)) {
        lost::check_none(&shared, ledger, study, version)?;
    }
    let publication = page.with(Default::default(), Default::default());
    order(&shared, &operator, StudyAction::Publish(study.id, version, publication)).await?;
    crate::barred::save(&shared).await;
    Ok(Json(PublishedAt {
        id: study.id,
        url: format!("{}/studies/{}", origin(&shared), study.id),
        still_hidden,
    }))
}

/// The page that `new` asks for, unless it changes a citation. The ledger refuses the order if any page changes meanwhile.
fn version_page(
    ledger: &Ledger,
    study: &Study,
    version: u32,
    new: NewStudyPage,
) -> Result<VersionPage, Problem> {
    let pages = ledger.version_pages(study);
    let nearest = pages.get_prev(&version).or(pages.get_next(&version));
    let old = nearest.map(|(_, page)| page);
    // A description is no part of a citation, and may be why the study was withdrawn.
    let is_public = |version: &u32| study.publication().is_some_and(|it| it.versions.contains(version));
    let described = nearest.filter(|(version, _)| is_public(version)).map(|(_, page)| page);
    let title = new.title.or(old.map(|old| old.page.title.clone())).unwrap_or_else(|| study.name.clone());
    let description =
        new.description.or(described.map(|old| old.page.description.clone())).unwrap_or_default();
    let authors = new.authors.or(old.map(|old| old.authors.clone())).unwrap_or_default();
    let licence = new.licence.or(old.and_then(|old| old.licence.clone())).filter(|it| !it.is_empty());
    let doi = new.doi.or(old.and_then(|old| old.doi.clone())).filter(|it| !it.is_empty());
    check_publication(&title, &description).map_err(invalid)?;
    check_citation(&authors, licence.as_deref(), doi.as_deref()).map_err(invalid)?;
    let page =
        VersionPage { page: Publication { title, description, at: unix_time() }, authors, licence, doi };
    if old.is_none_or(|old| old.is_cited_like(&page)) {
        return Ok(page);
    }
    if ledger.format() < 9 && pages.keys().any(|&other| other != version) {
        return Err(Cause::Conflict.because(
            "that would change how the study's other public versions are cited. Each has a title, authors, licence and DOI of its \
             own only after `assay cluster activate`",
        ));
    }
    if pages.contains_key(&version) && !new.correct {
        return Err(Cause::Conflict.because(format!(
            "version {version} has been published with another title, authors, licence or DOI, and may have been cited. Give new \
             ones with a later version, as in {}@VERSION. If those of version {version} are a mistake, add --correct",
            study.name
        )));
    }
    Ok(page)
}

/// Withdraw every version of a study of your own, and cut off its downloads. The study stays.
#[utoipa::path(delete, path = "/v1/studies/{id}/publication", tag = "studies", operation_id = "unpublish_study",
    params(("id" = String, Path)), responses((status = OK)))]
pub async fn unpublish(State(shared): Api, submitter: Submitter, Path(text): Path<String>) -> JsonReply<()> {
    let study = to_change(&submitter, &text)?;
    check_none_would_expire(&submitter.ledger, study.publication().iter().flat_map(|it| &it.jobs).copied())?;
    order(&shared, &submitter, StudyAction::Unpublish(study.id)).await?;
    crate::barred::peers::save_at_majority(&shared).await.map(Json)
}

/// Describe a published study: its newest public version, or the one after an @.
#[utoipa::path(get, path = "/v1/public/studies/{id}", tag = "public", security(()), operation_id = "public_study",
    params(("id" = String, Path)), responses((status = OK, body = PublicStudy)))]
pub async fn describe(State(shared): Api, Path(text): Path<String>) -> Result<impl IntoResponse, Problem> {
    let describe = |SignedStudy { manifest, by }, page| PublicStudy {
        checksum: manifest.checksum(),
        id: manifest.id,
        name: manifest.name,
        version: manifest.version,
        grid_key: by.grid_key,
        page,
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
    make: impl FnOnce(SignedStudy, StudyPage) -> T + Send + 'static,
) -> Result<T, Problem> {
    let ledger = auth::read(&shared).await?;
    published_version(&ledger, &text)?;
    in_turn(move || {
        let (study, publication, version) = published_version(&ledger, &text)?;
        Ok(make(signed(&shared, study, version)?, page(&ledger, study, publication, version)))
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

/// The page of this version if it is public, and otherwise that of the newest that is.
pub(super) fn page(
    ledger: &Ledger,
    study: &Study,
    publication: &StudyPublication,
    version: u32,
) -> StudyPage {
    let versions = &publication.versions;
    let shown = Some(&version)
        .filter(|&it| versions.contains(it))
        .or(versions.get_max())
        .expect("a publication has a version");
    let VersionPage { page, authors, licence, doi } = VersionPage::clone(&ledger.version_pages(study)[shown]);
    let Publication { title, description, at: published_at } = page;
    StudyPage {
        versions: versions.iter().copied().collect(),
        title,
        description,
        authors,
        licence,
        doi,
        published_at,
    }
}
