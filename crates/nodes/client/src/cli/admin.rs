//! The operator's commands.

use std::time::Duration;

use anyhow::{bail, ensure};
use assay_api::{AccountEdit, NodeState, Scope};
use assay_commitment::Hash;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::{activate, backup, output::Printer, show};
use crate::Client;

/// Each waits for the log, and a thief may have made tens of thousands.
const REVOCATIONS_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Show the state of every coordinator and notary. Exit 1 if no majority of coordinators is ready
    Status,
    /// Finish an upgrade: migrate the ledger and the store to the newest format. It cannot be undone
    ///
    /// Until this is run, a new release stores and sends everything as the previous one did, and any host can go
    /// back. It is refused unless every coordinator and notary is online and upgraded. Jobs go on meanwhile.
    Activate,
    /// Begin a backup. Then run `assay backup-host` on every host, and `assay cluster end-backup`
    ///
    /// The backup will restore the grid as it is now. Jobs go on, but no disk space is freed until it ends.
    BeginBackup,
    /// End a backup. It is refused until every host has been saved, and their files hold everything
    EndBackup {
        /// Give it up, although some hosts have not been saved
        #[arg(long)]
        abandon: bool,
        /// End it although no host's file has the bucket. You have checked your own copy of that, which the grid cannot
        #[arg(long, conflicts_with = "abandon")]
        bucket_is_checked: bool,
    },
    /// Let results and uploads expire again after a cold start
    ///
    /// The grid cannot tell a power cut from a restore of its disks. If it was restored, it may have forgotten a longer retention
    /// period, or that a result was published. Put those right first.
    Confirm {
        /// Go ahead even if some results are past the retention period, and delete them
        #[arg(long)]
        delete_older: bool,
    },
    /// List the workers that are online, with their accounts, releases and platforms
    Workers {
        /// Only this account's
        #[arg(long)]
        account: Option<String>,
    },
    /// After a restart, go on with a bare majority of coordinators rather than wait for the rest
    ///
    /// A restarted coordinator cannot tell whether its disk is an old copy, so it waits for the absent ones.
    /// Overriding that is safe if no disk among those that are up was wiped or restored. Otherwise acknowledged
    /// jobs may be lost, and an absent coordinator that has them stays out when it returns. It is refused if those
    /// that answer now cannot elect a leader, and has no effect later. It needs the root token.
    Recover {
        /// Accept that jobs, results and accounts may be forgotten, if the disk of a coordinator that is up was wiped or restored
        #[arg(long, required = true)]
        accept_data_loss: bool,
        /// Go on although these members' disks are empty, damaged or gone, and the rest are no majority. A refusal names them
        #[arg(long, value_name = "MEMBERS", value_delimiter = ',')]
        lost_disks: Vec<usize>,
    },
}

impl ClusterCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        match self {
            Self::Status => cluster_status(client, output).await,
            Self::Activate => activate::run(client, output).await,
            Self::BeginBackup => backup::begin(client, output).await,
            Self::EndBackup { abandon, bucket_is_checked } => {
                backup::end(client, abandon, bucket_is_checked, output).await
            }
            Self::Confirm { delete_older } => {
                client.confirm_ledger(delete_older).await?;
                output.print(&json!({ "confirmed": true }), "The ledger is confirmed, and expiry goes on.")
            }
            Self::Workers { account } => list_workers(client, account, output).await,
            Self::Recover { lost_disks, .. } => recover(client, &lost_disks, output).await,
        }
    }
}

async fn cluster_status(client: &Client, output: Printer) -> anyhow::Result<()> {
    let cluster = client.cluster().await?;
    output.print(&cluster, show::cluster(&cluster))?;
    let voters = cluster.coordinators.iter().filter(|node| node.votes != Some(false));
    let states = voters.clone().map(|node| node.state);
    let ready = states
        .filter(|state| matches!(state, NodeState::Leader | NodeState::Ready | NodeState::VotesOnly))
        .count();
    let all = voters.count();
    let which = if all < cluster.coordinators.len() { " that have a vote" } else { "" };
    let unasked = cluster.coordinators.iter().filter(|node| node.is_certificate_refused()).count();
    ensure!(
        ready > all / 2 || ready + unasked <= all / 2,
        "{unasked} coordinators are up, but their certificates are refused. After `assay replace-authority`, install their folders"
    );
    ensure!(
        ready > all / 2,
        "{ready} of {all} coordinators{which} are ready, and jobs are paused until most are"
    );
    Ok(())
}

