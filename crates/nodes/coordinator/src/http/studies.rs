//! Listing, showing, changing and signing studies.

pub(super) mod public;

use assay_api::{
    Acknowledged, Cause, LackingSample, NewSample, NewStudy, Problem, SampleStatus, SignedStudy,
    StudyAmendment, StudyId, StudyManifest, StudyQuery, StudySample, StudyStatus, StudySummary, Submission,
    study_params,
};
use assay_dataflow::JobId;
use assay_ledger::{
    Action, Amendment, Ending, Ledger, Outcome, SampleChange, SampleRecord, SampleState, Study, StudyAction,
};
use axum::{
    Json,
    extract::{Path, Query, State},
    response::{IntoResponse, Response},
};

use super::{
    Api, JsonReply,
    auth::{self, NamedReader, Reader, Submitter},
    check_name, invalid,
    lists::in_turn,
};
use crate::shared::{Shared, unix_time};

/// The k-mer job's take under a hundred.
const PARAMS_BYTES_MAX: usize = 1024;

/// List every study, oldest first.
#[utoipa::path(get, path = "/v1/studies", tag = "studies", operation_id = "list_studies",
    responses((status = OK, body = Vec<StudySummary>)))]
pub async fn list(Reader(ledger): Reader) -> Response {
    in_turn(move || {
        let mut all = Vec::from_iter(ledger.studies().map(|study| summary(&ledger, study, study.version)));
        all.sort_by(|one, other| (one.created_at, &one.name).cmp(&(other.created_at, &other.name)));
        Json(all).into_response()
    })
    .await
}

/// Show a study and its samples. It is named by its id or its name, perhaps followed by @VERSION.
#[utoipa::path(get, path = "/v1/studies/{id}", tag = "studies", operation_id = "show_study",
    params(("id" = String, Path), StudyQuery), responses((status = OK, body = StudyStatus)))]
pub async fn show(
    NamedReader(ledger, caller, _): NamedReader,
    Path(text): Path<String>,
    Query(query): Query<StudyQuery>,
) -> Result<Response, Problem> {
    in_turn(move || {
        let (study, version) = find(&ledger, &caller, &text, query.to_change)?;
        Ok(Json(status(&ledger, study, version, query.files)).into_response())
    })
    .await
}

/// Get the signed list of a study's samples, once all their jobs have ended.
#[utoipa::path(get, path = "/v1/studies/{id}/manifest", tag = "studies", params(("id" = String, Path)),
    responses((status = OK, body = SignedStudy)))]
pub async fn manifest(
    State(shared): Api,
    NamedReader(ledger, caller, _): NamedReader,
    Path(text): Path<String>,
) -> Result<Response, Problem> {
    in_turn(move || {
        let (study, version) = find(&ledger, &caller, &text, false)?;
        Ok(Json(signed(&shared, study, version)?).into_response())
    })
    .await
}

/// Make a study with no samples, or find your own of this name.
#[utoipa::path(post, path = "/v1/studies", tag = "studies", operation_id = "open_study",
    responses((status = OK, body = Acknowledged)))]
pub async fn open(
    State(shared): Api,
    submitter: Submitter,
    Json(new): Json<NewStudy>,
) -> JsonReply<Acknowledged> {
    let NewStudy { name, params } = new;
    check_name("a study's name", &name, Submission::NAME_BYTES_MAX)?;
    if JobId::parse_whole(&name).is_some()
        || name.trim_matches('.').is_empty()
        || split_version(&name).is_some()
    {
        return Err(invalid(
            "a study's name must not be only dots, look like an id, or end in @ and a number",
        ));
    }
    let (id, owner, params) = (JobId(rand::random()), submitter.name.clone(), checked_params(&params)?);
    match order(&shared, &submitter, StudyAction::Open { id, owner, name, params, at: unix_time() }).await? {
        Outcome::Opened(id) => Ok(Json(Acknowledged { id })),
        _ => Err(submitter.try_again("the study's id was taken; try again")),
    }
}

/// Add samples to a study of your own, or change or remove some. That makes one new version.
#[utoipa::path(post, path = "/v1/studies/{id}/samples", tag = "studies", params(("id" = String, Path)),
    responses((status = OK, body = StudySummary)))]
pub async fn amend(
    State(shared): Api,
    submitter: Submitter,
    Path(text): Path<String>,
    Json(StudyAmendment { params, samples }): Json<StudyAmendment>,
) -> JsonReply<StudySummary> {
    let (id, params) = (to_change(&submitter, &text)?.id, checked_params(&params)?);
    let change = |new: NewSample| {
        let change = checked_change(&submitter.ledger, &params, &new)?;
        Ok((new.name, new.fields, change))
    };
    let samples = samples.into_iter().map(change).collect::<Result<_, Problem>>()?;
    order(&shared, &submitter, StudyAction::Amend(id, Amendment { params, samples })).await?;
    let ledger = auth::read(&shared).await?;
    let study = ledger.study(id).ok_or_else(|| no_study(&text))?;
    Ok(Json(summary(&ledger, study, study.version)))
}

