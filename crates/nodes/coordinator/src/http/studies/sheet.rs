//! The two requests of a sheet. Each row that would undo a later command, or repeat another sample's reads, is left out and reported.
//!
//! Rows are judged here by the ledger that this request has read. The order is refused if any other has changed the study since, and
//! the client then asks again. So they are judged by the study as it is when they take effect.

use std::collections::BTreeMap;

use assay_api::{
    Cause, NewSample, Problem, SampleJobFiles, SampleRow, Sheet, SheetOutcome, SheetRow, StudyId,
};
use assay_ledger::{
    AskedRow, CurrentRows, Ledger, Refusal, RowJob, RowRead, RowVerdict, SettledRow, Study, StudyAction,
};
use assay_program::{FileContents, InputSummary, SeenFiles};
use axum::{
    Json,
    extract::{Path, State},
};

use super::{check_job, check_sample, checked_params, no_study, order, to_change};
use crate::{
    http::{
        Api, JsonReply,
        auth::{self, Submitter},
        invalid,
        lists::in_turn,
        refused,
    },
    shared::Shared,
};

const OVERTAKEN: &str = "another command has changed or removed it meanwhile, or is about to. If this sheet still holds, submit it again";
const JOB_GONE: &str =
    "its job was cancelled or has failed meanwhile, or has lost its result or its kept reads";
/// What a sample's first record and its row take of the ledger besides their texts, and what each of its files does.
const SAMPLE_BYTES: usize = 320;
const FILE_BYTES: usize = 160;

/// The reasons, by the samples' names.
type Refused = BTreeMap<String, String>;

/// Record the files that a sheet is about to upload for a study of your own. With no rows, it only checks the parameters.
#[utoipa::path(post, path = "/v1/studies/{id}/ask", tag = "studies", params(("id" = String, Path)),
    responses((status = OK, body = SheetOutcome)))]
pub async fn ask(
    State(shared): Api,
    submitter: Submitter,
    Path(text): Path<String>,
    Json(sheet): Json<Sheet>,
) -> JsonReply<SheetOutcome> {
    let (id, _) = checked(&submitter, &text, &sheet)?;
    let ledger = submitter.ledger.clone();
    let (rows, overtaken) = in_turn(move || rows_to_ask(&ledger, id, sheet.rows)).await?;
    carry_out(&shared, &submitter, id, (!rows.is_empty()).then_some(StudyAction::Ask(id, rows)), overtaken)
        .await
}

/// Give a sheet's samples their jobs and fields. That makes one new version.
#[utoipa::path(post, path = "/v1/studies/{id}/settle", tag = "studies", params(("id" = String, Path)),
    responses((status = OK, body = SheetOutcome)))]
pub async fn settle(
    State(shared): Api,
    submitter: Submitter,
    Path(text): Path<String>,
    Json(sheet): Json<Sheet>,
) -> JsonReply<SheetOutcome> {
    let (id, params) = checked(&submitter, &text, &sheet)?;
    let (ledger, judged_params) = (submitter.ledger.clone(), params.clone());
    let (rows, refusals) = in_turn(move || rows_to_settle(&ledger, id, &judged_params, sheet)).await?;
    let action = (!rows.is_empty()).then_some(StudyAction::Settle(id, params, rows));
    carry_out(&shared, &submitter, id, action, refusals).await
}

/// The study, and its parameters.
fn checked(submitter: &Submitter, text: &str, sheet: &Sheet) -> Result<(StudyId, String), Problem> {
    if submitter.ledger.format() < 9 {
        return Err(
            Cause::Conflict.because("this grid takes such a sheet only after `assay cluster activate`")
        );
    }
    let (study, params) = (to_change(submitter, text)?, checked_params(&sheet.params)?);
    study.check_params(&params).map_err(|why| refused(Refusal::Study(why)))?;
    let mut names = std::collections::BTreeSet::new();
    for row in &sheet.rows {
        check_sample(&row.name, &row.fields)?;
        if !names.insert(&row.name) {
            return Err(invalid(format!("sample {} is listed twice", row.name)));
        }
        if row.unsent.iter().any(|file| file.name.contains(char::is_control)) {
            return Err(invalid(format!("sample {}: its files' names must be printable", row.name)));
        }
    }
    Ok((study.id, params))
}