async fn list_workers(client: &Client, account: Option<String>, output: Printer) -> anyhow::Result<()> {
    let (mut workers, silent) = client.workers().await?;
    workers.retain(|worker| account.as_ref().is_none_or(|account| *account == worker.account));
    for coordinator in silent {
        eprintln!("The list lacks any workers that are connected to {coordinator}");
    }
    output.print(&workers, show::workers(&workers))
}

async fn recover(client: &Client, lost_disks: &[usize], output: Printer) -> anyhow::Result<()> {
    let replies = client.force_recovery(lost_disks).await;
    let json = replies.iter().map(|(url, reply)| json!({ "url": url, "error": reply.as_ref().err() }));
    let text = replies.iter().map(|(url, reply)| match reply {
        Ok(()) => format!("{url}\tforced\n"),
        Err(why) => format!("{url}\t{why}\n"),
    });
    output.print(&json.collect::<Vec<_>>(), text.collect::<String>())?;
    ensure!(replies.iter().any(|(_, reply)| reply.is_ok()), "no coordinator accepted the request");
    eprintln!("See whether it worked with: assay cluster status");
    Ok(())
}

#[derive(clap::Subcommand)]
pub enum InvitationCommand {
    /// Print an invitation for each account. Auditors are drawn by account, so give each person just one
    Create {
        /// The accounts' names. An account that does not exist yet is created
        #[arg(required = true, value_name = "ACCOUNT")]
        accounts: Vec<String>,
        /// Admit no new worker after this long, as in 14d or 2h. Those who joined stay
        #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
        expires_in: Option<Duration>,
        /// Go ahead even if an account was asked for on the public page. Anybody can ask for any name there
        #[arg(long)]
        existing: bool,
    },
    /// List invitations, the oldest first, without their secrets
    List,
    /// Refuse an invitation from now on, and every worker that joined with it
    #[command(group = clap::ArgGroup::new("which").required(true))]
    Revoke {
        /// Its id, or the first few digits
        #[arg(group = "which")]
        id: Option<String>,
        /// After a break-in: every invitation that comes after this one in `invitation list`. With 0, all of them
        #[arg(long, value_name = "NUMBER", group = "which")]
        after: Option<u32>,
    },
}

impl InvitationCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        match self {
            Self::Create { accounts, expires_in, existing } => {
                let issued = client.invite_to(accounts, expires_in, existing).await?;
                eprintln!(
                    "An invitation is shown only once. A volunteer opens the program, and pastes it into the page that appears."
                );
                output.print(&issued, show::issued_invitations(&issued))
            }
            Self::List => {
                let invitations = client.invitations().await?;
                output.print(&invitations, show::invitations(&invitations))
            }
            Self::Revoke { after: Some(after), .. } => {
                let mut later = client.invitations().await?;
                later.retain(|invitation| invitation.number > after && !invitation.revoked);
                let ids: Vec<_> = later.iter().map(|invitation| invitation.id).collect();
                let revoke = |&id| client.revoke_invitation(id);
                stream::iter(&ids).map(Ok).try_for_each_concurrent(REVOCATIONS_AT_ONCE, revoke).await?;
                output.print(&json!({ "ids": ids }), format!("Revoked {} invitations.", ids.len()))
            }
            Self::Revoke { id, .. } => {
                let id = find(
                    "invitation",
                    &id.unwrap_or_default(),
                    client.invitations().await?.iter().map(|found| found.id),
                )?;
                client.revoke_invitation(id).await?;
                output.print(&json!({ "id": id }), format!("Revoked invitation {id:.12}."))
            }
        }
    }
}

#[derive(clap::Subcommand)]
pub enum AccountCommand {
    /// List accounts, those with the most proven work first
    List,
    /// Refuse every worker of an account, until you pardon it. It keeps its credit, and its finished work stays valid
    Suspend {
        /// Its name, as in `assay account list`
        account: String,
    },
    /// Lift a suspension, whether an operator or a conviction caused it. Convictions stay on record
    #[command(visible_alias = "unsuspend")]
    Pardon {
        /// Its name, as in `assay account list`
        account: String,
    },
    /// Change how an account appears on the public page
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Edit {
        /// Its name, as in `assay account list`
        account: String,
        /// Its team, or "" for none
        #[arg(long, value_name = "NAME", group = "change")]
        team: Option<String>,
        /// Whether the page leaves out its name
        #[arg(long, value_name = "BOOL", group = "change", num_args = 0..=1, default_missing_value = "true")]
        anonymous: Option<bool>,
    },
}