/// Delete a study of your own, with its samples' jobs and results. Its kept inputs stay.
#[utoipa::path(delete, path = "/v1/studies/{id}", tag = "studies", operation_id = "delete_study",
    params(("id" = String, Path)), responses((status = OK)))]
pub async fn delete(State(shared): Api, submitter: Submitter, Path(text): Path<String>) -> JsonReply<()> {
    if !submitter.is_done_already() {
        order(&shared, &submitter, StudyAction::Delete(to_change(&submitter, &text)?.id, unix_time()))
            .await?;
    }
    Ok(Json(()))
}

/// A coordinator of release 0.8.0 could not read the order in the log.
async fn order(shared: &Shared, submitter: &Submitter, action: StudyAction) -> Result<Outcome, Problem> {
    if submitter.ledger.format() < 8 {
        return Err(Cause::Conflict.because("this grid has studies only after `assay cluster activate`"));
    }
    submitter.order(shared, Action::Study(Box::new(action))).await
}

fn checked_params(params: &str) -> Result<String, Problem> {
    check_name("a study's parameters", params, PARAMS_BYTES_MAX)?;
    Ok(study_params(params))
}

/// A job never changes, and one that this ledger lacks is refused, so the check cannot be out of date.
fn checked_change(ledger: &Ledger, params: &str, new: &NewSample) -> Result<SampleChange, Problem> {
    check_name("a sample's name", &new.name, Submission::NAME_BYTES_MAX)?;
    let refusal = |why: &str| invalid(format!("sample {}: {why}", new.name));
    let texts = || new.fields.iter().flat_map(|(column, field)| [column, field]);
    if texts().any(|text| text.contains(char::is_control))
        || texts().map(String::len).sum::<usize>() > NewSample::FIELDS_BYTES_MAX
    {
        return Err(refusal(&format!(
            "its fields must be printable, and under {} bytes",
            NewSample::FIELDS_BYTES_MAX
        )));
    }
    Ok(match (new.job, &new.problem) {
        _ if new.remove => SampleChange::Remove,
        (Some(job), _) => {
            let found = ledger.job(job).ok_or_else(|| refusal(&format!("there is no job {job}")))?;
            let program = &found.pipeline.program;
            if program.name != "tidewater" || study_params(&program.params) != params {
                return Err(refusal(&format!("job {job} is not a count of k-mers with {params}")));
            }
            SampleChange::Job { job, replaces: new.replaces }
        }
        (None, Some(problem)) => {
            check_name("a sample's problem", problem, NewSample::PROBLEM_BYTES_MAX)?;
            SampleChange::Unsubmitted(problem.clone())
        }
        (None, None) => SampleChange::Fields,
    })
}

/// The study that `text` names, if the caller may change it.
fn to_change<'a>(submitter: &'a Submitter, text: &str) -> Result<&'a Study, Problem> {
    let study = named(&submitter.ledger, &submitter.name, text, true)?.ok_or_else(|| no_study(text))?;
    if study.owner != submitter.name && !submitter.is_operator {
        let why = format!("study {text} is another submitter's; ask them, or the grid's operator");
        return Err(Cause::Forbidden.because(why));
    }
    Ok(study)
}

/// The study and the version that `text` names.
pub(super) fn find<'a>(
    ledger: &'a Ledger,
    caller: &str,
    text: &str,
    to_change: bool,
) -> Result<(&'a Study, u32), Problem> {
    if let Some(study) = named(ledger, caller, text, to_change)? {
        return Ok((study, study.version));
    }
    let (name, version) = split_version(text).ok_or_else(|| no_study(text))?;
    let study = named(ledger, caller, name, to_change)?.ok_or_else(|| no_study(name))?;
    if version > study.version {
        let why = format!("study {name} has no version {version}; its newest is {}", study.version);
        return Err(Cause::NotFound.because(why));
    }
    Ok((study, version))
}

fn split_version(text: &str) -> Option<(&str, u32)> {
    let (name, version) = text.rsplit_once('@')?;
    Some((name, version.parse().ok()?))
}

/// A name means the caller's own study. To a reader it may also mean the only one of that name.
fn named<'a>(
    ledger: &'a Ledger,
    caller: &str,
    text: &str,
    to_change: bool,
) -> Result<Option<&'a Study>, Problem> {
    if let Some(id) = StudyId::parse_whole(text) {
        return Ok(ledger.study(id));
    }
    let fitting = Vec::from_iter(ledger.studies().filter(|study| study.name == text));
    match (fitting.iter().find(|study| study.owner == caller), &fitting[..]) {
        (Some(own), _) => Ok(Some(own)),
        (None, []) => Ok(None),
        (None, _) if to_change => Err(Cause::Forbidden.because(format!(
            "you have no study named \"{text}\", and another submitter's must be given by its id; see `assay study list`"
        ))),
        (None, [only]) => Ok(Some(only)),
        (None, _) => {
            Err(invalid(format!("several submitters have a study \"{text}\"; give an id from `assay study list`")))
        }
    }
}

fn no_study(text: &str) -> Problem {
    Cause::NotFound.because(format!("there is no study {text}; `assay study list` shows those there are"))
}

