//! An upload from several machines: each source reports its saved parts, and anybody with the token then closes it.

use std::collections::BTreeMap;

use assay_api::{
    Acknowledged, AnnouncedSource, Cause, Closing, FileList, Problem, SourceParts, UploadSources,
    UploadedSource,
};
use assay_commitment::PieceRef;
use assay_dataflow::JobId;
use assay_ledger::{Action, FILES_MAX, FinishedSource, Refusal};
use assay_program::{Evidence, InputSummary, Repeat, SeenFiles, shown_name};
use assay_protocol::Access;
use axum::{
    Json,
    extract::{Path, State},
    http::HeaderMap,
};

use super::{
    Api, JsonReply, admission,
    auth::{self, Submitter},
    contents, doubted_inputs,
    intake::{
        acknowledge, check_client, check_job_name, check_pipeline, checked, early_work, no_upload,
        note_in_use, to_record,
    },
    refused, stored,
};
use crate::shared::{Shared, unix_time};

/// See which sources of an upload have finished, and get a capability to send it more parts.
#[utoipa::path(get, path = "/v1/uploads/{id}/sources", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK, body = UploadSources)))]
pub async fn list(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
    headers: HeaderMap,
) -> JsonReply<UploadSources> {
    submitter.may_change(id)?;
    if submitter.ledger.job(id).is_some() {
        note_closed_again(&shared, &submitter, id).await?;
        let why = format!("upload {id} is closed, and takes no more input; see `assay job status {id}`");
        return Err(Cause::NotFound.because(why));
    }
    let upload = submitter.ledger.upload(id).ok_or_else(|| no_upload(id))?;
    check_client(&headers, &upload.draft)?;
    // A `job add` begins here, and must overtake a deletion that is still on its way.
    note_in_use(&shared, &submitter, id).await?;
    let parts_of = |source: &Option<_>| source.as_deref().map(|source: &FinishedSource| source.parts.clone());
    let (draft, sources) = (upload.draft.as_ref().clone(), upload.sources.iter().map(parts_of));
    let sources = sources.map(|parts| parts.map(|parts| SourceParts { parts })).collect();
    let admission = admission(&shared, id, Access::Upload, submitter.holder(&upload.owner))?;
    Ok(Json(UploadSources {
        read_as_today: !submitter.ledger.may_have_older_reader(id),
        upload: assay_api::Upload {
            id,
            draft,
            submitted_input: None,
            early: early_work(&submitter.ledger, id),
            input_bytes: submitter.ledger.upload_terms(id).map_or(0, |terms| terms.input_bytes),
            checks_contents: submitter.ledger.format() >= 8,
            admission,
        },
        sources,
    }))
}

/// Say how many files a source is about to upload. It is refused if the job would have too many, with those of the others.
#[utoipa::path(post, path = "/v1/uploads/{id}/announce", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn announce(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
    Json(AnnouncedSource { index, list, trusted_pipe }): Json<AnnouncedSource>,
) -> JsonReply<()> {
    submitter.may_change(id)?;
    let announce = |list| Action::AnnounceSource { upload: id, index, list };
    // It is logged first, so that of two sources that begin at once, at least one sees the other.
    submitter.order(&shared, announce((list.files, list.name_bytes))).await?;
    let add = |all: FileList, (_, (files, name_bytes))| FileList {
        files: all.files.saturating_add(files),
        name_bytes: all.name_bytes.saturating_add(name_bytes),
    };
    let all = auth::read(&shared).await?.source_lists(id).fold(FileList::default(), add);
    let too_many = || {
        Cause::Invalid.because(format!("the job's sources have over {FILES_MAX} files; join some of them"))
    };
    let checked = if all.files > FILES_MAX as u64 {
        Err(too_many())
    } else {
        assay_api::Submission::check_file_list(all)
    };
    if checked.is_err() {
        submitter.order(&shared, announce((0, 0))).await?;
    } else if trusted_pipe {
        doubted_inputs::trust_pipe(&shared, &submitter, id).await?;
    }
    checked.map(Json)
}