async fn carry_out(
    shared: &Shared,
    submitter: &Submitter,
    id: StudyId,
    action: Option<StudyAction>,
    refused: Refused,
) -> JsonReply<SheetOutcome> {
    if let Some(action) = action {
        order(shared, submitter, action).await?;
    }
    let ledger = auth::read(shared).await?;
    let study = ledger.study(id).ok_or_else(|| no_study(&id.to_string()))?;
    Ok(Json(SheetOutcome { study: super::lost::summary(shared, &ledger, study, study.version), refused }))
}

fn read_of(row: &SheetRow) -> RowRead {
    RowRead { name: row.name.clone(), revision: row.revision, job: row.earlier_job, wish: row.wish }
}

fn rows_to_ask(
    ledger: &Ledger,
    id: StudyId,
    rows: Vec<SheetRow>,
) -> Result<(Vec<AskedRow>, Refused), Problem> {
    let study = ledger.study(id).expect("it was found in this ledger");
    let now = ledger.current_rows(study);
    let (rows, overtaken): (Vec<_>, Vec<_>) =
        rows.into_iter().partition(|row| now.is_unchanged(&read_of(row)));
    let is_change = |row: &&SheetRow| {
        !row.unsent.is_empty() || now.record(&row.name).is_none_or(|it| *it.fields != row.fields)
    };
    let bytes = |row: &SheetRow| {
        let fields = row.fields.iter().map(|(column, field)| column.len() + field.len() + 16);
        let files = row.unsent.iter().map(|file| FILE_BYTES + file.name.len());
        (SAMPLE_BYTES + 2 * row.name.len() + fields.chain(files).sum::<usize>()) as u64
    };
    ledger
        .check_study_room(study, rows.iter().filter(is_change).map(bytes).sum())
        .map_err(|why| refused(why.into()))?;
    let asked = |row: SheetRow| AskedRow { read: read_of(&row), unsent: row.unsent, replaces: row.replaces };
    Ok((
        rows.into_iter().map(asked).collect(),
        overtaken.into_iter().map(|row| (row.name, OVERTAKEN.into())).collect(),
    ))
}

fn rows_to_settle(
    ledger: &Ledger,
    id: StudyId,
    params: &str,
    sheet: Sheet,
) -> Result<(Vec<SettledRow>, Refused), Problem> {
    let study = ledger.study(id).expect("it was found in this ledger");
    let now = ledger.current_rows(study);
    let (mut rows, mut refusals) = (Vec::new(), Refused::new());
    let mut refuse = |row: &mut SettledRow, why: String| {
        refusals.insert(row.read.name.clone(), why.clone());
        row.outcome = Err(why[..why.floor_char_boundary(NewSample::PROBLEM_BYTES_MAX)].into());
    };
    for row in sheet.rows {
        let mut row = settled(row)?;
        match (now.verdict(&row), &mut row.outcome) {
            (RowVerdict::Overtaken, Ok(_)) => refuse(&mut row, OVERTAKEN.into()),
            (RowVerdict::JobGone, _) => refuse(&mut row, JOB_GONE.into()),
            (_, Ok(new)) => {
                check_job(ledger, params, &row.read.name, new.job)?;
                if let Err(why) = fill_in_contents(ledger, new) {
                    refuse(&mut row, why);
                }
            }
            (_, Err(_)) => {}
        }
        rows.push(row);
    }
    // A row that is refused leaves its sample's earlier reads in the study, which another row may repeat.
    while !sheet.allow_repeats
        && let found = repeats(ledger, study, &now, &rows)
        && !found.is_empty()
    {
        found.into_iter().for_each(|(at, why)| refuse(&mut rows[at], why));
    }
    rows.retain(|row| now.verdict(row) != RowVerdict::Overtaken);
    Ok((rows, refusals))
}

fn settled(row: SheetRow) -> Result<SettledRow, Problem> {
    let read = read_of(&row);
    let outcome = match (row.job, row.problem) {
        (Some(job), None) => Ok(RowJob { job, files: row.files, settles: row.settles, is_kept: row.is_kept }),
        (None, Some(problem)) => Err(super::problem_to_store(&problem)?),
        _ => return Err(invalid(format!("sample {}: give either a job or a problem", row.name))),
    };
    let fields = row.fields.into_iter().filter(|(_, field)| !field.is_empty()).collect();
    Ok(SettledRow { read, fields, outcome })
}

