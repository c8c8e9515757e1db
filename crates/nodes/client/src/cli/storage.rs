//! `assay job delete`, `assay quota` and `assay retention`.

use std::time::Duration;

use anyhow::ensure;
use assay_api::{Cause, NewRetention, Quota, QuotaUsage};
use assay_dataflow::JobId;
use assay_protocol::QuotaField;
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use serde_json::json;

use super::{
    output::{Printer, count},
    show::{self, RETENTION_PAUSED},
};
use crate::{Client, Error};

/// Deletes a job, or gives up the unfinished upload that has this id.
pub(super) async fn delete(client: &Client, job: &str, output: Printer) -> anyhow::Result<()> {
    let id = client.resolve_to_change(job).await?;
    if JobId::parse_whole(job).is_some() && is_upload(client, id).await? {
        client.abandon_upload(id).await?;
        // It may have become a job meanwhile, which abandoning leaves alone.
        match client.status(id).await {
            Err(Error::Refused(problem)) if problem.cause == Cause::NotFound => {
                return output
                    .print(&json!({ "id": id, "deleted": true }), format!("Upload {id} was given up."));
            }
            status => drop(status?),
        }
    }
    let status = match client.delete_job(id).await {
        Err(Error::Refused(problem))
            if problem.cause == Cause::NotFound && is_forgotten(client, id).await =>
        {
            client.abandon_upload(id).await?;
            let text = format!("The files of job {id}, which the ledger had forgotten, are being deleted.");
            return output.print(&json!({ "id": id, "deleted": true }), text);
        }
        status => status?,
    };
    output.print(&status, show::headline(&status))
}

async fn is_forgotten(client: &Client, id: JobId) -> bool {
    client.cluster().await.is_ok_and(|cluster| cluster.forgotten_jobs.contains(&id))
}

async fn is_upload(client: &Client, id: JobId) -> anyhow::Result<bool> {
    Ok(client.quotas().await?.iter().any(|usage| usage.uploads.contains(&id)))
}

#[derive(clap::Subcommand)]
pub enum QuotaCommand {
    /// List each submitter's limits, what counts against them, and their unfinished uploads
    List,
    /// Limit all tokens that have one name. A limit that is not given stays as it is
    #[command(group(clap::ArgGroup::new("limits").required(true).multiple(true)))]
    Set {
        /// The tokens' name, as in `assay token list`
        name: String,
        /// The most that they may store in uploads, running jobs and results, counting one copy, as in 2TB or unlimited
        #[arg(long, value_name = "SIZE", group = "limits", value_parser = parse_limit::<ByteSize>)]
        bytes: Option<Limit<ByteSize>>,
        /// The most running jobs and unfinished uploads together, as in 3 or unlimited
        #[arg(long, value_name = "N", group = "limits", value_parser = parse_limit::<u32>)]
        jobs: Option<Limit<u32>>,
        /// Whether their tasks may compute for up to an hour in 4 GiB, and not just for 10 minutes in 448 MiB. Notaries must be able to run such tasks too
        #[arg(long, value_name = "yes|no", group = "limits", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        heavy_tasks: Option<bool>,
    },
}

/// `None` is "unlimited".
#[derive(Clone, Copy)]
pub struct Limit<T>(Option<T>);

fn parse_limit<T: std::str::FromStr>(text: &str) -> Result<Limit<T>, T::Err> {
    (text != "unlimited").then(|| text.parse()).transpose().map(Limit)
}

impl QuotaCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let Self::Set { name, bytes, jobs, heavy_tasks } = self else {
            let all = client.quotas().await?;
            return output.print(&all, quota_table(&all));
        };
        let change = |quota: &mut Quota| {
            quota.bytes_max = bytes.map_or(quota.bytes_max, |Limit(bytes)| bytes.map(|bytes| bytes.0));
            quota.jobs_max = jobs.map_or(quota.jobs_max, |Limit(jobs)| jobs);
            quota.heavy_tasks = heavy_tasks.unwrap_or(quota.heavy_tasks);
        };
        let given = [
            bytes.map(|_| QuotaField::BytesMax),
            jobs.map(|_| QuotaField::JobsMax),
            heavy_tasks.map(|_| QuotaField::HeavyTasks),
        ];
        let usage = client.change_quota(&name, &Vec::from_iter(given.into_iter().flatten()), change).await?;
        output.print(&usage, quota_table(std::slice::from_ref(&usage)))
    }
}

fn quota_table(all: &[QuotaUsage]) -> String {
    let size = |bytes| ByteSize(bytes).display().si().to_string();
    let row = |QuotaUsage { quota, bytes, jobs, uploads }: &QuotaUsage| {
        let bytes_max = quota.bytes_max.map_or("unlimited".into(), size);
        let jobs_max = quota.jobs_max.map_or("unlimited".into(), |jobs| jobs.to_string());
        let tasks = if quota.heavy_tasks { "heavy" } else { "ordinary" };
        let uploads: Vec<_> = uploads.iter().map(JobId::to_string).collect();
        let uploads = if uploads.is_empty() { "-".into() } else { uploads.join(" ") };
        format!("\n{}\t{}\t{bytes_max}\t{jobs}\t{jobs_max}\t{tasks}\t{uploads}", quota.owner, size(*bytes))
    };
    all.iter()
        .map(row)
        .fold("OWNER\tSTORED\tQUOTA\tJOBS\tQUOTA\tTASKS\tUNFINISHED UPLOADS".into(), |text, row| text + &row)
}

#[derive(clap::Subcommand)]
pub enum RetentionCommand {
    /// Say how long results are kept
    Show,
    /// Delete every result this long after its job was finalized
    Set {
        /// As in 90d, 6months or 1year
        #[arg(value_name = "TIME", value_parser = parse_period)]
        period: Duration,
        /// Go ahead even if some results are older already, and delete them
        #[arg(long)]
        delete_older: bool,
    },
    /// Keep results until somebody deletes them. This is the default
    Off,
}

impl RetentionCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        match self {
            Self::Show => {}
            Self::Set { period, delete_older } => {
                client.set_retention(NewRetention { seconds: Some(period.as_secs()), delete_older }).await?
            }
            Self::Off => client.set_retention(NewRetention { seconds: None, delete_older: false }).await?,
        }
        let retention = client.retention().await?;
        let text = match retention.seconds {
            None => "Results are kept until somebody deletes them.".into(),
            Some(seconds) if seconds % DAY_S == 0 => expiry_rule(count(seconds / DAY_S, "day")),
            Some(seconds) => expiry_rule(humantime::format_duration(Duration::from_secs(seconds))),
        };
        output.print(&retention, if retention.paused { format!("{text} {RETENTION_PAUSED}") } else { text })
    }
}

/// A bare `m` means minutes, and somebody who meant months would lose every result. So it is refused.
fn parse_period(text: &str) -> anyhow::Result<Duration> {
    let mut units = text.split(|letter: char| !letter.is_alphabetic());
    ensure!(!units.any(|unit| unit == "m"), "m could mean months or minutes: write one of those in full");
    Ok(humantime::parse_duration(text)?)
}

const DAY_S: u64 = 24 * 3600;

fn expiry_rule(period: impl std::fmt::Display) -> String {
    format!("Results are deleted {period} after their jobs are finalized.")
}
