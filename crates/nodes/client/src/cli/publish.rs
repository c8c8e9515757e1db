//! `assay job publish` and `unpublish`.

use assay_api::NewPublication;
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
}

impl Publish {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let Self { job, title, description } = self;
        let page = client
            .publish(client.resolve_to_change(&job).await?, &NewPublication { title, description })
            .await?;
        eprintln!(
            "Anybody can now download this result, and see the names of its input files. It does not expire."
        );
        output.print(&page, page.url.clone())
    }
}

pub(super) async fn unpublish(client: &Client, job: &str, output: Printer) -> anyhow::Result<()> {
    let id = client.resolve_to_change(job).await?;
    client.unpublish(id).await?;
    output.print(&json!({ "id": id }), format!("Job {id} is not published."))
}
