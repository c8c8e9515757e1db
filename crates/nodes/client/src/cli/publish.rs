//! `assay job publish` and `unpublish`.

use anyhow::bail;
use assay_api::{JobStatus, NewPublication, Receipt};
use assay_program::{shown_name, without_folders};
use serde_json::json;

use super::output::Printer;
use crate::Client;

#[derive(clap::Args)]
pub struct Publish {
    /// A finalized job's id, at least 8 digits of its id, or the name of one of your own. Publishing it again edits its page
    job: String,
    /// The page's heading [default: the job's name]
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    /// What the result is, in plain text, with blank lines between paragraphs
    #[arg(long, value_name = "TEXT")]
    description: Option<String>,
    /// Publish it although its signed receipt has local folders
    #[arg(long)]
    show_folders: bool,
}

impl Publish {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let Self { job, title, description, show_folders } = self;
        let id = client.resolve_to_change(&job).await?;
        let is_finalized = |status: JobStatus| status.root.is_some() && !status.deleted;
        if !show_folders
            && is_finalized(client.status(id).await?)
            && let Some(path) = local_path_in(client.receipt(id).await?.receipt)
        {
            bail!(
                "its signed receipt would be public too, and has local folders, as in {}. If those are private, submit the job again, \
                 with any side inputs beside the pipeline's file. Otherwise add --show-folders",
                shown_name(&path)
            );
        }
        let page = client.publish(id, &NewPublication { title, description }).await?;
        eprintln!(
            "Anybody can now download this result, and see the names of its input files. It does not expire."
        );
        output.print(&page, page.url.clone())
    }
}

/// The receipt of a job from before format 8 has its files' folders. Any has the paths at which a command opens its side inputs.
pub(super) fn local_path_in(mut receipt: Receipt) -> Option<String> {
    let side_paths = assay_sandbox::side_paths(&receipt.program);
    receipt.file_names_mut().map(std::mem::take).chain(side_paths).find(|name| without_folders(name) != name)
}

pub(super) async fn unpublish(client: &Client, job: &str, output: Printer) -> anyhow::Result<()> {
    let id = client.resolve_to_change(job).await?;
    client.unpublish(id).await?;
    output.print(&json!({ "id": id }), format!("Job {id} is not published."))
}
