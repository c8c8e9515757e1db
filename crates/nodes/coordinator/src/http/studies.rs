//! Listing, showing, changing and signing studies.

pub(super) mod lost;
pub(super) mod public;
pub(super) mod sheet;

use std::collections::{BTreeMap, BTreeSet};

use assay_api::{
    Acknowledged, Cause, LackingSample, NewSample, NewStudy, Problem, SampleStatus, SignedStudy,
    StudyAmendment, StudyId, StudyManifest, StudyQuery, StudySample, StudyStatus, StudySummary, Submission,
    study_params,
};
use assay_dataflow::JobId;
use assay_ledger::{
    Action, Amendment, Ending, Ledger, Outcome, SampleChange, SampleRecord, SampleState, Study, StudyAction,
};
use assay_program::{InputSummary, without_folders};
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

/// Clients take this off a study's name, so a name that began with it would mean another study.
const PREFIX: &str = "study:";

/// List every study, oldest first.
#[utoipa::path(get, path = "/v1/studies", tag = "studies", operation_id = "list_studies",
    responses((status = OK, body = Vec<StudySummary>)))]
pub async fn list(State(shared): Api, Reader(ledger): Reader) -> Response {
    in_turn(move || {
        let mut all = Vec::from_iter(
            ledger.studies().map(|study| lost::summary(&shared, &ledger, study, study.version)),
        );
        all.sort_by(|one, other| (one.created_at, &one.name).cmp(&(other.created_at, &other.name)));
        Json(all).into_response()
    })
    .await
}

/// Show a study and its samples. It is named by its id or its name, perhaps followed by @VERSION.
#[utoipa::path(get, path = "/v1/studies/{id}", tag = "studies", operation_id = "show_study",
    params(("id" = String, Path), StudyQuery), responses((status = OK, body = StudyStatus)))]
