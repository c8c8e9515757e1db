//! From an upload to an acknowledged job.
//!
//! No promise rests on what a client claims: a notary must have signed for every part and still hold it, and
//! the pipeline's proof methods must really bring the job under its risk.

use std::{collections::BTreeSet, sync::Arc};

use assay_api::{
    Acknowledged, Admission, Cause, EarlyWork, Extension, KeyUse, NewUpload, Problem, Submission, Upload,
    UploadRoom,
};
use assay_commitment::{Hash, PieceRef, PieceTable, Signed};
use assay_dataflow::{JobId, Pipeline, ProofMethod, ResultSize};
use assay_ledger::{Action, FILES_MAX, Ledger, Outcome, Refusal, Terms, UPLOAD_NOTE_PERIOD};
use assay_program::{Catalog, InputSummary, InputUse, shown_name};
use assay_protocol::{Access, Roster, StorageAck};
use axum::{
    Json,
    extract::{Path, State},
    http::{HeaderMap, header::USER_AGENT},
};

use super::{
    Api, JsonReply, admission,
    auth::{self, Submitter},
    check_name, contents, dataset_pass, datasets, doubted_inputs, refused, stored,
};
use crate::shared::{Shared, unix_time};

const KEY_BYTES_MAX: usize = 256;

/// Open an upload, or find the upload or job that has this key.
#[utoipa::path(post, path = "/v1/uploads", tag = "submitting", responses((status = OK, body = Upload)))]
pub async fn open(
    State(shared): Api,
    submitter: Submitter,
    headers: HeaderMap,
    Json(request): Json<NewUpload>,
) -> JsonReply<Upload> {
    let NewUpload { key, fingerprint, mut draft, expected_bytes, sources, room } = request;
    if sources > NewUpload::SOURCES_MAX || sources > 0 && !draft.program.attachments.is_empty() {
        return Err(invalid(format!(
            "only a built-in program can have sources, and {} at most",
            NewUpload::SOURCES_MAX
        )));
    }
    check_client(&headers, &draft)?;
    // Until then some notary may be of release 0.8.0, or go back to it, and could not read the job's parts.
    if submitter.ledger.format() < 8 && draft.program.name == "tidewater" && draft.program.version == 7 {
        return Err(invalid("this grid runs tidewater 7 only after `assay cluster activate`"));
    }
    check_name("the key", &key, KEY_BYTES_MAX)?;
    let made = submitter.ledger.id_of_key(&submitter.name, &key).and_then(|id| submitter.ledger.job(id));
    if let Some(job) = made.filter(|job| doubted_inputs::is_unvouched(&submitter.ledger, job.id)) {
        return Err(KeyUse::may_be_misread(job.id));
    }
    check_pipeline(&draft, shared.catalog.as_ref())?;
    shared.config.apply_assurance(&mut draft);
    // A client that has been upgraded since its first try plans the same job for a newer version of the program.
    let earlier = submitter.ledger.draft_of_key(&submitter.name, &key);
    earlier.map_or(Ok(()), |earlier| check_can_cut(&headers, earlier))?;
    let version = earlier.unwrap_or(&draft).program.version;
    let program = assay_dataflow::ProgramRef { version, ..draft.program.clone() };
    let fingerprint = Hash::of_value("assay upload", &(fingerprint, &program, sources));
    let (copied, input_version) = (room.copied_datasets.clone(), room.input_version);
    let (assume_sound, trusted_pipe) = (room.assume_sound, room.trusted_pipe);
    let repeated =
        room.repeats_job.filter(|&id| submitter.ledger.id_of_key(&submitter.name, &key) == Some(id));
    let repeated = repeated.and_then(|id| submitter.ledger.job(id)).filter(|job| job.dataset.is_some());
    let terms = terms(&submitter, &draft, room, shared.catalog.as_ref())?;
    let fingerprint = match (&terms.datasets[..], terms.keeps_input) {
        ([], false) => fingerprint,
        kept => Hash::of_value("assay upload with datasets", &(fingerprint, kept)),
    };
    let generation = tally_generation(&shared.config.roster, &submitter.ledger);
    let submitter_tag = Hash::of_value("assay submitter tag", &submitter.name).0[0];
    let (fresh, draft) = (JobId::new(rand::random(), submitter_tag, generation), Arc::new(draft));
    let upload = assay_ledger::Upload {
        job: fresh,
        owner: submitter.name.clone(),
        key: key.clone(),
        fingerprint: repeated.map_or(fingerprint, |job| job.fingerprint),
        draft: draft.clone(),
        opened: unix_time(),
        expected_bytes,
        sources: vec![None; sources as usize],
    };
    let keeps_input = terms.keeps_input;
    let try_again = || submitter.try_again("the upload was given up just as it opened; try again");
    let named = [&terms.datasets[..], &copied].concat();
    let is_stated = doubted_inputs::check_datasets(&submitter.ledger, &named, assume_sound)?;
    let begun = submitter.order(&shared, Action::Begin(Box::new(upload), terms)).await;
    if begun.as_ref().is_err_and(|problem| problem.cause == Cause::Full) {
        dataset_pass::renew_while_waiting(&shared, &submitter, &named).await;
    }
    let Outcome::Opened(id) = begun? else {
        return Err(try_again());
    };
    if is_stated {
        doubted_inputs::state_sound(&shared, &submitter, id).await?;
    }
    if trusted_pipe {
        doubted_inputs::trust_pipe(&shared, &submitter, id).await?;
    }
    if !copied.is_empty() {
        submitter.untagged().order(&shared, Action::NoteCopied(id, copied)).await?;
    }
    if let Some(version) = input_version {
        submitter.untagged().order(&shared, Action::NoteInputVersion(id, version)).await?;
    }
    let (draft, submitted_input, early) = if id == fresh {
        (draft, None, None)
    } else {
        let ledger = auth::read(&shared).await?;
        if let Some(job) = ledger.job(id).filter(|_| keeps_input) {
            datasets::check_is_still_kept(&shared, &ledger, job)?;
        }
        // The ledger drops an ended job's list of attachments. The fingerprint has shown that it was the request's.
        let whole = |job: &assay_ledger::Job| {
            let mut whole = Pipeline::clone(&job.draft);
            whole.program.attachments.clone_from(&draft.program.attachments);
            Arc::new(whole)
        };
        let job = ledger.job(id).map(|job| (whole(job), Some(job.input.hash), None));
        let found = job.or_else(|| Some((ledger.upload(id)?.draft.clone(), None, early_work(&ledger, id))));
        found.ok_or_else(try_again)?
    };
    let admission = admission(&shared, id, Access::Upload, submitter.holder(&submitter.name))?;
    Ok(Json(Upload {
        id,
        draft: Arc::unwrap_or_clone(draft),
        submitted_input,
        early,
        input_bytes: 0,
        checks_contents: submitter.ledger.format() >= 8,
        admission,
    }))
}

