//! `assay study publish` and `unpublish`.

use std::collections::BTreeSet;

use anyhow::{Context, bail};
use assay_api::{Cause, NewStudyPage, SampleState, SampleStatus, StudyStatus};
use assay_program::shown_name;
use futures::{StreamExt, stream};
use serde_json::json;

use super::{OWN, REQUESTS_AT_ONCE, bare, names_version, whole};
use crate::{
    Client, Error,
    cli::{output::Printer, publish::local_path_in},
};

#[derive(clap::Args)]
pub struct Publish {
    /// A study's id, or the name of one of your own. To publish a later version too, add @VERSION. What you leave out is as before
    study: String,
    /// The page's heading [default: the study's name]
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// What the study is, in plain text, with blank lines between paragraphs
    #[arg(long, value_name = "TEXT")]
    description: Option<String>,
    /// Whom to cite. Repeat it for each author, in order
    #[arg(long = "author", value_name = "NAME")]
    authors: Vec<String>,
    /// The terms on which it may be used, such as CC-BY-4.0
    #[arg(long, alias = "license", value_name = "TEXT")]
    licence: Option<String>,
    /// A DOI that you have registered for it, such as 10.5281/zenodo.1234
    #[arg(long)]
    doi: Option<String>,
    /// Change the title, authors, licence or DOI of a version that has been published, although it may have been cited
    #[arg(long)]
    correct: bool,
    /// Publish it although its samples' signed receipts have local folders
    #[arg(long)]
    show_folders: bool,
}

impl Publish {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let Self { study: text, title, description, authors, licence, doi, correct, show_folders } = self;
        let StudyStatus { summary: study, samples, .. } = client.study_with(bare(&text), OWN).await?;
        let version = names_version(&text, &study.name).then_some(study.version);
        let public = study.publication.map(|page| page.versions).unwrap_or_default();
        let was_public = version.map_or(!public.is_empty(), |version| public.contains(&version));
        if !was_public && !show_folders {
            check_has_no_folders(client, &samples).await?;
        }
        let authors = Some(authors).filter(|authors| !authors.is_empty());
        let doi = doi.map(|doi| doi.trim_start_matches("https://doi.org/").trim_start_matches("doi:").into());
        let page = NewStudyPage { version, title, description, authors, licence, doi, correct };
        let page = client.publish_study(study.id, &page).await?;
        let study = client.study(&study.id.to_string()).await?.summary;
        let newest_public = study.publication.as_ref().and_then(|page| page.versions.last().copied());
        let version = version.or(newest_public).context("the study has been withdrawn meanwhile")?;
        eprintln!(
            "Anybody can now download and search version {version}, and see its samples' names, fields and files' names. It does \
             not expire."
        );
        describe(&client.study(&format!("{}@{version}", study.id)).await?);
        for hidden in &page.still_hidden {
            eprintln!(
                "Version {hidden} was public before the restore, and now is not. Its results can expire after a whole retention \
                 period. To keep it: assay study publish {}@{hidden}",
                study.id
            );
        }
        if newest_public < Some(study.version) && !page.still_hidden.contains(&study.version) {
            eprintln!(
                "Version {1} stays private. To publish it too: assay study publish {0}@{1}",
                study.id, study.version
            );
        }
        output.print(&json!({ "id": page.id, "url": page.url, "version": version }), &page.url)
    }
}

/// Shows what the page has taken over from an earlier one, and the columns that are public now.
fn describe(StudyStatus { summary, samples, .. }: &StudyStatus) {
    let Some(page) = &summary.publication else { return };
    let columns =
        BTreeSet::from_iter(samples.iter().flat_map(|sample| sample.fields.keys()).map(String::as_str));
    let facts = [
        ("Title", page.title.clone()),
        (
            "Description",
            if page.description.is_empty() { "none".into() } else { page.description.replace('\n', " ") },
        ),
        ("Authors", page.authors.join("; ")),
        ("Licence", page.licence.clone().unwrap_or_default()),
        ("DOI", page.doi.clone().unwrap_or_default()),
        ("Public columns", Vec::from_iter(columns).join(", ")),
    ];
    for (what, text) in facts.into_iter().filter(|(_, text)| !text.is_empty()) {
        eprintln!("  {what}: {text}");
    }
}

/// A study may have taken over jobs from before format 8.
async fn check_has_no_folders(client: &Client, samples: &[SampleStatus]) -> anyhow::Result<()> {
    let counted = samples.iter().filter(|it| it.state == SampleState::Counted);
    let mut receipts = stream::iter(counted.filter_map(|it| it.job))
        .map(|job| client.receipt(job))
        .buffered(REQUESTS_AT_ONCE);
    while let Some(signed) = receipts.next().await {
        let signed = match signed {
            // Its result has been deleted, and the grid's refusal will name the sample.
            Err(Error::Refused(problem)) if matches!(problem.cause, Cause::NotFound | Cause::Conflict) => {
                continue;
            }
            signed => signed?,
        };
        if let Some(path) = local_path_in(signed.receipt) {
            bail!(
                "its samples' receipts would be public too, and those from before release 0.9.0 have local folders, as in {}. If \
                 those are private, submit its sheet under another name. Otherwise add --show-folders",
                shown_name(&path)
            );
        }
    }
    Ok(())
}

pub(super) async fn unpublish(client: &Client, text: &str, output: Printer) -> anyhow::Result<()> {
    let StudyStatus { summary: study, samples, public_elsewhere, .. } = whole(client, text).await?;
    client.unpublish_study(study.id).await?;
    for &job in &public_elsewhere {
        let sample = samples.iter().find(|sample| sample.job == Some(job));
        let what = sample.map_or("an earlier sample".into(), |sample| format!("sample {}", sample.name));
        eprintln!(
            "warning: {what} is still public, by its own page or through another study. To withdraw it: assay job unpublish {job}"
        );
    }
    let versions = study.publication.map(|page| page.versions).unwrap_or_default();
    let text = match Vec::from_iter(versions.iter().map(|version| format!("@{version}"))).join(" ") {
        none if none.is_empty() => {
            format!("Study {} is not published. No version of it was public.", study.name)
        }
        withdrawn => format!("Study {} is not published any more. Withdrawn: {withdrawn}", study.name),
    };
    output.print(&json!({ "id": study.id, "withdrawn": versions, "still_public": public_elsewhere }), text)
}
