//! The commands of scientists and operators.
//!
//! Data goes to stdout, as text for people or with `--json` as one value. Progress and advice go to stderr.

mod activate;
mod admin;
mod backup;
mod connect;
mod dataset;
mod export;
mod given;
mod graphs;
mod job;
mod machine;
mod merge;
mod output;
mod pipeline;
mod profile;
mod publish;
mod query;
mod result;
mod risk;
mod show;
mod sign_up;
mod sources;
mod storage;
mod study;
mod submit;
mod submit_args;
mod templates;
mod threads;
mod wait;

use std::sync::Arc;

use assay_program::Catalog;
use connect::GridCommand;
pub(crate) use show::rough_time;

/// The commands that use a grid or its results.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Submit jobs, watch them, and fetch their results
    Job(GridCommand<job::Command>),
    /// List, fetch, publish and delete studies: the samples of a sheet, as one signed whole
    Study(GridCommand<study::Command>),
    /// List and delete the inputs that jobs have kept
    Dataset(GridCommand<dataset::Command>),
    /// Verify, query or export a result
    #[command(subcommand)]
    Result(result::Command),
    /// Compute a job's result on this machine, with no grid
    Reference(result::Reference),
    /// Start a pipeline of your own, and try it out offline
    #[command(subcommand)]
    Pipeline(pipeline::Command),
    /// Check the grid's servers and workers, back it up, finish an upgrade, or force a recovery
    Cluster(GridCommand<admin::ClusterCommand>),
    /// Invite volunteers
    Invitation(GridCommand<admin::InvitationCommand>),
    /// Approve or decline the requests for accounts that come from the public page
    Request(GridCommand<sign_up::RequestCommand>),
    /// Describe the project on the public page
    Project(GridCommand<sign_up::ProjectCommand>),
    /// List volunteers' accounts, suspend and pardon them, and set their teams
    Account(GridCommand<admin::AccountCommand>),
    /// List the workers that returned a wrong result, by cheating or by faulty hardware
    Conviction(GridCommand<admin::ConvictionCommand>),
    /// Manage the tokens that clients use
    Token(GridCommand<admin::TokenCommand>),
    /// See and limit what each token may store and run
    Quota(GridCommand<storage::QuotaCommand>),
    /// See and set how long results are kept
    Retention(GridCommand<storage::RetentionCommand>),
}

/// The command line, the environment or the configuration file is wrong. The exit code is 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// `job wait --timeout` or `study wait --timeout` ran out. The exit code is 3.
#[derive(Debug, thiserror::Error)]
#[error("{kind} {name} {state}. To go on waiting: assay {kind} wait {}", assay_program::shell_word(.name))]
pub struct TimedOut {
    kind: &'static str,
    name: String,
    state: &'static str,
}

/// Runs a command. `catalog` has the programs that cut a job's input into parts.
pub async fn run(command: Command, catalog: Arc<dyn Catalog>) -> anyhow::Result<()> {
    match command {
        Command::Job(job) => job.command.run(&job.grid, job.output, catalog.as_ref()).await,
        Command::Study(study) => study.command.run(&study.grid, study.output).await,
        Command::Dataset(dataset) => dataset.command.run(&dataset.grid, dataset.output).await,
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
