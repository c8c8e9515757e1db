//! Finding the job that somebody means: by its id, the beginning of its id, or its name.
//!
//! A text that could mean two jobs is refused. So is one that may well fit its only job by accident.

use std::collections::BTreeSet;

use assay_api::{Cause, Problem};
use assay_dataflow::JobId;
use assay_ledger::{Ending, Job, Ledger};

/// Fewer digits are more likely a slip, or a name that no job has.
const DIGITS_MIN: usize = 4;
/// For what cannot be undone. A slip of this length fits one of 10,000 jobs once in 400,000 times.
const DIGITS_TO_CHANGE_MIN: usize = 8;

/// The job to show or fetch. It may be anybody's.
pub fn find<'a>(ledger: &'a Ledger, text: &str) -> Result<&'a Job, Problem> {
    if let Some(id) = JobId::parse_whole(text) {
        return ledger.job(id).ok_or_else(|| no_job(text));
    }
    let mut fitting: Vec<_> = named(ledger, text, |_| false).collect();
    // A sheet that failed, or was interrupted, may have left a job with its sample's name, which has no result to be meant for.
    if let Some(&sample) = fitting.iter().find(|job| ledger.sample_of(job.id).is_some()) {
        fitting.retain(|job| {
            !matches!(job.ending, Some(Ending::Failed { .. }))
                || ledger.owner(job.id) != ledger.owner(sample.id)
                || ledger.sample_of(job.id).is_some()
        });
    }
    fitting.extend(beginning_with(ledger, text));
    if fitting.is_empty() && ledger.studies().any(|study| study.name == text) {
        return Err(Cause::NotFound.because(format!(
            "{text} is a study, and no job; see `assay study status {}`",
            assay_program::shell_word(text)
        )));
    }
    only(&fitting, text, DIGITS_MIN)
}

/// The job to cancel, delete, publish or unpublish. A name means only a job of the caller's own, even to an operator. It still fits a
/// sample's earlier version that it has published, whose page may be what is meant.
pub fn find_to_change<'a>(ledger: &'a Ledger, caller: &str, text: &str) -> Result<&'a Job, Problem> {
    if JobId::parse_whole(text).is_some() {
        return find(ledger, text);
    }
    let (own, others): (Vec<_>, Vec<_>) = named(ledger, text, |job| job.publication.is_some())
        .partition(|job| ledger.owner(job.id) == Some(caller));
    if own.is_empty() && !others.is_empty() {
        return Err(Cause::Forbidden.because(format!(
            "you have no job named \"{text}\", and another submitter's must be given by its id; see `assay job list`"
        )));
    }
    let may_be_prefix = own.is_empty() || text.len() >= DIGITS_TO_CHANGE_MIN;
    let fitting: Vec<_> = beginning_with(ledger, text).filter(|_| may_be_prefix).chain(own).collect();
    only(&fitting, text, DIGITS_TO_CHANGE_MIN)
}

/// Only its owner can use a deleted job's name again. Otherwise a script that fetches by name would get somebody else's
/// result from the day on which its own expires. A sample's name means its newest version, and any other that `still_fits`.
fn named<'a>(ledger: &'a Ledger, text: &str, still_fits: fn(&Job) -> bool) -> impl Iterator<Item = &'a Job> {
    let fits = move |job: &&Job| {
        job.name.as_deref() == Some(text) && (!ledger.is_superseded(job.id) || still_fits(job))
    };
    let all = move || ledger.jobs().filter(fits);
    let in_use_by: BTreeSet<_> =
        all().filter(|job| !job.is_deleted).map(|job| ledger.owner(job.id)).collect();
    all().filter(move |job| !(job.is_deleted && in_use_by.contains(&ledger.owner(job.id))))
}

/// Leaves out a job that has this text as its name too, so that none is counted twice.
fn beginning_with<'a>(ledger: &'a Ledger, text: &str) -> impl Iterator<Item = &'a Job> {
    let prefix = text.to_ascii_lowercase();
    ledger
        .jobs()
        .filter(move |job| job.id.to_string().starts_with(&prefix) && job.name.as_deref() != Some(text))
}

