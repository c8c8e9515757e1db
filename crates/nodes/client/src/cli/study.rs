//! `assay study`, and the names by which a submission reads one.

mod publish;
mod show;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use assay_api::{NewSample, SampleState, SampleStatus, StudyAmendment, StudyQuery, StudyStatus};
use assay_dataflow::DatasetName;
use futures::{StreamExt, stream};
use indicatif::HumanBytes;
use serde_json::json;

pub(super) use self::show::headline;
use super::{
    TimedOut,
    connect::{GridArgs, GridKeyArgs},
    job::{parse_time, selection},
    output::{Printer, bar, count, interruptible},
    result::warn_if_unpinned,
};
use crate::{
    Client, Error, Selection,
    input::{expand_lists, names},
    study_folder::verify_study,
};

const STUDY: &str = "A study's name or id. Add @VERSION for an earlier version";
const STUDY_TO_CHANGE: &str = "A study's id, or the name of one of your own";
const OWN: StudyQuery = StudyQuery { to_change: true, files: false };
const SAMPLES_BAR: &str = "{prefix:>10} {bar:32.cyan/dim} {human_pos}/{human_len} samples  {eta} left";
/// For a request that each sample needs. Those that come together share a round of the coordinators.
const REQUESTS_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List every study, oldest first. `assay job submit --samples SHEET --name STUDY` makes one
    List,
    /// Show a study's samples, and why it lacks any
    Status {
        #[arg(help = STUDY)]
        study: String,
    },
    /// Wait until every sample's job has ended: exit 0 if each has a result, and 1 otherwise
    Wait {
        #[arg(help = STUDY)]
        study: String,
        /// Exit 3 if some have not ended after this long, as in 90s or 2h
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        timeout: Option<Duration>,
    },
    /// Download every sample's result, and the grid's signed list of them, checking every byte
    Fetch {
        #[arg(help = STUDY)]
        study: String,
        /// A new or empty folder, or one with some of these samples, which are not downloaded again
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Fetch only this file or folder of each sample, as in spectrum.histo. It may be repeated
        #[arg(long, value_name = "PATTERN")]
        only: Vec<String>,
    },
    /// Give one version of a study a public page. Samples that are added later stay private. It takes an admin token
    Publish(publish::Publish),
    /// Withdraw every published version. If the grid has a retention period, the results expire a whole period later
    Unpublish {
        #[arg(help = STUDY_TO_CHANGE)]
        study: String,
    },
    /// Leave samples out of a study's later versions. Their jobs stay
    Remove {
        #[arg(help = STUDY_TO_CHANGE)]
        study: String,
        /// Their names in the sheet
        #[arg(required = true)]
        samples: Vec<String>,
    },
    /// Delete a study for good, with the jobs and results of all its versions
    Delete {
        #[arg(help = STUDY_TO_CHANGE)]
        study: String,
        /// Delete the reads that it has kept too, even if another study was counted from them
        #[arg(long)]
        with_inputs: bool,
    },
}

impl Command {
    pub(super) async fn run(self, grid: &GridArgs, output: Printer) -> anyhow::Result<()> {
        let client = &grid.connect()?;
        match self {
            Self::List => {
                let studies = client.studies().await?;
                output.print(&studies, show::studies(&studies))
            }
            Self::Status { study } => {
                let status = client.study(bare(&study)).await?;
                output.print(&status, show::status(&status))
            }
            Self::Wait { study, timeout } => wait(client, bare(&study), timeout, output).await,
            Self::Fetch { study, out, only } => {
                fetch(client, bare(&study), (&selection(&only)?, &out), &grid.pin, output).await
            }
            Self::Publish(publish) => publish.run(client, output).await,
            Self::Unpublish { study } => publish::unpublish(client, &study, output).await,
            Self::Remove { study, samples } => {
                let StudyStatus { summary, samples: all, unsent, .. } = whole(client, &study).await?;
                if let Some(name) = samples
                    .iter()
                    .find(|name| !unsent.contains_key(*name) && all.iter().all(|it| it.name != **name))
                {
                    bail!("study {study} has no sample {name}");
                }
                let samples =
                    samples.into_iter().map(|name| NewSample { name, remove: true, ..Default::default() });
                let amendment = StudyAmendment { params: summary.params, samples: samples.collect() };
                let summary = client.amend_study(summary.id, &amendment).await?;
                output.print(&summary, headline(&summary))
            }
            Self::Delete { study, with_inputs } => delete(client, &study, with_inputs, output).await,
        }
    }
}

