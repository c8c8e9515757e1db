//! Kept inputs: listing and deleting them, and what a job that reads some needs to know.

use std::time::Duration;

use assay_api::{Cause, Dataset, DatasetContents, JobInput, Problem, Room};
use assay_dataflow::{DatasetName, ProgramRef};
use assay_ledger::{Action, ClosedInput, Job, KeptInput, Ledger};
use assay_program::{Catalog, InputUse};
use axum::{
    Json,
    extract::{Path, State},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};

use super::{
    Api, JsonReply,
    auth::{Reader, Submitter},
    lists::{in_turn, json_array},
};
use crate::shared::{Shared, unix_time};

/// About 300 kB of a list, if each includes a thousand others.
const DATASETS_AT_ONCE: usize = 16;

/// List the inputs that are kept.
#[utoipa::path(get, path = "/v1/datasets", tag = "datasets", responses((status = OK, body = Vec<Dataset>)))]
pub async fn list(State(shared): Api, Reader(ledger): Reader) -> impl IntoResponse {
    let kept = in_turn(move || {
        let time_left = ledger.inputs_time_left();
        Vec::from_iter(ledger.kept_inputs().map(|kept| (kept.input.name, time_left.get(&kept.job).copied())))
    });
    json_array(stream::iter(kept.await).chunks(DATASETS_AT_ONCE).then(move |batch| {
        let shared = shared.clone();
        in_turn(move || {
            let ledger = shared.replica.peek(|ledger| Ledger::clone(ledger));
            let one = |(name, left)| Some(describe(&shared, &ledger, ledger.kept_input(name).ok()?, left));
            batch.into_iter().filter_map(one).collect()
        })
    }))
}

/// Show how much of the store is kept, granted and free.
#[utoipa::path(get, path = "/v1/room", tag = "datasets", responses((status = OK, body = Room)))]
pub async fn room(Reader(ledger): Reader) -> Json<Room> {
    Json(super::report::room(&ledger))
}

/// Show a dataset of your own, with the files and parts from which a job on it is planned.
#[utoipa::path(get, path = "/v1/datasets/{id}", tag = "submitting", params(("id" = String, Path)),
    responses((status = OK, body = DatasetContents)))]
pub async fn show(State(shared): Api, submitter: Submitter, Path(id): Path<String>) -> Response {
    in_turn(move || contents(&shared, &submitter, &id).map(Json).into_response()).await
}

fn contents(shared: &Shared, submitter: &Submitter, id: &str) -> Result<DatasetContents, Problem> {
    let (ledger, kept) = (&submitter.ledger, find_own(submitter, id)?);
    let files: Vec<_> = with_included(ledger, kept).flat_map(|input| input.files.iter().cloned()).collect();
    let ids = kept.input.includes.iter().copied().chain([kept.job]);
    let unpacked = ids
        .zip(with_included(ledger, kept))
        .flat_map(|(id, input)| input.parts.iter().map(move |&part| ledger.unpacked_bytes(id, part)));
    Ok(DatasetContents {
        dataset: describe(shared, ledger, kept, ledger.inputs_time_left().remove(&kept.job)),
        packed_by: with_included(ledger, kept).map(|input| input.packed_by.clone()).collect(),
        ancestors: ledger.recorded_sources(&files).into_iter().map(super::report::ancestor).collect(),
        input_version: ledger.input_version(kept.job),
        read_as_today: !ledger.may_have_older_reader(kept.job),
        files,
        unpacked_bytes: unpacked.collect(),
        parts: with_included(ledger, kept).flat_map(|input| input.parts.iter().copied()).collect(),
    })
}

/// Delete a dataset of your own, unless a job or another dataset needs it. Results that were computed from it stay.
#[utoipa::path(delete, path = "/v1/datasets/{id}", tag = "datasets", params(("id" = String, Path)),
    responses((status = OK)))]
pub async fn delete(State(shared): Api, submitter: Submitter, Path(id): Path<String>) -> JsonReply<()> {
    Dataset::check_digits_to_delete(&id)?;
    let name = match find_own(&submitter, &id) {
        Err(problem) if problem.cause == Cause::NotFound && submitter.is_done_already() => {
            return Ok(Json(()));
        }
        found => found?.input.name,
    };
    submitter.order(&shared, Action::DeleteDataset(name)).await?;
    Ok(Json(()))
}

