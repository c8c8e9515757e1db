//! The commands of scientists and operators.
//!
//! Data goes to stdout, as text for people or with `--json` as one value. Progress and advice go to stderr.

mod activate;
mod admin;
mod connect;
mod job;
mod output;
mod pipeline;
mod result;
mod show;
mod sign_up;
mod storage;
mod submit;

use std::sync::Arc;

use assay_program::Catalog;
use connect::Remote;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Submit jobs, watch them, and fetch their results
    Job(Remote<job::Command>),
    /// Verify, query or export a fetched result, offline
    #[command(subcommand)]
    Result(result::Command),
    /// Compute a job's result in one process, with no grid
    Reference(result::Reference),
    /// Try out a pipeline of your own, offline
    #[command(subcommand)]
    Pipeline(pipeline::Command),
    /// See how the grid's own machines and its fleet are doing
    Cluster(Remote<admin::Cluster>),
    /// Invite volunteers
    Invitation(Remote<admin::Invitation>),
    /// Approve or decline the requests for accounts that come from the public page
    Request(Remote<sign_up::Request>),
    /// Describe the project on the public page
    Project(Remote<sign_up::Project>),
    /// List volunteers' accounts, suspend and pardon them, and set their teams
    Account(Remote<admin::Account>),
    /// List the workers that returned a wrong result, by cheating or by faulty hardware
    Conviction(Remote<admin::Conviction>),
    /// Manage the tokens that clients use
    Token(Remote<admin::Token>),
    /// See and limit what each token may store and run
    Quota(Remote<storage::Quota>),
    /// See and set how long results are kept
    Retention(Remote<storage::Retention>),
}

/// The command line, the environment or the configuration file is wrong. The exit code is 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);

/// `job wait --timeout` ran out before the job ended. The exit code is 3.
#[derive(Debug, thiserror::Error)]
#[error("job {0} has not ended yet. To go on waiting: assay job wait {0}")]
pub struct TimedOut(String);

pub async fn run(command: Command, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    match command {
        Command::Job(job) => job.command.run(&job.grid, job.output, catalog.as_ref()).await,
        Command::Result(command) => command.run(),
        Command::Reference(reference) => reference.run(),
        Command::Pipeline(command) => command.run(),
        Command::Cluster(cluster) => cluster.command.run(&cluster.grid.connect()?, cluster.output).await,
        Command::Invitation(invite) => invite.command.run(&invite.grid.connect()?, invite.output).await,
        Command::Request(request) => request.command.run(&request.grid.connect()?, request.output).await,
        Command::Project(project) => project.command.run(&project.grid.connect()?, project.output).await,
        Command::Account(account) => account.command.run(&account.grid.connect()?, account.output).await,
        Command::Conviction(liars) => liars.command.run(&liars.grid.connect()?, liars.output).await,
        Command::Quota(quota) => quota.command.run(&quota.grid.connect()?, quota.output).await,
        Command::Retention(rule) => rule.command.run(&rule.grid.connect()?, rule.output).await,
        Command::Token(token) => token.command.run(&token.grid.connect()?, token.output).await,
    }
}
