//! `assay study publish` and `unpublish`.

use anyhow::Context;
use assay_api::{NewStudyPage, SampleState};
use assay_program::shown_name;
use futures::{StreamExt, stream};
use serde_json::json;

use super::{OWN, REQUESTS_AT_ONCE, bare, names_version, whole};
use crate::{
    Client,
    cli::{output::Printer, publish::local_path_in},
};

#[derive(clap::Args)]
pub struct Publish {
    /// A study's id, or the name of one of your own. Publishing it again edits its page. To publish a later version too, add @VERSION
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
}

impl Publish {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let Self { study: text, title, description, authors, licence, doi } = self;
        let study = client.study_with(bare(&text), OWN).await?.summary;
        let version = names_version(&text, &study.name).then_some(study.version);
        let public = study.publication.map(|page| page.versions).unwrap_or_default();
        let was_public = version.map_or(!public.is_empty(), |version| public.contains(&version));
        let authors = Some(authors).filter(|authors| !authors.is_empty());
        let doi = doi.map(|doi| doi.trim_start_matches("https://doi.org/").trim_start_matches("doi:").into());
        let page = NewStudyPage { version, title, description, authors, licence, doi };
        let page = client.publish_study(study.id, &page).await?;
        let study = client.study(&study.id.to_string()).await?.summary;
        let newest_public = study.publication.as_ref().and_then(|page| page.versions.last().copied());
        let version = version.or(newest_public).context("the study has been withdrawn meanwhile")?;
        eprintln!(
            "Anybody can now download and search version {version}, and see its samples' names, fields and files' names. It does \
             not expire."
        );
        if !was_public {
            warn_of_folders(client, &format!("{}@{version}", study.id)).await?;
        }
        if newest_public < Some(study.version) {
            eprintln!(
                "Version {1} stays private. To publish it too: assay study publish {0}@{1}",
                study.name, study.version
            );
        }
        output.print(&json!({ "id": page.id, "url": page.url, "version": version }), &page.url)
    }
}

/// A study may have taken over jobs from before format 8.
async fn warn_of_folders(client: &Client, study: &str) -> anyhow::Result<()> {
    let counted =
        client.study(study).await?.samples.into_iter().filter(|it| it.state == SampleState::Counted);
    let mut receipts = stream::iter(counted.filter_map(|it| it.job))
        .map(|job| client.receipt(job))
        .buffered(REQUESTS_AT_ONCE);
    while let Some(signed) = receipts.next().await {
        if let Some(path) = local_path_in(signed?.receipt) {
            eprintln!(
                "warning: its samples' receipts are public too, and those from before release 0.9.0 have local folders, as in {}. \
                 If those are private, unpublish the study, and submit its sheet under another name.",
                shown_name(&path)
            );
            break;
        }
    }
    Ok(())
}

pub(super) async fn unpublish(client: &Client, text: &str, output: Printer) -> anyhow::Result<()> {
    let study = whole(client, text).await?.summary;
    client.unpublish_study(study.id).await?;
    output.print(&json!({ "id": study.id }), format!("Study {} is not published.", study.name))
}