/// Refuses a client from before release 0.8.0, which may misread files, or take a misread job for its own. Those before 0.5.0 did not
/// say who they were, but had only older programs.
pub(super) fn check_client(headers: &HeaderMap, draft: &Pipeline) -> Result<(), Problem> {
    let is_old = match headers.get(USER_AGENT) {
        Some(name) => matches!(name.as_bytes().strip_prefix(b"assay/0."), Some([b'0'..=b'7', b'.', ..])),
        None => matches!((&*draft.program.name, draft.program.version), ("tidewater", ..=5) | ("wasm", ..=6)),
    };
    if is_old {
        return Err(
            Cause::Invalid.because("this grid takes uploads only from assay 0.8.0 or later; upgrade assay")
        );
    }
    Ok(())
}

/// Refuses a client of 0.8.0 the key of an upload whose reads may be grouped. It would say only that it lacks the program's version.
fn check_can_cut(headers: &HeaderMap, draft: &Pipeline) -> Result<(), Problem> {
    let is_previous = headers.get(USER_AGENT).is_some_and(|name| name.as_bytes().starts_with(b"assay/0.8."));
    if is_previous && matches!((&*draft.program.name, draft.program.version), ("tidewater", 7..)) {
        return Err(Cause::Invalid.because("this upload was begun by assay 0.9.0 or later; upgrade assay"));
    }
    Ok(())
}

/// What an upload asks of the store.
fn terms(
    submitter: &Submitter,
    draft: &Pipeline,
    UploadRoom { datasets, has_kept_samples, keep_input, input_bytes, result_bytes, .. }: UploadRoom,
    catalog: &dyn Catalog,
) -> Result<Terms, Problem> {
    datasets::check_readable(submitter, (&datasets, has_kept_samples), &draft.program, catalog)?;
    let result = result_bytes.map_or_else(|| catalog.result_size(draft), ResultSize::Given);
    Ok(Terms { datasets, keeps_input: keep_input, input_bytes, result })
}

/// The number of the tally secret for a new job: the newest that any coordinator's settings or any earlier job name.
/// This one's settings alone may be from before a rotation, and name a secret that was stolen.
fn tally_generation(roster: &Roster, ledger: &Ledger) -> u8 {
    let ids = ledger.jobs().map(|job| job.id).chain(ledger.uploads().map(|upload| upload.job));
    let newest = roster.changes.tally_generation.max(ledger.retired().tally_generation);
    ids.map(JobId::tally_generation).fold(newest, u8::max)
}

