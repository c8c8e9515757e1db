//! Asking the coordinators what a backup needs, and telling them which of it a host has saved.
//!
//! Every one must answer before a file is finished. Each has its own copy of the ledger, and none may go on counting a host's
//! earlier file. After that, one that does not hear of the new file only counts too little.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, anyhow};
use assay_https::Client;
use assay_protocol::{BackupContents, Member, Need, Roster, coordinator_path};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};

/// The parts of 25 million inputs.
const NEEDS_BYTES_MAX: usize = 1 << 30;
const CALL_TIMEOUT: Duration = Duration::from_secs(300);
/// Together they outlast a coordinator's restart.
const TRIES: u32 = 20;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The coordinators that take part in one backup.
pub(crate) struct Coordinators {
    client: Client,
    members: Vec<Member>,
    backup: u64,
}

impl Coordinators {
    pub fn new(client: Client, roster: &Roster, backup: u64) -> Self {
        let members = roster.coordinators.iter().filter(|it| !roster.is_draining(it.peer.id));
        Self { client, members: members.cloned().collect(), backup }
    }

    /// All that any of their ledgers needs.
    pub async fn needs(&self) -> Result<BTreeSet<Need>> {
        let mut all: Option<BTreeSet<Need>> = None;
        for member in &self.members {
            let needs: Option<Vec<Need>> =
                self.call(member, coordinator_path::BACKUP_NEEDS, &self.backup).await?;
            needs.into_iter().for_each(|needs| all.get_or_insert_default().extend(needs));
        }
        all.context("no coordinator has its ledger for this backup any more: abandon it, and begin another")
    }

    /// Has each stop counting this host's earlier file, by telling it of one that has `nothing`.
    pub async fn withdraw(&self, nothing: &BackupContents) -> Result<()> {
        for member in &self.members {
            self.tell_one(member, nothing).await?;
        }
        Ok(())
    }

    /// Succeeds if any has heard it: the file then counts, and a failure would have it thrown away.
    pub async fn tell(&self, contents: &BackupContents) -> Result<()> {
        let mut outcome = Err(anyhow!("the settings name no coordinator"));
        for member in &self.members {
            outcome = outcome.or(self.tell_one(member, contents).await);
        }
        outcome
    }

    async fn tell_one(&self, member: &Member, contents: &BackupContents) -> Result<()> {
        self.call(member, coordinator_path::BACKUP_CONTENTS, &(self.backup, contents)).await
    }

    async fn call<R: DeserializeOwned>(
        &self,
        to: &Member,
        path: &str,
        message: &impl Serialize,
    ) -> Result<R> {
        let tries = async {
            let mut failures = 0;
            loop {
                let reply =
                    self.client.call::<_, Result<R, String>>(&to.peer, path, message, NEEDS_BYTES_MAX);
                match reply.await {
                    Err(_) if failures < TRIES => failures += 1,
                    reply => return reply?.map_err(|why| anyhow!(why)),
                }
                sleep(RETRY_AFTER).await;
            }
        };
        let reply = timeout(CALL_TIMEOUT, tries).await.unwrap_or_else(|late| Err(late.into()));
        reply.with_context(|| {
            format!("every coordinator must be up, and run this release, but {} fails", to.name)
        })
    }
}