/// A command that takes only studies needs no `study:`, but may be given it.
fn bare(text: &str) -> &str {
    text.strip_prefix(names::STUDY).unwrap_or(text)
}

fn names_version(text: &str, name: &str) -> bool {
    bare(text) != name && text.contains('@')
}

/// A study to change. No command may seem to act on one version, and act on all.
async fn whole(client: &Client, text: &str) -> anyhow::Result<StudyStatus> {
    let status = client.study_with(bare(text), OWN).await?;
    ensure!(
        !names_version(text, &status.summary.name),
        "this acts on the whole study, so give it without a version"
    );
    Ok(status)
}

async fn wait(client: &Client, text: &str, timeout: Option<Duration>, output: Printer) -> anyhow::Result<()> {
    let progress = bar(SAMPLES_BAR, 0).with_prefix("counting");
    let waiting = async {
        loop {
            let status = match client.study(text).await {
                Err(Error::Unavailable(_)) => continue,
                status => status?,
            };
            if status.summary.counting == 0 {
                return Ok(status);
            }
            progress.set_length(status.samples.len() as u64);
            progress.set_position((status.summary.counted + status.summary.lacking).into());
            for sample in status.samples.iter().filter(|sample| sample.state == SampleState::Counting) {
                client.wait(sample.job.context("a sample is being counted without a job")?, |_| {}).await?;
                progress.inc(1);
            }
        }
    };
    let waiting = interruptible(waiting, "The samples are still being counted.");
    let status = match tokio::time::timeout(timeout.unwrap_or(Duration::MAX), waiting).await {
        Ok(status) => status?,
        Err(_) => match client.study(text).await {
            Ok(status) if status.summary.counting == 0 => status,
            Ok(_) | Err(Error::Unavailable(_)) => {
                return Err(
                    TimedOut { kind: "study", name: text.into(), state: "is not known to be ready" }.into()
                );
            }
            Err(error) => return Err(error.into()),
        },
    };
    progress.finish_and_clear();
    output.print(&status, headline(&status.summary))?;
    show::warn_of_unsent(&status.unsent);
    ensure!(
        status.summary.version > 0,
        "no sheet of the study has ended yet. If one was stopped, submit it again"
    );
    let lacking = status.samples.iter().filter_map(|it| Some((&*it.name, it.reason.as_deref()?)));
    show::lacking(lacking).map_or(Ok(()), |lacking| Err(anyhow!(lacking)))
}

async fn fetch(
    client: &Client,
    text: &str,
    (only, out): (&Selection, &Path),
    pin: &GridKeyArgs,
    output: Printer,
) -> anyhow::Result<()> {
    let (pinned, progress) = (pin.grid_key()?, bar(SAMPLES_BAR, 0).with_prefix("fetching"));
    let signed = client.signed_study(text, pinned).await?;
    let fetching = client.fetch_study(&signed, only, out, pinned, &progress);
    let fetched = interruptible(fetching, "Run the same command again to fetch the other samples.").await;
    progress.finish_and_clear();
    let (bytes, study) = (fetched?, &signed.manifest);
    show::warn_of_lacking(study);
    let (samples, checksum) = (study.samples.len(), study.checksum());
    let text = format!(
        "Fetched and checked {} ({}) of {}@{}, in {}\nchecksum {checksum}",
        count(samples as u64, "sample"),
        HumanBytes(bytes),
        study.name,
        study.version,
        out.display()
    );
    let lacking = study.lacking.len();
    let report = json!({
        "id": study.id, "version": study.version, "checksum": checksum, "samples": samples, "lacking": lacking, "bytes": bytes,
    });
    output.print(&report, text)
}

#[derive(serde::Serialize)]
struct InFolder<'a> {
    #[serde(flatten)]
    sample: &'a assay_api::StudySample,
    folder: PathBuf,
}

/// `assay result verify` for a study's folder.
pub(super) fn verify(dir: &Path, only: &Selection, pin: &GridKeyArgs, output: Printer) -> anyhow::Result<()> {
    let pinned = pin.grid_key()?;
    let verified = verify_study(dir, only, pinned);
    let verified = verified.with_context(|| format!("{} is not a verified study", dir.display()))?;
    for path in &verified.unrelated {
        eprintln!("warning: {path:?} is not part of the study, and was not checked");
    }
    warn_if_unpinned(pinned);
    let (study, grid_key) = (&verified.signed.manifest, verified.signed.by.grid_key);
    show::warn_of_lacking(study);
    let verdict = json!({
        "id": study.id, "name": study.name, "version": study.version, "checksum": study.checksum(),
        "params": serde_json::from_str::<serde_json::Value>(&study.params).ok(),
        "samples": Vec::from_iter(study.samples.iter().map(|sample| InFolder { sample, folder: sample.folder() })), "lacking": study.lacking,
        "grid_key": grid_key, "pinned": pinned.is_some(), "inputs_checked": false, "complete": verified.is_complete,
    });
    output.print(&verdict, show::verified(&verified))
}