/// Get a capability to ask a notary how large some objects in a bucket are.
#[utoipa::path(get, path = "/v1/imports/pass", tag = "submitting", responses((status = OK, body = Admission)))]
pub async fn measure(State(shared): Api, submitter: Submitter) -> JsonReply<Admission> {
    Ok(Json(admission(&shared, JobId(0), Access::Measure, submitter.holder(&submitter.name))?))
}

/// Get a fresh capability for an upload, and the notaries that take its parts now.
#[utoipa::path(get, path = "/v1/uploads/{id}/pass", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK, body = Admission)))]
pub async fn renew(State(shared): Api, submitter: Submitter, Path(id): Path<JobId>) -> JsonReply<Admission> {
    submitter.may_change(id)?;
    submitter.ledger.upload(id).ok_or_else(|| no_upload(id))?;
    keep_upload(&shared, &submitter, id).await?;
    Ok(Json(admission(&shared, id, Access::Upload, submitter.holder(&submitter.name))?))
}

/// Parts go to the notaries alone, so it is by its capabilities that the ledger knows an upload to be in use.
async fn keep_upload(shared: &Shared, submitter: &Submitter, id: JobId) -> Result<(), Problem> {
    if submitter.ledger.upload_age(id) < UPLOAD_NOTE_PERIOD {
        return Ok(());
    }
    note_in_use(shared, submitter, id).await
}

pub(super) async fn note_in_use(shared: &Shared, submitter: &Submitter, id: JobId) -> Result<(), Problem> {
    match submitter.order(shared, Action::KeepUpload(id)).await {
        Err(problem) if problem.cause == Cause::NotFound => Err(no_upload(id)),
        outcome => outcome.map(drop),
    }
}

/// Have the mappers begin on parts that are saved, while the rest of the input is still to come. The result is the same
/// without this.
#[utoipa::path(post, path = "/v1/uploads/{id}/parts", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK, body = EarlyWork)))]
pub async fn extend(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
    Json(Extension { mut pipeline, parts: acks, split_bytes, expected_bytes }): Json<Extension>,
) -> JsonReply<EarlyWork> {
    submitter.may_change(id)?;
    submitter.ledger.upload(id).ok_or_else(|| no_upload(id))?;
    check_pipeline(&pipeline, shared.catalog.as_ref())?;
    let (parts, audits) = (checked(&shared, id, &acks).await?, shared.config.apply_assurance(&mut pipeline));
    contents::note_sizes(&shared, &submitter, id, &acks).await?;
    if !parts.is_empty() {
        let extension = assay_ledger::Extension {
            upload: id,
            pipeline,
            audits,
            parts,
            split_bytes,
            expected_bytes,
            at: unix_time(),
        };
        submitter.order(&shared, Action::Extend(Box::new(extension))).await?;
    }
    early_work(&auth::read(&shared).await?, id).map(Json).ok_or_else(|| no_upload(id))
}

pub(super) fn early_work(ledger: &Ledger, id: JobId) -> Option<EarlyWork> {
    let job = ledger.early_job(id)?;
    let (mappers, mapped) = (job.splits.count(), job.counts(job.pipeline.input_stage()).committed);
    Some(EarlyWork { pipeline: Pipeline::clone(job.assigned_pipeline()), mappers, mapped })
}

/// Give up an upload, free its key, and have its parts deleted. It does nothing to a job.
#[utoipa::path(delete, path = "/v1/uploads/{id}", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn abandon(State(shared): Api, submitter: Submitter, Path(id): Path<JobId>) -> JsonReply<()> {
    submitter.may_change(id)?;
    if !submitter.is_operator && shared.notary_alerts.forgotten_jobs(&submitter.ledger).contains(&id) {
        return Err(
            Cause::Forbidden.because(format!("the grid has forgotten whose {id} was; ask its operator"))
        );
    }
    let is_forgotten =
        submitter.is_operator && (submitter.ledger.is_unknown(id) || submitter.ledger.has_lapsed(id));
    submitter
        .order(&shared, if is_forgotten { Action::DeleteForgotten(id) } else { Action::Abandon(id) })
        .await?;
    Ok(Json(()))
}