fn only<'a>(fitting: &[&'a Job], text: &str, digits_min: usize) -> Result<&'a Job, Problem> {
    match fitting {
        [] => Err(no_job(text)),
        [job] if job.name.as_deref() == Some(text) || text.len() >= digits_min => Ok(job),
        [_] => Err(Cause::NotFound.because(format!(
            "there is no job named \"{text}\", and of an id this takes at least {digits_min} digits; see `assay job list`"
        ))),
        [one, other, ..] => Err(Cause::Invalid.because(format!(
            "\"{text}\" fits {} jobs, such as {} and {}; give an id from `assay job list`",
            fitting.len(),
            one.id,
            other.id
        ))),
    }
}

fn no_job(text: &str) -> Problem {
    Cause::NotFound.because(format!("there is no job {text}; `assay job list` shows those there are"))
}

#[cfg(test)]
mod tests {
    use assay_commitment::Hash;
    use assay_dataflow::{Edge, Extra, Pipeline, ProgramRef, ProofMethod, Stage};
    use assay_ledger::{AuditPolicy, Command, Submission, Upload};

    use super::*;

    fn open(ledger: &mut Ledger, job: JobId) -> Pipeline {
        let stage = Stage {
            name: "stage".into(),
            tasks: 1,
            edge: Edge::FanIn,
            extras: vec![Extra::File("file".into())],
            output_bytes_max: 1,
            budget: None,
            proof_method: ProofMethod::NotaryRun,
        };
        let (params, attachments, seals) = Default::default();
        let program = ProgramRef { name: "test".into(), version: 1, params, attachments, seals };
        let pipeline = Pipeline {
            program,
            parts: 0,
            input_ends: Vec::new(),
            stages: vec![stage],
            risk: Default::default(),
        };
        let upload = Upload {
            job,
            owner: "ada".into(),
            key: job.to_string(),
            fingerprint: Hash([0; 32]),
            draft: pipeline.clone().into(),
            opened: 0,
            expected_bytes: 0,
            sources: Vec::new(),
        };
        ledger.apply(Command::Open(upload.into()), &mut Vec::new());
        pipeline
    }

    fn submit(ledger: &mut Ledger, job: JobId, name: Option<String>) {
        let bare = Submission::bare(job, open(ledger, job), Vec::new(), AuditPolicy::Weighted);
        ledger.apply(Command::Submit(Submission { name, ..bare }.into()), &mut Vec::new());
    }

    /// Such a name is refused now, but a ledger of release 0.3.0 may have one.
    #[test]
    fn a_job_that_is_named_as_anothers_id_never_answers_for_it() {
        let (mut ledger, [impostor, upload, given_up, job]) =
            (Ledger::at_start_of_log(), [10, 1, 2, 3].map(JobId));
        open(&mut ledger, upload);
        open(&mut ledger, given_up);
        submit(&mut ledger, job, None);
        for (named, meant) in (impostor.0..).map(JobId).zip([upload, given_up, job]) {
            submit(&mut ledger, named, Some(meant.to_string()));
            assert_eq!(ledger.job(named).unwrap().name, Some(meant.to_string()));
        }
        ledger.apply(ledger.overdue_migration().unwrap(), &mut Vec::new());
        ledger.apply(Command::Abandon(given_up), &mut Vec::new());
        for (meant, expected) in
            [(upload, Err(Cause::NotFound)), (given_up, Err(Cause::NotFound)), (job, Ok(job))]
        {
            let text = meant.to_string();
            for found in [
                find(&ledger, &text),
                find_to_change(&ledger, "ada", &text),
                find_to_change(&ledger, "bob", &text),
            ] {
                assert_eq!(found.map(|job| job.id).map_err(|problem| problem.cause), expected);
            }
        }
    }
}