/// Record that one source has uploaded all of its files.
#[utoipa::path(post, path = "/v1/uploads/{id}/sources", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn finish(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
    Json(UploadedSource { index, parts: acks, content_sum, inputs, allow_repeats }): Json<UploadedSource>,
) -> JsonReply<()> {
    submitter.may_change(id)?;
    let upload = submitter.ledger.upload(id).ok_or_else(|| no_upload(id))?;
    let others = (0..).zip(&upload.sources).filter(|&(at, _)| at != index).flat_map(|(_, source)| source);
    assay_api::Submission::check_file_names(
        others.flat_map(|source| &source.inputs).chain(&inputs).map(|file| &file.name),
    )?;
    let parts = checked(&shared, id, &acks).await?;
    contents::check_sum(&acks, content_sum)?;
    contents::note_sizes(&shared, &submitter, id, &acks).await?;
    let source = Box::new(FinishedSource { parts, inputs: to_record(&submitter.ledger, id, &inputs) });
    // The reads of a source that has finished cannot be changed, so this is the time to tell its user.
    if !allow_repeats && matches!(upload.sources.get(index as usize), Some(None)) {
        let mut seen = SeenSources::default();
        seen.compare(index, &source, SeenFiles::add)?;
        finished(upload).try_for_each(|(at, other)| seen.compare(at, other, SeenFiles::find))?;
    }
    // The ledger knows a finished source by its parts, and files with no k-mer have none.
    if let Some(Some(earlier)) = upload.sources.get(index as usize)
        && source.parts.is_empty()
        && !may_be_same_files(&earlier.inputs, &source.inputs)
    {
        return Err(refused(Refusal::SourceDiffers(index)));
    }
    stored::confirm(&shared, id, &source.parts).await?;
    submitter.order(&shared, Action::FinishSource { upload: id, index, source }).await?;
    Ok(Json(()))
}

/// Neither folders nor order count. Files are known by their fingerprints, or else their checksums, or else their names.
fn may_be_same_files<'a>(one: &'a [InputSummary], other: &'a [InputSummary]) -> bool {
    if !one.iter().chain(other).any(InputSummary::lacks_fingerprints) {
        let [one, other] = [one, other].map(|files| {
            let mut all = Vec::from_iter(files.iter().flat_map(|file| &file.fingerprints));
            all.sort();
            all
        });
        return one == other;
    }
    let has_checksums = one.iter().chain(other).all(|file| file.sha256.is_some());
    let [one, other] = [one, other].map(|files| {
        let contents = |file: &'a InputSummary| {
            let name = file.name.rsplit(['/', '\\']).next().filter(|_| !has_checksums);
            (file.bytes, file.records, file.sha256.filter(|_| has_checksums), name)
        };
        let mut all = Vec::from_iter(files.iter().map(contents));
        all.sort();
        all
    });
    one == other
}