/// Fails if the job's input was kept, and can no longer be read.
pub(super) fn check_is_still_kept(shared: &Shared, ledger: &Ledger, job: &Job) -> Result<(), Problem> {
    let fate = if ledger.deleted_dataset(job).is_some() {
        "has been deleted or has expired"
    } else if shared.notary_alerts.has_lost_dataset(ledger, job) {
        "is lost"
    } else {
        return Ok(());
    };
    let why = format!(
        "this key has made job {}, whose dataset {fate}. To keep the input again, use another key",
        job.id
    );
    Err(Cause::Conflict.because(why))
}

/// Fails unless the caller may have `reader` read these datasets, and they were packed in a way that gives its right result.
pub(super) fn check_readable(
    submitter: &Submitter,
    (names, has_kept_samples): (&[DatasetName], bool),
    reader: &ProgramRef,
    catalog: &dyn Catalog,
) -> Result<(), Problem> {
    let (mut inputs, most) = (Vec::new(), submitter.ledger.included_max());
    for name in names {
        inputs.extend(with_included(&submitter.ledger, find_own(submitter, &name.to_string())?));
        if inputs.len() > most {
            return Err(Cause::Invalid.because(format!("a job can read {most} datasets at most")));
        }
    }
    let used = if has_kept_samples { InputUse::AloneWithItsSamples } else { InputUse::Alone };
    check_packing(inputs, used, reader, catalog)
}

/// Fails unless `reader` can read these inputs, each of which would be `used` so if it were the only one.
pub(super) fn check_packing(
    inputs: Vec<&ClosedInput>,
    used: InputUse,
    reader: &ProgramRef,
    catalog: &dyn Catalog,
) -> Result<(), Problem> {
    let used = if inputs.len() > 1 { InputUse::WithOthers } else { used };
    inputs.into_iter().try_for_each(|input| {
        let refusal =
            |why| Cause::Invalid.because(format!("this job cannot read dataset {}: {why}", input.name));
        catalog.can_read(reader, &input.packed_by, used).map_err(refusal)
    })
}

pub(super) fn describe(
    shared: &Shared,
    ledger: &Ledger,
    kept: KeptInput,
    time_left: Option<Duration>,
) -> Dataset {
    let files = || with_included(ledger, kept).map(|input| &input.files);
    let included = kept.input.includes.iter().map(|&id| ledger.input_bytes(id));
    Dataset {
        id: kept.input.name,
        bytes: included.fold(kept.bytes, u64::saturating_add),
        own_bytes: kept.bytes,
        owner: if kept.owner.is_empty() { "root" } else { kept.owner }.into(),
        job: kept.job,
        input: JobInput {
            files: files().map(|files| files.len() as u64).sum(),
            first_file: files().find_map(|files| files.first()).map(|file| file.shown().name),
        },
        includes: ledger.included(&kept.input.includes).map(|input| input.name).collect(),
        data_lost: shared.notary_alerts.has_lost_input(ledger, kept.job),
        expires_at: time_left.map(|left| unix_time().saturating_add(left.as_secs())),
    }
}

fn with_included<'a>(ledger: &'a Ledger, kept: KeptInput<'a>) -> impl Iterator<Item = &'a ClosedInput> {
    ledger.included(&kept.input.includes).chain([kept.input])
}

/// The one dataset whose name begins with `prefix`.
pub(super) fn find_own<'a>(submitter: &'a Submitter, prefix: &str) -> Result<KeptInput<'a>, Problem> {
    let is_named = |kept: &KeptInput| kept.input.name.to_string().starts_with(&prefix.to_ascii_lowercase());
    let mut fitting = submitter.ledger.kept_inputs().filter(|kept| !prefix.is_empty() && is_named(kept));
    let found = match prefix.parse::<DatasetName>() {
        Ok(whole) if whole.to_string() == prefix => (submitter.ledger.kept_input(whole).ok(), None),
        _ => (fitting.next(), fitting.next()),
    };
    match found {
        (Some(kept), None) if submitter.is_operator || kept.owner == submitter.name => Ok(kept),
        (Some(kept), None) => {
            Err(Cause::Forbidden.because(format!("dataset {} belongs to another submitter", kept.input.name)))
        }
        (Some(_), Some(_)) => {
            Err(Cause::Invalid.because(format!("several datasets begin with {prefix}; give more digits")))
        }
        (None, _) => {
            Err(Cause::NotFound.because(format!("there is no dataset {prefix:?}; see `assay dataset list`")))
        }
    }
}
