//! `assay cluster begin-backup` and `end-backup`, and what `assay cluster status` says in between.

use anyhow::{Context, bail, ensure};
use assay_api::{Backup, Cause};
use tokio::time::{Instant, sleep};

use super::output::Printer;
use crate::{
    Client, Error,
    params::{LEDGERS_POLL_EVERY, LEDGERS_WAIT_MAX},
};

const OVERTAKEN: &str = "somebody else has ended this backup, or begun another";

pub(super) async fn begin(client: &Client, output: Printer) -> anyhow::Result<()> {
    // JSON's readers can be relied on for 53 bits.
    let (id, began) = (rand::random::<u64>() >> 11, Instant::now());
    client.begin_backup(id).await?;
    loop {
        let backup = client.backup().await?.filter(|backup| backup.id == id);
        let backup = backup.context(OVERTAKEN)?;
        if backup.ledgers_due.is_empty() {
            let next = "Now run `assay backup-host FILE` on every host, and then `assay cluster end-backup`.";
            return output.print(&backup, format!("Backup {id} has begun, with every job so far.\n{next}"));
        }
        if began.elapsed() > LEDGERS_WAIT_MAX {
            client.abandon_backup(id).await?;
            bail!(
                "the backup is given up, since {} did not copy the ledger. See `assay cluster status`, and that node's log",
                backup.ledgers_due.join(" and ")
            );
        }
        sleep(LEDGERS_POLL_EVERY).await;
    }
}

pub(super) async fn end(
    client: &Client,
    abandon: bool,
    bucket_is_checked: bool,
    output: Printer,
) -> anyhow::Result<()> {
    let backup = client.backup().await?.context("no backup is under way")?;
    let verdict = match complete(client, &backup, bucket_is_checked).await {
        Err(_) if abandon => {
            client.abandon_backup(backup.id).await?;
            "is given up, and its files cannot restore the grid"
        }
        verdict => verdict?,
    };
    output.print(&backup, format!("Backup {} {verdict}.", backup.id))
}

/// Ends the backup if the hosts' files have everything that it needs, and says how sure that is.
async fn complete(client: &Client, backup: &Backup, bucket_is_checked: bool) -> anyhow::Result<&'static str> {
    ensure!(
        backup.stores_due.is_empty(),
        "the backup lacks {}. Run `assay backup-host FILE` there, or give it up with --abandon",
        backup.stores_due.join(", ")
    );
    let verdict = match client.check_backup().await {
        Err(Error::Refused(problem)) if problem.cause == Cause::NotFound => {
            "has every host's file. Before 0.9.0 a grid cannot check that those hold everything"
        }
        check => match check?.filter(|check| check.id == backup.id).context(OVERTAKEN)?.leaves_bucket_out {
            true if !bucket_is_checked => bail!(
                "no host's file has the bucket, so the backup has no input and no result. Run `assay backup-host` on one host without \
                 --bucket-is-copied. Or check that your own copy of the bucket is whole, and add --bucket-is-checked"
            ),
            true => "is complete, provided that your own copy of the bucket is: no host's file has it",
            false => "is complete",
        },
    };
    client.end_backup(backup.id).await?;
    Ok(verdict)
}

/// Nothing, unless a backup is under way.
pub(super) fn describe(backup: Option<&Backup>) -> String {
    let Some(backup) = backup else { return String::new() };
    let lacking = match backup.stores_due.join(", ") {
        names if names.is_empty() => "Every host has been saved.".to_owned(),
        names => format!("It lacks {names}."),
    };
    format!("A backup is under way, and no disk space is freed until `assay cluster end-backup`. {lacking}\n")
}