pub async fn show(
    State(shared): Api,
    NamedReader(ledger, caller, _): NamedReader,
    Path(text): Path<String>,
    Query(query): Query<StudyQuery>,
) -> Result<Response, Problem> {
    in_turn(move || {
        let (study, version) = find(&ledger, &caller, &text, query.to_change)?;
        Ok(Json(lost::marked(&shared, &ledger, status(&ledger, (study, version), &caller, query.files)))
            .into_response())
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
    if let Some(bare) = name.strip_prefix(PREFIX) {
        return Err(invalid(format!(
            "a study's name must not begin with \"{PREFIX}\"; give --name {}",
            assay_program::shell_word(bare)
        )));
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
    Ok(Json(lost::summary(&shared, &ledger, study, study.version)))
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
    let params = study_params(params);
    // JSON may spell a line end with printable letters.
    let names: BTreeMap<String, serde_json::Value> =
        serde_json::from_str(&params).expect("it was made as JSON");
    if names.keys().any(|name| name.contains(char::is_control)) {
        return Err(invalid("a study's parameters must have printable names"));
    }
    Ok(params)
}

fn check_sample(name: &str, fields: &BTreeMap<String, String>) -> Result<(), Problem> {
    check_name("a sample's name", name, Submission::NAME_BYTES_MAX)?;
    let texts = || fields.iter().flat_map(|(column, field)| [column, field]);
    if texts().any(|text| text.contains(char::is_control))
        || texts().map(String::len).sum::<usize>() > NewSample::FIELDS_BYTES_MAX
    {
        let most = NewSample::FIELDS_BYTES_MAX;
        return Err(invalid(format!("sample {name}: its fields must be printable, and under {most} bytes")));
    }
    Ok(())
}

/// A job never changes, and one that this ledger lacks is refused, so the check cannot be out of date.
fn check_job(ledger: &Ledger, params: &str, sample: &str, job: JobId) -> Result<(), Problem> {
    let found = ledger.job(job).ok_or_else(|| invalid(format!("sample {sample}: there is no job {job}")))?;
    let program = &found.pipeline.program;
    if program.name != "tidewater" || study_params(&program.params) != params {
        return Err(invalid(format!("sample {sample}: job {job} is not a count of k-mers with {params}")));
    }
    Ok(())
}

fn checked_change(ledger: &Ledger, params: &str, new: &NewSample) -> Result<SampleChange, Problem> {
    check_sample(&new.name, &new.fields)?;
    Ok(match (new.job, &new.problem) {
        _ if new.remove => SampleChange::Remove,
        (Some(job), _) => {
            check_job(ledger, params, &new.name, job)?;
            SampleChange::Job { job, replaces: new.replaces }
        }
        (None, Some(problem)) => SampleChange::Unsubmitted(problem_to_store(problem)?),
        (None, None) => SampleChange::Fields,
    })
}

/// A client words it, and one of release 0.9.0 may put a URL's secrets in.
fn problem_to_store(problem: &str) -> Result<String, Problem> {
    check_name("a sample's problem", problem, NewSample::PROBLEM_BYTES_MAX)?;
    Ok(assay_program::without_url_secrets(problem))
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

/// A name means the caller's own study. To a reader it may also mean the only one of that name, unless another submitter has had one.
/// Otherwise a script would get somebody else's counts from the day on which its own study is deleted.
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
    // Release 0.9.0 allowed such a name.
    let has_prefixed_name =
        |study: &Study| study.owner == caller && study.name.strip_prefix(PREFIX) == Some(text);
    match (fitting.iter().find(|study| study.owner == caller), &fitting[..]) {
        (Some(_), _) if to_change && ledger.studies().any(has_prefixed_name) => Err(invalid(format!(
            "you have the studies \"{text}\" and \"{PREFIX}{text}\"; give an id from `assay study list`"
        ))),
        (Some(own), _) => Ok(Some(own)),
        (None, []) => Ok(None),
        (None, _) if to_change => Err(Cause::Forbidden.because(format!(
            "you have no study named \"{text}\", and another submitter's must be given by its id; see `assay study list`"
        ))),
        (None, [only]) if ledger.former_owners(text).all(|owner| owner == only.owner) => Ok(Some(only)),
        (None, _) => {
            Err(invalid(format!("several submitters have or had a study \"{text}\"; give an id from `assay study list`")))
        }
    }
}

fn no_study(text: &str) -> Problem {
    Cause::NotFound.because(format!("there is no study {text}; `assay study list` shows those there are"))
}

pub(super) fn summary(ledger: &Ledger, study: &Study, version: u32) -> StudySummary {
    let counts = study.counts_in(version);
    let earlier = study.samples_in(version).filter(|_| version < study.version);
    let deleted = earlier.filter(|(_, record)| is_deleted_since(ledger, record)).count() as u32;
    StudySummary {
        id: study.id,
        name: study.name.clone(),
        owner: if study.owner.is_empty() { "root" } else { &study.owner }.into(),
        version,
        params: study.params.clone(),
        created_at: study.created,
        counted: counts.counted - deleted,
        counting: counts.counting,
        lacking: counts.lacking + deleted,
        publication: ledger.published_study(study.id).map(|(_, it)| public::page(ledger, study, it, version)),
    }
}

/// Only the owner sees local folders, and what a client has said of a file that it refused.
pub(super) fn status(
    ledger: &Ledger,
    (study, version): (&Study, u32),
    caller: &str,
    with_files: bool,
) -> StudyStatus {
    let (is_owner, is_newest) = (study.owner == caller, version == study.version);
    let shown = |name: &str| if is_owner { name } else { without_folders(name) }.to_owned();
    let sample = |(name, record): (&str, &SampleRecord)| {
        let (state, reason) = state_now(ledger, record, is_owner);
        // An earlier version is no stand-in: it may lack a lane, or have one that was replaced.
        let files = record.job.filter(|_| with_files).and_then(|job| ledger.files_read_by(job));
        let file = |file: &InputSummary| InputSummary { name: shown(&file.shown().name), ..file.clone() };
        SampleStatus {
            name: name.into(),
            version: record.number,
            fields: (*record.fields).clone(),
            state,
            job: record.job,
            root: if let SampleState::Counted(root) = record.state { Some(root) } else { None },
            reason,
            dataset: record.job.and_then(|job| ledger.kept_reads_of(job)),
            files: files.into_iter().flatten().map(file).collect(),
        }
    };
    let jobs = ledger
        .made_for(study)
        .chain(ledger.kept_for(study))
        .filter(|&job| ledger.sample_of(job).is_none())
        .chain(study.jobs().rev());
    let kept = jobs.filter_map(|job| ledger.kept_input(ledger.closed_input(job)?.name).ok());
    let mut seen = BTreeSet::new();
    let now = ledger.current_rows(study);
    let unsent = now.rows().filter(|(_, row)| is_newest && !row.unsent.is_empty());
    StudyStatus {
        summary: summary(ledger, study, version),
        samples: study.samples_in(version).map(sample).collect(),
        datasets: kept.map(|kept| kept.input.name).filter(|&name| seen.insert(name)).collect(),
        unsent: unsent
            .map(|(name, row)| (name.into(), row.unsent.iter().map(|it| shown(&it.name)).collect()))
            .collect(),
        rows: if with_files && is_owner && is_newest { sheet::rows(ledger, study) } else { BTreeMap::new() },
        public_elsewhere: ledger.public_apart_from(study).into_iter().collect(),
    }
}

/// Whether an earlier version lists a result that has been deleted since. Its manifest stays as it was signed.
fn is_deleted_since(ledger: &Ledger, record: &SampleRecord) -> bool {
    matches!(record.state, SampleState::Counted(_))
        && record.job.and_then(|id| ledger.job(id)).is_none_or(|job| job.is_deleted)
}

/// Whether the sample has a result, and otherwise why not.
fn state_now(
    ledger: &Ledger,
    record: &SampleRecord,
    is_owner: bool,
) -> (assay_api::SampleState, Option<String>) {
    let reason = match (&record.state, record.job.and_then(|id| ledger.job(id)?.ending.as_ref())) {
        _ if is_deleted_since(ledger, record) => {
            format!("{} after this version was made", LackingSample::DELETED)
        }
        (SampleState::Counting, _) => return (assay_api::SampleState::Counting, None),
        (SampleState::Counted(_), _) => return (assay_api::SampleState::Counted, None),
        (SampleState::Unsubmitted(why), _) if is_owner => why.clone(),
        (_, Some(Ending::Failed { reason, .. })) => format!("{}: {reason}", LackingSample::FAILED),
        (state, _) => why_lacking(state).into(),
    };
    (assay_api::SampleState::Lacking, Some(reason))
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
    let word = assay_program::shell_word(name);
    if counts.counting > 0 {
        let mut earlier = (1..version).rev().take(1).filter(|&it| study.counts_in(it).counting == 0);
        let earlier = earlier.next().map(|it| format!(". The version before it is ready, as {name}@{it}"));
        return Err(Cause::Conflict.because(format!(
            "study {name} is not ready: {} of its samples are still being counted. `assay study wait {word}` returns when it is{}",
            counts.counting,
            earlier.unwrap_or_default()
        )));
    }
    // Until a sample has a job, the study's parameters may change.
    if study.histories_in(version).flat_map(|(_, records)| records).all(|record| record.job.is_none()) {
        let why = format!("no sample of study {name} has been submitted; see `assay study status {word}`");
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