/// A job becomes a sample's only if it has read the files that were asked for. One may have changed since the sheet looked at it.
fn fill_in_contents(ledger: &Ledger, new: &mut RowJob) -> Result<(), String> {
    let read = &ledger.job(new.job).expect("it has been checked").inputs;
    if read.len() != new.files.len() {
        return Err(format!("job {} has read {} files, and not {}", new.job, read.len(), new.files.len()));
    }
    for (file, read) in new.files.iter_mut().zip(read.iter()) {
        let contents = FileContents::of(read);
        if file.contents.contradicts(&contents) {
            return Err(format!("{} has changed while the sheet was being submitted", read.shown().name));
        }
        file.contents = FileContents { sha256: contents.sha256.or(file.contents.sha256), ..contents };
    }
    Ok(())
}

/// The places of the rows that bring reads which another sample would have too, each with the reason. What a sample has already was
/// judged when it came.
fn repeats(
    ledger: &Ledger,
    study: &Study,
    now: &CurrentRows,
    rows: &[SettledRow],
) -> BTreeMap<usize, String> {
    let files_of = |job: Option<_>| job.and_then(|job| ledger.files_read_by(job)).unwrap_or_default();
    let mut staying: BTreeMap<&str, Vec<&InputSummary>> =
        study.samples_in(study.version).map(|(name, record)| (name, files_of(record.job))).collect();
    let mut coming = Vec::new();
    for (at, row) in rows.iter().enumerate() {
        let (name, Ok(new)) = (row.read.name.as_str(), &row.outcome) else { continue };
        if now.record(name).and_then(|it| it.job) != Some(new.job) {
            let earlier = staying.remove(name).unwrap_or_default();
            let stays = |file: &&InputSummary| {
                // Each job may have kept more or less of a file's sample.
                let unsampled = |it: &InputSummary| InputSummary { samples: Vec::new(), ..it.clone() };
                earlier.iter().any(|it| {
                    it.name == file.name && unsampled(it) == unsampled(file)
                        || it.sha256.is_some() && it.sha256 == file.sha256
                })
            };
            let (old, added): (Vec<_>, Vec<_>) = files_of(Some(new.job)).into_iter().partition(stays);
            staying.insert(name, old);
            coming.push((at, name, added));
        }
    }
    let names = Vec::from_iter(staying.keys().copied());
    let group = |name| names.binary_search(&name).expect("each sample has been listed");
    let (mut seen, mut found) = (SeenFiles::default(), BTreeMap::new());
    for (&name, files) in staying.iter().filter(|_| !coming.is_empty()) {
        files.iter().for_each(|&file| _ = seen.add(group(name), file));
    }
    for (at, name, added) in coming {
        if let Some((file, repeat)) = added.into_iter().find_map(|it| Some((it, seen.add(group(name), it)?)))
        {
            let why = format!(
                "{}. To move a file to another sample, list all files of both, and give --replace. If it should count each time, give \
                 --allow-repeats",
                repeat.evidence.describe(
                    &file.shown().name,
                    &format!("sample {}'s {}", names[repeat.group], repeat.file.shown().name)
                )
            );
            found.insert(at, why);
        }
    }
    found
}

/// What a sheet needs to know of each sample of the newest version, and of each that has been removed or only asked for.
pub(super) fn rows(ledger: &Ledger, study: &Study) -> BTreeMap<String, SampleRow> {
    let now = ledger.current_rows(study);
    let job_files = |(id, files)| {
        let job = ledger.job(id);
        SampleJobFiles {
            job: id,
            params: job.map(|job| job.pipeline.program.params.clone()),
            dataset: ledger.kept_reads_of(id),
            files,
        }
    };
    let row = |name: &str| {
        let row = now.row(name).cloned().unwrap_or_default();
        let jobs = now.files(name).into_iter().map(job_files).collect();
        (
            name.to_owned(),
            SampleRow { revision: row.revision, unsent: row.unsent, is_replacing: row.is_replacing, jobs },
        )
    };
    let unnamed =
        study.samples_in(study.version).map(|(name, _)| name).filter(|name| now.row(name).is_none());
    now.rows().map(|(name, _)| name).chain(unnamed).map(row).collect()
}