impl AccountCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        match self {
            Self::List => {
                let accounts = client.accounts().await?;
                output.print(&accounts, show::accounts(&accounts))
            }
            Self::Suspend { account } => {
                client.suspend(&account).await?;
                output.print(&json!({ "account": account }), format!("Suspended {account}."))
            }
            Self::Edit { account, team, anonymous } => {
                client.edit_account(&AccountEdit { account: account.clone(), team, anonymous }).await?;
                output.print(&json!({ "account": account }), format!("Changed {account}."))
            }
            Self::Pardon { account } => {
                client.pardon(&account).await?;
                output.print(&json!({ "account": account }), format!("Pardoned {account}."))
            }
        }
    }
}

#[derive(clap::Subcommand)]
pub enum ConvictionCommand {
    /// List every conviction, oldest first. With --json, each has its signed evidence
    List,
}

impl ConvictionCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let convictions = client.convictions().await?;
        output.print(&convictions, show::convictions(&convictions))
    }
}

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token
    Create {
        /// Who or what it is for
        name: String,
        /// What it may do: read sees jobs and results, submit also runs jobs, and admin also manages the grid
        #[arg(long, default_value = "submit", value_parser = scope_parser())]
        scope: Scope,
    },
    /// List tokens, without their secrets
    List,
    /// Refuse a token from now on, and end its uploads, imports and downloads that are under way
    Revoke {
        /// Its id, or the first few digits
        id: String,
        /// Also cancel the running jobs of all tokens with its name, and discard their unfinished uploads. Otherwise a new token with that name inherits them
        #[arg(long)]
        cancel_jobs: bool,
    },
}

fn scope_parser() -> impl TypedValueParser<Value = Scope> {
    const SCOPES: [Scope; 3] = [Scope::Read, Scope::Submit, Scope::Admin];
    PossibleValuesParser::new(SCOPES.map(Scope::name))
        .try_map(|name| SCOPES.into_iter().find(|scope| scope.name() == name).ok_or("unknown scope"))
}

impl TokenCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        match self {
            Self::Create { name, scope } => {
                let issued = client.create_token(&name, scope).await?;
                eprintln!("A token is shown only once. To revoke it: assay token revoke {:.12}", issued.id);
                output.print(&issued, &issued.token)
            }
            Self::List => {
                let tokens = client.tokens().await?;
                output.print(&tokens, show::tokens(&tokens))
            }
            Self::Revoke { id, cancel_jobs } => {
                let tokens = client.tokens().await?;
                let id = find("token", &id, tokens.iter().map(|found| found.id))?;
                client.revoke_token(id).await?;
                if let Some(token) = tokens.iter().find(|token| cancel_jobs && token.id == id) {
                    cancel_jobs_of(client, &token.name).await?;
                }
                output.print(&json!({ "id": id }), format!("Revoked token {id:.12}."))
            }
        }
    }
}

async fn cancel_jobs_of(client: &Client, owner: &str) -> anyhow::Result<()> {
    ensure!(
        owner != "root",
        "the token is revoked, but its jobs are listed like the root token's; cancel them by their ids"
    );
    // Uploads come first, since another token with that name may make one a job meanwhile.
    for usage in client.quotas().await?.iter().filter(|usage| usage.quota.owner == owner) {
        for &upload in &usage.uploads {
            client.abandon_upload(upload).await?;
        }
    }
    let mut jobs = client.jobs().await?;
    jobs.retain(|job| job.owner == owner && !job.phase.is_final());
    let cancel = async |job: &assay_api::JobStatus| match client.cancel(job.id).await {
        // It has just been finalized.
        Err(crate::Error::Refused(problem)) if problem.cause == assay_api::Cause::Conflict => Ok(()),
        cancelled => cancelled.map(drop),
    };
    Ok(stream::iter(&jobs).map(Ok).try_for_each_concurrent(REVOCATIONS_AT_ONCE, cancel).await?)
}

/// The one id that starts with `prefix`.
pub(super) fn find(kind: &str, prefix: &str, ids: impl Iterator<Item = Hash>) -> anyhow::Result<Hash> {
    let matching: Vec<Hash> =
        ids.filter(|id| !prefix.is_empty() && id.to_string().starts_with(prefix)).collect();
    match matching[..] {
        [id] => Ok(id),
        [] => bail!("there is no {kind} with id \"{prefix}\"; `assay {kind} list` shows the ids"),
        _ => bail!("more than one {kind} has an id that starts with \"{prefix}\"; give more digits"),
    }
}
