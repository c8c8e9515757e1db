//! `assay cluster begin-backup` and `end-backup`, and what `assay cluster status` says in between.

use anyhow::{Context, bail, ensure};
use assay_api::Backup;
use tokio::time::{Instant, sleep};

use super::output::Printer;
use crate::{
    Client,
    params::{LEDGERS_POLL_EVERY, LEDGERS_WAIT_MAX},
};

pub(super) async fn begin(client: &Client, output: Printer) -> anyhow::Result<()> {
    // JSON's readers can be relied on for 53 bits.
    let (id, began) = (rand::random::<u64>() >> 11, Instant::now());
    client.begin_backup(id).await?;
    loop {
        let backup = client.backup().await?.filter(|backup| backup.id == id);
        let backup = backup.context("somebody else has ended this backup, or begun another")?;
        if backup.ledgers_due.is_empty() {
            let next = "Now run `assay backup-host FILE` on every host, and then `assay cluster end-backup`.";
            return output.print(&backup, format!("Backup {id} has begun, with every job so far.\n{next}"));
        }
        if began.elapsed() > LEDGERS_WAIT_MAX {
            client.end_backup(id).await?;
            bail!(
                "the backup is given up, since {} did not copy the ledger. See `assay cluster status`, and that node's log",
                backup.ledgers_due.join(" and ")
            );
        }
        sleep(LEDGERS_POLL_EVERY).await;
    }
}

pub(super) async fn end(client: &Client, abandon: bool, output: Printer) -> anyhow::Result<()> {
    let backup = client.backup().await?.context("no backup is under way")?;
    let is_complete = backup.stores_due.is_empty();
    ensure!(
        is_complete || abandon,
        "the backup lacks {}. Run `assay backup-host FILE` there, or give it up with --abandon",
        backup.stores_due.join(", ")
    );
    client.end_backup(backup.id).await?;
    let verdict =
        if is_complete { "is complete" } else { "is given up, and its files cannot restore the grid" };
    output.print(&backup, format!("Backup {} {verdict}.", backup.id))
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