async fn delete(client: &Client, text: &str, with_inputs: bool, output: Printer) -> anyhow::Result<()> {
    let StudyStatus { summary: study, mut datasets, .. } = whole(client, text).await?;
    client.delete_study(study.id).await?;
    // A lane's dataset includes the one before it, which can go only after that.
    let mut refusal = None;
    while with_inputs && !datasets.is_empty() {
        let delete = async |&name: &DatasetName| Some((name, client.delete_dataset(name).await.err()?));
        let outcomes: Vec<_> = stream::iter(&datasets).map(delete).buffered(REQUESTS_AT_ONCE).collect().await;
        let (left, mut refusals): (Vec<_>, Vec<_>) = outcomes.into_iter().flatten().unzip();
        if std::mem::replace(&mut datasets, left).len() == refusals.len() {
            refusal = Some(refusals.swap_remove(0));
            break;
        }
    }
    let mut text = format!("Study {} is deleted.", study.name);
    if !datasets.is_empty() {
        text += &format!(
            " Its kept reads stay, in {}: see `assay dataset list`.",
            count(datasets.len() as u64, "dataset")
        );
    }
    output.print(&json!({ "id": study.id, "datasets": datasets }), text)?;
    refusal.map_or(Ok(()), |why| Err(anyhow!("dataset {} was not deleted: {why}", datasets[0])))
}

/// A study whose kept reads are to be counted. Unless a version is named, it lacks the samples of a sheet that has not ended.
pub(super) async fn to_count(client: &Client, text: &str, files: bool) -> anyhow::Result<StudyStatus> {
    let mut status = client.study_with(text, StudyQuery { to_change: false, files }).await?;
    if !names_version(text, &status.summary.name) {
        show::warn_of_unsent(&status.unsent);
        let listed = BTreeSet::from_iter(status.samples.iter().map(|sample| sample.name.clone()));
        let asked = status.unsent.keys().filter(|name| !listed.contains(*name));
        status.samples.extend(asked.map(|name| SampleStatus {
            name: name.clone(),
            version: 0,
            fields: Default::default(),
            state: SampleState::Lacking,
            job: None,
            root: None,
            reason: Some("its sheet is under way, or was stopped".into()),
            dataset: None,
            files: Vec::new(),
        }));
    }
    Ok(status)
}

/// The reads of a sample's newest version. They outlast its result.
pub(super) fn kept_input(sample: &SampleStatus) -> anyhow::Result<DatasetName> {
    match (sample.dataset.filter(|_| !sample.is_unfinished()), &sample.reason) {
        (Some(kept), _) => Ok(kept),
        (None, Some(reason)) => bail!("its study lacks it: {reason}"),
        (None, None) => {
            bail!("its reads are not kept. To keep them, submit its sheet again with --keep-input")
        }
    }
}

/// These names, with the kept inputs of each `study:STUDY` in its place: one for each sample.
pub(super) async fn expand(
    client: &Client,
    names: &[PathBuf],
    allow_lacking: bool,
) -> anyhow::Result<Vec<PathBuf>> {
    let mut expanded = Vec::new();
    for name in &expand_lists(names)? {
        let Some(text) = names::study_in(name) else {
            expanded.push(name.clone());
            continue;
        };
        let StudyStatus { summary: study, samples, .. } = to_count(client, text, false).await?;
        let (lacking, samples): (Vec<_>, Vec<_>) =
            samples.iter().partition(|it| it.state == SampleState::Lacking && kept_input(it).is_err());
        ensure!(!samples.is_empty(), "study {text} has no sample with reads");
        if let Some(lacking) =
            show::lacking(lacking.iter().filter_map(|it| Some((&*it.name, it.reason.as_deref()?))))
        {
            ensure!(allow_lacking, "{lacking}\nTo count only the other samples, give --allow-lacking");
            eprintln!("warning: {lacking}");
        }
        for sample in &samples {
            let kept =
                kept_input(sample).with_context(|| format!("sample {} of study {text}", sample.name))?;
            expanded.push(names::of_dataset(kept));
        }
        eprintln!(
            "The job reads {} of {}@{}.",
            count(samples.len() as u64, "sample"),
            study.name,
            study.version
        );
    }
    Ok(expanded)
}