/// Turn an upload into a job. The reply is the acknowledgement.
#[utoipa::path(post, path = "/v1/jobs", tag = "submitting", responses((status = OK, body = Acknowledged)))]
pub async fn submit(
    State(shared): Api,
    submitter: Submitter,
    Json(request): Json<Submission>,
) -> JsonReply<Acknowledged> {
    let id = request.id;
    submitter.may_change(id)?;
    // 36,000 signatures take seconds, which the threads that carry Raft's heartbeats do not have.
    let checker = shared.clone();
    let checking = tokio::task::spawn_blocking(move || {
        check_submission(&request, &checker.config.roster, checker.catalog.as_ref())
            .map(|parts| (request, parts))
    });
    let (request, parts) = checking.await.map_err(|error| Cause::Unavailable.because(error))??;
    // Only an open upload can become a job, and only for its parts do notaries say what they hold.
    if submitter.ledger.upload(id).is_some() {
        contents::check_sum(&request.parts, request.content_sum)?;
    }
    contents::note_sizes(&shared, &submitter, id, &request.parts).await?;
    let Submission { mut pipeline, inputs, mut program_files, name, order, .. } = request;
    let parts = with_datasets(&shared, &submitter, id, parts.0, &order)?;
    let inputs = to_record(&submitter.ledger, id, &inputs);
    program_files.iter_mut().for_each(|file| file.name = shown_name(&file.name));
    let audits = shared.config.apply_assurance(&mut pipeline);
    let submission = assay_ledger::Submission {
        job: id,
        pipeline,
        parts,
        inputs,
        program_files,
        audits,
        at: unix_time(),
        name,
    };
    acknowledge(&shared, &submitter, submission).await
}

/// What the ledger is to keep of these files, of one source of the upload `id`. Before format 8, some coordinator may be unable to decode a fingerprint. Nor is there
/// room for more of them than a job may have files, which only archives can bring.
pub(super) fn to_record(ledger: &Ledger, id: JobId, inputs: &[InputSummary]) -> Vec<InputSummary> {
    let mut files = Vec::from_iter(inputs.iter().map(InputSummary::shown));
    if ledger.format() < 8 || files.iter().map(|file| file.fingerprints.len()).sum::<usize>() > FILES_MAX {
        files.iter_mut().for_each(|file| file.fingerprints.clear());
    }
    let room = ledger.upload(id).map_or(0, |it| ledger.room_for_samples(&it.owner) / it.sources.len().max(1));
    InputSummary::shrink_samples(&mut files, room);
    files
}

/// All the parts that the job reads: those of its datasets and the `uploaded` ones, in this `order`.
fn with_datasets(
    shared: &Shared,
    submitter: &Submitter,
    id: JobId,
    uploaded: Vec<PieceRef>,
    order: &[PieceRef],
) -> Result<Vec<PieceRef>, Problem> {
    let Some(upload) = submitter.ledger.upload(id) else {
        // The job exists, or never will. The parts serve only to tell whether it is this request's.
        return Ok(if order.is_empty() { uploaded } else { order.into() });
    };
    let included: Vec<_> = submitter.ledger.included_in_upload(id).collect();
    // Its samples were compared when the upload was opened.
    let used = if uploaded.is_empty() { InputUse::AloneWithItsSamples } else { InputUse::WithOthers };
    let mut all: Vec<_> =
        included.iter().flat_map(|input| input.parts.iter().copied()).chain(uploaded).collect();
    datasets::check_packing(included, used, &upload.draft.program, shared.catalog.as_ref())?;
    if order.is_empty() {
        return Ok(all);
    }
    let mut ordered = order.to_vec();
    ordered.sort();
    all.sort();
    if ordered == all { Ok(order.into()) } else { Err(invalid("its order does not list exactly its parts")) }
}

/// Logs a submission whose parts notaries have signed for, if they are still stored.
pub(super) async fn acknowledge(
    shared: &Shared,
    submitter: &Submitter,
    submission: assay_ledger::Submission,
) -> JsonReply<Acknowledged> {
    let (id, input) = (submission.job, PieceTable(submission.parts.clone()).root().0);
    doubted_inputs::check_upload(&submitter.ledger, id)?;
    if !submitter.ledger.has_room_for_parents(&submission) {
        return Err(invalid(
            "the grid has no room to record so many parents; read fewer jobs' results at once",
        ));
    }
    if let Some(parent) = submitter.ledger.overlooked_parent(&submission) {
        return Err(Cause::Conflict.because(format!(
            "job {parent} is newer than this upload, so the receipt cannot name its result until the grid's operator has run \
             `assay cluster activate`. The upload stays open"
        )));
    }
    let included: BTreeSet<_> =
        submitter.ledger.included_in_upload(id).flat_map(|it| it.parts.iter()).collect();
    let uploaded = submission.parts.iter().filter(|part| !included.contains(part));
    let pieces: Vec<_> = uploaded.chain(&submission.pipeline.program.attachments).copied().collect();
    stored::confirm_datasets(shared, &submitter.ledger, id).await?;
    stored::confirm(shared, id, &pieces).await?;
    match submitter.order(shared, Action::Submit(Box::new(submission))).await {
        Err(problem) if problem.cause == Cause::NotFound => return Err(no_upload(id)),
        outcome => outcome?,
    };
    // Two clients may race under one key with different files. Only the one whose files won is acknowledged.
    let local = shared.replica.peek(|ledger| ledger.job(id).map(|job| job.input.hash));
    let winner = match local {
        Some(input) => Some(input),
        None => auth::read(shared).await?.job(id).map(|job| job.input.hash),
    };
    if winner == Some(input) { Ok(Json(Acknowledged { id })) } else { Err(refused(Refusal::KeyReused)) }
}