pub(super) fn summary(ledger: &Ledger, study: &Study, version: u32) -> StudySummary {
    let counts = study.counts_in(version);
    StudySummary {
        id: study.id,
        name: study.name.clone(),
        owner: if study.owner.is_empty() { "root" } else { &study.owner }.into(),
        version,
        params: study.params.clone(),
        created_at: study.created,
        counted: counts.counted,
        counting: counts.counting,
        lacking: counts.lacking,
        publication: ledger.published_study(study.id).map(|(_, publication)| public::page(publication)),
    }
}

pub(super) fn status(ledger: &Ledger, study: &Study, version: u32, with_files: bool) -> StudyStatus {
    let samples = study.samples_in(version).map(|(name, record)| sample(ledger, name, record, with_files));
    let kept = study.jobs().rev().filter_map(|job| ledger.kept_input(ledger.closed_input(job)?.name).ok());
    let mut datasets = Vec::from_iter(kept.map(|kept| kept.input.name));
    datasets.dedup();
    StudyStatus { summary: summary(ledger, study, version), samples: samples.collect(), datasets }
}

fn sample(ledger: &Ledger, name: &str, record: &SampleRecord, with_files: bool) -> SampleStatus {
    let (state, root, reason) = match &record.state {
        SampleState::Counting => (assay_api::SampleState::Counting, None, None),
        SampleState::Counted(root) => (assay_api::SampleState::Counted, Some(*root), None),
        SampleState::Unsubmitted(why) => (assay_api::SampleState::Lacking, None, Some(why.clone())),
        state => {
            let reason = match record.job.and_then(|id| ledger.job(id)?.ending.as_ref()) {
                Some(Ending::Failed { reason, .. }) => format!("{}: {reason}", LackingSample::FAILED),
                _ => why_lacking(state).into(),
            };
            (assay_api::SampleState::Lacking, None, Some(reason))
        }
    };
    // An earlier version is no stand-in: it may lack a lane, or have one that was replaced.
    let job = record.job.and_then(|id| ledger.job(id));
    let latest = job.and_then(|job| match job.dataset.and_then(|name| ledger.kept_input(name).ok()) {
        Some(kept) => {
            let inputs = ledger.included(&kept.input.includes).chain([kept.input]);
            let files = inputs.filter(|_| with_files).flat_map(|input| input.files.iter());
            Some((Some(kept.input.name), Vec::from_iter(files)))
        }
        None if job.is_deleted || matches!(job.ending, Some(Ending::Failed { .. })) => None,
        None => Some((None, job.inputs.iter().filter(|_| with_files).collect())),
    });
    let (dataset, files) = latest.unwrap_or_default();
    SampleStatus {
        name: name.into(),
        version: record.number,
        fields: (*record.fields).clone(),
        state,
        job: record.job,
        root,
        reason,
        dataset,
        files: files.into_iter().map(|file| file.shown()).collect(),
    }
}

fn why_lacking(state: &SampleState) -> &'static str {
    match state {
        SampleState::Failed => LackingSample::FAILED,
        SampleState::Deleted => LackingSample::DELETED,
        _ => LackingSample::UNSUBMITTED,
    }
}

/// Made only of facts that no later command can change, so a version is signed only once all its jobs have ended.
fn manifest_of(study: &Study, version: u32) -> Result<StudyManifest, Problem> {
    let (name, counts) = (&study.name, study.counts_in(version));
    if counts.counting > 0 {
        let mut earlier = (1..version).rev().take(1).filter(|&it| study.counts_in(it).counting == 0);
        let earlier = earlier.next().map(|it| format!(". The version before it is ready, as {name}@{it}"));
        return Err(Cause::Conflict.because(format!(
            "study {name} is not ready: {} of its samples are still being counted. `assay study wait {name}` returns when it is{}",
            counts.counting,
            earlier.unwrap_or_default()
        )));
    }
    // Until a sample has a job, the study's parameters may change.
    if study.histories_in(version).flat_map(|(_, records)| records).all(|record| record.job.is_none()) {
        let why = format!("no sample of study {name} has been submitted; see `assay study status {name}`");
        return Err(Cause::Conflict.because(why));
    }
    let (mut samples, mut lacking) = (Vec::new(), Vec::new());
    for (name, record) in study.samples_in(version) {
        let (name, fields) = (name.into(), (*record.fields).clone());
        match (record.job, &record.state) {
            (Some(job), &SampleState::Counted(root)) => {
                samples.push(StudySample { name, version: record.number, fields, job, root })
            }
            (_, state) => lacking.push(LackingSample { name, fields, reason: why_lacking(state).into() }),
        }
    }
    let (format, params) = (StudyManifest::FORMAT, study.params.clone());
    Ok(StudyManifest { format, id: study.id, name: name.clone(), version, params, samples, lacking })
}

pub(super) fn signed(shared: &Shared, study: &Study, version: u32) -> Result<SignedStudy, Problem> {
    let (key, changes) = (crate::rotation::signing_key(shared)?, &shared.config.roster.changes.key_changes);
    Ok(SignedStudy::sign(manifest_of(study, version)?, key, changes))
}