/// Turn an upload whose sources have all finished into a job. The reply is the acknowledgement.
#[utoipa::path(post, path = "/v1/uploads/{id}/close", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK, body = Acknowledged)))]
pub async fn close(
    State(shared): Api,
    submitter: Submitter,
    Path(id): Path<JobId>,
    Json(Closing { mut pipeline, parts: acks, name, allow_repeats, assume_sound }): Json<Closing>,
) -> JsonReply<Acknowledged> {
    submitter.may_change(id)?;
    if submitter.ledger.job(id).is_some() {
        note_closed_again(&shared, &submitter, id).await?;
        return Ok(Json(Acknowledged { id }));
    }
    let upload = submitter.ledger.upload(id).filter(|upload| !upload.sources.is_empty());
    let upload = upload.ok_or_else(|| no_upload(id))?;
    if !upload.unfinished_sources().is_empty() {
        return Err(refused(Refusal::SourcesUnfinished(upload.unfinished_sources())));
    }
    check_job_name(name.as_deref())?;
    check_pipeline(&pipeline, shared.catalog.as_ref())?;
    let parts = checked(&shared, id, &acks).await?;
    contents::note_sizes(&shared, &submitter, id, &acks).await?;
    // Two sources that finish at the same moment do not see each other.
    if !allow_repeats {
        let upload = upload.clone();
        let judging = tokio::task::spawn_blocking(move || {
            let mut seen = SeenSources::default();
            finished(&upload).try_for_each(|(index, source)| seen.compare(index, source, SeenFiles::add))
        });
        judging.await.map_err(|error| Cause::Unavailable.because(error))??;
    }
    doubted_inputs::check_sources(&shared, &submitter, id, assume_sound).await?;
    let inputs = finished(upload).flat_map(|(_, source)| &source.inputs).map(InputSummary::shown).collect();
    let (audits, program_files) = (shared.config.apply_assurance(&mut pipeline), Vec::new());
    let at = unix_time();
    acknowledge(
        &shared,
        &submitter,
        assay_ledger::Submission { job: id, pipeline, parts, inputs, program_files, audits, at, name },
    )
    .await
}

/// A repeated `job close` acknowledges the job again, so it must overtake a cancellation or deletion that is still on its way. The
/// ledger finds no upload to keep, but it notes the order.
async fn note_closed_again(shared: &Shared, submitter: &Submitter, id: JobId) -> Result<(), Problem> {
    if submitter.ledger.job(id).is_some_and(|job| job.is_deleted || job.phase == assay_ledger::Phase::Failed)
    {
        return Ok(());
    }
    match submitter.order(shared, Action::KeepUpload(id)).await {
        Err(problem) if problem.cause != Cause::NotFound => Err(problem),
        _noted => Ok(()),
    }
}

fn finished(upload: &assay_ledger::Upload) -> impl Iterator<Item = (u32, &FinishedSource)> {
    (0..).zip(&upload.sources).filter_map(|(index, source)| Some((index, source.as_deref()?)))
}

/// Finds reads that two sources both have.
#[derive(Default)]
struct SeenSources<'a> {
    files: SeenFiles<&'a InputSummary>,
    /// Each source's number, and whether it lacks fingerprints. Only then do equal parts count, since they have no names of reads.
    by_parts: BTreeMap<&'a [PieceRef], (u32, bool)>,
}

impl<'a> SeenSources<'a> {
    /// Fails if an earlier source has reads of this one. `judge` says whether later ones are compared with its files.
    fn compare(
        &mut self,
        index: u32,
        source: &'a FinishedSource,
        judge: impl Fn(
            &mut SeenFiles<&'a InputSummary>,
            usize,
            &'a InputSummary,
        ) -> Option<Repeat<&'a InputSummary>>,
    ) -> Result<(), Problem> {
        let refusal = |why: String| {
            let advice = "If it should count each time, give --allow-repeats to `job add` and to `job close`";
            Err(Cause::Conflict.because(format!("{why}. {advice}")))
        };
        for file in &source.inputs {
            if let Some(Repeat { group, file: other, evidence }) =
                judge(&mut self.files, index as usize, file)
            {
                let named =
                    |file: &InputSummary, source| format!("{} of source {source}", shown_name(&file.name));
                return refusal(evidence.describe(&named(other, group), &named(file, index as usize)));
            }
        }
        let lacks_fingerprints = source.inputs.iter().any(InputSummary::lacks_fingerprints);
        let &mut (twin, twin_lacks_them) =
            self.by_parts.entry(&source.parts).or_insert((index, lacks_fingerprints));
        if twin != index && (lacks_fingerprints || twin_lacks_them) && !source.parts.is_empty() {
            return refusal(
                Evidence::SameRecords.describe(&format!("source {twin}"), &format!("source {index}")),
            );
        }
        Ok(())
    }
}