pub(super) fn no_upload(id: JobId) -> Problem {
    Cause::NotFound.because(format!("upload {id} is no longer open; submit the files again"))
}

fn invalid(why: impl ToString) -> Problem {
    refused(Refusal::InvalidJob(why.to_string()))
}

/// Returns the input parts, each known to be in the store.
fn check_submission(
    request: &Submission,
    roster: &Roster,
    catalog: &dyn Catalog,
) -> Result<PieceTable, Problem> {
    let Submission { id, pipeline, parts, attachments, inputs, program_files, name, .. } = request;
    check_job_name(name.as_deref())?;
    check_pipeline(pipeline, catalog)?;
    Submission::check_file_names(
        inputs.iter().map(|file| &file.name).chain(program_files.iter().map(|file| &file.name)),
    )?;
    if saved(*id, attachments, roster)? != pipeline.program.attachments {
        return Err(invalid("not every module of its program was uploaded"));
    }
    saved(*id, parts, roster).map(PieceTable)
}

pub(super) fn check_job_name(name: Option<&str>) -> Result<(), Problem> {
    if name.and_then(JobId::parse_whole).is_some() {
        return Err(Cause::Invalid
            .because("a name of 16 hexadecimal digits would be taken for a job's id; add a word"));
    }
    name.map_or(Ok(()), |name| check_name("a job's name", name, Submission::NAME_BYTES_MAX))
}

/// Like [`saved`], on a thread that may block.
pub(super) async fn checked(
    shared: &Arc<Shared>,
    job: JobId,
    acks: &[Signed<StorageAck>],
) -> Result<Vec<PieceRef>, Problem> {
    let (shared, acks) = (shared.clone(), acks.to_vec());
    let checking = tokio::task::spawn_blocking(move || saved(job, &acks, &shared.config.roster));
    checking.await.map_err(|error| Cause::Unavailable.because(error))?
}

fn saved(job: JobId, acks: &[Signed<StorageAck>], roster: &Roster) -> Result<Vec<PieceRef>, Problem> {
    let piece = |ack: &Signed<StorageAck>| {
        let part = ack.body.piece.hash;
        if ack.verify(ack.signer).is_err() || ack.body.job != job {
            return Err(invalid(format!("no notary has signed for its part {part}")));
        }
        // A host that has left may have been broken into, or have taken the last copy with it.
        let outdated = || Cause::Outdated.because(format!("no present notary has signed for part {part}"));
        roster.is_notary(ack.signer).then_some(ack.body.piece).ok_or_else(outdated)
    };
    acks.iter().map(piece).collect()
}

pub(super) fn check_pipeline(pipeline: &Pipeline, catalog: &dyn Catalog) -> Result<(), Problem> {
    pipeline.validate().map_err(invalid)?;
    if let Some(stage) = pipeline.stages.iter().find(|stage| stage.proof_method == ProofMethod::FullAudit(0))
    {
        return Err(invalid(format!("nothing would prove stage \"{}\"", stage.name)));
    }
    let (risk, accepted) = (pipeline.collusion_risk(), pipeline.risk.accepted);
    if risk >= accepted {
        return Err(invalid(format!(
            "its audits leave a risk of {risk:.1e}, but it accepts only {accepted:.1e}"
        )));
    }
    // A receipt takes a risk of 0 to mean that no proof rests on a worker.
    if !risk.is_normal() && !pipeline.proof_terms().audits.is_empty() {
        return Err(invalid("its risk is too small to be stated; raise --risk or --hostile-share"));
    }
    // A coordinator holds no job data. A notary validates each module, before it signs for it.
    catalog.validate(pipeline, &[]).map_err(invalid)
}
