//! Studies, as text for people.

use std::collections::BTreeMap;

use assay_api::{SampleState, SampleStatus, StudyManifest, StudyStatus, StudySummary};
use indicatif::HumanCount;

use crate::{
    cli::{output::count, show::table},
    study_folder::VerifiedStudy,
};

/// How many of the samples that a study lacks are named in a warning.
const NAMED_MAX: usize = 5;

pub fn headline(study: &StudySummary) -> String {
    let StudySummary { name, version, counted, counting, lacking, .. } = study;
    if *version == 0 {
        return format!(
            "Study {name} has no samples yet. Those of a sheet are added once it has been uploaded."
        );
    }
    let states = [(counted, "counted"), (counting, "being counted"), (lacking, "lacking")];
    let states = Vec::from_iter(
        states
            .iter()
            .filter(|(n, _)| **n > 0)
            .map(|(n, state)| format!("{} {state}", HumanCount(u64::from(**n)))),
    );
    let samples = count((counted + counting + lacking).into(), "sample");
    format!("Study {name} is at version {version}, with {samples}: {}.", states.join(", "))
        .replace(": .", ".")
}

pub fn studies(studies: &[StudySummary]) -> String {
    let row = |study: &StudySummary| {
        let StudySummary { id, name, owner, version, counted, counting, lacking, .. } = study;
        let (params, public) = (params(&study.params), public_versions(study).unwrap_or_else(|| "-".into()));
        format!("{id}\t{name}\t{owner}\t{version}\t{counted}\t{counting}\t{lacking}\t{public}\t{params}")
    };
    let none = "There is no study. To make one: assay job submit --samples SHEET --name STUDY";
    table(
        "STUDY\tNAME\tOWNER\tVERSION\tCOUNTED\tCOUNTING\tLACKING\tPUBLISHED\tPARAMETERS",
        studies,
        none,
        row,
    )
}

pub fn status(StudyStatus { summary, samples, unsent, .. }: &StudyStatus) -> String {
    let row = |SampleStatus { name, version, state, job, root, reason, dataset, .. }: &SampleStatus| {
        let (state, detail) = match state {
            SampleState::Counted => ("counted", root.map(|root| root.to_string())),
            SampleState::Counting => ("counting", None),
            SampleState::Lacking => ("lacking", reason.clone()),
        };
        let (job, kept) =
            (job.map_or("-".into(), |job| job.to_string()), if dataset.is_some() { "yes" } else { "no" });
        format!("{name}\t{version}\t{state}\t{job}\t{kept}\t{}", detail.unwrap_or_default())
    };
    let public = public_versions(summary).map(|versions| format!(" Published: {versions}."));
    let unsent = unsent
        .iter()
        .map(|(sample, files)| format!("\nAsked for, and not counted, for {sample}: {}", files.join(", ")));
    format!(
        "{}\nIts id is {}, and it counts with {}.{}{}\n\n{}",
        headline(summary),
        summary.id,
        params(&summary.params),
        public.unwrap_or_default(),
        String::from_iter(unsent),
        table("SAMPLE\tVERSION\tSTATE\tJOB\tREADS KEPT\tROOT OR REASON", samples, "", row)
    )
}

pub fn verified(VerifiedStudy { signed, is_complete, .. }: &VerifiedStudy) -> String {
    let study = &signed.manifest;
    format!(
        "Verified: {} of {} match their receipts, and the grid's signed list.\n\
         study\t{}@{}, with id {}\nchecksum\t{}\nparameters\t{}\nlacking\t{}\ngrid key\t{}",
        if *is_complete { "all files" } else { "the selected files" },
        count(study.samples.len() as u64, "sample"),
        study.name,
        study.version,
        study.id,
        study.checksum(),
        params(&study.params),
        count(study.lacking.len() as u64, "sample"),
        signed.by.grid_key
    )
}

/// What to say of these samples, each with the reason why its study lacks it, if there are any.
pub fn lacking<'a>(samples: impl Iterator<Item = (&'a str, &'a str)>) -> Option<String> {
    let mut named = Vec::from_iter(samples.map(|(name, reason)| format!("{name} ({reason})")));
    let all = named.len();
    if all > NAMED_MAX {
        named.splice(NAMED_MAX.., [format!("and {} more", all - NAMED_MAX)]);
    }
    // With no pinned key, anybody may have written these.
    let named = named.join(", ").replace(char::is_control, " ");
    (all > 0).then(|| format!("the study lacks {}: {named}", count(all as u64, "sample")))
}

/// A version has what it lists, but a sheet that is under way, or that failed, has asked for more.
pub fn warn_of_unsent(unsent: &BTreeMap<String, Vec<String>>) {
    if let Some(first) = unsent.keys().next() {
        let samples = count(unsent.len() as u64, "sample");
        eprintln!(
            "warning: this version does not have all the files that were asked for, for {samples} such as {first}. `assay study status` lists them."
        );
    }
}

pub fn warn_of_lacking(study: &StudyManifest) {
    if let Some(lacking) = lacking(study.lacking.iter().map(|it| (&*it.name, &*it.reason))) {
        eprintln!("warning: {lacking}");
    }
}

fn public_versions(study: &StudySummary) -> Option<String> {
    Some(Vec::from_iter(study.publication.as_ref()?.versions.iter().map(|it| format!("@{it}"))).join(" "))
}

fn params(json: &str) -> String {
    let params: BTreeMap<String, serde_json::Value> = serde_json::from_str(json).unwrap_or_default();
    Vec::from_iter(params.iter().map(|(name, value)| format!("{name}={value}"))).join(" ")
}
