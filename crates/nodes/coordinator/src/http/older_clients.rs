//! Clients of release 0.5.0 and earlier, which read some files otherwise than later ones do, and those of 0.6.0 and 0.7.0, which believe them.

use assay_api::{Cause, Problem, notary::RESULT_SCHEME};
use assay_dataflow::JobId;
use assay_ledger::{Action, Job, Ledger};
use axum::http::{HeaderMap, header::USER_AGENT};

use super::auth::Submitter;
use crate::shared::Shared;

/// Releases before 0.5.0 did not say who they were.
fn is_older(headers: &HeaderMap) -> bool {
    headers.get(USER_AGENT).is_none() || is_0_5(headers)
}

fn is_0_5(headers: &HeaderMap) -> bool {
    is_called(headers, "assay/0.5.")
}

fn is_0_6(headers: &HeaderMap) -> bool {
    is_called(headers, "assay/0.6.")
}

fn is_called(headers: &HeaderMap, prefix: &str) -> bool {
    headers.get(USER_AGENT).is_some_and(|name| name.as_bytes().starts_with(prefix.as_bytes()))
}

/// Whether the client would take `job` for its own if it has the same files, though those may have been misread. Before format 6
/// every job is doubted, even the one that this client has just made.
pub(super) fn would_believe(ledger: &Ledger, job: JobId, headers: &HeaderMap) -> bool {
    (is_0_6(headers) || is_called(headers, "assay/0.7."))
        && ledger.format() >= 6
        && ledger.may_have_older_reader(job)
}

/// Such a client is not told the job's files, so it cannot tell whether a request in conflict with it is the same. It would give a
/// sheet's sample a second job, unless the refusal has another cause.
pub(super) fn check_conflict(submitter: &Submitter, key: &str, headers: &HeaderMap) -> Result<(), Problem> {
    let ledger = &submitter.ledger;
    match ledger.id_of_key(&submitter.name, key).and_then(|id| ledger.job(id)) {
        Some(job) if would_believe(ledger, job.id, headers) => Err(Cause::Invalid.because(upgrade(job.id))),
        _ => Ok(()),
    }
}

fn upgrade(job: JobId) -> String {
    format!(
        "this key already made job {job}, whose files an earlier release may have misread. Upgrade assay, which then finds that out, \
         or choose another key"
    )
}

/// A client of 0.6.0 compares the parts of local files with those of `job`, but not those of an import. The job's first `kept_files`
/// are its datasets', which a new job would not read again either.
pub(super) fn check_repeat(
    ledger: &Ledger,
    job: &Job,
    kept_files: usize,
    headers: &HeaderMap,
) -> Result<(), Problem> {
    let is_imported = |name: &str| name.contains("://") || name.starts_with(RESULT_SCHEME);
    let own_files = job.inputs.get(kept_files..).unwrap_or_default();
    if is_0_6(headers)
        && would_believe(ledger, job.id, headers)
        && !own_files.is_empty()
        && own_files.iter().all(|file| is_imported(&file.name))
    {
        return Err(Cause::Conflict.because(upgrade(job.id)));
    }
    Ok(())
}

/// Tells the ledger of such a client, before it is given a capability to add to `upload`.
pub(super) async fn note(
    shared: &Shared,
    submitter: &Submitter,
    upload: JobId,
    headers: &HeaderMap,
) -> Result<(), Problem> {
    if is_older(headers) && submitter.ledger.format() >= 6 {
        submitter.untagged().order(shared, Action::NoteOlderReader(upload)).await?;
    }
    Ok(())
}

/// Release 0.5.0 ignores parameters that it does not know. Under this one, it would mask nearly every base of a BAM file.
pub(super) fn check_reads(params: &str, headers: &HeaderMap) -> Result<(), Problem> {
    if is_0_5(headers)
        && serde_json::from_str::<serde_json::Value>(params)
            .is_ok_and(|it| it.get("min_quality_in_phred_64").is_some())
    {
        return Err(Cause::Conflict
            .because("this job has --quality-offset 64, which your release of assay lacks; upgrade it"));
    }
    Ok(())
}
